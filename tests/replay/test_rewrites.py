"""Each rule turns an accident in a recording that is written by hand into a scenario."""

import json
import random

import pytest
from msgspec.structs import replace

from tests.fabric.messages import flow_mod, message
from tests.replay.test_leadership import GRANTED
from winnow.diagnosis.diagnose import diagnose
from winnow.minimize.passes.stronger import each_less_one_extra
from winnow.protocols.openflow import TYPE_NUMBERS
from winnow.replay.attempt import Subsequence
from winnow.replay.derive.planner import Planner
from winnow.replay.rewrites.catalogue import rewrites_of
from winnow.replay.rewrites.rewrite import after
from winnow.replay.study import study_of
from winnow.trace import events
from winnow.trace.events import NO_CAUSE, Fate, MessageRoute, Trace
from winnow.trace.scenarios.kinds import undo_of
from winnow.trace.scenarios.lines import SETTLE, Line, Ordering, Part, Selector
from winnow.trace.targets.processes import ProcessSpec
from winnow.trace.targets.target import Check, StatePattern, Target
from winnow.trace.topologies.topology_file import load_topology
from winnow.trace.violation import Hop, Violation, Witness

PROCESSES = ProcessSpec("db", ("db",)), ProcessSpec("agent", ("agent", "{openflow_port}"))
LEADER = StatePattern("chief", "elected", "db", is_role=True)
BESIDE_A_STORE = Target("c", (), 3, processes=PROCESSES, states=(LEADER,), check=Check(grace_s=8))
ALONE = Target("c", ("agent",), 3, check=Check(grace_s=8))
MOMENT_S = 0.3

DOWN, UP = Line("link-down", a=1, b=3, id="news"), Line("link-up", a=1, b=3)
RESET = Line("channel-reset", replica=1)
KILL, START = Line("controller-crash", replica=1), Line("controller-start", replica=1, id="back")
DEAD_LINK = "blackhole", Witness("dead-link", "link 1-3", "", path=(Hop(3, 3),))
NO_MASTER = "one-master", Witness("no-master", "switch 3", "")
CRASH = "crash", Witness("status 1", "TypeError", "replica 0 exited")


class Story:
    def __init__(self, target: Target = BESIDE_A_STORE, master: int | None = 0) -> None:
        self._target, self._master = target, master
        self._records: list[events.Record] = []
        self._now_us = self._inputs = 0

    def _tick(self, seconds: float = 0.002) -> int:
        self._now_us += round(1e6 * seconds)
        return self._now_us

    def do(self, *lines: Line) -> "Story":
        for line in lines:
            at_us, leaders = self._tick(line.wait_s or 0.002), (("chief", 0),)
            if line.do == "settle":
                self._records.append(events.Settle(self._tick(1), line, at_us, self._master))
            else:
                made = events.Input(at_us, self._inputs, line, self._master, True, 0, leaders)
                self._records.append(made)
                self._inputs += 1
        return self

    def send(self, source: int, dest: int, data: bytes, via: MessageRoute | None = None) -> "Story":
        sent = events.Message(self._tick(), source, dest, data, NO_CAUSE, Fate.DELIVERED, via)
        self._records.append(sent)
        return self

    def call_anew(self, replica: int) -> "Story":
        route = MessageRoute("sql", "agent", "db", len(self._records), is_reply=False)
        return self.send(~replica, ~0, b"hello", route)

    def call(self, replica: int, request: str, answer: str = "", connection: int = 0) -> "Story":
        route = MessageRoute("sql", "agent", "db", 1000 + 10 * connection + replica, is_reply=False)
        if request:
            self.send(~replica, ~0, request.encode(), route)
        if answer:
            back = replace(route, sender="db", receiver="agent", is_reply=True)
            self.send(~0, ~replica, answer.encode(), back)
        return self

    def dropping_what_is_sent_to(self, replica: int) -> "Story":
        self.do(Line("drop", selector=Selector(receiver=replica))).call(replica, "", "changed")
        self._records.append(events.Caught(self._now_us, self._inputs - 1, len(self._records) - 1))
        return self

    def reconnect(self, switch: int) -> "Story":
        self._records.append(events.Connection(self._tick(), switch, 0, True))
        return self

    def wait(self, seconds: float) -> "Story":
        self._tick(seconds)
        return self

    def grant(self, **masters: int) -> "Story":
        """`grant(s3=1)` makes replica 1 the master of switch 3."""
        for switch, replica in masters.items():
            self.send(int(switch[1:]), ~replica, GRANTED)
        return self

    def tell_replica_0(self, sender: int, kind: str) -> "Story":
        route = MessageRoute("peers", "db", "db", sender, is_reply=False)
        return self.send(~sender, ~0, json.dumps({"type": kind}).encode(), route)

    def log(self, replica: int, name: str, value: str = "", process: str = "") -> "Story":
        groups = (("value", value),) if value else ()
        change = events.StateChange(self._tick(), replica, name, groups, NO_CAUSE, process)
        self._records.append(change)
        return self

    def trace_of(self, invariant: str, witness: Witness) -> Trace:
        header = events.Header("0" * 32, "fuzz", 0, self._target, load_topology("leaf-spine:4"))
        violation = Violation(invariant, (witness,), self._inputs - 1)
        summary = events.Summary(0, self._inputs, self._now_us / 1e6, 1.0, 0.02, violation)
        return Trace(header, self.do(SETTLE)._records, summary)

    def ending_in(
        self, invariant: str, witness: Witness, disputed: str = ""
    ) -> dict[str, list[Line]]:
        """The scenario of the first form of each rule that applies, less its plain settles."""
        trace = self.trace_of(invariant, witness)
        planner = Planner(trace, study_of(trace, self._target.fingerprints))
        diagnosis = diagnose(trace)
        assert diagnosis
        rewrites = reversed(rewrites_of(trace, replace(diagnosis, disputed=disputed)))
        plans = {each.name: planner.plan(each.alone) for each in rewrites}
        self.plans = plans
        return {
            name: [cue.line for cue in plan.cues if cue.line != SETTLE]
            for name, plan in plans.items()
        }


