import random
from functools import partial

import pytest
from msgspec.structs import replace

from tests.farm.storage.access.memory import MemoryStorage
from winnow.farm.model.jobs import CAMPAIGNS, NIGHT_IS_OVER, NIGHTS, Job, Night
from winnow.farm.records.catalog import Catalog
from winnow.farm.records.run_tally import tally_runs, tally_since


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


@pytest.mark.anyio
async def test_campaigns_that_are_tallied_together_count_as_they_would_one_by_one() -> None:
    chance, catalog = random.Random(1), Catalog(MemoryStorage().ledger)
    plain = Job(
        job="", kind="campaign", target="t", group=CAMPAIGNS, submitted_by="", submitted_unix_s=1.0
    )
    timed = Night(plans={}, seed=1, events=1, fuzz_until_unix_s=0, until_unix_s=0, book="")
    await catalog.create(replace(plain, job="night", kind="night", group=NIGHTS, night=timed))
    for number in range(600):
        run = replace(plain, job=f"run{number}", team=chance.choice(["default", "default", "b"]))
        found = replace(plain, job=f"found{number}", kind="minimize")
        some = [run, replace(found, submitted_by=f"campaign {run.job}")][: 1 + (number % 5 == 0)]
        for job in chance.sample(some, len(some)):
            await catalog.create(replace(job, part_of=None if number % 4 else "night"))
        await catalog.refresh()
        ending = partial(
            replace,
            state=chance.choice(["running", "done", "failed", "cancelled"]),
            reason=chance.choice(["", f"run {number}\nit crashed", NIGHT_IS_OVER]),
            ended_unix_s=chance.choice([10.0, 30.0, 30.0]),
            clean_runs=chance.choice([0, 2]),
        )
        await catalog.update(run.job, ending)
    own = [it for it in catalog.jobs(team="default") if it.kind != "minimize"]
    recent = [it for it in own if it.is_open or (it.ended_unix_s or 0) >= 20]
    assert tally_since(catalog, 20.0) == tally_runs(catalog, recent)
    assert len(catalog.campaigns_since(20.0, "default")) < len(recent) / 2
