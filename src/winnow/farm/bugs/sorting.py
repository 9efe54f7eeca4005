"""Decides which bug each failure belongs to. No I/O.

Failures lie in *piles*, and a bug is one pile together with those that users have merged into it.

1. A failure starts in the pile for its kind of violation (the job's `group`), which is listed as
   unsorted.
2. Once it has been minimized, it moves to the pile of the result's *pattern*, which is the
   controller's mistake and its circumstances (`diagnosis/pattern.py`), less any faults that
   replays have shown to be mere helpers (`walking.py`). If the search may have slipped to another
   bug, a second job keeps the failure in sight (`second_search.py`).
3. A failure that has matched a result (`matching.py`) goes with that. Any other that was never
   minimized joins the results that explain it, once there are two, counting their matches (one,
   for a crash with a stack). If they are of different bugs it stays unsorted. If its trace is
   minimized after all, it goes with that result.
4. A failure that has been split off stays in the pile that was made for it (`splits.py`).

The answer depends on the jobs' records and on the log of users' decisions, each in the order in
which it was written, and not on how the two are interleaved. So every coordinator gives the same
one, also after a crash.
"""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable
from functools import cache
from operator import attrgetter
from sys import intern
from typing import NamedTuple, get_args

from msgspec.structs import replace

from winnow.diagnosis.record import digest
from winnow.farm.bugs import records
from winnow.farm.bugs.builds import Builds
from winnow.farm.bugs.explaining import Explanations, LookAlikes, Traits, look_alikes_of
from winnow.farm.bugs.facts import BuildFacts
from winnow.farm.bugs.mutes import Mutes
from winnow.farm.bugs.notes import Notes
from winnow.farm.bugs.records import Bug, BugState, Entry, Failure, News
from winnow.farm.bugs.splits import TRACE_DIGITS, Splits
from winnow.farm.bugs.states import standing_of
from winnow.farm.model.jobs import OPEN_STATES, Freeze, Job, NotFoundError
from winnow.trace.targets.build import Build

_STATE_ORDER = get_args(BugState)
_MOST_ROADS = 8
# So many of the failures before a new one are searched for one that is like it.
_LOOKED_BACK = 50


class _Member(NamedTuple):
    """One failure, with the facts from its job that decide which bug it belongs to."""

    look_alikes: LookAlikes
    traits: Traits  # of its first guess
    failure: Failure
    symptom: str
    mistake: str
    doubt: str
    trace: str
    own_pile: str  # that of its result, or else that of its violation
    group: str
    target: str
    invariant: str
    duplicate_of: str = ""  # only if it has matched that job, or has no first guess to go by

    @property
    def road(self) -> tuple[str, str | None]:
        return self.own_pile, self.failure.shape


class _Summary(NamedTuple):
    """All that is known of a bug, apart from what depends on which failures count as recent."""

    bug: Bug
    failures: list[Failure]  # oldest first
    news: list[News]  # of its fixes and returns
    seen_in: set[tuple[str, bool]]  # as in `BugStanding`
    best_of_parts: Callable[[], set[str]]  # worked out only if a retention asks
    roads: Counter[str]
    best_results: dict[tuple[str, str, Build | None], Failure]  # by pile, road and build
    unmet_needs: dict[tuple[Build, float, float], str]  # the answers that have been worked out


