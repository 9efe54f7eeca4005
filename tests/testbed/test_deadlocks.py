"""A replica that reads nothing may be deadlocked, or only slow, or a standby."""

import itertools
import json
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.minimize.toy import make_target, winnow
from tests.testbed.toys import LINK_DOWN, SETTLE, run, toy
from winnow.replay.driver import Replayer
from winnow.report.scenario import scenario_of
from winnow.testbed import recorder
from winnow.testbed.options import Options
from winnow.testbed.settling import grace
from winnow.trace.file import read_trace
from winnow.trace.outcome import Reason
from winnow.trace.targets.target import Check, Target, TargetFile
from winnow.trace.targets.target_file import load_target

WATCHED = Options(watches_out_grace=True)
RESTART = [{"do": f"controller-{do}", "replica": 0} for do in ("crash", "start")]

# Every replica greets each switch. Replica 0 then reads, and the others wait for their turn.
STANDBYS = b"""
import socket, struct, sys, threading
listener, held = socket.create_server(("127.0.0.1", int(sys.argv[2]))), []
def read(connection):
    while connection.recv(4096):
        pass
while True:
    held.append(connection := listener.accept()[0])
    connection.sendall(struct.pack("!BBHI", 4, 0, 8, 1))
    if sys.argv[1] in sys.argv[3:]:
        threading.Thread(target=read, args=[connection]).start()
"""


TICKING = """
import contextlib, select, socket, struct, sys, time
listener, connections = socket.create_server(("127.0.0.1", int(sys.argv[1])), backlog=1024), []
listener.setblocking(False)
while True:
    with contextlib.suppress(BlockingIOError):
        while True:
            connections.append(listener.accept()[0])
            connections[-1].sendall(struct.pack("!BBHI", 4, 0, 8, 1))
    for connection in select.select(connections, [], [], 0)[0]:
        with contextlib.suppress(OSError):
            connection.recv(65536)
    time.sleep(0.2)
"""


def only_crash(target: Target) -> Target:
    return replace(target, check=replace(target.check, invariants=("crash",)))


@pytest.mark.parametrize(
    "then",
    [
        RESTART,
        [{"do": "controller-wipe", "replica": 0}],
        [{"do": "controller-pause", "replica": 0}],
        [{"do": "channel-reset", "replica": 0, "switch": each} for each in (1, 2, 3, 4)],
    ],
    ids=["restart", "wipe", "pause", "new connections"],
)
def test_a_later_fault_does_not_hide_a_deadlock(tmp_path: Path, then: list[object]) -> None:
    target = only_crash(toy(MODE="hang", grace_s=0.3))
    summary = run(tmp_path, target, LINK_DOWN, SETTLE, *then, options=WATCHED).summary
    assert "replica 0 had stopped reading" in summary.unjudged


@pytest.mark.usefixtures("calm_machine")
def test_a_build_that_deadlocks_before_a_restart_has_no_clean_replay(tmp_path: Path) -> None:
    trace = run(tmp_path, only_crash(toy(grace_s=0.3)), LINK_DOWN, SETTLE, *RESTART)
    attempt = Replayer(trace, only_crash(toy(MODE="hang", grace_s=0.3))).attempt()
    assert (attempt.outcome, attempt.is_unknown) == ("inconclusive", True)
    assert "replica 0 had stopped reading" in attempt.reason


@pytest.mark.usefixtures("calm_machine")
def test_an_older_traces_restart_does_not_wait_for_the_replica(tmp_path: Path) -> None:
    """Its bug may need a replica to be killed in the middle of a long sleep."""
    trace = run(tmp_path, only_crash(toy(MODE="hang", grace_s=0.3)), LINK_DOWN, SETTLE, *RESTART)
    older = replace(trace, header=replace(trace.header, probes_before_faults=False))
    assert Replayer(older).attempt().outcome == "missed"


