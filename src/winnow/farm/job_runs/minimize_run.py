"""Sees one minimization job through, with the farm's workers making its replays.

The search (minimize/search.py) only asks for replays, and certifies each result by a *batch* of
five fresh ones. A job needs three other kinds of task, since a coordinator never parses a trace,
and takes no worker at its word. They come in this order:

    Survey     two machines read the trace. The outline on which they agree starts the search
    Replay     as many as the search asks for
    Audit      another worker checks a replay's log: each one that is kept, and a few others
    Assemble   a worker makes the result's file from the certificate and its logs
    Audit      another checks that file. Only then do clients see the result

What must outlast this coordinator goes through `_record` into the job's log. `_apply` builds the
state from those entries, in the same way after a takeover as the first time.
"""

import logging
import math
from collections import deque
from collections.abc import Iterable

from msgspec.structs import replace

from winnow.farm import messages
from winnow.farm.job_runs.audits import Unchecked, without_answers
from winnow.farm.job_runs.base import CHORE_LIMIT_S, JobProgress, LoggedRun
from winnow.farm.job_runs.surveys import Account, Surveys
from winnow.farm.messages import Assemble, Audit, Outcome, Place, Replay, Replayed, Survey, Work
from winnow.farm.model.jobs import HELD_UP, WAITS_FOR, Job
from winnow.farm.records import history
from winnow.farm.scheduling.census import Census
from winnow.farm.scheduling.health.stragglers import holding_enough
from winnow.minimize import entries
from winnow.minimize.entries import Certificate, Ended, Reported, Sealed, Started
from winnow.minimize.outline import Outline
from winnow.minimize.scheduler import NEEDED_WIDTH, Ask
from winnow.minimize.search import Limits, Search
from winnow.replay.attempt import Attempt, for_a_batch
from winnow.trace.errors import BadInputError
from winnow.trace.outcome import Reason

logger = logging.getLogger(__name__)

# An *ask* is a replay that the search wants. Each answer may change what it wants, but planning is
# costly, so the old asks are still used for this long: on an idle coordinator, and on a busy one.
STALE_FOR_S = (0.25, 2.0)
# Planning takes time in proportion to the asks times the trace's inputs, and blocks the coordinator
# meanwhile. Without this bound, a huge trace would have each coordinator in turn taken for dead.
ASKS_TIMES_INPUTS = 300_000


