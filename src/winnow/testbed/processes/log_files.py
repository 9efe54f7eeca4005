"""Reads a controller's output line by line, from a pipe or from a log file."""

import mmap
import os
import re
from collections.abc import Callable
from contextlib import ExitStack, suppress
from itertools import groupby
from pathlib import Path
from re import _compiler, _parser  # type: ignore[attr-defined]
from typing import Any, BinaryIO

from winnow.trace.crashes import SHORTENED_LINE

# A line may hold a whole stack, or a whole table. Where many lines are kept, each is shortened.
_MAX_LINE_BYTES = 64 << 10
_MAX_KEPT_BYTES = 1 << 20  # of a longer line, to tell whether a state may have been in its end
_READ_BYTES = 1 << 20
_HEAD_BYTES = 64 << 10  # how much of a log file is watched for being overwritten
_ONE_CHARACTER = (_parser.ANY, _parser.IN, _parser.LITERAL, _parser.NOT_LITERAL)


class CutLine(str):
    """The start of a line that was too long to be searched."""

    whole: str | None  # None if it was too long even to be kept


class LineReader:
    """Takes output in pieces of any size, and calls `on_line` with each complete line."""

    def __init__(self, on_line: Callable[[str], None]) -> None:
        self._on_line = on_line
        self.unfinished = b""

    def feed(self, data: bytes) -> None:
        *lines, rest = (self.unfinished + data).split(b"\n")
        self.unfinished = rest[: _MAX_KEPT_BYTES + 1]
        for line in lines:
            text = line[:_MAX_LINE_BYTES].decode(errors="replace").rstrip("\r")
            if len(line) > _MAX_LINE_BYTES:
                text = CutLine(text)
                text.whole = line.decode(errors="replace") if len(line) <= _MAX_KEPT_BYTES else None
            self._on_line(text)


def is_cut(line: str) -> bool:
    """Whether a `LineReader` has dropped the end of this line."""
    return isinstance(line, CutLine)


def _compile_for_long_lines(pattern: str) -> re.Pattern[str]:
    """Gives a pattern that finds the same, but does not try one run of characters again and again.

    A pattern that begins as ".*" or "[a-z]+" does, and fails at the start of a run, fails all along
    that run too. So it is made to look behind it, which takes the square out of its time.
    """
    parts = tree = _parser.parse(pattern)
    while parts and parts[0][0] is _parser.SUBPATTERN:
        parts = parts[0][1][-1]
    is_repeat = parts and parts[0][0] in (_parser.MAX_REPEAT, _parser.MIN_REPEAT)
    if is_repeat and "GROUPREF" not in repr(tree):
        _, most, body = parts[0][1]
        is_one_character = len(body) == 1 and body[0][0] in _ONE_CHARACTER
        if is_one_character and most is _parser.MAXREPEAT:
            parts.insert(0, (_parser.ASSERT_NOT, (-1, body)))
    compiled: re.Pattern[str] = _compiler.compile(tree)
    return compiled


def _has_plain_text(line: str, parts: Any, flags: int) -> bool:
    """Whether a line has the plain text that every match of a parsed pattern must have."""
    for kind, run in groupby(parts, key=lambda part: part[0]):
        details = [detail for _, detail in run]
        if kind is _parser.LITERAL:
            text = re.escape("".join(map(chr, details)))
            has_it = bool(re.search(text, line, flags & re.IGNORECASE))
        elif kind is _parser.SUBPATTERN:
            has_it = all(_has_plain_text(line, it, flags | added) for _, added, _, it in details)
        elif kind is _parser.BRANCH:
            has_it = all(any(_has_plain_text(line, it, flags) for it in of) for _, of in details)
        elif kind in (_parser.MAX_REPEAT, _parser.MIN_REPEAT):
            has_it = all(_has_plain_text(line, it, flags) for least, _, it in details if least)
        else:
            has_it = True
        if not has_it:
            return False
    return True


class LinePattern:
    """A target's regular expression for the lines of a log."""

    def __init__(self, pattern: str) -> None:
        self._pattern = _compile_for_long_lines(pattern)
        self._parts = _parser.parse(pattern)

    def _may_be_in(self, line: str) -> bool:
        return _has_plain_text(line, self._parts, self._pattern.flags)

    def search(self, line: str) -> re.Match[str] | None:
        """Finds the pattern in a line, unless the line's lost end may have changed its groups."""
        # A pattern may take seconds to fail on a long line, so its plain text is looked for first.
        if len(line) > SHORTENED_LINE and not self._may_be_in(line):
            return None
        found = self._pattern.search(line)
        if found and isinstance(line, CutLine) and self._pattern.groupindex:
            uncut = self._pattern.match(line.whole, found.start()) if line.whole else None
            return found if uncut and uncut.groupdict() == found.groupdict() else None
        return found

    def may_be_in_the_end_of(self, line: str) -> bool:
        """Whether a line in which the pattern was not found may have had it, before it was cut."""
        return isinstance(line, CutLine) and (line.whole is None or self._may_be_in(line.whole))


