"""Searches a failure again if its first search may have slipped to another bug. No I/O.

A result that is *in doubt* (minimize/slipping.py) is a true failure of some bug, and is listed
under that. But the recorded mistake may be another, and must not be muted or closed with it. So the
trace gets a second job, in which a replay that shows the first result's mistake counts as a miss.

That job is sorted like any other. It founds or joins an entry if it gets a result, and may end as
a duplicate if the first one might have. Otherwise it stays unsorted.
"""

from msgspec.structs import replace

from winnow.diagnosis.record import difference
from winnow.farm.model.jobs import Job, job_id_for
from winnow.replay.attempt import Attempt

_OF_THE_FAILURE = (
    *("target", "build", "team", "cores", "part_of", "submitted_unix_s", "recorded_unix_s"),
    *("group", "invariant", "symptom", "trace", "original_inputs", "first_guess"),
    "is_of_an_upgrade",
)


def second_search_of(job: Job) -> Job | None:
    """The job that must exist before this record is saved, if the record calls for one."""
    if job.state != "done" or not job.doubt or job.rules_out or not job.diagnosis:
        return None
    return Job(
        job=job_id_for(f"again\n{job.job}"),  # no client's key holds a line break
        kind="minimize",
        may_be_duplicate=job.may_be_duplicate,
        rules_out=job.diagnosis,
        submitted_by=f"job {job.job}",
        **{name: getattr(job, name) for name in _OF_THE_FAILURE},
    )


def as_it_counts_in(job: Job, attempt: Attempt) -> Attempt:
    """Turns a second search's hit into a miss, unless it may show the recorded mistake.

    To rule out only the first result's pattern would not do. The search would then keep any
    needless fault that changes the pattern, and list the first bug again.
    """
    first, recorded, seen = job.rules_out, job.first_guess, attempt.diagnosis
    if first is None or seen is None or attempt.outcome != "reproduced":
        return attempt
    contradicts = recorded is not None and difference(recorded, seen)
    # An unclear recording contradicts nothing, and then what went wrong has to decide.
    is_unclear = recorded is None or not difference(recorded, first)
    if contradicts or (is_unclear and seen.signature == first.signature):
        reason = "it shows a mistake that this search has ruled out"
        return replace(attempt, outcome="missed", reason=reason)
    return attempt
