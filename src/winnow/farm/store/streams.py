"""A JetStream stream on five stores: writes go through its leader, reads go to named replicas.

Routes between stores do not carry direct reads (see `launcher.server`), so a read is answered by
the store that it was sent to. Any replica may be behind, even the leader. So a reader first commits
a barrier, an empty message, and then believes only replicas that hold that barrier.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import msgspec
from msgspec import Struct
from nats.aio.msg import Msg

from winnow.farm.config import QUORUM, REPLICAS, Access
from winnow.farm.store.interface import UnavailableError, UnknownOutcomeError
from winnow.farm.store.links import (
    Account,
    Link,
    NoAnswerError,
    NotDeliveredError,
    by_promise,
    first_answers,
    status_of,
)

LEDGER = "ledger"
# A leader syncs one batch at a time, so several streams keep a disk busier than one.
SHELVES = ("blobs0", "blobs1", "blobs2", "blobs3")

BARRIER_S = 3.0
READ_S = 10.0
RETRY_S = 0.1

_WRONG_LAST_SEQUENCE = (10071, 10164)


class Stored(Struct, frozen=True):
    """A message, as one replica has it."""

    sequence: int
    subject: str
    data: bytes
    more: int = 0  # how many later messages the replica believes to match a batch's filter


class ExpectationError(Exception):
    """The leader says that the subject's last message is not the expected one."""

    def __init__(self, after_a_lost_try: bool) -> None:
        self.after_a_lost_try = after_a_lost_try


class _ApiError(Struct):
    err_code: int = 0
    description: str = ""


class _Acknowledgement(Struct):
    seq: int = 0
    error: _ApiError | None = None


