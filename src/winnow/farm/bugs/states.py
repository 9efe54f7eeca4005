"""Works out a bug's state from the facts about its failures (facts.py). It is a pure function.

A bug is *fixed* once each of its piles has passed, with every road that it had by then. It is
*closed* once the builds that passed were its project's current ones. It has *come back* if it is
then seen in a build that should have the fix. Say that it is seen in v1, and that Tuesday's night
finds v2 clean:

    a trace of v1 is submitted on Wednesday            still closed: v1 was known before the check
    Monday's trace of an unknown build is submitted    still closed: it is older than the check
    a trace of v2 turns up, whenever it was recorded   came back: the check was wrong
    a night is begun on any build, and finds it        came back: that is the current build
    v3 appears on Wednesday, and fails                 came back: its version says that it is later
    pr-12 appears on Wednesday, and fails              still closed, and it *may be back*

The order of the last two builds is not known, since a branch may have set out before the fix. The
next night settles that. A project with no nights has none to wait for, so there each new build is
taken to follow the fix.

A pass counts for nothing if its build is older than every build that has shown the bug, or than
the one in which it has come back.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from functools import cache
from operator import attrgetter
from typing import NamedTuple

from msgspec.structs import replace

from winnow.farm.bugs.builds import Builds, identity_of
from winnow.farm.bugs.facts import BuildFacts, StoredCheck
from winnow.farm.bugs.records import Bug, Failure, News
from winnow.trace.targets.build import Build

_NO_PILE = ""


class BugStanding(NamedTuple):
    bug: Bug
    news: list[News]  # of each time that it was fixed or came back
    # The digests of the builds that have shown it, each with whether that was in an upgrade.
    seen_in: set[tuple[str, bool]]


class _Sighting(NamedTuple):
    """A failure, or a check that has reproduced one."""

    unix_s: float  # when the farm heard of it
    recorded_unix_s: float
    build: Build | None  # an earlier version of Winnow noted none
    pile: str
    result: str = ""  # its job, if that has a result
    is_of_an_upgrade: bool = False  # so the fault may be that of the build before
    is_aside: bool = False
    is_current: bool = False  # its check says that this is the current build
    is_shown: bool = True  # False for a check that was made of its part before a merge


class _Pass(NamedTuple):
    unix_s: float
    check: StoredCheck
    piles: frozenset[str]  # for a past fix it is _NO_PILE


def standing_of(
    bug: Bug,
    failures: Sequence[Failure],
    pile_of: Mapping[str, str],
    facts: BuildFacts,
    builds: Builds,
) -> BugStanding:
    """Fills in the bug's state and its builds. `failures` are all that it has, the oldest first."""
    by_pile: dict[str, list[Failure]] = defaultdict(list)
    for each in failures:
        by_pile[pile_of[each.job]].append(each)
    checks = {pile: _checks_of(pile, own, facts) for pile, own in by_pile.items()}
    merged_unix_s = facts.merged_unix_s.get(bug.bug, 0.0)
    every = [
        each for it in by_pile for each in _sightings(it, by_pile[it], checks[it], merged_unix_s)
    ]
    every.sort(key=attrgetter("unix_s"))
    seen = [each for each in every if not each.is_aside]
    in_builds = [*dict.fromkeys(each.build for each in seen if each.build and each.is_shown)]
    in_builds.sort(key=lambda each: (builds.appeared_unix_s(each), each.digest))

    @cache
    def failing_builds(piles: frozenset[str]) -> list[Build]:
        """It is empty if one failure names no build, since that may be older than any."""
        shown_in = {each.build for each in seen if each.pile in piles or _NO_PILE in piles}
        named = sorted(filter(None, shown_in), key=builds.appeared_unix_s)
        return named if len(named) == len(shown_in) else []

    def counts(passed: _Pass) -> bool:
        check, failing = passed.check, failing_builds(passed.piles)
        return check.told.is_current or not builds.predates(check.build, check.unix_s, failing)

    course = _Course(bug, {*by_pile}, seen, builds)
    passes = [*filter(counts, _passes(by_pile, checks, facts))]
    events: list[_Pass | _Sighting] = [*passes, *seen] if passes else []
    for event in sorted(events, key=attrgetter("unix_s")):
        course.take_pass(event) if isinstance(event, _Pass) else course.take_sighting(event)

    told = (each for of_pile in checks.values() for each in of_pile if not each.is_aside)
    latest = max(told, key=attrgetter("unix_s"), default=None)
    bug = replace(
        course.bug(),
        first_build=in_builds[0] if in_builds else None,
        last_build=in_builds[-1] if in_builds else None,
        check=latest.told if latest else None,
        checked_unix_s=latest.unix_s if latest else None,
    )
    seen_in = {(each.build.digest, each.is_of_an_upgrade) for each in every if each.build}
    return BugStanding(bug, course.news, seen_in)


