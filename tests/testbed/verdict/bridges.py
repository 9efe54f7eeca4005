"""Runs scenarios on bridge.py."""

import json
from pathlib import Path

from winnow.testbed.options import Options
from winnow.testbed.recorder import record
from winnow.trace.events import Summary
from winnow.trace.scenarios.scenario import load_scenario
from winnow.trace.targets.target import Check, Target, TargetFile
from winnow.trace.topologies.topology import EdgePort, Host, Link, Topology

# Switch 1 is the root. Each leaf has a red host on port 2, a blue one on 3, and nothing on 4.
TREE = Topology(
    switches=(1, 2, 3),
    links=(Link(1, 1, 2, 1), Link(1, 2, 3, 1)),
    hosts=(
        Host("red1", "02:00:00:00:00:01", "10.0.0.1", 2, 2, "red"),
        Host("blue1", "02:00:00:00:00:02", "10.0.0.2", 2, 3, "blue"),
        Host("red2", "02:00:00:00:00:03", "10.0.0.3", 3, 2, "red"),
        Host("blue2", "02:00:00:00:00:04", "10.0.0.4", 3, 3, "blue"),
    ),
    spare_ports=(EdgePort(1, 4), EdgePort(2, 4), EdgePort(3, 4)),
)
SEND: dict[str, object] = {"do": "host-send", "host": "red1", "to": "red2"}
SETTLE = {"do": "settle"}
REBOOT = ({"do": "switch-down", "switch": 1}, {"do": "switch-up", "switch": 1})
CHANGE = {"do": "port-down", "switch": 1, "port": 4}  # it harms no host


def bridge(*invariants: str, never: tuple[str, ...] = (), **env: str) -> Target:
    return Target(
        name="bridge",
        command=("{python}", "{here}/bridge.py", "{openflow_port}", "{topology}"),
        env=env,
        check=Check(("crash", "exception", *invariants), grace_s=1.0, never=never),
        files=(TargetFile("bridge.py", Path(__file__).with_name("bridge.py").read_bytes()),),
    )


def run(folder: Path, target: Target, *lines: object, topology: Topology = TREE) -> Summary:
    scenario = folder / "scenario.jsonl"
    scenario.write_text("\n".join(map(json.dumps, lines)))
    checked = load_scenario(scenario, topology, target.replicas, target=target)
    return record(target, topology, checked, folder / "run.trace", Options(watches_out_grace=True))


def fault_of(summary: Summary) -> tuple[str, str, str] | None:
    """The invariant, kind and place of the violation, or None if the run was judged clean."""
    if summary.violation is None:
        assert not summary.unjudged
        return None
    witness = summary.violation.witnesses[0]
    return summary.violation.invariant, witness.kind, witness.place
