import pytest

from bench.storage.rig import STORES, Rig, leader_of
from winnow.farm.launcher.balance import Handover, next_handover
from winnow.farm.store.roll_call import Report


def leading(*leads: str) -> list[Report]:
    return [
        Report(name, "serving", leads=tuple(streams.split()))
        for name, streams in zip(STORES, leads, strict=True)
    ]


def test_the_store_that_leads_the_ledger_keeps_it_and_gives_up_its_shelf() -> None:
    reports = leading("blobs0", "ledger blobs1", "", "blobs2", "blobs3")
    assert next_handover(reports) == Handover("store2", "blobs1", "store3")


def test_all_stores_agree_on_who_acts_whatever_order_they_heard_in() -> None:
    reports = leading("blobs0 blobs1", "blobs2 blobs3", "", "", "ledger")
    assert next_handover(reports) == next_handover(reports[::-1])


def test_nothing_moves_once_no_store_leads_two_streams() -> None:
    assert next_handover(leading("blobs0", "blobs1", "blobs2", "blobs3", "ledger")) is None
    assert next_handover(leading("blobs0", "blobs1", "blobs2", "blobs3", "")) is None


@pytest.mark.anyio
async def test_streams_that_one_store_leads_end_up_with_a_leader_each(rig: Rig) -> None:
    await rig.serving(*STORES)
    async with rig.client() as storage:
        for stream in storage.groups[0].streams:
            while await leader_of(stream) != "store1":
                await stream.change_leader(to="store1")
    await rig.wait_for(lambda report: len(report.leads) == 1, *STORES, timeout_s=240)
