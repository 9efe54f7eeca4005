"""Where the failures that fuzzing finds wait, so that a bug is minimized once and not 500 times.

Within a group of look-alike failures, only a few are searched at a time. The others wait for those
results. Whenever the group learns a new cause, each of them is probed for it, and most end there as
duplicates. What no known cause explains is searched in its turn: first what failed without any of
them, and last what merely could not be made to fail. No I/O.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from typing import NamedTuple

from winnow.farm.jobs import Job, Lane, Line, Ranking
from winnow.minimize.causes import Cause
from winnow.minimize.probe import Conclusion

# Of one group. Those that have not come for longest are forgotten, and searched again if they do.
MOST_CAUSES = 48

_TURNS: tuple[Line, ...] = ("novel", "unprobed", "unexplained", "alike", "duplicate", "set-aside")
_RANKINGS: dict[str, tuple[Line, str]] = {
    "duplicate": (
        "duplicate",
        "found that it fails with just the inputs that make job {like} fail",
    ),
    "another-mistake": ("novel", "found that its mistake differs from that of each known cause"),
    "fails-with-less": ("novel", "found that it fails without a part of the cause of job {like}"),
    "fails-without": ("novel", "found that it fails without any known cause"),
    "alike": ("alike", "could not make it fail by a known cause, but it ends as job {like} does"),
    "unexplained": ("unexplained", "could not make it fail by a known cause"),
    "unread": ("unexplained", "could not read its trace"),
}


class Known(NamedTuple):
    identity: str
    cause: Cause
    job: str  # the latest that had it


def ranking_of(job: Job, conclusion: Conclusion, known: list[Known]) -> Ranking:
    """Where a job stands after a probe for these causes."""
    like = None if conclusion.cause is None else known[conclusion.cause].job
    line, why = _RANKINGS[conclusion.finding]
    before = job.ranking.probed_for if job.ranking else ()
    return Ranking(
        line=line,
        why=f"a probe {why.format(like=like)}",
        like=like if line == "duplicate" else None,
        probed_for=tuple(sorted({*before, *(each.identity for each in known)})),
    )


class Screening:
    def __init__(self) -> None:
        self._waiting: dict[str, dict[str, Ranking | None]] = defaultdict(dict)  # by group and job
        self._known: dict[str, dict[str, Known]] = defaultdict(dict)  # by group and identity
        self._suspected: dict[str, dict[str, Known]] = defaultdict(dict)  # by group and job
        self._searched: set[str] = set()  # the groups in which a search has ended
        self._groups: dict[str, set[str]] = defaultdict(set)  # by target

    def take_job(self, job: Job) -> None:
        if job.may_be_duplicate and job.is_open and job.owner is None:
            self._waiting[job.group][job.job] = job.ranking
        elif job.job in self._waiting.get(job.group, ()):
            del self._waiting[job.group][job.job]
        if job.state in ("done", "not-certified"):
            self._searched.add(job.group)
        if job.cause or job.suspected:
            self._groups[job.target].add(job.group)
            self._suspected[job.group].pop(job.job, None)
        if job.cause is not None:
            known = Known(job.cause.identity(), job.cause, job.job)
            _refresh(self._known[job.group], known.identity, known)
        elif job.suspected is not None and job.state != "duplicate":
            known = Known(job.suspected.identity(), job.suspected, job.job)
            _refresh(self._suspected[job.group], job.job, known)
        elif job.duplicate_of is not None:
            for known in self.known(job.group):
                if known.job == job.duplicate_of:
                    _refresh(self._known[job.group], known.identity, known)

    def known(self, group: str) -> list[Known]:
        return list(self._known.get(group, {}).values())

    def to_steer_round(self, target: str) -> list[tuple[Known, int]]:
        """Each with its part of the look-alikes that wait. Suspected causes are among them."""
        found = []
        for group in sorted(self._groups.get(target, ())):
            causes = [*self._suspected[group].values(), *self.known(group)]
            waiting = len(self._waiting.get(group, ()))
            found += [(each, math.ceil(waiting / len(causes))) for each in causes]
        return found

    def admit(self, held: Iterable[Job], most_probes: int, most_searches: int) -> dict[str, Lane]:
        """The waiting jobs that should begin. `most_searches` is for each group."""
        going = [job for job in held if job.may_be_duplicate and job.is_active]
        searches = Counter(job.group for job in going if job.lane != "probing")
        probes_left = most_probes - (len(going) - searches.total())
        admitted: dict[str, Lane] = {}
        # The shortest queue first, so that a rare failure does not wait for a flood's probes.
        for group, waiting in sorted(
            self._waiting.items(), key=lambda each: (len(each[1]), each[0])
        ):
            identities = self._known.get(group, {}).keys()
            probed: list[tuple[int, str]] = []
            for job, ranking in waiting.items():
                if not identities <= set(ranking.probed_for if ranking else ()):
                    if probes_left > 0:
                        admitted[job], probes_left = "probing", probes_left - 1
                else:
                    turn = _TURNS.index(ranking.line if ranking else "unprobed")
                    has_a_hit = job in self._suspected.get(group, ())  # its search was interrupted
                    probed.append((-1 if has_a_hit else turn, job))
            probed.sort(key=lambda each: each[0])
            # A group's first failures are mostly all of its commonest bug.
            room = most_searches if group in self._searched else max(most_searches // 4, 1)
            for _, job in probed[: max(room - searches[group], 0)]:
                admitted[job] = "ordinary"
        return admitted

    def crowded(self, admitted: Collection[str]) -> list[str]:
        """The groups in which a job that has had no turn would still wait."""
        return [
            group
            for group, waiting in self._waiting.items()
            if any(job not in admitted for job in waiting)
        ]


def _refresh(causes: dict[str, Known], key: str, cause: Known) -> None:
    causes.pop(key, None)
    causes[key] = cause
    if len(causes) > MOST_CAUSES:
        del causes[next(iter(causes))]
