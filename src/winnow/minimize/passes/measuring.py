"""Replays what has hit again, so that its rate is known when a decision hangs on it."""

import math
from collections.abc import Iterator

from winnow.minimize.evidence.acceptance import LEAST_RATE, SEEMS_BETTER, TRIES_TO_MEASURE
from winnow.minimize.evidence.rates import DEPENDABLE, advantage, counts_of, rate_of
from winnow.minimize.evidence.trials import MOST_TRIES, Trial
from winnow.minimize.scheduler import FEW_TRIES, Proposal
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import MAX_INPUTS_WITH_HISTORY

# Enough to tell a shaky lead's rate roughly, and to compare its hits with its misses.
TRIES_TO_COMPARE = TRIES_TO_MEASURE // 2


def experiment(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Nothing is built on a lead that may show another bug."""
    if candidate := bench.evidence.guard.experiment(lead.subsequence):
        yield Proposal(candidate, chance=1.0, tries=bench.evidence.trial(candidate).tries + 1)


def control(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """A miss of a cut means little if the lead itself misses, so it is replayed beside its cuts.

    These replays are not wasted: the last lead needs them anyway.
    """
    later = (each for each in bench.evidence.trials.values() if each.rank > lead.rank)
    misses = sum(each.misses for each in later)
    is_cheap = lead.size.inputs <= MAX_INPUTS_WITH_HISTORY
    # The longer the search is stuck, the likelier it is that the lead was only lucky.
    tries = 1 + math.isqrt(misses // (2 if is_cheap else 20))
    if bench.acceptance.has_outdone_any or (is_cheap and 0 < lead.misses < FEW_TRIES):
        tries = max(tries, min(lead.tries + FEW_TRIES, TRIES_TO_COMPARE))
    yield Proposal(lead.subsequence, chance=0.0, tries=tries)


def champion(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """To go back to a larger lead is dear, so a better rate is made sure of."""
    if best := bench.acceptance.champion:
        has_won = bench.acceptance.has_outdone_any
        if best.misses if has_won else advantage(best, [lead]) >= SEEMS_BETTER:
            yield Proposal(best.subsequence, chance=0.5, tries=MOST_TRIES)


def measurement(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Nothing gets its batch before its rate is known."""
    kin = [each for each in bench.evidence.kin(lead) if each.hits]
    if not DEPENDABLE.rules_out(lead):
        yield Proposal(lead.subsequence, chance=0.0, tries=DEPENDABLE.tries_to_trust(lead))
    elif not any(each.has_batch for each in kin):
        yield Proposal(lead.subsequence, chance=0.0, tries=TRIES_TO_MEASURE)


def measurement_of_kin(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Whether a lead gets a batch hangs on the rate of its kin, which must not be a close call."""
    kin = [each for each in bench.evidence.kin(lead) if each.hits]
    _, tries = counts_of(kin)
    if 0 < tries < 3 * MOST_TRIES and abs(rate_of(kin) - LEAST_RATE) < 1 / math.sqrt(tries):
        for each in kin:
            yield Proposal(each.subsequence, chance=0.0, tries=each.tries + FEW_TRIES)
