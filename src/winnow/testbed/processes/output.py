"""Carries what a command prints to Winnow.

Its stdout and stderr are one pipe, so its lines keep their order, and no logger takes on the words
that it has for a terminal. But C, Python, Perl and Ruby keep what they print to a pipe in a buffer,
which a kill throws away. A preloaded library (native/line_buffers.c) has them send each line.
The timekeeper sees to the programs which that does not reach (clock/native/line_buffering.c).
"""

import os
import re
from collections.abc import Callable, Mapping
from pathlib import Path

from winnow.testbed.logs.log_files import LineReader, is_cut
from winnow.testbed.system.namespaces import testbed_failure
from winnow.testbed.system.poller import Poller

LINE_BUFFERS = Path(__file__).with_name("line_buffers.so")

# The loader says this, and goes on, if a program is of 32 bits or has another root folder.
_NOT_PRELOADED = f"{LINE_BUFFERS.name}' from LD_PRELOAD cannot be preloaded"
_COLOUR = re.compile(r"\x1b(?:\[[0-?]*[ -/]*[@-~]|\(B)")  # or another order to a terminal
_READ_BYTES = 1 << 16


def without_colours(line: str) -> str:
    return _COLOUR.sub("", line) if "\x1b" in line and not is_cut(line) else line


def with_line_buffers(env: Mapping[str, str]) -> dict[str, str]:
    """Adds the library to a command's environment, and keeps what that already preloads."""
    added = {"LD_PRELOAD": str(LINE_BUFFERS), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    if " " in str(LINE_BUFFERS):  # which LD_PRELOAD would take for the end of the path
        added |= {"LD_PRELOAD": LINE_BUFFERS.name, "LD_LIBRARY_PATH": str(LINE_BUFFERS.parent)}
    joined = {name: f"{env[name]}:{it}" if env.get(name) else it for name, it in added.items()}
    return {**env, **joined} if LINE_BUFFERS.exists() else {**env}


class Output:
    """The pipe for a command's output. Close `writing_end` once the command has been given it."""

    def __init__(self, on_line: Callable[[str], None]) -> None:
        try:
            self.descriptor, self.writing_end = os.pipe()
        except OSError as error:
            raise testbed_failure(f"cannot open a pipe for output: {error.strerror}") from error
        os.set_blocking(self.descriptor, False)
        self.lines = LineReader(lambda line: None if _NOT_PRELOADED in line else on_line(line))

    def serve(self, poller: Poller) -> None:
        """Hands on the lines that have come."""
        try:
            data = os.read(self.descriptor, _READ_BYTES)
        except BlockingIOError:
            return
        if data:
            self.lines.feed(data)
        else:
            poller.forget(self.descriptor)

    def close(self, poller: Poller) -> None:
        self.serve(poller)
        if self.lines.unfinished:
            self.lines.feed(b"\n")
        poller.forget(self.descriptor)
        os.close(self.descriptor)
