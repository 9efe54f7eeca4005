"""The search for a certified minimal trace. It decides, and an executor acts.

An executor records every entry here, in the order of its log, and asks for a plan whenever it has
recorded something. A plan depends on nothing but the outline and those entries, so whoever reads
the log can carry on. The passes run in turn: inputs, orderings, and after the result, topology.
"""

from collections.abc import Iterable, Iterator
from itertools import chain, islice

from msgspec import Struct
from msgspec.structs import replace

from winnow.minimize.agenda import Agenda, Ask
from winnow.minimize.entries import (
    BATCH_SIZE,
    Certificate,
    Closed,
    Ended,
    Entry,
    Finished,
    Reported,
    Sealed,
    Started,
)
from winnow.minimize.evidence import Evidence, Trial
from winnow.minimize.input_pass import InputPass, Stage
from winnow.minimize.ledger import Ledger, Standing
from winnow.minimize.ordering_pass import OrderingPass
from winnow.minimize.outline import Outline
from winnow.minimize.pacing import Timeline
from winnow.minimize.parts import Clues
from winnow.minimize.topology_pass import TopologyPass
from winnow.trace.words import describe_doubt

# Every further batch is one more go at passing by luck, so they are few.
_MOST_BATCHES_AT_THE_END, _MOST_FAILED_BATCHES = 7, 12
_TRIES_FOR_A_LEAD = 5
_MOST_REPLACED = 15
_REPLAYS_KEPT_FOR_THE_END = 15
# Results along the way may take about one part in so many of the work.
_WORK_FOR_THE_FIRST_INTERIM, _WORK_FOR_EACH_INTERIM = 3, 8
# A lead that is larger than this is far from the end, and may be reported without being vetted.
_FAR_FROM_MINIMAL = 32
# With a lead this small, one more result along the way would come hardly sooner than the last.
_NEAR_THE_END = 6
# The search for a smaller topology has few replays, and must not spend them all in one round.
_MOST_SLOTS_FOR_THE_EXTRA = 15
_INCONCLUSIVE_TO_GIVE_UP = 40
_MISSES_FOR_A_VERDICT = 2


class Limits(Struct, frozen=True):
    replays: int = 5000
    topology: bool = True  # whether to go on to an extra result on fewer switches


class Plan(Struct, frozen=True):
    entries: list[Entry] = []  # record these, and then plan again
    start: list[Ask] = []  # the best first
    stop: list[int] = []  # running attempts that are no longer wanted


class Progress(Struct, frozen=True):
    """For display. A lead is not a result, and may be given up."""

    doing: str
    lead_inputs: int
    lead_orderings: int | None


