"""Decides what follows when one job's tasks fail, hang, or are lost with their workers."""

import math
from collections.abc import Callable

from winnow.farm.messages import Failed, Place, Task
from winnow.farm.model.jobs import HELD_UP, WAITS_FOR
from winnow.farm.model.pools import voice_of
from winnow.farm.scheduling.census import Census
from winnow.farm.scheduling.health.setbacks import (
    BENCHED_FOR_S,
    MOST_SICK_MACHINES,
    Kind,
    Setbacks,
)
from winnow.farm.scheduling.health.stragglers import Stragglers
from winnow.farm.scheduling.health.stuck_tasks import StuckTasks

# A strike is a task that failed while its worker stayed alive, so the job is probably to blame.
# So many in a row fail the job, unless they all came from so few machines that those may be sick.
STRIKES_TO_FAIL = 6
# A worker that vanishes proves nothing: a trace may bring a machine down, but so may anything else.
# So lost workers never fail a job. After this many in a row, the job pauses between tries.
LOSSES_TO_REST = 10
REST_S = (5.0, 1800.0)  # the first pause and the longest. Each is twice the one before
# After this many strikes and lost workers, a job gets only one worker at a time. So does a job
# whose workers all fell silent at once, or it could bring down one fresh worker after another.
MISHAPS_FOR_PROBATION = 2
# A stall is a task that came to nothing by the farm's doing, such as a log that could not be saved.
# Stalls never fail a job. After this many in a row, on several machines, it tries with one worker,
# and pauses between tries. The pause is short, since jobs must resume soon after an outage.
STALLS_TO_REST = 4
STALLED_REST_S = 5.0
# A job says that it waits for another machine once it has done so for this long.
BLOCKED_QUIETLY_S = 20.0


