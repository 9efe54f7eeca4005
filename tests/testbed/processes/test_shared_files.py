"""Replicas share {here}, which real machines would not."""

from pathlib import Path

import pytest

from tests.minimize.toy import make_target
from tests.testbed.toys import LINK_DOWN, run
from winnow.trace.targets.target_file import load_target


@pytest.mark.parametrize(("name", "is_shared"), [("'pid'", True), ("str(os.getpid())", False)])
def test_a_failure_names_a_file_that_two_replicas_have_written(
    tmp_path: Path, name: str, is_shared: bool
) -> None:
    code = f"open({name}, 'w'); open(os.devnull, 'w')\ndef react(switch): sys.exit(1)"
    target = load_target(make_target(tmp_path / "toy", code, top="replicas = 2"))
    summary = run(tmp_path, target, LINK_DOWN).summary
    assert summary.violation
    assert any("several machines have written" in it for it in summary.warnings) is is_shared
