"""A night on a bad build, with stand-in workers on real stores and coordinators.

    python -m bench.farm.flooded_night --seconds 3600

Each failure takes three times its size on the disk: with no padding, an hour needs about 4 GB.
"""

import argparse
import asyncio
import sqlite3
import subprocess
import sys
import tempfile
import time
from bisect import bisect_left
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import msgspec

from bench.farm.flooding import CAUSES, Flood
from bench.farm.rig import Rig, cpu_s, machine, memory_mib, percentile, wait_until
from bench.farm.standin import TARGET, TOPOLOGY
from winnow.farm.intake.shapes import NightRequest
from winnow.farm.operate import readiness
from winnow.farm.operate.local import LocalFarm

FLEETS = 5  # each is one process, with one machine's key


@contextmanager
def _wary_farm() -> Iterator[Rig]:
    """A local farm that does not trust one machine, so that it checks every pack."""
    with tempfile.TemporaryDirectory(prefix="winnow-farm-") as folder:
        farm = LocalFarm(Path(folder))
        farm.create_if_new()
        settings = farm.config().coordinator
        settings.trust_one_machine = False
        (farm.config_folder / "coordinator.json").write_bytes(msgspec.json.encode(settings))
        try:
            asyncio.run(readiness.bring_up(farm, farm.plan(0)))
            yield Rig(farm)
        finally:
            farm.stop()


@contextmanager
def _flooding(rig: Rig, flood: Flood) -> Iterator[list[Path]]:
    folders = [rig.farm.folder / f"fleet{number}" for number in range(FLEETS)]
    program = sys.executable, "-m", "bench.farm.flooding"
    fleets = [
        subprocess.Popen([*program, rig.config_of_machine(at), it, msgspec.json.encode(flood)])
        for at, it in enumerate(folders)
    ]
    try:
        workers = FLEETS * flood.agents * flood.workers
        wait_until(lambda: rig.client.farm().workers >= 0.95 * workers, 120)
        yield folders
    finally:
        for fleet in fleets:
            fleet.kill()
            fleet.wait()


def _ledger_bytes(rig: Rig) -> dict[str, int]:
    """The size of one store's ledger, by the kind of log."""
    query = """SELECT substr(log, 1, instr(log || '.', '.') - 1), sum(length(record))
        FROM appends GROUP BY 1 ORDER BY 2 DESC"""
    path = next(rig.farm.folder.rglob("ledger/*.sqlite"))
    with closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as database:
        return dict(database.execute(query))


def _describe_waits(found_s: list[float], counted: list[tuple[float, int]]) -> str:
    """The wait of the Nth failure is taken to end when the list of bugs first counts N."""
    totals = [total for _, total in counted]
    places = (bisect_left(totals, number) for number in range(1, len(found_s) + 1))
    waits_s = [
        counted[place][0] - at_s if place < len(counted) else float("inf")
        for at_s, place in zip(found_s, places, strict=True)
    ]
    in_time = sum(wait_s <= 120 for wait_s in waits_s) / len(waits_s)
    middle_s, high_s = percentile(waits_s, 0.5), percentile(waits_s, 0.99)
    return f"{in_time:.2%} within two minutes (median {middle_s:.0f} s, 99% in {high_s:.0f} s)"


def _measure(rig: Rig, folders: list[Path], seconds: float) -> None:
    client, began_s = rig.client, time.time()
    pids = [node.pid for node in rig.nodes("coordinator")]
    cpu_before_s = sum(map(cpu_s, pids))
    night = client.start_night(NightRequest(TARGET, {"only": TOPOLOGY}, seconds, 1), "flood").job
    new_bug_at_s = [began_s + share * seconds for share in (0.4, 0.5, 0.6)]
    counted, filed, listed_s = [(began_s, 0)], [(began_s, 0)], dict[int | None, float]()
    most_bytes = 0
    while client.status(night).is_open:
        time.sleep(2)
        if new_bug_at_s and time.time() > new_bug_at_s[0]:
            new_bug_at_s.pop(0)
            (folders[len(new_bug_at_s)] / "new-bug").touch()
        bugs = client.bugs().bugs
        under_bugs = sum(bug.failures for bug in bugs if bug.state != "unsorted")
        counted.append((time.time(), max(sum(bug.failures for bug in bugs), counted[-1][1])))
        filed.append((time.time(), max(under_bugs, filed[-1][1])))
        for bug in (each for each in bugs if each.state != "unsorted"):
            listed_s.setdefault(bug.inputs, time.time())
        if len(counted) % 15 == 0:
            most_bytes = max(most_bytes, sum(_ledger_bytes(rig).values()))
            print(f"{time.time() - began_s:.0f} s: {counted[-1][1]:,} counted", file=sys.stderr)
    lines = [line.split() for it in folders for line in (it / "found").read_text().splitlines()]
    found_s, report = sorted(float(at_s) for at_s, _ in lines), client.night(night)
    counted.append((time.time(), sum(bug.failures for bug in client.bugs().bugs)))
    rate = len(found_s) / (found_s[-1] - found_s[0])
    print(f"{len(found_s):,} failures, {rate:.0f} a second; the farm counts {counted[-1][1]:,}")
    print(f"counted in the list: {_describe_waits(found_s, counted)}")
    print(f"counted under a bug: {_describe_waits(found_s, filed)}")
    for name in ("new", "look-alike"):
        if times_s := [float(at_s) for at_s, each in lines if each == name]:
            wait_s = listed_s.get(CAUSES[name], float("inf")) - min(times_s)
            print(f"the {name} bug came {len(times_s)} times, and was listed after {wait_s:.0f} s")
    sizes = _ledger_bytes(rig)
    print(
        f"ledger: {max(most_bytes, sum(sizes.values())) / 1e6:.0f} MB at most; at the end {sizes}"
    )
    fuzzing_share = report.spent_s / (report.spent_s + sum(report.coverage.settling_s.values()))
    print(f"jobs: {client.farm().jobs}; fuzzing had {fuzzing_share:.0%} of the work")
    cores = (sum(map(cpu_s, pids)) - cpu_before_s) / (time.time() - began_s)
    print(f"coordinators: {cores:.2f} cores in all, {max(map(memory_mib, pids))} MiB; {machine()}")
    print(report.verdict)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=3600)
    parser.add_argument("--rate", type=float, default=300, help="failures a second")
    parser.add_argument("--machines", type=int, default=250)
    parser.add_argument("--workers", type=int, default=3, help="on each machine")
    parser.add_argument("--replay-s", type=float, default=3)
    parser.add_argument("--padding-bytes", type=int, default=0, help="in each trace")
    parser.add_argument("--look-alikes", type=float, default=1 / 500, help="their share")
    given = parser.parse_args()
    run_s = 0.88 * given.machines * given.workers / given.rate
    sizes = given.machines // FLEETS, given.workers, run_s, given.replay_s, given.padding_bytes
    with (
        _wary_farm() as rig,
        _flooding(rig, Flood(*sizes, given.look_alikes)) as folders,
    ):
        _measure(rig, folders, given.seconds)


if __name__ == "__main__":
    main()
