"""Measures what a run has asked of the controller, by the rules of trace/scenarios/fairness.py.

A replay that asks more than both those rules and its recording do may fail a correct controller, so
its violation does not count. It is the run that is measured, and not the edit that led to it. So
this holds for every kind of edit and every invariant. No I/O.

Each *demand* has a *share*: how much the controller got of the time that it is due, from 0 to 1.

    a restart, and a move 1 s later                            none, if it is due 0.67 s
    the same, but the new handshake is held until the move     a move soon after a fault: 0.05
    a restart, and a move 0.3 s later                          a move soon after a fault: 0.45

If the first was recorded, the other two are unfair. If the third was, only the second is.
"""

from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import takewhile
from typing import NamedTuple

from winnow.protocols.interface import MessageClass
from winnow.protocols.southbound import class_of
from winnow.replay.plan import stored_plan
from winnow.testbed.testbed import LAST_WORDS_S
from winnow.trace.events import Connection, Fate, Input, Message, Outcome, Record, Settle, Trace
from winnow.trace.scenarios.fairness import (
    BRIEF_IN_GRACES,
    CALM_IN_GRACES,
    LONG_HOLD_IN_GRACES,
    LONGEST_PAUSE_IN_GRACES,
    NEVER_ENDS,
    Faults,
    could_lose,
    excesses_of,
    network_needed_by,
    patience_in_graces,
    reconnects,
)
from winnow.trace.scenarios.kinds import undo_of
from winnow.trace.scenarios.lines import SETTLE, Line

# No two runs have the same timing, so a replay's share may be this much less than the recorded one.
_LEAST_RATIO, _SLACK = 0.8, 0.05
# A crash may come so much later in a replay.
_CRASH_MARGIN, _CRASH_SLACK_S = 1.25, 0.05
# Just to keep the recorded order, a replay holds messages for nearly this long (derive/limits.py).
_HARMLESS_HOLD_IN_GRACES = 2 * LONG_HOLD_IN_GRACES

_LASTS = "that lasts so long"
_HOLD = "a hold of a message"
_SOON_AFTER_A_FAULT = "a move soon after a fault"
_SOON_AFTER_A_HOLD = "a move soon after a long hold between replicas"
_TO_A_NEW_SWITCH = "a move to a switch that has only just connected"
_TO_A_LOST_SWITCH = "a move to a switch that is cut off"
_UNANNOUNCED = "a move that no replica is told of"
_BEFORE_A_FAULT = "a fault right after a move"
_SMALLER_NETWORK = "a smaller network"
_RACE = "two moves that race"


class Demand(NamedTuple):
    words: str
    host: str | None = None  # that moved
    move: int | None = None  # the number of that input


class TimeGiven(NamedTuple):
    """Where there are two ways to count, a recording is read strictly and a replay leniently."""

    strict: float
    lenient: float
    is_past: bool = False  # the controller has passed a settle since, and got further inputs


_PLANNED = TimeGiven(0.0, 0.0, is_past=True)


