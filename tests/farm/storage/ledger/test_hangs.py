"""Stores that are alive and get nothing done, and the cancellations that once made them so."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import nats.errors
import pytest

from bench.storage.rig import STORES, Rig, until
from chaos.machine import pids_of
from tests.farm.storage.ledger.saving import assert_saved, save_things
from winnow.farm.config import StoreAddress
from winnow.farm.operate.configure import STORE_FILE
from winnow.farm.runtime.tasks import stop
from winnow.farm.storage.access.bus import dial, hang_up
from winnow.farm.storage.access.calls import Caller
from winnow.farm.storage.access.interface import StoreError
from winnow.farm.storage.access.members import Members
from winnow.farm.storage.ledger import blob_supervisor
from winnow.farm.storage.ledger.epochs import decree, start_epoch

pytestmark = pytest.mark.anyio

IMPATIENT = "from winnow.farm.storage.ledger import watchdog; watchdog.STUCK_S = watchdog.STOP_S = "
# A store with the fault that was found: one of its tasks goes on when it is cancelled.
DEAF_STORE = f"""{IMPATIENT}8
import asyncio, contextlib, runpy
from winnow.farm.storage.ledger import voter

async def never_end(work):
    while True:
        with contextlib.suppress(asyncio.CancelledError):
            await work()

watch = voter.Voter._watch
voter.Voter._watch = lambda *arguments: never_end(lambda: watch(*arguments))
runpy.run_module("winnow.farm.storage.ledger")
"""
# Each launcher adds a line to a file, and then does what it is told.
TOY = f"""{IMPATIENT}3
import asyncio, os, re, sys, time

def launch():
    with open(sys.argv[1], "a") as starts:
        starts.write("started\\n")
    exec(sys.argv[2], globals())

