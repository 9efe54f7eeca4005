"""Looks after a running server, until it has to be stopped."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable
from typing import Literal

from winnow.farm.config import QUORUM
from winnow.farm.launcher.disk import EVERYTHING, Disk
from winnow.farm.launcher.scrub import Scrub
from winnow.farm.launcher.server import Monitor, Replica, stream_settings
from winnow.farm.store.bus import BEACON, BEACON_EVERY_S
from winnow.farm.store.interface import StoreError
from winnow.farm.store.links import Link, NoAnswerError
from winnow.farm.store.roll_call import Report
from winnow.farm.store.streams import LEDGER, Group, Stream

SCRUB_REST_S = 20.0
# A replica that others are ahead of, and that has not moved for this long, is stuck.
STUCK_S = 30.0

logger = logging.getLogger(__name__)


class StopServerError(Exception):
    """The server must stop. It starts again once it is admitted again."""

    def __init__(self, reason: str, suspect: str | None = None, damaged: bool = False) -> None:
        super().__init__(reason)
        self.suspect = suspect  # the stream at fault, or EVERYTHING
        self.damaged = damaged  # for certain, so that a mere restart is not worth trying


class Watch:
    def __init__(
        self,
        name: str,
        group: Group,
        monitor: Monitor,
        disk: Disk,
        others: Callable[[], list[Report]],
    ) -> None:
        self.began_s = time.monotonic()
        self.caught_up = False
        self.has_routes = False
        self.replicas: dict[str, Replica] = {}
        self.ledger: Literal["unchecked", "whole", "damaged"] = "unchecked"
        self.ledger_lost = 0
        self._name = name
        self._group = group
        self._monitor = monitor
        self._disk = disk
        self._others = others
        self._behind_since: dict[str, tuple[int, float]] = {}

    @property
    def in_touch(self) -> bool:
        return self.has_routes and len(self._others()) >= QUORUM - 1

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_beaconing())
            tasks.create_task(self._keep_checking())
            await self._catch_up()
            self.caught_up = True
            logger.info("caught up, and serving")
            if self._group.ledger is not None:
                tasks.create_task(self._keep_scrubbing_ledger(self._group.ledger))
            await self._keep_scrubbing_blobs()

    def _own(self, stream: Stream) -> Link:
        return next(link for link in stream.links if link.name == self._name)

    async def _catch_up(self) -> None:
        """Returns once each replica holds a barrier that was committed after the server started."""

        async def catch_up(stream: Stream) -> None:
            barrier = None
            while True:
                with contextlib.suppress(StoreError, NoAnswerError):
                    if barrier is None:
                        await self._create_if_new(stream)
                        barrier = await stream.barrier()
                    return await stream.wait_for(self._own(stream), barrier)
                await asyncio.sleep(0.1)

        await asyncio.gather(*map(catch_up, self._group.streams))

    async def _create_if_new(self, stream: Stream) -> None:
        """A stream that anyone has ever had is never made again: it would come back empty."""
        is_known = stream.name in self.replicas or self._disk.has_had(stream.name)
        if not is_known and not any(stream.name in other.positions for other in self._others()):
            await stream.manage("CREATE", stream_settings(stream.name), timeout_s=0.5)

    async def _keep_beaconing(self) -> None:
        while True:
            try:
                self.has_routes = await self._monitor.stores_in_reach() >= QUORUM
                if self.in_touch and self._group.ledger is not None:
                    await self._own(self._group.ledger).tell(BEACON)
            except NoAnswerError:
                self.has_routes = False
            await asyncio.sleep(BEACON_EVERY_S)

    async def _keep_checking(self) -> None:
        while True:
            with contextlib.suppress(NoAnswerError):
                self.replicas = await self._monitor.replicas()
                self._disk.note_streams(
                    {
                        name: replica.raft_group
                        for name, replica in self.replicas.items()
                        if replica.last_sequence
                    }
                )
            self._check_progress()
            if self._group.ledger is not None and LEDGER in self.replicas:
                await self._check_ledger(self._group.ledger, self.replicas[LEDGER])
            await asyncio.sleep(BEACON_EVERY_S)

    def _check_progress(self) -> None:
        """NATS answers a failed write or a bad file by freezing a stream until a restart."""
        serving = [other for other in self._others() if other.state == "serving" and other.in_touch]
        for stream in self._group.streams:
            replica = self.replicas.get(stream.name)
            position = replica.last_sequence if replica else 0
            ahead = sum(other.positions.get(stream.name, 0) > position for other in serving)
            last_position, since_s = self._behind_since.get(stream.name, (-1, 0.0))
            if ahead < QUORUM - 1 or position != last_position:
                self._behind_since[stream.name] = (position, time.monotonic())
            elif time.monotonic() - since_s > STUCK_S:
                # If it has no routes, the fault is the network's and not the disk's.
                suspect = (stream.name if replica else EVERYTHING) if self.in_touch else None
                raise StopServerError(f"its replica of {stream.name} is stuck", suspect)

    async def _check_ledger(self, stream: Stream, replica: Replica) -> None:
        if replica.messages != replica.last_sequence:
            self._found_ledger_damaged(f"it has {replica.messages} of {replica.last_sequence}")
        if self.ledger != "damaged":
            return
        serving = [other for other in self._others() if other.state == "serving" and other.in_touch]
        whole = [other.name for other in serving if other.ledger == "whole"]
        if not whole:
            return
        if replica.leads:
            # The leader judges every compare-and-set, and is the source of every refill.
            await stream.change_leader(to=whole[0])
        is_next = all(self._name < other.name for other in serving if other.ledger == "damaged")
        if is_next and len(serving) >= QUORUM:
            raise StopServerError("its replica of the ledger is damaged", LEDGER, damaged=True)

    def _found_ledger_damaged(self, detail: str) -> None:
        if self.ledger != "damaged":
            logger.error("the ledger's replica lacks messages: %s", detail)
        self.ledger = "damaged"

    async def _keep_scrubbing_ledger(self, stream: Stream) -> None:
        while True:
            scrub = Scrub(stream, self._own(stream))
            lost = 0
            try:
                async for hole in scrub.gaps():
                    self._found_ledger_damaged(f"{hole.start} to {hole.stop - 1}")
                    lost = max(lost, await scrub.last_lost(hole))
                    self.ledger_lost = max(self.ledger_lost, lost)
            except (StoreError, NoAnswerError) as error:
                logger.info("the scrub of the ledger was cut short: %s", error)
                await asyncio.sleep(2)
                continue
            self.ledger_lost = lost
            if self.ledger == "unchecked":
                self.ledger = "whole"
            # What is lost may be on a store that is about to return.
            await asyncio.sleep(2 if lost else SCRUB_REST_S)

    async def _keep_scrubbing_blobs(self) -> None:
        while True:
            is_clean = True
            for shelf in self._group.shelves:
                try:
                    await Scrub(shelf, self._own(shelf)).mend_blobs()
                except (StoreError, NoAnswerError) as error:
                    logger.info("the scrub of %s was cut short: %s", shelf.name, error)
                    is_clean = False
            if is_clean and (self.ledger == "whole" or self._group.ledger is None):
                await self._disk.drop_set_aside()
            await asyncio.sleep(SCRUB_REST_S)
