"""One lying worker, and the verdicts that are not results: replays, duplicates and clean runs."""

import time
from collections import Counter
from typing import Literal

import msgspec
import pytest

from bench.farm.standin import TARGET, TOPOLOGY, Planted, StandinPerformer, standin_trace
from tests.farm.simulation.clock import current_machine
from tests.farm.simulation.flood import Kind, planted_as
from tests.farm.simulation.schedule import check_answer
from tests.farm.simulation.test_night import _shifts
from tests.farm.simulation.world import World
from tests.minimize.planted import RECORDED, Bug
from winnow.farm.bugs.records import ReplayRequest
from winnow.farm.intake.shapes import NightRequest
from winnow.farm.messages import Audit, Audited, Fuzz, Fuzzed, Outcome, Replay, Replayed, Task
from winnow.farm.model.jobs import CampaignPlan, Job
from winnow.farm.worker.node import Permit
from winnow.replay.attempt import Attempt

Said = Literal["reproduced", "missed"]


def _lie(
    world: World, monkeypatch: pytest.MonkeyPatch, said: Said, has_good_logs: bool = False
) -> None:
    """The first worker answers at once: replays so, fuzzing as clean, and checks as passed."""
    honest = StandinPerformer.perform

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        work = task.work
        if current_machine() is not world.workers[0].machine:
            return await honest(self, task, permit)
        if isinstance(work, Replay):
            await permit()
            violation = RECORDED if said == "reproduced" else None
            attempt = Attempt(said, work.subsequence.identity(), task.id, violation=violation)
            log = msgspec.json.encode(attempt) if has_good_logs else b"of something else"
            return Replayed(attempt, await self._blobs.put(log))
        if isinstance(work, Fuzz):
            return Fuzzed(work.campaign.events, log=await self._blobs.put(b"of something else"))
        return Audited() if isinstance(work, Audit) else await honest(self, task, permit)

    monkeypatch.setattr(StandinPerformer, "perform", perform)


def _replay_ten_times(world: World, cause: frozenset[int]) -> Counter[str]:
    outcomes: Counter[str] = Counter()
    trace = standin_trace(Planted(Bug(5, (cause,)), replay_s=4.0), "loop", "run")

    async def story() -> None:
        await world.start(coordinators=3, workers=4)
        receipt = await world.ask(lambda each: each.frontend.submit(trace, "trace", False, "test"))
        request = ReplayRequest(receipt.trace, times=10)
        job = await world.ask(lambda each: each.frontend.start_replays(request, "key", "test"))
        await world.until(lambda: not world.job(job.job).is_open, within_s=120)
        attempts = await world.ask(lambda each: each.frontend.attempts(job))
        outcomes.update(each.outcome for each in attempts)

    world.run(story())
    return outcomes


@pytest.mark.parametrize("seed", range(3))
def test_a_liar_cannot_bring_a_fixed_bug_back(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    world = World(seed)
    _lie(world, monkeypatch, "reproduced")
    assert _replay_ten_times(world, cause=frozenset([1])) == {"missed": 10}


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("has_good_logs", "least_hits"), [(False, 10), (True, 6)])
def test_a_liar_cannot_make_a_bug_look_fixed(
    has_good_logs: bool, least_hits: int, seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    world = World(seed)
    _lie(world, monkeypatch, "missed", has_good_logs)
    assert _replay_ten_times(world, cause=frozenset())["reproduced"] >= least_hits


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("said", ["reproduced", "missed"])
def test_a_liar_makes_no_new_bug_a_duplicate(
    said: Said, seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    world = World(seed)

    async def find(kind: Kind) -> tuple[str, Planted]:
        planted = planted_as(kind, world.chance, replay_s=1.0, load_s=0.5)
        key = f"{world.chance.getrandbits(64):x}"
        trace = standin_trace(planted, "flood", key)
        receipt = await world.ask(
            lambda each: each.frontend.submit(trace, key, True, "test", may_be_duplicate=True)
        )
        assert receipt.job is not None
        return receipt.job, planted

    async def story() -> None:
        await world.start(coordinators=3, workers=4)
        known, _ = await find(Kind())
        await world.until(lambda: not world.job(known).is_open, within_s=300)
        _lie(world, monkeypatch, said)
        # It looks the same, but lacks a circumstance that the known bug needs.
        novel = [await find(Kind((), inputs=2)) for _ in range(6)]
        await world.until(lambda: not any(world.job(job).is_open for job, _ in novel), 2000)
        for job, planted in novel:
            assert world.job(job).duplicate_of != known
            if world.job(job).state != "duplicate":
                check_answer(world, job, planted.bug.causes[0])

    world.run(story())


def _campaigns(world: World) -> list[Job]:
    ids = (log.removeprefix("job.") for log in world.contents.logs if log.startswith("job."))
    return [job for job in map(world.job, ids) if job.kind == "campaign"]


@pytest.mark.parametrize("seed", range(3))
def test_a_campaign_is_clean_only_once_it_has_been_run(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    world = World(seed)
    world.campaign_s = 30
    _lie(world, monkeypatch, "missed")

    async def story() -> None:
        await world.start(coordinators=3, workers=4)
        plan = CampaignPlan(TARGET, TOPOLOGY)
        await world.ask(
            lambda each: each.frontend.start_campaign(plan, range(9), 1000, "key", "me")
        )
        await world.until(lambda: not any(job.is_open for job in _campaigns(world)), 400)
        assert [job.state for job in _campaigns(world)] == ["done"] * 9
        assert all(job.worker_s >= 30 for job in _campaigns(world))

    world.run(story())


def test_a_shift_that_was_not_worked_is_not_counted_as_clean(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world = World(seed=1)
    monkeypatch.setattr(time, "time", lambda: world.now_s)
    _lie(world, monkeypatch, "missed")

    async def story() -> None:
        await world.start(coordinators=3, workers=4)
        request = NightRequest(TARGET, {"only": TOPOLOGY}, 300, seed=1)
        night = await world.ask(lambda each: each.nights.start(request, "key", "me", world.now_s))
        await world.until(lambda: not world.job(night.job).is_open, within_s=400)
        clean = [shift for shift in _shifts(world, night.job) if not shift.why_failed]
        assert sum(shift.judged_s for shift in clean) > 2 * 270
        assert all(shift.lesson is not None for shift in clean)  # which the liar never gives

    world.run(story())
