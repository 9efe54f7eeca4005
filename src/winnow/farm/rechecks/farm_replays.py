"""Runs replays on a farm's workers, with a job for each trace, or for many variations of one."""

import math
import threading
import time
import uuid
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from typing import NamedTuple

from msgspec.structs import replace

from winnow.farm.bugs.records import (
    MAX_REPLAYS_IN_A_JOB,
    MAX_TRACES_IN_A_JOB,
    MetViolation,
    ReplayRequest,
    StoredBuild,
)
from winnow.farm.client import Client, FarmError, TokenError
from winnow.farm.model.jobs import Job, group_of
from winnow.farm.model.pools import voice_of
from winnow.farm.records.history import AttemptRow
from winnow.fixes.comparable import comparable_build
from winnow.fixes.evidence import is_doubted_hit
from winnow.fixes.judging import under_each_judge, worst_of
from winnow.fixes.replaying import FailingTrace, Replayable, ReplayOrder, VariedTrace
from winnow.fixes.upgrading import with_needless_upgrades_undone
from winnow.replay.attempt import Attempt
from winnow.trace.errors import BadInputError
from winnow.trace.file import parse_cover
from winnow.trace.outcome import Reason
from winnow.trace.sameness import has_only_other_causes
from winnow.trace.slim import files_named_by
from winnow.trace.targets.build import Build, build_of, decode_build
from winnow.trace.targets.projects import is_one_project
from winnow.trace.targets.target import Target
from winnow.trace.violation import Violation

_SHORTEST_PAUSE_S, _LONGEST_PAUSE_S = 0.1, 0.5  # after a look at a job that is still open
_REQUESTS_AT_ONCE = 16  # each write waits for the stores' disks, and a check makes hundreds
# Enough for a check to ask for all that it needs in one go. The farm shares its workers out.
_AT_ONCE = 10_000
# While only one machine has reproduced a bug, so many more replays are made, one job after another.
# No machine makes more than two in five, so the others then have made at least _MISSES_TO_DOUBT.
_TIMES_TO_CONFIRM = (3, 30)
_MISSES_TO_DOUBT = 18
# Among thousands of traces on a loaded farm, some get no verdict at the first try.
_TRIES_FOR_A_VERDICT = 4


class Leftovers(NamedTuple):
    """What became of some traces on one build, by their names. The others have passed."""

    failing: list[str]
    unjudged: list[str]
    # Those that were deleted, or recorded with replicas or inputs that this build lacks.
    unreplayable: Sequence[str] = ()
    # Those of the unjudged that another bug ends before the inputs that led to their failures.
    cut_short: Sequence[str] = ()


