"""A night's campaigns, and the minimization of all that they find, until a time is up.

With --workers it starts a farm on this machine. Without, it uses the one at WINNOW_URL.

Each campaign fuzzes a build with one bug on, so it is known what each finding is. The farm is told
nothing: all the builds have one name. The smallest result of each bug is replayed here at the end,
and the controller's own notes must say that this bug fired.
"""

import argparse
import os
import random
import secrets
import statistics
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from bench.corpus import kestrel
from bench.farm.rig import farm_or_local, machine
from bench.meanwhile import scrape
from bench.morning.fuzzed import culprit
from winnow.farm.client import Client, FarmError
from winnow.farm.intake.shapes import CampaignRequest
from winnow.farm.model.jobs import Job, State
from winnow.minimize.certificate import verify
from winnow.trace.topologies.topology_file import load_topology

# Of 500 campaigns. The fuzzer seldom finds the last three, and has never found the very last.
MIX = {
    "half-handshake": 170,
    "lost-update": 100,
    "tenth-move": 70,
    "assumed-master": 40,
    "takeover-gap": 30,
    "stuck-handover": 15,
    "damping-expiry": 10,
    "stale-retirement": 30,
    "rollback-order": 30,
    "leaked-grant": 5,
}
SAMPLE_EVERY_S = 10.0


class Sample(Struct):
    at_s: float
    memory_mib: list[int | None]  # of each coordinator
    campaigns: dict[State, int]
    findings: dict[State, int]


class Row(Struct):
    bug: str
    campaigns: int
    ended: int
    found: int
    certified: int  # jobs that are done
    not_certified: int
    first_found_s: float | None  # both since the night began
    first_certified_s: float | None
    sizes: list[int]  # the inputs of each result
    groups: int  # into which the farm has sorted the results
    fires: str  # in a replay of the smallest


class Night(Struct):
    workers: int
    seconds: float
    rows: list[Row]
    mixed_groups: int
    samples: list[Sample]
    findings: list[tuple[str, Job]]  # each with its bug


