"""Decides which of its due jobs a coordinator's process has the memory to take. No I/O.

A search keeps a list of its trace's inputs several times over, so one of 90,000 inputs needs about
300 MB, where a usual one needs 10. A process that took too many would be killed, and its jobs would
then kill the next. So no job is begun or taken over unless it fits.

One team's long searches may begin in only half of the room. The rest is left for other teams, and
for the jobs of a coordinator that is lost.
"""

from collections import Counter
from collections.abc import Iterable

from winnow.farm.model.jobs import Job

# With all else that it holds, a process then stays within 2 GiB.
ROOM_BYTES = 1300 * 10**6
_BYTES_OF_A_JOB, _BYTES_OF_AN_INPUT = 500_000, 3300
_LONG_BYTES = ROOM_BYTES // 32


def bytes_of(job: Job) -> int:
    if job.kind != "minimize":
        return 0
    return _BYTES_OF_A_JOB + _BYTES_OF_AN_INPUT * (job.original_inputs or 0)


def is_long(job: Job) -> bool:
    return bytes_of(job) > _LONG_BYTES


class MemoryRoom:
    def __init__(self, held: Iterable[Job]) -> None:
        self._used = 0
        self._long = Counter[str]()  # bytes, by team
        self._waiting: set[str] = set()  # the teams that have had a long search turned down
        for job in held:
            self._count(job)

    def take(self, job: Job) -> bool:
        """Whether the job fits, and if so counts it. A team's long searches keep their order."""
        needed = bytes_of(job)
        fits = not (needed and self._used) or self._used + needed <= ROOM_BYTES
        if is_long(job) and job.owner is None:
            own = self._long[job.team]
            fits &= job.team not in self._waiting and (not own or own + needed <= ROOM_BYTES / 2)
        if fits:
            self._count(job)
        elif is_long(job):
            self._waiting.add(job.team)
        return fits

    def _count(self, job: Job) -> None:
        self._used += bytes_of(job)
        self._long[job.team] += bytes_of(job) * is_long(job)
