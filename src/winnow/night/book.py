"""Adds up all that the workers have done and learned in one *night*: hours of fuzzing. No I/O.

We call that sum the night's *book*, and one worker's stretch of fuzzing a *shift*.

    book = Book.opened(["fat-tree:400", "fat-tree:20"])
    topology = book.pick_topology(shift_number)
    shift = Shift(..., book.total.knowledge)
    for trace in shift.work(seed, path):
        ...  # each failure is handed in, and minimized if it is new
    book.take_shift(topology, shift.counts)

The coordinator saves the book as a blob, and each shift starts from the latest one.
"""

from collections.abc import Sequence
from itertools import cycle, islice
from typing import Literal, TypeVar

import msgspec
import zstandard
from msgspec import Struct, field
from msgspec.structs import replace

from winnow.fuzz.knowledge import Knowledge
from winnow.night.counts import ShiftCounts
from winnow.trace.errors import BadInputError

# How a failure's job ended. A "repeat" was minimized in full, and proved to be a known bug.
Settlement = Literal["new", "duplicate", "repeat", "not-certified"]

# Each point of the curve of situations is at least this many times as late as the one before.
_CURVE_STEP = 1.04
_SHIFTS_TO_GIVE_UP = 3  # for each topology
_MOST_UNPACKED_BYTES = 64 * 2**20

Packed = TypeVar("Packed", "Book", ShiftCounts)


class Book(Struct):
    """The totals of one long fuzzing job (a night): its runs and faults, and what became of its
    failures.
    """

    topologies: dict[str, ShiftCounts]  # those that were asked for come first
    total: ShiftCounts = field(default_factory=ShiftCounts)
    workers: int = 1
    # These two make each saved book a blob of its own, so that deleting an old one harms no other.
    name: str = ""
    edition: int = 0
    futile: dict[str, int] = {}  # by topology: the shifts in which no input could be tried
    why_failed: str = "no worker made one in time"  # or else why the latest campaign failed
    curve: list[tuple[float, int]] = []  # seconds of fuzzing, and the situations reached by then
    failures: dict[Settlement, int] = {}
    settling_s: dict[Settlement, float] = {}  # of workers
    asked: int = 1  # so many of `topologies` were asked for, and the others are smaller ones
    unpacked: int = 0  # how many of `failures` came in packs, and so are in the night's count too

    @classmethod
    def opened(cls, topologies: Sequence[str], name: str = "", asked: int = 1) -> "Book":
        """Returns empty totals, for a night of fuzzing that has yet to begin."""
        return cls({each: ShiftCounts() for each in topologies}, name=name, asked=asked)

    @property
    def is_futile(self) -> bool:
        """Whether fuzzing should be given up: workers have tried many times, and no run has got as
        far as its first input.
        """
        has_tried_enough = sum(self.futile.values()) >= _SHIFTS_TO_GIVE_UP * len(self.topologies)
        return has_tried_enough and self.total.runs == self.total.failed_at_start

    def pick_topology(self, shift_number: int) -> str:
        return self.turns[shift_number % len(self.turns)]

    @property
    def turns(self) -> tuple[str, ...]:
        """The topologies of the next stretches of fuzzing that are handed to workers. They take
        turns, and one on which the controller mostly cannot start is skipped.

        Those that were asked for get every other turn, and one more. So they have over half of the
        time, however early the night ends: A a A b A c A, and again.
        """
        usable = [
            name
            for name, counts in self.topologies.items()
            if self.futile.get(name, 0) <= 1 + counts.runs - counts.failed_at_start
        ] or list(self.topologies)
        asked = [name for name in [*self.topologies][: self.asked] if name in usable]
        smaller = usable[len(asked) :]
        if not (asked and smaller):
            return tuple(usable)
        in_turn = cycle(asked)
        turns = [name for each in smaller for name in (next(in_turn), each)]
        return *turns, *islice(in_turn, len(asked) - len(smaller) % len(asked))

    def take_shift(self, topology: str, counts: ShiftCounts) -> None:
        """Adds to the totals what one worker has reported of its fuzzing on this topology."""
        self.total.add(counts)
        without_knowledge = replace(counts, knowledge=Knowledge())
        self.topologies.setdefault(topology, ShiftCounts()).add(without_knowledge)
        if counts.runs == counts.failed_at_start:
            self.futile[topology] = self.futile.get(topology, 0) + 1
        if len(self.curve) > 1 and self.curve[-1][0] < _CURVE_STEP * self.curve[-2][0]:
            self.curve.pop()
        self.curve.append((round(self.total.seconds, 1), len(self.total.knowledge.situations)))

    def take_failure(self, settlement: Settlement, worker_s: float, count: int = 1) -> None:
        self.failures[settlement] = self.failures.get(settlement, 0) + count
        self.settling_s[settlement] = self.settling_s.get(settlement, 0.0) + worker_s


class _EarlierTotals(Struct):
    """What a book of an earlier release has in place of `total`."""

    reached: dict[str, int] = {}
    faults: dict[str, int] = {}
    events: int = 0
    steered_round: int = 0
    unjudged: int = 0
    why_unjudged: str = ""


def _total_of_an_earlier_book(data: bytes, book: Book) -> ShiftCounts:
    earlier = msgspec.msgpack.decode(data, type=_EarlierTotals)
    return ShiftCounts(
        knowledge=Knowledge(situations=earlier.reached, inputs=earlier.faults),
        runs=sum(each.runs for each in book.topologies.values()),
        seconds=sum((each.seconds for each in book.topologies.values()), 0.0),
        events=earlier.events,
        steered_round=earlier.steered_round,
        unjudged=earlier.unjudged,
        why_unjudged=earlier.why_unjudged,
    )


def pack(record: Book | ShiftCounts) -> bytes:
    return zstandard.compress(msgspec.msgpack.encode(record))


def unpack(packed: bytes, kind: type[Packed]) -> Packed:
    try:
        with zstandard.ZstdDecompressor().stream_reader(packed) as reader:
            data = reader.read(_MOST_UNPACKED_BYTES)
        record = msgspec.msgpack.decode(data, type=kind)
        if isinstance(record, Book) and record.total == ShiftCounts():
            record.total = _total_of_an_earlier_book(data, record)
        return record
    except (zstandard.ZstdError, msgspec.DecodeError, UnicodeError) as error:
        raise BadInputError(f"the counts of a night cannot be read: {error}") from error
