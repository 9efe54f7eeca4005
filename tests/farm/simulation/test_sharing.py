"""How teams, urgent jobs and fuzzing share machines of several workers, in simulated time."""

import asyncio
from collections import Counter
from typing import Any

import pytest
from msgspec.structs import replace

from bench.farm import fairness
from bench.farm.standin import TARGET, TOPOLOGY, Planted, plan_for_ever, standin_trace
from tests.farm.simulation.schedule import check_answer
from tests.farm.simulation.test_faulty_workers import CAUSE, _history
from tests.farm.simulation.test_leases import _note_tasks, _start
from tests.farm.simulation.world import World
from tests.farm.storage.access.memory import MemoryLedger
from tests.minimize.planted import Bug
from winnow.farm.dispatch.dispatcher import Dispatcher
from winnow.farm.frontend.api.reading import view_of
from winnow.farm.intake.shapes import NightRequest
from winnow.farm.messages import Fuzz
from winnow.farm.model.jobs import CampaignPlan
from winnow.farm.model.pools import voice_of
from winnow.farm.model.teams import Commission
from winnow.minimize.search import Search, SearchPlan

ENDLESS_INPUTS = 4


@pytest.fixture(autouse=True)
def _some_searches_never_end(monkeypatch: pytest.MonkeyPatch) -> None:
    real = Search.plan

    def plan(search: Search, slots: int) -> SearchPlan:
        is_endless = len(search.outline.inputs) == ENDLESS_INPUTS
        return (plan_for_ever if is_endless else real)(search, slots)

    monkeypatch.setattr(Search, "plan", plan)


async def _submit(world: World, bug: Bug, replay_s: float, commission: Commission) -> str:
    name = f"{world.chance.getrandbits(64):x}"
    trace = standin_trace(Planted(bug, replay_s), name, name)
    receipt = await world.ask(
        lambda each: each.frontend.submit(trace, name, True, "test", commission=commission)
    )
    return str(receipt.job)


async def _submit_endless(world: World, count: int, team: str, replay_s: float = 4) -> list[str]:
    bug = Bug(ENDLESS_INPUTS, ())
    return [await _submit(world, bug, replay_s, Commission(team)) for _ in range(count)]


async def _start_night(world: World, team: str) -> str:
    request = NightRequest(TARGET, {"large": TOPOLOGY}, 36_000, seed=1)
    now_unix_s = world.coordinators[0].coordinator.storage.ledger.unix_s()  # type: ignore[union-attr]
    arguments = request, team, "test", now_unix_s
    return (
        await world.ask(lambda each: each.nights.start(*arguments, commission=Commission(team)))
    ).job


def _workers_of(world: World, jobs: list[str], last_s: float) -> float:
    spans = [span for job, own in world.spans().items() if job in jobs for span in own]
    return fairness.time_within(spans, world.now_s - last_s, world.now_s) / last_s


def _running_by_team(world: World) -> Counter[str]:
    coordinator = world.coordinators[0].coordinator
    assert coordinator is not None
    running = Counter[str]()
    for share in view_of(coordinator).shares:
        running[share.team] += share.running
    return running


def test_teams_get_workers_by_their_weights_however_many_jobs_or_nights_they_have() -> None:
    world = World(seed=1)

    async def story() -> None:
        await _start(world, machines=12, cores=8)
        for node in world.coordinators:
            assert node.coordinator
            node.coordinator.team_weights["heavy"] = 2.0
        await _start_night(world, "fuzzing")
        await world.until(lambda: _running_by_team(world)["fuzzing"] == 96, within_s=10)
        many, few = (
            await _submit_endless(world, 20, "busy"),
            await _submit_endless(world, 2, "heavy"),
        )
        await asyncio.sleep(50)
        assert _workers_of(world, many, 35) == pytest.approx(24, rel=0.2)
        assert _workers_of(world, few, 35) == pytest.approx(48, rel=0.2)
        assert _running_by_team(world)["fuzzing"] == pytest.approx(24, rel=0.2)

    world.run(story())


