"""`winnow night` on a real farm exits with 0 only if the night was made and found nothing."""

import asyncio
import json
import os
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path
from subprocess import PIPE
from typing import Any

import pytest
from msgspec.structs import replace

from bench.farm.rig import wait_until
from tests.cli.test_commands import WINNOW, as_json
from tests.farm.bugs.failures import failure, save
from tests.night.toys import WORKERS, bug_of, farm, record_cuts, toy_target  # noqa: F401 (a fixture)
from winnow.farm.bugs.records import FixCheck
from winnow.farm.client import Client
from winnow.farm.intake.shapes import NightRequest
from winnow.farm.model.jobs import Job
from winnow.farm.operate import readiness
from winnow.farm.operate.local import LocalFarm
from winnow.farm.storage.access.client import connect
from winnow.trace.file import encode_trace, parse_trace
from winnow.trace.outcome import Reason, Trouble
from winnow.trace.targets.build import build_of
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology

# ruff: noqa: F811

pytestmark = pytest.mark.usefixtures("farm")

NO_FUZZING = ("--count", "1", "--events", "0")


def _command(target: Path, *more: str) -> list[str]:
    return [WINNOW, "night", str(target), "-t", "ring:4", "--json", *more]


def _night(target: Path, *more: str, status: int = 0) -> Any:
    return as_json("night", target, "-t", "ring:4", *more, status=status)


def _jobs(kind: str) -> list[Job]:
    return list(Client.from_environment().jobs(kind=kind))


def _known_bug(target: Path) -> str:
    return bug_of(record_cuts(target, target.with_suffix(".trace"), (1, 2)))


def _signal_workers(farm: LocalFarm, number: signal.Signals) -> None:
    for node in farm.nodes():
        if node.role == "worker":
            node.signal(number)


def test_a_night_whose_workers_all_die_after_its_first_run_is_not_called_clean(
    farm: LocalFarm, tmp_path: Path
) -> None:
    command = _command(toy_target(tmp_path / "sound"), "--hours", "0.006", "--events", "100")
    with subprocess.Popen([*command, "--count", "500"], stdout=PIPE) as night:
        wait_until(lambda: any(not job.is_open for job in _jobs("campaign")), 120)
        _signal_workers(farm, signal.SIGKILL)
        said = json.loads(night.communicate()[0])
    assert night.returncode == 3 and said["complaints"]


def test_a_short_trial_does_not_stand_in_for_the_same_days_long_night(tmp_path: Path) -> None:
    target = toy_target(tmp_path / "sound")
    trial, long, again = (_night(target, *NO_FUZZING, "--hours", it) for it in ("0.1", "8", "8"))
    assert trial["job"] != long["job"] == again["job"]


def test_a_night_whose_replays_reproduce_an_open_bug_does_not_pass(tmp_path: Path) -> None:
    """Its fuzzing misses the bug, as runs that steer round known bugs mostly do."""
    bug = _known_bug(toy_target(tmp_path / "monday", "crash"))
    tuesday = toy_target(tmp_path / "tuesday", "crash")
    said = _night(tuesday, *NO_FUZZING, status=1)
    assert [(it["bug"]["bug"], it["finding"]) for it in said["known"]] == [(bug, "still-there")]
    # The same command does not replay it again, and must give the same answer.
    assert [each["bug"] for each in _night(tuesday, *NO_FUZZING, status=1)["bugs"]] == [bug]
    _night(tuesday, *NO_FUZZING, "--fail-on", "new", "--baseline", said["job"])


