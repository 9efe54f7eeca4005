"""Two bugs leave a switch with no master: a missed announcement, and a write that is made twice."""

import base64
from collections.abc import Callable
from itertools import permutations

import pytest
from msgspec.structs import replace

from tests.replay.test_rewrites import (
    BACK,
    CRASH,
    DEAD_LINK,
    DOWN,
    KILL,
    LOST,
    MOMENT_S,
    NO_MASTER,
    RESET,
    START,
    Story,
    with_shares,
)
from winnow.diagnosis.diagnose import diagnose
from winnow.replay.history import Habits
from winnow.replay.learn.fingerprints import Fingerprinter
from winnow.replay.learn.mishaps import suspects_in
from winnow.replay.learn.profile import learn_profile
from winnow.replay.learn.store_calls import StoreCalls
from winnow.replay.recorded_bug import Likeness, RecordedBug
from winnow.replay.rewrites.catalogue import rewrites_of
from winnow.replay.words import describe_event
from winnow.trace.events import Fate, Message, Outcome, Trace
from winnow.trace.scenarios.fairness import excesses_of
from winnow.trace.scenarios.lines import SETTLE, Line, Part, Selector
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology_file import load_topology
from winnow.trace.violation import Hop, Witness


class Store:
    """Three replicas that each have a key in the queue of each switch, and watch all keys."""

    def __init__(self, spell: Callable[[str], str] = str, watch_connection: int = 1) -> None:
        self.story, self._spell, self._watch = with_shares(), spell, watch_connection
        for replica in range(3):
            self.story.call(replica, "watch all", connection=self._watch).wait(1)
        for switch in (2, 3, 4):
            for replica in range(3):
                self.put(replica, f"/queue/{switch}/{replica}")
            self.put(0, f"/ports/{switch}")
        self.story.do(SETTLE, LOST)

    def put(self, writer: int, key: str, value: str = "up", deaf: tuple[int, ...] = ()) -> "Store":
        self.story.call(writer, f"put {self._spell(key)} {value}", "done")
        return self.announce(key, deaf)

    def announce(self, key: str, deaf: tuple[int, ...] = ()) -> "Store":
        for replica in {0, 1, 2}.difference(deaf):
            self.story.call(replica, "", f"changed {self._spell(key)}", connection=self._watch)
        self.story.wait(1)
        return self

    def at_rest(self, replicas: tuple[int, ...] = (0, 1, 2)) -> Story:
        for replica in replicas:
            self.story.call(replica, "ping", "done")
        return self.story.wait(8)

    def trace(self, harm: tuple[str, Witness] = NO_MASTER) -> Trace:
        return self.at_rest().trace_of(*harm)


def _reader_of(trace: Trace) -> Fingerprinter:
    return Fingerprinter(learn_profile(trace, trace.header.target.fingerprints))


def _suspects(trace: Trace) -> list[tuple[str, int, str]]:
    found = suspects_in(trace, StoreCalls(trace, _reader_of(trace)))
    return [(each.sort, each.replica, each.name) for each in found]


def _likeness(recording: Trace, replay: Trace, is_forced: bool = True) -> Likeness:
    bug = RecordedBug(recording, _reader_of(recording), lambda: diagnose(recording))
    return bug.likeness_of(replay, diagnose(replay), is_forced)


def _deaf() -> Store:
    return Store().announce("/queue/3/1", deaf=(2,))


def _left() -> Store:
    store = Store()
    for name in ("5b1e09c4", "c40a77d2"):
        store.story.call(1, f"put /queue/3/{name}- up", "done")
    store.story.call(1, "list", "done 07f2aa31-2 c40a77d2-3 5b1e09c4-1")
    return store


def _twice() -> Store:
    return Store().put(1, "/queue/3/1")


@pytest.mark.parametrize("spell", [str, lambda key: base64.b64encode(key.encode()).decode()])
def test_only_mishaps_with_keys_that_name_the_hurt_switch_are_suspects(
    spell: Callable[[str], str],
) -> None:
    store = Store(spell).announce("/queue/3/1", deaf=(2,)).announce("/queue/4/1", deaf=(0,))
    assert _suspects(store.put(0, "/queue/3/0").put(0, "/ports/3", "down").trace()) == [
        ("missed", 2, "/queue/3/1"),
        ("doubled", 0, "/queue/3/0"),
    ]


