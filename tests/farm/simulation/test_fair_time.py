"""What the scheduler promises, under random mixes of teams, kinds, costs and floods.

1. A team that can use more workers has its share of their time, to within a few tasks.
2. So has each job that stays open, whatever its tasks cost and however many others come and go.
3. Pre-emption never keeps a task from ending.
"""

import asyncio
import random
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial

import pytest
from msgspec.structs import replace

from bench.farm.fairness import time_within
from bench.farm.standin import (
    TARGET,
    TOPOLOGY,
    Planted,
    StandinPerformer,
    plan_for_ever,
    standin_trace,
)
from tests.farm.simulation.world import World
from tests.minimize.planted import Bug
from winnow.farm.bugs.records import ReplayRequest
from winnow.farm.messages import Fuzz, Outcome, Task
from winnow.farm.model.jobs import CampaignPlan
from winnow.farm.model.teams import Commission
from winnow.farm.worker.node import Permit
from winnow.minimize.search import Search, SearchPlan
from winnow.trace.outcome import CLEAN, OutcomeTally

ENDLESS, SEEMS_DEAR, SHORT = Bug(4, ()), Bug(5, ()), Bug(3, (frozenset([2]),))
# The searches that never end, by their inputs, and what they first take a replay to cost.
GUESSED_COST_S = {SEEMS_DEAR.inputs: 120.0, ENDLESS.inputs: 1.0}
WARM_UP_S, SPAN_S = 30, 400


@dataclass
class Farm:
    """A simulated farm, with the times at which each job's tasks ran."""

    world: World
    spans: dict[str, list[list[float]]] = field(default_factory=lambda: defaultdict(list))
    runs_begun: Counter[str] = field(default_factory=Counter)

    def worker_s(self, jobs: list[str], last_s: float) -> float:
        spans = [(began_s, ended_s) for job in jobs for began_s, ended_s in self.spans[job]]
        return time_within(spans, self.world.now_s - last_s, self.world.now_s)

    def of_team(self, team: str) -> list[str]:
        return [job for job in self.spans if self.world.job(job).team == team]

    async def submit(
        self, commission: Commission, bug: Bug, replay_s: float, look: str = ""
    ) -> str:
        name = f"{self.world.chance.getrandbits(64):x}"
        trace = standin_trace(Planted(bug, replay_s), look or name, name)
        receipt = await self.world.ask(
            lambda it: it.frontend.submit(trace, name, True, "test", commission=commission)
        )
        return str(receipt.job)

    async def replay_once(self, commission: Commission, replay_s: float) -> str:
        name = f"{self.world.chance.getrandbits(64):x}"
        trace = standin_trace(Planted(SHORT, replay_s), name, name)
        saved = await self.world.ask(
            lambda it: it.frontend.submit(trace, name, False, "test", commission=commission)
        )
        request = ReplayRequest(saved.trace, times=1)
        job = await self.world.ask(
            lambda it: it.frontend.start_replays(request, name[::-1], "test", commission=commission)
        )
        return job.job

    async def fuzz(self, commission: Commission, seconds: int) -> str:
        name = f"{self.world.chance.getrandbits(64):x}"
        plan = CampaignPlan(replace(TARGET, name=name), TOPOLOGY)
        (job,) = await self.world.ask(
            lambda it: it.frontend.start_campaign(plan, range(1), seconds, name, "test", commission)
        )
        return job

    async def keep_open(self, count: int, start: Callable[[], Awaitable[str]]) -> None:
        """Replaces each job that ends, until it is cancelled."""
        jobs: list[str] = []
        while True:
            jobs = [job for job in jobs if self.world.job(job).is_open]
            jobs += [await start() for _ in range(count - len(jobs))]
            await asyncio.sleep(2)

    async def every(self, seconds: float, start: Callable[[], Awaitable[str]]) -> None:
        while True:
            await asyncio.sleep(seconds)
            await start()


@pytest.fixture
def farm(monkeypatch: pytest.MonkeyPatch, seed: int) -> Farm:
    farm, real_plan, usual = Farm(World(seed)), Search.plan, StandinPerformer.perform
    farm.world.trusts_one_machine = True

    def plan(search: Search, slots: int) -> SearchPlan:
        if (cost_s := GUESSED_COST_S.get(len(search.outline.inputs))) is None:
            return real_plan(search, slots)
        asks = plan_for_ever(search, slots).start
        return SearchPlan(start=[replace(ask, cost_s=cost_s) for ask in asks])

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        farm.spans[task.job].append(span := [farm.world.now_s, float("inf")])
        try:
            if isinstance(task.work, Fuzz):
                farm.runs_begun[task.job] += 1
                await asyncio.sleep(task.work.campaign.events)
            return await usual(self, task, permit)
        finally:
            span[1] = farm.world.now_s

    farm.world.campaign_s = 0
    monkeypatch.setattr(Search, "plan", plan)
    monkeypatch.setattr(StandinPerformer, "perform", perform)
    return farm


