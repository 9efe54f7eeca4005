"""Keeps a run away from the triggers of known bugs, so that it lives long enough to find others.

A trigger comes from a bug's minimal trace, with the places left open:

    switch-down;  switch-up of that switch;  link-down next to it, in the same burst

A run that steers round this may still reboot switches and fail links. It leaves out only the input
that would complete the pattern. Each run first draws the triggers that it will *not* steer round,
so a few runs still check that a bug is there, and look for what hides behind the same inputs.
"""

import random
from collections import defaultdict
from collections.abc import Hashable, Sequence
from dataclasses import dataclass

from msgspec import Struct

from winnow.fuzz.drawing import TRAP_KINDS
from winnow.fuzz.situations import switches_of
from winnow.trace.scenarios.kinds import (
    FAILURE_OF,
    RECOVERY_OF,
    REPLICAS,
    exact_kind_of,
    subject_of,
    touched_by,
    undo_of,
)
from winnow.trace.scenarios.lines import Line

# An input that has no tie to the later ones, and is over, counts for this many bursts.
_RECENT_BURSTS = 3
# Bounds on the search for a match, which runs between two bursts.
_LOOK_BACK = 200
_MOST_TRIES = 400


class TriggerInput(Struct, frozen=True, omit_defaults=True):
    """One input of a trigger. Positions count the inputs that follow it, from 0."""

    kind: str  # as `exact_kind_of` gives it
    same_thing_as: tuple[int, ...] = ()
    near: tuple[int, ...] = ()  # those that have a switch in common with it
    ends_burst: bool = False


class Trigger(Struct, frozen=True):
    inputs: tuple[TriggerInput, ...]
    share_let_through: float  # of the runs


@dataclass(slots=True)
class _Done:
    order: int
    burst: int
    kind: str
    touched: set[str]
    switches: set[int]
    is_in_force: bool


class Steering:
    def __init__(self, chance: random.Random, triggers: Sequence[Trigger]) -> None:
        avoided = (each.inputs for each in triggers if chance.random() >= each.share_let_through)
        self._completed_by: dict[str, list[tuple[TriggerInput, ...]]] = defaultdict(list)
        for pattern in filter(None, map(_up_to_last_fault, avoided)):
            # A trap that is laid after the last fault of its burst may still catch its message.
            for kind in {pattern[-1].kind, *(each.kind for each in pattern if _is_trap(each.kind))}:
                self._completed_by[kind].append(pattern)
        self._done: dict[str, list[_Done]] = defaultdict(list)  # by kind
        self._in_force: dict[Hashable, _Done] = {}  # by the subject of its recovery
        self._count = self._burst = self._tries_left = 0
        self.master: int | None = None
        self.left_out = 0

    def admit(self, lines: Sequence[Line]) -> bool:
        """Whether an input and its traps may go in. If so, they count as done."""
        added: list[_Done] = []
        for line in lines:
            added.append(self._add(line))
            if any(self._matches(each, added[-1]) for each in self._completed_by[added[-1].kind]):
                for done in added:
                    self._done[done.kind].pop()
                self.left_out += 1
                return False
        for line, done in zip(lines, added, strict=True):
            if done.is_in_force:
                self._in_force[subject_of(undo_of(line) or line)] = done
            elif line.do in FAILURE_OF and subject_of(line) in self._in_force:
                self._in_force.pop(subject_of(line)).is_in_force = False
        return True

    def end_burst(self) -> None:
        self._burst += 1

    def _add(self, line: Line) -> _Done:
        self._count += 1
        kind = exact_kind_of(line, line.replica in ("master", self.master))
        is_outage = line.do in RECOVERY_OF and line.selector is None
        touched = set(touched_by(line))
        done = _Done(self._count, self._burst, kind, touched, switches_of(line), is_outage)
        self._done[kind].append(done)
        return done

    def _matches(self, pattern: tuple[TriggerInput, ...], newest: _Done) -> bool:
        self._tries_left = _MOST_TRIES
        lasts = [newest]
        if newest.kind != pattern[-1].kind:
            lasts = [
                each
                for each in self._done[pattern[-1].kind][-_LOOK_BACK:]
                if each.burst == newest.burst
            ]
        return any(self._matches_back(pattern[:-1], (last,)) for last in lasts)

    def _matches_back(self, pattern: tuple[TriggerInput, ...], later: tuple[_Done, ...]) -> bool:
        if not pattern:
            return True
        for done in reversed(self._done[pattern[-1].kind][-_LOOK_BACK:]):
            if self._tries_left > 0 and _fits(pattern[-1], done, later):
                self._tries_left -= 1
                if self._matches_back(pattern[:-1], (done, *later)):
                    return True
        return False


def _fits(wanted: TriggerInput, done: _Done, later: tuple[_Done, ...]) -> bool:
    is_trap_in_time = _is_trap(done.kind) and done.burst == later[0].burst and done not in later
    if done.order >= later[0].order and not is_trap_in_time:
        return False
    if not wanted.ends_burst and done.burst != later[0].burst:
        return False
    same = [later[at] for at in wanted.same_thing_as if at < len(later)]
    near = [later[at] for at in wanted.near if at < len(later) and at not in wanted.same_thing_as]
    if not all(done.touched & each.touched for each in same):
        return False
    if not all(done.switches & each.switches for each in near if done.switches and each.switches):
        return False
    # A count of flaps or moves may build up over a whole run. Loose inputs are soon forgotten.
    is_tied = bool(same) and REPLICAS not in done.touched
    return is_tied or done.is_in_force or later[0].burst - done.burst <= _RECENT_BURSTS


def _is_trap(kind: str) -> bool:
    return kind.split()[0] in TRAP_KINDS


def _up_to_last_fault(pattern: tuple[TriggerInput, ...]) -> tuple[TriggerInput, ...]:
    """What is broken must be mended some time, so the last chance to steer is at a fault."""
    ends = [at + 1 for at, each in enumerate(pattern) if each.kind.split()[0] not in FAILURE_OF]
    return pattern[: max(ends, default=0)]
