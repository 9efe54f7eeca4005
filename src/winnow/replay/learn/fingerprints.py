"""Gives each recorded event a *fingerprint*, by which a replay knows it again.

A fingerprint is a description that the same event would fit in any other run:

    a FLOW_MOD, xid 0x5e1f, cookie 0x91    switch 7, to-switch, FLOW_MOD, add, replica 0
    {"type":"update","term":8,...}         from 0, to 1, contains "update"
    a binary message whose byte 2 is 05    from 0, to 1, hex 05 at offset 2
    a client's call to some server         from 0, from process "agent", channel "store", ...
    the log line "leader is 2"             state "leader", replica 1

*Chatter* is what a controller says all the time, with no input to drive it: heartbeats, echoes,
polls and LLDP. It is never waited for, unless an input was timed to it.
"""

from collections.abc import Hashable, Sequence
from typing import NamedTuple
from zlib import crc32

from msgspec import Struct
from msgspec.structs import replace

from winnow.protocols.southbound import full_type_of
from winnow.replay.learn.kinds import Dialect, kind_of, stream_of
from winnow.trace.events import Connection, Input, Message, Node, Record, StateChange
from winnow.trace.scenarios.lines import Selector
from winnow.trace.scenarios.shapes import body_of, is_of_the_transport, words_of
from winnow.trace.targets.processes import PEER_PORT

# A message that looks like a heartbeat counts as a reaction to work only if it follows this soon.
AT_ONCE_S = 0.01
# The form of all frames that only carry a protocol, such as those of HTTP/2. Nothing waits for one.
_TRANSPORT = "transport"
_MAX_CACHED = 20_000


class ControllerProfile(Struct, frozen=True):
    """What one recording shows about a controller's messages: how to read the type of each, and
    which are sent on a timer. profile.py learns it.
    """

    dialects: dict[str, Dialect] = {}  # how to read the kind of a message, for each port and sender
    # The processes whose roles differ from run to run, such as the members of a store.
    interchangeable: frozenset[str] = frozenset()
    owners: dict[str, str] = {}  # the process that listens at each port
    periodic: frozenset[str] = frozenset()  # the names of the forms that are sent on a timer
    probes: frozenset[str] = frozenset()  # echoes, polls and LLDP, which are treated as periodic


class Form(NamedTuple):
    """The type of an event, at two levels of detail: its `kind`, and a finer `name`.

    The finer name includes the size and the words of a message. It is needed because a heartbeat is
    often just an empty message of a kind that also carries real updates.
    """

    name: str  # "FLOW_MOD add", "state leader", or a kind with its size and words: "ack/4/9c1e"
    kind: str  # "FLOW_MOD add", "state leader", "peer ack"
    content: Selector  # matches every message of this kind, whoever sends it


class Fingerprinter:
    """Names events in a way that holds from run to run, so that a replay can wait for them."""

    def __init__(self, profile: ControllerProfile) -> None:
        self.profile = profile
        self._forms: dict[object, Form] = {}
        self._periodic_kinds = {
            name.partition("/")[0] for name in profile.periodic | profile.probes | {_TRANSPORT}
        }

    def form_of(self, event: Message | StateChange) -> Form:
        key: object
        if isinstance(event, StateChange):
            key = (event.name,)
        elif event.source >= 0 or event.dest >= 0:
            key = full_type_of(event.data)
        else:
            route = event.route
            key = event.data, event.label, route and (route.channel, route.sender, route.receiver)
        if key not in self._forms:
            if len(self._forms) > _MAX_CACHED:
                self._forms.clear()
            self._forms[key] = self._work_out_form(event)
        return self._forms[key]

    def _work_out_form(self, event: Message | StateChange) -> Form:
        if isinstance(event, StateChange):
            return Form(f"state {event.name}", f"state {event.name}", Selector(state=event.name))
        if event.source >= 0 or event.dest >= 0:
            name = full_type_of(event.data)
            plain, _, subtype = name.partition(" ")
            return Form(name, name, Selector(type=plain, subtype=subtype or None))
        dialect = self.profile.dialects.get(stream_of(event), Dialect())
        name, content = kind_of(event, dialect)
        name = name.replace("/", ".")
        if route := event.route:
            content = replace(content, channel=route.channel)
            if route.sender != route.receiver:
                content = replace(
                    content, sender_process=route.sender, receiver_process=route.receiver
                )
            if route.channel != PEER_PORT:
                name = f"{name or 'message'} on {route.channel}"
        name = name or "message"
        if is_of_the_transport(event.label):
            return Form(_TRANSPORT, _TRANSPORT, content)
        if not dialect.is_readable:
            return Form(f"{name}/unreadable", f"peer {name}", content)
        words, size = words_of(body_of(event.data))
        wording = f"/{crc32(b' '.join(sorted(set(words)))):08x}" if words else ""
        return Form(f"{name}/{size}{wording}", f"peer {name}", content)

    def is_like_chatter(self, kind: str) -> bool:
        """Whether a replay that waited for this kind of message could mistake a heartbeat, a poll
        or an echo for it, because those are of the same kind.
        """
        return kind.removeprefix("peer ") in self._periodic_kinds

    def fingerprint_of(self, event: Message | StateChange) -> Selector:
        content = self.form_of(event).content
        if isinstance(event, Message):
            return self.with_ends(content, event.source, event.dest)
        is_known = event.process not in self.profile.interchangeable
        return replace(content, replica=event.replica) if is_known else content

    def with_ends(self, content: Selector, source: Node, dest: Node) -> Selector:
        """Adds a message's sender and receiver to `content`, the description by which a replay
        knows it again, as far as they will be the same next time.

        Which member leads a store is chance, and so is the member that a client calls. So a
        replica's number is added only at the controller's end of a message, where a replay can see
        which replica has which role, and at a machine that is no replica.
        """
        if dest >= 0:
            return replace(content, switch=dest, direction="to-switch", replica=~source)
        if source >= 0:
            return replace(content, switch=source, direction="to-controller", replica=~dest)
        owner = self.profile.owners.get(content.channel or "")
        ends = {
            "sender": (~source, content.sender_process or owner),
            "receiver": (~dest, content.receiver_process or owner),
        }
        known = {
            end: number
            for end, (number, process) in ends.items()
            if process not in self.profile.interchangeable
        }
        return replace(content, **known)


