import asyncio

import pytest
from msgspec import UNSET, UnsetType, msgpack
from msgspec.structs import replace

from tests.farm.store.memory import MemoryStorage
from tests.testbed.toys import RING, toy
from winnow.farm.jobs import CampaignPlan
from winnow.farm.records.encodings import holds_the_same
from winnow.trace.targets.target import Target


@pytest.mark.parametrize("first_from", [UNSET, b"/builds/1"])
def test_a_request_is_the_same_from_another_checkout(first_from: bytes | UnsetType) -> None:
    async def is_same(again: Target) -> bool:
        blobs = MemoryStorage().blobs
        both = (replace(toy(), working_tree=first_from), replace(again, working_tree=b"/builds/2"))
        earlier, wanted = [msgpack.encode(CampaignPlan(it, RING)) for it in both]
        return await holds_the_same(blobs, await blobs.put(earlier), wanted, CampaignPlan)

    assert asyncio.run(is_same(toy()))
    assert not asyncio.run(is_same(toy(MODE="other")))
