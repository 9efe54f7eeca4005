"""The experiments that decide under which bug a result is listed, on real coordinators."""

import random
import time
from typing import Any

import pytest
from msgspec.structs import replace

from bench.farm.standin import Planted, StandinPerformer, standin_trace
from tests.farm.bugs.races import AWAY, BACK, HELPED, HISTORY, PLAIN, RESULT, Racing
from tests.farm.simulation.flood import submit_planted
from tests.farm.simulation.schedule import check_records, check_starts
from tests.farm.simulation.test_night import _report, _start_night
from tests.farm.simulation.world import World
from tests.minimize import planted
from winnow.cli.bug_line import describe_bug
from winnow.diagnosis.record import Diagnosis
from winnow.farm.bugs.records import Bug, BugEdit
from winnow.farm.bugs.second_search import second_search_of
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.messages import Failed, Outcome, Replay, Replayed
from winnow.farm.model.jobs import Job
from winnow.replay.attempt import Attempt, Subsequence
from winnow.trace.scenarios.lines import Line

RACE = Diagnosis("loop", "dead", course="never-mended", is_course_certain=True)
TIMER = replace(RACE, course="undone")


class Model:
    """Answers the steps of walks, and gives every other hit a history."""

    def __init__(self, monkeypatch: pytest.MonkeyPatch) -> None:
        self.racing = Racing()
        self.has_a_liar = self.is_broken = False
        self._liar: StandinPerformer | None = None
        attempt, replay = planted.Bug.attempt, StandinPerformer._replay

        def with_history(bug: planted.Bug, kept: Subsequence, chance: random.Random) -> Attempt:
            made = attempt(bug, kept, chance)
            return replace(made, history=HISTORY) if made.outcome == "reproduced" else made

        async def answer(worker: StandinPerformer, job: str, work: Replay, permit: Any) -> Outcome:
            outcome = await replay(worker, job, work, permit)
            return self._step(worker, work.subsequence) if work.subsequence.extras else outcome

        monkeypatch.setattr(planted.Bug, "attempt", with_history)
        monkeypatch.setattr(StandinPerformer, "_replay", answer)

    def _step(self, worker: StandinPerformer, step: Subsequence) -> Outcome:
        if self.has_a_liar and step.extras[-1].line.after:
            self._liar = self._liar or worker
        if worker is self._liar and (after := step.extras[-1].line.after):
            return Replayed(Racing(window=after.type or "").answer(step))
        return Failed("it breaks", "task") if self.is_broken else Replayed(self.racing.answer(step))


@pytest.fixture
def model(monkeypatch: pytest.MonkeyPatch) -> Model:
    return Model(monkeypatch)


async def _submit(world: World, cause: tuple[int, ...], mistake: Diagnosis, **more: Any) -> str:
    bug = planted.Bug(24, (frozenset(cause),), orderings_of_each_input=1)
    fields: Any = {"suspects": cause, "mistake": mistake, "first_guess": mistake} | more
    return await submit_planted(world, Planted(bug, 3.0, **fields))


async def _bug_of(world: World, job: str) -> Bug:
    async def ask(coordinator: Coordinator) -> Bug:
        await coordinator.triage.refresh()
        return coordinator.triage.bug(job)

    await world.until(lambda: not world.job(job).is_open, within_s=3600)
    check_records(world, job)
    check_starts(world, job)
    return await world.ask(ask)


async def _are_listed_as_one(world: World) -> bool:
    helped = await _bug_of(world, await _submit(world, RESULT.inputs, HELPED))
    plain = await _bug_of(world, await _submit(world, (AWAY, BACK), PLAIN))
    assert (helped.state, plain.state) == ("new", "new")
    return helped.bug == plain.bug


@pytest.mark.parametrize(
    ("changes", "are_one"),
    [
        pytest.param({}, True, id="one bug"),
        pytest.param({"racing": Racing(fails_at_any_pace=True)}, False, id="two bugs"),
        pytest.param({"racing": Racing(window="none"), "has_a_liar": True}, False, id="a liar"),
        pytest.param({"is_broken": True}, False, id="no step can be made"),
    ],
)
def test_two_results_share_an_entry_only_if_two_machines_have_walked_one_to_the_other(
    model: Model, changes: dict[str, object], are_one: bool
) -> None:
    world = World(seed=1)
    vars(model).update(changes)

    async def story() -> None:
        await world.start(coordinators=1, workers=6)
        assert await _are_listed_as_one(world) == are_one

    world.run(story())


@pytest.mark.usefixtures("model")
@pytest.mark.parametrize("steps_begun", [1, 4, 6])
def test_a_walk_outlives_its_coordinator_and_a_worker(steps_begun: int) -> None:
    world = World(seed=2)

    def steps() -> int:
        return sum(it.event == "start" for it in world.sightings if it.replay.subsequence.extras)

    async def story() -> None:
        await world.start(coordinators=1, workers=6)
        plain = await _bug_of(world, await _submit(world, (AWAY, BACK), PLAIN))
        job = await _submit(world, RESULT.inputs, HELPED)
        await world.until(lambda: steps() >= steps_begun, within_s=3600)
        assert world.job(job).is_open and world.job(job).result
        for node in (world.coordinators.pop(), world.workers.pop()):
            node.machine.is_dead = True
        await world.start(coordinators=1, workers=0)
        assert (await _bug_of(world, job)).bug == plain.bug

    world.run(story())


def test_an_entry_that_is_listed_already_keeps_getting_its_results(model: Model) -> None:
    """So what users have decided about it, as under an earlier release, goes on applying."""
    world = World(seed=3)

    async def story() -> None:
        await world.start(coordinators=1, workers=6)
        model.racing = Racing(window="none")
        first = await _bug_of(world, await _submit(world, RESULT.inputs, HELPED))
        await world.ask(lambda it: it.triage.edit(first.bug, BugEdit(muted="later"), "key", "me"))
        model.racing = Racing()
        second = await _bug_of(world, await _submit(world, RESULT.inputs, HELPED))
        assert (second.bug, second.state) == (first.bug, "muted")

    world.run(story())


