"""The search for a certified minimal trace. It decides, and an executor acts.

An executor records every entry here, in the order of its log, and asks for a plan whenever it has
recorded something. A plan says which *candidates* (shortened traces) to replay next. It depends on
nothing but a summary of the trace and those entries, so whoever reads the log can carry on. Every
plan goes once round the same loop:

    1. One rule picks the lead, the best candidate so far         evidence/acceptance.py
    2. The passes propose candidates that might replace it         passes/
    3. The scheduler spends the free slots on those                scheduler.py
    4. Once the lead is likely to stay, it is certified            certifying.py

A typical search goes like this, where the replays of one row run side by side:

    replays   passes                                              inputs  switches  orderings
       7      the last burst as written, and the suspect faults     11       24        31
      11      each input left out                                   10       24        28
       4      what those hits share, also on fewer switches          3        6         9
      10      each input left out again, and each ordering alone     3        6         1
      15      its rate, its certificate and its near misses          3        6         1
"""

import math

from msgspec import Struct
from msgspec.structs import replace

from winnow.minimize.certifying import LONE_REPLAYS, Certifying
from winnow.minimize.deadline import Deadline
from winnow.minimize.entries import (
    Entry,
    Finished,
    Lost,
    Rate,
    Sealed,
    SearchProgress,
    Started,
)
from winnow.minimize.evidence.acceptance import NEAR_MISS, REPLAYS_TO_CERTIFY
from winnow.minimize.evidence.trials import FEW_INPUTS, FEW_ORDERINGS, Trial
from winnow.minimize.finishing import (
    has_unjudged_cuts,
    last_entries,
    why_inconclusive,
    why_no_smaller,
    why_not_certified,
)
from winnow.minimize.ledger import SearchLedger, Standing
from winnow.minimize.outline import Outline, with_priors
from winnow.minimize.passes import LOOKING, MEASURING, stages_for
from winnow.minimize.passes.opening import TRIES_OF_THE_WHOLE
from winnow.minimize.reporting import best_uncertified, near_misses, to_hand_over
from winnow.minimize.scheduler import Ask, ReplayScheduler
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import Attempt, Subsequence
from winnow.trace.seeds import steering_seed_in

_CERTIFYING = "certifying"
_OUT_OF_TIME = "its time ran out"
_NOT_THE_SMALLEST = "a smaller lead could not be certified"
# If so many replays in a row prove nothing, the trouble is not going to pass by itself soon.
_INCONCLUSIVE_TO_GIVE_UP = 40
# The lead's certificate is begun while questions are still open, if it has this chance to stay.
_CHANCE_FOR_A_BATCH = 0.6
_SHARE_FOR_A_LONG_RESULT = 0.4  # of the budget


class Limits(Struct, frozen=True):
    replays: int = 5000
    topology: bool = True  # whether the result may be on fewer switches
    needed_kinds: tuple[str, ...] = ()  # of the inputs of the controller's earlier results
    known_triggers: tuple[tuple[str, ...], ...] = ()  # the kinds of those that this may be like
    # On one machine, lost and spoilt replays count towards `replays` too, since the user can carry
    # on with a larger budget. And some replays run alone there before a batch.
    is_local: bool = False
    overlaps: bool = True  # a replay that only sleeps gives its slot to the next


class SearchPlan(Struct, frozen=True):
    entries: list[Entry] = []  # record these, and then plan again
    start: list[Ask] = []  # the best first
    stop: list[int] = []  # running attempts that are no longer wanted
    cut_short: list[int] = []  # running attempts that are to end after their present round