def test_a_detached_night_replays_known_bugs_though_every_coordinator_is_killed_meanwhile(
    farm: LocalFarm, tmp_path: Path
) -> None:
    bug = _known_bug(toy_target(tmp_path / "monday", "crash"))
    tuesday = toy_target(tmp_path / "tuesday", "crash")
    _signal_workers(farm, signal.SIGSTOP)
    try:
        night = _night(tuesday, *NO_FUZZING, "--detach")["job"]
        wait_until(lambda: _jobs("replay"), 120)
        for node in farm.nodes():
            if node.role == "coordinator":
                node.signal(signal.SIGKILL)
    finally:
        _signal_workers(farm, signal.SIGCONT)
    asyncio.run(readiness.bring_up(farm, farm.plan(WORKERS)))
    assert as_json("status", night, "--wait", status=1)["verdict"]["alarms"] == [bug]
    assert as_json("status", night)["verdict"]["name"] == "failed"
    (known,) = Client.from_environment().night(night).known
    assert (known.finding, known.bug.last_build) == ("still-there", build_of(load_target(tuesday)))
    assert [job.replaying.times for job in _jobs("replay") if job.replaying].count(1) == 1


def _checkers_of(night: str) -> set[int]:
    found = set()
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            if f"winnow.farm.rechecks\0{night}\0".encode() in path.read_bytes():
                found.add(int(path.parent.name))
    return found


def test_a_night_replays_known_bugs_though_the_process_that_does_so_is_paused(
    farm: LocalFarm, tmp_path: Path
) -> None:
    bug = _known_bug(toy_target(tmp_path / "monday", "crash"))
    _signal_workers(farm, signal.SIGSTOP)
    try:
        night = _night(toy_target(tmp_path / "tuesday", "crash"), *NO_FUZZING, "--detach")["job"]
        wait_until(lambda: _jobs("replay"), 120)
        paused = _checkers_of(night)
        for each in paused:
            os.kill(each, signal.SIGSTOP)
    finally:
        _signal_workers(farm, signal.SIGCONT)
    assert as_json("status", night, "--wait", status=1)["verdict"]["alarms"] == [bug]
    assert paused and not paused & _checkers_of(night)


def test_waiting_for_a_night_gives_its_exit_status(tmp_path: Path) -> None:
    target = toy_target(tmp_path / "sound")
    as_json("status", _night(target, *NO_FUZZING, "--detach")["job"], "--wait", status=0)
    cancelled = _night(target, "--detach")["job"]
    as_json("cancel", cancelled)
    as_json("status", cancelled, "--wait", status=3)


def test_a_night_replays_a_bug_that_was_listed_while_it_ran(
    farm: LocalFarm, tmp_path: Path
) -> None:
    """Its run waits for a worker, and meanwhile the user makes a bug of a failure."""
    client, old = Client.from_environment(), toy_target(tmp_path / "old", "crash")
    trace = record_cuts(old, tmp_path / "old.trace", (1, 2))
    _signal_workers(farm, signal.SIGSTOP)
    command = _command(toy_target(tmp_path / "new", "crash"), *NO_FUZZING)
    with subprocess.Popen(command, stdout=PIPE) as night:
        try:
            wait_until(lambda: _jobs("night"), 120)
            job = client.submit(trace.read_bytes()).job or ""
            bug = client.split(job, [job]).bug
        finally:
            _signal_workers(farm, signal.SIGCONT)
        said = json.loads(night.communicate()[0])
    assert [(it["bug"]["bug"], it["finding"]) for it in said["known"]] == [(bug, "still-there")]
    assert night.returncode == 1


def test_a_night_with_failing_runs_fails_though_a_branch_is_checked_meanwhile(
    tmp_path: Path,
) -> None:
    """A developer finds the bug fixed in a branch, while the night fuzzes the main one."""
    main, client = toy_target(tmp_path / "main", "crash"), Client.from_environment()
    bug = _known_bug(main)
    with subprocess.Popen(_command(main, "--count", "1", "--hours", "0.1"), stdout=PIPE) as night:
        wait_until(lambda: _jobs("night"), 120)
        night.send_signal(signal.SIGSTOP)  # so that it reports only after the check
        try:
            wait_until(lambda: not _jobs("night")[0].is_open, 400)
            for each in client.bugs().bugs:
                if each.state != "unsorted":
                    client.note_check(
                        each.bug, FixCheck("fixed", "branch", "it is mended", "b" * 64)
                    )
            assert client.bug(bug).bug.state == "fixed"
        finally:
            night.send_signal(signal.SIGCONT)
        said = json.loads(night.communicate()[0])
    assert (night.returncode, said["failing"] > 0) == (1, True)


