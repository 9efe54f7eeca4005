"""Drives one coordinator: the bus, the clock, and a tenure for each job that it holds."""

import asyncio
import logging
from collections.abc import Collection, Coroutine
from contextlib import suppress
from typing import Any

import msgspec

from winnow.farm import messages
from winnow.farm.coordinator.admission import Peers, admit, home_of
from winnow.farm.coordinator.backlog import Backlog
from winnow.farm.coordinator.dispatcher import Dispatcher
from winnow.farm.coordinator.scheduler import Bulletin
from winnow.farm.coordinator.tenure import RETRY_S, Tenure
from winnow.farm.coordinator.worker_time import WorkerTime
from winnow.farm.frontend import Frontend
from winnow.farm.jobs import Lane, Receipt
from winnow.farm.messages import Call, Found, Taken, ToCoordinator, ToWorker
from winnow.farm.nights import Nights
from winnow.farm.records.catalog import Catalog
from winnow.farm.records.roster import Roster
from winnow.farm.store.interface import EMPTY, NoSuchBlobError, Storage, StoreError
from winnow.farm.triage.service import Triage
from winnow.minimize.search import Limits
from winnow.trace.errors import BadInputError

logger = logging.getLogger(__name__)

TICK_S = 0.1
# A tick looks at every job, so with very many it comes less often. Workers do not wait for it.
TICK_S_FOR_EACH_JOB, LONGEST_TICK_S = 0.001, 0.25
# Calls that come faster than this are taken together, and so are the writes that follow from them.
ANSWER_EVERY_S = 0.004
ROLL_EVERY_S = 0.5
# A read of the ledger costs a write, so without news it is only a safeguard against lost news.
READ_EVERY_S = 2.0
# A coordinator that cannot read the ledger for this long falls silent, so that others take over.
STALE_S = 10.0
TEND_EVERY_S = 1.0
MAX_CLAIMS_AT_ONCE = 50
MAX_FINDINGS_AT_ONCE = 4

_call_decoder: msgspec.msgpack.Decoder[ToCoordinator] = msgspec.msgpack.Decoder(ToCoordinator)
_bulletin_decoder = msgspec.msgpack.Decoder(Bulletin)


