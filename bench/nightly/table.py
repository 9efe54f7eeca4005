"""What a night found, and the table that holds it against the aims."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from statistics import geometric_mean, median

from msgspec import Struct

from bench.found.subjects import UNKNOWN
from winnow.diagnosis.pattern import pattern_of_result
from winnow.farm.bugs.records import Bug
from winnow.farm.intake.shapes import NightReport
from winnow.farm.model.jobs import Job


class Listed(Struct):
    """One entry of the farm's list, or one of its piles of unsorted failures."""

    bug: Bug
    jobs: list[Job]  # the oldest first
    packed: list[tuple[Job, int]] = []  # the record that stands for each class, and its count
    sampled: list[Job] = []  # the unexamined failures that were labelled

    @property
    def results(self) -> list[Job]:
        return [job for job in self.jobs if job.state == "done"]

    @property
    def listed_unix_s(self) -> float:
        return min(job.ended_unix_s or 0 for job in self.results)


class NightRecord(Struct):
    subject: str
    seed: int
    workers: int
    planted: list[str]
    began_unix_s: float
    ended_unix_s: float
    fuzzing_s: float  # of the workers, by their own account
    fuzzing_ended_unix_s: float
    listed: list[Listed]
    truth: dict[str, str] = {}  # by job, for every result and a sample of the unexamined failures
    flaws: dict[str, str] = {}  # of each result, or ""
    report: NightReport | None = None
    filled_s: float = 0.0  # until the farm was busy
    late: dict[str, float] = {}  # the bugs that were off at first, with the time they came on

    @property
    def entries(self) -> list[Listed]:
        return [each for each in self.listed if each.bug.state != "unsorted"]

    def bugs_in(self, jobs: list[Job]) -> Counter[str]:
        found = Counter(self.truth.get(job.job, UNKNOWN) for job in jobs)
        del found[UNKNOWN]
        return found

    def bug_of(self, entry: Listed) -> str:
        commonest = self.bugs_in(entry.results).most_common(1)
        return commonest[0][0] if commonest else UNKNOWN


def the_list(night: NightRecord) -> Iterator[str]:
    for entry in night.listed:
        bug, is_entry = entry.bug, entry.bug.state != "unsorted"
        name = f"{night.bug_of(entry)}: {bug.name}" if is_entry else f"unsorted {bug.invariant}"
        yield f"{name} ({bug.failures} failures, {bug.unexamined} unexamined)"
        roads = Counter((job.shape, night.truth.get(job.job, "")) for job in entry.results)
        for (road, truth), count in roads.most_common():
            yield f"    {count} {truth}: {(road or '')[:150]}"


