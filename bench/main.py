"""The main benchmark: failing traces arrive at once, and each must come back certified and right.

    python -m bench.main --traces 40 --found out/found          what `bench.found collect` gathered
    python -m bench.main --traces 40 --seed 7100                scripted, of Kestrel and of Heron
    python -m bench.main --traces 40 --found out/found --lose   with machines lost meanwhile

With --workers it starts a farm on this machine. Without, it uses the one at WINNOW_URL, and --lose
then needs a shell command that kills a store, a coordinator and a tenth of the workers.

Every result is checked. A scripted trace's must have the planted inputs, and a found one's is
replayed while the controller notes which bug fires. `python -m bench.found audit out/found --label
farm` replays those twenty times more, and `python -m bench.table` shows where the time went.
"""

import argparse
import os
import random
import signal
import statistics
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import cycle
from pathlib import Path

import msgspec
from msgspec import Struct

from bench.corpus import BUGS, SIZES, Case, blind, kestrel, make_case
from bench.corpus.far import PLOTS
from bench.disguise import disguised
from bench.farm.rig import Rig, farm_or_local, machine
from bench.found.records import Fuzzed, Searched, failures_in, save
from bench.found.subjects import UNKNOWN
from bench.meanwhile import Request, busy, worker_seconds
from bench.morning.fuzzed import TRIES, culprit
from bench.second_controller.causes import CAUSES as HERONS_BUGS
from bench.second_controller.causes import FAR_CAUSES
from bench.second_controller.full_size import make_heron_case, without_bugs
from winnow.farm.client import Client, FarmError
from winnow.farm.model.jobs import Job
from winnow.farm.records.history import JobHistory
from winnow.minimize.certificate import CertificateError, verify
from winnow.replay.driver import Replayer
from winnow.trace.file import parse_trace

POLL_S = 0.5
MOST = 0.9  # of the jobs. What comes after them is the long tail
LOSE_AFTER_S = 10.0
FULL_SIZE_EVENTS = SIZES["full"].allowed_events.start


class Found(Struct, frozen=True):
    """A failure that the fuzzer found. Nobody knows its cause, but the controller noted its bug."""

    failure: Fuzzed
    path: Path  # of the trace

    @property
    def bug(self) -> str:
        return self.failure.bug

    @property
    def seed(self) -> int:
        return self.failure.seed


class Row(Struct):
    bug: str
    seed: int
    job: str
    state: str
    wait_s: float | None  # None unless it was certified
    answer: str  # exact, N extra, same bug, wrong, none; or the certificate's flaw
    inputs: int | None
    orderings: int | None
    replays: int
    inconclusive: int
    lost: int
    worker_s: float
    cpu_s: float  # of the replays that ended
    status: Job
    history: JobHistory
    is_far: bool = False  # whether its planted causes lie far apart
    size_bytes: int = 0
    acknowledged_s: float = 0.0

    @property
    def name(self) -> str:
        return f"{self.bug}{' (far)' * self.is_far} {self.seed}"


class Measurement(Struct):
    workers: int
    began_unix_s: float
    rows: list[Row]
    worker_s: dict[str, float]  # of the whole farm, by "activity/whether tasks were waiting"
    worker_s_until_most: dict[str, float] = {}  # the same, until MOST of the jobs had ended
    requests: list[Request] = []  # of the other clients


def choose_mix(count: int, seed: int, has_blind: bool = False) -> list[tuple[str, bool]]:
    """Each trace's bug, and whether its causes lie far apart, as those of two in five do.

    The far ones are Kestrel's and Heron's, and the others are Kestrel's. The bugs take turns.
    The blind bug takes the place of every third.
    """
    chance = random.Random(seed)
    near, far = (
        cycle(chance.sample(names, len(names))) for names in ([*BUGS], [*PLOTS, *FAR_CAUSES])
    )
    mix = [(next(far), True) if at % 5 in (1, 3) else (next(near), False) for at in range(count)]
    return [
        (blind.NAME, True) if has_blind and at % 3 == 0 else each for at, each in enumerate(mix)
    ]