def test_two_changes_that_each_replica_is_told_of_in_one_go_are_not_missed() -> None:
    store = Store()
    for replica in (2, 2, 1, 1, 0, 0):
        store.story.call(replica, "", "changed /queue/3/1", connection=1)
    assert not _suspects(store.announce("/ports/2").trace())


@pytest.mark.parametrize("away", [(), (0, 1, 2)])
def test_a_write_that_nobody_was_told_of_was_missed_only_if_all_were_away(
    away: tuple[int, ...],
) -> None:
    store = Store().put(0, "/ports/3", "down", deaf=(0, 1, 2))
    for replica in away:
        store.story.call(replica, "watch all", "changed nothing", connection=2)
    assert _suspects(store.trace()) == [("missed", replica, "/ports/3") for replica in away]


def test_missed_news_is_no_suspect_once_it_is_outdated_or_its_replica_is_gone() -> None:
    assert not _suspects(_deaf().announce("/queue/3/1").trace())
    assert not _suspects(_deaf().at_rest((0, 1)).trace_of(*NO_MASTER))
    assert not _suspects(_deaf().at_rest().do(replace(KILL, replica=2)).trace_of(*NO_MASTER))
    listing = " ".join(f"/queue/{switch}/0 /ports/{switch}" for switch in (2, 3, 4))
    assert not _suspects(_deaf().at_rest().call(2, "list", f"done {listing}").trace_of(*NO_MASTER))


def test_a_restart_doubles_a_write_only_if_the_old_key_was_still_there() -> None:
    quick, slow = Store(), Store().announce("/queue/3/1")
    for store in (quick, slow):
        store.story.do(KILL, START)
    assert _suspects(quick.put(1, "/queue/3/1").trace()) == [("doubled", 1, "/queue/3/1")]
    assert not _suspects(slow.put(1, "/queue/3/1").trace())


def test_a_write_that_goes_on_being_repeated_is_no_mishap() -> None:
    store = Store()
    for _ in range(8):
        store.put(1, "/queue/3/1")
    assert not _suspects(store.story.trace_of(*NO_MASTER))


@pytest.mark.parametrize("is_still_listed", [True, False])
def test_a_place_in_a_queue_is_left_behind_if_the_store_lists_it_beside_its_successor(
    is_still_listed: bool,
) -> None:
    store = Store()
    store.story.call(1, "put /lock/3/5b1e09c4- up", "done").call(
        1, "put /lock/3/c40a77d2- up", "done"
    )
    store.story.call(1, "list", f"done 07f2aa31-2 c40a77d2-3 {'5b1e09c4-1' * is_still_listed}")
    assert _suspects(store.trace()) == [("left", 1, "/lock/3/5b1e09c4-")] * is_still_listed


def test_a_place_that_had_a_twin_is_doubled_even_once_its_maker_has_queued_anew() -> None:
    store = Store()
    for _ in range(2):
        store.story.call(1, "put /lock/3/5b1e09c4- up", "done")
    store.story.call(1, "list", "done 5b1e09c4-1 5b1e09c4-2")
    store.story.call(1, "put /lock/3/c40a77d2- up", "done")
    store.story.call(1, "list", "done 5b1e09c4-1 c40a77d2-3")
    assert _suspects(store.trace()) == [("doubled", 1, "/lock/3/5b1e09c4-")]


def test_a_name_that_is_never_announced_is_not_doubled_if_it_was_written_in_between() -> None:
    def suspects(*between: str) -> list[tuple[str, int, str]]:
        store = Store()
        for request in ("put /lock/3/n_ up", *between, "put /lock/3/n_ up"):
            store.story.call(1, request, "done")
        return _suspects(store.trace())

    assert suspects() and not suspects("put /lock/3/n_0000000004 gone")


def test_answers_that_were_held_up_are_not_taken_for_announcements() -> None:
    store = _deaf()
    for _ in range(60):
        store.story.call(0, "ping").wait(1).call(0, "", "done")
    assert _suspects(store.trace()) == [("missed", 2, "/queue/3/1")]


