"""Says which bugs are new to a night. No I/O.

A night's *baseline* is the list of bugs as it stood at one moment. That moment is chosen when the
night is created, and is stored with it. A bug that was listed later is new.

    Monday's night on v1 runs its course      the baseline of the next build is Monday's end
    Tuesday's night on v2 lists a bug         it is new
    that night is retried under another key   it has the same baseline, so the bug is new again
    Wednesday's night is on v3                its baseline is the retry's end, so the bug is not new
"""

from collections.abc import Sequence

from msgspec.structs import replace

from winnow.farm.bugs.records import COMMIT, Bug
from winnow.farm.model.jobs import Job
from winnow.trace.errors import BadInputError
from winnow.trace.targets.build import Build


def baseline_for(night: Job, earlier: Sequence[Job], named: str) -> float:
    """The moment of a new night's baseline. `earlier` has the other nights, the newest first.

    `named` is the id, or the start of the id, of the night whose end the user has asked for.
    """
    own = [each for each in earlier if each.project == night.project]
    if named:
        ends = [it.ended_unix_s for it in own if it.job.startswith(named) and it.ended_unix_s]
        if len(ends) != 1:
            raise BadInputError(
                f"the baseline {named} does not name one night of {night.target} that has ended"
            )
        return ends[0]
    for other in own:
        if _are_one_version(other.build, night.build):
            return baseline_of(other)
    # A night that is still open, or was cut short, has told nobody of its bugs.
    ends = [each.ended_unix_s or 0.0 for each in own if each.state == "done"]
    return max(ends) if ends else min(map(baseline_of, [night, *own]))


def baseline_of(night: Job) -> float:
    stored = night.night.baseline_unix_s if night.night else None
    return night.submitted_unix_s if stored is None else stored


def as_news_to(night: Job, bug: Bug) -> Bug:
    """Calls an open bug `new` if the night's baseline lacks it, and otherwise `ongoing`."""
    if bug.state not in ("new", "ongoing"):
        return bug
    listed_unix_s = max(bug.listed_unix_s or bug.first_unix_s, bug.split_unix_s or 0)
    return replace(bug, state="new" if listed_unix_s > baseline_of(night) else "ongoing")


def _are_one_version(one: Build | None, other: Build | None) -> bool:
    """A commit that is built again may get another digest."""
    if one is None or other is None:
        return False
    return one.digest == other.digest or (
        one.label == other.label and COMMIT.fullmatch(one.label) is not None
    )
