"""What coordinators and workers may ask of storage.

Every call ends within a few seconds for each piece that it moves, with an answer or a StoreError.
A write that returns is synced on three of five stores. No read ever takes damage for absence.
"""

from collections.abc import AsyncIterator, Callable, Sequence
from pathlib import Path
from typing import Protocol

from msgspec import Struct

# The version of a log that has never been written to.
EMPTY = 0

# The most that the entries of one append may add up to.
MAX_APPEND_BYTES = 2 * 2**20


class StoreError(Exception):
    """Storage did not do what was asked. The text says why, in words fit for a user."""


class UnavailableError(StoreError):
    """There is no quorum, or no room. Nothing was changed."""


class UnknownOutcomeError(StoreError):
    """A write was sent and not acknowledged. It may have landed, or may yet."""


class ConflictError(StoreError):
    """Someone else appended to the log first. Nothing was changed."""


class DamagedError(StoreError):
    """The data was saved, and no store within reach has a good copy."""


class NoSuchBlobError(StoreError):
    """Every store says that it has no such blob."""


class Append(Struct, frozen=True):
    """Entries that were added to a log together."""

    log: str
    version: int  # of the log after this append; rises across the whole ledger, with gaps
    entries: tuple[bytes, ...]


class Page(Struct, frozen=True):
    """What a read found, in the order in which it was written."""

    appends: tuple[Append, ...]
    # That of the last append, or the read's `after` if there is none. Read on from it, or append.
    version: int

    @property
    def entries(self) -> list[bytes]:
        return [entry for append in self.appends for entry in append.entries]


class Ledger(Protocol):
    """Named logs that change only by compare-and-set. Nothing is dropped unless a writer asks.

    A log's name is words of letters, digits, `-` and `_`, joined by dots: `job.4f2a`.
    """

    def unix_s(self) -> float:
        """The farm's time, which no one machine's clock decides (see `clock.py`).

        It may be relied on once any other call of this ledger has succeeded.
        """

    async def read(self, logs: str, after: int = EMPTY, limit: int | None = None) -> Page:
        """Every append above version `after` that anyone had seen before this call began.

        `logs` is a name, in which a `*` may stand for any one word: `job.*`. With a `limit`, only
        the first so many are given, and a page with fewer is the last.
        """

    async def append(
        self,
        log: str,
        entries: Sequence[bytes],
        after: int,
        write_id: str | None = None,
        keep_up_to: int | None = None,
    ) -> int:
        """Adds all of the entries or none, if the log is at version `after`; gives the new version.

        To settle an UnknownOutcomeError, repeat the call with the same `write_id`: it succeeds if
        either call landed, and the entries are added once.

        With `keep_up_to`, this append supersedes the log's earlier ones above that version. They
        are dropped some time later, so a reader must be content with or without them. Their
        writers too: the repeat of an append that has been dropped meets a conflict.
        """


class Blobs(Protocol):
    """Bytes of any size, named by their content (`hashing.blob_id`)."""

    async def put(self, source: bytes | Path, generation: int = 0) -> str:
        """Saves the bytes or the file, and gives the id. Safe to repeat. Streams a file."""

    async def get(self, blob_id: str) -> bytes: ...

    def stream(self, blob_id: str) -> AsyncIterator[bytes]:
        """The blob in chunks, each checked against the id before it is given out."""

    async def size_bytes(self, blob_id: str) -> int: ...

    async def delete(self, blob_id: str, generation: int = 0) -> None:
        """Only once the ledger says so (see `TraceRegistry`). Its other generations stay."""


class Bus(Protocol):
    """Messages that arrive at most once, and are lost while either end is cut off.

    A worker may publish only to `winnow.coordinator.*.MACHINE`, and hears only `winnow.roll` and
    what is under `winnow.worker.MACHINE.`, where MACHINE is the identity that its key proves. A
    coordinator may use anything under `winnow.`.
    """

    async def publish(self, subject: str, data: bytes) -> None:
        """Never waits for the stores, and never fails because of them. Up to MAX_APPEND_BYTES."""

    async def subscribe(self, subject: str, receive: Callable[[bytes], None]) -> None: ...

    async def hear_machines(self, subject: str, receive: Callable[[str, bytes], None]) -> None:
        """Gives what is published to `subject.MACHINE`, with that machine's identity."""


class StoreHealth(Struct, frozen=True):
    name: str
    state: str  # serving, catching-up, waiting or unreachable
    detail: str = ""
    free_bytes: int = 0


class Health(Struct, frozen=True):
    refusal: str | None  # why new campaigns and traces must be refused, if they must
    stores: tuple[StoreHealth, ...] = ()


class Storage(Protocol):
    @property
    def ledger(self) -> Ledger: ...

    @property
    def blobs(self) -> Blobs: ...

    @property
    def bus(self) -> Bus: ...

    def health(self) -> Health:
        """As last heard, up to two seconds ago. No promise of safety may rest on it."""

    async def require_writable(self) -> None:
        """Proves by a write that there is a quorum with room, or raises UnavailableError.

        It waits out an election, and takes at most 4 s to refuse when there is no quorum.
        """
