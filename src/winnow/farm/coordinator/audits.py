"""Keeps one faulty machine from making a false result. No I/O.

Say that worker A answers every replay with "reproduced" and some file for a log. Two rules stop it:

1. An answer that a result would rest on counts only once another machine has checked its file.
   Worker B finds that the log is of another run, and the attempt is written off and made again.
2. No machine makes more than two of a batch's five replays. So even with logs forged well enough
   to pass, A cannot supply the three hits that certify.

False hits outside a batch make no false result, but they would lead the search astray until it gave
up. False misses would make it give up too. So rule 1 holds for all that comes from a worker which
has not had a log pass lately. Only its first miss counts at once, and is checked afterwards.
A worker may also go bad, and one that does no work is always free. So every job checks a worker's
3rd, 12th, 48th... replay afterwards, and those that follow wait until that one has passed.

When B rejects A's file, nobody knows which of the two is at fault. Once C has disagreed with A too,
it must be A. So too if A alone hits, again and again, what all the others miss. The job then gives
A nothing more, and its search carries on as if A's answers had been lost. It does the same
when an operator revokes A's machine.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass

from winnow.farm.coordinator.census import Census
from winnow.farm.messages import Assemble, Assembled, Audit, Fuzz, Fuzzed, Place, Replay, Replayed
from winnow.minimize.entries import BATCH_SIZE, HITS_TO_CERTIFY, Ended, Entry, Lost, Sealed, Started

MOST_OF_A_BATCH = HITS_TO_CERTIFY - 1
# So many rejections in a row are no longer one machine's doing, and more tries will not help.
MOST_DISPUTES = 20
# Three hits on one worker beside three misses on others come by chance once in 64 at most, and
# far more seldom to a worker that has never missed. A mistake costs a few replays.
_TOO_MANY_FOR_LUCK = 3
_SPOT_CHECKED = frozenset(3 * 4**power for power in range(8))

Answer = tuple[Replay, Replayed] | tuple[Assemble, Assembled] | tuple[Fuzz, Fuzzed]


@dataclass(eq=False)
class Unchecked:
    answer: Answer
    audit: Audit
    maker: Place
    has_counted: bool = False  # it did not wait for its check
    auditor: Place | None = None  # while one holds the task

    def dispute(self, objection: str) -> str:
        assert self.auditor is not None
        return f"{self.auditor.worker} rejected the work of {self.maker.worker}: {objection}"


class Audits:
    def __init__(self, census: Census) -> None:
        self.disputes_in_a_row = 0
        self.discredited: frozenset[str] = frozenset()
        self._census = census
        self._unchecked: list[Unchecked] = []
        self._opponents: defaultdict[str, set[str]] = defaultdict(set)
        self._outcomes: defaultdict[str, list[tuple[str, bool]]] = defaultdict(list)
        self._workers: defaultdict[str, set[str]] = defaultdict(set)  # that answered, by machine
        self._have_missed: set[str] = set()
        self._outliers: set[str] = set()
        self._replays: Counter[Place] = Counter()

    @property
    def waiting(self) -> list[Unchecked]:
        return [each for each in self._unchecked if each.auditor is None]

    @property
    def shunned(self) -> frozenset[str]:
        names = self.discredited
        return names if names and self._census.can_do_without(names) else frozenset()

    @property
    def newly_at_fault(self) -> list[str]:
        revoked = {name for each in self._census.revoked for name in self._workers.get(each, ())}
        return sorted((self._disputed | self._outliers | revoked) - self.discredited)

    def disbelieves(self, place: Place) -> bool:
        return place.worker in self.shunned or place.machine in self._census.revoked

    def is_trusted(self, place: Place) -> bool:
        return self._census.is_trusted(place)

    def note_outcome(self, subsequence: str, maker: Place, *, is_hit: bool) -> None:
        self._workers[maker.machine].add(maker.worker)
        outcomes = self._outcomes[subsequence]
        outcomes.append((maker.worker, is_hit))
        if not is_hit:
            self._have_missed.add(maker.worker)
        hitters = [worker for worker, is_hit in outcomes if is_hit]
        missers = [worker for worker, is_hit in outcomes if not is_hit]
        is_split = min(len(hitters), len(missers)) >= _TOO_MANY_FOR_LUCK
        if is_split and len(set(hitters)) == 1 and hitters[0] not in self._have_missed:
            self._outliers.add(hitters[0])

    def add(self, answer: Answer, audit: Audit, maker: Place, has_counted: bool = False) -> None:
        self._unchecked.append(Unchecked(answer, audit, maker, has_counted))

    def is_in_doubt(self, maker: Place) -> bool:
        """Whether its latest file was rejected, or an answer of its has counted unchecked."""
        has_credit = any(each.maker == maker and each.has_counted for each in self._unchecked)
        return has_credit or self._census.has_failed(maker)

    def draw_spot_check(self, place: Place) -> bool:
        """Whether the replay that it is about to get, outside any batch, is to be checked."""
        self._replays[place] += 1
        is_due = self._replays[place] in _SPOT_CHECKED
        return is_due or self.is_in_doubt(place) or not self.is_trusted(place)

    def barred_from_checking(self, unchecked: Unchecked) -> frozenset[str]:
        barred = self._census.full([unchecked.maker], 1, 2, self.shunned)
        # Two that have disagreed would only do so again. It takes a third to say who is right.
        with_opponents = barred.union(self._opponents.get(unchecked.maker.worker, ()))
        has_third = self._census.has_others_than(with_opponents | self.shunned)
        return with_opponents if barred and has_third else barred

    def barred_from_batch(self, makers: Iterable[Place], size: int = BATCH_SIZE) -> frozenset[str]:
        """`makers` are those of the batch's replays so far."""
        most = math.ceil(size * MOST_OF_A_BATCH / BATCH_SIZE)
        return self._census.full(list(makers), most, math.ceil(size / most), self.shunned)

    def barred_from_all(self, others: Iterable[frozenset[str]]) -> frozenset[str]:
        """Who can do neither a check that waits, nor any of the tasks that have these bars."""
        bars = [*map(self.barred_from_checking, self.waiting), *others]
        return self.shunned | (frozenset.intersection(*bars) if bars else frozenset())

    def hand_out(self, place: Place) -> Audit | None:
        for unchecked in self.waiting:
            if not place.is_among(self.barred_from_checking(unchecked)):
                unchecked.auditor = place
                return unchecked.audit
        return None

    def give_back(self, audit: Audit) -> None:
        self._of(audit).auditor = None

    def conclude(self, audit: Audit, *, is_sound: bool) -> Unchecked:
        unchecked = self._of(audit)
        self._unchecked.remove(unchecked)
        if isinstance(unchecked.answer[0], Replay) or not is_sound:
            self._census.note_audit(unchecked.maker, has_passed=is_sound)
        if not is_sound and unchecked.auditor not in (None, unchecked.maker):
            assert unchecked.auditor is not None
            self._note_opponent(unchecked.maker, unchecked.auditor)
            self._note_opponent(unchecked.auditor, unchecked.maker)
        # One faulty worker may have left any number of files to be checked.
        culprits = self._disputed
        is_explained = len(culprits) == 1 and unchecked.maker.worker in culprits
        self.disputes_in_a_row = 0 if is_sound else self.disputes_in_a_row + (not is_explained)
        return unchecked

    def _note_opponent(self, place: Place, other: Place) -> None:
        """A machine counts once, or it could outvote an honest worker under two workers' names."""
        name = other.worker if self._census.trusts_one_machine else other.machine
        self._opponents[place.worker].add(name)

    @property
    def _disputed(self) -> set[str]:
        return {name for name, others in self._opponents.items() if len(others) > 1}

    def _of(self, audit: Audit) -> Unchecked:
        return next(each for each in self._unchecked if each.audit is audit)


