"""Decides which jobs are worked on, and by which coordinator.

All coordinators reach the same answer from the same facts. When they do not, two may go for one
job, and the ledger lets one win.
"""

import hashlib
import heapq
from collections import Counter
from collections.abc import Collection, Iterable
from itertools import filterfalse, islice

from winnow.farm.coordinator.backlog import Backlog
from winnow.farm.jobs import CAMPAIGNS, Job, Lane

TAKE_OVER_S = 8.0
PRESENT_S = 2.5

# More jobs at once than this would only make each of them slower, and every worker's cache colder.
LEAST_ACTIVE = 64
WORKERS_FOR_EACH_JOB = 3
# A plan costs about the same however many workers it serves, so past this, jobs get more each.
MANY_ACTIVE, WORKERS_FOR_EACH_OF_MANY = 220, 5
# However long the queue, a group gets this many jobs going.
FIRST_FEW = 3
# These two count the workers of a whole group, of which a lane gets a half or a third. So a probe
# has about one, and a job in front about as many as its search can use.
WORKERS_FOR_EACH_PROBE = 2
WORKERS_FOR_EACH_IN_FRONT = 40
LEAST_IN_FRONT = 2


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


def admit(held: Collection[Job], backlog: Backlog, workers: int) -> dict[str, Lane]:
    """The waiting jobs that should begin, the most pressing first, and in which lanes.

    While there is room for all, none is probed or moved to the front.
    """
    going = Counter((job.group, job.lane) for job in held if job.is_active)
    campaign_room = max(workers + FIRST_FEW - going.pop((CAMPAIGNS, "ordinary"), 0), 0)
    campaigns = islice(backlog.in_turn(CAMPAIGNS), campaign_room)
    groups = [group for group in backlog.groups if group != CAMPAIGNS]
    most = min(workers // WORKERS_FOR_EACH_JOB, MANY_ACTIVE)
    # Probes take no room, or on a large farm they would leave none, and half the workers idle.
    searches = sum(count for (_, lane), count in going.items() if lane != "probing")
    room = max(LEAST_ACTIVE, most, workers // WORKERS_FOR_EACH_OF_MANY) - searches
    crowded = backlog.crowded(set(_by_turns(going, backlog, groups, room, but_for=())))

    admitted: dict[str, Lane] = {}
    under_way = {group for group, _ in going}
    part = workers // max(len(under_way.union(groups)), 1)
    for group in groups if crowded else ():
        if group not in under_way:
            admitted |= dict.fromkeys(islice(backlog.promising(group), 1), "front")
    for group in crowded:
        places = max(part // WORKERS_FOR_EACH_IN_FRONT, LEAST_IN_FRONT) - going[group, "front"]
        admitted |= dict.fromkeys(islice(backlog.promising(group), max(places, 0)), "front")
    ordinary = _by_turns(going, backlog, groups, room - len(admitted), but_for=admitted)
    admitted |= dict.fromkeys(ordinary, "ordinary")
    for group in crowded:
        places = max(part // WORKERS_FOR_EACH_PROBE, 1) - going[group, "probing"]
        untried = (job for job in backlog.worth_a_probe(group) if job not in admitted)
        admitted |= dict.fromkeys(list(islice(untried, max(places, 0))), "probing")
    most_searches = max(workers // WORKERS_FOR_EACH_IN_FRONT, LEAST_IN_FRONT)
    admitted |= backlog.screening.admit(
        held, max(workers // WORKERS_FOR_EACH_PROBE, 1), most_searches
    )
    return admitted | dict.fromkeys(campaigns, "ordinary")


def _by_turns(
    going: Counter[tuple[str, Lane]],
    backlog: Backlog,
    groups: list[str],
    room: int,
    but_for: Collection[str],
) -> list[str]:
    """Always from the group that has the fewest going."""
    admitted: list[str] = []
    queues = {group: filterfalse(but_for.__contains__, backlog.in_turn(group)) for group in groups}
    turns = [(going[group, "ordinary"], group) for group in groups]
    heapq.heapify(turns)
    while turns:
        count, group = heapq.heappop(turns)
        if len(admitted) >= room and count >= FIRST_FEW:
            break
        if (job_id := next(queues[group], None)) is not None:
            admitted.append(job_id)
            heapq.heappush(turns, (count + 1, group))
    return admitted


def is_first_of_group(job: Job, held: Iterable[Job]) -> bool:
    alike = [each for each in held if each.group == job.group and each.is_active]
    return (
        job.group != CAMPAIGNS
        and all(each.state == "queued" for each in alike)
        and job == min(alike, key=lambda each: (each.submitted_unix_s, each.job), default=None)
    )
