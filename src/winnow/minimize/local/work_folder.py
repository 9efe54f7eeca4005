"""Keeps a local search's log on disk, so that it survives Ctrl-C, SIGKILL and a power cut.

The folder holds `entries.jsonl`, one entry a line, and a subfolder with the replay logs that are
still needed. It may be a folder of the user's, so only logs that the entries name are ever deleted.
"""

import fcntl
import os
import re
from collections.abc import Sequence
from pathlib import Path

from msgspec import DecodeError, json

from winnow.minimize.entries import Entry
from winnow.trace.errors import BadInputError
from winnow.trace.saving import check_output, sync

_HEADING_START = b'{"trace":'
_STARTED = re.compile(rb'^{"entry":"started","number":(\d+)', re.MULTILINE)
# The name of a replay's log, of the draft that a killed replay has left, or of its `enough_marker`.
_LOG_NAME = re.compile(r"\.?attempt-(\d+)\.trace(\.\d+\.partial|\.enough)?")
_ENTRIES, _LOGS = "entries.jsonl", "search-logs"


def is_log_of_a_search(path: Path) -> bool:
    """Whether this file is a replay's log in a work folder, and so no result."""
    is_named_so = path.parent.name == _LOGS and _LOG_NAME.fullmatch(path.name) is not None
    return is_named_so and path.parent.with_name(_ENTRIES).is_file()


class WorkFolder:
    def __init__(self, path: Path, run_id: str) -> None:
        """Opens and locks the folder. What a search of another trace left in it is thrown away."""
        self.path = path
        self._entries_path = path / _ENTRIES
        self._logs = path / _LOGS
        try:
            path.mkdir(exist_ok=True)
            self._file = self._entries_path.open("a+b", buffering=0)
        except OSError as error:
            raise BadInputError(f"{path}: cannot work in this folder: {error.strerror}") from error
        try:
            # Unlike flock, this lock is not inherited, so it ends with this very process.
            fcntl.lockf(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError as error:
            self._file.close()
            raise BadInputError(
                f"{path}: another `winnow minimize` is working here (stop it, or change -o)"
            ) from error
        try:
            self.entries = self._read(json.encode({"trace": run_id}) + b"\n")
        except BaseException:
            self._file.close()
            raise

    def append(self, entries: Sequence[Entry]) -> None:
        self._write(b"".join(json.encode(entry) + b"\n" for entry in entries))

    def log_path(self, number: int) -> Path:
        return self._logs / f"attempt-{number}.trace"

    def keep_log(self, number: int) -> None:
        sync(self.log_path(number))
        sync(self._logs)

    def close(self) -> None:
        self._file.close()

    def remove(self) -> None:
        """Removes the search's files, and the folder too unless something else is in it."""
        logs = self._own_logs()
        self._entries_path.unlink()
        for log in logs:
            log.unlink(missing_ok=True)
        if self._logs != self.path and not any(self._logs.iterdir()):
            self._logs.rmdir()
        if not any(self.path.iterdir()):
            self.path.rmdir()

    def _read(self, heading: bytes) -> list[Entry]:
        self._file.seek(0)
        data = self._file.read()
        if not (data.startswith(_HEADING_START) or _HEADING_START.startswith(data)):
            remedy = "name another folder with --work"
            raise BadInputError(f"{self._entries_path} is not the log of a search ({remedy})")
        if data.startswith(heading) and not self._logs.is_dir():
            self._logs = self.path  # where earlier versions kept them
        elif not data.startswith(heading):
            self._begin_afresh(heading)
            return []
        # A last line with no end was cut short, so nothing was done on the strength of it.
        whole, _, _ = data.rpartition(b"\n")
        self._file.truncate(len(whole) + 1)
        decoder = json.Decoder(Entry)
        try:
            return [decoder.decode(line) for line in whole.split(b"\n")[1:]]
        except DecodeError as error:
            raise self.damaged(str(error)) from error

    def damaged(self, how: str) -> BadInputError:
        return BadInputError(f"{self.path}: damaged: {how} (delete the folder to start afresh)")

    def _write(self, data: bytes) -> None:
        try:
            while data:
                data = data[self._file.write(data) :]
            os.fdatasync(self._file.fileno())
        except OSError as error:
            raise BadInputError(
                f"{self._entries_path}: cannot write: {error.strerror} "
                "(mend that, and the same command carries on)"
            ) from error

    def _begin_afresh(self, heading: bytes) -> None:
        logs = self._own_logs()
        for log in logs:
            check_output(log)  # the user may have asked to minimize one of them
        try:
            for log in logs:
                log.unlink()
            self._file.truncate(0)
            self._logs.mkdir(exist_ok=True)
            sync(self.path)
            sync(self.path.parent)
        except OSError as error:
            text = f"{self.path}: cannot work in this folder: {error.strerror}"
            raise BadInputError(text) from error
        self._write(heading)

    def _own_logs(self) -> list[Path]:
        self._file.seek(0)
        numbers = {int(number) for number in _STARTED.findall(self._file.read())}
        named = ((path, _LOG_NAME.fullmatch(path.name)) for path in self._logs.glob("*"))
        return [path for path, match in named if match and int(match[1]) in numbers]
