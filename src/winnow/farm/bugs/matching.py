"""Finds out by replays whether a failure is of a bug that has a result. No I/O.

A search takes 30 to 300 replays, most of them to show that nothing smaller fails and to certify its
result. For a failure of a known bug that work has been done. Say that a result of this build is

    switch A down, host A moves             a timer later brings a missing flow entry

and a new failure has 300 inputs. Its search first tries the two of those kinds that are nearest to
the harm (minimize/passes/known.py), and if they miss it cuts the trace down as usual. As soon as a
part of the trace with just those kinds of input shows the known mistake, another machine plays that
part too. If it agrees, the failure is a *match*, and its search ends.

A bug that needs one more input than a known one never matches. Nor does a part of which the search
suspects that it has slipped to another bug than the recorded one.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import NamedTuple

from winnow.diagnosis.pattern import pattern_of_result
from winnow.diagnosis.record import Diagnosis
from winnow.farm.bugs.known_results import KnownResult
from winnow.replay.attempt import MAX_INPUTS_WITH_HISTORY, Attempt, Subsequence

WITNESSES = 2
_MOST_MISSES = 2  # of a part that has hit, before the search goes on without it


class Hit(NamedTuple):
    number: int  # of its replay
    diagnosis: Diagnosis
    witness: str
    seconds: float
    is_ruled_out: bool  # it is another violation, or one that a second search has ruled out
    pattern: str


class ResultMatch(NamedTuple):
    known: KnownResult
    part: Subsequence
    hits: list[Hit]  # each of another witness

    @property
    def is_confirmed(self) -> bool:
        return len(self.hits) >= WITNESSES


class FailingParts:
    """The small parts of one trace that have failed in its search, and how."""

    def __init__(self) -> None:
        self._hits: dict[Subsequence, list[Hit]] = defaultdict(list)
        self._in_vain: Counter[Subsequence] = Counter()

    def record(self, number: int, part: Subsequence, attempt: Attempt, witness: str) -> None:
        """Replays with the same `witness` do not confirm each other."""
        is_small = len(part.inputs) <= MAX_INPUTS_WITH_HISTORY and part.repeat == 1
        seen = attempt.diagnosis or attempt.finding
        if seen and witness and is_small and not attempt.is_tainted:
            is_ruled_out = attempt.outcome != "reproduced"
            pattern = pattern_of_result(seen, attempt.road)
            hit = Hit(number, seen, witness, attempt.seconds, is_ruled_out, pattern)
            self._hits[part].append(hit)
        elif part in self._hits:
            self._in_vain[part] += 1

    def forget(self, is_faulty: Callable[[int], bool]) -> None:
        """`is_faulty` is asked about the worker of each replay, by its number."""
        for hits in self._hits.values():
            hits[:] = (each for each in hits if not is_faulty(each.number))

    def matches(
        self, known: Mapping[tuple[str, ...], Iterable[KnownResult]], kinds: Mapping[int, str]
    ) -> Iterator[ResultMatch]:
        """Those that are confirmed, or worth another replay. `kinds` has that of each input."""
        for part, hits in self._hits.items():
            for result in known.get(tuple(sorted(kinds[each] for each in part.inputs)), ()):
                counted = (each for each in hits if not each.is_ruled_out)
                alike = [it for it in counted if it.pattern == result.own_pattern]
                match = ResultMatch(
                    result, part, [*{each.witness: each for each in alike}.values()]
                )
                in_vain = self._in_vain[part] + len(hits) - len(alike)
                if alike and (match.is_confirmed or in_vain < _MOST_MISSES):
                    yield match

    def hits_of(self, inputs: tuple[int, ...]) -> list[Hit]:
        """The failures of just these inputs, at any pace."""
        return [hit for part, hits in self._hits.items() if part.inputs == inputs for hit in hits]
