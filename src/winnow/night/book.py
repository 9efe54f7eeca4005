"""A night's book: all that its shifts have learned and done, and what the next is told. No I/O.

    book = Book.opened(["fat-tree:400", "fat-tree:20"], earlier=last_nights_book)
    topology = book.pick_topology(chance)
    lesson, failures = Shift(..., book.briefing(topology, seconds=60), book.knowledge).work(...)
    book.take_lesson(topology, lesson)
    ...  # the failures are probed, and minimized if they are new
    book.take_failure("duplicate", cause, worker_s=9)
    book.steer_round(known_causes)

A farm keeps it in a blob, and `winnow fuzz --keep-going` in a file.
"""

import random
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import Literal, TypeVar

import msgspec
import zstandard
from msgspec import Struct, field

from winnow.fuzz.knowledge import ALL_INPUTS, MOST_KINDS, Knowledge, Pay
from winnow.fuzz.steering import Trigger, TriggerInput
from winnow.minimize.causes import Cause
from winnow.night.shift import MOST_SIDE_BY_SIDE, Briefing, Lesson
from winnow.trace.errors import BadInputError

# How a failure was settled. A "repeat" was searched in full, and proved to be a known bug.
Settlement = Literal["new", "duplicate", "repeat", "not-certified"]

# The least part of the shifts for the topology that was asked for, and for each of the others.
_LEAST_FOR_FIRST, _LEAST_FOR_OTHERS = 0.15, 0.05
# Runs are put side by side until they would use this much of their core. The rest is headroom for
# the moments when all are busy, since a starved controller calls elections of its own.
_CORE_SHARE = 0.9
# Known bugs may come back this often, all together, for each hour of fuzzing. At about 10 s for
# each, that is 3% of the workers' time.
_CHECKS_PER_HOUR = 10
_LEAST_LET_THROUGH = 0.002
_MANY = 5
_POINTS_OF_CURVE = 100
_MOST_UNPACKED_BYTES = 64 * 2**20

Packed = TypeVar("Packed", "Book", Lesson)


class TopologyLog(Struct):
    runs: int = 0
    seconds: float = 0.0  # of workers
    run_seconds: float = 0.0  # more than that, since runs go side by side
    cpu_s: float = 0.0
    pay: Pay = field(default_factory=Pay)