def test_a_replica_that_sleeps_for_a_while_before_a_restart_is_not_blamed(tmp_path: Path) -> None:
    target = make_target(tmp_path / "toy", "def react(switch):\n    time.sleep(0.5)")
    scenario = tmp_path / "scenario.jsonl"
    scenario.write_text("\n".join(map(json.dumps, [LINK_DOWN, SETTLE, *RESTART])))
    status, _, errors = winnow("record", target, "-t", "ring:4", "-s", scenario)
    assert status == 0, errors


@pytest.mark.parametrize(("readers", "is_judged"), [(("0",), True), ((), False)])
def test_standbys_need_not_read_if_some_replica_does(
    tmp_path: Path, readers: tuple[str, ...], is_judged: bool
) -> None:
    target = Target(
        name="standbys",
        command=("{python}", "{here}/standbys.py", "{replica}", "{openflow_port}", *readers),
        replicas=3,
        check=Check(("crash",), 0.3),
        files=(TargetFile("standbys.py", STANDBYS),),
    )
    crash = {"do": "controller-crash", "replica": 2}
    later = SETTLE | {"wait": 1}
    summary = run(tmp_path, target, LINK_DOWN, later, later, crash, options=WATCHED).summary
    assert (summary.violation, not summary.unjudged) == (None, is_judged), summary.unjudged


def test_standbys_are_not_blamed_while_the_leaders_channels_are_down(tmp_path: Path) -> None:
    target = Target(
        name="standbys",
        command=("{python}", "{here}/standbys.py", "{replica}", "{openflow_port}", "1"),
        replicas=3,
        check=Check(("crash",), 0.3),
        files=(TargetFile("standbys.py", STANDBYS),),
    )
    resets = [{"do": "channel-reset", "replica": 0, "switch": it} for it in (1, 2, 3, 4)]
    cuts = [{"do": "channel-down", "replica": 1, "switch": it} for it in (1, 2, 3, 4)]
    assert not run(tmp_path, target, *cuts, SETTLE, *resets, options=WATCHED).summary.unjudged


def record(folder: Path, target: Path, *lines: object) -> tuple[int, str]:
    scenario, trace = folder / "scenario.jsonl", folder / "run.trace"
    scenario.write_text("\n".join(map(json.dumps, lines)))
    status, _, errors = winnow("record", target, "-t", "ring:4", "-s", scenario, "-o", trace)
    return status, errors


def put_before(target: Path, line: str, code: str) -> None:
    program = target / "controller.py"
    program.write_text(program.read_text().replace(line, f"{code}\n{line}"))


@pytest.mark.parametrize(
    ("load_s", "then", "expected"),
    [(4, [], 0), (4, [SETTLE, *RESTART], 0), (3600, [], 4), (3600, [SETTLE, *RESTART], 4)],
    ids=["at the end", "before a fault", "never, at the end", "never, before a fault"],
)
def test_a_restarted_replica_that_listens_before_it_has_loaded_gets_all_of_startup(
    tmp_path: Path, load_s: int, then: list[object], expected: int
) -> None:
    """It is slow in its second life only."""
    target = make_target(tmp_path / "toy", "def react(switch):\n    pass")
    with (target / "target.toml").open("a") as settings:
        settings.write("startup = 10\n")
    lives = "with open('lives', 'ab') as lives:\n    lives.write(b'.')\n"
    sleep = f"time.sleep({load_s} * (os.path.getsize('lives') == 2))"
    put_before(target, "selector = sel", lives + sleep)
    status, errors = record(tmp_path, target, *RESTART, *then)
    assert status == expected, errors


