"""A store has been replaced on another host, and its old machine comes back."""

import asyncio
import os
import signal
import subprocess
import sys
from pathlib import Path

import msgspec
import pytest

from bench.storage.rig import STORES, running_stores

pytestmark = pytest.mark.anyio


@pytest.mark.xfail(reason="the others take any store that has the secret", strict=False)
async def test_a_replaced_stores_old_machine_does_not_disturb_its_replacement(
    tmp_path: Path,
) -> None:
    """The old machine's own configuration still lists it, at the address 127.0.0.2."""
    async with running_stores(tmp_path / "farm") as rig:
        await rig.whole(*STORES)
        settings = msgspec.to_builtins(rig.farm.config().store)
        settings["access"]["stores"][1]["host"] = "127.0.0.2"
        (config := tmp_path / "store.json").write_bytes(msgspec.json.encode(settings))
        command = [sys.executable, "-m", "winnow.farm.launcher", "--name", STORES[1]]
        command += ["--config", str(config), "--dir", str(tmp_path / "old")]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL, start_new_session=True) as old:
            try:
                for _ in range(100):
                    await asyncio.sleep(0.3)
                    assert sum(each.is_whole for each in (await rig.reports()).values()) == 5
            finally:
                os.killpg(old.pid, signal.SIGKILL)
