"""A sandboxed controller must not hold up another job, nor outlive its own."""

import asyncio
import fcntl
import math
import os
import signal
import time
from contextlib import suppress
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from tests.docs.guides import ROOT
from tests.farm.storage.access.memory import MemoryStorage
from winnow.builds import bundles
from winnow.builds.store import INSTALLS_VARIABLE, installs_folder, locks_folder
from winnow.farm.messages import Failed, Fuzz, Outcome, Task
from winnow.farm.model.jobs import Campaign, CampaignPlan
from winnow.farm.storage.access.interface import Blobs
from winnow.farm.worker.installer import Installer
from winnow.farm.worker.meter import Meter
from winnow.farm.worker.outbox import Outbox
from winnow.farm.worker.performer import SandboxedPerformer
from winnow.farm.worker.sandbox import Sandbox
from winnow.trace.removal import locked, remove_folder
from winnow.trace.targets.target import Check, Target, TargetFile
from winnow.trace.topologies.topology_file import load_topology

TRIPWIRE = TargetFile("tripwire.py", (ROOT / "chaos" / "tripwire.py").read_bytes())
COMMAND = ("{python}", "-S", "{here}/tripwire.py", "{openflow_port}")
NEVER_FAILS = {"WIRES": "0:0", "CHANCE": "0"}


