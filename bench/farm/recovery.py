"""How long work stops when machines are killed or frozen. The replays are stand-ins."""

import argparse
import asyncio
import math
import random
import signal
import subprocess
import time
from collections import Counter

from bench.farm.rig import Rig, local_farm, machine, wait_until
from bench.farm.standin import Planted, hungry_trace, standin_trace
from tests.minimize.planted import Bug
from winnow.farm.messages import PERMIT_S
from winnow.farm.operate import readiness
from winnow.farm.operate.local import Node

WORKERS = 96
FLEETS = 3
JOBS = 12
WATCH_S = 35.0


def _longest_stall_s(rig: Rig, jobs: list[str], from_s: float) -> float:
    """The longest that any job went without starting a replay."""
    last_s = dict.fromkeys(jobs, from_s)
    longest_s = 0.0
    for each in rig.sightings():
        if each.event == "start" and each.at_s > from_s and each.job in last_s:
            longest_s = max(longest_s, each.at_s - last_s[each.job])
            last_s[each.job] = each.at_s
    return max(longest_s, time.time() - min(last_s.values()))


def _lose_machines(rig: Rig, jobs: list[str], victims: list[Node], fault: signal.Signals) -> None:
    began_s = time.time()
    for node in victims:
        node.signal(fault)
    time.sleep(WATCH_S)
    names = " and ".join(node.name for node in victims)
    stall_s = _longest_stall_s(rig, jobs, began_s)
    print(f"{fault.name} to {names}: every job had resumed after {stall_s:.1f} s", flush=True)
    for node in victims:
        node.signal(signal.SIGCONT)
    asyncio.run(readiness.bring_up(rig.farm, rig.farm.plan(0)))
    time.sleep(5)


def _lose_workers(rig: Rig, jobs: list[str], fleet: subprocess.Popen[bytes]) -> None:
    began_s = time.time()
    fleet.send_signal(signal.SIGSTOP)
    time.sleep(15)
    fleet.send_signal(signal.SIGCONT)
    delays_s = []
    for job in jobs:
        attempts = rig.client.history(job).attempts
        for lost in attempts:
            if "nothing more was heard" in lost.reason and (lost.ended_unix_s or 0) > began_s:
                after = (
                    each for each in attempts if each.started_unix_s >= (lost.ended_unix_s or 0)
                )
                delays_s.append(next(after).started_unix_s - began_s)
    print(
        f"a third of the workers frozen: {len(delays_s)} replays lost, and their jobs had started "
        f"others within {max(delays_s):.1f} s",
        flush=True,
    )


def _lose_a_long_job(rig: Rig, attempts: int) -> None:
    bug = Bug(2000, (frozenset(random.sample(range(2000), 400)),), rate=0.7)
    job = str(rig.client.submit(standin_trace(Planted(bug, 0.5), "long", "run")).job)
    wait_until(lambda: len(rig.sightings()) > 2 * attempts, 1800)
    for node in (_busiest_coordinator(rig, [job]), random.choice(rig.nodes("store"))):
        node.signal(signal.SIGKILL)
    killed_s = time.time()
    time.sleep(WATCH_S)
    starts_s = [each.at_s - killed_s for each in rig.sightings() if each.event == "start"]
    resumed_s = min((each for each in starts_s if each > PERMIT_S), default=math.inf)
    print(f"a job with {attempts} attempts lost its coordinator and a store: {resumed_s:.1f} s")
    rig.client.cancel(job)
    asyncio.run(readiness.bring_up(rig.farm, rig.farm.plan(0)))


def _busiest_coordinator(rig: Rig, jobs: list[str]) -> Node:
    owner = str(max(map(rig.client.status, jobs), key=lambda job: job.replays).owner)
    return next(node for node in rig.nodes("coordinator") if owner.startswith(f"{node.name}-"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--attempts", type=int, help="first, lose a job with this many recorded")
    arguments = parser.parse_args()
    chance = random.Random()
    with local_farm(0) as rig, rig.standins(WORKERS, FLEETS) as fleets:
        if arguments.attempts:
            _lose_a_long_job(rig, arguments.attempts)
        for _ in range(arguments.rounds):
            traces = [hungry_trace(2.0, f"look{number}", chance) for number in range(JOBS)]
            jobs = [str(rig.client.submit(trace).job) for trace in traces]
            wait_until(lambda: all(rig.client.status(job).replays for job in jobs), 60)  # noqa: B023
            _lose_workers(rig, jobs, fleets[0])
            for fault in (signal.SIGKILL, signal.SIGSTOP):
                store = chance.choice(rig.nodes("store"))
                _lose_machines(rig, jobs, [_busiest_coordinator(rig, jobs), store], fault)
                _lose_machines(rig, jobs, chance.sample(rig.nodes("store"), 2), fault)
            ends = [rig.client.cancel(job) for job in jobs]
            print(f"the jobs had recorded up to {max(job.replays for job in ends)} attempts")
            assert all(job.state == "cancelled" for job in ends), "a job ran out of work"
        starts = Counter((e.job, e.attempt) for e in rig.sightings() if e.event == "start")
        assert set(starts.values()) == {1}, "an attempt ran twice"
    print(machine())


if __name__ == "__main__":
    main()