def ends_of(message: Message) -> tuple[Hashable, Hashable]:
    """Returns a key for the sender of a message and one for its receiver.

    The keys tell apart two processes of one replica, and two ports of one process.
    """
    route = message.route
    if route is None:
        return message.source, message.dest
    return (
        (message.source, route.sender, route.channel),
        (message.dest, route.receiver, route.channel),
    )


class ChatterFilter:
    """Tells chatter (heartbeats, echoes and polls) from work (what an input has caused).

    It must be shown the events of one run in their order, because the two often look alike. The ack
    of an update looks like the ack of a heartbeat, and a request in a handshake looks like a poll.
    So a message that looks like chatter still counts as work if

        - it is a peer's immediate answer to work, as the ack of an update is;
        - a switch sent it because of an input, or because of work;
        - it is a request that follows at once on a switch's answer to work (for a role request, on
          any work); or
        - it is a packet-out that passes on a frame which was work.
    """

    def __init__(
        self, records: Sequence[Record], profile: ControllerProfile, quiet_s: float
    ) -> None:
        self._records = records
        self._chatter = profile.periodic | profile.probes
        self._quiet_us = 1e6 * quiet_s
        self._due: dict[Hashable, tuple[str, float]] = {}  # the kind that is next, and by when
        self._work: set[int] = set()
        self._answers: dict[Hashable, int] = {}  # where each switch last answered some work

    def is_chatter(self, position: int, form: Form) -> bool:
        event = self._records[position]
        is_chatter = form.name in self._chatter
        if not isinstance(event, Message):
            return is_chatter
        if form.name == _TRANSPORT:
            return True
        way = ends_of(event)
        back = way[::-1]
        if event.source >= 0:
            is_prompted = isinstance(self._records[event.cause], Input | Connection)
            is_chatter &= not (is_prompted or event.cause in self._work)
        elif way in self._due and form.kind.startswith(self._due[way][0]):
            is_chatter &= event.time_us > self._due.pop(way)[1]
        elif is_chatter and event.dest >= 0 and "_REQUEST" in form.kind:
            is_of_roles = "ROLE" in form.kind or form.kind.startswith("ARBITRATION_")
            prompt = event.cause if is_of_roles else self._answers.get(back)
            is_chatter = not self._follows_at_once(event, prompt)
        if is_chatter:
            return True
        self._work.add(position)
        if "_REPLY" in form.kind:
            self._answers[way] = position
        until_us = event.time_us + self._quiet_us
        if form.content.type == "PACKET_IN":
            self._due[back] = form.kind.replace("PACKET_IN", "PACKET_OUT"), until_us
        elif max(event.source, event.dest) < 0 and form.name not in self._chatter:
            self._due[back] = "peer", event.time_us + 1e6 * AT_ONCE_S
        return False

    def _follows_at_once(self, message: Message, prompt: int | None) -> bool:
        if prompt is None or prompt not in self._work:
            return False
        return message.time_us - self._records[prompt].time_us <= 1e6 * AT_ONCE_S
