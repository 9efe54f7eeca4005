"""The search for a certified minimal trace. It decides, and an executor acts.

An executor records every entry here, in the order of its log, and asks for a plan whenever it has
recorded something. A plan depends on nothing but the outline and those entries, so whoever reads
the log can carry on.

Each plan picks the lead afresh (`evidence/leads.py`), and gives the free slots to the first passes
that have a question about it. A typical search goes like this:

    replays   pass                                inputs  switches  orderings
       2      first hit: the most suspect faults    11       24        31
      14      inputs                                 3       24         9
       5      switches, and simpler faults           3        6         9
       6      checks: no input can go                3        6         9
      12      orderings                              3        6         1
      10      its rate, and then its batch           3        6         1

Whenever a small lead proves shaky, making it dependable comes before all of these.
"""

import math
from collections.abc import Iterator

from msgspec import Struct
from msgspec.structs import replace

from winnow.minimize.entries import BATCH_SIZE, Ended, Entry, Finished, Sealed, Started
from winnow.minimize.evidence.agenda import Agenda, Ask
from winnow.minimize.evidence.leads import TRIES_TO_MEASURE, Lead, choose_lead, may_have_batch
from winnow.minimize.evidence.rates import DEPENDABLE, measured_rate, proven_rate
from winnow.minimize.evidence.trials import Trial
from winnow.minimize.ledger import SearchLedger, Standing
from winnow.minimize.outline import Outline
from winnow.minimize.passes.awaiting import ask_for_awaited_events
from winnow.minimize.passes.certifying import REPLAYS_TO_CERTIFY, Certifying
from winnow.minimize.passes.confining import ask_for_confined_faults
from winnow.minimize.passes.delaying import ask_for_a_late_hit, ask_for_late_messages
from winnow.minimize.passes.inputs import InputPass
from winnow.minimize.passes.orderings import OrderingPass, ask_for_no_orderings
from winnow.minimize.passes.rewriting import ask_for_simpler_faults, ask_for_simpler_faults_again
from winnow.minimize.passes.seeds import ask_for_other_seeds
from winnow.minimize.passes.steadying import Steadying
from winnow.minimize.passes.switches import ask_for_far_fewer_switches, ask_for_fewer_switches
from winnow.minimize.passes.workbench import Workbench
from winnow.trace.words import describe_doubt

_REPLAYS_KEPT_FOR_THE_END = REPLAYS_TO_CERTIFY + 2
# Weighing rates is dear, so after so many replays the search keeps the inputs that it has.
_MOST_REPLAYS_IF_STRICT = 600
_REPLAYS_TO_LOSE_HOPE = 300
_SPARE_TIME = 1.3
# When a budget ends, a shaky lead is certified if it has done this well in so many replays.
_RATE_TO_MAKE_DO, _TRIES_TO_MAKE_DO = 2 / 3, 8
_SELDOM = "it comes back too seldom for more to be cut"
_MEASURING, _CERTIFYING = "measuring its rate", "certifying"
_INCONCLUSIVE_TO_GIVE_UP = 40
_MISSES_FOR_A_VERDICT = 2


class Limits(Struct, frozen=True):
    replays: int = 5000
    topology: bool = True  # whether the result may be on fewer switches


class SearchPlan(Struct, frozen=True):
    entries: list[Entry] = []  # record these, and then plan again
    start: list[Ask] = []  # the best first
    stop: list[int] = []  # running attempts that are no longer wanted


class SearchProgress(Struct, frozen=True):
    """For display. A lead is not a result, and may be given up."""

    doing: str
    lead_inputs: int
    lead_orderings: int | None


