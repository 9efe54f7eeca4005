"""A rare bug's wait on an idle farm, and behind a flood of duplicates. The replays are real.

With --workers it starts a farm on this machine. Without, it uses the one at WINNOW_URL.

Every recording is of one build, with all bugs on. Every submission has bytes of its own, so that no
cache gains from there being fewer recordings than duplicates. The flood's target gets a new name in
each run, so the farm knows nothing of it beforehand.
"""

import argparse
import random
import secrets
import statistics
import sys
import time
from collections import Counter
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import msgspec
from msgspec import Struct

from bench.corpus import BUGS, SIZES, Case, make_case
from bench.disguise import disguised
from bench.farm.rig import farm_or_local, machine
from bench.main import compare
from winnow.farm.client import Client, FarmError
from winnow.farm.model.jobs import Job

POLL_S = 0.25
SUBMITTERS = 12
DUPLICATES_CHECKED = 40


class Wait(Struct):
    bug: str
    farm: str  # "idle" or "flooded"
    looks: str  # beside the duplicates: "same" or "other"
    job: str
    behind: int  # how many duplicates had been submitted
    wait_s: float | None  # None unless it was certified
    answer: str
    replays: int
    lane: str
    why: str


class Results(Struct):
    workers: int
    waits: list[Wait]
    submitting_s: float
    duplicates: dict[str, int]  # by what had become of them when the last rare one was done
    answers: dict[str, int]  # of a sample of those that were done


@dataclass
class Flood:
    clients: list[Client]
    limit_s: float
    is_found: bool  # as if by fuzzing, so that the farm need not minimize every duplicate

    def __post_init__(self) -> None:
        self.name = _new_name()
        self.duplicates: dict[str, Case] = {}

    def submit(self, case: Case, name: str) -> str:
        data = disguised(case.path.read_bytes(), name)
        return str(random.choice(self.clients).submit(data, may_be_duplicate=self.is_found).job)

    def add_duplicate(self, case: Case) -> None:
        self.duplicates[self.submit(case, self.name)] = case

    def wait_for(self, case: Case, looks: str) -> Wait:
        """From before its submission. Only one that looks the same joins the flood's group."""
        client, behind, began_s = self.clients[0], len(self.duplicates), time.monotonic()
        job = client.status(
            self.submit(case, self.name if behind and looks == "same" else _new_name())
        )
        while job.is_open and time.monotonic() - began_s < self.limit_s:
            time.sleep(POLL_S)
            with suppress(FarmError):
                job = client.status(job.job)
        wait_s = time.monotonic() - began_s if job.state == "done" else None
        client.cancel(job.job)
        if behind and looks == "same":
            assert job.group == client.status(next(iter(self.duplicates))).group, (
                "it looks different"
            )
        answer = compare(client.fetch(job.job), case) if job.result else "none"
        farm, why = "flooded" if behind else "idle", job.set_aside
        wait = Wait(
            case.bug, farm, looks, job.job, behind, wait_s, answer, job.replays, job.lane, why
        )
        print(_line(wait), file=sys.stderr, flush=True)
        return wait

    def until_idle(self) -> None:
        """A job that is done goes on looking for a smaller topology."""
        give_up_s = time.monotonic() + self.limit_s
        while self.clients[0].farm().shares and time.monotonic() < give_up_s:
            time.sleep(POLL_S)

    def jobs(self) -> list[Job]:
        group = self.clients[0].status(next(iter(self.duplicates))).group
        return [job for job in self.clients[0].jobs(group=group) if job.job in self.duplicates]


