"""Brings the failing traces that an agent's workers find to the farm, one by one or in packs.

A trace waits for no timer, and its worker makes no further run until the farm has saved it. So a
machine that is destroyed takes at most the last run of each shift with it. In a flooded night, the
traces that have gathered during one delivery share the next, as a pack.

    JOB.TIME.trace       a trace that is to get a job
    NIGHT.TIME.packable  one that goes in a pack. It never goes alone, or it might count twice
    JOB.TIME.unchecked   one whose worker is still checking that its build was not damaged
    JOB.TIME.damaged     one that is never handed in, since its build was damaged
    ....refused          one of the first two while it is in quarantine
"""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from winnow.farm.messages import MAX_ENCLOSED_BYTES, Taken
from winnow.farm.model.jobs import Receipt
from winnow.farm.packs.file import MOST_TRACES, Looks, looks_of, make_pack, traces_in
from winnow.farm.runtime.service import write_private
from winnow.farm.storage.access.interface import Blobs, StoreError
from winnow.trace import hashing
from winnow.trace.errors import BadInputError
from winnow.trace.file import parse_cover

logger = logging.getLogger(__name__)

# A pack that nobody has taken by then is saved again, well before `--reclaim` could remove it.
UPLOAD_LASTS_S = 3600.0
RETRY_S = 1.0
SLOW_UPLOAD_S = 2.0
# A trace that was refused is sent again after this long, and then after twice as long each time.
FIRST_QUARANTINE_S = 60.0
# A task waits this long for its trace's receipt. After that its campaign waits, without a worker.
RECEIPT_PATIENCE_S = 60.0
# A pack is closed at this size. A trace that is larger gains nothing from one, and goes alone.
PACK_BYTES = 16 * 2**20

