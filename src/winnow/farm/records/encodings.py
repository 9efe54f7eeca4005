"""Recognizes a stored plan or build that an earlier release has encoded.

Requests are compared by the ids of such blobs, and those change with every new field of a target.
"""

import asyncio
from contextlib import suppress

import msgspec

from winnow.farm.storage.access.interface import Blobs, DamagedError, NoSuchBlobError
from winnow.trace.hashing import blob_id


async def holds_the_same(blobs: Blobs, earlier: str, wanted: bytes, shape: type) -> bool:
    """Whether the blobs differ only in their encoding."""
    if earlier == await asyncio.to_thread(blob_id, wanted):
        return True
    with suppress(NoSuchBlobError, DamagedError, msgspec.DecodeError):
        both = (await blobs.get(earlier), wanted)
        one, other = [await asyncio.to_thread(_id_of_content, each, shape) for each in both]
        return one == other
    return False


def _id_of_content(data: bytes, shape: type) -> str:
    return blob_id(msgspec.msgpack.encode(msgspec.msgpack.decode(data, type=shape)))
