"""What a farm's nodes spend in CPU time: while it idles, and on each GB of traces that it saves.

    python -m bench.farm.costs --tls

The idle cost is subtracted from that of the uploads. They go on being counted for a few seconds
after the last acknowledgement, since the stores then still compare and read back their copies.
"""

import argparse
import os
import time
from concurrent.futures import ThreadPoolExecutor

from bench.disguise import disguised
from bench.farm.burst import TOPOLOGY
from bench.farm.rig import Rig, local_farm, machine, percentile, wait_until
from bench.farm.standin import Planted, standin_trace
from tests.minimize.planted import Bug

AFTERMATH_S = 4.0


def _listed(figures: dict[str, float]) -> str:
    parts = ", ".join(f"{role} {each:.2f}" for role, each in sorted(figures.items()))
    return f"{sum(figures.values()):.2f} ({parts})"


def _idle_cores(rig: Rig, seconds: float) -> dict[str, float]:
    wait_until(lambda: not any(store.detail for store in rig.client.farm().stores), 120)
    before_s = rig.cpu_by_role_s()
    time.sleep(seconds)
    return {role: each_s / seconds for role, each_s in (rig.cpu_by_role_s() - before_s).items()}


def _upload(rig: Rig, idle: dict[str, float], options: argparse.Namespace) -> None:
    planted, padding = Planted(Bug(1, (frozenset([0]),)), 1.0), os.urandom(options.bytes)
    trace = standin_trace(planted, "look", "run", padding, topology=TOPOLOGY)
    pause_s: float = len(trace) / (options.rate * 1e9 / 60)
    count = round(options.seconds / pause_s)
    before_s, began_s, own_s = rig.cpu_by_role_s(), time.monotonic(), time.process_time()

    def send(number: int) -> float:
        due_s, data = began_s + number * pause_s, disguised(trace)
        time.sleep(max(due_s - time.monotonic(), 0))
        rig.client.submit(data, minimize=False)
        return time.monotonic() - due_s

    with ThreadPoolExecutor(32) as pool:
        waits_s = list(pool.map(send, range(count)))
    time.sleep(AFTERMATH_S)
    spent_s = {**(rig.cpu_by_role_s() - before_s), "client": time.process_time() - own_s}
    took_s, size_gb = time.monotonic() - began_s, count * len(trace) / 1e9
    costs = {role: (it - idle.get(role, 0) * took_s) / size_gb for role, it in spent_s.items()}
    print(f"CPU-seconds for a GB: {_listed(costs)}")
    print(
        f"{count} uploads: median {percentile(waits_s, 0.5):.2f} s,",
        f"99% {percentile(waits_s, 0.99):.2f} s; {machine()}",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--coordinators", type=int, default=3)
    parser.add_argument("--workers", type=int, default=3)
    parser.add_argument("--idle-s", type=float, default=15)
    parser.add_argument("--rate", type=float, default=2, help="GB a minute, from one client")
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--bytes", type=int, default=1_900_000, help="of each trace")
    options = parser.parse_args()
    with local_farm(options.workers, options.tls, options.coordinators) as rig:
        idle = _idle_cores(rig, options.idle_s)
        print(f"idle cores: {_listed(idle)}", flush=True)
        if options.seconds:
            _upload(rig, idle, options)


if __name__ == "__main__":
    main()
