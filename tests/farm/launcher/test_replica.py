"""What a store does with what NATS tells it, when NATS may have been misled."""

import asyncio
import time
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from bench.storage.rig import STORES
from tests.farm.launcher.test_addresses import address_of, addresses_of, reports_after
from tests.farm.launcher.test_copy import opened
from winnow.farm.launcher.replica import MisledError, Replica
from winnow.farm.launcher.witnesses import Greeting, Stamp
from winnow.farm.store.calls import Report, Write
from winnow.farm.store.interface import EMPTY

pytestmark = pytest.mark.anyio


@pytest.mark.parametrize("has_gone_back", [False, True])
async def test_a_write_is_applied_only_once_two_others_are_sure_of_themselves(
    tmp_path: Path, has_gone_back: bool
) -> None:
    copy, client = await opened(tmp_path), AsyncMock()
    client.request.side_effect = TimeoutError
    addresses = addresses_of(tmp_path, "store1")
    # The heartbeats below are those of an earlier release, as these reports are.
    await addresses.judge({name: Report(name, "serving") for name in STORES})
    replica = Replica(addresses, copy, client, Mock())

    async def deliver(subject: str, record: object) -> None:
        (call,) = [each for each in client.subscribe.call_args_list if each.args == (subject,)]
        message = Mock(data=msgspec.msgpack.encode(record), headers={"Nats-Sequence": "1"})
        await call.kwargs["cb"](message)
        await asyncio.sleep(0.3)

    def hello(name: str, is_sure: bool) -> object:
        now = Stamp(0, time.monotonic())
        return name, 0, Greeting(now, is_sure, {"store1": now}, {})

    async def live() -> None:
        async with asyncio.TaskGroup() as tasks:
            await replica.start(tasks)

    life = asyncio.create_task(live())
    await asyncio.sleep(0)
    await deliver("hello", hello("store2", is_sure=True))
    await deliver("hello", hello("store3", is_sure=False))
    await deliver("committed", ("store2", "key", [Write("job", EMPTY, "id", (b"entry",), 1)]))
    assert not copy.sequence
    if has_gone_back:
        await deliver("hello", ("store3", 0, None))
    while not (copy.sequence or life.done()):
        await deliver("hello", hello("store2", is_sure=True))
        await deliver("hello", hello("store4", is_sure=True))
    assert copy.sequence == (0 if has_gone_back else 1)
    life.cancel()
    (ending,) = await asyncio.gather(life, return_exceptions=True)
    assert has_gone_back == bool(
        isinstance(ending, ExceptionGroup) and ending.subgroup(MisledError)
    )


@pytest.mark.parametrize(
    ("host", "overruled", "is_heard"),
    [("b", [], True), ("a", [], False), ("a", ["store1"], True), (None, [], False)],
)
async def test_a_store_does_not_answer_the_greetings_of_a_replaced_machine(
    tmp_path: Path, host: str | None, overruled: list[str], is_heard: bool
) -> None:
    """store2 has moved from host a to host b. An earlier release gives no address."""
    await reports_after(tmp_path, "ab")
    copy, client = await opened(tmp_path), AsyncMock()
    replica = Replica(addresses_of(tmp_path, "store1", "b"), copy, client, Mock())
    greeting = Greeting(Stamp(0, time.monotonic()), True, {}, {})
    hello = ("store2", 0, greeting, None, host and address_of("store2", host), overruled)
    await replica._on_hello(Mock(data=msgspec.msgpack.encode(hello), headers=None))
    assert ("store2" in replica._witnesses.greet(time.monotonic()).echoes) == is_heard


async def test_an_earlier_store_that_cannot_be_asked_is_not_waited_for(tmp_path: Path) -> None:
    """Its NATS server works, and its ledger port is out of reach."""
    addresses = addresses_of(tmp_path, "store1")
    replica = Replica(addresses, await opened(tmp_path), AsyncMock(), Mock())
    hello = ("store2", 0, Greeting(Stamp(0, time.monotonic()), True, {}, {}))
    await replica._on_hello(Mock(data=msgspec.msgpack.encode(hello), headers=None))
    assert replica.unheeded == {"store2"}
    await addresses.judge({"store2": Report("store2", "serving")})
    assert not replica.unheeded
