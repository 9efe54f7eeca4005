"""The timekeeper's list of the files that a run opens."""

from contextlib import closing
from pathlib import Path

import pytest

from tests.testbed.clock.bench import Bench


@pytest.mark.parametrize("real_time", [False, True])
def test_each_opened_or_executed_file_is_listed_by_its_absolute_path(
    tmp_path: Path, real_time: bool
) -> None:
    for name in ("read", "near", "both"):
        (tmp_path / name).touch()
    (tmp_path / "program").symlink_to("/bin/true")
    code = f"""import os
open({str(tmp_path / "read")!r})
os.open("near", os.O_RDONLY, dir_fd=os.open({str(tmp_path)!r}, os.O_RDONLY))
os.chdir({str(tmp_path)!r})
open("both", "a"), open("both"), open("new\\nline", "w")
os.execl("program", "true")"""
    with closing(Bench()) as bench:
        bench.clock.start(real_time=real_time, notes_opened_files=True)
        bench.python(code)
    listed = bench.clock.opened_files().items()
    assert {path.name: was_written for path, was_written in listed if path.parent == tmp_path} == {
        "read": False,
        "near": False,
        "both": True,
        "new\nline": True,
        "program": False,
    }


def test_no_file_is_listed_unless_that_was_asked_for(bench: Bench) -> None:
    bench.python("pass")
    assert bench.clock.opened_files() == {}
