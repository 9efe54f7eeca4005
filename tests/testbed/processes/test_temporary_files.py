from pathlib import Path

from tests.testbed.toys import SETTLE, run, toy


def test_each_machine_has_its_own_temporary_folder_which_outlasts_a_restart(tmp_path: Path) -> None:
    def shell(replica: int, script: str) -> object:
        return {"do": "run", "replica": replica, "command": ["sh", "-ec", script]}

    note = '"$TMPDIR/note"'
    saves = [shell(it, f'test -d "$TMPDIR"; echo {it} > {note}') for it in (0, 1)]
    restart = [{"do": f"controller-{verb}", "replica": 0} for verb in ("crash", "start")]
    loads = [shell(it, f"grep -x {it} {note}") for it in (0, 1)]
    summary = run(tmp_path, toy(2), *saves, *restart, SETTLE, *loads).summary
    assert (summary.inputs, summary.failed_inputs) == (6, ())
