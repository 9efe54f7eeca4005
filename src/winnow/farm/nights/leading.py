"""Leads each night of fuzzing: adds up what its workers report, and ends it on time with a verdict.

A night is one job, which no coordinator owns. It leases workers at every coordinator
(nights/lease.py), and those report their *shifts*, or stretches of fuzzing, to the
night's log. A night with a count of runs starts a campaign's job for each run instead. Once a
second, one of the coordinators looks at the night:

1. It copies the latest account of each lease from the log into the job's record.
2. It adds the shifts and minimizations that have ended to the night's *book* (night_books.py), and
   saves that as a new file. The record then names that file, and says how far it is complete.

So any coordinator can carry on from the record. Two that both do only waste some work, since one
compare-and-set decides whose book counts. If a book or what a shift has learned is lost, some
counts are lost with it. No failure is, since each has a job or lies in a pack (packs/).
"""

import asyncio
import logging
from collections import Counter, defaultdict
from collections.abc import Collection, Container, Iterable
from contextlib import AbstractAsyncContextManager, nullcontext, suppress
from functools import partial
from itertools import count, filterfalse
from operator import attrgetter

import msgspec
from msgspec.structs import replace

from winnow.farm.bugs.records import StoredBuild
from winnow.farm.bugs.service import Triage
from winnow.farm.intake.desk import KeyInUseError
from winnow.farm.intake.shapes import CheckOutcome, NightReport, NightRequest
from winnow.farm.model.jobs import (
    CAMPAIGNS,
    CHECK_WITHIN_S,
    NIGHT_IS_OVER,
    NIGHTS,
    OPEN_STATES,
    Campaign,
    CampaignPlan,
    Job,
    LeaseAccount,
    Night,
    NightTerms,
    NotFoundError,
    State,
    job_id_for,
    night_id_for,
)
from winnow.farm.model.teams import USUAL_COMMISSION, Commission
from winnow.farm.nights.baseline import baseline_for, ids_of
from winnow.farm.nights.books import Draft, book_of, name_of_book
from winnow.farm.nights.checks import CheckAccounts
from winnow.farm.nights.due_checks import as_of_the_request
from winnow.farm.nights.ending import LAST_CALL_S, last_moment_of, with_time_to_make_up
from winnow.farm.nights.report import report_on, undecided_bugs
from winnow.farm.records.catalog import Catalog
from winnow.farm.records.encodings import holds_the_same
from winnow.farm.records.job_archives import archive_jobs
from winnow.farm.records.night_accounts import (
    COORDINATOR_LOST,
    account_of_leases,
    cut_off,
    stranded_traces_of,
    without_the_word_of,
)
from winnow.farm.records.night_log import ENTRIES_IN_A_VOLUME, NightLog, Worked
from winnow.farm.storage.access.interface import Storage, StoreError
from winnow.fuzz.drawing import usable_weights
from winnow.night.book import Book, pack
from winnow.night.coverage import coverage_of
from winnow.night.pace import fuzzing_seconds, fuzzing_share, shift_length_s
from winnow.trace.hashing import blob_id
from winnow.trace.outcome import Reason
from winnow.trace.targets.build import build_of

logger = logging.getLogger(__name__)

MAX_NAME_LENGTH = 200
# At most so many runs of a night with a count of them are started in one second.
START_AT_ONCE = 64
# A night's totals are saved each time that this share of a shift's length has passed.
SAVE_AFTER_SHARE = 0.15
# A night that lacks failing traces goes on waiting until none has come for this long.
ARRIVALS_STOP_S = 45.0
# A night's home puts it away once it has ended. Each other coordinator makes sure of that this much
# later, and takes one night a second, since after its start it has to look at them all.
MAKE_SURE_AFTER_S = 60.0
ARCHIVE_AFTER_S = 3600.0  # its spot checks, from its end
LOGS_IN_MEMORY = 16  # besides those of open nights


