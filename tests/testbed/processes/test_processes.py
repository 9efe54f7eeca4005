import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest

from tests.testbed.toys import run, toy
from winnow.testbed.system.ports import Ports

_ROOT = Path(__file__).parents[3]
_ENDLESS_RUN = """
import sys
from pathlib import Path
from tests.testbed.toys import run, toy
pause = {"do": "controller-pause", "replica": 1}
run(Path(sys.argv[1]), toy(2, PIDS=sys.argv[2]), pause, {"do": "settle", "wait": 86400})
"""


def _state(pid: int) -> str:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0]
    except OSError:
        return "Z"


def _pids(file: Path) -> list[int]:
    return [int(pid) for pid in file.read_text().split()] if file.exists() else []


def _soon(is_so: Callable[[], bool]) -> bool:
    deadline_s = time.monotonic() + 60
    while not is_so() and time.monotonic() < deadline_s:
        time.sleep(0.02)
    return is_so()


def test_no_process_outlives_its_run(tmp_path: Path) -> None:
    crash = {"do": "controller-crash", "replica": 0}
    run(tmp_path, toy(PIDS=str(tmp_path / "pids")), crash, crash | {"do": "controller-start"})
    assert [_state(pid) for pid in _pids(tmp_path / "pids")] == ["Z"] * 4


@pytest.mark.parametrize("kill", [os.kill, os.killpg])
@pytest.mark.parametrize(("real_time", "paused"), [("1", "T"), ("1", "t"), ("0", "t")])
def test_no_process_outlives_a_killed_winnow_not_even_a_paused_or_detached_one(
    tmp_path: Path, kill: Callable[[int, int], None], real_time: str, paused: str
) -> None:
    pids = tmp_path / "pids"
    command = [sys.executable, "-c", _ENDLESS_RUN, str(tmp_path), str(pids)]
    env = os.environ | {"WINNOW_REAL_TIME": real_time, "WINNOW_UNWATCHED": str(int(paused == "T"))}
    with subprocess.Popen(command, cwd=_ROOT, env=env, start_new_session=True) as winnow:
        # A replica has two processes. One that is traced also stops for a moment at other times.
        has_paused = _soon(lambda: sorted(map(_state, _pids(pids))) == ["S", "S", paused, paused])
        kill(winnow.pid, signal.SIGKILL)
    assert has_paused
    assert _soon(lambda: [_state(pid) for pid in _pids(pids)] == ["Z"] * 4)


def test_runs_side_by_side_never_get_the_same_port() -> None:
    with closing(Ports()) as one, closing(Ports()) as other, ThreadPoolExecutor(2) as threads:
        taken = threads.map(lambda ports: [ports.reserve() for _ in range(400)], (one, other))
        assert len({port for ports in taken for port in ports}) == 800


def test_a_command_can_signal_a_replica_but_not_a_dead_one(tmp_path: Path) -> None:
    signalling = {"do": "run", "replica": 0, "command": ["sh", "-c", "kill -USR1 {pid}"]}
    violation = run(tmp_path, toy(), signalling).summary.violation
    assert violation and violation.witnesses[0].kind == "signal 10"
    crash = {"do": "controller-crash", "replica": 0}
    summary = run(tmp_path, toy(), crash, signalling).summary
    assert summary.violation is None and "kill -USR1" in summary.warnings[0]


def test_no_signal_reaches_a_replica_that_is_still_starting(tmp_path: Path) -> None:
    restart = [{"do": f"controller-{what}", "replica": 0} for what in ("crash", "start", "pause")]
    signalling = {"do": "run", "replica": 0, "command": ["sh", "-c", "kill -USR1 {pid}"]}
    resume = {"do": "controller-resume", "replica": 0}
    assert run(tmp_path, toy(), *restart, signalling, resume).summary.violation is None
