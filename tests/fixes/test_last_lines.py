"""A build that still crashes is not fixed, whatever it now logs round its crash."""

from pathlib import Path

import pytest

from tests.fixes.scripted import DOWN, build, quickly_checked, record
from tests.testbed.processes.test_crash import python

# Of every three runs, the first logs a remark and crashes, and the second only crashes.
NOW_AND_THEN = """
    with open(os.environ["COIN"], "ab") as runs:
        turn = runs.tell() % 3
        runs.write(b".")
"""
STACK = python("reroute", "KeyError: 1")
_OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it reads like a complaint")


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
    assert quickly_checked(trace, crashing(tmp_path / "fixed")).verdict == "fixed"


@pytest.mark.parametrize(
    ("recorded", "other", "verdict"),
    [
        (f"{STACK}\nERROR a call was cancelled", STACK, "inconclusive"),
        ("ERROR no route\nERROR a call was cancelled", "ERROR no route", "inconclusive"),
        ("ERROR no route\nINFO bye", "ERROR the lease went backwards\nINFO bye", "fixed"),
        pytest.param("slow peer\nno route", "cold cache\nno route", "inconclusive", marks=_OPEN),
    ],
    ids=[
        "a last error after a stack",
        "or after a complaint",
        "another complaint",
        "another remark",
    ],
)
def test_a_crash_of_both_builds_is_another_bug_only_if_it_has_words_of_its_own(
    recorded: str, other: str, verdict: str, tmp_path: Path
) -> None:
    trace = record(crashing(tmp_path / "old", recorded, other), DOWN)
    assert quickly_checked(trace, crashing(tmp_path / "new", other, other)).verdict == verdict
