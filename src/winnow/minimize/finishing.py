"""Writes the last entries of a search's log, and words the reason for which it has ended."""

from collections.abc import Set

from winnow.minimize.entries import HITS_TO_CERTIFY, Entry, Finished
from winnow.minimize.evidence.acceptance import PROBABLY, REPLAYS_TO_CERTIFY
from winnow.minimize.evidence.rates import counts_of
from winnow.minimize.evidence.trials import Trial
from winnow.minimize.ledger import SearchLedger
from winnow.minimize.passes import needed
from winnow.minimize.reporting import best_uncertified
from winnow.minimize.scheduler import ReplayScheduler
from winnow.minimize.workbench import Workbench
from winnow.trace.words import describe_doubt


def last_entries(
    bench: Workbench, ledger: SearchLedger, reason: str, lead: Trial, spare_logs: Set[int]
) -> list[Entry]:
    """Returns the verdicts of the traces that never reproduced the bug, and the search's end."""
    # A miss in a later round is never a verdict, so only replays of one round are judged.
    missed = (
        standing
        for candidate, standing in ledger.standings.items()
        if candidate.repeat == 1 and standing.misses > 1
        if not (standing.hits or candidate in bench.all_rounds.trials)
    )
    verdicts = [sealed for standing in missed if (sealed := standing.seal())]
    if ledger.best is not None:
        return [*verdicts, Finished(True, reason)]
    counts = bench.first_rounds, bench.all_rounds
    attempts = (each for trial in bench.first_rounds.leads for each in trial.attempts)
    real = [each.outcome for each in attempts if not each.skipped_s]
    # One that seldom hit while skipping may just as well have missed by chance.
    was_steady = any(trial.hits >= HITS_TO_CERTIFY for each in counts for trial in each.flaky)
    has_hit = "reproduced" in real or any(each.batch_hits for each in ledger.standings.values())
    is_by_skipping = was_steady and bool(real) and not has_hit
    if is_by_skipping:
        reason = (
            f"{reason}; it came back only while idle time was skipped, and in none of "
            f"{len(real)} replays in real time, so the skipping may have caused it"
        )
    if seeded := _what_seeds_did(bench, ledger):
        reason = f"{reason}; {seeded}"
    if bench.outline.doubt:
        reason = f"{reason}; {describe_doubt(bench.outline.doubt)}"
    uncertified = best_uncertified(bench, lead, spare_logs)
    return [*verdicts, Finished(False, reason, uncertified, is_by_skipping)]


def _what_seeds_did(bench: Workbench, ledger: SearchLedger) -> str:
    """Says how much the bug owes to the recorded seeds, if the search has had to use them."""
    seeded = [each for each in bench.hit_traces if each.size.seeds]
    if not seeded:
        return ""
    simplest, seeds_of = min(seeded, key=lambda each: each.size), bench.candidates.seeds_of
    fresh = [
        each
        for each in ledger.standings.values()
        if simplest.inputs <= set(each.subsequence.inputs) and not seeds_of(each.subsequence)
    ]
    hits, misses = sum(each.hits for each in fresh), sum(each.misses for each in fresh)
    return (
        f"it came back with {' and '.join(map(str, seeds_of(simplest.subsequence)))}, but in "
        f"{hits} of {hits + misses} replays with fresh seeds, and only those can certify it"
    )


def has_unjudged_cuts(bench: Workbench, lead: Trial) -> bool:
    """Whether some input is in the best trace only since replays without it proved nothing."""
    evidence, inputs = bench.first_rounds, set(lead.subsequence.inputs)
    return evidence.inconclusive_in_a_row >= REPLAYS_TO_CERTIFY or any(
        each.could_not_be_judged
        and set(each.subsequence.inputs) < inputs
        and each.size.inputs >= len(inputs) - 2  # a failure goes with its recovery
        for each in evidence.trials.values()
    )


def why_no_smaller(bench: Workbench, result: Trial, scheduler: ReplayScheduler) -> str:
    """Says why a search that has tried all that it might leaves no further input out of its result.

    Each of these sentences is a claim, so it is worked out from the replays that would bear it out.
    """
    acceptance, helpers = bench.acceptance, bench.acceptance.helpers & result.inputs
    suspicions = acceptance.explanations.suspicions(bench.ingredients.of_inputs(helpers))
    if any(suspicions < PROBABLY):
        return "a shorter trace came back less often, but some of these inputs may be needless"
    cuts = map(bench.evidence.trial, needed.without_each_input(bench))
    prior, least = needed.CHANCE_OF_A_NEEDLESS_INPUT, needed.least_chance(bench)
    for cut in (each for each in cuts if acceptance.helpers <= each.inputs):
        if cut.hits:
            return "with fewer inputs it needs many more orderings"
        misses = scheduler.misses_against(cut)
        chance = acceptance.chance_after(prior, misses, bench.anchor, not result.repeats)
        if chance >= least or (cut.later_hits and bench.first_rounds_to_refute(cut)):
            return "no input could go in the replays that were tried"
    if helpers:
        return "with fewer inputs it comes back less often"
    if result.repeats and not acceptance.lead.repeats:
        return "its first round needs each input"
    return "no recorded input can go" if result.subsequence.extras else "no input can go"


def why_inconclusive(bench: Workbench) -> str:
    last = bench.first_rounds.last_inconclusive
    return f"its replays are inconclusive: {last.reason if last else ''}"


def why_not_certified(bench: Workbench, lead: Trial) -> str:
    if lead.size.seeds:
        return "it needs a recorded seed"
    hits, tries = counts_of(bench.evidence_of(lead).kin(lead))
    why = (
        f"it comes back, but too seldom to pass 3 of 5 replays ({hits} of {tries}), and "
        "nothing that was tried made it dependable"
    )
    unjudged = [each.reason for each in lead.attempts if each.is_unknown]
    return f"{why}; in {len(unjudged)} replays, {unjudged[-1]}" if unjudged else why
