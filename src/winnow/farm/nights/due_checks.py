"""Says which replays of known bugs, and which bisections, a night still needs. No I/O.

That follows from the night's record and the facts about its build, so any coordinator can carry on.

    a bug of the night's project            is replayed until all that it has is clean on this build
    ... that was seen in this build         needs no replay, unless it is fixed or has several roads
    ... that came with a newer build        is replayed, but that cannot pass for its fix
    one of the project's former names       is replayed, and its state is left alone
    one that the night has found, in the    is bisected over the earlier builds
        first build that has shown it

The checks of an ended night, which a repeated command asks for, change no bug's state either.
"""

import math
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from winnow.farm.bugs.records import Bug, StoredBuild
from winnow.farm.bugs.sorting import Sorter
from winnow.farm.intake.shapes import DueReplay, Finding, ReplayedBug
from winnow.farm.model.jobs import Checks, Job

# What a replay's finding is called, for a bug that was open and for one that was fixed.
_WORDS: tuple[tuple[Finding, Finding], ...] = (("still-there", "back"), ("gone", "still-fixed"))


def due_replays(night: Job, sorter: Sorter, nights: Iterable[Job]) -> list[DueReplay]:
    """`nights` are all of its team's, and are read only if they are needed."""
    checks = night.checks
    if checks is None or checks.phase != "awaited":
        return []
    listed = [bug for bug in sorter.bugs(0.0) if bug.state != "unsorted"]
    own = [bug for bug in listed if bug.is_of(night.target)]
    others = [bug for bug in listed if not (bug.is_of(night.target) or bug.state == "muted")]
    covered = {*checks.covered}
    needs = {bug.bug: _needs_of(bug, night, sorter) for bug in (*own, *others)}
    needs = {bug: named for bug, named in needs.items() if named and named not in covered}
    others = [bug for bug in others if bug.bug in needs]
    # While its name has no bug, a target may be any controller under a new name.
    if own and (later := [bug for bug in others if bug.bug not in checks.was_fixed]):
        asked = [bug for bug in others if bug.bug in checks.was_fixed]
        others = asked + of_former_names(night.target, later, nights)
    due = (bug for bug in (*own, *others) if bug.bug in needs)
    return [DueReplay(bug, needs[bug.bug], _may_fix(bug, night, sorter)) for bug in due]


def _needs_of(bug: Bug, night: Job, sorter: Sorter) -> str:
    """Names what the night has to replay of a bug. It is empty if there is nothing.

    A check that leaves this name as it was has done all that it can, and is not made again.
    """
    assert night.night and night.checks and night.build
    checks, terms, began_unix_s = night.checks, night.night.terms, night.submitted_unix_s
    # A bug that was due at the request gets a finding, whatever has become known since.
    is_asked = bug.bug in checks.was_fixed or bug.bug in terms.untold or bug.bug in terms.in_doubt
    if sorter.was_seen_in(bug.bug, night.build):
        is_asked |= bug.state == "fixed" and not checks.is_repeated
        # The build may have fixed one road and brought in another, which is then a new bug.
        is_asked |= bug.shapes > 1 and _may_fix(bug, night, sorter)
    elif needs := sorter.unmet_needs(bug.bug, night.build, began_unix_s, began_unix_s):
        return needs
    else:  # an overlapping night's replays have cleared this build, and may not have closed the bug
        is_asked |= not bug.is_closed and _may_fix(bug, night, sorter)
    return bug.bug if is_asked else ""


def _may_fix(bug: Bug, night: Job, sorter: Sorter) -> bool:
    """A bug of a later time or build may be one that the night's build has never had."""
    assert night.checks is not None
    origin = bug.back_build or bug.first_build
    is_newer = origin and sorter.builds.appeared_unix_s(origin) > night.submitted_unix_s
    is_old = bug.first_unix_s <= night.submitted_unix_s and not is_newer
    return is_old and bug.is_of(night.target) and not night.checks.is_repeated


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
    first_in = {bug.bug: bug.first_build and bug.first_build.digest for bug in bugs}
    new = (bug for bug in bugs if bug.shape and first_in[bug.bug] == night.build.digest)
    return [bug for bug in new if bug.bug not in checks.bisected]


def as_of_the_request(found: ReplayedBug, checks: Checks, bug: Bug) -> ReplayedBug:
    """Words a finding by the state that its bug had when the night was asked for.

    The night's own fuzzing, or a coordinator that was lost in the middle of this check, may have
    changed that state since. A bug is not back in a build that lacks a branch's fix.
    """
    if found.finding in _WORDS[0] and bug.state == "fixed" and not bug.was_closed:
        return replace(found, finding="still-there")
    for words in _WORDS:
        if found.finding in words and found.bug in checks.was_fixed:
            return replace(found, finding=words[checks.was_fixed[found.bug]])
    return found
