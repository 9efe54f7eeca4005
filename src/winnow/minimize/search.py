"""The search for a certified minimal trace. It decides, and an executor acts.

An executor records every entry here, in the order of its log, and asks for a plan whenever it has
recorded something. A plan says which *candidates* (shortened traces) to replay next. It depends on
nothing but a summary of the trace and those entries, so whoever reads the log can carry on. Every
plan goes once round the same loop:

    1. One rule picks the lead, the best candidate so far         evidence/acceptance.py
    2. The passes propose candidates that might replace it         passes/
    3. The scheduler spends the free slots on those                scheduler.py
    4. If none is left, the lead is certified and reported        certifying.py

A typical search goes like this:

    replays   pass                                inputs  switches  orderings
       2      the most suspect faults               11       24        31
      14      cuts                                   3       24         9
       3      fewer switches                         3        6         9
       6      each input left out                    3        6         9
      12      orderings, built up from none          3        6         1
      12      its rate, and then its certificate     3        6         1
"""

import math
from collections.abc import Set
from itertools import chain

from msgspec import Struct
from msgspec.structs import replace

from winnow.minimize.certifying import LONE_REPLAYS, Certifying, tries_before_batch
from winnow.minimize.entries import (
    BATCH_SIZE,
    Entry,
    Finished,
    Lost,
    Rate,
    Sealed,
    SearchProgress,
    Started,
    Uncertified,
)
from winnow.minimize.evidence.acceptance import REPLAYS_TO_CERTIFY
from winnow.minimize.evidence.rates import counts_of
from winnow.minimize.evidence.trials import Trial
from winnow.minimize.ledger import SearchLedger, Standing
from winnow.minimize.outline import Outline, with_priors
from winnow.minimize.passes import LOOKING, MEASURING, passes_for
from winnow.minimize.passes.opening import TRIES_OF_THE_WHOLE
from winnow.minimize.scheduler import Ask, ReplayScheduler
from winnow.minimize.workbench import Workbench
from winnow.trace.words import describe_doubt

_CERTIFYING = "certifying"
# If so many replays in a row prove nothing, the trouble is not going to pass by itself soon.
_INCONCLUSIVE_TO_GIVE_UP = 40


class Limits(Struct, frozen=True):
    replays: int = 5000
    topology: bool = True  # whether the result may be on fewer switches
    needed_kinds: tuple[str, ...] = ()  # of the inputs of the controller's earlier results
    # On one machine, lost and spoilt replays count towards `replays` too, since the user can carry
    # on with a larger budget. And a batch takes longer there, since some of it runs alone.
    is_local: bool = False


class SearchPlan(Struct, frozen=True):
    entries: list[Entry] = []  # record these, and then plan again
    start: list[Ask] = []  # the best first
    stop: list[int] = []  # running attempts that are no longer wanted


