"""A real worker's performer, whose children make no runs but answer as a script says."""

import asyncio
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import msgspec
import pytest

from tests.farm.storage.access.memory import MemoryStorage
from tests.farm.worker.test_performer import _performer, _permit
from winnow.farm.messages import Failed, Fuzz, Outcome, Task
from winnow.farm.model.jobs import Campaign, CampaignPlan
from winnow.farm.storage.access.interface import Blobs
from winnow.farm.worker.child_handle import ChildHandle
from winnow.farm.worker.child_requests import ChildAnswer, Greet, Load, RunAttempt
from winnow.night.counts import ShiftCounts
from winnow.replay.attempt import Attempt
from winnow.trace.outcome import CLEAN, Reason, RunOutcome, Trouble
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology_file import load_topology

NEW, OLD = Target("new", ("true",)), Target("old", ("true",))
KINDS: dict[str, dict[str, Any]] = {
    "campaign": {},
    "counted night": {"book": "0" * 64, "seconds": 600},
    "timed night": {"book": "0" * 64, "seconds": 600, "is_one_run": False},
}
ENDINGS = {
    "clean": CLEAN,
    "exits": RunOutcome(Reason.FAILED_START, "it exited", is_at_start=True),
    "deaf": RunOutcome(Reason.DISCONNECTED, "it kept no switch", is_at_start=True),
    "hangs": RunOutcome(Reason.HANG, "it hung"),
    "stalls": RunOutcome(Reason.HANG, "it hung", trouble=Trouble(Reason.FROZEN, "a pause")),
    "greedy": RunOutcome(Reason.OVER_LIMIT, "it took more than `memory_bytes`"),
    "starves": RunOutcome(Reason.OVERLOADED, "the machine is overloaded"),
}


def script_runs(monkeypatch: pytest.MonkeyPatch, script: str) -> list[str]:
    """Each step, such as "new:hangs", says whose run must come next, and how it ends. At "stopped",
    the task is cancelled. Returns the list of the steps that are left.
    """
    steps = script.split()

    async def ask(_self: ChildHandle, request: Any, _limit_s: float) -> ChildAnswer:
        if isinstance(request, Greet | Load):
            return ChildAnswer()
        name, ending = steps.pop(0).split(":")
        assert name == (request.plan.target.name if hasattr(request, "plan") else "new")
        if ending == "stopped":
            raise asyncio.CancelledError
        if isinstance(request, RunAttempt):
            cause = ENDINGS[ending].reason
            return ChildAnswer(attempt=Attempt("inconclusive", "", has_run=False, cause=cause))
        is_timed = not getattr(request, "is_one_run", hasattr(request, "plan"))
        return ChildAnswer(
            outcome=ENDINGS[ending],
            events=100,
            trace=ending.encode(),
            lesson=ShiftCounts(),
            has_more_runs=is_timed and bool(steps),
        )

    monkeypatch.setattr(ChildHandle, "ask", ask)
    return steps


def fuzz_each(
    targets: Sequence[Target],
    folder: Path,
    earlier: Target | None = None,
    blobs: Blobs | None = None,
    **settings: Any,
) -> list[Outcome]:
    """One worker gets a job for each of these targets, one after the other."""
    blobs = blobs or MemoryStorage().blobs

    async def plan_of(target: Target) -> str:
        return await blobs.put(
            msgspec.msgpack.encode(CampaignPlan(target, load_topology("ring:4")))
        )

    async def work() -> list[Outcome]:
        performer, outcomes = _performer(blobs, folder), list[Outcome]()
        control = await plan_of(earlier) if earlier else None
        try:
            for job, target in enumerate(targets):
                fuzzing = Fuzz(Campaign(await plan_of(target), 1, 100), control=control, **settings)
                try:
                    outcomes.append(
                        await performer.perform(Task("task", str(job), fuzzing, 120), _permit)
                    )
                except OSError as error:
                    outcomes.append(Failed(str(error), "worker"))
        finally:
            await performer.close()
        return outcomes

    return asyncio.run(work())
