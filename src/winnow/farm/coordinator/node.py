"""One coordinator's main loops, which connect its parts to storage, messaging and the clock.

One loop reads new job records from the ledger, the farm's replicated log, and takes the jobs that
fall to this coordinator (admission.py). Each such job gets a `Tenure`, which saves its progress. A
second loop passes the workers' calls to the dispatcher, which hands out tasks. A third has the
dispatcher do its periodic work about ten times a second, and sends a report to the other
coordinators. A fourth keeps overnight fuzzing jobs going.
"""

import asyncio
import logging
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Coroutine, Iterator
from contextlib import contextmanager
from functools import partial
from itertools import islice
from typing import Any

import msgspec
from msgspec.structs import replace

from winnow import __version__
from winnow.farm import messages
from winnow.farm.bugs.service import Triage
from winnow.farm.coordinator.family import Family, ProcessCounts
from winnow.farm.coordinator.finding_queue import FindingQueue
from winnow.farm.coordinator.tenure import Tenure
from winnow.farm.dispatch.dispatcher import Dispatcher
from winnow.farm.dispatch.plan_throttle import PlanningThreads
from winnow.farm.dispatch.worker_time import WorkerTime
from winnow.farm.intake.desk import Frontend
from winnow.farm.intake.pack_intake import PackIntake
from winnow.farm.intake.packs import Packs
from winnow.farm.job_runs.base import REPLAY_COUNTS
from winnow.farm.messages import Call, Found, Heartbeat, OtherRelease, Taken, ToCoordinator
from winnow.farm.model.jobs import Job, Lane, Receipt
from winnow.farm.nights.duties import NightDuties
from winnow.farm.nights.leading import Nights
from winnow.farm.records.catalog import Catalog
from winnow.farm.records.insisting import RETRY_S
from winnow.farm.records.roster import Roster
from winnow.farm.runtime.tasks import never_ending
from winnow.farm.scheduling.admission import admit, admit_duplicates
from winnow.farm.scheduling.backlog import Backlog, JobLine
from winnow.farm.scheduling.claims import Bulletin
from winnow.farm.scheduling.memory import MemoryRoom, is_long
from winnow.farm.scheduling.peers import TAKE_OVER_S, Peers, home_of
from winnow.farm.storage.access.interface import EMPTY, NoSuchBlobError, Storage, StoreError
from winnow.minimize.search import Limits
from winnow.trace.errors import BadInputError

logger = logging.getLogger(__name__)

TICK_S = 0.1
# A tick goes through every job, so with very many jobs it comes less often.
TICK_S_FOR_EACH_JOB, LONGEST_TICK_S = 0.001, 0.25
TICK_S_FOR_EACH_COORDINATOR = 0.01  # since each reads the bulletin of every other's tick
# Calls that come faster than this are taken together, and so are the writes that follow from them.
ANSWER_EVERY_S = 0.004
# All coordinators read each bulletin, so on a busy farm few are sent between the ticks.
BULLETIN_PAUSE_S_FOR_EACH_JOB = 0.0004
ROLL_EVERY_S = 0.5  # how often a coordinator tells the workers that it is there
# A coordinator reads the ledger when a bulletin tells of a new write, and in any case this often.
READ_EVERY_S = 2.0
STALE_S = 10.0  # after which it no longer acts on what it has read
# A coordinator that cannot read the ledger for this long falls silent, so that others take over.
# That outlasts an election together with the ledger's pause after the loss of two stores.
SILENT_AFTER_S = 18.0
# One that cannot read it for this long while another can is cut off, and resigns. Otherwise its
# jobs, and every worker that it has given a task, would wait for writes that it cannot make.
# After an election, all that are not cut off find the new leader within this time of each other.
RESIGN_S = 4.0
TEND_EVERY_S = 1.0
LOOK_S_FOR_EACH_JOB = 0.001
MAX_CLAIMS_AT_ONCE = 50
REFUSE_EVERY_S = 60.0  # how often a machine of another release is told so

