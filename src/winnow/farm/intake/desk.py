"""What clients may ask of the farm. The HTTP API and the pages call these methods.

A request ends in one of three ways. It is done; or it is refused, with nothing changed
(UnavailableError, BadInputError); or its outcome is unknown (UnknownOutcomeError), and the client
finds out by repeating it with the same key. Before calling a method that saves new work, the caller
must have checked with `Storage.require_writable` that the stores can take it.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from winnow.builds.records import Bundle
from winnow.diagnosis.record import FIRST_GUESS
from winnow.farm.bugs.records import (
    MAX_REPLAYS_IN_A_JOB,
    REPLAYS_FOR_EVIDENCE,
    ReplayRequest,
    StoredBuild,
)
from winnow.farm.model import jobs
from winnow.farm.model.jobs import (
    CampaignPlan,
    Job,
    NotFoundError,
    Receipt,
    job_id_for,
    night_id_for,
)
from winnow.farm.model.teams import DEFAULT_TEAM, USUAL_COMMISSION, Commission
from winnow.farm.packs.checking import check_fuzzed_inputs, require_fuzzed_by
from winnow.farm.packs.file import looks_of
from winnow.farm.records import history
from winnow.farm.records.archive import read_history
from winnow.farm.records.catalog import Catalog, append_settled
from winnow.farm.records.changes import noting_changes
from winnow.farm.records.encodings import holds_the_same
from winnow.farm.records.job_archives import find_archived_job
from winnow.farm.records.trace_registry import Saved, TraceRegistry
from winnow.farm.runtime.vetting import vet
from winnow.farm.storage.access import interface as store
from winnow.farm.storage.access.slim_traces import whole_trace
from winnow.minimize.entries import Ended, Started
from winnow.replay.attempt import Attempt
from winnow.trace import hashing
from winnow.trace.blocks import MAX_FILE_BYTES
from winnow.trace.errors import BadInputError
from winnow.trace.file import Cover, parse_cover, records_in
from winnow.trace.output import EVIDENCE
from winnow.trace.slim import files_named_by
from winnow.trace.targets.build import Build, build_of, decode_build
from winnow.trace.targets.target import OLD_BUILDS_FOLDER, Target

_PAUSES_FOR_A_CLEAN_RUN_S = [2.0**doublings for doublings in range(17)]  # a day and a half in all
_MOST_TURNED_AWAY = 8  # traces that a job's record names
_PAGE_OF_A_HISTORY = 200
_TRIES_TO_CLOSE = 5  # the owner of a busy job may always write first
_MOST_REMEMBERED = 1000  # files, with the bundles that each names
_LOST_BUNDLE = b'{"type":"Lost"}'

CREATE_AT_ONCE = 32
EXAMINE_AT_ONCE = 2
MAX_NAME_LENGTH = 200
# A trace that is dated further ahead of the farm's time than this was recorded by a wrong clock.
CLOCKS_AGREE_S = 600.0

_plan_decoder = msgspec.msgpack.Decoder(CampaignPlan)


class _Mark(msgspec.Struct):
    """Any entry in the log of a trace or a bundle."""

    type: str
    team: str = DEFAULT_TEAM


class KeyInUseError(BadInputError):
    def __init__(self, used_for: Job | str) -> None:
        """`used_for` is the key's job, or else what it was claimed for."""
        if isinstance(used_for, Job):
            what = f"job {used_for.job}"
        else:
            what = f"trace {used_for[:12]}" if hashing.is_blob_id(used_for) else f"a {used_for}"
        super().__init__(f"that key was used for something else, {what} (choose another)")


