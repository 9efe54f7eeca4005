"""Stores that are replaced or added, and old machines that come back."""

import asyncio
import contextlib
import os
import shutil
import signal
import subprocess
import sys
from collections.abc import Iterator
from functools import partial

import pytest
from msgspec import structs

from bench.storage.rig import STORES, Rig, patiently, until
from tests.farm.storage.ledger.saving import ENTRIES, entries_of, save_things
from winnow.farm.operate.configure import LOOPBACK, STORE_FILE
from winnow.farm.storage.access import calls
from winnow.farm.storage.access.calls import Caller, LedgerCall, Report
from winnow.farm.storage.access.client import connect
from winnow.farm.storage.access.interface import EMPTY, UnavailableError
from winnow.farm.storage.access.members import Members, save_members, with_a_new_identity
from winnow.farm.storage.ledger.epochs import Fence, decree

pytestmark = pytest.mark.anyio

# The worst that an old machine could be: it never learns that it was replaced.
HEEDLESS = """
import runpy
from winnow.farm.storage.access.calls import Caller

Caller.learn = lambda *_: None
runpy.run_module("winnow.farm.storage.ledger", run_name="__main__")
"""
OTHER_PROTOCOL = """
import runpy
from winnow.farm.storage.access import calls

calls.PROTOCOL -= 1
runpy.run_module("winnow.farm.storage.ledger", run_name="__main__")
"""


def give_a_new_host(rig: Rig, name: str, host: str = "127.0.0.2") -> None:
    stores = tuple(
        with_a_new_identity(structs.replace(store, host=host)) if store.name == name else store
        for store in rig.farm.config().store.access.stores
    )
    rig.reconfigure(stores=stores)


async def restart_in_turn(rig: Rig, *names: str) -> None:
    for name in names:
        await rig.stop(name)
        rig.start(name)
        await rig.serving(name)


async def voting(rig: Rig, *names: str) -> dict[str, Report]:
    return await rig.wait_for(lambda each: each.is_serving and each.is_confirmed, *names)


class OldMachine:
    """A store on a machine that keeps the configuration which the farm has now."""

    def __init__(self, rig: Rig, name: str) -> None:
        self.access = rig.farm.config().store.access
        (self._address,) = (store for store in self.access.stores if store.name == name)
        self._folder = rig.farm.folder / f"old-{name}"
        self.disk, self.log = self._folder / "disk", self._folder / "log"
        self._folder.mkdir()
        self.config = shutil.copy(rig.farm.config_folder / STORE_FILE, self._folder)

    @contextlib.contextmanager
    def running(self, program: str | None = None) -> Iterator[None]:
        start = ["-c", program] if program else ["-m", "winnow.farm.storage.ledger"]
        command = [sys.executable, *start, "--name", self._address.name]
        command += ["--config", str(self.config), "--dir", str(self.disk)]
        with (
            self.log.open("w") as log,
            subprocess.Popen(command, stderr=log, start_new_session=True) as process,
        ):
            try:
                yield
            finally:
                process.terminate()
                process.wait()
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)

    async def says(self, words: str) -> None:
        await until(lambda: words in self.log.read_text())

    def has_taken_part(self) -> bool:
        log = self.log.read_text()
        return any(sign in log for sign in ("starting epoch", "fetching the", "Route connection"))


async def replace(rig: Rig, name: str, host: str = "127.0.0.2") -> OldMachine:
    """No other store is restarted, so all of them still run with the old configuration."""
    await rig.kill(name)
    old = OldMachine(rig, name)
    shutil.move(rig.farm.folder_of(name), old.disk)
    give_a_new_host(rig, name, host)
    rig.start(name)
    await rig.wait_for(lambda report: report.is_serving, name)
    return old


async def test_an_old_machine_with_any_disk_or_release_does_not_disturb_its_replacement(
    six: Rig,
) -> None:
    await save_things(six)
    old = await replace(six, "store1")
    heads = {report.head for report in (await voting(six, *six.stores)).values()}
    for program, words in [
        (OTHER_PROTOCOL, "cannot work with this one"),
        (HEEDLESS, "lists another machine as store1"),
        (None, "another machine has its place"),
        (None, "another machine has its place"),  # this time with an empty disk
    ]:
        with old.running(program):
            await old.says(words)
            await asyncio.sleep(3)
            assert not old.has_taken_part()
            assert {each.head for each in (await voting(six, *six.stores)).values()} == heads
        if program is None:
            assert "serves blobs" not in old.log.read_text()
            shutil.rmtree(old.disk)


async def test_an_old_machine_does_not_stand_in_while_its_replacement_is_down(six: Rig) -> None:
    """Its disk would be one of the four that have a write, and nobody would ever ask it again."""
    old = await replace(six, "store1")
    await six.kill("store1", "store5", "store6")
    with old.running(HEEDLESS):
        await old.says("waiting")
        async with connect(old.access, six.farm.folder_of("client")) as storage:
            with pytest.raises(TimeoutError):
                await patiently(lambda: storage.ledger.append("job", ENTRIES, EMPTY, "once"), 15)
    assert not old.has_taken_part()


