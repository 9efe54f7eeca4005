"""A build that still crashes is not fixed, whatever it now logs round its crash."""

import os
from pathlib import Path

from tests.fixes.scripted import DOWN, build, quickly_checked, record

# Of every three runs, the first logs a remark and crashes, and the second only crashes.
NOW_AND_THEN = """
    with open(os.environ["COIN"], "ab") as runs:
        turn = runs.tell() % 3
        runs.write(b".")
"""


def crashing(folder: Path, *endings: str) -> Path:
    react = f"if turn < {len(endings)}: crash({endings!r}[turn])"
    return build(folder, react, load=f"    global turn{NOW_AND_THEN}")


def test_a_build_that_only_shuts_down_more_tidily_still_has_its_bug(tmp_path: Path) -> None:
    react = "import traceback\ntry: {}[1]\nexcept KeyError: traceback.print_exc(); crash(%r)"
    old = build(tmp_path / "old", react % "ERROR a call was cancelled\nINFO stopped")
    new = build(tmp_path / "new", react % "INFO stopped")
    assert quickly_checked(record(old, DOWN), new).verdict == "still-there"


def test_a_crash_without_its_chance_remark_is_not_excused_as_another_bug(tmp_path: Path) -> None:
    trace = record(crashing(tmp_path / "old", "a peer is slow\nno route", "no route"), DOWN)
    assert (
        quickly_checked(trace, crashing(tmp_path / "new", "no route", "no route")).verdict
        == "inconclusive"
    )
    # From here on every run is the first of three, however many the last check has made.
    (tmp_path / "old/coin").unlink()
    (tmp_path / "old/coin").symlink_to(os.devnull)
    assert quickly_checked(trace, crashing(tmp_path / "fixed")).verdict == "fixed"
