"""Decides whether a bug is fixed or has come back, and in which builds it was seen. No I/O.

Say that a bug is seen in v1, and that a check on Tuesday finds v2 clean. It is now fixed. Then:

    a trace of v1 is submitted on Wednesday            still fixed: v1 was known before the check
    Monday's trace of an unknown build is submitted    still fixed: it was recorded before the check
    a trace of v2 turns up, whenever it was recorded   came back: the check was wrong
    v3 appears on Wednesday, and fails                 came back
    a night is begun on v1 again, and it fails         came back: the fix was taken out

A clean check fixes nothing if the bug has been seen in that very build, or if the build is older
than every build that has shown the bug and is not the current one. Git or its label may show that.

"Fixed" is a fact about one build, which may be a branch or an old release. A fixed bug is *closed*
only once the project's *current* build has passed too. The farm is told which that is, by a night
or by `winnow fixed --current`, and each check is stored with the answer of its own time.

A check that finds the bug still there names the failures that it reproduced. It counts against
whichever bug those belong to, so it goes with them in a split, and when a merge is undone.

A clean check replays every failure of its bug. If one of those results is later split off, or a
merge is undone, the bug that this makes is open until it has had a check of its own. But it keeps
that fix, so `regress` goes on replaying it, and it can come back.

The farm orders builds by when it first has evidence of them. All times are by the farm's own clock
(`storage/access/clock.py`), except the date of a trace that a user has submitted. If that date lies
in the future, it is ignored.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import chain
from typing import NamedTuple

from msgspec.structs import asdict, replace

from winnow.farm.bugs import records
from winnow.farm.bugs.records import Bug, BugState, Entry, Failure, FixCheck, News
from winnow.farm.model.jobs import Job
from winnow.trace.targets.build import Build
from winnow.trace.targets.projects import begin_alike

_TRAVELLING_NOTES = ("title", "ticket", "owner")  # these follow a bug's failures, unlike a mute


class _Sighting(NamedTuple):
    """A failure, or a check that found the bug still there."""

    unix_s: float  # when the farm heard of it
    recorded_unix_s: float
    build: Build | None  # an earlier version of Winnow noted none


class _Fix(NamedTuple):
    unix_s: float
    build: Build


class _Current(NamedTuple):
    """What is known of the build of a latest night."""

    target: str
    fuzzed_since: set[str]  # the digests of builds


class _Regrouping(NamedTuple):
    """Some failures were taken out of the bug, by a split or by undoing a merge."""

    unix_s: float


_Checks = list[tuple[FixCheck, float]]  # each with its time, the oldest first


class _Part(NamedTuple):
    """One of the piles of a merged bug, as it was when they were merged."""

    checks: _Checks
    news: list[News]
    fix: _Fix | None


@dataclass
class _Notes:
    """What has been recorded about one bug: users' edits, checks of fixes, and suspect builds."""

    edits: dict[str, str] = field(default_factory=dict)  # by the name of a field of BugEdit
    # Those of the edits that came with a merge, and go again if that is undone.
    merged_edits: dict[str, str] = field(default_factory=dict)
    given_unix_s: dict[str, float] = field(default_factory=dict)  # of each edit
    split_from: tuple[str, ...] = ()
    brought_in: tuple[Build, ...] = ()
    checks: _Checks = field(default_factory=list)  # since its last merge
    regroupings: list[_Regrouping] = field(default_factory=list)
    split_unix_s: float | None = None
    inherited: _Checks = field(default_factory=list)  # clean checks of a bug that it was part of
    # If others have been merged into it: when that was last done, the checks that each of its piles
    # had had by then, and its own from before its first merge.
    merged_unix_s: float = 0.0
    checks_of_piles: dict[str, _Checks] = field(default_factory=dict)
    checks_when_alone: _Checks = field(default_factory=list)

    def since_its_merge(self, checks: Iterable[tuple[FixCheck, float]]) -> _Checks:
        return [it for it in checks if not self.checks_of_piles or it[1] > self.merged_unix_s]

    def hand_over(self, edits: Mapping[str, str], heir: "_Notes") -> None:
        """Gives the edits of a bug that was merged into this one to the bug with its failures."""
        for name in _TRAVELLING_NOTES:
            heir.edits[name] = heir.edits.get(name) or edits.get(name, "")
            if edits.get(name) and self.merged_edits.get(name) == edits[name]:
                del self.edits[name], self.merged_edits[name]


