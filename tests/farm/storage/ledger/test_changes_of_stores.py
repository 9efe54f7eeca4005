"""A change of the stores loses no blob, and none begins by accident."""

import asyncio
import contextlib
import os
import re
import shutil
import signal
import socket
import ssl
from http.client import HTTPSConnection
from pathlib import Path

import httpx
import msgspec
import pytest
from msgspec import structs
from msgspec.structs import replace

from bench.storage.rig import Rig, patiently, until
from tests.farm.storage.ledger.saving import ENTRIES, entries_of, save_things
from tests.farm.storage.ledger.test_replaced import OldMachine, give_a_new_host
from winnow.farm.operate.backup import back_up
from winnow.farm.operate.certificates import Authority
from winnow.farm.operate.configure import LOOPBACK, new_farm
from winnow.farm.operate.local import Node
from winnow.farm.storage.access.calls import Caller, Report
from winnow.farm.storage.access.client import connect
from winnow.farm.storage.access.members import Members, save_members
from winnow.farm.storage.blobs.client import connect_blobs
from winnow.farm.storage.blobs.placement import homes_of
from winnow.farm.storage.ledger.arrival import members_to_start_with
from winnow.farm.storage.ledger.epochs import decree
from winnow.trace.errors import BadInputError
from winnow.trace.hashing import blob_id

pytestmark = pytest.mark.anyio

THREE = ("store7", "store8", "store9")


async def test_three_replaced_machines_hand_over_the_only_copies_of_a_trace(six: Rig) -> None:
    config = six.farm.config()
    config.add_stores([LOOPBACK] * 3)
    config.save(six.farm.config_folder)
    zones = {store.name: store.zone for store in config.store.access.stores}
    traces = (b"trace %d" % number for number in range(1000))
    trace = next(it for it in traces if {*homes_of(blob_id(it), zones, zones)} == {*THREE})
    old_machines = [OldMachine(six, name) for name in THREE]
    with contextlib.ExitStack() as running:
        for old in old_machines:
            running.enter_context(old.running())
        await six.whole(*six.stores)
        async with six.client() as storage:
            name = await patiently(lambda: storage.blobs.put(trace))
        await until(lambda: not any(six.farm.folder.glob(f"nodes/*/blobs/*/{name}.0")))
        for store in THREE:
            give_a_new_host(six, store)
        six.start(*THREE)
        await six.whole(*six.stores)
    async with six.client() as storage:
        assert await patiently(lambda: storage.blobs.get(name)) == trace


async def test_a_new_file_replaces_no_store_until_a_store_is_started_with_it(
    six: Rig, tmp_path: Path
) -> None:
    await six.whole(*six.stores)
    before = six.farm.config().coordinator.access
    await six.kill("store6")
    async with six.client() as storage:
        await patiently(lambda: storage.blobs.put(b"a trace"))
    for name in ("store1", "store2"):
        give_a_new_host(six, name)

    assert (await back_up(six.farm.config().coordinator.access, tmp_path / "saved")).blobs == 1
    six.farm.start([Node("coordinator1", "coordinator")])
    config = six.farm.config()
    url = f"{config.urls[0]}/v1/ready?to_write=true"
    headers = {"Authorization": f"Bearer {config.token('admin')}"}
    async with httpx.AsyncClient(trust_env=False, headers=headers) as http, asyncio.timeout(60):
        while True:
            with contextlib.suppress(httpx.HTTPError):
                (await http.get(url)).raise_for_status()
                break
            await asyncio.sleep(0.1)
    (blob_server,) = {*six.children("store3")} - {*six.server_pids("store3")}
    os.kill(blob_server, signal.SIGKILL)
    await six.wait_for(lambda report: not report.takes_blobs, "store3")
    reports = await six.wait_for(lambda report: report.takes_blobs, "store3")
    assert {report.members for report in reports.values()} == {Members.of(before)}
    async with connect_blobs(before) as blobs:
        await patiently(lambda: blobs.listing("0"))
        assert blobs.members == Members.of(before)


