"""How a write is committed. One store leads each epoch, and puts the calls in order.

A coordinator calls the leader of six stores with an append:

    leader        proposes it, with any other calls that are waiting, as batch 812
    each store    holds that batch in memory, unless it already holds another as 812
    leader        decides on it once four hold it, and says so along with its proposal for 813
    each store    applies 812 to its copy, syncs, and returns a hash of its answer and its content
    leader        answers, once four have the same hash as its own

So whatever a coordinator is told, by a read too, is on a quorum of disks that agree.

The holding is there for a leader that is reverted with its memory, and proposes another batch as
812. Without it, three disks could have the one and three the other, and nobody could tell which was
acknowledged. A busy leader loses no round trip by it.
"""

import asyncio
import collections
import contextlib
import hashlib
import math
import secrets
import time
from dataclasses import dataclass, field

import msgspec
from msgspec import structs

from winnow.farm.config import StoreAddress
from winnow.farm.runtime.tasks import never_ending
from winnow.farm.runtime.ticks import until_next_tick_s
from winnow.farm.storage.access.calls import Batch, Caller, LedgerCall, Reply
from winnow.farm.storage.access.interface import (
    MAX_APPEND_BYTES,
    StoreError,
    UnavailableError,
    UnknownOutcomeError,
)
from winnow.farm.storage.access.members import Members
from winnow.farm.storage.ledger.copy import Copy
from winnow.farm.storage.ledger.follower import (
    COMMIT_S,
    CONFIRMED_FOR_S,
    DivergedError,
    FollowerReceipt,
    LeaderOrder,
    apply,
)
from winnow.farm.storage.ledger.greeter import Greeter
from winnow.farm.storage.ledger.watchdog import pulse
from winnow.farm.storage.ledger.witnesses import WentBackError

# A leader that has nothing to commit proves this often that a quorum still agrees with it.
CONFIRM_EVERY_S = 0.5
# A follower that has missed more batches than the leader keeps catches up from a copy instead.
KEPT_BATCHES, KEPT_BYTES = 5000, 64 * 2**20
CALLS_IN_A_BATCH = 16
BATCHES_IN_AN_ORDER = 100
RETRY_S = 0.1


@dataclass
class _WaitingCall:
    encoded: bytes
    count: int  # of its requests
    reply: asyncio.Future[Reply]

    def end(self, outcome: Reply | StoreError) -> None:
        if self.reply.done():
            return
        if isinstance(outcome, Reply):
            self.reply.set_result(outcome)
        else:
            self.reply.set_exception(outcome)


@dataclass
class _Round:
    """A batch, the calls that wait for it, and the hash of each store's answer so far."""

    batch: Batch
    calls: list[_WaitingCall] = field(default_factory=list)
    reply: Reply | None = None
    hashes: dict[str, bytes] = field(default_factory=dict)


@dataclass
class _Link:
    """What the leader knows of one follower."""

    store: StoreAddress
    receipt: FollowerReceipt | None = None  # its last. None if the last order failed
    agreed: int = 0
    has_diverged: bool = False
    has_news: asyncio.Event = field(default_factory=asyncio.Event)