def the_table(night: NightRecord) -> Iterator[str]:
    by_bug: dict[str, list[Listed]] = defaultdict(list)
    for entry in sorted(night.entries, key=lambda each: each.listed_unix_s):
        by_bug[night.bug_of(entry)].append(entry)
    of_no_bug = by_bug.pop(UNKNOWN, [])
    seconds = night.ended_unix_s - night.began_unix_s
    half_unix_s = night.began_unix_s + seconds / 2
    further = [entry for entries in by_bug.values() for entry in entries[1:]] + of_no_bug
    found_s, waits_s = {}, {}
    for bug, entries in by_bug.items():
        first_unix_s = min(entry.jobs[0].submitted_unix_s for entry in entries)
        found_s[bug] = max(first_unix_s - night.began_unix_s, 1) * night.workers
        waits_s[bug] = entries[0].listed_unix_s - first_unix_s
    jobs = [job for entry in night.listed for job in entry.jobs]
    failures = sum(each.bug.failures for each in night.listed)  # with those that lie in packs
    last_unix_s = max((job.ended_unix_s or 0 for job in jobs), default=0)
    rows = {
        "Entries for each real bug (1.25); entries that mix two (none)": (
            f"{len(night.entries) / max(len(by_bug), 1):.2f} ({len(night.entries)} for "
            f"{len(by_bug)}, {len(of_no_bug)} of no one planted bug); "
            f"{sum(len(night.bugs_in(each.results)) > 1 for each in night.entries)}"
        ),
        "Entries added in the second half, new bugs aside (2)": sum(
            entry.listed_unix_s > half_unix_s for entry in further
        ),
        "The workers' time that went to fuzzing (70%)": (
            f"{night.fuzzing_s / night.workers / seconds:.0%}"
        ),
        "Planted bugs found, certified and listed (all)": (
            f"{len(by_bug)} of {len(night.planted)}; "
            f"missing: {', '.join(sorted(set(night.planted) - set(by_bug))) or 'none'}"
        ),
        "Seconds from a bug's first failure to its result (120; see also bench.flood)": _each(
            waits_s
        ),
        "Core-seconds until each bug was first found": _each(found_s),
        "Jobs left open; seconds until the last one ended, from the start and from the end of "
        "the fuzzing (300, with --campaigns 500)": (
            f"{sum(job.is_open for job in jobs)}; {last_unix_s - night.began_unix_s:.0f}, "
            f"{last_unix_s - night.fuzzing_ended_unix_s:.0f}"
        ),
        "Unexamined failures filed under the wrong bug (1%)": _misfiled(night),
        "Results that verify, are of their recordings' bugs and pass on the correct build (all)": (
            dict(Counter(flaw or "all three" for flaw in night.flaws.values()))
        ),
        "Seconds until a late bug was listed: since it came on; since its first failure (180)": {
            bug: f"{by_bug[bug][0].listed_unix_s - on_unix_s:.0f}; {waits_s[bug]:.0f}"
            if bug in by_bug
            else "never"
            for bug, on_unix_s in night.late.items()
        },
        "Failures; results; results in doubt; unsorted failures": (
            f"{failures}; {sum(job.state == 'done' for job in jobs)}; "
            f"{sum(bool(job.doubt) for job in jobs)}; "
            f"{failures - sum(each.bug.failures for each in night.entries)}"
        ),
        "Entries with no experiment; with joins alone; with second searches alone": (
            f"{_entries(jobs)}; {_entries(jobs, walks=True)}; {_entries(jobs, searches_again=True)}"
        ),
        "Matches, and their median worker-seconds; the same for results": "; ".join(
            f"{len(some)}, {median([job.worker_s for job in some] or [0]):.0f}"
            for some in ([it for it in jobs if it.is_a_match], [it for it in jobs if it.result])
        ),
        "Second searches": dict(Counter(job.state for job in jobs if job.rules_out)),
    }
    rows |= _of_the_night_itself(night.report, night.filled_s) if night.report else {}
    yield f"| {night.subject}, seed {night.seed}, {night.workers} workers for {seconds:.0f} s | |"
    yield "|---|---|"
    yield from (f"| {name} | {value} |" for name, value in rows.items())


def _of_the_night_itself(report: NightReport, filled_s: float) -> dict[str, object]:
    job, shares = report.job, report.coverage.topologies
    late_s = (job.ended_unix_s or 0) - (job.night.until_unix_s if job.night else 0)
    asked = shares[0].seconds / max(sum(each.seconds for each in shares), 1)
    return {
        "Seconds to fill the farm (10); past its stated end (0)": f"{filled_s:.1f}; {late_s:.0f}",
        "The asked network's share of the fuzzing (half)": f"{asked:.0%}",
        "Failing traces that the farm lacked at the end (none)": report.missing_failures,
        "Its verdict": report.verdict.headline if report.verdict else "",
    }


def _entries(jobs: list[Job], *, walks: bool = False, searches_again: bool = False) -> int:
    """How many entries the night's results would make with only these experiments.

    With no second search, a result in doubt needs an entry for each kind of recording.
    """
    entries = set()
    for job in jobs:
        counts = not job.rules_out or (searches_again and not job.doubt)
        if job.state == "done" and job.diagnosis and counts:
            pattern = job.pattern if walks else pattern_of_result(job.diagnosis, job.shape or "")
            recorded = job.first_guess if job.doubt and not searches_again else None
            entries.add((pattern, recorded and recorded.signature))
    return len(entries)


def _each(values: dict[str, float]) -> str:
    mean = geometric_mean([max(value, 1) for value in values.values()] or [1])
    each = (f"{bug} {values[bug]:.0f}" for bug in sorted(values, key=values.__getitem__))
    return f"geometric mean {mean:.0f}: {', '.join(each)}"


def _misfiled(night: NightRecord) -> str:
    verdicts: Counter[str] = Counter()
    for entry in night.entries:
        for job in entry.sampled:
            if truth := night.truth.get(job.job):
                is_right = truth == night.bug_of(entry)
                verdicts["unknown" if truth == UNKNOWN else "right" if is_right else "wrong"] += 1
    return (
        f"{verdicts['wrong']} of {verdicts['wrong'] + verdicts['right']} in a random sample; "
        f"{verdicts['unknown']} more did not fail on any build with one bug on"
    )
