"""How a write is committed: NATS puts requests in order, and each store applies them to its copy.

A coordinator calls store2 with an append:

    store2        publishes it to the stream
    NATS          commits it by Raft, as message 812, and tells all five
    each store    applies 812 to its copy, syncs, and sends store2 a hash of its answer and content
    store2        answers, once two others have sent the same hash as its own

So whatever a coordinator is told, by a read too, is on three disks that agree. Nothing rests on
NATS's own files, and the stream is only the last few thousand messages, in memory.

NATS passes a message over one route at most. If two stores lack the route between them, any third
that hears both passes their hellos and the committed messages on, and can itself commit as usual.
"""

import asyncio
import collections
import contextlib
import hashlib
import logging
import threading
import time
import uuid
from dataclasses import dataclass, field
from functools import partial

import msgspec
import nats.errors
from msgspec import Struct
from nats.aio.client import Client
from nats.aio.msg import Msg

from winnow.farm.config import QUORUM, StoreAddress
from winnow.farm.launcher import server
from winnow.farm.launcher.addresses import StoreAddresses
from winnow.farm.launcher.copy import Copy, send
from winnow.farm.launcher.watchdog import pulse
from winnow.farm.launcher.witnesses import Founding, Greeting, WentBackError, Witnesses
from winnow.farm.store.calls import Caller, Read, Reply, Write
from winnow.farm.store.interface import StoreError, UnavailableError, UnknownOutcomeError
from winnow.farm.tasks import never_ending

HELLO_EVERY_S = 0.25
# A store proposes nothing unless it has heard two others within this time. A leader that is cut off
# would take its messages and never commit them, and NATS takes 2 s to undo each such message
# afterwards.
HEARD_WITHIN_S = 1.5
# After this long without a hello from a store, this one asks the others to pass its hellos on.
NEIGHBOUR_S = 0.75
COMMIT_S = 3.0
# A store that has nothing to commit proves this often that it still agrees with the others.
CONFIRM_EVERY_S = 0.5
CONFIRMED_FOR_S = 3.0
# A store fetches the messages that it has missed from the stream, one by one. If it has missed more
# than this, a snapshot from another store is quicker.
LONGEST_GAP = 50
MOST_UNAPPLIED = 2000
RETRY_S = 0.1

_SEQUENCE = "Nats-Sequence"

logger = logging.getLogger(__name__)


class DivergedError(Exception):
    """Three other stores agree on the replicated log, and this store's copy differs from theirs."""


class MisledError(Exception):
    """This store had a majority only by counting a store that was reverted to an earlier state.

    What its NATS server committed may be wrong, so it must stop, and rejoin as after a restart.
    """


class _Proposal(Struct, frozen=True, array_like=True):
    proposer: str
    key: str
    requests: list[Write | Read]


class _Receipt(Struct, frozen=True, array_like=True):
    key: str
    store: str
    reply_hash: bytes


class _Hello(Struct, frozen=True, array_like=True):
    store: str
    sequence: int
    # None if the store has found that it went back in time, and is stopping
    greeting: Greeting | None
    # The stores whose hellos reach it with no other store's help. Earlier releases do not say.
    neighbours: frozenset[str] | None = None
    # These two are as in `StoreAddresses`. Earlier releases do not say.
    address: StoreAddress | None = None
    overruled: frozenset[str] = frozenset()


@dataclass
class _Round:
    """One set of requests that this store is committing, and the hash of each store's answer so
    far.

    The requests are answered once three stores have given the same hash.
    """

    key: str = field(default_factory=lambda: uuid.uuid4().hex)
    reply: Reply | None = None
    hashes: dict[str, bytes] = field(default_factory=dict)
    has_news: asyncio.Event = field(default_factory=asyncio.Event)