class Sorter:
    def __init__(self) -> None:
        self.builds = Builds()
        self._members: dict[str, _Member] = {}  # these two by job
        self._pile_of: dict[str, str] = {}
        self.facts = BuildFacts(self._pile_of)
        self._notes = Notes()
        self._decided_unix_s = 0.0  # the time of the latest check, merge or night
        self._splits = Splits()
        self._piles: dict[str, set[str]] = defaultdict(set)
        self._merged_into: dict[str, str] = {}
        self.mutes = Mutes(self._pile_of, self._merged_into)
        self._emptied: set[str] = set()  # these stay merged into the bugs that took their failures
        self._explanations = Explanations()
        self._minimized_by: dict[str, str] = {}  # the job that has a result, by trace
        self._ended: dict[LookAlikes, list[str]] = defaultdict(list)  # results and duplicates
        self._known_looks: set[tuple[str, str]] = set()  # the targets and signatures of results
        self._early_matches: dict[str, list[Job]] = defaultdict(list)  # by their unread results
        self._announced: set[str] = set()
        self._summaries: dict[str, _Summary] = {}

    def take_job(self, job: Job) -> None:
        self._take_build_of(job)
        if job.kind != "minimize":
            return
        before, member = self._members.get(job.job), _member_of(job)
        if before and before._replace(duplicate_of="") == member:
            return
        if job.duplicate_of in self._members and not job.first_guess:  # by an earlier version
            own_pile = self._members[job.duplicate_of].own_pile
            member = member._replace(own_pile=own_pile, duplicate_of=job.duplicate_of)
        self._members[job.job] = member
        self.mutes.take_job(job)
        if job.state in ("done", "duplicate"):
            self._ended[member.look_alikes].append(job.job)
        if member.failure.shape is None or job.doubt:  # it says nothing of what its trace shows
            self._file([job.job])
            if job.is_a_match:
                self._take_match(job)
            return
        self._explanations.take_job(job)
        self._known_looks.add((member.target, member.look_alikes.signature))
        self._minimized_by.setdefault(member.trace, job.job)
        has_new_road = self._splits.take_result(member.trace, member.road)
        self._file([job.job])
        others = self._members if has_new_road else self._ended[member.look_alikes]
        self._file(others, are_unchanged=True)
        for each in self._early_matches.pop(job.job, ()):
            self._take_match(each)

    def _take_build_of(self, job: Job) -> None:
        # A replay may be of a pull request, which says nothing of when that code was merged.
        if job.build and job.kind != "replay":
            self._take_build(job.build, job.recorded_unix_s or job.submitted_unix_s)

    def _take_build(self, build: Build, unix_s: float) -> None:
        if self.builds.take(build, unix_s):
            self._summaries.clear()

    def _take_match(self, job: Job) -> None:
        result = self._members.get(job.duplicate_of or "")
        if result is None or result.failure.shape is None:
            self._early_matches[job.duplicate_of or ""].append(job)
            return
        member = self._members[job.job]._replace(duplicate_of=result.failure.job)
        self._members[job.job] = member
        self._explanations.take_job(job)
        self._known_looks.add((member.target, member.look_alikes.signature))
        self._file(self._ended[member.look_alikes], are_unchanged=True)

    def take_packed(self, like: Job, count: int) -> None:
        """Counts so many failures that lie in packs, in place of any earlier count of them.

        `like` is the record that stands for them all (packs/counts.py). They are filed as one
        duplicate with that record would be.
        """
        before, member = self._members.get(like.job), _member_of(like)
        member = member._replace(failure=replace(member.failure, is_packed=True, count=count))
        if before is None and count:
            self._take_build_of(like)
            self._members[like.job] = member
            self._ended[member.look_alikes].append(like.job)
            self._file([like.job])
        elif before and count:
            self._members[like.job] = member
            self._recount(before.failure, member.failure)
        elif before:
            pile = self._pile_of.pop(like.job)
            self._ended[self._members.pop(like.job).look_alikes].remove(like.job)
            self._take_out(like.job, pile)
            self._summaries.pop(self.resolve(pile), None)

    def take_entry(self, entry: Entry) -> None:
        decision = entry.decision
        about = decision.out_of if isinstance(decision, records.Split) else ""
        bug = self.resolve(about or getattr(decision, "bug", ""))
        piles = bug, *self._merged_with(bug)
        self.facts.take_entry(entry, piles)
        self._notes.take_entry(entry, piles)
        self.mutes.take_entry(entry)
        is_a_night = isinstance(decision, records.Stored) and decision.is_nights
        if isinstance(decision, records.Checked | records.Merged) or is_a_night:
            self._decided_unix_s = max(self._decided_unix_s, entry.unix_s)
        # Each night makes a check for each known bug, so only what may have changed is summed anew.
        self._summaries.pop(bug, None)
        match decision:
            case records.Checked(check=check):
                self._take_build(check.checked_build, entry.unix_s)
                for job in decision.named_jobs:
                    self._summaries.pop(self.bug_of(job) or "", None)
            case records.Stored(stored, is_nights):
                self._take_build(stored.build, entry.unix_s)
                self.builds.take_stored(stored, is_nights, entry.unix_s)
                if is_nights:
                    self._summaries.clear()
            case records.Announced(bug, ""):
                self._announced.add(bug)
            case records.Merged(bug, into) if self.resolve(bug) != self.resolve(into):
                self._merged_into[self.resolve(bug)] = self.resolve(into)
            case records.Unmerged(bug):
                for pile in self._merged_into.keys() - self._emptied:
                    if self._merged_into[pile] == bug:
                        del self._merged_into[pile]
            case records.Split() as split:
                self._take_split(split, entry.unix_s)
        if isinstance(decision, records.Merged | records.Unmerged | records.Split):
            self._summaries.clear()
            self._file(self._members)

    def _take_split(self, split: records.Split, unix_s: float) -> None:
        if not split.is_news:
            self._announced.add(split.bug)  # whoever made it knows of it
        if split.with_roads and not split.roads:
            named = filter(None, map(self._members.get, split.jobs))
            done = (it for it in named if it.failure.shape and it.failure.ended_unix_s <= unix_s)
            split = replace(split, roads=tuple(each.road for each in done))
        self._splits.take_split(split)
        self._emptied.update(split.emptied)
        for pile in self._merged_into.keys() - self._emptied:
            if self._merged_into[pile] in split.emptied:
                self._merged_into[pile] = split.out_of
        self._merged_into |= dict.fromkeys(split.emptied, split.bug)
        for each in self._members.values() if split.traces else ():
            if each.failure.shape and not each.failure.is_in_doubt:
                self._splits.take_result(each.trace, each.road)

    def split_of(
        self, made: str, bug: str, jobs: tuple[str, ...], with_roads: bool, is_news: bool
    ) -> records.Split:
        """The decision that makes a bug of these jobs, with all that they stand for just now.

        A user who takes out every result of a road means its later results too.
        """
        named = [self._members[job] for job in jobs]
        roads = tuple(dict.fromkeys(it.road for it in named if it.failure.shape))
        if not with_roads:
            staying = {each.job for each in self.failures(bug)}.difference(jobs)
            kept = {self._members[job].road for job in staying}
            roads = tuple(road for road in roads if road not in kept and not is_news)
        # A job that a user has moved here may be of a road that leads to another bug.
        if any(self.resolve(self._splits.pile_of_road(it) or it[0]) != bug for it in roads):
            roads = ()
        traces = tuple(
            each.trace[:TRACE_DIGITS]
            for each in named
            if is_news
            and each.failure.state == "duplicate"
            and each.trace not in self._minimized_by
        )
        results = (each.job for each in self.failures(bug) if traces and each.shape)
        left = tuple(dict.fromkeys(self._members[job].road for job in results))
        return records.Split(made, jobs, bool(roads), bug, is_news, roads, traces, left)

    def may_be_of(self, bug: str, job: str) -> bool:
        """Whether the failure is listed under the bug, or is unsorted though the bug explains it.

        A duplicate becomes unsorted when a fix splits the results that explained it.
        """
        if (member := self._members.get(job)) and self._is_unsorted_duplicate(member):
            explaining = self._bugs_that_explain(member.look_alikes, member.traits)
            return bug in (member.group, *explaining)
        return self.bug_of(job) == bug

    def taken_only_for(self, bugs: set[str], jobs: Iterable[str]) -> set[str]:
        """Those of the failures that have no result, and are taken for no other bug than these."""
        members = filter(None, map(self._members.get, jobs if bugs else ()))
        guessed = (each.failure.job for each in members if not each.failure.shape)
        return {job for job in guessed if self._possible_bugs_of(job) <= bugs}

    def results_like(self, job: str) -> list[str]:
        """The jobs whose results explain this failure, unless replays of it have shown more."""
        member = self._members[job]
        is_known = member.trace in self._minimized_by or member.duplicate_of
        return [] if is_known else self._explanations.of(member.look_alikes, member.traits)

    def is_waited_for(self, job: Job) -> bool:
        """Whether this search may find a new bug, or sort failures that stay unsorted without."""
        jobs = self._explanations.of(look_alikes_of(job), job.traits)
        is_a_witness = job.is_for_a_match or (jobs and not self._explanations.are_enough(jobs))
        return job.lane == "front" or (job.lane == "sample" and bool(is_a_witness))

    def _possible_bugs_of(self, job: str) -> set[str | None]:
        """The bug of a failure, or all that explain it if only their number leaves it unsorted."""
        member = self._members[job]
        jobs = self._explanations.of(member.look_alikes, member.traits)
        is_unsorted = self._is_unsorted_duplicate(member)
        return {*map(self.bug_of, jobs if is_unsorted and len(jobs) > 1 else [job])}

    def beyond_mute(self, bug: Bug) -> list[str]:
        """The jobs of a muted bug's results that no mute covers.

        Later results of a trigger that a user has split off still come here, so the mute of the bug
        that it went to counts too.
        """
        jobs = self.mutes.uncovered(bug.bug, self.failures(bug.bug)) if bug.muted else []
        piles = {self._members[job].own_pile for job in jobs}
        split_off = filter(None, map(self._members.get, self._splits.of_jobs if jobs else ()))
        for pile in {self._pile_of[it.failure.job] for it in split_off if it.own_pile in piles}:
            other = self._summary(pile)
            if other.bug.state == "muted":
                jobs = self.mutes.uncovered_among(jobs, other.bug.bug, other.failures)
        return jobs

    def is_muted_elsewhere(self, bug: Bug) -> bool:
        """Whether these are unexamined duplicates that a fix has set apart, and each has since been
        minimized to a result that the mute of an unrelated open bug covers.
        """

        if bug.split_unix_s is None or bug.fixed_build:
            return False
        related = {bug.bug, *map(self.resolve, bug.split_from)}

        def is_covered(failure: Failure) -> bool:
            trace = self._members[failure.job].trace
            job = self._minimized_by.get(trace) if self._splits.has_trace(trace) else None
            if job is None or (pile := self._members[job].own_pile) not in self._piles:
                return False
            other = self._summary(pile)
            is_muted = other.bug.state == "muted" and other.bug.bug not in related
            return is_muted and not self.mutes.uncovered_among([job], other.bug.bug, other.failures)

        return all(map(is_covered, self.failures(bug.bug)))

    def unsorted_duplicates(self, bug: str) -> list[records.UnsortedDuplicate]:
        """The failures that may be of this bug, though they are not listed under it."""
        explained_by, found = cache(self._bugs_that_explain), []
        members = (self._members[each.job] for each in self.failures(bug))
        looks = {it.look_alikes for it in members if it.failure.shape or it.duplicate_of}
        alike = (self._members[job] for each in looks for job in self._ended[each])
        for member in filter(self._is_unsorted_duplicate, alike):
            if bug in (results := explained_by(member.look_alikes, member.traits)):
                rivals = tuple(sorted(job for other, job in results.items() if other != bug))
                found.append(records.UnsortedDuplicate(member.failure, rivals))
        return sorted(found, key=lambda each: _order_of(each.failure), reverse=True)

    def _is_unsorted_duplicate(self, member: _Member) -> bool:
        failure = member.failure
        return failure.state == "duplicate" and self._pile_of[failure.job] == member.group

    def _bugs_that_explain(self, look_alikes: LookAlikes, traits: Traits) -> dict[str | None, str]:
        """Gives for each of them the job of its best result that does so."""
        results = (self._members[job].failure for job in self._explanations.of(look_alikes, traits))
        best_last = sorted(results, key=lambda each: (_size_of(each), each.job), reverse=True)
        return {self.bug_of(each.job): each.job for each in best_last}

    def runs_since(self, since_unix_s: float) -> int:
        """Counts the failing runs of that time. One that has had several searches counts once."""
        runs = (it for it in self._members.values() if it.failure.count)
        recent = (it for it in runs if it.failure.submitted_unix_s >= since_unix_s)
        return sum({it.trace or it.failure.job: it.failure.count for it in recent}.values())

    def resolve(self, bug: str) -> str:
        """The current id of a bug.

        If it has been merged, that is the id of the bug that it went into.
        """
        while bug in self._merged_into:
            bug = self._merged_into[bug]
        return bug

    def _merged_with(self, bug: str) -> list[str]:
        return sorted(pile for pile in self._merged_into if self.resolve(pile) == bug)

    def ids(self) -> set[str]:
        """The ids of all bugs, including those that have been merged into others."""
        return {*self._piles, *self._merged_into}

    def bug_of(self, job: str) -> str | None:
        return self.resolve(self._pile_of[job]) if job in self._members else None

    def searched_among(self, jobs: Iterable[str]) -> list[str]:
        """Leaves out the failures that ended with no replay, which are most of a night's."""
        members = filter(None, map(self._members.get, jobs))
        return [each.failure.job for each in members if not each.failure.is_unexamined]

    def unlike_any_result(self, jobs: Iterable[str]) -> set[str]:
        """The entries of those failures whose first guess no minimized failure of any build had.

        Many bugs share one kind of violation, so that alone does not make a failure a known one.
        """
        return {
            self.resolve(self._pile_of[each.failure.job])
            for each in filter(None, map(self._members.get, jobs))
            if (each.target, each.look_alikes.signature) not in self._known_looks
        }

    def bugs(self, since_unix_s: float) -> list[Bug]:
        """Lists all bugs, with those that need attention first, and among those the most varied.

        So the commonest bug of each violation is listed before the second commonest of any, and a
        reader who stops early has seen every kind of failure.
        """
        bugs = [self.bug(each, since_unix_s) for each in set(map(self.resolve, self._piles))]
        bugs.sort(key=lambda bug: (-bug.failures, bug.inputs or 0, bug.bug))
        listed: Counter[tuple[str, str]] = Counter()

        def rank(bug: Bug) -> tuple[int, ...]:
            likenesses = (bug.state, bug.group), (bug.state, bug.invariant)
            listed.update(likenesses)
            return _STATE_ORDER.index(bug.state), *(listed[each] for each in likenesses)

        return sorted(bugs, key=rank)

    def bug(self, bug: str, since_unix_s: float) -> Bug:
        found, failures, *_ = self._summary(bug)
        earlier = bisect_left(failures, since_unix_s, key=lambda each: each.submitted_unix_s)
        state = "new" if found.state == "ongoing" and not earlier else found.state
        recent = sum(each.count for each in failures[earlier:])
        return replace(found, state=state, recent_failures=recent)

    def failures(self, bug: str) -> list[Failure]:
        """The failures that belong to a bug, the newest first."""
        return self._summary(bug).failures[::-1]

    def was_seen_in(self, bug: str, build: Build | None, with_upgrades: bool = False) -> bool:
        """Whether a failure or a check has shown the bug in this build, under any label.

        A run in which an older build was upgraded to it counts only `with_upgrades`.
        """
        seen_in = self._summary(bug).seen_in
        return any(build and (build.digest, each) in seen_in for each in (False, with_upgrades))

    def digests_with(self, bug: str) -> list[str]:
        return sorted(it for it, is_mixed in self._summary(bug).seen_in if not is_mixed)

    def unmet_needs(self, bug: str, build: Build, began_unix_s: float, since_unix_s: float) -> str:
        """A digest of what `BuildFacts.unmet_needs` gives for the bug, or "" if it has none."""
        summary, asked = self._summary(bug), (build, began_unix_s, since_unix_s)
        if asked not in summary.unmet_needs:
            needs = self.facts.unmet_needs(summary.failures, *asked)
            summary.unmet_needs[asked] = (
                digest(summary.bug.bug, sorted(needs.items())) if needs else ""
            )
        return summary.unmet_needs[asked]

    def groups_of(self, bug: str) -> set[str]:
        """The kinds of violation that its failures have."""
        return {self._members[each.job].group for each in self._summary(bug).failures}

    def is_best_of_a_part(self, job: str) -> bool:
        """Whether this is the best job of its bug, or would be that of a bug which is made by
        undoing a merge or by splitting off a road.
        """
        return job in self._members and job in self._summary(self._pile_of[job]).best_of_parts()

    def emptied_by(self, split: records.Split) -> tuple[str, ...]:
        """The bugs in which no failure is sure to stay: the one that is split, or merged ones.

        A duplicate is not sure to, since it follows the results that explain it.
        """

        def keeps_one(
            pile: str, jobs: Iterable[str], roads: Collection[records.RoadInPile]
        ) -> bool:
            left = (self._members[job] for job in self._piles.get(pile, set()).difference(jobs))
            return any(
                each.failure.job in self._splits.of_jobs
                or (each.failure.state != "duplicate" and each.road not in roads)
                for each in left
            )

        merged = (it for it in self._summary(split.out_of).bug.merged if keeps_one(it, (), ()))
        piles = split.out_of, *merged
        return tuple(it for it in piles if not keeps_one(it, split.jobs, split.roads))

    def news(self) -> list[News]:
        """The announcements that the webhook has yet to be sent: bugs that are new, fixed or back.

        Each bug's announcements are in order. A muted bug has none.
        """
        told, news = set(map(self.resolve, self._announced)), []
        for bug in sorted(set(map(self.resolve, self._piles))):
            summary = self._summary(bug)
            is_new = summary.bug.state != "unsorted" and bug not in told
            first = [News(bug, "new-bug")] if is_new else []
            later = self._notes.unannounced(summary.bug, summary.news)
            news += [] if summary.bug.muted else first + later
        return news

    def _file(self, jobs: Collection[str], *, are_unchanged: bool = False) -> None:
        """Works out anew which bug each of these jobs' failures belongs to.

        Minimized failures are placed first, since one that was never minimized goes to the same bug
        as the minimized ones that resemble it.
        """
        explained_by = cache(self._pile_that_explains)
        for job in sorted(jobs, key=lambda each: self._members[each].failure.shape is None):
            member = self._members[job]
            pile = self._splits.pile_of(job, member.trace, member.road)
            if member.failure.state == "duplicate":
                pile = pile or self._pile_of.get(self._minimized_by.get(member.trace, ""))
                pile = pile or self._pile_of.get(member.duplicate_of)
                pile = pile or explained_by(member.look_alikes, member.traits)
            if not are_unchanged or self._pile_of[job] != (pile or member.own_pile):
                self._move(job, pile or member.own_pile)

    def _pile_that_explains(self, look_alikes: LookAlikes, traits: Traits) -> str | None:
        """The bug under which to list a failure that was never minimized, or None if that is
        unsure.

        The minimized failures that account for it must be enough, and must agree.
        """
        jobs = self._explanations.of(look_alikes, traits)
        # A trace that a fix has set apart differs from its look-alikes, since those have passed.
        jobs = [job for job in jobs if not self._splits.has_trace(self._members[job].trace)]
        return self._common_pile(jobs) if self._explanations.are_enough(jobs) else None

    def _common_pile(self, jobs: Iterable[str]) -> str | None:
        """The pile of the bug that all these jobs' failures belong to, if there is one."""
        piles = [self._pile_of.get(job) or self._members[job].own_pile for job in jobs]
        return min(piles) if len({*map(self.resolve, piles)}) == 1 else None

    def _move(self, job: str, pile: str) -> None:
        was_in = self._pile_of.get(job)
        is_added = (was_in and self.resolve(was_in)) != self.resolve(pile) and self._add(job, pile)
        self._take_out(job, was_in or pile)
        self._pile_of[job] = pile
        self._piles[pile].add(job)
        for each in filter(None, (was_in, None if is_added else pile)):
            self._summaries.pop(self.resolve(each), None)

    def _take_out(self, job: str, pile: str) -> None:
        self._piles[pile].discard(job)
        if not self._piles[pile]:
            del self._piles[pile]

    def _recount(self, before: Failure, failure: Failure) -> None:
        """Brings a bug's summary up to date with a new count of packed failures."""
        if summary := self._summaries.get(self.resolve(self._pile_of[failure.job])):
            summary.unmet_needs.clear()
            bug, failures, more = summary.bug, summary.failures, failure.count - before.count
            failures[bisect_left(failures, _order_of(before), key=_order_of)] = failure
            bug = replace(
                bug,
                failures=bug.failures + more,
                unexamined=bug.unexamined + more,
                last_unix_s=max(bug.last_unix_s, _last_seen(failure)),
            )
            self._summaries[bug.bug] = summary._replace(bug=bug)

    def _add(self, job: str, pile: str) -> bool:
        """Counts a failure in the summary of a bug that lacks it, if only the counts can change.

        Otherwise it returns False, and the bug must be summed up anew from all its failures. Nearly
        all of a night's duplicates and results have an earlier one that is just alike.
        """
        summary, failure = self._summaries.get(self.resolve(pile)), self._members[job].failure
        if summary is None or failure.is_by_skipping or failure.is_second_search:
            return False
        bug, failures = summary.bug, summary.failures
        if bug.is_by_skipping or bug.freeze:
            return False
        position = bisect_left(failures, _order_of(failure), key=_order_of)
        alike = failures[max(position - _LOOKED_BACK, 0) : position]
        if failure.shape:
            best = summary.best_results.get((pile, failure.shape, failure.build))
            is_later = failure.ended_unix_s >= (bug.listed_unix_s or 0)
            alike = [best] if best and is_later and _order_of(best) < _order_of(failure) else []
        if not any(
            self._pile_of[earlier.job] == pile
            and _size_of(earlier) <= _size_of(failure)
            and self._adds_nothing(failure, earlier)
            for earlier in reversed(alike)
        ):
            return False
        failures.insert(position, failure)
        summary.unmet_needs.clear()
        summary.roads.update(filter(None, [failure.shape]))
        bug = replace(
            bug,
            failures=bug.failures + failure.count,
            unexamined=bug.unexamined + failure.is_unexamined * failure.count,
            roads=_commonest(summary.roads),
            open_jobs=bug.open_jobs + (failure.state in OPEN_STATES),
            last_unix_s=max(bug.last_unix_s, _last_seen(failure)),
        )
        self._summaries[bug.bug] = summary._replace(bug=bug)
        return True

    def _adds_nothing(self, failure: Failure, earlier: Failure) -> bool:
        """Whether a failure cannot change the state of a bug that has the `earlier` one.

        That is so if both are of one build, and the earlier came after every check, merge and
        night. Whatever fix this one could undo, the earlier has then undone already.
        """
        is_recent = min(earlier.submitted_unix_s, earlier.recorded_unix_s) > self._decided_unix_s
        ran = attrgetter("build", "is_of_an_upgrade")
        return is_recent and ran(failure) == ran(earlier) and not self.facts.of_job(failure.job)

    def _summary(self, asked: str) -> _Summary:
        bug = self.resolve(asked)
        if bug not in self._summaries:
            merged = self._merged_with(bug)
            members = [
                self._members[job] for pile in (bug, *merged) for job in self._piles.get(pile, ())
            ]
            if not members:
                raise NotFoundError(f"there is no bug {asked} (`winnow bugs` lists them)")
            self._summaries[bug] = self._summarize(bug, merged, members)
        return self._summaries[bug]

    def _summarize(self, bug: str, merged: list[str], members: list[_Member]) -> _Summary:
        members.sort(key=lambda each: _order_of(each.failure))
        failures = [each.failure for each in members]
        best = min(members, key=lambda each: _size_of(each.failure))
        roads = Counter(each.shape for each in failures if each.shape)
        noted = _noted_among(failures, self._notes.noted_unix_s(bug)) or best.failure
        is_apart = noted.shape != best.failure.shape
        merged_jobs = tuple(self._best_of_piles(members)[1:]) if merged else ()
        summary = Bug(
            bug=bug,
            state="unsorted" if bug == best.group else "ongoing",
            target=best.target,
            other_targets=tuple(sorted({each.target for each in members} - {best.target})),
            invariant=best.invariant,
            symptom=best.symptom,
            shape=best.failure.shape,
            group=best.group,
            failures=sum(each.count for each in failures),
            unexamined=sum(each.count for each in failures if each.is_unexamined),
            second_searches=sum(each.is_second_search for each in failures),
            mistake=best.mistake,
            shapes=len(roads),
            roads=_commonest(roads),
            open_jobs=sum(each.state in OPEN_STATES for each in failures),
            first_unix_s=failures[0].submitted_unix_s,
            last_unix_s=max(map(_last_seen, failures)),
            job=best.failure.job,
            inputs=best.failure.inputs,
            orderings=best.failure.orderings,
            repeat=best.failure.repeat,
            merged=tuple(merged),
            merged_jobs=merged_jobs,
            merged_titles=tuple(filter(None, (self._members[it].mistake for it in merged_jobs))),
            noted_job=noted.job if is_apart else "",
            noted_shape=(noted.shape or "") if is_apart else "",
            doubt=best.doubt,
            listed_unix_s=min((each.ended_unix_s for each in failures if each.shape), default=None),
            is_by_skipping=bug == best.group and _are_by_skipping(members),
            freeze=_freeze_of_all(members) if bug == best.group else "",
        )
        summary, news, seen = standing_of(summary, failures, self._pile_of, self.facts, self.builds)
        summary = self._notes.added_to(summary)
        best_of_parts = cache(lambda: set() if bug == best.group else self._best_of_parts(members))
        best_results: dict[tuple[str, str, Build | None], Failure] = {}
        for each in sorted((each for each in failures if each.shape), key=_size_of):
            best_results.setdefault((self._pile_of[each.job], each.shape or "", each.build), each)
        return _Summary(summary, failures, news, seen, best_of_parts, roads, best_results, {})

    def _best_of_piles(self, members: list[_Member]) -> list[str]:
        return _best_of_each(members, lambda each: self._pile_of[each.failure.job])

    def _best_of_parts(self, members: list[_Member]) -> set[str]:
        results = [each for each in members if each.failure.shape]
        of_roads = _best_of_each(results, lambda it: (self._pile_of[it.failure.job], it.road))
        return {*self._best_of_piles(members), *of_roads}


