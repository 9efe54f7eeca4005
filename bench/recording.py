"""What Winnow itself costs while it fuzzes the sample controller at full size.

    python -m bench.recording --seeds 1 2 3 --switch-processes shared each

Each run is a fresh process. What Winnow adds to the start-up is bounded from above: all the CPU
that it has used by the first input, imports included, as if none of it overlapped with the
controller's work, plus the time for which it waits to be sure that the network is quiet.
"""

import argparse
import importlib
import os
import resource
import tempfile
import time
from multiprocessing import get_context
from pathlib import Path
from typing import Literal, NamedTuple

from bench.corpus import kestrel
from winnow.fuzz.campaign import fuzz
from winnow.testbed.options import Options
from winnow.testbed.system.reaper import descendants
from winnow.testbed.wire.quiet import PATIENT_S
from winnow.trace.file import read_trace
from winnow.trace.topologies.topology_file import load_topology

_LOOK_EVERY_EVENTS = 20_000


class Cost(NamedTuple):
    events: int
    seconds: float
    cpu_us_per_event: float
    memory_mb: float
    startup_s: float
    added_to_startup_s: float
    trace_mb: float
    open_s: float


def measure(spec: str, seed: int, events: int, processes: Literal["shared", "each"]) -> Cost:
    importlib.import_module("winnow.cli.main")
    looks: list[tuple[float, float]] = []  # CPU and memory, with the switches' own processes

    def on_burst(so_far: int) -> bool:
        if so_far >= len(looks) * _LOOK_EVERY_EVENTS:
            looks.append(_usage_of_switches())
            cpus_s.append(time.process_time() + looks[-1][0])
        return True

    cpus_s: list[float] = []
    with tempfile.TemporaryDirectory() as scratch:
        path = Path(scratch) / "run.trace"
        topology = load_topology(spec)
        summary = fuzz(kestrel(), topology, seed, events, path, Options(processes), on_burst)
        cpu_s = time.process_time() + looks[-1][0]
        own_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024
        began_s = time.perf_counter()
        read_trace(path)
        return Cost(
            summary.events,
            summary.seconds,
            1e6 * cpu_s / summary.events,
            own_mb + max(megabytes for _, megabytes in looks),
            summary.startup_s,
            cpus_s[0] + PATIENT_S,
            path.stat().st_size / 1e6,
            time.perf_counter() - began_s,
        )


def _usage_of_switches() -> tuple[float, float]:
    """A switch's process is a fork of this one, so it has the same command line."""
    own_command = Path("/proc/self/cmdline").read_bytes()
    cpu_s = megabytes = 0.0
    for pid in descendants(os.getpid()):
        folder = Path(f"/proc/{pid}")
        try:
            if (folder / "cmdline").read_bytes() == own_command:
                cpu_s += int((folder / "schedstat").read_text().split()[0]) / 1e9
                rollup = (folder / "smaps_rollup").read_text()
                megabytes += int(rollup.partition("Pss:")[2].split()[0]) / 1024
        except OSError:
            continue
    return cpu_s, megabytes


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--topology", default="fat-tree:400")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--events", type=int, default=200_000)
    parser.add_argument("--switch-processes", nargs="+", default=["shared"])
    arguments = parser.parse_args()
    print("switches seed", *Cost._fields)
    for seed in arguments.seeds:
        for processes in arguments.switch_processes:
            with get_context("spawn").Pool(1) as pool:
                cost = pool.apply(measure, (arguments.topology, seed, arguments.events, processes))
            print(processes, seed, *(round(value, 2) for value in cost), flush=True)


if __name__ == "__main__":
    main()
