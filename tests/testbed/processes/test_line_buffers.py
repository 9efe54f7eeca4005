"""A line that a program prints reaches Winnow at once, though its stdout is a pipe."""

import os
import shutil
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest

from winnow.testbed.clock import skipping
from winnow.testbed.clock.skipping import SkippingClock
from winnow.testbed.processes import output
from winnow.testbed.processes.output import Output, with_line_buffers
from winnow.testbed.processes.process import Process
from winnow.testbed.system.poller import Poller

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


def printed_in_a_run(*command: str) -> list[str]:
    """The command is traced by the timekeeper, as a controller is."""
    poller, env = Poller(), {"PATH": os.defpath}
    with closing(SkippingClock(poller)) as clock:
        clock.start(sets_speeds=True)
        process = Process(command, env, Path("/"), poller, clock, flushes_lines=True)
        while process.exit_status is None:
            poller.serve(poller.wait(1))
        process.wait()
    return list(process.log)


def compiled(folder: Path, *flags: str, compiler: str = "cc", source: str = IN_C) -> Path:
    command = [compiler, *flags, "-xc", "-o", f"{folder}/program", "-"]
    subprocess.run(command, input=source.encode(), check=True)
    return folder / "program"


@pytest.mark.parametrize(
    "command", [(sys.executable, "-I", "-c", IN_PYTHON), ("perl", "-e", IN_PERL)], ids=["py", "pl"]
)
def test_an_interpreter_sends_each_line_and_its_program_sees_no_terminal(
    command: tuple[str, ...],
) -> None:
    assert printed_by(*command) == ["0", "end"]


@pytest.mark.parametrize("flag", ["-pie", "-no-pie", "-fsanitize=address"])
def test_a_c_program_sends_each_line_and_sees_no_terminal(tmp_path: Path, flag: str) -> None:
    assert printed_by(compiled(tmp_path, flag)) == ["0", "end"]


@pytest.mark.parametrize(
    ("compiler", "flag"), [("cc", "-static"), ("cc", "-static-pie"), ("musl-gcc", "-static")]
)
def test_a_stripped_static_c_program_sends_each_line_and_sees_no_terminal(
    tmp_path: Path, compiler: str, flag: str
) -> None:
    if not shutil.which(compiler):
        pytest.skip(f"{compiler} is not installed")
    assert printed_in_a_run(str(compiled(tmp_path, flag, "-s", compiler=compiler))) == ["0", "end"]


@pytest.mark.parametrize("change", ["-i", "-uLD_PRELOAD", "LD_PRELOAD=", "LD_PRELOAD=libm.so.6"])
def test_lines_are_sent_though_a_start_script_changes_the_environment(
    tmp_path: Path, change: str
) -> None:
    assert printed_in_a_run("env", change, str(compiled(tmp_path))) == ["0", "end"]
    assert printed_in_a_run("env", change, sys.executable, "-c", IN_PYTHON) == ["0", "end"]


def test_a_start_scripts_own_variables_and_libraries_stay() -> None:
    printed = printed_in_a_run("env", "-i", "A=1", "LD_PRELOAD=libm.so.6", "B=2", "printenv")
    assert printed == ["A=1", f"LD_PRELOAD=libm.so.6:{output.LINE_BUFFERS}", "B=2"]


_SETTING_ITS_TITLE = r"""
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int count, char **words, char **variables) {
    char *last = words[count - 1], *kept = strdup(last);
    while (*variables)
        last = *variables++;
    memset(words[0], 0, last + strlen(last) - words[0]);
    puts(kept);
    _exit(0);
}
"""


@pytest.mark.parametrize("variables", ["", "A=1", "A=1 LD_PRELOAD=", "LD_PRELOAD= A=1"])
def test_a_program_can_write_its_title_over_an_environment_that_its_script_has_cleared(
    tmp_path: Path, variables: str
) -> None:
    program = str(compiled(tmp_path, source=_SETTING_ITS_TITLE))
    assert printed_in_a_run("env", "-i", *variables.split(), program, "word") == ["word"]


def test_a_start_scripts_variables_stay_if_its_libraries_come_last() -> None:
    printed = printed_in_a_run("env", "-i", "A=1", "LD_PRELOAD=libm.so.6", "printenv")
    assert printed == ["A=1", f"LD_PRELOAD=libm.so.6:{output.LINE_BUFFERS}"]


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


@pytest.mark.parametrize("change", ["LD_LIBRARY_PATH=/opt/lib", "-i"])
def test_they_are_sent_from_there_though_a_start_script_sets_the_loaders_path(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, change: str
) -> None:
    (folder := tmp_path / "my tools").mkdir()
    library = Path(shutil.copy(output.LINE_BUFFERS, folder))
    for module in (output, skipping):
        monkeypatch.setattr(module, "LINE_BUFFERS", library)
    assert printed_in_a_run("env", change, sys.executable, "-c", IN_PYTHON) == ["0", "end"]
    titled = str(compiled(tmp_path, source=_SETTING_ITS_TITLE))
    assert printed_in_a_run("env", change, titled, "word") == ["word"]


def test_a_program_that_cannot_load_the_library_logs_no_error(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (unfit := tmp_path / output.LINE_BUFFERS.name).write_text("for another processor")
    monkeypatch.setattr(output, "LINE_BUFFERS", unfit)
    assert printed_by("echo", "started") == ["started"]
