"""Replays that only take time, for trying the farm with more workers than there are cores.

A stand-in trace is a real trace file with a planted bug attached. Everything else is the farm's own
code: the search, the scheduler, the ledger and the workers' side of the conversation.
"""

import asyncio
import random
from collections.abc import Callable
from typing import Literal

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from tests.minimize.planted import Bug
from winnow.diagnosis.record import FIRST_GUESS, Diagnosis
from winnow.farm import messages
from winnow.farm.messages import Outcome, Replay, Task
from winnow.farm.storage.access.interface import Blobs
from winnow.farm.worker.node import Permit
from winnow.fuzz.knowledge import Knowledge
from winnow.minimize.outline import Outline
from winnow.minimize.scheduler import Ask
from winnow.minimize.search import Search, SearchPlan
from winnow.night.book import pack
from winnow.night.counts import ShiftCounts
from winnow.replay.attempt import Gap, Subsequence
from winnow.trace.events import Header, Summary, Trace
from winnow.trace.file import encode_trace, parse_cover
from winnow.trace.outcome import CLEAN, OutcomeTally
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Topology
from winnow.trace.violation import Violation, Witness

TARGET = Target("stand-in", ("true",))
TOPOLOGY = Topology((1,))
_ROAD = "planted"  # the inputs of every result, in words

Watcher = Callable[[Literal["start", "end"], str, Replay], None]


class Planted(Struct, frozen=True):
    bug: Bug
    replay_s: float  # each takes this long, give or take a fifth
    load_s: float = 0.0  # for a worker that has not parsed the trace
    suspects: tuple[int, ...] = ()  # the inputs that the search is told to suspect
    mistake: Diagnosis | None = None  # of each replay that hits
    first_guess: Diagnosis | None = None  # of the trace
    true_guess: Diagnosis | None = None  # what its trace really shows, if that is something else
    log_bytes: int = 0  # these two make a replay's log and its answer as large as real ones
    detail_bytes: int = 0

    def outline(self) -> Outline:
        outline = replace(self.bug.outline(), diagnosis=self.true_guess)
        inputs = (
            replace(each, suspicion=0.5 if each.number in self.suspects else each.suspicion / 4)
            for each in outline.inputs
        )
        return replace(outline, inputs=tuple(inputs)) if self.suspects else outline


def standin_trace(
    planted: Planted,
    look: str,
    run_id: str,
    padding: bytes = b"",
    target: Target = TARGET,
    topology: Topology = TOPOLOGY,
) -> bytes:
    """Traces with the same `look` are in one group."""
    violation = Violation("loop", (Witness(look, "link 1-2", "a frame goes round"),))
    summary = Summary(0, 0, 1.0, 0.1, 0.01, violation)
    attachments = {"planted": msgspec.msgpack.encode(planted), "padding": padding}
    attachments[FIRST_GUESS] = msgspec.msgpack.encode(planted.first_guess)
    return encode_trace(
        Trace(Header(run_id, "fuzz", 0.0, target, topology), [], summary, attachments)
    )


