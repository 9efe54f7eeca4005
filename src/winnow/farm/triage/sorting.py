"""Which bug each failure belongs to. No I/O.

1. A failure starts in the pile of its violation: the job's `group`.
2. Once its job is done, it moves to the pile of its result's pattern (`diagnosis/record.py`). A
   duplicate moves to the pile of the job that explains it.
3. A failure that a user has split off stays in the pile that the user made.
4. A bug is a pile, with all the piles that users have merged into it. Later failures follow.

The answer depends on the jobs' records and on the triage log, each in the ledger's order, and not
on how the two are interleaved. So every coordinator gives the same one, also after a crash.
"""

import dataclasses
import hashlib
import math
from bisect import bisect_left
from collections import Counter, defaultdict
from dataclasses import dataclass
from sys import intern
from typing import get_args

from msgspec.structs import replace

from winnow.farm.jobs import OPEN_STATES, Job, NotFoundError
from winnow.farm.triage.records import (
    Announced,
    Bug,
    BugState,
    Entry,
    Failure,
    Merged,
    News,
    Road,
    Split,
    Unmerged,
)
from winnow.farm.triage.states import BugStates

_STATE_ORDER = get_args(BugState)
_MOST_ROADS = 8


def pile_of(group: str, shape: str | None) -> str:
    return bug_id(group, shape) if shape else group


def bug_id(*parts: str) -> str:
    return hashlib.sha256(ascii(parts).encode()).hexdigest()[:12]


@dataclass(frozen=True, slots=True)
class _Member:
    failure: Failure
    symptom: str
    mistake: str
    pile: str  # unless it was split off
    group: str
    target: str
    invariant: str


@dataclass(frozen=True)
class _Summary:
    """All of a bug that does not depend on what counts as recent."""

    bug: Bug
    failures: list[Failure]  # oldest first
    news: list[News]  # of its fixes and returns


