"""Pairs of controllers, one right and one wrong, that look the same from outside (docs/limits.md).

Each test shows that neither gets a verdict, that the run says why, and what tells them apart.
"""

from collections import Counter
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.testbed.toys import LINK_DOWN, SETTLE, all_of, run
from winnow.testbed.options import Options
from winnow.trace.events import Message, Trace
from winnow.trace.targets.processes import ProcessSpec, Readiness
from winnow.trace.targets.target import Check, Target, TargetFile

WATCHED = Options(watches_out_grace=True)
CRASH, START = ({"do": f"controller-{do}", "replica": 0} for do in ("crash", "start"))

# It has one thread. Replica 0 claims the switches. The three calls of `act` are where they differ.
PROGRAM = b"""
import os, select, socket, struct, sys, time
me, listener = int(sys.argv[1]), socket.create_server(("127.0.0.1", int(sys.argv[2])))
is_restarted, connections = os.path.exists(f"beat-{me}"), []
beats = open(f"beat-{me}", "ab", buffering=0)
def act(when):
    exec(os.environ.get(when, ""))
def await_peer(peer):
    size = os.path.getsize(f"beat-{peer}")
    while os.path.getsize(f"beat-{peer}") == size:
        time.sleep(0.05)
act("ON_LISTENING")
while True:
    beats.write(b".")
    for each in select.select([listener, *connections], [], [], 0.05)[0]:
        if each is listener:
            connections.append(listener.accept()[0])
            connections[-1].sendall(struct.pack("!BBHI", 4, 0, 8, 1))
            if len(connections) == 1:
                act("ON_GREETING")
            if me == 0:
                connections[-1].sendall(struct.pack("!BBHII4xQ", 4, 24, 24, 1, 2, 1))
        elif not (data := each.recv(4096)):
            connections.remove(each)
        elif data[1] == 12 and me == 0:
            act("ON_PORT_STATUS")
"""


def controller(invariant: str, replicas: int, **env: str) -> Target:
    command = ("{python}", "{here}/program.py", "{replica}", "{openflow_port}")
    files = (TargetFile("program.py", PROGRAM),)
    return Target("toy", command, replicas, env=env, check=Check((invariant,), 1.0), files=files)


def seen_from_outside(trace: Trace) -> object:
    messages = Counter((each.source, each.dest, each.data) for each in all_of(trace, Message))
    return messages, trace.summary.violation, trace.summary.unjudged, trace.summary.warnings


def test_a_short_deadlock_looks_like_a_wait_for_a_paused_peer(tmp_path: Path) -> None:
    right, wrong = (
        replace(controller("crash", 3, ON_PORT_STATUS=code), check=Check(("crash",), 10.0))
        for code in ("await_peer(2)", "await_peer(0)")
    )
    pause, resume = ({"do": f"controller-{do}", "replica": 2} for do in ("pause", "resume"))
    harm = pause, LINK_DOWN, SETTLE, LINK_DOWN | {"do": "link-up"}, SETTLE
    one, other = (run(tmp_path, it, *harm, CRASH, START, options=WATCHED) for it in (right, wrong))
    assert seen_from_outside(one) == seen_from_outside(other)
    assert "replica 0 had read nothing" in one.summary.unjudged

    quiet_harm = pause, LINK_DOWN, SETTLE, CRASH, START  # which leaves nothing unread by itself
    assert "replica 0" in run(tmp_path, wrong, *quiet_harm, options=WATCHED).summary.unjudged
    unblocked = replace(right, env={})
    assert not run(tmp_path, unblocked, *quiet_harm, options=WATCHED).summary.unjudged

    lines = *harm, resume, SETTLE, CRASH, START
    one, other = (run(tmp_path, it, *lines, options=WATCHED) for it in (right, wrong))
    assert not (one.summary.unjudged or one.summary.warnings)
    assert "replica 0 had stopped reading" in other.summary.unjudged


@pytest.mark.parametrize(
    ("when", "replicas", "others"),
    [
        ("ON_GREETING", 1, []),
        ("ON_LISTENING", 3, [CRASH | {"replica": 2}]),
        ("ON_LISTENING", 3, [CRASH | {"replica": 2}, START | {"replica": 2}]),
    ],
    ids=["it has greeted", "among standbys, one down", "among standbys, one restarted"],
)
def test_a_replica_that_is_still_loading_looks_like_one_that_is_late_to_claim_its_switches(
    tmp_path: Path, when: str, replicas: int, others: list[object]
) -> None:
    wait, stand_by = "time.sleep(5 * is_restarted)", "time.sleep(3600 * me)"
    right, wrong = (
        controller("one-master", replicas, **{when: f"{code}; {stand_by}"})
        for code in (f"{wait}; print('loaded')", f"print('loaded'); {wait}")
    )
    lines = CRASH, *others, START
    one, other = (run(tmp_path, it, *lines, options=WATCHED) for it in (right, wrong))
    assert seen_from_outside(one) == seen_from_outside(other)
    assert not one.summary.violation
    assert "replica 0 had just been started again" in one.summary.unjudged

    never = controller(
        "one-master", replicas, **{when: f"{stand_by}; globals()['me'] += is_restarted"}
    )
    assert run(tmp_path, never, *lines, options=WATCHED).summary.violation

    def saying_when_ready(target: Target) -> Target:
        process = ProcessSpec("controller", target.command, ready=Readiness(log="loaded"))
        return replace(target, command=(), processes=(process,))

    right, wrong = map(saying_when_ready, (right, wrong))
    one, other = (run(tmp_path, it, *lines, options=WATCHED) for it in (right, wrong))
    assert not (one.summary.violation or one.summary.unjudged)
    assert other.summary.violation and not other.summary.warnings


def test_a_log_that_is_written_again_at_one_stroke_looks_like_one_that_is_continued(
    tmp_path: Path,
) -> None:
    def logging(again: str) -> Target:
        opening = "global log; log = os.open('log', os.O_WRONLY | os.O_CREAT)"
        code = f"{opening}; {again} if is_restarted else os.write(log, b'up\\n')"
        return replace(controller("crash", 1, ON_LISTENING=code), logs=("log",))

    rewrites = logging("os.write(log, b'up\\nagain\\n')")
    continues = logging("os.lseek(log, 0, 2) and os.write(log, b'again\\n')")
    one, other = (run(tmp_path, it, CRASH, START, options=WATCHED) for it in (rewrites, continues))
    assert seen_from_outside(one) == seen_from_outside(other)
    assert any("were skipped or written again" in it for it in one.summary.warnings)
