"""Jobs that only replay, while the machines that hold them die."""

import pytest

from bench.farm.standin import Planted, standin_trace
from tests.farm.simulation.world import World
from tests.minimize.planted import Bug
from winnow.farm.bugs.records import ReplayRequest
from winnow.farm.model.jobs import NotFoundError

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


def test_a_trace_that_the_farm_lacks_is_refused_and_not_waited_for() -> None:
    world = World(1)

    async def story() -> None:
        await world.start(coordinators=1, workers=0)
        request = ReplayRequest("0" * 64, times=1)
        with pytest.raises(NotFoundError):
            await world.ask(lambda each: each.frontend.start_replays(request, "key", "test"))

    world.run(story())