def with_shares() -> Story:
    """Each replica is master of a switch and has called the store, and replica 2 leads."""
    story = Story().grant(s1=0, s2=2, s3=1, s4=0).log(2, "boss", process="agent")
    return story.call(0, "hello").call(1, "hello").call(2, "hello").do(SETTLE)


def test_news_of_a_lost_frame_whose_call_broke_has_its_requests_or_answers_lost() -> None:
    noise = Line("link-down", a=2, b=4)
    forms = Story().do(SETTLE, noise, SETTLE, DOWN, RESET).call_anew(1).ending_in(*DEAD_LINK)
    for name, sender in (("lost-requests", "agent"), ("deaf-replicas", "db")):
        news, *resets = forms[name]
        assert news == DOWN and [each.replica for each in resets] == [0, 1, 2]
        held = Selector(channel="sql", sender_process=sender)
        assert (resets[0].wait_s, resets[2].orderings) == (
            MOMENT_S,
            (Ordering(then=held, since=3),),
        )
    assert [line.replica for line in forms["deaf-replica"]] == [None, 1]
    assert "reset-first" not in forms


def test_news_that_came_while_a_caller_was_away_follows_a_reset_of_that_caller() -> None:
    forms = Story().do(SETTLE, RESET, DOWN).call_anew(1).ending_in(*DEAD_LINK)
    assert forms["reset-first"] == [replace(RESET, process="agent", channel="sql"), DOWN]


def test_answers_are_held_for_as_long_as_it_took_the_recorded_caller_to_give_up() -> None:
    cut, heal = Line("partition", replica=1), Line("heal", replica=1, wait_s=1)
    forms = Story().do(SETTLE, DOWN, cut, heal).call_anew(1).ending_in(*DEAD_LINK)
    assert forms["late-answers"][1].wait_s == pytest.approx(1 + MOMENT_S, abs=0.01)


def test_no_call_is_broken_if_none_broke_near_the_news() -> None:
    assert not Story().do(SETTLE, DOWN, RESET).ending_in(*DEAD_LINK)
    assert not Story().do(SETTLE, RESET).call_anew(1).do(SETTLE, DOWN).ending_in(*DEAD_LINK)


def test_a_fault_that_the_target_does_not_claim_to_survive_is_never_added() -> None:
    spared = PROCESSES[0], replace(PROCESSES[1], spared=("channel-reset",))
    unweighted = replace(BESIDE_A_STORE, fuzz_weights={"channel-reset": 0})
    for target in (unweighted, replace(BESIDE_A_STORE, processes=spared)):
        assert not Story(target).do(SETTLE, DOWN, RESET).call_anew(1).ending_in(*DEAD_LINK)


LOST, BACK = (Line(do, switch=3, replica=1, id=do) for do in ("channel-down", "channel-up"))