def choose_found(folder: Path, count: int) -> list[Found]:
    """Of those of full size, however hard: the first of each bug, and the rest as they came."""
    long = [each for each in failures_in(folder) if each.events >= FULL_SIZE_EVENTS]
    firsts = {each.bug: each for each in reversed(long) if each.bug != UNKNOWN}.values()
    long = sorted(long, key=lambda each: each not in firsts)[:count]
    if len(long) < count:
        sys.exit(f"{folder} has only {len(long)} failures of {FULL_SIZE_EVENTS} events or more")
    return [Found(each, folder / f"{each.name}.trace") for each in long]


def measure(client: Client, cases: list[Case | Found], name: str, limit_s: float) -> Measurement:
    """Each trace gets bytes of its own, so that no store or worker has seen it before."""
    files = [disguised(case.path.read_bytes(), name) for case in cases]
    workers, seconds_before = client.farm().workers, worker_seconds()
    began_s, began_unix_s = time.monotonic(), time.time()
    print(f"submitting at {began_unix_s:.1f}", file=sys.stderr)

    def submit(file: bytes) -> tuple[str, float]:
        return str(client.submit(file).job), time.monotonic() - began_s

    with ThreadPoolExecutor(len(files)) as pool:
        acknowledged_s = dict(pool.map(submit, files))
        jobs, until_most = list(acknowledged_s), None
        waits_s: dict[str, float] = {}
        while len(waits_s) < len(jobs) and time.monotonic() - began_s < limit_s:
            time.sleep(POLL_S)
            with suppress(FarmError):
                for job in pool.map(client.status, [each for each in jobs if each not in waits_s]):
                    if not job.is_open:
                        waits_s[job.job] = time.monotonic() - began_s
                        progress = f"{len(waits_s)} of {len(jobs)} after {waits_s[job.job]:.0f} s"
                        print(progress, file=sys.stderr)
            if until_most is None and len(waits_s) >= MOST * len(jobs):
                until_most = pool.submit(_spent_since, seconds_before)
        spent = _spent_since(seconds_before)
        list(pool.map(client.cancel, jobs))
        rows = list(pool.map(partial(_row_of, client), cases, jobs, map(waits_s.get, jobs)))
    for row, file in zip(rows, files, strict=True):
        row.size_bytes, row.acknowledged_s = len(file), acknowledged_s[row.job]
    return Measurement(
        workers, began_unix_s, rows, spent, until_most.result() if until_most else spent
    )


def judge(client: Client, cases: list[Case | Found], rows: list[Row]) -> None:
    """Some results are replayed for this, so it must wait until the other load is over."""
    judged = [(case, row) for case, row in zip(cases, rows, strict=True) if row.status.result]
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        answers = [pool.submit(compare, client.fetch(row.job), case) for case, row in judged]
    for (_, row), answer in zip(judged, answers, strict=True):
        row.answer = answer.result()


def _spent_since(before: dict[str, Counter[str]]) -> dict[str, float]:
    """A coordinator that was lost meanwhile is left out."""
    spent: Counter[str] = Counter()
    for url, seconds in worker_seconds().items():
        if url in before:
            spent += seconds - before[url]
    return dict(spent)


def _row_of(client: Client, case: Case | Found, job_id: str, wait_s: float | None) -> Row:
    job, history = client.status(job_id), client.history(job_id)
    attempts = history.attempts
    return Row(
        bug=case.bug,
        seed=case.seed,
        job=job.job,
        state=job.state,
        wait_s=wait_s if job.state == "done" else None,
        answer="none",
        inputs=job.inputs,
        orderings=job.orderings,
        replays=len(attempts),
        inconclusive=sum(each.outcome == "inconclusive" for each in attempts),
        lost=sum(each.outcome == "lost" for each in attempts),
        worker_s=job.worker_s,
        cpu_s=sum(each.cpu_s for each in attempts),
        status=job,
        history=history,
        is_far=isinstance(case, Case) and case.is_far,
    )


def compare(result: bytes, case: Case | Found) -> str:
    try:
        kept = set(verify(result).subsequence.inputs)
    except CertificateError as error:
        return str(error)
    if isinstance(case, Found):
        noted = culprit(result).split("+")
        return "same bug" if case.bug in (*noted, UNKNOWN) else f"wrong: {'+'.join(noted)}"
    if not kept.issuperset(case.cause):
        # Noise that is put in with no pauses may set the same bug off.
        if case.is_far or case.bug in HERONS_BUGS:  # only that bug is on, and it may leave no note
            return _try_without_the_bug(result, case)
        return "same bug" if culprit(result) == case.bug else "wrong"
    return "exact" if len(kept) == len(case.cause) else f"{len(kept) - len(case.cause)} extra"


