from msgspec.structs import replace

from winnow.farm.jobs import CAMPAIGNS, Job, Night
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
    asked = Night(plans={}, seed=0, events=0, fuzz_until_unix_s=0, until_unix_s=0, book="", runs=9)
    night = replace(shift, job="night", kind="night", part_of=None, night=asked)
    shifts = [shift, replace(shift, invariant="loop")]
    tally = tally_runs(shifts, [night], since_unix_s=50.0)
    assert (tally.clean, tally.failing) == (8, 1)
    assert tally_runs(shifts, [night], since_unix_s=150.0).clean == 1
