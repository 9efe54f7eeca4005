"""Notices that Python's main thread may have died, while other threads keep its process alive.

Python announces that with a bare traceback, and so do a script that the controller has run, and a
handler at the top of a program. The first has ended by then, and the second is in the source.
"""

import ast
import os
import re
from contextlib import suppress
from pathlib import Path

from winnow.testbed.processes.member import Member
from winnow.testbed.processes.output import without_colours

_TOP = "Traceback (most recent call last):"
_OUTERMOST_FRAME = re.compile(r'  File "(.+)", line (\d{1,9}), in (<module>|_run_module_as_main)')
_NO_ERRORS = {"KeyboardInterrupt", "SystemExit"}


class MainThreadWatch:
    def __init__(self) -> None:
        self._at_a_top: set[Member] = set()  # their latest line has begun a traceback
        self._suspects: dict[int, Member] = {}  # by process id

    def saw(self, member: Member, line: str) -> None:
        if member in self._at_a_top:
            self._at_a_top.remove(member)
            if frame := _OUTERMOST_FRAME.fullmatch(without_colours(line)):
                for pid in member.pids():
                    if _may_have_died_at(pid, frame[1], int(frame[2]), frame[3]):
                        self._suspects[pid] = member
        if line == _TOP:
            self._at_a_top.add(member)

    @property
    def doubt(self) -> str:
        for pid, member in self._suspects.items():
            if pid in member.pids() and len([*Path(f"/proc/{pid}/task").glob("*")]) > 1:
                return f"the main thread of {member} may have died, by a traceback in its log"
        return ""


def _may_have_died_at(pid: int, script: str, line: int, function: str) -> bool:
    words: list[str] = []
    with suppress(OSError):
        words = os.fsdecode(Path(f"/proc/{pid}/cmdline").read_bytes()).split("\0")
    if function != "<module>":
        return "-m" in words
    if Path(script).name not in (Path(word).name for word in words):
        return False
    with suppress(OSError, SyntaxError, ValueError):
        source = ast.parse(Path(f"/proc/{pid}/root/{script}").read_bytes())
        return not any(_catches_errors_of(line, node) for node in ast.walk(source))
    return True


def _catches_errors_of(line: int, node: ast.AST) -> bool:
    if not (isinstance(node, ast.Try) and node.lineno <= line <= (node.body[-1].end_lineno or 0)):
        return False
    caught = (ast.unparse(each.type) if each.type else "BaseException" for each in node.handlers)
    return not _NO_ERRORS.issuperset(re.findall(r"\w+", " ".join(caught)))
