"""Reads the situations out of a burst's records. They are the fuzzer's stand-in for code coverage.

A *situation* is something that happened, and one circumstance in which it did. This burst

    link 3-7 goes down; a flow-mod to switch 3 is held; the master is killed; a vote is sent

has, among others:

    link-down | in a quiet network
    hold to-switch FLOW_MOD | after link-down
    controller-crash master | while to-switch FLOW_MOD is held
    controller-crash master | during link-down
    peers vote | after controller-crash master

Those that begin with a fault say what we tried. Those that begin with a sign say what the
controller did, and a rare one of those is most often a rare branch of its code. Pairs are few
enough (some thousands) that counts of them mean something; triples would nearly all be new.
"""

import math
from collections import Counter
from collections.abc import Hashable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field

from winnow.fuzz.knowledge import ALL_INPUTS, Knowledge, Reaction
from winnow.fuzz.signs import Sign, sign_of, sign_of_output
from winnow.trace.events import Caught, Input, Message, Outcome, Record, StateChange
from winnow.trace.output import OutputLine
from winnow.trace.scenarios.kinds import (
    FAILURE_OF,
    KINDS,
    RECOVERY_OF,
    kind_of,
    subject_of,
    touched_by,
)
from winnow.trace.scenarios.lines import Line

JOINT = " | "
# The controller changed a switch so late that a little more would have been a violation.
LATE_REPAIR = "a late repair"

_AT_ONCE_US = 2000
_MOST_OUTPUT_LINES = 500  # of one burst, since the controller waits while we read
_COUNTED_REPEATS = (4, 8, 16, 32)


def trapped(do: str, sign: Sign) -> str:
    """The circumstance that a hold or a drop makes."""
    return f"while {sign} is held" if do == "hold" else f"after {sign} was dropped"


def switches_of(line: Line) -> set[int]:
    named = (line.a, line.b, line.switch, line.selector.switch if line.selector else None)
    return {switch for switch in named if switch is not None}


@dataclass
class Reading:
    # For each situation, the input after which it first came: 0 is the burst's first, traps too.
    # And how many seconds after it.
    situations: dict[str, tuple[int, float]] = field(default_factory=dict)
    reactions: Knowledge = field(default_factory=Knowledge)


@dataclass
class _Cause:
    """An input, and the signs that have followed while it could still be their cause."""

    record: Input
    kind: str
    switches: set[int]
    first_us: dict[Sign, int] = field(default_factory=dict)
    local: set[Sign] = field(default_factory=set)


