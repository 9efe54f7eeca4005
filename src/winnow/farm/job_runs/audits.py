"""Keeps one faulty machine from certifying a trace that does not reproduce its bug. No I/O.

Say that worker A answers every replay with "reproduced" and some file for a log. Two rules stop it:

1. An answer that a result would rest on counts only once another machine has checked its file.
   Workers B and C find that the log is of another run, and the replay is discarded and made again.
2. No machine makes more than two of the five replays that certify a trace. So even with logs forged
   well enough to pass, A cannot supply the three reproductions that are needed.

Outside those five replays, a false "reproduced" certifies nothing, but it would lead the minimizer
astray until it gave up. A false "did not reproduce" would make it give up too. So rule 1 holds for
all that comes from a machine which has not had a log pass lately. Only each worker's first "did not
reproduce" counts at once, and is checked afterwards. A machine may also go bad, and one that does
no work is always free. So every job checks a machine's 3rd, 12th, 48th... replay afterwards, and
that worker's next answers wait until this one has passed.

When B rejects A's file, nobody knows which of the two is at fault, so C checks the same file. If
B's word were enough, B could throw away every hit, and make a bug look fixed. Whoever is outvoted
is at fault. So is a machine or a worker that alone reproduces a bug, again and again, where all the
others do not. A machine is trusted as a whole, and so it is discredited as a whole: the job gives
it nothing more, and its minimizer carries on as if the answers of all its workers had been lost.
The job does the same when an operator revokes a machine.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import product

from winnow.diagnosis.record import Diagnosis
from winnow.farm.messages import Assemble, Assembled, Audit, Fuzz, Fuzzed, Place, Replay, Replayed
from winnow.farm.model.jobs import Job
from winnow.farm.scheduling.census import Census
from winnow.minimize.entries import BATCH_SIZE, HITS_TO_CERTIFY, Ended, Entry, Lost, Sealed, Started

MOST_OF_A_BATCH = HITS_TO_CERTIFY - 1
# So many rejections in a row are no longer one machine's doing, and more tries will not help.
MOST_DISPUTES = 20
# Three hits on one worker beside three misses on others come by chance once in 64 at most, and
# far more seldom to a worker that has never missed. A mistake costs a few replays.
_TOO_MANY_FOR_LUCK = 3
_ODDS_AGAINST_LUCK = 20  # that just these three of six replays are the hits
_SPOT_CHECKED = frozenset(3 * 4**power for power in range(8))

Answer = (
    tuple[Replay, Replayed]
    | tuple[Assemble, Assembled]
    | tuple[Fuzz, Fuzzed]
    | tuple[Job, Diagnosis | None]
)


@dataclass(eq=False)
class Unchecked:
    """A worker's answer whose file another worker has yet to check."""

    answer: Answer
    audit: Audit
    maker: Place
    has_counted: bool = False  # the search has used it already, without waiting for the check
    auditor: Place | None = None  # the worker that is checking it just now
    objector: Place | None = None  # one that has rejected it, so that a second opinion decides

    def dispute(self, objection: str) -> str:
        critics = " and ".join(each.worker for each in (self.objector, self.auditor) if each)
        return f"{critics} rejected the work of {self.maker.worker}: {objection}"


