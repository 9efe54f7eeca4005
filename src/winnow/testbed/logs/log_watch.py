"""Judges what the controller logs, for the invariants `exception` and `never`. No I/O."""

from collections import defaultdict
from dataclasses import dataclass

from msgspec.structs import replace

from winnow.testbed.logs.log_files import CutLine, LinePattern
from winnow.testbed.logs.uncaught import MOST_LINES, DeathReader, read_uncaught, recursion_in
from winnow.testbed.processes.output import without_colours
from winnow.testbed.system.addresses import ProcessId
from winnow.trace.crashes import SHORTENED_LINE, detailed_name_of, masked
from winnow.trace.targets.target import NEVER, Target
from winnow.trace.violation import LastWords, Violation, Witness

_LONGEST_QUOTE = 300


@dataclass
class _LogSighting:
    invariant: str
    process: ProcessId
    lines: list[str]  # the offending one, and those that the process has logged since
    patterns: tuple[str, ...] = ()  # those under `never` that match it


class LogWatch:
    def __init__(self, target: Target) -> None:
        self._seeks_exceptions = "exception" in target.check.invariants
        self._forbidden = {pattern: LinePattern(pattern) for pattern in target.check.never or ()}
        self._names_processes = bool(target.processes)
        self._readers: defaultdict[ProcessId, DeathReader] = defaultdict(DeathReader)
        self.warnings: list[str] = []
        self._sightings: list[_LogSighting] = []  # the first of each invariant and process

    @property
    def has_seen_any(self) -> bool:
        return bool(self._sightings)

    def _sighting_of(self, invariant: str, process: ProcessId) -> _LogSighting | None:
        wanted = invariant, process
        return next((it for it in self._sightings if (it.invariant, it.process) == wanted), None)

    def saw(self, process: ProcessId, line: str) -> None:
        plain = without_colours(line[:])
        if (patterns := self._forbidding(line)) and not self._sighting_of(NEVER, process):
            self._sightings.append(_LogSighting(NEVER, process, [plain], patterns))
        if dying := self._sighting_of("exception", process):
            if len(dying.lines) < MOST_LINES:
                dying.lines.append(plain)
            return
        death = self._readers[process].feed(plain)
        if death and self._seeks_exceptions:
            self._sightings.append(_LogSighting("exception", process, death))
        elif death and not self.warnings:
            self.warnings.append(
                f"a thread or task of replica {process.machine} died of an exception (to make that "
                'a violation, add "exception" to `invariants` under [check])'
            )

    def excuse(self, process: ProcessId) -> None:
        """Forgets the exception with which a process has exited, as it had every right to."""
        if sighting := self._sighting_of("exception", process):
            self._sightings.remove(sighting)
        self._readers.pop(process, None)

    def _forbidding(self, line: str) -> tuple[str, ...]:
        whole = line.whole if isinstance(line, CutLine) else line
        patterns = self._forbidden.items()
        return tuple(text for text, it in patterns if it.is_in(without_colours(whole or line[:])))

    def may_have_missed(self, line: str) -> bool:
        """Whether this line was too long to be searched for a forbidden pattern."""
        return any(each.is_in(line) is None for each in self._forbidden.values())

    def take_violation(self) -> Violation:
        """Describes what was seen, and watches on. Call it once the stack has been printed."""
        # An exception says more than a forbidden line, which is often a part of its stack.
        sighting = min(self._sightings, key=lambda each: each.invariant == NEVER)
        self._sightings.clear()
        self._readers.clear()
        who, prefix = f"replica {sighting.process.machine}", ""
        if self._names_processes:
            who, prefix = f"process {sighting.process.name} of {who}", f"{sighting.process.name}: "
        if sighting.invariant == NEVER:
            line = sighting.lines[0].strip()[:SHORTENED_LINE]
            kind, place = "forbidden-line", detailed_name_of(line)
            coarse = masked(line)[:_LONGEST_QUOTE]
            text = f"{who} logged a line that `never` forbids: {line[:_LONGEST_QUOTE]}"
        else:
            error, place, coarse = read_uncaught(sighting.lines)
            kind, text = "uncaught", f"a thread or task of {who} died of an exception: {error}"
        witness = Witness(
            kind, prefix + place, text, patterns=sighting.patterns, coarse_place=prefix + coarse
        )
        if kind == "uncaught" and (recursion := recursion_in(text, sighting.lines)):
            words = LastWords(witness.place, prefix, recursion=recursion)
            witness = replace(witness, last_words=words)
        return Violation(sighting.invariant, (witness,))