def _times_of_an_urgent_search_s(seed: int, machines: int, cores: int, load: str) -> list[float]:
    world = World(seed)

    async def story() -> list[float]:
        await _start(world, machines, cores)
        if load == "searches":
            await _submit_endless(world, 8, "ours", replay_s=30)
        elif load == "a night":
            await _start_night(world, "ours")
        await asyncio.sleep(15)
        job = await _submit(world, Bug(20, (CAUSE,)), 1.5, Commission("ours", "urgent"))
        started_s = await world.until(lambda: any(it.job == job for it in world.sightings), 100)
        ended_s = started_s + await world.until(lambda: not world.job(job).is_open, 1000)
        check_answer(world, job, CAUSE)
        return [started_s, ended_s]

    return world.run(story())


@pytest.mark.parametrize(("machines", "cores"), [(24, 0), (4, 8), (24, 8)])
@pytest.mark.parametrize("load", ["searches", "a night"])
def test_an_urgent_job_starts_within_2_s_and_takes_half_as_long_again_as_alone_at_most(
    load: str, machines: int, cores: int
) -> None:
    _, alone_s = _times_of_an_urgent_search_s(1, machines, cores, "nothing")
    started_s, ended_s = _times_of_an_urgent_search_s(1, machines, cores, load)
    assert started_s <= 2 and ended_s <= 1.5 * alone_s


def test_urgent_jobs_take_nothing_from_another_team_and_starve_no_job_of_their_own() -> None:
    world = World(seed=1)

    async def story() -> None:
        await _start(world, machines=10, cores=6)
        theirs, ours = (
            await _submit_endless(world, 2, "theirs"),
            await _submit_endless(world, 1, "ours"),
        )
        for _ in range(3):
            await _submit(world, Bug(ENDLESS_INPUTS, ()), 4, Commission("ours", "urgent"))
        await asyncio.sleep(60)
        assert _workers_of(world, theirs, 45) == pytest.approx(30, rel=0.2)
        assert _workers_of(world, ours, 45) == pytest.approx(6, rel=0.2)

    world.run(story())


@pytest.mark.parametrize(("cores", "jobs", "replay_s"), [(0, 4, 20), (2, 8, 4)])
def test_more_urgent_jobs_than_workers_take_turns_and_starve_no_other_job(
    cores: int, jobs: int, replay_s: float
) -> None:
    world, bug = World(seed=1), Bug(ENDLESS_INPUTS, ())

    async def story() -> None:
        await world.start(coordinators=2, workers=3, cores=cores)
        (ordinary,) = await _submit_endless(world, 1, "ours", replay_s)
        urgent = [
            await _submit(world, bug, replay_s, Commission("ours", "urgent")) for _ in range(jobs)
        ]
        await asyncio.sleep(20 * replay_s)
        # Each urgent job is due 0.6 workers, which is time for twelve replays.
        spans = world.spans()
        for job in (ordinary, *urgent):
            whole = [span for span in spans[job] if span[1] - span[0] >= 0.8 * replay_s]
            assert len(whole) >= 8, spans[job]

    world.run(story())


