"""A run that could not be judged counts against its build, unless a control run fails too."""

import asyncio
from pathlib import Path
from typing import Any
from unittest.mock import AsyncMock

import msgspec
import pytest
from msgspec.structs import replace

from tests.farm.storage.access.memory import MemoryStorage
from tests.farm.worker.scripted_runs import KINDS, NEW, OLD, fuzz_each, script_runs
from tests.farm.worker.test_performer import _performer, _permit
from tests.night.toys import toy_target
from winnow.farm.config import JobLimits
from winnow.farm.messages import Failed, Fuzz, Fuzzed, Outcome, Replay, Replayed, Task
from winnow.farm.model.jobs import Campaign, CampaignPlan
from winnow.farm.runtime.tasks import stop
from winnow.farm.worker.child_requests import Greet
from winnow.farm.worker.children import Children
from winnow.farm.worker.control import Confirmation, Controls
from winnow.farm.worker.fuzzing import Fuzzing
from winnow.farm.worker.installer import Installer
from winnow.farm.worker.outbox import Outbox
from winnow.farm.worker.performer import SandboxedPerformer
from winnow.farm.worker.sandbox import TIGHT, Sandbox
from winnow.replay.attempt import Subsequence
from winnow.trace.file import parse_cover
from winnow.trace.outcome import Reason
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.generators import generate


def _in_short(outcome: Outcome) -> str:
    if isinstance(outcome, Failed):
        return f"made again, by the {outcome.blame}'s fault"
    if isinstance(outcome, Replayed):
        return str(outcome.attempt.cause)
    assert isinstance(outcome, Fuzzed)
    return ", ".join(f"{times} {reason}" for reason, times in outcome.outcomes.runs.items())


@pytest.mark.parametrize("kind", KINDS)
def test_a_build_that_fails_to_start_once_is_at_fault_and_has_a_trace(
    tmp_path: Path, kind: str
) -> None:
    toy, blobs = load_target(toy_target(tmp_path / "toy")), MemoryStorage().blobs
    once = f'mkdir {tmp_path / "once"} && echo no luck && exit 2; exec "$@"'
    target = replace(toy, command=("sh", "-c", once, "sh", *toy.command))
    (outcome,) = fuzz_each([target], tmp_path, blobs=blobs, **KINDS[kind])
    if isinstance(outcome, Failed):
        assert "Warning: " in outcome.reason  # of a stall of this machine
        return
    assert isinstance(outcome, Fuzzed) and _in_short(outcome) == "1 build-at-fault"
    recorded = parse_cover(asyncio.run(blobs.get(outcome.log or ""))).summary.outcome
    assert recorded.reason is Reason.FAILED_START and "no luck" in outcome.unjudged


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(
    ("script", "expected"),
    [
        ("new:exits responder:clean old:clean", "1 build-at-fault"),
        ("new:exits responder:clean new:exits new:deaf new:clean", "1 build-at-fault"),
        ("new:exits responder:clean old:exits new:clean", "1 build-at-fault"),
        ("new:hangs responder:clean", "1 build-at-fault"),
        ("new:greedy responder:clean", "1 build-at-fault"),
        ("new:deaf responder:clean old:clean", "1 disconnected"),
        ("new:stalls responder:clean", "1 hang"),
        ("new:hangs responder:stalls", "1 hang"),
        ("new:exits responder:stopped", "1 failed-start"),
    ],
)
def test_a_run_stands_unless_its_control_fails(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, kind: str, script: str, expected: str
) -> None:
    left = script_runs(monkeypatch, script)
    (outcome,) = fuzz_each([NEW], tmp_path, OLD if "old" in script else None, **KINDS[kind])
    assert (_in_short(outcome), left) == (expected, [])


