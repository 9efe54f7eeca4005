from msgspec.structs import replace

from winnow.farm.jobs import CAMPAIGNS, Job
from winnow.farm.run_tally import tally_runs


def test_a_nights_clean_runs_are_counted_and_not_its_shifts() -> None:
    shift = Job(
        job="shift",
        kind="campaign",
        target="t",
        group=CAMPAIGNS,
        state="done",
        part_of="night",
        submitted_by="",
        submitted_unix_s=100.0,
    )
    shifts = [shift, replace(shift, invariant="loop"), replace(shift, part_of=None)]
    tally = tally_runs(shifts, {"night": 8})
    assert (tally.clean, tally.failing) == (9, 1)
    assert tally_runs(shifts, {}).clean == 2
