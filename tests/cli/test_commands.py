"""The command as a script sees it: statuses, stdout and stderr."""

import json
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import pytest
import typer
from typer.testing import CliRunner

from winnow.cli.main import app
from winnow.trace.file import read_trace
from winnow.trace.topologies import topology_file

WINNOW = str(Path(sys.executable).with_name("winnow"))
KESTREL = Path(__file__).parents[2] / "targets" / "kestrel"

# Accepts connections and never answers, so no switch gets a master or a route.
MUTE_CONTROLLER = """
import socket, sys
listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
kept = []
while True:
    kept.append(listener.accept())
"""


def winnow(*arguments: str | Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run([WINNOW, *arguments], capture_output=True, text=True, check=False)


def as_json(*arguments: str | Path, status: int = 0) -> Any:
    done = winnow(*arguments, "--json")
    assert done.returncode == status, done.stderr
    return json.loads(done.stdout)


def write_target(folder: Path, program: str) -> Path:
    (folder / "controller.py").write_text(program)
    (folder / "target.toml").write_text(
        'command = ["{python}", "{here}/controller.py", "{openflow_port}"]\n'
        "[check]\nstartup = 4\ngrace = 0.5\n"
    )
    return folder / "target.toml"


@pytest.fixture(scope="module")
def trace(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("recorded")
    (folder / "inputs").write_text(
        '{"do": "link-down", "a": 1, "b": 2, "id": "cut"}\n{"do": "settle"}\n'
        '{"do": "switch-down", "switch": 3}\n'
    )
    out = folder / "run.trace"
    result = as_json("record", KESTREL, "-t", "ring:4", "--scenario", folder / "inputs", "-o", out)
    assert (result["inputs"], result["violation"]) == (2, None)
    assert result["events"] == read_trace(out).summary.events > 50
    return out


def test_show_summarizes_a_trace(trace: Path) -> None:
    shown = winnow("show", trace).stdout
    for part in ("4 switches", "FLOW_MOD", "input 0 [cut]: link 1-2 goes down", "No violation"):
        assert part in shown


def test_show_lists_only_what_passes_every_filter(trace: Path) -> None:
    filters = ["--switch", "1", "--type", "port_status", "--inputs", "0"]
    rows = as_json("show", trace, *filters)["records"]
    assert rows and all(row["text"].startswith("switch 1 > replica") for row in rows)
    assert {row["type"] for row in rows} == {"PORT_STATUS"}
    assert not as_json("show", trace, *filters, "--time", f"-{rows[0]['time_s'] - 1e-5}")["records"]
    rows = as_json("show", trace, "--kind", "peer", "--replica", "2")["records"]
    assert rows and all("replica 2" in row["text"] for row in rows)
    assert len(as_json("show", trace, "--all")["records"]) == len(read_trace(trace).records)
    assert len(winnow("show", trace, "--limit", "3").stdout.splitlines()) == 3


@pytest.mark.parametrize(
    "wrong", [("--switch", "9"), ("--replica", "3"), ("--type", "FLOWMOD"), ("--inputs", "a-b")]
)
def test_a_filter_that_names_nothing_is_bad_input(trace: Path, wrong: tuple[str, str]) -> None:
    assert as_json("show", trace, *wrong, status=2)["error"].startswith(wrong[0])


def test_a_cut_trace_is_bad_input(trace: Path, tmp_path: Path) -> None:
    (tmp_path / "cut.trace").write_bytes(trace.read_bytes()[:-20])
    done = winnow("show", tmp_path / "cut.trace")
    assert (done.returncode, done.stdout) == (2, "")
    assert "cut.trace: the trace is cut short" in done.stderr


def test_fuzz_runs_to_its_count_of_events_with_the_given_weights(tmp_path: Path) -> None:
    out = tmp_path / "run.trace"
    options = ["--seed", "5", "--events", "2500", "--weight", "link-down=0", "--env", "EXTRA=1"]
    result = as_json("fuzz", KESTREL, "--topology", "ring:4", *options, "-o", out)
    assert result["events"] >= 2500 and result["inputs"] > 0 and result["violation"] is None
    assert not as_json("show", out, "--type", "link-down")["records"]
    header = read_trace(out).header
    assert (header.seed, header.target.env["EXTRA"]) == (5, "1")


@pytest.mark.parametrize("weight", ["drop", "drop=x", "drop=-1", "dorp=1"])
def test_a_wrong_weight_is_bad_input(weight: str) -> None:
    result = as_json("fuzz", KESTREL, "-t", "ring:4", "--weight", weight, status=2)
    assert result["error"].startswith(f"--weight {weight}: ")


def test_a_violation_before_any_input_is_reported_as_that(tmp_path: Path) -> None:
    done = winnow("fuzz", write_target(tmp_path, MUTE_CONTROLLER), "-t", "ring:3", "--json")
    assert done.returncode == 1
    assert "one-master before any input" in done.stderr
    assert json.loads(done.stdout)["violation"]["after_input"] is None


def test_a_controller_that_fails_to_start_is_shown_with_its_log(tmp_path: Path) -> None:
    target = write_target(tmp_path, "raise SystemExit('\\x1b[2Jno licence file')")
    done = winnow("fuzz", target, "-t", "ring:3")
    assert done.returncode == 2
    assert "no licence file" in done.stderr
    assert "\x1b" not in done.stderr


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGTERM])
def test_an_interrupted_fuzzer_keeps_its_trace(tmp_path: Path, ending: int) -> None:
    command = [WINNOW, "fuzz", str(KESTREL), "-t", "ring:4", "-o", str(tmp_path / "run.trace")]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        while not any(tmp_path.iterdir()):
            assert process.poll() is None
            time.sleep(0.05)
        time.sleep(1)
        process.send_signal(ending)
        _, errors = process.communicate()
    assert process.returncode == 130
    assert "Traceback" not in errors
    assert [path.name for path in tmp_path.iterdir()] == ["run.trace"]
    assert read_trace(tmp_path / "run.trace").summary.violation is None


