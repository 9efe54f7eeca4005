"""A slow check of the invariants is no freeze, and changes nothing that a run finds."""

import subprocess
import sys
from pathlib import Path

from tests.minimize.toy import cuts, failure, make_target, winnow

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
    """Each check stops the heartbeats for long enough to cause an election, which hides the bug."""
    kestrel = Path(__file__).parents[3] / "targets" / "kestrel"
    scenario = kestrel / "triggers" / "assumed-master.jsonl"
    status, run, _ = winnow(
        "record", kestrel / "buggy.toml", "-t", "leaf-spine:16,hosts=200", "-s", scenario
    )
    violation = run.get("violation") or {}
    assert violation.get("invariant") == "one-master" and not violation.get("doubt"), (
        f"100 hosts show the bug every time. With 200 the status is {status}, the violation is "
        f"{violation.get('text')!r}, and the doubt is {violation.get('doubt')!r}"
    )
