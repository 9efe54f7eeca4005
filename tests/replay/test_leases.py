"""A controller that rests on leases stays sound when the winner of its election is chosen."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.testbed.toys import all_of, run
from winnow.replay.driver import Replayer
from winnow.trace.events import StateChange
from winnow.trace.file import read_trace
from winnow.trace.targets.processes import ProcessSpec
from winnow.trace.targets.target import Check, Peers, StatePattern, Target, TargetFile

# Replica 0 leads, and gives up once it has had no answer for 17 s. Replica 1 takes over once it has
# heard no heartbeat for 20 s. A lock on a file shows whether both ever lead at once.
CONTROLLER = b"""
import asyncio, fcntl, sys, time

replica, port, peer_port = map(int, sys.argv[1:4])
heard_s = time.monotonic()

async def serve_switch(reader, writer):
    writer.write(bytes((4, 0, 0, 8, 0, 0, 0, 0)))
    await reader.read()

async def hear(reader, writer):
    global heard_s
    while await reader.readline():
        heard_s = time.monotonic()
        writer.write(b"yes\\n" * replica)

async def beat(writer):
    while True:
        writer.write(b"alive\\n")
        await asyncio.sleep(4)

async def await_silence(seconds):
    while (left_s := heard_s + seconds - time.monotonic()) > 0:
        await asyncio.sleep(left_s)

