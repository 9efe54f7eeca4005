"""A bug that comes in every recording of a scenario comes in its replays and its result too."""

from pathlib import Path

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from tests.fixes.scripted import DOWN, UP, build, minimized, record
from tests.minimize.toy import make_target, winnow
from winnow import api
from winnow.minimize.certificate import CERTIFICATE, read_certificate
from winnow.replay.driver import Replayer
from winnow.replay.plan import PLAN, stored_plan
from winnow.trace.errors import BadInputError
from winnow.trace.file import read_trace

SETTLE: dict[str, object] = {"do": "settle"}
EXPIRES = "asyncio.get_running_loop().call_later(2, {})"
# It asks for a barrier at the first change, and dies at the second if the answer was late.
NEEDS_ITS_BARRIER = """
if len(changed_at) == 1:
    send(switch, 20)
    asyncio.get_running_loop().call_later(0.7, lambda: 21 in heard or heard.add("late"))
elif "late" in heard:
    crash()
"""
# It writes three entries, and survives a change until it has written the third.
WRITES_THREE = """
def write(priority):
    heard.add(f"entry {priority}")
    send(switch, 14, struct.pack("!22xHiii4xHH4x", priority, -1, -1, -1, 1, 4))
if len(changed_at) == 1:
    for priority in (1, 2, 3):
        asyncio.get_running_loop().call_later(0.2 * priority, write, priority)
elif "entry 3" in heard:
    crash()
"""


def comes_back(trace: Path) -> bool:
    counts = api.replay(trace, times=3, jobs=1).counts
    return counts.reproduced > 0 and not counts.clean


def test_a_replay_keeps_a_wait_before_the_first_input(tmp_path: Path) -> None:
    toy = build(tmp_path / "toy", "if 99 in heard: crash()", EXPIRES.format("heard.add, 99"))
    assert comes_back(record(toy, SETTLE | {"wait": 3}, DOWN))


def test_a_replay_keeps_the_wait_of_a_scenario_with_no_input(tmp_path: Path) -> None:
    toy = build(tmp_path / "toy", "pass", EXPIRES.format("crash"))
    assert comes_back(record(toy, SETTLE | {"wait": 3}))


def test_a_replay_holds_a_message_for_as_long_as_the_scenario_did(tmp_path: Path) -> None:
    toy = build(tmp_path / "toy", NEEDS_ITS_BARRIER, grace=2)
    held = {"wait": 1, "order": [{"then": {"switch": 1, "type": "BARRIER_REPLY"}}]}
    assert comes_back(record(toy, DOWN, UP | held))


def test_a_replay_waits_for_the_nth_message_as_the_scenario_did(tmp_path: Path) -> None:
    third = {"after": {"switch": 1, "type": "FLOW_MOD", "nth": 3}}
    assert comes_back(record(build(tmp_path / "toy", WRITES_THREE, grace=2), DOWN, UP | third))


@pytest.fixture(scope="module")
def of_a_timer(tmp_path_factory: pytest.TempPathFactory) -> Path:
    toy = build(tmp_path_factory.mktemp("timer") / "toy", "pass", EXPIRES.format("crash"))
    return minimized(record(toy, DOWN, SETTLE, UP, SETTLE | {"wait": 3}))


def test_a_bug_that_needs_only_time_keeps_no_input(of_a_timer: Path) -> None:
    assert winnow("verify", of_a_timer)[1]["inputs"] == 0
    lines = winnow("export", of_a_timer)[1]["lines"]
    record(of_a_timer.parent, *lines, out=of_a_timer.with_name("again"))


def test_a_plan_that_refers_to_what_it_lacks_is_refused(of_a_timer: Path) -> None:
    result = read_trace(of_a_timer)
    plan = stored_plan(result)
    assert plan
    for damaged in (
        replace(plan, cues=()),
        replace(plan, edges=(replace(plan.edges[0], cue=99),)),
        replace(plan, edges=(replace(plan.edges[0], place=99),)),
        replace(plan, cues=tuple(replace(each, master=-5) for each in plan.cues)),
        replace(plan, casts={0: (7,)}),
    ):
        with pytest.raises(BadInputError, match="damaged"):
            stored_plan(replace(result, attachments={PLAN: msgpack.encode(damaged)}))


def test_a_certificate_with_an_empty_violation_is_refused(of_a_timer: Path) -> None:
    certificate = msgpack.decode(read_trace(of_a_timer).attachments[CERTIFICATE])
    certificate["original"]["violation"]["witnesses"] = []
    with pytest.raises(BadInputError, match="empty violation"):
        read_certificate({CERTIFICATE: msgpack.encode(certificate)})


def test_a_kill_that_was_aimed_at_a_report_comes_before_the_controller_has_saved_it(
    tmp_path: Path,
) -> None:
    kill = {"do": "controller-crash", "replica": 0, "after": {"type": "PORT_STATUS"}}
    lines = [{"do": "link-down", "a": 1, "b": 2}, kill, {"do": "controller-start", "replica": 0}]
    trace = api.record(make_target(tmp_path, "def react(switch): pass"), "ring:4", lines)
    (cue,) = (it for it in Replayer(trace).whole_plan().cues if it.line.do == "controller-crash")
    # Any other wait would first let the controller finish its work.
    assert cue.line.after and cue.line.after.type == "PORT_STATUS"
