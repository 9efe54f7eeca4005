import shutil
from pathlib import Path

from tests.cli.test_commands import as_json, winnow
from tests.docs.guides import ROOT


def test_check_says_that_a_target_needs_a_file_which_a_worker_would_hide(tmp_path: Path) -> None:
    target, elsewhere = tmp_path / "target", tmp_path / "elsewhere"
    for folder in (target, elsewhere):
        folder.mkdir()
    program = shutil.copy(ROOT / "chaos/tripwire.py", elsewhere)
    (target / "target.toml").write_text(
        f'command = ["{{python}}", "{program}", "{{openflow_port}}"]\n'
        'env = { WIRES = "0:0", CHANCE = "0" }\ncheck = { invariants = ["crash"] }'
    )
    said = " ".join(winnow("check", target).stdout.split())
    assert "FAIL on a worker" in said and "No such file" in said and "NOT for a farm" in said
    assert as_json("check", target, "--readable", elsewhere)["on_a_worker"]["ok"] is True
