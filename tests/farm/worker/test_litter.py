"""What a controller's earlier runs have left in its temporary folder costs no later run."""

import asyncio
import dataclasses
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.farm.storage.access.memory import MemoryStorage
from tests.farm.worker.scripted_runs import fuzz_each
from tests.farm.worker.test_performer import _performer, _permit
from tests.night.toys import toy_target
from winnow.farm.config import JobLimits
from winnow.farm.messages import Fuzzed, Outcome, Replay, Replayed, Task
from winnow.farm.worker.child_handle import ChildHandle
from winnow.farm.worker.sandbox import Sandbox
from winnow.fuzz.campaign import fuzz
from winnow.replay.attempt import Subsequence
from winnow.trace.outcome import Reason
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology


@pytest.fixture
def littering(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Target:
    """Each start leaves a file behind, as a killed JVM does that has unpacked a library."""
    open_child = ChildHandle.open

    async def open_with_little_room(sandbox: Sandbox) -> ChildHandle:
        return await open_child(dataclasses.replace(sandbox, limits=JobLimits(disk_bytes=10**7)))

    monkeypatch.setattr(ChildHandle, "open", open_with_little_room)
    toy = load_target(toy_target(tmp_path / "toy"))
    litter = 'head -c 2200000 /dev/urandom > "$(mktemp)"; exec "$@"'
    return replace(toy, command=("sh", "-c", litter, "sh", *toy.command))


def test_a_build_is_not_blamed_for_the_litter_of_all_its_runs_in_a_shift(
    littering: Target, tmp_path: Path
) -> None:
    (outcome,) = fuzz_each([littering], tmp_path, book="0" * 64, seconds=10, is_one_run=False)
    runs = outcome.outcomes.runs if isinstance(outcome, Fuzzed) else {}
    assert runs or "no verdict" in str(outcome)  # every run was lost to this machine's load
    assert not runs.keys() & {Reason.BUILD_AT_FAULT, Reason.OVER_LIMIT}


def test_no_replay_fails_for_the_litter_of_those_before_it(
    littering: Target, tmp_path: Path
) -> None:
    async def replay_often() -> list[Outcome]:
        blobs = MemoryStorage().blobs
        trace, performer = await blobs.put(recorded.read_bytes()), _performer(blobs, tmp_path)
        task = Task("task", "job", Replay(trace, 0, Subsequence(()), False), 120)
        try:
            return [await performer.perform(task, _permit) for _ in range(12)]
        finally:
            await performer.close()

    recorded = tmp_path / "recorded.trace"
    fuzz(littering, load_topology("ring:4"), 1, 100, recorded)
    assert [each for each in asyncio.run(replay_often()) if not isinstance(each, Replayed)] == []
