"""Brings the failing traces that an agent's workers find to the farm, one by one or in packs."""

import asyncio
import logging
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

from winnow.farm.jobs import Receipt
from winnow.farm.messages import Taken
from winnow.farm.packs.file import Looks, looks_of
from winnow.farm.service import write_private
from winnow.farm.storage.access.interface import Blobs, StoreError
from winnow.farm.worker.packer import PACK_BYTES, is_pack, make_packs
from winnow.trace import hashing
from winnow.trace.file import parse_cover

logger = logging.getLogger(__name__)

RETRY_S = 1.0
SLOW_UPLOAD_S = 2.0
# A trace that was refused is sent again after this long, and then after twice as long each time.
FIRST_QUARANTINE_S = 60.0
# A task waits this long for its trace's receipt. After that its campaign waits, without a worker.
RECEIPT_PATIENCE_S = 60.0
# In a flooded night, a trace waits on the disk for this long, so that others can share its pack.
GATHER_FOR_S = 20.0
# But the first few failures that show one mistake do not wait, since they may be of a rare bug.
FIRST_OF_A_MISTAKE = 3
# An agent that is told to stop takes this long to hand in the traces that it was gathering.
LAST_DELIVERY_S = 5.0

Offer = Callable[[str, str], Awaitable[Taken | None]]


