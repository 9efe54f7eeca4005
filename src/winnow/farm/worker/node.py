"""A worker's side of its exchange with the coordinators. farm/messages.py has the rules."""

import asyncio
import logging
import math
import random
import time
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Protocol

import msgspec
from msgspec.structs import replace

from winnow.farm.config import JobLimits
from winnow.farm.messages import (
    MOST_UNJUDGED_JOBS,
    Activity,
    Assemble,
    Audit,
    Call,
    Failed,
    Fuzz,
    Fuzzed,
    Order,
    Outcome,
    Replay,
    Replayed,
    Survey,
    Task,
)
from winnow.farm.runtime.tasks import start_watched, stop
from winnow.farm.storage.access.interface import DamagedError, NoSuchBlobError, StoreError
from winnow.farm.worker.meter import Meter
from winnow.farm.worker.reach import Reach
from winnow.replay.attempt import Attempt
from winnow.trace.outcome import OutcomeTally

logger = logging.getLogger(__name__)

# How long a coordinator may be silent before a worker turns to another: if the worker has a task
# or helps with one, and if it is free.
ABANDON_S = 8.0
MOVE_ON_S = 2.5
REST_S = 0.5
LONGEST_REST_S = 8.0
# After a replay that was starved of CPU, a worker rests for a random time up to some limit. Each
# starved replay multiplies that limit by the first number, and each sound one by the second.
GIVING_WAY_GROWS_BY, GIVING_WAY_FADES_TO = 4.0, 0.8
LONGEST_GIVING_WAY_S = 120.0
# A worker cannot tell whether its outcome was taken, or came after it had been given up. So it
# tells of a run that may speak against the build until so many more calls have been answered.
_TIMES_TOLD = 120

_FIRST_ACTIVITY: dict[type, Activity] = {
    Survey: "survey",
    Replay: "load",
    Assemble: "assemble",
    Audit: "audit",
    Fuzz: "fuzz",
}

# Waits until the replay may start, and gives the time by which it must have, on the loop's clock.
Permit = Callable[[], Awaitable[float]]


class Performer(Protocol):
    @property
    def warm_job(self) -> str | None: ...

    @property
    def runs_so_far(self) -> OutcomeTally | None:
        """How the runs of the task under way have ended, if that is to fuzz."""

    @property
    def is_healthy(self) -> bool:
        """Whether a control run was fine on this worker, and none has failed since."""

    async def check_health(self) -> None:
        """Makes such a run."""

    async def perform(self, task: Task, permit: Permit) -> Outcome:
        """Carries out a task.

        If it is cancelled, it ends only once no replay of it can be running.
        """


@dataclass
class _HeldTask:
    task: Task
    taken_at: int  # the serial number of our call to which this task was the answer
    runner: asyncio.Task[None] | None = None
    outcome: Outcome | None = None
    permit_until_s: float = float("-inf")
    wants_permit: bool = False
    has_started: bool = False


