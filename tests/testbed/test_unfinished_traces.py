"""A run that an error has ended can leave its trace, as evidence against the build."""

from pathlib import Path

import pytest

from winnow.fuzz.campaign import fuzz
from winnow.testbed.errors import StartError
from winnow.testbed.options import Options
from winnow.trace.file import read_trace
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology_file import load_topology

BROKEN = Target("broken", ("sh", "-c", "echo no such key; exit 3"))


def test_a_failed_start_leaves_a_trace_with_its_outcome_and_log_if_asked(tmp_path: Path) -> None:
    with pytest.raises(StartError) as failure:
        fuzz(
            BROKEN, load_topology("ring:4"), 1, 100, tmp_path / "t", Options(keeps_unfinished=True)
        )
    summary = read_trace(tmp_path / "t").summary
    assert summary.outcome == failure.value.outcome and summary.outcome.is_at_start
    assert "no such key" in summary.log_tails[0]


def test_a_failed_start_replaces_no_earlier_trace_by_default(tmp_path: Path) -> None:
    (tmp_path / "t").write_text("an earlier trace")
    with pytest.raises(StartError):
        fuzz(BROKEN, load_topology("ring:4"), 1, 100, tmp_path / "t")
    assert (tmp_path / "t").read_text() == "an earlier trace"
