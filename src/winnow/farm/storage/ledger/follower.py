"""What the leader of an epoch sends the other stores, and what they do with it (see leader.py)."""

import hashlib
import math
import time
from collections.abc import Sequence

import msgspec
from msgspec import Struct, structs

from winnow.farm.runtime.ticks import next_tick
from winnow.farm.storage.access.calls import Batch, Caller, Epoch, LedgerCall, Read, Reply, Write
from winnow.farm.storage.access.interface import UnavailableError, UnknownOutcomeError
from winnow.farm.storage.ledger.copy import Copy
from winnow.farm.storage.ledger.greeter import Greeter
from winnow.farm.storage.ledger.left_out import LeftOut
from winnow.farm.storage.ledger.watchdog import pulse

LOOK_EVERY_S = 0.25
COMMIT_S = 4.0
CONFIRMED_FOR_S = 3.0
# How long a call that the leader did not answer is held against it.
BLAMED_FOR_S = 20.0

_calls_decoder = msgspec.msgpack.Decoder(list[list[Write | Read]])


class DivergedError(Exception):
    """A quorum of other stores agree on the ledger, and this store's copy differs from theirs."""


class LeftBehindError(Exception):
    """The store has missed so much that it must catch up from another store's copy."""


class LeaderOrder(Struct, frozen=True):
    """The leader's message to a follower that it believes to have applied `after` batches."""

    epoch: Epoch
    after: int
    decided: tuple[Batch, ...] = ()  # to apply. One that the follower holds has no `calls`
    proposed: Batch | None = None  # to hold
    agreed: int = 0  # the last batch to which the follower's answer was that of a quorum
    has_diverged: bool = False
    is_left_behind: bool = False
    is_held_up: bool = False  # calls are waiting for a fifth store, which is not the leader's fault


class FollowerReceipt(Struct, frozen=True):
    sequence: int  # of the last batch that the follower has applied
    hashes: dict[str, bytes]  # of its answer to each batch that it has just applied, by key
    holds: str  # the key of the batch that it holds for the next place
    needs: frozenset[str] = frozenset()  # a write may lack only one of these (see left_out.py)


def apply(copy: Copy, left_out: LeftOut, batches: Sequence[Batch]) -> list[tuple[Reply, bytes]]:
    """Applies decided batches with one sync, and gives the answer to each, with its hash.

    That blocks the whole process, so a store whose disk hangs falls silent and counts as lost.
    """
    decoded = (_calls_decoder.decode(batch.calls) for batch in batches)
    replies = copy.apply([[request for call in calls for request in call] for calls in decoded])
    for batch in batches:
        left_out.learn(batch.left_out, time.monotonic())
    return [(reply, hashlib.sha256(msgspec.msgpack.encode(reply)).digest()) for reply in replies]


class Follower:
    """A store's part in an epoch that another store leads."""

    def __init__(self, leader: str, copy: Copy, caller: Caller, greeter: Greeter) -> None:
        assert copy.head is not None
        self.leader = leader
        self.epoch = copy.head.epoch
        self.held: Batch | None = None
        self._copy = copy
        self._caller = caller
        self._greeter = greeter
        self._agreed = copy.sequence
        self._confirmed_at_s = self._let_down_at_s = self._held_up_at_s = -math.inf
        self._failure: Exception | None = None
        self._has_ended = False

    @property
    def is_confirmed(self) -> bool:
        """Whether this store has lately given the same answer as a quorum."""
        is_recent = time.monotonic() - self._confirmed_at_s < CONFIRMED_FOR_S
        return is_recent and self._is_following

    @property
    def blames_the_leader(self) -> bool:
        """A leader that loses large packets still commits empty batches, but no real calls."""
        return not self.is_confirmed or time.monotonic() - self._let_down_at_s < BLAMED_FOR_S

    @property
    def _is_following(self) -> bool:
        return not self._has_ended and self.leader in self._greeter.in_touch

    async def run(self) -> None:
        """Raises whatever keeps the store from following any longer."""
        try:
            while self._failure is None:
                pulse()
                await next_tick(LOOK_EVERY_S)
            raise self._failure
        finally:
            self._has_ended = True

    async def call(self, call: LedgerCall) -> Reply:
        if call.is_passed_on or not self._is_following:
            raise UnavailableError("the stores have no leader")
        leader, call = (
            self._caller.members.named(self.leader),
            structs.replace(call, is_passed_on=True),
        )
        try:
            return await self._caller.ask(leader, "call", call, Reply, COMMIT_S)
        except UnknownOutcomeError:
            was_held_up = time.monotonic() - self._held_up_at_s < COMMIT_S
            if self.is_confirmed and not was_held_up:  # so it was not for want of other stores
                self._let_down_at_s = time.monotonic()
            raise

    def obey(self, order: LeaderOrder) -> FollowerReceipt:
        if order.epoch != self.epoch or not self._is_following:
            raise UnavailableError("it does not follow that leader")
        try:
            hashes = self._carry_out(order) if order.after == self._copy.sequence else {}
        except Exception as error:
            self._failure = error
            self._has_ended = True
            raise UnavailableError(f"it has stopped following: {error!r}") from error
        voters = frozenset(store.name for store in self._caller.members.voters)
        needs = voters - self._greeter.left_out.settled(time.monotonic())
        holds = self.held.key if self.held else ""
        return FollowerReceipt(self._copy.sequence, hashes, holds, needs)

    def _carry_out(self, order: LeaderOrder) -> dict[str, bytes]:
        if order.has_diverged:
            raise DivergedError("its copy of the ledger differs from that of a quorum")
        if order.is_left_behind:
            raise LeftBehindError("it has missed more writes than the leader keeps")
        if order.is_held_up:
            self._held_up_at_s = time.monotonic()
        if order.agreed > self._agreed:
            self._agreed, self._confirmed_at_s = order.agreed, time.monotonic()
        held, hashes = self.held, {}
        batches = [held if held and held.key == each.key else each for each in order.decided]
        if not all(batch.calls for batch in batches):
            return {}  # It has restarted since it held that one. Its receipt tells the leader so.
        if batches:
            answers = apply(self._copy, self._greeter.left_out, batches)
            for batch, (_, reply_hash) in zip(batches, answers, strict=True):
                hashes[batch.key] = reply_hash
            self.held = None
        # It never holds two batches for one place, so that no two can be decided for it.
        self.held = self.held or order.proposed
        return hashes
