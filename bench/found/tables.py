"""The figures, from whatever records a folder holds."""

import statistics
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

from bench.found.records import Audited, Fuzzed, Replayed, Searched, failures_in, load
from bench.found.steps import Bench
from bench.found.subjects import SUBJECTS, UNKNOWN, PlantedBug

_MOST_EVENTS = 12


class Row(NamedTuple):
    failure: Fuzzed
    whole: Replayed | None
    searched: Searched | None
    audited: Audited | None

    @property
    def bug(self) -> str:
        """What the recording was, or else what the result is."""
        is_noted = self.failure.bug != UNKNOWN
        return self.failure.bug if is_noted or not self.audited else self.audited.bug

    @property
    def planted(self) -> PlantedBug | None:
        return SUBJECTS[self.failure.subject].bugs.get(self.bug)

    @property
    def shortcomings(self) -> list[str]:
        """Why this failure's search gave no good result. Empty if it gave one."""
        searched, audited = self.searched, self.audited
        if not (searched and searched.is_certified):
            return ["Not certified"]
        flaws = {"Too large": searched.size > _MOST_EVENTS, "Not audited": audited is None}
        if audited:
            further, correct = audited.further, audited.without_any
            # A controller with no planted bugs leaves no notes, so only Winnow's own doubt is left.
            is_noted = self.failure.bug != UNKNOWN and further.reproduced > 0
            is_another = audited.bug != self.bug if is_noted else searched.is_in_doubt
            if audited.is_bug_alone and not further.reproduced:
                is_another = audited.bug not in (self.bug, UNKNOWN)
            flaws |= {
                "Another bug": is_another,
                "Seldom back": 10 * further.reproduced < 9 * further.replays,
                "Fails the correct build": bool(
                    correct and correct.reproduced + correct.otherwise_violated
                ),
            }
        return [name for name, is_so in flaws.items() if is_so]


def rows_of(bench: Bench) -> list[Row]:
    return [
        Row(
            failure,
            load(bench.path(failure, "whole.json"), Replayed),
            load(bench.path(failure, "search.json"), Searched),
            load(bench.path(failure, "audit.json"), Audited),
        )
        for failure in failures_in(bench.folder)
    ]


def print_tables(rows: list[Row]) -> None:
    _print_good_results([row for row in rows if row.searched])
    steady = [row for row in rows if not (row.planted and row.planted.is_random)]
    print(f"{len(rows)} failures; {len(rows) - len(steady)} are of bugs planted to be random.\n")
    by_subject = _grouped(steady, lambda row: row.failure.subject)
    by_family = _grouped(steady, lambda row: f"all {SUBJECTS[row.failure.subject].family}")
    columns = {name: _figures(group) for name, group in (by_subject | by_family).items()}
    measures = next(iter(columns.values()), {})
    _print_columns(columns)
    by_bug = _grouped(rows, lambda row: f"{row.failure.subject} {row.bug}")
    lines = [[name, *_figures(group).values()] for name, group in by_bug.items()]
    print_table(["Bug", *measures], lines)


def _print_good_results(rows: list[Row]) -> None:
    by_subject = _grouped(rows, lambda row: row.failure.subject)
    _print_columns({name: good_figures(group) for name, group in by_subject.items()})
    by_bug = _grouped(rows, lambda row: row.failure.bug)
    _print_columns({name: good_figures(group) for name, group in by_bug.items()})
    lines = [
        [row.failure.name, row.failure.bug, ", ".join(row.shortcomings), _in_short(row)]
        for row in rows
        if row.shortcomings
    ]
    print_table(["Not good", "Recorded bug", "Why", "Result"], sorted(lines))


def good_figures(rows: list[Row]) -> dict[str, str]:
    """Counts the good results of these searches, and what kept the others from being good."""
    searches = [row.searched for row in rows if row.searched]
    good = [row.searched for row in rows if row.searched and not row.shortcomings]
    audits = [row.audited for row in rows if row.audited]
    flaws = Counter(flaw for row in rows for flaw in row.shortcomings)
    named = ("Not certified", "Another bug", "Too large", "Seldom back", "Fails the correct build")
    core_s = sum(each.core_s for each in searches)
    return {
        "Certified": _share(each.is_certified for each in searches),
        "Good": _out_of(len(good), len(rows)),
        "Good with no repeat": _out_of(sum(each.repeat == 1 for each in good), len(rows)),
        **{name: str(flaws[name]) for name in (*named, "Not audited")},
        "Seconds to the first certified result (median, most)": _spread(
            [each.first_s for each in searches if each.first_s]
        ),
        "Audits in real time": _share(each.is_real_time for each in audits),
        "Audits with a correct build": _share(bool(each.without_any) for each in audits),
        "Inconclusive replays, counted as misses": str(
            sum(it.further.inconclusive for it in audits)
        ),
        "Core-seconds for each search": f"{core_s / len(searches):.0f}",
        "Core-seconds of all searches, for each good result": (
            f"{core_s / len(good):.0f}" if good else "-"
        ),
    }


