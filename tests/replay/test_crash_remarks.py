"""A line round a crash need not come back if the controller can live through it, and only then."""

from itertools import cycle
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.minimize.toy import cuts, failure, make_target, winnow
from tests.testbed.processes.test_crash import crash, python
from winnow import api
from winnow.minimize.certificate import CertificateError, check_recorded_crash, verified
from winnow.replay.attempt import Gap, Subsequence
from winnow.replay.crash_remarks import CrashRemarks
from winnow.replay.driver import Replayer
from winnow.replay.graph import END
from winnow.trace.crashes import names_in
from winnow.trace.file import read_trace
from winnow.trace.sameness import may_be_same_crash, same_violation
from winnow.trace.violation import Violation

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


def test_verify_takes_a_result_of_8c64a323_whose_replays_make_a_remark_only_at_times(
    tmp_path: Path,
) -> None:
    """That version noted no remarks. The recording has this one, and so do two of five replays."""
    checked = verified(read_trace(result_of(tmp_path, REMARKS_AND_LIVES)))

    def as_stored(has_remark: bool) -> Violation:
        remark = "WARNING a call was cancelled\n" * has_remark
        violation = crash(f"ERROR no route\n{remark}INFO shutting down")
        (witness,) = violation.witnesses
        assert witness.last_words
        witness = replace(witness, last_words=replace(witness.last_words, remarks=None))
        return replace(violation, witnesses=(witness,))

    logs = {
        number: replace(log, summary=replace(log.summary, violation=as_stored(at < 2)))
        for at, (number, log) in enumerate(checked.logs.items())
    }
    original = replace(checked.certificate.original, violation=as_stored(has_remark=True))
    certificate = replace(checked.certificate, original=original)
    check_recorded_crash(replace(checked, certificate=certificate, logs=logs))


def test_a_remark_is_known_though_its_id_happens_to_have_no_digit() -> None:
    recorded, seen = (crash(f"[{it}] a port has changed\nno route") for it in ("qhzk", "mb3r"))
    survived = names_in(["[v7lp] a port has changed"])
    remarks = CrashRemarks(recorded, (0,), lambda _: survived, lambda: None)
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


def test_a_crash_comes_back_without_a_remark_that_is_never_made_again(tmp_path: Path) -> None:
    code = """
        def react(switch):
            if switch == 3:
                sys.exit("heard from a peer\\n" * ("TOY_FIRST" in os.environ) + "no route")
    """
    trace = failure(tmp_path, make_target(tmp_path / "toy", code), 2, TOY_FIRST="1")
    status, _, errors = winnow("minimize", trace, "-o", tmp_path / "result")
    assert status == 0, errors
    answer = winnow("verify", tmp_path / "result")[1]
    assert answer["inputs"] == 1
    assert 'The recorded line "heard from a peer" did not come back' in str(answer["claim"])


def test_a_build_that_has_lost_the_complaint_has_another_crash(tmp_path: Path) -> None:
    old = make_target(tmp_path / "old", COMPLAINS_AS_IT_DIES)
    new = make_target(tmp_path / "new", COMPLAINS_AS_IT_DIES.replace("1 in down", "False"))
    assert not winnow("replay", failure(tmp_path, old, 2), "--target", new)[1]["reproduced"]


@pytest.mark.parametrize(
    ("last_line", "has_it_always", "is_hit"),
    [("no route", False, True), ("no route", True, False), ("goodbye", False, False)],
)
def test_a_line_need_not_come_back_if_the_whole_trace_lacks_it_at_times_and_keeps_a_message(
    last_line: str, has_it_always: bool, is_hit: bool
) -> None:
    recorded, seen = crash(f"no lease\n{last_line}"), crash(last_line)
    whole = cycle([recorded, recorded if has_it_always else seen])
    remarks = CrashRemarks(recorded, (0,), lambda _: set(), lambda: next(whole))
    while remarks.may_prove_lines_absent:
        remarks.try_the_whole()
    assert same_violation(recorded, remarks.marked(seen)) is is_hit


def test_crashes_after_earlier_inputs_prove_no_line_absent() -> None:
    recorded = replace(crash("slow peer\nno route"), since_input=1, after_input=1)
    seen = replace(crash("no route"), since_input=0, after_input=0)
    remarks = CrashRemarks(recorded, (0, 1), lambda _: set(), lambda: seen)
    while remarks.may_prove_lines_absent:
        remarks.try_the_whole()
    assert not same_violation(recorded, remarks.marked(seen))


def test_another_build_has_the_crash_without_its_chance_remark(tmp_path: Path) -> None:
    old, new = (
        make_target(tmp_path / name, f"def react(switch): sys.exit({remark} + 'no route')")
        for name, remark in (("old", "os.environ.get('TOY_REMARK', '')"), ("new", "''"))
    )
    trace = failure(tmp_path, old, 1, TOY_REMARK="a peer is slow\n")
    assert winnow("replay", trace, "--target", new)[1]["reproduced"]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a fix may have removed it")
def test_another_build_has_the_crash_without_a_remark_that_the_old_one_always_made(
    tmp_path: Path,
) -> None:
    old, new = (
        make_target(tmp_path / name, f"def react(switch): sys.exit({words!r})")
        for name, words in (("old", "a peer is slow\nno route"), ("new", "no route"))
    )
    if not winnow("replay", failure(tmp_path, old, 1), "--target", new)[1]["reproduced"]:
        pytest.fail("it was taken for another crash")


def test_another_builds_own_complaint_after_a_caught_stack_makes_another_crash() -> None:
    logs = (python("f", f"OSError\nERROR {it}\nINFO bye") for it in ("no route", "a lease is old"))
    recorded, seen = map(crash, logs)
    remarks = CrashRemarks(recorded, (0,), lambda _: set(), lambda: None)
    remarks.is_another_build = True
    assert not same_violation(recorded, remarks.marked(seen))
    assert not may_be_same_crash(recorded, seen)
