"""Where the time of the main job went, as tables in Markdown.

    python -m bench.machines worker w01.jsonl &          on each machine, with its kind
    python -m bench.main --traces 40 --campaigns 2400 --ingest 2 --readers 50 --json run.json
    python -m bench.table run.json --machines *.jsonl

It compares times of different machines, so their clocks must agree.
"""

import argparse
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise
from pathlib import Path
from statistics import fmean, linear_regression, median

import msgspec

from bench import machines
from bench.corpus import blind
from bench.machines import TUNNEL, Machine, Sample
from bench.main import MOST, Measurement, Row
from bench.waits import chain_of, tasks_of
from winnow.farm.records.history import AttemptRow

Cells = Sequence[object]
Farm = list[tuple[Machine, list[Sample]]]
LONG_REPLAY_INPUTS = 100


def table(title: str, head: Cells, rows: Iterable[Cells]) -> str:
    lines = (head, ["---"] * len(head), *rows)
    return f"**{title}**\n\n" + "".join(f"| {' | '.join(map(str, row))} |\n" for row in lines)


def rank(values: Iterable[float], part: float) -> float:
    """The least value that this part of them does not exceed."""
    ordered = sorted(values)
    return ordered[max(math.ceil(part * len(ordered)) - 1, 0)] if ordered else math.nan


def _wait_s(row: Row) -> float:
    return math.inf if row.wait_s is None else row.wait_s


def _attempts(row: Row) -> list[AttemptRow]:
    end_s = row.status.ended_unix_s or math.inf
    return [each for each in row.history.attempts if each.started_unix_s < end_s]


def _hits(row: Row) -> list[AttemptRow]:
    hits = [each for each in _attempts(row) if each.outcome == "reproduced"]
    return sorted(hits, key=lambda each: each.ended_unix_s or 0)


def _milestones(row: Row, zero_s: float) -> dict[str, float]:
    def first(times: Iterable[float | None]) -> float:
        return min((each - zero_s for each in times if each), default=math.inf)

    def first_hit(most_inputs: float) -> float:
        return first(each.ended_unix_s for each in _hits(row) if each.inputs <= most_inputs)

    return {
        "The upload is acknowledged": row.acknowledged_s,
        "A coordinator has the job": first(each.unix_s for each in row.history.tenures),
        "A worker has read the trace": first(each.unix_s for each in row.history.chores),
        "The first replay starts": first(each.started_unix_s for each in row.history.attempts),
        "The first hit": first_hit(math.inf),
        f"A hit with {LONG_REPLAY_INPUTS} inputs or fewer": first_hit(LONG_REPLAY_INPUTS),
        "A hit with as few inputs as the result": first_hit(row.inputs or 0),
        "The job has ended": first([row.status.ended_unix_s]),
        "**The client has seen it certified**": _wait_s(row),
    }


def _tail(times_s: list[float]) -> str:
    return f"{rank(times_s, 1) - rank(times_s, MOST):.1f}"


def phases(run: Measurement) -> str:
    times: dict[str, list[float]] = defaultdict(list)
    last_on: dict[str, float] = defaultdict(float)
    for row in run.rows:
        for name, at_s in _milestones(row, run.began_unix_s).items():
            times[name].append(at_s)
        for task in tasks_of(row, run.began_unix_s):
            if task.attempt and (machine := task.attempt.machine):
                last_on[machine] = max(last_on[machine], task.ended_s)
    for name, is_far in (("with causes far apart", True), ("of the others", False)):
        if waits_s := [_wait_s(row) for row in run.rows if row.is_far == is_far]:
            times[f"The same, for the {len(waits_s)} {name.removeprefix('of the ')}"] = waits_s
    times[f"A workers' machine has made its last replay ({len(last_on)} did)"] = [*last_on.values()]
    rows = (
        [name, *(f"{rank(at_s, part):.1f}" for part in (0.5, MOST, 1)), _tail(at_s)]
        for name, at_s in times.items()
    )
    return table(
        "Phases, in seconds since the submission", ("", "Half", "90%", "Last", "Tail"), rows
    )


