"""Reads what the fuzzer can learn from a few faults: the controller's reactions, and situations.

The *reactions* say which messages and state changes follow each kind of input, and how soon. The
fuzzer aims its holds, drops and further faults by them.

A *situation* is something that happened, and one circumstance in which it did. A black box has no
code coverage, so a report of fuzzing counts these instead. This run of events

    link 3-7 goes down; a flow-mod to switch 3 is held; the master is killed; a vote is sent

reaches, among others:

    link-down | in a quiet network
    hold to-switch FLOW_MOD | after link-down
    controller-crash master | while to-switch FLOW_MOD is held
    controller-crash master | during link-down
    peers vote | after controller-crash master
"""

import math
from collections.abc import Hashable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field

from winnow.fuzz.knowledge import ALL_INPUTS, Knowledge, Reaction
from winnow.fuzz.signs import Sign, sign_of
from winnow.trace.events import Caught, Input, Message, Outcome, Record, StateChange
from winnow.trace.scenarios.kinds import FAILURE_OF, KINDS, RECOVERY_OF, kind_of, subject_of
from winnow.trace.scenarios.lines import Line

JOINT = " | "

# Two things that are closer together than this count as happening at once.
_AT_ONCE_US = 2000


def switches_of(line: Line) -> set[int]:
    """The switches that an input names, also in its description of messages to hold or drop."""
    named = (line.a, line.b, line.switch, line.selector.switch if line.selector else None)
    return {switch for switch in named if switch is not None}


@dataclass
class _Cause:
    """An input, and the messages and state changes that came while it could be their cause."""

    record: Input
    kind: str
    switches: set[int]
    first_us: dict[Sign, int] = field(default_factory=dict)
    local: set[Sign] = field(default_factory=set)


class SituationReader:
    """Learns from a run's records how the controller reacts to inputs, and which circumstances the
    fuzzer has covered. Give it the records in order, since it remembers which outages are in force.
    """

    def __init__(self) -> None:
        self._outages: dict[Hashable, str] = {}  # the kind of each fault in force
        self._begin_burst()

    def _begin_burst(self) -> None:
        self._learned = Knowledge()
        self._causes: list[_Cause] = []
        self._active: list[_Cause] = []  # those that a message could be a reaction to just now
        self._trap_lines: dict[int, Line] = {}  # the holds and drops, by their input numbers
        self._trapped: dict[int, str] = {}  # "while X is held", by the position of the message
        self._last_seen_us: dict[Sign, int] = {}

    def read(self, records: Sequence[Record], first_position: int) -> Knowledge:
        """Returns what can be learned from the records of one group of faults: which messages
        followed each input, and what else was going on. The first record is at `first_position` in
        the trace.
        """
        self._begin_burst()
        signs: dict[int, Sign | None] = {}  # by position
        for position, record in enumerate(records, first_position):
            if type(record) is Message or type(record) is StateChange:
                sign = signs[position] = sign_of(record)
                if sign and self._causes:
                    self._take_sign(sign, record)
            elif type(record) is Input:
                self._take_input(record)
            elif type(record) is Caught and (sign := signs.get(record.message)):
                self._take_catch(record, sign)
            elif type(record) is Outcome:
                self._trapped.pop(record.message, None)
        for cause in self._causes:
            self._credit(cause)
        return self._learned

    def _take_input(self, record: Input) -> None:
        line = record.line
        if line.selector is not None:
            self._trap_lines[record.number] = line
        if line.selector is not None or not record.changed:
            return
        cause = _Cause(record, kind_of(line, line.replica == record.master), switches_of(line))
        if line.do in FAILURE_OF:
            self._outages.pop(subject_of(line), None)
        self._note(cause.kind, self._circumstances_at(record.time_us))
        if line.do in RECOVERY_OF:
            self._outages[subject_of(line)] = cause.kind
        # An election is the work of the crash, and not of the link that failed meanwhile.
        self._active = [
            earlier
            for earlier in self._active
            if record.time_us - earlier.record.time_us < _AT_ONCE_US
            or (KINDS[earlier.record.line.do].upsets and not KINDS[line.do].upsets)
        ]
        self._active.append(cause)
        self._causes.append(cause)

    def _circumstances_at(self, time_us: int) -> Iterator[str]:
        """Yields phrases for what is going on as an input goes in, such as "during link-down"."""
        yield f"just after {self._causes[-1].kind}" if self._causes else "in a quiet network"
        for sign, seen_us in self._last_seen_us.items():
            if time_us - seen_us < _AT_ONCE_US:
                yield f"just after {sign}"
        yield from (f"during {kind}" for kind in self._outages.values())
        yield from self._trapped.values()

    def _take_sign(self, sign: Sign, record: Message | StateChange) -> None:
        self._last_seen_us[sign] = record.time_us
        switch = max(record.source, record.dest) if type(record) is Message else -1
        # What happens at the switch of a failed link is no reaction to an earlier reload.
        for cause in [each for each in self._active if switch in each.switches] or self._active:
            cause.first_us.setdefault(sign, record.time_us)
            if switch in cause.switches:
                cause.local.add(sign)
        self._note_after_last_input(sign)

    def _take_catch(self, caught: Caught, sign: Sign) -> None:
        trap = self._trap_lines.get(caught.input_number)
        if trap is not None and self._causes:
            self._note_after_last_input(f"{trap.do} {sign}")
            is_hold = trap.do == "hold"
            circumstance = f"while {sign} is held" if is_hold else f"after {sign} was dropped"
            self._trapped[caught.message] = circumstance

    def _note_after_last_input(self, what: str) -> None:
        self._note(what, [f"after {self._causes[-1].kind}", *self._trapped.values()])

    def _note(self, what: str, circumstances: Iterable[str]) -> None:
        for circumstance in circumstances:
            self._learned.situations[f"{what}{JOINT}{circumstance}"] = 1

    def _credit(self, cause: _Cause) -> None:
        """Counts all that followed this input as reactions to inputs of its kind."""
        began_us = cause.record.time_us
        reactions = {
            sign: Reaction(1, int(sign in cause.local), math.log(max(time_us - began_us, 1)))
            for sign, time_us in cause.first_us.items()
        }
        # A sketch's step knows that it is one of the target's own inputs, but not which.
        line = cause.record.line
        for kind in (line.do if line.name else cause.kind, ALL_INPUTS):
            self._learned.absorb(Knowledge(inputs={kind: 1}, reactions={kind: reactions}))
