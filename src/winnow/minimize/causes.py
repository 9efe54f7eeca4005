"""Describes a result's inputs apart from its trace, and finds their like in another trace.

Say that a result is "link 5-7 comes up, link 5-7 goes down", and its witness names that link. Its
cause leaves out which link it was:

    CauseInput("link-up", same_thing_as=(0,), is_at_witness=True)
    CauseInput("link-down", is_at_witness=True, ends_burst=True)

In another trace, "link 2-9 comes up" and a later "link 2-9 goes down" match that, whatever lies
between them. Only a replay can tell whether they are why that trace fails: see probe.py.

A match has the same kinds of input in the same order, and those that touched one thing still do.
Among such, the best are the most suspect, and stand to each other and to the witness as before.
"""

import hashlib
import heapq
from collections import defaultdict
from collections.abc import Collection
from itertools import islice

from msgspec import Struct, field
from msgspec.structs import replace

from winnow.diagnosis.record import Diagnosis
from winnow.minimize.outline import Outline, OutlinedInput
from winnow.replay.attempt import Gap, Subsequence
from winnow.replay.graph import END

# A larger result has most likely kept noise, and no other trace will have its like.
MOST_CAUSE_INPUTS = 16
_BEAM = 6
_LATEST = 2
_SUSPECTS = 10
_MOST_KINDS = 4
# How much likelier a match is for each soft likeness that it shares with the cause.
_LIKENESS = 4.0


class CauseInput(Struct, frozen=True, omit_defaults=True):
    """One input of a cause. Positions count the inputs that follow it, from 0."""

    kind: str
    same_thing_as: tuple[int, ...] = ()
    near: tuple[int, ...] = ()  # those that have a switch in common with it
    undone_by: int | None = None
    is_at_witness: bool = False
    ends_burst: bool = False
    gap_s: float = 0.0  # before it


class Cause(Struct, frozen=True, omit_defaults=True):
    inputs: tuple[CauseInput, ...] = field(name="deeds")  # as the ledger has always had it
    last_gap_s: float = 0.0
    diagnosis: Diagnosis | None = None  # of the result. The same inputs may set off two bugs

    def identity(self) -> str:
        """Leaves out what differs between two runs of one bug."""
        essence: list[object] = [(step.kind, step.same_thing_as) for step in self.inputs]
        essence += [self.diagnosis.timing] if self.diagnosis else []
        return hashlib.sha256(ascii(essence).encode()).hexdigest()[:12]

    def needed_kinds(self) -> list[str]:
        kinds = dict.fromkeys(step.kind for step in self.inputs)
        return [kind for kind in kinds if not _only_times(kind)][-_MOST_KINDS:]


def _only_times(kind: str) -> bool:
    """A hold only arranges the timing, which another run of the bug may get in another way."""
    return kind.partition(" ")[0] in ("hold", "release")


def _is_trap(kind: str) -> bool:
    """One waits for its message, so it makes no difference where in its burst it is laid."""
    return kind.partition(" ")[0] in ("hold", "drop")


def cause_of(
    outline: Outline, result: Subsequence, diagnosis: Diagnosis | None = None
) -> Cause | None:
    numbers = set(result.inputs)
    inputs = (each for each in outline.inputs if each.number in numbers)
    kept = tuple(sorted(inputs, key=lambda each: (each.burst, not _is_trap(each.kind))))
    if not 0 < len(kept) <= MOST_CAUSE_INPUTS or not all(each.kind for each in kept):
        return None
    gaps_s = {gap.before: gap.seconds for gap in result.gaps}
    named = _named_by_witnesses(outline)
    described = (
        replace(_described(each, kept[position + 1 :], named), gap_s=gaps_s.get(each.number, 0.0))
        for position, each in enumerate(kept)
    )
    return Cause(tuple(described), gaps_s.get(END, 0.0), diagnosis)


class Suspicion:
    """The cause of a search's smallest hit so far. It proves nothing, but a night can steer by it
    long before the search has its orderings and its certificate, and also if it never does."""

    def __init__(self) -> None:
        self.cause: Cause | None = None
        self._hit: Subsequence | None = None

    def follow(self, outline: Outline, hit: Subsequence | None) -> bool:
        """True if the cause has changed."""
        if hit is None or hit is self._hit or len(hit.inputs) > MOST_CAUSE_INPUTS:
            return False
        self._hit, self.cause = hit, cause_of(outline, hit)
        return True


