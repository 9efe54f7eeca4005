"""Promise 2, that a result is certified; and of promise 3, that it never grows."""

import itertools
from collections import defaultdict
from collections.abc import Iterator

from chaos.answers import JobLog, Result
from chaos.checks.order import Sighting, after_the_furthest, told
from chaos.checks.status import sightings_by_job, steps
from chaos.history import Examined, History

BATCH = 5
NEEDED = 3


def results_have_five_fresh_logs(history: History) -> Iterator[str]:
    logs = history.final_logs()
    examined = [each for each in history.of(Examined) if each.result]
    job_of_run: dict[str, str] = {}
    for job, result in {(each.job, each.result) for each in examined if each.result}:
        for flaw in _flaws(result, logs.get(job, JobLog())):
            yield f"result {result.sha256[:12]} of job {job}: {flaw}"
        for log in result.logs:
            if job_of_run.setdefault(log.run_id, job) != job:
                yield f"jobs {job} and {job_of_run[log.run_id]} share the replay {log.run_id}"
    by_id = {(each.job, each.result_id): each.result for each in examined}
    for job, sightings in sightings_by_job(history).items():
        for inputs, result_id in {(each.value.inputs, each.value.result) for each in sightings}:
            found = by_id.get((job, result_id)) if result_id else None
            if found is None and (inputs is not None or result_id is not None):
                yield f"job {job} reported {inputs} inputs, but its result {result_id} is not there"
            elif found is not None and len(found.inputs) != inputs:
                yield f"job {job} reported {inputs} inputs, but its result has {len(found.inputs)}"


def _flaws(result: Result, job_log: JobLog) -> Iterator[str]:
    if result.flaw:
        yield result.flaw
        return
    fresh = {log.run_id for log in result.logs} - {result.original_run_id}
    if len(result.logs) != BATCH or len(fresh) != BATCH:
        yield f"it has {len(result.logs)} logs, of {len(fresh)} fresh replays"
    if (hits := sum(log.shows_the_violation for log in result.logs)) < NEEDED:
        yield f"only {hits} of its logs show the recorded violation"
    if any(not set(log.inputs) <= set(result.inputs) for log in result.logs):
        yield "one of its replays used inputs that it does not keep"
    yield from _disagreements(result, job_log)


def _disagreements(result: Result, job_log: JobLog) -> Iterator[str]:
    """The five must be the whole of one batch. Picking five from more would flatter the result."""
    fresh = (row for row in job_log.attempts if row.in_batch and not row.is_probe)
    # To replace a faulty worker's hit cannot flatter a result. To replace its miss could.
    fresh = (row for row in fresh if not (row.voided and row.outcome == "reproduced"))
    rows = {(row.number, row.run_id): row for row in fresh}
    if not all((log.number, log.run_id) in rows for log in result.logs):
        yield "its logs are not those of a batch in the job's history"
        return
    subsequences = {rows[log.number, log.run_id].subsequence for log in result.logs}
    batch = {
        row.number
        for row in rows.values()
        if row.subsequence in subsequences and row.outcome in ("reproduced", "missed")
    }
    if len(subsequences) != 1 or batch != {log.number for log in result.logs}:
        yield f"its batch was the attempts {sorted(batch)}, which are not its five logs"
    if not subsequences <= {
        row.subsequence for row in job_log.verdicts if row.verdict == "certified"
    }:
        yield "its subsequence has no verdict of certified"


def results_never_grow(history: History) -> Iterator[str]:
    for job, sightings in sightings_by_job(history).items():
        for before, after in steps(sightings):
            if _grew(before.inputs, after.inputs) or _grew(before.orderings, after.orderings):
                yield f"the result of job {job} grew from {before} to {after}"
    for job, log in history.final_logs().items():
        reports = list(log.reports)
        reports.sort(key=lambda row: row.position)
        for first, second in itertools.pairwise(reports):
            if second.inputs > first.inputs or second.orderings > first.orderings:
                yield f"job {job} reported {first}, and then {second}"
    for job, sizes in _sizes_fetched(history).items():
        for earlier, later in after_the_furthest(sizes, lambda size: -size):
            if later.value > earlier.value:
                yield (
                    f"job {job} gave a result of {earlier.value} inputs ({told(earlier.call)}), "
                    f"and then one of {later.value} ({told(later.call)})"
                )


def _grew(before: int | None, after: int | None) -> bool:
    return before is not None and (after is None or after > before)


def _sizes_fetched(history: History) -> dict[str, list[Sighting[int]]]:
    sizes = defaultdict(list)
    for each in history.of(Examined):
        if each.result and each.result_id is None:
            sizes[each.job].append(Sighting(each.call, len(each.result.inputs)))
    return sizes
