import json
from pathlib import Path

from bench.found.subjects import EVERY_BUG, SUBJECTS, UNKNOWN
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
