"""No command destroys the trace that it was given, a smaller result, or the user's other files."""

import os
import shutil
import stat
import subprocess
from pathlib import Path

from tests.minimize.toy import cuts, failure, make_target, winnow
from winnow.minimize.local.driver import uncertified_path

CRASHES = "def react(switch):\n    assert switch != 7"


def test_minimizing_an_uncertified_trace_keeps_that_trace(tmp_path: Path) -> None:
    trace, result = failure(tmp_path, make_target(tmp_path / "toy", CRASHES)), tmp_path / "m.trace"
    uncertified = Path(shutil.copy(trace, uncertified_path(result)))
    before = uncertified.read_bytes()
    winnow("minimize", uncertified, "-o", result, "--max-seconds", 0)
    assert uncertified.exists() and uncertified.read_bytes() == before, (
        "`winnow minimize m.uncertified.trace -o m.trace` deleted its own input, "
        f"and a result {'was' if result.exists() else 'was not even'} written"
    )


def test_a_work_folder_keeps_the_files_that_were_in_it(tmp_path: Path) -> None:
    trace = failure(tmp_path, make_target(tmp_path / "toy", CRASHES))
    given = Path(shutil.copy(trace, tmp_path / "second-attempt-monday.trace"))
    other = Path(shutil.copy(trace, tmp_path / "attempt-at-a-fix.trace.bak"))
    unpacked = Path(shutil.copy(trace, tmp_path / "attempt-0.trace"))
    winnow("minimize", given, "-o", tmp_path / "m.trace", "--work", tmp_path, "--jobs", 2)
    assert unpacked.read_bytes() == trace.read_bytes()
    gone = [each.name for each in (given, other) if not each.exists()]
    assert not gone, f"--work deleted files of the user's, the first of them its own input: {gone}"


def test_a_second_search_does_not_put_a_larger_result_over_the_first(tmp_path: Path) -> None:
    code = "def react(switch):\n    assert not {3, 9, 15, 23} <= down"
    trace = failure(tmp_path, make_target(tmp_path / "toy", code), 12, "ring:32")
    result = tmp_path / "minimal.trace"
    winnow("minimize", trace, "-o", result, "--jobs", 2)
    before = winnow("verify", result)[1]["inputs"]
    winnow("minimize", trace, "-o", result, "--jobs", 2, "--max-replays", 28)
    after = winnow("verify", result)[1]["inputs"]
    assert after <= before, (
        f"the certified result of one trace grew from {before} inputs to {after}"
    )


def test_a_replay_does_not_write_its_log_over_its_trace(tmp_path: Path) -> None:
    trace, logs = failure(tmp_path, make_target(tmp_path / "toy", CRASHES)), tmp_path / "replays"
    winnow("replay", trace, "--logs", logs)
    kept = logs / "replay-1.trace"
    before = kept.read_bytes()
    mended = make_target(tmp_path / "mended", "def react(switch):\n    pass")
    winnow("replay", kept, "--target", mended, "--logs", logs)
    assert kept.read_bytes() == before, (
        "the failing trace was replaced by the log of a clean replay"
    )


def test_an_export_does_not_overwrite_its_trace(tmp_path: Path) -> None:
    trace = failure(tmp_path, make_target(tmp_path / "toy", CRASHES))
    before = trace.read_bytes()
    winnow("export", trace, "--format", "scenario", "-o", trace)
    assert trace.read_bytes() == before, "the trace was replaced by its own scenario"


def test_a_result_does_not_replace_a_special_file(tmp_path: Path) -> None:
    """A pipe stands in for /dev/null, which root would lose in the same way."""
    trace, pipe = failure(tmp_path, make_target(tmp_path / "toy", CRASHES)), tmp_path / "pipe"
    os.mkfifo(pipe)
    with subprocess.Popen(["cat", pipe], stdout=subprocess.DEVNULL) as reader:
        try:
            winnow("minimize", trace, "-o", pipe, "--jobs", 2)
        finally:
            reader.kill()
    assert stat.S_ISFIFO(pipe.stat().st_mode), "-o replaced a special file with a plain one"


def test_a_recording_overwrites_neither_its_scenario_nor_its_controller(tmp_path: Path) -> None:
    target, scenario = make_target(tmp_path / "toy", CRASHES), cuts(tmp_path, 1)
    for given in (scenario, target / "target.toml", target / "controller.py"):
        before = given.read_bytes()
        status, _, errors = winnow("record", target, "-t", "ring:4", "-s", scenario, "-o", given)
        assert (status, given.read_bytes()) == (2, before)
        assert "is an input" in errors
