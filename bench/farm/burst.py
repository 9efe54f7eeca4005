"""Many full-size failures arrive at once at real stores and coordinators, with stand-in machines.

    python -m bench.farm.burst --machines 19 --jobs 40
    python -m bench.farm.burst --machines 250 --jobs 500 --teams 8 --coordinators 10 --ingest 10

Each machine has its own key and connections. Its replays only take time, but its traces, logs and
answers are as large as real ones, and the searches are real. Each process that sends other traces
does so through one client. With --config it uses a farm that is running, whose machines must have
been started with `bench.farm.fleet`.
"""

import argparse
import math
import multiprocessing
import os
import random
import signal
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from statistics import median
from typing import Literal, NamedTuple

from bench.disguise import disguised
from bench.farm.rig import Rig, local_farm, machine, percentile, running_farm
from bench.farm.standin import Planted, standin_trace
from tests.minimize.planted import Bug
from winnow.farm.client import FarmError
from winnow.farm.model.jobs import Job
from winnow.farm.operate.local import LocalFarm
from winnow.trace.topologies.topology_file import load_topology

TRACE_BYTES, LOG_BYTES, DETAIL_BYTES = 2_800_000, 70_000, 5000
INPUTS, SUSPECTS, CAUSES = 2000, 12, 3
LARGE_BY = 6  # as a trace of a million events is
TOPOLOGY = load_topology("fat-tree:400")  # a coordinator checks it at each upload
SENDERS = 64  # in each process
HISTORIES = 60  # so many jobs' histories are read


Kind = Literal["failure", "large", "urgent", "saved"]


class Upload(NamedTuple):
    due_unix_s: float
    kind: Kind
    seed: int = 0
    team: int = 0


class Sent(NamedTuple):
    upload: Upload
    job: str | None
    wait_s: float


def _trace_of(upload: Upload, replay_s: float, padding: bytes) -> bytes:
    scale = LARGE_BY if upload.kind == "large" else 1
    suspects = random.Random(upload.seed).sample(range(scale * INPUTS), SUSPECTS)
    bug = Bug(scale * INPUTS, (frozenset(suspects[:CAUSES]),))
    planted = Planted(
        bug, replay_s, suspects=tuple(suspects), log_bytes=LOG_BYTES, detail_bytes=DETAIL_BYTES
    )
    name, padding = os.urandom(8).hex(), padding[: scale * TRACE_BYTES]
    return standin_trace(planted, f"look{upload.seed}", name, padding, topology=TOPOLOGY)


def _send(
    folder: Path, tokens: list[str], replay_s: float, uploads: Sequence[Upload]
) -> list[Sent]:
    rig, padding = Rig(LocalFarm(folder)), os.urandom(LARGE_BY * TRACE_BYTES)
    plain = _trace_of(Upload(0, "saved"), replay_s, padding)
    traces = {it: _trace_of(it, replay_s, padding) for it in uploads if it.kind != "saved"}
    clients = {it: rig.new_client(tokens[it.team]) for it in traces}

    def send(upload: Upload) -> Sent:
        trace, client = traces.get(upload) or disguised(plain), clients.get(upload)
        if client and upload.kind == "urgent":
            client.priority = "urgent"
        time.sleep(max(upload.due_unix_s - time.time(), 0))
        receipt = (client or rig.client).submit(trace, minimize=client is not None)
        return Sent(upload, receipt.job, time.time() - upload.due_unix_s)

    with ThreadPoolExecutor(SENDERS) as pool:
        return list(pool.map(send, uploads))


