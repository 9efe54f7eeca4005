"""Completes the evidence that a replay has left, as a folder or as one archive of bounded size.

testbed/processes/evidence.py lists what the run itself leaves.
"""

import io
import tarfile
import zlib
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from functools import partial
from itertools import chain
from pathlib import Path

from msgspec.structs import replace

from winnow.report.pcapng import pcapng_of
from winnow.testbed.processes.evidence import LEFT_OUT
from winnow.trace.errors import BadInputError
from winnow.trace.file import encode_trace, read_trace
from winnow.trace.output import EVIDENCE
from winnow.trace.removal import remove_folder
from winnow.trace.saving import save

MOST_ARCHIVE_BYTES = 64 << 20  # and the list of what is left out
_MOST_LISTED_BYTES = 1 << 20
_PIECE_BYTES = 1 << 20


@contextmanager
def folder_for_runs(parent: Path) -> Iterator[Path]:
    """Where each run leaves its evidence, under its id. A replay can take several runs."""
    (runs := parent.absolute() / ".runs").mkdir()
    try:
        yield runs
    finally:
        remove_folder(runs)


def completed(runs: Path, run_id: str, log: Path) -> Path:
    """Adds the trace and its packets to the evidence of the run that counts, and gives that."""
    (folder := runs / run_id).mkdir(exist_ok=True)
    if log.exists():  # a run that could not start has none
        save(folder / "replay.trace", log.read_bytes())
        save(folder / "packets.pcapng", b"".join(pcapng_of(read_trace(log))))
    return folder


def log_with_evidence(runs: Path, run_id: str, log: Path) -> bytes:
    """A farm then checks, stores and guards the evidence as it does any replay's log."""
    trace, archive = read_trace(log), archive_of(completed(runs, run_id, log))
    return encode_trace(replace(trace, attachments={**trace.attachments, EVIDENCE: archive}))


def archive_of(folder: Path) -> bytes:
    """A .tar.gz of the folder's files, the smallest first, as far as they fit.

    Each is a gzip member of its own, so that one which proves too large can be left out.
    """
    listing, archive = folder / LEFT_OUT, bytearray()
    left_out = listing.read_bytes() if listing.exists() else b""
    files = (it for it in folder.rglob("*") if it.is_file() and not it.is_symlink())
    for path in sorted({*files} - {listing}, key=lambda each: each.stat().st_size):
        name, details = path.relative_to(folder), path.stat()
        try:
            with path.open("rb") as content:
                entry = _entry(name, details.st_size, content, details.st_mode)
                archive += _packed(entry, MOST_ARCHIVE_BYTES - len(archive))
        except OSError as error:
            left_out += f"{name}: all of it: {error.strerror or error}\n".encode(errors="replace")
    left_out = left_out[:_MOST_LISTED_BYTES]
    last = _entry(Path(LEFT_OUT), len(left_out), io.BytesIO(left_out)) if left_out else ()
    return bytes(archive + _packed([*last, bytes(2 * tarfile.BLOCKSIZE)], 2 * _MOST_LISTED_BYTES))


def require_plain_archive(archive: bytes) -> None:
    """Raises BadInputError unless it unpacks to plain files in one folder, as `archive_of`'s do.

    Developers unpack it on their own machines, and it comes from one worker.
    """
    try:
        with tarfile.open(fileobj=io.BytesIO(archive), mode="r:gz") as opened:
            for each in opened:
                folder, *names = each.name.split("/")
                is_inside = folder == "evidence" and names and ".." not in names
                if not (is_inside and each.type == tarfile.REGTYPE and each.mode | 0o755 == 0o755):
                    raise BadInputError(f"its evidence has {each.name!r}, which is no plain file")
    except (tarfile.TarError, OSError, EOFError, zlib.error) as error:
        raise BadInputError(f"its evidence is no archive: {error}") from error


def _entry(
    name: Path, size_bytes: int, content: io.BufferedIOBase, mode: int = 0o644
) -> Iterable[bytes]:
    head = tarfile.TarInfo(f"evidence/{name}")
    head.size, head.mode = size_bytes, mode & 0o755
    pieces = iter(partial(content.read, _PIECE_BYTES), b"")
    return chain([head.tobuf()], pieces, [bytes(-size_bytes % tarfile.BLOCKSIZE)])


def _packed(pieces: Iterable[bytes], room_bytes: int) -> bytearray:
    packer, packed = zlib.compressobj(level=1, wbits=31), bytearray()
    for piece in pieces:
        packed += packer.compress(piece)
        if len(packed) > room_bytes:
            break
    packed += packer.flush()
    if len(packed) > room_bytes:
        raise OSError("it is too large for a download (use `winnow replay --keep`)")
    return packed