async def main():
    await asyncio.start_server(hear, "127.0.0.1", peer_port)
    await asyncio.start_server(serve_switch, "127.0.0.1", port)
    if replica == 0:
        reader, writer = await asyncio.open_connection(*sys.argv[4].split(",")[1].split(":"))
        tasks = asyncio.gather(hear(reader, writer), beat(writer))
    else:
        await await_silence(20)
    with open("lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        print("leading")
        await await_silence(10**6 if replica else 17)
    await asyncio.Event().wait()

asyncio.run(main())
"""
ARGUMENTS = ("{replica}", "{openflow_port}", "{peer_port}", "{peers}")
LEASES = Target(
    name="leases",
    command=("{python}", "{here}/leases.py", *ARGUMENTS),
    replicas=2,
    peers=Peers("lines"),
    states=(StatePattern("leader", "leading", is_role=True),),
    check=Check(("crash",), grace_s=60),
    files=(TargetFile("leases.py", CONTROLLER),),
)
WON_BY_1 = {
    "first": {"state": "leader", "replica": 1},
    "then": {"timers": "controller"},
    "since": 0,
}


@pytest.mark.parametrize(
    ("line", "wait_s", "leaders"),
    [
        ({"do": "partition", "replica": 0}, 13, [0, 1]),
        ({"do": "link-down", "a": 1, "b": 2}, 0, [0]),
    ],
    ids=["its leader is cut off", "nobody has failed"],
)
def test_a_chosen_winner_never_takes_over_while_the_lease_lasts(
    line: dict[str, object], wait_s: float, leaders: list[int], tmp_path: Path
) -> None:
    ordered = line | {"order": [WON_BY_1 | {"wait": wait_s}]}
    trace = run(tmp_path, LEASES, ordered, {"do": "settle", "wait": 40})
    assert trace.summary.violation is None
    assert [each.replica for each in all_of(trace, StateChange)] == leaders


def test_no_winner_takes_over_during_a_lease_that_goes_by_the_time_of_day(tmp_path: Path) -> None:
    code = CONTROLLER.replace(b"time.monotonic()", b"(time.monotonic if replica else time.time)()")
    target = replace(LEASES, files=(TargetFile("leases.py", code),))
    partition = {"do": "partition", "replica": 0, "order": [WON_BY_1 | {"wait": 13}]}
    trace = run(tmp_path, target, partition, {"do": "settle", "wait": 40})
    assert trace.summary.violation is None
    assert [each.replica for each in all_of(trace, StateChange)] == [0, 1]


@pytest.mark.parametrize("is_role", [True, False], ids=["a declared leader", "an unknown one"])
def test_slowing_all_timers_stretches_no_lease(is_role: bool, tmp_path: Path) -> None:
    """The follower goes by the time of day, and is busy for as long as its lease lasts."""
    code = CONTROLLER.replace(b"time.monotonic()", b"(time.time if replica else time.monotonic)()")
    code = code.replace(b"else 17", b"else 1.5").replace(b"sleep(4)", b"sleep(0.1)")
    spin = b"await await_silence(0.5)\n"
    spin += b"        while time.time() < heard_s + 3.5: await asyncio.sleep(0)"
    files = (TargetFile("leases.py", code.replace(b"await await_silence(20)", spin)),)
    target = replace(LEASES, files=files, states=(replace(LEASES.states[0], is_role=is_role),))
    partition = {"do": "partition", "replica": 0, "order": [WON_BY_1 | {"then": {"timers": "*"}}]}
    assert run(tmp_path, target, partition, {"do": "settle", "wait": 5}).summary.violation is None


def test_no_lease_is_broken_by_time_lost_while_a_partition_had_healed(tmp_path: Path) -> None:
    partition = {"do": "partition", "replica": 0}
    flap = [
        partition | {"order": [WON_BY_1 | {"wait": 25}]},
        {"do": "heal", "replica": 0, "wait": 2},
    ]
    trace = run(tmp_path, LEASES, *flap, partition | {"wait": 20}, {"do": "settle", "wait": 40})
    assert trace.summary.violation is None
    assert [each.replica for each in all_of(trace, StateChange)] == [0, 1]


def test_no_lease_is_broken_in_the_replay_of_a_leader_cut_off_in_two_steps(tmp_path: Path) -> None:
    """Replica 2 only looks on. The replay orders the election from the first partition on."""
    code = CONTROLLER.replace(b"await_silence(20)", b"await_silence(20 if replica == 1 else 10**6)")
    target = replace(LEASES, replicas=3, files=(TargetFile("leases.py", code),))
    partition = {"do": "partition", "replica": 0}
    steps = [partition | {"peer": 2}, partition | {"wait": 40}]
    recorded = run(tmp_path, target, *steps, {"do": "settle", "wait": 40})
    Replayer(recorded).attempt(log=tmp_path / "log")
    for trace in (recorded, read_trace(tmp_path / "log")):
        assert trace.summary.violation is None
        assert [each.replica for each in all_of(trace, StateChange)] == [0, 1]


def with_an_onlooker() -> Target:
    """Replica 2 keeps the lease alive too, and never takes over. Heartbeats come every second."""
    code = CONTROLLER.replace(b"await_silence(20)", b"await_silence(20 if replica == 1 else 10**6)")
    code = code.replace(
        b"    else:\n",
        b'        other = await asyncio.open_connection(*sys.argv[4].split(",")[2].split(":"))\n'
        b"        more_tasks = asyncio.gather(hear(*other), beat(other[1]))\n"
        b"    else:\n",
    ).replace(b"sleep(4)", b"sleep(1)")
    return replace(LEASES, replicas=3, files=(TargetFile("leases.py", code),))


@pytest.mark.parametrize(
    ("fault", "recovery"),
    [("controller-pause", "controller-resume"), ("controller-crash", "controller-start")],
    ids=["paused", "down"],
)
def test_no_lease_is_broken_by_time_lost_during_a_pause(
    tmp_path: Path, fault: str, recovery: str
) -> None:
    """Replica 1 reads the last heartbeats when it is resumed, or starts its timer anew."""
    steps = [
        {"do": fault, "replica": 1, "order": [WON_BY_1 | {"wait": 18}]},
        {"do": "partition", "replica": 0, "wait": 18},
        {"do": recovery, "replica": 1},
    ]
    trace = run(tmp_path, with_an_onlooker(), *steps, {"do": "settle", "wait": 40})
    assert trace.summary.violation is None
    assert [each.replica for each in all_of(trace, StateChange)] == [0, 1]


def test_no_lease_is_broken_by_time_lost_while_heartbeats_still_passed(
    tmp_path: Path,
) -> None:
    """Another process of the leader's machine is down, which the lease does not depend on."""
    bystander = ProcessSpec("bystander", ("sleep", "3600"))
    target = replace(with_an_onlooker(), processes=(bystander,))
    crash = {"do": "controller-crash", "replica": 0, "process": "bystander"}
    steps = [
        crash | {"order": [WON_BY_1 | {"wait": 18}]},
        {"do": "partition", "replica": 0, "wait": 18},
    ]
    trace = run(tmp_path, target, *steps, {"do": "settle", "wait": 40})
    assert trace.summary.violation is None
    assert [each.replica for each in all_of(trace, StateChange)] == [0, 1]
