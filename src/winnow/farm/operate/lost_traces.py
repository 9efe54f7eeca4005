"""Holds the ledger's list of acknowledged traces against what the stores have.

The stores compare their listings only with each other's, and a trace that has vanished from all of
them is in none. A running store misses its own copies, but cannot know of those that went while it
was stopped, or with its disk.
"""

import collections
import tempfile
from functools import partial
from pathlib import Path

import msgspec

from winnow.farm.blobs.sealed import Key
from winnow.farm.config import Access
from winnow.farm.operate.backup import patiently
from winnow.farm.records.trace_registry import Mark, Saved
from winnow.farm.store.client import ReplicatedStorage, connect
from winnow.farm.store.interface import EMPTY, DamagedError, NoSuchBlobError

MARKS_AT_ONCE = 10_000
# Each takes a dozen calls to prove, so the search ends once it has found this many.
MOST_NAMED = 100
# An operator gives a trace up with a tombstone for this generation plus the version of its mark. No
# copy has such a generation, and a trace that is submitted again gets a new version.
GIVEN_UP = 10**16

_decoder: msgspec.json.Decoder[Mark] = msgspec.json.Decoder(Mark)


async def find_lost_traces(access: Access) -> list[Key]:
    """The traces that the ledger calls saved, and of which no store has a copy.

    Each is given as the key of the tombstone that would give it up, and so leave it out of these.
    """
    lost: list[Key] = []
    with tempfile.TemporaryDirectory() as scratch:
        async with connect(access, Path(scratch)) as storage:
            for prefix, saved in (await _saved_by_prefix(storage)).items():
                listing = await patiently(partial(storage.blobs.listing, prefix))
                listed = {name.partition(".")[0] for name in listing.copies}
                for trace in sorted(saved.keys() - listed):
                    key = Key(trace, GIVEN_UP + saved[trace])
                    if len(lost) >= MOST_NAMED or str(key) in listing.tombstones:
                        continue
                    if await patiently(partial(_is_lost, storage, trace, saved[trace])):
                        lost.append(key)
    return sorted(lost)


async def _saved_by_prefix(storage: ReplicatedStorage) -> dict[str, dict[str, int]]:
    """The version of each saved trace's mark, by the first digit of the trace's id."""
    saved: dict[str, dict[str, int]] = collections.defaultdict(dict)
    after = EMPTY
    while True:
        page = await patiently(partial(storage.ledger.read, "trace.*", after, MARKS_AT_ONCE))
        for append in page.appends:
            trace, mark = append.log.removeprefix("trace."), _decoder.decode(append.entries[-1])
            if isinstance(mark, Saved):
                saved[trace[0]][trace] = append.version
            else:
                saved[trace[0]].pop(trace, None)
        if len(page.appends) < MARKS_AT_ONCE:
            return saved
        after = page.version


async def _is_lost(storage: ReplicatedStorage, trace: str, version: int) -> bool:
    """A listing is no proof, since repair may have moved a copy, or the retention deleted it."""
    try:
        await storage.blobs.size_bytes(trace)
    except (NoSuchBlobError, DamagedError):
        return not (await storage.ledger.read(f"trace.{trace}", version)).appends
    return False
