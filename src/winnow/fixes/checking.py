"""Decides whether a build is free of a bug. No I/O.

`fixed`, `regress`, `bisect`, the pytest plugin and a night's rechecks all ask this one question.
One *hit* (a replay that reproduces the bug) proves that it is there. No number of clean replays
proves that it is gone, so every replay on the new build is paired with one on the old build, under
the same conditions and the same load.

First comes the bug's minimized trace, the *result*. If the two builds are alike, each hit is as
likely to fall to the one as to the other. So seven hits on the old build, and none on the new,
happen by luck less than once in a hundred checks, whatever the bug's rate is. That takes 7 pairs of
a result that always comes back, and about 21 of one that comes back a third of the time.

The result was made dependable, so its rate says nothing of the result with fresh seeds, of the
recording that it came from, or of the other minimized traces of the same bug. Each of those is
*measured* by the same rule. If the old build seldom fails in one, it is replayed so often that a
bug which comes once in five replays would show.

The replays of a steered result are nearly one run, which any change to the build may turn into a
clean one. So the old build must have its seven hits without that seed too.

The result's *neighbours* are copies with slightly different timing. They search for a bug that has
moved, and each is replayed so often that a bug with the result's rate would show in it. A neighbour
may meet another bug with the very same violation. Its hit is put down to that only if its diagnosis
is unlike the result's, and the old build fails in that other way there too.

A replay counts only if the bug had its *chance* in it: it was judged, and no other violation cut it
short. Any other is replaced. But if it was spoilt by the new build's own doing, in a way that the
old build does not share, the bug may only have changed its guise, and the check is inconclusive.

A crash may also change its guise to one that the old build has at times. So any crash of the bug's
process forbids "fixed", unless it is shown to be another: by its status, its stack or its
exception. If the two differ only in their logs, a count must show it: in each trace that brings the
other crash, the new build must have fewer of the two together, with the same confidence.

Three kinds of neighbour only search for a place to which the bug may have moved, so the old build
replays them only when something has gone wrong on the new one:

- Many delays between the inputs, close to each other, look for a race whose window has moved.
  They are closer still if the old build's window is narrow. One whose timing has slipped, as on a
  crowded machine, has not tried its window, and is repeated.
- A very long ending looks for a timer that fires later. It lasts for as long as the clock can skip
  in some real seconds.
- A later start looks for a bug that now spares a controller which has only just started.

Idle time is skipped on both builds, if the recording or the old build shows that the bug comes
with that. The new build must then pass the result in real time too, as often as it would have to if
the bug came every time. A change may have hidden the bug only from skipping.

A *hurried* check has workers to spare, and so asks for replays before it knows that it needs them.
It judges by the same rules, and takes two rounds for a dependable result.
"""

import math
from collections.abc import Iterable, Iterator
from itertools import islice

from msgspec import Struct

from winnow.fixes import evidence
from winnow.fixes.counts import count
from winnow.fixes.pairs import PATIENCE, SECOND_LOOK, PairedReplays, hits_among, is_futile
from winnow.fixes.reports import BuildComparison, FixReport, Verdict
from winnow.trace.errors import BadInputError
from winnow.trace.words import counted

DEFAULT_CONFIDENCE = 0.99
# A measured trace in which the old build seldom fails is replayed often enough to show a bug that
# comes once in so many replays. That is one less than the above, since it may also stop earlier.
_RAREST_ONE_IN = PATIENCE - 1
# Steering finds bugs that are rare without it. So their replays without it are given up only when
# the old build fails in fewer than about one in so many.
_PATIENCE_UNSTEERED = 30
# A neighbour that only searches gets one in so many of the replays that it takes to see the bug.
# Four of the delays fall in the window of most races, and the longest ending is dear.
_SEARCHERS_SHARE = 4
# The longest ending is given up once the machine has spoilt this many seconds of its replays.
_WASTED_S = 40
# A hurried check asks for this many times the pairs that the old build's rate so far would need.
_SPARE = 1.5
# It takes this many times the replays that show a rare crash, to show that one has become rarer.
_TO_COMPARE_RATES = 2
_DEPENDABLE = 0.9  # the rate that a result is taken to have until the old build has replayed it