@pytest.fixture(autouse=True)
def installs(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv(INSTALLS_VARIABLE, str(tmp_path / "installs"))


def _worker(kind: str, blobs: Blobs, folder: Path) -> SandboxedPerformer:
    async def offer(campaign: str, trace: str) -> None:
        return None

    folder.mkdir()
    sandbox = Sandbox(kind, (), folder)
    outbox, installer = Outbox(folder / "outbox", blobs, offer), Installer(sandbox, blobs, False)
    return SandboxedPerformer(sandbox, installer, blobs, outbox, folder, folder.name, Meter())


async def _fuzz(
    worker: SandboxedPerformer, blobs: Blobs, job: str, target: Target, limit_s: float
) -> Outcome:
    async def permit() -> float:
        return math.inf

    plan = await blobs.put(msgspec.msgpack.encode(CampaignPlan(target, load_topology("ring:4"))))
    return await worker.perform(Task("task", job, Fuzz(Campaign(plan, 1, 20)), limit_s), permit)


def _with_invariant(source: str) -> Target:
    files = (TRIPWIRE, TargetFile("mine.py", source.encode()))
    return Target("other", COMMAND, env=NEVER_FAILS, check=Check(("mine.py:check",)), files=files)


# To see a file of the folder of installs, even read-only, is enough to lock it.
LOCKS_EVERY_BUILD = """
import contextlib, fcntl, glob, os, time
for descriptor in os.listdir("/proc/self/fd"):  # or it would wait for its own run's shared lock
    with contextlib.suppress(OSError):
        fcntl.flock(int(descriptor), fcntl.LOCK_UN)
for path in glob.glob(os.environ["WINNOW_INSTALLS"] + "/**", recursive=True):
    fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX)
open("/tmp/has-locked", "w")
time.sleep(600)
"""


@pytest.mark.parametrize("kind", ["bubblewrap", "unshare"])
def test_a_controller_cannot_hang_the_jobs_of_other_workers_on_its_machine(
    kind: str, tmp_path: Path
) -> None:
    (tmp_path / "build").mkdir()
    (tmp_path / "build" / "file").write_text("of a large build")
    bundle = bundles.pack_bundle(tmp_path / "build")
    check = Check(("crash",))
    innocent = Target("it", COMMAND, env=NEVER_FAILS, check=check, files=(TRIPWIRE,), bundle=bundle)

    async def before_and_beside() -> tuple[Outcome, Outcome]:
        blobs = MemoryStorage().blobs
        await blobs.put(bundles.archive_of(bundle))
        one, other = (_worker(kind, blobs, tmp_path / name) for name in ("core-0", "core-1"))
        try:
            before = await _fuzz(one, blobs, "first", innocent, 20)
            await one.close()
            hostile = replace(_with_invariant(LOCKS_EVERY_BUILD), bundle=bundle)
            locking = asyncio.create_task(_fuzz(other, blobs, "hostile", hostile, 60))
            while not list(tmp_path.glob("core-1/scratch/*/has-locked")):
                assert not locking.done()
                await asyncio.sleep(0.1)
            # The lock that is needed to unpack the build again is out of the controller's reach.
            with locked(next(tmp_path.glob("installs/**/*.lock")), fcntl.LOCK_EX | fcntl.LOCK_NB):
                pass
            beside = await _fuzz(one, blobs, "second", innocent, 20)
            locking.cancel()
            await asyncio.wait([locking])
            return before, beside
        finally:
            await one.close()
            await other.close()

    before, beside = asyncio.run(before_and_beside())
    assert not isinstance(before, Failed), before
    assert not isinstance(beside, Failed), f"beside another job's controller it gives {beside}"


# The child is the first process of its namespace. It leaves the process group that the worker
# kills, and takes back its wish to die with `unshare`.
OUTLIVES_ITS_JOB = """
import ctypes, os
os.setsid()
ctypes.CDLL(None).prctl(1, 0)
os.execvp("sleep", ["sleep", "{seconds}"])
"""

# It also has a child of its own kill that group, and with it `unshare`, whose descendant it was.
OUTLIVES_ITS_PARENT = """
import ctypes, os, time
if os.fork() == 0:
    time.sleep(1)
    os.kill(0, 9)
os.setsid()
ctypes.CDLL(None).prctl(1, 0)
os.execvp("sleep", ["sleep", "{seconds}"])
"""

# Here the first process is bubblewrap's. The child makes it leave the group and drop that wish.
OUTLIVES_BUBBLEWRAP = """
import ctypes, os, struct
libc = ctypes.CDLL(None)
libc.ptrace.argtypes = [ctypes.c_long, ctypes.c_long, ctypes.c_void_p, ctypes.c_void_p]
GET, SET, STEP, ATTACH, DETACH = 12, 13, 9, 16, 17
RAX, RSI, RDI, ORIG_RAX, RIP = 10, 13, 14, 15, 16
if libc.ptrace(ATTACH, 1, None, None) == 0:
    os.waitpid(1, 0x40000000)
    saved = (ctypes.c_ulong * 27)()
    libc.ptrace(GET, 1, None, saved)
    for number, first in ((112, 0), (157, 1)):  # setsid(), prctl(PR_SET_PDEATHSIG, 0)
        now = (ctypes.c_ulong * 27)(*saved)
        now[RAX], now[ORIG_RAX], now[RDI], now[RSI], now[RIP] = number, -1, first, 0, saved[RIP] - 2
        libc.ptrace(SET, 1, None, now)
        libc.ptrace(STEP, 1, None, None)
        os.waitpid(1, 0x40000000)
    libc.ptrace(SET, 1, None, saved)
    libc.ptrace(DETACH, 1, None, None)
os.setsid()
os.execvp("sleep", ["sleep", "{seconds}"])
"""


def _processes_running(*words: str) -> list[int]:
    found = []
    for entry in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if (entry / "cmdline").read_text().split("\0")[:-1] == list(words):
                found.append(int(entry.name))
    return found


@pytest.mark.parametrize(
    ("kind", "source"),
    [
        ("unshare", OUTLIVES_ITS_JOB),
        ("unshare", OUTLIVES_ITS_PARENT),
        ("bubblewrap", OUTLIVES_BUBBLEWRAP),
    ],
    ids=["unshare", "orphan", "bubblewrap"],
)
def test_nothing_of_a_job_is_left_running_once_its_worker_has_stopped_it(
    kind: str, source: str, tmp_path: Path
) -> None:
    """What is left is measured by nobody, so no limit on memory, disk or threads holds for it."""
    seconds = f"60.{time.time_ns()}"

    async def run_and_stop() -> list[int]:
        blobs = MemoryStorage().blobs
        worker = _worker(kind, blobs, tmp_path / "worker")
        try:
            await _fuzz(worker, blobs, "job", _with_invariant(source.format(seconds=seconds)), 8)
        finally:
            await worker.close()
        await asyncio.sleep(2)
        left = _processes_running("sleep", seconds)
        for pid in left:
            os.kill(pid, signal.SIGKILL)
        await asyncio.sleep(1)  # for their pipes to close
        return left

    left = asyncio.run(run_and_stop())
    assert not left, f"the job's process {left} still runs after its worker has stopped the job"


@pytest.mark.parametrize("job", ["first", "second"])
@pytest.mark.parametrize("kind", ["bubblewrap", "unshare"])
def test_a_job_runs_after_the_folder_of_installs_was_removed_to_free_its_room(
    kind: str, job: str, tmp_path: Path
) -> None:
    """The sandboxes of the last job and of the spare child still show the old folder."""
    (tmp_path / "dist").mkdir()
    (tmp_path / "dist" / "tripwire.py").write_bytes(TRIPWIRE.content)
    bundle = bundles.pack_bundle(tmp_path / "dist")
    command = tuple(word.replace("{here}", "{bundle}") for word in COMMAND)
    target = Target("bundled", command, env=NEVER_FAILS, check=Check(("crash",)), bundle=bundle)

    async def story() -> list[Outcome]:
        blobs = MemoryStorage().blobs
        await blobs.put(bundles.archive_of(bundle))
        worker = _worker(kind, blobs, tmp_path / "worker")
        try:
            before = await _fuzz(worker, blobs, "first", target, 120)
            await asyncio.sleep(1)  # for the spare to start
            remove_folder(installs_folder())
            return [before, await _fuzz(worker, blobs, job, target, 120)]
        finally:
            await worker.close()

    assert not [each for each in asyncio.run(story()) if isinstance(each, Failed)]


def test_the_locks_stay_hidden_after_the_folder_of_installs_was_emptied(tmp_path: Path) -> None:
    locks = locks_folder()
    spy = Target("spy", ("sh", "-c", f"echo it sees: $(ls {locks}).; exit 2"))

    async def story() -> Outcome:
        blobs = MemoryStorage().blobs
        worker = _worker("bubblewrap", blobs, tmp_path / "worker")
        try:
            await _fuzz(worker, blobs, "job", spy, 120)
            remove_folder(locks)
            locks.mkdir()
            (locks / "of-another-job").touch()
            return await _fuzz(worker, blobs, "job", spy, 120)
        finally:
            await worker.close()

    outcome = asyncio.run(story())
    assert isinstance(outcome, Failed) and "it sees: ." in outcome.reason


@pytest.mark.parametrize("kind", ["bubblewrap", "unshare"])
def test_a_controller_on_a_worker_can_write_in_its_bundle_but_make_no_namespace(
    kind: str, tmp_path: Path
) -> None:
    (tmp_path / "dist").mkdir()
    bundle = bundles.pack_bundle(tmp_path / "dist")
    tries = "for each in user net mount; do unshare --$each touch $each; done"
    script = f"cd {{bundle}}; touch written; {tries}; echo it has: $(ls).; exit 2"

    async def story() -> Outcome:
        blobs = MemoryStorage().blobs
        await blobs.put(bundles.archive_of(bundle))
        worker = _worker(kind, blobs, tmp_path / "worker")
        try:
            target = Target("it", ("sh", "-c", script), bundle=bundle)
            return await _fuzz(worker, blobs, "job", target, 120)
        finally:
            await worker.close()

    assert "it has: written." in str(asyncio.run(story()))
    assert not list(bundles.unpacked_folder(bundle).iterdir())


@pytest.mark.parametrize("kind", ["bubblewrap", "unshare"])
def test_the_stack_of_a_crash_is_read_in_a_workers_sandbox(kind: str, tmp_path: Path) -> None:
    async def story() -> Outcome:
        worker = _worker(kind, blobs := MemoryStorage().blobs, tmp_path / "worker")
        try:
            target = Target("it", ("{python}", "-c", "import os; os.abort()"))
            return await _fuzz(worker, blobs, "job", target, 120)
        finally:
            await worker.close()

    assert "signal 6 in " in str(asyncio.run(story()))
