"""Decides whether a replay on another build still counts, although an input's command has failed.

A sound controller may refuse an input, and the bug itself may have made the command fail in the
recording. But a command that is broken in the new build fails too, and then the bug had no chance.
So a failure is forgiven only if that input failed in the recording as well, and either the command
fails in the same words, or it has worked at some time in this replay.
"""

import re
from collections.abc import Hashable, Iterable
from dataclasses import dataclass, field

from msgspec import Struct

from winnow.trace.scenarios.lines import Line

_ENDING = re.compile(r"(exited with status \d+|was killed by signal \d+|did not end in time): ")
# Paths, ports, times and ids differ from one run to the next.
_CHANGEABLE = re.compile(r"\S*[\d/]\S*")
# These statuses of HTTP say that a request was never carried out. With others it may be refused.
_UNREACHED = re.compile(r"(?i)\b(?:error|status|code|HTTP\S*)\W{1,3}(40[1345]|410|50[123])\b")


class RecordedFailures(Struct, frozen=True):
    inputs: frozenset[int]  # those that had no effect in the recording, by number
    warnings: tuple[str, ...]  # the recording's, which say how each command failed


@dataclass(eq=False)
class FailedInputs:
    recorded: RecordedFailures | None  # None forgives every failure
    numbers: list[int] = field(default_factory=list)
    _working: set[Hashable] = field(default_factory=set)
    _failing_anew: dict[Hashable, str] = field(default_factory=dict)

    def note_worked(self, line: Line) -> None:
        self._working.add(_command_of(line))

    def note_failed(self, number: int, line: Line, warnings: Iterable[str] = ()) -> bool:
        """Returns whether the input had its effect in the recording, so that the run has no
        verdict.
        """
        self.numbers.append(number)
        if self.recorded is None:
            return False
        known = {*map(_way_of_failing, self.recorded.warnings)}
        # A request that was not carried out in the recording may now be received, and refused.
        known |= {(words, ()) for words, _ in known}
        for warning in (each for each in warnings if _way_of_failing(each) not in known):
            doubt = f"the command of input {number} failed otherwise than it was recorded to"
            self._failing_anew.setdefault(_command_of(line), f"{doubt}: {warning}")
        return number not in self.recorded.inputs

    @property
    def doubt(self) -> str:
        """Names a command that may be broken in this build, to judge by the run so far."""
        return next((why for it, why in self._failing_anew.items() if it not in self._working), "")


def _command_of(line: Line) -> Hashable:
    return line.do, line.name, line.command


def _way_of_failing(warning: str) -> tuple[tuple[str, ...], tuple[str, ...]]:
    """Gives its lasting words, and any status which says that a request was not carried out."""
    *command_and_ending, last_line = _ENDING.split(warning, maxsplit=1)
    words = *command_and_ending, _CHANGEABLE.sub("#", last_line)
    return words, tuple(_UNREACHED.findall(last_line))