Offer = Callable[[str, str], Awaitable[Taken | None]]
Check = Callable[[], Awaitable[bytes]]  # gives the trace as it is to be handed in
PackOffer = Callable[[str, str, bytes], Awaitable[Taken | None]]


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
        offer_pack: PackOffer = lambda *_: asyncio.sleep(0),
    ) -> None:
        """`offer` gets a trace's job and id once it is uploaded, and `tell_of` until then."""
        folder.mkdir(exist_ok=True)
        self._folder = folder
        self._blobs = blobs
        self._offer = offer
        self._offer_pack = offer_pack
        self._tell_of = tell_of
        self._flooded: set[str] = set()  # the nights that have asked for packs
        self._untried: set[Path] = set()  # single traces that were never offered
        self._under_way: set[Path] = set()
        self._expected: set[asyncio.Task[None]] = set()
        self._packing: set[str] = set()  # the nights of which a pack is under way
        self._turn_of_job: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        for cut_short in folder.glob("*.draft"):
            cut_short.unlink()
        for unchecked in folder.glob("*.unchecked"):
            unchecked.rename(unchecked.with_suffix(".trace"))
        self._has_mail, self._is_leaving = asyncio.Event(), asyncio.Event()
        self._answers: dict[Path, asyncio.Future[Taken]] = {}
        self._quarantines_s: dict[Path, float] = {}
        for refused in [*folder.glob("*.refused")]:
            self._end_quarantine(refused)
        for pack in [*folder.glob("*.pack.*")]:
            _take_apart(pack)

    async def send(self, campaign: str, trace: bytes, check: Check | None = None) -> Receipt | None:
        """Saves a failing trace on this worker's disk, and returns once the farm has acknowledged
        it. Gives None if that takes long, as it does while the stores are nearly full.

        It is delivered all the same, and even if this is cancelled. Only if `check` raises is it
        set aside. That may take minutes, so it is skipped if the agent leaves or dies meanwhile.
        """
        kind = "packable" if self._is_for_a_pack(campaign, len(trace)) else "trace"
        path = self._folder / f"{campaign}.{time.time_ns()}.{kind}"
        answer = self._answers[path.with_suffix("")] = asyncio.get_running_loop().create_future()
        try:
            await asyncio.shield(self._keep(path, trace, check))
            await asyncio.wait([answer], timeout=RECEIPT_PATIENCE_S)
        finally:
            del self._answers[path.with_suffix("")]
        if not answer.done():
            return None
        taken: Taken = answer.result()
        if taken.complaint:
            raise OSError(f"its trace was refused: {taken.complaint}")
        return taken.receipt

    def expect(self, sending: asyncio.Task[None]) -> None:
        """Has `hand_in_all` wait for a task whose trace is not on the disk yet."""
        self._expected.add(sending)
        sending.add_done_callback(self._expected.discard)

    async def hand_in_all(self) -> None:
        """Returns once the farm has taken or refused every trace. `deliver` must be running."""
        self._is_leaving.set()
        waiting = ".draft", ".unchecked", ".trace", ".packable"
        while self._expected or any(each.suffix in waiting for each in self._folder.iterdir()):
            await asyncio.sleep(0.05)

    async def deliver(self, at_once: int = 1) -> None:
        """Uploads the outbox's traces and offers them to a coordinator, until it is cancelled."""
        turns = asyncio.Semaphore(at_once)
        async with asyncio.TaskGroup() as tasks:
            while True:
                self._has_mail.clear()
                for night in sorted(
                    {*map(_job_of, self._folder.glob("*.packable"))} - self._packing
                ):
                    self._packing.add(night)
                    tasks.create_task(self._deliver_a_pack(night))
                for path in sorted({*self._folder.glob("*.trace")} - self._under_way):
                    self._under_way.add(path)
                    tasks.create_task(self._deliver(path, turns))
                await self._has_mail.wait()

    def _is_for_a_pack(self, campaign: str, size_bytes: int) -> bool:
        return campaign in self._flooded and size_bytes < PACK_BYTES

    async def _keep(self, path: Path, trace: bytes, check: Check | None) -> None:
        unchecked = path.with_suffix(".unchecked")
        is_written = await _written(unchecked, trace)
        try:
            checked = check and await self._unless_leaving(check)
        except Exception as error:
            logger.warning("%s is set aside: %s", unchecked.with_suffix(".damaged"), error)
            with suppress(OSError):
                unchecked.rename(unchecked.with_suffix(".damaged"))
            raise
        if checked and checked is not trace:
            trace, is_written = checked, await _written(unchecked, checked)
        if is_written and self._post(unchecked, path):
            if path.suffix == ".trace":
                self._untried.add(path)
            return
        path = path.with_suffix(".trace")  # once it has been offered alone, it goes in no pack
        while not await self._is_taken_from_memory(path, trace):
            if await _written(unchecked, trace) and self._post(unchecked, path):
                return
            await asyncio.sleep(RETRY_S)
        with suppress(OSError):
            unchecked.unlink()

    def _post(self, unchecked: Path, path: Path) -> bool:
        with suppress(OSError):
            unchecked.rename(path)
            self._has_mail.set()
            return True
        return False

    async def _is_taken_from_memory(self, path: Path, trace: bytes) -> bool:
        """For a trace that this worker's disk will not take."""
        with suppress(StoreError):
            taken = await self._offer(_job_of(path), await self._upload(_job_of(path), trace))
            if taken and not taken.complaint:
                self._answer(path, taken)
                return True
        return False

    async def _unless_leaving(self, check: Check) -> bytes | None:
        checking = asyncio.ensure_future(check())
        leaving = asyncio.ensure_future(self._is_leaving.wait())
        try:
            await asyncio.wait([checking, leaving], return_when=asyncio.FIRST_COMPLETED)
            return checking.result() if checking.done() else None
        finally:
            checking.cancel()
            leaving.cancel()

    async def _deliver_a_pack(self, night: str) -> None:
        try:
            pack, traces = await asyncio.to_thread(_pack_waiting_traces, self._folder, night)
            if traces and (taken := await self._hand_in_pack(night, pack)):
                for path, trace in traces.items():
                    self._settle(path, replace(taken, receipt=Receipt(trace, None)))
            else:
                await asyncio.sleep(RETRY_S)
        except (StoreError, OSError) as error:
            logger.warning("the traces of night %s must wait: %s", night, error)
            await asyncio.sleep(RETRY_S)
        self._packing.discard(night)
        self._has_mail.set()

    async def _hand_in_pack(self, night: str, pack: bytes) -> Taken | None:
        """Uploads a pack only if it is large, or a coordinator has refused to save it."""
        if len(pack) <= MAX_ENCLOSED_BYTES:
            taken = await self._offer_pack(night, hashing.blob_id(pack), pack)
            if not (taken and taken.complaint):
                return taken
        # It is not packed anew from here on, or this upload would stay on the stores for nothing.
        while True:
            uploaded, stale_unix_s = await self._blobs.put(pack), time.time() + UPLOAD_LASTS_S
            while time.time() < stale_unix_s:
                if taken := await self._offer_pack(night, uploaded, b""):
                    return taken
                await asyncio.sleep(RETRY_S)

    async def _deliver(self, path: Path, turns: asyncio.Semaphore) -> None:
        campaign, trace = _job_of(path), ""
        while path.exists():
            try:
                # One job's traces go one at a time, so that a flood soon goes into packs.
                async with self._turn_of_job[campaign], turns:
                    if self._pack_after_all(path):
                        break
                    trace = trace or await self._upload(campaign, path)
                    if taken := await self._offer(campaign, trace):
                        self._settle(path, taken)
                        break
            except (StoreError, OSError) as error:
                logger.warning("%s must wait: %s", path, error)
            await asyncio.sleep(RETRY_S)
        self._under_way.discard(path)
        if campaign not in map(_job_of, self._under_way):
            self._turn_of_job.pop(campaign, None)

    def _pack_after_all(self, path: Path) -> bool:
        """Has a trace packed that has waited behind its night's first ones. True if it is.

        One that was ever offered may have a job by now, and would count twice.
        """
        is_untried = path in self._untried
        self._untried.discard(path)
        if not (is_untried and self._is_for_a_pack(_job_of(path), path.stat().st_size)):
            return False
        path.rename(path.with_suffix(".packable"))
        self._has_mail.set()
        return True

    async def _upload(self, campaign: str, source: Path | bytes) -> str:
        """Tells the farm of the trace if its upload fails, and for as long as that is slow.

        This worker may be cut off from the stores alone. Its run is then made again by another, and
        that must not pass for the only one.
        """
        uploading, trace = asyncio.create_task(self._blobs.put(source)), ""
        try:
            while True:
                await asyncio.wait([uploading], timeout=SLOW_UPLOAD_S)
                if not uploading.done() or uploading.exception():
                    trace = trace or await asyncio.to_thread(hashing.blob_id, source)
                    await self._tell_of(campaign, trace)
                if uploading.done():
                    return uploading.result()
        finally:
            uploading.cancel()

    def _settle(self, path: Path, taken: Taken) -> None:
        """Takes a trace out of the outbox, and gives the answer to whoever still waits for it."""
        if taken.complaint:
            logger.error("%s was refused, and is quarantined: %s", path, taken.complaint)
            refused = path.rename(f"{path}".removesuffix(".trace") + ".refused")
            wait_s = self._quarantines_s.get(path, FIRST_QUARANTINE_S)
            self._quarantines_s[path] = 2 * wait_s
            asyncio.get_running_loop().call_later(wait_s, self._end_quarantine, refused)
        else:
            path.unlink()
            self._quarantines_s.pop(path, None)
        self._answer(path, taken)
        if taken.wants_packs:
            self._flooded.add(_job_of(path))

    def _answer(self, path: Path, taken: Taken) -> None:
        if (waiting := self._answers.get(path.with_suffix(""))) and not waiting.done():
            waiting.set_result(taken)

    def _end_quarantine(self, refused: Path) -> None:
        with suppress(OSError):  # an operator may have removed it
            refused.rename(refused.with_suffix("" if ".packable" in refused.suffixes else ".trace"))
            self._has_mail.set()