class _Tripwire:
    """Notices that a file has been emptied, even if it has been filled again with the same text.

    Neither the file's size nor its times show that. So this maps its first byte privately, and
    zeroes that copy. Linux discards the copy when the file is emptied. Only system calls touch the
    mapping, since they fail where a plain access to an empty file would raise SIGBUS.
    """

    def __init__(self, stream: BinaryIO) -> None:
        with ExitStack() as resources, Path("/dev/zero").open("rb", buffering=0) as zeroes:
            mapping = mmap.mmap(stream.fileno(), 1, access=mmap.ACCESS_COPY)
            self._first_byte = resources.enter_context(mapping)
            zeroes.readinto(self._first_byte)
            self._reading_end, self._writing_end = os.pipe()
            resources.callback(os.close, self._reading_end)
            resources.callback(os.close, self._writing_end)
            self.close = resources.pop_all().close

    def is_tripped(self) -> bool:
        try:
            os.write(self._writing_end, self._first_byte)
        except OSError:
            return True
        return os.read(self._reading_end, 1) != b"\0"


class LogFile:
    """Follows a log file as `tail -F` does. It need not exist yet, and may be emptied,
    overwritten or rotated.
    """

    def __init__(self, path: Path, on_line: Callable[[str], None]) -> None:
        self._path = path
        self._on_line = on_line
        self._lines = LineReader(on_line)
        self._stream: BinaryIO | None = None
        self._tripwire: _Tripwire | None = None
        self._head = b""  # the start of what has been read

    def read(self) -> None:
        # What was written just before a rotation is still in the old file.
        self._drain()
        with suppress(OSError):
            if self._is_another_file(self._path.stat()) and self._path.is_file():
                self.close()
                self._stream = self._path.open("rb", buffering=0)
                self._drain()

    def pass_over(self) -> None:
        """Goes past what the file holds already, and hands none of it on."""
        on_line, self._on_line = self._on_line, lambda _line: None
        self._lines = LineReader(self._on_line)
        self.read()
        if self._stream:
            self._stream.seek(0, os.SEEK_END)
        self._on_line, self._lines = on_line, LineReader(on_line)

    def end_line(self) -> None:
        """Hands on a last line that has no newline. Call it once the writer has ended."""
        if self._lines.unfinished:
            self._lines.feed(b"\n")

    def _is_another_file(self, named: os.stat_result) -> bool:
        if self._stream is None or named.st_size < self._stream.tell():
            return True
        return not os.path.samestat(named, os.fstat(self._stream.fileno()))

    def _drain(self) -> None:
        if self._stream is None:
            return
        if self._tripwire is None and os.fstat(self._stream.fileno()).st_size:
            with suppress(OSError, ValueError):  # if it cannot be mapped, its size must do
                self._tripwire = _Tripwire(self._stream)
        data = self._stream.read(_READ_BYTES)
        head = os.pread(self._stream.fileno(), len(self._head), 0)
        if len(head) < len(self._head) or (self._tripwire and self._tripwire.is_tripped()):
            self.close()  # it is read from its start when it has been opened again
            return
        if head != self._head:
            self._feed_changed_lines(head)
        self._head = head + data[: _HEAD_BYTES - len(head)]
        if data:
            self._lines.feed(data)

    def _feed_changed_lines(self, head: bytes) -> None:
        """Hands on the lines that were written over old ones. The others may be left over from an
        earlier life of the writer, and must not count again.
        """
        *lines, unfinished = head.split(b"\n")
        changed, offset = LineReader(self._on_line), 0
        for line in lines:
            if not self._head.startswith(line + b"\n", offset):
                changed.feed(line + b"\n")
            offset += len(line) + 1
        if len(head) < _HEAD_BYTES:
            self._lines.unfinished = unfinished

    def close(self) -> None:
        if self._tripwire:
            self._tripwire.close()
        if self._stream:
            self._stream.close()
        self._stream, self._tripwire, self._lines.unfinished = None, None, b""
        self._head = b""
