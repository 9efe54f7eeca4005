"""Once a fuzzing run has met a violation, no error deletes its trace or forgets it."""

import asyncio
import errno
import os
import signal
import sys
from collections.abc import Awaitable, Callable
from contextlib import nullcontext
from pathlib import Path
from typing import Any, NoReturn

import msgspec
import pytest
from msgspec.structs import replace

from bench.farm.rig import wait_until
from bench.farm.standin import standin_trace
from tests.farm.simulation.test_setbacks import PLANTED
from tests.farm.storage.access.memory import MemoryStorage
from tests.farm.worker.scripted_runs import KINDS
from tests.farm.worker.test_performer import _permit
from tests.night.toys import toy_target
from winnow.builds import bundles, layers
from winnow.builds.store import INSTALLS_VARIABLE
from winnow.farm.messages import Fuzz, Fuzzed, Taken, Task
from winnow.farm.model.jobs import Campaign, CampaignPlan, Receipt, doubt_about
from winnow.farm.runtime.service import write_private
from winnow.farm.runtime.tasks import stop
from winnow.farm.worker import outbox
from winnow.farm.worker.child_handle import ChildFailedError, ChildHandle
from winnow.farm.worker.child_requests import VIOLATION_NOTICE, ChildAnswer, NextRun, frame
from winnow.farm.worker.installer import Installer
from winnow.farm.worker.left_traces import note_fuzzing, rescue_left_traces
from winnow.farm.worker.meter import Meter
from winnow.farm.worker.performer import SandboxedPerformer
from winnow.farm.worker.sandbox import Sandbox
from winnow.trace.blocks import MAGIC
from winnow.trace.events import Summary
from winnow.trace.file import parse_trace, with_summary
from winnow.trace.outcome import Reason
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.generators import generate

pytestmark = pytest.mark.anyio


class Scene:
    """A real worker fuzzes a controller that crashes, and whose build has a bundle."""

    def __init__(self, folder: Path, monkeypatch: pytest.MonkeyPatch) -> None:
        monkeypatch.setenv(INSTALLS_VARIABLE, str(folder / "installs"))
        (folder / "dist").mkdir()
        (folder / "dist" / "manual").write_text("No run reads this.")
        self.bundle = bundles.pack_bundle(folder / "dist")
        self.target = replace(load_target(toy_target(folder / "toy", "crash")), bundle=self.bundle)
        self.handed_in: list[Summary] = []
        self.blobs, self.folder, self._monkeypatch = MemoryStorage().blobs, folder, monkeypatch
        self.outbox = outbox.Outbox(folder / "outbox", self.blobs, self._take)
        sandbox = Sandbox("bubblewrap", (), folder)
        if flaw := sandbox.flaw():
            pytest.skip(f"bubblewrap does not work on this machine: {flaw}")
        installer = Installer(sandbox, self.blobs, False)
        parts = sandbox, installer, self.blobs, self.outbox, folder, "me", Meter()
        self.performer = SandboxedPerformer(*parts)

    async def _take(self, _campaign: str, trace: str) -> Taken:
        self.handed_in.append(parse_trace(await self.blobs.get(trace)).summary)
        return Taken(Receipt(trace, "job"))

    async def fuzz(
        self, at_the_violation: Callable[[ChildHandle], object], **settings: Any
    ) -> Fuzzed:
        """Calls the function at the very moment when the worker hears of the first violation."""
        calls = [at_the_violation]

        def note(child: ChildHandle, has_seen: bool) -> None:
            vars(child)["seen"] = has_seen
            if has_seen and calls:
                calls.pop()(child)

        watched = property(lambda child: vars(child)["seen"], note)
        self._monkeypatch.setattr(ChildHandle, "has_seen_a_violation", watched, raising=False)
        await self.blobs.put(bundles.archive_of(self.bundle))
        plan = msgspec.msgpack.encode(CampaignPlan(self.target, generate("ring:4")))
        work = Fuzz(Campaign(await self.blobs.put(plan), 1, 10_000), **settings)
        delivering = asyncio.create_task(self.outbox.deliver())
        self.task = asyncio.create_task(
            self.performer.perform(Task("1", "job", work, 300), _permit)
        )
        try:
            answer = await self.task
            await asyncio.wait_for(self.outbox.hand_in_all(), 120)
        finally:
            await stop(delivering)
            await self.performer.close()
        assert isinstance(answer, Fuzzed) and not calls
        return answer


