"""Runs single programs under a timekeeper, with no network."""

import os
import sys
from pathlib import Path

from winnow.testbed.clock.skipping import SkippingClock
from winnow.testbed.processes.process import Process
from winnow.testbed.system.poller import Poller


class Bench:
    def __init__(self) -> None:
        self.poller = Poller()
        self.clock = SkippingClock(self.poller)

    def start(self, *command: str) -> Process:
        return Process(command, os.environ, Path(), self.poller, self.clock)

    def finish(self, process: Process) -> str:
        """Its last line."""
        while process.exit_status is None:
            assert self.poller.skipped_s < 1000, "the clock has run away"
            if self.clock.is_skipping:
                self.clock.pass_time(0.05, 0.002, may_skip=True)
            self.poller.serve(self.poller.wait(0 if self.clock.is_skipping else 0.01))
        process.wait()
        assert process.exit_status == 0, "\n".join(process.tail)
        return process.tail[-1] if process.tail else ""

    def python(self, code: str) -> str:
        return self.finish(self.start(sys.executable, "-c", f"import time\n{code}"))

    def close(self) -> None:
        self.clock.close()
        self.poller.close()