class Audits:
    """Tracks, for one job, the checks that workers make of each other's files.

    It knows which checks are due, which workers may make them, and which workers have been found
    faulty.
    """

    def __init__(self, census: Census) -> None:
        self.disputes_in_a_row = 0
        self.discredited: frozenset[str] = frozenset()
        self._census = census
        self._unchecked: list[Unchecked] = []
        self._opponents: defaultdict[str, set[str]] = defaultdict(set)  # see `_voice_of`
        self._disputants: set[Place] = set()
        self._outcomes: defaultdict[str, list[tuple[Place, bool]]] = defaultdict(list)
        self._machines: set[str] = set()  # that have answered
        self._have_missed: set[str] = set()  # machines and workers
        self._outliers: set[Place] = set()
        # By machine and trace: its hits where all others have missed, and the odds against that.
        self._lone_hits: defaultdict[str, dict[str, tuple[int, int]]] = defaultdict(dict)
        self._replays: Counter[str] = Counter()  # by machine
        self._drawn: set[Place] = set()  # the workers whose next log is due for a spot check

    @property
    def waiting(self) -> list[Unchecked]:
        return [each for each in self._unchecked if each.auditor is None]

    @property
    def shunned(self) -> frozenset[str]:
        """The machines and workers that were found faulty and get no more of this job's tasks.

        It is empty if the farm has too few other machines to do without them.
        """
        return self._census.dispensable_among(self.discredited) if self.discredited else frozenset()

    @property
    def newly_at_fault(self) -> list[str]:
        machines = self._machines if self._census.revoked else ()
        revoked = {machine for machine in machines if machine in self._census.revoked}
        faulty = revoked.union(*map(self.names_of, self._disputed | self._outliers))
        return sorted(faulty - self.discredited)

    def names_of(self, culprit: Place) -> frozenset[str]:
        """Who is discredited for this worker's fault. The worker is named too, so that a farm which
        cannot do without its machine still does without the worker.
        """
        machine = culprit.worker if self._census.trusts_one_machine else culprit.machine
        return frozenset([machine, culprit.worker])

    def disbelieves(self, place: Place) -> bool:
        return place.is_among(self.shunned) or place.machine in self._census.revoked

    def is_trusted(self, place: Place) -> bool:
        return self._census.is_trusted(place)

    def note_outcome(self, subsequence: str, maker: Place, *, is_hit: bool) -> None:
        self._machines.add(maker.machine)
        outcomes = self._outcomes[subsequence]
        outcomes.append((maker, is_hit))
        if not is_hit:
            self._have_missed |= self.names_of(maker)
        hitters = [place for place, is_hit in outcomes if is_hit]
        if min(len(hitters), len(outcomes) - len(hitters)) >= _TOO_MANY_FOR_LUCK:
            made_every_hit = frozenset.intersection(*map(self.names_of, hitters))
            if made_every_hit - self._have_missed:
                self._outliers.update(hitters)
        for lone_hits in self._lone_hits.values():
            lone_hits.pop(subsequence, None)
        machines = {place.machine for place in hitters}
        if len(machines) == 1 and len(hitters) < len(outcomes):
            self._note_lone_hits(subsequence, hitters, len(outcomes))

    def _note_lone_hits(self, subsequence: str, hitters: list[Place], replays: int) -> None:
        """A search seldom gives one machine the same trace three times. So the evidence against a
        machine that has never missed is also added up over the traces that only it reproduces.
        """
        machine = hitters[0].machine
        if machine not in self._have_missed and not self._census.trusts_one_machine:
            self._lone_hits[machine][subsequence] = len(hitters), math.comb(replays, len(hitters))
            hits, odds = zip(*self._lone_hits[machine].values(), strict=True)
            if sum(hits) >= _TOO_MANY_FOR_LUCK and math.prod(odds) >= _ODDS_AGAINST_LUCK:
                self._outliers.update(hitters)

    def add(self, answer: Answer, audit: Audit, maker: Place, has_counted: bool = False) -> None:
        """Has a file checked, unless it was kept only for a doubt that has passed meanwhile."""
        if not has_counted or maker in self._drawn or not self.is_trusted(maker):
            self._unchecked.append(Unchecked(answer, audit, maker, has_counted))
        self._drawn.discard(maker)

    def is_in_doubt(self, maker: Place) -> bool:
        """Whether this worker's answers may count only after another worker has checked their
        files.

        That is so if its latest file was rejected, or if one of its answers has already counted and
        still awaits its check.
        """
        has_credit = any(each.maker == maker and each.has_counted for each in self._unchecked)
        return has_credit or self._census.has_failed(maker)

    def draw_spot_check(self, place: Place) -> bool:
        """Whether another worker should check the log of the replay that this worker is about to
        get.

        It is not called for the five replays that certify a result, since those are always checked.
        """
        self._replays[place.machine] += 1
        if self._replays[place.machine] in _SPOT_CHECKED:
            self._drawn.add(place)
        return place in self._drawn or self.is_in_doubt(place) or not self.is_trusted(place)

    def barred_from_checking(self, unchecked: Unchecked) -> frozenset[str]:
        heard = [each for each in (unchecked.maker, unchecked.objector) if each]
        barred = self._census.full(heard, 1, len(heard) + 1, self.shunned)
        # Two that have disagreed would only do so again. It takes a third to say who is right.
        with_opponents = barred.union(self._opponents.get(self._voice_of(unchecked.maker), ()))
        has_third = self._census.has_others_than(with_opponents | self.shunned)
        return with_opponents if barred and has_third else barred

    def barred_from_batch(self, makers: Iterable[Place], size: int = BATCH_SIZE) -> frozenset[str]:
        """The workers and machines that may run no more of the `size` replays that confirm a
        result.

        One machine may run only two in five, so that a faulty one cannot confirm a result alone.
        `makers` are the workers that have run those replays so far.
        """
        most = math.ceil(size * MOST_OF_A_BATCH / BATCH_SIZE)
        return self._census.full(list(makers), most, math.ceil(size / most), self.shunned)

    def barred_from_all(self, others: Iterable[frozenset[str]]) -> frozenset[str]:
        """The workers and machines that may do none of this job's tasks.

        They are known to be faulty, or else are barred from every file check that is waiting and
        from each of the job's other tasks. `others` has the barred names for each of those other
        tasks.
        """
        bars = [*map(self.barred_from_checking, self.waiting), *others]
        return self.shunned | (frozenset.intersection(*bars) if bars else frozenset())

    def hand_out(self, place: Place) -> Audit | None:
        for unchecked in self.waiting:
            if not place.is_among(self.barred_from_checking(unchecked)):
                unchecked.auditor = place
                return unchecked.audit
        return None

    def barred_from(self, audit: Audit) -> frozenset[str]:
        return self.barred_from_checking(self._of(audit))

    def note_auditor(self, audit: Audit, place: Place) -> None:
        self._of(audit).auditor = place

    def give_back(self, audit: Audit) -> None:
        self._of(audit).auditor = None

    def appeal(self, audit: Audit) -> bool:
        """Has a file that was just rejected checked once more, by a third machine.

        Returns False if this was the second rejection, or if a trusted farm has no third worker.
        """
        unchecked = self._of(audit)
        if unchecked.objector is not None or not self._census.can_spread(3, self.shunned):
            return False
        unchecked.objector, unchecked.auditor = unchecked.auditor, None
        return True

    def conclude(self, audit: Audit, *, is_sound: bool) -> Unchecked:
        unchecked = self._of(audit)
        self._unchecked.remove(unchecked)
        maker, auditor, objector = unchecked.maker, unchecked.auditor, unchecked.objector
        if isinstance(unchecked.answer[0], Replay) or not is_sound:
            self._census.note_audit(maker, has_passed=is_sound)
        for_it = [maker, auditor] if is_sound else [maker]
        against_it = [objector] if is_sound else [objector, auditor]
        for one, other in product(for_it, against_it):
            if one and other and one != other:
                self._opponents[self._voice_of(one)].add(self._voice_of(other))
                self._opponents[self._voice_of(other)].add(self._voice_of(one))
                self._disputants |= {one, other}
        # One faulty machine may have left any number of files to be checked.
        is_explained = {*map(self._voice_of, self._disputed)} == {self._voice_of(maker)}
        self.disputes_in_a_row = 0 if is_sound else self.disputes_in_a_row + (not is_explained)
        return unchecked

    def _voice_of(self, place: Place) -> str:
        """The name under which a worker's opinion of a file counts.

        All workers of a machine count as one, or a faulty machine could outvote an honest worker
        under two workers' names.
        """
        return place.worker if self._census.trusts_one_machine else place.voice

    @property
    def _disputed(self) -> set[Place]:
        return {it for it in self._disputants if len(self._opponents[self._voice_of(it)]) > 1}

    def _of(self, audit: Audit) -> Unchecked:
        return next(each for each in self._unchecked if each.audit is audit)