def _noted_among(failures: list[Failure], noted_unix_s: float) -> Failure | None:
    """The best result of the road which was the best at that time, as a ticket describes it."""
    known = [each for each in failures if each.shape and each.ended_unix_s <= noted_unix_s]
    if not known:
        return None
    road = min(known, key=_size_of).shape
    return min((each for each in failures if each.shape == road), key=_size_of)


def _best_of_each(members: list[_Member], part_of: Callable[[_Member], object]) -> list[str]:
    """The best job of each part of these failures, with the best of all first."""
    best: dict[object, str] = {}
    for each in sorted(members, key=lambda each: _size_of(each.failure)):
        best.setdefault(part_of(each), each.failure.job)
    return list(best.values())


def _member_of(job: Job) -> _Member:
    """Takes from a job's record the facts that decide which bug its failure belongs to.

    The strings are interned to save memory, since thousands of failures have the same ones.
    """
    road, pile, mistake = None, job.group, ""
    # If a second search is in doubt too, nothing yet shows which bug the recording is.
    if job.shape and job.state == "done" and not (job.doubt and job.rules_out):
        road, mistake = intern(job.shape), job.mistake or ""
        # A result that an earlier release made has no pattern, and must keep its bug's id.
        pattern = job.pattern or job.form
        pile = digest(job.project, pattern) if pattern else digest(job.group, road)
    failure = Failure(
        job.job,
        job.state,
        job.submitted_unix_s,
        job.inputs,
        job.orderings,
        road,
        job.build,
        job.submitted_unix_s if job.recorded_unix_s is None else job.recorded_unix_s,
        is_in_doubt=bool(job.doubt),
        is_unexamined=job.state in ("duplicate", "not-certified") and not job.was_searched,
        ended_unix_s=job.ended_unix_s or job.submitted_unix_s,
        is_by_skipping=job.is_by_skipping,
        freeze=job.freeze,
        repeat=job.repeat,
        count=int(not job.is_second_search),
        is_second_search=job.is_second_search,
        is_of_an_upgrade=job.is_of_an_upgrade,
    )
    words = job.symptom, mistake, (road and job.doubt) or "", job.trace or "", pile, job.group
    names = job.target, job.invariant or ""
    return _Member(look_alikes_of(job), job.traits, failure, *map(intern, words + names))


