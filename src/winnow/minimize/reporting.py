"""Writes what a search hands over: the certificate of a result, or the best trace that has none."""

from collections.abc import Iterable, Iterator, Sequence, Set

from msgspec.structs import replace

from winnow.minimize.entries import Certificate, Rate, Reported, Uncertified, has_missed_by_chance
from winnow.minimize.evidence.trials import Trial
from winnow.minimize.ledger import Standing
from winnow.minimize.passes.orderings import keeping, orderings_of
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import Attempt
from winnow.trace.crashes import is_nameless

# A certificate lists so many of its batch's inconclusive replays.
MOST_REPLACED = 15
_DOUBT_OF_A_NAMELESS_CRASH = (
    "This may be another bug than the recorded one: an earlier version noted only that crash's "
    "exit status. Once it is fixed, replay the original trace too."
)


def near_misses(bench: Workbench, trial: Trial) -> list[Trial]:
    """Returns variants of a minimized trace that each lack one input or one timing constraint.

    They are expected to pass, so their logs show a reader what the controller should have done.
    """
    orderings, candidate = orderings_of(trial), trial.subsequence
    near = [keeping(trial, set(orderings) - {each}) for each in orderings[:2]]
    if candidate.inputs:
        # It keeps the last input, and so shows how the controller should have answered that.
        near.append(bench.candidates.tidied(replace(candidate, inputs=candidate.inputs[1:])))
    return [bench.first_rounds.trial(each) for each in near]


def report_of(
    bench: Workbench, trial: Trial, standing: Standing, near: Sequence[Trial], is_final: bool
) -> Reported:
    """Makes the log entry that reports a certified trace, with how often it reproduces the bug.

    A low rate is put down to randomness in the controller only if `is_final`, which says that the
    search has tried every way to raise it.
    """
    kin = _near_kin(bench, trial)
    # A trace is repeated because its first rounds miss, so those tell whether the bug is random.
    plain = _near_kin(bench, trial, first_rounds=True)
    is_shaky = trial.repeats or bench.acceptance_of(trial).is_unreliable(trial)
    is_random = is_shaky and has_missed_by_chance([it for each in plain for it in each.attempts])
    # A longer trace may have done better, though the search did not find out why.
    beat = bench.acceptance.explanations.chance_to_beat
    better = (beat(it.subsequence, trial.subsequence) >= 0.5 for it in bench.first_rounds.leads)
    is_final_word = is_final and not any(better)
    # What is certified of a random bug is the luckiest of several, so its own rate flatters it.
    measured = kin if is_random and not trial.repeats else [trial]
    passing = ([at for at, it in each.logged.items() if _has_passed(it)] for each in near)
    replaced = sorted(standing.replaced, key=lambda each: each.attempt.is_spoilt)
    real = [each for each in _fair_replays(measured) if not each.skipped_s]
    first_rounds = (_is_hit(each) and each.rounds == 1 for each in real)
    certificate = Certificate(
        subsequence=trial.as_result,
        orderings=trial.ordering_count,
        attempts=tuple(standing.batch),
        replaced=tuple(replaced[:MOST_REPLACED]),
        more_replaced=len(replaced[MOST_REPLACED:]),
        original=bench.outline.original,
        rate=_rate_of(_is_hit(each) for each in real),
        skipping_rate=_rate_of(_is_hit(each) for each in _fair_replays(measured) if each.skipped_s),
        is_random=is_random and is_final_word,
        kinds=tuple(bench.candidates.inputs[at].kind for at in trial.subsequence.inputs),
        is_early=not is_final,
        passing=tuple(numbers[0] for numbers in passing if numbers),
        doubt=bench.evidence_of(trial).guard.doubt(trial.subsequence)
        or _doubt_of_rounds(bench, trial)
        or _DOUBT_OF_A_NAMELESS_CRASH * is_nameless(bench.outline.original.violation),
        round_rate=_rate_of(first_rounds) if trial.repeats else None,
        has_fresh_seeds=True,
    )
    return Reported(certificate)


def _doubt_of_rounds(bench: Workbench, trial: Trial) -> str:
    inputs = trial.subsequence.inputs
    if any(each.subsequence.inputs == inputs for each in bench.first_rounds.leads):
        return ""
    return (
        "This may be another bug than the recorded one: it never came in a first round, so it may "
        "rest on how a round is undone. Once it is fixed, replay the original trace too."
    )


def to_hand_over(bench: Workbench, lead: Trial) -> Trial:
    """If nothing can be certified, a trace that a seed makes sure serves a developer best."""
    seeded = bench.first_rounds.seeded
    is_better = seeded and (seeded[0].inputs <= lead.inputs or bench.was_only_lucky(lead))
    return seeded[0] if is_better else lead


def best_uncertified(
    bench: Workbench, preferred: Trial, spare_logs: Set[int] = frozenset()
) -> Uncertified | None:
    """Picks a replay that reproduced the bug and has left a log, or returns None if there is none.

    `spare_logs` has the numbers of replays whose logs were kept though the search had not asked.
    """
    plain, repeated = bench.first_rounds, bench.all_rounds
    trials = (
        to_hand_over(bench, preferred),
        preferred,
        *plain.flaky,
        *repeated.flaky,
        *plain.leads,
        *repeated.leads,
    )
    for trial in trials:
        spare = (hit for hit in trial.hit_numbers if hit in spare_logs)
        number = next(spare, None) if trial.logged_hit is None else trial.logged_hit
        if number is not None:
            rate = Rate(trial.hits - 1, len(trial.attempts) - 1)
            return Uncertified(number, trial.size.inputs, trial.ordering_count, rate)
    return None


def _near_kin(bench: Workbench, trial: Trial, first_rounds: bool = False) -> list[Trial]:
    """Returns this shortened trace and those so like it that their replays can be pooled.

    They have the same faults and as many switches, and enforce at least the same order of events.
    Those that got as far as the five replays of a certificate count too, since they were thought to
    be as good.
    """
    evidence = bench.first_rounds if first_rounds else bench.evidence_of(trial)
    return [
        each
        for each in evidence.kin(trial)
        if each.hits and each.subsequence.variant == trial.subsequence.variant
        if each.size.switches == trial.size.switches and each.size.gaps_s >= trial.size.gaps_s
        if not each.size.seeds
        if each.has_batch or each.orderings is None or each.orderings >= trial.binding
    ]


def _fair_replays(trials: Iterable[Trial]) -> Iterator[Attempt]:
    """Leaves out the hit for which each trace was picked. A starved replay that misses is thrown
    away, so one that hits must not count either.
    """
    later = (it for each in trials for it in each.attempts[each.tries_to_first_hit :])
    return (each for each in later if not each.was_starved)


def _rate_of(outcomes: Iterable[bool]) -> Rate:
    hits = list(outcomes)
    return Rate(sum(hits), len(hits))


def _is_hit(attempt: Attempt) -> bool:
    return attempt.outcome == "reproduced"


def _has_passed(attempt: Attempt) -> bool:
    return attempt.outcome == "missed" and attempt.violation is None
