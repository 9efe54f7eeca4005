"""The kernel kills a process when memory runs out, whoever has used it up."""

import json
from pathlib import Path

import pytest
import typer

from tests.minimize.toy import make_target
from winnow.cli.local import runs
from winnow.replay.driver import Replayer
from winnow.report.page.explanation import explain
from winnow.report.page.render import page_of
from winnow.testbed.errors import ControllerError
from winnow.testbed.processes import memory
from winnow.testbed.recorder import record
from winnow.trace.events import Summary
from winnow.trace.file import read_trace
from winnow.trace.outcome import Reason
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology

KILLED = "os.kill(os.getpid(), 9)"


@pytest.fixture
def counters(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """A stand-in for the kernel's counters. An earlier kill is no part of any run."""
    path = tmp_path / "vmstat"
    path.write_text("pgfault 7\noom_kill 1\n")
    monkeypatch.setattr(memory, "COUNTERS", path)
    return path


def run(counters: Path, kills: int, ending: str) -> Summary:
    code = f"""
        def react(switch):
            with open({str(counters)!r}, "w") as file:
                file.write("pgfault 8\\noom_kill {kills}\\n")
            {ending}
    """
    target = load_target(make_target(counters.with_name("toy"), code) / "target.toml")
    out = counters.with_name("run.trace")
    return record(target, load_topology("ring:4"), [Line("link-down", a=1, b=2)], out)


@pytest.mark.parametrize("ending", [KILLED, "os._exit(137)"], ids=["itself", "under a shell"])
def test_a_controller_that_was_killed_for_lack_of_memory_has_not_crashed(
    counters: Path, ending: str
) -> None:
    with pytest.raises(ControllerError, match="memory had run out"):
        run(counters, 2, ending)


@pytest.mark.parametrize(("kills", "ending"), [(1, KILLED), (2, "os._exit(1)")])
def test_any_exit_but_a_kill_for_lack_of_memory_is_a_crash(
    counters: Path, kills: int, ending: str
) -> None:
    violation = run(counters, kills, ending).violation
    assert violation and violation.invariant == "crash"


def test_a_kill_is_a_crash_where_the_kernel_shows_no_counters(counters: Path) -> None:
    counters.unlink()
    assert run(counters, 2, KILLED).violation


def test_an_invariant_is_not_broken_if_its_command_was_killed_for_lack_of_memory(
    counters: Path,
) -> None:
    path = make_target(counters.with_name("toy"), "def react(switch): pass") / "target.toml"
    command = json.dumps(["sh", "-c", f"echo oom_kill 2 > {counters}; kill -9 $$"])
    path.write_text(f'{path.read_text()}[[invariant]]\nname = "up"\ncommand = {command}\n')
    with pytest.raises(ControllerError, match="memory had run out"):
        record(load_target(path), load_topology("ring:4"), [Line("link-down", a=1, b=2)], None)


def test_an_exit_at_such_a_time_is_in_doubt_and_no_hit(counters: Path) -> None:
    assert "memory" in run(counters, 2, "os._exit(bool(os.system('kill -9 $$')))").doubt
    counters.write_text("oom_kill 1\n")
    attempt = Replayer(read_trace(counters.with_name("run.trace"))).attempt()
    assert attempt.outcome == "inconclusive" and "memory" in attempt.reason


def test_a_controller_that_exits_because_its_child_was_killed_has_not_crashed(
    counters: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    summary = run(counters, 2, "os._exit(bool(os.system('kill -9 $$')))")
    assert summary.outcome.reason is Reason.OUT_OF_MEMORY
    trace = read_trace(counters.with_name("run.trace"))
    assert trace.summary.outcome == summary.outcome
    assert ">no verdict<" in page_of(explain(trace), "run.trace")
    with pytest.raises(typer.Exit) as ending:
        runs._finish_run(summary, None)
    assert ending.value.exit_code == 4 and "Violation:" not in "".join(capsys.readouterr())
