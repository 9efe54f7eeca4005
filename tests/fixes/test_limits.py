"""Pairs of builds that need different answers, and that no check can tell apart from outside. The
verdict on both must claim no more than was shown. docs/limits.md describes each.
"""

from pathlib import Path

from tests.fixes.scripted import DOWN, UP, build, quickly_checked, record
from tests.fixes.test_blinded import HARM, ONE_LEADER, judged_by, split_brain
from tests.fixes.test_handling import DENY, with_a_client
from winnow import api
from winnow.trace.events import Message, StateChange


def seen_from_outside(target: Path, inputs: list[dict[str, object]]) -> object:
    trace = api.record(target, "ring:4", inputs)
    messages = {each.data[:2] for each in trace.records if type(each) is Message}
    states = {(it.replica, it.name, it.groups) for it in trace.records if type(it) is StateChange}
    return messages, states, trace.summary.violation, trace.summary.failed_inputs


def claim_on(buggy: Path, fixed: Path, old: Path, *inputs: dict[str, object]) -> str:
    """Gives the words with which the buggy build passes, since it looks just like the fixed one."""
    assert seen_from_outside(buggy, [*inputs]) == seen_from_outside(fixed, [*inputs])
    report = quickly_checked(record(old, *inputs), buggy)
    assert report.verdict == "fixed" and report.reason.startswith("not reproduced in")
    return report.reason


def test_the_verdict_allows_for_a_counter_that_now_overflows_at_a_hundred(tmp_path: Path) -> None:
    old, fixed = build(tmp_path / "old", "crash()"), build(tmp_path / "fixed", "pass")
    buggy = build(tmp_path / "buggy", "if len(changed_at) == 100:\n    crash()")
    record(buggy, *[DOWN, UP] * 50)
    assert "or needs more inputs, may be left" in claim_on(buggy, fixed, old, DOWN)


def test_the_verdict_says_that_an_invariant_saw_only_the_lines_that_match(tmp_path: Path) -> None:
    """After the fault, one build logs whom it takes for the leader, and the other its own id."""
    buggy, fixed = (
        build(tmp_path / name, react, "print('leader is 0')", replicas=2, tables=ONE_LEADER)
        for name, react in (
            ("buggy", "leader = replica; print('now', leader)"),
            ("fixed", "leader = 0; print('now', replica)"),
        )
    )
    claim = claim_on(buggy, fixed, split_brain(tmp_path / "old"), DOWN)
    assert "one-leader (on the log lines that match)" in claim


def test_the_verdict_names_the_invariants_that_judged_a_build_with_a_deadlocked_thread(
    tmp_path: Path,
) -> None:
    def waiting_for(name: str, what: str) -> Path:
        react = "import queue, threading; lock = threading.Lock(); lock.acquire()\n"
        return build(tmp_path / name, f"{react}threading.Thread(target={what}).start()")

    buggy, fixed = waiting_for("buggy", "lock.acquire"), waiting_for("fixed", "queue.Queue().get")
    claim = claim_on(buggy, fixed, build(tmp_path / "old", "crash()"), DOWN)
    assert "judged only by crash, one-master;" in claim


def test_the_verdict_lists_the_inputs_whose_commands_failed_as_they_did_in_the_recording(
    tmp_path: Path,
) -> None:
    """It passes only if their client is unchanged, since a broken one can fail alike."""
    trace = record(with_a_client(tmp_path / "old", "touch acl; exit 1"), DENY, DOWN)
    buggy = with_a_client(tmp_path / "buggy", "toch acl 2>/dev/null; exit 1")
    assert quickly_checked(trace, buggy).verdict == "inconclusive"
    report = quickly_checked(trace, with_a_client(tmp_path / "fixed", "touch acl; exit 1", "pass"))
    assert report.verdict == "fixed" and "the command of input 0 failed on both" in report.reason


def test_the_verdict_says_that_a_command_takes_the_controllers_own_output_as_it_is(
    tmp_path: Path,
) -> None:
    """The controller says how much room it has. One build only says more, and one has more."""

    def with_room(name: str, room: int, stated: str) -> Path:
        load = f"room = [None] * {room}; print({stated}, file=open('room', 'w'))"
        script = "[ $(ls | grep -c harm) -le $(cat room) ]"
        return judged_by(tmp_path / name, script, HARM, load=load)

    buggy, fixed = with_room("buggy", 0, "9"), with_room("fixed", 9, "len(room)")
    claim = claim_on(buggy, fixed, with_room("old", 0, "len(room)"), DOWN)
    assert "own (on what the build tells it)" in claim