class JobHealth:
    def __init__(self, census: Census, shunned: Callable[[], frozenset[str]]) -> None:
        """`shunned` gives the workers that the job has caught giving false answers."""
        self.benched: frozenset[str] = frozenset()  # who gets none of the job's tasks just now
        self.is_resting = False  # the job starts no task just now
        self.are_workers_silent = False  # whether most of those with its tasks have stopped calling
        self.awaited = ""  # the worker or task for which it has long been waiting, in words
        self.strikes = 0
        self.stragglers = Stragglers()
        self.stuck_tasks = StuckTasks()
        self._census = census
        self._shunned = shunned
        self._setbacks = Setbacks(lambda some: census.may_have_others_than(some | shunned()))
        self._hangs: dict[Place, tuple[Kind, float]] = {}  # since a success, with their lengths
        self._hung_until_s: dict[str, float] = {}  # by worker
        self._needs_the_hung = False  # it has stood still without such workers
        self._needs_the_stuck = False  # or without the machines on which its tasks were stuck
        self._now_s = 0.0
        self._blocked_since_s = math.inf  # since when only barred workers have been there
        self._stalls: list[Place] = []  # in a row
        self._last_stall = (-math.inf, "")  # its time and its reason
        self.struck_on: set[str] = set()  # the machines of the strikes
        self._losses = 0  # of workers, in a row
        self._has_lost_all = False  # whether most of its workers were silent at the latest loss
        self._struck_s = -math.inf  # the time of the latest strike or loss

    def tell_time(self, now_s: float) -> None:
        """Ends the pauses that have lasted their time: the job's own, and those of its workers."""
        self._now_s = now_s
        if now_s - self._blocked_since_s > BENCHED_FOR_S:
            self._needs_the_hung = True
        self.benched = self._setbacks.benched(now_s)
        hung = {worker for worker, until_s in self._hung_until_s.items() if now_s < until_s}
        hung |= self._census.health.hung
        slow = self.stragglers.places
        if (hung or slow) and not self._needs_the_hung:
            hung.update(name for place in slow for name in (place.machine, place.worker))
            self.benched |= self._census.dispensable_among(hung)
        stuck_on = self.stuck_tasks.machines(now_s)
        self._needs_the_stuck |= bool(stuck_on) and now_s - self._blocked_since_s > BENCHED_FOR_S
        if stuck_on and not self._needs_the_stuck and self._can_also_spare(stuck_on):
            self.benched |= stuck_on
        self.is_resting = now_s < self._struck_s + self._rest_s or (
            self._is_stalled and now_s < self._last_stall[0] + STALLED_REST_S
        )

    @property
    def is_on_probation(self) -> bool:
        """Whether the job may have only one worker at a time."""
        may_kill_workers = self.are_workers_silent or (self._losses > 0 and self._has_lost_all)
        has_mishaps = self.strikes + self._losses >= MISHAPS_FOR_PROBATION
        return may_kill_workers or has_mishaps or self._is_stalled

    def is_suspect(self, kind: Kind, place: Place) -> bool:
        return self._setbacks.is_suspect(kind, place)

    def note_ending(
        self, kind: Kind, place: Place, setback: Failed | None, began_s: float, now_s: float
    ) -> None:
        """Notes that a task has come to nothing, or with no `setback` that it has not."""
        if setback is None:
            self._setbacks.note_success(kind, place)
            self._stalls.clear()
            for hung in [it for it, (its_kind, _) in self._hangs.items() if its_kind == kind]:
                self._census.health.blame_for_a_hang(hung, self._hangs.pop(hung)[1])
            self._census.health.note_success(place)
            return
        self._setbacks.note_setback(kind, place, now_s)
        # Tasks that were under way together probably failed for one cause, so they count once.
        if setback.blame == "worker" and began_s >= self._last_stall[0]:
            self._stalls = [*self._stalls[-2 * STALLS_TO_REST :], place]
            self._last_stall = now_s, setback.reason

    def note_answer(self) -> None:
        """Notes that a worker has carried a task out, which ends a row of strikes or losses."""
        self.strikes = self._losses = 0
        self.struck_on.clear()

    def note_file(self, maker: Place, *, is_sound: bool) -> None:
        if is_sound:
            self._setbacks.note_success("file", maker)
            self.note_headway()
        else:
            self._setbacks.note_setback("file", maker, self._now_s)

    def note_headway(self) -> None:
        self._blocked_since_s = math.inf

    def strike(self, place: Place, began_s: float, now_s: float) -> bool:
        """Counts a failed task against the job, and returns whether the job is at fault."""
        if not self._is_new_setback(began_s, now_s):
            return False
        self.strikes += 1
        self.struck_on.add(place.machine)
        may_be_the_machines = any(
            len(some) <= MOST_SICK_MACHINES
            and self._census.may_have_others_than(some | self._shunned())
            for some in (self.struck_on, {*map(voice_of, self.struck_on)})
        )
        return self.strikes >= STRIKES_TO_FAIL and not may_be_the_machines

    def note_hang(self, kind: Kind, place: Place, began_s: float, now_s: float) -> None:
        """Notes that a task has outlasted its deadline, and that its worker was told to stop.

        To try that worker again could cost as much time, so it is benched for just as long. Other
        jobs avoid it for so long only once such a task has succeeded elsewhere. Until then the job
        may be at fault, and must not take one worker after another from the farm.
        """
        hung_s = now_s - began_s
        self._hung_until_s[place.worker], self._needs_the_hung = now_s + hung_s, False
        self._hangs[place] = kind, hung_s
        self._census.health.doubt_for_a_hang(place)
        self.note_ending(kind, place, Failed("they hang", "worker"), now_s, now_s)

    def give_up_if_stuck(self, task: Task, place: Place, held_s: float, now_s: float) -> bool:
        """Whether this task should go to another machine. If so, its machine is benched."""
        is_stuck = self.stuck_tasks.is_stuck(task, place.machine, held_s, now_s)
        if self._needs_the_stuck or not (is_stuck and self._can_also_spare({place.machine})):
            return False
        self.stuck_tasks.note_stop(place.machine, held_s, now_s)
        self.benched |= {place.machine}
        return True

    def note_beaten(self, task: Task, place: Place, held_s: float, now_s: float) -> None:
        """Notes that a copy of this task was answered first. Its machine may then be avoided."""
        if self.stuck_tasks.is_far_slower_than_its_kind(task, held_s):
            self.stuck_tasks.note_stop(place.machine, held_s, now_s)

    def _can_also_spare(self, machines: set[str]) -> bool:
        return self._census.can_do_without(self.benched | self._shunned() | machines)

    def note_lost_worker(self, began_s: float, now_s: float) -> bool:
        """Counts a worker that vanished while it held a task of this job, begun at `began_s`.

        Returns False, and counts nothing, if the task was already under way at the job's last loss
        or failure, since both probably have one cause.
        """
        counts = self._is_new_setback(began_s, now_s)
        if counts:
            self._losses, self._has_lost_all = self._losses + 1, self.are_workers_silent
        return counts

    def forgive(self) -> None:
        """Counts one lost worker fewer, since one that was taken for dead has called again."""
        self._losses = max(self._losses - 1, 0)

    def note_blocked(self, is_blocked: bool) -> bool:
        """Notes whether the job stands still because no worker that is there may do its tasks.

        Returns True while the job's status should say so.
        """
        if is_blocked:
            self._blocked_since_s = min(self._blocked_since_s, self._now_s)
        elif self._blocked_since_s < math.inf and not self._setbacks.suspects():
            self.note_headway()
        return self._is_blocked

    def why_it_waits(self) -> str:
        if self._rest_s:
            return (
                f"{self._losses} workers in a row vanished while they ran it, so it is tried only "
                f"every {self._rest_s:.0f} s (cancel it, if it is what brings them down)"
            )
        if self._is_stalled:
            return f"{HELD_UP}: workers cannot carry out its tasks ({self._last_stall[1]})"
        if self._is_blocked:
            suspects = ", ".join(sorted(self._setbacks.suspects())[:4])
            sick = f", and its tasks keep coming to nothing on {suspects}" if suspects else ""
            return f"{HELD_UP}: it needs a worker on another machine than those that it has{sick}"
        return f"{WAITS_FOR} {self.awaited}" if self.awaited else ""

    @property
    def _is_blocked(self) -> bool:
        return self._now_s - self._blocked_since_s > BLOCKED_QUIETLY_S

    @property
    def _is_stalled(self) -> bool:
        if len(self._stalls) < STALLS_TO_REST:
            return False
        machines = {place.machine for place in self._stalls}
        return len(machines) > 1 or not self._census.has_others_than(machines)

    @property
    def _rest_s(self) -> float:
        first_s, longest_s = REST_S
        doublings = self._losses - LOSSES_TO_REST
        return min(first_s * 2.0 ** min(doublings, 20), longest_s) if doublings >= 0 else 0.0

    def _is_new_setback(self, began_s: float, now_s: float) -> bool:
        """Whether a failed or lost task counts against the job, and if so notes the time.

        It does not count if it began before the last one that did. So a rack's failure, which loses
        many tasks at once, counts once.
        """
        if began_s < self._struck_s:
            return False
        self._struck_s = now_s
        return True
