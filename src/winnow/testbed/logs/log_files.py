"""Reads a controller's output line by line, from a pipe or from a log file."""

import fcntl
import mmap
import os
import re
import stat
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import cached_property
from io import BufferedIOBase
from pathlib import Path
from typing import Any, BinaryIO

import re2  # type: ignore[import-untyped]
import regex  # type: ignore[import-untyped]

from winnow.testbed.logs.log_copy import LogCopy
from winnow.testbed.logs.log_rotation import RotatedFiles, TextSum
from winnow.testbed.logs.log_writers import RewriteWatch, is_open_for_writing

# A line may hold a whole stack, or a whole table. Where many lines are kept, each is shortened.
_MAX_LINE_BYTES = 64 << 10
_MAX_KEPT_BYTES = 1 << 20  # of a longer line, to tell whether a state may have been in its end
_READ_BYTES = 1 << 20
_BLOCK_BYTES = 4096  # a program's output buffer is a multiple of this
_LONGEST_SHORT_LINE = 1000  # on which even a pattern that begins with ".*" takes a millisecond
_LONGEST_SEARCH_S = 0.5
_READ_OTHERWISE_BY_RE2 = re.compile(r"\{,|\[:")


class CutLine(str):
    """The start of a line that was too long to be searched."""

    whole: str | None  # None if it was too long even to be kept


class LineReader:
    """Takes output in pieces of any size, and calls `on_line` with each complete line."""

    def __init__(self, on_line: Callable[[str], None]) -> None:
        self._on_line = on_line
        self.unfinished = b""
        self._bytes = 0

    @property
    def last_words(self) -> str:
        """A last line that has no newline, unless a full buffer seems to have cut it in two."""
        return self.unfinished.decode(errors="replace") if self._bytes % _BLOCK_BYTES else ""

    def feed(self, data: bytes) -> None:
        self._bytes += len(data)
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


class LinePattern:
    """A target's regular expression for the lines of a log, in Python's syntax.

    Python's own engine can take minutes to fail on a long line. So such a line goes to RE2, which
    takes linear time. RE2 lacks lookarounds and backreferences, and its classes such as \\w have
    only ASCII. Where that matters, the line goes to `regex`, which can be given a time limit.
    """

    def __init__(self, pattern: str) -> None:
        self._pattern = re.compile(pattern)

    @cached_property
    def _linear(self) -> Any:
        options = re2.Options()
        options.log_errors = False
        with suppress(re2.error):
            if not _READ_OTHERWISE_BY_RE2.search(self._pattern.pattern):
                return re2.compile(self._pattern.pattern, options)
        return None

    def _search(self, text: str) -> Any:
        if len(text) <= _LONGEST_SHORT_LINE:
            return self._pattern.search(text)
        if text.isascii() and self._linear:
            return self._linear.search(text)
        return regex.search(self._pattern.pattern, text, timeout=_LONGEST_SEARCH_S)

    def search(self, line: str) -> re.Match[str] | None:
        """Finds the pattern in a line, unless the line's lost end may have changed its groups."""
        with suppress(TimeoutError):
            found: re.Match[str] | None = self._search(line)
            if not (found and isinstance(line, CutLine) and self._pattern.groupindex):
                return found
            uncut = line.whole and self._search(line.whole)
            return found if uncut and uncut.groupdict() == found.groupdict() else None
        return None

    def is_in(self, line: str) -> bool | None:
        """Whether the whole line has the pattern, or None if it is too long to tell."""
        whole = line.whole if isinstance(line, CutLine) else line
        with suppress(TimeoutError):
            if self._search(whole or line):
                return True
            return None if whole is None else False
        return None

    def may_be_in_the_end_of(self, line: str) -> bool:
        """Whether a line in which `search` found nothing may have the pattern all the same."""
        return len(line) > _LONGEST_SHORT_LINE and self.is_in(line) is not False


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


def _version_of(file: os.stat_result) -> tuple[int, int, int]:
    return file.st_ino, file.st_size, file.st_mtime_ns


