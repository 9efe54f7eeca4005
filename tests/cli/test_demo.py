"""`winnow demo` leaves nothing behind. tests/deploy runs it to its end, from a wheel."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from winnow.farm.operate.local import LocalFarm


@pytest.mark.parametrize("second", [signal.SIGTERM, signal.SIGKILL])
def test_a_demo_that_is_interrupted_while_it_stops_leaves_no_node_and_no_folder(
    tmp_path: Path, second: signal.Signals
) -> None:
    one_core = ["taskset", "-c", str(min(os.sched_getaffinity(0)))]  # which means two workers
    with subprocess.Popen(
        [*one_core, sys.executable, "-m", "winnow", "demo", "-o", tmp_path / "out"],
        env=os.environ | {"TMPDIR": str(tmp_path)},
        stderr=subprocess.PIPE,
        text=True,
        start_new_session=True,
    ) as demo:
        assert demo.stderr and any("Fuzzing the sample" in line for line in demo.stderr)
        (folder,) = tmp_path.glob("winnow-demo-*")
        nodes = LocalFarm(folder).nodes()
        try:
            os.killpg(demo.pid, signal.SIGTERM)
            assert any("Stopping the farm" in line for line in demo.stderr)
            os.killpg(demo.pid, second)
            demo.stderr.read()  # which ends with the last process that the demo has started
            assert nodes and not any(node.alive for node in nodes)
            assert not folder.exists()
        finally:
            for node in nodes:
                node.signal(signal.SIGKILL)
