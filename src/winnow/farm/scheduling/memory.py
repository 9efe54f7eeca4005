"""Decides which of its due jobs a coordinator's process has the memory to take. No I/O.

A search keeps a list of its trace's inputs several times over, so one of 90,000 inputs needs about
300 MB, where a usual one needs 10. A process that took too many would be killed, and its jobs would
then kill the next. So no job is begun or taken over unless it fits.

One team's long searches may begin in only half of the room, and its urgent ones in a further
quarter. The rest is left for other teams, and for the jobs of a coordinator that is lost.
"""

from collections import Counter
from collections.abc import Iterable, Iterator

from winnow.farm.model.jobs import Job

# With all else that it holds, a process then stays within 2 GiB.
ROOM_BYTES = 1300 * 10**6
_BYTES_OF_A_JOB, _BYTES_OF_AN_INPUT = 500_000, 3300
_LONG_BYTES = ROOM_BYTES // 32
_PART_OF_A_TEAM = {"normal": 0.5, "urgent": 0.75}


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

    def take(self, jobs: Iterable[Job]) -> Iterator[Job]:
        """Yields those that fit, and counts them.

        Jobs that have begun elsewhere come first, and urgent jobs before normal ones. Long searches
        come last, the oldest first from the team that has the least.
        """
        for job in sorted(jobs, key=self._turn_of):
            if self._fits(job):
                self._count(job)
                yield job
            elif is_long(job):
                self._waiting.add(job.team)

    def _turn_of(self, job: Job) -> tuple[bool, bool, int, bool, float]:
        is_new, is_normal = job.owner is None, job.priority != "urgent"
        if not is_long(job):
            return is_new, False, 0, is_normal, 0
        return is_new, True, self._long[job.team], is_normal, job.submitted_unix_s

    def _fits(self, job: Job) -> bool:
        needed, own = bytes_of(job), self._long[job.team]
        if needed and self._used and self._used + needed > ROOM_BYTES:
            return False
        if job.owner is not None or not is_long(job):
            return True
        part = _PART_OF_A_TEAM[job.priority]
        return job.team not in self._waiting and (not own or own + needed <= part * ROOM_BYTES)

    def _count(self, job: Job) -> None:
        self._used += bytes_of(job)
        self._long[job.team] += bytes_of(job) * is_long(job)
