import asyncio
from typing import cast

import pytest

from bench.storage.rig import until
from winnow.farm.config import Access, StoreAddress
from winnow.farm.store.links import PATIENCE_WITH_SENDERS, Link, first_answers

pytestmark = pytest.mark.anyio


class SlowLink:
    known_down = False

    def __init__(self, is_sending: bool, let_down_at_s: float = 0.0) -> None:
        self.let_down_at_s = let_down_at_s
        self.waits = 0
        self._is_sending = is_sending

    def is_receiving(self, within_s: float) -> bool:
        self.waits += 1
        return self._is_sending


@pytest.mark.parametrize(("is_sending", "waits"), [(False, 1), (True, PATIENCE_WITH_SENDERS)])
async def test_a_store_that_is_sending_gets_longer_than_a_silent_one_but_not_for_ever(
    is_sending: bool, waits: int
) -> None:
    slow, spare = SlowLink(is_sending), SlowLink(False, let_down_at_s=float("inf"))

    async def ask(link: object) -> int:
        if link is slow:
            await asyncio.Event().wait()
        return slow.waits

    assert await first_answers(cast(list[Link], [slow, spare]), ask, 1, 0.02) == [waits]


async def test_a_link_knows_when_it_has_half_of_an_answer() -> None:
    may_finish = asyncio.Event()

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writer.write(b'INFO {"max_payload": 1000}\r\n')
        while line := await reader.readline():
            if line.startswith(b"PING"):
                writer.write(b"PONG\r\n")
            elif line.startswith(b"PUB"):
                writer.write(b"MSG %s 1 6\r\nans" % line.split()[2])
                await may_finish.wait()
                writer.write(b"wer\r\n")
        writer.close()

    async with await asyncio.start_server(serve, "127.0.0.1", 0) as server:
        store = StoreAddress("store1", 0, "127.0.0.1", server.sockets[0].getsockname()[1], 0, 0, 0)
        link = Link(Access("farm", (store,), "worker", "secret"), store, "blobs")
        asking = asyncio.create_task(link.ask("question", b"", timeout_s=60))
        await until(lambda: link.is_receiving(within_s=60))
        assert not link.is_receiving(within_s=0)
        may_finish.set()
        assert (await asking).data == b"answer"
        assert not link.is_receiving(within_s=60)
        await link.close()
