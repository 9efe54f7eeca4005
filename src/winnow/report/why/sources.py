"""Finds the line of the controller's source that printed a line of its log.

A trace carries the controller's files, and for a script those are its source. The language does
not matter: a statement that logs has quoted text with holes in it, and the log line has that text
with the holes filled in.

    log(f"link {name} is now {state}")              link 2-16 is now down
    LOG.warn("switch " + id + " has left");         WARN switch 7 has left

The statement with the most matching letters is chosen. If two match equally well, neither is,
since a link to the wrong line is worse than none.
"""

import re
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from msgspec import Struct

from winnow.trace.targets.target import Target

_QUOTED = re.compile(r""""((?:[^"\\]|\\.)*)"|'((?:[^'\\]|\\.)*)'|`([^`]*)`""")
_HOLE = re.compile(r"[$#]?\{[^{}]*\}|%(?:\(\w+\))?[-+#0-9.]*l{0,2}[a-zA-Z]|\$\w+|\\.")
_LOGS = re.compile(r"(?i)log|print|warn|info|debug|error|fatal|trace|puts|echo|write|raise|throw")
# As a stack trace or a logger names a place: `File "app.py", line 7`, or `Switch.java:42`.
_NAMED_PLACE = re.compile(r'([\w./-]+\.\w+)(?:", line |:)(\d{1,6})\b')
# Fewer letters than this match by chance.
_LEAST_LETTERS = 7
# The page shows so many lines before and after each line that it links to.
_LINES_AROUND = 100
_MOST_SHOWN_CHARS = 150_000
_LONGEST_LINE = 200


class SourceFile(Struct, frozen=True):
    """The parts of one of the controller's files that a page shows."""

    path: str
    lines: dict[int, str]  # by their numbers, from 1
    linked: set[int]


class Sources:
    """Links log lines to one build's source.

    It remembers the links that it has made, so that a page can show the code around them.
    """

    def __init__(self, target: Target) -> None:
        texts = [(each.path, each.content) for each in target.files if b"\0" not in each.content]
        self._files = {path: text.decode(errors="replace").split("\n") for path, text in texts}
        self._statements = [*self._logging_statements()]
        self._known: dict[str, str] = {}
        self._linked: dict[str, set[int]] = defaultdict(set)

    def place_of(self, log_line: str) -> str:
        """Returns "path:number" of the statement that printed the line, or "" if that is unsure."""
        if log_line not in self._known:
            places = [*self._named_in(log_line)][:1] or self._best_matches(log_line)
            self._known[log_line] = self._link(*places[0]) if len(places) == 1 else ""
        return self._known[log_line]

    def places_named_in(self, traceback: str) -> list[str]:
        """Returns "path:number" for each frame of a stack trace that is in the trace's files."""
        return [*dict.fromkeys(self._link(*place) for place in self._named_in(traceback))]

    def linked_files(self) -> list[SourceFile]:
        """Returns the controller's source around each line that a log line or stack frame was
        linked to.

        Each excerpt is made shorter if there is too much in all.
        """
        around = _LINES_AROUND
        while True:
            files = [self._excerpt(path, around) for path in self._linked]
            size = sum(len(text) + 10 for file in files for text in file.lines.values())
            if size <= _MOST_SHOWN_CHARS or not around:
                return files
            around //= 2

    def _excerpt(self, path: str, around: int) -> SourceFile:
        lines, linked = self._files[path], self._linked[path]
        near = {number + step for number in linked for step in range(-around, around + 1)}
        shown = sorted(number for number in near if 1 <= number <= len(lines))
        return SourceFile(path, {at: lines[at - 1][:_LONGEST_LINE] for at in shown}, linked)

    def _link(self, path: str, number: int) -> str:
        self._linked[path].add(number)
        return f"{path}:{number}"

    def _named_in(self, text: str) -> Iterator[tuple[str, int]]:
        """Yields each file and line that the text names, if the trace carries exactly one such
        file.
        """
        for named, number in _NAMED_PLACE.findall(text):
            paths = [
                path
                for path in self._files
                if named.endswith(f"/target/{path}") or f"/{path}".endswith(f"/{named}")
            ]
            if len(paths) == 1 and 1 <= int(number) <= len(self._files[paths[0]]):
                yield paths[0], int(number)

    def _best_matches(self, log_line: str) -> list[tuple[str, int]]:
        matches = [each for each in self._statements if _has_in_order(log_line, each[0])]
        most = max((len("".join(pieces)) for pieces, _ in matches), default=0)
        return [place for pieces, place in matches if len("".join(pieces)) == most]

    def _logging_statements(self) -> Iterator[tuple[list[str], tuple[str, int]]]:
        """Yields the fixed pieces of text of each statement that may log, and where it stands."""
        for path, lines in self._files.items():
            for number, (above, whole) in enumerate(pairwise(["", *lines]), start=1):
                line = whole[: 2 * _LONGEST_LINE]
                opening = above[-_LONGEST_LINE:] if above.rstrip().endswith(("(", ",")) else ""
                if not _LOGS.search(_QUOTED.sub("", opening + line)):
                    continue
                quoted = ["".join(each) for each in _QUOTED.findall(line)]
                # Texts with no space in them are arguments, such as a separator or a key.
                pieces = [piece for text in quoted if " " in text for piece in _HOLE.split(text)]
                if sum(map(str.isalpha, "".join(pieces))) >= _LEAST_LETTERS:
                    yield pieces, (path, number)


def _has_in_order(text: str, pieces: list[str]) -> bool:
    """Says whether the text has all the pieces in their order. The first must begin a word."""
    at = text.find(pieces[0])
    if at > 0 and text[at - 1 : at + 1].isalpha():
        return False
    for piece in pieces:
        if (at := text.find(piece, max(at, 0))) < 0:
            return False
        at += len(piece)
    return True