def start_campaigns(client: Client, arguments: argparse.Namespace, name: str) -> dict[str, str]:
    """Gives the bug of each."""
    weighted = [bug for bug, count in MIX.items() for _ in range(count)]
    count = arguments.campaigns
    bugs = [weighted[number * len(weighted) // count] for number in range(count)]
    random.Random(arguments.seed).shuffle(bugs)
    targets = {bug: replace(kestrel([bug]), name=name) for bug in MIX}
    topology = load_topology(arguments.topology)

    def start(bug: str, seed: int) -> str:
        request = CampaignRequest(targets[bug], topology, seed, arguments.events)
        return client.start_campaign(request)[0]

    with ThreadPoolExecutor(8) as pool:
        jobs = pool.map(start, bugs, range(arguments.seed, arguments.seed + count))
        return dict(zip(jobs, bugs, strict=True))


def _jobs_of(client: Client, name: str) -> tuple[list[Job], list[Job]]:
    """The campaigns, and what they have found."""
    jobs = [job for job in client.jobs() if job.target == name]
    return [job for job in jobs if job.campaign], [job for job in jobs if not job.campaign]


def _memory_mib(url: str) -> int | None:
    samples = scrape(url, "process_resident_memory_bytes")
    return round(samples[0].value / 2**20) if samples else None


def watch(client: Client, name: str, began_unix_s: float, limit_s: float) -> list[Sample]:
    samples: list[Sample] = []
    while True:
        with suppress(FarmError):
            campaigns, findings = _jobs_of(client, name)
            memory_mib = list(map(_memory_mib, os.environ["WINNOW_URL"].split(",")))
            states = (dict(Counter(job.state for job in jobs)) for jobs in (campaigns, findings))
            samples.append(Sample(round(time.time() - began_unix_s), memory_mib, *states))
            print(samples[-1], file=sys.stderr, flush=True)
            if not any(job.is_open for job in campaigns + findings):
                return samples
        if time.time() - began_unix_s >= limit_s:
            return samples
        time.sleep(SAMPLE_EVERY_S)


def _row(bug: str, campaigns: list[Job], findings: list[Job], groups: int, fires: str) -> Row:
    began_unix_s = min(job.submitted_unix_s for job in campaigns)
    done = [job for job in findings if job.state == "done"]
    found_s = (round(job.submitted_unix_s - began_unix_s) for job in findings)
    certified_s = (round((job.ended_unix_s or 0) - began_unix_s) for job in done)
    return Row(
        bug=bug,
        campaigns=len(campaigns),
        ended=sum(not job.is_open for job in campaigns),
        found=len(findings),
        certified=len(done),
        not_certified=sum(job.state in ("not-certified", "failed") for job in findings),
        first_found_s=min(found_s, default=None),
        first_certified_s=min(certified_s, default=None),
        sizes=sorted(job.inputs or 0 for job in done),
        groups=groups,
        fires=fires,
    )


def _replay_smallest(client: Client, findings: list[tuple[str, Job]]) -> dict[str, str]:
    done = [(bug, job) for bug, job in findings if job.state == "done"]
    smallest = dict(sorted(done, key=lambda each: -(each[1].inputs or 0)))
    results = [client.fetch(job.job) for job in smallest.values()]
    for result in results:
        verify(result)
    with ProcessPoolExecutor(2) as pool:
        return dict(zip(smallest, pool.map(culprit, results), strict=True))


def _groups(client: Client, findings: list[tuple[str, Job]]) -> list[set[str]]:
    """The true bugs in each of those that the farm lists."""
    truth = {job.job: bug for bug, job in findings if job.state == "done"}
    targets = {job.target for _, job in findings}
    return [
        {truth[each.job] for each in client.bug(listed.bug).failures if each.job in truth}
        for listed in client.bugs().bugs
        if listed.target in targets
    ]


def measure(client: Client, arguments: argparse.Namespace) -> Night:
    name, began_unix_s = f"kestrel-{secrets.token_hex(3)}", time.time()
    workers = client.farm().workers
    try:
        bug_of = start_campaigns(client, arguments, name)
        samples = watch(client, name, began_unix_s, arguments.limit_s)
        campaigns, found = _jobs_of(client, name)
    finally:
        _cancel_all(client, name)
    findings = [(bug_of[job.submitted_by.removeprefix("campaign ")], job) for job in found]
    fires = _replay_smallest(client, findings)
    groups = _groups(client, findings)
    rows = [
        _row(
            bug,
            [job for job in campaigns if bug_of[job.job] == bug],
            [job for its_bug, job in findings if its_bug == bug],
            sum(bug in bugs for bugs in groups),
            fires.get(bug, ""),
        )
        for bug in MIX
        if bug in bug_of.values()
    ]
    mixed = sum(len(bugs) > 1 for bugs in groups)
    return Night(workers, samples[-1].at_s, rows, mixed, samples, findings)


def _cancel_all(client: Client, name: str) -> None:
    """The campaigns go first, so that they add no more."""
    with ThreadPoolExecutor(8) as pool:
        for which in (0, 1):
            jobs = _jobs_of(client, name)[which]
            list(pool.map(client.cancel, [job.job for job in jobs if job.is_open]))


def report(night: Night) -> bool:
    """True if every bug that was found has been certified, with a result in which it fires."""
    print(
        "| Bug | Campaigns (ended) | Found | Certified | Not | First found | First certified ",
        end="",
    )
    print("| Inputs: least, median, most | Groups | The smallest fires |\n" + "|---" * 10 + "|")
    for row in night.rows:
        sizes = row.sizes and [row.sizes[0], statistics.median_low(row.sizes), row.sizes[-1]]
        times = (
            "-" if each is None else f"{each} s"
            for each in (row.first_found_s, row.first_certified_s)
        )
        counts = (f"{row.campaigns} ({row.ended})", row.found, row.certified, row.not_certified)
        cells = (row.bug, *counts, *times, ", ".join(map(str, sizes)), row.groups, row.fires)
        print(f"| {' | '.join(map(str, cells))} |")
    found = [row for row in night.rows if row.found]
    certified = [row for row in found if row.fires == row.bug]
    lines = Counter(job.lane for _, job in night.findings)
    print(f"\n{night.workers} workers for {night.seconds:.0f} s (this machine: {machine()})")
    print(f"findings: {night.samples[-1].findings}, {dict(lines)}")
    print(f"{night.mixed_groups} groups mix bugs")
    for number in range(len(night.samples[0].memory_mib)):
        print(f"coordinator {number}: peaks of {_peaks_mib(night, number)} MiB, fifth by fifth")
    print(f"{len(certified)} of the {len(found)} bugs that were found are certified")
    return len(certified) == len(found)


def _peaks_mib(night: Night, coordinator: int) -> list[int]:
    peaks_mib = [0] * 5
    for sample in night.samples:
        fifth = min(int(5 * sample.at_s / max(night.seconds, 1)), 4)
        peaks_mib[fifth] = max(peaks_mib[fifth], sample.memory_mib[coordinator] or 0)
    return peaks_mib


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, help="start a farm here, with this many")
    parser.add_argument("--campaigns", type=int, default=500)
    parser.add_argument("--topology", default="fat-tree:16")
    parser.add_argument("--events", type=int, default=200_000, help="in each campaign, at most")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="default: fresh")
    parser.add_argument(
        "--limit-s", type=float, default=540, help="all that is open then is cancelled"
    )
    parser.add_argument("--json", type=Path, help="write the samples, rows and jobs here")
    arguments = parser.parse_args()
    with farm_or_local(arguments.workers):
        night = measure(Client.from_environment(), arguments)
    if arguments.json:
        arguments.json.write_bytes(msgspec.json.encode(night))
    sys.exit(not report(night))


if __name__ == "__main__":
    main()
