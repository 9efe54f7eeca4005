"""A made-up controller and a made-up clock, to run the planner and the gate with no sockets."""

import heapq
import itertools
import random
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from winnow.replay.attempt import Subsequence
from winnow.replay.gate import Gate, Go
from winnow.replay.parts import Parts
from winnow.replay.plan import Plan
from winnow.replay.planner import Planner
from winnow.replay.study import study_of
from winnow.testbed.policy import Channel, Moment, Policy
from winnow.testbed.traps import Traps
from winnow.trace.events import (
    NO_CAUSE,
    Caught,
    Fate,
    Header,
    Input,
    Message,
    Node,
    Outcome,
    Record,
    Settle,
    Summary,
    Trace,
)
from winnow.trace.lines import SETTLE, Line
from winnow.trace.selecting import selects
from winnow.trace.target import Fingerprints, Target
from winnow.trace.topology_file import load_topology

QUIET_S = 0.03
TICK_S = 0.0005
TOPOLOGY = load_topology("mesh:6")
_LONGEST_RUN_S = 600


@dataclass(frozen=True)
class Send:
    """What the controller sends, so long after an input."""

    delay_s: float
    source: Node
    dest: Node
    data: bytes


Controller = Callable[[Line, random.Random], list[Send]]


@dataclass
class Stage:
    """Plays the testbed's part. The controller is idle whenever it is not sending."""

    policy: Policy
    controller: Controller
    rng: random.Random
    now_s: float = 0.0
    records: list[Record] = field(default_factory=list)
    delivered: list[int] = field(default_factory=list)  # positions, in the order of delivery
    delivered_s: dict[int, float] = field(default_factory=dict)
    held: set[int] = field(default_factory=set)
    _due: list[tuple[float, int, Send]] = field(default_factory=list)
    _channels: dict[tuple[Node, Node], Channel] = field(default_factory=dict)
    _order: "itertools.count[int]" = field(default_factory=itertools.count)
    _last_send_s: float = 0.0

    def __post_init__(self) -> None:
        self.records.append(Settle(0, SETTLE, 0, 0))

    @property
    def now_us(self) -> int:
        return round(self.now_s * 1e6)

    @property
    def moment(self) -> Moment:
        return Moment(self.now_s, self.now_s, is_still=self._last_send_s < self.now_s)

    def turn(self) -> None:
        assert self.now_s < _LONGEST_RUN_S, "deadlock"
        self.now_s += TICK_S
        while self._due and self._due[0][0] <= self.now_s:
            self._send(heapq.heappop(self._due)[2])
        self.policy.tick(self.moment)
        self.follow_orders()

    def _send(self, send: Send) -> None:
        ends, position = (send.source, send.dest), len(self.records)
        channel = self._channels.setdefault(ends, Channel(*ends, lambda data: None))
        fate = self.policy.sent(position, channel, send.data)
        self.records.append(Message(self.now_us, *ends, send.data, NO_CAUSE, fate))
        self._last_send_s = self.now_s
        self._meet(position, fate)

    def _meet(self, position: int, fate: Fate) -> None:
        if fate is Fate.HELD:
            self.held.add(position)
        elif fate is Fate.DELIVERED:
            self.delivered.append(position)
            self.delivered_s[position] = self.now_s

    def follow_orders(self) -> None:
        orders = self.policy.orders
        for position, fate in orders.outcomes:
            self.held.remove(position)
            self.records.append(Outcome(self.now_us, position, fate))
            self._meet(position, fate)
        self.records += [Caught(self.now_us, *catch) for catch in orders.catches]
        orders.outcomes.clear()
        orders.catches.clear()

    def put_in(self, go: Go) -> None:
        self.follow_orders()
        if go.number is None:
            began_us = self.now_us
            while self._due or self.held or self.now_s < self._last_send_s + QUIET_S:
                self.turn()
            self.records.append(Settle(self.now_us, go.line, began_us, 0))
            return
        self.records.append(Input(self.now_us, go.number, go.line, 0, changed=True))
        for send in self.controller(go.line, self.rng):
            heapq.heappush(self._due, (self.now_s + send.delay_s, next(self._order), send))

    def message(self, position: int) -> Message:
        record = self.records[position]
        assert isinstance(record, Message)
        return record

    def input_at(self, number: int) -> int:
        records = enumerate(self.records)
        return next(at for at, each in records if isinstance(each, Input) and each.number == number)

    def sent_at(self, data: bytes) -> int:
        records = enumerate(self.records)
        return next(at for at, each in records if isinstance(each, Message) and each.data == data)


def recording(lines: list[Line], controller: Controller, seed: int = 0) -> Trace:
    traps = Traps()
    stage = Stage(traps, controller, random.Random(seed))
    numbers, mark = itertools.count(), 0
    for line in [*lines, SETTLE]:
        until_s = stage.now_s + line.wait_s
        while stage.now_s < until_s:
            stage.turn()
        while line.after and stage.now_s < until_s + 0.1:
            if any(selects(line.after, each) for each in stage.records[mark:]):
                break
            stage.turn()
        mark = len(stage.records)
        number = None if line.do == "settle" else next(numbers)
        traps.take(number or 0, replace(line, do="release") if number is None else line)
        stage.put_in(Go(line, number))
        if number is None:
            traps.disarm()
    header = Header("run", "record", 0.0, Target("made-up", ("true",), replicas=3), TOPOLOGY)
    return Trace(header, stage.records, Summary(0, next(numbers), stage.now_s, 0.0, QUIET_S))


def plan_of(trace: Trace, kept: list[int] | None = None) -> Plan:
    planner = Planner(trace, study_of(trace, Fingerprints()))
    return planner.plan(Subsequence(planner.numbers if kept is None else tuple(kept)), TOPOLOGY)


def replayed(plan: Plan, controller: Controller, seed: int = 0) -> tuple[Stage, Gate]:
    gate = Gate(plan, Parts(3, lambda: 0))
    stage = Stage(gate, controller, random.Random(seed))
    while not gate.is_finished:
        if go := gate.due(stage.moment):
            stage.put_in(go)
            gate.went()
        else:
            stage.turn()
    return stage, gate
