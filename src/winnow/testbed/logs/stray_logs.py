"""Looks for the place to which a silent log may have moved.

One of the `logs` may get no line in a run because it is only for errors, or because the build now
logs elsewhere. The file itself cannot show which. But if no file that the run has written holds a
line that an invariant forbids, it does not matter.
"""

import os
import stat
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from winnow.testbed.logs.log_files import LineReader, LogFile
from winnow.testbed.logs.log_watch import LogWatch
from winnow.testbed.system.addresses import ProcessId
from winnow.trace.targets.target import Target

_READ_BYTES = 1 << 20
_START_BYTES = 1024  # a text has no zero byte there


def stray_texts(folder: Path, logs: Sequence[LogFile]) -> list[Path]:
    """The other text files that the run has written in its folder, if one of its logs is silent."""
    if not any(log.is_silent for log in logs):
        return []
    began_ns = min(log.first_start_ns for log in logs if log.first_start_ns)
    names = tuple(log.find().name for log in logs if not log.is_silent)  # and their rotated files
    return [it for it in _texts_written(folder, began_ns) if not it.name.startswith(names)]


def has_a_violation(text: Path, target: Target) -> bool:
    watch = LogWatch(target)
    lines = LineReader(lambda line: watch.saw(ProcessId(0, ""), line))
    with suppress(OSError), text.open("rb") as stream:
        while not watch.has_seen_any and (data := stream.read(_READ_BYTES)):
            lines.feed(data)
    lines.feed(b"\n")
    return watch.has_seen_any


def _texts_written(folder: Path, since_ns: int) -> Iterator[Path]:
    for parent, _, names in os.walk(folder):
        for path in (Path(parent, name) for name in names):
            with suppress(OSError):
                about = path.lstat()
                if stat.S_ISREG(about.st_mode) and about.st_mtime_ns > since_ns:
                    with path.open("rb") as stream:
                        is_text = b"\0" not in stream.read(_START_BYTES)
                    yield from [path] * is_text
