"""Opens a search: looks for any part of the recording that reproduces the bug.

If the guesses at the cause are good, the whole trace never has to be replayed.
"""

from collections.abc import Iterator
from itertools import chain, islice

from msgspec.structs import replace

from winnow.minimize.clues.network import SwitchPicker
from winnow.minimize.clues.pacing import with_time_at_the_end
from winnow.minimize.evidence.trials import Trial
from winnow.minimize.passes.guessing import detour, first_guesses
from winnow.minimize.passes.inputs import cuts
from winnow.minimize.passes.known import like_known_results
from winnow.minimize.passes.own_words import bodies
from winnow.minimize.passes.steadying import with_last_input_aimed, with_late_messages
from winnow.minimize.passes.stronger import strong_openings
from winnow.minimize.scheduler import Proposal
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import MAX_INPUTS_WITH_HISTORY, Subsequence

TRIES_OF_THE_WHOLE = 8
OWN_WORDS = "own_words"
# Each replica takes each part in two of these, and the second time with other waits.
_ROUNDS_OF_A_GUESS = 6
_INPUTS_OF_A_SLOW_GUESS = 600


def head_start(bench: Workbench, whole: Trial) -> Iterator[Proposal]:
    """Proposes the longest guess beside the shortest. If those miss, the search waits for it."""
    longest = max(first_guesses(bench, whole), key=lambda each: len(each.inputs), default=None)
    if longest and len(longest.inputs) > _INPUTS_OF_A_SLOW_GUESS:
        yield Proposal(bench.candidates.overlapped(longest), tries=1, kind=guesses.__name__)


