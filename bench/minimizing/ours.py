"""Runs `winnow minimize` as a user would, and checks its result in every way that we can."""

import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import msgspec

from bench.corpus import BUGS, Case, noting, read_notes, without_bug
from winnow.minimize.certificate import verify
from winnow.replay.driver import Replayer
from winnow.testbed.recorder import record
from winnow.trace.file import read_trace
from winnow.trace.scenarios.scenario import load_scenario

FURTHER_REPLAYS = 20
REPLAYS_WITHOUT_THE_BUG = 5
SCENARIO_RUNS = 5

_WINNOW = str(Path(sys.executable).with_name("winnow"))


class Measured(msgspec.Struct, frozen=True):
    bug: str
    seed: int
    all_bugs: bool
    replays: int
    seconds: float  # until the result was final
    command_s: float  # until the command ended
    is_certified: bool = False
    surplus: int = 0  # inputs above the planted minimum
    is_planted_cause: bool = False
    orderings: int = 0
    reproduced: int = 0  # of the further replays
    fired: int = 0  # of those, how many the controller put down to this very bug
    violations_without_the_bug: int = 0
    by_other_bugs: int = 0  # of those, how many the controller put down to another planted bug
    triggered: int = 0  # of the runs of the exported scenario
    switches: int | None = None


def measure(case: Case, jobs: int, folder: Path) -> Measured:
    out = folder / f"{case.path.stem}.trace"
    command = [_WINNOW, "minimize", str(case.path), "-o", str(out), "--jobs", str(jobs), "--json"]
    began_s = time.monotonic()
    with out.with_suffix(".txt").open("wb") as story:
        work = ["--work", str(out.with_suffix(".work"))]
        ended = subprocess.run([*command, *work], stdout=subprocess.PIPE, stderr=story, check=False)
    answer = msgspec.json.decode(ended.stdout)
    if "error" in answer:
        raise RuntimeError(f"{case.path}: {answer['error']}")
    cost = answer["replays"], answer["seconds"], time.monotonic() - began_s
    measured = Measured(case.bug, case.seed, case.all_bugs, *cost)
    if ended.returncode != 0:
        return measured
    certificate = verify(out.read_bytes())
    scenario = out.with_suffix(".jsonl")
    export = [_WINNOW, "export", str(out), "--format", "scenario"]
    scenario.write_bytes(subprocess.run(export, capture_output=True, check=True).stdout)
    with ProcessPoolExecutor(jobs) as pool:
        further = [pool.submit(_replay, out, case.bug, run) for run in range(FURTHER_REPLAYS)]
        fixed = [
            pool.submit(_replay_mended, out, case.bug, run)
            for run in range(REPLAYS_WITHOUT_THE_BUG)
        ]
        runs = [pool.submit(_triggers, case.path, scenario) for _ in range(SCENARIO_RUNS)]
    return msgspec.structs.replace(
        measured,
        is_certified=True,
        surplus=certificate.inputs - BUGS[case.bug].minimum_inputs,
        is_planted_cause=certificate.subsequence.inputs == case.cause,
        orderings=certificate.orderings,
        reproduced=sum(each.result()[0] for each in further),
        fired=sum(all(each.result()) for each in further),
        violations_without_the_bug=sum(each.result()[0] for each in fixed),
        by_other_bugs=sum(all(each.result()) for each in fixed),
        triggered=sum(each.result() for each in runs),
        switches=answer["switches"],
    )


def _replay(result: Path, bug: str, run: int) -> tuple[bool, bool]:
    notes = result.with_suffix(f".notes-{run}")
    attempt = Replayer(read_trace(result), options=noting(notes)).attempt()
    has_fired = any(note.bug == bug for note in read_notes(notes))
    notes.unlink(missing_ok=True)
    return attempt.outcome == "reproduced", has_fired


def _replay_mended(result: Path, bug: str, run: int) -> tuple[bool, bool]:
    trace, notes = read_trace(result), result.with_suffix(f".mended-notes-{run}")
    attempt = Replayer(trace, without_bug(trace.header.target, bug), noting(notes)).attempt()
    is_another_bug = attempt.outcome != "reproduced" and bool(read_notes(notes))
    notes.unlink(missing_ok=True)
    return attempt.violation is not None, is_another_bug


def _triggers(original: Path, scenario: Path) -> bool:
    """An export runs on the topology that was recorded, which has all the hosts that it names."""
    trace = read_trace(original)
    target, topology, recorded = trace.header.target, trace.header.topology, trace.summary.violation
    lines = load_scenario(scenario, topology, target.replicas)
    seen = record(target, topology, lines, None).violation
    return seen is not None and recorded is not None and seen.invariant == recorded.invariant