def _checks_of(
    pile: str, failures: list[Failure], facts: BuildFacts
) -> dict[StoredCheck, list[Failure]]:
    """The checks that speak of a pile, each with those of its failures that it speaks of."""
    named: dict[StoredCheck, list[Failure]] = defaultdict(list)
    for failure in failures:
        for check in facts.of_job(failure.job):
            named[check].append(failure)
    return dict.fromkeys(facts.of_pile(pile), failures) | named


def _sightings(
    pile: str, failures: list[Failure], checks: Mapping[StoredCheck, object], merged_unix_s: float
) -> Iterator[_Sighting]:
    for each in failures:
        times, result = (each.submitted_unix_s, each.recorded_unix_s), each.shape and each.job
        yield _Sighting(*times, each.build, pile, result or "", each.is_of_an_upgrade)
    for check in checks:
        if check.told.verdict == "still-there":
            seen = _Sighting(
                check.unix_s, check.unix_s, check.build, pile, is_current=check.told.is_current
            )
            yield seen._replace(is_aside=check.is_aside, is_shown=check.unix_s > merged_unix_s)


def _passes(
    by_pile: Mapping[str, list[Failure]],
    checks: Mapping[str, Mapping[StoredCheck, list[Failure]]],
    facts: BuildFacts,
) -> Iterator[_Pass]:
    """Yields each clean check with the piles that it has left nothing out of."""
    piles: dict[StoredCheck, set[str]] = defaultdict(set)
    roads: dict[StoredCheck, set[str | None]] = defaultdict(set)
    for of_pile in checks.values():
        for check in filter(attrgetter("is_named"), of_pile):
            roads[check].update(each.shape for each in of_pile[check])
    for pile, failures in by_pile.items():
        results = [each for each in failures if each.shape]
        listed_unix_s = {it.shape: it.ended_unix_s for it in sorted(results, key=_ended)[::-1]}
        for check, cleared in checks[pile].items():
            if not check.is_clean or check.is_aside:
                continue
            if not check.is_named:
                is_whole = True
            elif due := {road for road, unix_s in listed_unix_s.items() if unix_s <= check.unix_s}:
                is_whole = due <= roads[check]
            else:  # nothing says that these failures are alike, so each one must have passed
                is_whole = len(cleared) >= sum(_ended(it) <= check.unix_s for it in failures)
            if is_whole:
                piles[check].add(pile)
        for check in facts.past_fixes_of(pile):
            earlier = (each for each in results if each.submitted_unix_s < check.unix_s)
            if any(not each.build or each.build.digest != check.told.digest for each in earlier):
                piles[check].add(_NO_PILE)
    return (_Pass(check.unix_s, check, frozenset(passed)) for check, passed in piles.items())


def _ended(failure: Failure) -> float:
    return failure.ended_unix_s