class Assurance(Struct, frozen=True):
    """How much evidence is needed before a build is called free of a bug."""

    confidence: float = DEFAULT_CONFIDENCE  # that a build with the bug as it was does not pass
    least_clean: int = 1  # replays of each measured trace; this can only add to what is needed

    def __post_init__(self) -> None:
        if not 0.5 <= self.confidence < 1:
            raise BadInputError(f"the confidence is {self.confidence:g}; give one such as 0.99")

    @property
    def hits_needed(self) -> int:
        return math.ceil(-math.log2(1 - self.confidence))

    def replays_to_see(self, rate: float) -> int:
        return math.ceil(math.log(1 - self.confidence) / math.log(1 - rate))

    def rate_seen_in(self, replays: int) -> float:
        """The lowest rate of a bug that so many clean replays rule out."""
        return 1 - math.pow(1 - self.confidence, 1 / replays)


class BugCheck:
    """The check of one bug against one build.

    Run the replays that `wanted()` asks for until it asks for none, and then call `report()`.
    """

    def __init__(
        self, trials: Iterable[PairedReplays], assurance: Assurance, is_hurried: bool = False
    ) -> None:
        """Each of `trials` collects the replays of one trace of the bug, the minimized trace first.

        Unless the check is hurried, the others are read only if the new build passes that one.
        """
        self._untaken = iter(trials)
        self._trials: list[PairedReplays] = []
        self._obstacle = ""
        self._assurance = assurance
        self._is_hurried = is_hurried
        self._take(None if is_hurried else 1)

    def _take(self, most: int | None = None) -> None:
        """Reads further trials. It stops at one that may not be needed, since those come last."""
        try:
            if not self._trials or self._is_needed(self._trials[-1]):
                for trial in islice(self._untaken, most):
                    self._trials.append(trial)
                    if not self._is_needed(trial):
                        break
        except BadInputError as error:  # a trace cannot be read, or not be compared with the build
            self._obstacle = str(error)

    @property
    def _result(self) -> PairedReplays:
        return self._trials[0]

    @property
    def _others(self) -> list[PairedReplays]:
        return self._trials[1:]

    def wanted(self) -> list[tuple[PairedReplays, bool]]:
        """Lists the replays to run next, the most urgent first.

        Each is a pair: the trace to replay, with its outcomes so far, and True if it is to run on
        the old build.
        """
        hits = ((trial, each) for trial in self._trials for each in trial.hits)
        if not self._trials or any(not trial.is_unlike_the_result(each) for trial, each in hits):
            return []
        result, old = self._result, self._result.of_old
        if not result.new:
            return self._opening()
        if any(each.has_run for each in result.new):
            self._take()
        is_hopeless = is_futile(result.chances_in(old), count(old).reproduced)
        wanted = [] if is_hopeless else self._wishes(result)
        if wanted and not (self._is_hurried and hits_among(old) and count(result.of_new).clean):
            return wanted
        wishes = {result: wanted} | {each: self._wishes(each) for each in self._others}
        settled = (each for each in self._others if each.new and not wishes[each])
        if (not wanted and self._doubt_about_result()) or any(map(self._doubt_about, settled)):
            # It can no longer pass. One replay of each other trace may still show the bug itself.
            for each in self._others:
                if each.hits:
                    continue
                if each.has_other_seeds and not each.new_troubles:  # each replay draws others
                    wishes[each] = [(each, False)] * (self._assurance.hits_needed - len(each.new))
                else:
                    wishes[each] = [] if each.new else wishes[each][:1]
        return [order for orders in wishes.values() for order in orders]

    def _opening(self) -> list[tuple[PairedReplays, bool]]:
        """A bug that is still there mostly needs only one replay. A hurried check also makes all
        those that decide which others it will need.
        """
        if not self._is_hurried:
            return [(self._result, False)]
        deciding = dict.fromkeys(filter(None, (each.unless_seen_in for each in self._others)))
        on_old = [(each, True) for each in deciding] * self._assurance.replays_to_see(_DEPENDABLE)
        return self._wishes(self._result) + on_old

    def _wishes(self, trial: PairedReplays) -> list[tuple[PairedReplays, bool]]:
        times = self._times(trial)
        wishes, old = trial.replays_to_have(times), count(trial.of_old)
        if not (wishes and self._is_hurried and trial.is_measured and old.clean):
            return wishes
        lacking = self._assurance.hits_needed - old.reproduced
        likely = old.conclusive + _SPARE * lacking * old.conclusive / max(old.reproduced, 1)
        likely = min(likely, self._assurance.replays_to_see(1 / PATIENCE))
        return trial.replays_to_have(max(times, math.ceil(likely)))

    @property
    def replays_left(self) -> int:
        """How many more replays it will take if the build passes, as far as that is known."""
        return sum(len(self._wishes(each)) for each in self._trials)

    @property
    def has_result_failed(self) -> bool:
        """Whether the new build has shown the bug in the result itself, or in a neighbour."""
        return any(each.hits for each in self._trials if each is self._result or each.result)

    @property
    def may_need_another_judge(self) -> bool:
        """Whether the new build could not be judged, or its race not be set up, although the old
        build failed. That is how it looks if the judge no longer fits it.
        """
        if self._obstacle or any(each.hits or each.doubted_hits for each in self._trials):
            return False
        if any(each.has_troubled_its_own_judge for each in self._trials):
            return False
        troubles = [each for trial in self._trials for each in trial.new_troubles]
        if any(each.outcome == "missed" for each in troubles):
            return False  # it has broken another invariant, which a new judge might lack
        if not troubles:
            return bool(hits_among(self._result.old)) and not self._result.was_set_up
        # A judge that does not fit fails every time. What fails now and then is the build, and must
        # not be run again until it passes.
        troubled = [each for each in self._trials if each.new_troubles]
        return len(troubles) > 1 and not any(each.chances_in(each.of_new) for each in troubled)

    def report(self) -> FixReport:
        verdict, reason = self._judge()
        made = [each for each in self._trials if each.new]
        return FixReport(
            verdict,
            reason,
            [
                BuildComparison(each.name, count(each.of_old), count(each.of_new), each.source)
                for each in made
                if each.needs_old_build
            ],
            count([attempt for each in made for attempt in each.of_new]),
            round(sum(attempt.seconds for each in made for attempt in (*each.old, *each.new)), 3),
            came_only_later={bool(each.ending_s) for each in made if each.hits} == {True},
        )

    def _hit(self) -> str:
        for trial in self._trials:
            if hits := trial.hits:
                seen = (hits[0].violation or trial.violation).witnesses[0].text.rstrip(".")
                replays = counted(len(trial.of_new), "replay")
                return f"the {trial.name} reproduced in {len(hits)} of {replays} ({seen})"
        return ""

    def _times(self, trial: PairedReplays) -> int:
        """Says how many replays of this trace the new build must pass, before the bug counts as
        gone.
        """
        assurance, old = self._assurance, trial.of_old
        if trial.hits:  # they are unlike the result's, so see whether the old build has such too
            return SECOND_LOOK
        to_count = 0
        if trial.has_crashes_to_count(self._result) and not trial.new_troubles:
            to_count = _TO_COMPARE_RATES * assurance.replays_to_see(1 / PATIENCE)
        if trial.is_measured:
            pairs = trial.chances_in(old) + max(assurance.hits_needed - count(old).reproduced, 0)
            patience = _PATIENCE_UNSTEERED if trial.lacks_steering else PATIENCE
            is_too_rare = is_futile(trial.chances_in(old), count(old).reproduced, patience)
            if trial is not self._result and (is_too_rare or not trial.lacks_steering):
                pairs = min(pairs, assurance.replays_to_see(1 / PATIENCE))
            return max(pairs, assurance.least_clean, to_count)
        if not self._is_needed(trial):
            return 0
        if trial.kind == "real-time":
            is_needed = any(each.skipped_s for each in self._result.of_new)
            return is_needed * max(assurance.hits_needed, assurance.least_clean, to_count)
        if trial.kind == "longer-ending":
            # On a crowded machine it may never count. The verdict then names a shorter ending.
            spoilt = (each for each in trial.new if each.outcome == "inconclusive")
            if sum(each.seconds for each in spoilt if not each.is_unknown) > _WASTED_S:
                return 0
        result, own = count(self._result.of_old), count(old)
        known = [result] if result.reproduced else []
        if 0 < own.reproduced < own.conclusive:
            known.append(own)
        # Half a miss is added, since a few hits in a row do not show that it never misses.
        rates = [(each.reproduced + 0.5) / (each.conclusive + 1) for each in known]
        times = assurance.replays_to_see(max(min(rates, default=_DEPENDABLE), 1 / PATIENCE))
        return to_count or (
            times if trial.kind == "paired" else math.ceil(times / _SEARCHERS_SHARE)
        )

    def _is_needed(self, trial: PairedReplays) -> bool:
        other = trial.unless_seen_in
        return not (other and (hits_among(other.of_old) or (other, True) in self._wishes(other)))

    def _judge(self) -> tuple[Verdict, str]:
        if hit := self._hit():
            if all(each.is_unconfirmed for trial in self._trials for each in trial.hits):
                return "inconclusive", f"{hit}, but only on one machine, which may be faulty"
            return "still-there", hit
        if self._obstacle:
            return "inconclusive", self._obstacle
        if self.wanted():
            return "inconclusive", f"the time ran out, {self._so_far()}"
        if doubt := next(filter(None, self._doubts()), ""):
            return "inconclusive", doubt
        old, new = count(self._result.of_old), self._result.chances_in(self._result.of_new)
        telling = sum(bool(hits_among(each.of_old)) for each in self._others)
        grounds = (
            f"not reproduced in {counted(new, 'replay')} of the {self._result.name}, where the old "
            f"build failed in {old.reproduced} of {old.conclusive}, nor in "
            f"{counted(telling, 'related run')} in which the old build fails"
        )
        checks = round(1 / (1 - self._assurance.confidence))
        odds = f"a build with the bug unchanged passes less than once in {checks:,} checks"
        return "fixed", "; ".join([grounds, odds, *self._limits()])

    def _so_far(self) -> str:
        old, new = count(self._result.of_old), count(self._result.of_new)
        related = sum(count(each.of_new).clean for each in self._others)
        return (
            f"with at least {counted(self.replays_left, 'replay')} still to make (it has passed "
            f"{counted(new.clean, 'replay')} of the {self._result.name}, where the old build "
            f"failed in {old.reproduced} of {old.conclusive}, "
            f"and {counted(related, 'related run')})"
        )

    def _limits(self) -> Iterator[str]:
        """Says what a verdict of "fixed" does not cover."""
        yield from evidence.what_was_judged(self._result.check, self._result.of_new)
        measured = [each for each in self._trials if each.is_measured]
        counting = [*measured, *(each for each in self._others if each.kind == "real-time")]
        chances = (each.chances_in(each.of_new) for each in counting)
        rate = self._assurance.rate_seen_in(min(filter(None, chances)))
        yield (
            f"a bug that has only become rarer (under {math.ceil(100 * rate)}% of replays), or "
            "needs more inputs, may be left"
        )
        needed = self._assurance.hits_needed
        if rare := [each.name for each in measured if count(each.of_old).reproduced < needed]:
            yield (
                f"so may one that always came less than once in {_RAREST_ONE_IN} replays of the "
                f"{' or the '.join(rare)}"
            )
        traces = (each for each in self._others if each.result is None)
        if skipped := [each.name for each in traces if any(it.skipped_s for it in each.of_new)]:
            yield f"so may one that needs both real time and the {' or the '.join(skipped)}"
        if delays := sum(each.kind == "one-of-many-delays" for each in self._others if each.new):
            yield f"so may a race that lies between the {delays} delays tried, or beyond a second"
        if longest_s := max(map(_ending_survived_s, self._trials)):
            longest = f"{self._result.name} with {longest_s:,.0f} s more at its end"
            yield f"so may a later timer, since the longest run that it survives is the {longest}"
        every = count([attempt for each in self._trials for attempt in each.of_new])
        if every.inconclusive:
            yield f"{counted(every.inconclusive, 'replay')} of it could not be judged"
        for trial in self._trials:
            if others := [
                each for each in trial.of_new if each.outcome == "missed" and each.violation
            ]:
                yield f"but the {trial.name} meets another bug ({count(others).complaint})"
                break

    def _doubts(self) -> Iterator[str]:
        """Yields each reason for which the new build cannot pass, or "", the weightiest first."""
        result = self._result
        yield self._doubt_about_result()
        # A slower build may be set up only where it is given longer, and that is as good.
        if not any(each.was_set_up for each in self._trials if each is result or each.result):
            yield "the new build never sends what the trace needs, so its race was not set up"
        # Once one trace is in doubt the others are cut short, so that one is the reason.
        is_done = {each: not each.replays_to_have(self._times(each)) for each in self._others}
        yield from map(self._doubt_about, sorted(self._others, key=lambda each: not is_done[each]))

    def _doubt_about_result(self) -> str:
        result = self._result
        old, passed = count(result.of_old), result.chances_in(result.of_new)
        is_too_rare = old.reproduced < self._assurance.hits_needed
        doubt = self._doubt_about(result)
        if is_too_rare and (not doubt or 2 * passed >= len(result.of_new)):
            why = f" ({old.complaint})" if old.replays > 2 * (old.reproduced + old.clean) else ""
            return (
                f"the old build reproduced it in only {old.reproduced} of {old.replays} replays"
                f"{why}, so {passed} clean ones on the new build may be luck"
            )
        return doubt

    def _doubt_about_crashes(self, trial: PairedReplays) -> str:
        luck = 1 - self._assurance.confidence
        old, new = trial.crashes_in(trial.of_old), trial.crashes_in(trial.of_new)
        if not trial.has_crashes_to_count(self._result) or evidence.is_commoner(*old, *new, luck):
            return ""
        return (
            f"the new build crashes with the recorded status in {new[0]} of {new[1]} replays of "
            f"the {trial.name}, and the old build in {old[0]} of {old[1]}, so only its last lines "
            "may have changed (if not, record the bug again with a `crash_name`)"
        )

    def _doubt_about(self, trial: PairedReplays) -> str:
        old, new, times = trial.of_old, trial.of_new, self._times(trial)
        if doubted := trial.doubted_hits:
            return f"the {trial.name} reproduced in a replay that is in doubt ({doubted[0].reason})"
        if troubles := trial.new_troubles:
            complaint = count(troubles).complaint
            return f"the new build breaks in another way in the {trial.name} ({complaint})"
        hits, passed = hits_among(old), trial.chances_in(new)
        if not (hits or trial.is_measured) and trial.chances_in(old) >= times:
            return self._doubt_about_crashes(trial)  # it says nothing else of this bug
        why = count(new).complaint or count(old).complaint
        if passed < times:
            return f"only {passed} replays of the {trial.name} were conclusive ({why})"
        if trial.lacks_steering and len(hits) < self._assurance.hits_needed:
            return (
                f"without its steering seed, the old build reproduced it in only {len(hits)} of "
                f"{len(old)} replays, and with that seed any change to the build may hide it"
            )
        for number in sorted(trial.changed_clients):
            if all(number in each.tally.failed_inputs for each in new if each.outcome == "missed"):
                return (
                    f"the command of input {number} always failed, and the new build has changed "
                    "its client, which may be broken (list the client under `[judge] files`)"
                )
        if trial.is_measured and trial.has_more_troubles:
            return f"the new build spoils the {trial.name} more often than the old one ({why})"
        if trial.result is None and (lack := evidence.lack_of_delivery(hits, new)):
            return f"the new build does too little in the {trial.name}: {lack}"
        if trial is not self._result and trial.result is None and hits and not trial.was_set_up:
            return f"the new build never sends what the {trial.name} needs"
        return self._doubt_about_crashes(trial)


def _ending_survived_s(trial: PairedReplays) -> float:
    """By how much the new build has outlasted the result in this trace, without the bug."""
    missed = (each for each in trial.of_new if each.outcome == "missed")
    ended = (each for each in missed if each.is_played_out or not each.violation)
    return max((trial.ending_s - each.tally.unwaited_s for each in ended), default=0.0)
