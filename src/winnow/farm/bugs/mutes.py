"""Says which of a muted bug's results the user who muted it can have meant. No I/O.

Two bugs can share a diagnosis, and so an entry. A mute therefore covers only the *triggers* that
the entry had at the time. Say that its one result was "link A down":

    link A down, wait                           covered: it has all that the known result needs
    host X moves, and the same stack            covered: it crashes in the same place
    host X moves, and no stack or no crash      not covered
"""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from winnow.farm.bugs.records import Edited, Entry, Failure, Merged
from winnow.farm.model.jobs import Job


class _Trigger(NamedTuple):
    road: str
    needed_kinds: tuple[str, ...]
    crash: str | None  # its pattern, if that rests on a stack

    def covers(self, later: "_Trigger") -> bool:
        needed = Counter(self.needed_kinds)
        has_its_kinds = bool(needed) and needed <= Counter(later.needed_kinds)
        is_same_crash = self.crash is not None and self.crash == later.crash
        return is_same_crash or has_its_kinds or self.road == later.road


class Mutes:
    def __init__(self, pile_of: Mapping[str, str], merged_into: Mapping[str, str]) -> None:
        """The caller keeps both up to date: the pile of each job, and of each merged pile."""
        self._pile_of = pile_of
        self._merged_into = merged_into
        self._triggers: dict[str, _Trigger] = {}  # by job
        self._muted_unix_s: dict[str, float] = {}  # these two by bug
        self._merged_unix_s: dict[str, float] = {}

    def take_job(self, job: Job) -> None:
        if job.shape and job.state == "done":
            crash = job.pattern if job.diagnosis and job.diagnosis.stack else None
            self._triggers[job.job] = _Trigger(job.shape, job.needed_kinds, crash)

    def take_entry(self, entry: Entry) -> None:
        match entry.decision:
            case Edited(bug, edit) if edit.muted:
                self._muted_unix_s[bug] = entry.unix_s
            case Merged(bug):
                self._merged_unix_s[bug] = entry.unix_s

    def uncovered(self, bug: str, failures: Sequence[Failure]) -> list[str]:
        """The jobs of those of a muted bug's results that the mute does not cover."""
        return self.uncovered_among((it.job for it in failures if it.shape), bug, failures)

    def uncovered_among(
        self, jobs: Iterable[str], bug: str, failures: Sequence[Failure]
    ) -> list[str]:
        results = [each for each in failures if each.shape]
        meant = {self._triggers[each.job] for each in results if self._was_meant(bug, each)}
        return [job for job in jobs if not any(it.covers(self._triggers[job]) for it in meant)]

    def _was_meant(self, bug: str, result: Failure) -> bool:
        """Whoever merges a bug into a muted one means to mute the results that it has."""
        pile, meant_unix_s = self._pile_of[result.job], self._muted_unix_s[bug]
        while pile in self._merged_into:
            meant_unix_s = max(meant_unix_s, self._merged_unix_s.get(pile, 0))
            pile = self._merged_into[pile]
        return result.ended_unix_s <= meant_unix_s