class Replica:
    """Commits coordinators' reads and writes through NATS's Raft log, on one store.

    It proposes the requests that this store receives, and applies every committed request, in
    order, to the store's own copy of the data.
    """

    def __init__(
        self,
        addresses: StoreAddresses,
        copy: Copy,
        client: Client,
        caller: Caller,
        founding: Founding | None = None,
    ) -> None:
        self._addresses = addresses
        self._name = name = addresses.own.name
        self._copy = copy
        self._client = client
        self._caller = caller
        self._calls: collections.deque[tuple[list[Write | Read], asyncio.Future[Reply]]]
        self._calls = collections.deque()
        self._has_calls = asyncio.Event()
        self._round = _Round()
        self._unapplied: dict[int, bytes] = {}
        self._newest = copy.sequence  # the highest sequence number known to be committed
        self._is_behind = asyncio.Event()
        self._confirmed_at_s = -CONFIRMED_FOR_S
        # For each other store, when it last said hello, and how far it had got.
        self.heard: dict[str, tuple[float, int]] = {}
        # The same for the hellos that came directly: when the last did, and whom it named so.
        self._neighbours: dict[str, tuple[float, frozenset[str] | None]] = {}
        # how many of its own hellos NATS has passed back, which shows that NATS is alive
        self.echoes = 0
        self._witnesses = Witnesses(name, copy.sequence, time.monotonic(), founding)
        self._reason_to_leave: WentBackError | MisledError | None = None
        self._of_an_earlier_release: set[str] = set()  # those whose hellos were dropped for it

    @property
    def unheeded(self) -> set[str]:
        """The stores that count as lost: it drops their hellos until their machines answer."""
        return {it for it in self._of_an_earlier_release if not self._addresses.has_answered(it)}

    @property
    def reach(self) -> int:
        """How many stores are in touch with this one, counting itself."""
        since_s = time.monotonic() - HEARD_WITHIN_S
        return 1 + sum(at_s > since_s for at_s, _ in self.heard.values())

    @property
    def is_confirmed(self) -> bool:
        """Whether two other stores have lately given the same answer as this one to a committed
        request.

        That shows that a majority is running, and that this store's data agrees with theirs.
        """
        return time.monotonic() - self._confirmed_at_s < CONFIRMED_FOR_S

    @property
    def is_unbroken(self) -> bool:
        has_stood_still = self._witnesses.has_stood_still(time.monotonic())
        return self._reason_to_leave is None and not has_stood_still

    async def call(self, requests: list[Write | Read]) -> Reply:
        reply: asyncio.Future[Reply] = asyncio.get_running_loop().create_future()
        self._calls.append((requests, reply))
        self._has_calls.set()
        try:
            async with asyncio.timeout(2 * COMMIT_S):
                return await reply
        except TimeoutError:
            raise UnknownOutcomeError(f"{self._name} could not commit in time") from None

    async def start(self, tasks: asyncio.TaskGroup) -> None:
        await self._client.subscribe(server.COMMITTED, cb=self._on_committed)
        await self._client.subscribe(f"receipt.{self._name}", cb=self._on_receipt)
        await self._client.subscribe("hello", cb=self._on_hello)
        await self._client.subscribe(f"passed-on.{self._name}.*", cb=self._on_passed_on)
        for loop in (self._keep_greeting, self._keep_proposing, self._keep_applying):
            tasks.create_task(never_ending(loop()))
        tasks.create_task(never_ending(self._keep_ticking()))

    async def _keep_ticking(self) -> None:
        """Shows that this machine runs, from a thread, since a sync blocks the event loop."""
        has_ended = threading.Event()

        def tick() -> None:
            while not has_ended.wait(HELLO_EVERY_S):
                self._witnesses.tick(time.monotonic())

        threading.Thread(target=tick, daemon=True).start()
        try:
            await asyncio.Future()
        finally:
            has_ended.set()

    async def _keep_greeting(self) -> None:
        while self._reason_to_leave is None:
            try:
                greeting = self._witnesses.greet(time.monotonic())
            except WentBackError as error:
                await self._leave(error)
                raise
            await self._say_hello(greeting, self._current_neighbours())
            await asyncio.sleep(HELLO_EVERY_S)
        raise self._reason_to_leave

    async def _keep_proposing(self) -> None:
        """Commits the reads and writes that coordinators have sent to this store, and answers them.

        It puts several waiting requests into one message for NATS's Raft log, and has only one such
        message under way at a time. When none are waiting it commits an empty one, to prove that
        this store still agrees with the others.
        """
        task = asyncio.current_task()
        assert task is not None
        while not task.cancelling():
            pulse()
            if not self._calls:
                self._has_calls.clear()
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(CONFIRM_EVERY_S if self.is_confirmed else RETRY_S):
                        await self._has_calls.wait()
            # A call carries at most one full append, and a message has room for four.
            count = min(len(self._calls), server.APPENDS_IN_A_MESSAGE)
            calls = [self._calls.popleft() for _ in range(count)]
            try:
                reply = await self._commit([each for requests, _ in calls for each in requests])
            except StoreError as error:
                for _, waiting in calls:
                    with contextlib.suppress(asyncio.InvalidStateError):
                        waiting.set_exception(error)
                continue
            self._confirmed_at_s = time.monotonic()
            answers = iter(reply.answers)
            for requests, waiting in calls:
                own = Reply(reply.head, tuple(next(answers) for _ in requests))
                with contextlib.suppress(asyncio.InvalidStateError):
                    waiting.set_result(own)

    async def _commit(self, requests: list[Write | Read]) -> Reply:
        if self.reach < QUORUM:
            raise UnavailableError(f"{self._name} is in touch with fewer than {QUORUM} stores")
        self._round = this = _Round()
        proposal = msgspec.msgpack.encode(_Proposal(self._name, this.key, requests))
        try:
            async with asyncio.timeout(COMMIT_S):
                self._learn_of(await server.publish(self._client, proposal, COMMIT_S))
                while not self._is_agreed(this):
                    this.has_news.clear()
                    await this.has_news.wait()
        except nats.errors.NoRespondersError:
            raise UnavailableError("the stores have no leader") from None
        except (TimeoutError, nats.errors.Error):
            raise UnknownOutcomeError(f"{QUORUM} stores did not confirm it in time") from None
        assert this.reply is not None
        return this.reply

    def _is_agreed(self, this: _Round) -> bool:
        if self._name not in this.hashes:
            return False
        ((commonest, count),) = collections.Counter(this.hashes.values()).most_common(1)
        if count >= QUORUM and commonest != this.hashes[self._name]:
            raise DivergedError("its copy of the ledger differs from that of three others")
        return count >= QUORUM

    async def _keep_applying(self) -> None:
        copy = self._copy
        while True:
            if copy.sequence >= self._newest:
                self._is_behind.clear()
                await self._is_behind.wait()
            # Nothing is applied while fewer than three stores are in touch. NATS may have counted a
            # store that has gone back in time towards its own quorum.
            while self.reach < QUORUM:
                await asyncio.sleep(RETRY_S)
            proposals: list[_Proposal] = []
            while data := self._unapplied.pop(copy.sequence + len(proposals) + 1, None):
                proposals.append(msgspec.msgpack.decode(data, type=_Proposal))
            if not proposals:
                await self._fill_gap()
                continue
            # Syncing blocks this whole process. The messages that arrive meanwhile are applied
            # together next time, with one sync.
            replies = copy.apply([proposal.requests for proposal in proposals])
            for proposal, reply in zip(proposals, replies, strict=True):
                reply_hash = hashlib.sha256(msgspec.msgpack.encode(reply)).digest()
                receipt = _Receipt(proposal.key, self._name, reply_hash)
                if proposal.key == self._round.key:
                    self._round.reply = reply
                    self._note(receipt)
                else:
                    await self._tell(f"receipt.{proposal.proposer}", receipt)

    async def _fill_gap(self) -> None:
        """Fetches the committed messages that this store has missed, from NATS or from another
        store.

        NATS announces each message only once, so a pause or a change of leader leaves a gap.
        """
        copy, wanted = self._copy, self._copy.sequence + 1
        if self._newest - wanted > LONGEST_GAP or not await self._fetch(wanted):
            source = self._store_that_has(wanted)
            is_level = source is not None and await self._catch_up_with(source)
            if not is_level and not await self._fetch(wanted):
                await asyncio.sleep(RETRY_S)
        self._unapplied = {at: data for at, data in self._unapplied.items() if at > copy.sequence}

    async def _fetch(self, sequence: int) -> bool:
        if (data := await server.fetch(self._client, sequence)) is not None:
            self._unapplied[sequence] = data
        return sequence in self._unapplied

    def _store_that_has(self, sequence: int) -> StoreAddress | None:
        """Picks a store to catch up from: the latest heard of those that have applied message
        `sequence`.
        """
        ahead = [(at_s, name) for name, (at_s, got) in self.heard.items() if got >= sequence]
        voters = {store.name: store for store in self._caller.access.voters}
        return voters[max(ahead)[1]] if ahead else None

    async def _catch_up_with(self, source: StoreAddress) -> bool:
        head = self._copy.head
        assert head is not None
        take = partial(self._copy.take, epoch=head.epoch)
        try:
            await send(partial(self._caller.snapshot, source), head, take)
        except StoreError as error:
            logger.warning("cannot catch up with %s: %s", source.name, error)
            return False
        return True

    def _learn_of(self, sequence: int) -> None:
        self._newest = max(self._newest, sequence)
        if self._newest > self._copy.sequence:
            self._is_behind.set()

    def _note(self, receipt: _Receipt) -> None:
        if receipt.key == self._round.key:
            self._round.hashes[receipt.store] = receipt.reply_hash
            self._round.has_news.set()

    async def _on_committed(self, message: Msg) -> None:
        self._take_committed(message)
        await self._pass_on(server.COMMITTED, message)

    def _take_committed(self, message: Msg) -> None:
        sequence = int((message.headers or {})[_SEQUENCE])
        if 0 < sequence - self._copy.sequence <= MOST_UNAPPLIED:
            self._unapplied[sequence] = message.data
        self._learn_of(sequence)

    async def _on_receipt(self, message: Msg) -> None:
        self._note(msgspec.msgpack.decode(message.data, type=_Receipt))

    async def _on_hello(self, message: Msg) -> None:
        hello = msgspec.msgpack.decode(message.data, type=_Hello)
        if self._is_from_a_replaced_machine(hello):
            if hello.address is None:
                self._of_an_earlier_release.add(hello.store)
            return
        if hello.store == self._name:
            self.echoes += 1
            return
        self._neighbours[hello.store] = (time.monotonic(), hello.neighbours)
        await self._take_hello(hello)
        await self._pass_on("hello", message)

    async def _take_hello(self, hello: _Hello) -> None:
        if self._reason_to_leave is None:
            try:
                self._hear(hello)
            except (WentBackError, MisledError) as error:
                await self._leave(error)

    async def _leave(self, reason: WentBackError | MisledError) -> None:
        self._reason_to_leave = reason
        self.heard.clear()
        if isinstance(reason, WentBackError):
            await self._say_hello(None, None)

    async def _say_hello(
        self, greeting: Greeting | None, neighbours: frozenset[str] | None
    ) -> None:
        own, overruled = self._addresses.own, self._addresses.overruled
        hello = _Hello(self._name, self._copy.sequence, greeting, neighbours, own, overruled)
        await self._tell("hello", hello)

    def _is_from_a_replaced_machine(self, hello: _Hello) -> bool:
        """When a cut heals, NATS may connect before its store has learnt that it was replaced.

        Since nobody answers its greetings, it applies nothing meanwhile, and sends no receipt.
        """
        if hello.address is None:
            return not self._addresses.may_be_of_an_earlier_release(hello.store)
        return hello.address in self._addresses.retired and self._name not in hello.overruled

    def _current_neighbours(self) -> frozenset[str]:
        since_s = time.monotonic() - NEIGHBOUR_S
        return frozenset(name for name, (at_s, _) in self._neighbours.items() if at_s > since_s)

    async def _pass_on(self, subject: str, message: Msg) -> None:
        """Sends a message on to each store that does not hear all the stores that this one does."""
        neighbours = self._current_neighbours()
        for name in neighbours:
            _, theirs = self._neighbours[name]
            if theirs is not None and neighbours - theirs - {name}:
                headers = {_SEQUENCE: message.headers[_SEQUENCE]} if message.headers else None
                with contextlib.suppress(nats.errors.Error):
                    await self._client.publish(
                        f"passed-on.{name}.{subject}", message.data, headers=headers
                    )

    async def _on_passed_on(self, message: Msg) -> None:
        if message.subject.endswith(server.COMMITTED):
            self._take_committed(message)
            return
        hello = msgspec.msgpack.decode(message.data, type=_Hello)
        if self._is_from_a_replaced_machine(hello):
            return
        if hello.store not in {self._name, *self._current_neighbours()}:
            await self._take_hello(hello)

    def _hear(self, hello: _Hello) -> None:
        if hello.greeting is None:
            self.heard.pop(hello.store, None)
            if self.reach < QUORUM:
                raise MisledError(f"it had no quorum but with {hello.store}, which has gone back")
        elif self._witnesses.hear(hello.store, hello.greeting, time.monotonic()):
            # We go by the sequence number in that store's previous hello. The messages that are new
            # in this one may still be on their way to us.
            self._learn_of(self.heard.get(hello.store, (0.0, 0))[1])
            self.heard[hello.store] = (time.monotonic(), hello.sequence)

    async def _tell(self, subject: str, record: Struct) -> None:
        with contextlib.suppress(nats.errors.Error):
            await self._client.publish(subject, msgspec.msgpack.encode(record))
