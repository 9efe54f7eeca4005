"""Stand-in workers whose fuzzing fails all the time. Their outboxes and packs are the real ones.

As a program, it takes a worker's configuration, a folder, and the settings of a `Flood` as JSON.
"""

import asyncio
import random
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec
import uvloop
from msgspec import Struct

from bench.farm.standin import Planted, StandinPerformer, standin_trace
from tests.minimize.planted import Bug
from winnow.diagnosis.record import Circumstance, Diagnosis
from winnow.farm.messages import Audit, Audited, Fuzz, Fuzzed, Outcome, Task, new_session
from winnow.farm.packs.checking import check_pack
from winnow.farm.runtime.tasks import start_watched, stop
from winnow.farm.storage.access.client import connect
from winnow.farm.storage.access.interface import Storage
from winnow.farm.storage.machines.keys import load_worker_config, machine_named_in
from winnow.farm.worker.agent import Agent
from winnow.farm.worker.node import Permit
from winnow.farm.worker.outbox import Outbox
from winnow.trace.errors import BadInputError
from winnow.trace.file import parse_cover
from winnow.trace.hashing import blob_id
from winnow.trace.outcome import CLEAN, OutcomeTally, Reason, RunOutcome

_BY_CHANCE: tuple[Circumstance, ...] = ("write-lost", "reconnection", "takeover", "report-lost")
_INPUTS = 24
# What a minimal trace of each bug shows. The look-alike's first guesses are the common bug's.
MISTAKES = {
    "common": Diagnosis("loop", "dead", "link 1-2", circumstances=("same-thing-changing",)),
    "look-alike": Diagnosis("loop", "dead", "link 1-2"),
    "new": Diagnosis("loop", "loop", "link 1-2", circumstances=("same-thing-changing",)),
}
CAUSES = {"common": 3, "look-alike": 2, "new": 4}  # how many inputs each needs


def planted_bug(bug: str, chance: random.Random, replay_s: float) -> Planted:
    cause, mistake = frozenset(chance.sample(range(2, _INPUTS, 4), CAUSES[bug])), MISTAKES[bug]
    noise = [each for each in _BY_CHANCE if chance.random() < 0.3]
    guess = msgspec.structs.replace(mistake, circumstances=("same-thing-changing", *noise))
    return Planted(Bug(_INPUTS, (cause,)), replay_s, 0.5, tuple(cause), mistake, guess)


class FloodPerformer(StandinPerformer):
    """Each of its runs takes `run_s`, and fails with the trace that `draw` gives, if any."""

    outbox: Outbox
    draw: Callable[[], bytes | None]
    run_s: float

    async def perform(self, task: Task, permit: Permit) -> Outcome:
        if isinstance(task.work, Audit) and task.work.in_pack:
            return await self._check_pack(task.work)
        if not isinstance(task.work, Fuzz):
            return await super().perform(task, permit)
        clock, runs, is_cut_short = asyncio.get_running_loop().time, list[RunOutcome](), True
        end_s, self.warm_job, unsaved = clock() + task.work.seconds, None, ""
        with suppress(asyncio.CancelledError):
            while not runs or clock() < end_s:
                await asyncio.sleep(self.run_s * self._chance.uniform(0.5, 1.5))
                trace = self.draw()
                runs.append(RunOutcome(Reason.VIOLATION) if trace else CLEAN)
                unsaved = blob_id(trace) if trace else ""
                self.runs_so_far = OutcomeTally.of(runs, unsaved)
                if trace and not await self.outbox.send(task.job, trace):
                    break
                self.runs_so_far.unsaved, unsaved = (), ""
            is_cut_short = bool(unsaved)
        self.runs_so_far = None
        return Fuzzed(0, outcomes=OutcomeTally.of(runs, unsaved), is_cut_short=is_cut_short)

    async def _check_pack(self, audit: Audit) -> Audited:
        def check_guess(_claim: Diagnosis, trace: bytes) -> None:
            checked.append(trace)
            planted = parse_cover(trace).attachments["planted"]
            if msgspec.msgpack.decode(planted, type=Planted).true_guess:
                raise BadInputError("it shows another mistake")

        plans, checked = [await self._blobs.get(it) for it in audit.logs.values()], list[bytes]()
        try:
            check_pack(await self._blobs.get(audit.file), audit.in_pack, plans, check_guess)
        except BadInputError as error:
            return Audited(str(error))
        await asyncio.sleep(len(checked) * self.run_s / 100)  # as long as diagnoses would take
        return Audited()


async def serve_agent(
    session: str,
    storage: Storage,
    folder: Path,
    workers: int,
    draw: Callable[[], bytes | None],
    run_s: float,
    chance: random.Random,
) -> None:
    agent, performers = Agent(session, storage.bus, chance), {}
    outbox = Outbox(folder, storage.blobs, agent.offer, agent.tell_of, agent.offer_pack)
    for worker in map(agent.add_worker, range(workers)):
        performer = performers[worker] = FloodPerformer(storage.blobs, chance, {}, lambda *_: None)
        performer.outbox, performer.draw, performer.run_s = outbox, draw, run_s
    delivering = start_watched(outbox.deliver(workers))  # also while the agent is leaving
    try:
        await agent.serve(performers, outbox.hand_in_all)
    finally:
        await stop(delivering)


class Flood(Struct, frozen=True):
    agents: int
    workers: int  # of each agent
    run_s: float
    replay_s: float
    padding_bytes: int
    look_alike_share: float


async def _serve(config_path: Path, folder: Path, flood: Flood) -> None:
    """Notes each failure in `found`. A file `new-bug` makes the next one that of the new bug."""
    folder.mkdir(exist_ok=True)
    chance, access = random.Random(), load_worker_config(config_path).access
    with (folder / "found").open("a", buffering=1) as found:

        def draw() -> bytes:
            bug = "look-alike" if chance.random() < flood.look_alike_share else "common"
            with suppress(FileNotFoundError):
                (folder / "new-bug").unlink()
                bug = "new"
            print(time.time(), bug, file=found)
            planted, run = planted_bug(bug, chance, flood.replay_s), f"{chance.getrandbits(64):x}"
            return standin_trace(planted, "flood", run, chance.randbytes(flood.padding_bytes))

        async with connect(access, folder) as storage, asyncio.TaskGroup() as tasks:
            for number in range(flood.agents):
                session = new_session(f"{folder.name}-{number}", machine_named_in(access.password))
                settings = folder / f"outbox{number}", flood.workers, draw, flood.run_s, chance
                tasks.create_task(serve_agent(session, storage, *settings))


if __name__ == "__main__":
    wanted = msgspec.json.decode(sys.argv[3], type=Flood)
    uvloop.run(_serve(Path(sys.argv[1]), Path(sys.argv[2]), wanted))
