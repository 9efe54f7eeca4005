"""Says which bugs are new to a night. No I/O.

A night's *baseline* has the bugs that the project's earlier nights have reported. It is chosen when
the night is created, and is stored with it. Any other bug is new, even if a branch had it before.

    Monday's night on v1 runs its course      its bugs join the baseline of the next build
    Tuesday's night on v2 lists a bug         it is new
    that night is retried under another key   it has the same baseline, so the bug is new again
    Wednesday's night is on v3                the retry has reported the bug, so it is not new

A bug that had been closed before the night began is news whatever the baseline has, and so is one
that has come back in the night's own build. No other build makes a bug any newer or older.
"""

import math
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from winnow.farm.bugs.records import Bug, BugState
from winnow.farm.model.jobs import Baseline, Job
from winnow.trace.errors import BadInputError


def baseline_for(night: Job, earlier: Sequence[Job], named: str, bugs: Sequence[Bug]) -> Baseline:
    """`earlier` has its team's other nights, the newest first, and `bugs` is the list as it is now.

    `named` is the id, or the start of the id, of the night that the user has asked for.
    """
    own = [each for each in earlier if each.project == night.project]
    if named:
        meant = [each for each in own if each.job.startswith(named) and not each.is_open]
        if len(meant) != 1:
            raise BadInputError(
                f"the baseline {named} does not name one night of {night.target} that has ended"
            )
        return _left_by(meant[0], bugs)
    for other in own:
        if _may_be_one_version(other, night):
            return baseline_of(other, bugs)
    # A night that is still open, or was cut short, has told nobody of its bugs.
    done = sorted((it for it in earlier if it.state == "done"), key=lambda it: it.ended_unix_s or 0)
    last = {each.project: each for each in done}
    if night.project in last:
        return _left_by(last[night.project], bugs)
    # The controller may have had another name. The bugs of other controllers do no harm here.
    left = [_left_by(each, bugs) for each in last.values()]
    reported = sorted({bug for each in left for bug in each.bugs})
    return Baseline(max((each.unix_s for each in left), default=0.0), tuple(reported))


def baseline_of(night: Job, bugs: Sequence[Bug]) -> Baseline:
    """A night of an earlier release has none stored, and takes all that was listed before it."""
    assert night.night is not None
    return night.night.baseline or Baseline(night.submitted_unix_s, ids_of(bugs))


def as_news(bugs: Sequence[Bug], baseline: Baseline, night: Job) -> list[Bug]:
    """Gives each bug the state that it has for this night."""
    known = {*baseline.bugs}

    def state_of(bug: Bug) -> BugState:
        if bug.muted:
            return "muted"
        was_closed = (bug.closed_unix_s or math.inf) <= night.submitted_unix_s
        is_back_here = (
            bug.back_build and night.build and bug.back_build.digest == night.build.digest
        )
        if bug.state == "unsorted" or was_closed or (bug.was_closed and is_back_here):
            return "new" if bug.state == "ongoing" else bug.state
        listed_unix_s = max(bug.listed_unix_s or bug.first_unix_s, bug.split_unix_s or 0)
        is_known = not known.isdisjoint((bug.bug, *bug.merged, *bug.split_from))
        return "ongoing" if is_known and listed_unix_s <= baseline.unix_s else "new"

    return [replace(bug, state=state_of(bug)) for bug in bugs]


def ids_of(bugs: Iterable[Bug]) -> tuple[str, ...]:
    listed = (bug for bug in bugs if bug.state != "unsorted")
    return tuple(sorted(each for bug in listed for each in (bug.bug, *bug.merged)))


def _left_by(night: Job, bugs: Sequence[Bug]) -> Baseline:
    """Its own baseline, and the bugs that it has reported."""
    assert night.night is not None
    reported = ids_of(bugs) if night.night.bugs is None else night.night.bugs
    known = {*baseline_of(night, bugs).bugs, *reported}
    return Baseline(night.ended_unix_s or 0.0, tuple(sorted(known)))


def _may_be_one_version(one: Job, other: Job) -> bool:
    """A retry may build its version again, and get another digest. It still has the same commit, or
    the same number in its label. A label such as "main", or none, says nothing.
    """
    if one.build is None or other.build is None:
        return False
    commits = {each.night.terms.commit for each in (one, other) if each.night}
    is_numbered = any(map(str.isdigit, one.build.label))
    is_same_source = len(commits - {""}) < 2 and (is_numbered or "" not in commits)
    is_built_again = is_same_source and one.build.label == other.build.label
    return is_built_again or one.build.digest == other.build.digest
