"""A controller that takes too much of the machine fails its own job, and the worker goes on."""

import asyncio
import itertools
import math
import os
import shutil
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from chaos.aimed.greedy import APPETITES, NESTING, STAY_AWAKE, STEALTHY_APPETITES
from chaos.lab import LIMITS
from tests.farm.storage.access.memory import MemoryStorage
from winnow.farm.config import JobLimits
from winnow.farm.messages import Failed, Fuzz, Fuzzed, Outcome, Task
from winnow.farm.model.jobs import Campaign, CampaignPlan
from winnow.farm.worker import child_handle
from winnow.farm.worker.child_handle import ChildFailedError, ChildHandle
from winnow.farm.worker.child_requests import LENGTH, ChildAnswer, NextRun, RunFuzzer
from winnow.farm.worker.installer import Installer
from winnow.farm.worker.meter import Meter
from winnow.farm.worker.outbox import Outbox
from winnow.farm.worker.performer import SandboxedPerformer
from winnow.farm.worker.sandbox import TIGHT, Sandbox
from winnow.testbed.processes import memory
from winnow.trace.outcome import Reason, RunOutcome
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology_file import load_topology

_GIVE_UP = "echo it ran; exit 2"
_MEASURE = """
import os, pathlib
from winnow.farm.config import JobLimits
from winnow.farm.worker.limits import exceeded_limit
for name in ("small", "large"):
    print(bool(exceeded_limit(JobLimits(disk_bytes=2**20), os.getpid(), pathlib.Path(name), False)))
"""


def _fuzz_each(commands: list[str], sandbox: Sandbox) -> list[Outcome | OSError]:
    """One worker gets a job for each of these controllers, one after the other."""

    async def permit() -> float:
        return math.inf

    async def offer(campaign: str, trace: str) -> None:
        return None

    async def work() -> list[Outcome | OSError]:
        blobs, folder = MemoryStorage().blobs, sandbox.folder
        installer, outbox = Installer(sandbox, blobs, False), Outbox(folder / "out", blobs, offer)
        performer = SandboxedPerformer(sandbox, installer, blobs, outbox, folder, "me", Meter())
        outcomes: list[Outcome | OSError] = []
        try:
            for job, command in enumerate(commands):
                plan = CampaignPlan(Target("test", ("sh", "-c", command)), load_topology("ring:4"))
                campaign = Campaign(await blobs.put(msgspec.msgpack.encode(plan)), 1, 100)
                try:
                    task = Task("task", str(job), Fuzz(campaign), 120)
                    outcomes.append(await performer.perform(task, permit))
                except OSError as error:
                    outcomes.append(error)
        finally:
            await performer.close()
        return outcomes

    return asyncio.run(work())


def _ended(outcome: Outcome | OSError, reason: Reason) -> bool:
    return isinstance(outcome, Fuzzed) and outcome.outcomes.runs == {reason: 1}


def _blames_the_job(outcome: Outcome | OSError, words: str) -> bool:
    if isinstance(outcome, Fuzzed):
        return _ended(outcome, Reason.BUILD_AT_FAULT) and words in outcome.unjudged
    return isinstance(outcome, Failed) and outcome.blame == "task" and words in outcome.reason


@pytest.mark.parametrize("resource", APPETITES)
@pytest.mark.parametrize("kind", TIGHT)
def test_a_controller_that_takes_too_much_is_blamed_and_the_next_job_runs(
    kind: str, resource: str, tmp_path: Path
) -> None:
    sandbox = Sandbox(kind, (), tmp_path, limits=JobLimits(**LIMITS))
    greedy, following = _fuzz_each([f"{APPETITES[resource]}; {STAY_AWAKE}", _GIVE_UP], sandbox)
    assert _blames_the_job(greedy, f"`{resource}`")
    assert _blames_the_job(following, "it ran")
    assert not list((tmp_path / "scratch").iterdir())


