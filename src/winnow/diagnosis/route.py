"""Follows the frame that shows a violation through the switches' tables, all through a trace.

A trace holds every input and every write to every switch. Feeding those to fresh switch models
gives the tables as they were at each moment, so the frame can be followed again after each change.
Only the switches that the frame comes to are ever brought up to date.
"""

import math
import re
from collections import defaultdict
from collections.abc import Container, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from winnow.fabric.by_protocol import switch_maker
from winnow.fabric.checking.walk import Arrival, Walk, walk
from winnow.fabric.checking.ways import walk_every_way
from winnow.fabric.device import Forwarding
from winnow.fabric.inputs import rewire
from winnow.fabric.network import Network
from winnow.fabric.reordering import Reordering
from winnow.protocols.interface import MessageClass
from winnow.protocols.southbound import class_of
from winnow.trace.events import Connection, Fate, Input, Message, Outcome, Trace
from winnow.trace.scenarios.kinds import plain_kind_of
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.reach import BROADCAST, PLAIN_TRAFFIC
from winnow.trace.violation import Hop, Witness

# Claims are followed too, because a switch refuses the writes of a slave.
_FOLLOWED = (MessageClass.WRITE, MessageClass.CLAIM)
_DELIVERED = Fate.DELIVERED
_SOUND = ("", "")
_BURSTS_FOLLOWED = 5


class Turn(NamedTuple):
    """A change in the fate of the frame that is being followed: from the trace's record at
    `position` on, the frame goes wrong in this way and at this place.
    """

    position: int
    kind: str  # as in a witness. Empty if it does not go wrong, or nothing joins its two hosts
    place: str


def onset_of(trace: Trace, witness: Witness, settles: Sequence[int]) -> int | None:
    """Returns the index of the record from which the violation's frame went wrong as it does at the
    end of the trace.

    While a controller rewrites a path, the frame goes wrong in one way after another. So the onset
    is the first time that it went wrong in the final way, since it last arrived. None if the
    rebuilt tables do not show the harm, as when real traffic kept a flow from timing out.
    """
    if trace.header.target.routers:  # their routes cannot be rebuilt from their messages
        return None
    if len(set(witness.hosts[:2]) & {host.name for host in trace.header.topology.hosts}) < 2:
        return None
    # Harm seldom outlasts a settle, so the frame is followed through the last few bursts first.
    recently = min(settles[-_BURSTS_FOLLOWED:], default=0)
    turns = _turns_of(trace, _Follower(trace, witness), since=recently)
    if all(turn.kind for turn in turns):
        turns = _turns_of(trace, _Follower(trace, witness), since=0)
    if not turns or turns[-1].kind != witness.kind:
        return None
    last_sound = max((at for at, turn in enumerate(turns) if not turn.kind), default=0)
    return next(turn.position for turn in turns[last_sound:] if turn[1:] == turns[-1][1:])


def is_done_by(trace: Trace, witness: Witness, replicas: Container[int]) -> bool:
    """Whether the frame would go wrong in the same way if only these replicas had written."""
    records = [
        replace(each, data=b"")
        if type(each) is Message and each.dest >= 0 and ~each.source not in replicas
        else each
        for each in trace.records
    ]
    alone = replace(trace, records=records)
    turns = _turns_of(alone, _Follower(alone, witness), since=len(records) - 1)
    return bool(turns) and turns[-1][1:] == (witness.kind, witness.place)


def entry_that_turns_back(trace: Trace, witness: Witness) -> tuple[int, str] | None:
    """Finds the flow entry that is likeliest to have caused a forwarding loop, and its switch.

    That is the switch of the loop that is nearest to the frame's addressee, since its entry leads
    the frame no nearer. Returns None for a broadcast, and if the rebuilt tables do not show the
    loop.
    """
    hosts = {host.name for host in trace.header.topology.hosts}
    if len(hosts & set(witness.hosts[:2])) < 2 or _traffic_of(witness) == BROADCAST:
        return None
    follower = _Follower(trace, witness)
    turns = _turns_of(trace, follower, since=len(trace.records) - 1)
    if not turns or turns[-1][1:] != (witness.kind, witness.place):
        return None
    wiring, loop = follower.wiring, witness.path[witness.path.index(witness.path[-1]) :]
    nearest_first = [wiring.hosts[witness.hosts[1]].switch]
    for switch in nearest_first:  # a breadth-first search, which adds to the list as it goes
        if hop := next((each for each in loop if each.switch == switch), None):
            return (switch, str(follower.rules[hop])) if hop in follower.rules else None
        onward = (each for each in wiring.port_towards[switch] if wiring.carries(switch, each))
        nearest_first += [each for each in onward if each not in nearest_first]
    return None


