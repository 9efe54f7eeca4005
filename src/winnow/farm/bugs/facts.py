"""Keeps what replays have shown of each failure on each build. No I/O.

    on one digest, a failure   if
    was seen                   it was recorded there, or a check has reproduced it there
    was clean                  a check has replayed it there, and has found the bug gone
    is not known               neither holds, whatever has become of the rest of its bug

A check names the failures that it speaks of, so its facts stay with those in any merge or split.

A check may also name none, as all those of releases up to 8211b88c do. It then speaks of the piles
that its bug had. Nothing says which of their failures it has replayed. So if they are parted,
each part keeps it only as a *past fix*: it is open, but `regress` replays it, and it can come back.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from winnow.farm.bugs import records
from winnow.farm.bugs.builds import identity_of
from winnow.farm.bugs.records import Entry, Failure, FixCheck, MetViolation
from winnow.trace.targets.build import Build

# What must have been replayed: a job, any failure of a pile, any result of a road, or any result of
# a road that was found in a certain build.
_Need = tuple[str, ...]


class StoredCheck(NamedTuple):
    unix_s: float
    told: FixCheck
    closes: bool  # it was of the project's current build
    is_aside: bool  # it says what that build has, and changes no bug's state
    is_named: bool  # it names the failures that it speaks of
    was_merged: bool  # its bug had several piles

    @property
    def build(self) -> Build:
        return self.told.checked_build

    @property
    def is_clean(self) -> bool:
        return self.told.verdict == "fixed"


class BuildFacts:
    def __init__(self, pile_of: Mapping[str, str]) -> None:
        """The caller keeps `pile_of` up to date: the pile of each job."""
        self._pile_of = pile_of
        self._of_jobs: dict[str, list[StoredCheck]] = defaultdict(list)
        self._of_piles: dict[str, list[StoredCheck]] = defaultdict(list)
        self._past_fixes: dict[str, list[StoredCheck]] = defaultdict(list)  # by pile
        self._met: dict[str, dict[MetViolation, None]] = defaultdict(dict)  # by digest
        self.merged_unix_s: dict[str, float] = {}  # by bug: when another was last merged into it

    def take_entry(self, entry: Entry, piles: Sequence[str]) -> None:
        """`piles` are those of the bug that is checked or parted, as it was before this entry."""
        match entry.decision:
            case records.Checked() as checked:
                jobs, told = checked.named_jobs, checked.check
                is_merged = len(piles) > 1
                check = StoredCheck(
                    entry.unix_s, told, checked.closes, checked.is_aside, bool(jobs), is_merged
                )
                for name in jobs or piles:
                    (self._of_jobs if jobs else self._of_piles)[name].append(check)
                self._met[told.digest] |= dict.fromkeys(checked.met)
            case records.Split(made):
                clean = [self._clean_checks_of(pile) for pile in piles]
                if all(clean):  # the failures may be of any of these piles
                    since_unix_s = max(min(it.unix_s for it in checks) for checks in clean)
                    later = {it for checks in clean for it in checks if it.unix_s >= since_unix_s}
                    self._past_fixes[made] = [*later]
            case records.Merged(_, into):
                self.merged_unix_s[into] = entry.unix_s
            case records.Unmerged(bug):
                self.merged_unix_s.pop(bug, None)
                for pile in piles:
                    checks = self._of_piles[pile]
                    shared = [each for each in checks if each.is_clean and each.was_merged]
                    self._past_fixes[pile] += shared
                    self._of_piles[pile] = [each for each in checks if each not in shared]

    def _clean_checks_of(self, pile: str) -> list[StoredCheck]:
        checks = *self.of_pile(pile), *self.past_fixes_of(pile)
        return [each for each in checks if each.is_clean and not each.is_aside]

    def of_job(self, job: str) -> Sequence[StoredCheck]:
        return self._of_jobs.get(job, ())

    def of_pile(self, pile: str) -> Sequence[StoredCheck]:
        return self._of_piles.get(pile, ())

    def past_fixes_of(self, pile: str) -> Sequence[StoredCheck]:
        return self._past_fixes.get(pile, ())

    def met_in(self, build: Build) -> list[MetViolation]:
        """The violations that replays of known bugs have met in this build, besides their own."""
        return [*self._met.get(build.digest, ())]

    def _passes_of(self, failure: Failure) -> list[StoredCheck]:
        """The checks in which this failure was clean."""
        checks = *self.of_job(failure.job), *self.of_pile(self._pile_of[failure.job])
        return [
            each
            for each in checks
            if each.is_clean and (each.is_named or failure.ended_unix_s <= each.unix_s)
        ]

    def retired_unix_s(self, failure: Failure) -> float:
        """When it first passed on its project's current build, or infinity if it never has.

        A later build need only pass one result of its road, or else each night would replay every
        trace that has ever failed.
        """
        closing = (each.unix_s for each in self._passes_of(failure) if each.closes)
        return min((each for each in closing if failure.ended_unix_s <= each), default=math.inf)

    def unmet_needs(
        self, failures: Iterable[Failure], build: Build, began_unix_s: float, since_unix_s: float
    ) -> dict[_Need, str]:
        """What a night has yet to see clean on its build, before that is free of these failures.

        Each need comes with the job of the first failure that has it.

        Only the replays that were made after `since_unix_s` count. Failures may go on coming from
        other builds for as long as the night lasts. So of those that have come since it began, it
        needs only one result for each road and build, and the next night replays the rest.
        """
        needs, met = dict[_Need, str](), set[_Need]()
        for failure in failures:
            job, pile = (failure.job,), (self._pile_of[failure.job],)
            road = (failure.shape,) if failure.shape else pile
            found_in = identity_of(failure.build) if failure.build else ""
            road_of_build = (*road, found_in) if failure.shape else pile
            passes = (it for it in self._passes_of(failure) if it.unix_s >= since_unix_s)
            if any(each.told.digest == build.digest for each in passes):
                met |= {job, pile, road, road_of_build}
                continue
            if failure.submitted_unix_s > began_unix_s:
                own = {pile, road_of_build}
            else:
                own = {pile, road} if self.retired_unix_s(failure) <= began_unix_s else {job}
            for need in own:
                needs.setdefault(need, failure.job)
        return {need: first for need, first in needs.items() if need not in met}
