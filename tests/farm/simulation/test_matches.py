"""A failure of a known bug is sorted by a few replays, on real coordinators in simulated time."""

import pytest
from msgspec.structs import replace

from bench.farm.standin import Planted, StandinPerformer, standin_trace
from tests.farm.simulation.flood import Kind, planted_as, submit_planted
from tests.farm.simulation.schedule import check_records, check_starts
from tests.farm.simulation.test_entries import _bug_of
from tests.farm.simulation.world import World
from winnow.diagnosis.record import Diagnosis
from winnow.farm.bugs.records import BugEdit
from winnow.farm.messages import Outcome, Replay, Replayed
from winnow.farm.model.jobs import Job
from winnow.farm.worker.node import Permit

COMMON = Kind()


async def _with_a_result(world: World) -> str:
    await world.start(coordinators=1, workers=6)
    job = await submit_planted(world, planted_as(COMMON, world.chance))
    await _bug_of(world, job)
    return job


def _with_new_looks(world: World, kind: Kind = COMMON) -> Planted:
    """No result explains its first guess, so only replays can sort it."""
    planted = planted_as(kind, world.chance)
    assert planted.first_guess is not None
    return replace(planted, first_guess=replace(planted.first_guess, news="host-move"))


async def _hand_in(world: World, planted: Planted) -> str:
    key = f"{world.chance.getrandbits(64):x}"
    trace = standin_trace(planted, "flood", key)
    submitted = await world.ask(
        lambda it: it.frontend.submit(trace, key, True, "test", may_be_duplicate=True)
    )
    return submitted.job or ""


async def _ended(world: World, planted: Planted) -> Job:
    job = await _hand_in(world, planted)
    await _bug_of(world, job)
    return world.job(job)


def test_a_failure_of_a_known_bug_is_filed_by_two_machines_for_a_small_part_of_a_search() -> None:
    world = World(seed=1)

    async def story() -> None:
        known = await _with_a_result(world)
        job = await _ended(world, _with_new_looks(world))
        assert (job.state, job.duplicate_of, job.result) == ("duplicate", known, None)
        assert 2 <= job.replays < world.job(known).replays / 3
        bug = await _bug_of(world, job.job)
        assert (bug.job, bug.failures, bug.unexamined) == (known, 2, 0)

    world.run(story())


@pytest.mark.parametrize(
    "kind",
    [Kind(inputs=4), Kind((), inputs=2), Kind(("report-lost",))],
    ids=["one more input", "one less, and no race", "another mistake"],
)
def test_a_failure_that_needs_anything_else_gets_a_result_of_its_own(kind: Kind) -> None:
    world = World(seed=1)

    async def story() -> None:
        await _with_a_result(world)
        job = await _ended(world, _with_new_looks(world, kind))
        assert (job.state, job.inputs) == ("done", kind.inputs)

    world.run(story())


def test_a_part_that_contradicts_its_recording_is_no_match() -> None:
    world = World(seed=1)

    async def story() -> None:
        await _with_a_result(world)
        recorded = Diagnosis("loop", "dead", "link 1-2", news="host-move")  # which has no race
        job = await _ended(world, replace(planted_as(COMMON, world.chance), first_guess=recorded))
        assert job.state == "done"

    world.run(story())


def test_a_submitted_trace_is_minimized_though_it_would_match() -> None:
    world = World(seed=1)

    async def story() -> None:
        await _with_a_result(world)
        job = await submit_planted(world, _with_new_looks(world))
        await _bug_of(world, job)
        assert world.job(job).state == "done"

    world.run(story())


def test_one_machine_cannot_pass_a_new_bug_off_as_a_muted_one(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world, usual, liars = World(seed=1), StandinPerformer._replay, list[StandinPerformer]()
    lie = planted_as(COMMON, world.chance).mistake

    async def replay(worker: StandinPerformer, job: str, work: Replay, permit: Permit) -> Outcome:
        outcome = await usual(worker, job, work, permit)
        if isinstance(outcome, Replayed) and outcome.attempt.diagnosis and not outcome.log:
            liars.append(worker)
            if worker is liars[0]:
                return Replayed(replace(outcome.attempt, diagnosis=lie))
        return outcome

    async def story() -> None:
        known = await _with_a_result(world)
        await world.ask(lambda it: it.triage.edit(known, BugEdit(muted="later"), "key", "me"))
        monkeypatch.setattr(StandinPerformer, "_replay", replay)
        new = _with_new_looks(world, Kind(("same-thing-changing", "report-lost")))
        bug = await _bug_of(world, await _hand_in(world, new))
        assert liars and (bug.state, bug.muted) == ("new", "")

    world.run(story())


def test_a_match_outlives_its_coordinator() -> None:
    world = World(seed=2)

    async def story() -> None:
        known = await _with_a_result(world)
        job = await _hand_in(world, _with_new_looks(world))
        await world.until(lambda: any(it.job == job for it in world.sightings), within_s=60)
        world.coordinators.pop().machine.is_dead = True
        await world.start(coordinators=1, workers=0)
        assert (await _bug_of(world, job)).job == known == world.job(job).duplicate_of
        check_records(world, job)
        check_starts(world, job)

    world.run(story())


def test_two_matches_sort_all_the_failures_that_look_like_them() -> None:
    world = World(seed=3)

    async def story() -> None:
        known = await _with_a_result(world)
        jobs = [await _hand_in(world, _with_new_looks(world)) for _ in range(30)]
        await world.until(lambda: not any(world.job(it).is_open for it in jobs), within_s=600)
        bugs = [await _bug_of(world, each) for each in jobs]
        assert {each.job for each in bugs} == {known}
        assert not any(world.job(each).result for each in jobs)
        assert sum(bool(world.job(each).replays) for each in jobs) < 15

    world.run(story())
