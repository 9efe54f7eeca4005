"""Repeats replays of traces that have already reproduced the bug, so that it is known how reliably
they do when a decision hangs on that.
"""

import math
from collections.abc import Iterator

from winnow.minimize.evidence.acceptance import LEAST_RATE, SEEMS_BETTER, TRIES_TO_MEASURE
from winnow.minimize.evidence.rates import DEPENDABLE, advantage, counts_of, rate_of
from winnow.minimize.evidence.trials import MOST_TRIES, Trial
from winnow.minimize.scheduler import FEW_TRIES, Proposal
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import MAX_INPUTS_WITH_HISTORY


def experiment(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes a replay that tells whether the best trace so far still shows the recorded bug.

    It proposes nothing unless there is a doubt. It goes first, so that the search builds nothing on
    a trace that shows another bug.
    """
    candidate = bench.evidence.guard.experiment(lead.subsequence)
    if candidate and not bench.evidence.trial(candidate).could_not_be_judged:
        yield Proposal(candidate, chance=1.0, tries=bench.evidence.trial(candidate).tries + 1)


def control(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Replays the best trace so far alongside its shorter versions, as a control experiment.

    If they do not reproduce the bug, that means little unless it does. These replays are not
    wasted, since the trace that becomes the result needs them anyway.
    """
    misses = sum(each.misses for each in bench.evidence.trials.values() if each.rank > lead.rank)
    is_cheap = lead.size.inputs <= MAX_INPUTS_WITH_HISTORY
    # The longer the search is stuck, the likelier it is that the lead was only lucky.
    tries = 1 + math.isqrt(misses // (2 if is_cheap else 20))
    if bench.acceptance.has_outdone_any or (is_cheap and 0 < lead.misses < FEW_TRIES):
        tries = max(tries, min(lead.tries + FEW_TRIES, TRIES_TO_MEASURE // 2))
    if bench.acceptance.rate < LEAST_RATE:
        tries = max(tries, min(misses, MOST_TRIES))  # to learn soon whether the trace is hopeless
    yield Proposal(lead.subsequence, tries=tries)


def best_rate(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Asks for more replays of a larger trace that seems to reproduce the bug more often than the
    current one. To go back to it would undo much work, so its better rate is first made sure of.
    """
    if best := bench.acceptance.champion:
        has_won = bench.acceptance.has_outdone_any
        if best.misses if has_won else advantage(best, [lead]) >= SEEMS_BETTER:
            yield Proposal(best.subsequence, chance=0.5, tries=MOST_TRIES)


def measurement(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Asks for enough replays of the best trace so far to know how often it reproduces the bug.

    No trace gets the five replays of a certificate before that is known.
    """
    if not DEPENDABLE.rules_out(lead):
        yield Proposal(lead.subsequence, tries=DEPENDABLE.tries_to_trust(lead))
    elif not any(each.has_batch for each in bench.evidence.kin(lead)):
        yield Proposal(lead.subsequence, tries=TRIES_TO_MEASURE)


def close_call(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Asks for more replays when it is unclear whether an unreliable trace is worth certifying.

    That depends on how often the bug came back in all the traces with the same faults. If that rate
    is too near the limit to tell, they are replayed some more.
    """
    kin = [each for each in bench.evidence.kin(lead) if each.hits]
    _, tries = counts_of(kin)
    if 0 < tries < 3 * MOST_TRIES and abs(rate_of(kin) - LEAST_RATE) < 1 / math.sqrt(tries):
        yield from (Proposal(each.subsequence, tries=each.tries + FEW_TRIES) for each in kin)
