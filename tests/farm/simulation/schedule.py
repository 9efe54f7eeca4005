"""One seeded crash schedule, and the promises that must hold through it."""

import asyncio
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from itertools import pairwise
from unittest.mock import patch

import msgspec
from msgspec.structs import replace

from bench.farm.standin import TARGET, TOPOLOGY, Planted, standin_trace
from tests.farm.simulation.flood import Kind, planted_as
from tests.farm.simulation.world import Node, World
from tests.minimize.planted import Bug
from winnow.farm.coordinator import tenure
from winnow.farm.model.jobs import CampaignPlan, Job
from winnow.farm.records import history
from winnow.farm.scheduling import admission
from winnow.farm.storage.access.interface import StoreError
from winnow.minimize.entries import Certificate, Ended, Lost, Sealed
from winnow.trace.targets.target import Target

FAULTS_FOR_S = 60.0
ENDS_WITHIN_S = 900.0

_RANK = {"queued": 0, "running": 1}


@dataclass(frozen=True)
class Tally:
    faults: int
    replays: int
    takeovers: int  # or later tenures of a job that had gone back to wait
    ranked: int  # jobs that were moved to the front or set aside
    matches: int


def run_schedule(seed: int) -> Tally:
    """Raises AssertionError if a promise is broken."""
    schedule = _Schedule(World(seed))
    return schedule.world.run(schedule.play())


def run_flooded_schedule(seed: int) -> Tally:
    """With so little room and such short turns that jobs are moved up and set aside throughout."""
    schedule = _FloodedSchedule(World(seed))
    with (
        patch.multiple(admission, LEAST_ACTIVE=1, FIRST_FEW=1),
        patch.multiple(tenure, REPLAYS_IN_A_TURN=12, LEAST_TURN_S=0),
    ):
        return schedule.world.run(schedule.play())


def run_leased_schedule(seed: int) -> Tally:
    """With several workers on each machine, and some controllers that ask for several cores."""
    schedule = _LeasedSchedule(World(seed))
    return schedule.world.run(schedule.play())


def run_matching_schedule(seed: int) -> Tally:
    """On so many workers that searches run ahead, with failures that may end as matches."""
    schedule = _MatchingSchedule(World(seed))
    return schedule.world.run(schedule.play())