def test_the_fuzzer_stops_on_time() -> None:
    result = as_json("fuzz", KESTREL, "-t", "ring:4", "--seconds", "0")
    assert (result["inputs"], result["violation"]) == (0, None)


@pytest.mark.parametrize("error", [KeyError("oops"), EOFError(), BrokenPipeError()], ids=repr)
def test_an_internal_error_is_never_taken_for_a_violation(
    monkeypatch: pytest.MonkeyPatch, error: Exception
) -> None:
    def fail(_spec: str) -> None:
        raise error

    monkeypatch.setattr(topology_file, "load_topology", fail)
    assert CliRunner().invoke(app, ["topology", "ring:3"]).exit_code == 70


def test_a_closed_pipe_is_never_taken_for_a_violation() -> None:
    command = [WINNOW, "topology", "mesh:100"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout
        process.stdout.close()
    assert process.returncode == 141


def test_every_command_has_an_example() -> None:
    commands = getattr(typer.main.get_command(app), "commands", {})
    assert {"record", "fuzz", "show", "topology"} <= set(commands)
    for name, command in commands.items():
        assert command.hidden or f"winnow {name}" in (command.epilog or ""), name


@pytest.mark.parametrize("module", ["winnow.farm.client", "winnow.report.story"])
def test_a_command_that_runs_no_controller_loads_no_testbed(module: str) -> None:
    program = f"import sys, {module}; sys.exit('winnow.testbed.testbed' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", program], check=False).returncode == 0


def test_starting_up_imports_nothing_heavy() -> None:
    program = "import sys, winnow.cli.main; print(*sys.modules)"
    imported = subprocess.check_output([sys.executable, "-c", program], text=True).split()
    heavy = {"fastapi", "httpx", "jinja2", "nats", "networkx", "rich", "winnow.testbed.testbed"}
    assert heavy.isdisjoint(imported)
