"""Reads, checks and writes the scenario file: one JSON object a line."""

import json
import math
import re
from collections.abc import Collection
from pathlib import Path
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Struct, field, structs

from winnow.trace.errors import BadInputError
from winnow.trace.flaws import FlawError, convert, listing, read_text, suggestion
from winnow.trace.scenarios.kinds import KINDS
from winnow.trace.scenarios.lines import (
    Action,
    Direction,
    Line,
    Ordering,
    ReplicaName,
    Selector,
    Way,
    role_names,
)
from winnow.trace.scenarios.openflow_types import SUBTYPES, TYPE_NAMES
from winnow.trace.seeds import Seed
from winnow.trace.targets.declaration_checks import declaration_of
from winnow.trace.targets.layout import Layout, machine_count
from winnow.trace.targets.placeholders import check_placeholders
from winnow.trace.targets.process_tables import own_placeholders
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import HostStart, Topology

_SELECTOR_KEYS: tuple[str, ...]
_SELECTOR_KEYS = ("switch", "direction", "type", "replica", "from", "to", "contains", "channel")
_SELECTOR_KEYS += ("subtype", "hex", "offset", "from_process", "to_process")
_COMMON_KEYS = ("do", "as", "id", "wait", "after", "within", "order")
_KEY_OF_FIELD = {"delay_s": "delay", "arguments": "with"}


class _WrittenSelector(Struct, forbid_unknown_fields=True, omit_defaults=True):
    """A Selector, with the keys that the file gives it."""

    switch: int | None = None
    direction: Direction | None = None
    type: str | None = None
    replica: ReplicaName | None = None
    sender: ReplicaName | None = field(default=None, name="from")
    receiver: ReplicaName | None = field(default=None, name="to")
    contains: str | None = None
    state: str | None = None
    channel: str | None = None
    subtype: str | None = None
    hex: str | None = None
    offset: int | None = None
    nth: int | None = None
    sender_process: str | None = field(default=None, name="from_process")
    receiver_process: str | None = field(default=None, name="to_process")


class _WrittenOrdering(Struct, forbid_unknown_fields=True, omit_defaults=True):
    first: _WrittenSelector | None = None
    then: _WrittenSelector | None = None
    wait_s: float | None = field(default=None, name="wait")
    since: int = 1
    within_s: float | None = field(default=None, name="within")


class _WrittenLine(Struct, omit_defaults=True):
    """A Line less its selector, with the keys that the file gives it."""

    do: Action
    name: str | None = None
    a: int | None = None
    b: int | None = None
    host: str | None = None
    to: str | None = None
    switch: int | None = None
    port: int | None = None
    replica: ReplicaName | None = None
    process: str | None = None
    peer: ReplicaName | None = None
    way: Way | None = None
    channel: str | None = None
    delay_s: float | None = field(default=None, name="delay")
    command: tuple[str, ...] = ()
    arguments: dict[str, str | int] | None = field(default=None, name="with")
    alias: str | None = field(default=None, name="as")
    id: str | int | None = None
    wait_s: float = field(default=0.0, name="wait")
    after: _WrittenSelector | None = None
    within_s: float | None = field(default=None, name="within")
    orderings: tuple[_WrittenOrdering, ...] = field(default=(), name="order")
    only: tuple[int, ...] = ()
    starts: tuple[HostStart, ...] = ()
    seeds: tuple[Seed, ...] = ()
    quiet_s: Annotated[float, Meta(gt=0, le=3600)] | None = field(default=None, name="quiet")


def load_scenario(
    path: Path,
    topology: Topology,
    replicas: int,
    states: Collection[str] | None = None,
    target: Target | None = None,
) -> list[Line]:
    """The lines as written, with no final settle added. `states` are the target's state names.

    With the `target`, the names of its processes, ports and placeholders are known and checked.
    """
    checker = _Checker(topology, replicas, states, target)
    lines: list[Line] = []
    for number, text in enumerate(read_text(path, "scenario").split("\n"), start=1):
        if not text.strip() or text.lstrip().startswith("#"):
            continue
        try:
            line = _parse_line(text)
            checker.check(line)
            if line.is_opening:
                _check_opening(line, topology, is_first=not lines)
                checker = _Checker(line.network_of(topology), replicas, states, target)
        except FlawError as flaw:
            raise BadInputError(f"{path}:{number}: {flaw}") from flaw
        lines.append(line)
    return lines


