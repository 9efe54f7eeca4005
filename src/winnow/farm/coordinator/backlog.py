"""Holds the jobs that wait, and picks the failures that are worth minimizing. No I/O.

A trace that a user submits is always minimized, and waits in a queue with similar failures. Fuzzing
finds the same few bugs thousands of times, so what it finds is sorted by the rough diagnosis that
each trace gets before minimizing (`triage/explaining.py`):

1. A failure that no minimized trace accounts for may be a new bug. It is minimized at once, ahead
   of the queue (in the *front* lane). Similar failures wait for that result.
2. Of the others, a *sample* is minimized, beginning with those least like the earlier ones. That
   finds other inputs that lead to each bug, and any other bug with the same rough diagnosis. The
   sample grows with the square root of the count of failures: 3 of the first 4, about 15 of 100,
   and 45 of 1,000.
3. The rest end without being minimized, once a second machine has come to the same diagnosis
   (job_runs/guess_run.py). Their traces are kept, and their jobs say that they were never examined.

Each coordinator claims only its own among the first few jobs of a queue. If their queues were in
different orders, each could wait for ever for the others. So a backlog must be given the records in
the ledger's order, and never a coordinator's own writes ahead of that.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from itertools import islice
from statistics import fmean

from winnow.farm.jobs import CAMPAIGNS, Job
from winnow.farm.triage.explaining import Explanations, LookAlikes, Traits, look_alikes_of

# After so many searches of look-alikes with no result, further ones count as part of the sample.
TRIES_IN_FRONT = 3
# Most searches end within this many replays. A longer one often has an awkward trace, and another
# failure of the same bug may well be quicker.
REPLAYS_OF_MOST = 150
# After this many, a search that may need thousands is interrupted to let the others by.
REPLAYS_IN_A_TURN = 400
# A failure waits this long for a place in the sample, so that no job stays open for long. It waits
# longer only if it and its like would be counted under no bug without its result.
WAIT_FOR_SAMPLE_S = 60.0
# A search of a known bug is given up at this many times the usual cost of its results.
_PATIENCE = 3


def night_of(job: Job) -> str:
    """The night whose share of the workers a fuzzing job uses. It is empty for any other job.

    Campaigns outside a night count as one night if they fuzz the same build on the same network.
    """
    return (job.part_of or job.campaign.plan) if job.campaign else ""


def _line_up(lines: dict[str, dict[str, None]], key: str, job: Job, is_in_line: bool) -> None:
    """Takes the job out of the line `key`, and puts it at the end if it belongs there."""
    line = lines.setdefault(key, {})
    line.pop(job.job, None)
    if is_in_line:
        line[job.job] = None
    if not line:
        del lines[key]


@dataclass
class _Pile:
    """What the farm has done so far about one set of similar failures.

    They are failures of one build whose diagnoses before minimizing agree on what went wrong.
    """

    waiting: dict[Traits, dict[str, Job]] = field(default_factory=dict)  # the oldest first
    failures: int = 0
    searched: dict[str, Traits] = field(default_factory=dict)  # by job
    results_s: dict[str, float] = field(default_factory=dict)  # the cost of each result, by job
    fruitless: set[str] = field(default_factory=set)  # searched in front, with no result so far

    @property
    def tries_left(self) -> int:
        """How many more of these similar failures may be minimized at once, as a possible new bug.

        There are TRIES_IN_FRONT tries to begin with, and each minimized result earns one more.
        """
        return TRIES_IN_FRONT + len(self.results_s) - len(self.fruitless)

    def is_due_for_a_sample(self, could_confirm: bool) -> bool:
        """Whether one more of these similar failures should be minimized, as a spot check.

        The number minimized grows with the square root of the number of failures. It may be twice
        as large if `could_confirm`, which says that this failure could confirm an unusual
        earlier result.
        """
        return len(self.searched) ** 2 < 2 * self.failures * (4 if could_confirm else 1)

    def unlikeness(self, traits: Traits) -> tuple[int, int]:
        """A sort key that is highest for the failure least like those that have been minimized
        already.

        `traits` are the circumstances in which the failure began, such as a takeover or a lost
        write. The key counts how many of them differ from those of the closest minimized failure.
        In a tie, the failure with fewer circumstances wins, since it is the easiest to minimize.
        """
        distances = (len(traits ^ other) for other in set(self.searched.values()))
        return min(distances, default=0), -len(traits)


class Backlog:
    def __init__(self) -> None:
        # By group, the oldest first: the searches and replays that must all be done.
        self.lines: dict[str, dict[str, None]] = {}
        self.campaigns: dict[str, dict[str, None]] = {}  # the waiting ones, by `night_of`
        self.held: dict[str, Job] = {}  # the jobs that some coordinator is at work on
        self._piles: dict[LookAlikes, _Pile] = defaultdict(_Pile)
        self._with_waiting: dict[LookAlikes, _Pile] = {}
        self._searched: dict[str, set[str]] = defaultdict(set)  # jobs, by group
        self._guessed: dict[str, _Pile] = {}  # by job, while its first diagnosis is unchecked
        self._explanations = Explanations()
        # By target and then by bug, so that a common bug does not outweigh all the others.
        self._needed_kinds: dict[str, dict[str, tuple[str, ...]]] = defaultdict(dict)

    def take_job(self, job: Job) -> None:
        is_waiting = job.is_open and job.owner is None and not job.night
        if job.owner is None:
            self.held.pop(job.job, None)
        else:
            self.held[job.job] = job
        if job.group == CAMPAIGNS:
            _line_up(self.campaigns, night_of(job), job, is_waiting)
        else:
            _line_up(self.lines, job.group, job, is_waiting and not job.needs_no_search)
        if job.kind == "minimize":
            self._take_failure(job, is_waiting)
        if job.state == "done" and job.pattern:
            self._needed_kinds[job.project][job.pattern] = job.needed_kinds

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
        pile.failures += job.version == 1
        if (guessed := self._guessed.pop(job.job, pile)) is not pile:
            # Its first diagnosis was false, so its search says nothing about those failures.
            guessed.searched.pop(job.job, None)
            guessed.fruitless.discard(job.job)
        if job.guessed_by and job.is_open:
            self._guessed[job.job] = pile
        if job.was_searched:
            pile.searched[job.job] = traits
            self._searched[job.group].add(job.job)
        if self._explanations.take_job(job):
            pile.fruitless.discard(job.job)
            pile.results_s[job.job] = job.worker_s
        elif job.lane == "front":
            pile.fruitless.add(job.job)
        alike = pile.waiting.setdefault(traits, {})
        alike.pop(job.job, None)
        if is_waiting:
            alike[job.job] = job
        if not alike:
            del pile.waiting[traits]
        if not pile.waiting:
            del self._with_waiting[key]

    def ahead_of(self, job: Job) -> int | None:
        """How many jobs for similar failures are queued ahead of this one.

        None if it is not queued.
        """
        is_campaign = job.group == CAMPAIGNS
        lines, key = (self.campaigns, night_of(job)) if is_campaign else (self.lines, job.group)
        line = list(lines.get(key, ()))
        return line.index(job.job) if job.job in line else None

    def waits_for_look_alikes(self, job: Job) -> bool:
        """Whether this failure is queued behind a search whose result may explain it."""
        key = look_alikes_of(job)
        is_behind = any(look_alikes_of(other) == key for other in self.held.values())
        return is_behind and job.is_open and job.owner is None and job.needs_no_search

    def maybe_new(self, held: Iterable[Job], most_alike: int, most: int) -> list[Job]:
        """The waiting failures that should be minimized now, because they may be new bugs.

        These are failures that no minimized trace so far accounts for. Similar failures are mostly
        of one bug, so at most `most_alike` of them are minimized at a time. It is better to finish
        a few jobs than to begin many, so there are at most `most` in all, and the kinds of
        violation that have been minimized least go first. A kind that has never been minimized does
        not wait. Nor does a job that has gone on for long keep others waiting.
        """
        fresh = (job for job in held if job.is_active and job.replays < REPLAYS_OF_MOST)
        in_front = Counter(look_alikes_of(job) for job in fresh if job.lane == "front")
        chosen: list[Job] = []
        for key, pile in self._with_waiting.items():
            places = min(most_alike - in_front[key], pile.tries_left)
            unexplained = [each for each in pile.waiting if not self._explanations.of(key, each)]
            unexplained.sort(key=pile.unlikeness, reverse=True)
            jobs = [job for traits in unexplained for job in pile.waiting[traits].values()]
            # A bug may need all that a known one does, and more. A submitted trace is searched
            # anyway, so it goes early if it has a trait that no searched look-alike had.
            seen = Traits().union(*pile.searched.values())
            odd = (pile.waiting[it] for it in pile.waiting if it - seen and it not in unexplained)
            jobs += [job for alike in odd for job in alike.values() if not job.needs_no_search]
            # A submitted trace that has had its turn waits in the line of its group.
            may_go = (job for job in jobs if job.needs_no_search or not job.set_aside)
            chosen += islice(may_go, max(places, 0))
        chosen.sort(key=lambda job: (len(self._searched[job.group]), job.submitted_unix_s, job.job))
        room = most - in_front.total()
        return [job for at, job in enumerate(chosen) if at < room or not self._searched[job.group]]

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
            for traits, alike in pile.waiting.items():
                if not is_given_up and not self._explanations.of(key, traits):
                    continue
                jobs = [job for job in alike.values() if job.needs_no_search]
                is_fresh = jobs and now_unix_s - jobs[-1].submitted_unix_s < WAIT_FOR_SAMPLE_S
                may_wait = is_fresh or (jobs and self._lacks_a_second_result(key, traits))
                confirms = self._explanations.could_confirm(key, traits)
                if may_wait and pile.is_due_for_a_sample(confirms) and not jobs[-1].set_aside:
                    fresh[confirms, pile.unlikeness(traits)] = jobs.pop()
                left_out += jobs
            ranked += [fresh[max(fresh)]] if fresh else []
        return sorted(
            ranked, key=lambda job: len(self._piles[look_alikes_of(job)].searched)
        ), left_out

    def is_not_worth_more(self, job: Job) -> bool:
        """Whether to give up minimizing a failure that the fuzzer found, because it costs too much.

        A failure of a known bug is given up once it has taken far more worker time than similar
        failures did. If it would then be counted under no bug, it first gets REPLAYS_IN_A_TURN
        replays. Any other spot check is given up after that many.
        """
        key, has_had_its_turn = look_alikes_of(job), job.replays > REPLAYS_IN_A_TURN
        if not job.needs_no_search or not self.explanation_of(job):
            return job.needs_no_search and job.lane == "sample" and has_had_its_turn
        if self._lacks_a_second_result(key, job.traits) and not has_had_its_turn:
            return False
        return job.worker_s > _PATIENCE * fmean(self._piles[key].results_s.values())

    def _lacks_a_second_result(self, key: LookAlikes, traits: Traits) -> bool:
        """Whether a result explains such failures, but too few do to count them under its bug."""
        jobs = self._explanations.of(key, traits)
        return bool(jobs) and not self._explanations.are_enough(jobs)

    def explanation_of(self, job: Job) -> str | None:
        """The id of the first job whose minimized trace seems to show the same bug as this failure.

        Returns None if there is no such job.
        """
        return next(iter(self._explanations.of(look_alikes_of(job), job.traits)), None)