def test_news_of_a_queue_that_was_missed_long_ago_is_kept_from_a_rival() -> None:
    forms = _deaf().at_rest().do(SETTLE, DOWN).ending_in(*NO_MASTER)
    assert set(forms) == {"deaf-rival", "deaf-to-a-return", "deaf-replica"}
    assert set(_deaf().put(0, "/queue/3/0").at_rest().ending_in(*NO_MASTER)) == {"lost-answers"}


def test_a_place_that_was_left_behind_becomes_a_lost_request_of_the_switchs_master() -> None:
    story = _left().at_rest()
    news, reset = story.ending_in(*NO_MASTER)["lost-requests"]
    assert news == Line("channel-reset", switch=3, replica=0, id="channel-down")
    assert (reset.replica, reset.channel, reset.wait_s) == (0, "sql", MOMENT_S)
    assert reset.orderings[0].then == Selector(sender=0, channel="sql", sender_process="agent")
    assert story.plans["lost-requests"].part == Part(0, master_of=3)


def test_no_stronger_fault_leaves_a_channel_down_through_a_settle() -> None:
    story = _deaf().at_rest().do(SETTLE, DOWN)
    story.ending_in(*NO_MASTER)
    lines = [cue.line for cue in story.plans["deaf-to-a-return"].cues]
    assert any(line.do == "channel-down" for line in lines)
    assert not excesses_of(lines, Target("made-up", ("true",), replicas=3))


def test_a_switch_with_no_master_gets_no_fault_that_breaks_several_replicas_calls() -> None:
    for store in (_deaf(), _twice(), _left()):
        forms = store.at_rest().ending_in(*NO_MASTER)
        assert {sum(line.channel == "sql" for line in form) for form in forms.values()} == {1}


def test_no_call_is_broken_for_an_accident_that_has_left_no_mishap() -> None:
    assert not Store().story.do(BACK, RESET).call_anew(1).ending_in(*NO_MASTER)
    assert not _twice().at_rest().grant(s3=2).grant(s3=1).ending_in(*NO_MASTER)
    assert not _twice().at_rest().do(KILL).ending_in(*NO_MASTER)


@pytest.mark.parametrize("is_doubled", [True, False])
def test_a_request_that_was_given_up_arrives_twice_if_that_has_doubled_a_write(
    is_doubled: bool,
) -> None:
    store = Store() if is_doubled else Store().announce("/queue/3/1")
    for connection in (0, 2) if is_doubled else ():
        store.story.call(1, "put /queue/3/1 up", connection=connection).wait(0.5)
    for connection in () if is_doubled else (0, 2):
        store.story.call(1, "get /queue/3/1", connection=connection).wait(0.5)
    forms = store.at_rest().ending_in(*NO_MASTER)
    assert ("overtaken-by-a-retry" in forms) == is_doubled
    for down, up, end in filter(None, [forms.get("overtaken-by-a-retry")]):
        assert (down.do, up.do, up.switch) == ("switch-down", "switch-up", 3)
        assert end.wait_s > 0.5 and "put" in str(end.orderings[0].then)


def test_a_leak_keeps_the_move_off_its_port_from_a_replica_and_then_brings_the_intruder() -> None:
    store, first = Store().put(0, "/hosts/h1"), load_topology("leaf-spine:4").hosts[0]
    away, further = (Line("host-move", host="h1", switch=4, port=port) for port in (8, 9))
    intruder = Line("host-move", host="h2", switch=first.switch, port=first.port)
    store.story.do(away, SETTLE, intruder, SETTLE, further)
    store.put(0, "/hosts/h1", "moved", deaf=(2,))
    place = f"port {first.switch}:{first.port}"
    leak = Witness("leak", place, "", ("h3", "h1", "h2"), (Hop(first.switch, 1),))
    news, reset, last = store.at_rest().ending_in("isolation", leak)["deaf-replica"]
    assert (news, reset.replica, last) == (away, 2, intruder)


def test_a_switchs_return_is_also_missed_only_from_the_recorded_key_on() -> None:
    store = Store()
    store.story.do(Line("switch-down", switch=3), SETTLE, Line("switch-up", switch=3))
    forms = store.put(0, "/ports/3", "back", deaf=(2,)).at_rest().ending_in(*DEAD_LINK)
    lost = forms["deaf-from-a-key"][-1].orderings[0].then
    assert lost and lost.contains == "/ports/3"


