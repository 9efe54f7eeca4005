"""A store's folder: NATS's files, and the stamp that says how far they can be trusted.

stamp        see `store.roll_call`
jetstream/   NATS's own
set-aside/   damaged replicas and blocks, kept until their replacements are whole
recovery/    links to blocks, while the server starts
"""

import asyncio
import shutil
import time
from collections.abc import Mapping, Sequence
from pathlib import Path

from msgspec import Struct, structs

from winnow.farm.store.memo import MemoFile, sync_folder
from winnow.farm.store.roll_call import Leap
from winnow.farm.store.streams import LEDGER
from winnow.trace.errors import BadInputError

# These may stand in place of a stream's name.
EVERYTHING = "everything"
SETTINGS = "_meta_"  # NATS's name for the Raft group that holds the streams' settings

LEAPS_KEPT = 4


class _Stamp(Struct, frozen=True):
    farm_id: str
    store: str
    stamp: int = 0
    stamps: dict[str, int] = {}  # the highest heard of for each store
    stamps_when_running: dict[str, int] = {}  # the same, as of this disk's own last stamp
    leaps: tuple[Leap, ...] = ()
    raft_groups: dict[str, str] = {}  # of each stream that this disk is known to hold
    synced: dict[str, int] = {}  # by stream: a sequence number up to which all is on disk
    damaged: frozenset[str] = frozenset()  # to be fetched afresh
    has_forgotten: bool = False  # NATS has dropped messages from one of those


def identify(folder: Path) -> str | None:
    """The id of the farm that this is a disk of."""
    saved = MemoFile(folder / "stamp", _Stamp).load()
    return saved.farm_id if saved else None