def requests(run: Measurement) -> str:
    end_s = run.began_unix_s + max(map(_wait_s, run.rows))
    during = [each for each in run.requests if run.began_unix_s <= each.due_unix_s <= end_s]
    waits_s: dict[str, list[float]] = defaultdict(list)
    for request in sorted(during, key=lambda each: each.kind):
        waits_s[f"A client's {request.kind}"].append(request.wait_s)
    for attempt in (each for row in run.rows for each in _attempts(row)):
        if attempt.timing and attempt.ended_unix_s:
            size = "over" if attempt.inputs > LONG_REPLAY_INPUTS else "up to"
            waits_s[f"A replay of {size} {LONG_REPLAY_INPUTS} inputs"].append(attempt.seconds)
            added_s = attempt.ended_unix_s - attempt.started_unix_s - attempt.seconds
            waits_s["What the farm adds to a replay, in all"].append(added_s)
            for activity, seconds in attempt.timing.seconds.items():
                if activity in ("fetch", "load", "permit", "save"):
                    waits_s[f"What the farm adds: `{activity}`"].append(seconds)
    rows = (
        [name, len(each), *(f"{rank(each, part):.2f}" for part in (0.5, 0.99, 1))]
        for name, each in sorted(waits_s.items())
    )
    text = table("Single requests, in seconds", ("", "Count", "Typical", "99%", "Worst"), rows)
    gb = sum(each.size_bytes for each in during) / 10**9
    failed = sum(bool(each.error) for each in during)
    return f"{text}\n{gb:.1f} GB of other traces fell due meanwhile. {failed} requests failed.\n"


def _window(samples: list[Sample], from_s: float, to_s: float) -> list[Sample]:
    return [each for each in samples if from_s - 0.5 <= each.unix_s <= to_s + 0.5]


def _shares(samples: list[Sample]) -> dict[str, float]:
    first, last = samples[0], samples[-1]
    tunnel_s = last.processes.get(TUNNEL, 0) - first.processes.get(TUNNEL, 0)
    spent_s = {
        "Computing": last.computing_s - first.computing_s - tunnel_s,
        "Sending": last.interrupts_s - first.interrupts_s + tunnel_s,
        "On disk": last.disk_wait_s - first.disk_wait_s,
        "Stolen": last.stolen_s - first.stolen_s,
        "Waiting": last.idle_s - first.idle_s,
    }
    return {name: each / sum(spent_s.values()) for name, each in spent_s.items()}


def _peak_bytes_per_s(samples: list[Sample]) -> float:
    return max(
        max(after.sent_bytes - before.sent_bytes, after.received_bytes - before.received_bytes)
        / (after.unix_s - before.unix_s)
        for before, after in pairwise(samples)
    )


def uses(run: Measurement, farm: Farm, most_s: float) -> str:
    kinds: dict[str, list[list[Sample]]] = defaultdict(list)
    for machine, samples in farm:
        if len(window := _window(samples, run.began_unix_s, run.began_unix_s + most_s)) > 1:
            kinds[f"{machine.kind}, {machine.cores} cores"].append(window)
    rows, programs = [], defaultdict(list)
    for kind, windows in sorted(kinds.items()):
        shares = [_shares(each) for each in windows]
        spans = [(each[0], each[-1], each[-1].unix_s - each[0].unix_s) for each in windows]
        disk = fmean((last.disk_busy_s - first.disk_busy_s) / s for first, last, s in spans)
        sent = fmean((last.sent_bytes - first.sent_bytes) / s for first, last, s in spans)
        kernel = fmean(
            (last.kernel_s - first.kernel_s) / (last.computing_s - first.computing_s or 1)
            for first, last, _ in spans
        )
        means = [f"{fmean(each[name] for each in shares):.0%}" for name in shares[0]]
        busiest = 1 - min(each["Waiting"] for each in shares)
        rows.append(
            [
                kind,
                len(windows),
                *means,
                f"{kernel:.0%}",
                f"{busiest:.0%}",
                f"{disk:.0%}",
                f"{sent / 1e6:.1f}",
            ]
        )
        for window in windows:
            for name in window[0].processes.keys() & window[-1].processes.keys() - {TUNNEL}:
                loads = [
                    (after.processes.get(name, 0) - before.processes.get(name, 0))
                    / (after.unix_s - before.unix_s)
                    for before, after in pairwise(window)
                ]
                if fmean(loads) >= 0.01:
                    programs[kind.partition(",")[0], name.rpartition(" ")[0]].append(loads)
    head = "", "Machines", "Computing", "Sending", "On disk", "Stolen", "Waiting"
    more = "Kernel's part of computing", "Busiest machine", "Disk busy", "MB/s sent"
    own = (
        [
            kind,
            f"`{name}`",
            len(each),
            f"{median(map(fmean, each)):.0%}",
            f"{max(map(fmean, each)):.0%}",
            max(sum(load > 0.85 for load in one) for one in each),
        ]
        for (kind, name), each in sorted(programs.items())
    )
    own_head = "On", "Program", "Count", "Median", "Busiest", "Most seconds over 85%"
    return (
        table(
            f"The machines' cores in the {most_s:.0f} s until 90% had ended", (*head, *more), rows
        )
        + "\n"
        + table("The farm's own processes meanwhile, as shares of one core", own_head, own)
    )