def _are_by_skipping(members: list[_Member]) -> bool:
    """Whether nothing shows that any of these failures can happen in real time.

    One that was never replayed counts only if it was left out for looking like one that was.
    """
    looks = {each.look_alikes for each in members if each.failure.is_by_skipping}
    others = (each for each in members if not each.failure.is_by_skipping)
    return all(
        each.failure.is_unexamined
        and (each.failure.state == "not-certified" or each.failure.is_packed)
        and each.look_alikes in looks
        for each in others
    )


def _freeze_of_all(members: list[_Member]) -> Freeze:
    """One that was never replayed is blamed on its pause if it was left out for one that is."""
    if not all(each.failure.freeze for each in members):
        return ""
    looks = {each.look_alikes for each in members if each.failure.freeze == "blamed"}
    others = (each for each in members if each.failure.freeze != "blamed")
    are_alike = all(each.failure.is_unexamined and each.look_alikes in looks for each in others)
    return "blamed" if are_alike else "suspected"


def _commonest(roads: Counter[str]) -> tuple[records.Road, ...]:
    return tuple(records.Road(*each) for each in roads.most_common(_MOST_ROADS))


def _last_seen(failure: Failure) -> float:
    return failure.ended_unix_s if failure.is_packed else failure.submitted_unix_s


def _order_of(failure: Failure) -> tuple[float, str]:
    return failure.submitted_unix_s, failure.job


def _size_of(failure: Failure) -> tuple[bool, bool, bool, bool, float, int]:
    inputs = math.inf if failure.inputs is None else failure.inputs
    flaws = failure.shape is None, failure.is_packed, failure.is_in_doubt, failure.repeat > 1
    return *flaws, inputs, failure.orderings or 0