def _try_without_the_bug(result: bytes, case: Case) -> str:
    """It is of the same bug if it comes back, and twice passes on the correct build."""
    trace = parse_trace(result)
    correct = without_bugs(trace.header.target) if case.bug in HERONS_BUGS else kestrel()
    if "reproduced" not in (Replayer(trace).attempt().outcome for _ in range(TRIES)):
        return "wrong: it did not come back"
    for control in (Replayer(trace, correct).attempt() for _ in range(2)):
        if control.violation:
            return f"wrong: the correct build breaks {control.violation.invariant}"
        if control.outcome != "missed":
            return f"unjudged: {control.reason}"
    return "same bug"


def keep_for_audit(client: Client, found: Found, row: Row, label: str) -> None:
    """As `bench.found minimize` would have left it. Its core-seconds are those that it held."""
    folder, job = found.path.parent / label, row.status
    searched = Searched(
        is_certified=row.wait_s is not None,
        reason=job.reason,
        inputs=job.inputs,
        orderings=job.orderings,
        replays=row.replays,
        seconds=row.wait_s or 0.0,
        core_s=row.worker_s,
        form=job.pattern,
    )
    save(folder / f"{found.failure.name}.search.json", searched)
    if job.result:
        (folder / f"{found.failure.name}.result").write_bytes(client.fetch(job.job))


def report(measurement: Measurement) -> bool:
    """True if every trace was certified, by itself, and none is known to be of another bug."""
    rows, workers = measurement.rows, measurement.workers
    for row in sorted(rows, key=lambda each: each.wait_s or float("inf")):
        wait = "never" if row.wait_s is None else f"{row.wait_s:.0f} s"
        print(
            f"{row.name:<31} {row.state:<13} {wait:>7}  {row.answer:<9}"
            f"{row.inputs} inputs, {row.orderings} orderings, {row.worker_s:4.0f} core-s,"
            f"{row.replays:>5} replays ({row.inconclusive} inconclusive, {row.lost} lost)"
        )
    waits_s = [float("inf") if row.wait_s is None else row.wait_s for row in rows]
    finished = sum(row.wait_s is not None for row in rows)
    exact = sum(row.answer == "exact" for row in rows)
    padded = sum(row.answer.endswith(" extra") for row in rows)
    others = sum(row.answer == "same bug" for row in rows)
    print(
        f"{len(rows)} traces of {len({row.bug for row in rows})} bugs on {workers} workers "
        f"(this machine: {machine()})\n"
        f"finished {finished} of {len(rows)}: {exact} exact, {padded} with extra inputs, "
        f"{others} of the same bug by other inputs\n"
        f"{_outside_replays(measurement.worker_s)}\n"
        f"core-seconds {sum(row.worker_s for row in rows):.0f} held by workers, "
        f"{sum(row.cpu_s for row in rows):.0f} of CPU in replays\n"
        f"median wait {statistics.median(waits_s):.1f} s\n"
        f"slowest wait {max(waits_s):.1f} s"
    )
    return finished == exact + padded + others == len(rows)


def _outside_replays(worker_s: dict[str, float]) -> str:
    pressed_s = {key: each for key, each in worker_s.items() if key.endswith("/waiting")}
    total_s = max(sum(pressed_s.values()), 1e-9)
    parts = {key.removesuffix("/waiting"): each / total_s for key, each in pressed_s.items()}
    outside = {key: part for key, part in parts.items() if key not in ("replay", "fuzz")}
    listed = ", ".join(f"{key} {part:.1%}" for key, part in sorted(outside.items()))
    return (
        f"of {total_s:.0f} worker-seconds with tasks waiting, {sum(outside.values()):.1%} "
        f"were outside replays ({listed}), and {parts.get('fuzz', 0):.0%} were campaigns'"
    )


