"""`python -m bench.farm.simulate` runs thousands more."""

import pytest

from tests.farm.simulation.schedule import run_flooded_schedule, run_matching_schedule, run_schedule
from winnow.farm.dispatch import dispatcher
from winnow.farm.intake.desk import Frontend
from winnow.farm.model.jobs import Job
from winnow.farm.records.catalog import Catalog


@pytest.mark.parametrize("seed", range(40))
def test_the_promises_hold_through_a_crash_schedule(seed: int) -> None:
    run_schedule(seed)


def test_the_promises_hold_while_jobs_are_probed_and_set_aside() -> None:
    assert sum(run_flooded_schedule(seed).ranked for seed in range(4)) > 4


def test_the_promises_hold_while_searches_run_ahead_and_end_as_matches() -> None:
    tallies = [run_matching_schedule(seed) for seed in range(3)]
    assert sum(each.matches for each in tallies) > 3 and any(each.takeovers for each in tallies)


def test_a_schedule_is_the_same_each_time() -> None:
    assert run_schedule(7) == run_schedule(7)


def _run_until_one_fails() -> None:
    for seed in range(300):
        run_schedule(seed)


def test_permits_that_never_run_out_are_caught(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(dispatcher, "PERMIT_S", 1000)
    with pytest.raises(AssertionError, match="a start after"):
        _run_until_one_fails()


def test_a_status_from_the_cache_is_caught(monkeypatch: pytest.MonkeyPatch) -> None:
    fresh_status = Frontend.status

    async def cached_status(frontend: Frontend, job_id: str) -> Job:
        catalog: Catalog = frontend._catalog
        return catalog.get(job_id) or await fresh_status(frontend, job_id)

    monkeypatch.setattr(Frontend, "status", cached_status)
    with pytest.raises(AssertionError, match="backwards"):
        _run_until_one_fails()