class FairnessJudge:
    """Says whether a replay asks more of the controller than its recording allows."""

    def __init__(self, recording: Trace) -> None:
        self._recording = recording
        self._target = recording.header.target

    def excess_of(self, played: Trace, lines: Sequence[Line]) -> tuple[str, bool]:
        """Names something that a replay asks and may not, and says if all of that is past.

        `lines` are those of its plan. A build that does not fail gets the unplayed ones too.
        """
        shares = demands_of(played)
        shares = dict.fromkeys(map(Demand, excesses_of(lines, self._target)), _PLANNED) | shares
        if self._lacks_switches(played):
            shares[Demand(_SMALLER_NETWORK)] = TimeGiven(0.0, 0.0)
        excesses = [
            (share.is_past, demand.words)
            for demand, share in shares.items()
            if share.lenient < _LEAST_RATIO - _SLACK
            and share.lenient < _LEAST_RATIO * self._recorded_share(demand) - _SLACK
        ]
        is_past, words = min(excesses, default=(False, ""))
        return words, is_past

    def _lacks_switches(self, played: Trace) -> bool:
        violation, whole = self._recording.summary.violation, self._recording.header.topology
        is_smaller = len(played.header.topology.switches) < len(whole.switches)
        return is_smaller and violation is not None and network_needed_by(violation) == "whole"

    def _recorded_share(self, demand: Demand) -> float:
        if demand.move is None or demand.move in self._numbers:
            return self._recorded.get(demand, 1.0)
        # A move of an earlier round, or one that undoes a round, has a number of its own.
        return min((it for each, it in self._recorded.items() if each[:2] == demand[:2]), default=1)

    @cached_property
    def _numbers(self) -> set[int]:
        return {each.number for each in self._recording.records if type(each) is Input}

    @cached_property
    def _recorded(self) -> dict[Demand, float]:
        recording = self._recording
        steps = [it for it in recording.records if type(it) is Input or type(it) is Settle]
        recoveries = unended_in(recording).values()
        lines = [*(each.line for each in steps), *(each.line for each in recoveries)]
        if plan := stored_plan(recording):
            lines = [cue.line for cue in plan.cues]
        excesses = excesses_of([*lines, SETTLE], self._target)
        excesses |= {each.replace(NEVER_ENDS, _LASTS) for each in excesses}
        shares = {demand: share.strict for demand, share in demands_of(recording).items()}
        for each in recoveries:
            demand = Demand(f"{each.fault} {_LASTS}")
            share = BRIEF_IN_GRACES * self._target.check.grace_s / each.length_s
            shares[demand] = min(shares.get(demand, 1.0), share)
        return shares | dict.fromkeys(map(Demand, excesses), 0.0)


class Recovery(NamedTuple):
    """The input that was to end a brief fault, had a violation not ended the recording first."""

    fault: str  # its name
    line: Line
    length_s: float  # of the fault


def unended_in(recording: Trace) -> dict[int, Recovery]:
    """Returns the recoveries that the last burst lacks, by the numbers of their faults.

    A scenario says when each was due, if ever. The fuzzer would have ended each fault, and a crash
    has the best chance to come again if that happens as late as is fair.
    """
    burst = takewhile(lambda each: type(each) is not Settle, reversed(recording.records))
    inputs = {it.number: it for it in reversed([*burst]) if type(it) is Input}
    faults, end_us = Faults(recording.header.target), _end_us(recording)
    for number, each in inputs.items():
        faults.take(number, each.line)
    brief_s = BRIEF_IN_GRACES * recording.header.target.check.grace_s
    unplayed, recoveries = recording.summary.unplayed, {}
    for number, name in faults.brief.items():
        began_us, line = inputs[number].time_us, undo_of(inputs[number].line)
        age_s = (end_us - began_us) / 1e6
        if line and unplayed is not None:
            due_s = (inputs[max(inputs)].time_us - began_us) / 1e6
            for coming in unplayed:
                due_s += coming.wait_s
                if (coming.do, coming.switch) == (line.do, line.switch):
                    recoveries[number] = Recovery(name, line, max(due_s, age_s + _CRASH_SLACK_S))
                    break
        elif line and (age_s <= brief_s or recording.header.made_by == "fuzz"):
            length_s = max(_CRASH_MARGIN * age_s + _CRASH_SLACK_S, brief_s)
            recoveries[number] = Recovery(name, line, length_s)
    return recoveries


def is_an_answer(record: Record) -> bool:
    """Whether this shows, after a host's move, that the controller has heard of it."""
    if type(record) is not Message or record.dest < 0:
        return False
    return class_of(record.data) is MessageClass.WRITE


def _end_us(run: Trace) -> int:
    end_us, violation = run.records[-1].time_us if run.records else 0, run.summary.violation
    if violation and violation.invariant != "crash":  # a line in a log leaves no record
        return max(end_us, round(1e6 * (run.summary.seconds - LAST_WORDS_S)))
    return end_us


def demands_of(run: Trace) -> dict[Demand, TimeGiven]:
    """Returns all that a run has asked beyond the rules, each with its least share."""
    reader = _Reader(run)
    for position, record in enumerate(run.records):
        if type(record) is Message:
            if reader.moves or record.fate is Fate.HELD:
                reader.sent(position, record)
        elif type(record) is Outcome:
            reader.released(record.message, record.time_us, record.fate)
        elif type(record) is Connection:
            reader.connected(record)
        elif type(record) is Input:
            reader.put_in(position, record)
        elif type(record) is Settle:
            reader.settled(position, record)
    return reader.ended()