@pytest.mark.parametrize("kind", KINDS)
def test_a_worker_that_is_stopped_during_a_quick_control_finishes_that_first(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, kind: str
) -> None:
    run, confirm = Fuzzing.run, Controls.confirm
    tasks: list[Any] = []

    async def run_noted(self: Fuzzing) -> Outcome:
        tasks.append(asyncio.current_task())
        return await run(self)

    async def confirm_though_stopped(self: Controls, *arguments: Any) -> Confirmation:
        tasks[0].cancel()
        await asyncio.sleep(0.05)
        return await confirm(self, *arguments)

    monkeypatch.setattr(Fuzzing, "run", run_noted)
    monkeypatch.setattr(Controls, "confirm", confirm_though_stopped)
    left = script_runs(monkeypatch, "new:hangs responder:clean")
    (outcome,) = fuzz_each([NEW], tmp_path, **KINDS[kind])
    assert (_in_short(outcome), left) == ("1 build-at-fault", [])


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(
    ("script", "blame"),
    [
        ("new:exits responder:exits", "worker"),
        ("new:hangs responder:hangs", "worker"),
        ("new:exits responder:clean old:exits new:exits new:exits new:exits", "task"),
        ("new:starves", "task"),
    ],
    ids=["nothing starts", "everything hangs", "it lacks a library", "it is overloaded"],
)
def test_a_run_is_lost_on_a_worker_where_the_control_fails_too(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, kind: str, script: str, blame: str
) -> None:
    left = script_runs(monkeypatch, script)
    (outcome,) = fuzz_each([NEW], tmp_path, OLD, **KINDS[kind])
    assert (_in_short(outcome), left) == (f"made again, by the {blame}'s fault", [])