_call_decoder = msgspec.msgpack.Decoder(Call)
_agent_decoder: msgspec.msgpack.Decoder[ToCoordinator] = msgspec.msgpack.Decoder(ToCoordinator)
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
        """`session` is this coordinator's name, with a suffix that is new at each start.

        That way a message that was meant for it before a crash cannot be taken for a new one.
        """
        self.session = session
        self.configured_names: tuple[str, ...] = ()  # of all the farm's coordinators, for display
        self.team_weights: dict[str, float] = {}  # which the list of tokens keeps up to date
        self.idle_for: Callable[[float], Awaitable[None]] = asyncio.sleep  # while it has no job
        self.storage = storage
        self.catalog = Catalog(storage.ledger)
        self.backlog = Backlog()
        self.catalog.on_read.append(self.backlog.take_job)
        self.frontend = Frontend(storage, self.catalog)
        self.triage = Triage(storage.ledger, self.catalog)
        self.dispatcher = Dispatcher(session, campaign_share, _now_s)
        self.catalog.on_read.append(self.dispatcher.known_results.take_job)
        self.dispatcher.known_results.is_muted = self.triage.is_muted_in
        self.dispatcher.scheduler.shares.team_weights = self.team_weights
        self.roster = Roster(storage.ledger)
        self.census = self.dispatcher.scheduler.census
        self.census.trusts_one_machine = trusts_one_machine
        self.census.revoked = self.roster.revoked
        self.peers = Peers(session)
        self.family = Family(session)
        self.nights = Nights(storage, self.catalog, self.triage)
        self.nights.revoked = self.roster.revoked
        self.worker_time = WorkerTime(round(messages.CALL_EVERY_S / TICK_S))
        self.packs = Packs(storage, self.catalog, self.frontend, self.nights.log_of)
        self._night_duties = NightDuties(self, self._act)
        self._limits = limits
        self._due_since_s: dict[str, float] = {}  # by job, while it may begin and nobody takes it
        self._tenures: dict[str, tuple[Tenure, asyncio.Task[None]]] = {}
        self._ending: set[str] = set()  # the jobs that are being ended without a search
        self._pack_intake = PackIntake(storage, self.catalog, self.nights.log_of)
        self._findings = FindingQueue()
        self._looked_at: object = None  # what `_take_jobs` last went by, and when
        self._looked_s = -math.inf
        self._calls: list[Call] = []
        self._has_calls = asyncio.Event()
        self._outgoing: asyncio.Queue[tuple[str, bytes]] = asyncio.Queue()
        self._tasks = asyncio.TaskGroup()
        self._read_s = -math.inf  # when it last read the ledger
        self._last_excused_s = 0.0  # when it last could read the ledger, or no other could either
        self._other_read_s = -math.inf  # when another coordinator last said that it could
        # The ledger's version, as far as the other coordinators have told us.
        self._newest_write = EMPTY
        self._own_bulletin = b""  # the latest, which need not be decoded when it comes back
        self._announced_s = -math.inf
        self._refused_s: dict[str, float] = {}  # by machine
        self._at_work: set[str] = set()  # the coordinators and stores that were there last time

    @property
    def is_current(self) -> bool:
        """Whether this coordinator has read the farm's job records in the last STALE_S seconds."""
        return _now_s() - self._read_s < STALE_S

    @property
    def _may_speak(self) -> bool:
        return _now_s() - self._read_s < SILENT_AFTER_S

    @property
    def _tick_s(self) -> float:
        jobs = len(self.dispatcher.scheduler.claims)
        for_peers_s = len(self.homes()) * TICK_S_FOR_EACH_COORDINATOR
        return min(max(TICK_S, jobs * TICK_S_FOR_EACH_JOB, for_peers_s), LONGEST_TICK_S)

    def present(self) -> list[str]:
        """The coordinators that have been heard lately."""
        return self.peers.present(_now_s())

    def homes(self) -> list[str]:
        """Those of them that take new jobs."""
        return self.family.homes(self.present())

    def counts(self) -> ProcessCounts:
        return ProcessCounts(dict(REPLAY_COUNTS), dict(self.worker_time.seconds.items()))

    def looks_after(self, night_id: str) -> bool:
        is_informed = self.is_current and self.peers.has_settled(_now_s())
        return is_informed and self._night_duties.is_home_of(night_id)

    def plan_in_threads(self) -> None:
        """Keeps a search that is slow to choose its replays from holding up everything else."""
        wake = partial(asyncio.get_running_loop().call_soon_threadsafe, self._has_calls.set)
        self.dispatcher.throttle.threads = PlanningThreads(wake)

    async def serve(self) -> None:
        """Runs the coordinator until it is cancelled."""
        bus = self.storage.bus
        self.catalog.on_claim = lambda owner: self.peers.claimed(owner, _now_s())
        async with self._tasks:
            await bus.hear_machines(messages.coordinator_subject(self.session), self._on_call)
            await bus.subscribe(messages.BULLETINS, self._on_bulletin)
            self._tasks.create_task(never_ending(self._keep_reading()))
            self._tasks.create_task(never_ending(self._keep_answering()))
            self._tasks.create_task(never_ending(self._keep_ticking()))
            self._tasks.create_task(never_ending(self._keep_nights_going()))
            while True:
                await bus.publish(*await self._outgoing.get())

    async def _keep_reading(self) -> None:
        while True:
            is_due = _now_s() - self._read_s > READ_EVERY_S
            newest_write = max(self._newest_write, self.catalog.newest_write)
            try:
                if is_due or newest_write > self.catalog.read_up_to:
                    await self.catalog.refresh()
                    self._read_s = _now_s()
            except StoreError as error:
                logger.warning("cannot read the ledger: %s", error)
                self.dispatcher.urgency.note_loss(_now_s())
                await asyncio.sleep(RETRY_S)
            else:
                with _costing_only("the queue of jobs"):
                    self._take_jobs()
                    self._night_duties.lease_workers()
                await self._pause(self._tick_s)

    async def _pause(self, seconds: float) -> None:
        await (asyncio.sleep if self.dispatcher.scheduler.claims else self.idle_for)(seconds)

    async def _keep_answering(self) -> None:
        while True:
            await self._has_calls.wait()
            self._has_calls.clear()
            calls, self._calls = self._calls, []
            for call in calls:
                with _costing_only(f"a call from {call.worker}"):
                    self.worker_time.count(call.spent_s)
                    self.dispatcher.hear(call, _now_s())
                    for job, complaint in call.unjudged.items():
                        self.spawn(
                            self.frontend.note_unheard_run(job, messages.shortened(complaint))
                        )
            self.dispatcher.take_late_plans(_now_s())
            pause_s = len(self.dispatcher.scheduler.claims) * BULLETIN_PAUSE_S_FOR_EACH_JOB
            if _now_s() >= self._announced_s + pause_s and self.dispatcher.needs_others_workers:
                self._announce(self._with_standing(self.dispatcher.bulletin(_now_s()), _now_s()))
            self._act()
            await asyncio.sleep(ANSWER_EVERY_S)

    async def _keep_ticking(self) -> None:
        rolled_s = float("-inf")
        while True:
            now_s = _now_s()
            scheduler = self.dispatcher.scheduler
            self.worker_time.look(sum(each.waiting for each in scheduler.claims), scheduler.idle)
            bulletin = self._with_standing(self.dispatcher.tick(now_s), now_s)
            self.dispatcher.heirs = self.family.heirs(self.present(), now_s)
            has_resigned = bulletin.standing == "resigned"
            if self._may_speak and not has_resigned and now_s - rolled_s >= ROLL_EVERY_S:
                self._look_for_losses(now_s)
                rolled_s = now_s
                if not self.dispatcher.heirs:
                    self._publish(messages.ROLL, self.session.encode())
            self._announce(bulletin)
            self._act()
            await self._pause(self._tick_s)

    def _announce(self, bulletin: Bulletin) -> None:
        if bulletin.standing == "resigned" or self._may_speak:
            bulletin = replace(
                self.family.describe(bulletin, self.counts()),
                newest_write=self.catalog.newest_write,
                nights_given_up=self._night_duties.homes.given_up(),
            )
            self._own_bulletin, self._announced_s = msgspec.msgpack.encode(bulletin), _now_s()
            self._publish(messages.BULLETINS, self._own_bulletin)

    def _with_standing(self, bulletin: Bulletin, now_s: float) -> Bulletin:
        """Adds to this coordinator's report to the others whether it can read the farm's job
        records.

        If it has not been able to for RESIGN_S while another could, it gives up all its jobs.
        """
        is_reading = now_s - self._read_s < READ_EVERY_S + 1
        if is_reading or now_s - self._other_read_s > 2 * ROLL_EVERY_S:
            self._last_excused_s = now_s
        if now_s - self._last_excused_s < RESIGN_S:
            return replace(bulletin, standing="reading" if is_reading else "waiting")
        for _, task in self._tenures.values():
            task.cancel()
        self._night_duties.give_up_workers()
        return replace(bulletin, standing="resigned")

    async def _keep_nights_going(self) -> None:
        while True:
            await self._pause(TEND_EVERY_S)
            scheduler = self.dispatcher.scheduler
            with _costing_only("the nights' share of the workers"):
                scheduler.night_share = self.nights.share_for_fuzzing(scheduler.workers)
            await self._night_duties.tend()

    def _look_for_losses(self, now_s: float) -> None:
        """Tells the dispatcher if a coordinator has just gone, or a store is newly in trouble."""
        serving = (store for store in self.storage.health().stores if store.state == "serving")
        at_work = {*self.present(), *(store.name for store in serving if not store.detail)}
        if self._at_work - at_work:
            self.dispatcher.urgency.note_loss(now_s)
        self._at_work = at_work

    def _take_jobs(self) -> None:
        """Stops work on jobs that others have taken over, and starts the waiting jobs that are
        ours.
        """
        for tenure, task in self._tenures.values():
            if tenure.is_deposed:
                task.cancel()
        now_s, held = _now_s(), self.catalog.held
        if not self.peers.has_settled(now_s):
            return
        homes, owners = self.homes(), {job.owner for job in held.values() if job.owner is not None}
        if self.session not in {*homes, *owners}:
            self._due_since_s.clear()
            return
        # A look goes through every job that is held, so with many it waits for something to change.
        facts = self.catalog.read_up_to, homes, len(self._tenures)
        if facts == self._looked_at and now_s - self._looked_s < len(held) * LOOK_S_FOR_EACH_JOB:
            return
        self._looked_at, self._looked_s = facts, now_s
        gone = {owner for owner in owners if self.peers.is_gone(owner, now_s)}
        orphans = {job.job: job.lane for job in held.values() if job.owner in gone}
        workers, now_unix_s = self.dispatcher.scheduler.workers, self.storage.ledger.unix_s()
        at_work = self.backlog.held.values()
        admitted = admit(at_work, self.backlog, workers, self.team_weights)
        samples, left_out = self.backlog.sample(at_work, now_unix_s)
        admitted |= admit_duplicates(samples, left_out, at_work, workers, self.backlog.sorts_others)
        ours = {job.job: job.lane for job in held.values() if job.owner == self.session}
        due = orphans | admitted
        # A job's home may have no room for it, or see the queues otherwise and be waiting for us
        # to take another job. So any coordinator takes these once they are overdue.
        awaited = [*(each for each in orphans if is_long(held[each])), *admitted]
        self._due_since_s = {each: self._due_since_s.get(each, now_s) for each in awaited}
        for job_id, lane in islice(self._next_jobs(ours, due, homes), MAX_CLAIMS_AT_ONCE):
            self._start_tenure(job_id, lane)
        self._set_long_searches_aside(admitted)
        checked = (job for job in left_out if not job.guessed_by)
        to_end = (job for job in checked if home_of(job.job, homes) == self.session)
        for job in islice(to_end, MAX_CLAIMS_AT_ONCE):
            if job.job not in self._ending and job.job not in self._tenures:
                self._ending.add(job.job)
                self.spawn(self._end_without_search(job))

    def _next_jobs(
        self, ours: dict[str, Lane], due: dict[str, Lane], homes: list[str]
    ) -> Iterator[tuple[str, Lane]]:
        """The jobs that are ours or fall to us, and that we have the memory to begin work on."""
        lanes, now_s = ours | due if self.session in homes else ours, _now_s()
        untaken = [each for each in lanes if each not in self._tenures]
        own = {each for each in untaken if each in ours or home_of(each, homes) == self.session}
        since_s = self._due_since_s
        wanted = (it for it in untaken if it in own or now_s - since_s.get(it, now_s) > TAKE_OVER_S)
        room, has_helped = MemoryRoom(tenure.job for tenure, _ in self._tenures.values()), False
        for job in room.take(filter(None, map(self.catalog.get, wanted))):
            if job.job in own or not has_helped:
                has_helped |= job.job not in own
                yield job.job, lanes[job.job]

    async def _end_without_search(self, job: Job) -> None:
        like, now_unix_s = self.backlog.explanation_of(job), self.storage.ledger.unix_s()
        try:
            await self.catalog.update(job.job, lambda latest: latest.left_out(like, now_unix_s))
        except StoreError as error:
            logger.warning("job %s cannot be ended yet: %s", job.job, error)
            await asyncio.sleep(RETRY_S)
        finally:
            self._ending.discard(job.job)

    def _set_long_searches_aside(self, admitted: Collection[str]) -> None:
        """Interrupts minimizations that are not worth finishing, or that keep users' traces
        waiting.
        """
        for job in self.catalog.held.values():
            if job.kind == "minimize" and job.job in self._tenures:
                line = self.backlog.lines.get(JobLine.of(job), ())
                is_in_the_way = not job.may_be_duplicate and any(it not in admitted for it in line)
                is_needless = self.backlog.is_not_worth_more(job)
                self._tenures[job.job][0].set_aside_if(job, is_in_the_way, is_needless)

    def _start_tenure(self, job_id: str, lane: Lane) -> None:
        job = self.catalog.get(job_id)
        assert job is not None

        def take(trace: str) -> None:
            self.spawn(self.frontend.take_clean_run(job_id, trace))

        tenure = Tenure(job, self.catalog, self.storage.ledger, self.dispatcher, self._act, take)
        limits = replace(self._limits, needed_kinds=self.backlog.needed_kinds_for(job))
        task = self.spawn(tenure.keep(lane, limits))
        self._tenures[job_id] = (tenure, task)
        task.add_done_callback(lambda _: self._tenures.pop(job_id))

    def spawn(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        """Starts a background task whose errors are only logged, since the main loops will retry
        it.
        """

        async def contained() -> None:
            try:
                await coroutine
            except StoreError as error:
                logger.warning("the stores could not be used, so some work must wait: %s", error)
            except Exception:
                logger.exception("carrying on after an error")
                await asyncio.sleep(STALE_S)

        return self._tasks.create_task(contained())

    def _on_bulletin(self, data: bytes) -> None:
        if data == self._own_bulletin:
            self.peers.heard(self.session, _now_s())
            return
        bulletin = _bulletin_decoder.decode(data)
        self.peers.heard(bulletin.session, _now_s())
        self._newest_write = max(self._newest_write, bulletin.newest_write)
        if bulletin.standing == "resigned":
            self.peers.resigned(bulletin.session)
        elif bulletin.standing == "reading" and bulletin.session != self.session:
            self._other_read_s = _now_s()
        if bulletin.session != self.session:
            self.dispatcher.scheduler.hear(bulletin, _now_s())
            self.family.hear(bulletin)
            self._night_duties.homes.hear(bulletin.session, bulletin.nights_given_up)
            if bulletin.has_seen_a_loss:
                self.dispatcher.urgency.note_loss(_now_s(), is_hearsay=True)
            self.dispatcher.place_idle(_now_s(), bulletin.claims)
            self._act()

    def _on_call(self, machine: str, data: bytes) -> None:
        try:
            message = _agent_decoder.decode(data)
        except msgspec.DecodeError as error:
            logger.warning("a worker's message makes no sense (another version?): %s", error)
            return
        if isinstance(message, Heartbeat):
            if message.protocol != messages.WORKER_PROTOCOL:
                self._refuse_another_release(machine, message)
            elif self._may_speak_for(machine, message.agent):
                self._take_heartbeat(machine, message)
        elif not self._may_speak_for(machine, message.worker):
            return
        elif self._findings.admit(message):
            self.spawn(self._take_in_turn(message))

    def _refuse_another_release(self, machine: str, heartbeat: Heartbeat) -> None:
        """The list of workers shows such a machine as missing, and says why."""
        if _now_s() - self._refused_s.get(machine, -math.inf) > REFUSE_EVERY_S:
            self._refused_s[machine] = _now_s()
            logger.warning("the machine %s runs another release, and gets no tasks", machine)
            if self._may_speak_for(machine, heartbeat.agent):
                self._send(heartbeat.agent, OtherRelease(messages.WORKER_PROTOCOL, __version__))

    def _take_heartbeat(self, machine: str, heartbeat: Heartbeat) -> None:
        unheard = len(self._calls) + len(heartbeat.calls)
        for part in heartbeat.calls:
            with _costing_only(f"a call from {machine}"):
                if self._may_speak_for(machine, (call := _call_decoder.decode(part)).worker):
                    self._calls.append(call)
                    self._has_calls.set()
        workers = max(heartbeat.workers - (unheard - len(self._calls)), 0)
        self.dispatcher.hear_of_agent(messages.lasting_name(heartbeat.agent), workers, _now_s())

    def _may_speak_for(self, machine: str, worker: str) -> bool:
        may = machine not in self.roster.revoked and messages.machine_of(worker) == machine
        if not may:
            logger.warning("the machine %s is revoked, or poses as %s", machine, worker)
        return may

    async def _take_in_turn(self, found: Found) -> None:
        async with self._findings.turn_of(found):
            await self._take_finding(found)

    async def _take_finding(self, found: Found) -> None:
        """Takes a worker's failing trace or pack. The worker asks again if it gets no answer."""
        machine = "" if self.census.trusts_one_machine else messages.machine_of(found.worker)
        try:
            if not found.is_uploaded:
                await self.frontend.note_turned_away(found.campaign, found.trace)
                return
            receipt = Receipt(found.trace, None)
            if found.is_pack:
                await self._pack_intake.take(found)
                await self.nights.note_pack(found.campaign)
            elif not await self.packs.has(found.campaign, found.trace):
                receipt = await self.frontend.take_finding(found.campaign, found.trace, machine)
        except (NoSuchBlobError, BadInputError) as error:
            self._send(found.worker, Taken(Receipt(found.trace, None), str(error)))
        else:
            wants_packs = found.is_pack or self.packs.are_wanted_for(found.campaign)
            self._send(found.worker, Taken(receipt, wants_packs=wants_packs))

    def _act(self) -> None:
        """Sends the dispatcher's orders to the workers, and has each job that changed save its
        log."""
        dispatcher = self.dispatcher
        by_agent = defaultdict(list)
        for worker, order in dispatcher.orders:
            with _costing_only(f"an order to {worker}"):
                by_agent[messages.agent_subject(worker)].append(messages.as_part((worker, order)))
        for subject, orders in by_agent.items():
            for some in messages.in_batches(orders):
                self._publish(subject, msgspec.msgpack.encode(some))
        dispatcher.orders.clear()
        for job_id in sorted(dispatcher.changed):
            if job_id in self._tenures:
                self._tenures[job_id][0].wake.set()
        dispatcher.changed.clear()

    def _send(self, worker: str, message: Taken | OtherRelease) -> None:
        self._publish(messages.agent_subject(worker), msgspec.msgpack.encode(message))

    def _publish(self, subject: str, data: bytes) -> None:
        self._outgoing.put_nowait((subject, data))


@contextmanager
def _costing_only(what: str) -> Iterator[None]:
    """Logs any error in this block, so that one message or job cannot end a main loop."""
    try:
        yield
    except Exception:
        logger.exception("%s could not be handled", what)


def _now_s() -> float:
    return asyncio.get_running_loop().time()