class Outbox:
    """Keeps the failing traces that a worker has found until the farm has acknowledged them.

    They are synced to the disk, so they outlast a restart of the worker. A refusal is never final,
    since a farm that has lost its disks knows neither the upload nor, until its backup is restored,
    the campaign.
    """

    def __init__(
        self,
        folder: Path,
        blobs: Blobs,
        offer: Offer,
        tell_of: Callable[[str, str], Awaitable[None]] = lambda *_: asyncio.sleep(0),
        offer_pack: Offer | None = None,
    ) -> None:
        """`offer` gets a trace's job and id once it is uploaded, and `tell_of` until then."""
        folder.mkdir(exist_ok=True)
        self._folder = folder
        self._blobs = blobs
        self._offer = offer
        self._offer_pack = offer_pack or offer
        self._tell_of = tell_of
        # The nights that have asked for packs, each with how often each mistake has come since.
        self._flooded: dict[str, Counter[str]] = {}
        self._looks: dict[Path, Looks] = {}  # of the traces that wait for a pack
        self._untried: set[Path] = set()  # single traces that were never offered
        # When each night's traces are due to be packed, and since when each file has waited.
        unpacked = (*folder.glob("*.packable"), *folder.glob("*.sealed"))
        self._due_s = {_job_of(path): 0.0 for path in unpacked}
        self._under_way: dict[Path, float] = {}
        self._packing = asyncio.Lock()
        self._turn_of_job: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        for cut_short in folder.glob("*.draft"):
            cut_short.unlink()
        self._has_mail = asyncio.Event()
        self._answers: dict[Path, asyncio.Future[Taken]] = {}
        self._quarantines_s: dict[Path, float] = {}
        for refused in [*folder.glob("*.refused")]:
            self._end_quarantine(refused.with_suffix(".trace"))

    async def send(self, campaign: str, trace: bytes) -> Receipt | None:
        """Saves a failing trace on this worker's disk, and returns once the farm has acknowledged
        it. Gives None if that takes long, as it does while the stores are nearly full.

        It is delivered all the same, and even if this is cancelled. A trace that goes into a pack
        has a receipt as soon as it is on the disk, unless earlier packs are held up.
        """
        if campaign in self._flooded and len(trace) < PACK_BYTES:
            return await asyncio.shield(self._keep_for_a_pack(campaign, trace))
        path = self._folder / f"{campaign}.{time.time_ns()}.trace"
        self._answers[path] = asyncio.get_running_loop().create_future()
        try:
            await asyncio.shield(self._keep(path, trace))
            await asyncio.wait([self._answers[path]], timeout=RECEIPT_PATIENCE_S)
        finally:
            answer = self._answers.pop(path)
        if not answer.done():
            return None
        taken = answer.result()
        if taken.complaint:
            raise OSError(f"its trace was refused: {taken.complaint}")
        return taken.receipt

    def hurry(self, night: str) -> None:
        """Has the night's waiting traces packed and delivered now."""
        if night in self._due_s:
            self._due_s[night] = 0.0
            self._has_mail.set()

    async def hand_in_all(self) -> None:
        """Returns once the farm has taken or refused every trace. `deliver` must be running."""
        kinds = "trace", "packable", "sealed", "draft"
        while self._packing.locked() or any([*self._folder.glob(f"*.{it}")] for it in kinds):
            for night in [*self._due_s]:
                self.hurry(night)
            await asyncio.sleep(0.05)

    async def deliver(self, at_once: int = 1) -> None:
        """Uploads the outbox's traces and offers them to a coordinator, until it is cancelled."""
        turns = asyncio.Semaphore(at_once)
        try:
            async with asyncio.TaskGroup() as tasks:
                while True:
                    self._has_mail.clear()
                    await self._pack_what_is_due(_now_s())
                    for path in sorted({*self._folder.glob("*.trace")} - self._under_way.keys()):
                        self._under_way[path] = _now_s()
                        tasks.create_task(self._deliver(path, turns))
                    with suppress(TimeoutError):
                        async with asyncio.timeout_at(min(self._due_s.values(), default=None)):
                            await self._has_mail.wait()
        finally:
            if self._flooded:  # this disk may never come back
                with suppress(TimeoutError):
                    async with asyncio.timeout(LAST_DELIVERY_S):
                        await self._pack_what_is_due(float("inf"))
                        packs = self._folder.glob("*.pack.trace")
                        await asyncio.gather(*(self._deliver(path, turns) for path in packs))

    async def _keep_for_a_pack(self, night: str, trace: bytes) -> Receipt | None:
        path = self._folder / f"{night}.{time.time_ns()}.packable"

        def keep() -> tuple[Looks, str]:
            self._looks[path] = looks = looks_of(parse_cover(trace))
            write_private(path, trace)
            return looks, hashing.blob_id(trace)

        looks, trace_id = await asyncio.to_thread(keep)
        self._flooded[night][looks.signature] += 1
        is_rare = self._flooded[night][looks.signature] <= FIRST_OF_A_MISTAKE
        self._pack_within(night, 0.0 if is_rare else GATHER_FOR_S)
        waiting_since_s = (at_s for it, at_s in self._under_way.items() if _job_of(it) == night)
        if _now_s() - min(waiting_since_s, default=_now_s()) < RECEIPT_PATIENCE_S:
            return Receipt(trace_id, None)
        await asyncio.sleep(RECEIPT_PATIENCE_S)  # or the workers would soon fill this disk
        return None

    def _pack_within(self, night: str, seconds: float) -> None:
        if _now_s() + seconds < self._due_s.get(night, float("inf")):
            self._due_s[night] = _now_s() + seconds
            self._has_mail.set()

    async def _pack_what_is_due(self, by_s: float) -> None:
        async def pack(night: str) -> None:
            async with self._packing:
                try:
                    await asyncio.to_thread(make_packs, self._folder, night, self._looks)
                except OSError as error:
                    logger.warning("the traces of night %s must wait for a pack: %s", night, error)
                    self._pack_within(night, GATHER_FOR_S)

        for night in [night for night, due_s in self._due_s.items() if due_s <= by_s]:
            del self._due_s[night]
            await asyncio.shield(pack(night))  # its thread would go on, and must keep the lock
        async with self._packing:
            return

    def _pack_after_all(self, path: Path) -> bool:
        """Has a trace packed that has waited behind its night's first ones. True if it is."""
        is_untried = path in self._untried
        self._untried.discard(path)
        if not (is_untried and _job_of(path) in self._flooded and path.stat().st_size < PACK_BYTES):
            return False
        receipt = Receipt(hashing.blob_id(path), None)
        path.rename(path.with_suffix(".packable"))
        self._answer(path, Taken(receipt))
        self._pack_within(_job_of(path), RETRY_S)
        return True

    async def _deliver(self, path: Path, turns: asyncio.Semaphore) -> None:
        campaign, trace = _job_of(path), ""
        offer = self._offer_pack if is_pack(path) else self._offer
        while path.exists():
            try:
                # One job's traces go one at a time, so that a flood soon goes into packs.
                async with self._turn_of_job[campaign], turns:
                    if self._pack_after_all(path):
                        break
                    trace = trace or await self._upload(campaign, path)
                    if taken := await offer(campaign, trace):
                        self._settle(path, taken)
                        break
            except (StoreError, OSError) as error:
                logger.warning("%s must wait: %s", path, error)
            await asyncio.sleep(RETRY_S)
        self._under_way.pop(path, None)
        if campaign not in map(_job_of, self._under_way):
            self._turn_of_job.pop(campaign, None)

    async def _upload(self, campaign: str, path: Path) -> str:
        """Tells the farm of the trace if its upload fails, and for as long as that is slow.

        This worker may be cut off from the stores alone. Its run is then made again by another, and
        that must not pass for the only one. A night that has packs has failed many times already.
        """
        if is_pack(path):
            return await self._blobs.put(path)
        uploading, trace = asyncio.create_task(self._blobs.put(path)), ""
        try:
            while True:
                await asyncio.wait([uploading], timeout=SLOW_UPLOAD_S)
                if not uploading.done() or uploading.exception():
                    trace = trace or await asyncio.to_thread(hashing.blob_id, path)
                    await self._tell_of(campaign, trace)
                if uploading.done():
                    return uploading.result()
        finally:
            uploading.cancel()

    def _settle(self, path: Path, taken: Taken) -> None:
        """Takes a trace out of the outbox, and gives the answer to whoever still waits for it."""
        if taken.complaint:
            logger.error("%s was refused, and is quarantined: %s", path, taken.complaint)
            path.rename(path.with_suffix(".refused"))
            wait_s = self._quarantines_s.get(path, FIRST_QUARANTINE_S)
            self._quarantines_s[path] = 2 * wait_s
            asyncio.get_running_loop().call_later(wait_s, self._end_quarantine, path)
        else:
            path.unlink()
            self._quarantines_s.pop(path, None)
        self._answer(path, taken)
        if taken.wants_packs:
            self._flooded.setdefault(_job_of(path), Counter())

    def _answer(self, path: Path, taken: Taken) -> None:
        if (waiting := self._answers.get(path)) and not waiting.done():
            waiting.set_result(taken)

    def _end_quarantine(self, path: Path) -> None:
        with suppress(OSError):  # an operator may have removed it
            path.with_suffix(".refused").rename(path)
            self._has_mail.set()

    async def _keep(self, path: Path, trace: bytes) -> None:
        self._untried.add(path)
        await asyncio.to_thread(write_private, path, trace)
        self._has_mail.set()


def _job_of(path: Path) -> str:
    return path.name.partition(".")[0]


def _now_s() -> float:
    return asyncio.get_running_loop().time()
