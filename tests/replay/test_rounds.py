"""Scenarios and replays that repeat, on a toy that crashes at the fifth change of a port."""

from itertools import pairwise
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from tests.testbed.toys import LINK_DOWN, RING, SETTLE, all_of, run, toy
from winnow.fixes.checking import Assurance
from winnow.fixes.clearing import check_build, rounds_that_hits_took
from winnow.fixes.neighbourhood import neighbours_of
from winnow.fixes.replaying import FailingTrace, LocalReplays
from winnow.minimize.certificate import CertificateError, assemble, audit_log
from winnow.minimize.entries import Certificate, NumberedAttempt
from winnow.minimize.outline import outline_of
from winnow.replay.attempt import Attempt, Extra, Subsequence
from winnow.replay.driver import Replayer, enough_marker
from winnow.replay.graph import START
from winnow.replay.plan import PLAN, stored_plan, whole_of
from winnow.report.page.explanation import explain
from winnow.report.page.render import page_of
from winnow.report.scenario import scenario_of
from winnow.report.story import story_of
from winnow.trace.errors import BadInputError
from winnow.trace.events import Input, Trace
from winnow.trace.file import Cover, encode_trace, parse_trace, read_trace
from winnow.trace.scenarios.lines import Line
from winnow.trace.scenarios.rounds import leaders_in, undoing_of
from winnow.trace.scenarios.scenario import format_line
from winnow.trace.targets.target import Target

LINK_UP = {**LINK_DOWN, "do": "link-up"}
# Each round is a link-down, and a link-up undoes it. So the third round brings the fifth change.
LAST_INPUT = Subsequence((4,), style="written", repeat=4)


def toy_that(does: bytes, at_change: int) -> Target:
    (file,) = (target := toy()).files
    head = b"changes: int) -> None:\n    if mode"
    body = head.replace(b"if mode", b"if changes == %d: %s\n    if mode" % (at_change, does))
    return replace(target, files=(replace(file, content=file.content.replace(head, body)),))


def judged(
    replayer: Replayer, candidate: Subsequence | None = None, log: Path | None = None
) -> Attempt:
    """Replaces a replay that the machine has spoilt, as a search does."""
    attempts = (replayer.attempt(candidate, log, real_time=bool(log)) for _ in range(10))
    return next(each for each in attempts if not each.is_spoilt)


def crashing_at(change: int) -> Target:
    return toy_that(b"crash(changes)", change)


@pytest.fixture(scope="module")
def failure(tmp_path_factory: pytest.TempPathFactory) -> Trace:
    flap = [LINK_DOWN, SETTLE, LINK_UP, SETTLE]
    return run(tmp_path_factory.mktemp("failure"), crashing_at(5), *flap, *flap, LINK_DOWN)


@pytest.fixture(scope="module")
def certified(
    failure: Trace, tmp_path_factory: pytest.TempPathFactory
) -> tuple[Trace, Certificate]:
    log, replayer = tmp_path_factory.mktemp("logs") / "log.trace", Replayer(failure)
    attempts, logs = [], {}
    for number in range(5):
        attempts.append(NumberedAttempt(number, judged(replayer, LAST_INPUT, log)))
        logs[number] = log.read_bytes()
    original = outline_of(failure).original
    certificate = Certificate(
        LAST_INPUT, attempts[0].attempt.orderings, tuple(attempts), (), original
    )
    return assemble(certificate, logs).result, certificate


def test_a_replay_says_in_which_round_it_hit(failure: Trace) -> None:
    attempt = judged(Replayer(failure), LAST_INPUT)
    assert (attempt.outcome, attempt.rounds, attempt.undoing) == ("reproduced", 3, 1)
    assert attempt.violation and attempt.violation.after_input == 4


def test_a_replay_that_misses_has_played_all_its_rounds_and_no_more(failure: Trace) -> None:
    attempt = judged(Replayer(failure), replace(LAST_INPUT, repeat=2))
    assert (attempt.outcome, attempt.rounds) == ("missed", 2)


