"""A strong fault that is read from a real controller's failure, and played on it."""

import shutil
from pathlib import Path

import pytest

from tests.cli.test_commands import as_json
from tests.targets.test_osprey import OSPREY, write_scenario
from winnow.minimize.outline import outline_of
from winnow.replay.driver import Replayer
from winnow.trace.file import read_trace
from winnow.trace.targets.target_file import load_target


@pytest.mark.skipif(not shutil.which("etcd"), reason="etcd-server is not installed")
def test_a_held_question_brings_a_crash_back_and_spares_the_correct_build(tmp_path: Path) -> None:
    scenario, path = write_scenario(["early-repair"], tmp_path / "one.jsonl"), tmp_path / "a.trace"
    words = ("-t", "leaf-spine:8", "-s", scenario, "--env", "OSPREY_BUGS=early-repair")
    as_json("record", OSPREY, *words, "-o", path, status=1)
    trace = read_trace(path)
    rewrite = outline_of(trace).rewrites[0]
    assert rewrite.name == "unanswered-question"
    attempt = Replayer(trace).attempt(rewrite.alone)
    seen = attempt.violation or attempt.doubted_violation
    assert seen and "TypeError" in seen.witnesses[0].place
    assert len(rewrite.inputs) + attempt.orderings <= 12
    assert Replayer(trace, load_target(OSPREY)).attempt(rewrite.alone).violation is None
