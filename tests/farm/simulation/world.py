"""Real coordinators and workers on storage in memory, in simulated time."""

import asyncio
import random
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from functools import partial
from typing import Any, TypeVar

import msgspec

from bench.farm import fairness, fleet
from bench.farm.standin import Planted, StandinPerformer
from tests.farm.simulation.clock import Machine, SimulatedLoop, current_machine
from tests.farm.storage.access.memory import Contents, Faults, MemoryStorage
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.messages import Replay, worker_name
from winnow.farm.model.jobs import Job
from winnow.farm.runtime.tasks import start_watched
from winnow.farm.storage.access.interface import Bus, UnavailableError
from winnow.farm.worker.agent import Agent
from winnow.farm.worker.reach import WatchedBlobs
from winnow.minimize.search import Limits

Result = TypeVar("Result")


@dataclass(frozen=True)
class Sighting:
    """A replay started or ended on a worker."""

    event: str
    at_s: float
    ledger_length: int  # how many appends had been committed by then
    worker: str
    job: str
    replay: Replay


@dataclass(eq=False)
class Node:
    machine: Machine
    faults: Faults
    serving: asyncio.Task[None]
    coordinator: Coordinator | None = None


class _BusOf:
    """Makes the receiving of a message the receiver's own doing, which a pause holds up."""

    def __init__(self, bus: Bus, machine: Machine) -> None:
        self.publish = bus.publish
        self._bus = bus
        self._machine = machine

    async def subscribe(self, subject: str, receive: Callable[[bytes], None]) -> None:
        await self._bus.subscribe(subject, partial(self._arrive, receive))

    async def hear_machines(self, subject: str, receive: Callable[[str, bytes], None]) -> None:
        await self._bus.hear_machines(subject, partial(self._arrive, receive))

    def _arrive(self, receive: Callable[..., None], *message: object) -> None:
        if not self._machine.is_dead:
            asyncio.get_running_loop().call_soon(receive, *message, context=self._machine.context)


class World:
    def __init__(self, seed: int, limits: Limits = Limits(topology=False)) -> None:  # noqa: B008
        self.chance = random.Random(seed)
        self.loop = SimulatedLoop()
        self.contents = Contents()
        self.coordinators: list[Node] = []
        self.workers: list[Node] = []
        self.sightings: list[Sighting] = []
        self.campaign_s = 5.0
        self.trusts_one_machine = False
        self.is_electing = False  # the bus works meanwhile, and the ledger takes no write
        self._limits = limits
        self._machines: list[Machine] = []
        self._known: dict[str, Planted] = {}

    @property
    def now_s(self) -> float:
        return self.loop.true_time_s

    def run(self, story: Coroutine[Any, Any, Result]) -> Result:
        errors: list[dict[str, Any]] = []
        self.loop.set_exception_handler(lambda _, error: errors.append(error))
        with asyncio.Runner(loop_factory=lambda: self.loop) as runner:
            try:
                result = runner.run(story)
                for node in self.coordinators + self.workers:
                    assert not node.serving.done(), node.serving.exception()
                assert not errors, errors[0]
                return result
            finally:
                self.loop.is_over = True
                runner.run(self._wake_all())

    async def start(self, coordinators: int, workers: int, cores: int = 0) -> None:
        self.coordinators += [self.new_coordinator() for _ in range(coordinators)]
        self.workers += [self.new_worker(cores=cores) for _ in range(workers)]
        await asyncio.sleep(3)

    def new_coordinator(self) -> Node:
        machine, storage = self._new_machine("coordinator")
        coordinator = Coordinator(machine.name, storage, 0.1, self._limits, self.trusts_one_machine)
        return Node(machine, storage.faults, machine.run(coordinator.serve()), coordinator)

    def new_worker(self, host: str | None = None, cores: int = 0) -> Node:
        """An agent with one worker, or one on each of `cores`. Those of a `host` share its key."""
        machine, storage = self._new_machine("worker")

        def watch(worker: str, event: str, job: str, replay: Replay) -> None:
            length = len(self.contents.appends)
            self.sightings.append(Sighting(event, self.now_s, length, worker, job, replay))

        blobs = WatchedBlobs(storage.blobs)
        host = host or (machine.name if cores else None)
        session = f"{host}.{machine.name}.{len(self._machines)}" if host else machine.name
        agent, performers = Agent(session, storage.bus, self.chance), {}
        for core in range(cores) or [None]:
            watcher = partial(watch, worker_name(machine.name, core))
            performer = StandinPerformer(blobs, self.chance, self._known, watcher, self.campaign_s)
            performers[agent.add_worker(core)] = performer

        async def serve() -> None:
            watching = start_watched(blobs.watch(agent.note_reach))
            try:
                await agent.serve(performers)
            finally:
                watching.cancel()

        return Node(machine, storage.faults, machine.run(serve()))

    def kill_current_machine(self) -> None:
        machine = current_machine()
        assert machine is not None
        machine.is_dead = True

    async def ask(
        self, request: Callable[[Coordinator], Coroutine[Any, Any, Result]], patience_s: float = 5
    ) -> Result:
        """As a client would, of any coordinator. One that is given up on may still act later."""
        node = self.chance.choice(self.coordinators)
        assert node.coordinator is not None
        answer = node.machine.run(request(node.coordinator))
        answer.add_done_callback(lambda done: done.cancelled() or done.exception())
        await asyncio.wait([answer], timeout=patience_s)
        if not answer.done():
            raise TimeoutError
        result: Result = answer.result()
        return result

    async def submit(self, trace: bytes, key: str, may_be_duplicate: bool = False) -> str:
        receipt = await self.ask(
            lambda it: it.frontend.submit(
                trace, key, True, "test", may_be_duplicate=may_be_duplicate
            )
        )
        assert receipt.job is not None
        return receipt.job

    def job(self, job_id: str) -> Job:
        """Straight from the ledger."""
        return msgspec.json.decode(self.contents.logs[f"job.{job_id}"][-1].entries[-1], type=Job)

    def spans(self) -> fairness.Spans:
        sightings = (
            fleet.Sighting(each.event, each.at_s, each.worker, each.job, each.replay.number)
            for each in self.sightings
        )
        return fairness.spans_of(sightings, self.now_s)

    async def until(self, holds: Callable[[], object], within_s: float) -> float:
        """Gives the time that it took."""
        began_s = self.now_s
        while not holds():
            assert self.now_s - began_s < within_s, f"not within {within_s} s"
            await asyncio.sleep(0.1)
        return self.now_s - began_s

    def _new_machine(self, role: str) -> tuple[Machine, MemoryStorage]:
        machine = Machine(f"{role}{len(self._machines)}", self.chance.uniform(0, 10_000))
        self._machines.append(machine)
        storage = MemoryStorage(self.contents, Faults(self.chance, max_delay_s=0.005))
        storage.bus = _BusOf(storage.bus, machine)  # type: ignore[assignment]
        append = storage.ledger.append

        async def append_unless_electing(*arguments: Any) -> int:
            if self.is_electing:
                raise UnavailableError("the stores have no leader")
            return await append(*arguments)

        storage.ledger.append = append_unless_electing  # type: ignore[assignment]
        return machine, storage

    async def _wake_all(self) -> None:
        for machine in self._machines:
            machine.resume()
        await asyncio.sleep(0)