class Sorter:
    def __init__(self) -> None:
        self._members: dict[str, _Member] = {}
        self._piles: dict[str, set[str]] = defaultdict(set)
        self._split_to: dict[str, str] = {}  # by job
        self._merged_into: dict[str, str] = {}
        self.states = BugStates()
        self._announced: set[str] = set()
        self._summaries: dict[str, _Summary] = {}

    def take_job(self, job: Job) -> None:
        if self.states.take_job(job):
            self._summaries.clear()
        if job.kind != "minimize":
            return
        # Thousands of failures have the same words, which are kept once.
        shape = intern(job.shape) if job.shape and job.state == "done" else None
        pile = pile_of(job.group, shape)  # a result with very many inputs has no diagnosis
        pile = pile_of(job.target, job.pattern) if shape and job.pattern else pile
        words = map(intern, (pile, job.group, job.target, job.invariant or ""))
        failure = Failure(
            job.job,
            job.state,
            job.submitted_unix_s,
            job.inputs,
            job.orderings,
            shape,
            job.build,
            job.submitted_unix_s if job.recorded_unix_s is None else job.recorded_unix_s,
            is_in_doubt=bool(job.doubt),
        )
        mistake = intern(job.mistake or "") if shape else ""
        member = _Member(failure, job.symptom, mistake, *words)
        if job.duplicate_of in self._members:  # its result came earlier in the ledger
            member = dataclasses.replace(member, pile=self._members[job.duplicate_of].pile)
        if self._members.get(job.job) != member:
            self._lift(job.job)
            self._members[job.job] = member
            self._put_down(job.job)

    def take_entry(self, entry: Entry) -> None:
        self._summaries.clear()
        self.states.take_entry(entry)
        match entry.decision:
            case Merged(bug, into):
                source, dest = self.resolve(bug), self.resolve(into)
                if source != dest:
                    self._merged_into[source] = dest
            case Unmerged(bug):
                for pile in [each for each, into in self._merged_into.items() if into == bug]:
                    del self._merged_into[pile]
            case Split(bug, jobs):
                self._announced.add(bug)  # whoever made it knows of it
                for job in jobs:
                    self._lift(job)
                    self._split_to[job] = bug
                    self._put_down(job)
            case Announced(bug, ""):
                self._announced.add(bug)

    def resolve(self, bug: str) -> str:
        """An id stays good after a merge, and leads to the bug that it was merged into."""
        while bug in self._merged_into:
            bug = self._merged_into[bug]
        return bug

    def ids(self) -> set[str]:
        """Every id that leads to a bug."""
        return {*self._piles, *self._merged_into}

    def bug_of(self, job: str) -> str | None:
        return self.resolve(self._pile_of(job)) if job in self._members else None

    def bugs(self, since_unix_s: float) -> list[Bug]:
        """Those that want attention first, and of those the commonest."""
        bugs = [self.bug(each, since_unix_s) for each in set(map(self.resolve, self._piles))]
        sizes: Counter[tuple[str, str]] = Counter()
        for bug in bugs:
            sizes[bug.state, bug.family] += bug.failures

        def rank(bug: Bug) -> tuple[object, ...]:
            family = (_STATE_ORDER.index(bug.state), -sizes[bug.state, bug.family], bug.family)
            return (*family, -bug.failures, bug.inputs or 0, bug.bug)

        return sorted(bugs, key=rank)

    def bug(self, bug: str, since_unix_s: float) -> Bug:
        summary = self._summary(bug)
        failures, found = summary.failures, summary.bug
        earlier = bisect_left(failures, since_unix_s, key=lambda each: each.submitted_unix_s)
        state = "new" if found.state == "ongoing" and not earlier else found.state
        return replace(found, state=state, recent_failures=len(failures) - earlier)

    def failures(self, bug: str) -> list[Failure]:
        """Newest first."""
        return self._summary(bug).failures[::-1]

    def own_jobs(self, bug: str) -> set[str]:
        """Those that did not come to it by a merge."""
        return set(self._piles.get(bug, ()))

    def unannounced(self) -> list[str]:
        """The bugs that have a result, and that the webhook has not heard of under any id."""
        told = set(map(self.resolve, self._announced))
        bugs = sorted(set(map(self.resolve, self._piles)) - told)
        return [each for each in bugs if self._summary(each).bug.shape]

    def news(self) -> list[News]:
        """All that the webhook has yet to hear, in order for each bug. Of a muted one, nothing."""
        news = [News(bug, "new-bug") for bug in self.unannounced()]
        for bug in sorted(set(map(self.resolve, self._piles))):
            news += [each for each in self._summary(bug).news if each.key not in self.states.told]
        return [each for each in news if not self._summary(each.bug).bug.muted]

    def _pile_of(self, job: str) -> str:
        return self._split_to.get(job) or self._members[job].pile

    def _lift(self, job: str) -> None:
        if job in self._members:
            pile = self._pile_of(job)
            self._summaries.pop(self.resolve(pile), None)
            self._piles[pile].discard(job)
            if not self._piles[pile]:
                del self._piles[pile]

    def _put_down(self, job: str) -> None:
        if job in self._members:
            pile = self._pile_of(job)
            self._summaries.pop(self.resolve(pile), None)
            self._piles[pile].add(job)

    def _summary(self, asked: str) -> _Summary:
        bug = self.resolve(asked)
        if bug not in self._summaries:
            merged = sorted(pile for pile in self._merged_into if self.resolve(pile) == bug)
            jobs = [job for pile in (bug, *merged) for job in self.own_jobs(pile)]
            if not jobs:
                raise NotFoundError(f"there is no bug {asked} (`winnow bugs` lists them)")
            self._summaries[bug] = self._summarize(
                bug, merged, [self._members[job] for job in jobs]
            )
        return self._summaries[bug]

    def _summarize(self, bug: str, merged: list[str], members: list[_Member]) -> _Summary:
        members.sort(key=lambda each: (each.failure.submitted_unix_s, each.failure.job))
        failures = [each.failure for each in members]
        best = min(members, key=lambda each: _size_of(each.failure))
        shapes = Counter(each.shape for each in failures if each.shape)
        state: BugState = "unsorted" if bug == best.group else "ongoing"
        summary = Bug(
            bug=bug,
            state=state,
            target=best.target,
            invariant=best.invariant,
            symptom=best.symptom,
            shape=best.failure.shape,
            group=best.group,
            failures=len(failures),
            mistake=best.mistake,
            shapes=len(shapes),
            roads=tuple(Road(*each) for each in shapes.most_common(_MOST_ROADS)),
            recent_failures=0,
            open_jobs=sum(each.state in OPEN_STATES for each in failures),
            first_unix_s=failures[0].submitted_unix_s,
            last_unix_s=failures[-1].submitted_unix_s,
            job=best.failure.job,
            inputs=best.failure.inputs,
            orderings=best.failure.orderings,
            merged=tuple(merged),
        )
        summary, news = self.states.complete(summary, failures)
        return _Summary(summary, failures, news)


def _size_of(failure: Failure) -> tuple[bool, float, int]:
    inputs = math.inf if failure.inputs is None else failure.inputs
    return failure.shape is None, inputs, failure.orderings or 0