watchdog.Watchdog(launch).run()
"""


@contextlib.contextmanager
def python(program: str, *arguments: object) -> Iterator[subprocess.Popen[bytes]]:
    command = [sys.executable, "-c", program, *map(str, arguments)]
    with subprocess.Popen(command, start_new_session=True) as process:
        try:
            yield process
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def count_lines(path: Path) -> int:
    return len(path.read_text().splitlines()) if path.exists() else 0


async def count_ignored_cancellations(step: Callable[[], Awaitable[object]]) -> int:
    """Cancels a loop of such steps once, at one turn of the event loop after another."""

    async def keep_stepping() -> None:
        while True:
            with contextlib.suppress(nats.errors.Error):
                await step()

    ignored = 0
    for turns in range(300):
        task = asyncio.create_task(keep_stepping())
        for _ in range(turns % 30):
            time.sleep(0.0005)  # so that an answer is waiting, as it is on a slow machine
            await asyncio.sleep(0)
        task.cancel()
        _, pending = await asyncio.wait([task], timeout=5)
        await stop(task)
        if ignored := len(pending):
            break
    return ignored


async def test_no_call_to_nats_swallows_a_cancellation(rig: Rig) -> None:
    access = rig.farm.config().store.access
    client = await dial(access, access.stores[0], "system")
    try:
        assert not await count_ignored_cancellations(
            lambda: client.request("$SYS.REQ.SERVER.PING.IDZ", b"", 2)
        )
    finally:
        await hang_up(client)
    await rig.kill("store1")
    assert not await count_ignored_cancellations(
        lambda: dial(access, access.stores[0], "system", redial=True)
    )


@pytest.mark.parametrize(
    "trouble",
    [
        "watchdog.pulse(); time.sleep(1000)",
        "re.match('(a+)+b', 'a' * 100)",  # which never lets go of the interpreter's lock
        "raise RuntimeError",
        # The rest of the launcher pulses, while it waits for a thread that gets nowhere.
        "loop = asyncio.new_event_loop(); [loop.call_later(s, watchdog.pulse) for s in range(999)];"
        "loop.run_until_complete(watchdog.in_a_thread(lambda: os.read(os.pipe()[0], 1)))",
    ],
)
async def test_a_launcher_that_is_stuck_or_dead_is_replaced(tmp_path: Path, trouble: str) -> None:
    with python(TOY, tmp_path / "starts", trouble) as watchdog:
        await until(lambda: count_lines(tmp_path / "starts") > 1)
        watchdog.terminate()
        assert watchdog.wait(60) == 0


async def test_a_pause_of_the_whole_machine_is_not_blamed_on_the_launcher(tmp_path: Path) -> None:
    pulsing = "while True: time.sleep(0.3); watchdog.pulse()"
    with python(TOY, tmp_path / "starts", pulsing) as watchdog:
        await until(lambda: count_lines(tmp_path / "starts") > 0)
        for number in (signal.SIGSTOP, signal.SIGCONT):
            os.killpg(watchdog.pid, number)
            await asyncio.sleep(4.5)
        assert count_lines(tmp_path / "starts") == 1


async def test_a_store_that_cannot_stop_its_server_holds_up_no_word_and_no_sigterm(
    rig: Rig,
) -> None:
    blob_id = await save_things(rig)
    await rig.stop("store4")
    config, folder = rig.farm.config_folder / STORE_FILE, rig.farm.folder_of("store4")
    with python(DEAF_STORE, "--config", config, "--name", "store4", "--dir", folder) as store:
        await rig.whole(*STORES)
        with pytest.raises(StoreError):
            async with asyncio.timeout(120):
                await decree(rig.farm.config().store.access)
        await rig.whole(*STORES)
        await assert_saved(rig, blob_id)
        store.terminate()
        await until(lambda: store.poll() is not None)


async def test_a_step_is_given_up_if_its_store_answers_and_knows_nothing_of_it(rig: Rig) -> None:
    """As after a power cut, which closes no connection, and a quick start."""

    class Forgotten(Caller):
        async def ask(self, store: StoreAddress, path: str, *rest: Any) -> Any:
            if (store.name, path) == ("store2", "fence"):
                await asyncio.Future()
            return await super().ask(store, path, *rest)

    access = rig.farm.config().store.access
    async with contextlib.aclosing(Forgotten(access)) as caller, asyncio.timeout(120):
        with pytest.raises(StoreError, match="store2"):
            await start_epoch(caller, access.stores[:4])


async def test_a_blob_server_that_hangs_is_replaced(rig: Rig) -> None:
    await rig.stop("store4")
    config, folder = rig.farm.config_folder / STORE_FILE, rig.farm.folder_of("store4")
    program = "import runpy; from winnow.farm.storage.ledger import blob_supervisor as blobs; "
    program += "blobs.STUCK_S = 2; runpy.run_module('winnow.farm.storage.ledger')"
    with python(program, "--config", config, "--name", "store4", "--dir", folder) as store:
        await rig.whole("store4")
        (blob_server,) = pids_of(store.pid, "blobs")
        os.kill(blob_server, signal.SIGSTOP)
        await until(lambda: blob_server not in pids_of(store.pid, "blobs"))
        await rig.whole("store4")


async def test_a_blob_server_that_hangs_before_its_first_answer_is_replaced(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    hanging = tmp_path / "hanging"
    hanging.write_text(f"#!/bin/sh\necho started >> {tmp_path / 'starts'}\nexec sleep 1000\n")
    hanging.chmod(0o700)
    monkeypatch.setattr(sys, "executable", str(hanging))
    monkeypatch.setattr(blob_supervisor, "STUCK_S", 1)
    supervisor = blob_supervisor.BlobSupervisor(Mock(), tmp_path, "store1", tmp_path)
    supervisor.members = Members
    running = asyncio.create_task(supervisor.keep_running(lambda: True))
    try:
        await until(lambda: count_lines(tmp_path / "starts") > 1, 30)
    finally:
        await stop(running)
