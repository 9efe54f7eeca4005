"""Keeps a local search's log on disk, so that it survives Ctrl-C, SIGKILL and a power cut.

The folder holds `entries.jsonl`, one entry a line, and the replay logs that are still needed.
"""

import fcntl
import os
from collections.abc import Sequence
from pathlib import Path

from msgspec import DecodeError, json

from winnow.minimize.entries import Entry
from winnow.trace.errors import BadInputError


class WorkFolder:
    def __init__(self, path: Path, run_id: str) -> None:
        """Opens and locks the folder. What a search of another trace left in it is thrown away."""
        self.path = path
        self._entries_path = path / "entries.jsonl"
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
        self.entries = self._read(json.encode({"trace": run_id}) + b"\n")

    def append(self, entries: Sequence[Entry]) -> None:
        self._write(b"".join(json.encode(entry) + b"\n" for entry in entries))

    def log_path(self, number: int) -> Path:
        return self.path / f"attempt-{number}.trace"

    def keep_log(self, number: int) -> None:
        _sync(self.log_path(number))
        _sync(self.path)

    def close(self) -> None:
        self._file.close()

    def remove(self) -> None:
        """Removes the search's files, and the folder too unless something else is in it."""
        self._entries_path.unlink()
        self._remove_logs()
        if not any(self.path.iterdir()):
            self.path.rmdir()

    def _read(self, heading: bytes) -> list[Entry]:
        self._file.seek(0)
        data = self._file.read()
        if not data.startswith(heading):
            self._file.truncate(0)
            self._remove_logs()
            self._write(heading)
            _sync(self.path)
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

    def _remove_logs(self) -> None:
        for log in self.path.glob("*attempt-*.trace*"):
            log.unlink(missing_ok=True)


def write_whole(path: Path, data: bytes) -> None:
    """Replaces a file in one step, so a power cut leaves either its old content or its new."""
    partial = path.with_name(f".{path.name}.partial")
    try:
        partial.write_bytes(data)
        _sync(partial)
        partial.replace(path)
        _sync(path.parent)
    except OSError as error:
        raise BadInputError(f"{path}: cannot write the result: {error.strerror}") from error


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
