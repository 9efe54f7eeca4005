"""The first guesses at the inputs that a bug needs, which are made before any replay."""

import math
from collections.abc import Iterator
from copy import copy
from itertools import tee

from msgspec.structs import replace

from winnow.minimize.clues.network import SwitchPicker
from winnow.minimize.clues.pacing import with_time_at_the_end
from winnow.minimize.cutting.input_groups import TIME, InputGroups
from winnow.minimize.evidence.trials import FEW_INPUTS, MANY_SWITCHES, Trial
from winnow.minimize.passes.inputs import cut_of
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import Subsequence

# So many of the most suspect faults are tried, and then so many of the most suspect inputs.
_SUSPECTS, _WIDTHS = (3, 6, 10, 16, 26), (64, 192, 576)


def first_guesses(bench: Workbench, whole: Trial) -> Iterator[Subsequence]:
    """Yields the traces that a search tries first, as guesses at the bug's cause. The long ones
    come last, and are made only when they are asked for.

    It omits those on too few switches: no more than in a network that has already broken an
    invariant before any input went in.
    """
    if bench.guesses is None:
        (bench.guesses,) = tee(_make_guesses(bench, whole), 1)
    too_small = range(1, bench.evidence.unsound_switches + 1)
    return (it for it in copy(bench.guesses) if len(it.switches or ()) not in too_small)


def _make_guesses(bench: Workbench, whole: Trial) -> Iterator[Subsequence]:
    groups = bench.groups_of(whole)
    for inputs in latest_changes(groups):
        # What their orderings wait for is mostly the doing of the faults that are left out.
        yield replace(cut_of(bench, whole, inputs), orderings=())
    suspects = most_suspect(groups)
    hurried = [cut_of(bench, whole, inputs) for inputs in suspects]
    # In a hurry, a timer that an early input started has not run down when the replay ends.
    paced = [cut_of(bench, whole, [*inputs, TIME], graces=3) for inputs in suspects]
    patient = [with_time_at_the_end(each, 1.5 * bench.pacing.last_timer_s) for each in hurried]
    likeliest = [*hurried[:4], *paced[1::2], *patient[1::2], *hurried[4:]]
    # A replay starts much sooner on a small network, but a bug may need the large one.
    small = [bench.candidates.on_switches(each, SwitchPicker.as_recorded) for each in likeliest]
    small = [each for each in small if 0 < len(each.switches or ()) <= whole.size.switches / 4]
    yield from (
        [*small, *hurried[2::3], *paced[3:4]] if small and bench.shrinks_topology else likeliest
    )
    for inputs in sorted((*wider_slices(groups), *each_kind(groups)), key=len):
        wide = cut_of(bench, whole, inputs)
        yield _on_own_network(bench, wide)


def _on_own_network(bench: Workbench, candidate: Subsequence) -> Subsequence:
    """Moves a wide slice to the switches that it touches, if that spares it many."""
    switches = len(bench.outline.topology.switches)
    if not bench.shrinks_topology or switches <= MANY_SWITCHES:
        return candidate
    small = bench.candidates.on_switches(candidate, SwitchPicker.as_recorded)
    return small if 0 < len(small.switches or ()) <= 0.6 * switches else candidate


def most_suspect(groups: InputGroups) -> list[list[int]]:
    """Returns guesses at the inputs that a bug needs: the few most suspect faults with their
    recoveries, in lists of growing length, and the inputs on the most suspect link, switch or host.
    """
    ranked = _ranked(groups)
    sizes = (size for size in _SUSPECTS if 2 * size <= len(ranked))
    found = [[number for pair in ranked[:size] for number in pair] for size in sizes]
    if found and groups.suspicion_of(ranked[0]) > groups.suspicion_of(ranked[-1]):
        objects = groups.grouped_by(lambda each: each.touched[:1])
        its_own = max(objects, key=lambda it: math.hypot(*(groups.suspicion_of([n]) for n in it)))
        found.insert(1, [*its_own[-2 * FEW_INPUTS :]])
    return found


def latest_changes(groups: InputGroups) -> list[list[int]]:
    """Returns guesses that consist of the last controller-specific inputs (those that the target
    file declares), with no faults among them.

    Such inputs build on each other, so a few picked here and there do nothing. And a fault often
    makes a controller start afresh, which hides what the changes had left behind.
    """
    changes = [each.number for each in groups.inputs.values() if each.line.name is not None]
    sizes = sorted({min(size, len(changes)) for size in (12, 40, 120)})
    return [changes[-size:] for size in sizes if 0 < size < len(groups.inputs)]


def wider_slices(groups: InputGroups) -> Iterator[list[int]]:
    """Yields ever more of the most suspect inputs, each failure with its recovery.

    They reach far back along whatever is tied to the violation (clues/guesses.py), and take in
    more and more of the trace's end.
    """
    ranked, kept = iter(_ranked(groups)), list[int]()
    for width in (each for each in _WIDTHS if 2 * each <= len(groups.inputs)):
        while len(kept) < width:
            kept += next(ranked)
        yield sorted(kept)


def each_kind(groups: InputGroups) -> Iterator[list[int]]:
    """Yields, for each common kind of input in a long trace, all of them and the most suspect.

    A table or a counter in the controller is filled by inputs of one kind, however far apart they
    are and whatever they act on. Such a slice also costs far less than its share of the trace,
    since nothing of another kind keeps its inputs from being overlapped.
    """
    if len(groups.inputs) >= 2 * _WIDTHS[-1]:
        suspects = [number for pair in _ranked(groups)[: _SUSPECTS[-2]] for number in pair]
        kinds = groups.grouped_by(lambda each: each.line.do)
        yield from ([*{*kind, *suspects}] for kind in kinds if len(kind) > _WIDTHS[0])


def _ranked(groups: InputGroups) -> list[tuple[int, ...]]:
    """Each failure with its recovery, the most suspect first. Of equals, the later goes first."""
    return sorted(groups.grouped_by(lambda each: each.number), key=groups.suspicion_of)[::-1]


def detour(bench: Workbench, whole: Trial) -> Subsequence:
    """The whole trace, without those groups of inputs at which earlier replays were cut short by
    another violation. That may let a replay get as far as the recorded one.
    """
    inputs = bench.candidates.inputs
    strayed = (inputs[number] for number in bench.evidence.strayed_after if number in inputs)
    bursts = {each.burst for each in strayed if each.burst != bench.outline.inputs[-1].burst}
    by_burst = bench.groups_of(whole).grouped_by(lambda each: each.burst)
    clear = [
        number for group in by_burst if inputs[group[0]].burst not in bursts for number in group
    ]
    return cut_of(bench, whole, clear) if bursts else whole.subsequence