class Stream:
    """Its subjects begin with its name."""

    def __init__(self, name: str, links: Sequence[Link]) -> None:
        self.name = name
        self.links = links
        self._next_barrier: asyncio.Task[int] | None = None
        self._barrier_turn = asyncio.Lock()

    def require_reach(self) -> None:
        reached = sum(not link.known_down for link in self.links)
        if reached < QUORUM:
            raise UnavailableError(
                f"no storage quorum: {reached} of {REPLICAS} stores can be reached,"
                f" and {QUORUM} are needed"
            )

    async def write(
        self, subject: str, data: bytes, *, expect: int | None, try_s: float, patience_s: float
    ) -> int:
        """Commits a message, through one store after another, and gives its sequence number.

        Without `expect`, the subject's last sequence number, it may be written more than once.
        """
        headers = None if expect is None else {"Nats-Expected-Last-Subject-Sequence": str(expect)}
        deadline_s = time.monotonic() + patience_s
        may_have_landed = False
        reason = "no storage quorum: the stores have no leader"
        while (left_s := deadline_s - time.monotonic()) > 0:
            try:
                self.require_reach()
            except UnavailableError as error:
                reason = str(error)
                break
            link = by_promise(self.links)[0]
            try:
                reply = await link.ask(subject, data, min(try_s, left_s), headers)
            except NoAnswerError as error:
                link.let_down_at_s = time.monotonic()
                may_have_landed |= not isinstance(error, NotDeliveredError)
            else:
                answer = msgspec.json.decode(reply.data, type=_Acknowledgement)
                if answer.error is None:
                    return answer.seq
                if answer.error.err_code in _WRONG_LAST_SEQUENCE:
                    raise ExpectationError(may_have_landed)
                # A leader whose own disk fails says so after the others have committed.
                may_have_landed = True
                reason = f"the stores refuse writes: {answer.error.description}"
            await asyncio.sleep(RETRY_S)
        if may_have_landed:
            raise UnknownOutcomeError(f"a write was not acknowledged in time ({reason})")
        raise UnavailableError(reason)

    async def barrier(self) -> int:
        """A sequence number above all that were committed before the call. Callers share one."""
        if self._next_barrier is None:
            self._next_barrier = asyncio.create_task(self._commit_barrier())
            self._next_barrier.add_done_callback(lambda task: task.cancelled() or task.exception())
        try:
            async with asyncio.timeout(BARRIER_S):
                return await asyncio.shield(self._next_barrier)
        except (TimeoutError, UnknownOutcomeError):
            raise UnavailableError(
                f"no storage quorum: {QUORUM} of {REPLICAS} stores did not confirm a write"
                f" within {BARRIER_S:.0f} s"
            ) from None

    async def _commit_barrier(self) -> int:
        async with self._barrier_turn:
            # Whoever calls from now on needs a barrier that is sent later than this one.
            self._next_barrier = None
            subject = f"{self.name}.barrier"
            return await self.write(subject, b"", expect=None, try_s=1.0, patience_s=BARRIER_S)

    async def wait_for(self, link: Link, barrier: int) -> None:
        """Returns once this replica has applied everything up to the barrier."""
        deadline_s = time.monotonic() + BARRIER_S
        pause_s = 0.001
        while not await self.next_message(link, f"{self.name}.barrier", barrier):
            if time.monotonic() > deadline_s:
                raise NoAnswerError(f"{link.name} is behind")
            await asyncio.sleep(pause_s)
            pause_s = min(pause_s * 2, RETRY_S)

    async def wait_for_all(self) -> None:
        """Returns once every replica that answers has applied all that is committed."""
        barrier = await self.barrier()
        await first_answers(self.links, lambda link: self.wait_for(link, barrier), REPLICAS, READ_S)

    async def message(self, link: Link, sequence: int) -> Stored | None:
        """None may mean damage or lag, here and below: NATS says "not found" for all three."""
        return await self._get_one(link, {"seq": sequence})

    async def last_message(self, link: Link, subject: str) -> Stored | None:
        return await self._get_one(link, {"last_by_subj": subject})

    async def next_message(self, link: Link, subjects: str, start: int) -> Stored | None:
        return await self._get_one(link, {"seq": start, "next_by_subj": subjects})

    async def batch(self, link: Link, subjects: str, start: int) -> list[Stored]:
        """Some of the matching messages from `start` on. It stops short at damage."""
        request = {"seq": start, "next_by_subj": subjects, "batch": 1000, "max_bytes": 4 * 2**20}
        replies = await self._get(link, request, lambda reply: status_of(reply) is not None)
        return [_stored(reply) for reply in replies[:-1]]

    async def _get_one(self, link: Link, request: Mapping[str, object]) -> Stored | None:
        (reply,) = await self._get(link, request, lambda _: True)
        return None if status_of(reply) else _stored(reply)

    async def _get(
        self, link: Link, request: Mapping[str, object], is_last: Callable[[Msg], bool]
    ) -> list[Msg]:
        subject = f"$JS.API.DIRECT.GET.{self.name}"
        replies = await link.ask_until(is_last, subject, msgspec.json.encode(request), READ_S)
        if status_of(replies[-1]) not in (None, "204", "404"):
            raise NoAnswerError(f"{link.name} refused a read: {replies[-1].headers}")
        return replies

    async def manage(
        self, verb: str, request: Mapping[str, object], timeout_s: float = BARRIER_S
    ) -> dict[str, Any]:
        """Calls JetStream's API about this stream: CREATE, PURGE and the like."""
        reason = "no store can be reached"
        for link in by_promise(self.links)[:QUORUM]:
            try:
                subject = f"$JS.API.STREAM.{verb}.{self.name}"
                reply = await link.ask(subject, msgspec.json.encode(request), timeout_s)
            except NoAnswerError as error:
                reason = str(error)
                continue
            answer: dict[str, Any] = msgspec.json.decode(reply.data)
            if "error" not in answer:
                return answer
            reason = answer["error"]["description"]
        raise UnknownOutcomeError(f"{verb} of the stream {self.name} was not confirmed: {reason}")

    async def change_leader(self, to: str | None = None) -> None:
        with contextlib.suppress(UnknownOutcomeError):
            await self.manage("LEADER.STEPDOWN", {"placement": {"preferred": to}} if to else {})


def _stored(reply: Msg) -> Stored:
    headers = reply.headers or {}
    more = int(headers.get("Nats-Num-Pending", 0))
    return Stored(int(headers["Nats-Sequence"]), headers["Nats-Subject"], reply.data, more)


class Group:
    """The streams of one group of five stores."""

    def __init__(self, access: Access, number: int) -> None:
        self.number = number
        self.stores = [store for store in access.stores if store.group == number]
        self._links: list[Link] = []
        blob_links = self._link(access, "blobs")
        self.shelves = [Stream(name, blob_links) for name in SHELVES]
        self.ledger = Stream(LEDGER, self._link(access, "ledger")) if number == 0 else None

    @property
    def streams(self) -> list[Stream]:
        return [self.ledger, *self.shelves] if self.ledger else list(self.shelves)

    async def close(self) -> None:
        await asyncio.gather(*(link.close() for link in self._links))

    def _link(self, access: Access, account: Account) -> list[Link]:
        links = [Link(access, store, account) for store in self.stores]
        self._links += links
        return links