class Disk:
    def __init__(self, folder: Path, farm_id: str, name: str) -> None:
        self.folder = folder
        self.stamps: dict[str, int] = {}  # shared with the roll call
        self.damaged: set[str] = set()
        self.has_forgotten = False
        self.leaps: tuple[Leap, ...] = ()
        self.raft_groups: dict[str, str] = {}
        self.synced: dict[str, int] = {}
        self._file = MemoFile(folder / "stamp", _Stamp)
        self._blank = self._saved = _Stamp(farm_id, name)

    @property
    def blank(self) -> bool:
        return self._saved.stamp == 0

    @property
    def intact(self) -> bool:
        return not self.has_forgotten and self._saved.stamp >= self._highest_stamp()

    @property
    def stamps_when_running(self) -> Mapping[str, int]:
        return self._saved.stamps_when_running

    def load(self) -> None:
        saved, expected = self._file.load() or self._blank, self._blank
        if (saved.farm_id, saved.store) != (expected.farm_id, expected.store):
            raise BadInputError(
                f"{self.folder} is the disk of {saved.store} in the farm {saved.farm_id}, not of"
                f" {expected.store} in {expected.farm_id}: check --name, --config and --dir"
            )
        self._saved = saved
        self.raft_groups = dict(saved.raft_groups)
        self.synced = dict(saved.synced)
        self.leaps = saved.leaps
        self.damaged = set(saved.damaged)
        for name, stamp in [*saved.stamps.items(), (saved.store, saved.stamp)]:
            self.stamps[name] = max(stamp, self.stamps.get(name, 0))
        self.has_forgotten = saved.has_forgotten
        self.note_dropped({name for path, name in self._owners().items() if not path.is_dir()})

    def note_dropped(self, streams: set[str]) -> None:
        self.damaged |= streams
        self.has_forgotten |= bool(streams)

    def was_replaced(self) -> bool:
        return self._file.was_replaced()

    def stream_folder(self, stream: str) -> Path:
        account = "ledger" if stream == LEDGER else "blobs"
        return self.folder / "jetstream" / account / "streams" / stream

    def raft_folders(self) -> dict[str, Path]:
        groups = self.raft_groups | {SETTINGS: SETTINGS} if self.raft_groups else {}
        return {name: self.raft_folder(group) for name, group in groups.items()}

    def raft_folder(self, group: str) -> Path:
        return self.folder / "jetstream" / "system" / "_js_" / group

    async def remember(self) -> None:
        """Saves what has been learnt, and leaves the stamp as it is."""
        if self._record(self._saved.stamp) != self._saved:
            await self._save(self._saved.stamp)

    async def stamp(self, on_trust: bool = False) -> None:
        """Declares the disk up to date. Only for a store that has been admitted."""
        # The clock lifts a restored disk's stamps above those of its lost future, which a store
        # that is down just now may remember. A wrong clock can only make a store wait.
        stamp = max(time.time_ns() // 10**6, self._highest_stamp() + 1)
        if on_trust:
            self.leaps = (*self.leaps, Leap(self._saved.stamp, stamp))[-LEAPS_KEPT:]
        await self._save(stamp)
        # Nobody may hear of a stamp that a power cut could still take back.
        self.stamps[self._saved.store] = max(stamp, self._highest_stamp())

    def free_bytes(self) -> int:
        existing = next(path for path in [self.folder, *self.folder.parents] if path.exists())
        return shutil.disk_usage(existing).free

    def set_aside_damaged(self) -> None:
        """Takes those replicas from NATS, which will fetch them afresh."""
        folders = self._owners()
        if self.damaged <= set(folders.values()):
            doomed = [path for path, name in folders.items() if name in self.damaged]
        else:
            doomed = [self.folder / "jetstream"]
            self.raft_groups.clear()
        for folder in filter(Path.exists, doomed):
            self._set_aside(folder)
        for stream in self.damaged:
            self.raft_groups.pop(stream, None)
        self.synced = {name: last for name, last in self.synced.items() if name in self.raft_groups}
        self.damaged.clear()
        self.has_forgotten = False

    def cut_back(self, stream: str, spoilt: Sequence[Path]) -> None:
        """Sets a replica's last blocks aside. From the end, so that a power cut leaves no hole."""
        folder = self.stream_folder(stream) / "msgs"
        # NATS's summary. It would take what is named there, and is in no block, for deleted.
        (folder / "index.db").unlink(missing_ok=True)
        sync_folder(folder)
        for block in reversed(spoilt):
            self._set_aside(block)

    async def drop_set_aside(self) -> None:
        if (self.folder / "set-aside").exists():
            await asyncio.to_thread(shutil.rmtree, self.folder / "set-aside", ignore_errors=True)

    def _set_aside(self, path: Path) -> None:
        moved = self.folder / "set-aside" / path.relative_to(self.folder)
        shutil.rmtree(moved, ignore_errors=True)
        moved.parent.mkdir(parents=True, exist_ok=True)
        path.replace(moved)
        sync_folder(path.parent)

    def _owners(self) -> Mapping[Path, str]:
        """The folders that this disk should have, and the stream that each belongs to."""
        streams = {self.stream_folder(name): name for name in self.raft_groups}
        return {path: name for name, path in self.raft_folders().items()} | streams

    def _highest_stamp(self) -> int:
        return self.stamps.get(self._saved.store, 0)

    def _record(self, stamp: int) -> _Stamp:
        return structs.replace(
            self._blank,
            stamp=stamp,
            stamps=dict(self.stamps),
            stamps_when_running=dict(
                self.stamps_when_running if stamp == self._saved.stamp else self.stamps
            ),
            leaps=self.leaps,
            raft_groups=dict(self.raft_groups),
            synced=dict(self.synced),
            damaged=frozenset(self.damaged),
            has_forgotten=self.has_forgotten,
        )

    async def _save(self, stamp: int) -> None:
        record = self._record(stamp)
        saving = asyncio.create_task(asyncio.to_thread(self._file.save, record))
        try:
            await asyncio.shield(saving)
        finally:
            # The thread cannot be cancelled, and must not overlap the next save or load.
            await saving
            self._saved = record
