"""A failure that its own trace puts in doubt never passes, and fails only if it comes back."""

import asyncio
import dataclasses
from typing import Any

import pytest
from msgspec.structs import replace

from bench.farm.standin import Planted, StandinPerformer, standin_trace
from tests.farm.simulation.test_night import _jobs, world  # noqa: F401 (a fixture)
from tests.farm.simulation.test_night_accounts import REQUEST
from tests.farm.simulation.test_night_accounts import _ended as _night_ended
from tests.farm.simulation.test_night_accounts import _start as _start_night
from tests.farm.simulation.test_setbacks import PLANTED
from tests.farm.simulation.test_sick_campaigns import _ended, _start
from tests.farm.simulation.world import World
from winnow.farm.coordinator.tenure import Tenure
from winnow.farm.job_runs.base import JobProgress
from winnow.farm.job_runs.minimize_run import MinimizeRun
from winnow.farm.messages import Fuzz, Fuzzed, Outcome, Task
from winnow.farm.model.jobs import Job
from winnow.farm.worker.node import Permit
from winnow.trace.file import encode_trace, parse_trace
from winnow.trace.outcome import Reason, Trouble
from winnow.trace.seeds import STEERING, Seed
from winnow.trace.violation import Violation, Witness

# ruff: noqa: F811


def _doubtful_trace(planted: Planted, name: str, frozen_s: float) -> bytes:
    trace = parse_trace(standin_trace(planted, name, name))
    assert trace.summary.violation
    summary = replace(
        trace.summary,
        violation=replace(trace.summary.violation, after_input=3),
        trouble=Trouble(Reason.FROZEN, "a stall"),
        frozen_s=frozen_s,
    )
    return encode_trace(replace(trace, summary=summary))


def _fail_in_doubt(
    world: World, monkeypatch: pytest.MonkeyPatch, runs: int, frozen_s: float, replays: str
) -> None:
    """The first `runs` fail. The `replays` of their traces are "clean", "alike" or "unlike"."""
    honest, made = StandinPerformer.perform, list[str]()
    planted = replace(PLANTED, bug=dataclasses.replace(PLANTED.bug, rate=float(replays == "alike")))

    if replays == "unlike":
        attempt, other = type(planted.bug).attempt, Violation("crash", (Witness("exit", "r", "!"),))
        monkeypatch.setattr(
            type(planted.bug), "attempt", lambda *given: replace(attempt(*given), violation=other)
        )

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if not isinstance(task.work, Fuzz) or len(made) == runs:
            return await honest(self, task, permit)
        made.append(task.id)
        blob = await self._blobs.put(_doubtful_trace(planted, task.id, frozen_s))
        receipt = await world.ask(lambda each: each.frontend.take_finding(task.job, blob))
        await asyncio.sleep(1)
        return Fuzzed(7, "loop", receipt, is_in_doubt=True)

    monkeypatch.setattr(StandinPerformer, "perform", perform)


@pytest.mark.parametrize(
    ("runs", "frozen_s", "replays", "reason"),
    [
        (1, 0.3, "clean", "may have caused the recorded violation (a stall)"),
        (1, 0.3, "alike", "loop was violated after 7 events"),
        (1, 0.3, "unlike", "loop was violated after 7 events"),
        (1, 0, "clean", "may have caused the recorded violation (a stall)"),
        (99, 0.3, "clean", "may have caused the recorded violation (a stall)"),
    ],
)
def test_a_campaign_is_unjudged_if_its_machine_may_have_caused_a_failure_that_never_replays(
    world: World,
    monkeypatch: pytest.MonkeyPatch,
    runs: int,
    frozen_s: float,
    replays: str,
    reason: str,
) -> None:

    async def story() -> Job:
        await world.start(coordinators=2, workers=4)
        (ended,) = await _ended(world, await _start(world, range(1)))
        assert len(_jobs(world, "minimize")) == 1
        return ended

    _fail_in_doubt(world, monkeypatch, runs, frozen_s, replays)
    ended = world.run(story())
    assert ended.state == "done" and ended.reason.endswith(reason)
    assert ended.found_job and ended.verdict
    assert ended.verdict.name == ("unjudged" if replays == "clean" else "failed")


@pytest.mark.parametrize(("share", "verdict"), [(0.0, "unjudged"), (1.0, "failed")])
def test_a_steered_failure_fails_its_campaign_and_its_night_only_if_it_replays_unsteered(
    world: World, monkeypatch: pytest.MonkeyPatch, share: float, verdict: str
) -> None:
    steered = {"seeds": (Seed(STEERING, (5,)),), "share_with_fresh_seeds": share}
    bug = dataclasses.replace(PLANTED.bug, **steered)  # type: ignore[arg-type]
    monkeypatch.setitem(globals(), "PLANTED", replace(PLANTED, bug=bug))

    async def story() -> None:
        await world.start(coordinators=1, workers=4)
        (campaign,) = await _ended(world, await _start(world, range(1)))
        assert campaign.verdict and campaign.verdict.name == verdict
        report = await _night_ended(world, await _start_night(world, replace(REQUEST, count=4)))
        assert report.verdict and report.verdict.name == verdict
        search = world.job(campaign.found_job or "")
        assert (bool(search.uncertified), bool(search.result)) == (share == 0, share == 1)

    _fail_in_doubt(world, monkeypatch, 2, 0, "alike")
    world.run(story())


