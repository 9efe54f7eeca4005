"""Runs scenarios on the toy controller."""

import json
from pathlib import Path
from typing import TypeVar

from winnow.protocols.openflow import type_of
from winnow.testbed.options import Options
from winnow.testbed.recorder import record
from winnow.trace.events import Message, Record, Trace
from winnow.trace.file import read_trace
from winnow.trace.scenarios.scenario import load_scenario
from winnow.trace.targets.target import Check, Peers, StatePattern, Target, TargetFile
from winnow.trace.topologies.topology_file import load_topology

RING = load_topology("ring:4")
LINK_DOWN = {"do": "link-down", "a": 1, "b": 2}
SETTLE = {"do": "settle"}
TO_SWITCH_1 = {"switch": 1, "direction": "to-switch", "type": "FLOW_MOD"}

Kind = TypeVar("Kind", bound=Record)


def toy(replicas: int = 1, grace_s: float = 2.0, startup_s: float = 30.0, **env: str) -> Target:
    arguments = ("{replica}", "{openflow_port}", "{peer_port}", "{peers}")
    return Target(
        name="toy",
        command=("{python}", "{here}/toy.py", *arguments),
        replicas=replicas,
        env=env,
        peers=Peers("lines"),
        states=(
            StatePattern("rerouted", r"rerouted (?P<count>\d+)"),
            StatePattern("heard", r"heard news (?P<count>\d+)"),
        ),
        check=Check(("crash", "one-master"), grace_s, startup_s),
        files=(TargetFile("toy.py", Path(__file__).with_name("toy.py").read_bytes()),),
    )


def run(folder: Path, target: Target, *lines: object, options: Options | None = None) -> Trace:
    scenario, out = folder / "scenario.jsonl", folder / "run.trace"
    scenario.write_text("\n".join(map(json.dumps, lines)))
    checked = load_scenario(scenario, RING, target.replicas, target=target)
    record(target, RING, checked, out, options or Options())
    return read_trace(out)


def all_of(trace: Trace, kind: type[Kind]) -> list[Kind]:
    return [each for each in trace.records if isinstance(each, kind)]


def flow_mods(trace: Trace, switch: int) -> list[Message]:
    messages = all_of(trace, Message)
    return [each for each in messages if each.dest == switch and type_of(each.data) == "FLOW_MOD"]