def test_a_replay_that_has_had_enough_begins_no_further_round(
    failure: Trace, tmp_path: Path
) -> None:
    enough_marker(log := tmp_path / "log.trace").touch()
    attempt = judged(Replayer(failure), LAST_INPUT, log)
    assert (attempt.outcome, attempt.rounds) == ("missed", 1)


def test_a_violation_while_a_round_is_undone_is_a_finding_and_no_hit(failure: Trace) -> None:
    attempt = judged(Replayer(failure, crashing_at(2)), LAST_INPUT)
    assert (attempt.outcome, attempt.rounds) == ("missed", 2)
    assert attempt.violation


def test_a_build_that_fails_while_a_round_of_a_result_is_undone_still_has_the_bug(
    certified: tuple[Trace, Certificate],
) -> None:
    attempt = judged(Replayer(certified[0], crashing_at(2)))
    assert (attempt.outcome, attempt.rounds) == ("reproduced", 2)


def test_a_command_of_the_scenario_is_not_played_again(failure: Trace) -> None:
    command = Extra(START, Line("run", replica=0, command=("true",)))
    attempt = judged(Replayer(failure), replace(LAST_INPUT, extras=(command,)))
    assert (attempt.outcome, attempt.rounds) == ("missed", 1), attempt.reason


def test_a_result_that_repeats_is_replayed_for_all_its_rounds(
    certified: tuple[Trace, Certificate], tmp_path: Path
) -> None:
    result, log = certified[0], tmp_path / "log.trace"
    later = judged(Replayer(result, crashing_at(7)))
    assert (later.outcome, later.rounds) == ("reproduced", 4)
    clean = judged(Replayer(result, toy()), None, log)
    assert (clean.outcome, clean.rounds) == ("missed", 4)
    audit_log(result, whole_of(result), clean, log.read_bytes(), toy())


def test_only_the_many_delays_among_a_results_neighbours_get_fewer_rounds(
    certified: tuple[Trace, Certificate],
) -> None:
    plan = Replayer(certified[0]).whole_plan()
    neighbours = neighbours_of(plan, few_rounds=rounds_that_hits_took(certified[0])).values()
    assert {(each.kind, each.plan.repeat) for each in neighbours} - {("one-of-many-delays", 3)} == {
        ("paired", plan.repeat),
        ("longer-ending", plan.repeat),
        ("later-start", plan.repeat),
    }
    assert rounds_that_hits_took(certified[0]) == 3 < plan.repeat


def test_a_build_that_fails_only_in_the_last_round_is_not_fixed(
    certified: tuple[Trace, Certificate],
) -> None:
    traces = [FailingTrace("result", encode_trace(certified[0]))]
    report = check_build(traces, crashing_at(7), LocalReplays(1), Assurance())
    assert report.verdict == "still-there"


def test_a_build_that_hangs_in_a_later_round_does_not_pass(
    certified: tuple[Trace, Certificate],
) -> None:
    attempt = judged(Replayer(certified[0], toy_that(b"time.sleep(3600)", 3)))
    assert (attempt.outcome, attempt.rounds) == ("inconclusive", 2)


def test_the_export_of_a_result_that_repeats_fails_as_it_does(
    certified: tuple[Trace, Certificate], tmp_path: Path
) -> None:
    lines = [msgspec.json.decode(format_line(each)) for each in scenario_of(certified[0])]
    assert lines[0]["repeat"] == 4
    assert [each["do"] for each in lines if each["do"] != "settle"] == ["link-down"]
    trace = run(tmp_path, crashing_at(5), *lines)
    assert trace.summary.violation
    assert [each.number for each in all_of(trace, Input)] == [0, 1, 2, 3, 4]