class Search:
    def __init__(self, outline: Outline, limits: Limits = Limits()) -> None:  # noqa: B008
        self.outline = outline
        self.ledger = Ledger()
        self._limits = limits
        kept_back = min(_REPLAYS_KEPT_FOR_THE_END, limits.replays // 2)
        self._replays_to_explore = limits.replays - kept_back
        self._evidence = Evidence()
        self._timeline = Timeline(outline)
        self._clues = Clues(outline, self._timeline)
        self._unsealed: dict[str, Standing] = {}  # those whose batch has begun
        self._failed_batches = 0
        self._spent_at_last_batch_s = 0.0
        self._reason_to_wrap_up: str | None = None
        self._input_pass: InputPass | None = None
        self._topology_pass: TopologyPass | None = None
        self._progress = Progress(Stage.GUESSING.value, len(outline.inputs), None)

    def record(self, entry: Entry) -> None:
        self.ledger.record(entry)
        if isinstance(entry, Ended) and entry.attempt.outcome != "inconclusive":
            subsequence = self._evidence.running[entry.number].subsequence
            self._timeline.learn(subsequence, entry.attempt.seconds)
        self._evidence.record(entry)
        if isinstance(entry, Started) and entry.in_batch:
            standing = self.ledger.running[entry.number]
            self._unsealed[standing.identity] = standing
            self._spent_at_last_batch_s = self._evidence.spent_s
        elif isinstance(entry, Sealed):
            self._unsealed.pop(entry.subsequence, None)
            self._failed_batches += entry.verdict == "flaky"

    def wrap_up(self, reason: str) -> None:
        """From now on, plans try nothing new: they certify the best lead, and finish."""
        self._reason_to_wrap_up = reason

    @property
    def is_wrapping_up(self) -> bool:
        return self._why_wrap_up() is not None

    def progress(self) -> Progress:
        """As of the last plan."""
        return self._progress

    def plan(self, slots: int) -> Plan:
        """What to do now, if this search may have so many attempts running in all."""
        ledger = self.ledger
        if ledger.closed:
            return Plan(stop=list(ledger.running))
        verdicts = [sealed for each in self._unsealed.values() if (sealed := each.seal())]
        if verdicts:
            return Plan(entries=[*verdicts])
        most_replays = self._limits.replays if self.is_wrapping_up else self._replays_to_explore
        free_slots = min(slots - len(ledger.running), most_replays - ledger.replays)
        if ledger.finished is not None:
            free_slots = min(free_slots, _MOST_SLOTS_FOR_THE_EXTRA - len(ledger.running))
            return self._plan_extra(Agenda(self._evidence, self._timeline, free_slots))
        agenda = Agenda(self._evidence, self._timeline, free_slots)
        if self._input_pass is None or not self._input_pass.is_still_done:
            self._input_pass = InputPass(self._clues, self._evidence)
        inputs = self._input_pass
        entries = self._plan_result(inputs, agenda)
        if entries:
            return Plan(entries=entries)
        if not ledger.running and ledger.replays >= self._limits.replays:
            return Plan(entries=self._finish(self._why_wrap_up() or ""))
        return Plan(start=agenda.asks, stop=self._overtaken(inputs))

    def _plan_result(self, inputs: InputPass, agenda: Agenda) -> list[Entry]:
        reason = self._why_wrap_up()
        if reason is not None:
            return self._conclude(inputs, agenda, reason)
        if entries := self._certify_along_the_way(inputs, agenda):
            return entries
        stage = inputs.ask(agenda)
        if stage not in (Stage.DONE, Stage.HOPELESS):
            self._show(stage.value, inputs.lead)
        if stage is Stage.HOPELESS or (stage is Stage.GUESSING and self._cannot_replay()):
            return self._finish(self._why_hopeless(inputs.lead))
        if stage in (Stage.GUESSING, Stage.CUTTING):
            return []
        # The checks seldom find anything, so the orderings need not wait for them.
        orderings = OrderingPass(inputs.lead, self._evidence)
        if stage is Stage.CHECKING:
            orderings.ask(agenda)
            return []
        # A first result is worth its batch, even if a smaller one is about to follow.
        is_first = self.ledger.best is None and orderings.lead is inputs.lead
        is_due = (is_first or not orderings.has_a_hope) and not inputs.lead.is_feeble
        if is_due or self._has_batch(inputs.lead):
            if report := self._report(inputs.lead):
                return [report]
            self._certify(inputs.lead, agenda)
        if orderings.ask(agenda):
            self._show("shrinking the orderings", orderings.lead)
            return []
        return self._conclude(inputs, agenda, None)

    def _conclude(self, inputs: InputPass, agenda: Agenda, reason: str | None) -> list[Entry]:
        """Certifies the smallest lead, or else its nearest neighbour that passes."""
        if not inputs.lead.hits:
            has_time = self._reason_to_wrap_up is None
            return [] if self.ledger.running and has_time else self._finish(reason or "")
        orderings = OrderingPass(inputs.lead, self._evidence)
        candidates = filter(self._improves, self._nearest_first(inputs, orderings))
        # One that is known to hit seldom could pass only by luck, so it comes last.
        ranked = sorted(candidates, key=lambda each: each.is_feeble and not self._has_batch(each))
        for trial in ranked[:_MOST_BATCHES_AT_THE_END]:
            self._show("certifying", trial)
            if report := self._report(trial):
                return [report]
            if self._certify(trial, agenda):
                return []
        if reason is not None:
            return self._finish(reason)
        if self.ledger.best is None:
            return self._finish("it comes back, but too seldom to pass 3 of 5 replays")
        if self.ledger.best.subsequence != orderings.lead.subsequence:
            return self._finish("the smallest lead did not pass, and this is the nearest that did")
        if inputs.has_given_up:
            return self._finish("with fewer inputs it comes back less often")
        return self._finish("no single input can go")

    def _nearest_first(self, inputs: InputPass, orderings: OrderingPass) -> Iterator[Trial]:
        lead = orderings.lead.subsequence
        harmless = map(int, self._clues.harmless_first)
        spare = (number for number in harmless if number not in inputs.lead.inputs)
        with_one_more = (
            self._evidence.trial(replace(lead, inputs=tuple(sorted((*lead.inputs, number)))))
            for number in islice(spare, _MOST_BATCHES_AT_THE_END)
        )
        if inputs.lead.is_feeble:
            # Whatever it lacks, no harmless input or ordering will make up for it.
            larger = (each for each in inputs.leads if each.hits > each.misses)
            nearest = [*islice(larger, _MOST_BATCHES_AT_THE_END - 3)]
        else:
            nearest = [*islice(orderings.neighbours(), _MOST_BATCHES_AT_THE_END - 3)]
        yield from dict.fromkeys(chain([orderings.lead], nearest, [inputs.lead]))
        yield from with_one_more

    def _improves(self, trial: Trial) -> bool:
        best, subsequence = self.ledger.best, trial.subsequence
        if best is None:
            return True
        listed = len(subsequence.orderings or ()) + len(subsequence.gaps)
        size = len(subsequence.inputs), trial.orderings if trial.hits else listed
        return self.ledger.may_report(*size) and size != (best.inputs, best.orderings)

    def _certify_along_the_way(self, inputs: InputPass, agenda: Agenda) -> list[Entry]:
        """A result never grows, so only leads that are well above the minimum are reported."""
        least = min(2 * len(inputs.lead.inputs) + 2, _FAR_FROM_MINIMAL)
        best = self.ledger.best
        most = best.inputs if best else len(self.outline.inputs) + 1
        leads = [
            lead
            for lead in inputs.leads
            if least <= len(lead.subsequence.inputs) < most
            if lead.subsequence.orderings is not None
            if lead.verdict != "flaky" and self._improves(lead)
        ]
        for lead in leads:
            if report := self._report(lead):
                return [report]
            if self._has_batch(lead) and self._certify(lead, agenda):
                return []
        leads = [lead for lead in leads if best is None or 3 * len(lead.inputs) <= best.inputs]
        if leads and (best is None or len(inputs.lead.inputs) > _NEAR_THE_END):
            # Leads come fast, so stay with one that has been started on.
            lead = next((each for each in leads if each.tries + each.running > 1), leads[0])
            cost_s = BATCH_SIZE * self._timeline.cost_s(lead.subsequence)
            spent_s = self._evidence.spent_s - self._spent_at_last_batch_s
            factor = _WORK_FOR_EACH_INTERIM if best else _WORK_FOR_THE_FIRST_INTERIM
            if spent_s >= factor * cost_s:
                self._certify(lead, agenda)
        return []

    def _has_batch(self, trial: Trial) -> bool:
        standing = self.ledger.standings.get(trial.subsequence)
        return standing is not None and standing.batch_places < BATCH_SIZE

    def _certify(self, trial: Trial, agenda: Agenda) -> bool:
        """Asks for a hit under this very identity, and then for the batch. False if it is over."""
        standing = self.ledger.standings.get(trial.subsequence)
        if trial.verdict is not None or not (self.ledger.finished or self._improves(trial)):
            return False
        if self._failed_batches >= _MOST_FAILED_BATCHES and not self._has_batch(trial):
            return False
        if standing is None or not standing.hits:
            misses = standing.misses if standing else 0
            if misses >= _TRIES_FOR_A_LEAD or trial.inconclusive >= _MOST_REPLACED:
                return False
            agenda.want_one_more(trial)
            return True
        if sum(not each.attempt.was_starved for each in standing.replaced) >= _MOST_REPLACED:
            return False
        agenda.want_batch(trial.subsequence, standing.batch_places)
        return True

    def _report(self, trial: Trial) -> Reported | None:
        is_extra = self.ledger.finished is not None
        if trial.verdict != "certified" or not (is_extra or self._improves(trial)):
            return None
        standing = self.ledger.standings[trial.subsequence]
        certificate = Certificate(
            subsequence=trial.subsequence,
            orderings=trial.orderings,
            attempts=tuple(standing.batch),
            replaced=tuple(standing.replaced),
            original=self.outline.original,
        )
        return Reported(certificate, is_extra)

    def _plan_extra(self, agenda: Agenda) -> Plan:
        ledger = self.ledger
        best = ledger.best
        is_wanted = self._limits.topology and not self.is_wrapping_up
        if best is None or ledger.extra is not None or not is_wanted:
            return Plan(entries=[Closed()])
        if self._topology_pass is None:
            self._topology_pass = TopologyPass(self.outline, best, self._evidence)
        self._progress = Progress("shrinking the topology", best.inputs, best.orderings)
        leads = self._topology_pass.leads()
        lead = leads[0] if leads and ledger.may_report(best.inputs, leads[0].orderings) else None
        if lead is not None and (report := self._report(lead)):
            return Plan(entries=[report, Closed()])
        is_certifying = lead is not None and self._has_batch(lead)
        is_open = not is_certifying and self._topology_pass.ask(agenda)
        if not is_open and (lead is None or not self._certify(lead, agenda)):
            return Plan(entries=[Closed()])
        asks = [Ask(ask.subsequence, ask.in_batch, True, ask.cost_s) for ask in agenda.asks]
        running = ledger.running.items()
        stop = [number for number, each in running if each.subsequence.switches is None]
        return Plan(start=asks, stop=stop)

    def _overtaken(self, inputs: InputPass) -> list[int]:
        """Never by what a batch has shown so far, which would be a way to cheat it."""
        most_s = inputs.most_worthwhile_s()
        overtaken = []
        for number, trial in self._evidence.running.items():
            # One that was stopped and then asked for again is wanted, whatever it costs.
            if trial is inputs.lead or trial.lost or not inputs.lead.hits:
                continue
            is_dear = self._timeline.cost_s(trial.subsequence) > most_s
            if self._has_batch(trial):
                is_over = is_dear and not self._improves(trial)
            elif trial.subsequence.orderings is None:
                is_over = is_dear or self.is_wrapping_up
            else:
                is_over = False
            if is_over:
                overtaken.append(number)
        return overtaken

    def _finish(self, reason: str) -> list[Entry]:
        missed: Iterable[Standing] = (
            standing
            for standing in self.ledger.standings.values()
            if standing.misses >= _MISSES_FOR_A_VERDICT
            if not self._evidence.trial(standing.subsequence).hits
        )
        verdicts = [sealed for standing in missed if (sealed := standing.seal())]
        if self.ledger.best is None and self.outline.doubt:
            reason = f"{reason}; {describe_doubt(self.outline.doubt)}"
        return [*verdicts, Finished(self.ledger.best is not None, reason)]

    def _why_wrap_up(self) -> str | None:
        if self.ledger.replays >= self._replays_to_explore:
            return f"the budget of {self._limits.replays} replays ran out"
        return self._reason_to_wrap_up

    def _cannot_replay(self) -> bool:
        trials = self._evidence.input_trials
        inconclusive = sum(trial.inconclusive for trial in trials)
        return not self._evidence.has_missed and inconclusive >= _INCONCLUSIVE_TO_GIVE_UP

    def _why_hopeless(self, whole: Trial) -> str:
        inconclusive = self._evidence.last_inconclusive
        if inconclusive is not None and not whole.missed:
            return f"its replays are inconclusive: {inconclusive.reason}"
        reason = f"the whole trace missed {whole.missed} times, and no part of it reproduced"
        return f"{reason}: {whole.last_reason}" if whole.last_reason else reason

    def _show(self, doing: str, lead: Trial) -> None:
        self._progress = Progress(doing, len(lead.inputs), lead.orderings if lead.hits else None)
