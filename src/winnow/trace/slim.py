"""The form in which a farm stores the hundreds of traces and logs that the check of one fix makes.

They all carry the same files of a controller, up to 60 MiB. So a *slim* trace only names that part
by its hash, and the farm stores the part once:

    MAGIC, the hash of the part, where it was cut out, the rest of the trace

Putting the part back gives the trace again, byte for byte. Users only ever get whole traces.
"""

import struct

from winnow.trace.blocks import DamageError, Kind, split_blocks
from winnow.trace.errors import BadInputError
from winnow.trace.hashing import blob_id

MAGIC = b"\x89WINNOW-"
_HEAD = struct.Struct(f">{len(MAGIC)}s32sI")
HEAD_BYTES = _HEAD.size
# A smaller part is not worth a second call to the stores.
_LEAST_CUT_BYTES = 2**18


def cut_files_out(trace: bytes) -> tuple[bytes, bytes]:
    """Gives the slim trace and the part that it names, or the trace and b"" if that is small."""
    try:
        blocks = split_blocks(trace)
    except DamageError as damage:
        raise BadInputError(str(damage)) from damage
    part = next((bytes(each.packed) for each in blocks if each.kind is Kind.FILES), b"")
    if len(part) < _LEAST_CUT_BYTES:
        return trace, b""
    before, _, after = trace.partition(part)
    return _HEAD.pack(MAGIC, bytes.fromhex(blob_id(part)), len(before)) + before + after, part


def files_named_by(data: bytes) -> str | None:
    """The id of the part that a slim trace lacks, or None if these bytes begin no slim trace."""
    is_slim = data.startswith(MAGIC) and len(data) >= _HEAD.size
    return _HEAD.unpack_from(data)[1].hex() if is_slim else None


def place_of_the_part(slim: bytes) -> int:
    """How many bytes of the whole trace come before the part."""
    place: int = _HEAD.unpack_from(slim)[2]
    return place


def put_files_back(slim: bytes, part: bytes) -> bytes:
    cut = _HEAD.size + place_of_the_part(slim)
    return slim[_HEAD.size : cut] + part + slim[cut:]
