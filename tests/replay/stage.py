"""A made-up controller and a made-up clock, to run the planner and the gate with no sockets."""

import heapq
import itertools
import random
import struct
from collections.abc import Callable, Hashable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import Literal

from msgspec.structs import replace

from winnow.protocols.openflow import TYPE_NUMBERS
from winnow.replay.attempt import Subsequence
from winnow.replay.derive.planner import Planner
from winnow.replay.plan import ReplayPlan
from winnow.replay.study import study_of
from winnow.testbed.gate.gate import Gate
from winnow.testbed.gate.player import Cue
from winnow.testbed.policy import Channel, Moment
from winnow.trace.events import (
    NO_CAUSE,
    Caught,
    Fate,
    Header,
    Input,
    Message,
    MessageRoute,
    Node,
    Outcome,
    Record,
    Settle,
    Summary,
    Trace,
)
from winnow.trace.scenarios.lines import SETTLE, Line, Selector
from winnow.trace.targets.target import Fingerprints, Target
from winnow.trace.topologies.topology_file import load_topology

QUIET_S = 0.03
GRACE_S = 2.0
TICK_S = 0.0005
COMMAND_S = 0.5  # what each `run` takes
TOPOLOGY = load_topology("mesh:6")
_LONGEST_RUN_S = 600


@dataclass(frozen=True)
class Send:
    """What the controller sends, so long after an input."""

    delay_s: float
    source: Node
    dest: Node
    data: bytes
    # What its receiver sends in turn, each so long after it has been delivered.
    answers: tuple["Send", ...] = ()
    route: MessageRoute | None = None


Controller = Callable[[Line, random.Random], list[Send]]


@dataclass
class Stage:
    """Plays the testbed's part. The controller is idle whenever it is not sending."""

    gate: Gate
    controller: Controller
    rng: random.Random
    now_s: float = 0.0
    records: list[Record] = field(default_factory=list)
    delivered: list[int] = field(default_factory=list)  # positions, in the order of delivery
    delivered_s: dict[int, float] = field(default_factory=dict)
    held: set[int] = field(default_factory=set)
    _due: list[tuple[float, int, Send]] = field(default_factory=list)
    _channels: dict[Hashable, Channel] = field(default_factory=dict)
    _order: "itertools.count[int]" = field(default_factory=itertools.count)
    _sends: dict[int, Send] = field(default_factory=dict)
    _last_send_s: float = 0.0

    def __post_init__(self) -> None:
        self.records.append(Settle(0, SETTLE, 0, 0))

    @property
    def now_us(self) -> int:
        return round(self.now_s * 1e6)

    @property
    def moment(self) -> Moment:
        return Moment(self.now_s, self.now_s, is_still=self._last_send_s < self.now_s)

    def run_once(self) -> None:
        assert self.now_s < _LONGEST_RUN_S, "deadlock"
        self.now_s += TICK_S
        while self._due and self._due[0][0] <= self.now_s:
            self._send(heapq.heappop(self._due)[2])
        self.gate.tick(self.moment)
        self.follow_orders()

    def _send(self, send: Send, cause: int = NO_CAUSE) -> None:
        ends, position = (send.source, send.dest), len(self.records)
        channel = Channel(*ends, lambda data: None, route=send.route)
        channel = self._channels.setdefault((ends, send.route), channel)
        fate = self.gate.sent(position, channel, send.data, "", self.now_s)
        self._sends[position] = send
        self.records.append(Message(self.now_us, *ends, send.data, cause, fate, send.route))
        self._last_send_s = self.now_s
        self._meet(position, fate)

    def _meet(self, position: int, fate: Fate) -> None:
        if fate is Fate.HELD:
            self.held.add(position)
        elif fate is Fate.DELIVERED:
            self.delivered.append(position)
            self.delivered_s[position] = self._last_send_s = self.now_s
            self._expect(self._sends[position].answers)

    def _expect(self, sends: Iterable[Send]) -> None:
        for send in sends:
            heapq.heappush(self._due, (self.now_s + send.delay_s, next(self._order), send))

    def follow_orders(self) -> None:
        orders = self.gate.orders
        for position, fate in orders.outcomes:
            self.held.remove(position)
            self.records.append(Outcome(self.now_us, position, fate))
            self._meet(position, fate)
        self.records += [Caught(self.now_us, *catch) for catch in orders.catches]
        orders.outcomes.clear()
        orders.catches.clear()

    def play(self, cues: Sequence[Cue]) -> None:
        self.gate.load((cue.line for cue in cues), self.now_s)
        for cue in cues:
            while not self.gate.is_due(self.moment):
                self.run_once()
            self.follow_orders()
            self.gate.put_in(cue.number, cue.line, is_armed=cue.is_armed)
            self._put_in(cue)
            self.gate.went(self.now_s)

    def _put_in(self, cue: Cue) -> None:
        if cue.number is None:
            began_us = self.now_us
            while self._due or self.held or self.now_s < self._last_send_s + QUIET_S:
                self.run_once()
            self.records.append(Settle(self.now_us, cue.line, began_us, 0))
            return
        position = len(self.records)
        self.records.append(Input(self.now_us, cue.number, cue.line, 0, changed=True))
        sends = self.controller(cue.line, self.rng)
        # A switch reports an input at once.
        for send in [each for each in sends if not each.delay_s]:
            self._send(send, cause=position)
        self._expect(each for each in sends if each.delay_s)
        self._last_send_s = self.now_s
        self.follow_orders()
        began_us = self.now_us
        while cue.line.do == "run" and self.now_us < began_us + 1e6 * COMMAND_S:
            self.run_once()
        self.records[position] = replace(self.records[position], took_us=self.now_us - began_us)

    def message(self, position: int) -> Message:
        record = self.records[position]
        assert isinstance(record, Message)
        return record

    def input_at(self, number: int) -> int:
        records = enumerate(self.records)
        return next(at for at, each in records if isinstance(each, Input) and each.number == number)

    def input_s(self, number: int) -> float:
        return self.records[self.input_at(number)].time_us / 1e6

    @property
    def heard(self) -> list[bytes | int]:
        """The messages as they were delivered, with the numbers of the inputs among them."""
        heard: list[bytes | int] = []
        for record in self.records:
            if isinstance(record, Input):
                heard.append(record.number)
            elif isinstance(record, Message) and record.fate is Fate.DELIVERED:
                heard.append(record.data)
            elif isinstance(record, Outcome) and record.fate is Fate.DELIVERED:
                heard.append(self.message(record.message).data)
        return heard

    def sent_at(self, data: bytes) -> int:
        records = enumerate(self.records)
        return next(at for at, each in records if isinstance(each, Message) and each.data == data)


