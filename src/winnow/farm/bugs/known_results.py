"""Remembers the results that a controller has, for the sorting of later failures. No I/O."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import NamedTuple

from winnow.diagnosis.kinship import are_kin
from winnow.diagnosis.pattern import pattern_of, pattern_of_result
from winnow.diagnosis.record import Diagnosis
from winnow.farm.model.jobs import Job

Trigger = tuple[str, ...]  # the kinds of a result's inputs, sorted
_Violation = tuple[str, str, str]  # a project, a build's digest and a group

_MOST_TRIGGERS_TO_TRY = 4


class KnownResult(NamedTuple):
    job: str
    diagnosis: Diagnosis
    road: str
    trigger: Trigger
    own_pattern: str
    listed_pattern: str  # another than its own, if it has joined that entry


class KnownResults:
    def __init__(self) -> None:
        self.is_muted: Callable[[str, str], bool] = lambda _team, _job: False  # that job's bug
        self._violations: set[_Violation] = set()
        self._patterns: set[tuple[str, str]] = set()  # with their projects
        # The first result of each pattern, for each trigger.
        self._results: dict[_Violation, dict[Trigger, list[KnownResult]]] = defaultdict(dict)
        self._looks: dict[_Violation, set[tuple[str, Trigger]]] = defaultdict(set)  # signatures
        # By project, whatever their builds: the latest result of each pattern and trigger.
        self._latest: dict[str, dict[tuple[str, Trigger], KnownResult]] = defaultdict(dict)
        self._joined: dict[tuple[object, ...], str] = {}  # the listed patterns, by `_kind_of`

    def take_job(self, job: Job) -> None:
        violation, trigger = _violation_of(job), tuple(sorted(job.needed_kinds))
        if job.first_guess and (job.is_a_match or job.state == "done") and not job.doubt:
            self._looks[violation].add((job.first_guess.signature, trigger))
        if job.state != "done" or not job.pattern:
            return
        self._patterns.add((job.project, job.pattern))
        self._violations.update(() if job.doubt else [violation])
        found = job.diagnosis
        # A spot check may not be in the list of bugs, and then no failure could follow it there.
        if not found or job.doubt or job.is_spot_check:
            return
        road = job.shape or ""
        own = pattern_of_result(found, road)
        result = KnownResult(job.job, found, road, trigger, own, job.pattern)
        self._latest[job.project][own, trigger] = result
        alike = self._results[violation].setdefault(trigger, [])
        if all(each.own_pattern != result.own_pattern for each in alike):
            alike.append(result)
        # A bug's plainest trigger comes in every build, and must find the entry that it has joined.
        founders = [it for it in self._of_violation(job) if it.own_pattern == job.pattern]
        is_plainest = founders and all(len(trigger) <= len(each.trigger) for each in founders)
        # So must the road of a result that an earlier release has listed by its pattern alone.
        if own != job.pattern and (is_plainest or job.pattern == pattern_of(found)):
            self._joined.setdefault(_kind_of(job, found, road), job.pattern)

    def by_trigger(self, job: Job) -> dict[Trigger, list[KnownResult]]:
        """The results of this job's build and violation."""
        return self._results.get(_violation_of(job), {})

    def triggers_to_try(self, job: Job) -> tuple[Trigger, ...]:
        """Those that look-alikes of this failure had come first, and otherwise the shortest."""
        if not (job.needs_no_search and job.first_guess):
            return ()
        looks, signature = self._looks.get(_violation_of(job), ()), job.first_guess.signature
        ranked = sorted(
            self.by_trigger(job), key=lambda it: ((signature, it) not in looks, len(it))
        )
        return tuple(ranked[:_MOST_TRIGGERS_TO_TRY])

    def is_listed(self, job: Job, pattern: str) -> bool:
        """Whether an earlier result of this job's controller is listed under `pattern`."""
        return (job.project, pattern) in self._patterns

    def entry_for(self, job: Job, found: Diagnosis, road: str) -> str | None:
        """The pattern of the entry that this job's result should join, if it is not its own.

        A result joins only kin of its own build, and goes by the plainest of those. Otherwise one
        stray result in another entry would leave all later ones in doubt.
        """
        if joined := self._joined.get(_kind_of(job, found, road)):
            return joined
        if self.is_listed(job, pattern_of_result(found, road)):
            return None
        alike = self._of_violation(job)
        kin = [it for it in alike if are_kin(it.diagnosis, found, has_same_inputs=it.road == road)]
        fewest = min((len(each.trigger) for each in kin), default=0)
        return self.the_entry_of(job, (each for each in kin if len(each.trigger) == fewest))

    def the_entry_of(self, job: Job, results: Iterable[KnownResult]) -> str | None:
        """The one pattern under which all these are listed, unless that is muted. A wrong guess
        would then hide a bug.
        """
        listed = {each.job: each.listed_pattern for each in results}
        patterns = set(listed.values())
        is_sure = len(patterns) == 1 and not any(self.is_muted(job.team, it) for it in listed)
        return patterns.pop() if is_sure else None

    def of_project(self, job: Job) -> list[KnownResult]:
        return [*self._latest[job.project].values()]

    def sharing_group(self, job: Job) -> str:
        """The group of jobs with which this one splits a share of the workers.

        Most of a night's searches are of further failures of violations that have a result. Those
        all split one share, so that a violation which has none gets as much as all of them.
        """
        is_known = job.part_of and _violation_of(job) in self._violations
        return f"known in {job.part_of}" if is_known else job.group

    def _of_violation(self, job: Job) -> list[KnownResult]:
        return [each for alike in self.by_trigger(job).values() for each in alike]


def _kind_of(job: Job, found: Diagnosis, road: str) -> tuple[object, ...]:
    """A pattern leaves out what the controller logged, which may be all that a join rested on."""
    return job.project, pattern_of_result(found, road), found.harm, found.said


def _violation_of(job: Job) -> _Violation:
    return job.project, job.build.digest if job.build else "", job.group