def test_to_take_too_much_may_be_a_bug_that_comes_only_now_and_then(
    tmp_path: Path,
) -> None:
    sandbox = Sandbox("bubblewrap", (), tmp_path, limits=JobLimits(**LIMITS))
    (greedy,) = _fuzz_each([f"{APPETITES['memory_bytes']}; {STAY_AWAKE}"], sandbox)
    assert _ended(greedy, Reason.BUILD_AT_FAULT)


@pytest.mark.parametrize("kills", [0, 1])
def test_the_death_of_the_child_may_be_a_bug_only_if_the_memory_has_run_out(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, kills: int
) -> None:
    counters = tmp_path / "vmstat"
    counters.write_text("oom_kill 0\n")
    monkeypatch.setattr(memory, "COUNTERS", counters)
    script = f"head -c 1 > /dev/null; echo oom_kill {kills} > {counters}; kill -9 $$"

    async def ask() -> None:
        child = await ChildHandle.open(Sandbox("none", (), tmp_path), ["sh", "-c", script])
        await child.ask(NextRun(), 120)

    with pytest.raises(ChildFailedError) as failure:
        asyncio.run(ask())
    assert failure.value.outcome and failure.value.outcome.ending == (
        "unknown" if kills else "lost"
    )


@pytest.mark.parametrize("kind", TIGHT)
def test_the_kernel_is_told_to_take_the_controller_before_the_worker(
    kind: str, tmp_path: Path
) -> None:
    command = "echo its score is $(cat /proc/self/oom_score_adj); exit 2"
    (outcome,) = _fuzz_each([command], Sandbox(kind, (), tmp_path))
    assert _blames_the_job(outcome, "its score is 1000")


@pytest.mark.parametrize("way", STEALTHY_APPETITES)
def test_what_a_controller_takes_out_of_sight_counts_too(way: str, tmp_path: Path) -> None:
    sandbox = Sandbox("bubblewrap", (), tmp_path, limits=JobLimits(**LIMITS))
    (greedy,) = _fuzz_each([f"{STEALTHY_APPETITES[way]}; {STAY_AWAKE}"], sandbox)
    assert _blames_the_job(greedy, f"`{way.partition('-')[0]}`")


@pytest.mark.parametrize("place", ["/tmp", "{state_dir}"])
def test_folders_nested_thousands_deep_are_cleared_away(place: str, tmp_path: Path) -> None:
    nesting = f"cd {place}; {NESTING}; {_GIVE_UP}"
    outcomes = _fuzz_each([nesting, _GIVE_UP], Sandbox("bubblewrap", (), tmp_path))
    assert all(_blames_the_job(outcome, "it ran") for outcome in outcomes), outcomes
    assert not list((tmp_path / "scratch").iterdir())


