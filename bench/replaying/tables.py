"""Sums up trials.

A miss is *wrong* unless the controller's notes excuse it: the cause fired and noise mended the
harm (hidden), or noise fired the bug elsewhere first (other). A cause that never fired is counted
against the replayer, though noise can do that too. The flaky bug has rows of its own.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from statistics import median

from bench.corpus import BUGS
from bench.replaying.trials import DESIGNS, VARIANTS, Result

_SIZES = ("small", "medium", "full")


def grouped(results: Iterable[Result]) -> dict[tuple[str, str, str], list[Result]]:
    groups = defaultdict(list)
    for result in results:
        groups[result.trial.design, result.trial.size, result.trial.variant].append(result)

    def order(key: tuple[str, str, str]) -> tuple[int, int, int]:
        return DESIGNS.index(key[0]), _SIZES.index(key[1]), VARIANTS.index(key[2])

    return {key: groups[key] for key in sorted(groups, key=order)}


def steady(results: list[Result]) -> list[Result]:
    return [each for each in results if not BUGS[each.trial.bug].is_flaky]


def is_back(result: Result) -> bool:
    return result.outcome == "reproduced"


def _count(results: list[Result], test: Callable[[Result], bool]) -> int:
    return sum(map(test, results))


def outcomes_table(results: list[Result]) -> str:
    rows = [
        "| Design | Size | Kept | Replays | Reproduced | Wrong miss | Inconclusive | Hidden "
        "| Other | Worst bug | Flaky bug | Median s | Of recording |",
        "|---" * 13 + "|",
    ]
    for (design, size, variant), group in grouped(results).items():
        plain = steady(group)
        flaky = [each for each in group if BUGS[each.trial.bug].is_flaky]
        hidden = _count(plain, lambda each: each.outcome == "missed" and each.truth == "mended")
        other = _count(plain, lambda each: each.truth == "elsewhere")
        wrong = _count(
            plain, lambda each: each.outcome == "missed" and each.truth in ("fired", "silent")
        )
        is_wanted = variant not in ("bug-off", "less-one")
        cells = (
            design,
            size,
            variant,
            len(plain),
            f"{_count(plain, is_back) / max(len(plain), 1):.1%}",
            wrong if is_wanted else "",
            _count(plain, lambda each: each.outcome in ("inconclusive", "unfinished")),
            hidden,
            other,
            _worst_bug(plain) if is_wanted else "",
            f"{_count(flaky, is_back)}/{len(flaky)}",
            f"{median(each.seconds for each in group):.1f}",
            f"{median(each.seconds / each.recorded_s for each in group):.2f}",
        )
        rows.append("| " + " | ".join(map(str, cells)) + " |")
    return "\n".join(rows)


def _worst_bug(results: list[Result]) -> str:
    by_bug = defaultdict(list)
    for result in results:
        by_bug[result.trial.bug].append(is_back(result))
    if all(map(all, by_bug.values())):
        return ""
    bug = min(by_bug, key=lambda name: sum(by_bug[name]) / len(by_bug[name]))
    return f"{bug} {sum(by_bug[bug])}/{len(by_bug[bug])}"


def costs(results: list[Result], grace_s: float) -> str:
    groups = grouped(results)
    whole = groups.get(("gate", "full", "whole"))
    if not whole:
        return ""
    cpus_us = [1e6 * each.own_cpu_s / each.events for each in whole if each.events]
    lines = [
        f"Own CPU, whole and full: {median(cpus_us):.0f} us an event (worst {max(cpus_us):.0f}); "
        f"memory at most {max(each.peak_mb for each in whole):.0f} MB"
    ]
    if sparse := groups.get(("gate", "full", "1%")):
        full_s = median(each.seconds for each in whole)
        beyond = [
            each.seconds - each.startup_s - each.timer_s - grace_s * _sat_out_grace(each)
            for each in sparse
        ]
        lines.append(
            f"With 1% kept, beyond start-up, the bug's timer and grace: {median(beyond):.2f} s "
            f"(worst {max(beyond):.2f}); 5% of a full replay is {0.05 * full_s:.2f} s"
        )
    return "\n".join(lines)


def _sat_out_grace(result: Result) -> bool:
    return is_back(result) and BUGS[result.trial.bug].invariant != "crash"
