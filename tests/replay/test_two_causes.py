"""A violation with two causes, on the sample controller."""

from pathlib import Path

from bench.corpus import kestrel
from winnow.replay.attempt import Subsequence
from winnow.replay.driver import Replayer
from winnow.testbed.recorder import record
from winnow.trace.file import read_trace
from winnow.trace.sameness import causes_of
from winnow.trace.scenarios.lines import SETTLE, Line
from winnow.trace.topologies.topology_file import load_topology


def test_a_replay_that_shows_only_the_second_cause_has_missed(tmp_path: Path) -> None:
    """Two hosts each make their tenth move, in one burst."""
    topology = load_topology("leaf-spine:12")
    hosts, spares = topology.hosts[:2], topology.spare_ports
    lines = []
    for move in range(10):
        for position, host in enumerate(hosts):
            port = spares[3 * position + move % 3]
            lines.append(Line("host-move", host=host.name, switch=port.switch, port=port.port))
        lines.append(SETTLE)
    violation = record(kestrel(["tenth-move"]), topology, lines, tmp_path / "trace").violation
    assert violation is not None
    first, second = (each.witnesses[0].hosts[1] for each in causes_of(violation))

    replayer = Replayer(read_trace(tmp_path / "trace"))
    moves = [line.host for line in lines if line.host]
    for name, outcome in ((first, "reproduced"), (second, "missed")):
        its_own = Subsequence(tuple(number for number, each in enumerate(moves) if each == name))
        attempts = (replayer.attempt(its_own) for _ in range(5))
        attempt = next(each for each in attempts if each.outcome != "inconclusive")
        assert attempt.violation is not None
        assert (attempt.outcome, attempt.violation.witnesses[0].hosts[1]) == (outcome, name)
