"""What one task costs a one-core worker: the real sandbox and replays, with storage in memory.

For each trace: its survey; then the bare cause (a hit), the cause less its last input (a miss) and
the cause again, each straight after a change of job; and last the miss again, with no change.
"""

import argparse
import asyncio
import math
import os
import statistics
import tempfile
from pathlib import Path

import msgspec

from bench.corpus import BUGS, SIZES, Case, make_case
from bench.farm.rig import machine
from tests.farm.storage.access.memory import MemoryStorage
from winnow.farm.messages import Outcome, Replay, Replayed, Survey, Surveyed, Task, Work
from winnow.farm.worker.installer import Installer
from winnow.farm.worker.meter import Meter
from winnow.farm.worker.outbox import Outbox
from winnow.farm.worker.performer import SandboxedPerformer
from winnow.farm.worker.sandbox import choose_sandbox
from winnow.replay.attempt import Subsequence

Row = dict[str, float]


class Bench:
    def __init__(self, folder: Path, idle_s: float) -> None:
        async def offer(campaign: str, trace: str) -> None:
            return None

        self._idle_s = idle_s
        self.rows: dict[str, list[Row]] = {}
        self._blobs = MemoryStorage().blobs
        self._meter = Meter()
        sandbox = choose_sandbox("auto", [], folder)
        outbox = Outbox(folder / "outbox", self._blobs, offer)
        self.performer = SandboxedPerformer(
            sandbox,
            Installer(sandbox, self._blobs, False),
            self._blobs,
            outbox,
            folder,
            "bench",
            self._meter,
        )

    async def visit(self, case: Case) -> None:
        trace = await self._blobs.put(case.path.read_bytes())
        cause, less_one = Subsequence(tuple(case.cause)), Subsequence(tuple(case.cause[:-1]))
        surveyed = await self._do("survey", case, f"{trace}-surveyed", Survey(trace))
        assert isinstance(surveyed, Surveyed), surveyed
        study = surveyed.study
        replays = {
            "after a survey": Replay(trace, 0, cause, True, study),
            "after a hit": Replay(trace, 1, less_one, False, study),
            "after a miss": Replay(trace, 2, cause, False, study),
        }
        for kind, replay in replays.items():
            await self._do(kind, case, f"{trace} {kind}", replay)
        await self._do("warm", case, f"{trace} {kind}", Replay(trace, 3, less_one, False, study))

    async def _do(self, kind: str, case: Case, job: str, work: Work) -> Outcome:
        async def permit() -> float:
            self._meter.switch_to("replay")
            return math.inf

        await asyncio.sleep(self._idle_s)
        self._meter.switch_to("load")
        outcome = await self.performer.perform(Task("task", job, work, 600), permit)
        timing = self._meter.end_task()
        row: Row = {name: spent_s for name, spent_s in timing.seconds.items() if name != "idle"}
        row["all"] = timing.ended_unix_s - timing.began_unix_s
        result = type(outcome).__name__
        if isinstance(outcome, Replayed) and outcome.attempt.phases:
            result = outcome.attempt.outcome
            row |= msgspec.structs.asdict(outcome.attempt.phases) | {"cpu_s": outcome.attempt.cpu_s}
        print(f"{case.bug:<18}{kind:<18}{result:<13}{_spelled(row)}", flush=True)
        self.rows.setdefault(kind, []).append(row)
        return outcome


def _spelled(row: Row) -> str:
    return "  ".join(f"{name} {seconds:.2f}" for name, seconds in row.items())


async def measure(cases: list[Case], idle_s: float) -> None:
    with tempfile.TemporaryDirectory(prefix="winnow-bench-") as folder:
        bench = Bench(Path(folder), idle_s)
        try:
            for case in cases:
                await bench.visit(case)
        finally:
            await bench.performer.close()
    print(f"medians, in seconds ({machine()})")
    for kind, rows in bench.rows.items():
        medians = {name: statistics.median(row.get(name, 0) for row in rows) for name in rows[-1]}
        print(f"{kind:<18}{_spelled(medians)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bugs", nargs="+", choices=BUGS, default=list(BUGS))
    parser.add_argument("--size", choices=SIZES, default="full")
    parser.add_argument("--seed", type=int, default=6000, help="as for bench.main")
    parser.add_argument("--corpus", type=Path, default=Path("out/corpus"), help="keeps the traces")
    parser.add_argument("--core", type=int, default=max(os.sched_getaffinity(0)))
    parser.add_argument("--idle", type=float, default=0.0, help="seconds between two tasks")
    arguments = parser.parse_args()

    seeds = {bug: seed for seed, bug in enumerate(sorted(BUGS), arguments.seed)}
    cases = [make_case(bug, seeds[bug], arguments.size, arguments.corpus) for bug in arguments.bugs]
    os.sched_setaffinity(0, {arguments.core})
    asyncio.run(measure(cases, arguments.idle))


if __name__ == "__main__":
    main()
