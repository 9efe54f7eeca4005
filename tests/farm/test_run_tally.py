import pytest
from msgspec.structs import replace

from tests.farm.storage.access.memory import MemoryStorage
from winnow.farm.model.jobs import CAMPAIGNS, NIGHTS, Job, Night
from winnow.farm.records.catalog import Catalog
from winnow.farm.records.run_tally import tally_runs


@pytest.mark.anyio
async def test_a_nights_clean_runs_are_counted_and_not_its_shifts() -> None:
    alone = Job(
        job="alone",
        kind="campaign",
        target="t",
        group=CAMPAIGNS,
        state="done",
        submitted_by="",
        submitted_unix_s=100.0,
    )
    timed = Night(plans={}, seed=1, events=1, fuzz_until_unix_s=0, until_unix_s=0, book="")
    catalog = Catalog(MemoryStorage().ledger)
    await catalog.create(replace(alone, job="night", kind="night", group=NIGHTS, night=timed))
    await catalog.create(replace(alone, job="found", kind="minimize", submitted_by="campaign bad"))
    await catalog.refresh()
    good = replace(alone, job="good", part_of="night", clean_runs=5)
    bad = replace(good, job="bad", invariant="loop", clean_runs=3)
    tally = tally_runs(catalog, [good, bad, alone])
    assert (tally.clean, tally.failing) == (9, 1)

    # In a night with a fixed number of campaigns, each campaign is one run.
    counted = replace(timed, most_campaigns=3)
    await catalog.create(replace(alone, job="counted", kind="night", group=NIGHTS, night=counted))
    await catalog.refresh()
    tally = tally_runs(catalog, [replace(each, part_of="counted") for each in (good, bad, alone)])
    assert (tally.clean, tally.failing) == (2, 1)