@pytest.mark.parametrize("program", [None, HEEDLESS], ids=["heedful", "heedless"])
async def test_an_old_machine_does_not_start_an_epoch_without_the_last_writes(
    six: Rig, program: str | None
) -> None:
    """Two of the four disks with the writes are put back, and two are absent. Every store that runs
    has been given the old configuration again, so only two disks know of the replacement.
    """
    await six.kill("store2", "store3")
    six.back_up("store2", "store3")
    await six.up()
    old = await replace(six, "store1")
    await voting(six, *six.stores)
    await six.kill("store5", "store6")
    await save_things(six)
    await six.kill(*six.stores)
    six.restore("store2", "store3")
    config = six.farm.config_folder / STORE_FILE
    current = config.read_bytes()
    shutil.copy(old.config, config)
    running = ("store2", "store3", "store5", "store6")
    six.start(*running)
    with old.running(program):
        await old.says("no epoch could be started" if program else "has its place")
        await six.wait_for(lambda report: "waiting for store1, store4" in report.detail, *running)
        config.write_bytes(current)
        six.start("store1")
        assert await entries_of(six) == ENTRIES
    assert not old.has_taken_part()


async def test_one_store_whose_file_declares_a_machine_erased_keeps_that_machine_out(
    six: Rig,
) -> None:
    """No disk that runs knows of the replacement, so the five would pass for the farm."""
    await save_things(six)
    await six.kill(*six.stores)
    old = OldMachine(six, "store1")
    shutil.move(six.farm.folder_of("store1"), old.disk)
    give_a_new_host(six, "store1")
    six.reconfigure(sole=(six.farm.config().store.access.stores[0].identity,))
    six.start("store2")
    await six.wait_for(lambda report: report.head is not None, "store2")
    running = ("store2", "store3", "store4", "store5")
    shutil.copy(old.config, six.farm.config_folder / STORE_FILE)
    six.start(*running[1:])
    with old.running():
        await until(lambda: "has its place" in old.log.read_text() or old.has_taken_part())
        assert not old.has_taken_part()
        await six.wait_for(lambda report: "waiting for store1, store6" in report.detail, *running)


async def test_an_old_machine_of_five_neither_stands_in_nor_starts_an_epoch(rig: Rig) -> None:
    """In the end two disks are empty, and the others have lost their lists of the stores."""
    old = await replace(rig, "store1")
    await voting(rig, *STORES)
    await rig.kill("store5")
    await save_things(rig)
    await rig.kill("store1")
    with old.running(HEEDLESS):
        await old.says("waiting")
        async with connect(old.access, rig.farm.folder_of("outdated")) as storage:
            with pytest.raises(TimeoutError):
                await patiently(lambda: storage.ledger.append("more", ENTRIES, EMPTY, "once"), 10)
        await rig.kill(*STORES)
        rig.wipe("store2", "store3")
        for path in rig.farm.folder.glob("nodes/*/members-*"):
            path.unlink()
        rig.start(*STORES[1:])
        await old.says("no epoch could be started")
        await rig.wait_for(lambda report: "waiting for store1" in report.detail, *STORES[1:])
        rig.start("store1")
        assert await entries_of(rig) == ENTRIES
    assert not old.has_taken_part()


async def test_a_store_that_is_replaced_while_it_leads_stops_and_a_client_follows_by_itself(
    six: Rig,
) -> None:
    await save_things(six)
    await six.kill(*six.stores)
    old = OldMachine(six, "store1")
    shutil.move(six.farm.folder_of("store1"), old.disk)
    with old.running():
        six.start(*six.stores[1:5])
        await old.says("caught up, and serving")
        six.start("store6")
        await voting(six, *six.stores)
        async with six.client() as storage:
            give_a_new_host(six, "store1")
            six.start("store1")
            await voting(six, *six.stores)
            await old.says("its NATS server is stopped: another machine has its place")
            await old.says("the blob server ended")
            await six.kill("store2", "store3")
            assert (await patiently(lambda: storage.ledger.read("job"))).entries == ENTRIES


async def test_the_old_machine_of_a_store_that_holds_only_blobs_takes_none(six: Rig) -> None:
    await six.add_store()
    old = await replace(six, "store7")
    await six.wait_for(lambda report: report.takes_blobs, "store7")
    with old.running():
        await old.says("has its place")
        await asyncio.sleep(3)
        async with connect(old.access, six.farm.folder_of("client")) as storage:
            for number in range(50):
                await patiently(partial(storage.blobs.put, b"trace %d" % number))
    assert not [*old.disk.glob("blobs/??/*")]
    assert "serves blobs" not in old.log.read_text()


