"""A store has been replaced on another host, and its old machine comes back."""

import asyncio
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec
import pytest

from bench.storage.rig import STORES, Rig, patiently, running_stores
from tests.farm.launcher.saving import ENTRIES, entries_of, save_things
from winnow.farm.blobs.client import connect_blobs
from winnow.farm.blobs.remote import CallFailedError, remote_stores
from winnow.farm.blobs.sealed import Key, seal
from winnow.farm.config import COPIES
from winnow.farm.launcher.addresses import SURE_FOR_S
from winnow.farm.launcher.epochs import decree
from winnow.farm.operate.configure import COORDINATOR_FILE, LOOPBACK, STORE_FILE, WORKER_FILE
from winnow.farm.store.calls import Caller, Report
from winnow.farm.store.client import connect
from winnow.farm.store.interface import EMPTY, UnavailableError
from winnow.trace.hashing import blob_id, manifest_of

pytestmark = pytest.mark.anyio

# A store that neither asks about its address nor gives it, as the releases before this one.
EARLIER_RELEASE = """
import runpy
from unittest.mock import AsyncMock
from winnow.farm.launcher import addresses, epochs, replica, store

fence, hello = epochs.Fence, replica._Hello
addresses.StoreAddresses.judge = AsyncMock(return_value="")
addresses.StoreAddresses.describe = lambda self, report: report
epochs.Fence = lambda *fields, heeds_addresses: fence(*fields)
replica.Replica._say_hello = lambda self, *fields: self._tell(
    "hello", hello(self._name, self._copy.sequence, *fields)
)
runpy.run_module("winnow.farm.launcher", run_name="__main__")
"""


def give_a_new_host(rig: Rig, name: str, host: str = "127.0.0.2") -> None:
    for file in (STORE_FILE, COORDINATOR_FILE, WORKER_FILE):
        settings = msgspec.json.decode((rig.farm.config_folder / file).read_bytes())
        (store,) = (each for each in settings["access"]["stores"] if each["name"] == name)
        store["host"] = host
        (rig.farm.config_folder / file).write_bytes(msgspec.json.encode(settings))


async def restart_in_turn(rig: Rig, *names: str) -> None:
    for name in names:
        await rig.stop(name)
        rig.start(name)
        await rig.serving(name)


class OldMachine:
    """A store on a machine that keeps the configuration which the farm has now."""

    def __init__(self, rig: Rig, name: str) -> None:
        self._name, self.folder = name, rig.farm.folder / "old"
        self._access = rig.farm.config().store.access
        self._index = [store.name for store in self._access.stores].index(name)
        self.log = self.folder / "log"
        self.folder.mkdir()
        shutil.copy(rig.farm.config_folder / STORE_FILE, self.folder)

    @contextlib.contextmanager
    def running(self, is_earlier: bool = False) -> Iterator[None]:
        program = ["-c", EARLIER_RELEASE] if is_earlier else ["-m", "winnow.farm.launcher"]
        command = [sys.executable, *program, "--name", self._name]
        command += ["--config", str(self.folder / STORE_FILE), "--dir", str(self.folder / "disk")]
        with (
            self.log.open("w") as log,
            subprocess.Popen(command, stderr=log, start_new_session=True) as process,
        ):
            try:
                yield
            finally:
                os.killpg(process.pid, signal.SIGKILL)

    async def takes_blobs(self) -> bool:
        async with remote_stores(self._access) as stores:
            try:
                await stores[self._index].stock()
            except CallFailedError:
                return False
            return True

    async def saves_an_upload(self) -> bool:
        data = os.urandom(100)
        async with remote_stores(self._access) as stores:
            try:
                await stores[self._index].save(Key(blob_id(data), 0), seal(data, manifest_of(data)))
            except CallFailedError:
                return False
            return True

    async def settled(self, words: str = "has its place") -> Report:
        """Its report, once it either serves or says these words."""
        address = self._access.stores[self._index]
        async with asyncio.timeout(120), contextlib.aclosing(Caller(self._access)) as caller:
            while True:
                report = await caller.report(address)
                if report and (report.is_serving or words in report.detail):
                    return report
                await asyncio.sleep(0.1)


async def replace_store1(rig: Rig) -> OldMachine:
    await rig.kill("store1")
    old = OldMachine(rig, "store1")
    shutil.move(rig.farm.folder_of("store1"), old.folder / "disk")
    give_a_new_host(rig, "store1")
    rig.start("store1")
    await rig.serving("store1")
    await restart_in_turn(rig, *STORES[1:])
    await rig.whole(*STORES)
    return old


async def assert_undisturbed(rig: Rig, old: OldMachine) -> None:
    await asyncio.sleep(3)
    assert "Route connection created" not in old.log.read_text()
    await rig.whole(*STORES)