@pytest.mark.parametrize("is_muted", [False, True])
def test_a_result_is_listed_with_the_bug_that_a_part_of_it_shows_unless_that_is_muted(
    monkeypatch: pytest.MonkeyPatch, is_muted: bool
) -> None:
    world, replay = World(seed=1), StandinPerformer._replay
    lost = Diagnosis("blackhole", "dead", "link 1-2", "link-down")
    lines = dict.fromkeys((2, 3, 6), Line("link-down", a=1, b=2))
    guise = planted.Bug(24, (frozenset(lines),), orderings_of_each_input=1, objects=4, lines=lines)

    async def answer(worker: StandinPerformer, job: str, work: Replay, permit: Any) -> Outcome:
        made = await replay(worker, job, work, permit)
        is_the_part = work.subsequence.inputs == (2, 3) and not work.keep_log
        if isinstance(made, Replayed) and made.attempt.outcome == "missed" and is_the_part:
            return Replayed(replace(made.attempt, finding=PLAIN))
        return made

    monkeypatch.setattr(StandinPerformer, "_replay", answer)

    async def story() -> None:
        await world.start(coordinators=1, workers=6)
        known = await _bug_of(world, await _submit(world, (2, 3), PLAIN))
        if is_muted:
            await world.ask(lambda it: it.triage.edit(known.bug, BugEdit(muted="later"), "k", "me"))
        job = await submit_planted(world, Planted(guise, 3.0, suspects=(2, 3, 6), mistake=lost))
        assert ((await _bug_of(world, job)).bug == known.bug) != is_muted

    world.run(story())


async def _slip(world: World) -> tuple[Bug, Job]:
    """Submits a recording of a timer's mistake, all of whose replays show a race.

    Returns the bug of its result, and its second search.
    """
    job = await _submit(world, (2, 6), RACE, first_guess=TIMER, true_guess=TIMER)
    await world.until(lambda: not world.job(job).is_open, within_s=3600)
    second = second_search_of(world.job(job))
    assert second and world.job(second.job).trace == world.job(job).trace
    return await _bug_of(world, job), second


def test_a_failure_whose_search_slipped_to_a_muted_bug_stays_in_sight_and_founds_no_entry() -> None:
    world = World(seed=1)

    async def story() -> None:
        await world.start(coordinators=1, workers=6)
        known = await _bug_of(world, await _submit(world, (2, 6), RACE))
        await world.ask(lambda it: it.triage.edit(known.bug, BugEdit(muted="later"), "key", "me"))
        slipped, second = await _slip(world)
        assert (slipped.bug, slipped.doubt) == (known.bug, "")
        unsorted = await _bug_of(world, second.job)
        assert (unsorted.state, unsorted.muted) == ("unsorted", "")
        assert world.job(second.job).state == "not-certified" and world.job(second.job).replays
        assert world.coordinators[0].coordinator is not None
        sorter = world.coordinators[0].coordinator.triage.sorter
        assert sorter.unlike_any_result([second.job]) == {unsorted.bug}, "so it fails a night"
        assert len(sorter.bugs(0)) == 2

    world.run(story())


def test_a_second_search_that_finds_the_recorded_mistake_lists_it_apart() -> None:
    world = World(seed=1)

    async def story() -> None:
        await world.start(coordinators=1, workers=6)
        slipped, second = await _slip(world)
        assert second.trace is not None and "in doubt" in describe_bug(slipped)
        world._known[second.trace] = replace(world._known[second.trace], mistake=TIMER)
        found = await _bug_of(world, second.job)
        assert (found.state, found.doubt) == ("new", "") and found.bug != slipped.bug

    world.run(story())


def test_a_submitted_trace_that_slipped_is_searched_again_though_results_explain_it() -> None:
    world = World(seed=1)

    async def story() -> None:
        await world.start(coordinators=1, workers=6)
        for _ in range(3):
            await _bug_of(world, await _submit(world, (2, 6), TIMER))
        _, second = await _slip(world)
        assert (await _bug_of(world, second.job)).state == "unsorted"
        assert world.job(second.job).state == "not-certified"

    world.run(story())


def test_a_nights_slipped_failure_is_booked_once_and_goes_to_the_bug_that_explains_its_recording(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    world = World(seed=1)
    monkeypatch.setattr(time, "time", lambda: world.now_s)
    bug = planted.Bug(24, (frozenset((2, 6)),), orderings_of_each_input=1)
    slipping = Planted(bug, 3.0, suspects=(2, 6), mistake=RACE, first_guess=TIMER, true_guess=TIMER)

    async def story() -> None:
        await world.start(coordinators=1, workers=6)
        for _ in range(2):
            timer = await _bug_of(world, await _submit(world, (2, 6), TIMER))
        night = await _start_night(world, 900)

        async def hand_in(coordinator: Coordinator) -> str:
            blob = await coordinator.storage.blobs.put(standin_trace(slipping, "flood", "1"))
            return (await coordinator.frontend.take_finding(night, blob)).job or ""

        first = await world.ask(hand_in)
        await world.until(lambda: not world.job(night).is_open, within_s=1800)
        second = second_search_of(world.job(first))
        assert second and (await _bug_of(world, second.job)).bug == timer.bug
        assert (await _bug_of(world, first)).bug != timer.bug
        report = await _report(world, night)
        assert report.job.night and (report.job.night.failures, report.failing_runs) == (1, 1)

    world.run(story())
