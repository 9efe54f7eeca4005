import asyncio
import math
import shutil
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from winnow.farm.jobs import Campaign, CampaignPlan
from winnow.farm.messages import Failed, Fuzz, Outcome, Task
from winnow.farm.store.memory import MemoryStorage
from winnow.farm.worker.disk import Outbox
from winnow.farm.worker.installer import Installer
from winnow.farm.worker.meter import Meter
from winnow.farm.worker.performer import SandboxedPerformer
from winnow.farm.worker.sandbox import Sandbox
from winnow.trace.target import Target
from winnow.trace.topology_file import load_topology


async def _fuzz(command: str, folder: Path, limit_s: float = 120) -> Outcome:
    async def permit() -> float:
        return math.inf

    async def offer(campaign: str, trace: str) -> None:
        return None

    blobs, sandbox = MemoryStorage().blobs, Sandbox("none", (), folder)
    outbox = Outbox(folder / "outbox", blobs, offer)
    installer = Installer(sandbox, False)
    performer = SandboxedPerformer(sandbox, installer, blobs, outbox, folder, "me", Meter())
    plan = CampaignPlan(Target("test", ("sh", "-c", command)), load_topology("ring:4"))
    campaign = Campaign(await blobs.put(msgspec.msgpack.encode(plan)), seed=1, events=100)
    try:
        return await performer.perform(Task("task", "job", Fuzz(campaign), limit_s), permit)
    finally:
        await performer.close()


def test_a_controller_that_does_not_start_is_blamed_with_its_last_words(tmp_path: Path) -> None:
    outcome = asyncio.run(_fuzz("echo no such option; exit 2", tmp_path))
    assert isinstance(outcome, Failed)
    assert (outcome.blame, "no such option" in outcome.reason) == ("task", True)


def test_a_task_that_hangs_is_stopped_and_its_scratch_is_cleared(tmp_path: Path) -> None:
    outcome = asyncio.run(_fuzz("sleep 1000", tmp_path, limit_s=2))
    assert isinstance(outcome, Failed) and "was stopped" in outcome.reason
    assert not list((tmp_path / "scratch").iterdir())


def test_a_disk_that_was_full_for_a_while_is_not_blamed_on_the_job(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    full, seen = tmp_path / "full", tmp_path / "seen"

    def disk_usage(_: object) -> SimpleNamespace:
        if not full.exists():
            return SimpleNamespace(free=2**40)
        seen.touch()
        return SimpleNamespace(free=0)

    monkeypatch.setattr(shutil, "disk_usage", disk_usage)
    command = f"touch {full}; until [ -e {seen} ]; do sleep 0.1; done; rm {full}; exit 1"
    with pytest.raises(OSError, match="nearly full"):
        asyncio.run(_fuzz(command, tmp_path))
