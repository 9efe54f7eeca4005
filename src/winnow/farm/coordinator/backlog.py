"""The jobs that wait, and the causes that their groups are known to have. No I/O.

Each group has six lines, oldest first. A job starts among the `unprobed`. A probe moves it to the
`novel`, the `unexplained`, the `alike` or the `duplicate`, and a search that has had a long turn
joins the `set-aside`. All but a duplicate is probed again when its group has learned another cause,
or a second flood would bury a rare bug.

This is the order among jobs that will all be minimized. Those that a probe may settle for good wait
in screening.py.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterator
from itertools import chain
from typing import get_args

from winnow.farm.coordinator.screening import Known, Screening
from winnow.farm.jobs import CAMPAIGNS, Job, Line

# A cause is known while it is among the commonest of a group's latest results.
LATEST_RESULTS = 64
MOST_KNOWN = 4
# One result may have kept noise, and makes no flood.
LEAST_RESULTS = 2
MOST_PROBED_FOR = 8


class Backlog:
    def __init__(self) -> None:
        # For each job, the causes that it has been probed for.
        self._lines: dict[str, dict[Line, dict[str, tuple[str, ...]]]] = {}
        self._results: dict[str, dict[str, Known]] = defaultdict(dict)  # by group and job
        self._known: dict[str, list[Known]] = {}
        self.screening = Screening()

    @property
    def groups(self) -> Collection[str]:
        """Those in which a job waits."""
        return self._lines.keys()

    def take_job(self, job: Job) -> None:
        self.screening.take_job(job)
        lines = self._lines.setdefault(job.group, {line: {} for line in get_args(Line)})
        for line in lines.values():
            line.pop(job.job, None)
        if job.is_open and job.owner is None and not (job.may_be_duplicate or job.night):
            lines[_line_of(job)][job.job] = job.ranking.probed_for if job.ranking else ()
        if not any(lines.values()):
            del self._lines[job.group]
        if job.cause is not None and job.job not in self._results[job.group]:
            self._learn(job.group, Known(job.cause.identity(), job.cause, job.job))

    def known(self, group: str) -> list[Known]:
        """The commonest first."""
        return self._known.get(group, [])

    def in_turn(self, group: str) -> Iterator[str]:
        """All of a group's jobs. An unprobed one comes late, since a probe may yet move it up."""
        lines = self._lines.get(group)
        if lines is None:
            return iter(())
        unsorted = self.worth_a_probe(group)
        return chain(self._maybe_new(group), lines["duplicate"], unsorted, lines["set-aside"])

    def promising(self, group: str) -> Iterator[str]:
        return chain(self._maybe_new(group), self._lines[group]["set-aside"])

    def worth_a_probe(self, group: str) -> Iterator[str]:
        return self._not_duplicates(group, is_tried=False)

    def crowded(self, admitted: Collection[str]) -> list[str]:
        """The groups of failures in which a job would still wait."""
        return [
            group
            for group, lines in self._lines.items()
            if group != CAMPAIGNS
            if any(job not in admitted for line in lines.values() for job in line)
        ]

    def ahead_of(self, job: Job) -> int | None:
        """How many of its group would begin before it, as things stand. None unless it waits."""
        places = enumerate(self.in_turn(job.group))
        return next((place for place, each in places if each == job.job), None)

    def _maybe_new(self, group: str) -> Iterator[str]:
        """While no cause is known, every job may be."""
        return self._not_duplicates(group, is_tried=True)

    def _not_duplicates(self, group: str, is_tried: bool) -> Iterator[str]:
        lines, known = self._lines[group], {each.identity for each in self.known(group)}
        probed = (lines["novel"], lines["unexplained"], lines["alike"])
        for job, probed_for in chain.from_iterable(line.items() for line in probed):
            if (known.issubset(probed_for) or len(probed_for) >= MOST_PROBED_FOR) == is_tried:
                yield job
        if is_tried != bool(known):
            yield from lines["unprobed"]

    def _learn(self, group: str, result: Known) -> None:
        results = self._results[group]
        results[result.job] = result
        if len(results) > LATEST_RESULTS:
            del results[next(iter(results))]
        latest = {each.identity: each for each in results.values()}
        commonest = Counter(each.identity for each in results.values()).most_common(MOST_KNOWN)
        self._known[group] = [latest[each] for each, count in commonest if count >= LEAST_RESULTS]


def _line_of(job: Job) -> Line:
    return "unprobed" if job.ranking is None else job.ranking.line