@dataclass
class _Move:
    """A host's move that the controller has yet to answer."""

    record: Input
    left: tuple[int | None, int | None] | None  # the host's old port
    told_us: int | None = None  # when a replica was given its announcement

    def demand(self, words: str) -> Demand:
        return Demand(words, self.record.line.host, self.record.number)


class _Reader:
    def __init__(self, run: Trace) -> None:
        self._run = run
        self._grace_us = 1e6 * run.header.target.check.grace_s
        self._faults = Faults(run.header.target)
        self._places: dict[str | None, tuple[int | None, int | None]] = {
            host.name: (host.switch, host.port) for host in run.header.topology.hosts
        }
        self._shares: dict[Demand, TimeGiven] = {}
        self._fresh: set[Demand] = set()  # those of the latest burst of inputs
        self._is_settled = True
        self._burst: list[int] = []  # the positions of its inputs
        self._settle_us: dict[int, int] = {}  # how long the settle took that followed an input
        self._connections: Counter[int] = Counter()
        self._opened_us: dict[int, int] = {}  # by switch, since the last settle
        self._held: dict[int, Message] = {}  # by position
        self._held_up: dict[int, list[tuple[int, int]]] = defaultdict(list)  # spans, by switch
        self._long_holds: list[tuple[int, int]] = []  # the spans of those between replicas
        self.moves: list[_Move] = []

    def _note(self, demand: Demand, strict: float, lenient: float | None = None) -> None:
        if strict < 1:
            known = self._shares.get(demand, TimeGiven(1.0, 1.0))
            lenient = strict if lenient is None else lenient
            self._shares[demand] = TimeGiven(min(known.strict, strict), min(known.lenient, lenient))
            if lenient <= known.lenient:
                self._fresh.add(demand)

    def _note_length(self, name: str, length_us: float, has_ended: bool) -> None:
        graces = max(length_us, 1) / self._grace_us
        limit = LONGEST_PAUSE_IN_GRACES if has_ended else BRIEF_IN_GRACES
        self._note(Demand(f"{name} {_LASTS}"), BRIEF_IN_GRACES / graces, limit / graces)

    def sent(self, position: int, message: Message) -> None:
        if message.fate is Fate.HELD:
            self._held[position] = message
        elif message.fate is Fate.DELIVERED:
            self._note_announcement(message, message.time_us)
        if self.moves and is_an_answer(message):
            self.moves = [each for each in self.moves if each.told_us is None]

    def _note_announcement(self, message: Message, now_us: int) -> None:
        for move in self.moves:
            is_from_there = move.told_us is None and message.source == move.record.line.switch
            if is_from_there and class_of(message.data) is MessageClass.FRAME_IN:
                move.told_us = now_us

    def released(self, position: int, now_us: int, fate: Fate) -> None:
        if (message := self._held.pop(position, None)) is None:
            return
        if fate is Fate.DELIVERED:
            self._note_announcement(message, now_us)
        span, switch = (message.time_us, now_us), max(message.source, message.dest)
        self._note_length(_HOLD, now_us - message.time_us, has_ended=True)
        if switch >= 0:
            self._held_up[switch].append(span)
        elif now_us - message.time_us > _HARMLESS_HOLD_IN_GRACES * self._grace_us:
            recent = (it for it in self._long_holds if it[1] > now_us - self._grace_us)
            self._long_holds = [*(it for it in recent if it[0] < span[0]), span]

    def connected(self, change: Connection) -> None:
        self._connections[change.switch] += 1 if change.is_open else -1
        if change.is_open:
            self._opened_us[change.switch] = change.time_us

    def put_in(self, position: int, record: Input) -> None:
        line, now_us = record.line, record.time_us
        if self._is_settled:
            self._is_settled, self._fresh = False, set()
        self._burst.append(position)
        if record.changed and line.selector is None:
            self._note_risks_of(record)
        if record.changed and line.do == "host-move":
            move = _Move(record, self._places.get(line.host))
            self._places[line.host] = line.switch, line.port
            if not self._run.header.target.fuzz_finds_silent_hosts:
                self._note_calm_before(move)
                self.moves.append(move)
        brief = self._faults.brief
        for words in self._faults.take(position, line, record.changed):
            self._note(Demand(words), 0.0)
        for at in brief.keys() - self._faults.brief.keys() if brief else ():
            self._note_length(brief[at], now_us - self._run.records[at].time_us, has_ended=True)

    def _note_risks_of(self, record: Input) -> None:
        line, is_move = record.line, record.line.do == "host-move"
        for move in self.moves:
            # The controller might hear of a newcomer before it hears that the other host has left.
            takes_its_port = is_move and (line.switch, line.port) == move.left
            if takes_its_port or could_lose(line, move.record.line):
                is_held = any(it.source == move.record.line.switch for it in self._held.values())
                told_us = move.told_us or (record.time_us if is_held else move.record.time_us)
                share = (record.time_us - told_us) / (patience_in_graces(line) * self._grace_us)
                self._note(move.demand(_RACE if is_move else _BEFORE_A_FAULT), share)

    def _note_calm_before(self, move: _Move) -> None:
        line, now_us = move.record.line, move.record.time_us
        assert line.switch is not None
        calm_us = CALM_IN_GRACES * self._grace_us
        outages = (it.switch for it in self._faults.in_force.values() if reconnects(it))
        if line.switch in outages or not self._connections[line.switch]:
            self._note(move.demand(_TO_A_LOST_SWITCH), 0.0)
        if line.switch in self._opened_us:
            free_us = self._free_us(line.switch, self._opened_us[line.switch], now_us)
            self._note(move.demand(_TO_A_NEW_SWITCH), free_us / calm_us)
        for at, due_s, is_of_a_switch in self._faults.disturbances_before(line):
            free_us = self._free_us(line.switch, self._run.records[at].time_us, now_us)
            # The settle after a fault takes as long as it takes, which no plan can repeat.
            planned_us = max(free_us - self._settle_us.get(at, 0), 0)
            demand = move.demand(_TO_A_NEW_SWITCH if is_of_a_switch else _SOON_AFTER_A_FAULT)
            self._note(demand, planned_us / 1e6 / due_s, free_us / 1e6 / due_s)
        held = ((it.time_us, now_us) for it in self._held.values() if max(it.source, it.dest) < 0)
        for began_us, ended_us in (*self._long_holds, *held):
            brevity = _HARMLESS_HOLD_IN_GRACES * self._grace_us / max(ended_us - began_us, 1)
            self._note(move.demand(_SOON_AFTER_A_HOLD), max(brevity, (now_us - ended_us) / calm_us))

    def _free_us(self, switch: int, since_us: int, now_us: int) -> int:
        """For how long since then no message of this switch has been held back."""
        held = (it for it in self._held.values() if switch in (it.source, it.dest))
        spans = [*self._held_up[switch], *((each.time_us, now_us) for each in held)]
        free_us, reached_us = 0, since_us
        for began_us, ended_us in sorted(each for each in spans if each[1] > since_us):
            free_us += max(began_us - reached_us, 0)
            reached_us = max(reached_us, ended_us)
        return free_us + now_us - reached_us

    def settled(self, position: int, settle: Settle) -> None:
        for words in self._faults.take(position, settle.line):
            self._note(Demand(words), 0.0)
        self._note_the_unannounced()
        self._settle_us |= dict.fromkeys(self._burst, settle.time_us - settle.began_us)
        self._is_settled, self._burst, self.moves = True, [], []
        self._opened_us.clear()
        self._held.clear()

    def _note_the_unannounced(self) -> None:
        held = {each.source for each in self._held.values()}
        for move in self.moves:
            if move.told_us is None and move.record.line.switch not in held:
                self._note(move.demand(_UNANNOUNCED), 0.0)

    def ended(self) -> dict[Demand, TimeGiven]:
        records, end_us = self._run.records, _end_us(self._run)
        self._note_the_unannounced()
        for at, name in self._faults.brief.items():
            self._note_length(name, end_us - records[at].time_us, has_ended=False)
        for message in self._held.values():
            self._note_length(_HOLD, end_us - message.time_us, has_ended=False)
        return {
            demand: share._replace(is_past=demand not in self._fresh)
            for demand, share in self._shares.items()
        }