async def _written(path: Path, trace: bytes) -> bool:
    try:
        await asyncio.to_thread(write_private, path, trace)
    except OSError as error:
        logger.warning("a failing trace is kept in memory, since %s failed: %s", path, error)
        return False
    return True


def _pack_waiting_traces(folder: Path, night: str) -> tuple[bytes, dict[Path, str]]:
    """A pack of the night's oldest traces, and their ids by their files. It blocks."""
    failures: dict[Path, tuple[bytes, Looks]] = {}
    size_bytes = 0
    for path in sorted(folder.glob(f"{night}.*.packable"))[:MOST_TRACES]:
        try:
            trace = path.read_bytes()
            failures[path] = trace, looks_of(parse_cover(trace))
        except OSError as error:
            logger.warning("%s must wait: %s", path, error)
            continue
        except BadInputError:  # the disk has damaged it, and it must hold up no other
            path.rename(path.with_suffix(".trace"))
            continue
        size_bytes += len(trace)
        if size_bytes >= PACK_BYTES:
            break
    ids = {path: hashing.blob_id(trace) for path, (trace, _) in failures.items()}
    return make_pack(night, [*failures.values()]), ids


def _take_apart(pack: Path) -> None:
    """Turns a pack that an earlier release has left in the outbox back into its traces."""
    with suppress(OSError, BadInputError):  # it is then refused, and kept
        for packed, trace in traces_in(pack.read_bytes()):
            write_private(pack.with_name(f"{_job_of(pack)}.{packed.trace}.packable"), trace)
        pack.unlink()


def _job_of(path: Path) -> str:
    return path.name.partition(".")[0]
