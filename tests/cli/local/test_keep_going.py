"""`winnow fuzz --keep-going` gives a true verdict, and loses no failure when it is killed."""

import asyncio
import json
import os
import re
import sqlite3
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path
from subprocess import DEVNULL, PIPE
from typing import Any

import msgspec
import pytest

from bench.farm.rig import wait_until
from tests.cli.test_commands import WINNOW, as_json, winnow
from tests.fixes.scripted import build
from tests.night.toys import record_cuts, toy_target
from winnow.builds.trees import ProvidedTree
from winnow.cli.local import keep_going
from winnow.farm.intake.desk import Frontend
from winnow.farm.intake.shapes import NightRequest
from winnow.farm.model.jobs import CampaignPlan, Receipt
from winnow.farm.operate import folder_storage
from winnow.farm.operate.one_process import OneProcessNight
from winnow.farm.worker.child_requests import ChildAnswer
from winnow.farm.worker.fuzzing import Fuzzing
from winnow.testbed.errors import ControllerError
from winnow.trace.errors import BadInputError
from winnow.trace.events import Summary
from winnow.trace.file import parse_cover
from winnow.trace.hashing import blob_id
from winnow.trace.outcome import Reason, RunOutcome
from winnow.trace.removal import remove_folder
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology


def _words(target: Path, folder: Path, topology: str = "ring:4") -> list[str]:
    return ["fuzz", str(target), "-t", topology, "--keep-going", "-j1", "-o", str(folder), "--json"]


def _night(target: Path, topology: str, folder: Path, seconds: int, *more: str) -> tuple[int, Any]:
    done = winnow(*_words(target, folder, topology), "--seconds", str(seconds), *more)
    return done.returncode, json.loads(done.stdout)


def test_a_night_is_not_clean_if_the_controller_never_started_on_the_topology_that_was_asked_for(
    tmp_path: Path,
) -> None:
    target = toy_target(tmp_path / "toy", "small-only")
    status, said = _night(target, "ring:10", tmp_path / "night", 15, "--seed", "1")
    assert status == 4 and said["complaints"]


def test_runs_that_the_controller_flooded_do_not_vanish_from_a_night(tmp_path: Path) -> None:
    """Its first run is sound. In every later one, a port's change sets off an endless flood."""
    target = toy_target(tmp_path / "toy", "flood")
    status, said = _night(target, "ring:4", tmp_path / "night", 20, "--seed=1", "--events=100")
    assert status == 4 and said["complaints"]


def test_a_crash_in_only_the_very_first_start_does_not_vanish_from_a_night(tmp_path: Path) -> None:
    status, said = _night(toy_target(tmp_path / "toy", "cold"), "ring:4", tmp_path / "night", 5)
    assert status == 1 and [Path(each).exists() for each in said["failures"]] == [True]


