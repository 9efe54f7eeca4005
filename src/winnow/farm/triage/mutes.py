"""Says which of a muted bug's results the user who muted it can have meant. No I/O.

Two bugs can share a diagnosis, and so an entry. A mute therefore covers only the *triggers* that
the entry had at the time. Say that its one result was "link A down":

    link A down, wait                           covered: it has all that the known result needs
    host X moves, and the same stack            covered: it crashes in the same place
    host X moves, and no stack or no crash      not covered
"""

from collections.abc import Sequence
from typing import NamedTuple

from winnow.farm.jobs import Job
from winnow.farm.triage.records import Edited, Entry, Failure, Merged
from winnow.trace.targets.build import Build


class _Trigger(NamedTuple):
    road: str
    needed_kinds: frozenset[str]
    crash: str | None  # its pattern, if that rests on a stack

    def covers(self, later: "_Trigger") -> bool:
        has_its_kinds = bool(self.needed_kinds) and self.needed_kinds <= later.needed_kinds
        is_same_crash = self.crash is not None and self.crash == later.crash
        return is_same_crash or has_its_kinds or self.road == later.road


class Mutes:
    def __init__(self) -> None:
        self._triggers: dict[str, _Trigger] = {}  # by job
        self._muted_unix_s: dict[str, float] = {}  # by bug

    def take_job(self, job: Job) -> None:
        if job.shape and job.state == "done":
            crash = job.pattern if job.diagnosis and job.diagnosis.stack else None
            self._triggers[job.job] = _Trigger(job.shape, frozenset(job.needed_kinds), crash)

    def take_entry(self, entry: Entry) -> None:
        match entry.decision:
            case Edited(bug, edit) if edit.muted:
                self._muted_unix_s[bug] = entry.unix_s
            case Merged(into=bug):  # whoever merges a bug into a muted one means to mute it
                self._muted_unix_s[bug] = entry.unix_s

    def uncovered(self, bug: str, failures: Sequence[Failure], build: Build | None) -> str | None:
        """The job of one of a muted bug's results in this build that the mute does not cover."""
        results, muted_unix_s = [it for it in failures if it.shape], self._muted_unix_s[bug]
        meant = {self._triggers[it.job] for it in results if it.ended_unix_s <= muted_unix_s}
        for each in results:
            is_of_it = build and each.build and each.build.digest == build.digest
            if is_of_it and not any(it.covers(self._triggers[each.job]) for it in meant):
                return each.job
        return None