class LogFile:
    """Follows a log file as `tail -F` does. It need not exist yet, and may be emptied,
    overwritten or rotated.
    """

    def __init__(
        self,
        find: Callable[[], Path],
        on_line: Callable[[str], None],
        on_late_line: Callable[[str], None] = lambda _line: None,
        on_unsure_line: Callable[[str], None] = lambda _line: None,
    ) -> None:
        """`find` gives the file's path, which changes if a link on the way to it does.

        A *late* line was found only in a copy of the log, and so may come after newer ones. An
        *unsure* one is an old line that may have been written again.
        """
        self._on_late_line, self._on_unsure_line = on_late_line, on_unsure_line
        self._deleted: set[TextSum] = set()  # the files that were gone when Winnow left them
        self.find, self._path = find, find()
        self._rotated = RotatedFiles()
        self._may_lack_a_file = False
        self._on_line = on_line
        self._lines = LineReader(on_line)
        self._stream: BinaryIO | None = None
        self._tripwire: _Tripwire | None = None
        self._copy = LogCopy()
        self._modified_ns = 0
        self._rewriting = RewriteWatch()
        self.has_existed = False
        self.first_start_ns = 0  # of a writer, by the machine's time of day
        self._as_shipped: os.stat_result | None = None  # while nothing shows that the run uses it

    def read(self, is_last: bool = False) -> None:
        """Hands on the new lines. With `is_last`, none is left for a later look to find."""
        # What was written just before a rotation is still in the old file.
        self._drain(is_last)
        self._path = self.find()
        with suppress(OSError):
            named = self._path.stat()
            self.has_existed |= not stat.S_ISDIR(named.st_mode)
            if self._as_shipped and _version_of(named) != _version_of(self._as_shipped):
                self._as_shipped = None
            if is_new := self._is_another_file(named) and stat.S_ISREG(named.st_mode):
                self._turn_to(self._path.open("rb", buffering=0))
                self._drain(is_last)
            if self._stream and (is_new or is_last or self._rotated.unreadable):
                newest = os.fstat(self._stream.fileno())
                self._rotated.search_copies(self._path, newest, self._read_late)

    @property
    def is_in_use(self) -> bool:
        """A file that came with the build may be left over from where the log used to be. So it
        counts only once it has changed, or `look_for_a_writer` has found one.
        """
        return self.has_existed and not self._as_shipped

    @property
    def is_silent(self) -> bool:
        """Whether the file is there, and nothing has touched it since its writer first started."""
        with suppress(OSError):
            return self.find().stat().st_mtime_ns <= self.first_start_ns
        return False

    def note_wipe(self) -> None:
        """Call it once Winnow has put the build's own files back, which is no use of the log."""
        with suppress(OSError):
            self._as_shipped = self._as_shipped and self.find().stat()

    def look_for_a_writer(self) -> None:
        if self._as_shipped and is_open_for_writing(self._as_shipped):
            self._as_shipped = None

    @property
    def has_lost_lines(self) -> bool:
        return self._may_lack_a_file or bool(self._rotated.unreadable)

    def _read_late(self, copy: BufferedIOBase) -> None:
        is_unknown, lines = not copy.tell(), LineReader(self._on_late_line)
        while data := copy.read(_READ_BYTES):
            self._may_lack_a_file |= is_unknown and not self._deleted <= self._rotated.texts_found
            lines.feed(data)
        if lines.unfinished:
            lines.feed(b"\n")

    def _note_text_read(self) -> TextSum:
        """A line that has no end yet is left out, so that it is read whole from any copy."""
        self._copy.size_bytes -= min(len(self._lines.unfinished), self._copy.size_bytes)
        text = TextSum(self._copy.size_bytes, self._copy.checksum())
        self._rotated.texts_read.add(text)
        return text

    def _turn_to(self, newest: BinaryIO) -> None:
        """Finishes the open file, and reads those that have had its name between the two."""
        self._drain(is_last=True)
        finished = os.fstat(self._stream.fileno()) if self._stream else None
        if self._stream and finished:
            text = self._note_text_read()
            self._deleted |= set() if finished.st_nlink else {text}
            self._rotated.note_move(self._stream, newest, self._path)
        self.close()
        self._stream = newest
        with suppress(OSError):  # the time of access tells a touch from a write
            fcntl.fcntl(newest, fcntl.F_SETFL, os.O_NOATIME)
        for stream in self._rotated.between(finished, os.fstat(newest.fileno()), self._path):
            # If the open file has been dropped, so may the next have been.
            self._may_lack_a_file |= bool(finished and not finished.st_nlink)
            with stream:
                self._rotated.read_whole(stream, self._lines.feed)

    @property
    def doubt(self) -> str:
        """Says that some of the file's lines may have been missed, or is empty."""
        if not self._rewriting.is_in_doubt:
            return ""
        return (
            f"the old lines of {self._path.name} were skipped or written again, and count only "
            "once (open a log for appending, or empty it)"
        )

    @property
    def last_words(self) -> str:
        return self._lines.last_words

    def pass_over(self) -> None:
        """Goes past what the file holds already, and hands none of it on."""
        on_line, self._on_line = self._on_line, lambda _line: None
        self._lines = LineReader(self._on_line)
        with suppress(OSError):  # an overlay now makes its copy, on which the tripwire must lie
            if self._path.is_file():
                self._path.open("ab").close()
                self._as_shipped = self._path.stat()
        with suppress(OSError):
            self._rotated.pass_over(self._path)
        self.read()
        self._drain(is_last=True)
        self._on_line, self._lines = on_line, LineReader(on_line)

    def note_start(self) -> None:
        """Call it before a writer starts. If the log was wiped since the last, no line is lost."""
        self.first_start_ns = self.first_start_ns or time.time_ns()
        if self._stream and not os.fstat(self._stream.fileno()).st_nlink:
            self._drain(is_last=True)
            self.close()
            with suppress(OSError):
                self._rotated.pass_over(self._path)

    def end_line(self) -> None:
        """Hands on a last line that has no newline. Call it once the writer has ended."""
        if self._lines.unfinished:
            self._lines.feed(b"\n")

    def _is_another_file(self, named: os.stat_result) -> bool:
        if self._stream is None or named.st_size < self._stream.tell():
            return True
        return not os.path.samestat(named, os.fstat(self._stream.fileno()))

    def _drain(self, is_last: bool = False) -> None:
        if self._stream is None:
            return
        if self._tripwire is None and os.fstat(self._stream.fileno()).st_size:
            with suppress(OSError, ValueError):  # if it cannot be mapped, its size must do
                self._tripwire = _Tripwire(self._stream)
        file, copy = self._stream.fileno(), self._copy
        unread_bytes = os.fstat(file).st_size - copy.size_bytes if is_last else 0
        data = self._stream.read(max(_READ_BYTES, unread_bytes))
        has_changed, status = copy.differs_at_an_end(file), os.fstat(file)
        has_not_grown = status.st_mtime_ns != self._modified_ns and not data
        self._modified_ns = status.st_mtime_ns
        span, changed = self._rewriting.look(status, copy.size_bytes, has_changed), {}
        if not span and (has_changed or has_not_grown or is_last or copy.is_due):
            changed = copy.changed_lines(file)
        if changed:  # their writer may have come only just now, and its offset tells more
            span = self._rewriting.look(os.fstat(file), copy.size_bytes, has_changed)
        elif has_not_grown and not span and status.st_size == copy.size_bytes:
            self._rewriting.note_new_time(file, status)
        is_shorter = os.fstat(file).st_size < copy.size_bytes
        if is_shorter or (self._tripwire and self._tripwire.is_tripped()):
            self._note_text_read()
            self.close()  # it is read from its start when it has been opened again
            return
        self._hand_on_the_unsure(file)
        if span:
            if span.start == 0:
                self._lines.unfinished = b""
            copy.write(span.start, again := os.pread(file, len(span), span.start))
            self._lines.feed(again)
        else:
            self._feed_changed_lines(changed)
        if data:
            copy.write(copy.size_bytes, data)
            self._lines.feed(data)

    def _hand_on_the_unsure(self, file: int) -> None:
        lines, size_bytes = LineReader(self._on_unsure_line), self._rewriting.take_unsure_bytes()
        for start in range(0, size_bytes, _READ_BYTES):
            lines.feed(os.pread(file, min(_READ_BYTES, size_bytes - start), start))

    def _feed_changed_lines(self, changed: dict[int, bytes]) -> None:
        """Hands on the lines that a writer which is gone has written over old ones. The others may
        be left over from before, and must not count again.
        """
        reader = LineReader(self._on_line)
        for offset, line in changed.items():
            self._copy.write(offset, line)
            reader.feed(line)
            if offset + len(line) == self._copy.size_bytes:
                self._lines.unfinished = reader.unfinished

    def close(self) -> None:
        if self._tripwire:
            self._tripwire.close()
        if self._stream:
            self._stream.close()
        self._stream, self._tripwire, self._lines.unfinished = None, None, b""
        self._copy.close()
        self._copy, self._rewriting = LogCopy(), RewriteWatch()