@pytest.mark.parametrize(
    ("hang", "stand_by", "expected"),
    [("True", "False", 4), ("me == 1", "False", 4), ("True", "me", 4), ("False", "me", 0)],
    ids=["all hang", "one hangs", "the only one that serves hangs", "standbys beside a sound one"],
)
def test_new_connections_do_not_make_standbys_of_deadlocked_replicas(
    tmp_path: Path, hang: str, stand_by: str, expected: int
) -> None:
    code = f"me = int(sys.argv[2])\ndef react(switch):\n    time.sleep(3600 * ({hang}))"
    target = make_target(tmp_path / "toy", code, top="replicas = 3")
    settings = target / "target.toml"
    settings.write_text(settings.read_text().replace('port}"', 'port}", "{replica}"'))
    put_before(target, "selector = sel", f"time.sleep(3600 * ({stand_by}))")
    program = target / "controller.py"  # a connection that is reset must not kill it
    closed = "b'' if key.fileobj.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) else "
    program.write_text(program.read_text().replace("head = ", f"head = {closed}"))
    resets = [
        {"do": "channel-reset", "replica": replica, "switch": switch}
        for replica in range(3)
        for switch in (1, 2, 3, 4)
    ]
    status, errors = record(tmp_path, target, LINK_DOWN, SETTLE, *resets)
    assert status == expected, errors


@pytest.mark.parametrize("is_cut", [True, False], ids=["its channels are down", "it only listens"])
def test_a_standby_does_not_excuse_the_only_replica_that_served(
    tmp_path: Path, is_cut: bool
) -> None:
    code = "me = int(sys.argv[2])\ndef react(switch):\n    time.sleep(3600)"
    target = make_target(tmp_path / "toy", code, top="replicas = 3")
    settings, program = target / "target.toml", target / "controller.py"
    settings.write_text(settings.read_text().replace('port}"', 'port}", "{replica}"'))
    greet = "connection.sendall("
    program.write_text(program.read_text().replace(greet, f"me or {greet}"))
    put_before(target, "selector = sel", f"time.sleep(3600 * me * {is_cut})")
    switches = (1, 2, 3, 4)
    cuts = [{"do": "channel-down", "replica": 2, "switch": it} for it in switches if is_cut]
    resets = [{"do": "channel-reset", "replica": 0, "switch": it} for it in switches]
    status, errors = record(tmp_path, target, *cuts, LINK_DOWN, SETTLE, *resets)
    assert status == 4, errors


@pytest.mark.parametrize(
    "first", [[], [{"do": "link-down", "a": 3, "b": 4}]], ids=["alone", "late"]
)
def test_a_crash_that_the_probe_before_a_fault_sets_off_is_minimized(
    tmp_path: Path, first: list[object]
) -> None:
    """The run ends before the fault is recorded, so no replay has a fault to probe before."""
    target = make_target(tmp_path / "toy", "def react(switch):\n    pass")
    put_before(target, "        if kind == 6:", "        assert not (kind == 2 and 1 in down)")
    crash = RESTART[0] | {"wait": 5}
    assert record(tmp_path, target, LINK_DOWN, SETTLE, *first, crash)[0] == 1
    trace, minimal = tmp_path / "run.trace", tmp_path / "minimal.trace"
    _, found, _ = winnow("minimize", trace, "-o", minimal, "--jobs", 2)
    assert (found["certified"], found["inputs"]) == (True, 1), found["reason"]
    assert any("ECHO_REQUEST" in each for each in read_trace(trace).summary.warnings)


CLAIM = "connection.sendall(message(24, struct.pack('!I4xQ', 2, 1)))"
# After these lines, `is_restarted` says whether the toy is in its second life.
LIVES = "is_restarted = os.path.exists('lived')\nopen('lived', 'w').close()\n"


@pytest.mark.parametrize(
    ("load_s", "claims", "expected"),
    [(12, True, 0), (0.45, True, 0), (12, False, 1), (3600, True, 1)],
    ids=["long", "nearly all of grace", "and then claims nothing", "for ever"],
)
def test_no_invariant_is_held_against_a_restarted_replica_that_is_still_loading(
    tmp_path: Path, load_s: float, claims: bool, expected: int
) -> None:
    """Once it has loaded, it takes half of `grace` to claim the switches."""
    code = f"def on_connect(connection):\n    time.sleep(0.06)\n    if claims: {CLAIM}"
    target = make_target(tmp_path / "toy", code, invariants='"one-master"')
    load = f"time.sleep({load_s} * is_restarted)\nclaims = {claims} or not is_restarted"
    put_before(target, "selector = sel", LIVES + load)
    status, errors = record(tmp_path, target, *RESTART)
    assert status == expected, errors


