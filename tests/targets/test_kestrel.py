"""With no bug switched on, the sample controller survives every kind of fault."""

import ast
import sys

import pytest

from bench.corpus import kestrel, trigger
from bench.corpus.kestrel import FOLDER
from bench.corpus.trials import Trial, run_trial
from winnow.fuzz.campaign import fuzz
from winnow.testbed.errors import StartError
from winnow.testbed.recorder import record
from winnow.trace.scenarios.lines import SETTLE, Direction, Line, Selector
from winnow.trace.topologies.topology_file import load_topology

TOPOLOGY = load_topology("leaf-spine:8")
HOST = TOPOLOGY.hosts[0]
SPARE = TOPOLOGY.spare_ports[-1]
MOVE = Line("host-move", host=HOST.name, switch=SPARE.switch, port=SPARE.port)
REBOOT = [Line("switch-down", switch=HOST.switch), Line("switch-up", switch=HOST.switch)]
CLEAN = Trial(None, set())


def drop(direction: Direction, kind: str, switch: int | None = None) -> Line:
    return Line("drop", selector=Selector(switch, direction, kind, replica="master"))


def uplink_failures() -> list[Line]:
    """One of the two uplinks carries routes for sure, so each fails in turn."""
    lines = []
    for spine in (1, 2):
        lines += [drop("to-controller", "PORT_STATUS", end) for end in (spine, HOST.switch)]
        lines += [Line("link-down", a=spine, b=HOST.switch), SETTLE]
        lines += [Line("link-up", a=spine, b=HOST.switch), SETTLE]
    return lines


HARDSHIPS = {
    "both reports of a failure lost": uplink_failures(),
    "an announcement lost": [drop("to-controller", "PACKET_IN", SPARE.switch), MOVE],
    "a move to a dead switch": [
        Line("switch-down", switch=SPARE.switch),
        MOVE,
        SETTLE,
        Line("switch-up", switch=SPARE.switch),
    ],
    "an unheard move of a retired host": [
        REBOOT[0],
        Line("settle", wait_s=2.3),
        drop("to-controller", "PACKET_IN", SPARE.switch),
        MOVE,
    ],
    "flow-mods and a barrier lost": [
        *[drop("to-switch", "FLOW_MOD", SPARE.switch)] * 12,
        drop("to-controller", "BARRIER_REPLY", SPARE.switch),
        MOVE,
    ],
    "every step of a handshake lost": [
        drop("to-switch", "HELLO"),
        drop("to-controller", "FEATURES_REPLY"),
        drop("to-switch", "ROLE_REQUEST"),
        drop("to-controller", "ROLE_REPLY"),
        *REBOOT,
    ],
    "seven role requests lost": [*[drop("to-switch", "ROLE_REQUEST")] * 7, *REBOOT],
    "an update lost to both backups": [
        *[Line("drop", selector=Selector(sender="master", contains='"update"'))] * 2,
        MOVE,
    ],
    "a reboot under a master that is cut off": [
        Line("partition", replica="master", alias="old"),
        *REBOOT,
        MOVE,
        SETTLE,
        Line("heal", replica="old"),
    ],
    "a paused master that wakes up deposed": [
        Line("controller-pause", replica="master", alias="old"),
        MOVE,
        SETTLE,
        *REBOOT,
        Line("controller-resume", replica="old"),
    ],
    "all replicas crashed": [
        MOVE,
        SETTLE,
        *(Line("controller-crash", replica=replica) for replica in range(3)),
        *(Line("controller-start", replica=replica) for replica in range(3)),
    ],
}


@pytest.mark.parametrize("hardship", HARDSHIPS)
def test_kestrel_mends_the_network_after_each_hardship(hardship: str) -> None:
    assert run_trial([], TOPOLOGY, HARDSHIPS[hardship]) == CLEAN


@pytest.mark.parametrize(("spec", "seed"), [("fat-tree:20", 1), ("ring:8", 2)])
def test_the_fuzzer_finds_nothing(spec: str, seed: int) -> None:
    assert fuzz(kestrel(), load_topology(spec), seed, 4_000, None).violation is None


def test_kestrels_state_outlasts_a_crash_of_every_replica() -> None:
    """A second move is numbered 2 only if the first was remembered; then the tenth is ignored."""
    topology = load_topology("leaf-spine:16")
    *moves, last_move, settle = trigger("tenth-move", topology)
    blackout = HARDSHIPS["all replicas crashed"][2:]
    trial = run_trial(["tenth-move"], topology, [*moves, *blackout, SETTLE, last_move, settle])
    assert trial == Trial("blackhole", {"tenth-move"})


def test_an_unknown_bug_is_refused_with_the_choices() -> None:
    with pytest.raises(StartError, match=r"no bug typo .*takeover-gap"):
        record(kestrel(["typo"]), TOPOLOGY, [], None)


def test_kestrel_imports_only_the_standard_library() -> None:
    modules = set()
    for path in FOLDER.rglob("*.py"):
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.Import):
                modules |= {alias.name for alias in node.names}
            elif isinstance(node, ast.ImportFrom):
                modules.add(node.module or "")
    assert {name.partition(".")[0] for name in modules} - sys.stdlib_module_names == {"kestrel"}
