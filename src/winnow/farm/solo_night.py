"""A night on one machine, with no farm: what `winnow fuzz --keep-going` does.

It decides as a coordinator does, with the same book, screening and sorting. But its jobs are rows
in a file. A shift or a whole search takes one core, and a probe a part of one, since replays mostly
wait, as runs do: several fit on a core.

    DIR/book                what the fuzzer has learned. The next night starts from it
    DIR/jobs.jsonl          each failure's job, again after every change
    DIR/failures/JOB.trace  and beside it JOB.probe, with its probe's attempts
    DIR/results/JOB.trace   certified, for each failure that was no duplicate
"""

import math
import multiprocessing
import random
import signal
import time
import traceback
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, ProcessPoolExecutor, wait
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass
from fractions import Fraction
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from winnow.farm.coordinator.screening import Known, Screening, ranking_of
from winnow.farm.jobs import Job, Lane, group_of, job_id_for
from winnow.farm.nights import settlement_of
from winnow.farm.triage.records import Bug
from winnow.farm.triage.sorting import Sorter
from winnow.minimize.causes import Suspicion, cause_of
from winnow.minimize.certificate import verified
from winnow.minimize.entries import Ended, Started
from winnow.minimize.local.driver import Driver
from winnow.minimize.local.work_folder import WorkFolder
from winnow.minimize.outline import outline_of
from winnow.minimize.probe import Conclusion, Probe
from winnow.minimize.search import Limits, Search
from winnow.night.book import Book, pack, unpack
from winnow.night.pace import fuzzers_allowed, fuzzing_seconds, shift_length_s
from winnow.night.shift import Briefing, Lesson, Shift
from winnow.replay.driver import Replayer
from winnow.report.page.explanation import explain_result
from winnow.testbed.options import Options
from winnow.trace.errors import BadInputError
from winnow.trace.file import parse_cover, read_trace
from winnow.trace.targets.build import build_of
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Topology

_LOOK_EVERY_S = 0.25
_COMPLAINTS_TO_GIVE_UP = 3
# Fewer than runs, since more of a replay is the controller's start, which does use the CPU.
_MOST_REPLAYS_A_CORE = 3
# A topology's first shift has one run to its core, and tells how many would fit. So it is short.
_FIRST_SHIFT_S = 4.0
# A failure that ends like a known bug, but that no probe could settle, is nearly always that bug.
# To search such gets this much time for each second of fuzzing, and what is left at the end.
_ALIKE_SHARE = 0.05
# After so long a search gives up its core, or a few hard ones would keep all others waiting. Later
# turns are half as long as all before them, so that even the slowest replay fits into one.
_FIRST_TURN_S = 120.0


@dataclass(frozen=True)
class SoloPlan:
    target: Target
    topologies: dict[str, Topology]
    seed: int
    events: int  # of one run, at most
    folder: Path
    # For each run, given the path that its trace will have until it is handed in.
    options_for: Callable[[Path], Options] = lambda _trace: Options()


# The workers are forked, so they have these without their being sent.
_plan: SoloPlan
_stop: Any
_suspicions: Any  # a queue, from the searches that are under way


class _TurnIsOverError(Exception):
    pass


class _Task(NamedTuple):
    on_end: Callable[[Any], None]
    cores: Fraction
    is_shift: bool = False