@pytest.mark.parametrize(("connection", "first"), [(1, "deaf-replicas"), (0, "reset-first")])
def test_no_writer_is_made_deaf_at_first_if_its_answers_come_behind_the_announcements(
    connection: int, first: str
) -> None:
    store = Store(watch_connection=connection)
    store.story.do(DOWN)
    trace = store.put(0, "/ports/3", "down", deaf=(2,)).trace(DEAD_LINK)
    assert [it.name for it in rewrites_of(trace, diagnose(trace))[:2]] == ["deaf-leader", first]


def test_the_answer_to_a_write_is_held_alone_so_that_the_next_announcement_overtakes_it() -> None:
    story = Store().story.do(Line("link-down", a=2, b=4)).call(0, "put /ports/4 down", "done")
    *_, end = story.do(DOWN).ending_in(*DEAD_LINK)["overtaken-by-a-change"]
    assert end.orderings[0].then and end.orderings[0].then.contains == "done"


def test_mishaps_match_by_their_sort_and_family_whichever_replica_had_them() -> None:
    moved_on = Store().announce("/queue/3/2", deaf=(0,))
    assert _likeness(_deaf().trace(), moved_on.trace()) == Likeness(has_the_mishap=True)
    assert _likeness(_deaf().trace(), Store().announce("/ports/3", deaf=(2,)).trace()).difference


@pytest.mark.parametrize("is_forced", [True, False], ids=["added inputs", "a cut"])
@pytest.mark.parametrize(("recorded", "seen"), [*permutations((_deaf, _twice, _left), 2)])
def test_a_replay_with_another_mishap_than_the_recorded_one_is_of_another_bug(
    recorded: Callable[[], Store], seen: Callable[[], Store], is_forced: bool
) -> None:
    assert "only here" in _likeness(recorded().trace(), seen().trace(), is_forced).difference


@pytest.mark.parametrize("harm", [NO_MASTER, DEAD_LINK])
def test_a_recording_with_no_mishap_explains_no_replay_that_has_one(
    harm: tuple[str, Witness],
) -> None:
    for seen in (_deaf, _twice, _left):
        assert _likeness(Store().trace(harm), seen().trace(harm)).difference


def test_a_frame_counts_only_if_the_recording_missed_one_of_the_very_same_keys() -> None:
    def missing(*keys: str) -> Trace:
        store = Store()
        for key in keys:
            store.announce(key, deaf=(2,))
        return store.trace(DEAD_LINK)

    assert _likeness(missing("/ports/3"), missing("/ports/2", "/ports/3")).has_the_mishap
    assert "/ports/4" in _likeness(missing("/ports/3"), missing("/ports/4")).difference


TO_H2 = "blackhole", Witness("dead-link", "link 1-3", "", ("h1", "h2"), (Hop(4, 3), Hop(3, 3)))


def _with_hosts() -> Store:
    return Store().put(0, "/hosts/h1").put(0, "/hosts/h2").put(2, "/routes/h1").put(2, "/routes/h2")


def test_keys_of_one_family_count_as_the_same_if_both_lie_on_the_failing_frames_way() -> None:
    recorded, seen = (Store().announce(key, deaf=(2,)) for key in ("/ports/3", "/ports/4"))
    assert _likeness(recorded.trace(TO_H2), seen.trace(TO_H2)).has_the_mishap


def test_a_write_that_both_runs_doubled_does_not_excuse_news_that_only_the_replay_missed() -> None:
    deaf = _twice().announce("/ports/3", deaf=(2,)).trace(DEAD_LINK)
    assert "/ports/3" in _likeness(_twice().trace(DEAD_LINK), deaf).difference


def test_news_that_both_runs_missed_does_not_excuse_missed_news_of_the_hurt_host() -> None:
    recorded, seen = (_with_hosts().announce("/ports/2", deaf=(2,)) for _ in range(2))
    seen.announce("/hosts/h2", deaf=(2,))
    assert "/hosts/h2" in _likeness(recorded.trace(TO_H2), seen.trace(TO_H2)).difference


