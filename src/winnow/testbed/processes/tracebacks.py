"""Notices that a thread of Python's may have died, where the log alone does not prove it.

The main thread dies with a bare traceback, and other threads may keep its process alive. Another
thread's death is announced, but `sys.tracebacklimit` can cut off the frame that bears that out.
A traceback that a program has logged begins at the frame that caught its error. So the source of
the first frame tells the two apart.
"""

import ast
import builtins
import os
import re
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path

from winnow.testbed.logs.lineage import NAME_OF_A_CLASS, UNREADABLE, Lineages
from winnow.testbed.processes.member import Member
from winnow.testbed.processes.output import without_colours

_TOP = "Traceback (most recent call last):"
_FRAME = re.compile(r'  File "(?P<file>.+)", line (?P<line>\d{1,9}), in (?P<function>.+)')
_ANNOUNCEMENT = re.compile(
    r"(?:^Exception in thread .{1,200}|Exception in thread Thread-\d.{0,200}|^Process \w+-[\d:]+):$"
)
_CHAINED = "During handling of the above exception", "The above exception was the direct"
_OPTIONS_WITH_VALUES = ("-W", "-X")
_ALIASES = {"error": "OSError", "timeout": "TimeoutError"}  # as `socket` has them
_LOGS_A_TRACEBACK = re.compile(r"exception\(|exc_info|traceback|_exc\(")


@dataclass
class _Reading:
    """What one process has logged so far."""

    unproven: list[str] = field(default_factory=list)  # announcements of deaths
    last_line: str = ""
    announcement: str = ""  # that of the latest traceback
    first_frame: re.Match[str] | None = None  # of a traceback that has yet to end
    files: list[str] = field(default_factory=list)  # those of all its frames


class TracebackWatch:
    def __init__(self) -> None:
        self._readings: defaultdict[Member, _Reading] = defaultdict(_Reading)
        self._headless: dict[int, Member] = {}  # the processes whose main threads may have died

    def saw(self, member: Member, line: str) -> None:
        reading, line = self._readings[member], without_colours(line)
        if line.endswith(":") and _ANNOUNCEMENT.search(line):
            reading.unproven.append(line)
        elif line == _TOP and reading.last_line.startswith(_CHAINED):
            if reading.announcement and reading.announcement not in reading.unproven:
                reading.unproven.append(reading.announcement)
        elif line == _TOP:
            is_announced = reading.unproven[-1:] == [reading.last_line]
            reading.announcement = reading.last_line if is_announced else ""
        elif reading.last_line == _TOP:
            reading.first_frame, reading.files = _FRAME.fullmatch(line), []
        elif (frame := reading.first_frame) and not line.startswith(" "):
            reading.first_frame = None
            self._judge(member, frame, error=line.partition(":")[0])
        if reading.first_frame and (frame := _FRAME.fullmatch(line)):
            reading.files.append(frame["file"])
        reading.last_line = line or reading.last_line

    def _judge(self, member: Member, frame: re.Match[str], error: str) -> None:
        reading = self._readings[member]
        if reading.announcement:
            if any(_catches(pid, frame, reading.files, error) for pid in member.pids()):
                del reading.unproven[-1:]
        elif frame["function"] in ("<module>", "_run_module_as_main"):
            for pid in member.pids():
                if _begins_at(pid, frame) and not _catches(pid, frame, reading.files, error):
                    self._headless[pid] = member

    def forget(self, member: Member) -> None:
        """Call it once a death has been reported, or excused."""
        self._readings.pop(member, None)

    @property
    def doubt(self) -> str:
        for member, reading in self._readings.items():
            if reading.unproven:
                return (
                    f'{member} logged "{reading.unproven[0][-200:]}" with no traceback that shows '
                    "whether it was caught (unset `sys.tracebacklimit`, or reword that line)"
                )
        for pid, member in self._headless.items():
            if pid in member.pids() and len([*Path(f"/proc/{pid}/task").glob("*")]) > 1:
                return f"the main thread of {member} may have died, by a traceback in its log"
        return ""


def _begins_at(pid: int, frame: re.Match[str]) -> bool:
    """Whether this is the frame with which the process's main thread began."""
    words: list[str] = []
    with suppress(OSError):
        words = os.fsdecode(Path(f"/proc/{pid}/cmdline").read_bytes()).split("\0")
    for before, word in pairwise(words):
        if word == "-m":
            return frame["function"] != "<module>"
        if not (word.startswith("-") or before in _OPTIONS_WITH_VALUES):
            return Path(word).name == Path(frame["file"]).name
    return False


def _catches(pid: int, frame: re.Match[str], files: list[str], error: str) -> bool:
    """Whether the frame's line has a handler that takes this error, and does not raise again."""
    if frame["function"] == "<lambda>":
        return False  # a `try` round its line belongs to another frame
    lineages = Lineages(Path(f"/proc/{pid}/root"), files)
    with suppress(*UNREADABLE):
        if not (path := Path(f"/proc/{pid}/root/{frame['file']}")).is_file():
            return False
        for node in ast.walk(ast.parse(path.read_bytes())):
            if isinstance(node, ast.Try) and _is_in_the_body(int(frame["line"]), node):
                for handler in node.handlers:
                    raises = any(isinstance(each, ast.Raise) for each in handler.body)
                    if not raises and _may_take(handler, error, lineages):
                        return True
    return False


def _may_take(handler: ast.ExceptHandler, error: str, lineages: Lineages) -> bool:
    """Where the source does not show which classes are kinds of which, it takes a handler that
    would log such a traceback and go on.
    """
    written = re.findall(r"[\w.]+", ast.unparse(handler.type) if handler.type else "Exception")
    names = {each.rpartition(".")[2] for each in written}
    if not names.isdisjoint((error.rpartition(".")[2], "BaseException")):
        return True
    caught = {each: _builtin(_ALIASES.get(each, each)) for each in names}
    known = tuple(filter(None, caught.values()))
    if issubclass(_builtin(error) or Exception, known):
        return True
    if _builtin(error):  # which no class of the program's takes, but a tuple of classes may
        may_take = any(not (it or NAME_OF_A_CLASS.match(name)) for name, it in caught.items())
    else:
        may_take = any(it is None or issubclass(it, Exception) for it in caught.values())
    return may_take and _may_log_and_go_on(handler) and not lineages.are_unrelated(error, written)


def _may_log_and_go_on(handler: ast.ExceptHandler) -> bool:
    source = "\n".join(map(ast.unparse, handler.body))
    called = (node.func for node in ast.walk(handler) if isinstance(node, ast.Call))
    calls_its_own = any(isinstance(it, ast.Name) and not hasattr(builtins, it.id) for it in called)
    return bool(calls_its_own or _LOGS_A_TRACEBACK.search(source)) and "exit(" not in source


def _builtin(name: str) -> type | None:
    return found if isinstance(found := getattr(builtins, name, None), type) else None


def _is_in_the_body(line: int, node: ast.Try) -> bool:
    return node.lineno <= line <= (node.body[-1].end_lineno or 0)
