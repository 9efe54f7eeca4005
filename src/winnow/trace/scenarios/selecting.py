"""Tests whether a selector, a pattern such as "a FLOW_MOD to switch 7", matches a message or a
state change. It also replaces the names of replicas in a scenario, such as "master" by a number.

To be tested, a selector must give its replicas by number, and not by a name such as "master".
"""

from collections.abc import Callable

from msgspec.structs import astuple, replace

from winnow.protocols.southbound import subtype_of, type_of
from winnow.trace.events import Message, MessageRoute, Node, Record, StateChange
from winnow.trace.scenarios.lines import Line, Ordering, ReplicaName, Selector
from winnow.trace.scenarios.shapes import chunk_head_bytes, is_of_the_transport

Renaming = Callable[[ReplicaName], ReplicaName]


def selects_message(
    selector: Selector,
    source: Node,
    dest: Node,
    data: bytes,
    route: MessageRoute | None = None,
    label: str = "",
) -> bool:
    if selector.state is not None or selector.timers:
        return False
    if source < 0 and dest < 0:
        is_named = (
            not names_openflow(selector)
            and selector.sender in (None, ~source)
            and selector.receiver in (None, ~dest)
            and selector.channel in (None, route and route.channel)
            and selector.sender_process in (None, route and route.sender)
            and selector.receiver_process in (None, route and route.receiver)
        )
    else:
        is_to_switch = source < 0
        switch, replica = (dest, ~source) if is_to_switch else (source, ~dest)
        is_named = (
            selector.switch in (None, switch)
            and selector.replica in (None, replica)
            and selector.direction in (None, "to-switch" if is_to_switch else "to-controller")
            and (selector.type is None or selector.type == type_of(data))
            and (selector.subtype is None or selector.subtype == subtype_of(data))
            and not names_peers(selector)
        )
    return is_named and _has_content(selector, data, label)


def _has_content(selector: Selector, data: bytes, label: str) -> bool:
    text = selector.contains
    # A frame of the transport must be named, or be an early part of a message that has the text.
    if is_of_the_transport(label) and not (text and label in (text, "DATA")):
        return False
    if not (text is None or text.encode() in data or text in label):
        return False
    if selector.hex is None:
        return True
    wanted = bytes.fromhex(selector.hex)
    if selector.offset is None:
        return wanted in data
    return data.startswith(wanted, chunk_head_bytes(data) + selector.offset)


def selects(selector: Selector, record: Record) -> bool:
    if isinstance(record, Message):
        return selects_message(
            selector, record.source, record.dest, record.data, record.route, record.label
        )
    return (
        isinstance(record, StateChange)
        and selector.state == record.name
        and selector.replica in (None, record.replica)
    )


def names_openflow(selector: Selector) -> bool:
    fields = (selector.switch, selector.direction, selector.type, selector.replica)
    return fields != (None, None, None, None)


def names_peers(selector: Selector) -> bool:
    ends = selector.sender, selector.receiver, selector.sender_process, selector.receiver_process
    if (*ends, selector.channel) != (None,) * 5:
        return True
    return selector.contains is not None and not names_openflow(selector)


def contradict(one: Selector, other: Selector) -> bool:
    if any(names_peers(a) and names_openflow(b) for a, b in ((one, other), (other, one))):
        return True
    pairs = zip(astuple(one), astuple(other), strict=True)
    return any(None not in pair and pair[0] != pair[1] for pair in pairs)


def replica_of(line: Line) -> ReplicaName | None:
    """The replica that an input of a scenario acts on, or None.

    If the input has an "as", this is the replica that gets that name.
    """
    selector = line.selector or Selector()
    names = (line.replica, selector.replica, selector.sender, selector.receiver)
    return next((name for name in names if name is not None), None)


def renamed_selector(selector: Selector, rename: Renaming) -> Selector:
    names = {"replica": selector.replica, "sender": selector.sender, "receiver": selector.receiver}
    renamed = {field: rename(name) for field, name in names.items() if name is not None}
    return replace(selector, **renamed)


def renamed_line(line: Line, rename: Renaming) -> Line:
    return replace(
        line,
        replica=None if line.replica is None else rename(line.replica),
        peer=None if line.peer is None else rename(line.peer),
        selector=line.selector and renamed_selector(line.selector, rename),
        after=line.after and renamed_selector(line.after, rename),
        orderings=tuple(renamed_ordering(each, rename) for each in line.orderings),
    )


def renamed_ordering(ordering: Ordering, rename: Renaming) -> Ordering:
    return replace(
        ordering,
        first=ordering.first and renamed_selector(ordering.first, rename),
        then=ordering.then and renamed_selector(ordering.then, rename),
    )
