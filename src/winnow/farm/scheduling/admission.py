"""Decides which waiting jobs begin. No I/O.

Each kind of work has a number of places, which grows with the farm, and places.py deals them out.
No kind can take another's places. backlog.py says which failures are worth a search at all.

All coordinators reach the same answer from the same facts. When their facts differ, two may try to
take one job, and the farm's replicated log accepts only one of their claims.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping

from winnow.farm.bugs.explaining import look_alikes_of
from winnow.farm.model.jobs import CAMPAIGNS, Job, Lane
from winnow.farm.scheduling.backlog import REPLAYS_FOR_A_MATCH, Backlog, JobLine, is_young
from winnow.farm.scheduling.claims import Branch, kind_of
from winnow.farm.scheduling.places import Queue, deal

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
    weights = weights or {}
    going = Counter(JobLine.of(job) for job in held if job.is_active)
    in_turn = Counter(JobLine.of(job) for job in held if job.is_active and job.lane == "ordinary")
    most = min(workers // WORKERS_FOR_EACH_JOB, MANY_ACTIVE)
    capacity = max(LEAST_ACTIVE, most, workers // WORKERS_FOR_EACH_OF_MANY)
    wanted = going + Counter({line: len(jobs) for line, jobs in backlog.lines.items()})
    is_crowded = sum(wanted[line] for line in wanted if not line.is_fuzzing) > capacity
    maybe_new = possible_new_bugs(held, backlog, workers, max(most, FIRST_FEW), weights)
    front = [job for job in maybe_new if is_crowded or job.needs_no_search]
    admitted: dict[str, Lane] = {job.job: "front" for job in front}
    lines = sorted(line for line in wanted if not line.is_fuzzing)
    urgent_lines = Counter(line.team for line in lines if line.priority == "urgent")
    queues = []
    for line in lines:
        waiting: Collection[str] = backlog.lines.get(line, ())
        if any(job.job in waiting for job in front):
            waiting = [job for job in waiting if job not in admitted]
        branch = line.team, line.priority, kind_of(line.group)
        # Urgent jobs need no room, until a team has as many going as would fill the farm.
        least = capacity // urgent_lines[line.team] if line.priority == "urgent" else 0
        queues.append(Queue(branch, in_turn[line], waiting, max(least, FIRST_FEW)))
        queues.append(Queue(branch, going[line] - in_turn[line]))
    ordinary = deal(capacity, queues, weights)
    campaigns = deal(workers + FIRST_FEW, _fuzzing_queues(going, backlog, workers), weights)
    return admitted | dict.fromkeys([*ordinary, *campaigns], "ordinary")


def possible_new_bugs(
    held: Collection[Job], backlog: Backlog, workers: int, places: int, weights: Mapping[str, float]
) -> list[Job]:
    """The failures that no result explains, and that should be searched now.

    It is better to finish a few searches than to begin many, so the nights share `places`.
    The failures of no night count as one night for each controller. A violation that has never
    been searched waits only if its night already has a search for each of its workers.
    """
    waiting = backlog.maybe_new(held, 1 + workers // WORKERS_FOR_EACH_CHOSEN)
    going = [job for job in held if is_young(job) and backlog.may_show_a_new_bug(job)]
    unseen = [job for job in waiting if not backlog.has_searched(job.group)]
    chosen = {job.job for job in unseen if not job.part_of}
    for count, jobs in ((min(places, workers), waiting), (workers, unseen)):
        chosen.update(deal(count, _queues_by_night(going, jobs, count), weights))
    return [job for job in waiting if job.job in chosen]


def _queues_by_night(going: list[Job], waiting: list[Job], places: int) -> list[Queue]:
    """Many failures match a known result within a few replays, and should not wait behind long
    searches. So once all of a night's searches are past that, it may begin one more, up to
    twice the places.
    """
    jobs: dict[Branch, tuple[list[Job], list[str]]] = defaultdict(lambda: ([], []))
    for job in going:
        jobs[job.team, job.priority, job.part_of or job.project][0].append(job)
    for job in waiting:
        jobs[job.team, job.priority, job.part_of or job.project][1].append(job.job)
    queues = []
    for branch, (searches, ids) in jobs.items():
        are_long = all(job.replays > REPLAYS_FOR_A_MATCH for job in searches)
        least = min(len(searches) + 1, 2 * places) if are_long else 0
        queues.append(Queue(branch, len(searches), ids, least))
    return queues


def _fuzzing_queues(going: Counter[JobLine], backlog: Backlog, workers: int) -> list[Queue]:
    """Each night has a part of the places, and so has each plan of the other campaigns.

    If a team has more plans than there are places, those that began a run longest ago come next.
    """
    lines = [line for line in {**going, **backlog.lines} if line.is_fuzzing]
    lines.sort(key=lambda line: (not going[line], backlog.turn_of(line)))
    plans, queues = Counter[Branch](), []
    for line in lines:
        plans[line.team, line.priority] += not line.is_a_night
        if line.is_a_night or going[line] or plans[line.team, line.priority] <= workers + FIRST_FEW:
            branch = line.team, line.priority, line.night
            queues.append(Queue(branch, going[line], backlog.lines.get(line, ())))
    return queues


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