def _flood(farm: Farm, team: str, chance: random.Random, cost_s: float) -> Awaitable[None]:
    """Many jobs of one kind, each of which is followed by another."""
    normal, urgent = Commission(team), Commission(team, "urgent")
    start = chance.choice(
        [
            partial(farm.submit, normal, SHORT, cost_s),
            partial(farm.submit, normal, SHORT, cost_s, "look-alikes"),
            partial(farm.submit, urgent, SHORT, cost_s),
            partial(farm.replay_once, normal, cost_s),
            partial(farm.fuzz, normal, round(cost_s)),
        ]
    )
    return farm.keep_open(chance.choice((2, 8, 20)), start)


@pytest.mark.parametrize("seed", range(6))
def test_every_team_and_every_job_of_a_random_mix_has_its_share_of_the_time(
    farm: Farm, seed: int
) -> None:
    world, chance = farm.world, random.Random(seed)
    workers, longest_s = chance.randint(3, 6), chance.choice((4, 12, 30))
    weights = {team: chance.choice((1.0, 1.0, 2.0)) for team in "abc"[: chance.randint(2, 3)]}

    async def story() -> None:
        await world.start(chance.choice((1, 2)), workers)
        for node in world.coordinators:
            assert node.coordinator
            node.coordinator.team_weights.update(weights)
        lasting, runs, floods = [], {}, []
        for team in weights:
            bug, cost_s = chance.choice([ENDLESS, SEEMS_DEAR]), chance.uniform(1, longest_s)
            lasting.append(await farm.submit(Commission(team), bug, cost_s))
            run_s = chance.randint(1, longest_s)
            runs[await farm.fuzz(Commission(team), run_s)] = run_s
            flood = _flood(farm, team, chance, chance.uniform(1, longest_s))
            floods.append(asyncio.ensure_future(flood))
        await asyncio.sleep(WARM_UP_S)
        due_s = Counter[str]()
        for _ in range(SPAN_S):
            await asyncio.sleep(1)
            assert world.coordinators[0].coordinator
            for claim in world.coordinators[0].coordinator.dispatcher.scheduler.claims:
                due_s[claim.key] += claim.share  # type: ignore[assignment]
        for flood in floods:
            flood.cancel()
        for team, weight in weights.items():
            share_s = SPAN_S * workers * weight / sum(weights.values())
            assert farm.worker_s(farm.of_team(team), SPAN_S) >= 0.8 * share_s - longest_s, team
        for job in lasting:
            assert farm.worker_s([job], SPAN_S) >= max(0.8 * due_s[job] - 2 * longest_s, 1)
        # A run with a tiny share may not have ended yet, but its tries add up to a bounded time.
        for job, run_s in runs.items():
            assert 0 < farm.worker_s([job], world.now_s) <= 3 * run_s + 5

    world.run(story())


@pytest.mark.parametrize("seed", [1])
def test_a_search_whose_replays_seem_dear_gets_its_turns_among_many_cheap_ones(farm: Farm) -> None:
    async def story() -> None:
        await farm.world.start(coordinators=1, workers=3)
        cheap = [await farm.submit(Commission(), ENDLESS, 0.5, "look") for _ in range(40)]
        await asyncio.sleep(20)
        dear = await farm.submit(Commission(), SEEMS_DEAR, 0.5, "look")
        await asyncio.sleep(90)
        assert farm.worker_s([dear], 70) >= 0.5 * farm.worker_s(cheap, 70) / len(cheap)

    farm.world.run(story())


@pytest.mark.parametrize("seed", [1, 2])
def test_new_kinds_of_failure_stop_replays_and_not_the_only_campaign(farm: Farm) -> None:
    async def story() -> None:
        await farm.world.start(coordinators=2, workers=4)
        flood = asyncio.create_task(farm.keep_open(5, partial(farm.submit, Commission(), SHORT, 1)))
        await asyncio.sleep(10)
        job = await farm.fuzz(Commission(), 60)
        await farm.world.until(lambda: farm.world.job(job).state == "done", within_s=150)
        flood.cancel()
        assert farm.runs_begun[job] == 1

    farm.world.run(story())


