"""The run of a minimization job: one search, with the farm's workers as its executor.

The search (minimize/search.py) only asks for replays. A job needs three other kinds of task, since
a coordinator never parses a trace, and takes no worker at its word. They come in this order:

    Survey     a worker reads the trace. Its outline starts the search
    Replay     as many as the search asks for
    Audit      another worker checks a replay's log: each one of a batch, and a few others
    Assemble   a worker makes the result's file from the certificate and its logs
    Audit      another checks that file. Only then do clients see the result

What must outlast this coordinator goes through `_record` into the job's log. `_apply` builds the
state from those entries, in the same way after a takeover as the first time.
"""

import logging
import math
from collections import deque

from msgspec.structs import replace

from winnow.farm.coordinator.audits import MOST_DISPUTES, Audits, without_answers
from winnow.farm.coordinator.census import Census
from winnow.farm.coordinator.job_runs.base import CHORE_LIMIT_S, JobProgress, LoggedRun
from winnow.farm.jobs import Job
from winnow.farm.messages import (
    Assemble,
    Assembled,
    Audit,
    Audited,
    Outcome,
    Place,
    Replay,
    Replayed,
    Survey,
    Surveyed,
    Work,
    unpack_outline,
)
from winnow.farm.records.history import (
    Archived,
    Claimed,
    Discredited,
    Entry,
    Logged,
    Outlined,
    Permitted,
    Probed,
    Published,
    Timed,
)
from winnow.minimize import entries
from winnow.minimize.causes import Suspicion, cause_of
from winnow.minimize.entries import Certificate, Ended, Reported, Sealed, Started
from winnow.minimize.scheduler import NEEDED_WIDTH, Ask
from winnow.minimize.search import Limits, Search
from winnow.replay.attempt import for_a_batch

logger = logging.getLogger(__name__)

# How long asks are used after an answer has made them stale: at no strain, and at the most.
STALE_FOR_S = (0.25, 2.0)
# A plan takes time in proportion to this product, and nothing else runs meanwhile. Without a bound,
# a huge trace would have each coordinator in turn taken for dead.
ASKS_TIMES_INPUTS = 300_000


