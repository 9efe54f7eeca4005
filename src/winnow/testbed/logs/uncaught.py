"""Recognises in a log that a thread or task has died of an uncaught exception, and names it.

Every runtime announces such a death in words of its own. A stack without them is no sign of one,
since programs also log the exceptions that they have caught. tests/testbed/verdict/logs has a real
log for each pattern here.
"""

import re
from collections import Counter
from collections.abc import Sequence
from itertools import takewhile
from typing import NamedTuple

from winnow.trace.crashes import detail_of_first_stack, frame_in, masked
from winnow.trace.violation import BEFORE_DETAIL

_DEATHS = (
    r'Exception in thread \\?"[^"]{0,200}" ',  # the JVM
    r"Exception: (?=\S{1,200} thrown from the UncaughtExceptionHandler)",  # with a full heap
    r"Exception occurred from thread .*",  # ZooKeeper's own handler
    r"Exception ignored in thread started by",  # `_thread`
    r"(?:Task|_GatheringFuture) exception was never retrieved",  # asyncio
    r"Exception in callback (?:<|[\w.<>]{1,200}\()",
    r"Unhandled exception in client_connected_cb",
    r"Fatal error: protocol\.\w{1,20}\(\) call failed",
    r"Fatal error on transport \w{1,30}(?=$|\\n)",  # uvloop
    r"hub: uncaught exception: ",  # Ryu and os-ken
    r"HubThread uncaught exception: ",
    r'/eventlet/hubs/\w{1,20}\.py\\?", line \d{1,6}, in (?:fire_timers|wait)\b',
    r", in gevent\._gevent_cgreenlet\.Greenlet\.run",
    r"Unhandled error in Deferred:",  # Twisted
    r"thread '[^']{1,200}' (?:\(\d{1,20}\) )?panicked at ",  # Rust
    r"terminated with exception \(report_on_exception is true\):",  # Ruby
    r"Thread \d{1,20} terminated abnormally: ",  # Perl
    r"UnhandledPromiseRejectionWarning: ",  # Node.js
    r"Error in process <[\d.]{1,30}> (?:on node \S{1,200} )?with exit value:",  # Erlang
)
# Python's `threading` and `multiprocessing` use words that anybody's `except` clause might log too.
# But a traceback begins at the frame that caught the exception, and theirs begin in the runtime.
_COMMON_WORDS = r"Exception in thread .{1,200}:(?:$|\\n|Traceback)|Process .{1,200}:$"
_WORDS_OF_THREADING = re.compile(r"Exception in thread .{1,200}:")
_DEATH = re.compile("|".join([*_DEATHS, f"(?P<common>{_COMMON_WORDS})"]))
_STEP_OF_A_TRACEBACK = re.compile(
    r"(?P<top>Traceback \(most recent call last\):)"
    r'|(?P<runtime>(?:threading|multiprocessing/process)\.py\\?", line \d+, in _+bootstrap)'
    r'|(?P<frame>", line \d+, in )'
    r"|\[Previous line repeated (?P<repeats>\d{1,9}) more times?\]"
    r"|(?P<error>^[\w.]{1,200}(?:Error|Exception)\b)"
)
MOST_LINES = 5000  # of one stack
_MOST_LINES_BEFORE_A_FRAME = 50
# Only the runtime's own printer cuts a traceback to this many frames, and it drops the first ones.
_FRAMES_OF_A_CUT_TRACEBACK = 1000
# Threads that die at once write over each other, as in "KeyErrorKeyError: : 57".
_PYTHON_ERROR = re.compile(r"(?:[\w<>]+\.)*[A-Z]\w*?(?:Error|Exception)|[\w.<>]+(?=: |$)")
# Rust's file would be masked together with its line, and Erlang's reason together with its tuple.
_NOT_TO_BE_MASKED_WITH = re.compile(r"(?<=\.rs):\d+:\d+|^\{+")
# These announce one more traceback of the same death: a chained one, or a member of a group.
_CHAINED = re.compile(r"During handling of the above exception|The above exception was the direct")
_MEMBER = re.compile(r" +(?:\+-)?\+-+ \d+ -+$")
_BOX = re.compile(r"^ +[|+] ")
_TOP, _CAUSED_BY = "Traceback (most recent call last):", "Caused by: "
_OVERFLOW = re.compile(r"\bStackOverflowError\b|Sanitizer: stack-overflow\b")
_SANITIZERS_FRAME = re.compile(r" +#\d+ 0x\w+ in (?P<function>[^(/]{1,200}?) *(?:[(/]|\S+:\d|$)")
# How a runtime begins to say that it ends the process: Python, the JVM, Rust, Go, a sanitizer.
_FATAL_STACK = re.compile(
    r'  File ".*", line \d+, in (?:<module>|_run_module_as_main)$|Exception in thread "main" '
    r"|thread 'main' .*panicked at |goroutine \d+ .*\[running\]:$|SUMMARY: \w+Sanitizer: "
)
_MOST_FUNCTIONS = 32
_MOST_CHAINED = 8
_LONGEST_LINE = 1000
_LONGEST_ERROR = 200


