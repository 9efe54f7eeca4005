"""How a write is committed. One store leads each epoch, and puts the calls in order.

A coordinator calls the leader of six stores with an append:

    leader        proposes it, with any other calls that are waiting, as batch 812
    each store    holds that batch in memory, unless it already holds another as 812
    leader        decides on it once four hold it, and says so along with its proposal for 813
    each store    applies 812 to its copy, syncs, and returns a hash of its answer and its content
    leader        answers, once all stores but one have the same hash as its own

So whatever a coordinator is told, by a read too, is on five disks that agree. Four are enough once
the other two have been left out (see left_out.py), or if the batch has changed nothing.

The holding is there for a leader that is reverted with its memory, and proposes another batch as
812. Without it, three disks could have the one and three the other, and nobody could tell which was
acknowledged. A busy leader loses no round trip by it.
"""

import asyncio
import collections
import contextlib
import hashlib
import itertools
import math
import secrets
import time
from dataclasses import dataclass, field

import msgspec
from msgspec import structs

from winnow.farm.config import StoreAddress
from winnow.farm.runtime.tasks import never_ending
from winnow.farm.runtime.ticks import until_next_tick_s
from winnow.farm.storage.access.calls import Batch, Caller, Head, LedgerCall, Reply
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
from winnow.farm.storage.ledger.left_out import LATE_AFTER_S, Lateness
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
    is_a_stores: bool  # which needs only a quorum, so that a fifth store can return meanwhile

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
    agreed_at_s: float = math.inf  # by a quorum

    @property
    def is_overdue(self) -> bool:
        return time.monotonic() - self.agreed_at_s > LATE_AFTER_S

    def answer(self, only_stores: bool = False) -> None:
        assert self.reply is not None
        answers = iter(self.reply.answers)
        for call in self.calls:
            own = Reply(self.reply.head, tuple(itertools.islice(answers, call.count)))
            if call.is_a_stores or not only_stores:
                call.end(own)