@pytest.mark.parametrize("retry", ["true", "false"])
def test_no_command_judges_a_restarted_replica_that_is_still_loading(
    tmp_path: Path, retry: str
) -> None:
    target = make_target(tmp_path / "toy", "if os.path.exists('loaded'): os.remove('loaded')")
    with (target / "target.toml").open("a") as settings:
        settings.write(f'[[invariant]]\nname = "up"\ncommand = ["ls", "loaded"]\nretry = {retry}\n')
    put_before(target, "selector = sel", "time.sleep(12)\nopen('loaded', 'w').close()")
    status, errors = record(tmp_path, target, *RESTART)
    assert status == 0, errors


def test_one_that_loads_for_long_is_not_taken_to_write_without_end(tmp_path: Path) -> None:
    target = make_target(tmp_path / "toy", "")
    put_before(target, "selector = sel", "time.sleep(12)")
    status, errors = record(tmp_path, target, SETTLE)
    assert (status, "never stops" in errors) == (0, False), errors


@pytest.mark.parametrize(
    "before", ["listener = ", "selector = sel"], ids=["first", "once it listens"]
)
def test_a_restart_that_takes_much_cpu_is_not_taken_for_spinning(
    tmp_path: Path, before: str
) -> None:
    target = make_target(tmp_path / "toy", "")
    put_before(target, before, LIVES + "while time.process_time() < 1.5 * is_restarted: pass")
    status, errors = record(tmp_path, target, *RESTART)
    assert (status, "spin" in errors) == (0, False), errors


@pytest.mark.parametrize(("mute_s", "expected"), [(3600, 4), (12, 0)])
@pytest.mark.parametrize("then", [[], [SETTLE, *RESTART]], ids=["at the end", "until a restart"])
def test_a_restarted_controller_that_reads_but_never_speaks_is_not_clean(
    tmp_path: Path, mute_s: int, expected: int, then: list[object]
) -> None:
    target = make_target(tmp_path / "toy", "")
    (target / "controller.py").write_text(f"""
import socket, sys, threading, time
listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
lives = open("lives", "a", buffering=1)
lives.write("\\n")
def read(connection):
    while connection.recv(4096):
        pass
while True:
    connection, hello = listener.accept()[0], bytes((4, 0, 0, 8, 0, 0, 0, 0))
    threading.Thread(target=read, args=[connection]).start()
    threading.Timer({mute_s} * (lives.tell() == 2), connection.sendall, [hello]).start()
""")
    status, errors = record(tmp_path, target, *RESTART, *then)
    assert (status, "said nothing" in errors) == (expected, bool(expected)), errors


def test_a_restarted_standby_buys_a_slow_leader_no_time(tmp_path: Path) -> None:
    """The leader gives its switches up for four times `grace`, while the standby is silent."""
    code = f"""
    def on_connect(connection):
        {CLAIM}
    def react(switch):
        [connection] = (each for each in names if names[each] == switch)
        {CLAIM.replace("2, 1", "3, 1")}
        time.sleep(2)
        {CLAIM}
    """
    target = make_target(tmp_path / "toy", code, '"one-master"', top="replicas = 3")
    settings = target / "target.toml"
    settings.write_text(settings.read_text().replace('port}"', 'port}", "{replica}"'))
    put_before(target, "selector = sel", "time.sleep(3600 * int(sys.argv[2]))")
    status, errors = record(tmp_path, target, *(it | {"replica": 1} for it in RESTART), LINK_DOWN)
    assert (status, "after input 2" in errors) == (1, True), errors


TAKING_TURNS = """
import fcntl
me, lock = int(sys.argv[2]), open("lock", "w")
is_later = os.path.exists("led")
time.sleep(3600 * (me == 2))
while me == 1 and not os.path.exists("led"):
    time.sleep(0.05)
"""