async def test_a_replaced_stores_old_machine_does_not_disturb_its_replacement(rig: Rig) -> None:
    """No store remembers the address 127.0.0.2, at which the old machine lists itself."""
    await rig.whole(*STORES)
    give_a_new_host(rig, "store2")
    old = OldMachine(rig, "store2")
    give_a_new_host(rig, "store2", LOOPBACK)
    with old.running():
        assert (await old.settled()).state == "waiting"
        await assert_undisturbed(rig, old)


async def test_an_old_machine_does_not_stand_in_while_its_replacement_is_down(rig: Rig) -> None:
    """Its disk would be one of the three that have a write, and nobody would ever ask it again."""
    old = await replace_store1(rig)
    await rig.kill("store1")
    with old.running():
        assert (await old.settled()).state == "waiting"


async def test_an_old_machine_takes_no_blobs_once_it_hears_of_its_replacement(rig: Rig) -> None:
    """A coordinator with the old configuration would count it as one of three copies.

    While no other store answers it cannot know, and a rightful store must take blobs then.
    """
    old = await replace_store1(rig)
    await rig.kill(*STORES)
    with old.running():
        async with asyncio.timeout(120):
            while not await old.takes_blobs():
                await asyncio.sleep(0.1)
        rig.start(*STORES[1:])
        await old.settled()
        async with asyncio.timeout(30):
            while await old.takes_blobs():
                await asyncio.sleep(0.1)
        await asyncio.sleep(3)
        assert not await old.takes_blobs()


@pytest.mark.parametrize("is_earlier", [False, True])
async def test_an_old_machine_does_not_start_an_epoch_without_the_last_writes(
    rig: Rig, is_earlier: bool
) -> None:
    """Only two disks are lost. The third that has the writes is that of the replacement."""
    old = await replace_store1(rig)
    await rig.kill("store4", "store5")
    await save_things(rig)
    await rig.kill("store1", "store2", "store3")
    rig.wipe("store2", "store3")
    rig.start(*STORES[1:])
    await rig.wait_for(lambda report: "waiting for store1" in report.detail, *STORES[1:])
    with old.running(is_earlier):
        await old.settled("a new epoch" if is_earlier else "has its place")
        await asyncio.sleep(3)
        rig.start("store1")
        assert await entries_of(rig) == ENTRIES


@pytest.mark.xfail(reason="NATS takes any server that has the secret", strict=False)
async def test_an_old_machine_of_an_earlier_release_does_not_disturb_its_replacement(
    rig: Rig,
) -> None:
    old = await replace_store1(rig)
    with old.running(is_earlier=True):
        await old.settled("in touch with fewer")
        await assert_undisturbed(rig, old)


async def test_an_old_machine_of_an_earlier_release_counts_as_no_copy_of_a_blob(rig: Rig) -> None:
    """Its blob server asks nobody, like one that has no launcher. The replacement is down."""
    access = rig.farm.config().coordinator.access
    old = await replace_store1(rig)
    await rig.kill("store1")
    command = [sys.executable, "-m", "winnow.farm.blobs", "--name", "store1"]
    command += ["--config", str(old.folder / STORE_FILE), "--dir", str(old.folder / "disk")]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as server:
        try:
            async with asyncio.timeout(120), connect_blobs(access) as blobs:
                while not await old.takes_blobs():
                    await asyncio.sleep(0.1)
                for number in range(20):
                    saved = await blobs.put(b"trace %d" % number)
                    assert len([*rig.farm.folder.glob(f"nodes/*/blobs/*/{saved}.0")]) >= COPIES
        finally:
            server.kill()


async def test_an_old_machine_that_has_heard_from_nobody_takes_no_blobs(rig: Rig) -> None:
    old = await replace_store1(rig)
    await rig.kill(*STORES)
    with old.running():
        await old.settled("waiting for")
        async with asyncio.timeout(120):
            while not await old.takes_blobs():  # it must give out what it has, as any store does
                await asyncio.sleep(0.1)
        until_s = time.monotonic() + 5
        while time.monotonic() < until_s:
            assert not await old.saves_an_upload()


async def test_a_store_takes_uploads_only_while_it_hears_two_others(rig: Rig) -> None:
    """It could be replaced during a cut, and not know that when the cut heals."""
    store1 = OldMachine(rig, "store1")  # which is only a client of that store here
    await rig.kill("store4", "store5")
    await asyncio.sleep(SURE_FOR_S + 1)
    assert await store1.saves_an_upload()
    await rig.kill("store3")
    async with asyncio.timeout(60):
        while await store1.saves_an_upload():
            await asyncio.sleep(0.5)
    rig.start("store3")  # the ledger waits for all five now, but three can save a blob
    async with rig.client() as storage:
        await patiently(lambda: storage.blobs.put(b"a trace"))


