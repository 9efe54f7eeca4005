"""Guesses that a failure is a known bug, by looking for that bug's inputs in its trace.

Say that an earlier result needed a switch to fail and a host to move. The guess then keeps one
input of each of those kinds: the ones that are tied most closely to what is hurt. Most of a
night's failures are of known bugs, and such a guess often hits in the first replay.
"""

from collections import Counter
from collections.abc import Iterator, Sequence

from winnow.minimize.clues.history import OutlinedInput
from winnow.minimize.clues.network import SwitchPicker
from winnow.minimize.cutting.input_groups import TIME
from winnow.minimize.evidence.trials import Trial
from winnow.minimize.outline import Outline
from winnow.minimize.passes.inputs import cut_of
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import Subsequence


def like_known_results(bench: Workbench, whole: Trial) -> Iterator[Subsequence]:
    for kinds in bench.known_triggers:
        if inputs := inputs_like(bench.outline, kinds):
            # At another pace these inputs might set the known bug off, though here they did not.
            paced = cut_of(bench, whole, [*inputs, TIME], graces=4)
            small = bench.candidates.on_switches(paced, SwitchPicker.as_recorded)
            is_far_smaller = 0 < len(small.switches or ()) <= whole.size.switches / 4
            yield small if is_far_smaller and bench.shrinks_topology else paced


def inputs_like(outline: Outline, kinds: Sequence[str]) -> list[int]:
    """The likeliest inputs of these kinds, or none if the trace has too few."""
    history = outline.diagnosis.history if outline.diagnosis else ()
    effective = [each for each in outline.inputs if each.had_effect]
    last = next((each for each in effective if each.number in history[-1:]), None)
    things = {*last.touched, *last.nearby} if last else set()

    def closeness(each: OutlinedInput) -> tuple[bool, bool, int, float]:
        is_in_time = last is None or each.number <= last.number
        is_tied = is_in_time and (each.number in history or not things.isdisjoint(each.touched))
        return each.number in history, is_tied, each.number * is_tied, each.suspicion

    wanted, chosen = Counter(kinds), []
    for each in sorted(effective, key=closeness)[::-1]:
        if wanted[each.kind] > 0:
            wanted[each.kind] -= 1
            chosen.append(each.number)
    return sorted(chosen) if len(chosen) == len(kinds) else []