def played(lines: Sequence[Line], controller: Controller, seed: int = 0) -> Stage:
    numbers = itertools.count()
    cues = [Cue(line, None if line.do == "settle" else next(numbers)) for line in [*lines, SETTLE]]
    stage = Stage(Gate(lambda name: name, GRACE_S), controller, random.Random(seed))
    stage.play(cues)
    return stage


def trace_of(stage: Stage, made_by: Literal["record", "fuzz"] = "fuzz") -> Trace:
    header = Header("run", made_by, 0.0, Target("made-up", ("true",), replicas=3), TOPOLOGY)
    inputs = sum(isinstance(each, Input) for each in stage.records)
    return Trace(header, stage.records, Summary(0, inputs, stage.now_s, 0.0, QUIET_S))


def recording(lines: Sequence[Line], controller: Controller, seed: int = 0) -> Trace:
    return trace_of(played(lines, controller, seed))


def planner_of(trace: Trace) -> Planner:
    return Planner(trace, study_of(trace, Fingerprints()))


def plan_of(trace: Trace, kept: Sequence[int] | None = None, **others: object) -> ReplayPlan:
    planner = planner_of(trace)
    return planner.plan(
        replace(Subsequence(planner.numbers if kept is None else tuple(kept)), **others)
    )


def replayed(plan: ReplayPlan, controller: Controller, seed: int = 0) -> Stage:
    stage = Stage(Gate(lambda name: name, GRACE_S), controller, random.Random(seed))
    stage.play(plan.cues)
    return stage


MASTER, BACKUP, OTHER = ~0, ~1, ~2
UPDATE, ACK = b"update\n", b"ack\n"
TO_SWITCH = Selector(direction="to-switch", type="FLOW_MOD")


def openflow(name: str) -> bytes:
    return struct.pack("!BBHI48x", 4, TYPE_NUMBERS[name], 56, 0)


def flow_mod(match: int, cookie: int = 0) -> bytes:
    return struct.pack("!BBHIQ32xHHI", 4, 14, 56, 0, cookie, 1, 8, match)


def link_down(switch: int, **fields: object) -> Line:
    return replace(Line("link-down", a=switch, b=6), **fields)


def answers(*sends: Send, to: int = 1) -> Controller:
    """A controller that answers only the failure of one link."""
    return lambda line, rng: list(sends) if line.a == to else []