@pytest.fixture
async def scene(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Scene:
    return Scene(tmp_path, monkeypatch)


def _failing(number: int) -> Callable[..., NoReturn]:
    def fail(*_: object, **__: object) -> NoReturn:
        raise OSError(number, os.strerror(number))

    return fail


@pytest.mark.parametrize("kind", KINDS)
async def test_a_run_that_is_stopped_after_its_violation_still_hands_its_trace_in(
    scene: Scene, kind: str
) -> None:
    answer = await scene.fuzz(lambda _: scene.task.cancel(), **KINDS[kind])
    assert answer.outcomes.runs[Reason.VIOLATION] == len(scene.handed_in) == 1


async def test_a_run_whose_child_is_killed_after_its_violation_is_not_lost(scene: Scene) -> None:
    reported = []

    def kill(child: ChildHandle) -> None:
        reported.append(scene.performer.runs_so_far)
        os.killpg(child.pid or 0, signal.SIGKILL)

    answer = await scene.fuzz(kill)
    assert reported[0] and reported[0].runs == {Reason.UNCONFIRMED: 1}
    assert answer.outcomes.runs in ({Reason.UNCONFIRMED: 1}, {Reason.VIOLATION: 1})


async def test_a_trace_that_fills_the_disk_is_handed_in_from_memory(
    scene: Scene, monkeypatch: pytest.MonkeyPatch
) -> None:
    def fill(_: ChildHandle) -> None:
        monkeypatch.setattr(Sandbox, "require_room", _failing(errno.ENOSPC))
        monkeypatch.setattr(outbox, "write_private", _failing(errno.ENOSPC))

    answer = await scene.fuzz(fill)
    assert answer.receipt and not answer.is_undelivered and len(scene.handed_in) == 1


async def test_a_failure_is_handed_in_with_a_doubt_if_its_build_cannot_be_read_back(
    scene: Scene, monkeypatch: pytest.MonkeyPatch
) -> None:
    manual = str(bundles.unpacked_folder(scene.bundle) / "manual")

    def open_but_the_manual(path: str, *mode: Any, **more: Any) -> Any:
        return _failing(errno.EIO)() if path == manual else Path(path).open(*mode, **more)

    def fail_to_read(_: ChildHandle) -> None:
        monkeypatch.setattr(layers, "open", open_but_the_manual, raising=False)

    answer = await scene.fuzz(fail_to_read)
    assert answer.is_in_doubt and doubt_about(*scene.handed_in)


async def test_a_failure_on_a_damaged_build_is_not_handed_in_but_stays_on_the_worker(
    scene: Scene,
) -> None:
    manual = bundles.unpacked_folder(scene.bundle) / "manual"
    with pytest.raises(OSError, match="damaged"):
        await scene.fuzz(lambda _: manual.write_text("No run reads that."))
    (kept,) = scene.folder.glob("outbox/*")
    assert not scene.handed_in and parse_trace(kept.read_bytes()).summary.violation


async def test_a_trace_reaches_the_disk_after_all_if_the_farm_does_not_take_it_from_memory(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    write = write_private

    def repair_the_disk(*_: str) -> Awaitable[None]:
        monkeypatch.setattr(outbox, "write_private", write)
        return asyncio.sleep(0)

    monkeypatch.setattr(outbox, "write_private", _failing(errno.EIO))
    monkeypatch.setattr(outbox, "RECEIPT_PATIENCE_S", 0)
    await outbox.Outbox(tmp_path, MemoryStorage().blobs, repair_the_disk).send("job", b"a trace")
    assert [each.read_bytes() for each in tmp_path.glob("job.*.trace")] == [b"a trace"]


async def test_a_notice_that_lay_unread_while_the_agent_was_paused_still_counts(
    tmp_path: Path,
) -> None:
    go, sent = tmp_path / "go", tmp_path / "sent"
    program = f"""
import os, pathlib, time
os.read(0, 4)
pathlib.Path({str(go)!r}).touch()
time.sleep(0.2)
os.write(1, {VIOLATION_NOTICE + bytes(frame(ChildAnswer(file=b"a trace")))!r})
pathlib.Path({str(sent)!r}).touch()
time.sleep(600)
"""
    child = await ChildHandle.open(Sandbox("none", (), tmp_path), [sys.executable, "-c", program])
    answers = []

    async def ask() -> None:
        answers.append(await child.ask(NextRun(), 300))

    asking = asyncio.create_task(ask())
    while not go.exists():
        await asyncio.sleep(0.01)
    wait_until(sent.exists, 60)  # which holds the event loop up, as a pause does
    asking.cancel()
    await asyncio.wait([asking])
    await child.close()
    assert [each.file for each in answers] == [b"a trace"]


@pytest.mark.parametrize("is_a_link", [False, True])
async def test_a_complete_trace_is_taken_from_a_child_that_died_before_it_answered(
    tmp_path: Path, is_a_link: bool
) -> None:
    (trace := tmp_path / "trace").write_bytes(MAGIC + b"and the rest")
    program = f"""
import os, shutil, tempfile
os.read(0, 4)
os.write(1, {VIOLATION_NOTICE!r})
{"os.symlink" if is_a_link else "shutil.copy"}({str(trace)!r}, tempfile.gettempdir() + "/out")
"""
    child = await ChildHandle.open(Sandbox("none", (), tmp_path), [sys.executable, "-c", program])
    with pytest.raises(ChildFailedError) if is_a_link else nullcontext():
        assert (await child.ask(NextRun(), 300)).file == trace.read_bytes()


def test_an_agent_that_was_killed_hands_in_the_trace_that_its_child_had_completed(
    tmp_path: Path,
) -> None:
    failing = standin_trace(PLANTED, "look", "run")
    clean = with_summary(failing, replace(parse_trace(failing).summary, violation=None))
    for job, trace in {"failed": failing, "clean": clean, "early": None}.items():
        (scratch := tmp_path / job).mkdir()
        note_fuzzing(tmp_path, job, scratch)
        if trace:
            (scratch / "out").write_bytes(trace)
    rescue_left_traces(tmp_path)
    (rescued,) = (tmp_path / "outbox").iterdir()
    assert rescued.match("failed.*.trace") and rescued.read_bytes() == failing
