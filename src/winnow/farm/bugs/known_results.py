"""Remembers which violations and patterns have a result, for later searches. No I/O."""

from winnow.farm.model.jobs import Job


class KnownResults:
    def __init__(self) -> None:
        self._violations: set[tuple[str, str, str]] = set()
        self._patterns: set[tuple[str, str]] = set()  # with their projects

    def take_job(self, job: Job) -> None:
        if job.state == "done" and job.pattern:
            self._patterns.add((job.project, job.pattern))
            self._violations.update(() if job.doubt else [_violation_of(job)])

    def is_listed(self, job: Job, pattern: str) -> bool:
        """Whether an earlier result of this job's controller has founded an entry by `pattern`."""
        return (job.project, pattern) in self._patterns

    def sharing_group(self, job: Job) -> str:
        """The group of jobs with which this one splits a share of the workers.

        Most of a night's searches are of further failures of violations that have a result. Those
        all split one share, so that a violation which has none gets as much as all of them.
        """
        is_known = job.part_of and _violation_of(job) in self._violations
        return f"known in {job.part_of}" if is_known else job.group


def _violation_of(job: Job) -> tuple[str, str, str]:
    return job.project, job.build.digest if job.build else "", job.group