def test_a_first_build_that_fails_four_starts_in_a_row_is_left_to_the_other_workers(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A correct build gives the very same starts on a machine that lacks one of its libraries."""
    script_runs(monkeypatch, "new:exits responder:clean new:exits new:exits new:exits")
    (outcome,) = fuzz_each([NEW], tmp_path, keeps_failed_start=True)
    assert isinstance(outcome, Failed) and outcome.is_failed_start and outcome.trace


def test_four_failed_starts_in_a_row_count_against_a_build_too(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    script_runs(monkeypatch, "new:exits responder:clean new:exits new:exits new:exits new:clean")
    outcomes = fuzz_each([NEW, NEW], tmp_path)
    assert any(isinstance(each, Fuzzed) and not each.is_clean for each in outcomes)


@pytest.mark.parametrize(
    ("script", "expected"),
    [
        ("new:clean new:clean new:exits responder:clean", "1 build-at-fault"),
        ("new:clean " * 13, "1 invariants-held"),
    ],
    ids=["it seldom starts", "the other machine lacks a library"],
)
def test_a_build_that_failed_to_start_elsewhere_must_start_many_times_in_a_row(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, script: str, expected: str
) -> None:
    left = script_runs(monkeypatch, script)
    (outcome,) = fuzz_each([NEW], tmp_path, must_prove_start=True)
    assert (_in_short(outcome), left) == (expected, [])


@pytest.mark.parametrize(
    ("script", "expected"),
    [
        ("new:clean new:clean new:stopped", "2 invariants-held"),
        ("new:clean new:exits responder:clean new:clean", "2 invariants-held, 1 build-at-fault"),
        ("new:clean new:hangs responder:exits", "1 invariants-held, 1 control-failed"),
        (
            "new:clean new:hangs responder:clean new:exits responder:exits",
            "1 invariants-held, 1 build-at-fault, 1 control-failed",
        ),
    ],
)
def test_a_shift_answers_with_all_its_runs_however_it_ends(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, script: str, expected: str
) -> None:
    left = script_runs(monkeypatch, script)
    (outcome,) = fuzz_each([NEW], tmp_path, **KINDS["timed night"])
    assert (_in_short(outcome), left) == (expected, [])


def test_a_lower_limit_of_another_kind_excuses_no_run(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    script_runs(monkeypatch, "new:greedy responder:clean")
    (outcome,) = fuzz_each([NEW], tmp_path, usual_limits=JobLimits(disk_bytes=2**40))
    assert _in_short(outcome) == "1 build-at-fault"


def test_a_run_that_passes_limits_which_are_lower_than_usual_is_lost(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    script_runs(monkeypatch, "new:greedy")
    (outcome,) = fuzz_each([NEW], tmp_path, usual_limits=JobLimits(memory_bytes=2**40))
    assert _in_short(outcome) == "made again, by the worker's fault"


@pytest.mark.parametrize(
    ("script", "expected"),
    [
        ("new:exits responder:clean", "made again, by the task's fault"),
        ("new:exits responder:exits", "made again, by the worker's fault"),
    ],
)
def test_a_replay_that_does_not_start_is_put_down_to_a_worker_whose_control_fails(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, script: str, expected: str
) -> None:
    async def load(performer: SandboxedPerformer, *_given: object) -> None:
        await performer._children.enter("job")

    async def replay() -> Outcome:
        blobs, work = (
            MemoryStorage().blobs,
            Replay("0" * 64, 0, Subsequence(()), True, is_whole=True),
        )
        performer = _performer(blobs, tmp_path)
        try:
            return await performer.perform(Task("task", "job", work, 120), _permit)
        except OSError as error:
            return Failed(str(error), "worker")
        finally:
            await performer.close()

    left = script_runs(monkeypatch, script)
    monkeypatch.setattr(SandboxedPerformer, "_load", load)
    assert (_in_short(asyncio.run(replay())), left) == (expected, [])


@pytest.mark.parametrize("kind", [*TIGHT, "none"])
def test_the_responder_runs_in_every_sandbox(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, kind: str
) -> None:
    async def is_healthy() -> bool:
        performer = _performer(MemoryStorage().blobs, tmp_path)
        assert not performer.is_healthy
        await performer.check_health()
        await performer.close()
        return performer.is_healthy

    sandbox = Sandbox(kind, (), tmp_path)
    monkeypatch.setattr("tests.farm.worker.test_performer.Sandbox", lambda *_: sandbox)
    assert asyncio.run(is_healthy())


def test_no_start_fails_because_a_waiting_sandbox_shows_a_folder_that_was_replaced(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    runtime, folder = tmp_path / "runtime", tmp_path / "worker"
    runtime.mkdir()
    folder.mkdir()
    sandbox = Sandbox("bubblewrap", (), folder, readable=(runtime,))
    monkeypatch.setattr("tests.farm.worker.test_performer.Sandbox", lambda *_: sandbox)
    target = Target("test", ("sh", "-c", f"cat {runtime}/library; exit 2"))
    enter = Children.enter_afresh

    async def enter_after_an_upgrade(children: Children, job: str) -> None:
        if not (runtime / "library").exists():
            assert children.spare._opening
            await (await children.spare._opening).ask(Greet(), 120)
            runtime.rmdir()
            runtime.mkdir()
            (runtime / "library").write_text("it is there\n")
        await enter(children, job)

    monkeypatch.setattr(Children, "enter_afresh", enter_after_an_upgrade)
    (outcome,) = fuzz_each([target], folder)
    assert isinstance(outcome, Failed) and "it is there" in outcome.reason


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_failing_trace_outlasts_an_agent_that_ends_while_it_reads_the_build_back(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_killed: bool
) -> None:
    is_reading, blobs = asyncio.Event(), MemoryStorage().blobs

    async def read_for_ever(*_: object) -> None:
        is_reading.set()
        await asyncio.Event().wait()

    async def story() -> None:
        plan = CampaignPlan(load_target(toy_target(tmp_path / "toy", "crash")), generate("ring:4"))
        work = Fuzz(Campaign(await blobs.put(msgspec.msgpack.encode(plan)), 1, 10_000))
        performer = _performer(blobs, tmp_path)
        fuzzing = asyncio.create_task(performer.perform(Task("task", "job", work, 300), _permit))
        try:
            await asyncio.wait_for(is_reading.wait(), 200)
            if is_killed:
                Outbox(tmp_path / "outbox", blobs, AsyncMock())
            else:
                await asyncio.wait(
                    [asyncio.create_task(performer._equipment.outbox.hand_in_all())], timeout=1
                )
            assert len([*tmp_path.glob("outbox/*.trace")]) == 1
        finally:
            await stop(fuzzing)
            await performer.close()

    monkeypatch.setattr(Installer, "require_undamaged", read_for_ever)
    asyncio.run(story())
