"""Tells a store on a bucket whether stores of an earlier release may still read what it saves.

Those find only names that bear no farm's id (bucket_names.py). They may be running, or be gone back
to, until the first coordinator is upgraded. That one makes the inventory, as no earlier one did.
"""

import asyncio
import contextlib
import random
from collections.abc import Callable

import msgspec

from winnow.farm.config import Access
from winnow.farm.storage.access.calls import Caller, LedgerCall, Read, Reply, Write
from winnow.farm.storage.access.interface import EMPTY, StoreError

INVENTORY_LOG = "inventory"
FIRST_FORMAT_WITH_FARM_IDS = 4
READ_EVERY_S = 2.0
RETRY_S = 0.2


async def follow_the_upgrade(access: Access, note_earlier_readers: Callable[[bool], None]) -> None:
    call = LedgerCall(requests=tuple(Read(it, EMPTY, 1) for it in (INVENTORY_LOG, "*", "*.*")))
    async with contextlib.aclosing(Caller(access)) as caller:
        while True:
            store = random.choice(caller.members.voters)
            try:
                reply = await caller.ask(store, "call", call, Reply, READ_EVERY_S)
            except StoreError:
                await asyncio.sleep(RETRY_S)
                continue
            inventory, *firsts = (answer.found for answer in reply.answers)
            if inventory:
                break
            writes = (msgspec.msgpack.decode(it, type=Write) for found in firsts for _, it in found)
            note_earlier_readers(any(it.format < FIRST_FORMAT_WITH_FARM_IDS for it in writes))
            await asyncio.sleep(READ_EVERY_S)
    note_earlier_readers(False)
    await asyncio.Event().wait()
