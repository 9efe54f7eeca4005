"""An ordering says whose timer fires first, on the sample controller and on a toy."""

from pathlib import Path
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from tests.testbed.toys import LINK_DOWN, all_of, run, toy
from winnow.replay.attempt import Subsequence
from winnow.replay.driver import Replayer
from winnow.report.orderings import orderings_in_words
from winnow.report.scenario import scenario_of
from winnow.testbed.clock.skipping import TIME_OF_DAY, SkippingClock
from winnow.testbed.options import Options
from winnow.testbed.system.addresses import ProcessId
from winnow.trace.errors import BadInputError
from winnow.trace.events import Input, Settle, StateChange, Trace
from winnow.trace.file import read_trace
from winnow.trace.scenarios.lines import Selector
from winnow.trace.targets.target import Target, TargetFile
from winnow.trace.targets.target_file import load_target

KESTREL = load_target(Path(__file__).parents[2] / "targets" / "kestrel" / "target.toml")
TIMERS = {"timers": "controller"}
SETTLE = {"do": "settle"}
TRIES_TO_RULE_OUT_LUCK = 10  # an election that is not steered may still go the right way


def winning(replica: int | str, **more: float) -> dict[str, object]:
    return {"first": {"state": "serving", "replica": replica}, "then": TIMERS, "since": 0} | more


def failover(*orderings: object) -> list[object]:
    return [
        {"do": "partition", "replica": "master", "as": "old", "order": orderings},
        SETTLE,
        {"do": "heal", "replica": "old"},
        {"do": "settle", "wait": 0.2},
    ]


def racing_for_a_lock(start: bytes) -> Target:
    """Each replica runs `start`, which must open `listener`. The first to be done then serves."""
    code = b"""
import fcntl, os, socket, sys, time
replica, port = map(int, sys.argv[1:])
%b
fcntl.flock(lock := open("lock", "w"), fcntl.LOCK_EX)
print(f"replica {replica} is serving")
listener.accept()[0].sendall(bytes((4, 0, 0, 8, 0, 0, 0, 0)))
time.sleep(3600)
"""
    return replace(
        KESTREL,
        command=("{python}", "-S", "{here}/racer.py", "{replica}", "{openflow_port}"),
        files=(TargetFile("racer.py", code % start),),
        check=replace(KESTREL.check, invariants=("crash",)),
    )


def elected(trace: Trace) -> list[int]:
    return [each.replica for each in all_of(trace, StateChange) if each.name == "serving"]


@pytest.mark.parametrize("real_time", [False, True])
def test_a_scenario_names_the_winner_of_each_election(tmp_path: Path, real_time: bool) -> None:
    winners = [2, 0, 1, 0, 2, 1, 2]
    lines = [line for winner in winners[1:] for line in failover(winning(winner, wait=0.2))]
    first = SETTLE | {"order": [winning(winners[0], since=1)]}
    trace = run(tmp_path, KESTREL, first, *lines, options=Options(real_time=real_time))
    assert elected(trace) == winners and trace.summary.violation is None
    assert bool(trace.summary.skipped_s) != real_time


@pytest.mark.parametrize("winner", [0, 2])
def test_a_scenario_names_the_first_winner_though_the_replicas_take_long_to_start(
    tmp_path: Path, winner: int
) -> None:
    """They are busy for 1.5 s, and start together. Left alone, replica 1 would win."""
    target = racing_for_a_lock(b"""
open("began", "a").close()
while time.time() < os.stat("began").st_mtime + 1.5:
    pass
listener = socket.create_server(("127.0.0.1", port))
time.sleep(0.4 if replica == 1 else 0.8)
""")
    trace = run(tmp_path, target, SETTLE | {"order": [winning(winner, since=1)]})
    assert elected(trace) == [winner]


