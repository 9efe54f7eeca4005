"""Finds out by replays whether a result only shows a known bug's harm in another way. No I/O.

Say that a controller ignores a host's tenth move. A night's results of this one bug are

    host A moves x10                         frames for A go to its old port
    host A moves x10, host A sends           its frame goes to the controller, and no further
    host A moves x10, its old switch fails   frames for A match no entry

Each is minimal for its own harm, so each would get an entry. But the last two already fail in the
first one's way if all that they do to the second thing is left out. If two machines see such a
*part* show the pattern of a listed result, the whole is listed with that.

A second bug may happen to need a known one's inputs too, so the experiment is narrow:

- The whole result only loses frames. A loop, a leak or a crash is a mistake of its own, unless the
  part already does that very harm.
- A part keeps all the result's faults, and all or none of the changes to each thing. Five flaps of
  a link hold the three of another bug, and a move that waits for a barrier may race without it.
- A part that loses frames just as the whole does proves nothing. The search would have preferred
  it, had it not shown another mistake than the recording.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping

from msgspec.structs import replace

from winnow.diagnosis.chronicle import CHANGES
from winnow.diagnosis.pattern import is_a_common_harm, is_harm_a_fingerprint
from winnow.diagnosis.record import Diagnosis
from winnow.farm.bugs.known_results import KnownResult
from winnow.farm.bugs.matching import WITNESSES, FailingParts, Hit
from winnow.minimize.clues.history import OutlinedInput
from winnow.minimize.clues.pacing import with_time_at_the_end
from winnow.replay.attempt import Attempt, Subsequence
from winnow.replay.graph import END

_MOST_PARTS = 4
_MOST_IN_VAIN = 2  # of a part's replays, before it is given up


class Dissection:
    """The experiment on one result. The search's own replays of a part count too."""

    def __init__(
        self,
        result: Subsequence,
        hit: Attempt,
        inputs: Mapping[int, OutlinedInput],
        known: Iterable[KnownResult],
        failing: FailingParts,
    ) -> None:
        """`hit` is a replay of `result` that has its usual diagnosis."""
        whole = hit.diagnosis
        self._known = [it for it in known if whole and _may_lead_to(it.diagnosis, whole)]
        self._failing = failing
        self._replays: Counter[Subsequence] = Counter()
        self.parts = [_only(kept, result, hit) for kept in _parts_of(result, inputs)]
        self._worth_a_try = [
            part
            for part in self.parts
            if (kinds := Counter(inputs[each].kind for each in part.inputs))
            if any(Counter(each.trigger) <= kinds for each in self._known)
        ][:_MOST_PARTS]

    def shown(self) -> list[KnownResult]:
        """The listed results whose patterns two witnesses have seen a part show."""
        return [
            result
            for part in self.parts
            for result, witnesses in self._witnesses_of(part)
            if len(witnesses) >= WITNESSES
        ]

    def wanted(self) -> Counter[Subsequence]:
        """The parts that should be replayed once more. With none, it has ended."""
        due = (
            part
            for part in self._worth_a_try
            if self._replays[part] < _MOST_IN_VAIN + bool(self.heard_on(part))
        )
        return Counter(() if self.shown() else due)

    def heard_on(self, part: Subsequence) -> frozenset[str]:
        """The witnesses whose word on this part would add nothing."""
        return frozenset().union(*(witnesses for _, witnesses in self._witnesses_of(part)))

    def record(self, number: int, part: Subsequence, attempt: Attempt, witness: str) -> None:
        self._replays[part] += 1
        self._failing.record(number, part, attempt, witness)

    def give_up(self, part: Subsequence) -> None:
        self._worth_a_try = [each for each in self._worth_a_try if each != part]

    def _witnesses_of(self, part: Subsequence) -> Iterator[tuple[KnownResult, set[str]]]:
        hits = self._failing.hits_of(part.inputs)
        for result in self._known if hits else ():
            yield result, {each.witness for each in hits if _shows(each, result)}


def _may_lead_to(part: Diagnosis, whole: Diagnosis) -> bool:
    if part.harm == whole.harm:
        return is_harm_a_fingerprint(part)
    return is_a_common_harm(whole) and bool(part.subject)


def _shows(hit: Hit, result: KnownResult) -> bool:
    """The last two of ten moves may race by chance, and make the loop of a bug that needs two."""
    is_as_long = hit.diagnosis.has_long_history == result.diagnosis.has_long_history
    return hit.pattern == result.own_pattern and is_as_long


def _parts_of(result: Subsequence, inputs: Mapping[int, OutlinedInput]) -> list[tuple[int, ...]]:
    """The result without each thing's changes, and with no others than those. The largest first."""
    things: dict[tuple[str, ...], set[int]] = defaultdict(set)
    for each in map(inputs.__getitem__, result.inputs):
        if each.line.do in CHANGES or each.line.do == "host-send":  # that touches nothing
            things[each.touched[:1]].add(each.number)
    if len(things) < 2:
        return []
    changes = set().union(*things.values())
    left_out = (each for own in things.values() for each in (own, changes - own))
    parts = {tuple(sorted(set(result.inputs) - each)) for each in left_out}
    return sorted(parts, key=lambda each: (-len(each), each))


def _only(kept: tuple[int, ...], result: Subsequence, hit: Attempt) -> Subsequence:
    """A part goes on for as long as the whole did, since its harm may wait for a timer."""
    steps = [step for burst in (hit.history.bursts if hit.history else ()) for step in burst]
    last_us = max((each.time_us for each in steps if each.number in kept), default=0)
    ending_s = max((each.time_us - last_us for each in steps if each.number), default=0) / 1e6
    ending_s += sum(each.seconds for each in result.gaps if each.before == END)
    gaps = tuple(each for each in result.gaps if each.before in kept)
    extras = tuple(each for each in result.extras if each.beside < 0 or each.beside in kept)
    part = replace(result, inputs=kept, gaps=gaps, extras=extras, repeat=1)
    return with_time_at_the_end(part, round(ending_s, 3)) if ending_s else part
