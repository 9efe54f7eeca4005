"""Three stores that are in touch, and whose NATS cluster can never elect a leader."""

import asyncio
from pathlib import Path

import pytest

from bench.storage.rig import STORES, Rig, patiently
from tests.farm.launcher.saving import ENTRIES, assert_saved, save_things
from winnow.farm.launcher.epochs import Fence, Fenced
from winnow.farm.launcher.server import find_binary
from winnow.farm.store.interface import UnavailableError

pytestmark = pytest.mark.anyio


async def test_three_stores_go_on_if_two_are_lost_after_all_five_have_begun_the_epoch(
    rig: Rig, tmp_path: Path
) -> None:
    blob_id = await save_things(rig)
    await rig.kill(*STORES)
    # The moment is short, so the servers of those two are held up until they are lost.
    config, slow, hold = rig.farm.config(), tmp_path / "slow-server", tmp_path / "hold"
    slow.write_text(
        f"""#!/bin/sh\ngrep -q '"server_name": "store[45]"' "$2" && test -e {hold} && exec sleep 600
        exec {find_binary(config.store)} "$@"\n"""
    )
    slow.chmod(0o700)
    hold.touch()
    config.store.nats_server = str(slow)
    config.save(rig.farm.config_folder)
    rig.start(*STORES)
    await rig.wait_for(lambda report: report.state != "waiting", *STORES)
    await rig.kill("store4", "store5")

    async with rig.client() as storage:
        page = await patiently(lambda: storage.ledger.read("job"), 60)
        assert page.entries == ENTRIES

    hold.unlink()
    rig.start("store4", "store5")
    await rig.whole(*STORES)
    await rig.kill("store1", "store2")
    await assert_saved(rig, blob_id)


async def test_a_store_that_has_restarted_is_not_one_of_three_that_start_an_epoch(rig: Rig) -> None:
    head = (await rig.whole(*STORES))["store1"].head
    await rig.kill(*STORES)
    rig.start("store1")
    await rig.wait_for(lambda report: report.head is not None, "store1")
    assert head is not None
    async with rig.client() as storage, asyncio.timeout(120):
        store, fence = storage.caller.access.voters[0], Fence("token", False, head.epoch)
        with pytest.raises(UnavailableError, match="no longer running"):
            await storage.caller.ask(store, "fence", fence, Fenced, 60)
