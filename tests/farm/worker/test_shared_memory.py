"""Memory that forks share counts once against a job's limit."""

import subprocess
import sys
from pathlib import Path

import pytest

from winnow.farm.config import JobLimits
from winnow.farm.worker.limits import exceeded_limit

PROGRAM = """
import os, sys
heap = bytearray(b"x") * 2**26
for _ in range(7):
    if not os.fork():
        if sys.argv[1] == "written":
            heap[::4096] = bytes(2**14)
        break
os.write(1, b"!")
sys.stdin.read()
"""


@pytest.mark.parametrize("heap", ["shared", "written"])
def test_forks_pass_the_limit_only_if_they_copy_their_heap(tmp_path: Path, heap: str) -> None:
    command, pipe = [sys.executable, "-S", "-c", PROGRAM, heap], subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe) as process:
        assert process.stdout and process.stdout.read(8) == b"!" * 8
        complaint = exceeded_limit(JobLimits(memory_bytes=2**28), process.pid, tmp_path, False)
    assert bool(complaint) == (heap == "written")
