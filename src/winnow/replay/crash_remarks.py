"""Finds out which last lines of a crash are mere remarks, by a run that lives on after them.

    recording                      a host has moved / no route     no route / the daemon has failed
    a replay of its last input     no route                        the daemon has failed
    a run of the other inputs      a host has moved, and lives     lives, and says nothing

The first two rows read alike in both columns. The third shows that the left replay has the recorded
crash. Nothing shows that of the right one, which therefore stays a miss.

A remark may also come by chance, and only as the controller dies. So a line is *absent*, and need
not come back, if the recorded build crashes time after time in the whole trace, with the recorded
last message, and at times without that line. A rare complaint before a farewell that Winnow does
not know as one would read alike, so a verdict names the absent lines.
"""

import re
from collections import Counter
from collections.abc import Callable, Iterator

from winnow.replay.attempt import Subsequence
from winnow.trace.crash_names import with_remarks
from winnow.trace.crashes import digest_of, masked, possible_remarks, unshared_lines
from winnow.trace.sameness import is_same_burst, same_violation
from winnow.trace.violation import LastWords, Violation

_MOST_TRIES = 3  # of the same inputs, since a remark may come only by chance
_LEAST_WORDS_BESIDE_AN_ID = 3
# Of the replays of the whole trace that show a line to be absent.
_LEAST_CRASHES, _MOST_MISSES = 8, 1
_MOST_WITH_ALL_LINES = 3  # at the start. A replay then seldom lacks one

# Makes a run, and names each line that the controller said, or none unless it lived on.
LiveThrough = Callable[[Subsequence], set[str]]


class CrashRemarks:
    """Remembers the remarks of one trace's controller, so that few such runs are needed."""

    def __init__(
        self,
        recorded: Violation,
        inputs: tuple[int, ...],
        live_through: LiveThrough,
        replay_whole: Callable[[], Violation | None],
    ) -> None:
        self._recorded, self._inputs, self._live_through = recorded, inputs, live_through
        words = recorded.witnesses[0].last_words or LastWords("")
        # A result must know the recording's routine lines too, as its short log may lack them.
        routine = set(words.said.split()).difference(map(digest_of, words.new_lines))
        self._known = routine.union((words.remarks or "").split())
        self._survived = {line for line in words.new_lines if digest_of(line) in self._known}
        self.is_another_build = False  # which may log more than the recorded one did
        self._tries = Counter({inputs: _MOST_TRIES})
        self._replay_whole = replay_whole
        self._absent: set[str] = set()  # from some crash of the whole trace
        self._whole_crashes = self._whole_misses = 0

    def marked(self, seen: Violation, at_best: bool = False) -> Violation:
        """Notes the known remarks in a crash. `at_best`, all that it does not share are such."""
        words = seen.witnesses[0].last_words or LastWords("")
        plain = with_remarks(seen, self._known).witnesses[0]
        unshared = unshared_lines(self._recorded.witnesses[0], plain)
        lines = {*words.new_lines, *(words.folded or words).new_lines}
        if self.is_another_build and lines.issuperset(set(unshared) - self._survived):
            seen = with_remarks(seen, map(digest_of, lines))
        remarks = (line for line in unshared if at_best or self._is_survived(line))
        seen = with_remarks(seen, self._known.union(map(digest_of, remarks)))
        is_proven = self._whole_crashes == _LEAST_CRASHES
        return with_remarks(seen, absent=self._absent & self._lacking(seen)) if is_proven else seen

    def _lacking(self, seen: Violation) -> set[str]:
        return possible_remarks(self._recorded.witnesses[0], seen.witnesses[0], self._survived)

    def with_absent_lines(self, seen: Violation) -> Violation:
        return with_remarks(seen, absent=self._lacking(seen))

    @property
    def may_prove_lines_absent(self) -> bool:
        most = _LEAST_CRASHES if self._absent else _MOST_WITH_ALL_LINES
        return self._whole_crashes < most and self._whole_misses <= _MOST_MISSES

    def try_the_whole(self) -> None:
        """It runs the recorded build, since another may have lost a complaint by a fix."""
        crash = (ending := self._replay_whole()) and self.marked(ending)
        seen = crash and self.with_absent_lines(crash)
        if seen and is_same_burst(self._recorded, seen) and same_violation(self._recorded, seen):
            self._whole_crashes += 1
            self._absent |= self._lacking(crash or seen)
        else:
            self._whole_misses += 1

    def _is_survived(self, line: str) -> bool:
        """An id is masked only if it happens to have a digit, so any one word may be a mask."""
        words = list(re.finditer(r"[\w./-]+", line))
        ids = words if len(words) > _LEAST_WORDS_BESIDE_AN_ID else []
        forms = (masked(f"{line[: it.start()]}0{line[it.end() :]}") for it in ids)
        return not self._survived.isdisjoint([line, *forms])

    def untried(self, seen: Violation, kept: Subsequence | None) -> Iterator[tuple[int, ...]]:
        """The inputs of the runs that may say the unshared lines, and lack the crash's trigger."""
        inputs, since = kept.inputs if kept else self._inputs, self._recorded.since_input or 0
        left_out = set(self._inputs).difference(inputs)
        for each in (
            tuple(it for it in self._inputs if it < since or it in left_out),
            tuple(it for it in self._inputs if it < (self._recorded.after_input or 0)),
            tuple(it for it in inputs if it < (seen.after_input or 0)),
        ):
            if self._tries[each] < _MOST_TRIES:
                yield each

    def try_out(self, inputs: tuple[int, ...]) -> None:
        self._tries[inputs] += 1
        self._survived |= self._live_through(Subsequence(inputs))