class Leader:
    """Commits the reads and writes of one epoch, among the voters with which that was started."""

    def __init__(
        self, members: Members, copy: Copy, caller: Caller, greeter: Greeter, unfinished: bytes
    ) -> None:
        """`unfinished` has the calls that the epoch before may have decided last, if any."""
        assert copy.head is not None
        self.leader = greeter.name
        self.epoch = copy.head.epoch
        self.members = members
        self._copy = copy
        self._caller = caller
        self._greeter = greeter
        self._links = {
            each.name: _Link(each) for each in members.voters if each.name != self.leader
        }
        self._waiting: collections.deque[_WaitingCall] = collections.deque()
        self._proposed: _Round | None = None
        self._decided: dict[int, _Round] = {}  # by sequence, the oldest first
        self._last_decided = 0
        self._kept_bytes = 0
        self._has_news = asyncio.Event()
        self._proposed_at_s = self._confirmed_at_s = -math.inf
        self._has_ended = False
        if unfinished:
            self._propose(unfinished, [])

    @property
    def is_confirmed(self) -> bool:
        """Whether a quorum has lately given the same answer as this store."""
        return time.monotonic() - self._confirmed_at_s < CONFIRMED_FOR_S and self._has_a_quorum()

    @property
    def held(self) -> Batch | None:
        """The batch that comes after the last one in this store's copy."""
        following = self._decided.get(self._copy.sequence + 1, self._proposed)
        return following.batch if following else None

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(never_ending(self._keep_committing()))
                for link in self._links.values():
                    tasks.create_task(never_ending(self._keep_ordering(link)))
        finally:
            self._has_ended = True
            for call in self._waiting:
                call.end(UnavailableError("the stores have no leader"))
            for begun in filter(None, (*self._decided.values(), self._proposed)):
                for call in begun.calls:
                    call.end(UnknownOutcomeError(f"{self.leader} has stopped leading"))

    async def call(self, call: LedgerCall) -> Reply:
        quorum = self.members.quorum
        if not self._has_a_quorum():
            raise UnavailableError(f"{self.leader} is in touch with fewer than {quorum} stores")
        reply: asyncio.Future[Reply] = asyncio.get_running_loop().create_future()
        self._waiting.append(
            _WaitingCall(msgspec.msgpack.encode(call.requests), len(call.requests), reply)
        )
        self._has_news.set()
        try:
            async with asyncio.timeout(COMMIT_S):
                return await reply
        except TimeoutError:
            raise UnknownOutcomeError(f"{quorum} stores did not confirm it in time") from None

    async def admit(self, store: StoreAddress) -> Reply:
        """Commits a fresh batch for a store that wants to return, which has no vote meanwhile."""
        link = self._links.get(store.name)
        if link is None or store.identity not in self.epoch.voters:
            raise UnavailableError(f"epoch {self.epoch.number} was started without this machine")
        reply = await self.call(LedgerCall())
        link.has_diverged = False
        return reply

    def _has_a_quorum(self) -> bool:
        return not self._has_ended and 1 + len(self._receipts()) >= self.members.quorum

    def _receipts(self) -> list[FollowerReceipt]:
        """The last receipt of each follower that answers, and is in touch."""
        links = (self._links.get(name) for name in self._greeter.in_touch)
        return [link.receipt for link in links if link and link.receipt]

    async def _keep_committing(self) -> None:
        while True:
            pulse()
            is_idle = self.is_confirmed and self._proposed is None
            await _wait(self._has_news, until_next_tick_s(CONFIRM_EVERY_S) if is_idle else RETRY_S)
            self._decide()
            pause_s = CONFIRM_EVERY_S / 2 if self.is_confirmed else RETRY_S
            is_due = self._waiting or time.monotonic() - self._proposed_at_s > pause_s
            if self._proposed is None and is_due:
                calls = self._next_calls()
                self._propose(
                    msgspec.msgpack.encode([msgspec.Raw(it.encoded) for it in calls]), calls
                )
            if self._last_decided > self._copy.sequence:
                await _let_the_orders_out()
                decided = self._decided[self._last_decided]
                ((decided.reply, reply_hash),) = apply(self._copy, [decided.batch])
                self._note(decided, self.leader, reply_hash)

    def _next_calls(self) -> list[_WaitingCall]:
        calls: list[_WaitingCall] = []
        size_bytes = 0
        while self._waiting and len(calls) < CALLS_IN_A_BATCH and size_bytes < MAX_APPEND_BYTES:
            if not (call := self._waiting.popleft()).reply.done():
                calls.append(call)
                size_bytes += len(call.encoded)
        return calls

    def _propose(self, encoded: bytes, calls: list[_WaitingCall]) -> None:
        # A reverted VM may draw the same random numbers again, so the content is in the key too.
        key = secrets.token_hex(4) + hashlib.sha256(encoded).hexdigest()[:24]
        self._proposed = _Round(Batch(self._last_decided + 1, key, encoded), calls)
        self._proposed_at_s = time.monotonic()
        self._wake_the_links()

    def _decide(self) -> None:
        if (proposed := self._proposed) is None:
            return
        holders = 1 + sum(receipt.holds == proposed.batch.key for receipt in self._receipts())
        if holders < self.members.quorum:
            return
        self._proposed, self._last_decided = None, proposed.batch.sequence
        self._decided[self._last_decided] = proposed
        self._kept_bytes += len(proposed.batch.calls)
        while len(self._decided) > KEPT_BATCHES or self._kept_bytes > KEPT_BYTES:
            oldest = self._last_decided - len(self._decided) + 1
            self._kept_bytes -= len(self._decided.pop(oldest).batch.calls)
        self._wake_the_links()

    def _wake_the_links(self) -> None:
        for link in self._links.values():
            link.has_news.set()

    async def _keep_ordering(self, link: _Link) -> None:
        """Each follower has one order under way at most, so a slow one holds up no other."""
        while True:
            order = self._order_for(link)
            try:
                receipt = await self._caller.ask(
                    link.store, "order", order, FollowerReceipt, COMMIT_S
                )
            except StoreError:
                link.receipt = None
                await asyncio.sleep(RETRY_S)
                continue
            self._take(link, receipt)
            if receipt.sequence == self._last_decided and (receipt.holds or not self._proposed):
                link.has_news.clear()
                await _wait(link.has_news, CONFIRM_EVERY_S + RETRY_S)

    def _order_for(self, link: _Link) -> LeaderOrder:
        if (receipt := link.receipt) is None:
            return LeaderOrder(self.epoch, after=-1)  # which only asks how far it has got
        after, batches, size_bytes = receipt.sequence, list[Batch](), 0
        if after < self._last_decided and after + 1 not in self._decided:
            return LeaderOrder(self.epoch, after, is_left_behind=True)
        while len(batches) < BATCHES_IN_AN_ORDER and size_bytes < MAX_APPEND_BYTES:
            if (decided := self._decided.get(after + len(batches) + 1)) is None:
                break
            is_held = decided.batch.key == receipt.holds
            batches.append(structs.replace(decided.batch, calls=b"") if is_held else decided.batch)
            size_bytes += len(batches[-1].calls)
        is_level = after + len(batches) == self._last_decided
        proposed = self._proposed.batch if self._proposed and is_level else None
        if proposed and proposed.key == receipt.holds:
            proposed = None
        return LeaderOrder(
            self.epoch, after, tuple(batches), proposed, link.agreed, link.has_diverged
        )

    def _take(self, link: _Link, receipt: FollowerReceipt) -> None:
        name = link.store.name
        if receipt.sequence >= self._last_decided:
            own_key = self._proposed.batch.key if self._proposed else ""
            if receipt.sequence > self._last_decided or receipt.holds not in ("", own_key):
                raise WentBackError(f"{name} has a batch from it that it does not remember")
        link.receipt = receipt
        self._has_news.set()
        first = receipt.sequence - len(receipt.hashes) + 1
        for sequence, (key, reply_hash) in enumerate(receipt.hashes.items(), first):
            decided = self._decided.get(sequence)
            if decided and decided.batch.key == key:
                self._note(decided, name, reply_hash)

    def _note(self, decided: _Round, name: str, reply_hash: bytes) -> None:
        """Takes one store's answer to a batch, and answers its calls once a quorum agrees."""
        decided.hashes[name] = reply_hash
        ((commonest, count),) = collections.Counter(decided.hashes.values()).most_common(1)
        if count < self.members.quorum or self.leader not in decided.hashes:
            return
        if decided.hashes[self.leader] != commonest:
            raise DivergedError("its copy of the ledger differs from that of a quorum")
        for follower in decided.hashes.keys() - {self.leader}:
            link = self._links[follower]
            if decided.hashes[follower] == commonest:
                link.agreed = max(link.agreed, decided.batch.sequence)
            else:
                link.has_diverged = True
                del decided.hashes[follower]
        if (reply := decided.reply) is not None:
            self._confirmed_at_s = time.monotonic()
            answers = iter(reply.answers)
            for call in decided.calls:
                call.end(Reply(reply.head, tuple(next(answers) for _ in range(call.count))))
            decided.reply, decided.calls = None, []


async def _wait(event: asyncio.Event, at_most_s: float) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(at_most_s):
            await event.wait()
    event.clear()


async def _let_the_orders_out() -> None:
    """Gives the event loop the turns that it needs to send them, so that all disks sync at once."""
    for _ in range(4):
        await asyncio.sleep(0)