def test_the_story_and_the_page_show_one_round_and_say_that_it_repeats(
    certified: tuple[Trace, Certificate],
) -> None:
    story = "\n".join(story_of(*certified, "result.trace"))
    told = explain(certified[0])
    assert ([step.number for step in told.steps], told.shape) == ([4], "link A down")
    assert story.count("  link 1-2 goes down") == 1
    for text in (story, page_of(told, "result.trace")):
        assert "played up to 4 times" in text
        assert "Between two rounds: link 1-2 comes up." in text
        assert "Of the 15 rounds that the five replays played, 5 failed." in text


def test_a_result_that_repeats_can_be_cut_like_any_trace(
    certified: tuple[Trace, Certificate], tmp_path: Path
) -> None:
    result, log = certified[0], tmp_path / "log.trace"
    whole = Subsequence(tuple(sorted(each.number for each in outline_of(result).inputs)))
    assert len(whole.inputs) == 5
    attempt = judged(Replayer(result), whole, log)
    assert attempt.outcome == "reproduced"
    audit_log(Cover(result.header, result.summary, {}), whole, attempt, log.read_bytes())


def test_a_log_is_refused_if_an_earlier_round_had_other_inputs_or_its_plan_more_rounds(
    failure: Trace, tmp_path: Path
) -> None:
    path, cover = tmp_path / "log.trace", Cover(failure.header, failure.summary, {})
    attempt = judged(Replayer(failure), LAST_INPUT, path)
    audit_log(cover, LAST_INPUT, attempt, path.read_bytes())
    log = parse_trace(path.read_bytes())
    first, plan = all_of(log, Input)[0], stored_plan(log)
    assert plan
    other = replace(first, line=Line("switch-down", switch=1))
    longer = {**log.attachments, PLAN: msgspec.msgpack.encode(replace(plan, repeat=9))}
    for forged in (
        replace(log, records=[other if each == first else each for each in log.records]),
        replace(log, attachments=longer),
    ):
        with pytest.raises(CertificateError, match="plan"):
            audit_log(cover, LAST_INPUT, attempt, encode_trace(forged))


def test_extra_lines_go_in_count_towards_the_size_and_pass_an_audit(
    failure: Trace, tmp_path: Path
) -> None:
    flap = Line("link-down", a=1, b=2), Line("link-up", a=1, b=2, wait_s=0.01)
    candidate = Subsequence((4,), (), extras=tuple(Extra(4, line) for line in 2 * flap))
    path = tmp_path / "log.trace"
    attempt = judged(Replayer(failure), candidate, path)
    assert (attempt.outcome, attempt.orderings) == ("reproduced", 6)
    assert [each.number for each in all_of(read_trace(path), Input)] == [5, 6, 7, 8, 4]
    audit_log(Cover(failure.header, failure.summary, {}), candidate, attempt, path.read_bytes())


@pytest.mark.parametrize(
    ("opening", "replicas", "waits_s"),
    [
        ({"repeat": 3}, [1, 1, 1], [0.02, 0.02, 0.02]),
        ({"repeat": 3, "variant": 1}, [2, 0, 1], [0.02, 0.02, 0.01]),
    ],
)
def test_a_scenarios_rounds_differ_only_if_it_names_a_variant(
    opening: dict[str, int], replicas: list[int], waits_s: list[float], tmp_path: Path
) -> None:
    cut = {"do": "partition", "replica": 1, "wait": 0.02}
    inputs = all_of(run(tmp_path, toy(3), {**SETTLE, **opening}, cut), Input)
    cuts, heals = [each.line for each in inputs[::2]], [each.line for each in inputs[1::2]]
    assert ([each.replica for each in cuts], [each.wait_s for each in cuts]) == (replicas, waits_s)
    assert heals == [Line("heal", replica=each) for each in replicas[:2]]


