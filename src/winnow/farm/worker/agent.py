"""The *agent*: the one process on a machine that speaks to the coordinators for all its workers.

It has one connection and one heartbeat, however many workers it runs. Once a second it sends each
coordinator one message, with the calls of all the workers that serve that coordinator. A worker
with news, such as a task's outcome, does not wait for the next beat.

Each worker still holds its own task under its own permit (node.py), so the rules of
farm/messages.py are the same for a machine of one worker and for a machine of sixty-four.
"""

import asyncio
import logging
import math
import random
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Mapping
from contextlib import suppress
from functools import cache

import msgspec

from winnow import __version__
from winnow.farm import messages
from winnow.farm.messages import CALL_EVERY_S, Found, Heartbeat, Order, OtherRelease, Taken, ToAgent
from winnow.farm.model.pools import is_ephemeral
from winnow.farm.runtime.tasks import start_watched, stop
from winnow.farm.storage.access.interface import Bus
from winnow.farm.worker.node import Performer, Worker
from winnow.farm.worker.reach import Reach

logger = logging.getLogger(__name__)

ROLL_LASTS_S = 1.5
LOOK_FOR_A_COORDINATOR_S = 0.2
FINDING_PATIENCE_S = 10.0
# A coordinator that left an offer unanswered gets no other for this long, unless they all did.
AVOIDED_FOR_S = 300.0
# Its tasks take up to 6 s to stop before this, and it is killed 15 s after SIGTERM.
LEAVE_WITHIN_S = 7.0
# The disk of an ephemeral machine goes with it. So while that has a failing trace, it waits out an
# outage of the farm for up to this long, unless it is killed first.
EPHEMERAL_STAYS_FOR_S = 600.0

_decoder: msgspec.msgpack.Decoder[ToAgent] = msgspec.msgpack.Decoder(ToAgent)
_order_decoder = msgspec.msgpack.Decoder(tuple[str, Order])


