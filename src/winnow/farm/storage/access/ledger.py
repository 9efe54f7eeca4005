"""A coordinator's client for the ledger, the log that the stores replicate.

Any store takes a call, which is answered once a quorum has synced it and reached the same answer
(see `launcher.leader`). One call is under way at a time, with every request that was waiting. A
request can be sent again through another store, since a write is known by its id.
"""

import asyncio
import collections
import contextlib
import random
import time
import uuid
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec

from winnow.farm.config import StoreAddress
from winnow.farm.storage.access import names
from winnow.farm.storage.access.calls import (
    Answer,
    Caller,
    Epoch,
    LedgerCall,
    Read,
    ReplacedError,
    Reply,
    Write,
)
from winnow.farm.storage.access.interface import (
    COMPACTION_LAG,
    EMPTY,
    MAX_APPEND_BYTES,
    Append,
    ConflictError,
    Page,
    StoreError,
    UnavailableError,
    UnknownOutcomeError,
)
from winnow.farm.storage.access.monitor import Landmark, StoreMonitor

# Every append carries its writer's format. A coordinator stops at the first record of a later one,
# since it would drop or skip what it does not know. So a release raises this number for any change
# of what is stored, even for a further field. RECIPES.md has the rules.
RECORD_FORMAT = 4

APPEND_S = 4.0
READ_S = 3.0
# How long a call waits for one store before it is sent to another. The wait doubles each time, in
# case all the stores are merely slow.
FIRST_TRY_S, LONGEST_TRY_S = 1.0, 4.0
RETRY_S = 0.05
# The most reads that one call carries, since each may bring back some megabytes.
READS_IN_A_CALL = 16
# Stores that get old disks start a new epoch. Those that are all reverted with their memory do not,
# but that takes longer than this.
GAP_S = 2.0

_write_decoder = msgspec.msgpack.Decoder(Write)


@dataclass(eq=False)
class _PendingRequest:
    request: Write | Read | None
    answer: asyncio.Future[Answer]
    open_tries: int = 0  # the tries that may have reached the ledger, though no answer came