class _Schedule:
    jobs = (1, 3)  # the least and the most
    machines = (2, 6)
    faults_for_s = FAULTS_FOR_S
    submitting_s = 20.0
    allows_duplicates = False

    def __init__(self, world: World) -> None:
        self.world = world
        self._chance = world.chance
        self._planted: dict[str, Planted] = {}
        self._campaigns: list[str] = []
        self._cancelled: set[str] = set()
        self._seen: dict[str, Job] = {}
        self._faults: list[asyncio.Task[None]] = []

    async def play(self) -> Tally:
        world, chance = self.world, self._chance
        coordinators, workers = chance.randint(2, 3), chance.randint(*self.machines)
        world.trusts_one_machine = workers < 3  # as an operator would have it
        await world.start(coordinators, workers, self._cores_of_a_machine())
        clients = [asyncio.create_task(self._submit(n)) for n in range(chance.randint(*self.jobs))]
        clients.append(asyncio.create_task(self._campaign()))
        readers = [asyncio.create_task(self._read()) for _ in range(2)]
        while world.now_s < self.faults_for_s:
            await asyncio.sleep(chance.expovariate(1 / 4))
            self._faults.append(asyncio.create_task(self._fault()))
        await asyncio.gather(*self._faults, *clients)
        jobs = [*self._planted, *self._campaigns]
        await world.until(lambda: not any(world.job(job).is_open for job in jobs), ENDS_WITHIN_S)
        for reader in readers:
            assert not reader.done(), reader.exception()
            reader.cancel()
        for job in jobs:
            check_records(world, job)
        for job in self._campaigns:
            assert world.job(job).state == "done", world.job(job)
        for job in self._planted:
            check_starts(world, job)
            if job not in self._cancelled:
                self._check_ending(world.job(job))
        replays = sum(sighting.event == "start" for sighting in world.sightings)
        takeovers = sum(max(world.job(job).tenure - 1, 0) for job in jobs)
        ranked = sum(bool(job.set_aside) or job.lane == "front" for job in map(world.job, jobs))
        matches = sum(world.job(job).is_a_match for job in jobs)
        return Tally(len(self._faults), replays, takeovers, ranked, matches)

    def _check_ending(self, job: Job) -> None:
        own = self._planted[job.job]
        if not (self.allows_duplicates and job.state == "duplicate"):
            check_answer(self.world, job.job, own.bug.causes[0])
            return
        assert self.world.job(job.duplicate_of or "").result, "a duplicate of no result"
        if job.is_a_match:
            known = self._planted[job.duplicate_of or ""]
            assert known.mistake == own.mistake, "a match of another mistake"
            # One that needs fewer has the same pattern, so its result would join that bug too.
            assert len(own.bug.causes[0]) <= len(known.bug.causes[0]), "a match that needs more"

    def _cores_of_a_machine(self) -> int:
        return 0

    def _target(self) -> Target:
        return TARGET

    def _plant(self) -> tuple[Planted, str]:
        """With its look."""
        chance = self._chance
        inputs = chance.randint(4, 30)
        cause = frozenset(chance.sample(range(0, inputs, 2), chance.randint(1, 2)))
        bug = Bug(inputs, (cause,), inconclusive_rate=0.05, orderings_of_each_input=1)
        planted = Planted(bug, chance.choice([0.2, 1.0, 3.0]), chance.choice([0.0, 0.3, 5.0]))
        return planted, chance.choice("ab")

    async def _submit(self, number: int) -> None:
        chance = self._chance
        await asyncio.sleep(chance.uniform(0, self.submitting_s))
        planted, look = self._plant()
        trace = standin_trace(planted, look, f"run{number}", target=self._target())
        job = None
        while job is None:
            with suppress(StoreError, TimeoutError):
                job = await self.world.submit(trace, f"key{number}", self.allows_duplicates)
            await asyncio.sleep(0.2)
        self._planted[job] = planted
        if chance.random() < 0.1:
            await asyncio.sleep(chance.uniform(0, 30))
            self._cancelled.add(job)
            with suppress(StoreError, TimeoutError):
                await self.world.ask(lambda each: each.frontend.cancel(job, "test"))

    async def _campaign(self) -> None:
        plan = CampaignPlan(self._target(), TOPOLOGY)
        while not self._campaigns:
            await asyncio.sleep(self._chance.uniform(0, 10))
            with suppress(StoreError, TimeoutError):
                self._campaigns = await self.world.ask(
                    lambda each: each.frontend.start_campaign(plan, range(2), 10, "night", "test")
                )

    async def _read(self) -> None:
        while True:
            await asyncio.sleep(self._chance.uniform(0, 1))
            if self._planted:
                with suppress(StoreError, TimeoutError):
                    await self._read_one(self._chance.choice(list(self._planted)))

    async def _read_one(self, job_id: str) -> None:
        floor = self._seen.get(job_id)
        job = await self.world.ask(lambda each: each.frontend.status(job_id))
        assert floor is None or job.version >= floor.version, "a status went backwards"
        self._seen[job_id] = max(self._seen.get(job_id, job), job, key=lambda each: each.version)

    async def _fault(self) -> None:
        world, chance = self.world, self._chance
        everyone = world.coordinators + world.workers
        victims = chance.choice(
            [
                [chance.choice(world.coordinators)],
                [chance.choice(world.coordinators)],
                [chance.choice(world.workers)],
                chance.sample(everyone, chance.randint(1, len(everyone))),
            ]
        )
        kind = chance.choice(["kill", "pause", "pause", "cut", "flaky", "slow"])
        lasts_s = chance.choice([1, 5, 9, 15, 25]) * chance.uniform(0.8, 1.2)
        for node in victims:
            _afflict(node, kind, True)
        await asyncio.sleep(lasts_s)
        for node in victims:
            _afflict(node, kind, False)
            if kind == "kill" and node in world.coordinators:
                world.coordinators[world.coordinators.index(node)] = world.new_coordinator()
            elif kind == "kill" and node in world.workers:
                world.workers[world.workers.index(node)] = world.new_worker(
                    cores=self._cores_of_a_machine()
                )


