"""The figures of some hunts, and their plot."""

from collections import Counter, defaultdict
from pathlib import Path
from statistics import geometric_mean

from bench.hunting.hunts import Outcome


def first_found(outcome: Outcome) -> dict[str, float]:
    """The core-seconds until the first failure of each planted bug that was found."""
    latest_first = sorted(outcome.failures, key=lambda each: -each.found_core_s)
    return {each.noted: each.found_core_s for each in latest_first if each.noted in outcome.bugs}


def print_tables(outcomes: list[Outcome]) -> None:
    heads = ["Subject", "Fuzzer", "Seed", "Core-hours", "Of them fuzzing", "Faults", "Failures"]
    _print_table([*heads, "Bugs found"], [_row_of(each) for each in outcomes])
    for subject, by_fuzzer in _grouped([each for each in outcomes if each.bugs]).items():
        groups = by_fuzzer.values()
        rows = [
            [
                bug,
                *(", ".join(_rounded(first_found(it).get(bug)) for it in some) for some in groups),
            ]
            for bug in next(iter(groups))[0].bugs
        ]
        rows.append(["geometric mean", *(_rounded(_mean_first_s(some)) for some in groups)])
        rows.append(["failures a core-hour", *(_rounded(_mean_rate(some)) for some in groups)])
        print(f"Core-seconds until first found, {subject}. The last row is of the mean bug:\n")
        _print_table(["Bug", *by_fuzzer], rows)


def _mean_first_s(outcomes: list[Outcome]) -> float:
    """A bug that was not found counts as found at the end, which flatters whoever finds less."""
    return geometric_mean(
        first_found(each).get(bug, each.core_s) for each in outcomes for bug in each.bugs
    )


def _mean_rate(outcomes: list[Outcome]) -> float:
    """The geometric mean over the bugs. Each gets half a failure more, so that none has zero."""
    times = Counter(failure.noted for each in outcomes for failure in each.failures)
    hours = sum(each.core_s for each in outcomes) / 3600
    return geometric_mean((times[bug] + 0.5) / hours for bug in outcomes[0].bugs)


def _row_of(outcome: Outcome) -> list[str]:
    row = [outcome.subject, outcome.fuzzer, str(outcome.seed), f"{outcome.core_s / 3600:.2f}"]
    row += [f"{outcome.fuzzing_s / outcome.core_s:.0%}", f"{outcome.faults:,}"]
    return [*row, str(len(outcome.failures)), f"{len(first_found(outcome))} of {len(outcome.bugs)}"]


def plot(outcomes: list[Outcome], path: Path) -> None:
    from matplotlib.figure import Figure
    from matplotlib.ticker import FormatStrFormatter

    subjects = _grouped(outcomes)
    figure = Figure(figsize=(4 * len(subjects), 4), layout="constrained")
    figure.suptitle("With all bugs on: the mean, and each seed")
    (row,) = figure.subplots(1, len(subjects), squeeze=False)
    for axes, (subject, by_fuzzer) in zip(row, subjects.items(), strict=True):
        end_s = max(each.core_s for some in by_fuzzer.values() for each in some)
        for number, (fuzzer, some) in enumerate(by_fuzzer.items()):
            firsts_s = [sorted(first_found(each).values()) for each in some]
            for times_s in firsts_s:
                counts = [*range(len(times_s) + 1), len(times_s)]
                axes.step([0, *times_s, end_s], counts, f"C{number}", where="post", alpha=0.25)
            times_s = sorted(at_s for each in firsts_s for at_s in each)
            means = [count / len(some) for count in [*range(len(times_s) + 1), len(times_s)]]
            axes.step([0, *times_s, end_s], means, f"C{number}", where="post", lw=2.5, label=fuzzer)
        axes.set(xscale="log", xlim=(10, None), ylim=(0, len(some[0].bugs) + 0.3), title=subject)
        axes.set(xlabel="Core-seconds", ylabel="Distinct bugs found")
        axes.xaxis.set_major_formatter(FormatStrFormatter("%g"))
        axes.grid(alpha=0.3)
        axes.legend(loc="lower right")
    figure.savefig(path, dpi=100)


def _grouped(outcomes: list[Outcome]) -> dict[str, dict[str, list[Outcome]]]:
    """By subject, and then by fuzzer."""
    groups: dict[str, dict[str, list[Outcome]]] = defaultdict(lambda: defaultdict(list))
    for outcome in outcomes:
        groups[outcome.subject][outcome.fuzzer].append(outcome)
    return groups


def _rounded(seconds: float | None) -> str:
    return "-" if seconds is None else f"{seconds:,.0f}"


def _print_table(heads: list[str], rows: list[list[str]]) -> None:
    for cells in (heads, ["---"] * len(heads), *rows):
        print(f"| {' | '.join(cells)} |")
    print()
