"""A request that is repeated after an upgrade is still the same request."""

import asyncio
from typing import Any

import msgspec
import pytest
from msgspec.structs import replace

from bench.farm.standin import TARGET, TOPOLOGY
from tests.farm.storage.access.memory import MemoryStorage
from winnow.farm.frontend.desk import Frontend, KeyInUseError
from winnow.farm.jobs import CampaignPlan
from winnow.farm.records.catalog import Catalog


def test_a_campaign_keeps_its_key_though_an_earlier_release_encoded_its_plan() -> None:
    """That release's targets had a field less."""

    async def story() -> None:
        storage, plan = MemoryStorage(), CampaignPlan(TARGET, TOPOLOGY)
        frontend = Frontend(storage, Catalog(storage.ledger))
        earlier: Any = msgspec.msgpack.decode(msgspec.msgpack.encode(plan))
        del earlier["target"]["install"]

        async def put_as_it_did(data: Any) -> str:
            return await storage.blobs.put(msgspec.msgpack.encode(earlier))

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(frontend, "_put", put_as_it_did)
            first = await frontend.start_campaign(plan, range(2), 100, "key", "ci")
        assert await frontend.start_campaign(plan, range(2), 100, "key", "ci") == first
        other = CampaignPlan(replace(TARGET, name="other"), TOPOLOGY)
        with pytest.raises(KeyInUseError):
            await frontend.start_campaign(other, range(2), 100, "key", "ci")

    asyncio.run(story())