class BugStates:
    def __init__(self) -> None:
        self.stored: list[records.StoredBuild] = []  # of campaigns and nights, oldest first
        self.told: set[str] = set()  # the keys of the news that the webhook has accepted
        self._notes: dict[str, _Notes] = defaultdict(_Notes)
        self._decided_unix_s = 0.0  # the time of the latest check or merge
        self._reproduced_by: dict[str, _Checks] = {}  # by job
        self._owing: set[tuple[FixCheck, float]] = set()  # clean checks that left duplicates out
        self._not_closing: set[float] = set()  # the times of the checks of other builds
        self._appeared_unix_s: dict[Build, float] = {}
        # By project: the digest of its latest night's build, and that of its latest campaign's.
        self._nights_build: dict[str, str] = {}
        self._campaigns_build: dict[str, str] = {}
        self._last_night_unix_s: dict[Build, float] = {}
        self._night_before: dict[tuple[FixCheck, float], float] = {}  # of each check's build
        # The build of each controller's latest night, until a campaign is begun on another.
        self._current: dict[Build, _Current] = {}
        # Each check of such a build, with the digests of the builds that had been fuzzed since.
        self._checks_of_current: dict[tuple[FixCheck, float], frozenset[str]] = {}

    def take_job(self, job: Job) -> bool:
        """Notes when the job's build first appeared. True if that may change some bug's state."""
        # A replay may be of a pull request, which says nothing of when that code was merged.
        if job.build is None or job.kind == "replay":
            return False
        return self._note_build(job.build, job.recorded_unix_s or job.submitted_unix_s)

    def take_entry(self, entry: Entry) -> None:
        if isinstance(entry.decision, records.Checked | records.Merged):
            self._decided_unix_s = max(self._decided_unix_s, entry.unix_s)
        match entry.decision:
            case records.Checked(bug, check, jobs, closes):
                if not closes and check.verdict == "fixed":
                    self._not_closing.add(entry.unix_s)
                night_unix_s = self._last_night_unix_s.get(check.checked_build, 0.0)
                self._night_before[check, entry.unix_s] = night_unix_s
                if jobs and check.verdict == "still-there":
                    for job in jobs:
                        self._reproduced_by.setdefault(job, []).append((check, entry.unix_s))
                else:
                    self._notes[bug].checks.append((check, entry.unix_s))
                if jobs and check.verdict == "fixed":
                    self._owing.add((check, entry.unix_s))
                self._note_build(check.checked_build, entry.unix_s)
                if current := self._current.get(check.checked_build):
                    self._checks_of_current[check, entry.unix_s] = frozenset(current.fuzzed_since)
            case records.Edited(bug, edit):
                for name, text in asdict(edit).items():
                    if text is not None:
                        if not self._notes[bug].edits.get(name):
                            self._notes[bug].given_unix_s[name] = entry.unix_s
                        self._notes[bug].edits[name] = text
                        self._notes[bug].merged_edits.pop(name, None)
            case records.Bisected(bug, suspects):
                self._notes[bug].brought_in = suspects
            case records.Stored(stored, is_nights):
                self.stored.append(stored)
                self._note_build(stored.build, entry.unix_s)
                self._note_fuzzing(stored)
                latest = self._nights_build if is_nights else self._campaigns_build
                latest[stored.target] = stored.build.digest
                if is_nights:
                    self._last_night_unix_s[stored.build] = entry.unix_s
                    self._current[stored.build] = _Current(stored.target, set())
            case records.Announced(_, key) if key:
                self.told.add(key)
            case records.Merged(bug, into):
                source, dest = self._notes[bug], self._notes[into]
                for name in _TRAVELLING_NOTES:
                    if not dest.edits.get(name):
                        dest.edits[name] = dest.merged_edits[name] = source.edits.get(name, "")
                if not dest.checks_of_piles:
                    dest.checks_when_alone = dest.checks
                dest.checks_of_piles = self._checks_by_pile(into) | self._checks_by_pile(bug)
                dest.checks, dest.merged_unix_s = [], entry.unix_s
            case records.Split(made, out_of=bug, is_news=is_news, emptied=emptied):
                for pile in emptied:
                    self._notes[bug].hand_over(self._notes[pile].edits, self._notes[made])
                self._notes[bug].regroupings.append(_Regrouping(entry.unix_s))
                self._notes[made].split_unix_s = entry.unix_s if is_news else None
                self._notes[made].split_from = (bug, *self._notes[bug].split_from)
                self._notes[made].inherited = self._clean_checks_of_all(bug)
            case records.Unmerged(bug):
                notes = self._notes[bug]
                # A clean check of the merged bug may have replayed only the other's traces. But one
                # that found it, and does not say in which failure, may speak of any part.
                of_piles = self._checks_by_pile(bug)
                notes.checks, notes.checks_of_piles = notes.checks_when_alone, {}
                for pile, checks in of_piles.items():
                    own = self._notes[pile]
                    found = (each for each in checks if each[0].verdict == "still-there")
                    own.checks = _in_order([*own.checks, *own.since_its_merge(found)])
                    own.inherited = _clean([*own.inherited, *checks])
                notes.regroupings.append(_Regrouping(entry.unix_s))
                notes.edits = dict(notes.edits.items() - notes.merged_edits.items())
                notes.merged_edits = {}

    def complete(
        self, bug: Bug, failures: Sequence[Failure], pile_of: Mapping[str, str]
    ) -> tuple[Bug, list[News]]:
        """Fills in the bug's state, its builds and what users have said of it.

        Also returns one piece of news for each time that it was fixed or came back. `pile_of` has
        the pile of each failure's job.
        """
        notes = self._notes.get(bug.bug) or _Notes()
        parts = self._parts_before_the_merge(notes, failures, pile_of)
        found = notes.since_its_merge(self._checks_that_reproduced(failures))
        # Two parts may each have left a duplicate to the other, which the merge has now listed.
        owing = [it for it in parts if self._owes_replays(it.checks)]
        merged_fix = [] if len(owing) > 1 else _check_that_fixed_all(parts)
        checks = _in_order([*merged_fix, *notes.checks, *found])
        seen = _sightings(failures, checks)
        news, fix = self._follow(bug.bug, seen, checks, notes.regroupings)
        is_fixed = bool(news) and news[-1].event == "fixed"
        latest_of_parts = (unix_s for it in parts for _, unix_s in _clean(it.checks)[-1:])
        is_merge_closed = self._not_closing.isdisjoint(latest_of_parts)
        closing = [it for it in checks if it[1] not in self._not_closing and it not in merged_fix]
        closings, _ = self._follow(bug.bug, seen, [*merged_fix * is_merge_closed, *closing])
        if fix is None:
            parts += self._parts_that_have_passed(bug, failures, pile_of)
            news, fix = self._fix_of_a_part(bug.bug, parts, seen)
        builds = sorted({each.build for each in seen if each.build}, key=self._age)
        latest, checked_unix_s = checks[-1] if checks else (None, None)
        is_back = bool(news) and news[-1].event == "came-back"
        state: BugState = (
            "muted" if notes.edits.get("muted") else "came-back" if is_back else bug.state
        )
        completed = replace(
            bug,
            state="fixed" if is_fixed else state,
            merged_tickets=self._notes_of_merged(bug, "ticket"),
            merged_titles=(*self._notes_of_merged(bug, "title"), *bug.merged_titles),
            **notes.edits,
            first_build=builds[0] if builds else None,
            last_build=builds[-1] if builds else None,
            fixed_build=fix.build if fix else None,
            fixed_unix_s=fix.unix_s if fix else None,
            back_build=news[-1].build if is_back else None,
            brought_in=notes.brought_in,
            check=latest,
            checked_unix_s=checked_unix_s,
            split_unix_s=notes.split_unix_s,
            returns=self._returns(failures, chain(notes.checks, *notes.checks_of_piles.values())),
            owes_replays=self._owes_replays(checks),
            is_closed=is_fixed and bool(closings) and closings[-1].event == "fixed",
            was_closed=bool(closings or (fix and fix.unix_s not in self._not_closing)),
            split_from=tuple(
                each for it in (bug.bug, *bug.merged) for each in self._notes[it].split_from
            ),
        )
        return completed, news

    def _notes_of_merged(self, bug: Bug, name: str) -> tuple[str, ...]:
        return tuple(filter(None, (self._notes[each].edits.get(name) for each in bug.merged)))

    def _owes_replays(self, checks: _Checks) -> bool:
        return not self._owing.isdisjoint(_clean(checks)[-1:])

    def was_split_since(self, bug: str, unix_s: float) -> bool:
        return any(each.unix_s > unix_s for each in self._notes.get(bug, _Notes()).regroupings)

    def may_close(self, bug: Bug, digest: str) -> bool:
        """Whether this is the current build of the bug's project, or the project has none.

        A campaign may be of a pull request, so it counts only where no night has ever run.
        """
        digests = self._current_digests(bug)
        return digest in digests or not digests

    def _current_digests(self, bug: Bug) -> set[str]:
        current = self._campaigns_build | self._nights_build
        return {current[project] for project in current if bug.is_of(project)}

    def why_it_predates(self, bug: Bug, check: FixCheck) -> str:
        """What shows that a build which is not the current one is older than the bug, if anything.

        An old version that is built again may get a digest that the farm has never seen.
        """
        if check.is_current or check.digest in self._current_digests(bug) or not bug.first_build:
            return ""
        if check.is_older:
            return f"its checkout does not descend from {bug.first_build}"
        ends = bug.first_build, bug.last_build or bug.first_build
        if all(map(check.checked_build.has_lower_version_than, ends)):
            return f"its version is lower than that of {bug.first_build}"
        label, since = check.checked_build.label, self._age(bug.first_build)
        if not label or label.endswith("-dirty") or label == bug.first_build.label:
            return ""
        alike = [it.build for it in self.stored if bug.is_of(it.target) and it.build.label == label]
        is_rebuilt = alike and check.checked_build not in alike
        if is_rebuilt and all(self._age(each) < since for each in alike):
            return f"its label was fuzzed only before {bug.first_build}"
        return ""

    def noted_unix_s(self, bug: str) -> float:
        """When the bug was given its ticket, or else its mute. It is 0 if it has neither."""
        notes = self._notes.get(bug) or _Notes()
        names = (name for name in ("ticket", "muted") if notes.edits.get(name))
        return notes.given_unix_s.get(next(names, ""), 0.0)

    def is_shown_in(self, build: Build, bug: str, failures: Sequence[Failure]) -> bool:
        checks = chain(*self._checks_by_pile(bug).values(), self._checks_that_reproduced(failures))
        found_in = (check.checked_build for check, _ in checks if check.verdict == "still-there")
        builds = {*found_in, *(each.build for each in failures)}
        return any(each and each.digest == build.digest for each in builds)

    def adds_nothing(self, failure: Failure, earlier: Failure) -> bool:
        """Whether a failure with no result cannot change the state of a bug that has the `earlier`.

        That is so if both are of one build, and the earlier came after every check and merge.
        Whatever fix this one could undo, the earlier has then undone already.
        """
        is_recent = min(earlier.submitted_unix_s, earlier.recorded_unix_s) > self._decided_unix_s
        is_unchecked = failure.job not in self._reproduced_by
        return is_recent and is_unchecked and failure.build == earlier.build

    def _returns(
        self, failures: Sequence[Failure], checks: Iterable[tuple[FixCheck, float]]
    ) -> tuple[str, ...]:
        """For each clean check, the job of the first result that shows the bug to be back."""
        fixes = [_Fix(unix_s, it.checked_build) for it, unix_s in checks if it.verdict == "fixed"]
        results = [each for each in failures if each.shape] if fixes else []
        sightings, jobs = _sightings(results, []), []
        for fix in fixes:
            for result, seen in zip(results, sightings, strict=True):
                if seen.unix_s > fix.unix_s and self._reopens(seen, fix):
                    jobs.append(result.job)
                    break
        return tuple(dict.fromkeys(jobs))

    def _checks_that_reproduced(self, failures: Iterable[Failure]) -> _Checks:
        return [check for each in failures for check in self._reproduced_by.get(each.job, ())]

    def _checks_by_pile(self, bug: str) -> dict[str, _Checks]:
        notes = self._notes[bug]
        earlier = notes.checks_of_piles or {bug: []}
        return {pile: [*checks, *notes.checks] for pile, checks in earlier.items()}

    def _clean_checks_of_all(self, bug: str) -> _Checks:
        """Lists them from when each of the bug's piles had had one. A split may take from any."""
        of_piles = [
            _clean([*checks, *self._notes[pile].inherited])
            for pile, checks in self._checks_by_pile(bug).items()
        ]
        since_unix_s = max(checks[0][1] if checks else math.inf for checks in of_piles)
        return _in_order([each for each in chain(*of_piles) if each[1] >= since_unix_s])

    def _parts_that_have_passed(
        self, bug: Bug, failures: Sequence[Failure], pile_of: Mapping[str, str]
    ) -> Iterator[_Part]:
        """Yields those of the bug's piles of which a result has passed another bug's check."""
        for pile in (bug.bug, *bug.merged):
            if inherited := self._notes[pile].inherited:
                own = [each for each in failures if pile_of[each.job] == pile]
                checks = [it for it in inherited if any(_has_passed(each, *it) for each in own)]
                yield _Part(checks, *self._follow(pile, _sightings(own, []), checks))

    def _parts_before_the_merge(
        self, notes: _Notes, failures: Sequence[Failure], pile_of: Mapping[str, str]
    ) -> list[_Part]:
        parts = []
        earlier = [each for each in failures if each.submitted_unix_s <= notes.merged_unix_s]
        for pile, noted in notes.checks_of_piles.items():
            own = [each for each in earlier if pile_of[each.job] == pile]
            found = self._checks_that_reproduced(own)
            checks = _in_order([*noted, *(it for it in found if it[1] <= notes.merged_unix_s)])
            parts.append(_Part(checks, *self._follow(pile, _sightings(own, checks), checks)))
        return parts

    def _fix_of_a_part(
        self, bug: str, parts: list[_Part], seen: list[_Sighting]
    ) -> tuple[list[News], _Fix | None]:
        """For a bug that is not fixed as a whole: a fix that one of its parts had, and the news
        that the bug has come back since, if it has.

        A merge says that they are one bug, so a failure of any part can undo the fix of another.
        """
        fixed = sorted(
            ((it.fix, it.checks) for it in parts if it.fix), key=lambda it: -it[0].unix_s
        )
        for fix, checks in fixed:
            own = [each for each in checks if each[1] == fix.unix_s]
            news, _ = self._follow(bug, [*seen, *_sightings((), checks)], own)
            if news and news[-1].event == "came-back":
                return news[-1:], fix
        return [], fixed[0][0] if fixed else None

    def _follow(
        self, bug: str, seen: list[_Sighting], checks: _Checks, others: Iterable[_Regrouping] = ()
    ) -> tuple[list[News], _Fix | None]:
        """Goes through a bug's fixes and failures in the order of time.

        Returns the news of each change of state, and the latest fix, whether or not that has held.
        """
        builds = {each.build for each in seen}
        failed_in = {build.digest for build in builds if build and build.digest}
        first_unix_s = min((self._age(build)[0] if build else 0.0 for build in builds), default=0.0)
        fixes = [
            _Fix(unix_s, check.checked_build)
            for check, unix_s in checks
            if check.verdict == "fixed"
            if check.is_current
            or self._age(check.checked_build)[0] >= first_unix_s
            or self._night_before[check, unix_s] >= first_unix_s
            or self._was_current(check, unix_s, failed_in)
            or check.digest in failed_in
        ]
        events: list[_Fix | _Sighting | _Regrouping] = [*fixes, *seen, *others]
        news: list[News] = []
        fix, is_fixed, since_unix_s = None, False, 0.0
        for event in sorted(events, key=lambda each: each.unix_s):
            if isinstance(event, _Sighting):
                if fix and is_fixed and self._reopens(event, fix):
                    news.append(News(bug, "came-back", event.build, since_unix_s))
                    is_fixed = False
            elif isinstance(event, _Regrouping):
                since_unix_s = event.unix_s
                if fix and not is_fixed:
                    news[-1] = replace(news[-1], since_unix_s=since_unix_s)
            elif not is_fixed:  # later clean checks do not move the build that fixed it
                fix, is_fixed, since_unix_s = (
                    event,
                    event.build.digest not in failed_in,
                    event.unix_s,
                )
                news.append(News(bug, "fixed", fix.build, since_unix_s))
                if not is_fixed:
                    news.append(News(bug, "came-back", fix.build, since_unix_s))
        return news, fix

    def _reopens(self, seen: _Sighting, fix: _Fix) -> bool:
        """Whether a failure shows that a bug which was marked as fixed has come back.

        It does if it is in the fixed build itself or an unknown one. Otherwise it must have been
        recorded after the fix, in a build that first appeared after it or that a night's fuzzing
        was begun on since.
        """
        if seen.build is None or seen.build.digest == fix.build.digest:
            return True
        return min(seen.recorded_unix_s, self._current_unix_s(seen.build)) > fix.unix_s

    def _note_fuzzing(self, stored: records.StoredBuild) -> None:
        """A target's name may hold its version, so a build follows those of kindred names too."""
        for build, current in list(self._current.items()):
            if build != stored.build and begin_alike(current.target, stored.target):
                del self._current[build]
            else:
                current.fuzzed_since.add(stored.build.digest)

    def _was_current(self, check: FixCheck, unix_s: float, failed_in: set[str]) -> bool:
        """Whether a check was of the latest night's build. Whatever their names, that build is
        outdated by one that has shown the bug and has been fuzzed since.
        """
        fuzzed_since = self._checks_of_current.get((check, unix_s))
        return fuzzed_since is not None and fuzzed_since.isdisjoint(failed_in)

    def _current_unix_s(self, build: Build) -> float:
        """When a build last became the current one: by appearing, or by being a night's."""
        return max(self._age(build)[0], self._last_night_unix_s.get(build, 0))

    def _age(self, build: Build) -> tuple[float, str, str]:
        return self._appeared_unix_s[build], build.digest, build.label

    def _note_build(self, build: Build, unix_s: float) -> bool:
        is_earlier = unix_s < self._appeared_unix_s.get(build, float("inf"))
        if is_earlier:
            self._appeared_unix_s[build] = unix_s
        return is_earlier


