"""Machines that lack a library, die or are revoked do not change the answer of a job."""

import asyncio
from collections.abc import Callable, Sequence

import pytest

from bench.farm.standin import StandinPerformer
from tests.farm.simulation.clock import current_machine
from tests.farm.simulation.test_one_machine import EVIL
from tests.farm.simulation.test_replays import TRACE
from tests.farm.simulation.test_standstills import _fuzz
from tests.farm.simulation.world import World
from winnow.farm.bugs.records import ReplayRequest
from winnow.farm.messages import Failed, Fuzzed, Outcome, Replay, Replayed, Task
from winnow.farm.model.jobs import Job
from winnow.farm.model.pools import name_in_pool
from winnow.farm.worker.node import Permit
from winnow.replay.attempt import Attempt
from winnow.trace.outcome import OutcomeTally, Reason, RunOutcome


def _pool(size: int) -> list[str]:
    return [f"{name_in_pool(f'p{at}', 'a' * 12, False)}-{'0' * 13}" for at in range(size)]


class _Farm(World):
    """Its controller does not start whenever `is_unfit` says so of a machine's name."""

    def __init__(
        self, patch: pytest.MonkeyPatch, machines: Sequence[str], is_unfit: Callable[[str], bool]
    ) -> None:
        super().__init__(seed=1)
        self.spoilt: Outcome = Failed("it lacks a library", "task")
        self._names, honest = machines, StandinPerformer.perform

        async def perform(performer: StandinPerformer, task: Task, permit: Permit) -> Outcome:
            at = [each.machine is current_machine() for each in self.workers].index(True)
            if isinstance(task.work, Replay) and is_unfit(machines[at]):
                return self.spoilt
            return await honest(performer, task, permit)

        patch.setattr(StandinPerformer, "perform", perform)

    async def open(self, machines: int | None = None) -> None:
        self.workers += map(self.new_worker, self._names[:machines])
        await self.start(coordinators=1, workers=0)

    async def replay(self, times: int, key: str = "key") -> Job:
        receipt = await self.ask(lambda each: each.frontend.submit(TRACE, "", False, "test"))
        request = ReplayRequest(receipt.trace, times)
        return await self.ask(lambda each: each.frontend.start_replays(request, key, "test"))

    async def outcomes_of(self, job: Job) -> list[str]:
        await self.until(lambda: not self.job(job.job).is_open, within_s=200)
        assert self.job(job.job).state == "done", self.job(job.job).reason
        return [it.outcome for it in await self.ask(lambda each: each.frontend.attempts(job))]


@pytest.mark.parametrize("size", [4, 40])
def test_a_build_is_not_blamed_for_one_pool_on_which_it_never_starts(
    monkeypatch: pytest.MonkeyPatch, size: int
) -> None:
    farm = _Farm(monkeypatch, [*_pool(size), *"abc"], _pool(size).__contains__)

    async def story() -> None:
        await farm.open()
        assert await farm.outcomes_of(await farm.replay(10)) == ["reproduced"] * 10
        search = await farm.submit(TRACE, "search")
        await farm.until(lambda: not farm.job(search).is_open, within_s=300)
        assert farm.job(search).state == "done"

    farm.run(story())