class SituationReader:
    """One for each run, since outages and repeats outlast a burst."""

    def __init__(self, grace_s: float) -> None:
        self._late_us = grace_s * 1e6 / 4
        self._outages: dict[Hashable, _Cause] = {}
        self._repeats: Counter[Hashable] = Counter()
        self._begin_burst()

    def _begin_burst(self) -> None:
        self._reading = Reading()
        self._place = -1  # of the latest input
        self._now_us = self._input_us = 0
        self._causes: list[_Cause] = []
        self._active: list[_Cause] = []
        self._trap_lines: dict[int, Line] = {}  # by their numbers
        self._trapped: dict[int, str] = {}  # a circumstance, by the position of the message
        self._last_seen_us: dict[Sign, int] = {}
        self._noted: set[tuple[Sign, Sign | None]] = set()  # since the circumstances last changed

    def read(
        self, records: Sequence[Record], output: Sequence[OutputLine], first_position: int
    ) -> Reading:
        """`records` are those of one burst. The first is at `first_position` in the trace."""
        self._begin_burst()
        signs: dict[int, Sign | None] = {}  # by position
        printed: dict[int, set[Sign]] = {}  # by the position of the record that came next
        for line in output[:_MOST_OUTPUT_LINES]:
            printed.setdefault(line.before, set()).add(sign_of_output(line.text))
        for position, record in enumerate(records, first_position):
            self._now_us = record.time_us
            for each in sorted(printed.get(position, ())) if self._causes else ():
                self._note(each, [f"after {self._causes[-1].kind}"])
            if type(record) is Message or type(record) is StateChange:
                sign = signs[position] = sign_of(record)
                if sign and self._causes:
                    self._take_sign(sign, record, signs.get(record.cause))
            elif type(record) is Input:
                self._take_input(record)
            elif type(record) is Caught and (sign := signs.get(record.message)):
                self._take_catch(record, sign)
            elif type(record) is Outcome:
                self._trapped.pop(record.message, None)
        for cause in self._causes:
            self._credit(cause)
        return self._reading

    def _take_input(self, record: Input) -> None:
        self._place, self._input_us = self._place + 1, record.time_us
        line = record.line
        if line.selector is not None:
            self._trap_lines[record.number] = line
        if line.selector is not None or not record.changed:
            return
        cause = _Cause(record, kind_of(line, line.replica == record.master), switches_of(line))
        if line.do in FAILURE_OF:
            self._outages.pop(subject_of(line), None)
        self._note(cause.kind, self._circumstances_of(cause))
        if line.do in RECOVERY_OF:
            self._outages[subject_of(line)] = cause
        # An election is the work of the crash, and not of the link that failed meanwhile.
        self._active = [
            earlier
            for earlier in self._active
            if record.time_us - earlier.record.time_us < _AT_ONCE_US
            or (KINDS[earlier.record.line.do].upsets and not KINDS[line.do].upsets)
        ]
        self._active.append(cause)
        self._causes.append(cause)
        self._noted.clear()

    def _circumstances_of(self, cause: _Cause) -> Iterator[str]:
        line, time_us = cause.record.line, cause.record.time_us
        if self._causes:
            yield f"just after {self._causes[-1].kind}{_nearness(cause, self._causes[-1])}"
        else:
            yield "in a quiet network"
        for sign, seen_us in self._last_seen_us.items():
            if time_us - seen_us < _AT_ONCE_US:
                yield f"just after {sign}"
        for outage in self._outages.values():
            yield f"during {outage.kind}{_nearness(cause, outage)}"
        yield from self._trapped.values()
        repeat = line.do, touched_by(line)[:1]
        self._repeats[repeat] += 1
        if self._repeats[repeat] in _COUNTED_REPEATS:
            yield f"{self._repeats[repeat]} times at one place"

    def _take_sign(self, sign: Sign, record: Message | StateChange, answered: Sign | None) -> None:
        self._last_seen_us[sign] = record.time_us
        switch = max(record.source, record.dest) if type(record) is Message else -1
        # What happens at the switch of a failed link is no sign of the reload that came before.
        for cause in [each for each in self._active if switch in each.switches] or self._active:
            cause.first_us.setdefault(sign, record.time_us)
            if switch in cause.switches:
                cause.local.add(sign)
        latest = self._causes[-1]
        if "FLOW_MOD" in sign and record.time_us - latest.record.time_us > self._late_us:
            sign, answered = LATE_REPAIR, None
        if (sign, answered) in self._noted:
            return
        self._noted.add((sign, answered))
        self._note(sign, [f"after {latest.kind}", *self._trapped.values()])
        if answered and not sign.startswith("to-controller"):  # a switch always answers alike
            self._note(sign, [f"in answer to {answered}"])

    def _take_catch(self, caught: Caught, sign: Sign) -> None:
        trap = self._trap_lines.get(caught.input_number)
        if trap is None or not self._causes:
            return
        circumstances = [f"after {self._causes[-1].kind}", *self._trapped.values()]
        self._note(f"{trap.do} {sign}", circumstances)
        self._trapped[caught.message] = trapped(trap.do, sign)
        self._noted.clear()

    def _note(self, what: str, circumstances: Iterable[str]) -> None:
        when = self._place, max(self._now_us - self._input_us, 0) / 1e6
        for circumstance in circumstances:
            self._reading.situations.setdefault(f"{what}{JOINT}{circumstance}", when)

    def _credit(self, cause: _Cause) -> None:
        began_us = cause.record.time_us
        reactions = {
            sign: Reaction(1, int(sign in cause.local), math.log(max(time_us - began_us, 1)))
            for sign, time_us in cause.first_us.items()
        }
        # A sketch's step knows that it is one of the target's own inputs, but not which.
        line = cause.record.line
        for kind in (line.do if line.name else cause.kind, ALL_INPUTS):
            self._reading.reactions.absorb(Knowledge({}, {kind: 1}, {kind: reactions}))


def _nearness(one: _Cause, other: _Cause) -> str:
    return " nearby" if one.switches & other.switches else ""