def workers(run: Measurement, most_s: float) -> str:
    """By the coordinators' count of all workers, and by the histories of these jobs."""
    total_s = sum(run.worker_s_until_most.values()) or 1
    by_activity: Counter[str] = Counter()
    for key, seconds in run.worker_s_until_most.items():
        activity, _, tasks = key.partition("/")
        by_activity[f"idle, {tasks}" if activity == "idle" else activity] += seconds  # type: ignore[assignment]
    parts: Counter[str] = Counter()
    cpu_s = replay_s = long_s = 0.0
    for row in run.rows:
        for task in tasks_of(row, run.began_unix_s):
            before = min(max((most_s - task.began_s) / (task.ended_s - task.began_s), 0), 1)
            parts.update({name: before * seconds for name, seconds in task.parts})
            if task.attempt:
                cpu_s += before * task.attempt.cpu_s
                replay_s += before * task.attempt.seconds
                is_long = task.attempt.inputs > LONG_REPLAY_INPUTS
                long_s += before * (task.ended_s - task.began_s) * is_long
    held_s = parts.total() or 1
    rows = [
        ["All, by the coordinators' metrics", f"{total_s:,.0f}", _listed(by_activity, total_s)],
        ["In these jobs", f"{held_s:,.0f}", _listed(parts, held_s)],
    ]
    return table("The workers meanwhile", ("", "Seconds", "Went to"), rows) + (
        f"\nThe replays that ended computed for {cpu_s / (replay_s or 1):.0%} of their time, and "
        f"waited for the controller's timers in the rest. Replays of over {LONG_REPLAY_INPUTS} "
        f"inputs took {long_s / held_s:.0%} of these jobs' seconds.\n"
    )


def _listed(parts: Counter[str], total: float) -> str:
    shares = ((name, each / total) for name, each in parts.most_common())
    return "; ".join(f"{name} {share:.0%}" for name, share in shares if share >= 0.005)


