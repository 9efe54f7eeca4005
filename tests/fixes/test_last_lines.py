"""A build that still crashes is not fixed, whatever it now logs round its crash."""

from pathlib import Path

from tests.fixes.scripted import DOWN, build, quickly_checked, record

# Of every three runs, the first logs a remark and crashes, and the second only crashes.
NOW_AND_THEN = """
    with open(os.environ["COIN"], "ab") as runs:
        turn = runs.tell() % 3
        runs.write(b".")
"""


def test_a_build_that_only_shuts_down_more_tidily_still_has_its_bug(tmp_path: Path) -> None:
    react = "import traceback\ntry: {}[1]\nexcept KeyError: traceback.print_exc(); crash(%r)"
    old = build(tmp_path / "old", react % "ERROR a call was cancelled\nINFO stopped")
    new = build(tmp_path / "new", react % "INFO stopped")
    assert quickly_checked(record(old, DOWN), new).verdict == "still-there"


def test_a_crash_without_its_chance_remark_is_not_excused_as_another_bug(tmp_path: Path) -> None:
    def crashing(name: str, *endings: str) -> Path:
        react = f"if turn < {len(endings)}: crash({endings!r}[turn])"
        return build(tmp_path / name, react, load=f"    global turn{NOW_AND_THEN}")

    trace = record(crashing("old", "a peer is slow\nno route", "no route"), DOWN)
    assert quickly_checked(trace, crashing("new", "no route", "no route")).verdict == "inconclusive"
    assert quickly_checked(trace, crashing("fixed")).verdict == "fixed"