class _Course:
    """Goes through a bug's passes and sightings in the order of time."""

    def __init__(self, bug: Bug, piles: set[str], seen: list[_Sighting], builds: Builds) -> None:
        self.news: list[News] = []
        self._bug = bug
        self._piles = piles
        self._seen = seen
        self._builds = builds
        self._nights_since_unix_s = builds.first_night_unix_s((bug.target, *bug.other_targets))
        self._seen_in: dict[str, dict[str, _Sighting]] = defaultdict(dict)  # by digest and pile
        for each in seen:
            if each.build and each.build.digest and not each.is_of_an_upgrade:
                self._seen_in[each.build.digest].setdefault(each.pile, each)
        # By pile: the passes that no sighting has undone. Those before a closing one are dropped.
        self._standing: dict[str, list[StoredCheck]] = {}
        self._passed_in: dict[str, StoredCheck] = {}  # by digest, since it last came back
        self._fix: StoredCheck | None = None
        self._fix_of_a_part: StoredCheck | None = None  # the latest, while the whole is not fixed
        self._undone: list[StoredCheck] = []
        self._closed_unix_s: float | None = None
        self._maybe_back_in: Build | None = None

    @property
    def _last_event(self) -> str:
        return self.news[-1].event if self.news else ""

    def take_pass(self, passed: _Pass) -> None:
        check, was_fixed = passed.check, self._last_event == "fixed"
        against = self._seen_in.get(check.told.digest, {})
        if was_fixed and (against or passed.piles == {_NO_PILE}):
            return
        if check.is_named and self._predates_its_return(check):
            return
        had_passed = passed.piles <= self._standing.keys()
        for pile in passed.piles:
            earlier = [] if check.closes else self._standing.get(pile, [])
            self._standing[pile] = [*earlier, check]
        self._passed_in[identity_of(check.build)] = check
        if check.closes:
            self._closed_unix_s = self._closed_unix_s or check.unix_s
            self._maybe_back_in = None
        # Later clean checks do not move the build that fixed it.
        if not was_fixed and all(self._holds_in(check.build, pile) for pile in self._piles):
            self._fix, self._fix_of_a_part = check, None
            self._standing.pop(_NO_PILE, None)
            self.news.append(News(self._bug.bug, "fixed", check.build, *[check.unix_s] * 2))
        elif not (had_passed or was_fixed):
            self._fix_of_a_part = check
            self._fix = self._fix if self.news else check
        for sighting in against.values():
            if sighting.pile in passed.piles or (
                sighting.is_shown and sighting.unix_s <= check.unix_s
            ):
                self.take_sighting(sighting._replace(unix_s=check.unix_s))

    def _predates_its_return(self, check: StoredCheck) -> bool:
        back_in = self.news[-1].build if self._last_event == "came-back" else None
        if back_in is None or check.told.is_current:
            return False
        return self._builds.predates(check.build, check.unix_s, [back_in])

    def _holds_in(self, build: Build, pile: str) -> bool:
        """Whether the pile has passed on this build, or has a fix that later builds inherit."""
        return any(
            each.closes or not each.is_named or identity_of(each.build) == identity_of(build)
            for each in self._standing.get(pile, ())
        )

    def take_sighting(self, seen: _Sighting) -> None:
        if not self._standing:
            return
        checks = [each for of_pile in self._standing.values() for each in of_pile]
        closed_unix_s = max((each.unix_s for each in checks if each.closes), default=0.0)
        checks = [each for each in checks if each.unix_s >= closed_unix_s]
        if seen.build and (wrong := self._passed_in.get(identity_of(seen.build))):
            checks.append(wrong)
        answers = {self._should_have_fix(seen, each) for each in checks}
        if True not in answers:
            if None in answers and closed_unix_s:
                self._maybe_back_in = seen.build
            return
        # A merge says that its piles are one bug, so a failure of any undoes the fix of another.
        for pile in (seen.pile, _NO_PILE):
            self._standing.pop(pile, None)
        self._passed_in, self._maybe_back_in = {}, None
        if self._fix_of_a_part and self._should_have_fix(seen, self._fix_of_a_part):
            self._fix = self._fix_of_a_part
        assert self._fix is not None
        if self._last_event != "came-back":
            times = seen.unix_s, self._fix.unix_s
            self.news.append(News(self._bug.bug, "came-back", seen.build, *times))
            self._undone.append(self._fix)

    def _should_have_fix(self, seen: _Sighting, fix: StoredCheck) -> bool | None:
        """Whether the build that has failed is the one that passed, or follows that. It is None if
        their order is not known.
        """
        build, builds = seen.build, self._builds
        if build is None:
            return True
        if identity_of(build) == identity_of(fix.build):
            return None if seen.is_of_an_upgrade else True
        if seen.is_current and fix.closes and fix.is_named:
            return True
        # Earlier releases let a rollback count for the failures before it too.
        night_unix_s = builds.last_night_unix_s(build, seen.unix_s if fix.is_named else math.inf)
        if (
            min(seen.recorded_unix_s, max(builds.appeared_unix_s(build), night_unix_s))
            <= fix.unix_s
        ):
            return False
        if seen.is_of_an_upgrade:
            return None
        # After a check that names no failure, any later build counts, as in earlier releases.
        if not fix.is_named or (fix.closes and night_unix_s > fix.unix_s):
            return True
        if build.has_lower_version_than(fix.build):
            return False
        has_no_nights = seen.unix_s < self._nights_since_unix_s
        return fix.build.has_lower_version_than(build) or has_no_nights or None

    def bug(self) -> Bug:
        is_fixed, is_back = self._last_event == "fixed", self._last_event == "came-back"
        are_closed = (any(each.closes for each in checks) for checks in self._standing.values())
        is_closed = is_fixed and all(are_closed)
        returns = dict.fromkeys(filter(None, map(self._first_result_against, self._undone)))
        return replace(
            self._bug,
            state="fixed" if is_fixed else "came-back" if is_back else self._bug.state,
            fixed_build=self._fix.build if self._fix else None,
            fixed_unix_s=self._fix.unix_s if self._fix else None,
            back_build=self.news[-1].build if is_back else None,
            maybe_back_build=self._maybe_back_in if is_closed else None,
            returns=tuple(returns),
            is_closed=is_closed,
            was_closed=self._closed_unix_s is not None,
            closed_unix_s=self._closed_unix_s,
        )

    def _first_result_against(self, fix: StoredCheck) -> str:
        later = (each for each in self._seen if each.result and each.unix_s > fix.unix_s)
        return next((each.result for each in later if self._should_have_fix(each, fix)), "")
