import subprocess
import sys
from pathlib import Path

import pytest

from winnow.farm.worker.sandbox import TIGHT, Sandbox

SLEEP = """
import os, pathlib
from winnow.testbed.system.poller import Poller
from winnow.testbed.clock.skipping import SkippingClock
from winnow.testbed.processes.process import Process
poller = Poller()
clock = SkippingClock(poller)
clock.start()
sleeper = Process(["sleep", "100"], os.environ, pathlib.Path("/"), poller, clock)
while clock.is_skipping and sleeper.exit_status is None:
    clock.pass_time(1, 0.002, may_skip=True)
    poller.serve(poller.wait(0))
print(repr(clock.obstacle), sleeper.exit_status, poller.skipped_s > 0)
"""


@pytest.mark.parametrize("kind", TIGHT)
def test_idle_time_is_skipped_inside_the_sandbox(kind: str, tmp_path: Path) -> None:
    sandbox = Sandbox(kind, (), tmp_path)
    scratch = sandbox.make_scratch()
    command = sandbox.command(scratch, [sys.executable, "-c", SLEEP])
    assert subprocess.check_output(command, env=sandbox.environment(scratch)) == b"'' 0 True\n"