@pytest.mark.parametrize(("variant", "last"), [(2, "host-move"), (5, "channel-up")])
def test_no_later_round_shortens_the_calm_before_a_move_or_draws_a_brief_fault_out(
    variant: int, last: str, tmp_path: Path
) -> None:
    target, channel, spare = toy(), {"switch": 1, "replica": 0}, RING.spare_ports[0]
    wait_s = round(target.check.grace_s / 3, 3)
    move = {"do": "host-move", "host": "h1", "switch": spare.switch, "port": spare.port}
    lines = {
        "host-move": [{"do": "channel-reset", **channel}, {**move, "wait": wait_s}],
        "channel-up": [{"do": "channel-down", **channel}, {"do": last, **channel, "wait": wait_s}],
    }[last]
    inputs = all_of(
        run(tmp_path, target, {**SETTLE, "repeat": 2, "variant": variant}, *lines), Input
    )
    assert inputs[-1].line.wait_s == pytest.approx(wait_s, rel=0.01)


@pytest.mark.parametrize("goes_home", [False, True], ids=["moved back", "the next round's move"])
def test_no_host_moves_right_after_the_recovery_that_undoes_a_round(
    goes_home: bool, tmp_path: Path
) -> None:
    host, spare = RING.hosts[0], RING.spare_ports[0]
    away, home = (
        {"do": "host-move", "host": host.name, "switch": place.switch, "port": place.port}
        for place in (spare, host)
    )
    lines = away, SETTLE, *[home, SETTLE] * goes_home, {"do": "partition", "replica": 1}
    inputs = all_of(run(tmp_path, target := toy(3), {**SETTLE, "repeat": 2}, *lines), Input)
    heal, move = next(pair for pair in pairwise(inputs) if pair[0].line.do == "heal")
    assert move.line.do == "host-move"
    assert move.time_us - heal.time_us >= 1e6 * target.check.grace_s / 3


@pytest.mark.parametrize(
    ("lines", "complaint"),
    [
        ([{**SETTLE, "repeat": 0}], "give 1 to 100"),
        ([{**SETTLE, "repeat": 101}], "give 1 to 100"),
        ([{**SETTLE, "repeat": "often"}], "repeat"),
        ([{**SETTLE, "variant": 18}], "give 0 to 17"),
        ([LINK_DOWN, {**SETTLE, "repeat": 2}], '"repeat" is out of place'),
        ([{**LINK_DOWN, "repeat": 2}], 'link-down takes no "repeat"'),
    ],
)
def test_a_bad_repeat_is_refused_with_its_line(
    lines: list[object], complaint: str, tmp_path: Path
) -> None:
    with pytest.raises(BadInputError, match=f"scenario.jsonl:{len(lines)}: .*{complaint}"):
        run(tmp_path, toy(), *lines)


def test_only_the_faults_that_are_still_in_force_are_undone() -> None:
    lines = [
        Line("controller-pause", replica=0, process="store"),
        Line("switch-down", switch=2),
        Line("controller-resume", replica=0),
    ]
    assert undoing_of(lines, RING) == [[Line("switch-up", switch=2)]]


def test_hosts_go_straight_back_unless_they_have_swapped_their_ports() -> None:
    (one, other, *_), spare = RING.hosts, RING.spare_ports[0]
    away, back, behind, other_back, across = (
        Line("host-move", host=host.name, switch=to.switch, port=to.port)
        for host, to in ((one, spare), (one, one), (other, one), (other, other), (one, other))
    )
    assert undoing_of([away, behind], RING) == [[other_back, back]]
    assert undoing_of([away, behind, across], RING) == [[away, other_back, back]]


def test_variants_go_round_the_members_of_a_store_unless_that_is_all_that_is_tested() -> None:
    target = toy(3)
    assert [leaders_in(each, {"leader": 1}, target)["leader"] for each in range(3)] == [1, 2, 0]
    alone = replace(target, openflow=replace(target.openflow, own_switches=True))
    assert leaders_in(1, {"leader": 1}, alone) == {"leader": 1}