async def test_only_a_machine_that_a_change_brings_in_enters_it_in_the_record(six: Rig) -> None:
    await six.whole(*six.stores)
    names, before = six.stores, six.farm.config().coordinator.access
    config = six.farm.config()
    config.add_stores([LOOPBACK])
    config.replace_store("store1", "127.0.0.2")
    config.store.listen = LOOPBACK
    config.save(six.farm.config_folder)
    await six.kill("store1", "store3")
    six.start("store1", "store3")
    await until(
        lambda: "does not lead to this machine" in six.farm.log_of("store1").read_text(), 60
    )
    six.reconfigure(stores=before.stores)
    reports = await six.wait_for(lambda report: report.is_serving, *names[1:], timeout_s=60)
    assert {report.members for report in reports.values()} == {Members.of(before)}


async def test_a_new_store_enters_no_change_but_its_own(six: Rig) -> None:
    await six.whole(*six.stores)
    before = six.farm.config().coordinator.access
    with six.farm.changing_the_config() as config:
        config.add_stores([LOOPBACK])
    for name in ("store1", "store2"):
        give_a_new_host(six, name)
    await six.kill("store2")
    six.wipe("store2")
    six.start("store2", "store7")
    _, *started = six.farm.config().store.access.stores
    identities = [store.identity for store in (before.stores[0], *started)]
    async with contextlib.aclosing(Caller(before)) as caller, asyncio.timeout(120):
        while not all(map(caller.members.includes, identities[1:])):
            await caller.reports(caller.members.stores)
            await asyncio.sleep(0.1)
    assert [store.identity for store in caller.members.stores] == identities


async def test_an_empty_store_finds_the_voters_though_all_have_left_the_hosts_in_its_file(
    six: Rig,
) -> None:
    await six.whole(*six.stores)
    await six.kill("store2")
    old = OldMachine(six, "store2")
    config = six.farm.config().store
    config.access.stores = tuple(
        it if it.name == "store2" else structs.replace(it, host="127.0.0.9", incarnation=0, key="")
        for it in config.access.stores
    )
    Path(old.config).write_bytes(msgspec.json.encode(config))
    with old.running():
        await six.whole(*six.stores)


def test_a_disk_does_not_move_to_a_host_that_its_certificate_lacks(tmp_path: Path) -> None:
    config = new_farm([f"127.0.0.{number}" for number in range(1, 7)], tls=True).store
    save_members(tmp_path, config.access.farm_id, Members.of(config.access))
    first, *others = config.access.stores
    config.access.stores = (structs.replace(first, host="127.0.0.9"), *others)
    with pytest.raises(BadInputError, match="--renew-certificates"):
        asyncio.run(members_to_start_with(config, first.name, tmp_path))


async def test_an_empty_store_that_reaches_no_voter_enters_no_change_from_its_file(
    six: Rig,
) -> None:
    await six.whole(*six.stores)
    before = six.farm.config().store.access
    await six.kill(*six.stores)
    six.wipe("store3")
    give_a_new_host(six, "store1")
    six.start("store3")
    await six.wait_for(lambda _: True, "store3")
    six.reconfigure(stores=before.stores)
    six.start(*{*six.stores} - {"store3"})
    reports = await six.wait_for(lambda report: report.is_serving, *six.stores[1:], timeout_s=60)
    assert {report.members for report in reports.values()} == {Members.of(before)}


async def test_a_caller_that_connected_while_a_store_had_no_record_hears_it_later(six: Rig) -> None:
    """Its TLS handshake ends only after that store has replaced its first server."""
    await six.kill(*six.stores)
    six.wipe(*six.stores)
    config = six.farm.config()
    config.issue_certificates(Authority.new())
    config.save(six.farm.config_folder)
    access, store = config.store.access, config.store.access.stores[0]
    six.start(store.name)
    async with contextlib.aclosing(Caller(access)) as caller, asyncio.timeout(120):
        while not await caller.report(store):
            await asyncio.sleep(0.1)
        early = socket.create_connection((store.host, store.ledger_port), 30)
        six.start(*six.stores[1:])
        while not ((report := await caller.report(store)) and report.members.stores):
            await asyncio.sleep(0.1)
    tls = ssl.create_default_context(cadata=access.authority)
    with contextlib.closing(HTTPSConnection(store.host, store.ledger_port, context=tls)) as line:
        line.sock = tls.wrap_socket(early, server_hostname=store.host)
        for _ in range(2):
            line.request(
                "POST", "/report", None, {"Authorization": f"Bearer {access.ledger_secret}"}
            )
            report = msgspec.msgpack.decode(line.getresponse().read(), type=Report)
    assert report.members.stores


