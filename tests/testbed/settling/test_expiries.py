"""Flow entries that time out, with no message, while Winnow waits for the network to settle."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.testbed.toys import LINK_DOWN, run, toy
from winnow.testbed.options import Options


@pytest.mark.parametrize(
    ("mode", "violated"), [("drop-briefly", None), ("ask-briefly", "blackhole")]
)
def test_the_tables_are_judged_as_they_are_once_an_entry_has_timed_out(
    tmp_path: Path, mode: str, violated: str | None
) -> None:
    target = toy(grace_s=4.0, MODE=mode)
    target = replace(target, check=replace(target.check, invariants=("blackhole",)))
    summary = run(tmp_path, target, LINK_DOWN, options=Options(watches_out_grace=True)).summary
    assert (summary.violation and summary.violation.invariant) == violated
    assert summary.inputs == 1 and not summary.unjudged
