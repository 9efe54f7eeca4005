"""A worker that starts clears away what its killed predecessor has left, and nothing else."""

import asyncio
import fcntl
import os
import select
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from bench.farm.rig import wait_until
from winnow.farm.operate.configure import new_farm
from winnow.farm.worker.__main__ import serve
from winnow.farm.worker.sandbox import Sandbox
from winnow.testbed.system.reaper import descendants
from winnow.trace.errors import BadInputError


@contextmanager
def _half_started_sandbox(folder: Path, *, is_orphaned: bool) -> Iterator[int]:
    """Gives a pidfd of a sandbox's first process, which bubblewrap has not yet told to go on.

    Just before it does that, bubblewrap writes to its `--info-fd`, which is a full pipe here.
    """
    folder.mkdir(exist_ok=True)
    sandbox = Sandbox("bubblewrap", (), folder.resolve())
    program, *arguments = sandbox.command(sandbox.make_scratch(), ["true"])
    reader, writer = os.pipe()
    os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
    outer = subprocess.Popen([program, "--info-fd", str(writer), *arguments], pass_fds=[writer])
    wait_until(lambda: bool(descendants(outer.pid)), 60)
    first = os.pidfd_open(descendants(outer.pid)[0])
    if is_orphaned:
        outer.kill()
        outer.wait()
    try:
        yield first
    finally:
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(first, signal.SIGKILL)
        outer.kill()
        outer.wait()
        for descriptor in (first, reader, writer):
            os.close(descriptor)


def test_a_sandbox_whose_worker_was_killed_as_it_started_does_not_stay_for_ever(
    tmp_path: Path,
) -> None:
    farm, folder = new_farm(), tmp_path / "worker1"
    farm.worker.access, farm.worker.sandbox = farm.new_worker_access(), "no such kind"
    farm.save(tmp_path / "config")
    with (
        _half_started_sandbox(folder, is_orphaned=True) as left,
        _half_started_sandbox(folder, is_orphaned=False) as of_a_live_worker,
        _half_started_sandbox(tmp_path / "worker10", is_orphaned=True) as of_another_folder,
    ):
        with pytest.raises(BadInputError, match="no such kind"):
            asyncio.run(serve(tmp_path / "config" / "worker.json", "worker1", folder))
        assert select.select([left], [], [], 20)[0]
        assert not select.select([of_a_live_worker, of_another_folder], [], [], 0.2)[0]
