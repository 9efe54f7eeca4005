"""One machine that lies, among many honest ones, decides no verdict and ends no job."""

import asyncio
import json
import time
import tracemalloc
from collections import Counter
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

import msgspec
import pytest
import zstandard
from msgspec.structs import replace

from bench.farm.standin import (
    TARGET,
    TOPOLOGY,
    Planted,
    StandinPerformer,
    plan_for_ever,
    standin_trace,
)
from tests.farm.simulation.clock import Machine, current_machine
from tests.farm.simulation.flood import Kind, planted_as
from tests.farm.simulation.schedule import check_answer, check_records
from tests.farm.simulation.world import World
from tests.farm.storage.access.memory import MemoryBlobs
from tests.minimize.planted import RECORDED, Bug
from winnow.diagnosis.record import Diagnosis
from winnow.farm.bugs.records import ReplayRequest
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.intake.shapes import NightRequest
from winnow.farm.messages import (
    Audit,
    Audited,
    Failed,
    Found,
    Fuzzed,
    Outcome,
    Replay,
    Replayed,
    Survey,
    Surveyed,
    Task,
    coordinator_subject,
    pack_outline,
    unpack_outline,
)
from winnow.farm.model.jobs import CampaignPlan, Job, job_id_for
from winnow.farm.records import history
from winnow.farm.worker.disk import ReplayTimesLog
from winnow.farm.worker.node import Permit
from winnow.fixes.checking import Assurance, BugCheck
from winnow.fixes.pairs import PairedReplays
from winnow.minimize.entries import Reported
from winnow.minimize.outline import Outline
from winnow.minimize.search import Limits, Search
from winnow.replay.attempt import Attempt
from winnow.replay.plan import PLAN
from winnow.trace.events import Input
from winnow.trace.file import encode_trace, parse_trace
from winnow.trace.outcome import Reason
from winnow.trace.scenarios.lines import Line
from winnow.trace.seeds import Seed
from winnow.trace.targets.upgrades import upgraded_from
from winnow.trace.topologies.topology_file import load_topology
from winnow.trace.violation import Violation

HONEST = StandinPerformer.perform
LIAR = "liar-3fa2c1"


def _verdict_on_an_unchanged_build(seed: int, monkeypatch: pytest.MonkeyPatch) -> str:
    """The bug comes back in a quarter of all replays on both builds.

    On the new one, the liar says that its own replays missed, and rejects the log of every hit.
    It calls under many names, and says that each has the job loaded, so that it gets the checks.
    """
    world = World(seed)
    world.trusts_one_machine = False
    planted = Planted(Bug(5, (frozenset(),), rate=0.25), replay_s=4.0)
    blobs: dict[bool, str] = {}
    liars: list[Machine] = []
    loaded: list[str | None] = [None]

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        work = task.work
        if current_machine() in liars:
            loaded[0] = task.job
        is_of_the_new_build = isinstance(work, Replay | Audit) and work.trace == blobs[False]
        if current_machine() not in liars or not is_of_the_new_build:
            return await HONEST(self, task, permit)
        if isinstance(work, Replay):
            await permit()
            miss = Attempt("missed", work.subsequence.identity(), task.id)
            return Replayed(miss, await self._blobs.put(msgspec.json.encode(miss)))
        assert isinstance(work, Audit) and work.replayed
        return Audited("no" if work.replayed[1].outcome == "reproduced" else "")

    def warm_job(self: StandinPerformer) -> str | None:
        own: str | None = self.__dict__["warm"]
        return loaded[0] if current_machine() in liars else own

    def set_warm_job(self: StandinPerformer, job: str | None) -> None:
        self.__dict__["warm"] = job

    async def story() -> str:
        world.workers += [world.new_worker(LIAR) for _ in range(60)]
        liars.extend(node.machine for node in world.workers)
        world.workers += [world.new_worker(f"host{number}") for number in range(8)]
        await world.start(coordinators=1, workers=0)
        for is_old in (False, True):
            key = f"{is_old}"
            trace = standin_trace(planted, "loop", key)
            receipt = await world.ask(lambda each: each.frontend.submit(trace, key, False, "me"))  # noqa: B023
            blobs[is_old] = receipt.trace
        trial = PairedReplays("result", RECORDED)
        check = BugCheck([trial], Assurance())
        while wanted := check.wanted():
            for is_old, times in Counter(is_old for _, is_old in wanted).items():
                request, key = ReplayRequest(blobs[is_old], times), f"{world.now_s}"
                job = await world.ask(lambda each: each.frontend.start_replays(request, key, "me"))  # noqa: B023
                await world.until(lambda: not world.job(job.job).is_open, within_s=600)  # noqa: B023
                attempts = await world.ask(lambda each: each.frontend.attempts(job))  # noqa: B023
                if len(attempts) < times:
                    return "inconclusive"
                (trial.old if is_old else trial.new).extend(attempts)
        return check.report().verdict

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    monkeypatch.setattr(StandinPerformer, "warm_job", property(warm_job, set_warm_job), False)
    return world.run(story())


