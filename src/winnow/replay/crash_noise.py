"""Finds out which words of a crash or an uncaught exception are random, by repeating a replay.

trace/crash_names.py has an example. A word is random only if it *never comes twice*, in the
recording and in `SIGHTINGS` runs of the same inputs. Fewer bugs than that cannot feign it. It must
hold for the replay's inputs, or another bug's fixed word could stand in for a random one. And it
must hold for the recording's, or another bug's random word could stand in for a fixed one. A
trace that has noted its own word as random, as a result has, is spared only the second test.

The recorded word may still be another bug's fixed one. So it must also fit in with the others: it
is not random if it alone has another length, or if it alone is written in the build's files.
"""

import re
from collections.abc import Callable, Sequence
from pathlib import Path

from msgspec.structs import replace

from winnow.replay.attempt import Attempt, Subsequence
from winnow.replay.crash_remarks import CrashRemarks
from winnow.trace.crash_names import starred_words, templates_between, with_noise
from winnow.trace.sameness import same_violation
from winnow.trace.violation import Violation

SIGHTINGS = 8
_MOST_MISSES_IN_A_ROW = 6
_MASKED = "#"  # a random word that happened to have a digit

Templates = tuple[str, ...]
StarredWords = set[tuple[str, int, str]]
RunOnce = Callable[[Subsequence | None, Path | None], Attempt]