def test_a_second_night_on_a_build_fails_for_a_bug_that_was_fixed_in_between(
    tmp_path: Path,
) -> None:
    """All on one day: v3 fixes the bug, and is then taken back, so that v2 is current again."""
    bug, client = _known_bug(toy_target(tmp_path / "v1", "crash")), Client.from_environment()
    second = toy_target(tmp_path / "v2", "crash")
    assert _night(second, *NO_FUZZING, status=1)["known"][0]["finding"] == "still-there"
    for name in ("v3", "v4"):
        # This is what a night on the mended build records, without its hundreds of replays.
        mended = client.store_build(load_target(toy_target(tmp_path / name)), "night").build
        assert client.note_check(bug, FixCheck("fixed", name, "", mended.digest)).state == "fixed"
        _night(second, *NO_FUZZING, status=1)  # this only reads the first night again
        assert client.bug(bug).bug.is_closed
        assert _night(second, *NO_FUZZING, "--key", name, status=1)["known"][0]["finding"] == "back"
        assert client.bug(bug).bug.state == "came-back"


def test_a_night_that_could_not_judge_a_known_bug_is_not_clean(tmp_path: Path) -> None:
    bug = _known_bug(toy_target(tmp_path / "old", "crash"))
    other = toy_target(tmp_path / "new") / "target.toml"
    other.write_text(f"replicas = 2\n{other.read_text()}")
    (complaint,) = _night(other, *NO_FUZZING, status=3)["complaints"]
    assert bug in complaint


def test_a_bug_that_had_no_result_when_its_night_ended_is_new_in_the_next(
    farm: LocalFarm, tmp_path: Path
) -> None:
    """The failure's job is put straight into the ledger, so that it ends only when we say."""
    target = toy_target(tmp_path / "toy")
    found = failure("found", None, time.time(), target="toy", build=build_of(load_target(target)))
    waiting = replace(found, state="cancelled")

    async def put(job: Job) -> None:
        async with connect(farm.config().coordinator.access, farm.folder.parent) as storage:
            await save(storage.ledger, job)

    asyncio.run(put(waiting))
    _night(target, *NO_FUZZING, "--fail-on", "new", "--key", "monday", status=1)
    done = replace(found, state="done", version=2, shape="link A down", ended_unix_s=time.time())
    asyncio.run(put(replace(done, inputs=1)))
    said = _night(target, *NO_FUZZING, "--fail-on", "new", "--key", "tuesday", status=1)
    assert [each["state"] for each in said["bugs"]] == ["new"]
    _night(target, *NO_FUZZING, "--fail-on", "new", "--key", "retried", status=1)
    _night(target, *NO_FUZZING, "--fail-on", "new", "--baseline", said["job"][:8])


def test_a_bug_that_a_fix_has_split_off_is_new_until_the_baseline_has_it(
    farm: LocalFarm, tmp_path: Path
) -> None:
    """Its failure is old, and nobody knew that it was a bug of its own."""
    target, client = toy_target(tmp_path / "toy"), Client.from_environment()
    build = build_of(load_target(target))
    jobs = [failure(it, it, target="toy", build=build, pattern="one") for it in ("cut", "reboot")]

    async def put() -> None:
        async with connect(farm.config().coordinator.access, farm.folder.parent) as storage:
            await save(storage.ledger, *jobs)

    asyncio.run(put())
    sunday = _night(target, *NO_FUZZING, "--fail-on", "new", "--key", "sunday", status=1)["job"]
    _night(target, *NO_FUZZING, "--fail-on", "new", "--baseline", sunday)
    made = client.split(client.bug("cut").bug.bug, ["reboot"], is_news=True).bug
    said = _night(
        target, *NO_FUZZING, "--fail-on", "new", "--baseline", sunday, "--key", "monday", status=1
    )
    assert [each["bug"] for each in said["bugs"] if each["state"] == "new"] == [made]
    _night(target, *NO_FUZZING, "--fail-on", "new", "--baseline", said["job"])