def _named_by_witnesses(outline: Outline) -> set[str]:
    witnesses = outline.original.violation.witnesses
    hosts = {f"host {host}" for witness in witnesses for host in witness.hosts}
    return hosts | {witness.place for witness in witnesses}


def _described(
    done: OutlinedInput, later: tuple[OutlinedInput, ...], named: set[str]
) -> CauseInput:
    touched, switches = set(done.touched), set(done.switches)
    following = list(enumerate(later))
    # A trap may name its switch or wait at any, and catch the same message either way.
    tied = [
        (at, each) for at, each in following if not (_is_trap(done.kind) or _is_trap(each.kind))
    ]
    return CauseInput(
        kind=done.kind,
        same_thing_as=tuple(at for at, each in tied if touched.intersection(each.touched)),
        near=tuple(at for at, each in following if switches.intersection(each.switches)),
        undone_by=next((at for at, each in following if each.failure == done.number), None),
        ends_burst=not later or later[0].burst != done.burst,
        is_at_witness=not touched.isdisjoint(named),
    )


class CauseMatcher:
    """Works back from the end of a cause, and keeps the few likeliest matches at each step."""

    def __init__(self, outline: Outline) -> None:
        self._named = _named_by_witnesses(outline)
        self._effective = [each for each in outline.inputs if each.had_effect]
        self._by_number = {each.number: each for each in self._effective}
        self._ranked = sorted(self._effective, key=lambda each: (-each.suspicion, -each.number))
        self._by_kind: dict[str, list[OutlinedInput]] = defaultdict(list)
        for each in self._ranked:
            self._by_kind[each.kind].append(each)

    def matches(self, cause: Cause) -> list[Subsequence]:
        """The inputs that would be this cause, if the trace had it; the likeliest first."""
        return [_at_its_pace(cause, match) for _, match in self._search(cause)]

    def likelihood(self, cause: Cause) -> float:
        """Of the best match, for each of its inputs, so that long and short causes compare."""
        beam = self._search(cause)
        return beam[0][0] ** (1 / len(cause.inputs)) if beam and cause.inputs else 0.0

    def _search(self, cause: Cause) -> list[tuple[float, tuple[OutlinedInput, ...]]]:
        beam: list[tuple[float, tuple[OutlinedInput, ...]]] = [(1.0, ())]
        for step in reversed(cause.inputs):
            longer = [
                (score * self._fit(step, each, later), (each, *later))
                for score, later in beam
                for each in self._candidates(step, later)
            ]
            beam = heapq.nlargest(_BEAM, longer, key=lambda match: match[0])
            # The likeliest may have skipped an input that a long cause cannot spare.
            tightest = heapq.nlargest(_LATEST, longer, key=lambda match: match[1][0].number)
            beam += [match for match in tightest if match not in beam]
        return beam

    def _with_host_moves(self, match: Subsequence) -> Subsequence:
        """With the hosts of the violation where they were, if they had moved long before.

        Elsewhere, their traffic may not meet the match at all. No other input is added, since a bug
        that needs one more fault than the known cause is another bug.
        """
        first_burst = self._by_number[match.inputs[0]].burst
        last_moves = {
            thing: each.number
            for each in self._effective
            if each.kind == "host-move" and each.burst < first_burst
            for thing in self._named.intersection(each.touched)
            if thing.startswith("host ")
        }
        kept = {*match.inputs, *last_moves.values()}
        # A host can move only to a port that another has left. A move touches its new port last.
        wanted_ports: set[str] = set()
        for each in sorted(self._by_kind["host-move"], key=lambda each: -each.number):
            if each.number in kept or wanted_ports.intersection(each.touched[1:-1]):
                kept.add(each.number)
                wanted_ports = wanted_ports.difference(each.touched[1:-1]) | {*each.touched[-1:]}
        return replace(match, inputs=tuple(sorted(kept)))

    def without(self, match: Subsequence, number: int) -> Subsequence:
        """All else that is suspect, and the match, less one input and any that could replace it.

        If this still fails, then the match is not why the trace does.
        """
        left_out, last_burst = self._by_number[number], self._effective[-1].burst
        kept = {*self._with_host_moves(match).inputs, *self.suspects_without(()).inputs}
        kept.update(each.number for each in self._effective if each.burst == last_burst)
        kept -= {
            each.number
            for each in self._by_kind[left_out.kind]
            if each.touched[:1] == left_out.touched[:1]
            if each.number == number or each.number not in match.inputs
        }
        gaps = tuple(gap for gap in match.gaps if gap.before == END or gap.before in kept)
        return Subsequence(tuple(sorted(kept)), gaps=gaps)

    def essentials(self, match: Subsequence) -> list[int]:
        """The first and the last of its inputs that do more than arrange the timing."""
        numbers = [each for each in match.inputs if not _only_times(self._by_number[each].kind)]
        return sorted({*numbers[:1], *numbers[-1:]})

    def ends_like(self, cause: Cause) -> bool:
        """Whether the trace did last to the witness what the cause does, and in the same rush.

        It needs no replay, so it also knows a race that seldom comes back without its noise.
        """
        steps = cause.inputs
        positions = [
            at for at, step in enumerate(steps) if step.is_at_witness and not _only_times(step.kind)
        ]
        kinds = [steps[at].kind for at in positions]
        at_witness = (each for each in self._effective if not self._named.isdisjoint(each.touched))
        last = [each for each in at_witness if each.kind in kinds][-len(kinds) :]
        if not kinds or [each.kind for each in last] != kinds:
            return False
        # The burst in which the cause last touches the witness.
        end = positions[-1]
        start = max((at + 1 for at in range(end) if steps[at].ends_burst), default=0)
        if len(last) > 1 and (last[-2].burst == last[-1].burst) != (positions[-2] >= start):
            return False
        beside = {each.kind for each in self._effective if each.burst == last[-1].burst}
        return all(step.kind in beside or _only_times(step.kind) for step in steps[start:end])

    def suspects_without(self, kinds: Collection[str]) -> Subsequence:
        """The most suspect inputs of all other kinds, each failure with its recovery."""
        allowed = [each for each in self._ranked if each.kind not in kinds]
        numbers = {each.number for each in allowed}
        kept = {each.number for each in allowed[:_SUSPECTS]}
        pairs = [{each.failure, each.number} for each in allowed if each.failure is not None]
        kept.update(*(pair for pair in pairs if pair & kept))
        return Subsequence(tuple(sorted(kept & numbers)))

    def _candidates(
        self, step: CauseInput, later: tuple[OutlinedInput, ...]
    ) -> list[OutlinedInput]:
        found = self._by_kind.get(step.kind, [])
        earlier = (each for each in found if not later or _may_precede(each, later))
        if not step.same_thing_as:
            return list(islice(earlier, _BEAM))
        things = [set(later[at].touched) for at in step.same_thing_as]
        alike = (each for each in earlier if all(map(set(each.touched).intersection, things)))
        # Only the latest, or a long cause would skip so many that it ran out of inputs.
        return heapq.nlargest(_LATEST, alike, key=lambda each: each.number)

    def _fit(
        self, step: CauseInput, candidate: OutlinedInput, later: tuple[OutlinedInput, ...]
    ) -> float:
        seen = _described(candidate, later, self._named)
        likenesses = (
            seen.same_thing_as == step.same_thing_as,
            seen.near == step.near,
            seen.undone_by == step.undone_by,
            seen.is_at_witness == step.is_at_witness,
            seen.ends_burst == step.ends_burst,
        )
        return candidate.suspicion * _LIKENESS ** sum(likenesses)


def _may_precede(candidate: OutlinedInput, later: tuple[OutlinedInput, ...]) -> bool:
    if _is_trap(candidate.kind):
        return candidate.burst <= later[-1].burst and candidate not in later
    return candidate.number < min(each.number for each in later)


def _at_its_pace(cause: Cause, match: tuple[OutlinedInput, ...]) -> Subsequence:
    numbers = tuple(each.number for each in match)
    gaps_s = (cause.last_gap_s, *(step.gap_s for step in cause.inputs))
    gaps = (Gap(*each) for each in zip((END, *numbers), gaps_s, strict=True) if each[1])
    return Subsequence(tuple(sorted(numbers)), gaps=tuple(sorted(gaps, key=lambda gap: gap.before)))