class Frontend:
    def __init__(self, storage: store.Storage, catalog: Catalog) -> None:
        self.registry = TraceRegistry(storage, catalog)
        self.is_in_a_pack: Callable[[Job], Awaitable[bool]] = lambda _: asyncio.sleep(0, False)
        self._storage = storage
        self._catalog = catalog
        self._farm_time = storage.ledger.unix_s
        # What workers send has a slot of its own, so that it cannot keep users' traces out.
        self._users_slots = asyncio.Semaphore(EXAMINE_AT_ONCE)
        self._workers_slot = asyncio.Semaphore(1)
        self._bundles: dict[tuple[str, object], list[Bundle]] = {}  # the least recently used first
        self._latest_plans: tuple[list[str], list[CampaignPlan]] = [], []  # with their blobs

    async def submit(
        self,
        data: bytes,
        key: str,
        minimize: bool,
        by: str,
        label: str = "",
        may_be_duplicate: bool = False,
        commission: Commission = USUAL_COMMISSION,
    ) -> Receipt:
        """Saves a user's trace, and starts a job to minimize it if `minimize` is set.

        `label`, if given, replaces the name that the trace has for its controller's build.
        """
        # Only a trace that is merely to be replayed may be slim.
        whole = data
        part = None if minimize else files_named_by(data)
        with suppress(store.NoSuchBlobError):  # it is then refused as no trace
            if part and commission.team in await self.teams_with(part):
                whole = await whole_trace(data, self._storage.blobs)
        cover, trace, build = await _examine(whole, self._users_slots)
        trace = trace if whole is data else hashing.blob_id(data)
        await self.require_bundle(cover.header.target, commission.team)
        build = replace(build, label=label or build.label)
        job = None
        if minimize:
            job = _minimization(
                cover, trace, build, job_id_for(key), by, self._farm_time(), commission
            )
            job = replace(job, may_be_duplicate=may_be_duplicate)
        existing = await self.require_key_for("minimize", key, trace)
        if existing and existing.trace != trace:
            raise KeyInUseError(existing)
        if existing and job:
            _require_same(existing, job)
        elif job:
            of_its_trace = (it for it in self._catalog.jobs(trace=trace) if it.team == job.team)
            found = (it for it in of_its_trace if it.job == jobs.finding_id_for(trace))
            was_left_out = any(it.needs_no_search and not it.is_open for it in found)
            job = replace(job, is_of_a_counted_run=was_left_out or await self.is_in_a_pack(job))
        with _nothing_changed():
            await self.registry.put(data)
        await self._register(data, cover, trace, by, commission.team)
        with _partly_done():
            if job or not existing:
                async with self.claiming(key, trace):
                    existing = await self._create(job) if job else None
        return Receipt(trace, existing.job if existing else None)

    async def require_key_for(self, kind: jobs.Kind, key: str, trace: str = "") -> Job | None:
        """Raises KeyInUseError if the key was used for another kind of request, or only to save
        another trace than `trace`. Gives the first job that the key has, if any.
        """
        await self._catalog.refresh()
        used = [*filter(None, map(self._catalog.get, (job_id_for(key), night_id_for(key))))]
        if own := next((job for job in used if job.kind == kind), None):
            return own
        if used:
            raise KeyInUseError(used[0])
        await self._require_no_other_claim(key, trace or kind)
        return None

    @asynccontextmanager
    async def claiming(self, key: str, use: str) -> AsyncIterator[None]:
        """Gives a key to one `use` for good, and then runs the block that creates its jobs.

        The use is the id of a trace, or else the kind of job. Requests of different kinds write to
        different logs, so only this write can decide between two that overlap.
        """
        try:
            await append_settled(self._storage.ledger, _log_of_key(key), use.encode(), store.EMPTY)
        except store.ConflictError:
            await self._require_no_other_claim(key, use)
        with _partly_done():
            yield

    async def _require_no_other_claim(self, key: str, use: str) -> None:
        for claimed in (await self._storage.ledger.read(_log_of_key(key))).entries:
            if claimed.decode() != use:
                raise KeyInUseError(claimed.decode())

    async def take_finding(self, campaign: str, trace: str, guessed_by: str = "") -> Receipt:
        """Creates the job that minimizes a failing trace, which a worker found in the fuzzing job
        `campaign`. That may be a night itself.

        The worker has already saved the trace on the stores. `guessed_by` names its machine, unless
        the farm takes one machine's word for the trace and its diagnosis.
        """
        try:
            return await self._take_finding(campaign, trace, guessed_by)
        except (store.StoreError, BadInputError):
            await self.note_turned_away(campaign, trace)
            raise

    async def _take_finding(self, campaign: str, trace: str, guessed_by: str) -> Receipt:
        data, cover, build = await self._fetch_a_workers(trace)
        await self._catalog.refresh()
        run = self._catalog.get(campaign)
        if guessed_by:
            await self._require_made_by(run, data, cover, build)
        elif run:
            await self.require_own_bundles(cover.header.target.bundles, run.team)
        job = replace(self._finding(run, campaign, cover, trace, build), guessed_by=guessed_by)
        await self._register(data, cover, trace, job.submitted_by, job.team)
        with _partly_done():
            await self._catalog.create(job)
            if run and run.campaign and not run.part_of:
                await self._catalog.refresh()  # whoever sees the note must see that job too
                await self._catalog.update(campaign, lambda latest: latest.with_failure(job))
        return Receipt(trace, job.job)

    async def take_unpacked(self, night_id: str, data: bytes, change: Callable[[Job], Job]) -> None:
        """Saves a trace of a night's pack by itself, and gives it a job, which `change` alters."""
        cover, trace, build = await _examine(data, self._workers_slot)
        night = self._catalog.get(night_id)
        await self._require_made_by(night, data, cover, build)
        job = change(self._finding(night, night_id, cover, trace, build))
        await self.registry.put(data)
        await self._register(data, cover, trace, job.submitted_by, job.team)
        await self._catalog.create(job)

    def _finding(self, run: Job | None, run_id: str, cover: Cover, trace: str, build: Build) -> Job:
        job_id, by = jobs.finding_id_for(trace), f"campaign {run_id}"
        is_dated = not cover.summary.ran_only_old_build
        return replace(
            _minimization(cover, trace, build, job_id, by, self._farm_time(), _commission_of(run)),
            may_be_duplicate=True,
            part_of=(run.job if run.night else run.part_of) if run else None,
            # The date in the trace is by a worker's clock. The farm knows when it gave the task.
            recorded_unix_s=run.submitted_unix_s if run and is_dated else jobs.UNDATED,
        )

    async def note_unheard_run(self, job_id: str, complaint: str) -> None:
        """Keeps a campaign or a night from passing, even if it has written that run off as lost."""
        if job := self._catalog.get(job_id):
            whole = job.part_of or job_id
            await self._catalog.update(whole, lambda latest: latest.with_unheard_run(complaint))

    async def note_turned_away(self, campaign: str, trace: str) -> None:
        """Keeps later clean runs from hiding a failure whose trace has to wait on its worker.

        Stores that are nearly full still take clean reports, but no failures. And other workers
        go on while one cannot reach the stores.
        """

        def change(job: Job) -> Job:
            # A night would count a shift twice if that changed after its end.
            if not ((job.campaign or job.night) and job.is_open) or trace in job.turned_away:
                return job
            missing = [
                it for it in job.turned_away if not self._catalog.get(jobs.finding_id_for(it))
            ]
            if len(missing) >= _MOST_TURNED_AWAY:
                return job
            return replace(job, has_turned_away=True, turned_away=(*missing, trace))

        if self._catalog.get(campaign):
            with suppress(store.StoreError):
                await self._catalog.update(campaign, change)

    async def take_clean_run(self, campaign: str, trace: str) -> None:
        """Puts the trace of a clean run, which a worker saved to be checked, under the retention.

        The worker may have pointed at any file, so only what a fuzzer made is taken. Nothing else
        names the trace, so this keeps trying through an outage of the stores.
        """
        for pause_s in _PAUSES_FOR_A_CLEAN_RUN_S:
            with suppress(store.UnavailableError, store.UnknownOutcomeError):
                return await self._take_clean_run(campaign, trace)
            await asyncio.sleep(pause_s)
        return await self._take_clean_run(campaign, trace)

    async def _take_clean_run(self, campaign: str, trace: str) -> None:
        with suppress(BadInputError):
            data, cover, _ = await self._fetch_a_workers(trace)
            if cover.header.made_by == "fuzz":
                team = _commission_of(self._catalog.get(campaign)).team
                await self.require_own_bundles(cover.header.target.bundles, team)
                await self._register(data, cover, trace, f"campaign {campaign}", team)

    async def _fetch_a_workers(self, trace: str) -> tuple[bytes, Cover, Build]:
        await self._storage.require_writable()
        if await self._storage.blobs.size_bytes(trace) > MAX_FILE_BYTES:
            raise BadInputError("it is larger than any trace")
        data = await self._storage.blobs.get(trace)
        cover, _, build = await _examine(data, self._workers_slot)
        return data, cover, build

    async def _require_made_by(
        self, run: Job | None, data: bytes, cover: Cover, build: Build
    ) -> None:
        """Refuses a worker's failing trace unless the fuzzing job `run` could have made it."""
        blobs = [*run.night.plans.values()] if run and run.night else []
        blobs += [run.campaign.plan] if run and run.campaign else []
        if run is None or run.build is None or not blobs:
            raise BadInputError("the farm has no campaign that could have found it")
        if self._latest_plans[0] != blobs:
            packed = [await self._storage.blobs.get(each) for each in blobs]
            self._latest_plans = blobs, [*map(_plan_decoder.decode, packed)]
        require_fuzzed_by(self._latest_plans[1], cover, build.digest == run.build.digest)
        async with self._workers_slot:
            await asyncio.to_thread(check_fuzzed_inputs, cover.header, records_in(data))

    async def start_campaign(
        self,
        plan: CampaignPlan,
        seeds: range,
        events: int,
        key: str,
        by: str,
        commission: Commission = USUAL_COMMISSION,
    ) -> list[str]:
        """Creates one fuzzing job for each seed, and returns their ids."""
        await self.require_bundle(plan.target, commission.team)
        existing = await self.require_key_for("campaign", key)
        blob = await self._put(msgspec.msgpack.encode(plan))
        if existing and existing.campaign:
            blob = await self._as_before(existing.campaign.plan, blob, CampaignPlan)
        build = await asyncio.to_thread(build_of, plan.target)
        runs = [
            Job(
                job=job_id_for(key, run),
                kind="campaign",
                target=plan.target.filed_under[:MAX_NAME_LENGTH],
                build=build,
                group=jobs.CAMPAIGNS,
                cores=plan.target.cores,
                campaign=jobs.Campaign(blob, seed, events, count=len(seeds)),
                team=commission.team,
                priority=commission.priority,
                submitted_by=by,
                submitted_unix_s=self._farm_time(),
            )
            for run, seed in enumerate(seeds)
        ]
        async with self.claiming(key, "campaign"):
            await self._create(runs[0])
            for start in range(1, len(runs), CREATE_AT_ONCE):
                await asyncio.gather(*map(self._create, runs[start : start + CREATE_AT_ONCE]))
        return [job.job for job in runs]

    async def store_build(self, target: Target, team: str = DEFAULT_TEAM) -> StoredBuild:
        """Saves one version of a controller on the stores, so that workers can replay traces
        against it.
        """
        await self.require_bundle(target, team)
        blob = await self._put(msgspec.msgpack.encode(target))
        await self._mark_as_saved(blob, "", team)
        build = await asyncio.to_thread(build_of, target)
        return StoredBuild(target.filed_under[:MAX_NAME_LENGTH], build, blob)

    async def save_bundle(
        self, bundle: str, archive: Path, by: str, team: str = DEFAULT_TEAM
    ) -> None:
        """Saves the archive of a large build. Many traces may name it, so it is never deleted.

        The ledger records that it is saved. To find the blob would not prove that, since an upload
        that failed may have left a single copy. For the same reason, the mark of a bundle that has
        been lost is withdrawn before it is uploaded again.
        """
        teams, version = await self._marks_in(f"bundle.{bundle}")
        with suppress(store.UnavailableError), _nothing_changed():
            if teams and not await self._is_on_a_store(bundle):
                await self._mark_bundle(bundle, _LOST_BUNDLE, version)
        await self._put(archive)
        await self._mark_as_saved(bundle, by, team)

    async def has_bundle(self, bundle: str, team: str = DEFAULT_TEAM) -> bool:
        """Whether this team has saved it, and it has not been lost since."""
        teams, _ = await self._marks_in(f"bundle.{bundle}")
        return team in teams and await self._is_on_a_store(bundle)

    async def teams_with(self, blob: str) -> set[str]:
        """The teams that have sent this file, or whose jobs have made it."""
        logs = await asyncio.gather(*(self._marks_in(f"{it}.{blob}") for it in ("trace", "bundle")))
        return self._catalog.teams_with(blob).union(*(teams for teams, _ in logs))

    async def has_acknowledged(self, trace: str, team: str) -> bool:
        return team in (await self._marks_in(f"trace.{trace}"))[0]

    async def build_in(self, blob: str) -> Build | None:
        """The build that this stored trace carries. None if there is no such trace."""
        with suppress(BadInputError):
            return (await _examine(await self._whole(blob), self._users_slots))[2]
        return None

    async def bundles_of_trace(self, trace: str) -> list[Bundle]:
        return await self._bundles_of(trace, _target_of_trace)

    async def bundles_of_build(self, build: str) -> list[Bundle]:
        return await self._bundles_of(build, decode_build)

    async def _bundles_of(self, blob: str, read: Callable[[bytes], Target]) -> list[Bundle]:
        """A check of a fix names one large build in hundreds of requests, so this is remembered."""
        if (bundles := self._bundles.pop((blob, read), None)) is None:
            async with self._users_slots:
                bundles = (await vet(read, await self._whole(blob))).bundles
        self._bundles[blob, read] = bundles
        if len(self._bundles) > _MOST_REMEMBERED:
            del self._bundles[next(iter(self._bundles))]
        return bundles

    async def _whole(self, blob: str) -> bytes:
        blobs = self._storage.blobs
        try:
            if await blobs.size_bytes(blob) > MAX_FILE_BYTES:
                raise BadInputError(f"{blob} is larger than any trace or build")
            return await whole_trace(await blobs.get(blob), blobs)
        except store.NoSuchBlobError:
            raise NotFoundError(f"the farm has no trace or build {blob}") from None

    async def evidence_in(self, log: str) -> bytes | None:
        """The archive that a replay's log carries, if it was asked to keep its evidence."""
        blobs = self._storage.blobs
        async with self._users_slots:
            whole = await whole_trace(await blobs.get(log), blobs)
            return (await vet(parse_cover, whole)).attachments.get(EVIDENCE)

    async def _marks_in(self, log: str) -> tuple[set[str], int]:
        """The teams that have saved a file, or none while it is lost, and its log's version."""
        marks, version = await self._read_marks(log)
        if marks and marks[-1].type == "Lost":
            return set(), version
        return {mark.team for mark in marks if mark.type == "Saved"}, version

    async def _read_marks(self, log: str) -> tuple[list[_Mark], int]:
        page = await self._storage.ledger.read(log)
        return [msgspec.json.decode(entry, type=_Mark) for entry in page.entries], page.version

    async def _mark_as_saved(self, bundle: str, by: str, team: str) -> None:
        mark = msgspec.json.encode(Saved(self._farm_time(), by, is_kept_for_good=True, team=team))
        while True:
            teams, version = await self._marks_in(f"bundle.{bundle}")
            if team in teams:
                return
            await self._mark_bundle(bundle, mark, version)

    async def _mark_bundle(self, bundle: str, mark: bytes, after: int) -> None:
        with suppress(store.ConflictError):  # another upload of it has got there first
            await append_settled(self._storage.ledger, f"bundle.{bundle}", mark, after)

    async def _is_on_a_store(self, blob: str) -> bool:
        """Raises UnavailableError if only a store that is out of reach could have it."""
        try:
            await self._storage.blobs.size_bytes(blob)
        except (store.NoSuchBlobError, store.DamagedError):
            return False
        return True

    async def require_bundle(self, target: Target, team: str) -> None:
        """Refuses a controller whose files are in a separate archive that the farm does not have.

        No worker could run it.
        """
        for bundle in target.bundles:
            if not await self.has_bundle(bundle.blob_id, team):
                raise BadInputError(
                    f"the farm does not have the bundle of {target.name[:MAX_NAME_LENGTH]} "
                    f"(first send it with PUT /v1/bundles/{bundle.blob_id})"
                )

    async def require_own_bundles(self, bundles: Iterable[Bundle], team: str) -> None:
        """Refuses a bundle that the team has never sent. One that has been lost since may stay."""
        for bundle in bundles:
            marks, _ = await self._read_marks(f"bundle.{bundle.blob_id}")
            if not any(mark.type == "Saved" and mark.team == team for mark in marks):
                raise BadInputError(
                    "the farm does not have a bundle that it names "
                    f"(first send that with PUT /v1/bundles/{bundle.blob_id})"
                )

    async def start_replays(
        self, wanted: ReplayRequest, key: str, by: str, commission: Commission = USUAL_COMMISSION
    ) -> Job:
        """Creates a job that replays a saved trace, on the controller build in the trace or on
        another.
        """
        stored = wanted.build
        existing = await self.require_key_for("replay", key)
        if stored and existing and existing.replaying and existing.replaying.build:
            as_before = await self._as_before(existing.replaying.build, stored.blob, Target)
            stored = replace(stored, blob=as_before)
        traces, times = wanted.traces, wanted.times * len(wanted.traces)
        if len({*traces}) < len(traces) or times > MAX_REPLAYS_IN_A_JOB:
            raise BadInputError(f"name each trace once, and at most {MAX_REPLAYS_IN_A_JOB} replays")
        if wanted.keeps_evidence and times > REPLAYS_FOR_EVIDENCE:
            raise BadInputError(
                f"a job keeps the evidence of {REPLAYS_FOR_EVIDENCE} replays at most"
            )
        # The ledger is asked first. While a store is away, the others cannot say that it is gone.
        with _nothing_changed():
            if not await self.registry.hold(wanted.trace):
                raise NotFoundError(f"the retention has deleted the trace {wanted.trace}")
        # Checked now, since a job would wait for ever for a missing blob to come back.
        for blob in (wanted.trace, *([stored.blob] if stored else [])):
            await self._require_on_a_store(blob)
        for start in range(0, len(wanted.others), CREATE_AT_ONCE):
            some = wanted.others[start : start + CREATE_AT_ONCE]
            await asyncio.gather(*map(self._require_for_good, some))
        job = Job(
            job=job_id_for(key),
            kind="replay",
            target=stored.target if stored else "the build that it carries",
            build=stored.build if stored else None,
            group=jobs.REPLAYS,
            cores=wanted.cores,
            trace=wanted.trace,
            replaying=jobs.Replaying(
                times,
                stored.blob if stored else None,
                wanted.real_time,
                wanted.others,
                wanted.keeps_evidence,
            ),
            team=commission.team,
            priority=commission.priority,
            submitted_by=by,
            submitted_unix_s=self._farm_time(),
        )
        async with self.claiming(key, "replay"):
            return await self._create(job)

    async def _require_on_a_store(self, blob: str) -> None:
        try:
            await self._storage.blobs.size_bytes(blob)
        except store.NoSuchBlobError:
            raise NotFoundError(f"the farm has no trace or build {blob}") from None

    async def _require_for_good(self, trace: str) -> None:
        """The retention spares only a job's own trace, so its others must need no sparing."""
        mark, _ = await self.registry.latest_mark(trace)
        if not (isinstance(mark, Saved) and mark.is_kept_for_good):
            raise BadInputError(f"{trace} is no result that was submitted (give it its own job)")
        await self._require_on_a_store(trace)

    async def attempts(self, job: Job) -> list[Attempt]:
        """The record of each of the job's replays that has ended."""
        return [each for _, each in await self.attempts_with_traces(job)]

    async def attempts_with_traces(self, job: Job) -> list[tuple[str, Attempt]]:
        log = await read_history(self._storage, job.job)
        made = await asyncio.to_thread(history.attempts_in, log)
        return [((job.replaying and kind) or job.trace or "", each) for kind, each in made]

    async def status(self, job_id: str, team: str | None = None) -> Job:
        """A job's latest record, freshly read from the stores. The start of its id is enough."""
        await self._catalog.refresh()
        job = self._catalog.find(job_id, team)
        if "-" in job_id:  # it stands for a class of packed failures, whose counts are read apart
            await self._catalog.refresh_stand_ins()
            job = self._catalog.find(job_id, team)
        job = await find_archived_job(self._storage, job_id, lambda its: team in (None, its), job)
        if job is None:
            raise NotFoundError(f"there is no job {job_id} (`winnow status` lists them)")
        return job

    async def cancel(self, job_id: str, by: str) -> Job:
        """Ends a job that is still open. A night needs a verdict, so `Nights.cancel` ends that."""
        found = await self.status(job_id)
        if not found.is_open:
            return found
        replays = 0
        if found.trace and found.tenure:
            with _nothing_changed(), suppress(msgspec.DecodeError):
                replays = await self._close_history(found)

        def change(job: Job) -> Job:
            counted = replace(job, replays=max(job.replays, replays)) if job.is_open else job
            return counted.cancelled(by, self._farm_time(), self._catalog.get(job.found_job or ""))

        return await self._catalog.update(found.job, change)

    async def _close_history(self, job: Job) -> int:
        """Keeps the job's owner from logging further replays, and counts those that it has."""
        ledger, log = self._storage.ledger, history.log_name(job.job)
        counted = Ended if job.replaying else Started
        closing = history.encode(history.Cancelled(), self._farm_time())
        version, replays, tries = store.EMPTY, 0, 0
        while tries < _TRIES_TO_CLOSE:
            page = await ledger.read(log, version, _PAGE_OF_A_HISTORY)
            entries = [history.decode(each).entry for each in page.entries]
            version = page.version
            replays += sum(isinstance(each, counted) for each in entries)
            if any(isinstance(each, history.Archived) for each in entries):
                break
            if len(page.appends) < _PAGE_OF_A_HISTORY:
                tries += 1
                with suppress(store.ConflictError):
                    await ledger.append(log, [closing], version)
                    break
        return replays

    async def history(self, job: Job) -> history.JobHistory:
        log = await read_history(self._storage, job.job)
        return await asyncio.to_thread(history.history_of, job.job, log)

    async def _register(self, data: bytes, cover: Cover, trace: str, by: str, team: str) -> None:
        """Records that a trace is safely on the stores. Its job is created only after that."""
        saved = Saved(
            self._farm_time(), by, is_kept_for_good=cover.header.made_by == "replay", team=team
        )
        await self.registry.register(trace, data, saved)

    async def _as_before(self, earlier: str, blob: str, shape: type) -> str:
        """The blob that a key's first request has named, if only its encoding differs."""
        blobs = self._storage.blobs
        with suppress(store.NoSuchBlobError):
            if earlier != blob and await holds_the_same(
                blobs, earlier, await blobs.get(blob), shape
            ):
                return earlier
        return blob

    async def _put(self, data: bytes | Path) -> str:
        with _nothing_changed():
            return await self._storage.blobs.put(data)

    async def _create(self, job: Job) -> Job:
        """Saves a new job, unless a request with the same key has done so already.

        Gives the job's latest record, which may be far ahead of the one that is asked for.
        """
        current = await self._catalog.create(job)
        _require_same(current, job)
        return current


