"""Looks for a first hit. If the guesses are good, no long replay is ever needed."""

from collections.abc import Iterator
from itertools import islice

from msgspec.structs import replace

from winnow.minimize.clues.network import SwitchPicker
from winnow.minimize.cutting.bits import Bits
from winnow.minimize.cutting.input_groups import OPENING_SIZES
from winnow.minimize.evidence.trials import Trial
from winnow.minimize.passes.inputs import cut_of, cuts
from winnow.minimize.passes.steadying import late_messages_of
from winnow.minimize.scheduler import Proposal
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import MAX_INPUTS_WITH_HISTORY, Subsequence

# Until the whole trace has missed so often, the guesses and the order of messages are not blamed.
_MISSES_OF_THE_WHOLE = 2
_TRIES_OF_THE_WHOLE = 8


def suspects_on_few_switches(bench: Workbench, whole: Trial) -> Iterator[Proposal]:
    """A replay on a small network starts sooner."""
    for inputs in bench.facts.groups_of(whole.subsequence.inputs).latest_changes:
        # What their orderings wait for is mostly the doing of the faults that are left out.
        yield _guess(whole, replace(cut_of(bench, whole, inputs), orderings=()))
    for candidate in _most_suspect(bench, whole) if bench.shrinks_topology else ():
        small = bench.candidates.on_switches(candidate, SwitchPicker.as_recorded)
        switches = len(small.switches or ())
        if bench.evidence.unsound_switches < switches <= whole.size.switches / 2:
            yield _guess(whole, small)


def suspects(bench: Workbench, whole: Trial) -> Iterator[Proposal]:
    for candidate in _most_suspect(bench, whole):
        yield _guess(whole, candidate)


def suspects_again(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Once the lead has missed, the one miss of a smaller guess means little."""
    if lead.misses and not bench.acceptance.has_outdone_any:
        guesses = islice(bench.evidence.trials.values(), len(OPENING_SIZES))
        yield from (Proposal(each.subsequence, chance=0.05) for each in guesses)


def most_of_the_trace(bench: Workbench, whole: Trial) -> Iterator[Proposal]:
    """Its last inputs, all of it, and cuts of it, which save a long round if the whole hits."""
    for inputs in bench.facts.groups_of(whole.subsequence.inputs).tails:
        yield Proposal(cut_of(bench, whole, inputs), chance=0.2, tries=1)
    if detour := _detour(bench, whole):
        yield Proposal(detour, chance=0.2, tries=2)
    yield Proposal(
        whole.subsequence, chance=0.5, tries=min(3 * whole.misses + 1, _TRIES_OF_THE_WHOLE)
    )
    if whole.misses < _MISSES_OF_THE_WHOLE:
        yield from (each._replace(tries=1) for each in cuts(bench, whole))


def late_messages(bench: Workbench, whole: Trial) -> Iterator[Proposal]:
    """Not even the whole trace comes back, so it may hold a race that no recording can show."""
    if whole.misses >= _MISSES_OF_THE_WHOLE:
        guesses = [whole, *map(bench.evidence.trial, _most_suspect(bench, whole))]
        last = whole.subsequence.inputs[-1:]
        fit = (each for each in guesses if each.subsequence.inputs[-1:] == last)
        short = (each for each in fit if each.size.inputs <= MAX_INPUTS_WITH_HISTORY)
        for guess in islice(short, 2):
            for candidate in late_messages_of(bench, guess):
                yield Proposal(candidate, chance=0.05, tries=1)


def _guess(whole: Trial, candidate: Subsequence) -> Proposal:
    """A race that is seldom won is as likely to come in a short replay as in the whole trace."""
    return Proposal(candidate, chance=0.25, tries=1 + whole.misses // 2)


def _most_suspect(bench: Workbench, whole: Trial) -> list[Subsequence]:
    groups = bench.facts.groups_of(whole.subsequence.inputs).most_suspect
    guesses = [cut_of(bench, whole, inputs) for inputs in groups]
    paced = [cut_of(bench, whole, inputs, is_paced=True) for inputs in groups[1::2]]
    # In a hurry, a timer that an early input started has not run down when the replay ends.
    return [*guesses, *paced, *map(bench.pacing.with_all_time_at_the_end, guesses[2:4])]


def _detour(bench: Workbench, whole: Trial) -> Subsequence | None:
    """The whole trace, less the bursts at which another violation has cut a replay short."""
    inputs = bench.candidates.inputs
    strayed = (inputs[number] for number in bench.evidence.strayed_after if number in inputs)
    bursts = {each.burst for each in strayed if each.burst != bench.outline.inputs[-1].burst}
    if not (bursts and whole.misses):
        return None
    pairs = map(Bits.sorted, bench.facts.groups_of(whole.subsequence.inputs).pairs)
    clear = [number for pair in pairs if inputs[pair[0]].burst not in bursts for number in pair]
    return cut_of(bench, whole, Bits.of(clear))
