"""Plover with no bug on."""

from pathlib import Path

from tests.testbed.faults.routers import SETTLE, run, verdict_of
from winnow.trace.targets.target_file import load_target

PLOVER = Path(__file__).parents[2] / "targets" / "plover"


def test_the_moves_that_a_paused_replica_reads_late_undo_no_later_one(tmp_path: Path) -> None:
    there, away = ({"do": "host-move", "host": "h4", "switch": it, "port": 4} for it in (2, 4))
    pause = {"do": "controller-pause", "replica": "backup", "as": "sleeper"}
    resume = {"do": "controller-resume", "replica": "sleeper"}
    lines = pause, there, SETTLE, away, SETTLE, there, SETTLE, resume
    assert verdict_of(run(tmp_path, load_target(PLOVER), *lines, topology="ring:5")) == "clean"