@pytest.mark.parametrize("has_checksums", [True, False])
async def test_a_host_that_is_edited_by_hand_gives_no_second_machine_its_identity(
    six: Rig, has_checksums: bool
) -> None:
    stores = six.farm.config().store.access.stores
    if not has_checksums:
        await six.kill(*six.stores)
        six.wipe(*six.stores)
        stores = tuple(replace(store, host_checksum=0) for store in stores)
        six.reconfigure(stores=stores)
        six.start(*six.stores)
    await six.whole(*six.stores)
    await six.kill("store1")
    six.wipe("store1")
    six.reconfigure(stores=(replace(stores[0], host="127.0.0.2"), *stores[1:]))
    six.start("store1")
    await until(lambda: "--replace-store store1" in six.farm.log_of("store1").read_text(), 60)
    await six.kill("store1")
    config = six.farm.config()
    config.replace_store("store1")
    config.save(six.farm.config_folder)
    six.start("store1")
    await six.whole(*six.stores)


async def copy_to_a_host_that_is_edited_by_hand(rig: Rig) -> OldMachine:
    """Leaves store1 and its original stopped."""
    await rig.whole(*rig.stores)
    await rig.kill("store1")
    original = OldMachine(rig, "store1")
    shutil.copytree(rig.farm.folder_of("store1"), original.disk)
    first, *others = original.access.stores
    rig.reconfigure(stores=(replace(first, host="127.0.0.2"), *others))
    rig.farm.log_of("store1").write_text("")
    return original


async def comes_to_serve(log: Path) -> bool:
    await until(lambda: bool(re.search("--replace-store|serves blobs", log.read_text())), 60)
    return "serves blobs" in log.read_text()


async def test_a_clone_of_a_store_on_a_host_that_was_edited_by_hand_is_refused(six: Rig) -> None:
    original, log = await copy_to_a_host_that_is_edited_by_hand(six), six.farm.log_of("store1")
    with original.running():
        await original.says("serves blobs")
        six.start("store1")
        assert not await comes_to_serve(log)
        await six.kill("store1")
    log.write_text("")
    six.start("store1")
    assert await comes_to_serve(log)  # now the store has only moved


async def test_a_store_that_returns_after_its_clone_has_started_is_refused(six: Rig) -> None:
    original = await copy_to_a_host_that_is_edited_by_hand(six)
    six.start("store1")
    await until(lambda: "serves blobs" in six.farm.log_of("store1").read_text(), 60)
    with original.running():
        assert not await comes_to_serve(original.log)


async def test_a_move_is_committed_and_outlasts_restarts_of_the_original(six: Rig) -> None:
    await save_things(six)
    original = await copy_to_a_host_that_is_edited_by_hand(six)
    six.start("store1")
    await six.whole(*six.stores)  # though the other stores have the old file
    await six.kill("store1")
    for _ in range(2):
        original.log.write_text("")
        with original.running():
            await original.says("has moved to 127.0.0.2")
    six.start("store1")
    await six.whole(*six.stores)
    await six.kill("store2", "store3")
    assert await entries_of(six) == ENTRIES


async def test_a_store_that_has_moved_away_and_back_rejoins_on_its_disk_from_before(
    six: Rig,
) -> None:
    await save_things(six)
    six.back_up("store1")
    for host in ("127.0.0.2", LOOPBACK):
        await six.kill("store1")
        first, *others = six.farm.config().store.access.stores
        six.reconfigure(stores=(replace(first, host=host), *others))
        six.start("store1")
        await six.whole(*six.stores)
    await six.kill("store1")
    six.restore("store1")
    six.start("store1")
    await six.whole(*six.stores, timeout_s=60)
    await six.kill("store2", "store3")
    assert await entries_of(six) == ENTRIES