def _in_order(checks: _Checks) -> _Checks:
    return sorted(dict.fromkeys(checks), key=lambda each: each[1])


def _clean(checks: _Checks) -> _Checks:
    return _in_order([each for each in checks if each[0].verdict == "fixed"])


def _has_passed(failure: Failure, check: FixCheck, unix_s: float) -> bool:
    """Whether this is a result that a clean check has cleared. One of that very build is not."""
    is_of_that_build = failure.build is not None and failure.build.digest == check.digest
    return bool(failure.shape) and failure.submitted_unix_s < unix_s and not is_of_that_build


def _check_that_fixed_all(parts: list[_Part]) -> _Checks:
    """The check that fixed the last part of a merged bug, if each part was fixed by then.

    Otherwise there is none, since a check of one part says nothing of another.
    """
    fixed_by: _Checks = []
    for checks, news, fix in parts:
        if fix is None or news[-1].event == "came-back":
            return []
        fixed_by += [each for each in checks if each[1] == fix.unix_s]
    return sorted(fixed_by, key=lambda each: each[1])[-1:]


def _sightings(failures: Iterable[Failure], checks: _Checks) -> list[_Sighting]:
    seen = [_Sighting(each.submitted_unix_s, each.recorded_unix_s, each.build) for each in failures]
    still_there = ((check, unix_s) for check, unix_s in checks if check.verdict == "still-there")
    return seen + [_Sighting(unix_s, unix_s, check.checked_build) for check, unix_s in still_there]
