"""Decides which jobs are worked on, and by which coordinator.

All coordinators reach the same answer from the same facts. When they do not, two may go for one
job, and the ledger lets one win.
"""

import hashlib
import heapq
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping
from itertools import islice

from winnow.farm.jobs import CAMPAIGNS, Job

TAKE_OVER_S = 8.0
PRESENT_S = 2.5

# More jobs at once than this would only make each of them slower, and every worker's cache colder.
LEAST_ACTIVE = 64
WORKERS_FOR_EACH_JOB = 3
# However long the queue, a group gets this many jobs going.
FIRST_FEW = 3


class Peers:
    """Which coordinators are there, judged by their bulletins."""

    def __init__(self, session: str) -> None:
        self._session = session
        self._heard_s: dict[str, float] = {}
        self._claimed_s: dict[str, float] = {}
        self._listening_since_s = 0.0

    def heard(self, session: str, now_s: float) -> None:
        if session == self._session and not self._is_present(session, now_s):
            self._listening_since_s = now_s
        self._heard_s[session] = now_s

    def claimed(self, session: str, now_s: float) -> None:
        """A sign of life too, or two who cannot hear each other would snatch jobs back at once."""
        self._claimed_s[session] = now_s

    def present(self, now_s: float) -> list[str]:
        return sorted(session for session in self._heard_s if self._is_present(session, now_s))

    def is_gone(self, session: str, now_s: float) -> bool:
        # Silence counts only while our own bulletins come back, or it may be we who are deaf.
        signs_s = (self._heard_s.get(session, 0.0), self._claimed_s.get(session, 0.0))
        since_s = max(*signs_s, self._listening_since_s)
        return self._is_present(self._session, now_s) and now_s - since_s > TAKE_OVER_S

    def has_settled(self, now_s: float) -> bool:
        """Whether we have listened for long enough to have heard everyone."""
        return self._is_present(self._session, now_s) and now_s - self._listening_since_s > 0.6

    def _is_present(self, session: str, now_s: float) -> bool:
        return session in self._heard_s and now_s - self._heard_s[session] < PRESENT_S


def home_of(job_id: str, sessions: Collection[str]) -> str:
    """Rendezvous hashing: a coordinator that comes or goes moves no other's jobs."""
    return max(sessions, key=lambda session: hashlib.sha256(f"{session}{job_id}".encode()).digest())


def admit(held: Iterable[Job], waiting: Mapping[str, Collection[str]], workers: int) -> list[str]:
    """The waiting jobs that should begin: always from the group that has the fewest going."""
    active = Counter(job.group for job in held if job.is_active)
    campaign_room = max(workers + FIRST_FEW - active.pop(CAMPAIGNS, 0), 0)
    admitted = list(islice(waiting.get(CAMPAIGNS, ()), campaign_room))

    room = max(LEAST_ACTIVE, workers // WORKERS_FOR_EACH_JOB) - active.total()
    queues: dict[str, Iterator[str]] = {
        group: iter(queue) for group, queue in waiting.items() if group != CAMPAIGNS
    }
    turns = [(active[group], group) for group in queues]
    heapq.heapify(turns)
    while turns:
        going, group = heapq.heappop(turns)
        if room <= 0 and going >= FIRST_FEW:
            break
        if (job_id := next(queues[group], None)) is not None:
            admitted.append(job_id)
            room -= 1
            heapq.heappush(turns, (going + 1, group))
    return admitted


def is_first_of_group(job: Job, held: Iterable[Job]) -> bool:
    alike = [each for each in held if each.group == job.group and each.is_active]
    return (
        job.group != CAMPAIGNS
        and all(each.state == "queued" for each in alike)
        and job == min(alike, key=lambda each: (each.submitted_unix_s, each.job), default=None)
    )
