"""A request that is repeated after an upgrade is still the same request."""

import asyncio
from typing import Any

import msgspec
import pytest
from msgspec.structs import replace

from bench.farm.standin import TARGET, TOPOLOGY
from tests.farm.storage.access.memory import MemoryStorage
from winnow.farm.intake.desk import Frontend, KeyInUseError
from winnow.farm.model.jobs import CampaignPlan
from winnow.farm.records.catalog import Catalog
from winnow.farm.records.encodings import holds_the_same, lasting_id_of
from winnow.trace.targets.target import DEFAULT_INVARIANTS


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


def test_a_plan_is_the_same_though_it_has_the_default_invariants_of_an_earlier_release() -> None:
    def plan_with(*invariants: str) -> bytes:
        target = replace(TARGET, check=replace(TARGET.check, invariants=invariants))
        return msgspec.msgpack.encode(CampaignPlan(target, TOPOLOGY))

    async def is_todays(earlier: bytes) -> bool:
        blobs, todays = MemoryStorage().blobs, plan_with(*DEFAULT_INVARIANTS)
        return await holds_the_same(blobs, await blobs.put(earlier), todays, CampaignPlan)

    assert asyncio.run(
        is_todays(plan_with(*(it for it in DEFAULT_INVARIANTS if it != "exception")))
    )
    assert not asyncio.run(is_todays(plan_with("crash")))


def test_a_nights_key_stays_the_same_when_its_records_get_further_fields() -> None:
    earlier = msgspec.defstruct("Check", [("grace_s", float, 2.0)])
    later = msgspec.defstruct("Check", [("strict", bool, False), ("grace_s", float, 2.0)])
    key = lasting_id_of({"check": [earlier(grace_s=5.0)]})
    assert key == lasting_id_of({"check": [later(grace_s=5.0)]})
    assert key != lasting_id_of({"check": [later(grace_s=5.0, strict=True)]})