class ReplicatedLedger:
    """Reads and writes the farm's replicated log on real stores, and tries another if one fails.

    It implements `Ledger` of interface.py. `run` must be running for any call to be answered.
    """

    def __init__(self, caller: Caller, monitor: StoreMonitor) -> None:
        self._caller = caller
        self._monitor = monitor
        self._waiting: list[_PendingRequest] = []
        # The ids of the latest writes of which a try has got no answer.
        self._unconfirmed = collections.deque[str](maxlen=COMPACTION_LAG)
        self._has_waiting = asyncio.Event()
        self._decree: int | None = None
        self._epoch: Epoch | None = None  # of the last answer
        self._asked_at_s = 0.0  # for that answer
        self._failed_at_s = collections.defaultdict[StoreAddress, float](lambda: -random.random())
        self._complaint = "the stores do not answer"
        # After either of these, this client is of no more use. If the ledger was replaced, the
        # coordinator must start again. If a newer release has written to it, it must be upgraded.
        self.is_replaced = asyncio.Event()
        self.is_outdated = asyncio.Event()

    def unix_s(self) -> float:
        return self._monitor.clock.unix_s()

    def taken_back_unix_s(self) -> float:
        return self._decree or 0  # a decree is the farm's time when it was made (see epochs.py)

    async def barrier(self) -> None:
        """Returns once a quorum of the stores has just agreed on the replicated log.

        It writes nothing to their disks.
        """
        await self._ask(None, READ_S)

    async def read(self, logs: str, after: int = EMPTY, limit: int | None = None) -> Page:
        names.check_pattern(logs)
        appends: list[Append] = []
        while True:
            left = None if limit is None else limit - len(appends)
            answer = await self._ask(Read(logs, after, left), READ_S)
            appends += (self._decode(version, record) for version, record in answer.found)
            after = appends[-1].version if appends else after
            if not answer.has_more:
                return Page(tuple(appends), after)

    async def append(
        self,
        log: str,
        entries: Sequence[bytes],
        after: int,
        write_id: str | None = None,
        keep_up_to: int | None = None,
    ) -> int:
        names.check_append(log, entries)
        write_id = write_id or uuid.uuid4().hex
        write = Write(log, after, write_id, tuple(entries), RECORD_FORMAT, keep_up_to)
        answer = await self._ask(write, APPEND_S)
        if answer.version is None:
            if write_id in self._unconfirmed:
                await self._require_a_rival_of(write)
            raise ConflictError(f"the log {log} is no longer at version {after}")
        return answer.version

    async def formats_in(self, logs: str, limit: int | None = None) -> set[int]:
        """The formats of the first `limit` appends to these logs, or of all."""
        formats: set[int] = set()
        after = EMPTY
        while True:
            answer = await self._ask(Read(logs, after, limit), READ_S)
            formats.update(_write_decoder.decode(record).format for _, record in answer.found)
            if limit or not answer.has_more:
                return formats
            after = answer.found[-1][0]

    async def _require_a_rival_of(self, write: Write) -> None:
        """An earlier try may have landed, unless the append that took its place is still kept."""
        with contextlib.suppress(StoreError):
            found = (await self._ask(Read(write.log, write.after, 1), APPEND_S)).found
            if all(_write_decoder.decode(record).after == write.after for _, record in found):
                return
        raise UnknownOutcomeError("a write was not confirmed, and its log has moved on since")

    def _decode(self, version: int, record: bytes) -> Append:
        write = _write_decoder.decode(record)
        if write.format > RECORD_FORMAT:
            self.is_outdated.set()
            raise UnavailableError(f"a newer Winnow has written to {write.log}: upgrade this one")
        return Append(write.log, version, write.entries)

    async def _ask(self, request: Write | Read | None, patience_s: float) -> Answer:
        waiting = _PendingRequest(request, asyncio.get_running_loop().create_future())
        self._waiting.append(waiting)
        self._has_waiting.set()
        try:
            async with asyncio.timeout(patience_s):
                return await waiting.answer
        except (TimeoutError, StoreError) as error:
            known = self._monitor.lack_of_ledger()
            reason = str(error) or known or f"no storage quorum: {self._complaint}"
            if isinstance(request, Write) and waiting.open_tries:
                raise UnknownOutcomeError(f"a write was not confirmed ({reason})") from None
            raise UnavailableError(reason) from None

    async def run(self) -> None:
        try_s = FIRST_TRY_S
        await self._monitor.clock.is_set.wait()
        while True:
            await self._has_waiting.wait()
            if not (batch := self._next_batch()):
                self._has_waiting.clear()
                continue
            store = min(self._caller.members.voters, key=self._doubts_about)
            try:
                await self._send(batch, store, try_s)
                try_s = FIRST_TRY_S
            except StoreError as error:
                self._unconfirmed += (
                    each.request.write_id
                    for each in batch
                    if isinstance(each.request, Write) and each.open_tries
                )
                self._failed_at_s[store] = time.monotonic()
                self._complaint = str(error)
                if isinstance(error, UnknownOutcomeError):
                    try_s = min(2 * try_s, LONGEST_TRY_S)
                await self._pause_or_give_up(batch, error)

    def _doubts_about(self, store: StoreAddress) -> tuple[bool, bool, bool, float]:
        """Ranks a store for the next call: serving ones first, then waiting ones, then silent ones.

        A waiting store refuses at once, while a silent one costs a timeout and leaves the outcome
        unknown. The leader goes first unless it has just failed, since the others pass calls on.
        """
        report = self._monitor.reports().get(store.name)
        failed_at_s = self._failed_at_s[store]
        if report is None:
            return True, True, True, failed_at_s
        is_preferred = report.leads and time.monotonic() - failed_at_s > LONGEST_TRY_S
        return False, not report.is_serving, not is_preferred, failed_at_s

    def _next_batch(self) -> list[_PendingRequest]:
        self._waiting = [each for each in self._waiting if not each.answer.done()]
        size_bytes = reads = 0
        for count, each in enumerate(self._waiting):
            reads += isinstance(each.request, Read)
            if isinstance(each.request, Write):
                size_bytes += sum(map(len, each.request.entries))
            if size_bytes > MAX_APPEND_BYTES or reads > READS_IN_A_CALL:
                return self._waiting[:count]
        return self._waiting[:]

    async def _send(self, batch: list[_PendingRequest], store: StoreAddress, try_s: float) -> None:
        floor, asked_at_s = self._monitor.floor(), time.monotonic()
        call = LedgerCall(self._decree, tuple(each.request for each in batch if each.request))
        for each in batch:
            each.open_tries += 1
        try:
            reply = await self._caller.ask(store, "call", call, Reply, try_s)
        except (UnavailableError, ReplacedError):
            for each in batch:
                each.open_tries -= 1
            raise
        self._monitor.saw(reply.head, floor)
        if reply.head.epoch != self._epoch or time.monotonic() - self._asked_at_s > GAP_S:
            await self._require_the_landmark(store, reply.head.epoch, try_s)
        self._epoch, self._asked_at_s = reply.head.epoch, asked_at_s
        self._decree = reply.head.epoch.decree
        answers = iter(reply.answers)
        for each in batch:
            answer = next(answers) if each.request else Answer()
            if isinstance(each.request, Write) and answer.version is not None:
                self._monitor.saw_append(answer.version, each.request)
            for version, record in answer.found[-1:]:
                self._monitor.saw_append(version, _write_decoder.decode(record))
            with contextlib.suppress(asyncio.InvalidStateError):  # its caller has given up
                each.answer.set_result(answer)

    async def _require_the_landmark(self, store: StoreAddress, epoch: Epoch, try_s: float) -> None:
        """Raises a StoreError unless the ledger still has the latest append that we have seen."""
        if (landmark := self._monitor.landmark) is None:
            return
        call = LedgerCall(epoch.decree, (Read(landmark.log, landmark.version - 1, 1),))
        reply = await self._caller.ask(store, "call", call, Reply, try_s)
        for version, record in reply.answers[0].found:
            if Landmark.of(version, _write_decoder.decode(record)) == landmark:
                return
            if landmark.version < version <= reply.head.version - COMPACTION_LAG:
                # It may just have been compacted away. Nothing proves that, so whoever remembers
                # anything of the ledger must read it afresh.
                self._monitor.landmark = None
                if self._epoch is None:
                    return
                raise ReplacedError("the ledger has moved on too far to check what was read of it")
        self._monitor.refuse_the_stores()

    async def _pause_or_give_up(self, batch: list[_PendingRequest], error: StoreError) -> None:
        if isinstance(error, ReplacedError):
            self.is_replaced.set()
        lack = self._monitor.lack_of_ledger() if self._monitor.has_asked_all else None
        if reason := str(error) if self.is_replaced.is_set() else lack:
            for each in batch:
                with contextlib.suppress(asyncio.InvalidStateError):
                    each.answer.set_exception(UnavailableError(reason))
        await asyncio.sleep(RETRY_S)