def _parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--traces", type=int, default=8)
    parser.add_argument("--found", type=Path, help="a folder of bench.found, to take them from")
    parser.add_argument("--label", default="farm", help="its subfolder for the results")
    parser.add_argument("--name", default="kestrel", help="of the target, as the farm sees it")
    parser.add_argument("--copies", type=int, default=1, help="jobs to submit for each trace")
    parser.add_argument("--workers", type=int, help="start a farm here, with this many")
    parser.add_argument("--size", choices=SIZES, default="full")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="default: fresh")
    parser.add_argument("--corpus", type=Path, default=Path("out/corpus"), help="keeps the traces")
    parser.add_argument("--recorders", type=int, default=4, help="traces to record at once")
    parser.add_argument(
        "--blind", action="store_true", help="a third have a cause that no guess finds"
    )
    parser.add_argument("--all-bugs", action="store_true", help="every bug is in every build")
    parser.add_argument("--campaigns", type=int, default=0, help="runs to fuzz meanwhile")
    parser.add_argument("--ingest", type=float, default=0, help="GB a minute to save meanwhile")
    parser.add_argument("--readers", type=int, default=0, help="that poll meanwhile, each second")
    parser.add_argument("--only-record", action="store_true", help="fill --corpus, and end")
    parser.add_argument("--lose", nargs="?", const="", metavar="COMMAND", help="10 s in")
    parser.add_argument("--limit-s", type=float, default=1800)
    parser.add_argument("--results", type=Path, help="a folder for the results' files")
    parser.add_argument("--json", type=Path, help="write every job's history here")
    arguments = parser.parse_args()
    if arguments.lose == "" and not arguments.workers:
        parser.error("--lose needs a command, unless --workers starts the farm here")
    return arguments


def _scripted(arguments: argparse.Namespace) -> list[Case]:
    bugs = choose_mix(arguments.traces, arguments.seed, arguments.blind)
    seeds = range(arguments.seed, arguments.seed + len(bugs))
    print(f"recording {len(bugs)} traces from seed {arguments.seed}", file=sys.stderr)
    with ProcessPoolExecutor(arguments.recorders) as pool:
        return list(pool.map(partial(_record, arguments), bugs, seeds))


def _record(arguments: argparse.Namespace, kind: tuple[str, bool], seed: int) -> Case:
    bug, is_far = kind[0], kind[1] and arguments.size != "small"
    if bug in HERONS_BUGS:
        return make_heron_case(bug, seed, arguments.size, arguments.corpus, is_far)
    all_bugs = arguments.all_bugs and not is_far
    return make_case(bug, seed, arguments.size, arguments.corpus, all_bugs, is_far)


def _lose_machines(rig: Rig | None, command: str) -> None:
    if rig is None:
        subprocess.run(command, shell=True, check=True)
        return
    workers = rig.nodes("worker")
    tenth = workers[: max(1, len(workers) // 10)]
    for node in (rig.nodes("store")[0], rig.nodes("coordinator")[0], *tenth):
        print(f"killing {node.name}", file=sys.stderr)
        os.killpg(node.pid, signal.SIGKILL)


def main() -> None:
    arguments = _parse()
    folder = arguments.found
    chosen = choose_found(folder, arguments.traces) if folder else _scripted(arguments)
    cases: list[Case | Found] = [*chosen] * arguments.copies
    if arguments.only_record:
        return
    paths = [case.path for case in chosen]
    with farm_or_local(arguments.workers) as rig:
        client = Client.from_environment()
        with busy(paths, arguments.campaigns, arguments.ingest, arguments.readers) as requests:
            if arguments.lose is not None:
                threading.Timer(LOSE_AFTER_S, _lose_machines, (rig, arguments.lose)).start()
            measurement = measure(client, cases, arguments.name, arguments.limit_s)
        measurement.requests = requests
        judge(client, cases, measurement.rows)
        for case, row in zip(cases, measurement.rows, strict=True):
            if isinstance(case, Found):
                keep_for_audit(client, case, row, arguments.label)
            if arguments.results and row.status.result:
                arguments.results.mkdir(parents=True, exist_ok=True)
                (arguments.results / case.path.name).write_bytes(client.fetch(row.job))
    if arguments.json:
        arguments.json.write_bytes(msgspec.json.encode(measurement))
    sys.exit(not report(measurement))


if __name__ == "__main__":
    main()
