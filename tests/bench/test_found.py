import json
from pathlib import Path

from msgspec.structs import replace

from bench.found.records import Audited, Fuzzed, Replayed, Searched
from bench.found.subjects import EVERY_BUG, SUBJECTS, UNKNOWN
from bench.found.tables import Row, good_figures
from winnow.trace.targets.target_file import load_target


def test_the_culprit_is_the_bug_whose_harm_to_that_invariant_lasted(tmp_path: Path) -> None:
    notes = [
        ("lost-update", "fired"),
        ("damping-expiry", "fired"),
        ("damping-expiry", "mended"),
        ("assumed-master", "fired"),
    ]
    path = tmp_path / "notes"
    path.write_text("".join(json.dumps({"bug": bug, "what": what}) + "\n" for bug, what in notes))
    assert SUBJECTS["kestrel16"].culprit(1, "blackhole", path) == "lost-update"
    assert SUBJECTS["kestrel16"].culprit(1, "loop", path) == UNKNOWN


def test_of_two_bugs_in_one_run_the_culprit_is_the_one_that_the_witness_is_about(
    tmp_path: Path,
) -> None:
    notes = [("tenth-move", "h7"), ("stale-retirement", "h17")]
    lines = (json.dumps({"bug": bug, "subject": host, "what": "fired"}) for bug, host in notes)
    path = tmp_path / "notes"
    path.write_text("\n".join(lines))
    for bug, host in notes:
        assert SUBJECTS["kestrel16"].culprit(1, "blackhole", path, [host]) == bug


def test_a_mended_build_lacks_that_bug_and_no_other(tmp_path: Path) -> None:
    subject = SUBJECTS["kestrel16"]
    mended = load_target(subject.write_target(tmp_path, 1, without="tenth-move"))
    assert set(mended.env["KESTREL_BUGS"].split(",")) == set(subject.bugs) - {"tenth-move"}


def test_a_result_can_be_tried_on_a_build_with_no_planted_bug_at_all(tmp_path: Path) -> None:
    sound = load_target(SUBJECTS["osprey"].write_target(tmp_path, 1, without=EVERY_BUG))
    assert sound.env["OSPREY_BUGS"] == ""


def test_a_result_is_good_only_if_it_meets_all_five_conditions() -> None:
    failure = Fuzzed("osprey", 1, "crash", "early-repair", 9000, 300, 60.0)
    searched = Searched(True, "", 9, 3, 40, 100.0, 700.0)
    clean = Replayed(3, 0, 0, 1.0)
    audited = Audited(Replayed(20, 18, 0, 1.0), "early-repair", 2, 0, 0, None, clean, True)
    results = [
        (searched, audited),
        (replace(searched, repeat=6), audited),
        (replace(searched, is_certified=False), None),
        (searched, replace(audited, bug="late-watch")),
        (replace(searched, orderings=4), audited),
        (searched, replace(audited, further=Replayed(20, 17, 1, 1.0))),
        (searched, replace(audited, without_any=replace(clean, otherwise_violated=1))),
        (searched, None),
    ]
    rows = [Row(failure, None, *each) for each in results]
    assert [len(row.shortcomings) for row in rows] == [0, 0, 1, 1, 1, 1, 1, 1]
    figures = good_figures(rows)
    assert (figures["Good"], figures["Good with no repeat"]) == ("2/8 (25%)", "1/8 (12%)")
    assert figures["Core-seconds of all searches, for each good result"] == "2800"