def taking_turns(folder: Path, code: str, replicas: int = 3) -> Path:
    """Replica 0 leads first. A standby listens, and accepts no switch until `code` has ended."""
    claim = f"def on_connect(connection):\n    {CLAIM}"
    target = make_target(folder, claim, '"one-master"', top=f"replicas = {replicas}")
    settings = target / "target.toml"
    settings.write_text(settings.read_text().replace('port}"', 'port}", "{replica}"'))
    put_before(target, "selector = sel", f"{TAKING_TURNS}{code}\nopen('led', 'w').close()")
    return target


@pytest.mark.parametrize(
    ("takeover_s", "expected", "replicas"),
    [(10, 1, 3), (0, 0, 3), (100, 1, 2), (10, 1, 2), (0, 0, 2)],
)
def test_an_old_leader_that_returns_as_a_standby_buys_a_slow_takeover_no_time(
    tmp_path: Path, takeover_s: int, expected: int, replicas: int
) -> None:
    code = "time.sleep(3600 * (is_later and not me))\nfcntl.flock(lock, fcntl.LOCK_EX)\n"
    target = taking_turns(tmp_path / "toy", f"{code}time.sleep({takeover_s} * me)", replicas)
    status, errors = record(tmp_path, target, *RESTART)
    assert status == expected, errors


def restart_of(replica: int) -> list[object]:
    return [each | {"replica": replica} for each in RESTART]


ONE_IS_LEFT = pytest.mark.parametrize(
    "others", [restart_of(2)[:1], restart_of(2)], ids=["one is down", "one was restarted with it"]
)


@ONE_IS_LEFT
@pytest.mark.parametrize("takes_s", [10, 100])
def test_a_slow_takeover_counts_if_only_one_of_three_is_left_to_make_it(
    tmp_path: Path, others: list[object], takes_s: int
) -> None:
    """The restarted replica sleeps throughout, so it is not what that one waits for."""
    code = "time.sleep(3600 * (is_later and not me))\nfcntl.flock(lock, fcntl.LOCK_EX)\n"
    target = taking_turns(tmp_path / "toy", f"{code}time.sleep({takes_s} * me)")
    status, errors = record(tmp_path, target, RESTART[0], *others, RESTART[1])
    assert status == 1, errors


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like one that loads")
def test_a_slow_takeover_counts_though_the_restarted_replica_keeps_waking(tmp_path: Path) -> None:
    code = "while is_later and not me: time.sleep(0.5)\nfcntl.flock(lock, fcntl.LOCK_EX)\n"
    target = taking_turns(tmp_path / "toy", f"{code}time.sleep(10 * me)", 2)
    status, errors = record(tmp_path, target, *RESTART)
    assert status == 1, errors


@pytest.mark.parametrize("election_s", [0, 0.4])
def test_a_takeover_that_waits_for_the_vote_of_a_replica_that_loads_is_not_blamed(
    tmp_path: Path, election_s: float
) -> None:
    code = f"""if not me and is_later:
    vote = open("vote", "w")
    fcntl.flock(vote, fcntl.LOCK_EX)
    time.sleep(10)
    vote.close()
    time.sleep(3600)
fcntl.flock(lock, fcntl.LOCK_EX)
if me:
    time.sleep(1)
    fcntl.flock(open("vote", "w"), fcntl.LOCK_EX)
    time.sleep({election_s})"""
    status, errors = record(tmp_path, taking_turns(tmp_path / "toy", code, 2), *RESTART)
    assert (status, "may still have been loading" in errors) == (4, True), errors


def test_no_invariant_is_held_against_a_replica_that_greets_before_it_loads(tmp_path: Path) -> None:
    code = f"def on_connect(connection):\n    time.sleep(3 * is_restarted)\n    {CLAIM}"
    target = make_target(tmp_path / "toy", LIVES + code, invariants='"one-master"')
    status, errors = record(tmp_path, target, *RESTART)
    assert status != 1, errors