class Search:
    def __init__(self, outline: Outline, limits: Limits = Limits()) -> None:  # noqa: B008
        self.outline = outline
        self.ledger = SearchLedger()
        # The replays of which the executor has a sound log though it was not asked for one. They
        # change no plan, and are only handed over if there is nothing else.
        self.spare_logs: set[int] = set()
        self.repetitions = 0  # runs that replays have made beyond their first, if those are counted
        self.limits = limits
        kept_back = min(REPLAYS_TO_CERTIFY + 2, limits.replays // 2)
        self._replays_to_explore = limits.replays - kept_back
        self._bench = Workbench(with_priors(outline, limits.needed_kinds), limits.topology)
        self._bench.known_triggers = limits.known_triggers
        self._evidence = self._bench.first_rounds  # which has every replay
        lone_replays = LONE_REPLAYS * limits.is_local
        self._certifying = Certifying(self._bench, self.ledger, lone_replays, limits.overlaps)
        self._deadline = Deadline(self._bench, self.ledger, self._certifying, limits.overlaps)
        self._unsealed: dict[str, Standing] = {}  # those whose batch has begun
        self._spent_at_last_batch_s = 0.0
        self._unwanted: set[int] = set()  # the replays that it has asked to stop
        self._stopped = 0  # those are lost by its own choice, and so count towards its budget
        self._reason_to_wrap_up: str | None = None
        self.was_hindered = False  # it has finished only because replays were inconclusive
        self._left_s, self._slots = math.inf, 1
        self._has_time_limit = False
        self._progress = SearchProgress(LOOKING[0], len(outline.inputs), None)

    def record(self, entry: Entry) -> None:
        self.ledger.record(entry)
        self._bench.record(entry)
        self._stopped += isinstance(entry, Lost) and entry.number in self._unwanted
        if isinstance(entry, Started) and entry.in_batch:
            standing = self.ledger.running[entry.number]
            self._unsealed[standing.identity] = standing
            self._spent_at_last_batch_s = self._evidence.spent_s
        elif isinstance(entry, Sealed):
            self._unsealed.pop(entry.subsequence, None)

    def plan(self, slots: int) -> SearchPlan:
        """Says which entries to add to the search's log now, and which replays to start and to
        stop.

        `slots` is how many replays may be running in all.
        """
        ledger, lead, reason = self.ledger, self._bench.lead, self._why_wrap_up()
        if ledger.finished is not None:
            return SearchPlan(stop=list(ledger.running))
        if verdicts := self._due_verdicts(lead):
            return SearchPlan(entries=[*verdicts])
        most_replays = self.limits.replays if reason else self._replays_to_explore
        free_slots = min(slots - len(ledger.running), most_replays - self._replays)
        scheduler = ReplayScheduler(self._bench, slots, free_slots)
        self._test_the_machine(lead, scheduler)
        self._certifying.finish_a_first_batch(scheduler)
        if not lead.hits:
            entries = self._look_for_first_hit(lead, scheduler)
        elif reason is not None:
            entries = self._make_do(lead, scheduler, reason)
        else:
            entries = self._report_along_the_way(lead, scheduler) or self._improve(lead, scheduler)
        is_spent = not ledger.running and self._replays >= self.limits.replays
        if not entries and (is_spent or self._left_s <= 0):
            reports = [*map(self._certifying.report, self._certifying.unreported()[:1])]
            entries = [*reports] or self._finish(reason or "", lead)
        if entries:
            return SearchPlan(entries=entries)
        stop = self._overtaken(lead)
        self._unwanted.update(stop)
        asks = scheduler.asks
        if self._has_time_limit and self._bench.effort.are_starts_dear:
            # A busy loop makes a replay three times as long. These load the cores for each other.
            asks = [replace(each, has_rival=False) for each in asks]
        return SearchPlan([], asks, stop, self._deadline.to_cut_short(self._left_s))

    def progress(self) -> SearchProgress:
        """What the search was doing when `plan` was last called, and the size of its best trace
        then.
        """
        return self._progress

    def wrap_up(self, reason: str, left_s: float = math.inf, slots: int = 1) -> None:
        """Tells the search to certify the best trace that it can in `left_s` seconds, and then to
        finish.

        If the time is too short for any, it goes on shrinking, since a smaller trace is quicker to
        certify.
        """
        if self._left_s > 0:
            self._reason_to_wrap_up, self._left_s, self._slots = reason, left_s, slots

    def mind_the_time(self, budget_s: float, left_s: float, slots: int) -> None:
        """Stops the shrinking while there is still time to certify what has been found.

        Half of the budget at most is set aside for that, unless a first result takes more. A long
        trace makes a poor result, so one that is slow to replay is not worth even that much.
        """
        self._has_time_limit = True
        needed_s = min(self.time_to_wrap_up_s(slots), budget_s / 2)
        if self.ledger.best is None and (lead := self._bench.lead).hits:
            needed_s = max(needed_s, self._deadline.ample_batch_time_s(lead, slots))
            if (self._bench.effort.are_starts_dear or lead.repeats) and lead.events > FEW_INPUTS:
                needed_s = min(needed_s, _SHARE_FOR_A_LONG_RESULT * budget_s)
        # Time may have been short only for a long trace, which the search has since cut down.
        spare_s = left_s - needed_s - 3 * self._bench.pacing.empty_cost_s
        has_time_again = min(self._left_s, spare_s) > 0 and not self._unsealed
        if self._reason_to_wrap_up == _OUT_OF_TIME and has_time_again:
            self._reason_to_wrap_up, self._left_s = None, math.inf
        if left_s <= needed_s or self.is_wrapping_up:
            self.wrap_up(_OUT_OF_TIME, left_s, slots)

    def time_to_wrap_up_s(self, slots: int) -> float:
        """How many seconds to set aside for certifying the best trace so far."""
        return self._deadline.time_to_wrap_up_s(slots)

    @property
    def is_wrapping_up(self) -> bool:
        return self._why_wrap_up() is not None

    def is_worth_handing_over(self, played: Subsequence, hit: Attempt) -> bool:
        """Whether this hit is smaller than the one that the user would get if the search ended."""
        best = best_uncertified(self._bench, self._bench.lead, self.spare_logs)
        return best is None or (len(played.inputs), hit.orderings) < (best.inputs, best.orderings)

    def may_have_slipped(self, hit: Subsequence) -> bool:
        """Whether a trace that has hit may show another bug than the recording, as things stand."""
        return bool(self._evidence.guard.doubt(hit))

    @property
    def has_hit_unsteered(self) -> bool:
        return any(map(self._is_unsteered, self._bench.hit_traces))

    def _is_unsteered(self, trial: Trial) -> bool:
        return steering_seed_in(self._bench.candidates.seeds_of(trial.subsequence)) is None

    @property
    def spoilt_in_a_row(self) -> int:
        return len(self._evidence.spoilt_in_a_row)

    @property
    def why_stalled(self) -> str:
        """Says why dozens of replays in a row have proved nothing, or returns "".

        The search goes on asking for replays all the same. Its executor waits, or stops it.
        """
        return (
            why_inconclusive(self._bench)
            if self.spoilt_in_a_row >= _INCONCLUSIVE_TO_GIVE_UP
            else ""
        )

    def try_again(self) -> None:
        """Gives a fresh chance to every trace that was given up for inconclusive replays."""
        self._bench.forgive()

    @property
    def _replays(self) -> int:
        wasted = 0 if self.limits.is_local else self.ledger.wasted - self._stopped
        return self.ledger.replays + self.repetitions - wasted

    def _due_verdicts(self, lead: Trial) -> list[Sealed]:
        """Returns the verdicts of the batches that have ended.

        No replay may follow a verdict. So a pass waits for the trace's lone replays, and while its
        rate is being measured, unless it is to be the first result of a search that goes on.
        """
        verdicts = [
            sealed
            for each in self._unsealed.values()
            if (sealed := each.seal())
            if sealed.verdict != "certified" or not self._certifying.owes_lone_replays(each)
        ]
        if not verdicts or self.is_wrapping_up or not lead.hits:
            return verdicts
        finalist = self._certifying.finalist(lead)
        if self._wants_a_first_result and finalist is self._certifying.first_result(lead):
            return verdicts
        awaited = self._certifying.tries_before_report(finalist) and finalist.as_result.identity()
        return [
            each for each in verdicts if (each.subsequence, each.verdict) != (awaited, "certified")
        ]

    def _test_the_machine(self, lead: Trial, scheduler: ReplayScheduler) -> None:
        """After spoilt replays of a trace that has never hit, asks for a replay with no inputs.

        If that one is judged, the machine is sound and the trace is to blame (evidence/trials.py).
        """
        spoilt = self._evidence.spoilt_in_a_row
        if len(spoilt) > 1 and not (spoilt[-1].hits or spoilt[-1] is lead):
            bare = replace(lead.subsequence, inputs=(), orderings=(), gaps=(), added=(), extras=())
            empty = self._evidence.trial(self._bench.candidates.tidied(bare))
            if empty is not spoilt[-1] and empty.verdict is None:
                scheduler.want(empty, 1)

    def _look_for_first_hit(self, whole: Trial, scheduler: ReplayScheduler) -> list[Entry]:
        if reason := self._why_wrap_up():
            return [] if self.ledger.running else self._finish(reason, whole)
        evidence = self._evidence
        # A controller that has never once started, or never got to a verdict, cannot be run.
        is_unusable = (
            evidence.inconclusive_in_a_row >= _INCONCLUSIVE_TO_GIVE_UP
            and evidence.by_the_controller >= _INCONCLUSIVE_TO_GIVE_UP
            and not any(each.attempts for each in evidence.trials.values())
        )
        stages = stages_for(self._bench, whole, scheduler.is_roomy)
        if not is_unusable and scheduler.run(stages, whole):
            return []
        if (
            not is_unusable
            and whole.charges
            and len(whole.attempts) + whole.inconclusive < TRIES_OF_THE_WHOLE
        ):
            scheduler.want(whole, 1)
            return []
        if evidence.last_inconclusive and not whole.attempts:
            self.was_hindered = True
            return self._finish(why_inconclusive(self._bench), whole)
        why = f"the whole trace missed {len(whole.attempts)} times, and no part of it reproduced"
        # Another violation in one of them shows that the build is not sound, so that is told first.
        telling = [each for each in whole.attempts if each.violation] or whole.attempts
        last_reason = telling[-1].reason if telling else ""
        *verdicts, end = self._finish(f"{why}: {last_reason}" if last_reason else why, whole)
        assert isinstance(end, Finished)
        unsteered = filter(self._is_unsteered, evidence.trials.values())
        has_failed = any(it.violation for each in unsteered for it in each.attempts)
        if has_failed or not evidence.by_the_controller:
            end = replace(end, other_violations="some" if has_failed else "none")
        return [*verdicts, end]

    def _improve(self, lead: Trial, scheduler: ReplayScheduler) -> list[Entry]:
        certifying, finalist = self._certifying, self._certifying.finalist(lead)
        if finalist.has_batch:
            certifying.ask_for_batch(finalist, scheduler)
        if first := self._first_result(lead, scheduler):
            is_measured = first is finalist and first.has_batch
            certifying.ask_for_proof(first, scheduler, is_hurried=not is_measured)
        if not self.limits.is_local:
            certifying.finish_failing_batches(scheduler)
        if doing := scheduler.run(stages_for(self._bench, lead, scheduler.is_roomy), lead):
            if first and first.verdict == "certified":
                return [certifying.report(first)]
            is_plain = lead.ordering_count <= FEW_ORDERINGS or self._bench.is_small_enough(lead)
            is_likely = is_plain and scheduler.chance_to_stay >= _CHANCE_FOR_A_BATCH
            # A batch that may well fail waits for the remedies, since a search may fail only a few.
            is_safe = finalist.repeats or not self._bench.acceptance.is_unreliable(finalist)
            if is_likely and is_safe and lead.events <= FEW_INPUTS and not self.limits.is_local:
                self._ask_for_a_result(finalist, scheduler)
            return self._busy(doing, lead)
        why = why_no_smaller(self._bench, finalist, scheduler)
        if finalist.size.inputs > lead.size.inputs:
            why = _NOT_THE_SMALLEST
        elif has_unjudged_cuts(self._bench, lead):
            why = f"shorter traces could not be judged: {why_inconclusive(self._bench)}"
        return self._conclude(finalist, scheduler, self._why_wrap_up() or why)

    @property
    def _wants_a_first_result(self) -> bool:
        """An early result puts the search's end off, so it is only for one with a time limit."""
        return self.limits.is_local and self._has_time_limit

    def _first_result(self, lead: Trial, scheduler: ReplayScheduler) -> Trial | None:
        """With many slots, as on a farm, the last questions take too few turns to be worth one."""
        first = self._certifying.first_result(lead) if self._wants_a_first_result else None
        is_begun = first is not None and self._certifying.has_begun(first)
        return first if is_begun or not scheduler.is_wide else None

    def _make_do(self, lead: Trial, scheduler: ReplayScheduler, reason: str) -> list[Entry]:
        """Certifies the best trace that it still can, once the search is running out of time or
        replays.
        """
        if (first := self._first_result(lead, scheduler)) and self._certifying.has_begun(first):
            return self._conclude(first, scheduler, reason)
        trial = self._deadline.in_a_hurry(self._slots, self._left_s)
        if trial is None and (passed := self._certifying.unreported()):
            return [self._certifying.report(passed[0])]
        if trial is None:
            is_open = self.ledger.best is None and self._ask_for_a_log(lead, scheduler)
            if self._left_s < math.inf and (self.ledger.best is None or self._may_yet_be_short()):
                return self._improve(lead, scheduler)
            return [] if is_open else self._finish(reason, lead)
        has_time = self._deadline.time_to_certify_s(trial, self._slots) <= self._left_s
        # Where starts are dear, no time has been set aside for measurements.
        has_time &= self._left_s == math.inf or not self._bench.effort.are_starts_dear
        if not has_time:
            self._certifying.ask_for_batch(trial, scheduler)
            self._busy(_CERTIFYING, trial)
        if not (has_time and (count := self._certifying.tries_before_batch(trial))):
            return self._conclude(trial, scheduler, reason) if trial.has_batch or has_time else []
        scheduler.want(trial, count, "measurement", trial.as_result.repeat)
        return self._busy(MEASURING[0], lead)

    def _may_yet_be_short(self) -> bool:
        """Whether the result is long, and there is time to certify a short trace if one hits."""
        outline, best = self.outline, self.ledger.best
        is_long = best is not None and best.events > FEW_INPUTS
        return is_long and self._left_s > 3 * outline.startup_s + outline.grace_s

    def _conclude(self, lead: Trial, scheduler: ReplayScheduler, why: str) -> list[Entry]:
        """Ends the search: asks for the five replays that certify the best trace, reports it if it
        passes them, and then finishes. Returns the log entries that are due, if any.
        """
        certifying, best = self._certifying, self.ledger.best
        shrunk_inputs = lead.subsequence.inputs  # `why` is true only of a trace with these
        if not certifying.may_have_batch(lead):
            # One may have passed its batch while this simpler one was still being replayed.
            lead = next(iter(certifying.unreported()), lead)
        is_shrunk = lead.subsequence.inputs == shrunk_inputs and why != _NOT_THE_SMALLEST
        self._busy(_CERTIFYING, lead if lead.hits else self._bench.lead)
        is_final = is_shrunk and not (self.is_wrapping_up or has_unjudged_cuts(self._bench, lead))
        if (near := self._ask_for_a_result(lead, scheduler, is_final)) is not None:
            if lead.verdict is None or not all(each.logged or each.verdict for each in near):
                return []
            return [certifying.report(lead, near, is_final)]
        if best is None:
            if self._ask_for_a_log(lead, scheduler):
                return []
            why = self._why_wrap_up() or why_not_certified(self._bench, lead)
        elif best.subsequence != lead.as_result or not is_shrunk:
            why = self._why_wrap_up() or _NOT_THE_SMALLEST
        if not (self.limits.is_local or self.is_wrapping_up) and certifying.owes_a_verdict(
            scheduler
        ):
            return []
        self.was_hindered = has_unjudged_cuts(self._bench, lead)
        return self._finish(why, lead)

    def _ask_for_a_result(
        self, trial: Trial, scheduler: ReplayScheduler, is_final: bool = False
    ) -> list[Trial] | None:
        """Asks for all the replays that go into a result. Returns the variants whose logs are to
        show what the controller should have done, or None if this trace cannot be the result.

        On one machine, a result that was reported early is reported again once it is final.
        """
        certifying = self._certifying
        is_confirmed = is_final and self.limits.is_local and certifying.was_reported_early(trial)
        if not ((is_confirmed or certifying.improves(trial)) and certifying.may_have_batch(trial)):
            return None
        certifying.ask_for_proof(trial, scheduler, self.is_wrapping_up)
        # They skip idle time, and so end before the batch beside which they start.
        is_time = trial.has_batch and not self.is_wrapping_up
        near = near_misses(self._bench, trial) if is_time else []
        for each in near:
            if not (each.logged or each.verdict):
                scheduler.want(each, 1, NEAR_MISS, keep_log=True)
        return near

    def _report_along_the_way(self, lead: Trial, scheduler: ReplayScheduler) -> list[Entry]:
        """Reports a trace that has passed its batch and been overtaken since, unless that would
        keep the lead from being reported later. A long search also certifies one now and then.
        """
        certifying = self._certifying
        for each in certifying.unreported():
            is_overtaken = lead.size < each.size and each is not certifying.finalist(lead)
            leaves_room = lead.ordering_count <= each.ordering_count
            if is_overtaken and leaves_room and not (each.misses or lead.misses):
                return [certifying.report(each)]
        spent_s = self._evidence.spent_s - self._spent_at_last_batch_s
        # With many slots, so few inputs come down to the result before such a batch would end.
        is_near = scheduler.is_roomy and self._bench.is_spotless
        is_near = is_near and len(self._bench.shared.inputs) <= FEW_INPUTS
        if (trial := certifying.interim(lead, spent_s)) and (trial.has_batch or not is_near):
            if trial.verdict == "certified":
                return [certifying.report(trial)]
            certifying.ask_for_proof(trial, scheduler, is_hurried=True)
        return []

    def _ask_for_a_log(self, lead: Trial, scheduler: ReplayScheduler) -> bool:
        """Asks for a logged replay of the best trace, to hand to the user if nothing can be
        certified.

        Returns False once a replay that reproduced the bug has left a log, or there is no use in
        trying.
        """
        lead = to_hand_over(self._bench, lead)
        tries = sum(not each.is_spoilt for each in lead.logged.values())
        may_try = lead.verdict is None and tries < REPLAYS_TO_CERTIFY
        has_a_log = lead.logged_hit if lead.size.seeds else best_uncertified(self._bench, lead)
        is_open = may_try and has_a_log is None
        if is_open:
            scheduler.want(lead, 1, keep_log=True)
        return is_open

    def _overtaken(self, lead: Trial) -> list[int]:
        """Returns the numbers of the running replays that are no longer worth their time.

        The replays of a certificate are never stopped for what they have shown so far, which would
        be a way to cheat it. And a replay that was stopped and then asked for again is wanted,
        whatever it costs.
        """
        is_ending = self.is_wrapping_up and self._progress.doing in (MEASURING[0], _CERTIFYING)
        return [
            number
            for number, trial in (self._evidence.running | self._bench.all_rounds.running).items()
            if lead.hits and trial.subsequence != lead.subsequence and not trial.lost
            if self._bench.is_overtaken(number, trial) or (is_ending and not trial.hits)
            if not (trial.has_batch and self._certifying.improves(trial))
        ]

    def _finish(self, reason: str, lead: Trial) -> list[Entry]:
        return last_entries(self._bench, self.ledger, reason, lead, self.spare_logs)

    def _why_wrap_up(self) -> str | None:
        if self._replays >= self._replays_to_explore:
            return f"the budget of {self.limits.replays} replays ran out"
        return self._reason_to_wrap_up

    def _busy(self, doing: str, lead: Trial) -> list[Entry]:
        """Notes what the search is doing, for display.

        Returns no log entries, since there is nothing to record until a replay ends.
        """
        rate = Rate(lead.hits, lead.tries)
        self._progress = SearchProgress(doing, lead.size.inputs, lead.ordering_count, rate)
        return []
