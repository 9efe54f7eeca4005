"""What an operator relies on: that "whole" is true, and that a backup can stand in for the farm."""

from collections.abc import Iterator

from chaos.checks.order import clock
from chaos.checks.status import sightings_by_job
from chaos.history import BackedUp, Counted, History, Launched, Restored, Submitted


def whole_stores_have_the_same_ledger_and_three_copies(history: History) -> Iterator[str]:
    digests: dict[tuple[int, int], str] = {}
    for count in history.of(Counted):
        for blob, copies in count.too_few.items():
            yield f"at {clock(count.at_s)} every store was whole, and {copies} had blob {blob}"
        for blob in count.misplaced:
            yield f"at {clock(count.at_s)} every store was whole, and a zone lacked blob {blob}"
        for store, head in count.ledgers.items():
            if digests.setdefault((head.epoch, head.version), head.digest) != head.digest:
                yield f"at {clock(count.at_s)}, {store} differed from another at {head}"


def a_backup_has_all_that_came_before_it(history: History) -> Iterator[str]:
    backups = history.of(BackedUp)
    for backup in backups:
        for blob in backup.lacking:
            yield f"the backup of {clock(backup.began_s)} succeeded without blob {blob}"
    for restored in history.of(Restored):
        yield from _missing_from(restored, _versions_before(history, backups[-1].began_s))


def _versions_before(history: History, at_s: float) -> dict[str, int]:
    """The highest version of each job that any client had seen by this time."""
    jobs = [each.job for each in history.of(Submitted) if each.call.answered_s < at_s]
    for launched in history.of(Launched):
        jobs += launched.jobs if launched.call.answered_s < at_s else ()
    versions = {job: 0 for job in jobs if job}
    for job, sightings in sightings_by_job(history).items():
        if seen := [status.version for call, status in sightings if call.answered_s < at_s]:
            versions[job] = max(seen)
    return versions


def _missing_from(restored: Restored, versions: dict[str, int]) -> Iterator[str]:
    statuses = {status.job: status for status in restored.statuses}
    for trace in restored.unreadable:
        yield f"trace {trace} could not be read after the restore"
    for job, version in versions.items():
        status = statuses.get(job)
        if status is None or status.version < version:
            yield f"job {job} was at version {version} before the backup, and came back as {status}"
        elif status.is_open or status.state == "failed":
            yield f"job {job} did not go on after the restore: it is {status.state} {status.reason}"