class Worker:
    """Holds one task at a time, and starts and stops tasks as its coordinator's orders say.

    Its machine's agent sends its calls, and brings it those orders.
    """

    def __init__(self, session: str, chance: random.Random, wake_agent: asyncio.Event) -> None:
        self.session = session
        self.meter = Meter()
        self.limits: JobLimits | None = None  # that its sandbox sets for a job
        self.coordinator: str | None = None
        self.has_news = False  # its next call should not wait for the agent's heartbeat
        self.is_helping = False  # another worker's task has its core
        self.is_fit = True  # otherwise it drops its task and falls silent, so that others take over
        self._reach: Reach = "sound"
        self._chance = chance
        self._wake_agent = wake_agent
        self._answered_s = 0.0
        self._serial = 0
        self._referrals = 0
        self._held: _HeldTask | None = None
        self._begun: deque[str] = deque(maxlen=64)
        self._unjudged: deque[tuple[str, str]] = deque(maxlen=MOST_UNJUDGED_JOBS)
        self._times_told = 0
        self._failures = 0
        self._giving_way_s = 0.0
        self._rest_until_s = 0.0
        self._permit_came = asyncio.Event()

    @property
    def is_leaving(self) -> bool:
        return self._rest_until_s == math.inf

    @property
    def holds_a_task(self) -> bool:
        """A task that has ended is held until a coordinator has taken its outcome."""
        return self._held is not None

    @property
    def helpers(self) -> tuple[str, ...]:
        """The sessions of the workers whose cores its task uses."""
        return self._held.task.helpers if self._held else ()

    async def serve(self, performer: Performer) -> None:
        """Has the performer carry out its tasks. If this is cancelled, it stops its task first."""
        self._performer = performer
        recovering = start_watched(self._keep_healthy())
        try:
            await asyncio.wait([recovering])
        finally:
            self._rest_until_s = math.inf
            await stop(recovering)
            if self._held is not None and self._held.runner is not None:
                self._held.runner.cancel()
                await asyncio.wait([self._held.runner])

    async def _keep_healthy(self) -> None:
        """A worker rests until a control run is fine, when it joins and whenever one has failed.
        A task would have to wait out its controller's whole `startup` to learn as much.
        """
        while True:
            if not self._performer.is_healthy and (self._held is None or self._held.outcome):
                await self._performer.check_health()
                self._report_soon()
            await asyncio.sleep(LONGEST_REST_S)

    def note_reach(self, reach: Reach) -> None:
        """A worker takes no task while the blobs may be out of reach, and drops its own once they
        clearly are.
        """
        if reach != self._reach:
            self._report_soon()
        self._reach = reach
        if reach == "lost" and self._held is not None and self._held.outcome is None:
            self._let_go()

    def next_call(self, choose_coordinator: Callable[[], str | None]) -> Call | None:
        """The call to send to `coordinator` now. A worker that gets no answers turns to another."""
        self.has_news = False
        patience_s = ABANDON_S if self._held or self.is_helping else MOVE_ON_S
        is_unanswered = self.coordinator is None or _now_s() - self._answered_s >= patience_s
        if is_unanswered or not self.is_fit:
            self._let_go()
        if is_unanswered and self._held is None:
            self.coordinator, self._answered_s = choose_coordinator(), _now_s()
        if self.coordinator is None or not self.is_fit:
            return None
        self._serial += 1
        held, now_s, is_healthy = self._held, _now_s(), self._performer.is_healthy
        return Call(
            worker=self.session,
            serial=self._serial,
            clock_s=now_s + _suspended_s(),
            task=held.task.id if held else None,
            outcome=held.outcome if held else None,
            wants_permit=held is not None and held.wants_permit,
            has_started=held is not None and held.has_started,
            warm_job=self._performer.warm_job,
            referrals=self._referrals,
            failures=max(self._failures, int(not is_healthy)),
            resting=now_s < self._rest_until_s or self._reach != "sound" or not is_healthy,
            is_cut_off=self._reach != "sound",
            spent_s=self.meter.tell(),
            runs=self._performer.runs_so_far,
            limits=self.limits,
            unjudged=dict(self._unjudged),
        )

    def obey(self, order: Order) -> None:
        if order.session != self.coordinator:
            return
        self._answered_s, self._times_told = _now_s(), self._times_told + 1
        if self._times_told > _TIMES_TOLD:
            self._unjudged.clear()
        held = self._held
        if order.is_needed and not self.is_leaving:
            self._rest_until_s = 0.0
            self._report_soon()
        if held is not None and order.task_id != held.task.id and order.answers >= held.taken_at:
            self._let_go()
        if self._held is None and order.answers == self._serial and not self.is_leaving:
            if order.task is not None:
                self._take(order.task)
            elif order.refer_to is not None:
                self.coordinator = order.refer_to
                self._referrals += 1
                self._report_soon()
            else:
                self._referrals = 0
        held = self._held
        if held is not None and order.task_id == held.task.id and order.permit_until_s is not None:
            held.permit_until_s = max(held.permit_until_s, order.permit_until_s)
            self._permit_came.set()

    def _report_soon(self) -> None:
        self.has_news = True
        self._wake_agent.set()

    def _take(self, task: Task) -> None:
        self._referrals = 0
        held = self._held = _HeldTask(task, self._serial)
        if task.id in self._begun:
            held.outcome = Failed("its worker had already given it up", "worker")
            self._report_soon()
            return
        self._begun.append(task.id)
        held.runner = asyncio.create_task(self._run(held))
        held.runner.add_done_callback(lambda _: self._after(held))

    def _let_go(self) -> None:
        held = self._held
        if held is None:
            return
        if held.outcome is not None:
            self._held = None
        elif held.runner is not None and not held.runner.cancelling():
            held.runner.cancel()

    async def _run(self, held: _HeldTask) -> None:
        self.meter.switch_to(_FIRST_ACTIVITY[type(held.task.work)])
        try:
            outcome = await self._performer.perform(held.task, lambda: self._permit(held))
            if not isinstance(outcome, Failed):
                msgspec.msgpack.encode(outcome)  # if it cannot be sent, only its task fails
        except (DamagedError, NoSuchBlobError) as error:
            # Any other worker would have failed in the same way, so this one need not rest.
            logger.warning("task %s must wait: %s", held.task.id, error)
            held.outcome = Failed(str(error), "blob")
            return
        except (StoreError, OSError) as error:
            outcome = Failed(f"worker {self.session}: {error}", "worker")
        except Exception as error:
            logger.exception("task %s", held.task.id)
            outcome = Failed(f"worker {self.session}: {error!r}", "task")
        finally:
            timing = self.meter.end_task()
        if not isinstance(outcome, Failed | Fuzzed):
            outcome = replace(outcome, timing=timing)
        if isinstance(outcome, Failed):
            logger.warning("task %s failed: %s", held.task.id, outcome.reason)
        # A worker rests after a failed task. A broken one fails fast, and would otherwise get more
        # tasks than any other.
        self._failures = self._failures + 1 if isinstance(outcome, Failed) else 0
        rest_s = min(REST_S * self._failures**2, LONGEST_REST_S)
        if isinstance(outcome, Fuzzed) and outcome.unjudged:
            self._unjudged.append((held.task.job, outcome.unjudged))
            self._times_told = 0
        if isinstance(outcome, Replayed):
            rest_s = self._give_way(outcome.attempt)
        self._rest_until_s = max(self._rest_until_s, _now_s() + rest_s)
        held.outcome = outcome

    def _give_way(self, attempt: Attempt) -> float:
        """How long to rest after this replay, so that other workers on the machine get its cores.

        Workers that share a machine are starved of CPU together. Their rests are random, so that a
        few come back first, find enough CPU, and carry on, while the others rest for ever longer.
        """
        if not attempt.was_starved:
            self._giving_way_s *= GIVING_WAY_FADES_TO
            return 0.0
        grown_s = GIVING_WAY_GROWS_BY * max(self._giving_way_s, attempt.seconds)
        self._giving_way_s = min(grown_s, LONGEST_GIVING_WAY_S)
        rest_s = self._chance.uniform(0, self._giving_way_s)
        logger.warning("a replay was starved of CPU; resting for %.0f s", rest_s)
        return rest_s

    def _after(self, held: _HeldTask) -> None:
        if self._held is held:
            if held.outcome is None:
                self._held = None
            self._report_soon()

    async def _permit(self, held: _HeldTask) -> float:
        """Waits for the coordinator's permission to start the replay, and returns when that
        expires.
        """
        self.meter.switch_to("permit")
        # A permit with under a quarter of a second left could expire before the child starts the
        # replay.
        while _now_s() + _suspended_s() > held.permit_until_s - 0.25:
            held.wants_permit = True
            # the first permit comes without being asked for
            if held.permit_until_s > float("-inf"):
                self._report_soon()
            self._permit_came.clear()
            await self._permit_came.wait()
        held.wants_permit, held.has_started = False, True
        self.meter.switch_to("replay")
        return held.permit_until_s - _suspended_s()


def _suspended_s() -> int:
    """How long the machine has slept. Its permits run out meanwhile, though its clock stands."""
    monotonic_s = time.clock_gettime(time.CLOCK_MONOTONIC)
    return int(time.clock_gettime(time.CLOCK_BOOTTIME) - monotonic_s)


def _now_s() -> float:
    return asyncio.get_running_loop().time()