def test_a_build_is_not_blamed_for_an_unfit_machine_that_dies_while_it_is_retried(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    starts: list[str] = []

    def is_unfit(machine: str) -> bool:
        starts.append(machine)
        if machine == "a" and starts.count("a") == 2:
            farm.kill_current_machine()
        return machine == "a"

    farm = _Farm(monkeypatch, "abcd", is_unfit)

    async def story() -> list[str]:
        await farm.open()
        return await farm.outcomes_of(await farm.replay(5))

    assert farm.run(story()) == ["reproduced"] * 5


def test_a_failed_start_counts_though_its_first_retries_fail_for_the_farms_reasons(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    answers: list[Outcome] = [Failed("it did not start", "task")]
    answers += [Failed("its log could not be saved", "worker")] * 4

    def is_spoilt(machine: str) -> bool:
        if machine != "a" or not answers:
            return False
        farm.spoilt = answers.pop(0)
        return True

    farm = _Farm(monkeypatch, "abcd", is_spoilt)

    async def story() -> list[str]:
        await farm.open()
        return await farm.outcomes_of(await farm.replay(5))

    assert sorted(farm.run(story())) == ["inconclusive"] + ["reproduced"] * 4


def test_a_build_is_not_blamed_for_an_unfit_machine_while_a_fit_one_is_away(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    farm = _Farm(monkeypatch, "abcd", "a".__eq__)

    async def story() -> list[str]:
        await farm.open(machines=3)
        job = await farm.replay(5)
        await asyncio.sleep(100)
        assert "keep coming to nothing on a" in farm.job(job.job).reason
        farm.workers.append(farm.new_worker("d"))
        return await farm.outcomes_of(job)

    assert farm.run(story()) == ["reproduced"] * 5


def test_a_build_that_fails_everywhere_is_blamed_though_the_machines_come_one_by_one(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    farm = _Farm(monkeypatch, "abc", lambda _: True)
    farm.spoilt = Replayed(Attempt("inconclusive", "", reason="no switch", cause=Reason.HANG))

    async def story() -> list[str]:
        await farm.open(machines=1)
        job = await farm.replay(5)
        for machine in "bc":
            await asyncio.sleep(40)
            farm.workers.append(farm.new_worker(machine))
        return await farm.outcomes_of(job)

    assert farm.run(story()) == ["inconclusive"] * 5


def test_a_job_of_replays_forgets_the_answers_of_a_revoked_machine(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    farm = _Farm(monkeypatch, [EVIL, *"bcd"], lambda _: False)

    async def story() -> None:
        await farm.open(machines=2)
        job = await farm.replay(5)
        await farm.until(lambda: farm.job(job.job).replays == 4, within_s=100)
        await farm.ask(lambda each: each.roster.revoke(EVIL))
        await asyncio.sleep(2)
        farm.workers[0].machine.is_dead = farm.coordinators[0].machine.is_dead = True
        farm.coordinators = [farm.new_coordinator()]
        farm.workers += map(farm.new_worker, "cd")
        assert await farm.outcomes_of(job) == ["reproduced"] * 5
        rows = (await farm.ask(lambda each: each.frontend.history(job))).attempts
        assert [row.machine for row in rows if row.voided] == [EVIL, EVIL]

    farm.run(story())


def test_a_campaign_makes_the_unchecked_run_of_a_revoked_machine_again(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    farm = _Farm(monkeypatch, [EVIL, *"bc"], lambda _: False)

    async def story() -> None:
        await farm.open(machines=1)
        (job,) = await _fuzz(farm, runs=1, events=10)
        await asyncio.sleep(2 * farm.campaign_s)
        await farm.ask(lambda each: each.roster.revoke(EVIL))
        farm.workers += map(farm.new_worker, "bc")
        await farm.until(lambda: farm.job(job).state == "done", within_s=100)
        assert farm.job(job).worker_s >= 2 * farm.campaign_s

    farm.run(story())


def test_a_revoked_machine_is_not_one_of_the_three_that_blame_a_build(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    farm = _Farm(monkeypatch, [EVIL, *"bc"], lambda _: False)

    async def perform(*_: object) -> Outcome:
        await asyncio.sleep(10)
        return Fuzzed(0, outcomes=OutcomeTally.of([RunOutcome(Reason.BUILD_AT_FAULT, "it hung")]))

    async def story() -> Job:
        await farm.open(machines=1)
        (job,) = await _fuzz(farm, runs=1, events=10)
        await asyncio.sleep(2)
        farm.workers += map(farm.new_worker, "bc")
        await asyncio.sleep(13)
        await farm.ask(lambda each: each.roster.revoke(EVIL))
        await farm.until(lambda: not farm.job(job).is_open, within_s=100)
        return farm.job(job)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    verdict = farm.run(story()).verdict
    assert verdict and verdict.name == "unjudged"
