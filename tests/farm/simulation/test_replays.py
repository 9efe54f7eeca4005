"""Jobs that only replay, while the machines that hold them die."""

import math
from collections import Counter

import pytest
from msgspec.structs import replace

from bench.farm.standin import Planted, standin_trace
from tests.farm.simulation.world import World
from tests.minimize.planted import Bug
from winnow.farm.bugs.records import ReplayRequest
from winnow.farm.model.jobs import NotFoundError
from winnow.trace.errors import BadInputError
from winnow.trace.file import encode_trace, parse_trace
from winnow.trace.hashing import blob_id

TRACE = standin_trace(Planted(Bug(5, (frozenset(),)), replay_s=4.0), "loop", "run")


@pytest.mark.parametrize("seed", range(3))
def test_just_the_replays_asked_for_are_recorded_though_two_machines_die(seed: int) -> None:
    world = World(seed)

    async def story() -> None:
        await world.start(coordinators=3, workers=4)
        receipt = await world.ask(lambda each: each.frontend.submit(TRACE, "trace", False, "test"))
        request = ReplayRequest(receipt.trace, times=12)
        job = await world.ask(lambda each: each.frontend.start_replays(request, "once", "test"))
        await world.until(lambda: len(world.sightings) > 10, within_s=60)
        owner = world.job(job.job).owner
        (holder,) = (node for node in world.coordinators if node.machine.name == owner)
        holder.machine.is_dead = world.workers[0].machine.is_dead = True
        world.coordinators.remove(holder)
        await world.ask(lambda each: each.frontend.start_replays(request, "once", "test"))
        await world.until(lambda: not world.job(job.job).is_open, within_s=120)
        assert world.job(job.job).reason == "reproduced in 12 of 12 replays"
        assert len(await world.ask(lambda each: each.frontend.attempts(job))) == 12

    world.run(story())
    started = [each.replay.number for each in world.sightings if each.event == "start"]
    assert len(started) == len(set(started)) > 12


def _variation(number: int) -> bytes:
    """The even ones fail."""
    bug = Bug(5, () if number % 2 else (frozenset(),))
    trace = parse_trace(standin_trace(Planted(bug, replay_s=4.0), "loop", str(number)))
    return encode_trace(replace(trace, header=replace(trace.header, made_by="replay")))


async def _saved(world: World, data: bytes) -> str:
    return (await world.ask(lambda it: it.frontend.submit(data, blob_id(data), False, ""))).trace


@pytest.mark.parametrize("times", [1, 2, 5])
def test_one_job_replays_each_of_many_traces_as_often_though_two_machines_die(times: int) -> None:
    world = World(times)

    async def story() -> None:
        await world.start(coordinators=2, workers=4)
        first, *others = traces = [await _saved(world, _variation(at)) for at in range(14)]
        request = ReplayRequest(first, times, others=tuple(others))
        job = await world.ask(lambda each: each.frontend.start_replays(request, "once", "test"))
        await world.until(lambda: len(world.sightings) > 10, within_s=60)
        (holder,) = (it for it in world.coordinators if it.machine.name == world.job(job.job).owner)
        holder.machine.is_dead = world.workers[0].machine.is_dead = True
        world.coordinators.remove(holder)
        await world.until(lambda: not world.job(job.job).is_open, within_s=600)
        made = await world.ask(lambda each: each.frontend.attempts_with_traces(job))
        assert Counter((trace, each.outcome) for trace, each in made) == {
            (trace, "missed" if at % 2 else "reproduced"): times for at, trace in enumerate(traces)
        }
        rows = (await world.ask(lambda each: each.frontend.history(job))).attempts
        machine_of = {row.run_id: row.machine for row in rows}
        by_one = Counter((trace, machine_of[each.run_id]) for trace, each in made)
        assert max(by_one.values()) <= math.ceil(2 * times / 5)

    world.run(story())


@pytest.mark.parametrize("other", ["the same", "unknown", "a recording"])
def test_a_job_takes_no_further_trace_that_the_retention_could_delete(other: str) -> None:
    world = World(1)

    async def story() -> None:
        await world.start(coordinators=1, workers=0)
        first, recording = await _saved(world, _variation(0)), await _saved(world, TRACE)
        blob = {"the same": first, "unknown": "0" * 64, "a recording": recording}[other]
        request = ReplayRequest(first, 1, others=(blob,))
        with pytest.raises(BadInputError):
            await world.ask(lambda each: each.frontend.start_replays(request, "key", "test"))

    world.run(story())


def test_a_trace_that_the_farm_lacks_is_refused_and_not_waited_for() -> None:
    world = World(1)

    async def story() -> None:
        await world.start(coordinators=1, workers=0)
        request = ReplayRequest("0" * 64, times=1)
        with pytest.raises(NotFoundError):
            await world.ask(lambda each: each.frontend.start_replays(request, "key", "test"))

    world.run(story())