def test_a_disk_that_a_controller_filled_has_room_again_for_the_next_job(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def disk_usage(_: object) -> SimpleNamespace:
        return SimpleNamespace(free=0 if list(tmp_path.glob("scratch/*/junk")) else 2**40)

    monkeypatch.setattr(shutil, "disk_usage", disk_usage)
    commands = [f"touch /tmp/junk; timeout 2 sh -c '{STAY_AWAKE}'", _GIVE_UP]
    filling, following = _fuzz_each(commands, Sandbox("bubblewrap", (), tmp_path))
    assert isinstance(filling, OSError)
    assert _blames_the_job(following, "it ran")


@pytest.mark.parametrize("free_mb", [50, 500], ids=["by itself", "mostly by others"])
def test_a_controller_that_fills_the_disk_by_itself_may_have_a_bug(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, free_mb: int
) -> None:
    """It writes 40 MB, which is far below its limit, and the disk is then full."""

    def disk_usage(_: object) -> SimpleNamespace:
        return SimpleNamespace(free=0 if list(tmp_path.glob("scratch/*/full")) else free_mb * 10**6)

    monkeypatch.setattr(shutil, "disk_usage", disk_usage)
    command = f"head -c 40000000 /dev/urandom > /tmp/log; touch /tmp/full; {STAY_AWAKE}"
    sandbox = Sandbox("bubblewrap", (), tmp_path, limits=JobLimits(disk_bytes=200 * 10**6))
    (outcome,) = _fuzz_each([command], sandbox)
    if free_mb == 50:
        assert _ended(outcome, Reason.BUILD_AT_FAULT)
    else:
        assert isinstance(outcome, OSError)


def test_a_controller_that_needs_the_little_room_that_others_have_left_is_not_blamed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def disk_usage(_: object) -> SimpleNamespace:
        return SimpleNamespace(free=0 if list(tmp_path.glob("scratch/*/full")) else 30 * 10**6)

    monkeypatch.setattr(shutil, "disk_usage", disk_usage)
    command = f"head -c 20000000 /dev/urandom > /tmp/log; touch /tmp/full; {STAY_AWAKE}"
    (outcome,) = _fuzz_each([command], Sandbox("bubblewrap", (), tmp_path))
    assert isinstance(outcome, OSError)


def test_a_worker_with_no_limit_needs_no_more_room_than_one_with_the_usual(tmp_path: Path) -> None:
    """`winnow fuzz --keep-going` has such workers, and must run on a disk that is mostly full."""
    usual = Sandbox("none", (), tmp_path)
    unlimited = Sandbox("none", (), tmp_path, limits=JobLimits(disk_bytes=sys.maxsize))
    assert unlimited.room_for_fuzzing_bytes() == usual.room_for_fuzzing_bytes()


@pytest.mark.parametrize("ending", ["answers", "has cleared up"])
def test_a_child_that_fills_the_disk_may_have_a_bug_however_soon_it_ends(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, ending: str
) -> None:
    """It ends before the next look at the disk, or its file has gone when that finds it full."""
    full, reply = tmp_path / "full", tmp_path / "reply"
    answer = msgspec.msgpack.encode(ChildAnswer())
    reply.write_bytes(LENGTH.pack(len(answer)) + answer)
    looks_at_the_log = itertools.count(1)

    def disk_usage(_: object) -> SimpleNamespace:
        for log in tmp_path.glob("scratch/*/log"):
            if ending == "answers" or next(looks_at_the_log) <= 4:
                return SimpleNamespace(free=0 if ending == "answers" else 20 * 10**6)
            log.unlink()
            full.touch()
        return SimpleNamespace(free=0 if full.exists() else 60 * 10**6)

    monkeypatch.setattr(shutil, "disk_usage", disk_usage)
    script = f"head -c 1 > /dev/null; cd {tmp_path}; head -c 40000000 /dev/urandom > log; "
    script += "mv log scratch/*/; " + ("cat reply; " if ending == "answers" else "") + "sleep 100"
    if ending == "answers":
        monkeypatch.setattr(child_handle, "MEASURE_EVERY_S", 1000)

    async def ask() -> None:
        sandbox = Sandbox("none", (), tmp_path, limits=JobLimits(disk_bytes=200 * 10**6))
        child = await ChildHandle.open(sandbox, ["sh", "-c", script])
        try:
            await child.ask(NextRun(), 120)
        finally:
            await child.close()

    with pytest.raises(ChildFailedError, match="filled") as failure:
        asyncio.run(ask())
    assert failure.value.outcome == RunOutcome(Reason.DISK_FULL, str(failure.value))


@pytest.mark.parametrize("kind", TIGHT)
def test_a_controller_can_write_nowhere_that_is_not_measured(kind: str, tmp_path: Path) -> None:
    sandbox = Sandbox(kind, (Path("/usr/share/doc"),), tmp_path)
    scratch = sandbox.make_scratch()
    attack = "for place in /dev /dev/shm /usr/share/doc; do touch $place/new && echo $place; done"
    ran = subprocess.run(sandbox.command(scratch, ["sh", "-c", attack]), capture_output=True)
    assert (ran.stdout, (scratch / "new").exists()) == (b"/dev/shm\n", True)


def test_a_folder_that_the_controller_has_made_unreadable_is_measured(tmp_path: Path) -> None:
    """The measuring process has none of root's rights, as a real worker has none."""
    for name, size_bytes in (("small", 10), ("large", 2**21)):
        (tmp_path / name / "shut").mkdir(parents=True)
        (tmp_path / name / "shut" / "hoard").write_bytes(b"x" * size_bytes)
        (tmp_path / name / "shut").chmod(0)
    rights = "--bounding-set=-dac_override,-dac_read_search"
    command = ["setpriv", rights] * (os.getuid() == 0) + [sys.executable, "-c", _MEASURE]
    measured = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert measured.stdout.split() == ["False", "True"], measured.stderr


def test_what_a_controller_writes_in_a_shared_folder_counts_too(tmp_path: Path) -> None:
    shared, own = tmp_path / "shared", tmp_path / "worker"
    shared.mkdir()
    own.mkdir()
    sandbox = Sandbox("bubblewrap", (), own, writable=(shared,), limits=JobLimits(disk_bytes=2**20))
    hoard = f"head -c 4000000 /dev/zero > {shared}/hoard; timeout 3 sh -c '{STAY_AWAKE}'"
    (greedy,) = _fuzz_each([hoard], sandbox)
    assert _blames_the_job(greedy, "`disk_bytes`")


@pytest.mark.parametrize("free_bytes", [0, 2**30])
def test_a_run_on_a_worker_leaves_the_files_that_have_filled_its_disk(
    tmp_path: Path, free_bytes: int
) -> None:
    """They could otherwise be gone before the worker has measured them."""
    script = (
        "import shutil, types; from winnow.farm.worker import child; "
        f"shutil.disk_usage = lambda _: types.SimpleNamespace(free={free_bytes}); child.main()"
    )
    plan = CampaignPlan(Target("test", ("sh", "-c", _GIVE_UP)), load_topology("ring:4"))

    async def run() -> list[Path]:
        sandbox = Sandbox("none", (), tmp_path)
        child = await ChildHandle.open(sandbox, [sys.executable, "-c", script])
        try:
            await child.ask(RunFuzzer(plan, 1, 100), 120)
            return list(tmp_path.glob("scratch/*/winnow-run-*"))
        finally:
            await child.close()

    assert len(asyncio.run(run())) == (free_bytes == 0)
    assert not list((tmp_path / "scratch").iterdir())


def test_a_run_whose_files_go_just_as_the_disk_is_found_full_is_not_made_again(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def disk_usage(_: object) -> SimpleNamespace:
        logs = list(tmp_path.glob("scratch/*/log"))
        for log in logs:
            log.unlink()
        return SimpleNamespace(free=0 if logs else 50 * 10**6)

    monkeypatch.setattr(shutil, "disk_usage", disk_usage)
    command = f"head -c 40000000 /dev/urandom > /tmp/new; mv /tmp/new /tmp/log; {STAY_AWAKE}"
    sandbox = Sandbox("bubblewrap", (), tmp_path, limits=JobLimits(disk_bytes=200 * 10**6))
    (outcome,) = _fuzz_each([command], sandbox)
    assert _ended(outcome, Reason.DISK_FULL)


def test_a_run_that_fills_the_disk_together_with_another_program_is_not_made_again(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Of the 100 MB that were free, the controller gets 40."""

    def disk_usage(_: object) -> SimpleNamespace:
        return SimpleNamespace(free=0 if list(tmp_path.glob("scratch/*/full")) else 100 * 10**6)

    monkeypatch.setattr(shutil, "disk_usage", disk_usage)
    command = f"head -c 40000000 /dev/urandom > /tmp/log; touch /tmp/full; {STAY_AWAKE}"
    sandbox = Sandbox("bubblewrap", (), tmp_path, limits=JobLimits(disk_bytes=200 * 10**6))
    (outcome,) = _fuzz_each([command], sandbox)
    assert _ended(outcome, Reason.DISK_FULL)