class _Raised(NamedTuple):
    error: str
    name: str


class Uncaught(NamedTuple):
    error: str  # as it was printed
    name: str  # the same in each run of one bug, such as "KeyError in poll: no port #"
    first_name: str  # that of the first exception alone, if several are chained


class DeathReader:
    """Reads the lines of one process, and finds the deaths that they announce."""

    def __init__(self) -> None:
        self._lines: list[str] = []  # since words that only a traceback can bear out
        self._last_step: str | None = None
        self._frames = 0  # of the latest traceback

    def feed(self, line: str) -> list[str]:
        """If this line proves a death, it returns all the lines since that was announced."""
        found = _DEATH.search(line)
        if found and not found["common"]:
            self._lines = []
            return [line]
        if found and (self._last_step == "frame" or len(self._lines) > _MOST_LINES_BEFORE_A_FRAME):
            self._lines, self._last_step = [], None
        if found or 0 < len(self._lines) < MOST_LINES:
            self._lines.append(line if found else line[:_LONGEST_LINE])
            for step in _STEP_OF_A_TRACEBACK.finditer(line):
                is_cut = step["error"] and self._frames == _FRAMES_OF_A_CUT_TRACEBACK
                # With `sys.tracebacklimit` at 0, the error follows the runtime's words at once.
                is_cut = is_cut or (step["error"] and self._follows_the_runtimes_words())
                is_over = step["top"] or step["error"]
                self._frames = 0 if is_over else self._frames + int(step["repeats"] or 1)
                if is_cut or (step["runtime"] and self._last_step == "top"):
                    lines, self._lines, self._last_step = self._lines, [], None
                    return lines
                if not step["error"]:
                    self._last_step = "top" if step["top"] else "frame"
        return []

    def _follows_the_runtimes_words(self) -> bool:
        return len(self._lines) > 1 and bool(_WORDS_OF_THREADING.fullmatch(self._lines[-2]))


def read_uncaught(log: Sequence[str]) -> Uncaught:
    """Names the exception of the death that is announced in the first of these lines."""
    found = _DEATH.search(log[0])
    assert found
    is_alone = sum(len(_DEATH.findall(line)) for line in log) == 1
    lines = [log[0][found.end() :], *log[1:]]
    if "\\n  File " in lines[0] or "\\n\\tat " in lines[0]:  # one line of JSON quotes the stack
        quoted = re.sub(r'(?<!\\)"', "\n", lines[0])
        lines = quoted.replace('\\"', '"').replace("\\t", "\t").replace("\\n", "\n").split("\n")
    lines = [line[:_LONGEST_LINE] for line in lines if line.strip()]
    if any(line.lstrip(" |").startswith('File "') for line in lines[: None if not is_alone else 8]):
        first = _of_python(lines, is_alone)
        own_lines = [*takewhile(lambda line: not _DEATH.search(line), lines)]
        detail = detail_of_first_stack(own_lines) if is_alone else ""
        return _as_one(
            _python_chain(own_lines) or [first], first, detail and BEFORE_DETAIL + detail
        )
    first = _of_another_runtime(lines, log[0])
    stack = takewhile(lambda line: line[0].isspace() or line.startswith(_CAUSED_BY), lines[1:])
    causes = (at for at, line in enumerate(stack, 1) if line.startswith(_CAUSED_BY))
    return _as_one([first, *(_of_another_runtime(lines[at:], "") for at in causes)], first)


