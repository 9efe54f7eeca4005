"""A real store that goes back in time with its memory.

The snapshot is the store itself, frozen. A twin with a copy of its disk lives through the time that
will be undone. It listens at another address, and dials the others itself.
"""

import asyncio
import contextlib
import os
import shutil
import signal
import subprocess
import sys
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec
import pytest

from bench.storage.rig import STORES, Rig, patiently, until
from tests.farm.launcher.saving import ENTRIES, entries_of
from tests.farm.launcher.staging import servers_of, signal_servers, staged
from winnow.farm.config import Access, StoreConfig, load_config
from winnow.farm.store.client import connect
from winnow.farm.store.interface import EMPTY, StoreError
from winnow.farm.store.lease import Lease

pytestmark = pytest.mark.anyio

LAGGARDS, HOLDERS = ("store1", "store2"), ("store4", "store5")


@contextlib.asynccontextmanager
async def undone(rig: Rig, name: str, folder: Path) -> AsyncIterator[Access]:
    """Gives what a client needs to reach the twin and the others."""
    rig.signal(signal.SIGSTOP, name)
    shutil.copytree(rig.farm.folder_of(name), folder)
    config, log = folder / "store.json", rig.farm.log_of("twin")
    settings = msgspec.to_builtins(rig.farm.config().store)
    settings["access"]["stores"][STORES.index(name)]["host"] = "127.0.0.2"
    config.write_bytes(msgspec.json.encode(settings))
    await asyncio.sleep(4)  # until the others have dropped its connections
    command = [sys.executable, "-m", "winnow.farm.launcher", "--name", name]
    command += ["--config", str(config), "--dir", str(folder)]
    with (
        log.open("wb") as output,
        subprocess.Popen(command, stderr=output, start_new_session=True) as twin,
    ):
        try:
            await until(lambda: "caught up, and serving" in log.read_text())
            yield load_config(config, StoreConfig).access
        finally:
            os.killpg(twin.pid, signal.SIGKILL)
    rig.signal(signal.SIGCONT, name)


async def revert_beside_laggards(rig: Rig) -> tuple[Rig, set[int]] | None:
    """Also gives the processes of store3 that go back in time.

    Only the laggards' servers are frozen. If the stores were, they would leave as they woke.
    """
    async with undone(rig, "store3", rig.farm.folder / "twin") as access:
        reverted = {*rig.launchers("store3"), *rig.children("store3")}
        await asyncio.sleep(1)
        servers = servers_of(rig, LAGGARDS)
        signal_servers(rig, signal.SIGSTOP, LAGGARDS)
        await asyncio.sleep(4)
        async with connect(access, rig.farm.folder / "writer") as storage, asyncio.timeout(120):
            lease = Lease(storage.ledger, "job", EMPTY)
            for entry in ENTRIES:
                await lease.append([entry])
        rig.signal(signal.SIGSTOP, *HOLDERS)
    if len(servers) < len(LAGGARDS) or servers_of(rig, LAGGARDS) != servers:
        return None
    signal_servers(rig, signal.SIGCONT, LAGGARDS)
    return rig, reverted


async def test_a_reverted_store_makes_no_quorum_with_two_laggards(tmp_path: Path) -> None:
    async with staged(tmp_path, revert_beside_laggards) as (rig, reverted):
        # This reader is new, so it remembers nothing of how far the ledger had got.
        async with rig.client("newcomer") as storage:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(20):
                    while True:
                        with pytest.raises(StoreError):
                            await storage.ledger.read("job")
                        await asyncio.sleep(0.2)
        assert "may have gone back in time" in rig.farm.log_of("store3").read_text()
        # The laggards met the twin, so they end such a quorum too. store3 must not rely on that.
        assert reverted and not reverted & {*rig.launchers("store3"), *rig.children("store3")}
        assert not rig.server_pids("store3"), "it votes again"

        rig.signal(signal.SIGCONT, *HOLDERS)
        await rig.whole(*STORES)
        assert await entries_of(rig) == ENTRIES
        assert not list(rig.farm.folder.glob("nodes/*/ledger/set-aside-*"))


@pytest.mark.xfail(reason="a pause looks like a revert", raises=TimeoutError, strict=True)
async def test_three_stores_go_on_though_one_was_paused_after_two_were_lost(rig: Rig) -> None:
    await rig.kill(*HOLDERS)
    rig.signal(signal.SIGSTOP, "store3")
    await asyncio.sleep(4)
    rig.signal(signal.SIGCONT, "store3")
    async with rig.client() as storage:
        await patiently(lambda: storage.ledger.read("job"), 30)