def test_a_hang_in_only_the_very_first_start_does_not_vanish_from_a_night(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    hung = Summary(0, 0, 0, 0, 0, obstacle=RunOutcome(Reason.HANG, "it hung"))
    monkeypatch.setattr(keep_going, "fuzz", lambda *_: hung)
    monkeypatch.setattr(keep_going, "finish", lambda text, *_: sys.exit(text))
    target = load_target(toy_target(tmp_path / "toy"))
    with pytest.raises(SystemExit, match="it hung"):
        keep_going.keep_going(target, "ring:4", 1, 100, 0, tmp_path / "night", 1, lambda: False)


def test_a_night_raises_no_alarm_on_a_kind_of_network_that_nobody_asked_for(tmp_path: Path) -> None:
    """The controller is a router. It is sound wherever the topology has subnets."""
    target = toy_target(tmp_path / "toy", "router")
    status, said = _night(target, "ring:9,routed", tmp_path / "night", 30, "--events=2000")
    assert (status, said["bugs"]) == (0, [])
    assert all(each["topology"].endswith(",routed") for each in said["coverage"]["topologies"])


def test_a_failure_that_is_still_being_handed_in_when_the_night_ends_is_kept(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The night is interrupted at its first failure, which a busy coordinator takes later."""
    take_finding, offered = Frontend.take_finding, set[str]()

    async def slowly(self: Frontend, campaign: str, trace: str, guessed_by: str = "") -> Receipt:
        offered.add(trace)
        while night.coordinator.nights.open:
            await asyncio.sleep(0.1)
        await asyncio.sleep(2)
        return await take_finding(self, campaign, trace, guessed_by)

    monkeypatch.setattr(Frontend, "take_finding", slowly)
    target = load_target(toy_target(tmp_path / "toy", "crash"))
    request = NightRequest(target, {"ring:4": load_topology("ring:4")}, 600, seed=1)
    night = OneProcessNight(tmp_path / "night", lambda _: None)
    report = asyncio.run(night.run(request, 1, lambda _: bool(offered)))
    assert offered and offered <= {job.trace for job in night.failures.values()}
    assert report.bugs and not report.missing_failures


def test_a_failure_that_its_worker_is_still_checking_when_the_night_ends_is_kept(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    found = set[str]()

    async def slowly(check: Any, trace: bytes) -> Any:
        found.add(blob_id(trace))
        while night.coordinator.nights.open:
            await asyncio.sleep(0.1)
        await asyncio.sleep(1)
        return check(trace)

    monkeypatch.setattr("winnow.farm.worker.fuzzing.vet", slowly)
    target = load_target(toy_target(tmp_path / "toy", "crash"))
    request = NightRequest(target, {"ring:4": load_topology("ring:4")}, 600, seed=1)
    night = OneProcessNight(tmp_path / "night", lambda _: None)
    asyncio.run(night.run(request, 1, lambda _: bool(found)))
    assert found and found <= {job.trace for job in night.failures.values()}


def test_the_next_command_takes_a_trace_that_a_killed_one_had_in_an_outbox(tmp_path: Path) -> None:
    toy, folder = toy_target(tmp_path / "toy", "crash"), tmp_path / "night"
    request = NightRequest(load_target(toy), {"ring:4": load_topology("ring:4")}, 0, seed=1)

    def run() -> tuple[str, set[str | None]]:
        night = OneProcessNight(folder, lambda _: None)
        report = asyncio.run(night.run(request, 1, lambda _: True))
        return report.job.job, {job.trace for job in night.failures.values()}

    left = tmp_path / "killed" / "0" / "outbox" / f"{run()[0]}.1.trace"
    left.parent.mkdir(parents=True)
    trace = blob_id(record_cuts(toy, left, (1, 2)))
    (folder / ".winnow-workers").symlink_to(tmp_path / "killed")
    assert run()[1] == {trace}


def test_a_second_ctrl_c_deletes_no_trace_that_lies_in_an_outbox(tmp_path: Path) -> None:
    target, folder = load_target(toy_target(tmp_path / "toy")), tmp_path / "night"
    request = NightRequest(target, {"ring:4": load_topology("ring:4")}, 600, seed=1)
    left = folder / ".winnow-workers" / "another" / "outbox" / "night.1.trace"

    def interrupt(_job: object) -> bool:
        left.parent.mkdir(parents=True)
        left.write_bytes(b"a failure")
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        asyncio.run(OneProcessNight(folder, lambda _: None).run(request, 0, interrupt))
    assert left.read_bytes() == b"a failure"
    remove_folder(left.resolve().parents[2])


def _latest_records(folder: Path) -> dict[str, Any]:
    with closing(sqlite3.connect(folder / "ledger.sqlite")) as ledger:
        rows = ledger.execute("SELECT entries FROM appends WHERE log GLOB 'job.*' ORDER BY version")
        jobs = (json.loads(msgspec.msgpack.decode(entries)[-1]) for (entries,) in rows)
        return {job["job"]: job for job in jobs}


def _descendants_marked_by(mark: str) -> list[str]:
    found = []
    for environment in Path("/proc").glob("[0-9]*/environ"):
        with suppress(OSError):
            found += [environment.parent.name] if mark.encode() in environment.read_bytes() else []
    return found


@pytest.fixture
def killed(tmp_path: Path) -> tuple[Path, Path, str]:
    """The target, the folder and the first failure of a night that got SIGKILL in its search."""
    target, folder = toy_target(tmp_path / "toy", "crash", grace_s=2), tmp_path / "night"
    command, env = [WINNOW, *_words(target, folder)], os.environ | {"TMPDIR": str(tmp_path)}
    env["KILLED_NIGHT"] = str(folder)
    with subprocess.Popen(command, stdout=DEVNULL, stderr=PIPE, text=True, env=env) as night:
        try:
            assert night.stderr is not None
            first = next(filter(None, (re.match(r"Failure (\w+):", it) for it in night.stderr)))[1]
            (job,) = (each for each in _latest_records(folder) if each.startswith(first))
            wait_until(lambda: _latest_records(folder)[job]["state"] != "queued", 120)
        finally:
            night.kill()
    return target, folder, job


def test_a_night_that_was_killed_leaves_no_process_behind(killed: tuple[Path, Path, str]) -> None:
    wait_until(lambda: not _descendants_marked_by(f"KILLED_NIGHT={killed[1]}"), 45)


def test_the_same_command_settles_the_failure_that_a_killed_night_was_minimizing(
    killed: tuple[Path, Path, str],
) -> None:
    target, folder, job = killed
    with subprocess.Popen([WINNOW, *_words(target, folder)], stdout=PIPE, stderr=DEVNULL) as night:
        try:
            wait_until(lambda: _latest_records(folder)[job]["ended_unix_s"], 300)
        finally:
            night.terminate()
        said = json.loads(night.communicate()[0])
    assert _latest_records(folder)[job]["state"] in ("done", "duplicate")
    assert night.returncode == 1 and any(job in each for each in said["failures"])


def test_a_killed_nights_failure_is_reported_under_a_new_label_of_its_build(
    killed: tuple[Path, Path, str],
) -> None:
    """The label changes with every commit, even one that leaves the controller as it is."""
    target, folder, job = killed
    status, said = _night(target, "ring:4", folder, 0, "--build", "a-later-commit")
    assert status == 1 and any(job in each for each in said["failures"])


def test_a_failure_is_reported_once_however_many_nights_were_killed_since(
    killed: tuple[Path, Path, str],
) -> None:
    target, folder, job = killed
    with subprocess.Popen([WINNOW, *_words(target, folder)], stdout=PIPE, stderr=DEVNULL) as night:
        try:
            wait_until(lambda: _latest_records(folder)[job]["ended_unix_s"], 300)
        finally:
            night.kill()
    for is_due in (True, False):
        _, said = _night(target, "ring:4", folder, 0)
        assert any(job in each for each in said["failures"]) == is_due


@pytest.mark.parametrize("name", ["another", "toy"])
def test_a_night_does_not_blame_a_controller_for_the_failure_of_another(
    killed: tuple[Path, Path, str], tmp_path: Path, name: str
) -> None:
    """Both use one folder, as they do when -o is left out. The second may be a mended build."""
    status, said = _night(toy_target(tmp_path / "sound", name=name), "ring:4", killed[1], 5)
    assert status != 1 and not said["bugs"]


@pytest.fixture
def small_disk(tmp_path: Path) -> Iterator[Path]:
    if os.geteuid():
        pytest.skip("only root can mount a small file system")
    disk = tmp_path / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300k", "tmpfs", disk], check=True)
    yield disk
    subprocess.run(["umount", "--lazy", disk], check=True)


def test_a_night_whose_disk_fills_up_says_so_and_gives_no_failure_up(
    small_disk: Path, tmp_path: Path
) -> None:
    command = [WINNOW, *_words(toy_target(tmp_path / "toy", "crash"), small_disk / "night")]
    done = subprocess.run(command, capture_output=True, text=True, timeout=300, check=False)
    assert (done.returncode, "the same command carries on" in done.stderr) == (2, True), done.stderr
    subprocess.run(["mount", "-o", "remount,size=10m", small_disk], check=True)
    assert all(job["state"] != "failed" for job in _latest_records(small_disk / "night").values())


@pytest.mark.parametrize("mode", ["crash", "cold"], ids=["a worker's", "the first run's"])
def test_a_failing_trace_for_which_the_folder_has_no_room_is_kept_elsewhere(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, mode: str
) -> None:
    def write_unless_it_has_failed(path: Path, data: bytes) -> None:
        with suppress(BadInputError):
            if parse_cover(data).summary.violation:
                raise OSError("No space left on device")
        path.write_bytes(data)

    monkeypatch.setattr(folder_storage, "write_private", write_unless_it_has_failed)
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    target = load_target(toy_target(tmp_path / "toy", mode))
    with pytest.raises(BadInputError, match="No space left") as error:
        keep_going.keep_going(target, "ring:4", 1, 1000, None, tmp_path / "night", 1, lambda: False)
    kept = re.findall(r"/\S+\.trace", str(error.value))
    assert kept and all(parse_cover(Path(each).read_bytes()).summary.violation for each in kept)


def test_the_first_runs_violation_keeps_its_trace_though_it_gets_no_verdict(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(ProvidedTree, "damage", lambda *_, **__: "a bit has flipped")
    target = load_target(build(tmp_path / "toy", "pass", "print('BAD')", tables='never = ["BAD"]'))
    night = OneProcessNight(tmp_path / "night", lambda _: None)
    with pytest.raises(ControllerError):
        keep_going._try_out(target, load_topology("ring:4"), 1, tmp_path / "night")
    (kept,) = (tmp_path / "night" / "unjudged").iterdir()
    data = kept.read_bytes()
    assert parse_cover(data).summary.violation
    # A worker leaves such a trace among the blobs.
    kept.rename(tmp_path / "night" / "blobs" / blob_id(data))
    assert [each.read_bytes() for each in night.unjudged(0)] == [data]


def test_an_interrupted_night_counts_the_runs_that_had_ended(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    ended, take = [], Fuzzing._take

    async def take_and_note(fuzzing: Fuzzing, ran: ChildAnswer, plan: CampaignPlan) -> None:
        await take(fuzzing, ran, plan)
        ended.append(ran.outcome.ending)

    monkeypatch.setattr(Fuzzing, "_take", take_and_note)
    target, network = load_target(toy_target(tmp_path / "toy")), load_topology("ring:4")
    night = OneProcessNight(tmp_path / "night", lambda _: None)
    request = NightRequest(target, {"ring:4": network}, 3600, 1, 200)
    report = asyncio.run(night.run(request, 1, lambda _: ended.count("clean") >= 3))
    assert report.outcomes.count("clean") >= 3


def test_what_winnow_writes_in_a_targets_folder_makes_no_new_build(tmp_path: Path) -> None:
    settings = toy_target(tmp_path / "toy", "crash") / "target.toml"
    settings.write_text(f'files = ["."]\n{settings.read_text()}')
    before = load_target(settings).files
    assert _night(settings, "ring:4", tmp_path / "toy" / "night", 3)[0] == 1
    as_json("fuzz", settings, "-t", "ring:4", "-o", tmp_path / "toy" / "run.trace", status=1)
    assert load_target(settings).files == before
