"""Decides which jobs are worked on, and by which coordinator.

All coordinators reach the same answer from the same facts. When their facts differ, two may try to
take one job, and the farm's replicated log accepts only one of their claims.
"""

import hashlib
import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from itertools import filterfalse, islice

from winnow.farm.bugs.explaining import look_alikes_of
from winnow.farm.model.jobs import CAMPAIGNS, Job, Lane
from winnow.farm.model.teams import DEFAULT_WEIGHT
from winnow.farm.scheduling.backlog import (
    REPLAYS_IN_A_TURN,
    Backlog,
    CampaignLine,
    is_young,
    line_of,
)
from winnow.farm.scheduling.shares import PRIORITY_WEIGHTS, fill

# A coordinator loses its jobs after the first of these silences, and gets no new ones after the
# second.
TAKE_OVER_S = 8.0
PRESENT_S = 2.5

# How many jobs are worked on at once: LEAST_ACTIVE, or one for every three workers if that is more.
# More would only make each of them slower, and have workers load more traces.
LEAST_ACTIVE = 64
WORKERS_FOR_EACH_JOB = 3
# Each active search costs a coordinator time to plan, however few workers it has. So on a farm with
# more than 220 active jobs, there is only one for every five workers.
MANY_ACTIVE, WORKERS_FOR_EACH_OF_MANY = 220, 5
# However full the farm is, each group of look-alike failures gets this many jobs going.
FIRST_FEW = 3
# For every so many workers, each team may have one more sample of a known bug searched at a time,
# and the farm searches one more of the look-alikes that may be a new bug (see backlog.py).
WORKERS_FOR_EACH_CHOSEN = 30
# The same for the failures whose look-alikes stay unsorted without them. Most end within seconds,
# as matches (bugs/matching.py).
WORKERS_FOR_EACH_WITNESS, MOST_WITNESSES = 2, 100
# One witness mostly sorts all its look-alikes, so few of those are searched at a time.
WORKERS_FOR_EACH_ALIKE = 100


class Peers:
    """Which coordinators are alive, judged by when each last sent its regular report."""

    def __init__(self, session: str) -> None:
        self._session = session
        self._heard_s: dict[str, float] = {}
        self._claimed_s: dict[str, float] = {}
        self._listening_since_s = 0.0

    def heard(self, session: str, now_s: float) -> None:
        if session == self._session and not self._is_present(session, now_s):
            self._listening_since_s = now_s
        self._heard_s[session] = now_s

    def resigned(self, session: str) -> None:
        """Notes that a coordinator has given up its jobs, so others can take them without
        a wait.
        """
        self._heard_s.pop(session, None)
        self._claimed_s.pop(session, None)

    def claimed(self, session: str, now_s: float) -> None:
        """Notes that the coordinator `session` has taken a job, which counts as a sign of life.

        Otherwise two coordinators that cannot hear each other would keep taking the same jobs from
        one another.
        """
        self._claimed_s[session] = now_s

    def present(self, now_s: float) -> list[str]:
        return sorted(session for session in self._heard_s if self._is_present(session, now_s))

    def is_gone(self, session: str, now_s: float) -> bool:
        # Silence counts only while our own bulletins come back, or it may be we who are deaf.
        signs_s = (self._heard_s.get(session, 0.0), self._claimed_s.get(session, 0.0))
        since_s = max(*signs_s, self._listening_since_s)
        return self._is_present(self._session, now_s) and now_s - since_s > TAKE_OVER_S

    def has_settled(self, now_s: float) -> bool:
        """Whether this coordinator has listened for long enough to know which others are alive."""
        return self._is_present(self._session, now_s) and now_s - self._listening_since_s > 0.6

    def _is_present(self, session: str, now_s: float) -> bool:
        return session in self._heard_s and now_s - self._heard_s[session] < PRESENT_S


def home_of(job_id: str, sessions: Collection[str]) -> str:
    """The coordinator that should take this job.

    This is rendezvous hashing, so when a coordinator comes or goes, only its own jobs move.
    """
    return max(sessions, key=lambda session: hashlib.sha256(f"{session}{job_id}".encode()).digest())