class MinimizeRun(LoggedRun):
    """Surveys the trace, runs its search, and has a file made of each result."""

    def __init__(self, job: Job, limits: Limits, census: Census) -> None:
        super().__init__(job)
        assert job.trace is not None
        self.cost_s = 0.0  # of its recent replays
        self._trace = job.trace
        self._study: str | None = None
        self._limits = limits
        self._suspicion = Suspicion()
        self._search: Search | None = None
        self._searched: list[entries.Entry] = []  # all that it has been told
        self._most_asks = 0
        self._logs: dict[int, str] = {}
        self._reports: dict[str, Reported] = {}  # by subsequence
        self._published: tuple[Certificate, Published] | None = None  # the last
        self._to_publish: Certificate | None = None
        self._chore: Work | None = None  # a survey or an assembly that is out, or unchecked
        self._assembler: Place | None = None
        self._audits = Audits(census)
        self._makers: dict[int, Place] = {}  # of attempts
        self._in_batches: set[int] = set()
        self._spot_checks: set[int] = set()  # other attempts whose logs are to be checked
        self._asks: dict[bool, deque[Ask]] = {False: deque(), True: deque()}
        self._planned: tuple[int, float] = (0, float("-inf"))  # for how many slots, and when
        self._answers = 0  # since then
        self._is_asked_out = False  # the search had use for fewer slots than it was offered

    @property
    def is_over(self) -> bool:
        if self.failure is not None:
            return True
        return bool(self._search and self._search.ledger.finished) and self._to_publish is None

    @property
    def orphans(self) -> list[int]:
        return list(self._search.ledger.running) if self._search else []

    def should_plan(self, slots: int, now_s: float, strain: float) -> bool:
        if self._search is None or self.failure is not None or self._search.ledger.finished:
            return False
        planned_slots, planned_s = self._planned
        least_s, most_s = STALE_FOR_S
        is_due = now_s - planned_s >= least_s + strain * (most_s - least_s)
        if self._answers:
            # One more answer seldom opens a new question, so under strain it waits for several.
            is_early = self._is_asked_out and self._answers < strain * self.tasks
            return is_due or not (self._asks[False] or is_early)
        return is_due and slots > planned_slots

    def plan(self, slots: int, now_s: float, strain: float) -> list[int]:
        """Brings the asks up to date, and gives the attempts that should stop.

        The more `strain` is on the coordinator, from 0 to 1, the longer the asks must last.
        """
        for worker in self._audits.newly_at_fault:
            logger.warning("job %s no longer trusts the worker %s", self.job.job, worker)
            self._record(Discredited(worker))
        search = self._search
        assert search is not None
        # Any further ahead, the asks would be speculative, and a busy farm has no use for those.
        ahead = min(2 * self._answers + 1, math.ceil(strain * max(NEEDED_WIDTH - slots, 0)))
        most = len(search.ledger.running) + self._most_asks
        offered = min(slots + ahead, most)
        while (plan := search.plan(offered)).entries:
            for entry in plan.entries:
                self._record(entry)
            assert self._search is not None
            search = self._search  # a verdict may have had it built anew
        self._planned, self._answers = (min(slots, most), now_s), 0
        # A flood leaves no worker spare, so a job in front may spend its share on guesses.
        needs_all = self.job.lane == "front"
        self._asks = {False: deque(), True: deque()}
        for ask in plan.start:
            self._asks[ask.speculative and not needs_all].append(ask)
        self._is_asked_out = len(search.ledger.running) + len(self._asks[False]) < offered
        if plan.start and not self.cost_s:
            self.cost_s = plan.start[0].cost_s
        return list(plan.stop)

    def _wants(self) -> tuple[int, int]:
        if "trace" in self.absences:
            return int(self._due_chore() is not None), 0
        chores = len(self._audits.waiting) + (self._due_chore() is not None)
        return len(self._asks[False]) + chores, len(self._asks[True])

    def barred(self) -> tuple[frozenset[str], frozenset[str]]:
        shunned = self._audits.shunned
        if self._due_chore() is not None or any(not ask.in_batch for ask in self._asks[False]):
            return shunned, shunned
        return self._audits.barred_from_all(map(self._barred_from, self._asks[False])), shunned

    def _barred_from(self, ask: Ask) -> frozenset[str]:
        assert self._search is not None
        standing = self._search.ledger.standings.get(ask.subsequence) if ask.in_batch else None
        if standing is None:
            return frozenset()
        numbers = [*standing.running, *(each.number for each in standing.batch)]
        return self._audits.barred_from_batch(
            self._makers[number]
            for number in numbers
            if number in self._in_batches and number in self._makers
        )

    def _due_chore(self) -> Work | None:
        if self._chore is not None:
            return None
        # A survey also tells whether a lost trace is back, and uses up no attempt.
        if (self._search is None or "trace" in self.absences) and self._may_try("trace"):
            return Survey(self._trace)
        if (certificate := self._to_publish) is not None and self._may_try("logs"):
            logs = {each: self._logs[each] for each in certificate.logged if each in self._logs}
            return Assemble(certificate, logs)
        return None

    def _next_work(self, speculative: bool, place: Place) -> tuple[Work, float] | None:
        if not speculative and (chore := self._due_chore()):
            self._chore, self._assembler = chore, place
            return chore, CHORE_LIMIT_S
        if not speculative and (audit := self._audits.hand_out(place)):
            return audit, CHORE_LIMIT_S
        asks = self._asks[speculative]
        for ask in list(asks):
            assert self._search is not None
            is_barred = place.is_among(self._barred_from(ask))
            if is_barred and not speculative:
                continue
            asks.remove(ask)  # a guess is not worth waiting with
            ledger = self._search.ledger
            if not is_barred and ledger.may_start(ask.subsequence, ask.in_batch):
                number = ledger.next_number
                self._record(ask.started(number))
                if not ask.in_batch and self._audits.draw_spot_check(place):
                    self._spot_checks.add(number)
                keep_log = ask.keep_log or number in self._spot_checks
                replay = Replay(self._trace, number, ask.subsequence, keep_log, self._study)
                return replace(replay, real_time=ledger.needs_real_time(ask.in_batch)), ask.limit_s
        return None

    def _take_outcome(self, work: Work, outcome: Outcome) -> bool:
        match work, outcome:
            case Survey(), Surveyed(outline, timing, study):
                self._chore = None
                if self._search is None:
                    self._record(Outlined(outline, timing, study))
            case Assemble(certificate), Assembled(blob):
                assert self._assembler is not None
                audit = Audit(self._trace, blob, certificate=certificate)
                self._audits.add((work, outcome), audit, self._assembler)
            case Audit(), Audited(objection):
                self._take_audit(work, objection)
            case Replay(), Replayed():
                return self._take_attempt(work, outcome)
            case _:
                return False
        return True

    def _is_in_batch(self, replay: Replay) -> bool:
        return replay.number in self._in_batches

    def _discards(self, replay: Replay) -> bool:
        """If its worker has been found out meanwhile, even though its log may pass."""
        is_shunned = self._audits.disbelieves(self._makers[replay.number])
        if is_shunned:
            self._give_back(replay, "its worker was found to be faulty", was_tried=False)
        return is_shunned

    def _take_attempt(self, replay: Replay, replayed: Replayed) -> bool:
        if self._discards(replay):
            return True
        if self._is_in_batch(replay):
            replayed = replace(replayed, attempt=for_a_batch(replayed.attempt))
        is_trusted = self._audits.is_trusted(self._makers[replay.number])
        if replayed.attempt.outcome == "inconclusive" and not is_trusted:
            replayed = replace(replayed, log=None)  # or a result could wait for ever for this file
        is_checked = self._is_in_batch(replay) or replay.number in self._spot_checks
        if not is_checked or replayed.attempt.outcome == "inconclusive":
            return self._count_attempt(replay, replayed)
        if replayed.log is None or replayed.attempt.subsequence != replay.subsequence.identity():
            return False
        audit = Audit(self._trace, replayed.log, (replay.subsequence, replayed.attempt))
        maker = self._makers[replay.number]
        must_wait = self._is_in_batch(replay) or self._audits.is_in_doubt(maker)
        counts_now = not must_wait and (is_trusted or replayed.attempt.outcome == "missed")
        self._audits.add((replay, replayed), audit, maker, counts_now)
        return not counts_now or self._count_attempt(replay, replayed)

    def _count_attempt(self, replay: Replay, replayed: Replayed) -> bool:
        if replayed.log is not None:
            self._record(Logged(replay.number, replayed.log))
        if not self._end(replay, replayed):
            return False
        self._answers += 1
        self.cost_s += (replayed.attempt.seconds - self.cost_s) / 3
        return True

    def _take_audit(self, audit: Audit, objection: str) -> None:
        checked = self._audits.conclude(audit, is_sound=not objection)
        reason = checked.dispute(objection)
        match checked.answer:
            case Replay() as replay, Replayed() as replayed if not checked.has_counted:
                if objection:
                    self._give_back(replay, reason, was_tried=False)
                elif not self._discards(replay):
                    self._count_attempt(replay, replayed)
            case Assemble(certificate), Assembled(blob, shape, explanation, timing):
                self._chore = None
                if not objection:
                    identity = certificate.subsequence.identity()
                    self._record(Published(identity, blob, shape, explanation, timing))
        if objection:
            logger.warning("job %s: %s", self.job.job, reason)
        if self._audits.disputes_in_a_row >= MOST_DISPUTES:
            self.failure = f"{MOST_DISPUTES} files in a row failed their check; the last: {reason}"

    def _give_back(self, work: Work, reason: str, was_tried: bool) -> None:
        if isinstance(work, Audit):
            self._audits.give_back(work)
        elif isinstance(work, Replay):
            self._answers += 1
            self._end_unanswered(work, reason, was_tried)
        else:
            self._chore = None

    def _apply(self, entry: Entry) -> None:
        match entry:
            case Archived() | Claimed() | Probed() | Timed():
                pass
            case Permitted(number, worker, place):
                self._makers[number] = place or Place(worker, worker)
            case Outlined(packed):
                self._study = entry.study
                outline = unpack_outline(packed)
                self._search = Search(outline, self._limits)
                self._most_asks = max(ASKS_TIMES_INPUTS // (len(outline.inputs) + 1), 1)
            case Discredited(worker):
                self._audits.discredited |= {worker}
                self._forget_doubtful_answers()
            case Logged(number, blob):
                self._logs[number] = blob
            case Published(subsequence):
                certificate = self._reports[subsequence].certificate
                self._published = certificate, entry
                if self._to_publish is certificate:
                    self._to_publish = None
            case _:
                assert self._search is not None
                self._search.record(entry)
                self._searched.append(entry)
                self._follow_search(entry)

    def _forget_doubtful_answers(self) -> None:
        assert self._search is not None
        faulty = self._audits.discredited
        doubtful = {number for number, maker in self._makers.items() if maker.worker in faulty}
        self._searched = list(without_answers(self._searched, doubtful))
        self._search = Search(self._search.outline, self._limits)
        for entry in self._searched:
            self._search.record(entry)

    def _follow_search(self, entry: Entry) -> None:
        match entry:
            case Started(number, in_batch=True):
                self._in_batches.add(number)
            case Ended(number, attempt) if attempt.outcome != "inconclusive":
                is_hit = attempt.outcome == "reproduced"
                self._audits.note_outcome(attempt.subsequence, self._makers[number], is_hit=is_hit)
            case Sealed(verdict="flaky") if self._audits.discredited:
                self._forget_doubtful_answers()
            case Reported(certificate):
                self._reports[certificate.subsequence.identity()] = entry
                self._to_publish = certificate

    def _progress(self) -> JobProgress:
        if self._search is None:
            return JobProgress(self._open_state())
        ledger, lead = self._search.ledger, self._search.progress()
        best, result = self._published or (None, None)
        uncertified = ledger.finished.uncertified if ledger.finished else None
        if self.job.may_be_duplicate:
            self._suspicion.follow(self._search.outline, ledger.smallest_hit)
        state, reason, cause = self._open_state(), "", None
        if ledger.finished is not None and best is ledger.best:
            state, reason = "done" if best else "not-certified", ledger.finished.reason
            cause = (
                cause_of(self._search.outline, best.subsequence, best.diagnosis) if best else None
            )
        return JobProgress(
            state,
            reason,
            inputs=best.inputs if best else None,
            orderings=best.orderings if best else None,
            result=result.blob if result else None,
            shape=result.shape if result else None,
            pattern=best.pattern if best else None,
            mistake=best.mistake if best else None,
            doubt=best.doubt if best else None,
            cause=cause,
            suspected=self._suspicion.cause,
            explanation=result.explanation if result else None,
            uncertified=self._logs.get(uncertified.attempt_number) if uncertified else None,
            lead=lead if lead.lead_rate.hits else None,
            replays=ledger.replays,
        )
