import os
import shutil
import tempfile
from contextlib import ExitStack
from pathlib import Path

import pytest

from winnow.testbed.processes.workspace import Workspace
from winnow.trace.errors import BadInputError
from winnow.trace.own_folders import claim, is_own, new_own_folder
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology


def test_a_run_clears_away_only_the_folders_of_killed_runs(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "target.toml").write_text('command = ["true", "{openflow_port}"]\n')
    (temporary := tmp_path / "temporary").mkdir()
    monkeypatch.setattr(tempfile, "tempdir", str(temporary))
    with ExitStack() as killed:
        abandoned = new_own_folder(temporary, "winnow-run-", killed)
    (saved := temporary / "winnow-run-1.trace").write_text("a failure")
    (users := temporary / "winnow-run-2").mkdir()
    copy = shutil.copytree(abandoned, temporary / "winnow-run-copy")
    with ExitStack() as resources:
        live = new_own_folder(temporary, "winnow-run-", resources)
        for each in temporary.iterdir():
            os.utime(each, (0, 0))
        run = Workspace(load_target(tmp_path), load_topology("ring:3"), resources)
        assert {*temporary.iterdir()} == {saved, users, copy, live, run.folder}


def test_a_folder_with_a_users_file_is_not_claimed(tmp_path: Path) -> None:
    (tmp_path / "failure.trace").touch()
    with pytest.raises(BadInputError, match="move or remove it"):
        claim(tmp_path)
    assert not is_own(tmp_path)


def test_a_claimed_folder_can_be_claimed_again_with_its_files(tmp_path: Path) -> None:
    claim(scratch := tmp_path / "scratch")
    (scratch / "left-over").touch()
    claim(scratch)
    assert is_own(scratch)