def _in_short(row: Row) -> str:
    searched, audited = row.searched, row.audited
    assert searched
    size = f"{searched.size} events" if searched.is_certified else searched.reason
    return f"{size} of {audited.bug}, back in {_hits([audited.further])}" if audited else size


def _figures(rows: list[Row]) -> dict[str, str]:
    wholes = [row.whole for row in rows if row.whole]
    searches = [row.searched for row in rows if row.searched]
    sizes = [(each.inputs or 0, each.orderings or 0) for each in searches if each.is_certified]
    audits = [row.audited for row in rows if row.audited]
    mended = [each.without_bug for each in audits if each.without_bug]
    sound = [each.without_any for each in audits if each.without_any]
    noted = [(row.failure.bug, row.audited.bug) for row in rows if row.audited]
    triggers = [
        (row.searched.inputs, row.planted.inputs)
        for row in rows
        if row.planted and row.searched and row.searched.inputs is not None
    ]
    return {
        "Failures": str(len(rows)),
        "Of over 10,000 events": str(sum(row.failure.events > 10_000 for row in rows)),
        "Whole replays that hit": _hits(wholes),
        "Certified": _share(each.is_certified for each in searches),
        "Further replays that hit": _hits([each.further for each in audits]),
        "Export in 4 of 5": _share(each.exports_failing >= 4 for each in audits if each.exports),
        "At most 4 orderings": _share(orderings <= 4 for _, orderings in sizes),
        "Hits with the bug off": _hits(mended),
        "Hits with every bug off": _hits(sound),
        "The recorded bug": _share(was == now for was, now in noted if UNKNOWN not in (was, now)),
        "No more inputs than planted": _share(found <= planted for found, planted in triggers),
        "At most 12 events": _share(sum(size) <= 12 for size in sizes),
        "Forms for each bug; mixed": _forms(rows),
        "Switches (median, most)": _spread([each.switches for each in audits]),
        "Replays": _spread([each.replays for each in searches]),
        "Seconds": _spread([each.seconds for each in searches]),
        "CPU seconds": _spread([each.core_s for each in searches]),
    }


def _forms(rows: list[Row]) -> str:
    bugs_by_form = defaultdict(set)
    for row in rows:
        if row.searched and row.searched.form and row.audited and row.audited.bug != UNKNOWN:
            controller = SUBJECTS[row.failure.subject].target_file
            bugs_by_form[controller, row.searched.form].add(row.audited.bug)
    bugs = Counter(bug for each in bugs_by_form.values() for bug in each)
    mixed = sum(len(each) > 1 for each in bugs_by_form.values())
    return f"{bugs.total() / len(bugs):.2f}; {mixed}" if bugs else "-"


def _hits(batches: Sequence[Replayed]) -> str:
    return _out_of(sum(each.reproduced for each in batches), sum(each.replays for each in batches))


def _share(answers: Iterable[bool]) -> str:
    counts = Counter(answers)
    return _out_of(counts[True], counts.total())


def _out_of(some: int, total: int) -> str:
    return f"{some}/{total} ({some / total:.0%})" if total else "-"


def _spread(values: Sequence[float]) -> str:
    return f"{statistics.median(values):.0f}, {max(values):.0f}" if values else "-"


def _grouped(rows: list[Row], key: Callable[[Row], str]) -> dict[str, list[Row]]:
    groups = defaultdict(list)
    for row in rows:
        groups[key(row)].append(row)
    return dict(sorted(groups.items()))


def _print_columns(columns: dict[str, dict[str, str]]) -> None:
    measures = next(iter(columns.values()), {})
    lines = [[name, *(each[name] for each in columns.values())] for name in measures]
    print_table(["", *columns], lines)


def print_table(heads: list[str], lines: list[list[str]]) -> None:
    for cells in (heads, ["---"] * len(heads), *lines):
        print(f"| {' | '.join(cells)} |")
    print()