class CrashNoise:
    """Remembers what the replays of one trace have shown, so that few need to be repeated."""

    def __init__(
        self,
        recorded: Violation | None,
        files: Sequence[bytes] = (),
        remarks: CrashRemarks | None = None,
    ) -> None:
        """`files` has the contents of the recorded build's files."""
        self._recorded = recorded
        self._files = files
        self._remarks = remarks
        self.may_repeat: Callable[[], bool] = lambda: True  # it is asked before each repetition
        words = recorded and recorded.witnesses[0].last_words
        noted = words.noise if words else ()
        # By the run that is under way. Only a run that cannot be repeated goes by what is noted.
        self._assumed: Templates = noted
        self._said: StarredWords = set()  # by the earlier runs of its inputs
        self._proven: dict[str | None, tuple[Templates, StarredWords]] = {}  # by the inputs
        # Those of each proof that is under way. A rare crash takes many replays to give enough.
        self._sightings: dict[tuple[str | None, Templates], list[StarredWords]] = {}
        self._holds_for_whole: dict[Templates, bool] = {noted: True}
        self._steady: list[Violation] = []  # other crashes, whose words came again unchanged

    def marked(self, violation: Violation) -> Violation:
        """Notes in the violation of the run that is under way which of its words are noise."""
        violation = self._remarks.marked(violation) if self._remarks else violation
        is_new = self._said.isdisjoint(starred_words(violation.witnesses[0], self._assumed))
        return _with_noise(violation, self._assumed if is_new else ())

    def replay(self, run: RunOnce, inputs: Subsequence | None, log: Path | None) -> Attempt:
        """Makes a run, and repeats it if only some words keep its crash from being the recorded
        one. The last repetition counts in its place only if those words have proved to be noise.
        """
        identity = None if inputs is None else inputs.identity()
        self._assumed, self._said = self._proven.get(identity, ((), set()))
        first = run(inputs, log)
        if first.outcome == "missed" and self._finds_remarks(first.violation, inputs):
            first = run(inputs, log) if self.may_repeat() else first
        if first.violation:
            self._said |= starred_words(first.violation.witnesses[0], self._assumed)
        # A run that was short of CPU is no miss, but its crash may still be the recorded one.
        seen = first.violation if first.outcome != "reproduced" else None
        if not (seen and (supposed := self._supposed_for(seen))):
            return first
        other_log, self._assumed = log and log.with_name(f"{log.name}.again"), supposed
        self._said, said = set(), self._sightings.pop((identity, supposed), [])
        said.append(starred_words(seen.witnesses[0], supposed))
        try:
            last = self._sight_often(lambda: run(inputs, other_log), said)
            if said[1:2] == said[:1]:
                self._steady.append(seen)
            if (is_random := self._is_random(said)) is not False:
                self._sightings[identity, supposed] = said
            if is_random and supposed not in self._holds_for_whole:
                whole = self._sightings.setdefault((None, supposed), [])
                self._sight_often(lambda: run(None, None), whole)
                if (holds := self._is_random(whole)) is not None:
                    self._holds_for_whole[supposed] = holds
            if not (is_random and self._holds_for_whole.get(supposed)):
                return first
            self._proven[identity] = supposed, set().union(*said)
            del self._sightings[identity, supposed]
            if not last:
                return first
            if log and other_log:
                other_log.replace(log)
            return last
        finally:
            if other_log:
                other_log.unlink(missing_ok=True)

    def _finds_remarks(self, seen: Violation | None, inputs: Subsequence | None) -> bool:
        """Whether further runs show that mere remarks kept this from being the recorded crash."""
        recorded, remarks = self._recorded, self._remarks
        if not (recorded and remarks and seen):
            return False

        def may_hit(violation: Violation) -> bool:
            return same_violation(recorded, violation) or bool(self._supposed_for(violation))

        if may_hit(seen) or not may_hit(remarks.marked(seen, at_best=True)):
            return False
        for each in remarks.untried(seen, inputs):
            if not self.may_repeat():
                break
            remarks.try_out(each)
            if may_hit(remarks.marked(seen)):
                return True
        while (
            remarks.may_prove_lines_absent
            and same_violation(recorded, remarks.with_absent_lines(remarks.marked(seen)))
            and self.may_repeat()
        ):
            remarks.try_the_whole()
        return may_hit(remarks.marked(seen))

    def _supposed_for(self, seen: Violation) -> Templates:
        """The noise that would make this the recorded crash, unless that has been ruled out."""
        recorded = self._recorded
        if not recorded or any(same_violation(each, seen) for each in self._steady):
            return ()
        supposed = tuple(templates_between(seen.witnesses[0], recorded.witnesses[0]))
        is_near = bool(supposed) and same_violation(recorded, _with_noise(seen, supposed))
        return supposed if is_near and self._holds_for_whole.get(supposed, True) else ()

    def _sight_often(self, run: Callable[[], Attempt], said: list[StarredWords]) -> Attempt | None:
        """Adds the words of further runs to `said`, until those decide or the crash stays away.
        Gives the last run, if that had the crash.
        """
        last, misses = None, 0
        while (
            self._is_random(said) is None and misses < _MOST_MISSES_IN_A_ROW and self.may_repeat()
        ):
            attempt = run()
            last, misses = None, misses + 1
            if attempt.outcome == "reproduced" and attempt.violation:
                said.append(starred_words(attempt.violation.witnesses[0], self._assumed))
                last, misses = attempt, 0
        return last

    def _is_random(self, said: list[StarredWords]) -> bool | None:
        """None while there are too few sightings to tell."""
        assert self._recorded
        recorded = starred_words(self._recorded.witnesses[0], self._assumed)
        if not all(said) or len(recorded.union(*said)) < len(recorded) + sum(map(len, said)):
            return False
        return None if len(said) < SIGHTINGS else not self._stands_out(recorded, set().union(*said))

    def _stands_out(self, recorded: StarredWords, said: StarredWords) -> bool:
        """Whether a recorded word lacks a trait that all the words in its place have shared."""
        for template, at, word in recorded:
            others = [each[2] for each in said if each[:2] == (template, at)]
            for trait in (len, self._is_in_the_build):
                usual = {*map(trait, others)}
                if len(usual) == 1 and trait(word) not in usual and word != _MASKED:
                    return True
        return False

    def _is_in_the_build(self, word: str) -> bool:
        whole = re.compile(re.escape(word.encode(errors="replace")) + rb"(?!\w)")
        return any(map(whole.search, self._files))


def _with_noise(violation: Violation, templates: Templates) -> Violation:
    witnesses = tuple(with_noise(each, templates) for each in violation.witnesses)
    return replace(violation, witnesses=witnesses)