class MinimizeRun(LoggedRun):
    """Minimizes one trace: has workers read it, replay shortened versions, and save each result."""

    def __init__(self, job: Job, limits: Limits, census: Census) -> None:
        super().__init__(job, census)
        self.cost_s = 0.0  # of its recent replays
        self._study: str | None = None  # the blob that spares workers from analysing the trace
        self._limits = limits
        self._search: Search | None = None
        self._searched: list[entries.Entry] = []  # every entry that the search has been given
        self._most_asks = 0
        self._logs: dict[int, str] = {}  # the blob of each attempt's log
        self._certificates: dict[str, Certificate] = {}  # by the identity of their subsequence
        self._published: tuple[Certificate, history.Published] | None = None  # the latest result
        self._to_publish: Certificate | None = None  # a newer one, which has no checked file yet
        self._surveys = Surveys(self._trace, census)
        self._assembler: Place | None = None  # who is making that file, or has made it
        self._spot_checks: set[int] = set()  # attempts whose logs are kept only to be checked
        self._run_ids: set[str] = set()  # of the logs so far, since a batch needs five fresh runs
        self._flooded_on: set[str] = set()  # machines
        self._voids_open_batches = False  # as the latest Discredited entry says
        # To forget a worker's answers takes a long search most of a second. So all the workers that
        # are discredited together, as those of a revoked machine are, are forgotten in one go.
        self._has_new_doubts = False
        self._asks: dict[bool, deque[Ask]] = {False: deque(), True: deque()}  # True: speculative
        self._planned: tuple[int, float] = (0, float("-inf"))  # for how many slots, and when
        self._answers = 0  # that have come since that plan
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
        """Whether the minimizer should choose its next replays again.

        That is so if those that it last chose have all been given out, if newer answers may have
        made them pointless, or if the job can now expect more workers.
        """
        if self._search is None or self.failure is not None or self._search.ledger.finished:
            return False
        planned_slots, planned_s = self._planned
        least_s, most_s = STALE_FOR_S
        is_due = now_s - planned_s >= least_s + strain * (most_s - least_s)
        if self._answers:
            # If the search had nothing more to ask last time, one answer seldom changes that. So a
            # busy coordinator waits for several before it plans again.
            is_early = self._is_asked_out and self._answers < strain * self.tasks
            return is_due or not (self._asks[False] or is_early)
        return is_due and slots > planned_slots

    def plan(self, slots: int, now_s: float, strain: float) -> list[int]:
        """Has the minimizer choose its next replays, enough for `slots` workers.

        Returns the numbers of the running replays that it no longer wants. `strain`, from 0 to 1,
        says how short of CPU time the coordinator is. The higher it is, the more replays are chosen
        in advance, so that the next call can come later.
        """
        self._discredit_faulty_workers()
        if self._has_new_doubts:
            self._forget_doubtful_answers()
        search = self._search
        assert search is not None
        # Replays beyond the first NEEDED_WIDTH are speculative, and a busy farm would not run them.
        ahead = min(2 * self._answers + 1, math.ceil(strain * max(NEEDED_WIDTH - slots, 0)))
        most = len(search.ledger.running) + self._most_asks
        offered = min(slots + ahead, most)
        while (plan := search.plan(offered)).entries:
            for entry in plan.entries:
                self._record(entry)
            assert self._search is not None
            search = self._search  # a verdict may have had it built anew
        self._planned, self._answers = (min(slots, most), now_s), 0
        # A full farm has no spare workers, so a job in the front lane may speculate with its share.
        needs_all = self.job.lane == "front" and not self.job.part_of
        self._asks = {False: deque(), True: deque()}
        for ask in plan.start:
            self._asks[ask.speculative and not needs_all].append(ask)
        self._is_asked_out = len(search.ledger.running) + len(self._asks[False]) < offered
        if plan.start and not self.cost_s:
            self.cost_s = plan.start[0].cost_s
        return list(plan.stop)

    def _ask_only_for(self, asks: list[Ask], slots: int, now_s: float) -> None:
        """Takes the place of a plan, and so holds the search up until the next answer."""
        self._asks = {False: deque(asks), True: deque()}
        self._planned, self._answers, self._is_asked_out = (slots, now_s), 0, False

    @property
    def _is_giving_way(self) -> bool:
        """A search publishes what it has certified before it gives up its place, since a job with
        no result that waits may be ended as a duplicate.
        """
        return bool(self.set_aside) and self._to_publish is None

    def _wants(self) -> tuple[int, int]:
        chores = self._due_surveys() + (self._due_chore() is not None)
        if "trace" in self.absences:
            return chores, 0
        return len(self._asks[False]) + chores + len(self._audits.waiting), len(self._asks[True])

    def _bars_of_other_tasks(self) -> list[frozenset[str]]:
        if self._due_surveys():
            return [self._barred_from_surveying()]
        if self._due_chore() is not None or any(not ask.in_batch for ask in self._asks[False]):
            return [frozenset()]
        return [*map(self._barred_from, self._asks[False])]

    def _barred_from_surveying(self) -> frozenset[str]:
        return self._surveys.barred if self._search is None else frozenset()

    def _barred_from(self, ask: Ask) -> frozenset[str]:
        """The machines that may not make this replay.

        Of the five replays that certify a result, one machine may make only two, so that a faulty
        machine cannot certify anything alone.
        """
        assert self._search is not None
        standing = self._search.ledger.standings.get(ask.subsequence) if ask.in_batch else None
        if standing is None:
            return frozenset()

        def makers_of(numbers: Iterable[int]) -> list[Place]:
            return [
                self._makers[it]
                for it in self._in_batches.intersection(numbers)
                if it in self._makers
            ]

        running = makers_of(standing.running)
        judged = makers_of(it.number for it in standing.batch)
        stopped = (it.number for it in standing.replaced if it.attempt.cause is Reason.OVERDUE)
        barred = self._audits.barred_from_batch(running + judged)
        wider = barred | holding_enough(running, makers_of(stopped))
        unfit = self.health.benched | self._audits.shunned
        return wider if self._census.has_others_than(wider | unfit) else barred

    def _due_surveys(self) -> int:
        if "trace" in self.absences:  # a survey tries the trace again, which uses up no attempt
            return int(self._may_try("trace") and not self._surveys.running)
        return self._surveys.missing if self._search is None else 0

    def _due_chore(self) -> Assemble | None:
        """The task of making a result's file, if one is due."""
        certificate = self._to_publish
        if certificate is None or self._assembler is not None or not self._may_try("logs"):
            return None
        logs = {each: self._logs[each] for each in certificate.logged if each in self._logs}
        return Assemble(certificate, logs)

    def _next_work(self, speculative: bool, place: Place) -> tuple[Work, float] | None:
        may_survey = not speculative and self._due_surveys()
        if may_survey and not place.is_among(self._barred_from_surveying()):
            return self._surveys.hand_out(place), CHORE_LIMIT_S
        if not speculative and (chore := self._due_chore()):
            self._assembler = place
            return chore, CHORE_LIMIT_S
        if not speculative and (audit := self._audits.hand_out(place)):
            return audit, CHORE_LIMIT_S
        asks = self._asks[speculative]
        for ask in list(asks):
            assert self._search is not None
            is_barred = place.is_among(self._barred_from(ask))
            if is_barred and not speculative:
                continue
            asks.remove(ask)  # a speculative ask is dropped rather than kept for another worker
            ledger = self._search.ledger
            if not is_barred and ledger.may_start(ask.subsequence, ask.in_batch):
                number = ledger.next_number
                self._record(ask.started(number))
                is_drawn = not ask.in_batch and self._audits.draw_spot_check(place)
                if is_drawn and not ask.keep_log:
                    self._spot_checks.add(number)
                keep_log = ask.keep_log or ask.in_batch or is_drawn
                replay = Replay(self._trace, number, ask.subsequence, keep_log, self._study)
                replay = replace(replay, has_rival=ask.has_rival, in_batch=ask.in_batch)
                return replace(replay, real_time=ledger.needs_real_time(ask.in_batch)), ask.limit_s
        return None

    def _barred_from_copying(self, work: Work, rivals: list[Place]) -> frozenset[str]:
        barred = super()._barred_from_copying(work, rivals)
        return barred | self._barred_from_surveying() if isinstance(work, Survey) else barred

    def _may_copy(self, work: Work) -> bool:
        if not isinstance(work, Replay):
            return isinstance(work, Survey) or super()._may_copy(work)
        assert self._search is not None
        ledger = self._search.ledger
        is_a_trial = work.number in ledger.running and not work.in_batch
        return is_a_trial and ledger.may_start(work.subsequence, in_batch=False)

    def _copy_of(self, work: Work, place: Place) -> Work:
        if isinstance(work, Survey):
            return self._surveys.hand_out(place)
        if not isinstance(work, Replay):
            return work
        assert self._search is not None
        ledger = self._search.ledger
        number = ledger.next_number
        self._record(replace(ledger.running[work.number].running[work.number], number=number))
        # Its log is checked as any other would be that the search has asked for.
        keep_log = work.keep_log or self._audits.draw_spot_check(place)
        return replace(work, number=number, keep_log=keep_log)

    def _note_doer(self, work: Work, place: Place) -> None:
        super()._note_doer(work, place)
        if isinstance(work, Assemble):
            self._assembler = place

    def _take_outcome(self, work: Work, outcome: Outcome) -> bool:
        match work, outcome:
            case Survey(), messages.Surveyed():
                return self._take_survey(work, outcome)
            case Assemble(certificate, logs), messages.Assembled(blob, shape, explanation):
                assert self._assembler is not None
                audit = Audit(self._trace, blob, certificate=certificate, logs=logs)
                audit = replace(audit, shape=shape, explanation=explanation)
                self._audits.add((work, outcome), audit, self._assembler)
                return True
            case Replay(), Replayed():
                return self._take_attempt(work, outcome)
        return False

    def _take_survey(self, survey: Survey, surveyed: messages.Surveyed) -> bool:
        """Records what a worker has made of the trace. False if that cannot be of this trace."""
        maker, outline = self._surveys.surveyor_of(survey), self._outline_in(surveyed.outline)
        if outline is None:
            logger.warning("job %s: %s gave no outline of its trace", self.job.job, maker.worker)
            return False
        self._surveys.end(survey)
        if self._search is not None or self._audits.disbelieves(maker):
            return True
        account = Account(maker, outline, surveyed.study)
        if (witness := self._surveys.witness_of(account)) is None:
            self._surveys.note(account)
        # The study only saves time, so the workers do without one that is not confirmed too.
        study = surveyed.study if witness is None or witness.study == surveyed.study else None
        is_confirmed = witness is not None
        self._record(
            history.Outlined(surveyed.outline, surveyed.timing, study, maker, is_confirmed)
        )
        if not is_confirmed and self._surveys.is_hopeless:
            self.failure = "no two machines agree on what its trace holds"
        return True

    def _outline_in(self, packed: bytes) -> Outline | None:
        """A worker's list of the trace's inputs, unless it is plainly not of this job's trace."""
        try:
            outline = messages.unpack_outline(packed)
        except BadInputError:
            return None
        original, witnesses = outline.original, outline.original.violation.witnesses
        is_as_long = original.inputs == self.job.original_inputs or not self.job.original_inputs
        is_alike = is_as_long and witnesses and witnesses[0].text.startswith(self.job.symptom)
        return outline if is_alike and len(packed) <= messages.MAX_OUTLINE_BYTES else None

    def _take_attempt(self, replay: Replay, replayed: Replayed) -> bool:
        """Passes a replay's answer to the minimizer, or first has another worker check its log.

        Returns False if the answer is not a valid one for that replay. audits.py says which logs
        are checked.
        """
        if self._discards(replay):
            return True
        maker, in_batch = self._makers[replay.number], replay.number in self._in_batches
        if replayed.attempt.cause is Reason.FLOOD and not self._is_known_to_flood(maker):
            replayed = replace(
                replayed, attempt=replace(replayed.attempt, cause=Reason.FAILED_START)
            )
        if in_batch:
            replayed = replace(replayed, attempt=for_a_batch(replayed.attempt))
        attempt = replayed.attempt
        if not replay.keep_log or attempt.outcome == "inconclusive":
            return self._count_attempt(replay, replace(replayed, log=None))  # it is not checked
        is_fresh = not in_batch or attempt.run_id not in self._run_ids
        is_of_it = attempt.subsequence == replay.subsequence.identity()
        if replayed.log is None or not (is_of_it and is_fresh):
            return False
        self._run_ids.add(attempt.run_id)
        audit = Audit(self._trace, replayed.log, (replay.subsequence, attempt), study=self._study)
        audit = replace(audit, real_time=replay.real_time)
        # A log that the search has asked for may reach a user, in a result or in place of one.
        may_count = replay.number in self._spot_checks and not self._audits.is_in_doubt(maker)
        counts_now = may_count and (self._audits.is_trusted(maker) or attempt.outcome == "missed")
        self._audits.add((replay, replayed), audit, maker, counts_now)
        return not counts_now or self._count_attempt(replay, replayed)

    def _is_known_to_flood(self, witness: Place) -> bool:
        """Notes a report that the controller flooded, and says whether that is believed by now.

        A flood counts against a certificate and leaves no log to check, so it takes two machines.
        """
        self._flooded_on.add(witness.voice)
        return len(self._flooded_on) > 1 or self._census.trusts_one_machine

    def _count_attempt(self, replay: Replay, replayed: Replayed) -> bool:
        if not self._end(replay, replayed):
            return False
        self._answers += 1
        assert self._search is not None
        is_shorter = len(replay.subsequence.inputs) < self._search.progress().lead_inputs
        if replayed.attempt.outcome == "reproduced" and is_shorter:
            # All that the search has asked for is stale, so its next plan awaits no other answer.
            self._planned = self._planned[0], -math.inf
        self.cost_s += (replayed.attempt.seconds - self.cost_s) / 3
        return True

    def _take_audit(self, checked: Unchecked, verdict: messages.Audited) -> None:
        work = checked.answer[0]
        if isinstance(work, Replay) and self._search and not verdict.objection:
            self._search.spare_logs.add(work.number)  # only a checked log may reach a user
        match checked.answer:
            case Replay() as replay, Replayed() as replayed if not checked.has_counted:
                if verdict.objection:
                    self._give_back(replay, verdict.objection, was_tried=False)
                elif not self._discards(replay):
                    self._count_attempt(replay, replayed)
            case Assemble(certificate), messages.Assembled(blob, shape, explanation, timing):
                self._assembler = None
                if verdict.doubts_explanation:
                    logger.warning("job %s: two workers explain its result apart", self.job.job)
                    shape = explanation = ""
                if not verdict.objection:
                    identity = certificate.subsequence.identity()
                    self._record(history.Published(identity, blob, shape, explanation, timing))

    def _give_back(self, work: Work, reason: str, was_tried: bool) -> None:
        if isinstance(work, Survey):
            self._surveys.end(work)
        elif isinstance(work, Assemble):
            self._assembler = None
        if not isinstance(work, Replay):
            return
        self._answers += 1
        if was_tried:  # it must count as an answer, or the search would ask for it for ever
            attempt = Attempt(
                "inconclusive",
                work.subsequence.identity(),
                reason=reason,
                cause=Reason.UNEXPLAINED,
            )
            self._end(work, Replayed(attempt))
        else:
            self._record(entries.Lost(work.number, reason))

    def _apply(self, entry: history.Entry) -> None:
        super()._apply(entry)
        match entry:
            case history.Outlined(is_confirmed=False):
                pass  # It may be of an earlier release, with which no worker would now agree.
            case history.Outlined(packed):
                self._study = entry.study if entry.maker else None
                outline = messages.unpack_outline(packed)
                self._search = Search(outline, self._limits)
                self._most_asks = max(ASKS_TIMES_INPUTS // (len(outline.inputs) + 1), 1)
            case history.Discredited():
                self._voids_open_batches = entry.voids_open_batches
                self._has_new_doubts = True
            case history.Logged(number, blob):
                self._logs[number] = blob
            case history.Published(subsequence):
                self._published = self._certificates[subsequence], entry
                if self._to_publish is self._certificates[subsequence]:
                    self._to_publish = None
            case _ if not isinstance(entry, history.FarmEntry):
                self._tell_the_search(entry)

    def _forget_doubtful_answers(self) -> None:
        """Rebuilds the minimizer's state from the job's log, leaving out the answers of faulty
        workers.
        """
        assert self._search is not None
        faulty, self._has_new_doubts = self._audits.discredited, False
        doubtful = {number for number, maker in self._makers.items() if maker.is_among(faulty)}
        self._searched = list(without_answers(self._searched, doubtful, self._voids_open_batches))
        spare_logs = self._search.spare_logs
        self._search = Search(self._search.outline, self._limits)
        self._search.spare_logs = spare_logs
        for entry in self._searched:
            self._search.record(entry)

    def _tell_the_search(self, entry: entries.Entry) -> None:
        if self._has_new_doubts:
            self._forget_doubtful_answers()
        assert self._search is not None
        self._search.record(entry)
        self._searched.append(entry)
        match entry:
            case Started(number, in_batch=True):
                self._in_batches.add(number)
            case Ended(number, attempt) if attempt.outcome != "inconclusive":
                is_hit = attempt.outcome == "reproduced"
                self._run_ids.add(attempt.run_id)
                self._audits.note_outcome(attempt.subsequence, self._makers[number], is_hit=is_hit)
            case Ended(number, Attempt(cause=Reason.OVERDUE) as attempt) if number in self._makers:
                self.health.stragglers.note_stop(attempt.subsequence, number, self._makers[number])
            case Sealed(verdict="flaky") if self._audits.discredited:
                self._forget_doubtful_answers()
            case Reported(certificate):
                self._certificates[certificate.subsequence.identity()] = certificate
                self._to_publish = certificate

    def _why_it_waits(self) -> str:
        stalled = self._search.why_stalled if self._search else ""
        why = super()._why_it_waits()
        has_a_cause = why and not why.startswith(WAITS_FOR)
        return f"{HELD_UP}: {stalled}" if stalled and not has_a_cause else why

    def _progress(self) -> JobProgress:
        if self._search is None:
            return JobProgress(self._open_state())
        ledger, lead = self._search.ledger, self._search.progress()
        best, result = self._published or (None, None)
        uncertified = ledger.finished.uncertified if ledger.finished else None
        state, reason = self._open_state(), ""
        if ledger.finished is not None and best is ledger.best:
            state, reason = "done" if best else "not-certified", ledger.finished.reason
        # The outline has a diagnosis on which two machines agree, which replaces the finder's own.
        agreed = self._search.outline.diagnosis if self.job.guessed_by else None
        return JobProgress(
            state,
            reason,
            inputs=best.inputs if best else None,
            orderings=best.orderings if best else None,
            repeat=best.subsequence.repeat if best else None,
            result=result.blob if result else None,
            shape=result.shape if result else None,
            mistake=best.mistake if best else None,
            doubt=best.doubt if best else None,
            diagnosis=best.diagnosis if best else None,
            needed_kinds=best.kinds if best else None,
            explanation=result.explanation if result else None,
            uncertified=self._logs.get(uncertified.attempt_number) if uncertified else None,
            # A lead settles the doubt about a recording (`Job.freeze`), which steered hits cannot.
            lead=lead if lead.lead_rate.hits and self._search.has_hit_unsteered else None,
            replays=ledger.replays,
            is_by_skipping=ledger.finished.is_by_skipping if ledger.finished else None,
            other_violations=ledger.finished.other_violations if ledger.finished else None,
            first_guess=agreed,
            guessed_by="" if self.job.guessed_by else None,
        )
