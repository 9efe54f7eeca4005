"""Looks for the place to which a silent log may have moved.

One of the `logs` may get no line in a run because it is only for errors, or because the build now
logs elsewhere. The file itself cannot show which. But if no file that the run has written holds a
line that an invariant forbids, it does not matter. What has gone to the system's log cannot be
searched.
"""

import os
import stat
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path

from winnow.builds.view import resolve
from winnow.testbed.logs.log_files import LineReader, LogFile
from winnow.testbed.logs.log_watch import LogWatch
from winnow.testbed.system.addresses import ProcessId
from winnow.trace.targets.target import Target

_READ_BYTES = 1 << 20
_START_BYTES = 1024  # a text has no zero byte there
_SYSTEMS_LOGS = "/dev/log", "/var/run/syslog", "/var/run/log", "/run/systemd/journal"
# Of syslog, Loki, OpenTelemetry, Logstash, Splunk, Python's SocketHandler, GELF and Fluentd.
_LOG_SERVERS_PORTS = 514, 601, 6514, 3100, 4317, 4318, 5044, 8088, 9020, 12201, 24224


def may_log_to_the_system(logs: Sequence[LogFile], outlets: Iterable[Path]) -> bool:
    """Whether a process has called syslog, journald or a log server, and never opened one of its
    silent logs.
    """
    silent = {log.find().name for log in logs if log.is_silent}
    paths = [*outlets] if silent else []
    servers = *_SYSTEMS_LOGS, *(f"/dev/port/{each}" for each in _LOG_SERVERS_PORTS)
    has_called = any(path.is_relative_to(each) for path in paths for each in servers)
    return has_called and not silent <= {path.name for path in paths}


def stray_texts(folder: Path, logs: Sequence[LogFile], outlets: Iterable[Path]) -> list[Path]:
    """The other text files that the run has written, if one of its logs is silent. They are those
    in its folder, and those among its processes' `outlets`.
    """
    if not any(log.is_silent for log in logs):
        return []
    began_ns = min(log.first_start_ns for log in logs if log.first_start_ns)
    names = tuple(log.find().name for log in logs if not log.is_silent)  # and their rotated files
    own = (Path(parent, name) for parent, _, files in os.walk(folder) for name in files)
    outside = (resolve(str(each), str) for each in outlets)
    texts = (it for it in dict.fromkeys((*own, *outside)) if _is_text_written(it, began_ns))
    return [it for it in texts if not it.name.startswith(names)]


def has_a_violation(text: Path, target: Target) -> bool:
    watch = LogWatch(target)
    lines = LineReader(lambda line: watch.saw(ProcessId(0, ""), line))
    with suppress(OSError), text.open("rb") as stream:
        while not watch.has_seen_any and (data := stream.read(_READ_BYTES)):
            lines.feed(data)
    lines.feed(b"\n")
    return watch.has_seen_any


def _is_text_written(path: Path, since_ns: int) -> bool:
    with suppress(OSError):
        about = path.lstat()
        if stat.S_ISREG(about.st_mode) and about.st_mtime_ns > since_ns:
            with path.open("rb") as stream:
                return b"\0" not in stream.read(_START_BYTES)
    return False
