"""Finds out which words of a crash's log are random, by repeating a replay.

trace/crash_names.py has an example.
"""

from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from winnow.replay.attempt import Attempt
from winnow.trace.crash_names import templates_between, with_noise
from winnow.trace.sameness import same_violation
from winnow.trace.violation import Violation


class CrashNoise:
    """Remembers what the replays of one trace have shown, so that few need to be repeated."""

    def __init__(self, recorded: Violation | None) -> None:
        self._recorded = recorded
        words = recorded and recorded.witnesses[0].last_words
        self._templates = [*words.noise] if words else []
        self._steady: list[Violation] = []  # other crashes, whose words came again unchanged
        self._repeated: Violation | None = None  # the crash whose replay is being repeated

    def marked(self, violation: Violation) -> Violation:
        """Notes in the violation of the run that is under way which of its words are noise."""
        witness = violation.witnesses[0]
        news = templates_between(witness, self._repeated.witnesses[0]) if self._repeated else []
        return _with_noise(violation, [*self._templates, *news])

    def replay(self, run: Callable[[Path | None], Attempt], log: Path | None) -> Attempt:
        """Makes a run, and repeats it if only some words keep its crash from being the recorded
        one. The repetition counts in its place only if it shows those words to be noise.
        """
        first, recorded = run(log), self._recorded
        seen = first.violation if first.outcome == "missed" else None
        if not (seen and recorded and self._may_be_the_same(recorded, seen)):
            return first
        other_log, self._repeated = log and log.with_name(f"{log.name}.again"), seen
        try:
            second = run(other_log)
            again = second.violation and _with_noise(second.violation, self._templates)
            if again and same_violation(seen, again):
                self._steady.append(seen)
            # If it is a hit anyway, there are two crashes, and the first run met the other.
            if not again or second.outcome != "reproduced" or same_violation(recorded, again):
                return first
            self._templates += templates_between(again.witnesses[0], seen.witnesses[0])
            if log and other_log:
                other_log.replace(log)
            return second
        finally:
            self._repeated = None
            if other_log:
                other_log.unlink(missing_ok=True)

    def _may_be_the_same(self, recorded: Violation, seen: Violation) -> bool:
        supposed = templates_between(seen.witnesses[0], recorded.witnesses[0])
        is_near = bool(supposed) and same_violation(recorded, _with_noise(seen, supposed))
        return is_near and not any(same_violation(each, seen) for each in self._steady)


def _with_noise(violation: Violation, templates: list[str]) -> Violation:
    witnesses = tuple(with_noise(each, templates) for each in violation.witnesses)
    return replace(violation, witnesses=witnesses)