def _check_opening(line: Line, topology: Topology, is_first: bool) -> None:
    if not is_first or line != Line("settle", only=line.only, starts=line.starts, seeds=line.seeds):
        key = "only" if line.only else "starts" if line.starts else "seeds"
        raise _flaw(f'"{key}" is out of place', "give it a settle of its own, as the first line")
    ports = [(host.switch, host.port) for host in topology.with_hosts_at(line.starts).hosts]
    for each in line.starts:
        if ports.count((each.switch, each.port)) > 1:
            raise _flaw(
                f"two hosts would start at port {each.port} of switch {each.switch}",
                "give one of them another",
            )


def format_line(line: Line) -> str:
    """One line of a scenario file, without its newline."""
    fields = structs.asdict(line)
    del fields["selector"]
    fields["arguments"] = line.arguments and dict(line.arguments)
    fields["after"] = _written(line.after)
    fields["orderings"] = tuple(
        _WrittenOrdering(
            _written(each.first),
            _written(each.then),
            each.wait_s or None,
            each.since,
            each.within_s,
        )
        for each in line.orderings
    )
    written = msgspec.to_builtins(_WrittenLine(**fields))
    if not line.wait_s:
        written.pop("wait", None)
    selector = _WrittenSelector(*structs.astuple(line.selector or Selector()))
    return json.dumps({"do": line.do, **msgspec.to_builtins(selector), **written})


def _written(selector: Selector | None) -> _WrittenSelector | None:
    return _WrittenSelector(*structs.astuple(selector)) if selector else None


def _read(selector: _WrittenSelector | None) -> Selector | None:
    return Selector(*structs.astuple(selector)) if selector else None


def _parse_line(text: str) -> Line:
    document = _parse_object(text)
    action = document.get("do")
    if not isinstance(action, str):
        raise FlawError((), 'the key "do" must name an input, as in {"do": "link-down", ...}')
    if action not in KINDS:
        raise _flaw(f'there is no input "{action}"', suggestion(action, KINDS))
    kind = KINDS[action]
    required = tuple(_KEY_OF_FIELD.get(name, name) for name in kind.required)
    optional = tuple(_KEY_OF_FIELD.get(name, name) for name in kind.optional)
    own_keys = _SELECTOR_KEYS if kind.has_selector else required + optional
    own_keys += ("only", "starts", "seeds", "quiet") if action == "settle" else ()
    for key in document:
        if key not in own_keys and key not in _COMMON_KEYS:
            raise _flaw(f'{action} takes no "{key}"', suggestion(key, own_keys + _COMMON_KEYS))
    for key in required:
        if key not in document:
            needed = listing(f'"{name}"' for name in required)
            raise _flaw(f'the key "{key}" is missing', f"{action} needs {needed}")
    selector = None
    if kind.has_selector:
        picked = {key: document.pop(key) for key in _SELECTOR_KEYS if key in document}
        selector = Selector(*structs.astuple(convert(picked, _WrittenSelector)))
    written = convert(document, _WrittenLine)
    fields = structs.asdict(written)
    fields["after"] = _read(written.after)
    fields["orderings"] = tuple(
        Ordering(_read(each.first), _read(each.then), each.wait_s or 0.0, each.since, each.within_s)
        for each in written.orderings
    )
    fields["id"] = None if written.id is None else str(written.id)
    arguments = sorted((name, str(value)) for name, value in (written.arguments or {}).items())
    fields["arguments"] = tuple(arguments) or None
    return Line(**fields, selector=selector)


def _parse_object(text: str) -> dict[str, Any]:
    try:
        document = msgspec.json.decode(text)
    except (msgspec.DecodeError, RecursionError) as error:
        detail = str(error).removeprefix("JSON is malformed: ")
        raise _flaw(f"this is not JSON: {detail}", "write one whole object on each line") from error
    if not isinstance(document, dict):
        raise _flaw("this is not a JSON object", 'write one on each line, as in {"do": "settle"}')
    return {key: value for key, value in document.items() if value is not None}


def _flaw(what: str, remedy: str) -> FlawError:
    return FlawError((), f"{what} ({remedy})")


