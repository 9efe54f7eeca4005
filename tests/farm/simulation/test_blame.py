"""It takes three machines to find a build at fault. Fewer can only keep it from passing."""

import pytest
from msgspec.structs import replace

from tests.farm.simulation import test_night_accounts, test_sick_campaigns
from tests.farm.simulation.clock import current_machine
from tests.farm.simulation.test_night import world  # noqa: F401 (a fixture)
from tests.farm.simulation.world import World
from winnow.farm.messages import Fuzz, Fuzzed, Outcome
from winnow.farm.model.jobs import JobVerdict
from winnow.trace.outcome import OutcomeTally, Reason, RunOutcome

# ruff: noqa: F811

# What a worker answers if it lacks a library that the earlier build did not need, or if it lies.
UNSTARTED = Fuzzed(0, outcomes=OutcomeTally.of([RunOutcome(Reason.BUILD_AT_FAULT, "no libnew.so")]))


async def _verdict_of(kind: str, world: World) -> tuple[JobVerdict | None, str]:
    if kind == "campaign":
        jobs = await test_sick_campaigns._start(world, range(4))
        ended = await test_sick_campaigns._ended(world, jobs)
        worst = max(ended, key=lambda job: "libnew" in job.reason)
        return worst.verdict, worst.reason
    count = 8 if kind == "counted night" else None
    request = replace(test_night_accounts.REQUEST, seconds=100, count=count)
    night = await test_night_accounts._start(world, request)
    verdict = (await test_night_accounts._ended(world, night)).verdict
    return verdict, " ".join(verdict.complaints if verdict else ())


@pytest.mark.parametrize("kind", ["campaign", "counted night", "timed night"])
@pytest.mark.parametrize(
    ("accusers", "name", "words"),
    [
        ("a", "unjudged", "the build failed only on a, which may be to blame: no libnew.so"),
        ("ab", "unjudged", "which may be to blame: no libnew.so"),
        ("abc", "failed", "at fault"),
        ("abcd", "failed", "at fault"),
    ],
    ids=["one machine", "two machines", "three of three", "every machine"],
)
def test_a_build_is_blamed_for_not_starting_only_if_three_machines_say_so(
    world: World, monkeypatch: pytest.MonkeyPatch, kind: str, accusers: str, name: str, words: str
) -> None:
    def spoilt(_work: Fuzz) -> Outcome | None:
        theirs = world.workers[: 2 * len(accusers)]
        return UNSTARTED if any(each.machine is current_machine() for each in theirs) else None

    async def story() -> tuple[JobVerdict | None, str]:
        world.workers += map(world.new_worker, "aabbcc" if accusers == "abc" else "aabbcd")
        await world.start(coordinators=2, workers=0)
        return await _verdict_of(kind, world)

    test_sick_campaigns._spoil(monkeypatch, spoilt, after_s=1)
    verdict, text = world.run(story())
    assert verdict and verdict.name == name and words in text