async def test_stores_that_all_move_at_once_go_on_at_the_operators_word(six: Rig) -> None:
    """Their originals could be running as a farm of their own."""
    await save_things(six)
    await six.kill(*six.stores)
    stores = six.farm.config().store.access.stores
    six.reconfigure(stores=tuple(replace(store, host="127.0.0.2") for store in stores))
    six.start(*six.stores)
    await six.wait_for(lambda report: "waiting for an operator" in report.detail, *six.stores)
    await decree(six.farm.config().store.access)
    await six.whole(*six.stores)
    assert await entries_of(six) == ENTRIES


async def test_nodes_with_a_new_file_go_by_the_record_though_no_store_ran_as_they_started(
    six: Rig, tmp_path: Path
) -> None:
    await six.whole(*six.stores)
    config = six.farm.config()
    record = Members.of(config.store.access)
    config.add_stores([LOOPBACK])
    for name in ("store1", "store2"):
        config.replace_store(name, "127.0.0.2")
    config.set_zones({"store3": "a", "store4": "c"})
    await six.kill(*six.stores)
    async with (
        connect(config.coordinator.access, tmp_path / "coordinator") as coordinator,
        connect_blobs(config.new_worker_access()) as worker,
    ):
        six.start(*six.stores[:5])
        await patiently(coordinator.require_writable, 60)
        await until(lambda: not coordinator.health().refusal, 60)
        await patiently(lambda: worker.put(b"a trace"), 60)
        assert worker.members == coordinator.blobs.members == coordinator.caller.members == record


async def test_stores_whose_files_have_different_zones_of_no_revision_agree(six: Rig) -> None:
    await six.kill(*six.stores)
    six.wipe(*six.stores)
    listed = six.farm.config().store.access.stores
    stores = [replace(it, zone_revision=0, zone_changes=()) for it in listed]
    six.reconfigure(stores=tuple(replace(store, zone="rack1") for store in stores))
    six.start(*six.stores[:3])
    await six.wait_for(lambda _: True, *six.stores[:3])
    six.reconfigure(stores=tuple(stores))
    six.start(*six.stores[3:])
    own = ["rack1"] * 3 + [store.zone for store in stores[3:]]
    await six.wait_for(
        lambda report: [it.zone for it in report.members.stores] == own, *six.stores, timeout_s=60
    )


async def test_a_store_that_is_added_in_an_old_copy_of_the_configuration_ousts_none(
    six: Rig,
) -> None:
    old_copy = six.farm.config()
    await six.add_store()
    current = six.farm.config()
    old_copy.add_stores(["127.0.0.2"])
    old_copy.save(six.farm.config_folder)
    rival = OldMachine(six, "store7")
    current.save(six.farm.config_folder)
    with rival.running():
        await rival.says("the farm has another store7 already")
    reports = await six.whole(*six.stores)
    assert {report.members for report in reports.values()} == {Members.of(current.store.access)}


async def test_a_second_machine_with_a_stores_own_file_stays_out(six: Rig) -> None:
    config = six.farm.config()
    config.store.listen = "127.0.0.2"
    config.save(six.farm.config_folder)
    double = OldMachine(six, "store2")
    with double.running():
        await until(lambda: double.has_taken_part() or "has its place" in double.log.read_text())
        await asyncio.sleep(2)
    assert not double.has_taken_part()


async def test_new_zones_reach_every_node_once_one_store_is_started_with_them(six: Rig) -> None:
    config = six.farm.config()
    outdated = config.coordinator.access
    config.set_zones({"store2": "a", "store4": "b"})
    config.save(six.farm.config_folder)
    wanted = Members.of(config.store.access)
    await six.stop("store6")
    six.start("store6")
    await six.wait_for(lambda report: report.is_whole and report.members == wanted, *six.stores)
    async with connect_blobs(outdated) as blobs:
        await patiently(lambda: blobs.put(b"a trace"))
        assert blobs.members == wanted
    # The two whose zones have changed must still be able to start an epoch.
    await six.kill(*sorted({await six.leader(), "store6"}))
    await six.leader()
