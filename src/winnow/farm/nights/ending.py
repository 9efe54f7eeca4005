"""Says for how long a night may go on past its stated time. No I/O.

It does so only for work that may change its verdict. A night that has lost a worker, a coordinator
or the process of its checks cannot pass until what they were doing has been done again. That is
worth two minutes to a user whose build is clean, and nothing to one whose build has failed anyway.
"""

from winnow.farm.model.jobs import Job, Night

# After the night's end, a shift that is under way gets this long to hand in what it has.
LAST_CALL_S = 15.0
# So much more, while a lost run or check has yet to be made again, or a failure that may be of a
# muted bug to be sorted. That holds even with no worker in sight, since a coordinator that has just
# started or woken knows of none.
MAKE_UP_S = 120.0


def last_moment_of(night: Night, *, owes_work: bool, has_failed: bool) -> float:
    """When the night ends, even if some of its work has not been reported."""
    if has_failed:  # most nights stop fuzzing so early that their last call is over by then
        last_call_unix_s = night.fuzz_until_unix_s + 2 * LAST_CALL_S
        return min(max(night.until_unix_s, last_call_unix_s), night.until_unix_s + LAST_CALL_S)
    return night.until_unix_s + LAST_CALL_S + MAKE_UP_S * owes_work


def with_time_to_make_up(job: Job) -> Job:
    """The record of a night whose replays of known bugs may have been held up by a loss."""
    if not (job.night and job.checks and job.is_open):
        return job
    return job.with_checks(until_unix_s=job.night.until_unix_s + MAKE_UP_S)
