"""Says which replays of known bugs, and which bisections, a night still needs. No I/O.

That follows from the night's record and the list of bugs alone, so any coordinator can carry on.

    a bug of the night's project            is replayed, and the outcome is recorded
    ... that was last seen in this build    needs no replay
    one that is listed, reopened or merged  is replayed, but nothing is recorded: it may come from
        during the night                        a newer build, and this must not pass for its fix
    one of the project's former names       is replayed, and nothing is recorded
    one that the night has found, in the    is bisected over the earlier builds
        first build that has shown it
"""

import math
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from winnow.farm.bugs.records import Bug, StoredBuild
from winnow.farm.intake.shapes import DueReplay, Finding, ReplayedBug
from winnow.farm.model.jobs import LONGEST_UNTOLD, Checks, Job, NightTerms

# What a replay's finding is called, for a bug that was open and for one that was fixed.
_WORDS: tuple[tuple[Finding, Finding], ...] = (("still-there", "back"), ("gone", "still-fixed"))


def due_replays(night: Job, bugs: Sequence[Bug], nights: Iterable[Job]) -> list[DueReplay]:
    """`bugs` and `nights` are all of its team's. `nights` is read only if it is needed."""
    checks = night.checks
    if checks is None or checks.phase != "awaited":
        return []
    covered = {*checks.covered}
    listed = [bug for bug in bugs if bug.state != "unsorted"]
    own = [bug for bug in listed if bug.is_of(night.target)]
    due = []
    for bug in (bug for bug in own if not covered.issuperset(bug.parts)):
        is_first = bug.bug not in covered
        is_seen = bug.state != "fixed" and bug.last_build == night.build
        if not is_seen or (is_first and bug.bug in checks.was_fixed):
            # A check may split a bug, and what it leaves open is as old as that bug.
            is_old = not checks.was_fixed.keys().isdisjoint((bug.bug, *bug.split_from))
            due.append(DueReplay(bug, may_record=is_first and is_old))
    others = [
        bug
        for bug in listed
        if not (bug.is_of(night.target) or bug.state == "muted" or covered.issuperset(bug.parts))
    ]
    # While its name has no bug, a target may be any controller under a new name.
    if own and (later := [bug for bug in others if bug.bug not in checks.was_fixed]):
        asked = [bug for bug in others if bug.bug in checks.was_fixed]
        others = asked + of_former_names(night.target, later, nights)
    return due + [DueReplay(bug, may_record=False) for bug in others]


def of_former_names(name: str, bugs: Sequence[Bug], nights: Iterable[Job]) -> list[Bug]:
    """Those that are older than this name's first night, if their name has had no night since.

    One that has is of a living branch, whose own nights look after its bugs.
    """
    begun = [(job.submitted_unix_s, job.target) for job in nights]
    since_unix_s = min((at_unix_s for at_unix_s, its in begun if its == name), default=math.inf)
    living = {its for at_unix_s, its in begun if at_unix_s > since_unix_s}
    return [bug for bug in bugs if bug.target not in living and bug.first_unix_s < since_unix_s]


def to_bisect(night: Job, bugs: Sequence[Bug], stored: Iterable[StoredBuild]) -> list[Bug]:
    """The bugs that were first seen in the night's build, unless no build was stored before it."""
    checks = night.checks
    if checks is None or checks.phase == "over" or night.build is None:
        return []
    oldest = next((each.build for each in stored if each.target == night.target), night.build)
    if oldest.digest == night.build.digest:
        return []
    new = (bug for bug in bugs if bug.shape and bug.first_build == night.build)
    return [bug for bug in new if bug.bug not in checks.bisected]


def as_of_the_request(found: ReplayedBug, checks: Checks) -> ReplayedBug:
    """Words a finding by the state that its bug had when the night was asked for.

    The night's own fuzzing, or a coordinator that was lost in the middle of this check, may have
    changed that state since.
    """
    for words in _WORDS:
        if found.finding in words and found.bug in checks.was_fixed:
            return replace(found, finding=words[checks.was_fixed[found.bug]])
    return found


def terms_of(found: ReplayedBug) -> NightTerms:
    """What a finding adds to the evidence for a night's verdict."""
    match found.finding:
        case "back" | "still-there":
            return NightTerms(present=(found.bug,))
        case "gone" | "still-fixed":
            return NightTerms(absent=found.parts)
        case "inconclusive":
            return NightTerms(untold={found.bug: found.reason[:LONGEST_UNTOLD]})
    return NightTerms()