@pytest.mark.parametrize("replays", ["clean", "alike"])
def test_a_takeover_while_it_waits_for_that_search_does_not_change_the_answer(
    world: World, monkeypatch: pytest.MonkeyPatch, replays: str
) -> None:
    """The next coordinator has the run made again, which is clean, and ends before the search."""

    async def story() -> Job:
        await world.start(coordinators=1, workers=4)
        (job,) = await _start(world, range(1))
        monkeypatch.setattr(MinimizeRun, "_wants", lambda _run: (0, 0))
        await world.until(lambda: "being replayed" in world.job(job).reason, within_s=60)
        world.coordinators[0].machine.is_dead = True
        world.coordinators = [world.new_coordinator()]
        await asyncio.sleep(100)
        assert world.job(job).tenure == 2 and "being replayed" in world.job(job).reason
        monkeypatch.setattr(MinimizeRun, "_wants", wants)
        return (await _ended(world, [job]))[0]

    wants = MinimizeRun._wants
    _fail_in_doubt(world, monkeypatch, 1, 0.3, replays)
    ended = world.run(story())
    assert ended.found_job and ended.verdict
    assert ended.verdict.name == ("unjudged" if replays == "clean" else "failed")


def test_a_night_whose_only_run_is_blamed_on_a_pause_is_not_called_clean(
    world: World, monkeypatch: pytest.MonkeyPatch
) -> None:

    async def story() -> None:
        await world.start(coordinators=1, workers=4)
        report = await _night_ended(world, await _start_night(world, replace(REQUEST, count=1)))
        assert [bug.freeze for bug, _ in report.bugs] == ["blamed"]
        assert report.verdict and report.verdict.exit_status == 3

    _fail_in_doubt(world, monkeypatch, 1, 0.3, "clean")
    world.run(story())


def test_a_true_bug_that_showed_once_across_a_pause_and_never_replays_fails_its_night(
    world: World,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """Its other three runs are clean."""

    async def story() -> None:
        await world.start(coordinators=1, workers=4)
        report = await _night_ended(world, await _start_night(world, replace(REQUEST, count=4)))
        assert report.clean_runs == 3 and report.verdict and report.verdict.exit_status == 3

    _fail_in_doubt(world, monkeypatch, 1, 0.3, "clean")
    world.run(story())


@pytest.mark.parametrize(("frozen_s", "verdict"), [(0, "failed"), (0.3, "unjudged")])
def test_a_trace_that_arrives_while_a_clean_ending_is_on_its_way_keeps_it_from_passing(
    world: World, monkeypatch: pytest.MonkeyPatch, frozen_s: float, verdict: str
) -> None:
    trace, show = parse_trace(standin_trace(PLANTED, "look", "run")), Tenure._show
    trouble = Trouble(Reason.FROZEN, "a stall") if frozen_s else None
    summary = replace(trace.summary, trouble=trouble, frozen_s=frozen_s)
    late = [encode_trace(replace(trace, summary=summary))]

    async def show_after_a_finding(self: Tenure, progress: JobProgress, *rest: Any) -> None:
        if progress.state == "done" and late:
            data = late.pop()
            blob = await world.ask(lambda each: each.storage.blobs.put(data))
            await world.ask(lambda each: each.frontend.take_finding(self.job.job, blob))
        await show(self, progress, *rest)

    async def story() -> Job:
        await world.start(coordinators=1, workers=3)
        return (await _ended(world, await _start(world, range(1))))[0]

    monkeypatch.setattr(Tenure, "_show", show_after_a_finding)
    ended = world.run(story())
    assert ended.found_job and ended.verdict and ended.verdict.name == verdict


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a rare bug")
def test_a_correct_controller_that_failed_only_for_a_shortage_of_cpu_passes_its_campaign(
    world: World, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def story() -> Job:
        await world.start(coordinators=2, workers=4)
        return (await _ended(world, await _start(world, range(1))))[0]

    _fail_in_doubt(world, monkeypatch, 1, 0, "clean")
    verdict = world.run(story()).verdict
    assert verdict and verdict.name == "passed"


def test_a_doubtful_failure_that_comes_after_its_campaigns_end_fails_it_once_certified(
    world: World,
) -> None:
    async def story() -> tuple[str, Job]:
        await world.start(coordinators=1, workers=4)
        (campaign,) = await _ended(world, await _start(world, range(1)))
        trace = _doubtful_trace(PLANTED, "late", 0.3)
        blob = await world.ask(lambda each: each.storage.blobs.put(trace))
        receipt = await world.ask(lambda each: each.frontend.take_finding(campaign.job, blob))
        await asyncio.sleep(600)
        return world.job(receipt.job or "").state, world.job(campaign.job)

    state, campaign = world.run(story())
    assert (state, campaign.verdict and campaign.verdict.name) == ("done", "failed")