@pytest.mark.parametrize("has_called_again", [True, False])
def test_news_that_arrives_on_a_connection_that_was_given_up_is_missed(
    has_called_again: bool,
) -> None:
    store = Store().announce("/ports/3")
    if has_called_again:
        store.story.call(2, "watch all", "changed /ports/2", connection=2)
    trace = store.trace(DEAD_LINK)
    *_, held = (
        at
        for at, each in enumerate(trace.records)
        if type(each) is Message and (each.dest, each.data) == (~2, b"changed /ports/3")
    )
    late = Outcome(trace.records[held].time_us + 5_000_000, held, Fate.DELIVERED)
    suspects = _suspects(replace(trace, records=[*trace.records, late]))
    assert (("missed", 2, "/ports/3") in suspects) == has_called_again


@pytest.mark.parametrize(("deaf", "first"), [(1, "deaf-followers"), (2, "deaf-leader")])
def test_the_followers_are_made_deaf_if_one_missed_what_the_leader_made_of_the_news(
    deaf: int, first: str
) -> None:
    store = _with_hosts()
    store.story.do(DOWN)
    store.put(0, "/ports/3", "down").put(2, "/routes/h1", "round", deaf=(deaf,))
    forms = store.put(2, "/routes/h2", "round", deaf=(deaf,)).at_rest().ending_in(*TO_H2)
    assert [*forms][-1] == first
    for _, *resets in filter(None, [forms.get("deaf-followers")]):
        assert [each.replica for each in resets] == [1, 2]
        assert store.story.plans[first].part == Part(0, logged="boss")
        assert resets[-1].orderings[0].then and resets[-1].orderings[0].then.contains == "/routes/h"


@pytest.mark.parametrize("has_changed_masters", [True, False])
def test_two_changes_go_to_two_masters_if_they_did_in_the_recording(
    has_changed_masters: bool,
) -> None:
    story = Store().story.grant(s1=1 if has_changed_masters else 0)
    story.do(Line("link-down", a=4, b=2)).call(0, "put /ports/4 down", "done")
    lines = story.do(DOWN).ending_in(*DEAD_LINK)["overtaken-by-a-change"]
    assert (Line("channel-down", switch=1, replica=0) in lines) == has_changed_masters


def test_a_replay_needs_each_recorded_mishap_that_has_changed_the_store() -> None:
    both = _deaf().put(0, "/queue/3/0").trace()
    for seen in (Store(), _deaf()):
        difference = _likeness(both, seen.trace()).difference
        assert difference == 'only in the recording did a replica write "/queue/3/0" twice'
    assert _likeness(both, _twice().trace()) == Likeness(has_the_mishap=True)


def test_where_no_mishap_shows_the_diagnosis_speaks_for_inputs_that_were_added() -> None:
    def logging(upset: str) -> Trace:
        return Store().story.do(RESET).log(1, "session", upset, "agent").trace_of(*NO_MASTER)

    recording = logging("left")
    assert "broke" in _likeness(recording, logging("broke")).difference
    assert not _likeness(recording, logging("left")).difference
    assert not _likeness(recording, logging("broke"), is_forced=False).difference


def test_a_pause_is_rewritten_to_a_kill_only_if_that_brings_no_restart_of_its_own() -> None:
    def failing(*lines: Line) -> Trace:
        return Story().do(SETTLE, *lines).trace_of(*CRASH)

    pause, resume = Line("controller-pause", replica=1), Line("controller-resume", replica=1)
    assert not _likeness(failing(pause, resume), failing(KILL)).difference
    assert "restart" in _likeness(failing(pause, resume), failing(KILL, START)).difference
    assert not _likeness(failing(KILL, START, SETTLE, pause), failing(KILL, START)).difference


def test_the_requests_that_a_forced_mishap_loses_are_described_with_no_receiver() -> None:
    *_, reset = _left().at_rest().ending_in(*NO_MASTER)["lost-requests"]
    held, habits = reset.orderings[0].then, Habits(0.02, 8, has_leader=False, is_scripted=False)
    assert held and describe_event(held, None, habits) == "the peer message from replica 0's agent"
