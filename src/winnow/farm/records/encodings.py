"""Recognizes a stored plan or build that an earlier release has encoded.

Requests are compared by the ids of such blobs, and those change with every new field of a target.
"""

import asyncio
from contextlib import suppress

import msgspec

from winnow.farm.store.interface import Blobs, DamagedError, NoSuchBlobError
from winnow.trace.hashing import blob_id


async def holds_the_same(blobs: Blobs, earlier: str, wanted: str, shape: type) -> bool:
    """Whether the blob `earlier` would have the id `wanted`, if this release had encoded it."""

    def id_now(data: bytes) -> str:
        return blob_id(msgspec.msgpack.encode(msgspec.msgpack.decode(data, type=shape)))

    if earlier == wanted:
        return True
    with suppress(NoSuchBlobError, DamagedError, msgspec.DecodeError):
        return await asyncio.to_thread(id_now, await blobs.get(earlier)) == wanted
    return False
