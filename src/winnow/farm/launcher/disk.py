"""A store's folder: NATS's files, and the stamp that says how recent they are.

stamp        see `store.roll_call`
jetstream/   NATS's own
set-aside/   damaged replicas, kept until their replacements are whole
"""

import asyncio
import shutil
import time
from collections.abc import Mapping
from pathlib import Path

from msgspec import Struct

from winnow.farm.store.memo import MemoFile, sync_folder
from winnow.farm.store.streams import LEDGER
from winnow.trace.errors import BadInputError

EVERYTHING = "everything"


class _Stamp(Struct):
    farm_id: str
    store: str
    stamp: int = 0
    stamps: dict[str, int] = {}  # the highest heard of for each store
    raft_groups: dict[str, str] = {}  # of each stream that this disk is known to hold


def stream_folder(store_folder: Path, stream: str) -> Path:
    account = "ledger" if stream == LEDGER else "blobs"
    return store_folder / "jetstream" / account / "streams" / stream


class Disk:
    def __init__(self, folder: Path, farm_id: str, name: str) -> None:
        self.folder = folder
        self.stamps: dict[str, int] = {}  # shared with the roll call
        self._farm_id = farm_id
        self._name = name
        self._file = MemoFile(folder / "stamp", _Stamp)
        self._saved = _Stamp(farm_id, name)
        self._raft_groups: dict[str, str] = {}
        self._has_its_streams = True

    @property
    def blank(self) -> bool:
        return self._saved.stamp == 0

    @property
    def intact(self) -> bool:
        return self._has_its_streams and self._saved.stamp >= self.stamps.get(self._name, 0)

    def has_had(self, stream: str) -> bool:
        return stream in self._raft_groups

    def load(self) -> None:
        saved = self._file.load() or _Stamp(self._farm_id, self._name)
        if (saved.farm_id, saved.store) != (self._farm_id, self._name):
            raise BadInputError(
                f"{self.folder} is the disk of {saved.store} in the farm {saved.farm_id}, not of"
                f" {self._name} in {self._farm_id}: check --name, --config and --dir"
            )
        self._saved = saved
        self._raft_groups = dict(saved.raft_groups)
        for name, stamp in [*saved.stamps.items(), (self._name, saved.stamp)]:
            self.stamps[name] = max(stamp, self.stamps.get(name, 0))
        self._has_its_streams = all(
            folder.is_dir() for stream in saved.raft_groups for folder in self._folders_of(stream)
        )

    def was_replaced(self) -> bool:
        return self._file.was_replaced()

    def note_streams(self, raft_groups: Mapping[str, str]) -> None:
        self._raft_groups.update(raft_groups)

    async def remember(self) -> None:
        """Saves what has been heard of the other stores."""
        if self.stamps != self._saved.stamps:
            await self._save(self._saved.stamp)

    async def stamp(self) -> None:
        """Declares the disk up to date. Only for a store that has been admitted."""
        # The clock lifts a restored disk's stamps above those of its lost future, which a store
        # that is down just now may remember. A wrong clock can only make a store wait.
        stamp = max(time.time_ns() // 10**6, self.stamps.get(self._name, 0) + 1)
        if not self._has_its_streams:
            self._raft_groups = {}
        await self._save(stamp)
        self._has_its_streams = True
        # Nobody may hear of a stamp that a power cut could still take back.
        self.stamps[self._name] = max(stamp, self.stamps.get(self._name, 0))

    def free_bytes(self) -> int:
        existing = next(path for path in [self.folder, *self.folder.parents] if path.exists())
        return shutil.disk_usage(existing).free

    def set_aside(self, stream: str) -> None:
        """Takes one stream's replica, or EVERYTHING, from NATS, which will fetch it afresh."""
        target = self.folder / "set-aside" / stream
        shutil.rmtree(target, ignore_errors=True)
        is_known = stream in self._raft_groups
        for folder in self._folders_of(stream) if is_known else [self.folder / "jetstream"]:
            if folder.exists():
                moved = target / folder.relative_to(self.folder)
                moved.parent.mkdir(parents=True, exist_ok=True)
                folder.replace(moved)
                sync_folder(folder.parent)
        self._has_its_streams = False

    async def drop_set_aside(self) -> None:
        if (self.folder / "set-aside").exists():
            await asyncio.to_thread(shutil.rmtree, self.folder / "set-aside", ignore_errors=True)

    def _folders_of(self, stream: str) -> list[Path]:
        raft = self.folder / "jetstream" / "system" / "_js_" / self._raft_groups[stream]
        return [raft, stream_folder(self.folder, stream)]

    async def _save(self, stamp: int) -> None:
        record = _Stamp(
            self._farm_id, self._name, stamp, dict(self.stamps), dict(self._raft_groups)
        )
        await asyncio.to_thread(self._file.save, record)
        self._saved = record
