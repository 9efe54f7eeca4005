"""Makes a replica safe to start if it went down while it was catching up.

A replica that is far behind first saves its leader's snapshot, then fetches the messages that the
snapshot stands for, and syncs them only at the end. A power cut in between can spoil any block
that was not synced, and no Raft log is left to mend it from. NATS would fetch what lies after the
last message, and take every hole before that for deleted (see `recovery`).

So the blocks from the first spoilt one on are set aside, which leaves a replica that is merely
further behind. It has forgotten no vote and no entry of its log, so it may vote, and NATS will not
let it lead until it has fetched the rest. No copy that counts is lost: a replica is sent a snapshot
only when a quorum has gone on without it, and that quorum has all that it had.

A mere kill spoils nothing. But the next server syncs only what it writes itself, and would leave
the last one's blocks open to a power cut long after it has caught up. So we sync those for it.
"""

import os
from collections.abc import Iterator
from pathlib import Path

from msgspec import Struct

from winnow.farm.launcher import blocks
from winnow.farm.store.memo import sync_folder


class Trim(Struct, frozen=True):
    spoilt: list[Path]  # oldest first
    last_kept: int  # a sequence number


class _Extent(Struct, frozen=True):
    path: Path
    first: int  # of its good messages; 0 if it has none
    last: int  # of those, and of the marks that stand for deleted ones
    is_damaged: bool


def plan_trim(folder: Path, stream: str, snapshot: int, synced: int) -> Trim | None:
    """None if the replica has got as far as its snapshot. Any fault in it is then real damage.

    `snapshot` and `synced` are sequence numbers. All up to `synced` is known to have been on disk.
    """
    unsynced: list[_Extent] = []
    for extent in _newest_first(folder, stream):
        # Only a spoilt frame, and no flipped bit in the data, may hide the last message.
        if max(extent.last, blocks.highest_sequence(extent.path)) >= snapshot:
            return None
        unsynced.insert(0, extent)
        if 0 < extent.first <= synced:
            break
    last_kept = 0
    for index, extent in enumerate(unsynced):
        # The gap may be a retention's doing, and then this costs only time.
        follows_gap = index > 0 and extent.first > last_kept + 1
        if extent.is_damaged or not extent.last or follows_gap:
            spoilt = [each.path for each in unsynced[index:]]
            return Trim(spoilt, last_kept or max(extent.first - 1, 0))
        last_kept = max(last_kept, extent.last)
    return Trim([], last_kept) if snapshot else None


def sync_blocks(folder: Path, synced: int = 0) -> None:
    """Of a stream or a Raft group: all that may hold a message after `synced`."""
    paths = blocks.blocks_in(folder)
    for path in reversed(paths):
        with path.open("rb") as stream:
            os.fsync(stream.fileno())
            framed = blocks.framed_in(stream.read(), path)
        first = next((each.sequence for each in framed if not each.is_deleted), 0)
        if 0 < first <= synced:
            break
    if paths:
        sync_folder(folder / "msgs")


def _newest_first(folder: Path, stream: str) -> Iterator[_Extent]:
    for path in reversed(blocks.blocks_in(folder)):
        block = blocks.read_block(path, stream)
        sequences = [message.sequence for message in block.messages]
        last = max([*sequences, *block.deleted], default=0)
        yield _Extent(path, min(sequences, default=0), last, block.damaged_bytes > 0)
