"""Opens a search: looks for any part of the recording that reproduces the bug.

If the guesses at the cause are good, the whole trace never has to be replayed.
"""

from collections.abc import Iterator

from winnow.minimize.evidence.trials import Trial
from winnow.minimize.passes.guessing import detour, first_guesses
from winnow.minimize.passes.inputs import cuts
from winnow.minimize.passes.steadying import with_last_input_aimed, with_late_messages
from winnow.minimize.scheduler import Proposal
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import MAX_INPUTS_WITH_HISTORY

TRIES_OF_THE_WHOLE = 8


def guesses(bench: Workbench, whole: Trial) -> Iterator[Proposal]:
    """Proposes each guess at the inputs that cause the bug once, from the cheapest replay up, and
    then the whole trace.
    """
    for candidate in (*first_guesses(bench, whole), whole.subsequence):
        yield Proposal(candidate, tries=1)
    if not whole.tries:
        # While the whole trace runs, free slots cut it, which saves a long round if it hits.
        yield from (Proposal(each.candidate, tries=1) for each in cuts(bench, whole))


def longer_shots(bench: Workbench, whole: Trial) -> Iterator[Proposal]:
    """Proposes further replays for when no first guess has reproduced the bug, nor the whole trace.

    The bug then rests on luck, or on a race that no recording shows. A short replay is as likely to
    be lucky as a long one, so the short guesses go first.
    """
    trials = [bench.evidence.trial(each) for each in first_guesses(bench, whole)]
    short = [each for each in (*trials, whole) if each.size.inputs <= MAX_INPUTS_WITH_HISTORY]
    for guess in short[:3] + short[-1:] * (whole in short):
        for race in (*with_last_input_aimed(bench, guess), *with_late_messages(guess)):
            yield Proposal(race, tries=1 + whole.misses // 5)
    yield from (Proposal(each.subsequence, tries=2) for each in short)
    if whole.misses:
        yield Proposal(detour(bench, whole), tries=2)
        yield from (Proposal(each.subsequence, tries=2 + whole.misses // 4) for each in short)
        yield Proposal(whole.subsequence, tries=min(2 * whole.misses, TRIES_OF_THE_WHOLE))
