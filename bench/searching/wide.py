"""Times the search, with real replays, as if it had many workers of one core each.

    python -m bench.searching.wide TRACE... --cores 0,1,2 --slots 15 --out out/wide

Each replay gets a core to itself. The search is told of its end at the time at which it would have
ended on a farm: its start, plus a short gap, plus its own length. Transfers and the time that plans
take are left out. For each trace this prints one line of JSON, and leaves NAME.txt with a line for
each replay, and NAME.result if there is one.

With --memory, the nth replay of a candidate is made only once, and later searches are given the
same answer. That makes two designs of the search cheap to compare, but they are then not
independent samples, and the folder must be emptied when replays change.
"""

import argparse
import json
import math
import os
import tempfile
import time
from collections import Counter
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from typing import TextIO

from msgspec import msgpack
from msgspec.structs import replace

from winnow.minimize.certificate import build_result
from winnow.minimize.entries import Ended, Lost
from winnow.minimize.local.pool import Pool
from winnow.minimize.outline import outline_of
from winnow.minimize.scheduler import Ask
from winnow.minimize.search import Search
from winnow.replay.attempt import Attempt, Subsequence, for_a_batch
from winnow.replay.driver import Replayer
from winnow.trace.file import read_trace

GAP_BETWEEN_TASKS_S = 0.1
# No replay takes less than this for each of its inputs. So a long one can be put off, and is never
# run if the search stops it early.
LEAST_FOR_AN_INPUT_S = 0.006


@dataclass
class Task:
    ask: Ask
    started_s: float  # on the imagined farm
    is_real_time: bool
    memory: Path | None
    running_since_s: float | None = None  # by this machine's clock
    attempt: Attempt | None = None

    def earliest_end_s(self, startup_s: float) -> float:
        if self.attempt:
            return self.started_s + GAP_BETWEEN_TASKS_S + self.attempt.seconds
        least_s = startup_s / 5 + LEAST_FOR_AN_INPUT_S * len(self.ask.subsequence.inputs)
        ran_s = time.monotonic() - self.running_since_s - 0.1 if self.running_since_s else 0.0
        return self.started_s + GAP_BETWEEN_TASKS_S + max(least_s, ran_s)