class StandinPerformer:
    def __init__(
        self,
        blobs: Blobs,
        chance: random.Random,
        known: dict[str, Planted],
        watch: Watcher,
        campaign_s: float = 5.0,
    ) -> None:
        """The workers of one process share `known`, which holds each trace's planted bug."""
        self.warm_job: str | None = None
        self.runs_so_far: OutcomeTally | None = None
        self.is_healthy = True
        self._blobs = blobs
        self._chance = chance
        self._known = known
        self._watch = watch
        self._campaign_s = campaign_s

    async def check_health(self) -> None:
        self.is_healthy = True

    async def perform(self, task: Task, permit: Permit) -> Outcome:
        match task.work:
            case messages.Survey(trace):
                outline = (await self._load(task.job, trace)).outline()
                return messages.Surveyed(messages.pack_outline(outline))
            case Replay():
                return await self._replay(task.job, task.work, permit)
            case messages.Assemble(certificate, logs):
                for blob in logs.values():
                    await self._blobs.get(blob)
                blob = await self._blobs.put(msgspec.json.encode(certificate))
                return messages.Assembled(blob, _ROAD if certificate.diagnosis else "")
            case messages.Audit():
                return await self._audit(task.work)
            case messages.Fuzz(book=str(), seconds=seconds):
                self.warm_job = None
                await asyncio.sleep(seconds)
                knowledge = Knowledge({f"hold {task.id} | after link-down": 1})
                lesson = ShiftCounts(task.job, knowledge, runs=1, seconds=seconds)
                log = await self._blobs.put(_clean_log(0, None)) if task.work.is_one_run else None
                saved = await self._blobs.put(pack(lesson))
                return messages.Fuzzed(0, lesson=saved, outcomes=OutcomeTally.of([CLEAN]), log=log)
            case messages.Fuzz(campaign):
                self.warm_job = None
                await asyncio.sleep(self._campaign_s)
                log = await self._blobs.put(_clean_log(campaign.events, campaign.seed))
                return messages.Fuzzed(campaign.events, log=log)

    async def _audit(self, audit: messages.Audit) -> Outcome:
        if audit.first_guess:
            planted = await self._planted_in(audit.trace)
            return messages.Audited("it shows another mistake" if planted.true_guess else "")
        claimed = audit.replayed[1] if audit.replayed else audit.certificate or audit.clean
        is_sound = (await self._blobs.get(audit.file)).rstrip() == msgspec.json.encode(claimed)
        return messages.Audited("" if is_sound else "it is of another run")

    async def _planted_in(self, trace: str) -> Planted:
        if trace not in self._known:
            attached = parse_cover(await self._blobs.get(trace)).attachments["planted"]
            self._known[trace] = msgspec.msgpack.decode(attached, type=Planted)
        return self._known[trace]

    async def _load(self, job: str, trace: str) -> Planted:
        planted = await self._planted_in(trace)
        if self.warm_job != job:
            self.warm_job = None
            await asyncio.sleep(planted.load_s)
            self.warm_job = job
        return planted

    async def _replay(self, job: str, replay: Replay, permit: Permit) -> Outcome:
        planted = await self._load(job, replay.trace)
        await permit()
        self._watch("start", job, replay)
        seconds = planted.replay_s * self._chance.uniform(0.8, 1.2)
        try:
            await asyncio.sleep(seconds)
        finally:
            self._watch("end", job, replay)
        attempt = planted.bug.attempt(replay.subsequence, self._chance)
        attempt = replace(attempt, run_id=f"{self._chance.getrandbits(64):x}", seconds=seconds)
        if attempt.outcome == "reproduced":
            attempt = replace(attempt, diagnosis=planted.mistake, road=_ROAD)
        if planted.detail_bytes:  # like real details, these pack to a quarter of their size
            attempt = replace(
                attempt, reason=self._chance.randbytes(planted.detail_bytes // 4).hex() * 2
            )
        if not replay.keep_log:
            return messages.Replayed(attempt)
        log = msgspec.json.encode(attempt).ljust(planted.log_bytes)
        return messages.Replayed(attempt, await self._blobs.put(log))


def _clean_log(events: int, seed: int | None) -> bytes:
    return msgspec.json.encode(messages.CleanRun(events, seed))


def hungry_trace(replay_s: float, look: str, chance: random.Random) -> bytes:
    """One whose search can use more workers for a long time."""
    bug = Bug(1000, (frozenset(chance.sample(range(1000), 150)),), rate=0.7)
    return standin_trace(Planted(bug, replay_s), look, f"{chance.getrandbits(64):x}")


def plan_for_ever(search: Search, slots: int) -> SearchPlan:
    """In place of Search.plan: always wants more, and costs nothing."""
    first, free = search.ledger.next_number, slots - len(search.ledger.running)
    wanted = (Subsequence((0,), gaps=(Gap(0, number),)) for number in range(first, first + free))
    return SearchPlan(start=[Ask(subsequence, False, False, 1.0) for subsequence in wanted])