class Book(Struct):
    topologies: dict[str, TopologyLog]  # the one that was asked for comes first
    knowledge: Knowledge = field(default_factory=Knowledge)  # of earlier nights too
    triggers: tuple[Trigger, ...] = ()
    most_side_by_side: int = MOST_SIDE_BY_SIDE
    uses_feedback: bool = True
    has_one_run_a_shift: bool = False
    # These two make each saved book a blob of its own, so that deleting an old one harms no other.
    name: str = ""
    edition: int = 0
    # The rest is of tonight alone.
    reached: dict[str, int] = {}  # times, by situation
    faults: dict[str, int] = {}  # by kind
    events: int = 0
    steered_round: int = 0
    unjudged: int = 0
    why_unjudged: str = ""
    curve: list[tuple[float, int]] = []  # seconds of fuzzing, and the situations reached by then
    failures: dict[Settlement, int] = {}
    settling_s: dict[Settlement, float] = {}  # of workers
    times_by_cause: dict[str, int] = {}

    @classmethod
    def opened(cls, topologies: Sequence[str], earlier: "Book | None" = None) -> "Book":
        knowledge = earlier.knowledge.faded() if earlier else Knowledge()
        return cls({name: TopologyLog() for name in topologies}, knowledge)

    @property
    def runs(self) -> int:
        return sum(log.runs for log in self.topologies.values())

    @property
    def fuzzing_s(self) -> float:
        return sum(log.seconds for log in self.topologies.values())

    def pick_topology(self, chance: random.Random) -> str:
        """Mostly where a second has lately brought the most, and now and then each of the rest."""
        logs = list(self.topologies.values())
        best_rate = max(log.pay.rate for log in logs) or 1.0
        merits = [(log.pay.rate / best_rate) ** 2 if log.pay.seconds else 1.0 for log in logs]
        least = [_LEAST_FOR_FIRST, *[_LEAST_FOR_OTHERS] * (len(logs) - 1)]
        total = sum(merits) or 1.0
        weights = [max(merit / total, floor) for merit, floor in zip(merits, least, strict=True)]
        return chance.choices(list(self.topologies), weights)[0]

    def briefing(self, topology: str, seconds: float) -> Briefing:
        if self.has_one_run_a_shift:
            return Briefing(seconds, self.triggers, 1, self.uses_feedback, is_one_run=True)
        return Briefing(seconds, self.triggers, self.side_by_side(topology), self.uses_feedback)

    def side_by_side(self, topology: str) -> int:
        """How many runs on it fit on one core, by the CPU time that they have taken so far."""
        log = self.topologies.get(topology, TopologyLog())
        count = int(_CORE_SHARE * log.run_seconds / log.cpu_s) if log.cpu_s else 1
        return min(max(count, 1), self.most_side_by_side)

    def take_lesson(self, topology: str, lesson: Lesson) -> None:
        self.knowledge.absorb(lesson.knowledge)
        log = self.topologies.setdefault(topology, TopologyLog())
        log.runs += lesson.runs
        log.seconds += lesson.seconds
        log.run_seconds += lesson.seconds * lesson.side_by_side
        log.cpu_s += lesson.cpu_s
        log.pay.add(Pay(lesson.pay.gain, max(lesson.seconds, 1.0)))
        for name, reached in lesson.knowledge.situations.items():
            if reached.times and name in self.knowledge.situations:
                self.reached[name] = self.reached.get(name, 0) + reached.times
        for kind, times in lesson.knowledge.inputs.items():
            if kind != ALL_INPUTS and (kind in self.faults or len(self.faults) < MOST_KINDS):
                self.faults[kind] = self.faults.get(kind, 0) + times
        self.events += lesson.events
        self.steered_round += lesson.steered_round
        self.unjudged += lesson.unjudged
        self.why_unjudged = lesson.why_unjudged or self.why_unjudged
        # The latest point moves on until it is far enough from the one before.
        if len(self.curve) > 1 and self.curve[-1][0] < self.curve[-2][0] * (
            1 + 4 / _POINTS_OF_CURVE
        ):
            self.curve.pop()
        self.curve.append((round(self.fuzzing_s, 1), len(self.reached)))

    def take_failure(self, settlement: Settlement, cause: Cause | None, worker_s: float) -> None:
        self.failures[settlement] = self.failures.get(settlement, 0) + 1
        self.settling_s[settlement] = self.settling_s.get(settlement, 0.0) + worker_s
        if cause is not None:
            identity = cause.identity()
            self.times_by_cause[identity] = self.times_by_cause.get(identity, 0) + 1

    def steer_round(self, causes: Iterable[tuple[Cause, int]]) -> None:
        """Each time that a bug comes back too soon, half as many runs may meet its trigger.

        So a trigger that nearly always fails is nearly always avoided. One that seldom fails
        stays open to many runs, and so hides little else. With each cause comes the count of
        failures that look like it and are not yet settled, which may be the same again.
        """
        by_identity = {cause.identity(): (cause, waiting) for cause, waiting in causes}
        allowed = _CHECKS_PER_HOUR * self.fuzzing_s / 3600 / max(len(by_identity), 1)
        triggers = []
        for identity, (cause, waiting) in by_identity.items():
            excess = max(self.times_by_cause.get(identity, 0) - allowed, 0) + waiting
            share = max(0.5 ** (1 + excess), _LEAST_LET_THROUGH)
            triggers.append(Trigger(_pattern_of(cause), round(share, 4)))
        self.triggers = tuple(triggers)


def _pattern_of(cause: Cause) -> tuple[TriggerInput, ...]:
    """A bug that takes one kind of input many times is counting, and cares for no burst."""
    times = Counter(step.kind for step in cause.inputs)
    return tuple(
        TriggerInput(
            step.kind, step.same_thing_as, step.near, step.ends_burst or times[step.kind] >= _MANY
        )
        for step in cause.inputs
    )


def pack(record: Book | Lesson) -> bytes:
    return zstandard.compress(msgspec.msgpack.encode(record))


def unpack(packed: bytes, kind: type[Packed]) -> Packed:
    try:
        with zstandard.ZstdDecompressor().stream_reader(packed) as reader:
            return msgspec.msgpack.decode(reader.read(_MOST_UNPACKED_BYTES), type=kind)
    except (zstandard.ZstdError, msgspec.DecodeError, UnicodeError) as error:
        raise BadInputError(f"this is not a night's {kind.__name__.lower()}: {error}") from error