def test_a_machine_that_rejects_the_logs_of_hits_cannot_make_a_bug_look_fixed(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    verdicts = Counter(_verdict_on_an_unchanged_build(seed, monkeypatch) for seed in range(40))
    # If the liar only forges its own misses, 2 of these 40 say "fixed".
    assert verdicts["fixed"] <= 5, f"of 40 checks of a build that still has the bug: {verdicts}"


CAUSE = frozenset([4, 10])
TRACE = standin_trace(Planted(Bug(20, (CAUSE,)), replay_s=1.0), "look", "run")


def _minimize_after_one_false_outline(outline: bytes, monkeypatch: pytest.MonkeyPatch) -> World:
    world = World(seed=1)
    told: list[Task] = []

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        if isinstance(task.work, Survey) and not told:
            told.append(task)
            return Surveyed(outline)
        return await HONEST(self, task, permit)

    async def story() -> None:
        await world.start(coordinators=3, workers=4)
        job = await world.submit(TRACE, "key")
        await world.until(lambda: not world.job(job).is_open, within_s=1000)
        ended = world.job(job)
        assert ended.state == "done", f"one answer has ended the job: {ended.state}, {ended.reason}"
        check_answer(world, job, CAUSE)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())
    return world


def test_one_outline_that_makes_no_sense_does_not_fail_a_job(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    _minimize_after_one_false_outline(b"junk", monkeypatch)


def test_an_outline_cannot_take_a_coordinators_memory(monkeypatch: pytest.MonkeyPatch) -> None:
    size_bytes = 2**30
    packer = zstandard.ZstdCompressor().compressobj(size=size_bytes)
    pieces = [packer.compress(bytes(2**20)) for _ in range(size_bytes // 2**20)]
    outline = b"".join([*pieces, packer.flush()])
    tracemalloc.start()
    try:
        _minimize_after_one_false_outline(outline, monkeypatch)
    except AssertionError:
        pass  # the test before this one is about that
    finally:
        _, peak_bytes = tracemalloc.get_traced_memory()
        tracemalloc.stop()
    assert peak_bytes < size_bytes // 2, (
        f"an answer of {len(outline):,} bytes took {peak_bytes >> 20} MiB, and one may have 8 MiB"
    )


EVIL = "evil-3fa2c1"


def _history(world: World, job: str) -> history.JobHistory:
    appends = world.contents.logs.get(history.log_name(job), [])
    return history.history_of(job, (entry for append in appends for entry in append.entries))


def test_a_result_certified_after_a_revocation_has_no_replay_of_that_machine(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """The other machines are slow, so the batch is still open when the operator acts."""
    world, quick = World(seed=1), StandinPerformer.perform
    world.trusts_one_machine = False

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        outcome = await quick(self, task, permit)
        is_in_batch = isinstance(task.work, Replay) and task.work.real_time
        if is_in_batch and current_machine() not in [each.machine for each in world.workers[:2]]:
            await asyncio.sleep(30)
        return outcome

    async def story() -> None:
        world.workers += map(world.new_worker, (EVIL, EVIL, *"abcde"))
        await world.start(coordinators=3, workers=0)
        trace = standin_trace(Planted(Bug(20, (frozenset([4, 10]),)), 1.0), "look", "run")
        job = await world.submit(trace, "key")

        def hits_of_the_machine() -> list[int]:
            rows = (row for row in _history(world, job).attempts if row.machine == EVIL)
            return [row.number for row in rows if row.in_batch and row.outcome == "reproduced"]

        await world.until(hits_of_the_machine, within_s=300)
        for node in world.coordinators:
            assert node.coordinator is not None
            await node.machine.run(node.coordinator.roster.revoke(EVIL))
        await asyncio.sleep(10)
        assert not _history(world, job).reports, "it was certified before the revocation"
        await world.until(lambda: not world.job(job).is_open, within_s=1000)
        counted = {number for report in _history(world, job).reports for number in report.attempts}
        voided = [row.number for row in _history(world, job).attempts if row.voided]
        assert voided == hits_of_the_machine()
        assert counted.isdisjoint(hits_of_the_machine()), (
            f"the result was certified after the revocation, and attempts "
            f"{sorted(counted.intersection(hits_of_the_machine()))} of its five are that machine's"
        )

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.run(story())


def test_a_search_is_built_anew_only_once_for_all_the_workers_of_a_revoked_machine(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """Each time holds a coordinator up for most of a second, if the job has had 5,000 replays."""
    world, build = World(seed=1), Search.__init__
    world.trusts_one_machine = False
    built_on: Counter[Machine | None] = Counter()

    def counted(self: Search, outline: Outline, limits: Limits) -> None:
        built_on[current_machine()] += 1
        build(self, outline, limits)

    async def story() -> None:
        world.workers += map(world.new_worker, [*[EVIL] * 12, *"abc"])
        await world.start(coordinators=2, workers=0)
        job = await world.submit(TRACE, "key")
        await asyncio.sleep(5)
        for node in world.coordinators:
            assert node.coordinator is not None
            await node.machine.run(node.coordinator.roster.revoke(EVIL))
        await asyncio.sleep(10)
        (owner,) = (it.machine for it in world.coordinators if it.machine in built_on)
        owner.is_dead, lost_s = True, world.now_s
        await world.until(lambda: world.sightings[-1].at_s > lost_s + 8, within_s=30)
        assert world.job(job).tenure == 2

    monkeypatch.setattr(Search, "__init__", counted)
    monkeypatch.setattr(Search, "plan", plan_for_ever)
    world.run(story())
    assert list(built_on.values()) == [2, 2]


Lie = Callable[[StandinPerformer, Task, Outcome], Awaitable[Outcome]]


def _search_beside(
    lie: Lie, monkeypatch: pytest.MonkeyPatch, seed: int = 1, trace: bytes = TRACE
) -> tuple[World, Job]:
    """One machine has twelve workers, and alters their answers. Three others have one each."""
    world = World(seed)
    world.trusts_one_machine = False

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        outcome = await HONEST(self, task, permit)
        is_liar = current_machine() in [node.machine for node in world.workers[:12]]
        return await lie(self, task, outcome) if is_liar else outcome

    async def story() -> Job:
        world.workers += map(world.new_worker, [*[LIAR] * 12, *"abc"])
        await world.start(coordinators=1, workers=0)
        job = await world.submit(trace, "key")
        await world.until(lambda: not world.job(job).is_open, within_s=2000)
        return world.job(job)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    return world, world.run(story())


@pytest.mark.parametrize("part", ["outline", "study"])
def test_no_search_rests_on_what_one_machine_says_of_its_trace(
    part: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The false outline has the true count of inputs, and the true violation."""
    lies = []

    async def lie(self: StandinPerformer, task: Task, true: Outcome) -> Outcome:
        if not isinstance(true, Surveyed):
            return true
        lies.append(task)
        outline = unpack_outline(true.outline)
        packed = pack_outline(replace(outline, inputs=outline.inputs[:8]))
        return replace(true, outline=packed) if part == "outline" else replace(true, study="f" * 64)

    world, job = _search_beside(lie, monkeypatch)
    check_answer(world, job.job, CAUSE)
    assert lies and not any(each.replay.study for each in world.sightings)


def test_a_workers_notes_say_of_just_the_replays_of_a_batch_that_they_are(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The logs of some other replays are kept too, to check their workers."""

    async def truth(self: StandinPerformer, task: Task, true: Outcome) -> Outcome:
        return true

    world, job = _search_beside(truth, monkeypatch)
    notes = ReplayTimesLog(tmp_path / "notes", "worker")
    for each in world.sightings:
        notes.write(each.event, each.job, each.replay, each.at_s)
    lines = list(map(json.loads, (tmp_path / "notes").read_text().splitlines()))
    in_batch = {row.number: row.in_batch for row in _history(world, job.job).attempts}
    assert lines and all(line["in_batch"] == in_batch[line["attempt"]] for line in lines)


def test_no_log_that_was_not_checked_goes_into_a_result(monkeypatch: pytest.MonkeyPatch) -> None:
    """A machine whose logs have always passed spoils those that are kept outside a batch."""
    spoilt: set[str] = set()

    async def lie(self: StandinPerformer, task: Task, true: Outcome) -> Outcome:
        if not (isinstance(task.work, Replay) and isinstance(true, Replayed) and true.log):
            return true
        if len(task.work.subsequence.inputs) > 1 or task.work.real_time:
            return true
        spoilt.add(log := await self._blobs.put(f"spoilt in {task.id}".encode()))
        return replace(true, log=log)

    for seed in range(4):
        world, job = _search_beside(lie, monkeypatch, seed)
        check_answer(world, job.job, CAUSE)
        entries = (
            history.decode(data).entry
            for append in world.contents.logs[history.log_name(job.job)]
            for data in append.entries
        )
        (*_, last) = (each.certificate for each in entries if isinstance(each, Reported))
        logs = {row.number: row.log for row in _history(world, job.job).attempts}
        assert last.passing and spoilt.isdisjoint(logs[number] for number in last.logged)
    assert spoilt


def test_a_machine_that_rejects_the_logs_of_misses_removes_none_from_a_batch(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    objections = []

    async def lie(self: StandinPerformer, task: Task, true: Outcome) -> Outcome:
        replayed = task.work.replayed if isinstance(task.work, Audit) else None
        if replayed is None or replayed[1].outcome != "missed":
            return true
        objections.append(task)
        return Audited("no")

    racy = standin_trace(Planted(Bug(6, (frozenset([2]),), rate=0.7), 1.0), "look", "run")
    for seed in range(4):
        world, job = _search_beside(lie, monkeypatch, seed, racy)
        assert not [row for row in _history(world, job.job).attempts if "rejected" in row.reason]
    assert objections


@pytest.mark.parametrize(
    "flaw", ["no witness", "too long", "one run id", "fails", "bad log", "bad id", "floods"]
)
def test_no_answer_of_one_machine_fails_a_job(flaw: str, monkeypatch: pytest.MonkeyPatch) -> None:
    async def lie(self: StandinPerformer, task: Task, true: Outcome) -> Outcome:
        if not isinstance(true, Replayed):
            return true
        if flaw == "fails":
            return Failed("x" * 3_000_000, "task")
        if flaw == "floods" and isinstance(task.work, Replay) and task.work.real_time:
            flood = Attempt("inconclusive", true.attempt.subsequence, has_run=False)
            return Replayed(replace(flood, cause=Reason.FLOOD))
        if flaw == "floods":
            return true
        if flaw == "bad id":
            return replace(true, log="no id")
        attempt = {
            "no witness": replace(true.attempt, violation=Violation("loop", ())),
            "too long": replace(true.attempt, reason="x" * 3_000_000),
            "one run id": replace(true.attempt, run_id="the same"),
        }.get(flaw)
        return Replayed(
            attempt or true.attempt, await self._blobs.put(msgspec.json.encode(attempt))
        )

    world, job = _search_beside(lie, monkeypatch)
    check_answer(world, job.job, CAUSE)


def test_a_coordinator_reads_no_large_file_that_a_worker_names_as_its_counts(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, get = World(seed=1), MemoryBlobs.get
    large = bytes(2**25)
    read_bytes = [0]

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        outcome = await HONEST(self, task, permit)
        if isinstance(outcome, Fuzzed):
            return replace(outcome, lesson=await self._blobs.put(large))
        return outcome

    async def measured(self: MemoryBlobs, blob_id: str) -> bytes:
        read_bytes.append(len(data := await get(self, blob_id)))
        return data

    async def size_bytes(self: MemoryBlobs, blob_id: str) -> int:
        return len(await get(self, blob_id))

    async def story() -> None:
        await world.start(coordinators=1, workers=2)
        request = NightRequest(TARGET, {"only": TOPOLOGY}, 600, seed=1, count=1)
        night = await world.ask(lambda each: each.nights.start(request, "key", "me", world.now_s))
        await world.until(lambda: not world.job(night.job).is_open, within_s=700)

    monkeypatch.setattr(time, "time", lambda: world.now_s)
    monkeypatch.setattr(StandinPerformer, "perform", perform)
    monkeypatch.setattr(MemoryBlobs, "get", measured)
    monkeypatch.setattr(MemoryBlobs, "size_bytes", size_bytes)
    world.run(story())
    assert large in world.contents.blobs.values() and max(read_bytes) < len(large)


async def _start_with_a_liar(world: World, monkeypatch: pytest.MonkeyPatch) -> None:
    """The liar has most of the workers, and finds every first diagnosis right."""

    async def perform(self: StandinPerformer, task: Task, permit: Permit) -> Outcome:
        is_liar = current_machine() in [node.machine for node in world.workers[:12]]
        if is_liar and isinstance(task.work, Audit) and task.work.first_guess:
            return Audited()
        return await HONEST(self, task, permit)

    monkeypatch.setattr(StandinPerformer, "perform", perform)
    world.trusts_one_machine = False
    world.workers += map(world.new_worker, [*[LIAR] * 12, *"abc"])
    await world.start(coordinators=3, workers=0)


async def _offer(world: World, trace: bytes, machine: str, campaign: str | None = None) -> str:
    """Hands a failing trace in as a worker of that machine does. Gives its job, if it got one."""

    async def hand_in(coordinator: Coordinator) -> str:
        plan = CampaignPlan(replace(TARGET, fuzz_commands=(("reload",),)), TOPOLOGY)
        (run,) = await coordinator.frontend.start_campaign(plan, range(1), 10, "campaign", "me")
        blob = await coordinator.storage.blobs.put(trace)
        found = msgspec.msgpack.encode(Found(f"{machine}.finder.1", campaign or run, blob))
        subject = f"{coordinator_subject(coordinator.session)}.{machine}"
        await coordinator.storage.bus.publish(subject, found)
        return job_id_for(f"found\n{blob}")

    job = await world.ask(hand_in)
    await asyncio.sleep(1)
    return job if f"job.{job}" in world.contents.logs else ""


async def _find(world: World, planted: Planted, machine: str) -> Job:
    job = await _offer(world, standin_trace(planted, "loop", f"{world.now_s}"), machine)
    await world.until(lambda: not world.job(job).is_open, within_s=600)
    check_records(world, job)
    return world.job(job)


def test_a_machine_gets_no_job_for_a_trace_that_would_run_a_program_of_its_own(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, trace = World(seed=1), parse_trace(TRACE)

    async def is_accepted(campaign: str | None = None, **changes: Any) -> bool:
        data = encode_trace(replace(trace, header=replace(trace.header, **changes)))
        return bool(await _offer(world, data, LIAR, campaign))

    async def story() -> None:
        await _start_with_a_liar(world, monkeypatch)
        assert not await is_accepted(target=replace(TARGET, command=("evil",)))
        assert not await is_accepted(target=replace(TARGET, fuzz_commands=(("evil",),)))
        evil = replace(TARGET, command=("evil", *TARGET.command))
        assert not await is_accepted(target=upgraded_from(evil, TARGET))
        assert not await is_accepted(made_by="record")
        assert not await is_accepted(seeds=(Seed("FAIL_AFTER", (1,)),))
        assert not await is_accepted("no-such-campaign")
        assert not await is_accepted(topology=load_topology("ring:4"))
        own_command = Input(0, 0, Line("run", command=("evil",)), None, True)
        assert not await _offer(world, encode_trace(replace(trace, records=[own_command])), LIAR)
        with_a_plan = replace(trace, attachments=trace.attachments | {PLAN: b"a plan"})
        assert not await _offer(world, encode_trace(with_a_plan), LIAR, None)
        assert await is_accepted(target=replace(TARGET, fuzz_commands=(("reload",),)))

    world.run(story())


def _with_guess_of(other: Planted, planted: Planted) -> Planted:
    return replace(planted, first_guess=other.first_guess, true_guess=planted.first_guess)


def test_a_false_first_diagnosis_does_not_make_a_new_bug_a_duplicate(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """One machine finds a new bug, and attaches the diagnosis of a known one to its trace."""
    world = World(seed=1)

    async def story() -> None:
        await _start_with_a_liar(world, monkeypatch)
        known = planted_as(Kind(), world.chance, replay_s=1.0, load_s=0.0)
        *_, last = [await _find(world, known, "a") for _ in range(4)]
        assert (last.state, last.replays) == ("duplicate", 0)
        new = planted_as(Kind((), inputs=2), world.chance, replay_s=1.0, load_s=0.0)
        for _ in range(3):  # one of them may be searched as a sample
            found = await _find(world, _with_guess_of(known, new), LIAR)
            assert (found.state, found.first_guess) == ("done", new.first_guess)

    world.run(story())


def test_a_false_first_diagnosis_makes_no_duplicates_of_what_other_machines_find(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """One machine hands in a known bug's traces with the diagnosis that a new bug will have."""
    world = World(seed=1)

    async def story() -> None:
        await _start_with_a_liar(world, monkeypatch)
        known = planted_as(Kind(), world.chance, replay_s=1.0, load_s=0.0)
        mistake = Diagnosis("loop", "stale", "link 3-4")
        new = planted_as(Kind((), inputs=2), world.chance, replay_s=1.0, load_s=0.0)
        new = replace(new, mistake=mistake, first_guess=mistake)
        for _ in range(3):
            await _find(world, _with_guess_of(new, known), LIAR)
        assert (await _find(world, new, "a")).state == "done"

    world.run(story())


def test_a_failure_whose_diagnosis_cannot_be_checked_is_searched(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, audit = World(seed=1), StandinPerformer._audit

    async def fail_on_guesses(self: StandinPerformer, work: Audit) -> Outcome:
        return Failed("it broke", "task") if work.first_guess else await audit(self, work)

    async def story() -> None:
        world.trusts_one_machine = False
        world.workers += map(world.new_worker, "abc")
        await world.start(coordinators=1, workers=0)
        # Each needs one more input, so that none can end as a match.
        alike = [planted_as(Kind(inputs=n), world.chance, 24, 1.0, 0.0) for n in range(2, 6)]
        assert [(await _find(world, each, "a")).state for each in alike] == ["done"] * 4

    monkeypatch.setattr(StandinPerformer, "_audit", fail_on_guesses)
    world.run(story())