class Nights:
    def __init__(self, storage: Storage, catalog: Catalog, triage: Triage) -> None:
        """`catalog` must not have read any job yet, since this object has to be told of
        every one.
        """
        self.open: set[str] = set()  # the nights that have not ended, and share the workers
        self.timed: set[str] = set()  # those of them that lease workers
        self.checking: set[str] = set()  # the nights, open or not, whose checks are not over
        self.checks = CheckAccounts(storage.ledger, catalog, triage)
        self.revoked: Collection[str] = ()  # machines
        self._storage = storage
        self._catalog = catalog
        self._triage = triage
        self._open_parts: dict[str, dict[str, Job]] = {}  # by night and job
        self._searches_s: dict[str, dict[str, float]] = defaultdict(dict)  # workers' time, likewise
        self._drafts: dict[str, Draft] = {}
        self._logs: dict[str, NightLog] = {}  # the least recently used first
        # The ended nights that may have work left, each with the time from which we look at it even
        # if its home is elsewhere.
        self._unfinished: dict[str, float] = {}
        self._late_work: Counter[str] = Counter()  # rises with each piece that a night gets
        # Our own writes count only once we have read them. Otherwise we might see a shift end, and
        # so end its night, before we have seen the failure that it found.
        catalog.on_read.append(self._take_job)

    @property
    def to_tend(self) -> dict[str, bool]:
        """The nights that need looking after, and whether that is due even away from their home."""
        with_runs = (it for it in self._open_parts if self._open_in(it, "campaign"))
        unfinished = {night: from_s <= _now_s() for night, from_s in self._unfinished.items()}
        at_home = dict.fromkeys((*with_runs, *self.checking), False)
        return at_home | unfinished | dict.fromkeys(self.open, False)

    def log_of(self, night_id: str) -> NightLog:
        log = self._logs.pop(night_id, None)
        self._logs[night_id] = log or NightLog(self._storage, night_id)
        unused = [it for it in self._logs if it not in self.open and it not in self._unfinished]
        for each in unused[:-LOGS_IN_MEMORY]:
            del self._logs[each]
        return self._logs[night_id]

    def unsaved_among(self, night_id: str, traces: Iterable[str]) -> tuple[str, ...]:
        """Those of a night's failing traces that are not known to have a job or to be in a pack."""
        unpacked = filterfalse(self.log_of(night_id).is_known_to_have, traces)
        return tuple(it for it in unpacked if not self._catalog.starting_with(it, "trace"))

    def note_late_work(self, night_id: str) -> None:
        """Notes that we have added to a night's log, perhaps after its home has put it away."""
        self._late_work[night_id] += 1
        if night_id not in self.open:
            self._unfinished[night_id] = _now_s()

    async def note_pack(self, night_id: str) -> None:
        """Changes the record of an ended night, so that its log is read again even if we die."""

        def change(job: Job) -> Job:
            assert job.night is not None
            return job.with_night(late_packs=job.night.late_packs + 1)

        await self._catalog.refresh()
        self.note_late_work(night_id)
        if night_id not in self.open:
            await self._catalog.update(night_id, change)

    def late_work_of(self, night_id: str) -> int:
        return self._late_work[night_id]

    async def put_away(self, job: Job, late_work: int) -> None:
        """Archives the log of an ended night whose packs are all sorted, and forgets the night,
        unless it has got more work since `late_work_of` gave that number.
        """
        if job.night and job.night.is_timed:
            await self.log_of(job.job).archive()
            self.log_of(job.job).drop_index()
        latest = self._catalog.get(job.job)
        awaits_sorting = latest and latest.night and latest.night.awaits_sorting
        if self._late_work[job.job] == late_work and not awaits_sorting:
            self._unfinished.pop(job.job, None)

    async def archive_spot_checks(self) -> None:
        """Archives the jobs of ended nights that have only repeated a known result."""
        unlisted, due_unix_s = self._triage.packed.unlisted, self._storage.ledger.unix_s()
        for night in filter(None, map(self._catalog.get, list(unlisted))):
            if night.ended_unix_s and night.ended_unix_s < due_unix_s - ARCHIVE_AFTER_S:
                jobs = filter(None, map(self._catalog.get, sorted(unlisted[night.job])))
                # One whose end has yet to be read may prove to be news.
                over = [it.job for it in jobs if not self._catalog.is_in_use(it.trace or "")]
                await archive_jobs(self._storage, self._catalog, over)
                if not any(map(self._catalog.get, unlisted[night.job])):
                    del unlisted[night.job]

    def _take_job(self, job: Job) -> None:
        ended = None
        if job.checks and job.checks.phase != "over":
            self.checking.add(job.job)
        else:
            self.checking.discard(job.job)
        if job.night and job.is_open:
            self.open.add(job.job)
            self.timed.update([job.job] if job.night.is_timed else [])
        elif job.night:
            ended = job.job
            self.open.discard(job.job)
            self.timed.discard(job.job)
            self._drafts.pop(job.job, None)
            self._searches_s.pop(job.job, None)
        elif job.kind == "minimize" and job.version == 1 and job.part_of not in self.open:
            ended = job.part_of
        if ended:
            self._late_work[ended] += 1
            self._unfinished.setdefault(ended, _now_s() + MAKE_SURE_AFTER_S + len(self._unfinished))
        # In a checkpoint, a night's latest record comes after those of most of its jobs.
        if (
            (night := job.part_of)
            and job.kind == "minimize"
            and job.worker_s
            and (night in self.open or not self._catalog.get(night))
        ):
            self._searches_s[night][job.job] = job.worker_s
        if job.part_of and (job.is_open or job.owner):
            self._open_parts.setdefault(job.part_of, {})[job.job] = job
        elif job.part_of in self._open_parts:
            self._open_parts[job.part_of].pop(job.job, None)
            if not self._open_parts[job.part_of]:
                del self._open_parts[job.part_of]

    # What clients ask

    async def start(
        self,
        wanted: NightRequest,
        key: str,
        by: str,
        now_unix_s: float,
        claiming: AbstractAsyncContextManager[None] | None = None,
        commission: Commission = USUAL_COMMISSION,
        to_check: StoredBuild | None = None,
    ) -> Job:
        """Creates the job for a night of fuzzing.

        The same `key` returns the same job again, so that a request can safely be repeated. A new
        job is made only if the earlier one had no worker, or was cancelled before its first run.
        `claiming` keeps the key from other kinds of request (see `Frontend.claiming`).
        `to_check` is the night's build, if known bugs are to be replayed on it.
        """
        target, blobs = wanted.target, self._storage.blobs
        packed = {
            name: msgspec.msgpack.encode(CampaignPlan(target, topology))
            for name, topology in wanted.topologies.items()
        }
        plans = {name: await asyncio.to_thread(blob_id, plan) for name, plan in packed.items()}
        await self._catalog.refresh()
        for attempt in count():
            job_id = night_id_for(key, attempt)
            job = self._catalog.get(job_id)
            if job is None:
                break
            # Earlier releases let further nights give up their keys.
            if job.may_be_rejoined and not self._catalog.get(night_id_for(key, attempt + 1)):
                for name, earlier in job.night.plans.items() if job.night else ():
                    if await holds_the_same(blobs, earlier, packed.get(name, b""), CampaignPlan):
                        plans[name] = earlier
                return await self._rejoin(_if_it_is(wanted, plans, job), wanted.terms, to_check)
        kinds = [  # of each topology, since this refuses one on which no fault is possible
            await asyncio.to_thread(usable_weights, target, each)
            for each in wanted.topologies.values()
        ]
        for plan in packed.values():
            await blobs.put(plan)
        book = Book.opened(list(plans), name_of_book(job_id), len(wanted.terms.asked) or 1)
        night = Night(
            plans=plans,
            seed=wanted.seed,
            events=wanted.events,
            most_campaigns=wanted.count,
            fuzz_until_unix_s=now_unix_s + fuzzing_seconds(wanted.seconds),
            until_unix_s=now_unix_s + wanted.seconds,
            kinds=tuple(kinds[0]),
            states=tuple(state.name for state in target.states),
            book=await blobs.put(pack(book)),
            turns=book.turns,
            terms=wanted.terms,
        )
        job = Job(
            job=job_id,
            kind="night",
            target=target.filed_under[:MAX_NAME_LENGTH],
            build=await asyncio.to_thread(build_of, target),
            group=NIGHTS,
            cores=target.cores,
            is_of_an_upgrade=bool(target.upgrade_from),
            night=night,
            team=commission.team,
            submitted_by=by,
            submitted_unix_s=now_unix_s,
        )
        bugs = self._triage.of(job.team).sorter.bugs(0.0)
        others = [each for each in self._catalog.nights() if each.team == job.team]
        baseline = baseline_for(job, others, wanted.terms.baseline, bugs)
        async with claiming or nullcontext():
            if to_check:
                await self._triage.of(job.team).note_build(to_check, True, f"night {job_id}", by)
                job = self.checks.asked_for(job, to_check.blob, is_repeated=False)
            job = self._with_terms(job.with_night(baseline=baseline), wanted.terms)
            return _if_it_is(wanted, plans, await self._catalog.create(job))

    async def _rejoin(self, job: Job, terms: NightTerms, to_check: StoredBuild | None) -> Job:
        """An ended night is judged anew, once the bugs that are known by now have been replayed on
        its build. That changes no bug's state, and does not make its build the current one.
        """

        def ask_again(latest: Job) -> Job:
            if to_check is None or (latest.checks and not latest.is_settled):
                return latest
            asked = self.checks.asked_for(latest, to_check.blob, is_repeated=True)
            return asked if asked.is_open or self.checks.due_replays(asked) else latest

        job = await self._catalog.update(job.job, ask_again)
        return await self._judge_again(job, terms) if job.is_open or job.is_settled else job

    async def take_outcome(self, job: Job, outcome: CheckOutcome) -> Job:
        """Saves the outcome of one of a night's checks, unless it comes too late to count."""
        if job.checks is None:
            raise NotFoundError(f"job {job.job} is not a night that replays known bugs")
        found, bug = None, None
        if outcome.replayed and not job.is_settled:
            bug = self._triage.of(job.team).bug(outcome.replayed.bug)
            found = as_of_the_request(outcome.replayed, job.checks, bug)

        def change(latest: Job) -> Job:
            checks, night = latest.checks, latest.night
            assert checks is not None and night is not None
            if outcome.origin:
                bisected = {*checks.bisected, outcome.origin.bug}
                latest = latest.with_checks(bisected=tuple(sorted(bisected)))
            if not (found and bug) or latest.is_settled:
                return latest
            covered = tuple(sorted({*checks.covered, found.bug, *found.parts}))
            if found.finding == "inconclusive":
                terms = night.terms.with_doubts({found.bug: found.reason})
            else:  # a bug that it has been merged into since was not replayed
                settled = (bug.bug, *bug.merged) if bug.bug == found.bug else (found.bug,)
                terms = night.terms.with_doubts({}, but_for=settled)
            return latest.with_checks(covered=covered).with_night(terms=terms)

        if found or outcome.origin:
            await self.checks.log(job, CheckOutcome(found, outcome.origin))
        return await self._catalog.update(job.job, change)

    async def report(self, job: Job) -> NightReport:
        """What a night of fuzzing has tried and found so far. Call `Triage.refresh` first."""
        if job.night is None:
            raise NotFoundError(f"job {job.job} is not a night")
        book = await book_of(job, self._storage.blobs, self._catalog)
        return await self._report(job, book)

    async def _report(self, job: Job, book: Book) -> NightReport:
        assert job.night is not None
        coverage = await asyncio.to_thread(coverage_of, book, job.night.kinds, job.night.states)
        if (in_packs := job.night.packed - book.unpacked) > 0:
            duplicates = coverage.failures.get("duplicate", 0) + in_packs
            coverage = replace(coverage, failures={**coverage.failures, "duplicate": duplicates})
        counted, triage = book.total.knowledge.failures, self._triage.of(job.team)
        return report_on(job, coverage, counted, self._catalog, triage)

    async def cancel(self, job: Job, by: str) -> Job:
        """Ends a night at once, with a verdict on what has been reported of it so far."""
        while job.is_open:
            await self.log_of(job.job).refresh()
            await self._triage.refresh()
            job = await self._take_reports(job, gone=())
            assert job.night is not None
            book = Book.opened(list(job.night.plans))
            with suppress(StoreError):  # its totals may be out of reach, and it cannot pass anyway
                book = await book_of(job, self._storage.blobs, self._catalog)
            if job.is_open:
                ended = job.cancelled(by, self._storage.ledger.unix_s())
                ended = await self._with_verdict(ended, book)
                job = await self._catalog.update(job.job, partial(_swapped, job, ended))
        return job

    def _with_terms(self, job: Job, told: NightTerms) -> Job:
        """Adds what a request says of the build's bugs. That takes back nothing that was said."""
        assert job.night is not None
        present = tuple(sorted({*job.night.terms.present, *told.present}))
        terms = replace(job.night.terms.with_doubts(told.untold), present=present)
        return self._with_undecided(job.with_night(terms=terms))

    def _with_undecided(self, job: Job) -> Job:
        """Notes the bugs of which nothing is known on its build, so that a verdict which is given
        again for a late failure is not held up by bugs that were listed after the night.
        """
        assert job.night is not None
        if job.is_open:
            return job
        due = (each.bug for each in self.checks.due_replays(job))
        of_other_names = (bug.bug for bug in due if not bug.is_of(job.target))
        undecided = {*undecided_bugs(job, self._triage.of(job.team).sorter), *of_other_names}
        return job.with_night(undecided=tuple(sorted({*undecided, *job.night.terms.in_doubt})))

    def _with_checks_given_up(self, job: Job) -> Job:
        """No verdict waits for bisections, so those go on for a while after the night's end."""
        may_find_more = self.checks.due_bisections(job) or self._open_in(job.job, "minimize")
        if job.state != "done" or not may_find_more:
            return job.with_checks(phase="over")
        until_unix_s = self._storage.ledger.unix_s() + CHECK_WITHIN_S
        return job.with_checks(phase="bisecting", until_unix_s=until_unix_s)

    async def _with_verdict(self, job: Job, book: Book | None = None) -> Job:
        """Every way of ending a night comes through here, so an ended night has a verdict."""
        night, failures = job.night, self._catalog.count_failures_in(job)
        assert night is not None
        if job.is_open:
            return job
        if not job.verdict:
            job = self._with_checks_given_up(self._with_undecided(job))
        is_late = night.awaits_sorting or (job.verdict and failures != night.judged_failures)
        # One more failure cannot acquit a night, even if its bugs have been muted since.
        has_failed = job.verdict and job.verdict.name == "failed" and not night.awaits_sorting
        standing = job.verdict if is_late and has_failed else None
        job = replace(job, verdict=None).with_night(
            failures=failures,
            judged_failures=failures,
            awaits_sorting=bool(is_late and not standing and self._open_in(job.job, "minimize")),
        )
        report = await (self._report(job, book) if book else self.report(job))
        runs = report.clean_runs + report.outcomes.runs.get(Reason.VIOLATION, 0)
        faulty_runs = report.outcomes.runs.get(Reason.BUILD_AT_FAULT, 0)
        job = job.with_night(runs=max(night.runs, runs), faulty_runs=faulty_runs)
        job = job.with_night(tried_runs=report.outcomes.total)
        if not is_late:  # or else its command may have ended without hearing of the late ones
            job = job.with_night(bugs=ids_of(bug for bug, _ in report.bugs))
        fails_again = report.verdict and report.verdict.name == "failed"
        return replace(job, verdict=report.verdict if fails_again else standing or report.verdict)

    async def _judge_again(self, job: Job, terms: NightTerms | None = None) -> Job:
        """A verdict is kept in the night's record, so that it does not change when a bug is fixed
        or muted later. It is given anew if the request is repeated, or a failure arrives late.
        """
        while True:
            judged = await self._with_verdict(self._with_terms(job, terms) if terms else job)
            latest = await self._catalog.update(job.job, partial(_swapped, job, judged))
            if replace(latest, version=judged.version) == judged:
                return latest
            job = latest

    # Keeping it going

    def share_for_fuzzing(self, workers: int) -> float:
        """The fraction of the workers that is reserved for overnight fuzzing, and not for
        minimizing.

        It is 0 if no such job is under way.
        """
        shares, its_workers = [], max(workers, 1) / max(len(self.open), 1)
        for night_id in self.open:
            job, failures = self._catalog.get(night_id), self._open_in(night_id, "minimize")
            assert job is not None and job.night is not None
            length_s = max(job.night.until_unix_s - job.submitted_unix_s, 1)
            searched = sum(self._searches_s[night_id].values()) / (length_s * its_workers)
            elapsed = (self._storage.ledger.unix_s() - job.submitted_unix_s) / length_s
            sorter = self._triage.of(job.team).sorter
            awaited = sum(map(sorter.is_waited_for, failures))
            elapsed_s = elapsed * length_s
            shares.append(fuzzing_share(awaited, searched, elapsed, elapsed_s * workers, elapsed_s))
            shares.append(1 - 1 / max(workers, 2))  # a small farm leaves searches a whole worker
        return min(shares, default=0.0)

    async def tend(
        self, night_id: str, workers: int, gone: Collection[str], *, are_packs_sorted: bool
    ) -> None:
        """Does what is due for one night. `gone` has the sessions of coordinators that are lost.

        It adds finished work to the totals, saves those, starts more runs for free workers, or ends
        the job. The caller must first have read the night's log, and then the latest jobs and bugs.
        """
        job, now_unix_s = self._catalog.get(night_id), self._storage.ledger.unix_s()
        assert job is not None and job.night is not None
        if job.night.is_timed:
            job = await self._take_reports(job, gone)
        assert job.night is not None
        if not job.is_open:
            await self._tend_ended(job, now_unix_s)
            return
        night, draft = job.night, await self._draft_of(job)
        draft.book.workers, sorter = workers, self._triage.of(job.team).sorter
        # These and the list of what has ended must be taken at one moment, with no wait between.
        campaigns = self._open_in(night_id, "campaign")
        unsettled = len(self._open_in(night_id, "minimize"))
        owes_runs = bool(account_of_leases(night).owed) and not night.is_futile
        owes_sorting = now_unix_s > night.until_unix_s and self._may_be_sorting_muted(job)
        is_overdue = await self._is_overdue(job, draft.book, bool(owes_runs or owes_sorting))
        is_overdue &= not self._are_failures_arriving(job, draft, now_unix_s)
        is_used_up = night.most_campaigns is not None and draft.campaigns >= night.most_campaigns
        try:
            log = self.log_of(night_id)
            is_behind = await draft.book_ended_jobs(self._catalog, sorter, is_overdue)
            is_behind |= await draft.book_ended_shifts(log, is_overdue)
            is_behind |= not (
                are_packs_sorted and all(it.is_closed for it in night.leases.values())
            )
            is_behind |= owes_runs or owes_sorting
            # A futile night still waits for the shifts that are under way. The first to end may
            # all be those of one sick worker, and the night goes on if another does better.
            is_fuzzing = _may_fuzz(night, draft.book, now_unix_s) and not is_used_up
            is_fuzzing |= night.is_timed and night.is_fuzzing(now_unix_s)  # as the leases believe
            # A shift that is stopped reports at once, while its last trace may be on its way.
            if now_unix_s >= night.fuzz_until_unix_s and self._lacks_failures(job, draft.book):
                is_behind = True
            is_behind |= not is_fuzzing and bool(self.checks.due_replays(job))
            is_late = is_overdue if campaigns or is_behind else now_unix_s > night.until_unix_s
            is_at_work = is_fuzzing or campaigns or unsettled or is_behind
            if is_late or not (is_at_work or self.checks.due_bisections(job)):
                await self._save(job, draft, now_unix_s, *_ending(draft.book, unsettled))
                return
            due_s = SAVE_AFTER_SHARE * shift_length_s(now_unix_s - job.submitted_unix_s, workers)
            is_due = now_unix_s - draft.saved_unix_s > due_s
            is_due |= (draft.book.turns, draft.book.is_futile) != (night.turns, night.is_futile)
            if (is_due and draft.has_news) or job.state == "queued":
                await self._save(job, draft, now_unix_s, "running")
            if log.length - log.archived >= ENTRIES_IN_A_VOLUME:
                await log.archive()
        except StoreError:
            # New runs need only the ledger, so they do not wait for a blob that is out of reach.
            await self._keep_workers_busy(job, draft, campaigns, now_unix_s)
            raise
        await self._keep_workers_busy(job, draft, campaigns, now_unix_s)

    async def _is_overdue(self, job: Job, book: Book, owes_work: bool) -> bool:
        night, now_unix_s = job.night, self._storage.ledger.unix_s()
        assert night is not None
        if now_unix_s <= night.until_unix_s:
            return False
        has_failed = False
        if job.checks and self.checks.due_replays(job):  # these also say which bugs are fixed
            owes_work |= job.checks.until_unix_s > night.until_unix_s
        else:
            ended = replace(job, state="done", ended_unix_s=now_unix_s)
            verdict = (await self._with_verdict(ended, book)).verdict
            has_failed = bool(verdict and verdict.alarms and not self._may_be_sorting_muted(job))
        return now_unix_s > last_moment_of(night, owes_work=owes_work, has_failed=has_failed)

    async def _tend_ended(self, job: Job, now_unix_s: float) -> None:
        await self._cancel(self._open_in(job.job, "campaign"), OPEN_STATES, now_unix_s)
        job = await self._tend_late_checks(job, now_unix_s)
        assert job.night is not None
        has_more = job.night.judged_failures != self._catalog.count_failures_in(job)
        is_sorted = job.night.awaits_sorting and not self._open_in(job.job, "minimize")
        is_doubted = job.unheard_run and job.verdict and job.verdict.name == "passed"
        if job.verdict and (has_more or is_sorted or is_doubted):
            await self._judge_again(job)

    async def _tend_late_checks(self, job: Job, now_unix_s: float) -> Job:
        """Ends an ended night's checks once they are done, or their time is up."""
        if (checks := job.checks) is None:
            return job
        may_find_more = checks.phase == "bisecting" and self._open_in(job.job, "minimize")
        is_late = now_unix_s > checks.until_unix_s + LAST_CALL_S
        if checks.phase != "over" and (is_late or not (may_find_more or self.checks.are_due(job))):
            over = job.with_checks(phase="over")
            if checks.phase == "awaited":
                judged = await self._with_verdict(self._with_terms(job, NightTerms()))
                over = judged.with_checks(phase="over")
            job = await self._catalog.update(job.job, partial(_swapped, job, over))
        if job.checks and job.checks.phase == "over":
            await self._cancel(self.checks.open_replays(job), OPEN_STATES, now_unix_s)
        return job

    async def _take_reports(self, job: Job, gone: Collection[str]) -> Job:
        """Brings the record up to date with the leases' reports, and with the count of packs.

        The accounts stay as they are once the night has a verdict, since that rests on them.
        """
        night, log = job.night, self.log_of(job.job)
        assert night is not None
        leases, read = dict(night.leases), night.reports_read
        while read < log.length and not job.verdict:
            entries, read = await log.entries_from(read)
            for number, entry in entries.items():
                if isinstance(entry, Worked):
                    leases[entry.session] = replace(entry.account, report=number)
        for session in gone if job.is_open else ():
            if not leases[session].is_closed:
                last = await log.last_report_of(session, leases[session])
                closed = cut_off(last.account, COORDINATOR_LOST, last.under_way)
                leases[session] = replace(closed, is_lost=True)
        if job.is_open:
            leases = {it: without_the_word_of(self.revoked, leases[it]) for it in leases}
        packed = max(sum(it.count for it in self._triage.packed.classes_of(job.job)), night.packed)
        unsaved = await self._still_unsaved(job, leases)
        if (leases, packed, unsaved) == (night.leases, night.packed, night.unsaved):
            return job

        def change(latest: Job) -> Job:
            changed = latest.with_night(
                leases=leases, reports_read=read, packed=packed, unsaved=unsaved
            )
            if any(each.interrupted for each in leases.values()):
                changed = with_time_to_make_up(changed)
            return changed if latest.night == night else latest

        return await self._catalog.update(job.job, change)

    async def _still_unsaved(self, job: Job, leases: dict[str, LeaseAccount]) -> tuple[str, ...]:
        """The traces that these accounts name, and that have no job and are in no pack."""
        assert job.night is not None
        known_to_be_saved = _unsaved_in(job.night.leases).difference(job.night.unsaved)
        if in_doubt := sorted(_unsaved_in(leases) - known_to_be_saved):
            with suppress(StoreError):  # the night must end on time, and can only seem to lack more
                await self.log_of(job.job).index()
        return self.unsaved_among(job.job, in_doubt)

    async def _keep_workers_busy(
        self, job: Job, draft: Draft, campaigns: list[Job], now_unix_s: float
    ) -> None:
        assert job.night is not None
        if _may_fuzz(job.night, draft.book, now_unix_s) and not job.night.is_timed:
            # A few more than there are workers, so that none waits for our next look.
            wanted = draft.book.workers * 11 // 10 + 1 - len(campaigns)
            await self._start_campaigns(job, draft, min(wanted, START_AT_ONCE), now_unix_s)
        elif now_unix_s >= job.night.fuzz_until_unix_s:
            await self._cancel(campaigns, ("queued",), now_unix_s)

    def _lacks_failures(self, job: Job, book: Book) -> bool:
        """Whether workers that are still there have told of failures which the farm lacks."""
        assert job.night is not None
        reported = account_of_leases(job.night).outcomes.runs.get(Reason.VIOLATION, 0)
        counted = max(book.total.knowledge.failures, reported)
        lacking = max(len(job.night.unsaved), counted - self._catalog.count_failures_in(job))
        return lacking > len(stranded_traces_of(job.night))

    def _are_failures_arriving(self, job: Job, draft: Draft, now_unix_s: float) -> bool:
        """Whether the night lacks failing traces, and its workers are still handing those in."""
        if (in_hand := self._catalog.count_failures_in(job)) > draft.failures_in_hand:
            draft.failures_in_hand, draft.arrival_unix_s = in_hand, now_unix_s
        is_recent = now_unix_s - draft.arrival_unix_s < ARRIVALS_STOP_S
        return is_recent and self._lacks_failures(job, draft.book)

    def _may_be_sorting_muted(self, job: Job) -> bool:
        groups = {each.group for each in self._open_in(job.job, "minimize")}
        bugs = self._triage.of(job.team).sorter.bugs(0.0) if groups else []
        return any(bug.muted and bug.group in groups for bug in bugs)

    def _open_in(self, night_id: str, kind: str) -> list[Job]:
        return [job for job in self._open_parts.get(night_id, {}).values() if job.kind == kind]

    async def _draft_of(self, job: Job) -> Draft:
        night = job.night
        assert night is not None
        if job.job not in self._drafts or self._drafts[job.job].blob != night.book:
            blobs = self._storage.blobs
            self._drafts[job.job] = Draft(job, await book_of(job, blobs, self._catalog), blobs)
        draft = self._drafts[job.job]
        while self._catalog.get(job_id_for(f"shift\n{job.job}", draft.campaigns)):
            draft.campaigns += 1
        return draft

    async def _save(
        self, before: Job, draft: Draft, now_unix_s: float, state: State, reason: str = ""
    ) -> None:
        assert before.night is not None
        book, coverage = draft.book, await asyncio.to_thread(coverage_of, draft.book)
        book.name, book.edition = name_of_book(before.job), book.edition + 1
        night = replace(
            before.night,
            book=await self._storage.blobs.put(await asyncio.to_thread(pack, book)),
            earlier_book=before.night.book,
            booked_up_to=draft.booked_up_to,
            shifts_booked=draft.shifts_booked,
            turns=book.turns,
            is_futile=book.is_futile,
            workers=book.workers,
            runs=coverage.runs,
            faults=sum(coverage.faults.values()),
            situations=coverage.situations,
            failures=self._catalog.count_failures_in(before),
        )

        after = replace(
            before,
            state=state,
            reason=reason,
            night=night,
            worker_s=round(coverage.fuzzing_s + sum(book.settling_s.values()), 1),
            started_unix_s=before.started_unix_s or now_unix_s,
            ended_unix_s=None if state == "running" else now_unix_s,
        )
        after = await self._with_verdict(after, book)
        saved = await self._catalog.update(before.job, partial(_swapped, before, after))
        if saved.night != after.night:
            return  # another coordinator's book counts, and we start again from that
        used_up, draft.reports = [*draft.reports, before.night.earlier_book], []
        draft.blob, draft.saved_unix_s, draft.has_news = night.book, now_unix_s, False
        with suppress(StoreError):
            await asyncio.gather(*map(self._storage.blobs.delete, filter(None, used_up)))

    async def _start_campaigns(
        self, job: Job, draft: Draft, wanted: int, now_unix_s: float
    ) -> None:
        night = job.night
        assert night is not None
        end = draft.campaigns + wanted
        numbers = range(draft.campaigns, min(end, night.most_campaigns or end))
        topologies = map(draft.book.pick_topology, numbers)
        shifts = [
            job.part(
                job=job_id_for(f"shift\n{job.job}", number),
                kind="campaign",
                group=CAMPAIGNS,
                campaign=Campaign(night.plans[name], night.seed + number, night.events, name),
                submitted_unix_s=now_unix_s,
            )
            for number, name in zip(numbers, topologies, strict=True)
        ]
        await asyncio.gather(*map(self._catalog.create, shifts))

    async def _cancel(self, jobs: list[Job], states: Container[str], now_unix_s: float) -> None:
        """Cancels those of the jobs that are still in one of these states."""

        def change(job: Job) -> Job:
            if job.state not in states:
                return job
            return replace(
                job, state="cancelled", reason=NIGHT_IS_OVER, owner=None, ended_unix_s=now_unix_s
            )

        for start in range(0, len(jobs), START_AT_ONCE):
            some = jobs[start : start + START_AT_ONCE]
            await asyncio.gather(*(self._catalog.update(job.job, change) for job in some))


