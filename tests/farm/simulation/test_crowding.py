"""A farm with far more workers than cores."""

import asyncio
from collections.abc import Callable

import pytest
from msgspec.structs import replace

from bench.farm.standin import Planted, StandinPerformer, standin_trace
from tests.farm.simulation.world import World
from tests.minimize.planted import Bug
from winnow.farm.frontend.api.reading import view_of
from winnow.farm.messages import Outcome, Replay, Replayed
from winnow.farm.worker.node import Permit
from winnow.replay.attempt import Attempt

CAUSE = frozenset([4, 30, 77])


def starve(monkeypatch: pytest.MonkeyPatch, is_crowded: Callable[[int], bool]) -> list[Attempt]:
    """By how many replays are running as one begins or ends. Gives the attempts as they come."""
    replay_alone = StandinPerformer._replay
    running: set[StandinPerformer] = set()
    attempts: list[Attempt] = []

    async def among_others(
        self: StandinPerformer, job: str, replay: Replay, permit: Permit
    ) -> Outcome:
        running.add(self)
        try:
            was_crowded = is_crowded(len(running))
            outcome = await replay_alone(self, job, replay, permit)
            was_crowded |= is_crowded(len(running))
        finally:
            running.discard(self)
        assert isinstance(outcome, Replayed)
        attempt = replace(outcome.attempt, was_starved=was_crowded)
        if was_crowded and attempt.outcome == "missed":
            attempt = replace(attempt, outcome="inconclusive", reason="the machine is overloaded")
        attempts.append(attempt)
        return replace(outcome, attempt=attempt)

    monkeypatch.setattr(StandinPerformer, "_replay", among_others)
    return attempts


async def submit(world: World, name: str) -> str:
    planted = Planted(Bug(100, (CAUSE,)), replay_s=3.0)
    return await world.submit(standin_trace(planted, name, name), name)


@pytest.mark.parametrize("workers", [6, 20])
def test_workers_give_way_until_most_replays_count_and_every_job_is_done(
    workers: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    world = World(seed=1)
    attempts = starve(monkeypatch, lambda running: running > 3)

    async def story() -> None:
        await world.start(coordinators=3, workers=workers)
        jobs = [await submit(world, f"look{number}") for number in range(4)]
        await world.until(lambda: not any(world.job(job).is_open for job in jobs), within_s=3000)
        ends = [(world.job(job).state, world.job(job).inputs) for job in jobs]
        assert ends == [("done", len(CAUSE))] * len(jobs)

    world.run(story())
    assert sum(attempt.was_starved for attempt in attempts) < len(attempts) / 2


def test_a_job_outlasts_an_hour_of_overload_and_is_certified_only_after_it(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world = World(seed=1)
    starve(monkeypatch, lambda _: world.now_s < 3600)

    async def story() -> None:
        await world.start(coordinators=1, workers=4)
        job = await submit(world, "look")
        await asyncio.sleep(3590 - world.now_s)
        assert (world.job(job).state, world.job(job).result) == ("running", None)
        assert "the machine is overloaded" in world.job(job).reason
        await world.until(lambda: not world.job(job).is_open, within_s=600)
        assert (world.job(job).state, world.job(job).inputs) == ("done", len(CAUSE))

    world.run(story())


def test_workers_that_rest_are_shown_as_resting_and_not_as_gone(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world = World(seed=1)
    starve(monkeypatch, lambda _: True)

    async def story() -> None:
        await world.start(coordinators=3, workers=4)
        await submit(world, "look")
        await asyncio.sleep(300)
        coordinator = world.coordinators[0].coordinator
        assert coordinator is not None
        await world.until(lambda: view_of(coordinator).resting_workers == 4, within_s=600)
        view = view_of(coordinator)
        assert (view.workers, view.idle_workers) == (4, 4)

    world.run(story())
