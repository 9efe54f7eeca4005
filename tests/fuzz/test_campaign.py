from collections import Counter
from pathlib import Path

import pytest
from msgspec.structs import replace

from winnow.fuzz.campaign import fuzz
from winnow.fuzz.drawing import usable_weights
from winnow.fuzz.fuzzer import Fuzzer
from winnow.trace.events import Caught, Input
from winnow.trace.file import read_trace
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.generators import generate

TRUSTING = load_target(Path(__file__).with_name("trusting.toml"))
LEAST_RUNS, MOST_RUNS = 3, 5


@pytest.mark.parametrize(("seed", "spec"), [(1, "ring:6"), (2, "fat-tree:16")])
def test_a_sound_controller_that_never_probes_is_not_blamed(
    tmp_path: Path, seed: int, spec: str
) -> None:
    """A seed does not fix a run, since the fuzzer goes by what the controller does. So what the
    fuzzer must have tried is counted over several runs, and every one of them must be clean.
    """
    kinds, done, caught = {"host-move", "switch-down", "link-down", "hold"}, Counter[str](), 0
    for run in range(MOST_RUNS):
        summary = fuzz(TRUSTING, generate(spec), seed + 100 * run, 15_000, tmp_path / "run.trace")
        assert summary.violation is None
        assert summary.events >= 15_000
        records = read_trace(tmp_path / "run.trace").records
        done.update(record.line.do for record in records if isinstance(record, Input))
        caught += sum(isinstance(record, Caught) for record in records)
        if run + 1 >= LEAST_RUNS and kinds <= set(done):
            break
    assert kinds <= set(done)
    assert caught > done["hold"] / 3


def test_a_controller_that_trusts_tcp_is_caught_once_messages_are_dropped() -> None:
    target = replace(TRUSTING, fuzz_weights={})
    summary = fuzz(target, generate("ring:6"), seed=1, events=100_000, out=None)
    assert summary.violation and summary.violation.after_input == summary.inputs - 1


def test_the_faults_that_end_a_run_count_as_tried() -> None:
    only_kills = dict.fromkeys(usable_weights(TRUSTING, ring := generate("ring:4")), 0.0)
    target = replace(
        TRUSTING,
        fuzz_weights=only_kills | {"run": 1},
        fuzz_commands=(("sh", "-c", "kill -9 {pid}"),),
    )
    summary = fuzz(target, ring, 1, 10**5, None, fuzzer=(fuzzer := Fuzzer(1, ring, target)))
    assert summary.violation
    assert any(each.startswith("run ") for each in fuzzer.learned.situations)
    assert fuzzer.learned.inputs.get("run master")


def test_a_run_can_be_ended_between_bursts(tmp_path: Path) -> None:
    out = tmp_path / "run.trace"
    fuzz(TRUSTING, generate("ring:6"), 1, 10**6, out, on_burst=lambda events: events < 500)
    assert 500 <= read_trace(out).summary.events < 5000