def test_rivals_lose_a_switch_while_the_last_kind_of_request_of_the_first_is_held() -> None:
    story = with_shares().do(LOST, BACK).call(1, "list queue", "ok").do(replace(LOST, replica=2))
    forms = story.call(1, "watch node", "ok").ending_in(*NO_MASTER)
    own, first, second, end = forms["overtaken-by-rivals"]
    assert [each.replica for each in (own, first, second)] == [1, 0, 2]
    assert first.after == end.orderings[0].then
    assert first.after and (first.after.sender, first.after.contains) == (1, "watch")


def test_the_answers_for_one_change_are_held_while_the_next_one_comes() -> None:
    elsewhere = Line("link-down", a=2, b=4)
    story = with_shares().do(elsewhere).call(0, "put link").do(DOWN)
    first, news, end = story.ending_in(*DEAD_LINK)["overtaken-by-a-change"]
    assert (first, news.id) == (elsewhere, "news")
    assert end.orderings == (Ordering(then=Selector(channel="sql", sender_process="db"), since=2),)
    assert not with_shares().do(elsewhere, SETTLE, DOWN).call(0, "put link").ending_in(*DEAD_LINK)


def test_the_request_that_a_starting_replica_died_of_is_held_by_its_text() -> None:
    story = with_shares().do(KILL, START, DOWN).call(1, "get /links/1-3").call(1, "get /hosts/h1")
    crash = Witness("status 1", "KeyError", "replica 1 exited: KeyError: /links/1-3")
    _, hold, start, news, *_ = story.ending_in("crash", crash)["overtaken-at-a-start"]
    assert hold.selector and hold.selector.contains == "/links/1-3"
    assert (start.do, news.after) == ("controller-start", hold.selector)


def test_a_replica_that_died_after_it_reconnected_is_reset_and_the_keys_switch_fails() -> None:
    story = with_shares().do(LOST, BACK, RESET).call(1, "get /ports/3", connection=1)
    crash = Witness("status 1", "KeyError", "replica 1 exited: KeyError: /ports/3")
    hold, reset, news, *_ = story.ending_in("crash", crash)["overtaken-at-a-reconnection"]
    assert hold.selector and hold.selector.contains == "/ports/3"
    assert (reset.replica, reset.channel) == (1, "sql")
    assert (news.do, news.switch, news.after) == ("switch-down", 3, hold.selector)
    assert story.plans["overtaken-at-a-reconnection"].part == Part(2, master_of=3)


@pytest.mark.parametrize(("apart_s", "is_offered"), [(0.0, True), (1.0, False)])
def test_rivals_overtake_a_replica_only_if_their_calls_for_the_switch_were_mixed(
    apart_s: float, is_offered: bool
) -> None:
    story = with_shares().do(DOWN).call(1, "watch /queue/3", "ok").wait(apart_s)
    forms = story.call(2, "delete /queue/3", "ok").ending_in(*NO_MASTER)
    assert ("overtaken-by-rivals" in forms) == is_offered


def test_a_leader_gives_up_the_reporting_switches_and_then_misses_the_announcement() -> None:
    story = with_shares().call(0, "read", "found").do(DOWN).call(2, "", "changed key").do(RESET)
    *aside, _, news, reset = story.call_anew(1).ending_in(*DEAD_LINK)["deaf-leader"]
    assert [(each.switch, each.replica) for each in aside] == [(1, 1), (3, 1)]
    lost = reset.orderings[0].then
    assert news == DOWN and lost and (lost.contains, lost.receiver) == ("changed", 1)
    assert story.plans["deaf-leader"].part == Part(1, logged="boss")


def test_a_restart_is_made_of_the_controller_alone_and_before_any_timer() -> None:
    story = Story().do(SETTLE, KILL, replace(START, wait_s=1))
    kill, start = story.ending_in(*NO_MASTER)["quick-restart"]
    assert (kill.process, start.process, start.wait_s, start.id) == ("agent", "agent", 0, "back")
    assert start.orderings[0].is_of_timers


def test_no_settle_lets_a_lease_end_between_the_kill_and_the_start_of_a_quick_restart() -> None:
    story = with_shares().do(KILL, SETTLE, START)
    kill, start = story.ending_in(*NO_MASTER)["quick-restart"]
    assert [cue.line for cue in story.plans["quick-restart"].cues[:2]] == [kill, start]
    assert (kill.do, start.id) == (KILL.do, "back")