@pytest.mark.parametrize("seed", [1])
@pytest.mark.parametrize("kind", ["a run", "a replay"])
def test_a_long_task_ends_though_urgent_jobs_keep_coming(farm: Farm, kind: str) -> None:
    async def story() -> None:
        await farm.world.start(coordinators=1, workers=2)
        job = await (farm.fuzz if kind == "a run" else farm.replay_once)(Commission(), 60)
        urgent = partial(farm.submit, Commission(priority="urgent"), SHORT, 0.5)
        stream = asyncio.create_task(farm.every(15, urgent))
        await farm.world.until(lambda: farm.world.job(job).state == "done", within_s=400)
        stream.cancel()

    farm.world.run(story())


@pytest.mark.parametrize("seed", [1])
def test_jobs_of_replays_do_not_wait_for_searches_that_overfill_the_farm(farm: Farm) -> None:
    async def story() -> None:
        await farm.world.start(coordinators=1, workers=3)
        for number in range(75):
            await farm.submit(Commission(), ENDLESS, 1, f"look{number % 25}")
        await asyncio.sleep(30)
        jobs = [await farm.replay_once(Commission(), 1) for _ in range(12)]
        await farm.world.until(lambda: not any(farm.world.job(it).is_open for it in jobs), 20)

    farm.world.run(story())


@pytest.mark.parametrize("seed", [1])
def test_each_of_many_urgent_jobs_gets_more_than_a_normal_one(farm: Farm) -> None:
    async def story() -> None:
        await farm.world.start(coordinators=1, workers=3)
        urgent = [await farm.submit(Commission(priority="urgent"), ENDLESS, 1) for _ in range(7)]
        normal = await farm.submit(Commission(), ENDLESS, 1)
        await asyncio.sleep(130)
        assert min(farm.worker_s([job], 100) for job in urgent) > farm.worker_s([normal], 100)

    farm.world.run(story())


@pytest.mark.parametrize("seed", [1])
def test_an_urgent_campaign_starts_within_2_s_beside_urgent_searches_and_a_normal_campaign(
    farm: Farm,
) -> None:
    async def story() -> None:
        await farm.world.start(coordinators=2, workers=4)
        await farm.fuzz(Commission(), 10_000)
        for _ in range(4):
            await farm.submit(Commission(priority="urgent"), ENDLESS, 20)
        await asyncio.sleep(30)
        job = await farm.fuzz(Commission(priority="urgent"), 20)
        await farm.world.until(lambda: farm.runs_begun[job], within_s=2)
        await farm.world.until(lambda: farm.world.job(job).state == "done", within_s=120)

    farm.world.run(story())


@pytest.mark.parametrize("seed", [1])
def test_a_late_plan_gets_a_run_before_more_plans_than_workers_have_made_all_theirs(
    farm: Farm,
) -> None:
    async def start(number: int) -> list[str]:
        plan = CampaignPlan(replace(TARGET, name=f"build{number}"), TOPOLOGY)
        return await farm.world.ask(
            lambda it: it.frontend.start_campaign(plan, range(20), 5, f"{number}", "test")
        )

    async def story() -> None:
        await farm.world.start(coordinators=1, workers=2)
        *_, late = [await start(number) for number in range(8)]
        await farm.world.until(lambda: farm.runs_begun[late[0]], within_s=60)

    farm.world.run(story())


@pytest.mark.parametrize("seed", [1])
def test_a_task_of_many_runs_is_shielded_only_until_it_has_made_up_the_one_that_was_stopped(
    farm: Farm, monkeypatch: pytest.MonkeyPatch
) -> None:
    world, usual, tries = farm.world, StandinPerformer.perform, list[Task]()

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if isinstance(task.work, Fuzz):
            tries.append(task)
            for runs in range(1, 10_000):
                await asyncio.sleep(2 if tries[1:] else 1000)
                self.runs_so_far = OutcomeTally.of([CLEAN] * runs)
        return await usual(self, task, permit)

    async def story() -> None:
        await world.start(coordinators=1, workers=1)
        await farm.fuzz(Commission(), 1)
        for _ in range(2):
            await asyncio.sleep(30)
            job = await farm.submit(Commission(priority="urgent"), SHORT, 0.5)
            await world.until(partial(farm.spans.get, job), within_s=2)
            await world.ask(lambda it: it.frontend.cancel(job, "test"))  # noqa: B023

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())