def last_ones(run: Measurement, farm: Farm) -> str:
    loops_s = {machine.name: machine.loop_s for machine, _ in farm if machine.kind == "worker"}
    usual_s = median(loops_s.values() or [1])
    ranked = sorted(run.rows, key=_wait_s)
    rows = []
    for row in (ranked[(len(ranked) - 1) // 2], *ranked[math.ceil(MOST * len(ranked)) :]):
        tasks = tasks_of(row, run.began_unix_s)
        parts, chain = chain_of(tasks, row.wait_s or max((t.ended_s for t in tasks), default=0))
        replays = [task.attempt for task in chain if task.attempt]
        loops = [loops_s.get(str(each.machine).rpartition("-")[0], usual_s) for each in replays]
        slowness = fmean(loops, [each.seconds for each in replays]) / usual_s if replays else 1
        spoilt = sum(each.outcome == "inconclusive" for each in _attempts(row))
        rows.append(
            [
                row.name,
                f"{_wait_s(row):.0f}",
                ", ".join(_progress(row, run.began_unix_s)),
                f"{len(chain)}: " + "; ".join(f"{k} {s:.0f}" for k, s in parts.most_common(4)),
                f"{max((each.seconds for each in replays), default=0):.0f}",
                f"{len(_attempts(row))} ({spoilt})",
                f"{sum(task.ended_s - task.began_s for task in tasks) / _wait_s(row):.0f}",
                f"{slowness:.2f}",
                len(row.history.tenures) - 1,
            ]
        )
    head = (
        *("", "Wait", "Inputs of its smallest hit (at second)", "Tasks in a row: their seconds"),
        *("Longest of them", "Replays (inconclusive)", "Workers held", "Machines' slowness"),
        "Takeovers",
    )
    return table("The median job, and the last ones", head, rows)


def _progress(row: Row, zero_s: float) -> Iterator[str]:
    """The hits that took off a quarter, or came down to the result."""
    shown = math.inf
    for hit in _hits(row):
        if hit.inputs <= 0.75 * shown or row.inputs == hit.inputs < shown:
            shown = hit.inputs
            yield f"{hit.inputs} ({(hit.ended_unix_s or 0) - zero_s:.0f})"


def blind_search_s(inputs: int, width: int, fixed_s: float, input_s: float) -> float:
    """Each round replays `width` random parts of what is left. They are so small that one of them,
    on average, has all the hidden causes. It is taken that one always does."""
    seconds, left = 0.0, float(inputs)
    while left > blind.ROOM + 1:
        left *= max(width, 2) ** (-1 / blind.ROOM)
        seconds += fixed_s + input_s * left
    return seconds


def limit(run: Measurement, farm: Farm) -> str:
    certified = [row for row in run.rows if row.wait_s and _hits(row)]
    size_bytes = sum(row.size_bytes for row in run.rows)
    link = max((_peak_bytes_per_s(samples) for _, samples in farm), default=math.inf)

    def chore_s(kind: str) -> float:
        chores = (each for row in run.rows for each in row.history.chores if each.chore == kind)
        timings = (each.timing for each in chores if each.timing)
        return rank((each.ended_unix_s - each.began_unix_s for each in timings), 0.1)

    def result_s(row: Row) -> float:
        return min(each.seconds for each in _hits(row) if each.inputs <= (row.inputs or 0))

    steps = {
        f"Send {size_bytes / 1e6:.0f} MB at the best rate seen on any link": size_bytes / link,
        "Read a trace, as the quickest tenth did": chore_s("survey"),
        "Two rounds of the slowest result's quickest hit: to find it, and to certify it": 2
        * max(map(result_s, certified)),
        "Write the result, as the quickest tenth did": chore_s("assemble"),
    }
    limit_s, slowest_s = sum(steps.values()), max(map(_wait_s, run.rows))
    rows = [[name, f"{seconds:.1f}"] for name, seconds in steps.items()]
    rows.append(["**The limit, if the first guess is right**", f"**{limit_s:.1f}**"])
    if hidden := [row for row in certified if row.bug == blind.NAME]:
        ended = [each for row in hidden for each in _attempts(row) if each.phases]
        sizes, seconds = [each.inputs for each in ended], [each.seconds for each in ended]
        input_s, fixed_s = linear_regression(sizes, seconds)
        inputs = round(median(row.status.original_inputs or 0 for row in hidden))
        width = run.workers // len(hidden)
        search_s = blind_search_s(inputs, width, fixed_s, input_s)
        limit_s += search_s
        words = (
            f"Find {blind.ROOM} of {inputs} inputs with no guess, by {width} replays at a time, "
            f"each of {fixed_s:.1f} s and {1000 * input_s:.0f} ms an input"
        )
        rows.append([words, f"{search_s:.1f}"])
        rows.append(["**The limit, where no guess helps**", f"**{limit_s:.1f}**"])
    held_s = sum(row.worker_s for row in run.rows)
    words = f"The {held_s:,.0f} worker-seconds that were spent, spread over {run.workers} workers"
    rows.append([words, f"{held_s / run.workers:.1f}"])
    rows.append(["**It took**", f"**{slowest_s:.1f}**, {slowest_s / limit_s:.0f} times the limit"])
    return table("The time, beside the limit", ("", "Seconds"), rows)


def results(run: Measurement) -> str:
    answers = Counter(re.sub(r"\d+ extra", "with extra inputs", row.answer) for row in run.rows)
    certified = sum(row.wait_s is not None for row in run.rows)
    listed = ", ".join(f"{count} {answer}" for answer, count in answers.most_common())
    return f"{certified} of {len(run.rows)} were certified on {run.workers} workers: {listed}.\n"


def tables(run: Measurement, farm: Farm) -> str:
    waits_s = [row.wait_s for row in run.rows if row.wait_s]
    most_s = min(rank(map(_wait_s, run.rows), MOST), max(waits_s))
    parts = results(run), limit(run, farm), phases(run), requests(run)
    return "\n".join((*parts, uses(run, farm, most_s), workers(run, most_s), last_ones(run, farm)))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("measurement", type=Path)
    parser.add_argument("--machines", type=Path, nargs="*", default=[], help="of bench.machines")
    arguments = parser.parse_args()
    run = msgspec.json.decode(arguments.measurement.read_bytes(), type=Measurement)
    print(tables(run, [machines.read(path) for path in arguments.machines]))


if __name__ == "__main__":
    main()