def _turns_of(trace: Trace, follower: "_Follower", since: int) -> list[Turn]:
    records = trace.records
    turns: list[Turn] = []
    reordering: Reordering[tuple[int, Message]] = Reordering()

    def carry_out(writes: list[tuple[int, Message]], now_s: float) -> bool:
        followed = (sent for _, sent in writes if class_of(sent.data) in _FOLLOWED)
        return any([follower.deliver(sent.dest, sent, now_s) for sent in followed])  # noqa: C419

    def look(position: int, now_s: float) -> None:
        if position >= since:
            fate = follower.fate(now_s)
            if not turns or fate != turns[-1][1:]:
                turns.append(Turn(position, *fate))

    for position, record in enumerate(records):
        is_due = position == since or record.time_us >= follower.next_expiry_us
        if type(record) is Message and not (is_due or reordering.switches or reordering.batches):
            # Nearly all records are such messages, and most of them write nothing.
            is_followed = record.dest >= 0 and class_of(record.data) in _FOLLOWED
            if is_followed and record.fate is _DELIVERED:
                now_s = record.time_us / 1e6
                if follower.deliver(record.dest, record, now_s):
                    look(position, now_s)
            continue
        now_s = record.time_us / 1e6
        if reordering.batches and carry_out(due := reordering.take_due(now_s), now_s):
            look(max(at for at, _ in due), now_s)
        may_differ = position == since or record.time_us >= follower.next_expiry_us
        if type(record) is Message or type(record) is Outcome:
            sent = records[record.message] if type(record) is Outcome else record
            if type(sent) is Message and sent.dest >= 0 and record.fate is _DELIVERED:
                ends = sent.dest, ~sent.source
                writes = reordering.take(ends, sent.data, (position, sent), now_s)
                may_differ |= carry_out(writes, now_s)
        elif type(record) is Input and record.changed:
            reordering.follow(record.line)
            may_differ |= follower.apply(record.line, now_s)
        elif type(record) is Connection:
            may_differ |= carry_out(reordering.end_batch((record.switch, record.replica)), now_s)
            follower.deliver(record.switch, record, now_s)
        if may_differ:
            look(position, now_s)
    return turns


def _traffic_of(witness: Witness) -> str:
    named = re.match(r"A frame \((icmp|(?:udp|tcp):\d{1,5})\)", witness.text)
    if named:
        return named[1]
    return BROADCAST if witness.text.startswith("A broadcast") else PLAIN_TRAFFIC


class _Follower:
    """Rebuilds the switches' flow tables as a trace goes on, and sends the frame that shows the
    violation through them, to see where it would end up at each moment.
    """

    def __init__(self, trace: Trace, witness: Witness) -> None:
        target, topology = trace.header.target, trace.header.topology
        self._network = Network(topology, target.replicas, target.switches, switch_maker(target))
        self._keeps_config = bool(target.gnmi and target.gnmi.persistent)
        self._network.follows_real_frames = trace.header.follows_real_frames
        self.wiring = self._network.wiring
        self.rules: dict[Hop, object] = {}  # the entry that the frame last matched at each hop
        self._witness = witness
        self._traffic = _traffic_of(witness)
        # What each switch has been sent, and when, since the frame last came to it.
        self._unread: dict[int, list[tuple[Message | Connection, float]]] = defaultdict(list)
        self._on_the_way: set[int] = set()
        self.next_expiry_us = math.inf

    def deliver(self, switch: int, record: Message | Connection, now_s: float) -> bool:
        """Queues a message for a switch.

        True if it may change what becomes of the frame that is being followed.
        """
        self._unread[switch].append((record, now_s))
        return switch in self._on_the_way

    def apply(self, line: Line, now_s: float) -> bool:
        """Applies an input to the emulated network. True if it changed the wiring."""
        if plain_kind_of(line) in ("switch-down", "switch-up") and line.switch is not None:
            if self._keeps_config:
                self._catch_up(line.switch)
            self._unread.pop(line.switch, None)
        return rewire(self._network, line, now_s)

    def fate(self, now_s: float) -> tuple[str, str]:
        """Sends the frame through the tables as they are now, and returns what goes wrong and
        where.

        Both strings are empty if nothing does.
        """
        network, witness = self._network, self._witness
        wiring, (sender, addressee) = network.wiring, witness.hosts[:2]
        network.expire(now_s)
        self._on_the_way = {wiring.hosts[sender].switch}
        follow = walk if witness.is_real else walk_every_way
        result = follow(wiring, sender, addressee, self._traffic, self._probe)
        network.outbox.clear()
        self.next_expiry_us = 1e6 * network.next_expiry_s
        return self._judge(result)

    def _judge(self, result: Walk) -> tuple[str, str]:
        witness, wiring = self._witness, self._network.wiring
        sender, addressee = witness.hosts[:2]
        if witness.kind == "forbidden":
            return (witness.kind, "") if result.any_way_to(addressee) else _SOUND
        worst = result.worst_for(addressee)
        if witness.kind == "leak":
            ending = next((each for each in result.leaks if each.host == witness.hosts[-1]), None)
        elif witness.kind == "loop" and result.loop:
            ending = result.loop
        elif addressee in worst.reached or not wiring.joined_hosts(sender, addressee):
            ending = None
        elif worst.loss or (witness.is_real and worst.dead_ends):
            ending = self._network.blame(worst, addressee)
        else:
            ending = None
        return (ending.kind, ending.place) if ending else _SOUND

    def _probe(self, arrival: Arrival) -> Forwarding:
        switch, in_port, frame = arrival
        self._on_the_way.add(switch)
        self._catch_up(switch)
        forwarding = self._network.switches[switch].probe(in_port, frame)
        self.rules[Hop(switch, in_port)] = forwarding.rule
        return forwarding

    def _catch_up(self, switch: int) -> None:
        network = self._network
        for record, at_s in self._unread.pop(switch, ()):
            if isinstance(record, Message):
                network.receive(switch, ~record.source, record.data, at_s)
            elif record.is_open:
                network.connect(switch, record.replica)
            else:
                network.disconnect(switch, record.replica)
