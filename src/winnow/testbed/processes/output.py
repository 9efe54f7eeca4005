"""Carries what a command prints to Winnow, through a pipe or through a terminal.

C, Perl, Ruby and Python keep what they print to a pipe in a buffer, which a kill throws away. To a
terminal they send each line at once. But a terminal makes other programs add colours, or log in
another format. So only stdout is ever a terminal, since stderr has no buffer. The two streams then
lose their order among each other, so only a target with `never` gets a terminal.
"""

import os
import re
import tty
from collections.abc import Callable

from winnow.testbed.channels.poller import Poller
from winnow.testbed.isolation.namespaces import testbed_failure
from winnow.testbed.processes.log_files import LineReader, is_cut

# These ask a program to print to a terminal just what it would print to a pipe.
PLAIN_TERMINAL = {"TERM": "dumb", "NO_COLOR": "1", "PAGER": "cat"}

_COLOUR = re.compile(r"\x1b(?:\[[0-?]*[ -/]*[@-~]|\(B)")  # or another order to a terminal
_READ_BYTES = 1 << 16


def without_colours(line: str) -> str:
    return _COLOUR.sub("", line) if "\x1b" in line and not is_cut(line) else line


class Output:
    """One stream of a command's output. Close `writing_end` once the command has been given it."""

    def __init__(self, on_line: Callable[[str], None], is_terminal: bool = False) -> None:
        try:
            self.descriptor, self.writing_end = os.openpty() if is_terminal else os.pipe()
        except OSError as error:
            what = "terminal" if is_terminal else "pipe"
            raise testbed_failure(f"cannot open a {what} for output: {error.strerror}") from error
        if is_terminal:
            tty.setraw(self.writing_end)
        os.set_blocking(self.descriptor, False)
        self._is_terminal = is_terminal
        self.lines = LineReader(on_line)

    def serve(self, poller: Poller) -> None:
        """Hands on the lines that have come. A terminal gives only 4 KiB for each read."""
        left_bytes = _READ_BYTES
        while left_bytes > 0:
            try:
                data = os.read(self.descriptor, left_bytes)
            except BlockingIOError:
                return
            except OSError:  # which is how a terminal says that all its writers are gone
                data = b""
            if not data:
                poller.forget(self.descriptor)
                return
            self.lines.feed(data)
            left_bytes -= len(data) if self._is_terminal else left_bytes

    def close(self, poller: Poller) -> None:
        self.serve(poller)
        if self.lines.unfinished:
            self.lines.feed(b"\n")
        poller.forget(self.descriptor)
        os.close(self.descriptor)