def test_an_old_leader_may_load_for_long_if_no_other_is_left_to_take_over(tmp_path: Path) -> None:
    target = taking_turns(tmp_path / "toy", "time.sleep(3600 * me + 10 * is_later)")
    others = *restart_of(1), *restart_of(2)
    status, errors = record(tmp_path, target, RESTART[0], *others, RESTART[1])
    assert status == 0, errors


def test_a_crash_that_needs_an_input_after_that_probe_comes_back(tmp_path: Path) -> None:
    """The probe comes before the whole group, and the run ends before the group's fault."""
    target = make_target(tmp_path / "toy", "echoes = []\ndef react(switch):\n    assert not echoes")
    put_before(target, "        if kind == 6:", "        echoes += [kind] * (kind == 2)")
    harmless = {"do": "host-send", "host": "h1", "to": "h2"}
    lines = [harmless, SETTLE, harmless, LINK_DOWN, RESTART[0] | {"wait": 5}]
    assert record(tmp_path, target, *lines)[0] == 1
    trace, minimal = tmp_path / "run.trace", tmp_path / "minimal.trace"
    _, found, _ = winnow("minimize", trace, "-o", minimal, "--jobs", 2)
    assert (found["certified"], found["inputs"]) == (True, 1), found["reason"]
    for each in map(read_trace, (trace, minimal)):
        assert Replayer(each).attempt().violation
        header = each.header
        assert recorder.record(header.target, header.topology, scenario_of(each), None).violation


def test_a_restart_does_not_hide_the_deadlock_of_one_switchs_thread(tmp_path: Path) -> None:
    """Its last two switches are no longer read, on a network of more than are probed at once."""
    code = "def react(switch):\n    selector.unregister(key.fileobj)"
    target, scenario = make_target(tmp_path / "toy", code), tmp_path / "scenario.jsonl"
    lines = [{"do": "link-down", "a": 39, "b": 40}, SETTLE, *RESTART]
    scenario.write_text("\n".join(map(json.dumps, lines)))
    status, _, errors = winnow("record", target, "-t", "ring:40", "-s", scenario)
    assert (status, "had stopped reading" in errors) == (4, True), errors


def test_a_replica_that_reads_only_at_each_tick_is_not_deadlocked_on_a_large_network(
    tmp_path: Path,
) -> None:
    """It reads each batch of probes in well under `grace`, but not all the batches."""
    target, scenario = make_target(tmp_path / "toy", ""), tmp_path / "scenario.jsonl"
    (target / "controller.py").write_text(TICKING)
    scenario.write_text("\n".join(map(json.dumps, RESTART)))
    status, _, errors = winnow("record", target, "-t", "ring:200", "-s", scenario)
    assert status == 0, errors


def test_a_replica_that_always_has_something_new_to_read_is_not_deadlocked(tmp_path: Path) -> None:
    target = make_target(tmp_path / "toy", "")
    (target / "controller.py").write_text(TICKING)
    flaps = [LINK_DOWN | {"do": do, "wait": 0.01} for do in ("link-down", "link-up") * 100]
    status, errors = record(tmp_path, target, *flaps, *RESTART)
    assert status == 0, errors


def test_a_probe_that_ran_out_of_cpu_is_not_taken_for_a_hang(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """While the replica sleeps, the kernel is made to say that it is waiting for a core."""
    target = make_target(tmp_path / "toy", "def react(switch):\n    time.sleep(3600)")
    waits_s = itertools.count()
    monkeypatch.setattr(grace, "cpu_waits_s", lambda _pids: {"thread": next(waits_s)})
    summary = run(
        tmp_path, load_target(target), LINK_DOWN, SETTLE, *RESTART, options=WATCHED
    ).summary
    assert "starved" in summary.unjudged
    assert summary.outcome.reason in (Reason.SHORT_OF_CPU, Reason.OVERLOADED)