def test_a_scenario_names_a_first_winner_that_needs_a_rivals_vote_before_it_speaks(
    tmp_path: Path,
) -> None:
    """A replica can vote after 20 ms. If the ordering lapses, replica 1 wins."""
    target = racing_for_a_lock(b"""
listener = socket.create_server(("127.0.0.1", port))
time.sleep(0.02)
open(f"vote{replica}", "w").close()
while not (os.path.exists("vote0") or os.path.exists("vote1")):
    time.sleep(0.02)
time.sleep(0.5 if replica == 1 else 0.8)
""")
    trace = run(tmp_path, target, SETTLE | {"order": [winning(2, since=1)]})
    assert elected(trace) == [2]


@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    strict=True,
    reason="asleep, it looks like one that waits for a rival's vote",
)
def test_a_scenario_names_a_first_winner_that_sleeps_for_long_once_it_listens(
    tmp_path: Path,
) -> None:
    target = racing_for_a_lock(b"""
listener = socket.create_server(("127.0.0.1", port))
time.sleep(10 if replica == 2 else 0.4)
""")
    for _ in range(TRIES_TO_RULE_OUT_LUCK):
        (winner,) = elected(run(tmp_path, target, SETTLE | {"order": [winning(2, since=1)]}))
        if winner != 2:
            pytest.fail(f"replica {winner} has won")


def test_a_replay_has_each_election_won_as_it_was_and_exports_that(tmp_path: Path) -> None:
    recorded = run(tmp_path, KESTREL, *(line for _ in range(8) for line in failover()))
    replayer = Replayer(recorded)
    attempt = replayer.attempt(Subsequence(replayer.planner.numbers), tmp_path / "log")
    log = read_trace(tmp_path / "log")
    parts = set(zip(elected(recorded), elected(log), strict=True))
    assert len(parts) == len(set(elected(recorded))), "each replica keeps one recorded part"
    assert attempt.orderings >= 8
    story = "after the master is cut off from its peers, a backup's controller is elected"
    assert sum(each.startswith(story) for each in orderings_in_words(log)) == 8
    (ordering,) = next(each for each in scenario_of(log) if each.do == "partition").orderings
    master, winner, *_ = elected(log)
    name = "backup" if winner == min({0, 1, 2} - {master}) else "other"
    assert ordering.first and ordering.first.replica == name
    assert ordering.then == Selector(timers="controller")


def with_timeouts(seconds: str) -> Target:
    """Kestrel, with an expression for how long the replica `own` waits for a silent leader."""
    restart = b"        self._timer = self._reactor.later(between_s, self._canvass)"
    fixed = f"own = self._peers.own_id; between_s = ({seconds},) * 2".encode()
    edits = {
        restart: b"        if between_s is _SILENCE_S: %b\n%b" % (fixed, restart),
        b"else _FIRST_TRY_S": b"else (0.1 + 5 * peers.own_id,) * 2",
    }
    files = list(KESTREL.files)
    for old, new in edits.items():
        files = [replace(each, content=each.content.replace(old, new)) for each in files]
    return replace(KESTREL, files=tuple(files), check=replace(KESTREL.check, grace_s=30))


_NO_QUICK_ONE = pytest.mark.xfail(
    raises=pytest.fail.Exception, strict=True, reason="nothing shows how short a timeout can be"
)


@pytest.mark.parametrize(
    ("usual_s", "tries"),
    [(6.9, 1), pytest.param(12.6, TRIES_TO_RULE_OUT_LUCK, marks=_NO_QUICK_ONE)],
)
def test_a_slow_election_is_won_as_it_was_though_a_rival_now_draws_the_shortest_timeout(
    tmp_path: Path, usual_s: float, tries: int
) -> None:
    slow = with_timeouts(f"(12.6 if self.term == 2 else {usual_s}) + own")
    hasty = with_timeouts("12.6 if (self.term, own) == (2, 0) else 6.9")
    for _ in range(tries):
        recorded = run(tmp_path, slow, *failover(), *failover(), *failover())
        replayer = Replayer(recorded, hasty)
        replayer.attempt(Subsequence(replayer.planner.numbers), tmp_path / "log")
        assert elected(recorded) == [0, 1, 0, 1]
        if (winners := elected(read_trace(tmp_path / "log"))) != elected(recorded):
            pytest.fail(f"the replay's winners are {winners}")


