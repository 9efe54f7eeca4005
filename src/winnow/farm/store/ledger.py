"""The ledger on real stores: a log is a subject, and a version is a sequence number.

Three things keep damage from passing for absence. A read is the union of three replicas. Each
append names the one before it, so a hole shows. And since nothing is ever deleted, each launcher
can tell that its replica is whole by counting (see `launcher.scrub`).
"""

import uuid
import zlib
from collections.abc import Iterable, Sequence

import msgspec
from msgspec import Struct

from winnow.farm.config import QUORUM, REPLICAS
from winnow.farm.store import names
from winnow.farm.store.interface import (
    EMPTY,
    Append,
    ConflictError,
    DamagedError,
    Page,
    UnavailableError,
    UnknownOutcomeError,
)
from winnow.farm.store.links import Link, NoAnswerError, first_answers
from winnow.farm.store.streams import LEDGER, ExpectationError, Stored, Stream
from winnow.farm.store.witness import Witness

LOG_PREFIX = f"{LEDGER}.log."
APPEND_S = 4.0
HEDGE_S = 0.1


class Record(Struct, frozen=True, array_like=True):
    """An append as it is stored. It names its log, so that salvage need trust nothing else."""

    log: str
    after: int
    write_id: str
    entries: tuple[bytes, ...]

    def encode(self) -> bytes:
        body = msgspec.msgpack.encode(self)
        return zlib.crc32(body).to_bytes(4) + body

    @classmethod
    def decode(cls, data: bytes) -> "Record | None":
        if len(data) <= 4 or zlib.crc32(data[4:]).to_bytes(4) != data[:4]:
            return None
        return msgspec.msgpack.decode(data[4:], type=cls)


class ReplicatedLedger:
    def __init__(self, stream: Stream, witness: Witness) -> None:
        self._stream = stream
        self._witness = witness

    async def barrier(self) -> int:
        floor = self._witness.ledger_floor()
        barrier = await self._stream.barrier()
        self._witness.saw_commit(barrier, floor)
        return barrier

    async def read(self, logs: str, after: int = EMPTY, limit: int | None = None) -> Page:
        names.check_pattern(logs)
        appends = tuple(
            Append(record.log, version, record.entries)
            for version, record in await self._records(logs, after, limit)
        )
        return Page(appends, appends[-1].version if appends else after)

    async def append(
        self, log: str, entries: Sequence[bytes], after: int, write_id: str | None = None
    ) -> int:
        names.check_append(log, entries)
        record = Record(log, after, write_id or uuid.uuid4().hex, tuple(entries))
        floor = self._witness.ledger_floor()
        try:
            version = await self._stream.write(
                LOG_PREFIX + log, record.encode(), expect=after, try_s=1.5, patience_s=APPEND_S
            )
        except ExpectationError as refusal:
            try:
                return await self._settle(record)
            except (UnavailableError, DamagedError) as error:
                if refusal.after_a_lost_try:
                    raise UnknownOutcomeError(f"a write was not confirmed ({error})") from error
                raise
        self._witness.saw_commit(version, floor)
        return version

    async def _settle(self, refused: Record) -> int:
        """Finds out what took the place of a refused append. It may be an earlier try of ours."""
        records = await self._records(refused.log, max(refused.after - 1, EMPTY))
        for version, record in records:
            if (record.after, record.write_id) == (refused.after, refused.write_id):
                return version
        if refused.after != (records[-1][0] if records else EMPTY):
            raise ConflictError(f"the log {refused.log} is no longer at version {refused.after}")
        # Nothing did. Either a rival's write was in flight and came to nothing, or the leader
        # cannot read the end of this log, in which case another store must lead.
        await self._stream.change_leader()
        raise UnavailableError("the stores are changing their leader")

    async def _records(
        self, logs: str, after: int, limit: int | None = None
    ) -> list[tuple[int, Record]]:
        barrier = await self.barrier()
        self._witness.require_nothing_lost(after)
        # Three copies outvote two damaged ones. Once damage is known, take all the help there is.
        wanted = REPLICAS if self._witness.knows_of_damage() else QUORUM
        found: dict[int, Record] = {}

        async def read_replica(link: Link) -> None:
            await self._stream.wait_for(link, barrier)
            start, more, count = after + 1, 0, 0
            while batch := await self._stream.batch(link, LOG_PREFIX + logs, start):
                _collect(found, batch, barrier)
                start, more = batch[-1].sequence + 1, batch[-1].more
                count += len(batch)
                if start > barrier or not more or (limit is not None and count >= limit):
                    return
            if more:
                raise NoAnswerError(f"{link.name} cannot read past message {start}")

        answers = await first_answers(self._stream.links, read_replica, wanted, HEDGE_S)
        if len(answers) < QUORUM:
            raise UnavailableError(
                f"no storage quorum: {len(answers)} of {REPLICAS} stores gave an up-to-date copy"
                f" of the ledger, and {QUORUM} are needed"
            )
        records = sorted(found.items())[:limit]
        _check_chains(records, after)
        return records


def _collect(found: dict[int, Record], batch: Iterable[Stored], barrier: int) -> None:
    for stored in batch:
        if stored.sequence < barrier and stored.sequence not in found:
            record = Record.decode(stored.data)
            if record is None:
                raise NoAnswerError(f"message {stored.sequence} is damaged")
            found[stored.sequence] = record


def _check_chains(records: Iterable[tuple[int, Record]], after: int) -> None:
    heads: dict[str, int] = {}
    for version, record in records:
        follows = (
            record.after == heads[record.log] if record.log in heads else record.after <= after
        )
        if not follows:
            raise DamagedError(
                f"the log {record.log} is damaged before version {version}, on every store that"
                " answered (see docs/operations.md, Damage)"
            )
        heads[record.log] = version