@dataclass
class _Link:
    """What the leader knows of one follower."""

    store: StoreAddress
    receipt: FollowerReceipt | None = None  # its last. None if the last order failed
    agreed: int = 0
    has_diverged: bool = False
    lateness: Lateness = field(default_factory=Lateness)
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
        self._unanswered: collections.deque[_Round] = collections.deque()  # though agreed on
        self._answered: Head | None = None  # how far the ledger had got in the last answer
        self._left_out: frozenset[str] = frozenset()
        self._reviewed_at_s = time.monotonic()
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
            for begun in filter(None, (*self._unanswered, *self._decided.values(), self._proposed)):
                for call in begun.calls:
                    call.end(UnknownOutcomeError(f"{self.leader} has stopped leading"))

    async def call(self, call: LedgerCall, is_a_stores: bool = False) -> Reply:
        quorum = self.members.quorum
        if not self._has_a_quorum():
            raise UnavailableError(f"{self.leader} is in touch with fewer than {quorum} stores")
        reply: asyncio.Future[Reply] = asyncio.get_running_loop().create_future()
        encoded = msgspec.msgpack.encode(call.requests)
        self._waiting.append(_WaitingCall(encoded, len(call.requests), reply, is_a_stores))
        self._has_news.set()
        try:
            async with asyncio.timeout(COMMIT_S):
                return await reply
        except TimeoutError:
            raise UnknownOutcomeError("too few stores confirmed it in time") from None

    async def admit(self, store: StoreAddress) -> Reply:
        """Commits a fresh batch for a store that wants to return, which has no vote meanwhile."""
        link = self._links.get(store.name)
        if link is None or store.identity not in self.epoch.voters:
            raise UnavailableError(f"epoch {self.epoch.number} was started without this machine")
        reply = await self.call(LedgerCall(), is_a_stores=True)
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
            is_idle = self.is_confirmed and self._proposed is None and not self._unanswered
            await _wait(self._has_news, until_next_tick_s(CONFIRM_EVERY_S) if is_idle else RETRY_S)
            self._decide()
            self._review_the_left_out()
            is_calm = self.is_confirmed and not self._is_held_up
            pause_s = CONFIRM_EVERY_S / 2 if is_calm else RETRY_S
            is_due = self._waiting or time.monotonic() - self._proposed_at_s > pause_s
            if self._proposed is None and is_due:
                calls = self._next_calls()
                self._propose(
                    msgspec.msgpack.encode([msgspec.Raw(it.encoded) for it in calls]), calls
                )
            if self._last_decided > self._copy.sequence:
                await _let_the_orders_out()
                decided = self._decided[self._last_decided]
                left_out = self._greeter.left_out
                ((decided.reply, reply_hash),) = apply(self._copy, left_out, [decided.batch])
                self._note(decided, self.leader, reply_hash)
                self._answer()

    @property
    def _is_held_up(self) -> bool:
        return bool(self._unanswered) and self._unanswered[0].is_overdue

    def _review_the_left_out(self) -> None:
        """Chooses the two voters that the next batch names, if just two have fallen behind."""
        last_s, self._reviewed_at_s = self._reviewed_at_s, time.monotonic()
        for link in self._links.values():
            owed = self._decided.get(link.agreed + 1)
            is_late = owed.is_overdue if owed else link.agreed < self._last_decided
            link.lateness.count(self._reviewed_at_s - last_s, is_late)
        behind = frozenset(name for name, link in self._links.items() if link.lateness.is_behind)
        are_two = len(behind) > 1 and len(self.members.voters) - len(behind) == self.members.quorum
        self._left_out = behind if are_two else frozenset()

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
        self._proposed = _Round(Batch(self._last_decided + 1, key, encoded, self._left_out), calls)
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
            except StoreError as error:
                link.receipt = None
                if isinstance(error, UnavailableError):
                    link.lateness.refused()
                await asyncio.sleep(RETRY_S)
                continue
            self._take(link, receipt)
            self._answer()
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
            self.epoch,
            after,
            tuple(batches),
            proposed,
            link.agreed,
            link.has_diverged,
            is_held_up=self._is_held_up,
        )

    def _take(self, link: _Link, receipt: FollowerReceipt) -> None:
        name = link.store.name
        if receipt.sequence >= self._last_decided:
            own_key = self._proposed.batch.key if self._proposed else ""
            if receipt.sequence > self._last_decided or receipt.holds not in ("", own_key):
                raise WentBackError(f"{name} has a batch from it that it does not remember")
        link.receipt = receipt
        link.lateness.answered()
        self._has_news.set()
        first = receipt.sequence - len(receipt.hashes) + 1
        for sequence, (key, reply_hash) in enumerate(receipt.hashes.items(), first):
            decided = self._decided.get(sequence)
            if decided and decided.batch.key == key:
                self._note(decided, name, reply_hash)

    def _note(self, decided: _Round, name: str, reply_hash: bytes) -> None:
        """Takes one store's answer to a batch, and notes when a quorum agrees."""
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
        if decided.agreed_at_s == math.inf:
            self._confirmed_at_s = decided.agreed_at_s = time.monotonic()
            self._unanswered.append(decided)
            if any(call.is_a_stores for call in decided.calls):
                decided.answer(only_stores=True)

    def _answer(self) -> None:
        """Answers the calls of each agreed batch, once enough stores have it."""
        while self._unanswered:
            oldest = self._unanswered[0]
            assert oldest.reply is not None
            if oldest.reply.head != self._answered and not self._is_safe(oldest.batch.sequence):
                return
            self._unanswered.popleft().answer()
            self._answered, oldest.reply, oldest.calls = oldest.reply.head, None, []

    def _is_safe(self, sequence: int) -> bool:
        """Whether all voters but one have the batch, or each that has it needs no other."""
        missing = {name for name, link in self._links.items() if link.agreed < sequence}
        if len(missing) <= 1:
            return True
        receipts = (link.receipt for name, link in self._links.items() if name not in missing)
        return missing <= self._greeter.left_out.settled(time.monotonic()) and all(
            each and each.sequence >= sequence and not each.needs & missing for each in receipts
        )


async def _wait(event: asyncio.Event, at_most_s: float) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(at_most_s):
            await event.wait()
    event.clear()


async def _let_the_orders_out() -> None:
    """Gives the event loop the turns that it needs to send them, so that all disks sync at once."""
    for _ in range(4):
        await asyncio.sleep(0)
