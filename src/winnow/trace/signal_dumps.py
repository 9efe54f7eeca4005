"""Reads which function a fatal signal has interrupted, from the stack that its handler has printed.

These three all name `reroute`. They are of Python's faulthandler, glibc's `backtrace` and glog:

    Current thread 0x7f3a (most recent call first):
      File "/usr/lib/python3.11/ctypes/__init__.py", line 519 in string_at     the library's
      File "ctl.py", line 3 in reroute

    ./ctl(dump+0x25)[0x55d0]                   the handler
    /lib/libc.so.6(+0x3c050)[0x7f3a]           the kernel called it from here
    ./ctl(reroute+0x9)[0x55d0]

    PC: @ 0x412eb1 reroute()
"""

import re
import signal
from collections.abc import Sequence
from itertools import dropwhile

from winnow.trace.crashes import SHORTENED_LINE, frame_in

# An instruction raises these. Any other may come from a watchdog, and find a process anywhere.
FAULTS = signal.SIGSEGV, signal.SIGBUS, signal.SIGFPE, signal.SIGILL

_MOST_LINES = 400
_PYTHON_STACK = re.compile(r"^Current thread 0x.*:\n((?:  File .*\n)+)", re.MULTILINE)
_GLIBC_FRAME = re.compile(r"(?<![^\s/])(?P<file>[^\s(/]*)\((?P<function>\w*)\+0x\w+\) ?\[0x\w+\]$")
# glibc's inner functions differ between processors, as __strlen_avx2 and __strlen_evex do.
_GLOG_PLACE = re.compile(r"^PC: @ +0x\w+ +(?:\(unknown\) +)?(?!_)([\w:~]+)", re.MULTILINE)
_C_LIBRARY = re.compile(r"lib(?:c|pthread|stdc\+\+|gcc_s)[.-]")


def interrupted_function(log: Sequence[str]) -> str:
    """The innermost function of the program's own that has a name, or "" if the log shows none."""
    lines = [line[:SHORTENED_LINE] for line in log[-_MOST_LINES:]]
    text = "".join(f"{line}\n" for line in lines)
    if stacks := _PYTHON_STACK.findall(text):
        as_in_a_traceback = re.sub(r"(, line \d+) in ", r"\1, in ", stacks[-1])
        frames = filter(None, map(frame_in, as_in_a_traceback.splitlines()))
        return next((function for function, is_own in frames if is_own), "")
    if places := _GLOG_PLACE.findall(text):
        return str(places[-1])
    return _below_the_handler(lines)


def _below_the_handler(lines: Sequence[str]) -> str:
    stack: list[tuple[bool, str]] = []  # the last one: whether each frame is libc's, and its name
    for line in reversed(lines):
        if frame := _GLIBC_FRAME.search(line):
            stack.insert(0, (bool(_C_LIBRARY.match(frame["file"])), frame["function"]))
        elif stack:
            break
    below = dropwhile(lambda each: not each[0], stack)
    return next((name for is_libc, name in below if name and name != "_start" and not is_libc), "")