@pytest.mark.parametrize("command", ["night", "status --wait"])
def test_a_command_whose_token_is_revoked_while_it_waits_exits_with_3(
    command: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    admin, target = Client.from_environment(), toy_target(tmp_path / "sound")
    monkeypatch.setenv("WINNOW_TOKEN", as_json("token", "make", "ci", "--right", "submit")["token"])
    words = _command(target, "--hours", "1")
    if command != "night":
        campaign = as_json("campaign", target, "-t", "ring:4", "--events", "10000000")
        words = [WINNOW, "status", campaign["jobs"][0], "--wait"]
    with subprocess.Popen(words, stdout=PIPE, stderr=PIPE, text=True) as waiting:
        assert waiting.stderr is not None and waiting.stderr.readline()
        admin.revoke_token("ci")
        try:
            assert waiting.wait(timeout=70) == 3
        finally:
            waiting.kill()


def test_failures_that_never_came_in_real_time_are_no_bug_and_no_clean_night(
    tmp_path: Path,
) -> None:
    target = toy_target(tmp_path / "toy", "packets")
    for fail_on in ("any", "new"):
        said = _night(target, "--count", "1", "--fail-on", fail_on, status=3)
        assert [each["is_by_skipping"] for each in said["bugs"]] == [True]
        assert "never in real time" in said["complaints"][0]


def test_a_failure_that_a_pause_may_have_brought_about_leaves_a_night_unjudged(
    farm: LocalFarm, tmp_path: Path
) -> None:
    """The trace is of a sound build, and has a crash that no input can bring back."""
    target = toy_target(tmp_path / "sound")
    crashed = record_cuts(toy_target(tmp_path / "old", "crash"), tmp_path / "a.trace", (1, 2))
    trace = parse_trace(crashed.read_bytes())
    header = replace(trace.header, target=load_target(target))
    summary = replace(
        trace.summary, frozen_s=3.0, trouble=Trouble(Reason.FROZEN, "Winnow was frozen for 3.0 s")
    )
    crashed.write_bytes(encode_trace(replace(trace, header=header, summary=summary)))
    job_id = as_json("submit", crashed)["job"]
    wait_until(lambda: not _jobs("minimize")[0].is_open, 600)
    (searched,) = _jobs("minimize")
    assert (searched.job, searched.state) == (job_id, "not-certified")

    async def put(job: Job) -> None:
        async with connect(farm.config().coordinator.access, farm.folder.parent) as storage:
            await save(storage.ledger, job)

    # The night has ended when it is given the failure, and the same command reports it again.
    night = _night(target, *NO_FUZZING)["job"]
    for name, state, freeze in (
        ("one", "not-certified", "blamed"),
        ("two", "cancelled", "suspected"),
    ):
        asyncio.run(put(replace(searched, job=name, state=state, part_of=night, owner=None)))
        said = _night(target, *NO_FUZZING, status=3)
        assert [each["freeze"] for each in said["bugs"]] == [freeze]


def test_workers_that_get_sigterm_in_mid_shift_report_their_runs(
    farm: LocalFarm, tmp_path: Path
) -> None:
    client, target = Client.from_environment(), load_target(toy_target(tmp_path / "sound"))
    request = NightRequest(target, {"ring": load_topology("ring:4")}, 3600, seed=1, events=100)
    night = client.start_night(request, "key").job
    # The coverage has only the runs of shifts that have ended, and gets them about 4 s later.
    wait_until(lambda: client.night(night).coverage.runs, 120)
    time.sleep(6)  # by when half of the next shift is over
    before = client.night(night).coverage.runs
    _signal_workers(farm, signal.SIGTERM)
    wait_until(lambda: client.night(night).coverage.runs > before, 60)
    assert client.night(night).clean_runs > before