def without_answers(
    entries: Sequence[Entry], doubtful: Collection[int], voids_open_batches: bool
) -> Iterator[Entry]:
    """Rewrites a minimization's log as if the replays numbered in `doubtful` had never answered.

    This removes the answers of faulty workers. But a shortened trace may not be replayed again once
    it has been judged, so judgements must stand. A trace that has had its five certifying replays
    keeps those that reproduced the bug, and a replay that did not reproduce it is kept if a
    judgement rests on it. The exception is a trace that failed certification and that no trusted
    worker has reproduced. It is changed to "does not reproduce".

    With `voids_open_batches`, those of five certifying replays that have no verdict yet are removed
    too, and are then made again.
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
    in_batches = (number for number, each in started.items() if each.in_batch)
    undecided = {number for number in in_batches if identity[number] not in sealed}
    lost = "its worker was found to be faulty"
    for entry in entries:
        match entry:
            case Started(number, subsequence) if identity[number] in unfounded:
                yield Started(number, subsequence)
            case Ended(number) if voids_open_batches and number in undecided and number in doubtful:
                yield Lost(number, lost)
            case Ended(number) if number in hits and number in doubtful:
                is_kept = identity[number] in standing
                yield entry if is_kept else Lost(number, lost)
            case Ended(number) if number in doubtful and identity[number] not in sealed | standing:
                yield Lost(number, lost)
            case Sealed(subsequence) if subsequence in unfounded:
                yield Sealed(subsequence, "does-not-reproduce", misses[subsequence])
            case _:
                yield entry
