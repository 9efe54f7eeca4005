"""Lists scripted guises of Kestrel's bugs on a farm, and shows which results share an entry.

    python -m bench.nightly.guises --workers 4

A *guise* is a bug's trigger with a further input that turns its harm into another. A long night
meets a few among thousands of failures, and each may found a spare entry, or join another bug's.
The plain triggers are listed first. Only their bugs are on, or a search would slip to a shorter
one. Builds with one bug on give the labels.
"""

import argparse
import json
import secrets
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from subprocess import DEVNULL, run

from bench.disguise import disguised
from bench.farm.rig import farm_or_local
from bench.found.subjects import SUBJECTS, TARGETS
from bench.nightly.truth import Judge, build_with
from winnow.cli.farm.jobs import follow
from winnow.diagnosis.pattern import pattern_of
from winnow.farm.client import Client
from winnow.farm.model.jobs import Job

KESTREL = TARGETS / "kestrel"
PLAIN = ("tenth-move", "stuck-handover")
_UPLINK_FAILS = {"do": "link-down", "a": 9, "b": 1, "wait": 0.3}
GUISES: tuple[tuple[str, list[dict[str, object]]], ...] = (
    ("tenth-move", [{"do": "switch-down", "switch": 9}]),
    ("stuck-handover", [_UPLINK_FAILS, {"do": "link-down", "a": 9, "b": 2}]),
)


def _record(bug: str, further: list[dict[str, object]], name: str) -> bytes:
    trigger = (KESTREL / "triggers" / f"{bug}.jsonl").read_text().splitlines()
    lines = [*trigger[:-1], *map(json.dumps, further), '{"do": "settle", "wait": 2.2}']
    with tempfile.TemporaryDirectory() as folder:
        scenario, trace = Path(folder, "scenario.jsonl"), Path(folder, "failure.trace")
        scenario.write_text("\n".join(lines))
        winnow = Path(sys.executable).with_name("winnow")
        bugs = f"KESTREL_BUGS={','.join(PLAIN)}"
        where = "-t", "leaf-spine:16", "-s", scenario, "-o", trace, "--env", bugs
        for _ in range(5):  # a race may be lost
            made = run([winnow, "record", KESTREL / "buggy.toml", *where], stdout=DEVNULL)
            if made.returncode == 1:
                return disguised(trace.read_bytes(), name)
    raise SystemExit(f"{bug} with {further} does not fail")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, help="start a farm here, with this many")
    wanted, name = parser.parse_args(), f"kestrel-{secrets.token_hex(3)}"
    plain = [_record(bug, [], name) for bug in PLAIN]
    guises = [_record(bug, further, name) for bug, further in GUISES]
    subject = SUBJECTS["kestrel16"]
    with tempfile.TemporaryDirectory() as scratch, farm_or_local(wanted.workers):
        client, jobs = Client.from_environment(), list[Job]()
        for traces in (plain, guises):
            submitted = [client.status(client.submit(each).job or "") for each in traces]
            jobs += [follow(client, each, lambda _: None) for each in submitted]
        builds = {bug: build_with(subject, [bug], Path(scratch)) for bug in subject.bugs}
        judge = Judge(client, builds, build_with(subject, [], Path(scratch)), within_s=600)
        likely = [*PLAIN, *(bug for bug, _ in GUISES)]
        with ThreadPoolExecutor() as pool:
            labels = [*pool.map(judge.bug_of, jobs, likely, [2] * len(jobs))]
    print("| Bug | Its result | Harm | Its own pattern | Listed under | Replays |\n" + "|---" * 6)
    for job, bug in zip(jobs, labels, strict=True):
        harm, own = (job.diagnosis.harm, pattern_of(job.diagnosis)) if job.diagnosis else ("", "")
        print(f"| {bug} | {job.shape} | {harm} | {own} | {job.pattern} | {job.replays} |")


if __name__ == "__main__":
    main()
