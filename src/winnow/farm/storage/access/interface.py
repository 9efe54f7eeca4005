"""What coordinators and workers may ask of the farm's storage: a replicated log (the ledger), files
named by their hash (blobs), and messaging (the bus).

Every call ends within a few seconds for each piece that it moves, with an answer or a StoreError. A
write that returns has been synced on three stores or more. Damaged data is reported as damaged, and
never as absent.
"""

from collections.abc import AsyncIterator, Callable, Sequence
from pathlib import Path
from typing import Protocol

from msgspec import Struct

# The version of a log that has never been written to.
EMPTY = 0

# The most that the entries of one append may add up to.
MAX_APPEND_BYTES = 2 * 2**20
# An append that has been superseded stays for this many more versions. Until then, a writer that
# repeats it for want of an answer is still told that it landed.
COMPACTION_LAG = 20_000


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
    """The writes that one read of the replicated log found, in the order in which they
    were made.
    """

    appends: tuple[Append, ...]
    # The version of the last append, or the read's `after` if it found none. Pass it as `after` to
    # the next read, or to an append.
    version: int

    @property
    def entries(self) -> list[bytes]:
        return [entry for append in self.appends for entry in append.entries]


class Ledger(Protocol):
    """Named logs that change only by compare-and-set. Nothing is dropped unless a writer asks.

    A log's name is words of letters, digits, `-` and `_`, joined by dots: `job.4f2a`.
    """

    def unix_s(self) -> float:
        """The farm's time: the median of the stores' clocks, so that one wrong clock cannot shift
        it.

        It may be relied on once any other call of this ledger has succeeded.
        """

    def taken_back_unix_s(self) -> float:
        """When an operator last made the ledger go on from a backup or from some stores' copy, so
        that it may lack writes from before then. It is 0 if that has never happened.

        It too may be relied on once any other call has succeeded.
        """

    async def read(self, logs: str, after: int = EMPTY, limit: int | None = None) -> Page:
        """Reads the writes to a log above version `after`, including all that have been
        acknowledged.

        `logs` is a log's name, in which a `*` may stand for any one word, or for the end of one:
        `job.*`. With a `limit`, at most that many are given, and a page with fewer is the last.
        """

    async def append(
        self,
        log: str,
        entries: Sequence[bytes],
        after: int,
        write_id: str | None = None,
        keep_up_to: int | None = None,
    ) -> int:
        """Appends all the entries or none, if the log is at version `after`. Returns its new
        version.

        After an UnknownOutcomeError, repeat the call with the same `write_id`: it succeeds if
        either call landed, and the entries are added once.

        With `keep_up_to`, this append supersedes the log's earlier ones above that version. They
        are dropped some time later, so a reader must be content with or without them. Their writers
        too: the repeat of an append that has been dropped meets a conflict.
        """


class Blobs(Protocol):
    """Stores files of any size, called blobs. Each is named by its hash (`hashing.blob_id`)."""

    async def put(self, source: bytes | Path, generation: int = 0) -> str:
        """Saves these bytes or this file as a blob, and gives its id. It is safe to repeat."""

    async def get(self, blob_id: str) -> bytes: ...

    def stream(self, blob_id: str) -> AsyncIterator[bytes]:
        """The blob in chunks, each checked against the id before it is given out."""

    async def size_bytes(self, blob_id: str) -> int: ...

    async def generations(self, blob_id: str) -> set[int]:
        """The generations of which there is a copy."""

    async def delete(self, blob_id: str, generation: int = 0) -> None:
        """Deletes a stored file. Call it only once the replicated log records the deletion.

        Bytes that are saved again after a deletion get a higher `generation`, and only the
        generation that is named is deleted. See `TraceRegistry`.
        """

    async def are_in_reach(self) -> bool:
        """Whether as many stores answer as must save a blob. Even a refusal is an answer."""


class Bus(Protocol):
    """Messages that arrive at most once, and are lost while either end is cut off.

    A worker may publish only to `winnow.coordinator.*.MACHINE`, and hears only `winnow.roll` and
    what is under `winnow.worker.MACHINE.`, where MACHINE is the identity that its key proves. A
    coordinator may use anything under `winnow.`.
    """

    async def publish(self, subject: str, data: bytes) -> None:
        """Sends up to MAX_APPEND_BYTES.

        It never waits for the stores, and never fails. A message that is too large is dropped.
        """

    async def subscribe(self, subject: str, receive: Callable[[bytes], None]) -> None: ...

    async def hear_machines(self, subject: str, receive: Callable[[str, bytes], None]) -> None:
        """Calls `receive` for each message published to `subject.MACHINE`, with that machine's
        identity.
        """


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
        """The state of each store, and any reason to refuse new work, as of up to two seconds ago.

        It may be stale, so it is only for display and for quick refusals.
        """

    async def bases(self) -> list[int]:
        """The generations from which traces have been counted: 0, and one for each restore.

        The last is the one in use. See restores.py.
        """

    async def require_writable(self) -> None:
        """Proves by a write that there is a quorum with room, or raises UnavailableError.

        It waits out an election, and takes at most 4 s to refuse when there is no quorum.
        """