async def test_a_store_moves_back_to_its_first_host_while_another_is_lost(six: Rig) -> None:
    await save_things(six)
    await replace(six, "store1")
    await six.kill("store1", "store5")
    six.wipe("store1")
    give_a_new_host(six, "store1", LOOPBACK)
    six.start("store1")
    await restart_in_turn(six, "store2", "store3", "store4")
    await voting(six, "store1")
    assert await entries_of(six) == ENTRIES


async def test_stores_restart_though_they_list_a_machine_that_has_not_been_started(
    six: Rig,
) -> None:
    await save_things(six)
    await six.kill("store2", "store5")
    give_a_new_host(six, "store2")
    await restart_in_turn(six, "store1", "store3")
    assert await entries_of(six) == ENTRIES


async def test_one_old_configuration_does_not_keep_out_two_stores_that_have_moved(six: Rig) -> None:
    await save_things(six)
    old = await replace(six, "store1")
    await replace(six, "store2", "127.0.0.3")
    await six.kill(*six.stores)
    six.start("store1", "store2")
    await six.wait_for(lambda report: report.head is not None, "store1", "store2")
    shutil.copy(old.config, six.farm.config_folder / STORE_FILE)
    six.start("store3", "store4", "store5")
    await voting(six, *six.stores[:5])
    assert await entries_of(six) == ENTRIES


async def test_two_stores_that_are_gone_for_good_are_replaced_while_the_farm_waits(
    six: Rig,
) -> None:
    await save_things(six)
    await six.kill(*six.stores)
    six.wipe("store1", "store2")
    six.start(*six.stores[2:])
    await six.wait_for(lambda each: "waiting for store1, store2" in each.detail, *six.stores[2:])
    give_a_new_host(six, "store1", "127.0.0.2")
    give_a_new_host(six, "store2", "127.0.0.3")
    six.start("store1", "store2")
    await voting(six, *six.stores)
    await six.kill("store3", "store4")
    assert await entries_of(six) == ENTRIES


async def test_an_operators_word_with_an_old_configuration_goes_to_the_new_machine(
    six: Rig,
) -> None:
    await save_things(six)
    old = await replace(six, "store1")
    with old.running():
        await old.says("has its place")
        assert set((await decree(old.access)).heads) == set(six.stores)
        assert await entries_of(six) == ENTRIES
    assert not old.has_taken_part()


async def test_a_second_machine_that_was_given_a_stores_identity_by_hand_stays_out(
    six: Rig,
) -> None:
    """A machine looks like this if it was replaced before stores had identities."""
    stores = six.farm.config().store.access.stores
    six.reconfigure(stores=(structs.replace(stores[0], host="127.0.0.2"), *stores[1:]))
    twin = OldMachine(six, "store1")
    twin.disk.mkdir()
    save_members(twin.disk, twin.access.farm_id, Members.of(twin.access))  # or it would not start
    six.reconfigure(stores=stores)
    with twin.running():
        await twin.says("lists another machine as store1")
        await six.whole(*six.stores)
        await six.kill(*six.stores)
        six.start(*six.stores[2:])
        await twin.says("no epoch could be started")
        await six.wait_for(lambda each: "waiting for store1" in each.detail, *six.stores[2:])
    assert not twin.has_taken_part()


async def test_a_node_of_another_protocol_can_neither_use_the_ledger_nor_stop_it(
    six: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(calls, "PROTOCOL", calls.PROTOCOL - 1)
    async with contextlib.aclosing(Caller(six.farm.config().store.access)) as caller:
        store, fence = caller.members.voters[0], Fence("token", caller.members, None)
        for path, body in [("call", LedgerCall()), ("fence", fence)]:
            with pytest.raises(UnavailableError, match="cannot work with this one"):
                await caller.ask(store, path, body, bool, 60)


@pytest.mark.parametrize("held_blobs", [False, True])
async def test_a_farm_of_five_gets_its_sixth_voter_with_no_restart_of_the_others(
    rig: Rig, held_blobs: bool
) -> None:
    await save_things(rig)
    if held_blobs:
        await rig.add_store()
        await rig.stop("store6")
    else:
        grown = rig.farm.config()
        grown.add_stores([LOOPBACK])
        grown.save(rig.farm.config_folder)
    rig.reconfigure(voter_count=6)
    rig.start("store6")
    reports = await voting(rig, *STORES, "store6")
    assert all(each.head and each.head.epoch.voter_count == 6 for each in reports.values())
    await rig.kill("store1", "store2")
    async with rig.client() as storage:
        await patiently(lambda: storage.ledger.append("two-lost", [b"x"], EMPTY, "once"), 30)

    # No old configuration takes it back to five, which would wait for store1.
    await rig.kill(*STORES, "store6")
    rig.reconfigure(voter_count=5)
    rig.start(*STORES[1:], "store6")
    assert await entries_of(rig) == ENTRIES
    await rig.kill("store5", "store6")
    async with rig.client() as storage:
        await until(lambda: "and 4 are needed" in str(storage.health().refusal))
