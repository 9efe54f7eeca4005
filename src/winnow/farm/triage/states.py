"""Whether a bug is fixed or has come back, and in which builds it was seen. No I/O.

Say that a bug is seen in v1, and that a check on Tuesday finds v2 clean. It is now fixed. Then:

    a trace of v1 is submitted on Wednesday            still fixed: v1 was known before the check
    Monday's trace of an unknown build is submitted    still fixed: it was recorded before the check
    a trace of v2 turns up, whenever it was recorded   came back: the check was wrong
    v3 appears on Wednesday, and fails                 came back
    a night is begun on v1 again, and it fails         came back: the fix was taken out

So the farm needs no history from git. It orders builds by when it first has evidence of them, and
takes a night's build for the current one. The times are the farm's own (`store/clock.py`), but for
the date of a trace that a user has submitted. If that lies in the future, it proves nothing.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from winnow.farm.jobs import Job
from winnow.farm.triage.records import (
    Announced,
    Bisected,
    Bug,
    BugState,
    Checked,
    Edited,
    Entry,
    Failure,
    FixCheck,
    Merged,
    News,
    Stored,
    StoredBuild,
    Unmerged,
)
from winnow.trace.targets.build import Build


class _Sighting(NamedTuple):
    """A failure, or a check that found the bug still there."""

    unix_s: float  # when the farm heard of it
    recorded_unix_s: float
    build: Build | None  # an earlier version of Winnow noted none


class _Fix(NamedTuple):
    unix_s: float
    build: Build


@dataclass
class _Notes:
    """What users and nights have said of one bug."""

    title: str = ""
    ticket: str = ""
    muted: str = ""
    brought_in: tuple[Build, ...] = ()
    checks: list[tuple[FixCheck, float]] = field(default_factory=list)


class BugStates:
    def __init__(self) -> None:
        self.stored: list[StoredBuild] = []  # of campaigns and nights, oldest first
        self.told: set[str] = set()  # the keys of the news that the webhook has accepted
        self._notes: dict[str, _Notes] = defaultdict(_Notes)
        self._appeared_unix_s: dict[Build, float] = {}
        self._last_night_unix_s: dict[Build, float] = {}

    def take_job(self, job: Job) -> bool:
        """True if any bug's state may have changed with it."""
        # A replay may be of a pull request, which says nothing of when that code was merged.
        if job.build is None or job.kind == "replay":
            return False
        return self._note_build(job.build, job.recorded_unix_s or job.submitted_unix_s)

    def take_entry(self, entry: Entry) -> None:
        match entry.decision:
            case Checked(bug, check):
                self._notes[bug].checks.append((check, entry.unix_s))
                self._note_build(check.checked_build, entry.unix_s)
            case Edited(bug, edit):
                notes = self._notes[bug]
                notes.title = notes.title if edit.title is None else edit.title
                notes.ticket = notes.ticket if edit.ticket is None else edit.ticket
                notes.muted = notes.muted if edit.muted is None else edit.muted
            case Bisected(bug, suspects):
                self._notes[bug].brought_in = suspects
            case Stored(stored, is_nights):
                self.stored.append(stored)
                self._note_build(stored.build, entry.unix_s)
                if is_nights:
                    self._last_night_unix_s[stored.build] = entry.unix_s
            case Announced(_, key) if key:
                self.told.add(key)
            case Merged(bug, into):
                source, dest = self._notes[bug], self._notes[into]
                dest.title, dest.ticket = dest.title or source.title, dest.ticket or source.ticket
                dest.checks.clear()  # they were of one of the two, and say nothing of the other
            case Unmerged(bug):
                self._notes[bug].checks.clear()

    def complete(self, bug: Bug, failures: Sequence[Failure]) -> tuple[Bug, list[News]]:
        """Adds what does not come from its failures alone. The news is of each fix and return."""
        notes = self._notes.get(bug.bug) or _Notes()
        seen = [
            _Sighting(each.submitted_unix_s, each.recorded_unix_s, each.build) for each in failures
        ]
        failed_in = {each.build.digest for each in seen if each.build}
        fixes = []
        for check, unix_s in notes.checks:
            if check.verdict == "fixed":
                fixes.append(_Fix(unix_s, check.checked_build))
            elif check.verdict == "still-there":
                seen.append(_Sighting(unix_s, unix_s, check.checked_build))
        news, fix = self._follow(bug.bug, [*fixes, *seen], failed_in)
        builds = sorted({each.build for each in seen if each.build}, key=self._age)
        latest, checked_unix_s = notes.checks[-1] if notes.checks else (None, None)
        is_back = bool(news) and news[-1].event == "came-back"
        state: BugState = "muted" if notes.muted else "came-back" if is_back else bug.state
        completed = replace(
            bug,
            state="fixed" if fix and not is_back else state,
            title=notes.title,
            ticket=notes.ticket,
            muted=notes.muted,
            first_build=builds[0] if builds else None,
            last_build=builds[-1] if builds else None,
            fixed_build=fix.build if fix else None,
            back_build=news[-1].build if is_back else None,
            brought_in=notes.brought_in,
            check=latest,
            checked_unix_s=checked_unix_s,
        )
        return completed, news

    def _follow(
        self, bug: str, events: Iterable[_Fix | _Sighting], failed_in: set[str]
    ) -> tuple[list[News], _Fix | None]:
        """Gives the latest fix too, whether or not that has held."""
        news: list[News] = []
        fix, is_fixed = None, False
        for event in sorted(events, key=lambda each: each.unix_s):
            if isinstance(event, _Sighting):
                if fix and is_fixed and self._reopens(event, fix):
                    news.append(News(bug, "came-back", event.build, fix.unix_s))
                    is_fixed = False
            elif not is_fixed:  # later clean checks do not move the build that fixed it
                fix, is_fixed = event, event.build.digest not in failed_in
                news.append(News(bug, "fixed", fix.build, fix.unix_s))
                if not is_fixed:
                    news.append(News(bug, "came-back", fix.build, fix.unix_s))
        return news, fix

    def _reopens(self, seen: _Sighting, fix: _Fix) -> bool:
        if seen.build is None or seen.build.digest == fix.build.digest:
            return True
        current_unix_s = max(self._age(seen.build)[0], self._last_night_unix_s.get(seen.build, 0))
        return min(seen.recorded_unix_s, current_unix_s) > fix.unix_s

    def _age(self, build: Build) -> tuple[float, str, str]:
        return self._appeared_unix_s[build], build.digest, build.label

    def _note_build(self, build: Build, unix_s: float) -> bool:
        is_earlier = unix_s < self._appeared_unix_s.get(build, float("inf"))
        if is_earlier:
            self._appeared_unix_s[build] = unix_s
        return is_earlier
