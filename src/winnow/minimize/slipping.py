"""Keeps the minimizer from slipping to another bug that has the same symptom. No I/O.

Say that a controller damps a link that flaps, and later puts it back in use without checking it:

    recorded    down, up, down, up, down      a second later, a timer sends frames onto the link
    a cut                 down, up, down      the answer to "up" does so at once

The shorter sequence is never damped, and has run into a race of its own. Its replay ends in the
recorded violation, but with another diagnosis. That alone is no reason to discard the replay,
because the diagnosis of a long recording is often unclear and sometimes wrong. So an experiment
decides. The search replays the *scene*: the last changes to the link or host that is hurt, with the
faults around them, at the recorded pace.

1. If the recording's diagnosis is unclear, the scene's replays speak for it.
2. Once two replays have shown the recorded mistake, a replay with another one counts as not
   reproducing the bug.
3. Until then such a replay counts, since it is a true failure. If it becomes the result, that
   result says that it may be of another bug.

This is for cuts of the recorded inputs. A replay with other inputs, or with mishaps in its calls to
a store, has been judged before it gets here (replay/recorded_bug.py).
"""

from collections import Counter, defaultdict
from collections.abc import Callable
from itertools import pairwise

from msgspec.structs import replace

from winnow.diagnosis.pattern import usual_diagnosis
from winnow.diagnosis.record import Diagnosis, difference
from winnow.minimize.clues.history import OutlinedInput
from winnow.minimize.clues.pacing import Pacing, with_time_at_the_end
from winnow.minimize.outline import Outline
from winnow.replay.attempt import Attempt, Gap, Subsequence
from winnow.replay.graph import END, Edge
from winnow.replay.history import History
from winnow.trace.scenarios.kinds import KINDS

_HITS_TO_BE_SURE = 2
_MOST_TRIES = 4  # of one scene
_MOST_WINDOWS = 12  # a switch's handshake and the round of updates after it have about this many
_PATIENCE_S = 0.5  # for a message that is aimed at, and for the answer to each earlier input
_SCENE_IN_GRACES = 3  # how far a scene reaches back, in multiples of the target's `grace`
_MOST_FAULTS = 3  # a scene has at most so many takeovers, and so many holds and drops


class SlipGuard:
    """Tells whether a shortened trace still shows the recorded bug, or another with the same
    symptom.

    Its answers depend only on the replays that it has been told of, in their order.
    """

    def __init__(self, outline: Outline, stage: Callable[[Subsequence], Subsequence]) -> None:
        """`stage` takes a trace that is to be replayed as an experiment, and moves it to a network
        in which the harm is sure to show.
        """
        self.version = 0  # rises when `is_another_bug` may answer otherwise for earlier hits
        self._scenes = [stage(scene) for scene in _scenes_of(outline)]
        self._recorded = outline.diagnosis
        self._last_change = max(outline.diagnosis.history, default=0) if outline.diagnosis else 0
        self._aimed: list[Subsequence] = []
        self._tries: Counter[Subsequence] = Counter()
        self._hits: dict[Subsequence, list[Diagnosis]] = defaultdict(list)
        # These count whatever their diagnosis. If that differs, a result still says so.
        self._with_the_mishap: set[Subsequence] = set()
        self._subsequences: dict[str, Subsequence] = {}  # those that have hit, by identity

    def record(self, subsequence: Subsequence, attempt: Attempt) -> None:
        self._tries[subsequence] += 1
        if subsequence in self._scenes[-1:] and attempt.history and not self._aimed:
            self._aimed = _aimed_at_each_window(subsequence, attempt.history, self._last_change)
        if attempt.has_recorded_mishap:
            self._with_the_mishap.add(subsequence)
        if attempt.outcome == "reproduced" and attempt.diagnosis is not None:
            self._hits[subsequence].append(attempt.diagnosis)
            self._subsequences[attempt.subsequence] = subsequence
            self.version += not self._difference(attempt.diagnosis)

    def is_another_bug(self, attempt: Attempt) -> bool:
        """Whether this replay ended in the recorded violation, but through a different mistake.

        All the replays of one shortened trace are judged by their commonest diagnosis, so that a
        single odd one does not count against it.
        """
        subsequence = self._subsequences.get(attempt.subsequence)
        seen = self._diagnosis_of(subsequence) if subsequence else None
        is_open = attempt.outcome == "reproduced" and subsequence not in self._with_the_mishap
        return is_open and seen is not None and self._is_refuted(seen)

    def experiment(self, lead: Subsequence) -> Subsequence | None:
        """Returns a trace whose replay would help to tell whether `lead` shows the recorded bug or
        another.

        Returns None if there is no doubt, or if no further replay would help.
        """
        seen = self._diagnosis_of(lead)
        if seen is None or self._is_refuted(seen) or lead in self._with_the_mishap:
            return None
        candidates = self._scenes[: self._is_unsure(seen)]
        if self._difference(seen):  # any two hits of the recorded mistake would settle it
            shown = [each for each in self._hits if self._like_the_recording([each])]
            untried = [each for each in self._aimed if not self._tries[each]]
            smallest = sorted(shown, key=lambda each: len(each.inputs))[:1]
            candidates = [*smallest, *untried, *self._scenes[::-1]]
        is_open = (
            each
            for each in candidates
            if self._tries[each] < _MOST_TRIES and len(self._hits.get(each, ())) < _HITS_TO_BE_SURE
        )
        return next(is_open, None)

    def doubt(self, subsequence: Subsequence) -> str:
        """Explains to the user why this shortened trace may show another bug than the recording
        did. It is mostly empty, which means that there is no such doubt.

        That the recording is unclear is no reason by itself, or every other result would be in
        doubt. There must be another explanation in sight, which no experiment has ruled out.
        """
        recorded, seen = self._recorded, self._diagnosis_of(subsequence)
        if recorded is None or seen is None:
            return ""
        reason = difference(recorded, seen)
        scene_hits = self._like_the_recording(self._scenes[:1])
        is_new_timer = seen.course == "undone" and all(it.course != "undone" for it in scene_hits)
        if not reason and self._is_unsure(seen) and is_new_timer and recorded.races:
            reason = "here a timer brings the harm, and in the recording a race may have"
        if not reason and (self._is_refuted(seen) or self._against(seen) > len(scene_hits) / 2):
            reason = "the recording's last changes, replayed at their own pace, fail in another way"
        return reason and (
            f"This may be another bug than the recorded one: {reason}. "
            "Once it is fixed, replay the original trace too."
        )

    def _diagnosis_of(self, subsequence: Subsequence) -> Diagnosis | None:
        return usual_diagnosis(self._hits.get(subsequence, ()))

    def _difference(self, seen: Diagnosis) -> str:
        return difference(self._recorded, seen) if self._recorded else ""

    def _is_unsure(self, seen: Diagnosis) -> bool:
        """Whether the recording leaves it open when the controller went wrong (at once, or on a
        timer), so that neither its flow tables nor its log confirm what the replay `seen` shows.
        """
        recorded = self._recorded
        if recorded is None or recorded.is_course_certain or recorded.timing == seen.timing:
            return False
        return not seen.history or recorded.said is None or len(set(recorded.said)) == 1

    def _like_the_recording(self, subsequences: list[Subsequence]) -> list[Diagnosis]:
        hits = (hit for each in subsequences for hit in self._hits.get(each, ()))
        return [hit for hit in hits if not self._difference(hit)]

    def _is_refuted(self, seen: Diagnosis) -> bool:
        return self._against(seen) >= _HITS_TO_BE_SURE

    def _against(self, seen: Diagnosis) -> int:
        """How many replays that speak for the recording have shown another mistake than this."""
        if self._difference(seen):
            against = self._like_the_recording([*self._hits])
        else:
            of_the_scene = self._like_the_recording(self._scenes[: self._is_unsure(seen)])
            against = [each for each in of_the_scene if each.timing != seen.timing]
        return sum(bool(difference(each, seen)) for each in against)


