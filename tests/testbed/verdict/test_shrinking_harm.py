"""Each kind of harm that the tables alone do not show goes from a recording to a checked fix."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.cli.test_commands import as_json
from tests.testbed.verdict.bridges import CHANGE, REBOOT, SEND, SETTLE, bridge, run
from winnow.replay.driver import Replayer
from winnow.trace.file import read_trace
from winnow.trace.targets.target import Target

NOISE = [{"do": action, "switch": 3, "port": 4} for action in ("port-down", "port-up")]
CASES: dict[str, tuple[Target, list[object]]] = {
    "blackhole": (
        bridge("blackhole", FORWARDS="by-copies", BUG="forgets-reboots"),
        [*REBOOT, SEND],
    ),
    "isolation": (bridge("isolation", BUG="floods-briefly"), [CHANGE, SEND | {"wait": 0.15}]),
    "exception": (bridge(BUG="thread-dies"), [CHANGE]),
    "never": (bridge(never=("ERROR",), BUG="complains"), [CHANGE]),
}


@pytest.mark.parametrize("invariant", CASES)
def test_a_violation_is_minimized_and_certified_and_goes_with_its_bug(
    tmp_path: Path, invariant: str
) -> None:
    target, causes = CASES[invariant]
    assert run(tmp_path, target, *NOISE, SETTLE, *NOISE, *causes).violation
    minimal = tmp_path / "minimal.trace"
    as_json("minimize", tmp_path / "run.trace", "-o", minimal, "--jobs=2", "--no-topology")
    assert as_json("verify", minimal)["inputs"] == len(causes)
    trace = read_trace(minimal)
    assert trace.summary.violation and trace.summary.violation.invariant == invariant
    assert (
        Replayer(trace, replace(target, env=target.env | {"BUG": ""})).attempt().violation is None
    )
