"""The compiled files that a Python controller is lent for its start."""

import subprocess
import sys
from pathlib import Path

import pytest

from winnow.testbed.processes.bytecode import BytecodeLoan
from winnow.trace.targets.target import Target, TargetFile
from winnow.trace.targets.target_file import unpack_files

_MAIN = b"""import sys
sys.addaudithook(lambda event, _: event == "compile" and print("compiled"))
import part
"""


def lent(folder: Path, part: bytes) -> BytecodeLoan:
    files = TargetFile("main.py", _MAIN), TargetFile("part.py", part)
    command = "{python}", "{here}/main.py", "{openflow_port}"
    unpack_files(target := Target(name="toy", command=command, files=files), folder)
    (loan := BytecodeLoan(target, folder)).lend()
    return loan


def output(folder: Path) -> str:
    command = [sys.executable, "-B", "-S", f"{folder}/main.py"]
    return subprocess.run(command, stdout=-1, stderr=-2, text=True, check=False).stdout


def test_a_module_is_not_compiled_again_and_its_stack_names_its_own_file(tmp_path: Path) -> None:
    lent(tmp_path, b"import sys; print(sys._getframe().f_code.co_filename)")
    assert output(tmp_path) == f"{tmp_path}/part.py\n"


def test_a_module_that_was_changed_after_the_loan_runs_as_it_now_is(tmp_path: Path) -> None:
    lent(tmp_path, b"print(1)")
    (tmp_path / "part.py").write_text("print(2)")
    assert output(tmp_path) == "compiled\n2\n"


@pytest.mark.parametrize(("part", "said"), [(b"1 is 1", "SyntaxWarning"), (b"(", "SyntaxError")])
def test_the_controller_still_logs_what_the_compiler_has_to_say(
    tmp_path: Path, part: bytes, said: str
) -> None:
    lent(tmp_path, part)
    assert said in output(tmp_path)


@pytest.mark.parametrize("is_forbidden", [False, True])
def test_a_restart_finds_a_cache_only_if_python_would_have_made_one(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_forbidden: bool
) -> None:
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1" * is_forbidden)
    lent(tmp_path, b"pass").take_back()
    assert (tmp_path / "__pycache__").exists() != is_forbidden
