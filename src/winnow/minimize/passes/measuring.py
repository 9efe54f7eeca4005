"""Repeats replays of traces that have already reproduced the bug, so that it is known how reliably
they do when a decision hangs on that.
"""

import math
from collections.abc import Iterator
from itertools import islice, takewhile

from winnow.minimize.evidence.acceptance import LEAST_RATE, OWN_WORDS
from winnow.minimize.evidence.rates import counts_of, rate_of
from winnow.minimize.evidence.trials import FEW_INPUTS, MOST_TRIES, ROUNDS_OF_A_RESULT, Trial
from winnow.minimize.scheduler import FEW_TRIES, LEAST_CHANCE_OF_A_REMEDY, Proposal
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

    If they do not reproduce the bug, that means little unless it does. A trace that has replaced a
    simpler one for its better rate is measured too, until that rate is beyond doubt.
    """
    acceptance, anchor = bench.acceptance, bench.anchor
    later = (each for each in bench.evidence.trials.values() if each.rank > anchor.rank)
    misses = sum(len(it.attempts) - it.hits for it in later if it.size.inputs < lead.size.inputs)
    # The longer the search is stuck, the likelier it is that the lead was only lucky.
    tries = math.isqrt(misses // (2 if lead.size.inputs <= MAX_INPUTS_WITH_HISTORY else 20))
    if acceptance.is_shaky:
        tries = max(tries, min(misses // 4, 2 * FEW_TRIES))
    if acceptance.rate < LEAST_RATE:
        tries = max(tries, min(misses, MOST_TRIES))  # to learn soon whether the trace is hopeless
    yield _more_of(bench, lead, tries - counts_of(acceptance.family)[1])
    if lead.repeats and (count := bench.first_rounds_to_refute(lead)):
        yield Proposal(lead.subsequence, chance=0.3, tries=lead.tries + min(count, FEW_TRIES + 1))
    if (best := acceptance.champion) and best.misses and acceptance.has_outdone_any:
        yield Proposal(best.subsequence, chance=0.5, tries=bench.effort.tries_to_measure)


def follow_up(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes the simplest trace that has reproduced the bug but not yet often enough to be built
    on, and the simplest that has done so only in a later round.
    """
    acceptance, evidence = bench.acceptance, bench.evidence
    for leads in (evidence.leads, [] if lead.repeats else bench.all_rounds.leads):
        simpler = takewhile(lambda each: each.size < lead.size, leads)
        hopeful = (
            each
            for each in (evidence.trial(it.subsequence) for it in simpler)
            if acceptance.is_shaky or each.size.inputs < lead.size.inputs
            if not (acceptance.standard_for(each).rules_out(each) or acceptance.is_barred(each))
            if not acceptance.is_misleading(each)
        )
        yield from (Proposal(each.subsequence, chance=0.3) for each in islice(hopeful, 1))


def contenders(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Replays the traces that may yet prove sure in their first round, and would then be a better
    result: forms of the best inputs, and short traces that came before them. Most drop out at their
    first miss, and the long shots also once they have had their share of the replays.
    """
    acceptance, effort = bench.acceptance_by(bench.first_rounds), bench.effort
    has_no_sure_one = lead.repeats or acceptance.is_shaky
    has_room = bench.first_rounds.started_by[contenders.__name__] < effort.replays_of_contenders
    can_tell = has_room and (lead.repeats or acceptance.rate <= effort.most_rate_to_remedy)
    can_tell |= acceptance.rate < 0.5 and not effort.are_starts_dear  # few hit twice by luck
    least_chance = LEAST_CHANCE_OF_A_REMEDY if has_room else 0.3

    def may_win(trial: Trial) -> bool:
        if trial.subsequence.inputs == lead.subsequence.inputs:
            is_better = has_no_sure_one or trial.size < lead.size
        else:
            is_better = has_no_sure_one and (trial.kind == OWN_WORDS or effort.are_starts_dear)
            is_better &= lead.size.inputs <= trial.size.inputs <= FEW_INPUTS
        is_likely = acceptance.sureness_of(trial) >= least_chance
        is_open = not (trial.is_spent or acceptance.is_barred(trial))
        return is_better and is_open and (is_likely or (can_tell and not trial.misses))

    hopeful = filter(may_win, bench.first_rounds.leads)
    for each in sorted(hopeful, key=acceptance.sureness_of, reverse=True)[: effort.contenders]:
        # Its replays double from plan to plan, so that few are wasted if it was only lucky.
        chance = acceptance.sureness_of(each)
        count = min(each.hits + 1, FEW_TRIES + 1) if chance > 0.1 else min(each.hits, 2)
        yield Proposal(each.subsequence, chance, is_remedy=True, tries=each.tries + count)


def measurement(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Asks for enough replays of inputs that seem unreliable to know their rate.

    It asks for more if that rate is too near the least at which a trace is worth certifying, and a
    result that repeats is no way out.
    """
    family = bench.acceptance.family
    hits, tries = counts_of(family)
    if not bench.acceptance.is_shaky:
        return
    # One miss may be the only one, and then no remedy is needed.
    is_in_doubt = tries - hits < 2 and tries < 2 * FEW_TRIES
    count = bench.effort.tries_to_measure - tries
    yield _more_of(bench, lead, min(count, 2 * FEW_TRIES))._replace(chance=0.7 * is_in_doubt)
    is_close = 0 < tries < 3 * MOST_TRIES and abs(rate_of(family) - LEAST_RATE) < tries**-0.5
    if is_close and (lead.repeats or bench.most_rounds(lead.subsequence) == 1):
        yield from (Proposal(each.subsequence, tries=each.tries + FEW_TRIES) for each in family)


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
    return ROUNDS_OF_A_RESULT if rounds > 1 and trial.size.inputs <= FEW_INPUTS else rounds
