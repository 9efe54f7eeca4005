"""The options of the test suite itself."""

import subprocess
import sys
from pathlib import Path

import pytest

CONFTEST = Path(__file__).with_name("conftest.py")


@pytest.mark.parametrize(
    ("mark", "body", "status"),
    [
        ("xfail", "assert False", 0),
        ("xfail(strict=True)", "assert True", 1),
        ("xfail", "pytest.skip()", 1),
        ("xfail(run=False)", "assert False", 1),
        ("skip", "assert True", 1),
    ],
)
def test_no_skips_refuses_a_test_that_did_not_run_and_accepts_one_that_failed_as_expected(
    tmp_path: Path, mark: str, body: str, status: int
) -> None:
    (tmp_path / "conftest.py").write_text(CONFTEST.read_text())
    test = f"import pytest\n\n@pytest.mark.{mark}\ndef test_it():\n    {body}\n"
    (tmp_path / "test_it.py").write_text(test)
    command = [sys.executable, "-m", "pytest", "--no-skips", "test_it.py"]
    command += ["-o", f"pythonpath={CONFTEST.parents[1]}"]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)
    assert done.returncode == status, done.stdout