@pytest.mark.parametrize("plans", [1, 30], ids=["on the same plan", "beside many plans"])
@pytest.mark.parametrize("commission", [Commission("blue"), Commission("red", "urgent")])
def test_an_urgent_campaign_or_another_teams_does_not_wait_for_all_earlier_runs(
    plans: int, commission: Commission
) -> None:
    world = World(seed=1)

    async def start(number: int, seeds: range, commission: Commission) -> list[str]:
        plan = CampaignPlan(replace(TARGET, name=f"build{number}"), TOPOLOGY)
        arguments = plan, seeds, 1000, f"{number} {seeds}", "ci", commission
        return await world.ask(lambda each: each.frontend.start_campaign(*arguments))

    async def story() -> None:
        world.campaign_s = 20
        await world.start(coordinators=1, workers=6)
        for number in range(plans):
            await start(number, range(150 // plans), Commission("red"))
        await asyncio.sleep(5)
        (job,) = await start(0, range(1000, 1001), commission)
        await world.until(lambda: world.job(job).state != "queued", within_s=10)

    world.run(story())


def test_a_search_keeps_its_workers_between_rounds_and_then_gives_them_back_to_the_night(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, tasks = World(seed=1), _note_tasks(monkeypatch)

    async def story() -> None:
        await _start(world, machines=24, cores=8)
        await _start_night(world, "ours")
        await world.until(lambda: _running_by_team(world)["ours"] == 192, within_s=10)
        await asyncio.sleep(1)
        tasks.clear()
        job = await _submit(world, Bug(20, (CAUSE,)), 1.0, Commission("ours"))
        await world.until(lambda: not world.job(job).is_open, within_s=100)
        await world.until(lambda: _running_by_team(world)["ours"] == 192, within_s=3)
        served = {row.worker for row in _history(world, job).attempts}
        assert sum(isinstance(task.work, Fuzz) for task in tasks) <= 2 * len(served)

    world.run(story())


def test_on_a_large_farm_workers_seldom_change_coordinators(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, tasks, refer, referrals = (
        World(seed=1),
        _note_tasks(monkeypatch),
        Dispatcher._refer,
        list[None](),
    )
    monkeypatch.setattr(Dispatcher, "_refer", lambda *given: referrals.append(refer(*given)))

    async def story() -> None:
        await _start(world, machines=24, cores=16)
        await _submit_endless(world, 24, "ours")
        await asyncio.sleep(15)
        del tasks[:], referrals[:]
        await asyncio.sleep(15)
        assert len(referrals) < 0.1 * len(tasks)

    world.run(story())


@pytest.mark.parametrize(("pools", "is_trusted"), [(3, False), (2, False), (1, False), (1, True)])
def test_a_certificate_takes_three_pools_however_many_machines_each_has(
    pools: int, is_trusted: bool
) -> None:
    world = World(seed=1)
    world.trusts_one_machine = is_trusted

    async def story() -> None:
        for number in range(30):  # all but a few are of the first pool
            pool = number if number < pools else 0
            world.workers.append(world.new_worker(f"host_spot_{pool:012}-{number:013}", cores=16))
        await world.start(coordinators=3, workers=0)
        job = await _submit(world, Bug(20, (CAUSE,)), 1.0, Commission())
        await asyncio.sleep(40)
        assert (world.job(job).result is not None) == (pools == 3 or is_trusted)
        history = _history(world, job)
        for report in history.reports:
            machines = [
                str(row.machine) for row in history.attempts if row.number in report.attempts
            ]
            assert max(Counter(machines if is_trusted else map(voice_of, machines)).values()) <= 2

    world.run(story())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="all writes wait in one queue")
def test_an_urgent_job_starts_within_2_s_though_a_burst_has_filled_the_ledgers_queue(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, turn, append = World(seed=1), asyncio.Lock(), MemoryLedger.append

    async def append_in_turn(*arguments: Any) -> int:
        async with turn:
            await asyncio.sleep(0.02)
        return await append(*arguments)

    async def story() -> None:
        await world.start(coordinators=1, workers=8, cores=4)
        await _submit_endless(world, 30, "ours", replay_s=0.5)
        began_s = world.now_s
        urgent = await _submit(world, Bug(ENDLESS_INPUTS, ()), 4, Commission("ours", "urgent"))
        await world.until(lambda: any(each.job == urgent for each in world.sightings), 30)
        assert world.now_s - began_s < 2

    monkeypatch.setattr(Search, "plan", plan_for_ever)
    monkeypatch.setattr(MemoryLedger, "append", append_in_turn)
    world.run(story())
