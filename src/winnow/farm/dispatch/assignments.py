"""What a coordinator knows of its workers, and of the tasks that they hold."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from winnow.farm.job_runs.base import JobRun, LoggedRun
from winnow.farm.messages import CALL_EVERY_S, Call, Fuzz, Outcome, Place, Replay, Task
from winnow.farm.model.jobs import CAMPAIGNS
from winnow.farm.scheduling.census import Census, sample_of
from winnow.farm.scheduling.claims import Claim, HeadCount
from winnow.farm.scheduling.leases import MachineLease

# A job that went before the others must get as far as starting a replay, even if more jobs are in
# a hurry than there are workers. So its task cannot be pre-empted for the first of these times, nor
# until its replay starts, up to the second.
SAFE_FOR_S = (2.0, 10.0)
# After a job's task has been pre-empted, its next is safe for this many times the work that was
# lost. So each try gets twice as far, and all that are stopped take under twice the task's length.
SHIELD_TIMES_THE_LOSS = 2
# After a machine has failed, a job that has started no replay for this long goes first.
OVERDUE_S = 10.0
# Later, while workers are still missing, it goes first after this long. That leaves it 12 of the
# 30 s that are promised, which is enough unless the farm is crowded (docs/guarantees.md).
LONG_OVERDUE_S, CROWDED_ROUND_S = 18.0, 12.0
# A task's own limit covers one request to the worker's sandbox, of which it may need two. This is
# for all else, such as fetching and installing a build. After that the task is taken to hang.
PREPARATION_S = 1200.0
# A worker that has not called for this long is probably lost, though its permit may still hold.
SILENT_AFTER_S = 2.5 * CALL_EVERY_S
# A job says what it waits for once it has stood still for this long.
WAITS_QUIETLY_S = 30.0
A_PLAN = "its coordinator to choose its next replays"

NO_WANTS = (0, 0), (frozenset[str](), frozenset[str]())


@dataclass(eq=False)
class Assignment:
    """One task that has been given to one worker."""

    worker: "KnownWorker"
    task: Task
    run: JobRun
    claim: Claim
    speculative: bool
    began_s: float
    is_hurried: bool = False  # its job went before the others
    permit_until_s: float | None = None
    permit_needs: int = 0  # the permit counts once the run has saved this many entries
    is_sent: bool = False  # with its permit. Only then does the worker's loss count against the job
    is_held: bool = False  # the worker has said that it holds the task
    started_s: float = math.inf  # when the worker said that the replay is under way
    stop_reason: str | None = None  # set once the worker has been told to stop
    stand_in: Outcome | None = None  # the answer that counts for a straggler once it has stopped
    helpers: list["KnownWorker"] = field(default_factory=list)  # that give it their cores
    runs: int = 0  # of a fuzzing task: how many it has reported, and when the last one ended
    ran_until_s: float = -math.inf
    is_shielded: bool = False  # it is not pre-empted, since its job has lost work that way before

    def at_stake_s(self, now_s: float) -> float:
        """How much work would be lost if the task were stopped now."""
        return now_s - max(self.began_s, self.ran_until_s)

    def take_on(self, helper: "KnownWorker") -> None:
        helper.helps = self
        self.helpers.append(helper)
        self.task = replace(self.task, helpers=(*self.task.helpers, helper.call.worker))

    @property
    def cores(self) -> int:
        return 1 + len(self.helpers)

    @property
    def has_started(self) -> bool:
        return self.started_s < math.inf

    @property
    def is_replay(self) -> bool:
        return isinstance(self.task.work, Replay)

    @property
    def may_be_moved(self) -> bool:
        """Whether no answer is skewed if it is begun again elsewhere for being slow."""
        work = self.task.work
        if isinstance(work, Replay) and self.has_started:
            return not (work.real_time or work.in_batch or work.is_whole)
        return isinstance(self.run, LoggedRun)

    @property
    def is_saved(self) -> bool:
        return self.permit_needs <= self.run.saved

    @property
    def may_be_sent(self) -> bool:
        """Whether the task may be sent to its worker yet.

        Normally that is once the assignment is saved in the job's log. A worker that must first
        load the trace gets the task sooner. That is safe, because it cannot start the replay until
        it is given permission, which does wait for the save.
        """
        must_load = self.is_replay and self.worker.call.warm_job != self.task.job
        return self.is_saved or self.is_sent or self.is_held or must_load

    @property
    def deadline_s(self) -> float:
        return self.began_s + 2 * self.task.limit_s + PREPARATION_S

    def is_safe(self, now_s: float) -> bool:
        """Whether the task is too young to be stopped for the sake of another job."""
        safe_s = SAFE_FOR_S[0] if self.has_started else SAFE_FOR_S[1]
        return self.is_shielded or (self.is_hurried and now_s - self.began_s <= safe_s)


@dataclass(eq=False)
class KnownWorker:
    call: Call  # its latest
    place: Place
    heard_s: float
    assignment: Assignment | None = None
    helps: Assignment | None = None  # another worker's, which has this one's core (crews.py)
    is_passed_over: bool = False  # it got no task last time, though some were waiting
    last_job: str = ""  # the latest that it served, of those that replay a trace
    freed_s: float = -math.inf  # when that task ended, if it was a search's


@dataclass(eq=False)
class HeldJob:
    """A job that this coordinator holds, with the tasks that it has given out."""

    run: JobRun
    claim: Claim
    lease: MachineLease
    starts_at_once: bool  # even if another job's task must be stopped for that
    started_s: float  # when its latest replay started, or else when this coordinator took it
    assignments: dict[str, Assignment] = field(default_factory=dict)
    counted: tuple[int, int] = (0, 0)  # its part of the claim's `waiting` and `spare_waiting`
    # When it lost a coordinator or a worker, if none of its replays has started since.
    interrupted_s: float | None = None
    is_blocked: bool = False  # its status says that no worker that is there may do its tasks
    barred: frozenset[str] = frozenset()  # from a campaign's next task
    served_s: float = 0.0  # when it last had a task out, or wanted none
    plan_due_s: float = math.inf  # since when it has been planning, or waiting for its turn to
    lost_s: float = 0.0  # the most work that one pre-emption has cost it since it got that far
    # What has become of its tasks. The run cannot be told of that while it is planning.
    untold: list[Callable[[], None]] = field(default_factory=list)

    @property
    def is_urgent(self) -> bool:
        """Whether a user is waiting for it. It then treats its speculative tasks as needed."""
        job = self.run.job
        return job.priority == "urgent" and not job.part_of and self.claim.group != CAMPAIGNS

    def wants(self) -> tuple[tuple[int, int], tuple[frozenset[str], frozenset[str]]]:
        """As its run's `wants`, but in workers, and its run's `barred`."""
        with self.run.taking_the_blame():
            (needed, spare), (barred, shunned) = self.run.wants(), self.run.barred()
            if self.is_urgent and spare:
                needed, spare, barred = needed + spare, 0, shunned
            return (needed * self.claim.cores, spare * self.claim.cores), (barred, shunned)
        return NO_WANTS

    def next_task(self, speculative: bool, place: Place) -> Task | None:
        with self.run.taking_the_blame():
            task = self.run.next_task(speculative, place)
            may_speculate = task is None and self.is_urgent and self.run.wants()[1]
            return self.run.next_task(True, place) if may_speculate else task
        return None

    def tell_the_run(self, now_s: float) -> None:
        self.untold.append(partial(self.run.tell_time, now_s))
        untold, self.untold = self.untold, []
        for tell in untold:
            with self.run.taking_the_blame():
                tell()

    def note_work_done(self, assignment: Assignment, now_s: float) -> None:
        """Notes that a task or a run has ended. A short one does not show that long ones can,
        unless it is the run that was stopped, which a shielded fuzzing task makes first.
        """
        is_made_up = assignment.is_shielded and isinstance(assignment.task.work, Fuzz)
        if is_made_up or assignment.at_stake_s(now_s) >= self.lost_s:
            self.lost_s = 0.0

    def interrupt(self, now_s: float) -> None:
        if self.interrupted_s is None and self.claim.group != CAMPAIGNS:
            self.interrupted_s = now_s

    @property
    def is_resuming(self) -> bool:
        """Whether the job lost a worker or a coordinator, and no worker has a replay of it yet.

        Meanwhile the job is first in line for a free worker. Only a replay ends that, and other
        tasks, such as checking a file, do not.
        """
        if self.interrupted_s is None or self.run.absences:
            return False
        return not self._has_a_replay_out()

    def overdue_s(self, now_s: float) -> float:
        """How long ago the job last started a replay, if that is over OVERDUE_S. Otherwise 0."""
        waited_s = now_s - self.started_s
        is_search = self.run.has_begun and self.claim.group != CAMPAIGNS and not self.run.absences
        return (
            waited_s if waited_s > OVERDUE_S and is_search and not self._has_a_replay_out() else 0.0
        )

    def awaited(self, now_s: float) -> str:
        """What the job has been waiting for, in words, if that has taken long."""
        if now_s - self.plan_due_s > WAITS_QUIETLY_S:
            return A_PLAN
        if not (tasks := list(self.assignments.values())):
            return "a free worker" if now_s - self.served_s > WAITS_QUIETLY_S else ""
        oldest, youngest = tasks[0], tasks[-1]
        if isinstance(oldest.task.work, Fuzz) or now_s - youngest.began_s <= WAITS_QUIETLY_S:
            return ""
        return f"{'a replay' if oldest.is_replay else 'a task'} on {oldest.worker.place.worker}"

    def _has_a_replay_out(self) -> bool:
        return any(
            assignment.is_replay and not assignment.stop_reason
            for assignment in self.assignments.values()
        )


def head_count(
    workers: Collection[KnownWorker],
    idle: list[KnownWorker],
    agents: dict[str, int],
    census: Census,
) -> HeadCount:
    """Workers that no waiting job may use do not count as idle, or no busy one would be freed."""
    awake = [worker for worker in workers if not worker.call.resting]
    sound = [worker.place for worker in awake if not worker.call.failures]
    free = [worker.place.machine for worker in idle if not worker.is_passed_over]
    idle_on, fuzzing_on = Counter(free), Counter[str]()
    for task in (worker.assignment for worker in workers if worker.assignment):
        if task.stop_reason:
            idle_on[task.worker.place.machine] += 1
        elif task.claim.group == CAMPAIGNS:
            fuzzing_on[task.worker.place.machine] += task.cores
    voices_by_limits = defaultdict(set)
    for worker in workers:
        if worker.call.limits:
            voices_by_limits[worker.call.limits].add(worker.place.voice)
    return HeadCount(
        workers=len(awake),
        idle=idle_on.total(),
        sound=len(sound),
        resting=len(workers) - len(awake),
        passed_over=len(idle) - len(free),
        places=sample_of(sound),
        agents=agents,
        idle_on=idle_on,
        fuzzing_on=fuzzing_on,
        hung=sorted(census.health.hung_here),
        trusted=census.trusted_here,
        doubted=census.doubted_here,
        limits=[*voices_by_limits.items()],
    )