def admit(
    held: Collection[Job],
    backlog: Backlog,
    workers: int,
    weights: Mapping[str, float] | None = None,
) -> dict[str, Lane]:
    """The waiting jobs that should begin now, the most pressing first, each with its priority
    class.

    The class, or lane, is "front" for a failure that may be a new bug and goes ahead of the queue,
    and otherwise "ordinary".

    While there is room for all the traces that users have submitted, they share the farm evenly,
    and none of them is moved to the front. `weights` are those of the teams.
    """
    active = [job for job in held if job.is_active]
    going = [job for job in active if job.group != CAMPAIGNS]
    fuzzing = Counter(CampaignLine.of(job) for job in active if job.group == CAMPAIGNS)
    campaigns = _next_campaigns(fuzzing, backlog.campaigns, workers + FIRST_FEW, weights or {})
    lines = backlog.lines
    most = min(workers // WORKERS_FOR_EACH_JOB, MANY_ACTIVE)
    capacity = max(LEAST_ACTIVE, most, workers // WORKERS_FOR_EACH_OF_MANY)
    room = capacity - len(going)
    is_crowded = sum(map(len, lines.values())) > room
    maybe_new = backlog.maybe_new(
        held, 1 + workers // WORKERS_FOR_EACH_CHOSEN, max(most, FIRST_FEW)
    )
    # A night on a tiny farm has no more searches than workers, or all would end late, or never.
    young = (job for job in held if job.is_active and job.replays < REPLAYS_IN_A_TURN)
    places = workers - sum(map(backlog.may_show_a_new_bug, young))
    maybe_new = [job for at, job in enumerate(maybe_new) if at < places or not job.part_of]
    front = [job.job for job in maybe_new if is_crowded or job.needs_no_search]
    admitted: dict[str, Lane] = {}
    # Urgent jobs need no room, until a team has as many going as would fill the farm.
    hurried = Counter(job.team for job in going if job.priority == "urgent")
    for team, urgent in backlog.urgent.items():
        for job_id in islice(urgent, max(capacity - hurried[team], 0)):
            admitted[job_id] = "ordinary"
    admitted |= dict.fromkeys(front, "front")
    ordinary = _by_turns(going, backlog, room - len(admitted), admitted, weights or {})
    return admitted | dict.fromkeys([*ordinary, *campaigns], "ordinary")


def admit_duplicates(
    samples: Collection[Job],
    left_out: Iterable[Job],
    held: Collection[Job],
    workers: int,
    sorts_others: Callable[[Job], bool] = lambda _: False,
) -> dict[str, Lane]:
    """The failures of known bugs that should now be searched as samples, or have their first
    diagnosis checked. Each team has places of its own, since its jobs go at its own pace.
    """
    unchecked = (job for job in left_out if job.guessed_by)
    admitted: dict[str, Lane] = {}

    def fill_lane(
        lane: Lane, jobs: Iterable[Job], room_for: Callable[[list[Job], int], int]
    ) -> None:
        rooms: dict[str, int] = {}
        for job in jobs:
            if job.team not in rooms:
                rooms[job.team] = room_for(of_team(job.team, held), workers)
            if rooms[job.team]:
                rooms[job.team] -= 1
                admitted[job.job] = lane

    going = (job for job in held if job.lane == "sample" and not job.is_for_a_match)
    alike = Counter(look_alikes_of(job) for job in going if job.is_active)
    witnesses = [
        job
        for job in samples
        if job.is_for_a_match or alike[look_alikes_of(job)] < witnesses_alike(workers)
        if sorts_others(job)
    ]
    fill_lane("sample", witnesses, places_for_samples)
    if not admitted:
        fill_lane("sample", samples, room_for_samples)
    fill_lane("probing", unchecked, room_for_checks)
    return admitted


def of_team(team: str, jobs: Iterable[Job]) -> list[Job]:
    return [job for job in jobs if job.team == team]


def room_for_samples(held: Collection[Job], workers: int) -> int:
    """How many more failures of known bugs may begin to be minimized, as spot checks.

    None may while the most jobs allowed are at work on failures that could be new bugs, unless
    those have gone on for long.
    """
    in_front = sum(job.lane == "front" and is_young(job) for job in held)
    if in_front >= max(workers // WORKERS_FOR_EACH_JOB, FIRST_FEW):
        return 0
    going = sum(job.lane == "sample" for job in held if job.is_active)
    return max(1 + workers // WORKERS_FOR_EACH_CHOSEN - going, 0)


def places_for_samples(held: Collection[Job], workers: int) -> int:
    """The same for the second witnesses of known bugs. They wait for no possible new bug, since
    those keep coming all night, and each such witness sorts all of its look-alikes.
    """
    going = sum(job.lane == "sample" for job in held if job.is_active)
    return max(min(1 + workers // WORKERS_FOR_EACH_WITNESS, MOST_WITNESSES) - going, 0)


def witnesses_alike(workers: int) -> int:
    return 1 + workers // WORKERS_FOR_EACH_ALIKE


def room_for_checks(held: Collection[Job], workers: int) -> int:
    """How many more failures may have their first diagnosis checked now (job_runs/guess_run.py)."""
    going = sum(job.lane == "probing" for job in held if job.is_active)
    return max(FIRST_FEW + workers // WORKERS_FOR_EACH_CHOSEN - going, 0)


def _next_campaigns(
    going: Counter[CampaignLine],
    lines: dict[CampaignLine, dict[str, None]],
    places: int,
    weights: Mapping[str, float],
) -> list[str]:
    """Deals `places` out as shares.py does the workers, and picks waiting campaigns to fill them.

    A line that has more campaigns going than it is dealt keeps no other waiting. The scheduler
    takes the surplus workers from it.
    """
    wanted: dict[str, dict[str, Counter[CampaignLine]]] = defaultdict(lambda: defaultdict(Counter))
    for line in (*going, *lines):
        wanted[line.team][line.priority][line] = going[line] + len(lines.get(line, ()))
    demands = [sum(nights.total() for nights in team.values()) for team in wanted.values()]
    of_teams = fill(places, demands, [weights.get(team, DEFAULT_WEIGHT) for team in wanted])
    admitted: list[str] = []
    for team, of_team in zip(wanted.values(), of_teams, strict=True):
        demands = [nights.total() for nights in team.values()]
        parts = fill(of_team, demands, [PRIORITY_WEIGHTS[priority] for priority in team])
        for nights, part in zip(team.values(), parts, strict=True):
            for line, due in _deal_evenly(math.ceil(part), nights):
                admitted += islice(lines.get(line, ()), max(due - going[line], 0))
    return admitted


def _deal_evenly(places: int, wanted: Counter[CampaignLine]) -> Iterator[tuple[CampaignLine, int]]:
    """If there are more lines than places, the first lines get one each, and so does each night.

    A night makes its runs a few at a time, so each would otherwise go to the back of the queue.
    """
    lines = [line for at, line in enumerate(wanted) if at < places or line.is_a_night]
    places = max(places, len(lines))
    for dealt, line in enumerate(sorted(lines, key=wanted.__getitem__)):
        due = min(wanted[line], math.ceil(places / (len(lines) - dealt)))
        places -= due
        yield line, due


def _by_turns(
    going: Collection[Job],
    backlog: Backlog,
    room: int,
    but_for: Collection[str],
    weights: Mapping[str, float],
) -> list[str]:
    """Picks up to `room` waiting jobs to start. Teams take turns, and within a team its groups do.

    Each job comes from the team that has the fewest active jobs for its weight, and from that one
    of its groups of similar failures which has the fewest.

    Even if there is no room, a team gets its part of all places, and a group gets FIRST_FEW.
    """
    of_lines = Counter(line_of(job) for job in going if job.lane == "ordinary")
    of_teams = Counter(job.team for job in going)
    queues = {name: filterfalse(but_for.__contains__, it) for name, it in backlog.lines.items()}
    turns: dict[str, list[tuple[int, str]]] = defaultdict(list)  # a heap of lines for each team
    for line in queues:
        heapq.heappush(turns[backlog.team_of_line[line]], (of_lines[line], line))
    weight = {team: weights.get(team, DEFAULT_WEIGHT) for team in (*of_teams, *turns)}
    admitted: list[str] = []
    while turns:
        team = min(turns, key=lambda team: (of_teams[team] / weight[team], team))
        count, line = heapq.heappop(turns[team])
        its_part = (len(going) + len(but_for) + room) * weight[team] // sum(weight.values())
        may_begin = len(admitted) < room or count < FIRST_FEW or of_teams[team] < its_part
        if may_begin and (job_id := next(queues[line], None)) is not None:
            admitted.append(job_id)
            of_teams[team] += 1
            heapq.heappush(turns[team], (count + 1, line))
        elif not turns[team]:
            del turns[team]
    return admitted


def is_first_of_group(job: Job, held: Iterable[Job]) -> bool:
    """Whether this is the oldest job of a kind of failure on which no work has started.

    Such a job may show a new bug, so it may take a worker from another job.
    """
    searches = (each for each in held if each.is_active and each.lane != "probing")
    alike = [each for each in searches if each.group == job.group]
    return (
        job.group != CAMPAIGNS
        and job.lane not in ("sample", "probing")
        and all(each.state == "queued" for each in alike)
        and job == min(alike, key=lambda each: (each.submitted_unix_s, each.job), default=None)
    )