class Coordinator:
    def __init__(
        self,
        session: str,
        storage: Storage,
        campaign_share: float,
        limits: Limits,
        trusts_one_machine: bool = False,
    ) -> None:
        """`session` is new for each start, so nothing meant for an earlier life reaches this."""
        self.session = session
        self.storage = storage
        self.catalog = Catalog(storage.ledger)
        self.backlog = Backlog()
        self.catalog.on_change.append(self.backlog.take_job)
        self.frontend = Frontend(storage, self.catalog)
        self.triage = Triage(storage.ledger, self.catalog)
        self.dispatcher = Dispatcher(session, campaign_share, _now_s)
        self.roster = Roster(storage.ledger)
        self.census = self.dispatcher.scheduler.census
        self.census.trusts_one_machine = trusts_one_machine
        self.census.revoked = self.roster.revoked
        self.peers = Peers(session)
        self.nights = Nights(storage, self.catalog, self.backlog.screening, self.triage.sorter)
        self.worker_time = WorkerTime(round(messages.CALL_EVERY_S / TICK_S))
        self._limits = limits
        self._tenures: dict[str, tuple[Tenure, asyncio.Task[None]]] = {}
        self._calls: list[Call] = []
        self._has_calls = asyncio.Event()
        self._findings: set[str] = set()
        self._outgoing: list[tuple[str, bytes]] = []
        self._has_outgoing = asyncio.Event()
        self._tasks = asyncio.TaskGroup()
        self._read_s: float | None = None
        self._newest_write = EMPTY  # of a job's record, by anyone
        self._has_news = asyncio.Event()
        self._announced = EMPTY
        self._own_bulletin = b""  # the latest, which need not be decoded when it comes back
        self._at_work: set[str] = set()  # coordinators and stores

    @property
    def is_current(self) -> bool:
        return self._read_s is not None and _now_s() - self._read_s < STALE_S

    @property
    def _tick_s(self) -> float:
        jobs = len(self.dispatcher.scheduler.claims)
        return min(max(TICK_S, jobs * TICK_S_FOR_EACH_JOB), LONGEST_TICK_S)

    def present(self) -> list[str]:
        """The coordinators that have been heard lately."""
        return self.peers.present(_now_s())

    async def serve(self) -> None:
        """Until cancelled."""
        bus = self.storage.bus
        self.catalog.on_claim = lambda owner: self.peers.claimed(owner, _now_s())
        self.catalog.on_create = self._announce
        async with self._tasks:
            await bus.hear_machines(messages.coordinator_subject(self.session), self._on_call)
            await bus.subscribe(messages.BULLETINS, self._on_bulletin)
            await bus.subscribe(messages.NEWS, self._on_news)
            self._tasks.create_task(self._keep_reading())
            self._tasks.create_task(self._keep_answering())
            self._tasks.create_task(self._keep_ticking())
            self._tasks.create_task(self._keep_nights_going())
            while True:
                await self._has_outgoing.wait()
                self._has_outgoing.clear()
                outgoing, self._outgoing = self._outgoing, []
                for subject, data in outgoing:
                    await bus.publish(subject, data)

    async def _keep_reading(self) -> None:
        while True:
            is_due = self._read_s is None or _now_s() - self._read_s > READ_EVERY_S
            try:
                if is_due or self._newest_write > self.catalog.read_up_to:
                    await self.catalog.refresh()
                    self._read_s = _now_s()
            except StoreError as error:
                logger.warning("cannot read the ledger: %s", error)
                self.dispatcher.note_loss(_now_s())
                await asyncio.sleep(RETRY_S)
            else:
                self._take_jobs()
                await self._await_news(self._tick_s)

    async def _await_news(self, least_s: float) -> None:
        """Returns when there is news and the last read is so long ago, or soon in any case."""
        await asyncio.sleep((self._read_s or 0.0) + least_s - _now_s())
        if self._newest_write <= self.catalog.read_up_to:
            self._has_news.clear()
            with suppress(TimeoutError):
                async with asyncio.timeout(least_s):
                    await self._has_news.wait()

    async def _keep_answering(self) -> None:
        while True:
            await self._has_calls.wait()
            self._has_calls.clear()
            calls, self._calls = self._calls, []
            for call in calls:
                self.worker_time.count(call.spent_s)
                try:
                    self.dispatcher.hear(call, _now_s())
                except Exception:
                    logger.exception("a call from %s could not be handled", call.worker)
            self._act()
            await asyncio.sleep(ANSWER_EVERY_S)

    async def _keep_ticking(self) -> None:
        rolled_s = float("-inf")
        while True:
            now_s = _now_s()
            scheduler = self.dispatcher.scheduler
            self.worker_time.look(sum(each.waiting for each in scheduler.claims), scheduler.idle)
            bulletin = self.dispatcher.tick(now_s)
            is_roll_due = now_s - rolled_s >= ROLL_EVERY_S
            if self.is_current and is_roll_due:
                self._look_for_losses(now_s)
                rolled_s = now_s
                self._publish(messages.ROLL, self.session.encode())
            if self.is_current and (is_roll_due or self._tenures or self.dispatcher.workers):
                self._own_bulletin = msgspec.msgpack.encode(bulletin)
                self._publish(messages.BULLETINS, self._own_bulletin)
            self._announce()
            self._act()
            await asyncio.sleep(self._tick_s)

    async def _keep_nights_going(self) -> None:
        while True:
            await asyncio.sleep(TEND_EVERY_S)
            for night in list(self.nights.open):
                present, workers = self.present(), self.dispatcher.scheduler.workers
                if self.is_current and present and home_of(night, present) == self.session:
                    await self._spawn(self._tend(night, workers // max(len(self.nights.open), 1)))

    async def _tend(self, night: str, workers: int) -> None:
        try:
            await self.triage.refresh()
            await self.nights.tend(night, workers, self.storage.ledger.unix_s())
        except StoreError as error:
            logger.warning("night %s must wait: %s", night, error)

    def _look_for_losses(self, now_s: float) -> None:
        stores = self.storage.health().stores
        at_work = {*self.present(), *(store.name for store in stores if store.state == "serving")}
        if self._at_work - at_work:
            self.dispatcher.note_loss(now_s)
        self._at_work = at_work

    def _announce(self) -> None:
        if self.catalog.newest_write > self._announced:
            self._announced = self.catalog.newest_write
            self._publish(messages.NEWS, b"%d" % self._announced)

    def _take_jobs(self) -> None:
        for tenure, task in self._tenures.values():
            if tenure.is_deposed:
                task.cancel()
        now_s, held = _now_s(), self.catalog.held
        if not self.peers.has_settled(now_s):
            return
        present = self.peers.present(now_s)
        owners = {job.owner for job in held.values() if job.owner is not None}
        gone = {owner for owner in owners if self.peers.is_gone(owner, now_s)}
        orphans = {job.job: job.lane for job in held.values() if job.owner in gone}
        admitted = admit(held.values(), self.backlog, self.dispatcher.scheduler.workers)
        ours = {job.job: job.lane for job in held.values() if job.owner == self.session}
        for job_id, lane in (orphans | admitted).items():
            if home_of(job_id, present) == self.session:
                ours[job_id] = lane
        for job_id in [each for each in ours if each not in self._tenures][:MAX_CLAIMS_AT_ONCE]:
            self._start_tenure(job_id, ours[job_id])
        self._set_long_searches_aside(admitted)

    def _set_long_searches_aside(self, admitted: Collection[str]) -> None:
        crowded = {*self.backlog.crowded(admitted), *self.backlog.screening.crowded(admitted)}
        for job in self.catalog.held.values():
            if job.group in crowded and job.job in self._tenures:
                self._tenures[job.job][0].set_aside_if_long(job)

    def _start_tenure(self, job_id: str, lane: Lane) -> None:
        job = self.catalog.get(job_id)
        assert job is not None
        tenure = Tenure(
            job, self.catalog, self.backlog, self.storage.ledger, self.dispatcher, self._act
        )
        task = self._spawn(tenure.keep(lane, self._limits))
        self._tenures[job_id] = (tenure, task)
        task.add_done_callback(lambda _: self._tenures.pop(job_id))

    def _spawn(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        async def contained() -> None:
            try:
                await coroutine
            except Exception:
                logger.exception("carrying on after an error")
                await asyncio.sleep(STALE_S)

        return self._tasks.create_task(contained())

    def _on_news(self, version: bytes) -> None:
        self._newest_write = max(self._newest_write, int(version))
        self._has_news.set()

    def _on_bulletin(self, data: bytes) -> None:
        if data == self._own_bulletin:
            self.peers.heard(self.session, _now_s())
            return
        bulletin = _bulletin_decoder.decode(data)
        self.peers.heard(bulletin.session, _now_s())
        if bulletin.session != self.session:
            self.dispatcher.scheduler.hear(bulletin, _now_s())
            self.dispatcher.place_idle(_now_s())
            self._act()

    def _on_call(self, machine: str, data: bytes) -> None:
        try:
            message = _call_decoder.decode(data)
        except msgspec.DecodeError as error:
            logger.warning("a worker's message makes no sense (another version?): %s", error)
            return
        if machine in self.roster.revoked or messages.machine_of(message.worker) != machine:
            logger.warning("the machine %s is revoked, or poses as %s", machine, message.worker)
        elif isinstance(message, Call):
            self._calls.append(message)
            self._has_calls.set()
        elif message.trace not in self._findings and len(self._findings) < MAX_FINDINGS_AT_ONCE:
            self._findings.add(message.trace)
            self._spawn(self._take_finding(message))

    async def _take_finding(self, found: Found) -> None:
        try:
            receipt = await self.frontend.take_finding(found.campaign, found.trace)
        except (NoSuchBlobError, BadInputError) as error:
            self._send(found.worker, Taken(Receipt(found.trace, None), str(error)))
        except StoreError as error:
            logger.warning("a trace from %s must wait: %s", found.worker, error)
        else:
            self._send(found.worker, Taken(receipt))
        finally:
            self._findings.discard(found.trace)

    def _act(self) -> None:
        dispatcher = self.dispatcher
        for worker, order in dispatcher.orders:
            self._send(worker, order)
        dispatcher.orders.clear()
        for job_id in sorted(dispatcher.changed):
            if job_id in self._tenures:
                self._tenures[job_id][0].wake.set()
        dispatcher.changed.clear()

    def _send(self, worker: str, message: ToWorker) -> None:
        self._publish(messages.worker_subject(worker), msgspec.msgpack.encode(message))

    def _publish(self, subject: str, data: bytes) -> None:
        self._outgoing.append((subject, data))
        self._has_outgoing.set()


def _now_s() -> float:
    return asyncio.get_running_loop().time()
