"""Keeps a search, and a probe, from slipping to another bug that has the same witness. No I/O.

Say that a controller damps a link that flaps, and later puts it back in use without a look:

    recorded    down, up, down, up, down      a second later, a timer sends frames onto the link
    a cut                 down, up, down      at once, the answer to "up" does

The cut is not damped, and has run into a race of its own. Its hit has the recorded violation, but
another diagnosis. That alone does not throw the hit out, since a diagnosis can be wrong, and that
of a long recording is often unclear. An experiment decides. The *scene* is replayed: all that had
lately been done to what is hurt, with the faults around it, at the recorded pace.

1. Where the recording is unclear, the scene's hits say what it would have shown.
2. Once replays have shown the recorded mistake, a hit with another one counts as a miss.
3. If none has, the hit stands, since it is a true failure. Its result then states the doubt.
"""

from collections import Counter, defaultdict
from collections.abc import Callable

from msgspec.structs import replace

from winnow.diagnosis.record import TIMINGS, Diagnosis, compare, difference, usual_diagnosis
from winnow.minimize.clues.pacing import Pacing, with_time_at_the_end
from winnow.minimize.outline import Outline, OutlinedInput
from winnow.replay.attempt import MAX_INPUTS_WITH_HISTORY, Attempt, Subsequence
from winnow.trace.scenarios.kinds import KINDS

_HITS_TO_BE_SURE = 2
_MOST_TRIES = 4
_SCENE_IN_GRACES = 3
# Of each sort. A scene must stay small enough for its hits to be diagnosed.
_MOST_FAULTS = 3
_TRAPS = ("hold", "drop")


class SlipGuard:
    """Its answers depend only on the attempts that it has been given, in their order."""

    def __init__(self, outline: Outline, stage: Callable[[Subsequence], Subsequence]) -> None:
        """`stage` puts a scene on a network, with its hosts where the harm can show."""
        self.version = 0  # rises when `is_another_bug` may answer otherwise for earlier hits
        self._scenes = [stage(scene) for scene in _scenes_of(outline)]
        self._recorded = outline.diagnosis
        self._tries: Counter[Subsequence] = Counter()
        self._hits: dict[Subsequence, list[Diagnosis]] = defaultdict(list)
        self._subsequences: dict[str, Subsequence] = {}  # those that have hit, by identity

    def record(self, subsequence: Subsequence, attempt: Attempt) -> None:
        self._tries[subsequence] += 1
        if attempt.outcome != "reproduced" or attempt.diagnosis is None:
            return
        self._hits[subsequence].append(attempt.diagnosis)
        self._subsequences[attempt.subsequence] = subsequence
        if subsequence in self._scenes[:1]:
            self._learn_from_the_scene(self._hits[subsequence])
        self.version += self._is_recorded_mistake(attempt.diagnosis)

    def is_another_bug(self, attempt: Attempt) -> bool:
        """A subsequence is judged by its usual diagnosis, so an odd one costs it no hit."""
        subsequence = self._subsequences.get(attempt.subsequence)
        if attempt.outcome != "reproduced" or subsequence is None:
            return False
        return self._is_refuted(self._diagnosis_of(subsequence))

    def experiment(self, lead: Subsequence) -> Subsequence | None:
        """What to replay once more before this lead is trusted. None if that would not help."""
        recorded, seen = self._recorded, self._diagnosis_of(lead)
        if recorded is None or seen is None or self._is_refuted(seen):
            return None
        likeness = compare(recorded, seen)
        if likeness == "same" or (likeness == "unsure" and recorded.is_course_certain):
            return None
        candidates = self._scenes[:1]
        if likeness == "different":  # any two hits of the recorded mistake would settle it
            shown = [each for each in self._hits if self._has_recorded_mistake(each)]
            candidates = [*shown[:1], *self._scenes]
        is_open = (
            each
            for each in candidates
            if self._tries[each] < _MOST_TRIES and len(self._hits.get(each, ())) < _HITS_TO_BE_SURE
        )
        return next(is_open, None)

    def doubt(self, subsequence: Subsequence) -> str:
        """Why its hits may be of another bug than the recording, as sentences. Mostly empty."""
        recorded, seen = self._recorded, self._diagnosis_of(subsequence)
        if recorded and len(subsequence.inputs) > MAX_INPUTS_WITH_HISTORY:
            reason = "it has too many inputs for its replays to be diagnosed"
        else:
            reason = _reason_for_doubt(recorded, seen) if recorded and seen else ""
        return reason and (
            f"This may be another bug than the recorded one: {reason}. "
            "Once it is fixed, replay the original trace too."
        )

    def differs(self, subsequence: Subsequence) -> bool:
        """Whether its hits show another mistake than the recording, with no experiment."""
        return not self.allows(self._diagnosis_of(subsequence))

    def allows(self, known: Diagnosis | None) -> bool:
        """Whether the recording may be of a bug that has this diagnosis."""
        return not (self._recorded and known and difference(self._recorded, known))

    def confirms(self, subsequence: Subsequence, known: Diagnosis | None) -> bool:
        """Whether the recording, this subsequence's hits and a known result show one mistake.

        That asks for more than the lack of a difference, since nobody looks at a duplicate again.
        The recording must have all the known result's circumstances, and no other race.
        """
        recorded, seen = self._recorded, self._diagnosis_of(subsequence)
        if recorded is None or seen is None or known is None:
            return seen is None and known is None
        pairs = (recorded, seen), (recorded, known), (seen, known)
        has_its_circumstances = known.course == "undone" or (
            recorded.races == known.races and {*known.circumstances} <= {*recorded.circumstances}
        )
        return has_its_circumstances and all(compare(*pair) == "same" for pair in pairs)

    def _diagnosis_of(self, subsequence: Subsequence) -> Diagnosis | None:
        return usual_diagnosis(self._hits.get(subsequence, ()))

    def _is_recorded_mistake(self, seen: Diagnosis) -> bool:
        return self._recorded is not None and compare(self._recorded, seen) == "same"

    def _has_recorded_mistake(self, subsequence: Subsequence) -> bool:
        return any(map(self._is_recorded_mistake, self._hits[subsequence]))

    def _is_refuted(self, seen: Diagnosis | None) -> bool:
        if seen is None or self.allows(seen):
            return False
        diagnoses = (each for hits in self._hits.values() for each in hits)
        shown = (each for each in diagnoses if self._is_recorded_mistake(each))
        return sum(bool(difference(each, seen)) for each in shown) >= _HITS_TO_BE_SURE

    def _learn_from_the_scene(self, hits: list[Diagnosis]) -> None:
        recorded, first = self._recorded, hits[0]
        if recorded is None or recorded.is_course_certain or len(hits) != _HITS_TO_BE_SURE:
            return
        is_clear = all(each.timing == first.timing and self.allows(each) for each in hits)
        if is_clear and first.course != "unclear":
            self._recorded = replace(
                recorded, course=first.course, is_course_certain=first.is_course_certain
            )


