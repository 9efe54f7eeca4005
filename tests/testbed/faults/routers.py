"""Runs scenarios on the toy in router.py."""

import json
from pathlib import Path

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from winnow.testbed.options import Options
from winnow.testbed.recorder import record
from winnow.trace.events import StateChange, Trace
from winnow.trace.file import read_trace
from winnow.trace.scenarios.scenario import load_scenario
from winnow.trace.targets.target import Check, StatePattern, Target, TargetFile
from winnow.trace.topologies.topology_file import load_topology

SETTLE = {"do": "settle"}
SOURCE = Path(__file__).with_name("router.py")
AS_A_VERDICT = Options(watches_out_grace=True, stands_alone=True)


def router(habits: str = "", outage_s: float | UnsetType = UNSET, version: str = "new") -> Target:
    invariants = ("crash", "exception", "loop", "blackhole", *(["hitless"] if outage_s else []))
    return Target(
        name="router",
        command=("{python}", "{here}/router.py", "{openflow_port}", "{topology}", "{state_dir}"),
        env={"HABITS": habits},
        states=(
            StatePattern("started", r"started as (?P<version>\w+)"),
            StatePattern("told", "told to (?P<what>stop)"),
        ),
        check=Check(invariants, outage_s=outage_s),
        files=(
            TargetFile("router.py", SOURCE.read_bytes()),
            TargetFile("version", version.encode()),
        ),
        fuzz_weights={"drop": 0, "host-move": 0},
    )


def run(folder: Path, target: Target, *lines: object, topology: str = "ring:4") -> Trace:
    scenario, out, network = (
        folder / "scenario.jsonl",
        folder / "run.trace",
        load_topology(topology),
    )
    scenario.write_text("\n".join(map(json.dumps, lines)))
    checked = load_scenario(scenario, network, target.replicas, target=target)
    record(target, network, checked, out, AS_A_VERDICT)
    return read_trace(out)


def verdict_of(trace: Trace) -> str:
    """The invariant that was violated, or "clean", or else why there is no verdict."""
    summary = trace.summary
    return summary.violation.invariant if summary.violation else summary.unjudged or "clean"


def logged(trace: Trace) -> list[tuple[int, str]]:
    """Each start with its version and each order to stop, with the replica that logged it."""
    return [(it.replica, it.groups[0][1]) for it in trace.records if isinstance(it, StateChange)]


def target_file(folder: Path, habits: str = "", check: str = "") -> Path:
    folder.mkdir()
    (folder / "router.py").write_bytes(SOURCE.read_bytes())
    (folder / "version").write_text(folder.name)
    (folder / "target.toml").write_text(
        f'name = "router"\nfiles = ["version"]\ncommand = {json.dumps(router().command)}\n'
        f'[env]\nHABITS = "{habits}"\n[fuzz]\nweights = {{ drop = 0, host-move = 0 }}\n'
        f'[check]\ninvariants = ["crash", "loop", "blackhole"]\n{check}\n'
    )
    return folder


def patched(target: Target, old: str, new: str) -> Target:
    source, *others = target.files
    assert old.encode() in source.content
    source = replace(source, content=source.content.replace(old.encode(), new.encode()))
    return replace(target, files=(source, *others))
