"""What of the machine's files a sandbox is given."""

from pathlib import Path

import pytest

from winnow.farm.worker.mounts import python_paths


@pytest.mark.parametrize("relative", [".", "", "usr/..", "/"])
def test_a_relative_pythonpath_does_not_show_the_folder_that_the_worker_runs_in(
    relative: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir("/")
    monkeypatch.setenv("PYTHONPATH", f"{relative}:{tmp_path}")
    shown = [each.resolve() for each in python_paths.__wrapped__()]
    assert (Path("/") in shown, tmp_path in shown) == (False, True)
