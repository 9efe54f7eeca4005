"""Controllers that others wrote. The first run on a machine installs them, from PyPI."""

import shutil
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from msgspec.structs import replace

from bench.farm.rig import local_farm, wait_until
from tests.cli.test_commands import as_json, winnow
from winnow.builds.store import INSTALLS_VARIABLE
from winnow.fuzz.fuzzer import Fuzzer
from winnow.minimize.certificate import verify
from winnow.testbed.recorder import record
from winnow.testbed.testbed import Testbed
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology

ROOT = Path(__file__).parents[2]
TARGETS, CASES = ROOT / "targets", ROOT / "docs" / "case-studies"
NOISE_INPUTS = 300
A_DOZEN = 12
PATIENCE_S = 1500

pytestmark = [
    pytest.mark.skipif(
        not shutil.which("ovs-testcontroller"), reason="openvswitch-testcontroller is not installed"
    ),
    pytest.mark.timeout(PATIENCE_S + 300),
]


def record_the_idle_timeout_crash(out: Path) -> None:
    """After the fuzzer's noise, a new host talks, and nobody answers it."""
    target = load_target(TARGETS / "faucet" / "idle-timeout.toml")
    topology = load_topology("tree:3,hosts=8")
    *others, talker = topology.hosts
    # Hosts could bring the crash about by themselves, so in the noise they are silent.
    weights = target.fuzz_weights | {"host-send": 0, "host-move": 0, "controller-crash": 0}
    weights |= {"switch-down": 0, "controller-pause": 0}
    fuzzer = Fuzzer(1, topology, replace(target, fuzz_weights=weights))

    def lines(testbed: Testbed) -> Iterator[Line]:
        inputs = 0
        while inputs < NOISE_INPUTS:
            fuzzer.learn(testbed.recording.take_news())
            burst = fuzzer.next_burst()
            inputs += len(burst) - 1
            yield from burst
        # The noise may have left the talker unplugged.
        yield Line("port-up", switch=talker.switch, port=talker.port)
        yield from [Line("host-send", host=talker.name, to=others[0].name, wait_s=4.0)] * 20

    summary = record(target, topology, lines, out)
    assert summary.violation and "TypeError" in summary.violation.witnesses[0].text
    assert summary.inputs > NOISE_INPUTS


def test_faucets_crash_on_an_idle_timeout_is_minimized_on_one_machine(tmp_path: Path) -> None:
    trace, out = tmp_path / "crash.trace", tmp_path / "minimal.trace"
    record_the_idle_timeout_crash(trace)
    search = ("minimize", trace, "-o", out, "--jobs=3", "--no-topology")
    # How many replays it takes is a matter of luck, and the search carries on where it stopped.
    for budget in (60, 120, 240, 480):
        winnow(*search, "--max-replays", str(budget), "--work", tmp_path / "work")
        if out.exists() and as_json("verify", out)["inputs"] <= A_DOZEN:
            break
    result = as_json("verify", out)
    assert result["inputs"] <= A_DOZEN
    assert result["certificate"]["clock"] == "real"


def test_faucets_crash_is_minimized_on_workers_that_have_never_seen_faucet(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    record_the_idle_timeout_crash(tmp_path / "crash.trace")
    monkeypatch.setenv(INSTALLS_VARIABLE, str(tmp_path / "installs"))
    with local_farm(workers=3) as rig:
        job = rig.client.submit((tmp_path / "crash.trace").read_bytes()).job
        assert job is not None

        began_s, versions = time.monotonic(), set()

        def is_small_or_over() -> bool:
            status = rig.client.status(job)
            if status.version not in versions:  # pytest shows these lines if the test fails
                versions.add(status.version)
                progress = f"{status.replays} replays, {status.inputs} inputs, {status.reason!r}"
                print(f"{time.monotonic() - began_s:.0f} s: {status.state}, {progress}")
            return not status.is_open or (status.inputs or NOISE_INPUTS) <= A_DOZEN

        wait_until(is_small_or_over, PATIENCE_S)
        certificate = verify(rig.client.fetch(job))
    assert certificate.inputs <= A_DOZEN
    assert "TypeError" in certificate.original.violation.witnesses[0].text


@pytest.mark.parametrize(
    ("scenario", "target", "topology", "invariant"),
    [
        ("stale-flow", "ovs-testcontroller", "tree:7", "blackhole"),
        ("stale-flow", "os-ken-switch", "tree:7", "blackhole"),
        ("dead-root", "faucet/1.9.51.toml", "leaf-spine:6", "blackhole"),
        ("dead-root", "faucet/1.9.52.toml", "leaf-spine:6", None),
    ],
)
def test_a_case_study_ends_as_it_is_told(
    scenario: str, target: str, topology: str, invariant: str | None
) -> None:
    words = ("record", TARGETS / target, "-t", topology, "-s", CASES / f"{scenario}.jsonl")
    violation = as_json(*words, status=1 if invariant else 0)["violation"]
    assert (violation and violation["invariant"]) == invariant


def test_three_equal_faucets_keep_their_tenants_apart() -> None:
    result = as_json("check", TARGETS / "faucet" / "three-replicas.toml", "-t", "leaf-spine:6")
    assert result["ok"] and not result["warnings"]