class FarmReplays:
    """Runs on a farm's workers the replays that check whether a build fixes a bug.

    Only one thread may use it at a time. A new instance with the same `key` finds the jobs that an
    earlier one started for the same requests, and starts again only those that were cancelled.
    """

    at_once = _AT_ONCE

    def __init__(
        self,
        client: Client,
        key: str | None = None,
        deadline_s: float = math.inf,
        stored: Sequence[StoredBuild] = (),
        tell: Callable[[int], None] = lambda _ended: None,
    ) -> None:
        """Replays that have not ended by `deadline_s`, on the monotonic clock, are inconclusive.

        Whenever further replays have ended, `tell` gets their number.
        """
        self._client = client
        self._tell = tell
        self._key = key or uuid.uuid4().hex
        self.deadline_s = deadline_s
        self._builds: dict[Build, StoredBuild] = {each.build: each for each in stored}
        self._blobs: dict[Replayable, str] = {}
        self._sending_files = threading.Lock()
        self._cores = 1  # the same for every build, so that they are compared alike
        self._asked: Counter[ReplayRequest] = Counter()
        # The other violations that its replays have met in the builds that were checked, by group.
        self.met: dict[str, MetViolation] = {}
        self._job_of: dict[str, str] = {}  # by the run id of each replay that met a violation

    def run(self, orders: Sequence[ReplayOrder]) -> list[Attempt]:
        builds = {id(each.build): each.build for each in orders}
        stored = {key: self._store(build) if build else None for key, build in builds.items()}
        unsent = [*dict.fromkeys(each.trace for each in orders if each.trace not in self._blobs)]
        with ThreadPoolExecutor(_REQUESTS_AT_ONCE) as threads:
            self._blobs.update(zip(unsent, threads.map(self._send, unsent), strict=True))
        wanted = [
            ReplayRequest(self._blobs[it.trace], 1, stored[id(it.build)], real_time=it.real_time)
            for it in orders
        ]
        times = Counter(wanted)
        requests = [replace(request, times=count) for request, count in times.items()]
        varied = {self._blobs[it.trace] for it in orders if _is_a_variation_of_a_result(it.trace)}
        made = self._run_jobs(_with_variations_together(requests, varied))
        answers = {replace(request, times=1): attempts for request, attempts in made.items()}
        attempts = [answers[each].pop(0) for each in wanted]
        for order, attempt in zip(orders, attempts, strict=True):
            is_fair = not (isinstance(order.trace, VariedTrace) and order.trace.is_a_search)
            if order.build and is_fair and not order.is_control and _others_in(attempt):
                self._note_met(attempt, order.trace.cover.header.target, order.build)
        return attempts

    def _note_met(self, attempt: Attempt, recorded: Target, build: Target) -> None:
        """In an upgrade the fault may be the old build's, and another controller's trace may hold
        inputs that are unfair to this one.
        """
        if recorded.upgrade_from or not is_one_project(recorded, build):
            return
        for violation in (it for it in _others_in(attempt) if _is_forbidden_by(build, it)):
            groups = tuple(group_of(each.filed_under, violation) for each in (build, recorded))
            if groups[0] not in self.met:
                rows = self._client.history(self._job_of[attempt.run_id]).attempts
                log = next((row.log for row in rows if row.run_id == attempt.run_id), None)
                words = f"{violation.invariant}: {violation.witnesses[0].text[:500].rstrip('.')}."
                words += f" `winnow submit {log}` lists it as a bug." if log else ""
                self.met[groups[0]] = MetViolation(groups, words)

    def still_failing(self, blobs: Mapping[str, str], build: Target, times: int) -> Leftovers:
        """Replays each trace `times` times on `build`, and again if most of those had no verdict.

        `blobs` maps a name of the caller's choice to the id of a trace on the farm.
        """
        stored, waiting = [*map(self._store, self._under_each_judge(blobs, build))], list(blobs)
        outcomes: dict[str, Counter[str]] = {name: Counter() for name in blobs}
        unreplayable: set[str] = set()

        def is_unjudged(name: str) -> bool:
            is_settled = name in unreplayable or outcomes[name]["reproduced"]
            ended = outcomes[name]["missed"] + outcomes[name]["cut-short"]
            return not is_settled and (2 * ended < times or outcomes[name]["doubted"] > 0)

        for _ in range(_TRIES_FOR_A_VERDICT):
            jobs: dict[tuple[str, StoredBuild], Job] = {}
            with self._cancelled_by_ctrl_c(jobs.values()):
                for name in waiting:
                    try:
                        for each in stored:
                            jobs[name, each] = self._start(ReplayRequest(blobs[name], times, each))
                    except BadInputError:  # the retention has deleted it
                        unreplayable.add(name)
                for name in (each for each in waiting if each not in unreplayable):
                    runs = [
                        attempts
                        for each in stored
                        for _, attempts in self._answers_of(
                            self._ended(jobs[name, each]), ReplayRequest(blobs[name], times, each)
                        )
                    ]
                    worst = (worst_of(each, None)[1] for each in zip(*runs, strict=True))
                    outcomes[name].update(self._outcome_of(it, blobs[name], build) for it in worst)
            if time.monotonic() > self.deadline_s:
                break
            waiting = [*filter(is_unjudged, waiting)]
            unreplayable.update(it for it in waiting if not self._can_replay(blobs[it], build))
            waiting = [*filter(is_unjudged, waiting)]
        failing = [name for name in blobs if outcomes[name]["reproduced"]]
        unjudged = [*filter(is_unjudged, blobs)]
        unclean = {name for name in blobs if not outcomes[name]["missed"]}
        cut_short = sorted(unclean.difference(failing, unjudged, unreplayable))
        left = Leftovers(failing, [*unjudged, *cut_short], sorted(unreplayable), cut_short)
        return self._without_the_old_builds_own(left, blobs, build, times)

    def _without_the_old_builds_own(
        self, left: Leftovers, blobs: Mapping[str, str], build: Target, times: int
    ) -> Leftovers:
        """The replicas of an upgrade begin as the old build, and may fail by its own bug. Such a
        trace is replayed again with restarts for its upgrades, so that only `build` runs.
        """
        unmixed: dict[str, str] = {}
        for name in left.failing:
            with suppress(BadInputError):  # the retention has just deleted it
                trace = FailingTrace(name, self._client.fetch(blobs[name]), blobs[name])
                copy = with_needless_upgrades_undone(trace, self, _TRIES_FOR_A_VERDICT)
                unmixed |= {} if copy is trace else {name: self._send(copy)}
        if not unmixed:
            return left
        left = left._replace(failing=[name for name in left.failing if name not in unmixed])
        again = self.still_failing(unmixed, build, times)
        return Leftovers(*([*one, *other] for one, other in zip(left, again, strict=True)))

    def _under_each_judge(self, blobs: Mapping[str, str], build: Target) -> list[Target]:
        """The traces may be thousands, so the oldest that can be replayed stands for them all."""
        for blob in reversed([*blobs.values()]):
            with suppress(BadInputError):
                recorded = parse_cover(self._client.fetch(blob), blob).header.target
                return under_each_judge(recorded, build)
        return [build]

    def _outcome_of(self, attempt: Attempt, blob: str, build: Target) -> str:
        """Another violation that ends a replay where the recorded one came may be the same bug in a
        new guise. One that comes earlier is taken for another bug, since a long run passes many.
        """
        seen = attempt.violation
        if attempt.cause is Reason.UNFIT_JUDGE or attempt.is_unconfirmed:
            return "doubted"
        if not (_others_in(attempt) or attempt.doubted_violation):
            return attempt.outcome
        try:
            trace = FailingTrace(blob, self._client.fetch(blob))
        except BadInputError:  # the retention has just deleted it
            return "inconclusive"
        self._note_met(attempt, trace.cover.header.target, build)
        recorded = trace.violation
        has_ended_early = attempt.outcome == "missed" and not attempt.is_played_out
        if seen is None or not has_ended_early:
            return "doubted" if is_doubted_hit(attempt, recorded) else attempt.outcome
        if has_only_other_causes(recorded, seen):
            return "missed"
        first = recorded.after_input if recorded.since_input is None else recorded.since_input
        return "cut-short" if (seen.after_input or 0) < (first or 0) else "inconclusive"

    def _can_replay(self, blob: str, build: Target) -> bool:
        try:
            comparable_build(parse_cover(self._client.fetch(blob), blob).header.target, build)
        except BadInputError:
            return False
        return True

    @contextmanager
    def _cancelled_by_ctrl_c(self, jobs: Iterable[Job]) -> Iterator[None]:
        try:
            yield
        except KeyboardInterrupt:
            with suppress(FarmError):
                for job in jobs:
                    self._client.cancel(job.job)
            raise

    def fetch(self, stored: StoredBuild) -> Target:
        target = decode_build(self._client.fetch(stored.blob))
        self._builds[build_of(target)] = stored
        return target

    def _store(self, target: Target) -> StoredBuild:
        build, self._cores = build_of(target), max(self._cores, target.cores)
        if build not in self._builds:
            self._builds[build] = self._client.store_build(target, "replays")
        return self._builds[build]

    def _send(self, trace: Replayable) -> str:
        if trace.blob:
            return trace.blob
        with self._sending_files:  # they can be large, and all neighbours name the same ones
            data = trace.data
            if isinstance(trace, VariedTrace) and (part := files_named_by(data)):
                self._client.send_once(part, lambda: trace.named_files)
        return self._client.submit(data, minimize=False).trace

    def _run_jobs(self, requests: list[ReplayRequest]) -> dict[ReplayRequest, list[Attempt]]:
        """Gives the replays of each trace, by the request that would ask for them alone."""
        if time.monotonic() > self.deadline_s:
            alone = (each for request in requests for each in _one_by_one(request))
            return {each: [_not_made("there was no time left")] * each.times for each in alone}
        jobs: dict[int, Job] = {}
        answers: dict[ReplayRequest, list[Attempt]] = {}
        told = Counter[int]()

        def start(at: int) -> None:
            jobs[at] = self._start(requests[at])

        def tell_of(at: int, job: Job) -> None:
            ended = job.replays if job.is_open else requests[at].times * len(requests[at].traces)
            if ended > told[at]:
                self._tell(ended - told[at])
                told[at] = ended

        with self._cancelled_by_ctrl_c(jobs.values()):
            with ThreadPoolExecutor(_REQUESTS_AT_ONCE) as threads:
                list(threads.map(start, range(len(requests))))
            for at, job in self._as_they_end(jobs, tell_of):
                answers.update(self._answers_of(job, requests[at]))
                tell_of(at, job)
        return answers

    def _answers_of(
        self, job: Job, request: ReplayRequest
    ) -> Iterator[tuple[ReplayRequest, list[Attempt]]]:
        if request.others:
            made = self._client.attempts_with_traces(job.job)
        else:
            made = [(request.trace, each) for each in self._client.attempts(job.job)]
        self._job_of |= {each.run_id: job.job for _, each in made if _others_in(each)}
        for alone in _one_by_one(request):
            attempts = [each for trace, each in made if trace == alone.trace][: alone.times]
            missing = [_not_made(f"job {job.job} ended: {job.reason}")] * (
                alone.times - len(attempts)
            )
            yield alone, self._with_second_witness(job, alone, attempts) + missing

    def _with_second_witness(
        self, job: Job, request: ReplayRequest, attempts: list[Attempt]
    ) -> list[Attempt]:
        """Gives a trace's replays, with its hits marked if other machines cannot bear them out.

        One hit on a build says that a bug is back, and no check can tell a well forged log from a
        true one. But nor may such a hit be dropped, since a rare bug looks just the same.
        """
        if request.build is None or not any(each.outcome == "reproduced" for each in attempts):
            return attempts
        runs = {each.run_id for each in attempts}
        rows = [row for row in self._client.history(job.job).attempts if row.run_id in runs]
        is_unconfirmed = self._stands_alone(rows, request)
        return [
            replace(each, is_unconfirmed=is_unconfirmed and each.outcome == "reproduced")
            for each in attempts
        ]

    def _stands_alone(self, rows: list[AttemptRow], request: ReplayRequest) -> bool:
        """Whether only one machine reproduces the bug, in these replays and in more that it starts.

        All the machines of one pool count as one.
        """
        more_times = list(_TIMES_TO_CONFIRM)

        def voices(outcome: str) -> list[str]:
            believed = (row for row in rows if not row.voided)
            return [voice_of(row.machine or "") for row in believed if row.outcome == outcome]

        while len(witnesses := set(voices("reproduced"))) == 1:
            present = (each for each in self._client.workers().workers if each.state == "present")
            has_others = any(voice_of(each.machine) not in witnesses for each in present)
            if not (more_times and has_others):
                return sum(each not in witnesses for each in voices("missed")) >= _MISSES_TO_DOUBT
            if time.monotonic() > self.deadline_s:
                return True
            more = self._ended(self._start(replace(request, times=more_times.pop(0))))
            rows += self._client.history(more.job).attempts
        return False

    def _start(self, request: ReplayRequest) -> Job:
        self._asked[request] += 1
        build = request.build.blob if request.build else "own"
        name = f"{self._key} {request.trace} {build} {request.times} {self._asked[request]}"
        name += f" {self._cores}" + " skipping" * (not request.real_time) + "".join(request.others)
        key = uuid.uuid5(uuid.NAMESPACE_OID, name).hex
        job = self._client.start_replays(replace(request, cores=self._cores), key)
        # An earlier command with the same key gave this one up, so it is asked for again.
        return self._start(request) if job.state == "cancelled" else job

    def _ended(self, job: Job) -> Job:
        return next(self._as_they_end({0: job}))[1]

    def _as_they_end(
        self, jobs: Mapping[int, Job], while_open: Callable[[int, Job], None] = lambda *_: None
    ) -> Iterator[tuple[int, Job]]:
        """Waits for the jobs, through any outage of the farm. At the deadline it cancels them."""
        waiting, pause_s = deque(jobs.items()), _SHORTEST_PAUSE_S
        while waiting:
            key, job = waiting.popleft()
            try:
                job = self._client.status(job.job) if job.is_open else job
            except FarmError as error:
                if isinstance(error, TokenError):
                    raise
            if not job.is_open:
                pause_s = _SHORTEST_PAUSE_S
                yield key, job
            elif time.monotonic() > self.deadline_s:
                yield key, self._client.cancel(job.job)
            else:
                while_open(key, job)
                # One that has begun may be a long one, and those behind it may end first.
                waiting.insert(len(waiting) if job.state == "running" else 0, (key, job))
                time.sleep(pause_s)
                pause_s = min(2 * pause_s, _LONGEST_PAUSE_S)


