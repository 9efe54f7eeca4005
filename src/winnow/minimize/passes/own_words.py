"""Guesses at a failure's cause by taking stretches of the trace, to be played as they were written.

The fuzzer builds a race on purpose: it holds a message, changes a link, and cuts a replica off when
the message is sent. Inputs that are picked one by one lose that. So these guesses keep together
what happened together:

    the slice       the last changes of the thing that is hurt, and the faults around them
    the last burst  with the outages of replicas that were in force during it
    the last faults of replicas, without the changes of the network among them
    larger bodies   ever more of the last bursts, and of those in which replicas were upset

Each holds the one before it. replay/derive/own_words.py says how they are played.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from winnow.minimize.clues.history import OutlinedInput
from winnow.minimize.evidence.trials import FEW_INPUTS, Trial
from winnow.minimize.outline import Outline
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import Style, Subsequence
from winnow.trace.scenarios.kinds import FAILURE_OF, KINDS, RECOVERY_OF
from winnow.trace.scenarios.rounds import ends

# Which of the growing sets each guess has, and its style. The styles hit about equally often, but
# on different failures, so the smallest sets get several.
_GUESSES: tuple[tuple[int, Style], ...] = (
    (0, "tight"),
    (0, "written"),
    (1, "written"),
    (0, "recorded"),
    (1, "tight"),
    (2, "written"),
    (3, "tight"),
    (4, "written"),
)
# A fault can spoil the handling of a change that came so long before it, or so long after its end.
_BEFORE_S, _AFTER_S = 0.5, 1.5
# A race takes up to three changes of one thing: down, up and down again.
_LAST_CHANGES = 3
_LAST_UPSETS = 4


def bodies(bench: Workbench, whole: Trial) -> list[Subsequence]:
    """Returns the guesses, the likeliest first."""
    sets = growing_sets(bench.outline)
    return [
        bench.candidates.tidied(replace(whole.subsequence, inputs=sets[level], style=style))
        for level, style in _GUESSES
        if level < len(sets)
    ]


def growing_sets(outline: Outline) -> list[tuple[int, ...]]:
    """Returns ever larger sets of inputs, in which each failure has its recovery."""
    stretches, sets = _Stretches(outline), list[tuple[int, ...]]()
    kept: set[int] = set()
    for step in stretches.steps() if stretches.inputs else ():
        if not step <= kept:
            kept |= stretches.paired(step)
            sets.append(tuple(sorted(kept)))
    return sets


class _Stretches:
    """Finds the inputs of a trace that happened together. It knows only those that did anything."""

    def __init__(self, outline: Outline) -> None:
        self._outline = outline
        self.inputs: dict[int, OutlinedInput] = {}
        self._recovery_of: dict[int, OutlinedInput] = {}
        self._failures_of: dict[int, list[int]] = {}
        self._bursts: dict[int, set[int]] = defaultdict(set)
        self._in_force: list[OutlinedInput] = []
        for each in outline.inputs:
            if each.had_effect and (each.line.do != "release" or each.failure in self.inputs):
                self._add(each)
        self._faults = [each for each in self.inputs.values() if _is_of_control_plane(each)]

    def _add(self, step: OutlinedInput) -> None:
        self.inputs[step.number] = step
        self._bursts[step.burst].add(step.number)
        if step.line.do in FAILURE_OF:
            ended = [each.number for each in self._in_force if ends(step.line, each.line)]
            self._in_force = [each for each in self._in_force if each.number not in ended]
            ended += [step.failure] if step.failure is not None else []
            self._failures_of[step.number] = ended
            for failure in ended:
                self._recovery_of.setdefault(failure, step)
        elif step.line.do in RECOVERY_OF and step.line.do != "hold":
            self._in_force.append(step)

    def steps(self) -> Iterator[set[int]]:
        """Yields what to add to the guess next."""
        changes = self._changes_of_the_subject()[::-1]
        last = list(self._bursts)[::-1]
        upsets = [it for it in self._faults if KINDS[it.line.do].upsets and not it.line.selector]
        upset = list(dict.fromkeys(each.burst for each in upsets))[::-1]
        racing = [
            each
            for each in changes[:_LAST_CHANGES]
            if each.burst == changes[0].burst
            or each.number == changes[0].failure
            or changes[0].at_s - each.at_s < _AFTER_S
        ]
        the_slice, last_burst = self._around(racing), self._whole(last[:1])
        has_a_fault = any(each.number in the_slice for each in self._faults)
        if has_a_fault and (changes[0].number in last_burst or len(last_burst) > FEW_INPUTS):
            yield the_slice
        yield last_burst
        # A fault may harm a backup, and that shows only once later faults have made it the master.
        yield self._around(changes[:_LAST_CHANGES]) | {it.number for it in upsets[-_LAST_UPSETS:]}
        for count in (2, 4, 8):
            in_force = {each.number for each in self._in_force}
            history = self._around(changes[: _LAST_CHANGES * count])
            bursts = [*last[:count], *upset[:count], *(each.burst for each in changes[:1])]
            yield in_force | history | self._whole(bursts)

    def paired(self, numbers: set[int]) -> set[int]:
        failures = {failure for each in numbers for failure in self._failures_of.get(each, ())}
        recoveries = filter(None, map(self._recovery_of.get, numbers))
        return numbers | failures | {each.number for each in recoveries}

    def _changes_of_the_subject(self) -> list[OutlinedInput]:
        witness, diagnosis = self._outline.original.violation.witnesses[0], self._outline.diagnosis
        named = {witness.place, *(f"host {host}" for host in witness.hosts[1:])}
        if diagnosis and diagnosis.subject:
            named = {diagnosis.subject}
        history = diagnosis.history if diagnosis else ()
        return [
            each
            for each in self.inputs.values()
            if each.number in history or not (each.line.selector or named.isdisjoint(each.touched))
        ]

    def _around(self, changes: list[OutlinedInput]) -> set[int]:
        """These inputs, and the faults of the control plane that overlap them or nearly do."""
        return {each.number for each in changes} | {
            fault.number
            for fault in self._faults
            for each in changes
            if fault.at_s - _BEFORE_S <= each.at_s <= self._end_s(fault) + _AFTER_S
            if fault.line.do != "hold" or fault.burst == each.burst
        }

    def _whole(self, bursts: Iterable[int]) -> set[int]:
        """The inputs of these bursts, and the outages of replicas that lasted into them."""
        groups = [self._bursts[each] for each in bursts]
        return set().union(*groups) | {
            fault.number
            for fault in self._faults
            for first in map(min, groups)
            if KINDS[fault.line.do].cuts_off
            if fault.number < first and self.inputs[first].at_s <= self._end_s(fault)
        }

    def _end_s(self, fault: OutlinedInput) -> float:
        if recovery := self._recovery_of.get(fault.number):
            return recovery.at_s
        return math.inf if fault in self._in_force else fault.at_s


def _is_of_control_plane(step: OutlinedInput) -> bool:
    kind = KINDS[step.line.do]
    return step.line.do not in FAILURE_OF and (kind.upsets or kind.delays)
