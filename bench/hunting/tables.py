"""The figures of some hunts, and their plot."""

import math
from collections import Counter, defaultdict
from pathlib import Path
from statistics import geometric_mean

from bench.hunting.hunts import Failure, Outcome

Firsts = dict[str, float]


def first_found(outcome: Outcome, fuzzing_alone: bool = False) -> Firsts:
    """Core-seconds, by bug. Heron keeps no notes, so its failures count only with a result."""
    firsts: Firsts = {}
    for failure in sorted(outcome.failures, key=lambda each: each.found_core_s):
        bug = failure.noted if failure.noted in outcome.bugs else failure.certified
        if bug in outcome.bugs:
            firsts.setdefault(bug, failure.found_core_s - fuzzing_alone * failure.settling_core_s)
    return firsts


def print_tables(outcomes: list[Outcome]) -> None:
    heads = [
        "Subject",
        "Fuzzer",
        "Seed",
        "Core-hours",
        "Found",
        "Certified",
        "Listed",
        "Entries",
        "Failures",
    ]
    heads += ["Duplicates (wrongly)", "Repeats", "Not certified", "Waiting", "Time on duplicates"]
    _print_table([*heads, "Time fuzzing", "Situations"], [_row_of(each) for each in outcomes])
    for subject in dict.fromkeys(each.subject for each in outcomes if each.bugs):
        by_fuzzer = _by_fuzzer([each for each in outcomes if each.subject == subject and each.bugs])
        bugs = next(iter(by_fuzzer.values()))[0].bugs
        rows = [
            [
                bug,
                *(
                    ", ".join(_rounded(first_found(each).get(bug)) for each in some)
                    for some in by_fuzzer.values()
                ),
            ]
            for bug in bugs
        ]
        for name, alone in (("geometric mean", False), ("the same, of fuzzing alone", True)):
            rows.append([name, *(_rounded(_mean(some, alone)) for some in by_fuzzer.values())])
        print(f"Core-seconds until first found, {subject}:\n")
        _print_table(["Bug", *by_fuzzer], rows)


def _mean(outcomes: list[Outcome], fuzzing_alone: bool) -> float:
    """A bug that was not found counts as found at the end, which flatters whoever finds less."""
    times_s = []
    for outcome in outcomes:
        firsts, coverage = first_found(outcome, fuzzing_alone), outcome.coverage
        end_s = coverage.fuzzing_s if coverage and fuzzing_alone else outcome.core_s
        times_s += [firsts.get(bug, end_s) for bug in outcome.bugs]
    return geometric_mean(times_s)


def _listed(outcome: Outcome) -> set[str]:
    """The bugs that have an entry in the list to themselves, and so cannot be overlooked."""
    by_entry = defaultdict(set)
    for failure in outcome.failures:
        if failure.certified in outcome.bugs:
            by_entry[failure.listed_as].add(failure.certified)
    return {bug for bugs in by_entry.values() if len(bugs) == 1 for bug in bugs}


def _row_of(outcome: Outcome) -> list[str]:
    failures, coverage = outcome.failures, outcome.coverage
    row = [outcome.subject, outcome.fuzzer, outcome.seed, f"{outcome.core_s / 3600:.1f}"]
    row += [f"{len(first_found(outcome))} of {len(outcome.bugs)}"]
    if coverage is None:
        return [*map(str, row), "", "", "", str(len(failures)), *[""] * 7]
    by_name, ways = (
        {each.name: each for each in failures},
        Counter(each.settlement for each in failures),
    )

    def is_misfiled(failure: Failure) -> bool:
        bugs = {failure.noted, by_name[failure.duplicate_of or failure.name].certified}
        return failure.settlement == "duplicate" and len(bugs.intersection(outcome.bugs)) > 1

    # By the truth, and not by the list: all that went to a planted bug that had been found before.
    seen: set[str] = set()
    spent_s = 0.0
    for failure in sorted(
        failures, key=lambda each: (not each.shape, each.settled_core_s or math.inf)
    ):
        bug = failure.certified or failure.noted
        is_known = bug in seen or failure.settlement in ("duplicate", "repeat")
        spent_s += failure.worker_s * is_known
        seen |= {bug}.intersection(outcome.bugs) if failure.shape else set()
    row += [
        len({each.certified for each in failures}.intersection(outcome.bugs)),
        len(_listed(outcome)),
        len({each.listed_as for each in failures if each.shape}),
        len(failures),
        f"{ways['duplicate']} ({sum(map(is_misfiled, failures))})",
        ways["repeat"],
        ways["not-certified"],
        ways[""],
        f"{spent_s / outcome.core_s:.0%}",
        f"{coverage.fuzzing_s / outcome.core_s:.0%}",
        coverage.situations,
    ]
    return list(map(str, row))


def plot(outcomes: list[Outcome], path: Path) -> None:
    from matplotlib.figure import Figure
    from matplotlib.ticker import FormatStrFormatter

    figure = Figure(figsize=(9, 4.5), layout="constrained")
    axes = figure.subplots()
    for number, (fuzzer, some) in enumerate(_by_fuzzer(outcomes).items()):
        end_h = max(each.core_s for each in some) / 3600
        firsts_h = [sorted(at_s / 3600 for at_s in first_found(each).values()) for each in some]
        for outcome, hours in zip(some, firsts_h, strict=True):
            counts = [*range(len(hours) + 1), len(hours)]
            steps_h = [0, *hours, outcome.core_s / 3600]
            axes.step(steps_h, counts, f"C{number}", where="post", alpha=0.25, lw=1)
        hours = sorted(hour for each in firsts_h for hour in each)
        means = [count / len(some) for count in [*range(len(hours) + 1), len(hours)]]
        axes.step([0, *hours, end_h], means, f"C{number}", where="post", lw=2.5, label=fuzzer)
    axes.set(xscale="log", xlim=(0.005, None), ylim=(0, len(outcomes[0].bugs) + 0.3))
    axes.set(xlabel="Core-hours", ylabel="Distinct bugs found")
    axes.set_title(f"{outcomes[0].subject}, with all its bugs on: the mean, and each seed")
    axes.xaxis.set_major_formatter(FormatStrFormatter("%g"))
    axes.grid(alpha=0.3)
    axes.legend(loc="lower right")
    figure.savefig(path, dpi=100)


def _by_fuzzer(outcomes: list[Outcome]) -> dict[str, list[Outcome]]:
    groups = defaultdict(list)
    for outcome in outcomes:
        groups[outcome.fuzzer].append(outcome)
    return groups


def _rounded(seconds: float | None) -> str:
    return "-" if seconds is None else f"{seconds:,.0f}"


def _print_table(heads: list[str], rows: list[list[str]]) -> None:
    for cells in (heads, ["---"] * len(heads), *rows):
        print(f"| {' | '.join(cells)} |")
    print()