async def _examine(data: bytes, slots: asyncio.Semaphore) -> tuple[Cover, str, Build]:
    """Checks a trace file, and gives its header and summary, its id, and its build."""
    async with slots:
        return await asyncio.to_thread(_identify, data, await vet(parse_cover, data))


def _target_of_trace(data: bytes) -> Target:
    return parse_cover(data).header.target


def _identify(data: bytes, cover: Cover) -> tuple[Cover, str, Build]:
    # The controller's files are dropped at once, since unpacked they may take much memory.
    # Those of its old build stay, since the digest does not cover them.
    old = tuple(it for it in cover.header.target.files if it.path.startswith(OLD_BUILDS_FOLDER))
    header = replace(cover.header, target=replace(cover.header.target, files=old))
    # Of the attachments, only the diagnosis and the others' names are needed.
    attached = dict.fromkeys(cover.attachments, b"")
    attached[FIRST_GUESS] = cover.attachments.get(FIRST_GUESS, b"")
    build = build_of(cover.header.target)
    return Cover(header, cover.summary, attached), hashing.blob_id(data), build


def _minimization(
    cover: Cover,
    trace: str,
    build: Build,
    job_id: str,
    by: str,
    now_unix_s: float,
    commission: Commission,
) -> Job:
    looks = looks_of(cover)
    recorded_unix_s = cover.header.started_unix_s
    is_credible = recorded_unix_s <= now_unix_s + CLOCKS_AGREE_S
    is_only_old = cover.summary.ran_only_old_build
    if is_only_old and (old := cover.header.target.old_build):
        # However late it ran, that build is no newer than any fix.
        build, is_credible = build_of(old), False
    return Job(
        job=job_id,
        kind="minimize",
        target=cover.header.target.filed_under[:MAX_NAME_LENGTH],
        build=build,
        is_of_an_upgrade=bool(cover.header.target.upgrade_from) and not is_only_old,
        recorded_unix_s=min(recorded_unix_s, now_unix_s) if is_credible else jobs.UNDATED,
        **looks.as_fields(commission.team),
        trace=trace,
        cores=cover.header.target.cores,
        original_inputs=cover.summary.inputs,
        submitted_by=by,
        submitted_unix_s=now_unix_s,
        team=commission.team,
        priority=commission.priority,
    )