def _is_forbidden_by(build: Target, violation: Violation) -> bool:
    """A replay is judged as its recording was, and the build's own target may allow more."""
    patterns = {*violation.witnesses[0].patterns}
    is_allowed_line = bool(patterns) and patterns.isdisjoint(build.check.never or ())
    return violation.invariant in build.check.names and not is_allowed_line


def _others_in(attempt: Attempt) -> tuple[Violation, ...]:
    """The violations that a replay has met besides the one that it looked for."""
    last = attempt.violation if attempt.outcome == "missed" else None
    return (last,) if last else attempt.on_the_way


def _is_a_variation_of_a_result(trace: Replayable) -> bool:
    """The farm keeps those for good, as it must keep the traces that share a job."""
    return isinstance(trace, VariedTrace) and trace.cover.header.made_by == "replay"


def _with_variations_together(
    requests: list[ReplayRequest], varied: Container[str]
) -> list[ReplayRequest]:
    """A job costs the farm more than a short replay does, and a check has hundreds of those."""
    together = [each for each in requests if each.trace not in varied]
    alike: dict[ReplayRequest, list[str]] = defaultdict(list)
    for each in (each for each in requests if each.trace in varied):
        alike[replace(each, trace="")].append(each.trace)
    for request, traces in alike.items():
        most = max(min(MAX_TRACES_IN_A_JOB, MAX_REPLAYS_IN_A_JOB // request.times), 1)
        for start in range(0, len(traces), most):
            first, *others = traces[start : start + most]
            together.append(replace(request, trace=first, others=tuple(others)))
    return together


def _one_by_one(request: ReplayRequest) -> list[ReplayRequest]:
    return [replace(request, trace=each, others=()) for each in request.traces]


def _not_made(reason: str) -> Attempt:
    return Attempt("inconclusive", "", reason=reason, has_run=False)
