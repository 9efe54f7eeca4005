import asyncio

import pytest

from tests.farm.storage.access.memory import MemoryStorage
from winnow.farm.config import Token
from winnow.farm.records.tokens import TokenBook
from winnow.farm.runtime.tasks import stop

pytestmark = pytest.mark.anyio


async def test_a_new_farm_that_gets_the_ledger_takes_just_the_tokens_that_were_valid() -> None:
    ledger = MemoryStorage().ledger
    for rotation, name in (("", "intruder"), ("first", "bob"), ("second", "alice")):
        book = TokenBook(ledger, [], rotation)
        running = asyncio.create_task(book.keep_fresh())
        await book.make(Token(name, "admin", f"the secret of {name}" * 2), "admin")
        await asyncio.sleep(0.1)
        await stop(running)

    for rotation, valid in (("", ["alice"]), ("second", ["alice"]), ("another", [])):
        book = TokenBook(ledger, [], rotation)
        await book.refresh()
        assert [each.name for each in book.holders()] == valid