def test_a_change_that_met_an_election_comes_inside_a_pause_of_the_leader() -> None:
    slow = Line("channel-slow", replica=0, delay_s=1)
    story = Story().do(SETTLE, DOWN, slow, Line("channel-restore", replica=0, wait_s=2))
    forms = story.log(2, "chief", process="db").ending_in(*DEAD_LINK)
    pause, news, resume = forms["long-outage"]
    assert (pause, news) == (Line("controller-pause", replica=0, process="db"), DOWN)
    assert resume.wait_s == pytest.approx(8 / 6, abs=0.01)
    assert resume.orderings[0].first == Selector(state="chief", replica=2)


def test_the_last_question_of_a_crashed_replica_is_held_while_the_news_comes() -> None:
    story = Story().do(SETTLE, DOWN).send(~0, 4, message(TYPE_NUMBERS["BARRIER_REQUEST"]))
    _, hold, reboot, news, settle = story.ending_in(*CRASH)["unanswered-question"]
    assert hold.selector == news.after == Selector(4, "to-switch", "BARRIER_REQUEST")
    assert (reboot.do, news.id, settle.wait_s) == ("switch-up", "news", MOMENT_S)


def test_the_question_is_held_at_another_switch_if_all_news_was_of_its_own() -> None:
    story = Story().do(SETTLE, DOWN).send(~0, 1, message(TYPE_NUMBERS["BARRIER_REQUEST"]))
    _, hold, _, news, _ = story.ending_in(*CRASH)["unanswered-question"]
    assert hold.selector and (hold.selector.switch, news.id) == (2, "news")


def test_an_operation_stays_unfinished_until_the_input_that_interrupted_it_is_done() -> None:
    join, stop = Line("invoke", name="join", replica=2), Line("invoke", name="stop", replica=0)
    story = Story().do(SETTLE, join, stop).tell_replica_0(2, "caught-up").tell_replica_0(1, "vote")
    _, interruption, settle = story.ending_in(*CRASH)["unfinished-operation"]
    awaited, held = interruption.orderings
    assert awaited.first == held.then and "caught-up" in str(held.then)
    assert "vote" in str(settle.orderings[0].then)


def test_a_replica_is_killed_just_before_the_write_that_it_never_made() -> None:
    wipe, add = flow_mod(command=3), flow_mod()
    story = Story(ALONE).send(~1, 3, wipe).send(~1, 3, add).do(SETTLE, KILL, SETTLE, START)
    *_, kill = story.send(~1, 3, wipe).do(KILL).ending_in(*DEAD_LINK)["unfinished-writing"]
    awaited, held = kill.orderings
    assert awaited.first == held.then == Selector(3, "to-switch", "FLOW_MOD", 1, subtype="add")


def test_a_change_just_before_the_kill_does_not_hide_the_start_that_caused_the_writes() -> None:
    wipe = flow_mod(command=3)
    story = Story(ALONE).send(~1, 3, wipe).send(~1, 3, flow_mod()).do(SETTLE, KILL, SETTLE, START)
    lines = story.send(~1, 3, wipe).do(DOWN, KILL).ending_in(*DEAD_LINK)["unfinished-writing"]
    assert [line.do for line in lines] == [KILL.do, START.do, KILL.do]


def test_replicas_that_disagreed_are_set_apart_by_an_outage_that_only_one_sees() -> None:
    story = Story(ALONE, master=None).log(0, "root", "s1").do(SETTLE, DOWN, replace(UP, wait_s=1))
    down, up, reset, _ = story.log(0, "root", "s2").ending_in(*DEAD_LINK, "root")["split-view"]
    assert down == Line("channel-down", switch=1, replica=0, id="news")
    assert up.after == Selector(state="root", replica=0)
    assert (reset.do, reset.switch, reset.replica) == ("channel-reset", 1, 1)
    assert not story.ending_in(*DEAD_LINK)


def test_a_leader_that_won_its_office_back_is_left_to_campaign_alone() -> None:
    story = Story().do(SETTLE, DOWN, Line("partition", replica=0), Line("heal", replica=0))
    lines = story.log(0, "chief", process="db").ending_in(*DEAD_LINK)["long-outage"]
    assert [line.replica for line in lines] == [0, None, 1, 2, 0, 1, 2]
    assert [line.do for line in lines[3:5]] == ["controller-pause", "controller-resume"]
    assert lines[-1].orderings[0].is_of_timers