def _reason_for_doubt(recorded: Diagnosis, seen: Diagnosis) -> str:
    if compare(recorded, seen) != "unsure":
        return difference(recorded, seen)
    if seen.course == "unclear" and not recorded.is_course_certain:
        return ""  # neither says anything that the other could be held against
    then = TIMINGS[recorded.timing] if recorded.is_course_certain else "the onset is uncertain"
    return f"in the recording {then}, and here {TIMINGS[seen.timing]}"


def _scenes_of(outline: Outline) -> list[Subsequence]:
    """That of all the recent changes; and that of the last two, which is all that a race needs."""
    history = outline.diagnosis.history if outline.diagnosis else ()
    changes = [each for each in outline.inputs if each.number in history]
    reach_s = _SCENE_IN_GRACES * outline.grace_s
    recent = [each for each in changes if changes[-1].at_s - each.at_s <= reach_s]
    return [_scene_of(outline, some, reach_s) for some in (recent, recent[-2:]) if some]


def _scene_of(outline: Outline, changes: list[OutlinedInput], reach_s: float) -> Subsequence:
    effective, last = [each for each in outline.inputs if each.had_effect], changes[-1]
    meanwhile = [each for each in effective if changes[0].burst <= each.burst <= last.burst]
    # A new master knows nothing of earlier flaps, and a hold may be what made a race.
    upsets = [each for each in meanwhile if _cuts_off_the_master(each)]
    traps = [each for each in meanwhile if each.burst == last.burst and each.line.do in _TRAPS]
    kept = {each.number for each in (*changes, *upsets[-_MOST_FAULTS:], *traps[-_MOST_FAULTS:])}
    # Each fault comes with its recovery, and each recovery with its fault.
    until_then = (each for each in effective if each.burst <= last.burst)
    pairs = [{each.number, each.failure} for each in until_then if each.failure is not None]
    kept = kept.union(*(pair for pair in pairs if pair & kept))
    inputs = tuple(each.number for each in effective if each.number in kept)
    pacing = Pacing(outline)
    between = Subsequence(tuple(n for n in pacing.inputs if inputs[0] <= n <= inputs[-1]))
    gaps = pacing.gaps_at_same_pace(between, inputs, reach_s)
    return with_time_at_the_end(Subsequence(inputs, gaps=gaps), outline.grace_s)


def _cuts_off_the_master(fault: OutlinedInput) -> bool:
    return KINDS[fault.line.do].cuts_off and fault.line.replica == fault.master