class WideSearch:
    def __init__(self, path: Path, options: argparse.Namespace, logs: Path, notes: TextIO) -> None:
        began_s = time.process_time()
        trace = read_trace(path)
        self._replayer, self._search = Replayer(trace), Search(outline_of(trace))
        self._now_s = time.process_time() - began_s
        self._name, self._options, self._logs, self._notes = path.stem, options, logs, notes
        self._pool = Pool(self._replay)
        self._tasks: dict[int, Task] = {}
        self._cores: dict[int, int] = {}  # by the number of the replay that has it
        self._turns: Counter[str] = Counter()
        self._kinds: Counter[str] = Counter()
        self._slot_s = self._longest_plan_s = 0.0
        self._first_hit_s: float | None = None

    def run(self) -> dict[str, object]:
        search, slots, budget_s = self._search, self._options.slots, self._options.seconds
        with closing(self._pool):
            while search.ledger.finished is None:
                if budget_s < math.inf:
                    search.mind_the_time(budget_s, budget_s - self._now_s, slots)
                began_s = time.process_time()
                plan = search.plan(slots)
                self._longest_plan_s = max(self._longest_plan_s, time.process_time() - began_s)
                for entry in plan.entries:
                    search.record(entry)
                for number in plan.stop:
                    self._stop(number)
                for ask in plan.start:
                    self._start(ask)
                if not (plan.entries or plan.stop):
                    self._await_the_next_end()
        return self._summary()

    def _replay(self, candidate: Subsequence, log: Path, real_time: bool, rival: bool) -> Attempt:
        """Runs in a process of the pool, which is told its core by the suffix of the log."""
        os.sched_setaffinity(0, [int(log.suffix[1:])])
        if real_time and self._options.skip_always:
            attempt = self._replayer.attempt(candidate, log.with_suffix(""), False, rival)
            return replace(attempt, seconds=attempt.seconds + attempt.skipped_s, skipped_s=0.0)
        return self._replayer.attempt(candidate, log.with_suffix(""), real_time, rival)

    def _start(self, ask: Ask) -> None:
        ledger, folder = self._search.ledger, self._options.memory
        number, is_real_time = ledger.next_number, ledger.needs_real_time(ask.in_batch)
        self._search.record(ask.started(number))
        key = f"{self._name}-{ask.subsequence.identity()}-{is_real_time:d}{ask.has_rival:d}"
        self._turns[key] += 1
        memory = folder and folder / f"{key}-{self._turns[key]}"
        task = self._tasks[number] = Task(ask, self._now_s, is_real_time, memory)
        if memory and memory.exists():
            task.attempt = msgpack.decode(memory.read_bytes(), type=Attempt)

    def _stop(self, number: int) -> None:
        self._search.record(Lost(number, "no longer wanted"))
        if self._cores.pop(number, None) is not None:
            self._pool.stop(number)
        self._note(number, "stopped")

    def _await_the_next_end(self) -> None:
        tasks, startup_s = self._tasks, self._search.outline.startup_s
        while True:
            order = sorted(tasks, key=lambda number: tasks[number].earliest_end_s(startup_s))
            first = tasks[order[0]]
            if first.attempt:
                break
            self._keep_the_cores_busy(order)
        self._now_s = max(self._now_s, first.earliest_end_s(startup_s))
        attempt = for_a_batch(first.attempt) if first.ask.in_batch else first.attempt
        if attempt.outcome == "reproduced" and self._first_hit_s is None:
            self._first_hit_s = round(self._now_s, 1)
        self._search.record(Ended(order[0], attempt))
        self._note(order[0], attempt.outcome)

    def _keep_the_cores_busy(self, order: list[int]) -> None:
        tasks = self._tasks
        free = [core for core in self._options.cores if core not in self._cores.values()]
        waiting = [each for each in order if not (each in self._cores or tasks[each].attempt)]
        for core, number in zip(free, waiting, strict=False):
            task, log = tasks[number], self._logs / f"{number}.{core}"
            task.running_since_s, self._cores[number] = time.monotonic(), core
            how = task.ask.limit_s, task.is_real_time, task.ask.has_rival
            self._pool.start(number, task.ask.subsequence, log, *how)
        for number, attempt in self._pool.collect(0.2).items():
            del self._cores[number]
            tasks[number].attempt = attempt
            if memory := tasks[number].memory:
                memory.write_bytes(msgpack.encode(attempt))

    def _note(self, number: int, outcome: str) -> None:
        task = self._tasks.pop(number)
        kind = "batch" if task.ask.in_batch else task.ask.kind or "other"
        self._kinds[kind] += 1
        self._slot_s += self._now_s - task.started_s
        times = f"{number:>3} {task.started_s:6.1f} {self._now_s:6.1f}"
        attempt = task.attempt if outcome != "stopped" else None
        details = describe(task.ask.subsequence, attempt)
        print(f"{times} {kind:<18} {outcome:<12} {details}", file=self._notes, flush=True)

    def _summary(self) -> dict[str, object]:
        for number in list(self._tasks):
            self._note(number, "stopped")
        ledger = self._search.ledger
        assert ledger.finished is not None
        best = ledger.best
        if best and not (self._options.memory or self._options.skip_always):
            paths = {number: self._logs / str(number) for number in best.logged}
            logs = {number: path.read_bytes() for number, path in paths.items() if path.exists()}
            (self._options.out / f"{self._name}.result").write_bytes(build_result(best, logs))
        return {
            "trace": self._name,
            "wait_s": round(self._now_s, 1),
            "first_hit_s": self._first_hit_s,
            "replays": ledger.replays,
            "slot_s": round(self._slot_s),
            "longest_plan_s": round(self._longest_plan_s, 3),
            "result": best and f"{describe(best.subsequence)}, {best.orderings} orderings in all",
            "batch": best and best.reproduced,
            "end": ledger.finished.reason,
            "kinds": dict(self._kinds.most_common()),
        }


def describe(candidate: Subsequence, attempt: Attempt | None = None) -> str:
    """Gives the inputs, and then the value or the length of each field that is not as usual."""
    inputs, plain = candidate.inputs, Subsequence(candidate.inputs)
    words = [str(list(inputs)) if len(inputs) <= 14 else f"{len(inputs)} inputs"]
    for name in candidate.__struct_fields__:
        if (value := getattr(candidate, name)) != getattr(plain, name):
            words.append(f"{name}={len(value) if isinstance(value, tuple) else value}")
    if attempt and attempt.outcome == "reproduced":
        words.append(f"({attempt.orderings} orderings)")
    elif attempt and (attempt.violation or attempt.outcome == "inconclusive"):
        words.append(f"({attempt.reason[:80]})")
    return " ".join(words)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("traces", type=Path, nargs="+")
    add("--cores", type=lambda text: [*map(int, text.split(","))], default=os.sched_getaffinity(0))
    add("--slots", type=int, default=15)
    add("--seconds", type=float, default=300, help="the search's budget, on the imagined farm")
    add("--out", type=Path, default=Path("out/wide"))
    add("--memory", type=Path, help="a folder that keeps the answers of replays")
    add("--skip-always", action="store_true", help="only charge for real time, and write no result")
    options = parser.parse_args()
    for folder in filter(None, (options.out, options.memory)):
        folder.mkdir(parents=True, exist_ok=True)
    for path in options.traces:
        notes_path = options.out / f"{path.stem}.txt"
        with tempfile.TemporaryDirectory() as logs, notes_path.open("w") as notes:
            print(json.dumps(WideSearch(path, options, Path(logs), notes).run()), flush=True)


if __name__ == "__main__":
    main()
