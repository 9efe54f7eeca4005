"""Winnow runs on a Python that was built for an old C library."""

import os
import re
import signal
import subprocess
from pathlib import Path

import pytest

import winnow
from winnow.testbed.system import syscalls


def test_no_source_calls_what_such_a_python_lacks() -> None:
    lacking = re.compile(r"\b(os|signal)\.(memfd_create|pidfd_\w+|eventfd|copy_file_range)\b")
    sources = Path(winnow.__file__).parent.rglob("*.py")
    assert [each.name for each in sources if lacking.search(each.read_text())] == []


def test_a_process_is_killed_by_its_descriptor_and_is_then_reported_as_gone() -> None:
    process = subprocess.Popen(["sleep", "600"])
    pidfd = syscalls.pidfd_open(process.pid)
    syscalls.pidfd_send_signal(pidfd, signal.SIGKILL)
    assert process.wait() == -signal.SIGKILL
    with pytest.raises(ProcessLookupError):
        syscalls.pidfd_send_signal(pidfd, signal.SIGKILL)
    os.close(pidfd)
