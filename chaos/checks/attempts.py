"""Promise 3: a job never reruns a subsequence whose verdict is recorded, nor any attempt."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Iterator

from chaos.answers import JobLog
from chaos.checks.order import Sighting, after_the_furthest, clock, told
from chaos.history import ControllerStarts, History, Inspected, ReplayStarted, unskewed

# How far apart the clocks of two machines may be, once their skew is taken off.
CLOCK_SLACK_S = 0.1


def true_starts(history: History) -> list[tuple[float, ReplayStarted]]:
    middle_s = _middle_s(history)
    return [(unskewed(each.unix_s, middle_s), each) for each in history.of(ReplayStarted)]


def _middle_s(history: History) -> float:
    times = [call.sent_s for call in history.calls()]
    return (min(times) + max(times)) / 2


def nothing_starts_after_its_verdict(history: History) -> Iterator[str]:
    middle_s = _middle_s(history)
    sealed_s: dict[tuple[str, str], float] = {}
    for each in history.of(Inspected):
        for verdict in each.log.verdicts if each.log else ():
            # A client that saw the verdict bounds its time, whatever the coordinator claims.
            at_s = min(unskewed(verdict.unix_s, middle_s), each.call.answered_s)
            key = each.job, verdict.subsequence
            sealed_s[key] = min(at_s, sealed_s.get(key, at_s))
    closed_s = {}
    for job, log in history.final_logs().items():
        yield from _recorded_after_a_verdict(job, log)
        for row in log.attempts:
            if row.ended_unix_s is not None:
                closed_s[job, row.number] = unskewed(row.ended_unix_s, middle_s)
    for at_s, start in true_starts(history):
        what = f"{start.worker} began attempt {start.attempt} of job {start.job} at {clock(at_s)}"
        if (late_s := at_s - sealed_s.get((start.job, start.subsequence), at_s)) > CLOCK_SLACK_S:
            yield f"{what}, {late_s:.2f} s after the verdict on its subsequence"
        elif (late_s := at_s - closed_s.get((start.job, start.attempt), at_s)) > CLOCK_SLACK_S:
            yield f"{what}, {late_s:.2f} s after it was written off"


def _recorded_after_a_verdict(job: str, log: JobLog) -> Iterator[str]:
    sealed_at = {verdict.subsequence: verdict.position for verdict in log.verdicts}
    for row in log.attempts:
        if row.subsequence not in sealed_at:
            continue
        if row.position > sealed_at[row.subsequence]:
            yield f"attempt {row.number} of job {job} was recorded after its subsequence's verdict"
        elif row.outcome == "running":
            yield f"attempt {row.number} of job {job} was open when its subsequence got a verdict"


def no_attempt_runs_twice(history: History) -> Iterator[str]:
    starts = history.of(ReplayStarted)
    for (job, attempt), count in Counter((each.job, each.attempt) for each in starts).items():
        if count > 1:
            yield f"attempt {attempt} of job {job} was started {count} times"
    logs = history.final_logs()
    recorded = Counter((job, row.number) for job, log in logs.items() for row in log.attempts)
    for (job, attempt), count in recorded.items():
        if count > 1:
            yield f"job {job} recorded {count} attempts with the number {attempt}"
    known = {(job, row.number, row.subsequence) for job in logs for row in logs[job].attempts}
    for each in starts:
        if each.job in logs and (each.job, each.attempt, each.subsequence) not in known:
            yield f"{each.worker} ran attempt {each.attempt} of job {each.job}, which is unrecorded"
    labels = history.final_labels()
    allowed = Counter(labels.get(job) for job, _ in recorded)
    for counted in history.of(ControllerStarts):
        if counted.label in allowed and counted.count > allowed[counted.label]:
            yield (
                f"the controller of {counted.label} started {counted.count} times, "
                f"for {allowed[counted.label]} recorded attempts"
            )


def records_never_change(history: History) -> Iterator[str]:
    """No attempt, outcome, verdict or report is ever changed, or missing from a later answer."""
    by_job: dict[str, list[Sighting[frozenset[str]]]] = defaultdict(list)
    for each in history.of(Inspected):
        if each.log is not None:
            by_job[each.job].append(Sighting(each.call, _facts(each.log)))
    for job, sightings in by_job.items():
        by_size = sorted(sightings, key=lambda sighting: len(sighting.value))
        for earlier, later in [*after_the_furthest(sightings, len), *itertools.pairwise(by_size)]:
            if missing := earlier.value - later.value:
                yield (
                    f"job {job} had '{min(missing)}' ({told(earlier.call)}), "
                    f"and then had not ({told(later.call)})"
                )
    for job, log in history.final_logs().items():
        for subsequence, count in Counter(row.subsequence for row in log.verdicts).items():
            if count > 1:
                yield f"job {job} has {count} verdicts on {subsequence}"


def _facts(log: JobLog) -> frozenset[str]:
    ended = [row for row in log.attempts if row.outcome != "running"]
    return frozenset(
        (
            *(f"attempt {row.number} is of {row.subsequence}" for row in log.attempts),
            *(f"attempt {row.number} {row.outcome} in run {row.run_id}" for row in ended),
            *(f"{row.subsequence} is {row.verdict}" for row in log.verdicts),
            *(f"{row.subsequence} was reported on {row.attempts}" for row in log.reports),
        )
    )