class Agent:
    def __init__(self, session: str, bus: Bus, chance: random.Random) -> None:
        self.session = session
        self._bus = bus
        self._chance = chance
        self._workers: dict[str, Worker] = {}
        self._roll: dict[str, float] = {}  # when each coordinator was last heard
        self._avoided_until_s: dict[str, float] = {}  # by coordinator
        self._has_news = asyncio.Event()
        self._findings: dict[str, asyncio.Future[Taken]] = {}

    def add_worker(self, core: int | None = None) -> Worker:
        """Adds the worker of that core, or else the agent's only one."""
        worker = Worker(messages.worker_session(self.session, core), self._chance, self._has_news)
        self._workers[worker.session] = worker
        return worker

    async def serve(
        self,
        performers: Mapping[Worker, Performer],
        hand_in_traces: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0),
    ) -> None:
        """Has each worker's performer carry out its tasks, until it is cancelled.

        Then it stops them, and hands in what they have, since this machine may never come back.
        """
        await self._bus.subscribe(messages.ROLL, self._on_roll)
        await self._bus.subscribe(messages.agent_subject(self.session), self._on_message)
        serving = (worker.serve(performer) for worker, performer in performers.items())
        working = asyncio.gather(*map(start_watched, serving), return_exceptions=True)
        calling = start_watched(self._keep_calling())
        try:
            await working
        finally:
            # The tasks have stopped by now, and the coordinators can hand them out again at once.
            try:
                await self._call(self._workers.values())
                await self._take_leave(hand_in_traces)
            finally:
                await stop(calling)

    async def _take_leave(self, hand_in_traces: Callable[[], Awaitable[None]]) -> None:
        """Waits until the farm has all its answers and traces, unless no coordinator is heard."""
        handing_in, until_s = asyncio.ensure_future(hand_in_traces()), _now_s() + LEAVE_WITHIN_S
        try:
            stays = is_ephemeral(messages.machine_of(self.session))
            await asyncio.wait([handing_in], timeout=EPHEMERAL_STAYS_FOR_S if stays else 0.05)
            while not handing_in.done() or any(it.holds_a_task for it in self._workers.values()):
                if _now_s() > until_s or self._any_coordinator() is None:
                    logger.warning("it leaves before the farm has taken all that it has")
                    return
                await asyncio.sleep(0.05)
        finally:
            handing_in.cancel()

    def note_fitness(self, is_fit: bool) -> None:
        for worker in self._workers.values():
            worker.is_fit = is_fit

    def note_reach(self, reach: Reach) -> None:
        for worker in self._workers.values():
            worker.note_reach(reach)

    async def offer(self, campaign: str, trace: str) -> Taken | None:
        """Asks a coordinator to make a job of a failing trace that is already saved on the stores.

        Gives None if no coordinator answers.
        """
        return await self._offer(Found(self.session, campaign, trace))

    async def offer_pack(self, night: str, pack: str, enclosed: bytes) -> Taken | None:
        """The same for a pack of failing traces, which get no jobs. If its bytes are enclosed, the
        coordinator saves them.
        """
        return await self._offer(Found(self.session, night, pack, is_pack=True, enclosed=enclosed))

    async def _offer(self, found: Found) -> Taken | None:
        avoided = {it: end_s for it, end_s in self._avoided_until_s.items() if end_s > _now_s()}
        self._avoided_until_s = avoided if self._on_the_roll() - avoided.keys() else {}
        if (coordinator := self._any_coordinator(but_for=self._avoided_until_s)) is None:
            return None
        answer = self._findings[found.trace] = asyncio.Future[Taken]()
        await self._send(coordinator, found)
        await asyncio.wait([answer], timeout=FINDING_PATIENCE_S)
        self._findings.pop(found.trace, None)
        if answer.done():
            return answer.result()
        self._avoided_until_s[coordinator] = _now_s() + AVOIDED_FOR_S
        return None

    async def tell_of(self, campaign: str, trace: str) -> None:
        """Tells a coordinator of a failing trace that could not be uploaded so far."""
        if coordinator := self._any_coordinator():
            await self._send(coordinator, Found(self.session, campaign, trace, is_uploaded=False))

    async def _keep_calling(self) -> None:
        everyone, beat_s = self._workers.values(), -math.inf
        while True:
            is_beat = not self._has_news.is_set() or _now_s() >= beat_s
            self._has_news.clear()
            callers = [worker for worker in everyone if is_beat or worker.has_news]
            await self._call(callers)
            if len(callers) == len(everyone):
                is_settled = all(worker.coordinator for worker in everyone)
                beat_s = _now_s() + (CALL_EVERY_S if is_settled else LOOK_FOR_A_COORDINATOR_S)
            with suppress(TimeoutError):
                async with asyncio.timeout_at(beat_s):
                    await self._has_news.wait()

    async def _call(self, workers: Iterable[Worker]) -> None:
        # Those that need a coordinator turn to the same one, which can then lease out all of them.
        choose, calls = cache(self._any_coordinator), defaultdict[str, list[msgspec.Raw]](list)
        helpers = {helper for worker in self._workers.values() for helper in worker.helpers}
        for worker in workers:
            worker.is_helping = worker.session in helpers
            if (call := worker.next_call(choose)) and worker.coordinator:
                calls[worker.coordinator].append(messages.as_part(call))
        staying = sum(not worker.is_leaving for worker in self._workers.values())
        for coordinator, own in calls.items():
            for some in messages.in_batches(own):
                beat = Heartbeat(messages.WORKER_PROTOCOL, some, self.session, staying)
                await self._send(coordinator, beat)

    async def _send(self, coordinator: str, message: Heartbeat | Found) -> None:
        subject = f"{messages.coordinator_subject(coordinator)}.{messages.machine_of(self.session)}"
        await self._bus.publish(subject, msgspec.msgpack.encode(message))

    def _any_coordinator(self, but_for: Iterable[str] = ()) -> str | None:
        others = sorted(self._on_the_roll().difference(but_for))
        return self._chance.choice(others) if others else None

    def _on_the_roll(self) -> set[str]:
        since_s = _now_s() - ROLL_LASTS_S
        self._roll = {name: at_s for name, at_s in self._roll.items() if at_s > since_s}
        return {*self._roll}

    def _on_roll(self, session: bytes) -> None:
        self._roll[session.decode()] = _now_s()

    def _on_message(self, data: bytes) -> None:
        try:
            message = _decoder.decode(data)
        except msgspec.DecodeError as error:
            logger.warning("a coordinator's message makes no sense (a later release?): %s", error)
            return
        if isinstance(message, OtherRelease):
            logger.error(
                "this machine gets no tasks from the coordinators that run Winnow %s (protocol %d),"
                " since it runs %s (protocol %d): install the same release on both",
                *(message.version, message.protocol, __version__, messages.WORKER_PROTOCOL),
            )
        elif not isinstance(message, Taken):
            for part in message:
                self._on_order(part)
        elif (answer := self._findings.get(message.receipt.trace)) and not answer.done():
            answer.set_result(message)

    def _on_order(self, part: msgspec.Raw) -> None:
        try:
            session, order = _order_decoder.decode(part)
        except msgspec.DecodeError as error:
            logger.warning("a coordinator's order makes no sense: %s", error)
            return
        if worker := self._workers.get(session):
            worker.obey(order)


def _now_s() -> float:
    return asyncio.get_running_loop().time()
