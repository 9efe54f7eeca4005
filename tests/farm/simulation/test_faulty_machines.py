"""Machines of several workers that lie, or on which a controller hangs, in simulated time."""

import asyncio
from collections.abc import Callable
from itertools import pairwise

import msgspec
import pytest

from bench.farm.standin import StandinPerformer
from tests.farm.simulation.clock import current_machine
from tests.farm.simulation.schedule import check_answer, check_starts
from tests.farm.simulation.test_faulty_workers import CAUSE, TRACE, _history
from tests.farm.simulation.world import World
from tests.minimize.planted import RECORDED
from winnow.farm.messages import Outcome, Replay, Replayed, Task
from winnow.farm.records import history
from winnow.farm.worker.node import Permit
from winnow.minimize.entries import Certificate
from winnow.replay.attempt import Attempt
from winnow.trace.outcome import Reason

MACHINES = "abcde"


def _search(world: World, cores: int) -> str:
    async def story() -> str:
        world.workers += [world.new_worker(host, cores) for host in MACHINES]
        await world.start(coordinators=1, workers=0)
        job = await world.submit(TRACE, "key")
        await world.until(lambda: not world.job(job).is_open, within_s=3000)
        return job

    return world.run(story())


def _machine_at_work(world: World) -> str:
    return MACHINES[[node.machine for node in world.workers].index(current_machine())]  # type: ignore[arg-type]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("lie", ["wrong logs", "forged logs"])
def test_a_machine_that_is_caught_lying_gets_no_further_replay_on_any_of_its_workers(
    lie: str, seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    world, honest, liars = World(seed), StandinPerformer.perform, list[str]()

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if isinstance(task.work, Replay):
            liars.append(_machine_at_work(world))
            if liars[-1] == liars[0]:
                await permit()
                await asyncio.sleep(1)
                identity = task.work.subsequence.identity()
                hit = Attempt("reproduced", identity, task.id, violation=RECORDED)
                log = msgspec.json.encode(hit) if lie == "forged logs" else TRACE
                return Replayed(hit, await self._blobs.put(log))
        return await honest(self, task, permit)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    job = _search(world, cores=8)
    check_answer(world, job, CAUSE)
    appends = world.contents.logs[history.log_name(job)]
    log = [history.decode(data).entry for append in appends for data in append.entries]
    caught = [at for at, entry in enumerate(log) if isinstance(entry, history.Discredited)]
    assert caught or lie == "forged logs"
    later = log[caught[0] :] if caught else []
    places = (entry.place for entry in later if isinstance(entry, history.Permitted))
    assert liars[0] not in {place.machine for place in places if place}


def _hang(monkeypatch: pytest.MonkeyPatch, hangs: Callable[[Replay], bool]) -> None:
    honest = StandinPerformer.perform

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        work = task.work
        if not (isinstance(work, Replay) and work.real_time and hangs(work)):
            return await honest(self, task, permit)
        await permit()
        await asyncio.sleep(35)
        identity = work.subsequence.identity()
        return Replayed(Attempt("inconclusive", identity, has_run=False, cause=Reason.FAILED_START))

    monkeypatch.setattr(StandinPerformer, "perform", perform)


@pytest.mark.parametrize("seed", range(3))
def test_a_machine_on_which_the_controller_hangs_holds_no_search_and_counts_against_its_rate(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    world, machines = World(seed), list[str]()

    def is_on_the_first_machine(_: Replay) -> bool:
        machines.append(_machine_at_work(world))
        return machines[-1] == machines[0]

    _hang(monkeypatch, is_on_the_first_machine)
    job = _search(world, cores=4)
    check_answer(world, job, CAUSE)
    check_starts(world, job)
    starts_s = [each.at_s for each in world.sightings if each.event == "start"]
    assert max(later - each for each, later in pairwise(starts_s)) <= 20
    stopped = [row for row in _history(world, job).attempts if "was stopped after" in row.reason]
    assert {row.machine for row in stopped} == {machines[0]}
    result = world.contents.blobs[str(world.job(job).result)]
    certificate = msgspec.json.decode(result, type=Certificate)
    own = [row for row in stopped if row.subsequence == certificate.subsequence.identity()]
    assert certificate.rate and certificate.rate.replays - certificate.rate.hits == len(own)


def test_a_controller_that_is_slow_on_every_machine_has_no_replay_stopped(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, honest = World(seed=1), StandinPerformer.perform

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        outcome = await honest(self, task, permit)
        if isinstance(task.work, Replay) and task.work.real_time and isinstance(outcome, Replayed):
            await asyncio.sleep(seconds := world.chance.uniform(20, 40))
            attempt = msgspec.structs.replace(outcome.attempt, seconds=seconds)
            return Replayed(attempt, await self._blobs.put(msgspec.json.encode(attempt)))
        return outcome

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    job = _search(world, cores=4)
    check_answer(world, job, CAUSE)
    assert not any(row.outcome == "inconclusive" for row in _history(world, job).attempts)