def recursion_in(error: str, log: Sequence[str]) -> tuple[str, ...]:
    """The place of an exception that says that the stack is full: the functions that repeat."""
    if not _OVERFLOW.search(error):
        return ()
    functions = [frame[0] for frame in map(frame_in, log) if frame and frame[1]]
    functions += [frame["function"] for frame in map(_SANITIZERS_FRAME.match, log) if frame]
    repeated = (function for function, times in Counter(functions).items() if times > 2)
    return tuple(sorted(repeated)[:_MOST_FUNCTIONS])


def ends_uncaught(log: Sequence[str]) -> bool:
    """Whether the log ends with an exception that has come up through the program's first frame.
    One that was caught and logged begins further in.
    """
    for line in reversed(log):
        if _FATAL_STACK.match(line):
            return True
        if line == _TOP:
            break
    return False


def _as_one(chain: Sequence[_Raised], first: _Raised, detail: str = "") -> Uncaught:
    """Names a death by all of its exceptions, of which `chain` has the fatal one first."""
    names = [*dict.fromkeys(each.name for each in chain)][:_MOST_CHAINED]
    return Uncaught(chain[0].error, ", with ".join(names) + detail, first.name)


def _python_chain(lines: Sequence[str]) -> list[_Raised]:
    """The exceptions of a death that has several, the fatal one first. A group stands for its
    members, which are sorted, since their order is chance.
    """
    tracebacks: list[list[str]] = [[]]
    has_group = False
    for line in lines:
        plain = _BOX.sub("", line)
        if _MEMBER.match(line) and "+-+" in line:  # the first member follows its group's error
            tracebacks[-1], has_group = [], True
        elif _MEMBER.match(line) or _CHAINED.match(plain):
            tracebacks.append([])
        elif _TOP in plain and any(map(frame_in, tracebacks[-1])):
            break  # that of an exception which was caught and logged later
        else:
            tracebacks[-1].append(plain)
    if len(tracebacks) == 1 and not has_group:
        return []
    chain = [it for each in reversed(tracebacks) if (it := _of_python(each, True)).name]
    return sorted(chain, key=lambda each: each.name) if has_group else chain


def _of_another_runtime(lines: Sequence[str], announcement: str) -> _Raised:
    # Rust ends its first line with the place, and has the message in the next.
    error = " ".join(lines[: 2 if lines and lines[0].endswith(":") else 1]) or announcement
    frames = [frame for line in _indented(lines[1:]) if (frame := frame_in(line))]
    where = next((f" in {function}" for function, is_own in frames if is_own), "")
    name = masked(_NOT_TO_BE_MASKED_WITH.sub("", error.removeprefix(_CAUSED_BY)))
    return _Raised(error[:_LONGEST_ERROR], name[:_LONGEST_ERROR] + where)


def _indented(lines: Sequence[str]) -> Sequence[str]:
    return lines[: next((at for at, line in enumerate(lines) if not line[0].isspace()), None)]


def _of_python(lines: Sequence[str], is_alone: bool) -> _Raised:
    """Reads the first traceback. Several that are printed at once are mixed up, even within a line.
    So each frame counts where it first appears, and the error's message is then left out.
    """
    frames: dict[str, tuple[str, bool]] = {}
    for line in lines:
        line = line.removeprefix("  | ")
        if frame := frame_in(line):
            frames.setdefault(line, frame)
        elif frames and (kind := _PYTHON_ERROR.match(line)):
            innermost_first = reversed(frames.values())
            function, _ = max(innermost_first, key=lambda frame: frame[1])
            message = masked(line[kind.end() :])[:_LONGEST_ERROR] if is_alone else ""
            return _Raised(line[:_LONGEST_ERROR], f"{kind[0]} in {function}{message}")
    return _Raised("its traceback is cut short", "")
