"""A line that a program prints reaches Winnow at once, though its stdout is a pipe."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from winnow.testbed.processes import output
from winnow.testbed.processes.output import Output, with_line_buffers

# Each prints whether stdout is a terminal, then a line to stderr, and is killed.
IN_C = r"""
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(void) { isatty(0); printf("%d\n", isatty(1)); fputs("end\n", stderr); raise(SIGKILL); }
"""
IN_PYTHON = "import os; print(+os.isatty(1)); os.write(2, b'end\\n'); os.kill(os.getpid(), 9)"
IN_PERL = r'print 0 + -t STDOUT, "\n"; print STDERR "end\n"; kill 9, $$'


def printed_by(*command: str | Path, **env: str) -> list[str]:
    lines: list[str] = []
    pipe = Output(lines.append)
    env = with_line_buffers({"PATH": os.defpath, **env})
    with os.fdopen(pipe.writing_end) as end, os.fdopen(pipe.descriptor, "rb") as printed:
        subprocess.run(command, stdin=subprocess.DEVNULL, stdout=end, stderr=end, env=env)
        pipe.lines.feed(printed.read())
    return lines


def compiled(folder: Path, *flags: str) -> Path:
    command = ["cc", *flags, "-xc", "-o", f"{folder}/program", "-"]
    subprocess.run(command, input=IN_C.encode(), check=True)
    return folder / "program"


@pytest.mark.parametrize(
    "command", [(sys.executable, "-I", "-c", IN_PYTHON), ("perl", "-e", IN_PERL)], ids=["py", "pl"]
)
def test_an_interpreter_sends_each_line_and_its_program_sees_no_terminal(
    command: tuple[str, ...],
) -> None:
    assert printed_by(*command) == ["0", "end"]


KNOWN_ISSUE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


@pytest.mark.parametrize(
    "flag", ["-pie", "-no-pie", "-fsanitize=address", pytest.param("-static", marks=KNOWN_ISSUE)]
)
def test_a_c_program_sends_each_line_and_sees_no_terminal(tmp_path: Path, flag: str) -> None:
    assert printed_by(compiled(tmp_path, flag)) == ["0", "end"]


def test_a_sanitized_program_starts_though_its_script_sets_the_options(tmp_path: Path) -> None:
    program = compiled(tmp_path, "-fsanitize=address")
    assert printed_by("env", "ASAN_OPTIONS=detect_leaks=0", program) == ["0", "end"]


def test_a_library_that_the_target_preloads_stays_first() -> None:
    assert printed_by("printenv", "LD_PRELOAD", LD_PRELOAD="libm.so.6")[0].startswith("libm.so.6:")


def test_lines_are_sent_though_winnow_is_in_a_folder_with_a_space(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (folder := tmp_path / "my tools").mkdir()
    monkeypatch.setattr(output, "LINE_BUFFERS", Path(shutil.copy(output.LINE_BUFFERS, folder)))
    assert printed_by("perl", "-e", IN_PERL) == ["0", "end"]


def test_a_program_that_cannot_load_the_library_logs_no_error(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (unfit := tmp_path / output.LINE_BUFFERS.name).write_text("for another processor")
    monkeypatch.setattr(output, "LINE_BUFFERS", unfit)
    assert printed_by("echo", "started") == ["started"]