def _uploads(options: argparse.Namespace, began_unix_s: float) -> list[list[Upload]]:
    """Those with a job, of which three in four are the first team's, and those with none."""
    kinds: list[Kind] = [*("failure",) * options.jobs, *("large",) * options.large]
    failures = [
        Upload(began_unix_s, kind, options.seed + at, 0 if at % 4 else at // 4 % options.teams)
        for at, kind in enumerate(kinds)
    ]
    failures += [Upload(began_unix_s + at_s, "urgent") for at_s in options.urgent]
    count = round(options.ingest * 1e9 / 60 * options.ingest_s / TRACE_BYTES)
    moments_s = sorted(random.uniform(0, options.ingest_s) for _ in range(count))
    return [failures, [Upload(began_unix_s + at_s, "saved") for at_s in moments_s]]


def _lose_a_zone(rig: Rig, fleets: list[subprocess.Popen[bytes]]) -> None:
    for node in (*rig.nodes("store")[::3], *rig.nodes("coordinator")[2::3]):
        node.signal(signal.SIGKILL)
    for fleet in fleets[2::3]:
        fleet.kill()


def _wait_for(rig: Rig, ids: set[str], until_unix_s: float) -> list[Job]:
    pending = sorted(ids)
    while pending and time.time() < until_unix_s:
        with suppress(FarmError):
            while pending and not rig.client.status(pending[-1]).is_open:
                pending.pop()
        time.sleep(0.5)
    return [job for job in rig.client.jobs() if job.job in ids]


def _report_jobs(rig: Rig, jobs: list[Job], began_unix_s: float) -> None:
    times_s: defaultdict[str, list[float]] = defaultdict(list)
    machines = []
    for job in jobs:
        times_s["wait"].append((job.ended_unix_s or math.inf) - began_unix_s)
    for job in random.sample(jobs, min(len(jobs), HISTORIES)):
        attempts = rig.client.history(job.job).attempts
        machines.append(len({row.machine for row in attempts}))
        times_s["first replay"] += [it.started_unix_s - began_unix_s for it in attempts[:1]]
        for row in attempts:
            if row.timing and row.ended_unix_s:
                added_s = row.ended_unix_s - row.started_unix_s - row.seconds
                times_s["added to a replay"].append(added_s)
    for name, each in times_s.items():
        print(f"{name}: median {median(each):.2f} s, 90% {percentile(each, 0.9):.2f},", end=" ")
        print(f"slowest {max(each):.2f}")
    exact = sum(job.state == "done" and job.inputs == CAUSES for job in jobs)
    print(
        f"{exact} of {len(jobs)} exact; {sum(job.replays for job in jobs)} replays,",
        f"{sum(job.worker_s for job in jobs):.0f} worker-seconds,",
        f"{sum(job.tenure - 1 for job in jobs)} takeovers, {median(machines)} machines a job",
    )


def _report_transfers(rig: Rig) -> None:
    transfers = rig.transfers()
    for name, some in {
        "traces fetched": [it for it in transfers if it.size_bytes >= TRACE_BYTES],
        "others fetched": [
            it for it in transfers if it.size_bytes < TRACE_BYTES and it.way == "get"
        ],
        "blobs saved": [it for it in transfers if it.way == "put"],
    }.items():
        if distinct_bytes := sum({it.blob: it.size_bytes for it in some}.values()):
            moved_bytes = sum(it.size_bytes for it in some)
            print(
                f"{name}: {len(some)}, {moved_bytes / 1e6:.0f} MB,",
                f"{moved_bytes / distinct_bytes:.1f} times the distinct bytes,",
                f"99% within {percentile([it.seconds for it in some], 0.99):.2f} s",
            )


def measure(rig: Rig, fleets: list[subprocess.Popen[bytes]], options: argparse.Namespace) -> None:
    tokens = [os.urandom(20).hex() for _ in range(options.teams)]
    for team, token in enumerate(tokens):
        rig.client.make_token(
            f"bench-{token[:8]}", "submit", token, f"team{team}" if team else None
        )
    began_unix_s, senders = time.time() + options.ready_s, options.senders
    uploads = filter(None, _uploads(options, began_unix_s))
    parts = [some[at::senders] for some in uploads for at in range(senders)]
    if options.lose_zone:
        threading.Timer(options.ready_s + options.lose_zone, _lose_a_zone, (rig, fleets)).start()
    with ProcessPoolExecutor(len(parts), multiprocessing.get_context("spawn")) as pool:
        sending = pool.map(partial(_send, rig.farm.folder, tokens, options.replay_s), parts)
        time.sleep(max(began_unix_s - time.time(), 0))
        before_s = rig.cpu_by_role_s(fleets)
        sent = [each for part in sending for each in part]
    jobs = _wait_for(rig, {it.job for it in sent if it.job}, began_unix_s + options.limit_s)
    spent_s, replays = rig.cpu_by_role_s(fleets) - before_s, sum(job.replays for job in jobs)
    upload_of = {it.job: it.upload for it in sent}
    _report_jobs(rig, [it for it in jobs if upload_of[it.job].kind == "failure"], began_unix_s)
    for kind in ("large", "urgent"):
        if some := [
            (it, upload_of[it.job].due_unix_s) for it in jobs if upload_of[it.job].kind == kind
        ]:
            started_s = max((job.started_unix_s or math.inf) - due_s for job, due_s in some)
            ended_s = max((job.ended_unix_s or math.inf) - due_s for job, due_s in some)
            print(f"{kind}: the slowest started after {started_s:.1f} s, and took {ended_s:.1f}")
    _report_transfers(rig)
    print(f"the failures were in after {max(it.wait_s for it in sent if it.job):.1f} s")
    if waits_s := [it.wait_s for it in sent if not it.job]:
        print(f"other uploads: median {median(waits_s):.2f} s, 99% {percentile(waits_s, 0.99):.2f}")
    costs = (f"{role} {1000 * each_s / replays:.2f}" for role, each_s in sorted(spent_s.items()))
    if spent_s and not options.lose_zone:
        print(f"ms of CPU for each replay: {', '.join(costs)}; {machine()}")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--machines", type=int, default=19)
    parser.add_argument("--cores", type=int, default=32, help="of each machine")
    parser.add_argument("--fleets", type=int, default=3, help="processes that run the machines")
    parser.add_argument("--coordinators", type=int, default=3)
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--config", type=Path, help="the folder of a farm that is running")
    parser.add_argument("--jobs", type=int, default=40)
    parser.add_argument("--large", type=int, default=0, help="further jobs, six times as large")
    parser.add_argument("--urgent", type=float, nargs="*", default=[], metavar="AFTER_S")
    parser.add_argument("--teams", type=int, default=1)
    parser.add_argument("--ready-s", type=float, default=5, help="for the senders to get ready")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--replay-s", type=float, default=1.4)
    parser.add_argument("--senders", type=int, default=1, help="processes for each kind of upload")
    parser.add_argument("--ingest", type=float, default=0, help="GB a minute to save meanwhile")
    parser.add_argument("--ingest-s", type=float, default=20)
    parser.add_argument("--lose-zone", type=float, nargs="?", const=12, metavar="AFTER_S")
    parser.add_argument("--limit-s", type=float, default=300)
    options = parser.parse_args()
    with ExitStack() as stack:
        if options.config:
            rig, fleets = stack.enter_context(running_farm(options.config)), []
        else:
            rig = stack.enter_context(local_farm(0, options.tls, options.coordinators))
            sizes = options.machines * options.cores, options.machines, options.fleets
            fleets = stack.enter_context(rig.standins(*sizes))
        measure(rig, fleets, options)


if __name__ == "__main__":
    main()
