"""Repeats replays of traces that have already reproduced the bug, so that it is known how reliably
they do when a decision hangs on that.
"""

import math
from collections.abc import Iterator
from itertools import islice

from winnow.minimize.clues.pacing import with_time_at_the_end
from winnow.minimize.cutting.input_groups import TIME
from winnow.minimize.evidence.acceptance import LEAST_RATE
from winnow.minimize.evidence.rates import counts_of, rate_of
from winnow.minimize.evidence.trials import FEW_INPUTS, MOST_TRIES, Trial
from winnow.minimize.passes.inputs import cut_of
from winnow.minimize.passes.needed import FEW_ENOUGH_TO_TRY_EACH
from winnow.minimize.scheduler import FEW_TRIES, Proposal
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import MAX_INPUTS_WITH_HISTORY


def experiment(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes a replay that tells whether the best trace so far still shows the recorded bug.

    It proposes nothing unless there is a doubt. It goes first, so that the search builds little on
    a trace that shows another bug.
    """
    candidate = bench.evidence.guard.experiment(lead.subsequence)
    if candidate and not bench.evidence.trial(candidate).could_not_be_judged:
        yield Proposal(candidate, chance=0.5, tries=bench.evidence.trial(candidate).tries + 1)


def control(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Replays the best trace so far alongside its shorter versions, as a control experiment.

    If they do not reproduce the bug, that means little unless it does. A short trace needs no such
    replays, since it is about to be measured anyway.
    """
    acceptance, anchor = bench.acceptance, bench.anchor
    if lead.size.inputs <= FEW_ENOUGH_TO_TRY_EACH and acceptance.rate >= LEAST_RATE:
        return
    later = (each for each in bench.evidence.trials.values() if each.rank > anchor.rank)
    misses = sum(len(it.attempts) - it.hits for it in later if it.size.inputs < lead.size.inputs)
    # The longer the search is stuck, the likelier it is that the lead was only lucky.
    tries = math.isqrt(misses // (2 if lead.size.inputs <= MAX_INPUTS_WITH_HISTORY else 20))
    if acceptance.is_shaky:
        tries = max(tries, min(misses // 4, 2 * FEW_TRIES))
    if min(acceptance.rate, rate_of(bench.evidence.leads)) < LEAST_RATE and acceptance.is_shaky:
        tries = max(tries, min(misses, MOST_TRIES))  # to learn soon whether the trace is hopeless
    yield _more_of(bench, lead, tries - counts_of(acceptance.family)[1])


def follow_up(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes the trace with the fewest inputs that has reproduced the bug only in a later round,
    to see whether it does so in a first. It may need more time for that, as a later round has.
    """
    if not (lead.repeats or bench.have_rounds_misled):
        shorter = (each for each in bench.all_rounds.leads if each.size.inputs < lead.size.inputs)
        for each in islice(shorter, 1):
            candidate = each.subsequence
            # Where starts are dear, waits that one lucky hit brings in would never go again.
            is_short = lead.size.inputs <= FEW_INPUTS and not bench.effort.are_starts_dear
            if each.inputs < lead.inputs and is_short:
                paced = cut_of(bench, bench.anchor, [*candidate.inputs, TIME])
                patient = with_time_at_the_end(paced, bench.pacing.last_timer_s / 2)
                yield Proposal(patient, chance=0.3, tries=FEW_TRIES)
            yield Proposal(candidate, chance=0.5, least=0.01)


def measurement(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Asks for enough replays of a trace that seems unreliable to know that it is, and its rate.

    If its inputs have hit only in later rounds, it asks for enough first rounds to tell why.
    """
    acceptance = bench.acceptance
    for trial in dict.fromkeys((acceptance.smallest, lead)):
        if acceptance.is_unreliable(trial):
            chance = 0.0 if trial.repeats else acceptance.sureness_of(trial)
            may_be_sure = chance > 0.15 or not (trial.repeats or trial.misses)
            # If it cannot repeat, a few unlucky replays must not cost it its batch.
            is_at_stake = (
                acceptance.is_too_rare(trial) and bench.most_rounds(trial.subsequence) == 1
            )
            is_open = may_be_sure or is_at_stake
            count = max(bench.effort.tries_to_measure - trial.tries, FEW_TRIES * is_open)
            yield _more_of(bench, trial, count)._replace(chance=chance)
    if lead.repeats and (lacking := bench.first_rounds_to_refute(lead)):
        plain = bench.first_rounds.trial(bench.anchor.subsequence)
        tries = plain.tries + min(lacking, 2 * FEW_TRIES)
        yield Proposal(plain.subsequence, chance=0.3, is_remedy=True, tries=tries)


def _more_of(bench: Workbench, lead: Trial, count: int) -> Proposal:
    return Proposal(
        lead.subsequence, tries=lead.tries + count, rounds=rounds_to_measure(bench, lead)
    )


def rounds_to_measure(bench: Workbench, trial: Trial) -> int:
    """A replay that measures a trace may go on if its first round misses. It then also shows how
    well the trace does if it is repeated, in case that has to be the result.
    """
    is_of_use = bench.acceptance.is_shaky or bench.effort.are_starts_dear
    rounds = bench.most_rounds(trial.subsequence) if is_of_use else 1
    if rounds > 1 and trial.size.inputs <= FEW_INPUTS:
        return bench.all_rounds.trial(trial.subsequence).rounds
    return rounds