def _commission_of(run: Job | None) -> Commission:
    return Commission(run.team, run.priority) if run else USUAL_COMMISSION


def _require_same(existing: Job, wanted: Job) -> None:
    """Raises KeyInUseError if a request reuses the idempotency key of a different request.

    `existing` is the job that the key already has, and `wanted` the one that is asked for now.
    """
    if existing.campaign and wanted.campaign and not existing.campaign.count:
        wanted = replace(wanted, campaign=replace(wanted.campaign, count=0))
    if _request_of(existing) != _request_of(wanted):
        raise KeyInUseError(existing)


def _request_of(job: Job) -> tuple[object, ...]:
    """The parts of a job's record that its request has chosen."""
    label = job.build and job.build.label
    if job.kind == "minimize":
        return job.kind, job.priority, job.trace, label, job.may_be_duplicate
    if job.kind == "replay":
        return job.kind, job.priority, job.trace, label, job.replaying, job.cores
    return job.kind, job.priority, job.campaign


def _log_of_key(key: str) -> str:
    return f"key.{job_id_for(key)}"


@contextmanager
def _nothing_changed() -> Iterator[None]:
    """For a write that nothing refers to yet, so that it makes no difference whether it landed."""
    try:
        with noting_changes():
            yield
    except store.UnknownOutcomeError as error:
        raise store.UnavailableError(str(error)) from error


@contextmanager
def _partly_done() -> Iterator[None]:
    """Turns any storage error in this block into UnknownOutcomeError.

    It is for the later steps of a request. Part of the request is saved by then, so the client must
    not be told that nothing was changed.
    """
    try:
        yield
    except store.StoreError as error:
        raise store.UnknownOutcomeError(str(error)) from error