class _FloodedSchedule(_Schedule):
    jobs = (10, 14)
    faults_for_s = 3 * FAULTS_FOR_S

    def _plant(self) -> tuple[Planted, str]:
        (kind,) = self._chance.choices([Kind(), Kind((), 2), Kind(("takeover",), 1)], [6, 1, 1])
        return planted_as(kind, self._chance, 12, replay_s=0.5, load_s=0.3), "a"


class _MatchingSchedule(_Schedule):
    jobs = (10, 14)
    machines = (16, 30)
    faults_for_s = submitting_s = 3 * FAULTS_FOR_S
    allows_duplicates = True

    def _plant(self) -> tuple[Planted, str]:
        kinds = [Kind(), Kind(inputs=4), Kind(inputs=2), Kind(("report-lost",))]
        (kind,) = self._chance.choices(kinds, [4, 1, 1, 2])
        planted = planted_as(kind, self._chance)
        assert planted.first_guess is not None
        # Few of these guesses are alike, so most failures can only be sorted by replays.
        news = self._chance.choice(["host-move", "port-up", "port-down", "switch-up", ""])
        return replace(planted, first_guess=replace(planted.first_guess, news=news)), "a"


class _LeasedSchedule(_Schedule):
    jobs = (3, 5)
    machines = (6, 10)

    def _cores_of_a_machine(self) -> int:
        return self._chance.randint(2, 4)

    def _target(self) -> Target:
        return replace(TARGET, cores=self._chance.choice([1, 1, 2, 3]))


def _afflict(node: Node, kind: str, is_on: bool) -> None:
    match kind:
        case "kill":
            node.machine.is_dead = True
        case "pause" if is_on:
            node.machine.is_paused = True
        case "pause":
            node.machine.resume()
        case "cut":
            node.faults.cut_off = is_on
        case "flaky":
            node.faults.unknown_share = node.faults.lost_share = 0.3 * is_on
        case "slow":
            node.faults.max_delay_s = 2.0 if is_on else 0.005


def check_records(world: World, job_id: str) -> None:
    appends = world.contents.logs[f"job.{job_id}"]
    records = [msgspec.json.decode(append.entries[-1], type=Job) for append in appends]
    for before, after in pairwise(records):
        assert after.version == before.version + 1
        assert _RANK.get(after.state, 2) >= _RANK.get(before.state, 2), "a state went backwards"
        assert before.is_open or after.state == before.state, "a job ended twice"
        assert after.replays >= before.replays
        if before.inputs is not None:
            assert after.inputs is not None and after.inputs <= before.inputs, "a result grew"


def check_starts(world: World, job_id: str) -> None:
    """Against the ledger as it stood at the moment of each start."""
    ended_at: dict[int, int] = {}
    sealed_at: dict[str, int] = {}
    for append in world.contents.logs.get(history.log_name(job_id), []):
        for data in append.entries:
            entry = history.decode(data).entry
            if isinstance(entry, Ended | Lost):
                assert entry.number not in ended_at, "an attempt was recorded twice"
                ended_at[entry.number] = append.version
            elif isinstance(entry, Sealed):
                assert entry.subsequence not in sealed_at, "a verdict was written twice"
                sealed_at[entry.subsequence] = append.version
    starts = [each for each in world.sightings if each.job == job_id and each.event == "start"]
    assert set(Counter(each.replay.number for each in starts).values()) <= {1}, "one ran twice"
    for start in starts:
        later = start.ledger_length + 1
        assert ended_at.get(start.replay.number, later) >= later, "a start after its record"
        identity = start.replay.subsequence.identity()
        assert sealed_at.get(identity, later) >= later, "a start after a verdict"


def check_answer(world: World, job_id: str, cause: frozenset[int]) -> None:
    job = world.job(job_id)
    assert job.state == "done" and job.result is not None, job
    certificate = msgspec.json.decode(world.contents.blobs[job.result], type=Certificate)
    assert set(certificate.subsequence.inputs) == cause, "a wrong answer"
    assert len({each.attempt.run_id for each in certificate.attempts}) == 5
    assert certificate.reproduced >= 3
