"""Reads which function a fatal signal has interrupted, from the stack that its handler has printed.

These three all name `reroute`. They are of Python's faulthandler, glibc's `backtrace` and glog:

    Current thread 0x7f3a (most recent call first):
      File "/usr/lib/python3.11/ctypes/__init__.py", line 519 in string_at     the library's
      File "ctl.py", line 3 in reroute

    ./ctl(dump+0x25)[0x55d0]                   the handler
    /lib/libc.so.6(+0x3c050)[0x7f3a]           the kernel called it from here
    ./ctl(reroute+0x9)[0x55d0]

    PC: @ 0x412eb1 reroute()

A stack overflows in whichever function of a recursion meets its end, which is chance. So such a
crash is known by all of them, also where Java or a sanitizer reports it.
"""

import re
import signal
from collections import Counter
from collections.abc import Sequence
from itertools import dropwhile, groupby

from winnow.trace.crashes import SHORTENED_LINE, frame_in

# An instruction raises these. Any other may come from a watchdog, and find a process anywhere.
FAULTS = signal.SIGSEGV, signal.SIGBUS, signal.SIGFPE, signal.SIGILL
OVERFLOW = re.compile(r"\bStackOverflowError\b|Sanitizer: stack-overflow\b")

_MOST_LINES = 400
_MOST_FUNCTIONS = 32
_PYTHON_STACK = re.compile(r"^Current thread 0x.*:\n((?:  File .*\n)+)", re.MULTILINE)
_GLIBC_FRAME = re.compile(r"(?<![^\s/])(?P<file>[^\s(/]*)\((?P<function>\w*)\+0x\w+\) ?\[0x\w+\]$")
# glibc's inner functions differ between processors, as __strlen_avx2 and __strlen_evex do.
_GLOG_PLACE = re.compile(r"^PC: @ +0x\w+ +(?:\(unknown\) +)?(?!_)([\w:~]+)", re.MULTILINE)
_ADDRESSED_FRAME = re.compile(
    r" +(?:#\d+|@) +0x\w+ +(?:in |\d+ +)?(?P<function>[^(/]{0,200}?) *(?:[(/]|\S+:\d|$)"
)
_C_LIBRARY = re.compile(r"lib(?:c|pthread|stdc\+\+|gcc_s)[.-]")


def interrupted_function(log: Sequence[str]) -> str:
    """The innermost function of the program's own that has a name, or "" if the log shows none."""
    lines = [line[:SHORTENED_LINE] for line in log[-_MOST_LINES:]]
    text = "".join(f"{line}\n" for line in lines)
    if stacks := _PYTHON_STACK.findall(text):
        frames = filter(None, map(_frame_in_any_stack, stacks[-1].splitlines()))
        return next((function for function, is_own in frames if is_own), "")
    if places := _GLOG_PLACE.findall(text):
        return str(places[-1])
    return _below_the_handler(lines)


def endless_recursion(log: Sequence[str]) -> tuple[str, ...]:
    """The program's own functions in a stack that repeats itself for as far as it is printed."""
    frames = (_frame_in_any_stack(line[:SHORTENED_LINE]) for line in log)
    stacks = [[*filter(None, run)] for is_stack, run in groupby(frames, bool) if is_stack]
    for stack in reversed(stacks):
        times = Counter(stack)
        repeated = [at for at, frame in enumerate(stack) if times[frame] > 1]
        # A handler may print its stack to two streams. Even its own frame then comes twice.
        if 2 * len(repeated) > len(stack) and times[stack[-1]] > min(times[stack[0]], 2):
            own = {function for function, is_own in stack[repeated[0] :] if is_own}
            return tuple(sorted(own)[:_MOST_FUNCTIONS])
    return ()


def _frame_in_any_stack(line: str) -> tuple[str, bool] | None:
    """Like `frame_in`. A function with no name goes by its address, and counts as a library's."""
    if frame := _GLIBC_FRAME.search(line) or _ADDRESSED_FRAME.match(line):
        function, address = frame["function"], line.partition("0x")[2]
        return function or address, bool(function) and not _C_LIBRARY.search(line)
    return frame_in(re.sub(r"(, line \d+) in ", r"\1, in ", line))


def _below_the_handler(lines: Sequence[str]) -> str:
    stack: list[tuple[bool, str]] = []  # the last one: whether each frame is libc's, and its name
    for line in reversed(lines):
        if frame := _GLIBC_FRAME.search(line):
            stack.insert(0, (bool(_C_LIBRARY.match(frame["file"])), frame["function"]))
        elif stack:
            break
    below = dropwhile(lambda each: not each[0], stack)
    return next((name for is_libc, name in below if name and name != "_start" and not is_libc), "")
