"""The one way in which a command writes a file for its user.

A file is written under another name, synced, and then given its own name in one step. So a full
disk, a kill or a power cut leaves either its old content or its new.

Nothing that the command has read is ever replaced, since a trace may be the only copy of a failure.
The readers of traces, scenarios, topologies and targets call `note_input`, so no command has to
list its inputs. Nothing but a plain file is replaced either. A pipe, or a device such as /dev/null,
is written to as it is, and any other special file is refused.
"""

import os
import secrets
import stat
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from pathlib import Path
from typing import BinaryIO

from winnow.trace.errors import BadInputError

# A draft's name has this much of the file's, which leaves room for the rest in any encoding.
_NAME_IN_A_DRAFT = 50
# These stand for a descriptor that is already open, even if that is of a plain file.
_OPEN_STREAMS = ("/dev/stdout", "/dev/stderr", "/dev/fd/")

# The files that the current command has used, and whether it read each before it wrote it.
_was_read_first: ContextVar[dict[Path, bool]] = ContextVar("was_read_first")


class CannotSaveError(BadInputError):
    """A file was refused as an output, or could not be written. It is as it was before."""


@contextmanager
def protecting_inputs() -> Iterator[None]:
    """Until this block ends, no file that is read in it can be saved over."""
    token = _was_read_first.set({})
    try:
        yield
    finally:
        _was_read_first.reset(token)


def note_input(path: Path) -> None:
    _was_read_first.get({}).setdefault(path.absolute(), True)


def check_output(path: Path, may_be_stream: bool = True) -> None:
    """Raises CannotSaveError if `save` would refuse this path. A command that works for long calls
    it first, once it has read its inputs.
    """
    with _reported_for(path):
        if not path.exists():
            return
        if not (may_be_stream if _is_stream(path) else path.is_file()):
            raise CannotSaveError(f"{path} is not a plain file (name a file to write)")
        if not os.access(path, os.W_OK):
            raise CannotSaveError(f"{path} is read-only (name another file to write)")
        for used, is_input in _was_read_first.get({}).items():
            if is_input and used.is_file() and used.samefile(path):
                remedy = "name another one to write"
                raise CannotSaveError(f"{path} is an input, and would be overwritten ({remedy})")


def save(path: Path, content: bytes) -> None:
    with saving(path) as stream, _reported_for(path):
        stream.write(content)


@contextmanager
def saving(path: Path, is_scratch: bool = False) -> Iterator[BinaryIO]:
    """Gives a stream whose content appears at `path` if the block ends without an error.

    A scratch file is one that Winnow has named for its own use, and is neither checked nor synced.
    """
    if not is_scratch:
        check_output(path)
    with _reported_for(path):
        is_stream = path.exists() and _is_stream(path)
        final = Path(os.path.realpath(path))  # a symbolic link stays, and its file is replaced
        # A process id would not do, since threads and containers have the same one.
        name = f".{final.name[:_NAME_IN_A_DRAFT]}.{secrets.randbits(64)}.partial"
        draft = None if is_stream else final.parent / name
        stream = path.open("ab") if draft is None else _opened_afresh(draft, final)
    try:
        yield stream
        with _reported_for(path):
            stream.close()
            if draft is not None:
                _put_in_place(draft, final, is_scratch)
        _was_read_first.get({}).setdefault(path.absolute(), False)
    finally:
        with suppress(OSError):  # the error that ended the block is the one to report
            stream.close()
        if draft is not None:
            draft.unlink(missing_ok=True)


def sync(path: Path) -> None:
    """Makes a file's content, or the names in a folder, survive a power cut."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def _is_stream(path: Path) -> bool:
    return path.is_fifo() or path.is_char_device() or str(path).startswith(_OPEN_STREAMS)


def _opened_afresh(draft: Path, final: Path) -> BinaryIO:
    """Opens a draft with no more permissions than the file that it is to replace has."""
    mode = stat.S_IMODE(final.stat().st_mode) | stat.S_IRUSR if final.exists() else 0o666
    return os.fdopen(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb")


def _put_in_place(draft: Path, final: Path, is_scratch: bool) -> None:
    if not is_scratch:
        sync(draft)
    draft.replace(final)
    if not is_scratch:
        with suppress(PermissionError):  # a folder that takes files but may not be listed
            sync(final.parent)


@contextmanager
def _reported_for(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise CannotSaveError(f"{path}: cannot be written: {error.strerror}") from error