def _if_it_is(wanted: NightRequest, plans: dict[str, str], job: Job) -> Job:
    """Returns the night that a key already has, unless the request is for another.

    Its length is not compared, since a command that is repeated asks for the time that is left.
    """
    night, asked = job.night, (plans, wanted.seed, wanted.events, wanted.count)
    if night is None or (night.plans, night.seed, night.events, night.most_campaigns) != asked:
        raise KeyInUseError(job)
    terms = attrgetter("fail_on", "asked", "baseline")
    if terms(night.terms) != terms(wanted.terms):
        raise KeyInUseError(job)
    return job


def _unsaved_in(leases: dict[str, LeaseAccount]) -> set[str]:
    return {trace for each in leases.values() for trace in each.outcomes.unsaved}


def _swapped(old: Job, new: Job, current: Job) -> Job:
    return new if current == old else current


def _may_fuzz(night: Night, book: Book, now_unix_s: float) -> bool:
    return now_unix_s < night.fuzz_until_unix_s and not book.is_futile


def _ending(book: Book, unsettled: int) -> tuple[State, str]:
    """The state in which an overnight fuzzing job ends, and the reason to show with it."""
    if not book.total.runs:
        return "failed", f"no run got as far as a check of the invariants: {book.why_failed}"
    return "done", f"{unsettled:,} of its failures are still being settled" if unsettled else ""


def _now_s() -> float:
    return asyncio.get_running_loop().time()
