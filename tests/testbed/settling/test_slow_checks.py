"""A slow check of the invariants is no freeze, and changes nothing that a run finds."""

import subprocess
import sys
from itertools import pairwise
from pathlib import Path

from msgspec.structs import replace

from bench.corpus.kestrel import FOLDER
from tests.minimize.toy import cuts, failure, make_target, winnow
from tests.testbed.toys import LINK_DOWN, all_of, run
from winnow.testbed.recorder import record
from winnow.trace.events import Message
from winnow.trace.scenarios.scenario import load_scenario
from winnow.trace.targets.target import TargetFile
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology

PUNTS_EVERYTHING = """
    def flow_mod(command, priority):
        head = struct.pack("!QQBBHHHIIIH2x", 0, 0, 0, command, 0, 0, priority, *[2**32 - 1] * 3, 0)
        to_controller = struct.pack("!HH4xHHIH6x", 4, 24, 0, 16, 0xFFFFFFFD, 0xFFFF)
        return message(14, head + struct.pack("!HH4x", 1, 4) + to_controller)

    def on_connect(connection):
        connection.sendall(flow_mod(0, 0))
"""
CRASHES = """
    def react(switch):
        assert switch != 7
"""
REWRITES_ON_A_TIMER = """
    import itertools, threading

    def rewrite(connection):
        for command in itertools.cycle((0, 4)):
            connection.sendall(flow_mod(command, 5))
            time.sleep(0.05)

    def react(switch):
        if switch == 1:
            threading.Thread(target=rewrite, args=(next(iter(names)),)).start()
"""
SLOW_INVARIANT = """
import time

def holds(network):
    until = time.process_time() + 0.3
    while time.process_time() < until:
        pass
"""


def test_a_crash_on_300_hosts_is_reproduced(tmp_path: Path) -> None:
    target = make_target(tmp_path / "toy", PUNTS_EVERYTHING + CRASHES, '"crash", "blackhole"')
    _, replayed, _ = winnow(
        "replay", failure(tmp_path, target, 4, "ring:8,hosts=300"), "--times", 3
    )
    assert replayed["reproduced"], (
        "a crash that comes every time was never counted: "
        f"{[each['reason'] for each in replayed['attempts']]}"
    )


def test_a_crash_is_reproduced_beside_a_slow_invariant(tmp_path: Path) -> None:
    target = make_target(tmp_path / "toy", PUNTS_EVERYTHING + CRASHES, '"crash", "rules.py:holds"')
    (target / "rules.py").write_text(SLOW_INVARIANT)
    _, replayed, _ = winnow("replay", failure(tmp_path, target), "--times", 3)
    assert replayed["reproduced"], (
        "a crash that comes every time was never counted: "
        f"{[each['reason'] for each in replayed['attempts']]}"
    )


def test_a_settle_ends_though_each_check_is_slow(tmp_path: Path) -> None:
    code = PUNTS_EVERYTHING + REWRITES_ON_A_TIMER
    target = make_target(tmp_path / "toy", code, '"crash", "rules.py:holds"')
    (target / "rules.py").write_text(SLOW_INVARIANT)
    command: list[str | Path] = [
        "-m",
        "winnow",
        "record",
        target,
        "-t",
        "ring:8",
        "-s",
        cuts(tmp_path, 1),
    ]
    assert subprocess.run([sys.executable, *command], timeout=45, check=False).returncode in (0, 4)


def test_kestrels_planted_bug_is_found_on_200_hosts() -> None:
    """A check used to stop the heartbeats for long enough to cause an election, which hid the bug.

    Each host has a tenant of its own. Every pair is still checked, but Kestrel has little to do,
    and so does not cause an election itself when the machine is busy.
    """
    topology = load_topology("leaf-spine:16,hosts=200")
    hosts = tuple(replace(host, tenant=host.name) for host in topology.hosts)
    topology = replace(topology, hosts=hosts)
    lines = load_scenario(FOLDER / "triggers" / "assumed-master.jsonl", topology, 3)
    summary = record(load_target(FOLDER / "buggy.toml"), topology, lines, None)
    assert summary.violation and summary.violation.invariant == "one-master"


def test_heartbeats_pass_while_an_invariant_of_the_users_takes_its_time(tmp_path: Path) -> None:
    sound = load_target(FOLDER / "target.toml")
    rules = TargetFile("rules.py", b"import time\ndef holds(network):\n    time.sleep(2)\n")
    check = replace(sound.check, invariants=("rules.py:holds",))
    trace = run(tmp_path, replace(sound, files=(*sound.files, rules), check=check), LINK_DOWN)
    times_us = [each.time_us for each in all_of(trace, Message) if each.route]
    assert times_us[-1] - times_us[0] > 3_000_000
    assert max(later - earlier for earlier, later in pairwise(times_us)) < 1_900_000