def _aimed_at_each_window(scene: Subsequence, run: History, last: int) -> list[Subsequence]:
    """Returns variants of a short trace that put its last change at each point in the controller's
    work on the input before.

    A race that was won inside the controller leaves no order of messages that a replay could
    follow. But its window mostly lies between two messages of the answer to the input before. So
    the last change waits for each of those messages in turn, while the next one is held back.
    """
    steps = [step for burst in run.bursts for step in burst]
    before = [it for it in steps if it.number is not None and it.number < last]
    numbers = [it.number or 0 for it in before if it.line.selector is None]
    if not numbers:
        return []
    first = next(at for at, step in enumerate(steps) if step.number == numbers[-1])
    sent = (wave.fingerprint for step in (*steps[first:], *steps[:first]) for wave in step.waves)
    unnamed = {"switch": None, "replica": None, "sender": None, "receiver": None}
    kinds = dict.fromkeys(replace(each, **unnamed) for each in sent if not each.state)
    gaps = (Gap(END, _PATIENCE_S), *(Gap(number, _PATIENCE_S / 2) for number in numbers[1:]))
    plain = replace(scene, inputs=(*numbers, last), orderings=(), gaps=gaps)
    aim = Edge("after", last, numbers[-1], seconds=_PATIENCE_S)
    return [
        replace(plain, added=(replace(aim, first=one), replace(aim, rule="before", then=other)))
        for one, other in pairwise(kinds)
    ][:_MOST_WINDOWS]


def _scenes_of(outline: Outline) -> list[Subsequence]:
    """Returns two short traces that repeat what was lately done to the link or host that is hurt.

    The first has all the recent changes to it. The second has the last two, which is all that a
    race needs. Replaying them helps to tell which mistake the recording shows.
    """
    history = outline.diagnosis.history if outline.diagnosis else ()
    changes = [each for each in outline.inputs if each.number in history]
    reach_s = _SCENE_IN_GRACES * outline.grace_s
    recent = [each for each in changes if changes[-1].at_s - each.at_s <= reach_s]
    return [_scene_of(outline, some, reach_s) for some in (recent, recent[-2:]) if some]


def _scene_of(outline: Outline, changes: list[OutlinedInput], reach_s: float) -> Subsequence:
    effective, last = [each for each in outline.inputs if each.had_effect], changes[-1]
    meanwhile = [each for each in effective if changes[0].burst <= each.burst <= last.burst]
    # A new master knows nothing of earlier flaps, and a hold may be what made a race.
    upsets = [it for it in meanwhile if KINDS[it.line.do].cuts_off and it.line.replica == it.master]
    traps = [it for it in meanwhile if it.burst == last.burst and it.line.do in ("hold", "drop")]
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