class _Checker:
    """Checks that the lines of one scenario, in order, name only things that exist."""

    def __init__(
        self,
        topology: Topology,
        replicas: int,
        states: Collection[str] | None,
        target: Target | None,
    ) -> None:
        self._replicas = machine_count(target) if target else replicas
        self._controllers = replicas
        self._layout = Layout(target) if target else None
        self._placeholders = own_placeholders(target) if target else []
        self._target = target
        self._states = states
        roles = (None, *(target.roles if target else ()))
        self._roles = [name for role in roles for name in role_names(role)]
        self._names = list(self._roles)
        self._lines = self._lines_in_burst = 0  # before the one that is being checked
        self._hosts = dict.fromkeys(host.name for host in topology.hosts)
        self._neighbours: dict[int, set[int]] = {switch: set() for switch in topology.switches}
        for link in topology.links:
            self._neighbours[link.a].add(link.b)
            self._neighbours[link.b].add(link.a)
        self._edge_ports = {(host.switch, host.port) for host in topology.hosts}
        self._edge_ports |= {(spare.switch, spare.port) for spare in topology.spare_ports}

    def check(self, line: Line) -> None:
        for start in line.starts:
            self._check_places(Line("host-move", **structs.asdict(start)))
        for switch in (line.a, line.switch, *line.only):
            self._check_switch(switch)
        for replica in (line.replica, line.peer):
            self._check_replica(replica)
        self._check_process(line.replica, line.process)
        if (
            line.switch is not None
            and line.name is None
            and isinstance(line.replica, int)
            and line.replica >= self._controllers
        ):
            raise _flaw(f"no switch connects to machine {line.replica}", "name a replica")
        self._check_channel(line.channel)
        if line.switch is not None and (line.peer, line.process, line.channel) != (None,) * 3:
            raise _flaw(
                "this line names both a switch and the traffic between processes",
                'remove "switch", or else "peer", "process" and "channel"',
            )
        self._check_places(line)
        if line.do == "run" and not line.command:
            raise _flaw("the command is empty", "list the program and its arguments")
        if line.name is not None and self._target:
            declaration_of(line, self._target)
        for word in (*line.command, *dict(line.arguments or ()).values()):
            check_placeholders(word, (), self._placeholders)
        times = {"wait": line.wait_s, "within": line.within_s, "delay": line.delay_s}
        for key, seconds in times.items():
            if not 0 <= (seconds or 0) < math.inf:
                raise _flaw(f'"{key}" is {seconds}', "give seconds, 0 or more")
        for selector in (line.selector, line.after):
            if selector:
                self._check_selector(selector)
        if line.alias is not None:
            self._learn_alias(line, line.alias)
        for ordering in line.orderings:
            self._check_ordering(ordering)
        self._lines += 1
        self._lines_in_burst = 0 if line.do == "settle" else self._lines_in_burst + 1

    def _check_places(self, line: Line) -> None:
        for host in (line.host, line.to):
            if host is not None and host not in self._hosts:
                raise _flaw(f'there is no host "{host}"', suggestion(host, self._hosts))
        if line.a is not None and line.b not in self._neighbours[line.a]:
            raise _flaw(
                f"there is no link between switches {line.a} and {line.b}",
                f"switch {line.a} is linked to {listing(sorted(self._neighbours[line.a]))}",
            )
        if line.port is not None and (line.switch, line.port) not in self._edge_ports:
            ports = sorted(port for switch, port in self._edge_ports if switch == line.switch)
            raise _flaw(
                f"port {line.port} of switch {line.switch} is no edge port",
                f'it has {listing(ports)}; add others to the topology\'s "spare_ports"',
            )

    def _check_ordering(self, ordering: Ordering) -> None:
        selectors = [each for each in (ordering.first, ordering.then) if each]
        if bool(selectors) == bool(ordering.wait_s):
            raise _flaw(
                'an entry of "order" must name events or a time, and not both',
                'give it "first", "then" or both of them, or else "wait"',
            )
        if not all(0 <= (each or 0) < math.inf for each in (ordering.wait_s, ordering.within_s)):
            raise _flaw('an entry of "order" has a time below 0', "give seconds, 0 or more")
        if ordering.then and ordering.then.state:
            raise _flaw('"then" names a state change, which cannot be held', "name a message")
        # Time may be counted from the start, and what has been sent from the last settle. Only
        # what comes after that settle can still be held.
        most = self._lines + 1 if ordering.wait_s else self._lines_in_burst + (not ordering.then)
        least = 0 if ordering.first and ordering.then else 1
        if not least <= ordering.since <= most:
            raise _flaw(
                f'"since" is {ordering.since}, which is no line that this ordering can count from',
                f"give {least} to {most}" if least <= most else "no input comes before it",
            )
        for selector in selectors:
            self._check_selector(selector)

    def _check_switch(self, switch: int | None) -> None:
        if switch is not None and switch not in self._neighbours:
            raise _flaw(
                f"there is no switch {switch}",
                f"the topology has {listing(sorted(self._neighbours))}",
            )

    def _check_replica(self, replica: ReplicaName | None) -> None:
        if isinstance(replica, int) and not 0 <= replica < self._replicas:
            raise _flaw(
                f"there is no replica {replica}", f"the target has {listing(range(self._replicas))}"
            )
        if isinstance(replica, str) and replica not in self._names:
            raise FlawError(
                (),
                f'no replica is called "{replica}" ({suggestion(replica, self._names)}); '
                'a number has no quotes, and a name comes from an earlier line\'s "as"',
            )

    def _check_process(self, machine: ReplicaName | None, process: str | None) -> None:
        if self._layout and process is not None:
            there = (
                self._layout.processes_on(machine)
                if isinstance(machine, int)
                else self._layout.processes.values()
            )
            if process not in (names := [each.name for each in there]):
                raise _flaw(f'it has no process "{process}"', suggestion(process, names))

    def _check_channel(self, channel: str | None) -> None:
        if self._layout and channel is not None and channel not in self._layout.channels:
            remedy = suggestion(channel, self._layout.channels)
            raise _flaw(f'the target has no port "{channel}"', remedy)

    def _check_selector(self, selector: Selector) -> None:
        self._check_channel(selector.channel)
        self._check_switch(selector.switch)
        for replica in (selector.replica, selector.sender, selector.receiver):
            self._check_replica(replica)
        self._check_process(selector.sender, selector.sender_process)
        self._check_process(selector.receiver, selector.receiver_process)
        if selector.type is not None and selector.type not in TYPE_NAMES:
            raise _flaw(
                f'there is no message type "{selector.type}"', suggestion(selector.type, TYPE_NAMES)
            )
        subtypes = SUBTYPES.get(selector.type or "", ())
        if selector.subtype is not None and selector.subtype not in subtypes:
            raise _flaw(
                f'{selector.type or "a message with no type"} has no subtype "{selector.subtype}"',
                suggestion(selector.subtype, subtypes) if subtypes else "remove it",
            )
        if not re.fullmatch("([0-9a-fA-F]{2})*", selector.hex or ""):
            raise _flaw(f'"hex" is "{selector.hex}"', 'give two digits a byte, as in "0a01"')
        if selector.nth is not None and selector.nth < 1:
            raise _flaw(f'"nth" is {selector.nth}', "the first is 1")
        state = selector.state
        if state is not None and self._states is not None and state not in self._states:
            raise _flaw(f'the target has no [[state]] "{state}"', suggestion(state, self._states))
        processes = selector.sender_process, selector.receiver_process
        groups = [
            (selector.switch, selector.direction, selector.type),
            (selector.sender, selector.receiver, selector.contains, selector.channel, *processes),
            (selector.state,),
        ]
        if sum(any(value is not None for value in group) for group in groups) > 1:
            raise _flaw(
                "this selector can match nothing",
                'use "switch", "direction" and "type" for OpenFlow, or "from", "to", '
                '"channel" and "contains" between replicas, or "state"',
            )

    def _learn_alias(self, line: Line, alias: str) -> None:
        selector = line.selector or Selector()
        named = (line.replica, selector.replica, selector.sender, selector.receiver)
        if all(replica is None for replica in named):
            raise _flaw('this line has no replica for "as" to name', 'remove "as"')
        if alias in self._roles:
            raise _flaw(f'"{alias}" already has a meaning', 'choose another name for "as"')
        self._names.append(alias)
