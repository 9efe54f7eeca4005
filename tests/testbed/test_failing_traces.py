"""A recording that has seen a violation leaves its trace, whatever else goes wrong."""

import socket
from collections.abc import Callable
from pathlib import Path

import pytest

from tests.cli.test_commands import as_json, winnow
from winnow.builds.records import UnfrozenFiles
from winnow.builds.trees import ProvidedTree
from winnow.testbed import outside_files
from winnow.testbed.channels.private_wiring import PrivateWiring
from winnow.testbed.errors import ControllerError
from winnow.testbed.recorder import record
from winnow.testbed.system.addresses import ProcessId
from winnow.trace.events import Summary
from winnow.trace.file import read_trace
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology

# It greets its peers all the time. At SIGUSR1 it calls the port in its last argument, and crashes.
CONTROLLER = """
import contextlib, signal, socket, sys, threading, time

def call(host, port):
    with contextlib.suppress(OSError):
        socket.create_connection((host, int(port)), 1).close()

def greet():
    while True:
        for peer in peers.split(","):
            call(*peer.split(":"))
        time.sleep(0.1)

def answer():
    while True:
        listener.accept()[0].close()

replica, openflow_port, own_port, peers, last_port = sys.argv[1:]
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
time.sleep(0.3 * int(replica))
listener = socket.create_server(("0.0.0.0", int(own_port)))
for job in (answer, greet):
    threading.Thread(target=job, daemon=True).start()
switches = socket.create_server(("127.0.0.1", int(openflow_port)))
signal.sigwait([signal.SIGUSR1])
call("127.0.0.1", last_port)
sys.exit("the planted bug")
"""
TARGET = """
replicas = 3
command = ["{python}", "{here}/main.py", "{replica}", "{openflow_port}",
           "{peer_port}", "{peers}", "LAST_PORT"]
[peers]
port = 7000
[check]
invariants = ["crash"]
startup = 10
"""


def write_target(folder: Path, last_port: str = "{peer_port}") -> None:
    (folder / "main.py").write_text(CONTROLLER)
    (folder / "target.toml").write_text(TARGET.replace("LAST_PORT", last_port))


def crash_by_command(folder: Path, status: int, wait_s: int = 0) -> str:
    """Returns the outcome that `winnow record` gives."""
    line = '{"do": "run", "replica": 0, "command": ["kill", "-USR1", "{pid}"]}'
    settle = f'{{"do": "settle", "wait": {wait_s}}}' if wait_s else ""
    (folder / "inputs").write_text(f"{line}\n{settle}")
    words = "record", folder, "-t", "none", "-s", folder / "inputs", "-o", folder / "run.trace"
    return str(as_json(*words, status=status)["outcome"])


def crash(folder: Path, on_verdict: Callable[[Summary], None] = lambda _summary: None) -> None:
    write_target(folder)
    lines = [Line("run", replica=0, command=("kill", "-USR1", "{pid}"))]
    network = load_topology("none")
    record(load_target(folder), network, lines, folder / "run.trace", on_verdict=on_verdict)


def saved_crash(folder: Path) -> Summary:
    summary = read_trace(folder / "run.trace").summary
    assert summary.violation and "the planted bug" in summary.log_tails[0]
    return summary


def test_a_call_to_a_starting_replicas_fixed_port_voids_no_violation(tmp_path: Path) -> None:
    write_target(tmp_path)
    assert crash_by_command(tmp_path, status=1) == "violated"


def test_a_crash_counts_though_the_replicas_last_call_to_itself_is_heard_late(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    listens = PrivateWiring._listens

    def has_not_died_since(wiring: PrivateWiring, process: ProcessId, at: tuple[str, int]) -> bool:
        return process.machine != 0 and listens(wiring, process, at)

    monkeypatch.setattr(PrivateWiring, "_listens", has_not_died_since)
    crash(tmp_path)
    assert saved_crash(tmp_path).inputs == 1


def test_a_violation_with_no_verdict_keeps_its_trace_and_its_doubt(tmp_path: Path) -> None:
    with socket.create_server(("127.0.0.1", 0)) as outside_the_run:
        write_target(tmp_path, str(outside_the_run.getsockname()[1]))
        assert crash_by_command(tmp_path, status=4) == "unknown"
    assert saved_crash(tmp_path).outcome.ending == "unknown"
    shown = winnow("show", tmp_path / "run.trace").stdout
    assert "Seen, but not judged: crash" in shown and "its machine" not in shown


def test_a_replay_that_sees_a_violation_and_cannot_judge_it_is_inconclusive(tmp_path: Path) -> None:
    with socket.create_server(("127.0.0.1", 0)) as outside_the_run:
        write_target(tmp_path, str(outside_the_run.getsockname()[1]))
        crash_by_command(tmp_path, status=4, wait_s=2)
        (attempt,) = as_json("replay", tmp_path / "run.trace", status=4)["attempts"]
    assert attempt["doubted_violation"]["invariant"] == "crash"


def test_a_violation_on_a_damaged_build_keeps_its_trace(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(ProvidedTree, "damage", lambda *_, **__: "a bit has flipped")
    with pytest.raises(ControllerError, match="a bit has flipped"):
        crash(tmp_path)
    assert saved_crash(tmp_path).outcome.ending == "lost"


@pytest.mark.parametrize("error", [KeyboardInterrupt, ZeroDivisionError])
def test_an_error_after_the_violation_loses_no_trace(
    tmp_path: Path, error: type[BaseException]
) -> None:
    def fail(_summary: Summary) -> None:
        raise error

    with pytest.raises(error):
        crash(tmp_path, fail)
    assert saved_crash(tmp_path).inputs == 1


def test_a_run_that_has_read_very_many_files_keeps_its_trace(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    models = (b"/project/models/%d.yang" % number for number in range(100_000))
    read = UnfrozenFiles(0.0, dict.fromkeys([*models, b"/project/routes.py"], "0" * 64))
    monkeypatch.setattr(outside_files, "unfrozen_among", lambda *_: read)
    crash(tmp_path)
    unfrozen = saved_crash(tmp_path).unfrozen
    assert unfrozen and b"/project/routes.py" in unfrozen.hashes


def test_a_controller_may_keep_thousands_of_connections_to_its_peers(tmp_path: Path) -> None:
    write_target(tmp_path)
    source = CONTROLLER.replace("listener.accept()[0].close()", "kept.append(listener.accept())")
    source = "kept = []" + source.replace("(answer, greet)", "[answer]")
    calls = """for _ in range(2100):
    kept.append(last := socket.create_connection(peers.split(",")[1].split(":")))
    time.sleep(0.001)
last.settimeout(1)
with contextlib.suppress(TimeoutError):
    sys.exit(f"it was closed: {last.recv(1)}")"""
    (tmp_path / "main.py").write_text(source.replace('call("127.0.0.1", last_port)', calls))
    crash_by_command(tmp_path, status=1, wait_s=300)  # the crash ends that wait
    assert saved_crash(tmp_path)
