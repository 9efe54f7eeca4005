"""Says which bugs are new to a night. No I/O.

A night's *baseline* has the bugs that the project's earlier nights have reported. It is chosen when
the night is created, and is stored with it. Any other bug is new, even if a branch had it before.

    Monday's night on v1 runs its course      its bugs join the baseline of the next build
    Tuesday's night on v2 lists a bug         it is new
    that night is retried under another key   it has the same baseline, so the bug is new again
    Wednesday's night is on v3                the retry has reported the bug, so it is not new
"""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from winnow.farm.bugs.records import Bug
from winnow.farm.model.jobs import Baseline, Job
from winnow.trace.errors import BadInputError


def baseline_for(night: Job, earlier: Sequence[Job], named: str, bugs: Sequence[Bug]) -> Baseline:
    """`earlier` has the other nights, the newest first, and `bugs` is the list as it is now.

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
    if done := [each for each in own if each.state == "done"]:
        return _left_by(max(done, key=lambda each: each.ended_unix_s or 0), bugs)
    return baseline_of([night, *own][-1], bugs)


def baseline_of(night: Job, bugs: Sequence[Bug]) -> Baseline:
    """A project's first night, and one of an earlier release, takes all that was listed before."""
    assert night.night is not None
    return night.night.baseline or Baseline(night.submitted_unix_s, ids_of(bugs))


def as_news(bugs: Sequence[Bug], baseline: Baseline) -> list[Bug]:
    """Calls each open bug `new` if the baseline lacks it, and otherwise `ongoing`.

    A fix that never reached the current build changes nothing for a night.
    """
    known = {*baseline.bugs}

    def judged(bug: Bug) -> Bug:
        if bug.state in ("unsorted", "muted") or bug.was_closed:
            return bug
        listed_unix_s = max(bug.listed_unix_s or bug.first_unix_s, bug.split_unix_s or 0)
        is_known = not known.isdisjoint((bug.bug, *bug.merged, *bug.split_from))
        if is_known and listed_unix_s <= baseline.unix_s:
            return replace(bug, state="ongoing")
        return replace(bug, state="new") if bug.state == "ongoing" else bug

    return [*map(judged, bugs)]


def ids_of(bugs: Iterable[Bug]) -> tuple[str, ...]:
    listed = (bug for bug in bugs if bug.state != "unsorted")
    return tuple(sorted(each for bug in listed for each in (bug.bug, *bug.merged)))


def _left_by(night: Job, bugs: Sequence[Bug]) -> Baseline:
    """Its own baseline and the bugs that it has reported, but for those that are closed by now."""
    assert night.night is not None
    reported = ids_of(bugs) if night.night.bugs is None else night.night.bugs
    known = {*baseline_of(night, bugs).bugs, *reported}
    closed = ids_of(bug for bug in bugs if bug.is_closed)
    return Baseline(night.ended_unix_s or 0.0, tuple(sorted(known.difference(closed))))


def _may_be_one_version(one: Job, other: Job) -> bool:
    """A version that is built again may get another digest. So only another label or another commit
    shows that a night is no retry.
    """
    if one.build is None or other.build is None:
        return False
    commits = {each.night.terms.commit for each in (one, other) if each.night} - {""}
    is_named_alike = one.build.label == other.build.label and len(commits) < 2
    return is_named_alike or one.build.digest == other.build.digest
