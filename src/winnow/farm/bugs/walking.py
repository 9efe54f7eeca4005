"""Finds out by replays whether a result's faults only held a race open. No I/O.

Say that a controller makes a loop if a host moves back within 10 ms of moving away. Any fault that
stalls the controller widens that window, so a night's results of this one bug are

    host moves, host moves back 5 ms later
    master cut off, host moves, host moves back 80 ms later, healed
    a barrier's reply is lost, host moves, host moves back 60 ms later

Each needs its fault at its own pace, so each has another pattern, and would get an entry of its
own. A *walk* leads from the later ones to the first:

1. With the faults kept, the second change is put off until all is quiet. That must cure the
   failure, or else it is no race between the two changes.
2. With the faults left out, the second change is timed to each message of the controller's answer
   to the first. If the same mistake shows twice, the result is listed under those replays' pattern.

No step adds an input, so a walk cannot lead through a trace that has two bugs' triggers. Nor does
it aim at a known result, so where it ends does not depend on which bug was found first.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterator
from itertools import dropwhile

from msgspec.structs import replace

from winnow.diagnosis.chronicle import CHANGES
from winnow.diagnosis.pattern import differ_only_in_faults, is_harm_a_fingerprint, pattern_of
from winnow.diagnosis.record import Diagnosis
from winnow.replay.attempt import Attempt, Extra, Subsequence
from winnow.replay.graph import END
from winnow.replay.history import History, PlayedLine
from winnow.trace.scenarios.lines import Line, Selector

_WITNESSES = 2  # for the cure, and for the walk's end
_TRIES = 2  # of each timing
_MOST_REPLAYS_OF_A_STEP = 6  # with those that were not judged, or only repeat a witness
_MOST_TIMINGS = 8
_PATIENCE_S = 1.0  # for the message that a change is timed to


class ResultWalk:
    """The walk from one result. What it asks for depends only on the replays so far."""

    def __init__(self, result: Subsequence, hit: Attempt) -> None:
        """`hit` is a replay of `result` that has its usual diagnosis."""
        self._start = hit.diagnosis
        self._replays: Counter[Subsequence] = Counter()
        self._judged: Counter[Subsequence] = Counter()
        self._cure: Subsequence | None = None
        self._cured_for: set[str] = set()
        self._is_refuted = False
        self._timings: dict[Subsequence, list[Subsequence]] = {}  # by the slow run that gave them
        self._arrivals: dict[Subsequence, None] = {}
        self._witnesses: dict[str, set[str]] = defaultdict(set)  # by pattern
        if hit.diagnosis and hit.history and (race := _race_in(hit.diagnosis, hit.history)):
            self._first, self._second = race
            others = _keeping(result, set(result.inputs) - {self._second.number})
            late = Extra(END, _at_once(self._second.line))
            self._cure = replace(others, extras=(*others.extras, late))
            for kept in _without_faults(hit.diagnosis, hit.history):
                bare = replace(_keeping(others, kept), orderings=(), added=(), repeat=1)
                self._timings[replace(bare, extras=(late,))] = []

    @property
    def pattern(self) -> str | None:
        """The pattern that the walk has arrived at, if it has."""
        if self._is_refuted or len(self._cured_for) < _WITNESSES:
            return None
        shown = (it for it, witnesses in self._witnesses.items() if len(witnesses) >= _WITNESSES)
        return next(shown, None)

    def wanted(self) -> Counter[Subsequence]:
        """How many more replays of each trace can be made side by side. With none, it has ended."""
        if self._cure is None or self._is_refuted or self.pattern:
            return Counter()
        wanted = {slow: 1 - self._judged[slow] for slow in self._timings}
        if len(self._cured_for) < _WITNESSES:
            wanted[self._cure] = _WITNESSES - len(self._cured_for)
        elif self._arrivals:
            wanted = dict.fromkeys(self._arrivals, 1)
        else:
            timings = (each for some in self._timings.values() for each in some)
            wanted |= {each: min(_TRIES - self._judged[each], 1) for each in timings}
        left = {each: _MOST_REPLAYS_OF_A_STEP - self._replays[each] for each in wanted}
        return Counter(wanted) & Counter(left)

    def give_up(self) -> None:
        self._cure = None

    def heard_on(self, step: Subsequence) -> frozenset[str]:
        """The witnesses whose word on this step would add nothing."""
        heard = [self._cured_for] if step == self._cure else self._witnesses.values()
        return frozenset().union(*heard)

    def record(self, step: Subsequence, attempt: Attempt, witness: str) -> None:
        """Takes a replay's outcome. Replays with the same `witness` do not confirm each other."""
        self._replays[step] += 1
        if attempt.outcome == "inconclusive" or self._start is None:
            return
        self._judged[step] += 1
        seen = attempt.diagnosis if attempt.outcome == "reproduced" else None
        if step == self._cure:
            self._is_refuted |= attempt.outcome == "reproduced" or attempt.violation is not None
            self._cured_for.add(witness)
        elif step in self._timings and attempt.history:
            first, second = self._first.number or 0, _at_once(self._second.line)
            for message in _answer_to(first, attempt.history)[:_MOST_TIMINGS]:
                timed = Extra(first, replace(second, after=message, within_s=_PATIENCE_S), True)
                self._timings[step].append(replace(step, extras=(timed,)))
        elif seen and differ_only_in_faults(self._start, seen):
            self._arrivals[step] = None
            self._witnesses[pattern_of(seen)].add(witness)


def _race_in(found: Diagnosis, run: History) -> tuple[PlayedLine, PlayedLine] | None:
    """The last two changes to what is hurt, if a fault may have held a race between them open.

    Any bug that overlooks a change leaves the same stale routes, so a walk would prove nothing for
    such a harm. Nor is it one race if two masters, or a wait for quiet, came between the changes.
    """
    has_faults = pattern_of(found) != pattern_of(replace(found, circumstances=(), earlier=()))
    if not (has_faults and is_harm_a_fingerprint(found)):
        return None
    for burst in run.bursts:
        own = [step for step in burst if step.number in found.history]
        if own[1:] and own[-1].number == found.news_input and own[-2].master == own[-1].master:
            return own[-2], own[-1]
    return None


def _without_faults(found: Diagnosis, run: History) -> Iterator[Collection[int | None]]:
    """Yields the changes to what is hurt, and then all changes: others may steer a route."""
    yield found.history
    yield [step.number for burst in run.bursts for step in burst if step.line.do in CHANGES]


def _keeping(result: Subsequence, kept: Collection[int | None]) -> Subsequence:
    return replace(result, inputs=tuple(each for each in result.inputs if each in kept))


def _at_once(line: Line) -> Line:
    return replace(line, wait_s=0.0, after=None, within_s=None, orderings=())


def _answer_to(number: int, run: History) -> list[Selector]:
    """The kinds of message that followed an input, whichever nodes they went between."""
    steps = (it for burst in run.bursts for it in dropwhile(lambda it: it.number != number, burst))
    sent = (wave.fingerprint for step in steps for wave in step.waves if not wave.fingerprint.state)
    unnamed = {"switch": None, "replica": None, "sender": None, "receiver": None}
    return list(dict.fromkeys(replace(each, **unnamed) for each in sent))