class SoloNight:
    def __init__(self, plan: SoloPlan, on_news: Callable[[Job], None] = lambda _job: None) -> None:
        """`on_news` is told of each failure when it is found, and again when it is settled."""
        self.jobs: dict[str, Job] = {}
        self.sorter = Sorter()
        self.began_unix_s = time.time()
        self.complaints: list[str] = []
        self._plan = plan
        self._on_news = on_news
        self._screening = Screening()
        self._chance = random.Random(plan.seed)
        self._tasks: dict[Future[Any], _Task] = {}
        self._found_on: dict[str, str] = {}  # a topology, by job
        try:
            for name in ("failures", "results"):
                (plan.folder / name).mkdir(parents=True, exist_ok=True)
            self.book = Book.opened(list(plan.topologies), self._read_earlier_nights())
        except OSError as error:
            raise BadInputError(f"{plan.folder}: cannot keep a night there: {error}") from error

    @property
    def cores_settling(self) -> Fraction:
        """Those that probes and searches have just now."""
        return sum((task.cores for task in self._tasks.values() if not task.is_shift), Fraction())

    def trace_of(self, job: str) -> Path:
        return self._plan.folder / "failures" / f"{job}.trace"

    def result_of(self, job: str) -> Path:
        return self._plan.folder / "results" / f"{job}.trace"

    def bugs(self) -> list[Bug]:
        """Those that came tonight, or with a failure that an earlier night had left unsettled."""
        tonight = (
            job for job in self.jobs.values() if (job.ended_unix_s or math.inf) >= self.began_unix_s
        )
        ids = {self.sorter.bug_of(job.job) for job in tonight}
        return [bug for bug in self.sorter.bugs(self.began_unix_s) if bug.bug in ids]

    def run(self, seconds: float, cores: int, should_stop: Callable[[], bool]) -> None:
        """What is unsettled when it ends is taken up by the next night in the same folder."""
        global _plan, _stop, _suspicions
        processes = multiprocessing.get_context("fork")
        _plan, _stop, _suspicions = self._plan, processes.Event(), processes.SimpleQueue()
        began_s = time.monotonic()
        pool = ProcessPoolExecutor(cores * _MOST_REPLAYS_A_CORE, processes, _ignore_interrupts)
        with pool, ExitStack() as on_leaving:
            on_leaving.callback(_stop.set)  # after an error too, or the pool would wait for hours
            while True:
                elapsed_s = time.monotonic() - began_s
                is_hopeless = len(self.complaints) >= _COMPLAINTS_TO_GIVE_UP and not self.book.runs
                if elapsed_s >= seconds or is_hopeless or should_stop():
                    _stop.set()
                else:
                    shift_s = min(
                        shift_length_s(elapsed_s, cores), fuzzing_seconds(seconds) - elapsed_s
                    )
                    self._start_settling(pool, cores, shift_s)
                    self._start_shifts(pool, cores, shift_s)
                if not self._tasks:
                    break
                ended = wait(self._tasks, _LOOK_EVERY_S, FIRST_COMPLETED).done
                while not _suspicions.empty():
                    job, cause = _suspicions.get()
                    self._take(replace(self.jobs[job], suspected=cause))
                for task in ended:
                    self._tasks.pop(task).on_end(task.result())
        if self.complaints and not self.book.runs:
            raise BadInputError(self.complaints[-1])

    def _start_settling(self, pool: ProcessPoolExecutor, cores: int, shift_s: float) -> None:
        shifts = sum(task.is_shift for task in self._tasks.values())
        # Some cores go on fuzzing whatever there is to settle, as part of a farm does.
        kept = max((cores + 1) // 3, shifts) if shift_s > 0 else shifts
        held = [job for job in self.jobs.values() if job.owner]
        admitted = self._screening.admit(
            held, cores * _MOST_REPLAYS_A_CORE, most_searches=max(cores // 3, 2)
        )
        alike_s = _ALIKE_SHARE * self.book.fuzzing_s if shift_s > 0 else math.inf
        for job_id, lane in in_turn(admitted, self.jobs, alike_s, self.began_unix_s):
            slots = self.book.side_by_side(self._found_on.get(job_id, ""))
            slots = min(slots, _MOST_REPLAYS_A_CORE)
            needed = Fraction(1, slots if lane == "probing" else 1)
            if self.cores_settling + needed > cores - kept:
                break
            job = replace(self.jobs[job_id], owner="this machine", lane=lane)
            self._take(job)
            trace, known = self.trace_of(job_id), self._screening.known(job.group)
            search = _search, trace, self.result_of(job_id), slots
            work = (_probe, trace, known) if lane == "probing" else search
            self._tasks[pool.submit(_timed, job, needed, *work)] = _Task(self._settle, needed)

    def _start_shifts(self, pool: ProcessPoolExecutor, cores: int, shift_s: float) -> None:
        self.book.steer_round(
            (each.cause, waiting)
            for each, waiting in self._screening.to_steer_round(self._plan.target.name)
        )
        waiting = (job for job in self.jobs.values() if job.is_open)
        piles = Counter(job.group for job in waiting if not _ends_like_a_known_bug(job))
        # A group has only a few searches at a time, so to stop for its sake would leave cores idle.
        allowed = fuzzers_allowed(cores, sum(min(pile, cores) for pile in piles.values()))
        wanted = min(allowed, int(cores - self.cores_settling)) if shift_s > 0 else 0
        for _ in range(wanted - sum(task.is_shift for task in self._tasks.values())):
            topology, seed = self.book.pick_topology(self._chance), self._chance.getrandbits(48)
            is_measured = self.book.topologies[topology].runs > 0
            briefing = self.book.briefing(
                topology, shift_s if is_measured else min(shift_s, _FIRST_SHIFT_S)
            )
            task = pool.submit(_work_shift, topology, seed, briefing, self._save_book())
            self._tasks[task] = _Task(partial(self._take_shift, topology), Fraction(1), True)

    def _take_shift(self, topology: str, outcome: tuple[Lesson, list[Path]] | str) -> None:
        if isinstance(outcome, str):
            self.complaints.append(outcome)
            outcome = Lesson(), []
        lesson, failing = outcome
        self.book.take_lesson(topology, lesson)
        self._save_book()
        for path in failing:
            cover = parse_cover(path.read_bytes())
            violation, target = cover.summary.violation, cover.header.target
            assert violation is not None
            job = Job(
                job=job_id_for(cover.header.run_id),
                kind="minimize",
                target=target.name,
                build=build_of(target),
                group=group_of(target.name, violation),
                invariant=violation.invariant,
                symptom=violation.witnesses[0].text,
                original_inputs=cover.summary.inputs,
                may_be_duplicate=True,
                submitted_by=path.name,
                submitted_unix_s=time.time(),
            )
            path.replace(self.trace_of(job.job))
            self._found_on[job.job] = topology
            self._record(job)
            self._on_news(job)

    def _settle(self, job: Job) -> None:
        self._record(job if job.is_open else replace(job, ended_unix_s=time.time()))
        if not job.is_open:
            cause = self.jobs[job.duplicate_of or job.job].cause or job.suspected
            self.book.take_failure(settlement_of(job, self.sorter), cause, job.worker_s)
            self._on_news(job)

    def _take(self, job: Job) -> None:
        self.jobs[job.job] = job
        self._screening.take_job(job)
        self.sorter.take_job(job)

    def _record(self, job: Job) -> None:
        with (self._plan.folder / "jobs.jsonl").open("ab") as rows:
            rows.write(b"\n" + msgspec.json.encode(job))  # a line of its own, even after a torn one
        self._take(job)

    def _save_book(self) -> bytes:
        packed, draft = pack(self.book), self._plan.folder / ".book"
        draft.write_bytes(packed)
        draft.replace(self._plan.folder / "book")
        return packed

    def _read_earlier_nights(self) -> Book | None:
        rows, book = self._plan.folder / "jobs.jsonl", self._plan.folder / "book"
        for row in rows.read_bytes().splitlines() if rows.exists() else ():
            try:
                self._take(msgspec.json.decode(row, type=Job))
            except msgspec.DecodeError:
                continue  # its writer was killed
        try:
            return unpack(book.read_bytes(), Book) if book.exists() else None
        except BadInputError:
            return None  # it is only what was learned, and will be learned again


def in_turn(
    admitted: dict[str, Lane], jobs: dict[str, Job], alike_s: float, since_unix_s: float
) -> list[tuple[str, Lane]]:
    """Probes first, which are cheap. Then the group whose searches have had the least time.

    Failures that end like a known bug are searched one at a time, until `alike_s` is spent.
    """
    searched = [
        job
        for job in jobs.values()
        if job.state in ("done", "not-certified")
        or (job.is_open and job.suspected)
        or (job.owner and job.lane != "probing")
    ]
    spent_s = sum(
        math.inf if job.owner else job.worker_s
        for job in filter(_ends_like_a_known_bug, searched)
        if (job.ended_unix_s or math.inf) >= since_unix_s
    )
    due = []
    for job_id, lane in admitted.items():
        if lane == "probing" or not _ends_like_a_known_bug(jobs[job_id]):
            due.append((job_id, lane))
        elif spent_s <= alike_s:
            due.append((job_id, lane))
            spent_s = math.inf
    had_s: dict[str, float] = defaultdict(float)  # by group
    for job in searched:
        had_s[job.group] += job.worker_s + _FIRST_TURN_S * bool(job.owner)
    return sorted(due, key=lambda each: (each[1] != "probing", had_s[jobs[each[0]].group]))


def _ends_like_a_known_bug(job: Job) -> bool:
    """A crash has been probed only if a known one ended with the same error."""
    line = job.ranking.line if job.ranking else None
    return line == "alike" or (line == "unexplained" and job.invariant == "crash")


# The tasks, each in a worker's process


def _ignore_interrupts() -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the night says when to stop


def _work_shift(
    topology: str, seed: int, briefing: Briefing, book: bytes
) -> tuple[Lesson, list[Path]] | str:
    """Or why the controller could not be run."""
    knowledge, network = unpack(book, Book).knowledge, _plan.topologies[topology]
    shift = Shift(_plan.target, network, _plan.events, briefing, knowledge, _plan.options_for)
    try:
        return shift.work(seed, _plan.folder, _stop.is_set)
    except BadInputError as error:
        return str(error)


def _timed(job: Job, cores: Fraction, work: Callable[..., Job], *arguments: object) -> Job:
    began_s = time.monotonic()
    try:
        job = work(job, *arguments)
    except BadInputError as error:
        job = replace(job, state="failed", reason=str(error))
    except Exception as error:  # a fault of Winnow's own costs this failure, and not the night
        traceback.print_exc()
        job = replace(job, state="failed", reason=f"an error in Winnow: {error!r}")
    spent_s = cores * (time.monotonic() - began_s)
    return replace(job, owner=None, worker_s=round(job.worker_s + spent_s, 1))


def _probe(job: Job, path: Path, known: list[Known]) -> Job:
    trace = read_trace(path)
    probe, replayer = Probe(outline_of(trace)), Replayer(trace)
    # When a new cause becomes known, what an earlier probe has tried is not replayed again.
    log, entries = path.with_suffix(".probe"), []
    with suppress(OSError, msgspec.DecodeError):
        entries = msgspec.msgpack.decode(log.read_bytes(), type=list[Started | Ended])
    for entry in entries:
        probe.record(entry)
    while not isinstance(step := probe.next_step([each.cause for each in known]), Conclusion):
        if _stop.is_set():
            return job
        number = probe.ledger.next_number
        entries += [Started(number, step), Ended(number, replayer.attempt(step))]
        for entry in entries[-2:]:
            probe.record(entry)
        log.write_bytes(msgspec.msgpack.encode(entries))
    ranking = ranking_of(job, step, known)
    job = replace(job, ranking=ranking, replays=probe.ledger.replays)
    return replace(job, state="duplicate", duplicate_of=ranking.like) if ranking.like else job


def _search(job: Job, path: Path, result: Path, slots: int) -> Job:
    """Its next turn, in this night or another, carries on from the search's folder."""
    end_s = time.monotonic() + max(_FIRST_TURN_S, job.worker_s / 2)
    trace, suspicion = read_trace(path), Suspicion()
    search = Search(outline_of(trace), Limits())

    def watch() -> None:
        if suspicion.follow(search.outline, search.ledger.smallest_hit):
            _suspicions.put((job.job, suspicion.cause))
        running = search.ledger.running
        is_certifying = any(each.running[number].in_batch for number, each in running.items())
        if _stop.is_set() or (time.monotonic() > end_s and not is_certifying):
            raise _TurnIsOverError

    with closing(WorkFolder(result.with_suffix(".work"), trace.header.run_id)) as folder:
        try:
            Driver(search, folder, Replayer(trace).attempt, result).run(slots, None, watch)
        except _TurnIsOverError:
            return replace(job, suspected=suspicion.cause)
        folder.remove()
    assert search.ledger.finished is not None
    job = replace(
        job, replays=job.replays + search.ledger.replays, reason=search.ledger.finished.reason
    )
    if search.ledger.best is None:
        return replace(job, state="not-certified", suspected=suspicion.cause)
    checked = verified(read_trace(result))
    certificate = checked.certificate
    return replace(
        job,
        state="done",
        inputs=certificate.inputs,
        orderings=certificate.orderings,
        shape=explain_result(checked).shape,
        pattern=certificate.pattern,
        mistake=certificate.mistake,
        doubt=certificate.doubt,
        cause=cause_of(search.outline, certificate.subsequence, certificate.diagnosis),
    )