def measure(
    flood: Flood, duplicates: list[Case], alike: list[Case], others: list[Case], to_the_end: bool
) -> Results:
    client, waits = flood.clients[0], []
    workers = client.farm().workers
    for looks, cases in (("other", others), ("same", alike)):
        for case in cases:
            flood.until_idle()
            waits.append(flood.wait_for(case, looks))
    with ThreadPoolExecutor(SUBMITTERS) as pool, ThreadPoolExecutor(len(alike) + 1) as watchers:
        try:
            began_s, submitted = time.monotonic(), 0
            watched: list[Future[Wait]] = []
            late = range(2 * len(duplicates) // 3, len(duplicates))
            for place, case in zip(sorted(random.sample(late, len(alike))), alike, strict=True):
                list(pool.map(flood.add_duplicate, duplicates[submitted:place]))
                watched.append(watchers.submit(flood.wait_for, case, "same"))
                submitted = place
            list(pool.map(flood.add_duplicate, duplicates[submitted:]))
            submitting_s = time.monotonic() - began_s
            waits += [flood.wait_for(case, "other") for case in others]
            waits += [each.result() for each in watched]
            while to_the_end and any(job.is_open for job in flood.jobs()):
                time.sleep(5)
            jobs = flood.jobs()
        finally:
            list(pool.map(client.cancel, list(flood.duplicates)[::-1]))
    done = [job.job for job in jobs if job.state == "done"]
    sample = random.sample(done, min(len(done), DUPLICATES_CHECKED))
    answers = Counter(compare(client.fetch(job), flood.duplicates[job]) for job in sample)
    return Results(workers, waits, submitting_s, dict(Counter(map(_fate, jobs))), dict(answers))


def _new_name() -> str:
    return f"kestrel-{secrets.token_hex(3)}"


def _fate(job: Job) -> str:
    return f"{job.state}, {job.lane}"


def _line(wait: Wait) -> str:
    took = "never" if wait.wait_s is None else f"{wait.wait_s:.0f} s"
    return (
        f"{wait.bug:<17} {wait.looks:<5} looks, behind {wait.behind:>4}: {took:>6}  "
        f"{wait.answer:<8} {wait.replays:>4} replays  {wait.lane:<8} {wait.why}"
    )


def report(results: Results) -> bool:
    """True if every rare bug was certified, and every answer has its true cause."""
    print(*map(_line, results.waits), sep="\n")
    print(f"{results.workers} workers (this machine: {machine()})")
    print(f"the duplicates took {results.submitting_s:.0f} s to submit: {results.duplicates}")
    print(f"answers of a sample of them: {results.answers}")

    def waits_s(farm: str, looks: str) -> list[float]:
        chosen = (each for each in results.waits if (each.farm, each.looks) == (farm, looks))
        return [each.wait_s or float("inf") for each in chosen]

    pairs = zip(waits_s("flooded", "other"), waits_s("idle", "other"), strict=True)
    ratios = [flooded_s / idle_s for flooded_s, idle_s in pairs]
    print(f"another invariant: {statistics.median(ratios):.2f} times its idle wait in the median")
    print(f"another invariant: {max(ratios):.2f} times at worst")
    print(f"the same looks: {max(waits_s('flooded', 'same')):.0f} s at worst (the aim is 120)")
    answers = [each.answer for each in results.waits] + list(results.answers)
    are_right = all(each == "exact" or each.endswith(" extra") for each in answers)
    return are_right and all(each.wait_s for each in results.waits)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--workers", type=int, help="start a farm here, with this many")
    add("--duplicates", type=int, default=1000)
    add("--recordings", type=int, default=20, help="of the common bug")
    add("--common", choices=BUGS, default="lost-update")
    add("--alike", nargs="+", choices=BUGS, default=["damping-expiry", "takeover-gap"])
    add("--others", nargs="+", choices=BUGS, default=["stuck-handover", "leaked-grant"])
    add("--size", choices=SIZES, default="full")
    add("--seed", type=int, default=random.randrange(10**6), help="default: fresh")
    add("--corpus", type=Path, default=Path("out/corpus"), help="keeps the traces")
    add("--recorders", type=int, default=3, help="traces to record at once")
    add("--limit-s", type=float, default=1200, help="for each rare bug")
    add("--minimize-all", action="store_true", help="as if a user had submitted every duplicate")
    add("--to-the-end", action="store_true", help="let the duplicates finish too")
    add("--json", type=Path, help="write the results here too")
    arguments = parser.parse_args()

    rare_bugs = arguments.alike + arguments.others
    record = partial(make_case, size=arguments.size, folder=arguments.corpus, all_bugs=True)
    with ProcessPoolExecutor(arguments.recorders) as pool:
        rare = list(pool.map(record, rare_bugs, range(arguments.seed, arguments.seed + 100)))
        seeds = range(arguments.seed + 100, arguments.seed + 100 + arguments.recordings)
        common = list(pool.map(record, [arguments.common] * len(seeds), seeds))
    duplicates = random.choices(common, k=arguments.duplicates)
    alike, others = rare[: len(arguments.alike)], rare[len(arguments.alike) :]
    with farm_or_local(arguments.workers):
        clients = [Client.from_environment() for _ in range(SUBMITTERS)]
        flood = Flood(clients, arguments.limit_s, not arguments.minimize_all)
        results = measure(flood, duplicates, alike, others, arguments.to_the_end)
    if arguments.json:
        arguments.json.write_bytes(msgspec.json.format(msgspec.json.encode(results)))
    sys.exit(not report(results))


if __name__ == "__main__":
    main()