async def test_the_old_machine_of_a_store_that_holds_only_blobs_takes_none(rig: Rig) -> None:
    await rig.add_store()
    await rig.whole("store6")
    await rig.kill("store6")
    old = OldMachine(rig, "store6")
    shutil.move(rig.farm.folder_of("store6"), old.folder / "disk")
    give_a_new_host(rig, "store6")
    rig.start("store6")
    await restart_in_turn(rig, *STORES)
    await rig.whole("store6")
    with old.running():
        await old.settled()
        for _ in range(50):
            assert not await old.saves_an_upload()
            await asyncio.sleep(0.1)


async def test_a_machine_that_was_replaced_before_the_upgrade_loses_no_writes(rig: Rig) -> None:
    """Only two disks are lost. The third that has the writes is that of the replacement."""
    old = await replace_store1(rig)
    await rig.kill("store4", "store5")
    await save_things(rig)
    await rig.kill("store1", "store2", "store3")
    for name in STORES:  # earlier releases did not keep this file
        (rig.farm.folder_of(name) / "addresses.json").unlink()
    rig.wipe("store2", "store3")
    rig.start(*STORES[1:])
    await rig.wait_for(lambda report: "waiting for store1" in report.detail, *STORES[1:])
    # The others should go on waiting. They serve only if the old machine starts an epoch.
    with old.running(is_earlier=True), contextlib.suppress(TimeoutError):
        await rig.serving(*STORES[1:], timeout_s=30)
    rig.start("store1")
    assert await entries_of(rig) == ENTRIES


async def test_nor_does_it_stand_in_if_it_was_upgraded_too(rig: Rig) -> None:
    old = await replace_store1(rig)
    await rig.kill(*STORES)
    for folder in (old.folder / "disk", *map(rig.farm.folder_of, STORES)):
        (folder / "addresses.json").unlink()
    await rig.up()
    await rig.kill("store1")
    for _ in range(2):  # nor may its first start make its disk look like one of this release
        with old.running():
            assert (await old.settled()).state == "waiting"


async def test_a_store_that_is_to_move_stays_through_an_election_while_it_is_needed(
    rig: Rig,
) -> None:
    """The others are restarted with its new address before the new machine has been started."""
    while (leader := await rig.leader()) in ("store1", "store5"):
        await restart_in_turn(rig, leader)
    await rig.kill("store5")
    access = rig.farm.config().coordinator.access
    give_a_new_host(rig, "store1")
    await restart_in_turn(rig, *(name for name in STORES[1:4] if name != leader))
    await rig.kill(leader)
    async with connect(access, rig.farm.folder_of("client")) as storage:
        await patiently(lambda: storage.ledger.append("job", ENTRIES, EMPTY, write_id="once"))
    assert "has its place" not in rig.farm.log_of("store1").read_text()


async def test_a_store_moves_back_to_its_first_host_while_another_is_lost(rig: Rig) -> None:
    """The other three have retired that address, and cannot be restarted without its vote."""
    await replace_store1(rig)
    await rig.kill("store1", "store5")
    rig.wipe("store1")
    give_a_new_host(rig, "store1", LOOPBACK)
    rig.start("store1")
    await rig.serving("store1")
    await restart_in_turn(rig, *STORES[1:4])


async def test_an_operators_word_does_not_stop_the_farm_for_a_store_that_stays_out(
    rig: Rig,
) -> None:
    """The operator's file still lists the old machine."""
    access = rig.farm.config().store.access
    old = await replace_store1(rig)
    await rig.kill("store1")
    with old.running():
        await old.settled()
        with pytest.raises(UnavailableError, match="store1 takes no part"):
            await decree(access)
        assert not any(report.is_fenced for report in (await rig.reports()).values())
        await save_things(rig)
    await decree(access)
    assert await entries_of(rig) == ENTRIES


async def test_two_replacements_vote_before_any_other_store_lists_them(rig: Rig) -> None:
    """The other three could not be restarted in turn without them."""
    await rig.kill("store2", "store3")
    rig.wipe("store2", "store3")
    give_a_new_host(rig, "store2", "127.0.0.2")
    give_a_new_host(rig, "store3", "127.0.0.3")
    rig.start("store2", "store3")
    await rig.serving("store2", "store3")
    await restart_in_turn(rig, "store1", "store4", "store5")
    await rig.whole(*STORES)


async def test_the_stores_stay_whole_for_half_a_minute_beside_a_machine_that_none_lists(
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
                    reports = await rig.reports()
                    details = {name: each.detail for name, each in reports.items()}
                    assert sum(each.is_whole for each in reports.values()) == 5, details
            finally:
                os.killpg(old.pid, signal.SIGKILL)
