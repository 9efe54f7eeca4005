"""How long a farm keeps a new job, and a free worker, waiting. Replays are stand-ins."""

import argparse
import random
import time
from collections import defaultdict
from statistics import fmean

from bench.farm.fleet import Sighting
from bench.farm.rig import Rig, local_farm, machine, percentile
from bench.farm.scale import describe_gaps
from bench.farm.standin import Planted, standin_trace
from tests.minimize.planted import Bug

LONE_JOBS = 30
WARM_UP_S = 10


def _submit(rig: Rig, replay_s: float, load_s: float) -> str:
    bug = Bug(2000, (frozenset(random.sample(range(2000), random.randint(2, 6))),), rate=0.9)
    name = f"{random.getrandbits(64):x}"
    trace = standin_trace(Planted(bug, replay_s, load_s), f"look{random.randrange(10)}", name)
    return str(rig.client.submit(trace).job)


def _time_first_replays(rig: Rig, load_s: float) -> None:
    submitted_s = {}
    for _ in range(LONE_JOBS):
        began_s = time.time()
        job = _submit(rig, 0.5, load_s)
        submitted_s[job] = began_s
        time.sleep(load_s + random.uniform(1.0, 1.2))
        rig.client.cancel(job)
    first_s = {each.job: each.at_s for each in reversed(rig.sightings())}
    waits_s = [first_s.get(job, time.time()) - at_s - load_s for job, at_s in submitted_s.items()]
    print(
        f"from submission to the first replay, less the load: {percentile(waits_s, 0.5):.2f}"
        f" s at the median, {max(waits_s):.2f} s at worst"
    )


def describe_causes(sightings: list[Sighting], load_s: float, from_s: float, to_s: float) -> str:
    latest: dict[str, Sighting] = {}
    spent_s: dict[str, float] = defaultdict(float)
    staying_s = []
    for each in sightings:
        before, latest[each.worker] = latest.get(each.worker), each
        if before is None or not from_s <= each.at_s < to_s:
            continue
        seconds = each.at_s - before.at_s
        if each.event == "end":
            spent_s["replays"] += seconds
        elif each.job == before.job:
            spent_s["waiting, within a job"] += seconds
            staying_s.append(seconds)
        else:
            spent_s["loading"] += load_s
            spent_s["waiting, between jobs"] += seconds - load_s
    parts = (f"{what} {part_s / sum(spent_s.values()):.1%}" for what, part_s in spent_s.items())
    return f"{'; '.join(sorted(parts))}\nwithin a job, a wait is {1000 * fmean(staying_s):.0f} ms"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=200)
    parser.add_argument("--jobs", type=int, default=60, help="enough to keep all workers busy")
    parser.add_argument("--replay-s", type=float, default=2.5)
    parser.add_argument("--load-s", type=float, default=1.0)
    parser.add_argument("--seconds", type=float, default=60)
    arguments = parser.parse_args()
    with local_farm(0) as rig, rig.standins(arguments.workers):
        _time_first_replays(rig, arguments.load_s)
        for _ in range(arguments.jobs):
            _submit(rig, arguments.replay_s, arguments.load_s)
        time.sleep(WARM_UP_S)
        from_s = time.time()
        time.sleep(arguments.seconds)
        to_s, sightings = time.time(), rig.sightings()
    print(describe_gaps(sightings, from_s, to_s))
    print(describe_causes(sightings, arguments.load_s, from_s, to_s))
    print(machine())


if __name__ == "__main__":
    main()