class Search:
    def __init__(self, outline: Outline, limits: Limits = Limits()) -> None:  # noqa: B008
        self.outline = outline
        self.ledger = SearchLedger()
        self._limits = limits
        kept_back = min(_REPLAYS_KEPT_FOR_THE_END, limits.replays // 2)
        self._replays_to_explore = limits.replays - kept_back
        self._bench = Workbench(outline, limits.topology)
        self._evidence = self._bench.evidence
        self._certifying = Certifying(self._bench, self.ledger, outline.original)
        self._unsealed: dict[str, Standing] = {}  # those whose batch has begun
        self._spent_at_last_batch_s = 0.0
        self._reason_to_wrap_up: str | None = None
        self._left_s, self._slots = math.inf, 1
        self._progress = SearchProgress("looking for a first hit", len(outline.inputs), None)

    def record(self, entry: Entry) -> None:
        self.ledger.record(entry)
        if isinstance(entry, Ended) and entry.attempt.outcome != "inconclusive":
            subsequence = self._evidence.running[entry.number].subsequence
            self._bench.timeline.learn(subsequence, entry.attempt.seconds)
        self._evidence.record(entry)
        if isinstance(entry, Started) and entry.in_batch:
            standing = self.ledger.running[entry.number]
            self._unsealed[standing.identity] = standing
            self._spent_at_last_batch_s = self._evidence.spent_s
        elif isinstance(entry, Sealed):
            self._unsealed.pop(entry.subsequence, None)

    def wrap_up(self, reason: str, left_s: float = math.inf, slots: int = 1) -> None:
        """From now on, plans certify the best lead that they can in so long, and finish.

        If the time is too short for any, they go on shrinking, since a smaller lead is quicker.
        """
        if self._left_s > 0:
            self._reason_to_wrap_up, self._left_s, self._slots = reason, left_s, slots

    def time_to_wrap_up_s(self, slots: int) -> float:
        """About how long that would take."""
        trial = next(self._hopeful_leads(), None)
        if trial is None and (lead := choose_lead(self._evidence)):
            trial = lead.trial
        if trial is None:
            return 0.0
        # Some is spare, since the lead may miss once.
        return _SPARE_TIME * (self._time_to_certify_s(trial, slots) + self._kept_s(trial, slots))

    def _last_resort(self) -> Trial | None:
        """With no result yet, the smallest lead that would most likely pass its batch."""
        for lead in self._evidence.leads if self.ledger.best is None else ():
            is_likely = (
                lead.tries >= _TRIES_TO_MAKE_DO and measured_rate([lead]) >= _RATE_TO_MAKE_DO
            )
            if (lead.has_batch or is_likely) and may_have_batch(lead, self._evidence):
                return lead
        return None

    def _kept_s(self, trial: Trial, slots: int) -> float:
        """Time for the last resort's batch, in case this lead proves shaky."""
        resort = self._last_resort()
        if resort is None or trial.has_batch or DEPENDABLE.trusts(trial) or resort is trial:
            return 0.0
        return math.ceil(BATCH_SIZE / slots) * self._bench.cost_s(resort)

    def _time_to_certify_s(self, trial: Trial, slots: int) -> float:
        """The batch cannot start before the rate is known."""
        standing = self.ledger.standings[trial.subsequence]
        is_measured = trial.has_batch or DEPENDABLE.rules_out(trial)
        measuring = 0 if is_measured else DEPENDABLE.tries_to_trust(trial) - trial.tries
        rounds = math.ceil(measuring / slots) + math.ceil(
            (BATCH_SIZE - len(standing.batch)) / slots
        )
        return rounds * self._bench.cost_s(trial)

    def _hopeful_leads(self) -> Iterator[Trial]:
        """Those that may yet be certified as they stand, from the smallest up."""
        for lead in self._evidence.leads:
            if not DEPENDABLE.rules_out(lead):
                narrowed = OrderingPass(self._bench, lead).best
                is_begun = narrowed.has_batch or DEPENDABLE.trusts(narrowed)
                for each in (narrowed, lead) if is_begun else (lead,):
                    if not DEPENDABLE.rules_out(each) and self._certifying.improves(each):
                        yield each

    @property
    def is_wrapping_up(self) -> bool:
        return self._why_wrap_up() is not None

    def progress(self) -> SearchProgress:
        """As of the last plan."""
        return self._progress

    def plan(self, slots: int) -> SearchPlan:
        """What to do now, if this search may have so many attempts running in all."""
        ledger = self.ledger
        if ledger.finished is not None:
            return SearchPlan(stop=list(ledger.running))
        if verdicts := [sealed for each in self._unsealed.values() if (sealed := each.seal())]:
            return SearchPlan(entries=[*verdicts])
        reason = self._why_wrap_up()
        most_replays = self._limits.replays if reason else self._replays_to_explore
        free_slots = min(slots - len(ledger.running), most_replays - ledger.replays)
        agenda = Agenda(self._evidence, self._bench.timeline, free_slots)
        lead = choose_lead(self._evidence)
        if lead is None:
            entries = self._look_for_first_hit(agenda, reason)
        elif reason is not None:
            entries = self._make_do(lead, agenda, reason)
        elif self._ask_whether_it_slipped(lead.trial, agenda):
            entries = self._busy("checking that it is the recorded bug", lead.trial)
        else:
            entries = self._report_along_the_way(lead, agenda) or self._improve(lead, agenda)
        is_spent = not ledger.running and ledger.replays >= self._limits.replays
        if not entries and (is_spent or self._left_s <= 0):
            entries = self._finish(reason or "", lead.trial if lead else None)
        if entries:
            return SearchPlan(entries=entries)
        return SearchPlan(start=agenda.asks, stop=self._overtaken(lead.trial) if lead else [])

    def _ask_whether_it_slipped(self, lead: Trial, agenda: Agenda) -> bool:
        experiment = self._evidence.guard.experiment(lead.subsequence)
        if experiment is None:
            return False
        trial = self._bench.trial(experiment)
        return agenda.want(trial, trial.tries + 1)

    def _look_for_first_hit(self, agenda: Agenda, reason: str | None) -> list[Entry]:
        if reason is not None:
            return [] if self.ledger.running else self._finish(reason)
        whole, evidence = self._bench.trial(self._bench.candidates.whole), self._evidence
        inconclusive = sum(each.inconclusive for each in evidence.input_trials)
        can_replay = evidence.has_missed or inconclusive < _INCONCLUSIVE_TO_GIVE_UP
        is_open = ask_for_a_late_hit(self._bench, whole, agenda)
        if is_open or (can_replay and InputPass(self._bench, whole).ask_for_first_hit(agenda)):
            return []
        if evidence.last_inconclusive is not None and not whole.missed:
            return self._finish(
                f"its replays are inconclusive: {evidence.last_inconclusive.reason}"
            )
        why = f"the whole trace missed {whole.missed} times, and no part of it reproduced"
        return self._finish(f"{why}: {whole.last_reason}" if whole.last_reason else why)

    def _improve(self, lead: Lead, agenda: Agenda) -> list[Entry]:
        """The passes, in the order in which they get their slots."""
        bench, trial = self._bench, lead.trial
        steadying = Steadying(bench, lead)
        inputs = InputPass(bench, trial, lead.floor if lead.is_strict else None)
        has_given_up = lead.is_strict and self.ledger.replays >= _MOST_REPLAYS_IF_STRICT

        if self.ledger.replays >= _REPLAYS_TO_LOSE_HOPE and steadying.has_only_failed:
            is_open = not DEPENDABLE.rules_out(trial) and agenda.want(trial, TRIES_TO_MEASURE)
            if is_open or steadying.ask_for_proof(agenda) or steadying.ask_for_remedies(agenda):
                return self._busy("making it dependable", trial)
            return self._conclude(max(self._evidence.leads, key=proven_rate), [], agenda, _SELDOM)

        is_open = ask_for_far_fewer_switches(bench, trial, agenda)
        is_open |= ask_for_no_orderings(bench, trial, agenda)
        if ask_for_other_seeds(bench, trial, self.outline.seeds, agenda):
            if trial.subsequence.seeds is not None:
                return self._busy("making it dependable", trial)
            is_open = True
        steadying.ask_for_guesses_again(agenda)
        is_confining = ask_for_confined_faults(bench, self.outline.processes, agenda)
        if is_confining or ask_for_awaited_events(bench, agenda):
            return self._busy("making it dependable", trial)
        if ask_for_late_messages(bench, agenda):
            return self._busy("making it dependable", trial)
        is_first = steadying.is_first_trouble
        if steadying.ask_for_proof(agenda) or (is_first and steadying.ask_for_remedies(agenda)):
            return self._busy("making it dependable", trial)
        is_checking = steadying.ask_for_control(agenda)
        if not has_given_up:
            if inputs.ask_for_cuts(agenda) or is_open:
                return self._busy("shrinking the inputs", trial)
            # Both change the setting, and the orderings would have to be tried again. But fewer
            # switches mostly do, and a simpler fault mostly does not.
            is_open = ask_for_fewer_switches(bench, trial, agenda)
            is_checking |= ask_for_simpler_faults(bench, trial, agenda)
            if is_open:
                return self._busy("simplifying", trial)
            is_checking |= inputs.ask_for_checks(agenda)
        if not is_first and steadying.ask_for_remedies(agenda):
            return self._busy("making it dependable", trial)

        return self._settle_orderings(lead, agenda, is_checking)

    def _settle_orderings(self, lead: Lead, agenda: Agenda, is_checking: bool) -> list[Entry]:
        """The checks of the inputs seldom find anything, so only the batch waits for them."""
        trial = lead.trial
        orderings = OrderingPass(self._bench, trial)
        best = orderings.best
        if not best.has_batch:
            if orderings.ask(agenda):
                return self._busy("shrinking the orderings", best)
            is_checking |= ask_for_simpler_faults_again(self._bench, trial, best, agenda)
            is_measured = best is trial and DEPENDABLE.rules_out(trial)
            standard = DEPENDABLE if best is trial else orderings
            if not is_measured and agenda.want(best, standard.tries_to_trust(best)):
                return self._busy(_MEASURING, best)
            # A remedy that is still running may yet hit, and a batch cannot be taken back.
            running = self._evidence.running.values()
            if is_checking or (is_measured and any(each.faults == best.faults for each in running)):
                return self._busy("checking each input", best)
        near = [*orderings.each_less_one()[:2], *self._less_first_input(best)]
        why = "with fewer inputs it comes back less often" if lead.is_strict else "no input can go"
        return self._conclude(best, near, agenda, why)

    def _conclude(self, best: Trial, near: list[Trial], agenda: Agenda, why: str) -> list[Entry]:
        """Its batch, its report, and the end. `near` is it less one part, for the passing runs."""
        certifying = self._certifying
        self._busy(_CERTIFYING, best)
        if certifying.improves(best):
            is_open = certifying.ask_for_batch(best, agenda)
            if is_open or best.verdict == "certified":
                if certifying.ask_for_passing_runs(near, agenda) or is_open:
                    return []
                if report := certifying.report(best, near, was_steadied=not self.is_wrapping_up):
                    return [report]
        if self.ledger.best is None:
            if certifying.ask_for_a_log(best, agenda):
                return []
            why = self._why_wrap_up() or self._why_not_certified(best)
        elif self.ledger.best.subsequence != best.subsequence:
            why = self._why_wrap_up() or "a smaller lead could not be certified"
        return self._finish(why, best)

    def _make_do(self, lead: Lead, agenda: Agenda, reason: str) -> list[Entry]:
        """Certifies the smallest lead that is dependable as it stands."""
        resort = self._last_resort()
        for trial in self._hopeful_leads():
            if resort and trial.size.inputs > 2 * resort.size.inputs and not trial.has_batch:
                continue  # it is slower to certify, and to read
            # A replay that is running has been counted in full.
            needed_s = self._time_to_certify_s(trial, self._slots) - self._bench.cost_s(trial)
            if needed_s + _SPARE_TIME * self._kept_s(trial, self._slots) > self._left_s:
                continue
            if not trial.has_batch and agenda.want(trial, DEPENDABLE.tries_to_trust(trial)):
                return self._busy(_MEASURING, trial)
            return self._conclude(trial, [], agenda, reason)
        # Nothing can come after this report, so one that is shaky stands in no later one's way.
        if resort:
            return self._conclude(resort, [], agenda, reason)
        if self.ledger.best is None and self._left_s < math.inf:
            self._certifying.ask_for_a_log(lead.trial, agenda)
            return self._improve(lead, agenda)
        if self.ledger.best is None and self._certifying.ask_for_a_log(lead.trial, agenda):
            return []
        return self._finish(reason, lead.trial)

    def _report_along_the_way(self, lead: Lead, agenda: Agenda) -> list[Entry]:
        certifying = self._certifying
        trial = certifying.interim(lead.trial, self._evidence.spent_s - self._spent_at_last_batch_s)
        if trial is None:
            return []
        if report := certifying.report(trial):
            return [report]
        if trial.has_batch or not agenda.want(trial, DEPENDABLE.tries_to_trust(trial)):
            certifying.ask_for_batch(trial, agenda)
        return []

    def _less_first_input(self, trial: Trial) -> list[Trial]:
        """It keeps the last input, and so shows how the controller should have answered that."""
        candidate = trial.subsequence
        less = self._bench.candidates.tidied(replace(candidate, inputs=candidate.inputs[1:]))
        return [self._bench.trial(less)] if candidate.inputs else []

    def _overtaken(self, lead: Trial) -> list[int]:
        """Never by what a batch has shown so far, which would be a way to cheat it."""
        most_s = self._bench.most_worthwhile_s(lead)
        is_ending = self.is_wrapping_up and self._progress.doing in (_MEASURING, _CERTIFYING)
        overtaken = []
        for number, trial in self._evidence.running.items():
            # One that was stopped and then asked for again is wanted, whatever it costs.
            if trial is lead or trial.lost:
                continue
            is_dear = self._bench.timeline.cost_s(trial.subsequence) > most_s
            if trial.has_batch:
                is_over = is_dear and not self._certifying.improves(trial)
            else:
                is_over = is_dear or (is_ending and not trial.hits)
            if is_over:
                overtaken.append(number)
        return overtaken

    def _finish(self, reason: str, best: Trial | None = None) -> list[Entry]:
        missed = (
            each
            for each in self.ledger.standings.values()
            if each.misses >= _MISSES_FOR_A_VERDICT and not each.hits
        )
        verdicts = [sealed for standing in missed if (sealed := standing.seal())]
        if self.ledger.best is not None:
            return [*verdicts, Finished(True, reason)]
        if self.outline.doubt:
            reason = f"{reason}; {describe_doubt(self.outline.doubt)}"
        uncertified = self._certifying.uncertified(best) if best else None
        return [*verdicts, Finished(False, reason, uncertified)]

    def _why_wrap_up(self) -> str | None:
        if self.ledger.replays >= self._replays_to_explore:
            return f"the budget of {self._limits.replays} replays ran out"
        return self._reason_to_wrap_up

    def _why_not_certified(self, best: Trial) -> str:
        inconclusive = self._evidence.last_inconclusive
        if inconclusive is not None and best.inconclusive > best.missed:
            return f"its replays are inconclusive: {inconclusive.reason}"
        return "it comes back, but too seldom to pass 3 of 5 replays"

    def _busy(self, doing: str, lead: Trial) -> list[Entry]:
        """There is nothing to record until a replay ends."""
        self._progress = SearchProgress(doing, lead.size.inputs, lead.ordering_count)
        return []