class Search:
    def __init__(self, outline: Outline, limits: Limits = Limits()) -> None:  # noqa: B008
        self.outline = outline
        self.ledger = SearchLedger()
        # The replays of which the executor has a sound log though it was not asked for one. They
        # change no plan, and are only handed over if there is nothing else.
        self.spare_logs: set[int] = set()
        self._limits = limits
        kept_back = min(REPLAYS_TO_CERTIFY + 2, limits.replays // 2)
        self._replays_to_explore = limits.replays - kept_back
        self._bench = Workbench(with_priors(outline, limits.needed_kinds), limits.topology)
        self._evidence = self._bench.evidence
        self._certifying = Certifying(self._bench, self.ledger, LONE_REPLAYS * limits.is_local)
        self._unsealed: dict[str, Standing] = {}  # those whose batch has begun
        self._spent_at_last_batch_s = 0.0
        self._unwanted: set[int] = set()  # the replays that it has asked to stop
        self._stopped = 0  # those are lost by its own choice, and so count towards its budget
        self._reason_to_wrap_up: str | None = None
        self.was_hindered = False  # it has finished only because replays were inconclusive
        self._left_s, self._slots = math.inf, 1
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
        if verdicts := [sealed for each in self._unsealed.values() if (sealed := each.seal())]:
            return SearchPlan(entries=[*verdicts])
        most_replays = self._limits.replays if reason else self._replays_to_explore
        free_slots = min(slots - len(ledger.running), most_replays - self._replays)
        scheduler = ReplayScheduler(self._bench, free_slots)
        self._test_the_machine(lead, scheduler)
        if not lead.hits:
            entries = self._look_for_first_hit(lead, scheduler)
        elif reason is not None:
            entries = self._make_do(lead, scheduler, reason)
        else:
            entries = self._report_along_the_way(lead, scheduler) or self._improve(lead, scheduler)
        is_spent = not ledger.running and self._replays >= self._limits.replays
        if not entries and (is_spent or self._left_s <= 0):
            entries = self._finish(reason or "", lead)
        if entries:
            return SearchPlan(entries=entries)
        stop = self._overtaken(lead)
        self._unwanted.update(stop)
        return SearchPlan(start=scheduler.asks, stop=stop)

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

        Half of the budget at most is set aside for that, unless a first result takes more.
        """
        needed_s = min(self.time_to_wrap_up_s(slots), budget_s / 2)
        if self.ledger.best is None and self._bench.lead.hits:
            needed_s = max(needed_s, self._certifying.ample_batch_time_s(self._bench.lead, slots))
        if left_s <= needed_s or self.is_wrapping_up:
            self.wrap_up("its time ran out", left_s, slots)

    def time_to_wrap_up_s(self, slots: int) -> float:
        """How many seconds to set aside for proving that the best trace so far reproduces the bug.

        It allows for the five replays of a certificate to fail once.
        """
        certifying = self._certifying
        trial = certifying.in_a_hurry(slots) or self._bench.lead
        if not trial.hits:
            return 0.0
        batch_s = certifying.batch_time_s(trial, slots)
        return 1.2 * certifying.time_to_certify_s(trial, slots) + batch_s

    @property
    def is_wrapping_up(self) -> bool:
        return self._why_wrap_up() is not None

    @property
    def has_a_trace_to_hand_over(self) -> bool:
        return self._uncertified(self._bench.lead, self.spare_logs) is not None

    @property
    def spoilt_in_a_row(self) -> int:
        return len(self._evidence.spoilt_in_a_row)

    @property
    def why_stalled(self) -> str:
        """Says why dozens of replays in a row have proved nothing, or returns "".

        The search goes on asking for replays all the same. Its executor waits, or stops it.
        """
        return self._why_inconclusive() if self.spoilt_in_a_row >= _INCONCLUSIVE_TO_GIVE_UP else ""

    def try_again(self) -> None:
        """Gives a fresh chance to every trace that was given up for inconclusive replays."""
        self._bench.forgive()

    @property
    def _replays(self) -> int:
        wasted = 0 if self._limits.is_local else self.ledger.wasted - self._stopped
        return self.ledger.replays - wasted

    def _test_the_machine(self, lead: Trial, scheduler: ReplayScheduler) -> None:
        """After spoilt replays of a trace that has never hit, asks for a replay with no inputs.

        If that one is judged, the machine is sound and the trace is to blame (evidence/trials.py).
        """
        spoilt = self._evidence.spoilt_in_a_row
        if len(spoilt) > 1 and not (spoilt[-1].hits or spoilt[-1] is lead):
            bare = replace(lead.subsequence, inputs=(), orderings=(), gaps=(), added=())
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
        if not is_unusable and scheduler.run(passes_for(self._bench, whole), whole):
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
            return self._finish(self._why_inconclusive(), whole)
        why = f"the whole trace missed {len(whole.attempts)} times, and no part of it reproduced"
        # Another violation in one of them shows that the build is not sound, so that is told first.
        telling = [each for each in whole.attempts if each.violation] or whole.attempts
        last_reason = telling[-1].reason if telling else ""
        *verdicts, end = self._finish(f"{why}: {last_reason}" if last_reason else why, whole)
        assert isinstance(end, Finished)
        has_failed = any(it.violation for each in evidence.trials.values() for it in each.attempts)
        if has_failed or not evidence.by_the_controller:
            end = replace(end, other_violations="some" if has_failed else "none")
        return [*verdicts, end]

    def _improve(self, lead: Trial, scheduler: ReplayScheduler) -> list[Entry]:
        if lead.has_batch:
            self._certifying.ask_for_batch(lead, scheduler)
        if doing := scheduler.run(passes_for(self._bench, lead), lead):
            return self._busy(doing, lead)
        is_smallest = lead.size.inputs == self._evidence.leads[0].size.inputs
        why = "no input can go" if is_smallest else "with fewer inputs it comes back less often"
        if self._has_unjudged_cuts(lead):
            why = f"shorter traces could not be judged: {self._why_inconclusive()}"
        return self._conclude(lead, scheduler, self._why_wrap_up() or why)

    def _has_unjudged_cuts(self, lead: Trial) -> bool:
        """Whether some input is in the best trace only since replays without it proved nothing."""
        evidence, inputs = self._evidence, set(lead.subsequence.inputs)
        return evidence.inconclusive_in_a_row >= REPLAYS_TO_CERTIFY or any(
            each.could_not_be_judged
            and set(each.subsequence.inputs) < inputs
            and each.size.inputs >= len(inputs) - 2  # a failure goes with its recovery
            for each in evidence.trials.values()
        )

    def _make_do(self, lead: Trial, scheduler: ReplayScheduler, reason: str) -> list[Entry]:
        """Certifies the best trace that it still can, once the search is running out of time or
        replays.
        """
        trial = self._certifying.in_a_hurry(self._slots, self._left_s)
        if trial is None:
            is_open = self.ledger.best is None and self._ask_for_a_log(lead, scheduler)
            if self.ledger.best is None and self._left_s < math.inf:
                return self._improve(lead, scheduler)
            return [] if is_open else self._finish(reason, lead)
        has_time = self._certifying.time_to_certify_s(trial, self._slots) <= self._left_s
        if not (has_time and (count := tries_before_batch(trial))):
            return self._conclude(trial, scheduler, reason)
        # Most bugs need no seed, and one replay shows whether this one can be measured without.
        unseeded = self._evidence.trial(replace(trial.subsequence, seeds=()))
        if trial.size.seeds and not unseeded.tries:
            trial, count = unseeded, 1
        scheduler.want(trial, count)
        return self._busy(MEASURING[0], lead)

    def _conclude(self, lead: Trial, scheduler: ReplayScheduler, why: str) -> list[Entry]:
        """Ends the search: asks for the five replays that certify the best trace, reports it if it
        passes them, and then finishes. Returns the log entries that are due, if any.
        """
        certifying, best = self._certifying, self.ledger.best
        shrunk_inputs = lead.subsequence.inputs  # `why` is true only of a trace with these
        if not certifying.may_have_batch(lead):
            # One may have passed its batch while this simpler one was still being replayed.
            lead = next((it for it in self._evidence.leads if it.verdict == "certified"), lead)
        is_shrunk = lead.subsequence.inputs == shrunk_inputs
        self._busy(_CERTIFYING, lead)
        if certifying.improves(lead) and certifying.may_have_batch(lead):
            certifying.ask_for_batch(lead, scheduler)
            near = [] if self.is_wrapping_up else certifying.near_misses(lead)
            unlogged = [each for each in near if not (each.logged or each.verdict)]
            for each in unlogged:
                scheduler.want(each, 1, keep_log=True)
            if lead.verdict is None or unlogged:
                return []
            is_final = is_shrunk and not (self.is_wrapping_up or self._has_unjudged_cuts(lead))
            return [certifying.report(lead, near, is_final)]
        if best is None:
            if self._ask_for_a_log(lead, scheduler):
                return []
            why = self._why_wrap_up() or self._why_not_certified(lead)
        elif best.subsequence != lead.subsequence or not is_shrunk:
            why = self._why_wrap_up() or "a smaller lead could not be certified"
        self.was_hindered = self._has_unjudged_cuts(lead)
        return self._finish(why, lead)

    def _report_along_the_way(self, lead: Trial, scheduler: ReplayScheduler) -> list[Entry]:
        spent_s = self._evidence.spent_s - self._spent_at_last_batch_s
        if trial := self._certifying.interim(lead, spent_s):
            if trial.verdict == "certified":
                return [self._certifying.report(trial)]
            if count := tries_before_batch(trial):
                scheduler.want(trial, count)
            else:
                self._certifying.ask_for_batch(trial, scheduler)
        return []

    def _ask_for_a_log(self, lead: Trial, scheduler: ReplayScheduler) -> bool:
        """Asks for a logged replay of the best trace, to hand to the user if nothing can be
        certified.

        Returns False once a replay that reproduced the bug has left a log, or there is no use in
        trying.
        """
        tries = sum(not each.is_spoilt for each in lead.logged.values())
        may_try = lead.verdict is None and tries < REPLAYS_TO_CERTIFY
        is_open = may_try and self._uncertified(lead) is None
        if is_open:
            scheduler.want(lead, 1, keep_log=True)
        return is_open

    def _uncertified(
        self, preferred: Trial, spare_logs: Set[int] = frozenset()
    ) -> Uncertified | None:
        trials = (preferred, *self._evidence.flaky, *self._evidence.leads)
        asked_for = ((each, each.logged_hit) for each in trials)
        spare = ((each, hit) for each in trials for hit in each.hit_numbers if hit in spare_logs)
        for trial, number in chain(asked_for, spare):
            if number is not None:
                rate = Rate(trial.hits - 1, len(trial.attempts) - 1)
                return Uncertified(number, trial.size.inputs, trial.ordering_count, rate)
        return None

    def _overtaken(self, lead: Trial) -> list[int]:
        """Returns the numbers of the running replays that are no longer worth their time.

        The replays of a certificate are never stopped for what they have shown so far, which would
        be a way to cheat it. And a replay that was stopped and then asked for again is wanted,
        whatever it costs.
        """
        is_ending = self.is_wrapping_up and self._progress.doing in (MEASURING[0], _CERTIFYING)
        return [
            number
            for number, trial in self._evidence.running.items()
            if lead.hits and trial is not lead and not trial.lost
            if self._bench.is_dear(trial, lead) or (is_ending and not trial.hits)
            if not (trial.has_batch and self._certifying.improves(trial))
        ]

    def _finish(self, reason: str, lead: Trial) -> list[Entry]:
        missed = (it for it in self.ledger.standings.values() if it.misses > 1 and not it.hits)
        verdicts = [sealed for standing in missed if (sealed := standing.seal())]
        if self.ledger.best is not None:
            return [*verdicts, Finished(True, reason)]
        attempts = (each for trial in self._evidence.leads for each in trial.attempts)
        real = [each.outcome for each in attempts if not each.skipped_s]
        real = [outcome for outcome in real if outcome != "inconclusive"]
        # One that seldom hit while skipping may just as well have missed by chance.
        was_steady = any(each.hits > BATCH_SIZE for each in self._evidence.flaky)
        is_by_skipping = was_steady and bool(real) and "reproduced" not in real
        if is_by_skipping:
            reason = (
                f"{reason}; it came back only while idle time was skipped, and in none of "
                f"{len(real)} replays in real time, so the skipping may have caused it"
            )
        if self.outline.doubt:
            reason = f"{reason}; {describe_doubt(self.outline.doubt)}"
        uncertified = self._uncertified(lead, self.spare_logs)
        return [*verdicts, Finished(False, reason, uncertified, is_by_skipping)]

    def _why_wrap_up(self) -> str | None:
        if self._replays >= self._replays_to_explore:
            return f"the budget of {self._limits.replays} replays ran out"
        return self._reason_to_wrap_up

    def _why_inconclusive(self) -> str:
        last = self._evidence.last_inconclusive
        return f"its replays are inconclusive: {last.reason if last else ''}"

    def _why_not_certified(self, lead: Trial) -> str:
        hits, tries = counts_of(self._evidence.kin(lead))
        why = (
            f"it comes back, but too seldom to pass 3 of 5 replays ({hits} of {tries}), and "
            "nothing that was tried made it dependable"
        )
        unjudged = [each.reason for each in lead.attempts if each.is_unknown]
        return f"{why}; in {len(unjudged)} replays, {unjudged[-1]}" if unjudged else why

    def _busy(self, doing: str, lead: Trial) -> list[Entry]:
        """Notes what the search is doing, for display.

        Returns no log entries, since there is nothing to record until a replay ends.
        """
        rate = Rate(lead.hits, lead.tries)
        self._progress = SearchProgress(doing, lead.size.inputs, lead.ordering_count, rate)
        return []