def test_an_outage_that_brought_no_election_brings_none_in_a_replay(tmp_path: Path) -> None:
    delay = {"then": TIMERS, "wait": 0.35, "since": 0}
    pause = {"do": "controller-pause", "replica": "master", "as": "old", "order": [delay]}
    resume = {"do": "controller-resume", "replica": "old", "wait": 0.35}
    recorded = run(tmp_path, KESTREL, *[pause, resume, {"do": "settle", "wait": 0.2}] * 4)
    Replayer(recorded).attempt(log=tmp_path / "log")
    assert len(elected(recorded)) == len(elected(read_trace(tmp_path / "log"))) == 1


def test_an_ordering_of_timers_that_a_scenario_wrote_is_replayed_as_written(tmp_path: Path) -> None:
    """The toy has no election that a replay could derive it from."""
    written = {"first": {"state": "heard", "replica": 1}, "then": TIMERS, "wait": 0.1, "since": 0}
    recorded = run(tmp_path, toy(replicas=3), LINK_DOWN | {"order": [written]})
    (ordering,) = all_of(recorded, Input)[0].line.orderings
    assert Replayer(recorded).whole_plan().cues[0].line.orderings == (ordering,)


def test_the_time_in_which_timers_are_delayed_is_not_taken_from_grace(tmp_path: Path) -> None:
    """At half speed, Kestrel needs over 0.4 s to miss its master, which is all of this `grace`."""
    target = replace(KESTREL, check=replace(KESTREL.check, grace_s=0.4))
    delay = {"then": TIMERS, "wait": 5, "since": 0}
    trace = run(tmp_path, target, {"do": "controller-crash", "replica": "master", "order": [delay]})
    took_us = all_of(trace, Settle)[-1].time_us - all_of(trace, Input)[0].time_us
    assert trace.summary.violation is None and took_us > 400_000


def test_timers_wait_for_a_restart_that_is_slower_than_it_was(tmp_path: Path) -> None:
    """In the replay the replica has work to do before it starts for the second time."""
    slow = "import os\nif os.path.exists('started'): sum(range(int(os.environ['WORK'])))"
    script = f'cd {{state_dir}}; {{python}} -c "{slow}"; touch started; exec "$@"'
    target = toy(replicas=1, WORK="0")
    target = replace(target, command=("sh", "-c", script, "sh", *target.command))
    lines = [{"do": "controller-crash", "replica": 0}, {"do": "controller-start", "replica": 0}]
    slower = replace(target, env={"WORK": "30000000"})
    speeds: list[dict[object, float]] = []
    with patch.object(SkippingClock, "set_speeds", lambda _, given: speeds.append(given)):
        Replayer(run(tmp_path, target, *lines), slower).attempt()
    assert {ProcessId(0, "controller"): 1 / 8, TIME_OF_DAY: 1 / 8} in speeds


@pytest.mark.parametrize(
    ("ordering", "complaint"),
    [
        ({"then": TIMERS, "since": 0}, "whose timer fires first"),
        ({"first": {"state": "heard"}, "then": TIMERS, "since": 0}, "whose timer fires first"),
        ({"then": TIMERS, "wait": 1}, "from their own line on"),
        ({"then": {"timers": "etcd"}, "wait": 1, "since": 0}, 'no process "etcd"'),
        ({"then": TIMERS | {"switch": 1}, "wait": 1, "since": 0}, "no other key"),
        ({"first": TIMERS}, "names no event"),
    ],
)
def test_a_wrong_ordering_of_timers_is_refused(
    tmp_path: Path, ordering: object, complaint: str
) -> None:
    with pytest.raises(BadInputError, match=complaint):
        run(tmp_path, toy(replicas=3), SETTLE, SETTLE | {"order": [ordering]})
