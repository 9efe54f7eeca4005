"""Runs a night on a farm with all of a controller's bugs on, and checks the list that it leaves.

    python -m bench.nightly kestrel16 --minutes 60 -o out/night           on the farm at WINNOW_URL
    python -m bench.nightly heron --minutes 20 --workers 8 -o out/night   on a farm on this machine
    python -m bench.nightly kestrel400 --campaigns 500 -o out/night       campaigns, and no night
    python -m bench.nightly kestrel16 --late leaked-grant -o out/night    it is on from half-time
    python -m bench.nightly FILE.toml -t ring:8 --prefix MY --bugs a b -o out/night

The last form is for a controller that reads which of its bugs are on from MY_BUGS. The farm is told
nothing about the bugs. Afterwards its workers replay every result, and a random sample of the
failures that were never examined, on builds with one bug on. That shows what each really is.
Each result must also verify, be of the bug that its recording shows, and pass on the correct build.
"""

import argparse
import math
import random
import secrets
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from bench.farm.rig import farm_or_local
from bench.found.subjects import SUBJECTS, NotingSubject, PlantedBug, Subject
from bench.meanwhile import worker_seconds
from bench.nightly.table import Listed, NightRecord, the_list, the_table
from bench.nightly.truth import Judge, as_until, build_with
from winnow.cli.connection import patiently
from winnow.cli.farm.jobs import follow
from winnow.farm.client import Client
from winnow.farm.intake.shapes import CampaignRequest, NightRequest
from winnow.farm.model.jobs import Job
from winnow.night.topologies import with_smaller
from winnow.trace.errors import BadInputError
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology_file import load_topology

_LOOK_EVERY_S = 5.0
_LEAST_THREADS = 32


def _fuzzing_s() -> float:
    spent = (each for counts in worker_seconds().values() for each in counts.items())
    return sum(seconds for activity, seconds in spent if activity.startswith("fuzz/"))


def _open_jobs(client: Client, target: Target) -> list[Job]:
    jobs = (job for state in ("queued", "running") for job in client.jobs(state=state))
    return [job for job in jobs if job.target == target.name]


def _seconds_to_fill(client: Client, workers: int) -> float:
    """Until nine in ten of the workers are busy. It gives up after a minute."""
    began_s = time.monotonic()
    while client.farm().idle_workers > 0.1 * workers and time.monotonic() < began_s + 60:
        time.sleep(0.25)
    return time.monotonic() - began_s


def _run(
    client: Client, subject: Subject, target: Target, wanted: argparse.Namespace
) -> NightRecord:
    workers, began_unix_s, fuzzed_before_s = client.farm().workers, time.time(), _fuzzing_s()
    topology, seconds = wanted.topology or subject.topology, 60 * wanted.minutes
    report, filled_s = None, 0.0
    if wanted.campaigns:
        network = load_topology(topology)
        request = CampaignRequest(target, network, wanted.seed, subject.events, wanted.campaigns)
        client.start_campaign(request)
    else:
        networks = {each: load_topology(each) for each in with_smaller([topology])}
        asked = NightRequest(target, networks, seconds, wanted.seed, subject.events)
        night = client.start_night(replace(asked, with_checks=True))
        filled_s = _seconds_to_fill(client, workers)
        follow(client, night, lambda _: None)
        report = patiently(partial(client.night, night.job))
    while time.time() < began_unix_s + seconds and _open_jobs(client, target):
        time.sleep(_LOOK_EVERY_S)
    ended_unix_s, fuzzing_s = time.time(), _fuzzing_s() - fuzzed_before_s
    while time.time() < ended_unix_s + wanted.wait_s and _open_jobs(client, target):
        time.sleep(_LOOK_EVERY_S)
    jobs = {job.job: job for job in client.jobs() if job.target == target.name}
    listed = []
    for bug in (bug for bug in client.bugs().bugs if bug.target == target.name):
        try:
            failures = client.bug(bug.bug).failures[::-1]
        except BadInputError:  # the last failure of an unsorted pile has just been sorted
            continue
        packed = [(client.status(it.job), it.count) for it in failures if it.is_packed]
        listed.append(Listed(bug, [jobs[it.job] for it in failures if it.job in jobs], packed))
    for job in _open_jobs(client, target):
        client.cancel(job.job)
    fuzzed = (job.ended_unix_s or ended_unix_s for job in jobs.values() if job.campaign)
    times = began_unix_s, ended_unix_s, fuzzing_s, max(fuzzed, default=ended_unix_s)
    record = NightRecord(wanted.subject, wanted.seed, workers, [*subject.bugs], *times, listed)
    return replace(record, report=report, filled_s=filled_s)