def without_answers(entries: Sequence[Entry], doubtful: Collection[int]) -> Iterator[Entry]:
    """A search's entries as they would be, had the `doubtful` attempts been lost.

    A subsequence that has had its batch keeps its hits, since the batch stands. But if it failed
    the batch and has no other hit, it is as good as one that never reproduced. Either verdict
    keeps it from being run again. For that reason a miss stays if a verdict rests on it.
    """
    started = {each.number: each for each in entries if isinstance(each, Started)}
    ended = [each for each in entries if isinstance(each, Ended)]
    hits = {each.number for each in ended if each.attempt.outcome == "reproduced"}
    misses = Counter(each.attempt.subsequence for each in ended if each.attempt.outcome == "missed")
    identity = {number: each.subsequence.identity() for number, each in started.items()}
    flaky = {e.subsequence for e in entries if isinstance(e, Sealed) and e.verdict == "flaky"}
    unfounded = flaky - {identity[number] for number in hits if number not in doubtful}
    standing = {identity[number] for number, each in started.items() if each.in_batch} - unfounded
    sealed = {each.subsequence for each in entries if isinstance(each, Sealed)}
    lost = "its worker was found to be faulty"
    for entry in entries:
        match entry:
            case Started(number, subsequence) if identity[number] in unfounded:
                yield Started(number, subsequence)
            case Ended(number) if number in hits and number in doubtful:
                is_kept = identity[number] in standing
                yield entry if is_kept else Lost(number, lost)
            case Ended(number) if number in doubtful and identity[number] not in sealed | standing:
                yield Lost(number, lost)
            case Sealed(subsequence) if subsequence in unfounded:
                yield Sealed(subsequence, "does-not-reproduce", misses[subsequence])
            case _:
                yield entry