def test_each_added_input_can_be_left_out_and_the_others_keep_their_timing() -> None:
    def resets(*replicas: int) -> Subsequence:
        first, *middle, last = (replace(RESET, replica=each) for each in replicas)
        hold = Ordering(then=Selector(channel="sql"), since=len(replicas))
        lines = replace(first, wait_s=1.0), *middle, replace(last, orderings=(hold,))
        return Subsequence((7,), extras=after(7, *lines))

    assert [*each_less_one_extra(resets(0, 1, 2))] == [resets(1, 2), resets(0, 2), resets(0, 1)]
    outage = Subsequence((7,), extras=after(7, KILL, START))
    assert [each.extras for each in each_less_one_extra(outage)] == [(), after(7, KILL)]


def test_an_input_that_reached_a_leader_amid_a_fault_finds_it_cut_off_and_ahead() -> None:
    write, kick = Line("invoke", name="write", replica=1), Line("apply", name="kick", replica=2)
    leave, pause = Line("apply", name="leave", replica=0), Line("controller-pause", replica=1)
    lines = Story().do(SETTLE, kick, pause, write, leave).ending_in(*NO_MASTER)["lone-leader"]
    assert [line.name or line.do for line in lines] == [
        "kick",
        "partition",
        "write",
        "leave",
        "heal",
    ]
    assert [line.replica for line in lines] == [2, 0, 0, 0, 0]
    assert not Story().do(SETTLE, kick, write, leave).ending_in(*NO_MASTER)


def test_equal_replicas_get_the_final_network_and_a_rest_before_the_failing_frame() -> None:
    send, elsewhere = Line("host-send", host="h1", to="h2"), Line("link-down", a=2, b=4)
    story = Story(ALONE, master=None).do(SETTLE, send, DOWN, elsewhere, UP)
    lost = Witness("no-entry", "switch 3", "", ("h1", "h3"), (Hop(3, 3),))
    frame = replace(send, to="h3", wait_s=MOMENT_S)
    assert story.ending_in("blackhole", lost) == {"common-view": [elsewhere, frame]}


def test_an_equal_replica_that_restarted_meets_the_final_network_and_writes_last() -> None:
    send = Line("host-send", host="h1", to="h3")
    story = Story(ALONE, master=None).do(SETTLE, send, DOWN, KILL, START)
    lost = Witness("no-entry", "switch 3", "", ("h1", "h3"), (Hop(3, 3),))
    down, kill, start, reset, frame = story.ending_in("blackhole", lost)["late-view"]
    assert (down, kill.do, start.do, frame.do) == (DOWN, KILL.do, START.do, send.do)
    assert (reset.switch, reset.replica) == (3, start.replica)


def test_a_replica_that_was_killed_in_its_warmup_is_killed_once_it_has_first_written() -> None:
    target = replace(ALONE, check=Check(grace_s=8, warmup_s=4))
    soon, late = (Story(target).do(SETTLE, KILL, START, replace(KILL, wait_s=s)) for s in (2, 6))
    *_, start, settle, kill = soon.ending_in(*DEAD_LINK)["unfinished-warmup"]
    assert (start, kill) == (START, KILL) and settle.after and settle.after.type == "FLOW_MOD"
    assert not late.ending_in(*DEAD_LINK)


@pytest.mark.parametrize("target", [BESIDE_A_STORE, ALONE, replace(BESIDE_A_STORE, replicas=1)])
def test_any_recording_gives_only_faults_of_replicas_that_the_target_has(target: Target) -> None:
    offered = 0
    for seed in range(150):
        chance = random.Random(seed)
        story = Story(target, chance.choice([0, None])).do(SETTLE)
        for _ in range(chance.randrange(12)):
            replica = chance.randrange(target.replicas)
            failure = chance.choice(
                [
                    DOWN,
                    Line("channel-down", switch=3, replica=replica),
                    Line("host-send", host="h1", to="h3"),
                    Line("apply", name="leave", replica=replica),
                    Line("invoke", name="write"),
                    *(replace(each, replica=replica) for each in (KILL, RESET, Line("partition"))),
                ]
            )
            story.do(chance.choice([failure, failure, undo_of(failure) or SETTLE]))
            story.call_anew(replica).send(~replica, 3, flow_mod(command=chance.choice([0, 3])))
            story.log(replica, chance.choice(["chief", "root"]), process="db")
        for lines in story.ending_in(*chance.choice([DEAD_LINK, NO_MASTER, CRASH])).values():
            assert {line.replica for line in lines} <= {None, *range(target.replicas)}
            offered += 1
    assert offered
