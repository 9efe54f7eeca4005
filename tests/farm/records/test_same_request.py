import asyncio

from msgspec import msgpack

from tests.farm.storage.access.memory import MemoryStorage
from tests.testbed.toys import RING, toy
from winnow.farm.model.jobs import CampaignPlan
from winnow.farm.records.encodings import holds_the_same
from winnow.trace.targets.target import Target


def test_a_request_is_the_same_though_it_was_stored_without_a_newer_field() -> None:
    stored = msgpack.decode(msgpack.encode(CampaignPlan(toy(), RING)))
    del stored["target"]["judge_files"]

    async def is_same(again: Target) -> bool:
        blobs = MemoryStorage().blobs
        earlier, wanted = msgpack.encode(stored), msgpack.encode(CampaignPlan(again, RING))
        return await holds_the_same(blobs, await blobs.put(earlier), wanted, CampaignPlan)

    assert asyncio.run(is_same(toy()))
    assert not asyncio.run(is_same(toy(MODE="other")))
