"""Holds the jobs that wait, and picks the failures that are worth minimizing. No I/O.

A trace that a user submits is always minimized, and waits in a queue with similar failures. Fuzzing
finds the same few bugs thousands of times, so what it finds is sorted by the rough diagnosis that
each trace gets before minimizing (`bugs/explaining.py`):

1. A failure that no minimized trace accounts for may be a new bug. It is minimized at once, ahead
   of the queue (in the *front* lane). Similar failures wait for that result.
2. Of the others, a *sample* is minimized, beginning with those least like the earlier ones. That
   finds other inputs that lead to each bug, and any other bug with the same rough diagnosis. The
   sample grows with the square root of the count of failures: 3 of the first 4, about 15 of 100,
   and 45 of 1,000. A flood gets one in 400, up to MOST_SAMPLES.
3. The rest end without being minimized, once a second machine has come to the same diagnosis
   (job_runs/guess_run.py). Their traces are kept, and their jobs say that they were never examined.

Most of a night's failures lie in packs and have no jobs. `to_unpack` applies the first two rules to
those, and names the few that should get one.

Each coordinator claims only its own among the first few jobs of a queue. If their queues were in
different orders, each would wait for the others. So a backlog must be given the records in the
ledger's order, and never a coordinator's own writes ahead of that. Nor may a choice depend on the
order of records that a checkpoint drops.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import lru_cache
from itertools import islice
from statistics import fmean
from typing import NamedTuple

from winnow.farm.bugs.explaining import Explanations, LookAlikes, Traits, look_alikes_of
from winnow.farm.model.jobs import CAMPAIGNS, Job
from winnow.farm.packs.counts import PackedClass

# After so many searches of look-alikes with no result, further ones take turns with the sample.
TRIES_IN_FRONT = 3
# Most searches end within this many replays. A longer one often has an awkward trace, and another
# failure of the same bug may well be quicker.
REPLAYS_OF_MOST = 150
# By that count alone, a search whose replays are slow would keep others waiting for an hour.
WORKER_S_OF_MOST = 1000.0
# After this many, a search that may need thousands is interrupted to let the others by.
REPLAYS_IN_A_TURN = 400
# A failure waits this long for a place in the sample, so that no job stays open for long. It waits
# longer only if it and its like would be counted under no bug without its result.
WAIT_FOR_SAMPLE_S = 60.0
# A search of a known bug is given up at this many times the usual cost of its results.
_PATIENCE = 3
# Another bug may look just like a common one, and only a search can tell. If it is one failure in
# 500, so many samples find it 99 times in 100.
MOST_SAMPLES, _FAILURES_FOR_A_SAMPLE = 2300, 400
# After so many searches of look-alikes, further samples are spot checks (packs/counts.py).
LISTED_SAMPLES = 30
_UNPACK_AT_ONCE = 8
# Of the look-alikes that two bugs explain, so many get a job (nights/disputes.py), for so many
# replays. Any more would fill the ledger in a flood.
MOST_DISPUTED, REPLAYS_FOR_A_MATCH = 1000, 40


def night_of(job: Job) -> str:
    """The night whose share of the workers a fuzzing job uses. It is empty for any other job.

    Campaigns outside a night count as one night if they fuzz the same build on the same network.
    """
    if job.kind != "campaign":
        return ""
    return job.part_of or (job.campaign.plan if job.campaign else "")


class JobLine(NamedTuple):
    """Names the queue in which a job waits. Its jobs begin in their order."""

    team: str
    priority: str
    group: str
    night: str  # these two are of fuzzing jobs
    is_a_night: bool  # and not the campaigns of one plan

    @classmethod
    def of(cls, job: Job) -> "JobLine":
        is_a_night = job.group == CAMPAIGNS and bool(job.part_of)
        return cls(job.team, job.priority, job.group, night_of(job), is_a_night)

    @property
    def is_fuzzing(self) -> bool:
        return self.group == CAMPAIGNS


def is_young(job: Job) -> bool:
    """Whether this search is at work and may well end soon, so that others should wait for it."""
    return job.is_active and job.replays < REPLAYS_OF_MOST and job.worker_s < WORKER_S_OF_MOST


def _age(job: Job) -> tuple[float, str]:
    return job.submitted_unix_s, job.job


@lru_cache(maxsize=4096)
def _shared(traits: Traits) -> Traits:
    """One copy of equal sets, since thousands of failures have the same."""
    return traits


@dataclass
class _Pile:
    """What the farm has done so far about one set of similar failures.

    They are failures of one build whose diagnoses before minimizing agree on what went wrong.
    """

    waiting: dict[Traits, dict[str, Job]] = field(default_factory=dict)  # the oldest first
    failures: set[str] = field(default_factory=set)  # the jobs of those that came in no pack
    searched: dict[str, Traits] = field(default_factory=dict)  # by job
    searched_traits: Counter[Traits] = field(default_factory=Counter)
    results_s: dict[str, float] = field(default_factory=dict)  # the cost of each result, by job
    matches: set[str] = field(default_factory=set)  # the jobs that have matched a known result
    disputed: set[str] = field(default_factory=set)  # the jobs that were made only to match one
    fruitless: set[str] = field(default_factory=set)  # searched in front, with no result so far
    is_excused: bool = False  # a search has put one down to skipped time, or to a pause

    @property
    def tries_left(self) -> int:
        """How many more of these similar failures may be minimized at once, as a possible new bug.

        There are TRIES_IN_FRONT tries to begin with, and each result or match earns one more.
        """
        return TRIES_IN_FRONT + len(self.results_s) + len(self.matches) - len(self.fruitless)

    @property
    def attention(self) -> tuple[int, int]:
        """A sort key that is lowest for the least searched, and among those for the commonest."""
        return len(self.searched), -len(self.failures)

    def waiting_traits(self) -> list[Traits]:
        """The keys of `waiting`, by the age of the first job under each."""
        return sorted(self.waiting, key=lambda it: _age(next(iter(self.waiting[it].values()))))

    def note_search(self, job: str, traits: Traits | None) -> None:
        """Notes that a failure with these traits has been searched. None takes that back."""
        if (before := self.searched.pop(job, None)) is not None:
            self.searched_traits[before] -= 1
            if not self.searched_traits[before]:
                del self.searched_traits[before]
        if traits is not None:
            self.searched[job] = _shared(traits)
            self.searched_traits[traits] += 1

    def is_due_for_a_sample(self, could_confirm: bool, packed: int = 0, chosen: int = 0) -> bool:
        """Whether one more of these similar failures should be minimized, as a spot check.

        The number minimized grows with the square root of the number of failures. It may be twice
        as large if `could_confirm`, which says that this failure could confirm an unusual
        earlier result. So many more failures are `packed`, and so many are `chosen` already.
        """
        failures, samples = len(self.failures) + packed, len(self.searched) + chosen
        due = max(math.sqrt(2 * failures) * (1 + could_confirm), failures / _FAILURES_FOR_A_SAMPLE)
        return samples < min(due, MOST_SAMPLES)

    def unlikeness(self, traits: Traits) -> tuple[int, int]:
        """A sort key that is highest for the failure least like those that have been minimized
        already.

        `traits` are the circumstances in which the failure began, such as a takeover or a lost
        write. The key counts how many of them differ from those of the closest minimized failure.
        In a tie, the failure with fewer circumstances wins, since it is the easiest to minimize.
        """
        distances = (len(traits ^ other) for other in self.searched_traits)
        return min(distances, default=0), -len(traits)


class Backlog:
    def __init__(self) -> None:
        # The waiting jobs that must all be done, the oldest of each line first.
        self.lines: dict[JobLine, dict[str, None]] = {}
        self._turns: dict[JobLine, float] = {}  # when a job of each last came or began
        self.held: dict[str, Job] = {}  # the jobs that some coordinator is at work on
        self._piles: dict[LookAlikes, _Pile] = defaultdict(_Pile)
        self._with_waiting: dict[LookAlikes, _Pile] = {}
        self._searched: dict[str, set[str]] = defaultdict(set)  # jobs, by group
        self._with_a_result: set[tuple[str, str]] = set()  # builds' digests and groups
        self._guessed: dict[str, _Pile] = {}  # by job, while its first diagnosis is unchecked
        self._explanations = Explanations()
        self._pattern_of: dict[str, str | None] = {}  # by the job of each explaining result
        self._spot_checked: Counter[tuple[LookAlikes, Traits | None]] = Counter()  # by their needs
        # By target and then by bug, so that a common bug does not outweigh all the others.
        self._needed_kinds: dict[str, dict[str, tuple[str, ...]]] = defaultdict(dict)

    def take_job(self, job: Job) -> None:
        is_waiting = job.is_open and job.owner is None and not job.night
        if job.owner is None:
            self.held.pop(job.job, None)
        else:
            self.held[job.job] = job
        self._line_up(job, is_waiting and not job.needs_no_search)
        if job.kind == "minimize":
            self._take_failure(job, is_waiting)
        if job.state == "done" and job.pattern:
            self._needed_kinds[job.project][job.pattern] = job.needed_kinds

    def _line_up(self, job: Job, is_in_line: bool) -> None:
        """Takes the job out of its line, and puts it at the end if it belongs there."""
        key = JobLine.of(job)
        line = self.lines.setdefault(key, {})
        line.pop(job.job, None)
        if is_in_line:
            line[job.job] = None
        if not line:
            del self.lines[key]
        if key.is_fuzzing:
            turn_unix_s = job.started_unix_s or job.submitted_unix_s
            self._turns[key] = max(self._turns.get(key, 0), turn_unix_s)

    def turn_of(self, line: JobLine) -> tuple[float, JobLine]:
        """A sort key that is lowest for the line of fuzzing jobs that has waited longest."""
        return self._turns.get(line, 0), line

    def has_searched(self, group: str) -> bool:
        return bool(self._searched.get(group))

    def needed_kinds_for(self, job: Job) -> tuple[str, ...]:
        """The kinds of input that the known bugs of this job's controller need, as a hint for
        minimizing.

        A job that must be minimized on its own, as a user's trace is by default, gets no hint.
        """
        known = self._needed_kinds[job.project].values() if job.may_be_duplicate else ()
        return tuple(kind for kinds in known for kind in kinds)

    def _take_failure(self, job: Job, is_waiting: bool) -> None:
        key, traits = look_alikes_of(job), job.traits
        pile = self._with_waiting[key] = self._piles[key]
        pile.failures.update(() if job.unpacked_from else [job.job])
        if (guessed := self._guessed.pop(job.job, pile)) is not pile:
            # Its first diagnosis was false, so its search says nothing about those failures.
            guessed.note_search(job.job, None)
            guessed.fruitless.discard(job.job)
        if job.guessed_by and job.is_open:
            self._guessed[job.job] = pile
        if job.state == "done" and not job.doubt:
            self._with_a_result.add((key.build, job.group))
        pile.is_excused |= job.is_by_skipping or job.freeze == "blamed"
        if job.is_for_a_match:
            pile.disputed.add(job.job)
        elif job.was_searched:
            pile.note_search(job.job, traits)
            self._searched[job.group].add(job.job)
        is_told = job.state == "done" or job.is_a_match
        if job.is_spot_check and is_told and self._repeats_enough_results(job):
            pass  # to remember thousands of these would only make every question slower
        elif self._explanations.take_job(job):
            pile.fruitless.discard(job.job)
            if job.is_a_match:  # its cost says nothing of what a search takes
                pile.matches.add(job.job)
            else:
                pile.results_s[job.job], self._pattern_of[job.job] = job.worker_s, job.pattern
        elif (is_told or job.state == "cancelled") and job.first_guess:
            pile.fruitless.discard(job.job)  # it explains no other, and yet was not in vain
        elif job.lane == "front" or (job.unpacked_from and not job.first_guess):
            pile.fruitless.add(job.job)
        alike = pile.waiting.setdefault(traits, {})
        alike.pop(job.job, None)
        if is_waiting:
            alike[job.job] = job
        if not alike:
            del pile.waiting[traits]
        if not pile.waiting:
            del self._with_waiting[key]

    def _repeats_enough_results(self, job: Job) -> bool:
        result = look_alikes_of(job), job.traits & job.diagnosis.traits if job.diagnosis else None
        self._spot_checked[result] += 1
        return self._spot_checked[result] > TRIES_IN_FRONT

    def ahead_of(self, job: Job) -> int | None:
        """How many jobs for similar failures are queued ahead of this one.

        None if it is not queued.
        """
        line = list(self.lines.get(JobLine.of(job), ()))
        return line.index(job.job) if job.job in line else None

    def waits_for_look_alikes(self, job: Job) -> bool:
        """Whether this failure is queued behind a search whose result may explain it."""
        key = look_alikes_of(job)
        is_behind = any(look_alikes_of(other) == key for other in self.held.values())
        return is_behind and job.is_open and job.owner is None and job.needs_no_search

    def maybe_new(self, held: Iterable[Job], most_alike: int) -> list[Job]:
        """The waiting failures that may be new bugs, the least searched mistakes first.

        These are failures that no minimized trace so far accounts for. Similar failures are mostly
        of one bug, so at most `most_alike` of them are minimized at a time. A job that has gone on
        for long keeps no other waiting.
        """
        fresh = filter(is_young, held)
        in_front = Counter(look_alikes_of(job) for job in fresh if self.may_show_a_new_bug(job))
        chosen: list[Job] = []
        for key, pile in self._with_waiting.items():
            places = min(most_alike - in_front[key], pile.tries_left)
            in_order = pile.waiting_traits()
            unexplained = [each for each in in_order if not self._explanations.of(key, each)]
            unexplained.sort(key=pile.unlikeness, reverse=True)
            jobs = [job for traits in unexplained for job in pile.waiting[traits].values()]
            # A bug may need all that a known one does, and more. A submitted trace is searched
            # anyway, so it goes early if it has a trait that no searched look-alike had.
            seen = Traits().union(*pile.searched_traits)
            odd = (pile.waiting[it] for it in in_order if it - seen and it not in unexplained)
            jobs += [job for alike in odd for job in alike.values() if not job.needs_no_search]
            # A submitted trace that has had its turn waits in the line of its group.
            may_go = (job for job in jobs if job.needs_no_search or not job.set_aside)
            chosen += islice(may_go, max(places, 0))
        return sorted(chosen, key=self._attention_paid_to)

    def _attention_paid_to(self, job: Job) -> tuple[bool, bool, int, int, float, str]:
        """A violation with no result is an unlisted bug, even if one search of it has failed.

        Of equals the commonest mistake goes first. It sorts the most failures, and an odd one is
        often a known bug in a guise that is hard to replay.
        """
        key = look_alikes_of(job)
        has_a_result = (key.build, job.group) in self._with_a_result
        was_searched = bool(self._searched[job.group])
        return was_searched, has_a_result, *self._piles[key].attention, *_age(job)

    def may_show_a_new_bug(self, job: Job) -> bool:
        """Whether this search holds a place in front. It loses that once a result explains it."""
        return job.lane == "front" and not (job.needs_no_search and self.explanation_of(job))

    def to_unpack(
        self,
        classes: Sequence[PackedClass],
        at_hand: Mapping[str, int],
        room: int,
        *,
        may_sample: bool,
    ) -> list[tuple[Job, bool]]:
        """The classes of which a packed failure should now get a job, and whether as a spot check.

        Of each class, so many failures are `at_hand`. There is `room` for so many samples.
        """
        piles: dict[LookAlikes, list[PackedClass]] = defaultdict(list)
        for each in classes:
            piles[look_alikes_of(each.like)].append(each)
        new: list[tuple[Job, bool]] = []
        samples: list[tuple[Job, bool]] = []
        counts = {key: sum(each.count for each in piles[key]) for key in piles}
        for key in sorted(piles, key=lambda key: (len(self._piles[key].searched), -counts[key])):
            pile, usable = self._piles[key], [it for it in piles[key] if at_hand[it.like.job]]
            # These wait as jobs, so that the front lane can choose among all that may be new.
            waiting = {it: len(pile.waiting[it]) for it in pile.waiting if self._is_new(key, it)}
            wanted = min(pile.tries_left, TRIES_IN_FRONT) - sum(waiting.values())
            unexplained = [it.like for it in usable if self._is_new(key, it.like.traits)]
            unexplained.sort(key=lambda it: (it.traits not in waiting, pile.unlikeness(it.traits)))
            new += [(like, False) for like in unexplained[::-1][: max(wanted, 0)]]
            packed = counts[key]
            is_spot_check = len(pile.searched) >= LISTED_SAMPLES
            for like in islice(self._next_samples(key, usable, packed, may_sample, room), room):
                samples.append((like, is_spot_check and bool(self.explanation_of(like))))
        return [*new, *samples[:room]][:_UNPACK_AT_ONCE]

    def has_new_among(self, classes: Iterable[PackedClass]) -> bool:
        """Whether some of these must yet be searched before they can be counted under a bug."""
        for each in classes:
            key, traits = look_alikes_of(each.like), each.like.traits
            is_due = self._piles[key].is_due_for_a_sample(False, each.count)
            if self._is_new(key, traits) or (is_due and self._lacks_a_second_result(key, traits)):
                return True
        return False

    def _is_new(self, key: LookAlikes, traits: Traits) -> bool:
        return self._piles[key].tries_left > 0 and not self._explanations.of(key, traits)

    def _next_samples(
        self, key: LookAlikes, classes: list[PackedClass], packed: int, may_sample: bool, room: int
    ) -> Iterator[Job]:
        """Every other sample is of the class that has had the fewest, where a bug that needs more
        than the known one would be. The others follow the classes' sizes, as a random draw would.
        """
        pile = self._piles[key]
        chosen = sum(len(pile.waiting[it]) for it in pile.waiting if not self._is_new(key, it))
        left = {it.like.traits: it for it in classes if not self._is_new(key, it.like.traits)}
        if not may_sample:
            left = {it: left[it] for it in left if self._lacks_a_second_result(key, it)}
        owed = () if pile.is_excused else left
        unexplained = dict.fromkeys(it for it in owed if not self._explanations.of(key, it))
        confirming = {it for it in left if self._explanations.could_confirm(key, it)}

        def need_of(traits: Traits) -> tuple[bool, bool, float]:
            samples = pile.searched_traits[traits] + len(pile.waiting.get(traits, ()))
            if (len(pile.searched) + chosen) % 2 and pile.is_due_for_a_sample(
                False, packed, chosen
            ):
                return False, False, left[traits].count / (1 + samples)
            return not samples, traits in confirming, -samples

        while left and chosen < room:
            traits = max(left, key=need_of)
            is_first = traits not in pile.searched_traits and traits not in pile.waiting
            is_due = pile.is_due_for_a_sample(traits in confirming, packed, chosen)
            if not is_due and unexplained:  # nothing but a search can sort these
                traits, is_due = max(unexplained, key=need_of), True
            unexplained.pop(traits, None)
            if not (is_due or (is_first and len(pile.searched) >= MOST_SAMPLES)):
                return
            chosen += 1
            yield left.pop(traits).like

    def sample(self, held: Collection[Job], now_unix_s: float) -> tuple[list[Job], list[Job]]:
        """Picks which of the fuzzer's failures to minimize as spot checks, and which to leave
        alone.

        Failures that are still waiting to be tried as possible new bugs are in neither list. The
        first list has at most one failure from each set of similar ones, beginning with the set
        that has been minimized least. The second has those whose jobs should end without
        minimizing.
        """
        in_front = {look_alikes_of(job) for job in held if job.lane == "front" and job.is_active}
        ranked, left_out = [], []
        for key, pile in self._with_waiting.items():
            is_given_up = pile.tries_left <= 0 and key not in in_front
            fresh = {}
            for traits in pile.waiting_traits():
                is_new = not self._explanations.of(key, traits)
                if is_new and not is_given_up:
                    continue
                jobs = [job for job in pile.waiting[traits].values() if job.needs_no_search]
                is_fresh = jobs and now_unix_s - jobs[-1].submitted_unix_s < WAIT_FOR_SAMPLE_S
                may_wait = is_fresh or (jobs and self._lacks_a_second_result(key, traits))
                confirms = self._explanations.could_confirm(key, traits)
                # An unpacked failure was given its job only to be searched.
                are_all_owed = is_new and not pile.is_excused
                untried = (job for job in jobs if not job.set_aside)
                owed = {job.job: job for job in untried if job.unpacked_from or are_all_owed}
                if owed:
                    fresh[confirms, pile.unlikeness(traits)] = next(reversed(owed.values()))
                    jobs = [job for job in jobs if job.job not in owed]
                elif may_wait and pile.is_due_for_a_sample(confirms) and not jobs[-1].set_aside:
                    fresh[confirms, pile.unlikeness(traits)] = jobs.pop()
                left_out += jobs
            ranked += [fresh[max(fresh)]] if fresh else []
        ranked.sort(key=lambda job: (*self._piles[look_alikes_of(job)].attention, _age(job)))
        return sorted(ranked, key=self._rank_as_a_sample), sorted(left_out, key=_age)

    def _rank_as_a_sample(self, job: Job) -> int:
        """Failures that no result explains go first until they have had their sample, then last."""
        if self.explanation_of(job):
            return 1
        return 0 if self._piles[look_alikes_of(job)].is_due_for_a_sample(False) else 2

    def is_not_worth_more(self, job: Job) -> bool:
        """Whether to give up minimizing a failure that the fuzzer found, because it costs too much.

        A failure of a known bug is given up once it has taken far more worker time than similar
        failures did. If it would then be counted under no bug, it first gets REPLAYS_IN_A_TURN
        replays. Any other spot check is given up after that many.
        """
        key, has_had_its_turn = look_alikes_of(job), job.replays > REPLAYS_IN_A_TURN
        if job.is_for_a_match:
            return job.needs_no_search and job.replays > REPLAYS_FOR_A_MATCH
        if not job.needs_no_search or not self.explanation_of(job):
            return job.needs_no_search and job.lane == "sample" and has_had_its_turn
        if self._lacks_a_second_result(key, job.traits) and not has_had_its_turn:
            return False
        costs_s = self._piles[key].results_s.values()
        return job.worker_s > _PATIENCE * fmean(costs_s) if costs_s else has_had_its_turn

    def sorts_others(self, job: Job) -> bool:
        """Whether this failure, or others like it, stay unsorted unless it is searched."""
        return job.is_for_a_match or self._lacks_a_second_result(look_alikes_of(job), job.traits)

    def is_worth_a_match(self, like: Job) -> bool:
        """Whether results of two patterns explain such failures, and one more may get a job."""
        if like.first_guess is None:
            return False
        key = look_alikes_of(like)
        patterns = {*map(self._pattern_of.get, self._explanations.of(key, like.traits))}
        return len(patterns) > 1 and len(self._piles[key].disputed) < MOST_DISPUTED

    def waiting_for_a_match(self, night: Job) -> int:
        lines = (alike for pile in self._with_waiting.values() for alike in pile.waiting.values())
        waiting = (job for alike in lines for job in alike.values() if not job.set_aside)
        return sum(job.is_for_a_match and job.part_of == night.job for job in waiting)

    def _lacks_a_second_result(self, key: LookAlikes, traits: Traits) -> bool:
        """Whether a result explains such failures, but too few do to count them under its bug."""
        jobs = self._explanations.of(key, traits)
        return bool(jobs) and not self._explanations.are_enough(jobs)

    def explanation_of(self, job: Job) -> str | None:
        """The id of the first job whose minimized trace seems to show the same bug as this failure.

        Returns None if there is no such job.
        """
        return next(iter(self._explanations.of(look_alikes_of(job), job.traits)), None)
