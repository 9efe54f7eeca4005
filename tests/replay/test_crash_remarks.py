"""A line round a crash need not come back if the controller can live through it, and only then."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.minimize.toy import cuts, failure, make_target, winnow
from tests.testbed.processes.test_crash import crash
from winnow import api
from winnow.minimize.certificate import CertificateError, check_recorded_crash, verified
from winnow.replay.attempt import Gap, Subsequence
from winnow.replay.crash_remarks import CrashRemarks
from winnow.replay.driver import Replayer
from winnow.replay.graph import END
from winnow.trace.crashes import names_in
from winnow.trace.file import read_trace
from winnow.trace.sameness import same_violation

REMARKS_AND_LIVES = """
    def react(switch):
        if switch == 1:
            print("no route", file=sys.stderr)
        if switch == 3:
            sys.exit("goodbye")
"""
COMPLAINS_AS_IT_DIES = """
    def react(switch):
        if switch == 3:
            sys.exit("no route\\n" * (1 in down) + "the daemon has failed")
"""
DIES_SLOWLY = """
    import threading
    def die():
        print("the daemon has failed", file=sys.stderr)
        os._exit(1)
    def react(switch):
        if switch == 1:
            print("no route", file=sys.stderr)
            threading.Timer(0.9, die).start()
        if switch == 3:
            die()
"""


def result_of(folder: Path, code: str) -> Path:
    """Minimizes a crash that came after the links 1-2 and 3-4 had failed in one burst."""
    trace, result, scenario = (folder / name for name in ("failure", "result", "scenario"))
    first, _, second = cuts(folder, 2).read_text().splitlines()
    scenario.write_text(f'{first}\n{second[:-1]}, "wait": 0.05}}')
    target = make_target(folder / "toy", code)
    assert winnow("record", target, "-t", "ring:8", "-s", scenario, "-o", trace)[0] == 1
    status, _, errors = winnow("minimize", trace, "-o", result)
    assert status == 0, errors
    return result


def test_a_result_lacks_the_input_that_only_brings_a_remark(tmp_path: Path) -> None:
    result = result_of(tmp_path, REMARKS_AND_LIVES)
    assert winnow("verify", result)[1]["inputs"] == 1
    assert winnow("replay", result)[1]["reproduced"]


@pytest.mark.parametrize("code", [COMPLAINS_AS_IT_DIES, DIES_SLOWLY], ids=["at once", "slowly"])
def test_a_result_has_the_line_that_its_controller_never_survives(
    code: str, tmp_path: Path
) -> None:
    assert "no route" in read_trace(result_of(tmp_path, code)).summary.log_tails[0]


def test_verify_refuses_a_stored_result_whose_replays_lack_a_recorded_line(tmp_path: Path) -> None:
    checked = verified(read_trace(result_of(tmp_path, REMARKS_AND_LIVES)))
    original = replace(checked.certificate.original, violation=crash("no lease\ngoodbye"))
    checked = replace(checked, certificate=replace(checked.certificate, original=original))
    with pytest.raises(CertificateError, match="last lines are not the recorded ones"):
        check_recorded_crash(checked)


def test_a_remark_is_known_though_its_id_happens_to_have_no_digit() -> None:
    recorded, seen = (crash(f"[{it}] a port has changed\nno route") for it in ("qhzk", "mb3r"))
    remarks = CrashRemarks(recorded, (0,), lambda _: names_in(["[v7lp] a port has changed"]))
    remarks.try_out(())
    assert same_violation(recorded, remarks.marked(seen))


def test_a_complaint_before_a_long_shutdown_is_no_remark(tmp_path: Path) -> None:
    code = """
        import threading
        def react(switch):
            if switch == 3:
                print("no route" * (1 in down), file=sys.stderr)
                threading.Timer(3, lambda: os.write(2, b"goodbye\\n") and os._exit(1)).start()
    """
    first, second, third = ({"do": "link-down", "a": it, "b": it + 1} for it in (1, 3, 5))
    settle: dict[str, object] = {"do": "settle"}
    lines = first, settle, second, third | {"wait": 2.4}, settle | {"wait": 1.5}
    replayer = Replayer(api.record(make_target(tmp_path, code), "ring:8", lines))
    other = replayer.attempt(Subsequence((1,), gaps=(Gap(END, 5.0),)))
    assert other.violation and other.outcome == "missed"


def test_another_build_that_logs_one_more_line_still_has_the_crash(tmp_path: Path) -> None:
    old, new = (
        make_target(tmp_path / name, f"def react(switch): sys.exit({words!r})")
        for name, words in (("old", "no route"), ("new", "the table is empty\nno route"))
    )
    assert winnow("replay", failure(tmp_path, old, 1), "--target", new)[1]["reproduced"]
