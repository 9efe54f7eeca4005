"""Knows a team's builds, and is the only place that says which of two is the later. No I/O.

A build is its digest. The farm is told which build of a project is the *current* one, by a night or
by `winnow fixed --current`. It also knows when it first heard of each build, and so that a build
which it knew before a fix cannot have lost that fix.

Beyond that it has only the user's word: labels such as "v2.0" and "v2.1" state an order. If neither
tells, the order is not known, since the build may be a branch that set out before the fix.

All times are by the farm's own clock (`storage/access/clock.py`), except the date of a trace that a
user has submitted. If that date lies in the future, it is ignored.
"""

import math
from bisect import bisect_right
from collections.abc import Iterable, Sequence

from winnow.farm.bugs.records import Bug, FixCheck, StoredBuild
from winnow.trace.targets.build import Build
from winnow.trace.targets.projects import begin_alike


def identity_of(build: Build) -> str:
    """A check that is sent through the API may have no digest, and then only its label names it."""
    return build.digest or build.label


class Builds:
    def __init__(self) -> None:
        self.stored: list[StoredBuild] = []  # of campaigns and nights, oldest first
        self._stored_unix_s: list[float] = []  # of each of those
        self._appeared_unix_s: dict[str, float] = {}  # these two by digest
        self._nights: dict[str, list[int]] = {}  # as places in `stored`
        self._first_night_unix_s: dict[str, float] = {}  # these three by project
        self._of_last_night: dict[str, str] = {}
        self._of_last_campaign: dict[str, str] = {}

    def take(self, build: Build, unix_s: float) -> bool:
        """Notes that the build existed at that time. True if it was thought to be younger."""
        known_unix_s = self._appeared_unix_s.get(identity_of(build), unix_s)
        self._appeared_unix_s[identity_of(build)] = min(known_unix_s, unix_s)
        return unix_s < known_unix_s

    def take_stored(self, stored: StoredBuild, is_nights: bool, unix_s: float) -> None:
        if is_nights:
            self._nights.setdefault(stored.build.digest, []).append(len(self.stored))
            self._first_night_unix_s.setdefault(stored.target, unix_s)
        latest = self._of_last_night if is_nights else self._of_last_campaign
        latest[stored.target] = stored.build.digest
        self.stored.append(stored)
        self._stored_unix_s.append(unix_s)

    @property
    def with_nights(self) -> list[str]:
        """The digests of the builds that have had a night."""
        return [*self._nights]

    def appeared_unix_s(self, build: Build) -> float:
        return self._appeared_unix_s[identity_of(build)]

    def last_night_unix_s(self, build: Build, by_unix_s: float) -> float:
        """When a night had last made it the current build, by that time. It is 0 if none had."""
        begun = (self._stored_unix_s[at] for at in self._nights.get(build.digest, ()))
        return max((each for each in begun if each <= by_unix_s), default=0.0)

    def first_night_unix_s(self, projects: Iterable[str]) -> float:
        return min(self._first_night_unix_s.get(each, math.inf) for each in projects)

    def current_of(self, bug: Bug) -> set[str]:
        """The digests of the current builds of the bug's projects.

        A campaign may be of a pull request, so it counts only where no night has ever run.
        """
        current = self._of_last_campaign | self._of_last_night
        return {digest for project, digest in current.items() if bug.is_of(project)}

    def is_said_to_predate(self, check: FixCheck, bug: Bug) -> bool:
        """Whether git or its version shows that a checked build is older than the bug.

        An old release that is built again may get a digest that the farm has never seen.
        """
        if check.is_current or check.digest in self.current_of(bug) or not bug.first_build:
            return False
        ends = bug.first_build, bug.last_build or bug.first_build
        return check.is_older or all(map(check.checked_build.has_lower_version_than, ends))

    def predates(self, build: Build, unix_s: float, failing: Sequence[Build]) -> bool:
        """Whether at that time `build` was older than all of the `failing` ones, the oldest first.

        A night makes its build as new as that night. It even stays the newest until one of those,
        or another build of its own project, is fuzzed.
        """
        first_unix_s = self.appeared_unix_s(failing[0]) if failing else 0.0
        if self.appeared_unix_s(build) >= first_unix_s:
            return False
        end = bisect_right(self._stored_unix_s, unix_s)
        night = max((at for at in self._nights.get(build.digest, ()) if at < end), default=None)
        if night is None:
            return True
        name, digests = self.stored[night].target, {each.digest for each in failing}
        return self._stored_unix_s[night] < first_unix_s and any(
            each.build.digest in digests or begin_alike(each.target, name)
            for each in self.stored[night:end]
            if each.build.digest != build.digest
        )