def _judge(judge: Judge, night: NightRecord, sample: int, save: Callable[[], object]) -> None:
    """Each entry's smallest result comes first, and says which bug to try first for the others."""

    def judge_all(jobs: list[tuple[Job, Listed]], rounds: int) -> None:
        def bug_of(job: Job, entry: Listed) -> str:
            return judge.bug_of(job, night.bug_of(entry), rounds)

        with ThreadPoolExecutor(max(_LEAST_THREADS, night.workers)) as pool:
            bugs = list(pool.map(lambda each: bug_of(*each), jobs))
        night.truth.update(zip((job.job for job, _ in jobs), bugs, strict=True))
        save()
        print(f"{len(jobs)} more are labelled.", file=sys.stderr, flush=True)

    results = [(job, entry) for entry in night.entries for job in entry.results]
    judge_all([(job, entry) for job, entry in results if job.job == entry.bug.job], rounds=3)
    judge_all([(job, entry) for job, entry in results if job.job != entry.bug.job], rounds=3)
    with ThreadPoolExecutor(max(_LEAST_THREADS, night.workers)) as pool:
        audits = pool.map(lambda it: judge.audit(it[0], night.truth[it[0].job]), results)
        night.flaws.update(zip((job.job for job, _ in results), audits, strict=True))
    save()
    unexamined = [(job, it) for it in night.listed for job in it.jobs if job.state == "duplicate"]
    for entry in night.listed:
        unexamined += [(like, entry) for like, count in entry.packed for _ in range(count)]
    for job, entry in random.sample(unexamined, min(sample * judge.has_time, len(unexamined))):
        entry.sampled.append(job if job.trace else judge.one_of(job))
    judge_all([(job, entry) for entry in night.listed for job in entry.sampled], rounds=1)


def _keep_traces(client: Client, night: NightRecord, folder: Path) -> None:
    for job in (job for entry in night.listed for job in entry.jobs):
        blobs = {"trace": job.trace, "result": job.result}
        for suffix, blob in blobs.items() if job.tenure or job.job in night.truth else ():
            if blob:
                (folder / f"{job.job}.{suffix}").write_bytes(client.fetch(blob))


def _subject_of(wanted: argparse.Namespace) -> Subject:
    if wanted.subject in SUBJECTS:
        return SUBJECTS[wanted.subject]
    bugs = dict.fromkeys(wanted.bugs, PlantedBug("", 0))
    file = str(Path(wanted.subject).resolve())
    return NotingSubject("", file, wanted.topology, 100_000, bugs, prefix=wanted.prefix)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("subject", help=f"one of {', '.join(SUBJECTS)}, or a target file")
    add("-o", dest="folder", type=Path, required=True, help="for night.json and the traces")
    add("--minutes", type=float, default=60)
    add("--campaigns", type=int, help="run this many campaigns in place of a night")
    add("--workers", type=int, help="start a farm here, with this many")
    add("--seed", type=int, default=random.randrange(1000, 10**6), help="default: fresh")
    add("-t", "--topology", help="default: the subject's")
    add("--prefix", default="", help="with a target file: PREFIX_BUGS says which bugs are on")
    add("--bugs", nargs="+", default=[], help="with a target file: their names")
    add("--wait-s", type=float, default=300, help="for the jobs that are open when the time is up")
    add("--sample", type=int, default=400, help="unexamined failures to check")
    add("--label-s", type=float, default=math.inf, help="for all checks; the results go first")
    add("--late", nargs="+", default=[], help="bugs that are off for the night's first half")
    add("--keep-traces", action="store_true", help="of all that was searched or checked")
    wanted = parser.parse_args()
    subject = _subject_of(wanted)
    wanted.folder.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory() as scratch, farm_or_local(wanted.workers):
        # Under a new name the farm knows nothing of this controller, whatever it has run before.
        name, client = secrets.token_hex(3), Client.from_environment()

        def build(bugs: list[str]) -> Target:
            target = build_with(subject, bugs, Path(scratch))
            return replace(target, name=f"{target.name}-{name}")

        target, late_unix_s = build([*subject.bugs]), round(time.time() + 30 * wanted.minutes)
        if wanted.late:
            early = build([each for each in subject.bugs if each not in wanted.late])
            target = as_until(target, early, late_unix_s)
        night = _run(client, subject, target, wanted)
        night = replace(night, late=dict.fromkeys(wanted.late, late_unix_s))

        def save() -> None:
            (wanted.folder / "night.json").write_bytes(msgspec.json.encode(night))

        save()
        print("The night is over. Checking its list.", file=sys.stderr, flush=True)
        if subject.bugs:
            builds = {bug: build([bug]) for bug in subject.bugs}
            judge = Judge(client, builds, build([]), wanted.label_s)
            _judge(judge, night, wanted.sample, save)
        if wanted.keep_traces:
            _keep_traces(client, night, wanted.folder)
    print(*the_list(night), "", *the_table(night), sep="\n")


if __name__ == "__main__":
    main()
