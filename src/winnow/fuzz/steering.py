"""Steers the fuzzer away from failures that it already knows, so that they do not use up its time.

Say that a run fails, and its diagnosis is "a link went down during a takeover, and was never routed
round". The *recipe* of that mistake is the kind of change and its circumstances:

    {"link-down", "takeover"}

From then on the fuzzer counts how many bursts (groups of overlapping faults) have both ingredients,
and how many of those fail. The higher that share, the more often it leaves out the input that would
complete the recipe. It makes no difference whether the master is killed, paused or cut off, and
links still fail and masters still change in separate bursts.

No recipe is ever ruled out, since another bug may hide behind the same inputs. One that seldom
fails is hardly avoided at all.
"""

import random
from collections import Counter
from collections.abc import Iterator, Sequence

from winnow.diagnosis.circumstances import LOSSES
from winnow.diagnosis.record import Diagnosis
from winnow.fuzz.knowledge import Knowledge
from winnow.trace.scenarios.kinds import FAILURE_OF, KINDS, exact_kind_of, touched_by, undo_of
from winnow.trace.scenarios.lines import Line

# Steering hides bugs too, so a night hardly steers at first. It puts a price on each failure,
# counted in bursts. The price is one burst after this many failures, and rises with the square of
# their number, so that a large farm stores fewer traces of known bugs.
_FAILURES_AT_UNIT_PRICE = 500
# A recipe's first few bursts say little, so each starts with this many that did not fail.
_ASSUMED_CLEAN_BURSTS = 50


def learn_from_failure(knowledge: Knowledge, diagnosis: Diagnosis | None) -> Knowledge:
    """Counts a failure against the combination of faults that led to it, such as a link that goes
    down during a takeover. Returns the counts, by which the fuzzer later avoids that combination.

    A long run has more going on than its bug needs. So the failure also counts for each known
    combination that is a part of its own, and the true one soon has the most failures.
    """
    own: frozenset[str] = frozenset()
    if diagnosis is not None:
        own = frozenset((*_change(diagnosis.news, diagnosis.repeats), *diagnosis.circumstances))
    recipes = [own, *(each for each in knowledge.failures_with if each < own)]
    return Knowledge(failures=1, failures_with=dict.fromkeys(filter(None, recipes), 1))


def _change(kind: str, times: int) -> list[str]:
    """Returns labels for an input that has changed one link, switch or host so many `times`, such
    as "host-move" and "host-move, 4 changes". Known bugs are avoided by such labels.

    With the count, a bug in the tenth move of a host is avoided without giving up all moves.
    """
    counts = [f"{kind}, {least} changes" for least in (2, 4, 8) if times >= least]
    return [kind, *counts] if kind else []


class Steering:
    """Watches the fuzzer's inputs as they are chosen, and refuses some of those that would complete
    a combination of faults which is known to fail.
    """

    def __init__(self, chance: random.Random, knowledge: Knowledge) -> None:
        self.master: int | None = None
        self.left_out = 0  # inputs
        self._chance = chance
        self._knowledge = knowledge
        self._changes: Counter[str] = Counter()  # in the whole run, by link, switch or host
        self.begin_burst()

    def begin_burst(self) -> None:
        self._ingredients: set[str] = set()
        self._changed: set[str] = set()  # the links, switches and hosts of this burst
        draw = self._chance.random()
        self._avoided = [each for each in self._knowledge.failures_with if draw > self._share(each)]

    def admit(self, lines: Sequence[Line]) -> bool:
        """Whether an input, with the holds and drops before it, may go in. If so, they are noted.
        They may be refused if they would complete a combination of faults that is known to fail.

        A recovery always may, since what is broken has to be mended some time.
        """
        *_, last = lines
        ingredients = self._ingredients.union(*map(self._ingredients_of, lines))
        completed = (each for each in self._avoided if each <= ingredients)
        if last.do not in FAILURE_OF and any(not each <= self._ingredients for each in completed):
            self.left_out += 1
            return False
        self._ingredients = ingredients
        self._changed.update(_changed_by(last))
        self._changes.update(_changed_by(last))
        return True

    def recipes_met(self) -> list[frozenset[str]]:
        """Lists the combinations of faults that have failed before, and that the current group of
        inputs contains in full.
        """
        return [each for each in self._knowledge.failures_with if each <= self._ingredients]

    def _share(self, recipe: frozenset[str]) -> float:
        """In what share of its groups of inputs the fuzzer still allows this combination of faults,
        which has failed before.

        At that share, those groups and their failures together take as much time as they would
        alone if they never failed.
        """
        knowledge = self._knowledge
        price = (knowledge.failures / _FAILURES_AT_UNIT_PRICE) ** 2
        bursts = knowledge.bursts_with.get(recipe, 0) + _ASSUMED_CLEAN_BURSTS
        return 1 / (1 + price * knowledge.failures_with[recipe] / bursts)

    def _ingredients_of(self, line: Line) -> Iterator[str]:
        """Yields labels for what this input and its recovery will do, such as "link-down" or
        "takeover".

        They are the words that a diagnosis uses, so they can be compared with those of known
        failures.
        """
        kind = KINDS[line.do]
        times = 1 + sum(self._changes[thing] for thing in _changed_by(line))
        for each in filter(None, (line, undo_of(line))):
            yield from _change(exact_kind_of(each, False), times)
        if kind.circumstance:
            yield kind.circumstance
        if line.do == "drop" and line.selector and line.selector.type:
            yield LOSSES.get(line.selector.type, "message-lost")
        elif line.do == "drop" or kind.cuts_off:
            yield "replicas-apart"
        elif (
            line.do.startswith(("switch", "channel"))
            and KINDS[FAILURE_OF.get(line.do, line.do)].disturbs
        ):
            yield "reconnection"
        if kind.ends_process or kind.starts_process:
            yield "replica-restart"
        if kind.cuts_off and line.replica in ("master", self.master):
            yield "takeover"
        for thing in _changed_by(line):
            for earlier in self._changed:
                yield "same-thing-changing" if thing == earlier else "other-thing-changing"


def _changed_by(line: Line) -> tuple[str, ...]:
    """The link, switch, port or host that this input changes, if it changes one."""
    return touched_by(line)[:1] if line.replica is None and line.selector is None else ()