def guesses(bench: Workbench, whole: Trial) -> Iterator[Proposal]:
    """Proposes each guess at the inputs that cause the bug once, and then the whole trace.

    Stretches of the trace in their author's own words take turns with the most suspect inputs in
    their recorded order. The more guesses have missed, the more are started at once. A long
    one has its bursts overlapped, and so have its cuts if it hits. That may lose a race, so the
    whole trace is played in its recorded order too.
    """
    chance, is_dear = 0.3 / (1 + bench.evidence.judged / 4), bench.effort.are_starts_dear
    written, further = _in_own_words(bench, whole), first_guesses(bench, whole)
    recorded = [*islice(further, 6)]
    overlapped = bench.candidates.overlapped
    yield from (Proposal(each, 0.5, tries=1) for each in like_known_results(bench, whole))
    # Beside a store, the recorded order of messages seldom comes about again in a shorter trace.
    is_by_chance = is_dear or bool(bench.outline.rewrites)
    first, second = (written, recorded) if is_by_chance else (recorded, written[:1])
    in_turns = *first[:3], *second[:1], *first[3:6], *second[1:2], *first[6:], *second[2:]
    for candidate in chain(in_turns, further):
        rounds = min(_ROUNDS_OF_A_GUESS, bench.rounds_of_a_question(candidate)) if is_dear else 1
        kind = OWN_WORDS if candidate in written else ""
        yield Proposal(overlapped(candidate), chance, tries=1, rounds=rounds, kind=kind)
    quick = bench.evidence.trial(overlapped(whole.subsequence))
    yield Proposal(quick.subsequence, tries=1)
    if quick.subsequence != whole.subsequence:
        yield Proposal(whole.subsequence, tries=1)
    if whole.misses and any(each.line.wait_s or each.line.after for each in bench.outline.inputs):
        # The recorded order of events lacks the shortest waits, which a silent timer may need.
        written_whole = replace(whole.subsequence, style="written")
        yield Proposal(written_whole, chance=0.5, tries=1 + whole.misses // 4, kind=OWN_WORDS)
    if not whole.tries:
        # While the whole trace runs, free slots cut it, which saves a long round if it hits.
        uncut = whole if quick.tries or quick.subsequence == whole.subsequence else quick
        yield from (Proposal(each.candidate, tries=1) for each in cuts(bench, uncut))


def further_guesses(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Goes on with the short guesses for as long as only later rounds have reproduced the bug."""
    if not bench.first_rounds.leads:
        whole = bench.first_rounds.trial(bench.candidates.whole)
        guessed = *_in_own_words(bench, whole), *first_guesses(bench, whole), whole.subsequence
        short = [each for each in guessed if len(each.inputs) <= bench.effort.most_inputs_to_cut]
        for each in short:
            # The last is the likeliest to have all that a first round needs, but for luck.
            tries = round(4 / bench.acceptance.rate_of_a_round(lead)) if each is short[-1] else 1
            yield Proposal(each, chance=0.05, is_remedy=True, tries=tries, is_aside=True)


def longer_shots(bench: Workbench, whole: Trial) -> Iterator[Proposal]:
    """Proposes further replays for when no first guess has reproduced the bug, nor the whole trace.

    The bug then rests on luck, or on a race that no recording shows. A short replay is as likely to
    be lucky as a long one, so the short guesses go first.
    """
    trials = [bench.evidence.trial(each) for each in first_guesses(bench, whole)]
    short = [each for each in (*trials, whole) if each.size.inputs <= MAX_INPUTS_WITH_HISTORY]
    if whole.misses and whole.subsequence != bench.candidates.as_recorded:
        # The bug may need the recorded seeds, which serve to shrink it (unseeding.py).
        yield Proposal(bench.candidates.as_recorded, chance=0.5, tries=1 + whole.misses // 2)
        yield from (Proposal(replace(it.subsequence, seeds=None), tries=1) for it in short[:3])
    if whole.misses:
        for each in map(bench.evidence.trial, _in_own_words(bench, whole)):
            rounds = bench.most_rounds(each.subsequence)
            if len(each.attempts) < 1 + (rounds > 1) and not each.could_not_be_judged:
                tries = each.tries + 1
                yield Proposal(each.subsequence, tries=tries, rounds=rounds, kind=OWN_WORDS)
    for guess in short[:3] + short[-1:] * (whole in short):
        for race in (*with_last_input_aimed(bench, guess), *with_late_messages(guess)):
            yield Proposal(race, tries=1 + whole.misses // 5)
    yield from (Proposal(each.subsequence, tries=2) for each in short)
    if whole.misses:
        yield Proposal(detour(bench, whole), tries=2)
        # The recording may have ended just as a timer was due.
        patient = with_time_at_the_end(whole.subsequence, 1.5 * bench.pacing.last_timer_s)
        yield Proposal(patient, tries=whole.misses // 4)
        yield from (Proposal(each.subsequence, tries=2 + whole.misses // 4) for each in short)
        yield Proposal(whole.subsequence, tries=min(2 * whole.misses, TRIES_OF_THE_WHOLE))


def _in_own_words(bench: Workbench, whole: Trial) -> list[Subsequence]:
    """Returns the faults that should force what the recording owed to chance, and stretches of the
    trace as they were written.
    """
    if bench.openings is None:
        strong, written = strong_openings(bench), bodies(bench, whole)
        openings = *strong[:4], *written[:2], *strong[4:], *written[2:]
        staged = (_on_few_switches(bench, each) for each in openings)
        bench.openings = list(dict.fromkeys(staged))
    too_small = range(1, bench.evidence.unsound_switches + 1)
    return [each for each in bench.openings if len(each.switches or ()) not in too_small]


def _on_few_switches(bench: Workbench, candidate: Subsequence) -> Subsequence:
    """A bug may need the whole network, so that is given up only if the replay gains much."""
    if not bench.shrinks_topology:
        return candidate
    small = bench.candidates.on_switches(candidate, SwitchPicker.as_recorded)
    is_far_smaller = 0 < len(small.switches or ()) <= len(bench.outline.topology.switches) / 4
    return small if is_far_smaller else candidate
