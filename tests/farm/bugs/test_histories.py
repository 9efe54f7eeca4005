"""Plays random weeks of a team, and holds each word of the farm against what the builds truly have.

The team commits to its main line, forks branches from old and new commits, rolls back, retries and
rereads nights, lets two nights overlap, fuzzes upgrades, checks fixes, and merges, splits and mutes
bugs. Its labels are versions, commits, one constant word, or missing.

The oracle knows only which build has which cause, which build descends from which, and what it has
been told by earlier verdicts. Causes with one initial look alike, and so share an entry at first.
"""

import random
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Literal

import pytest
from msgspec.structs import replace

from tests.farm.bugs.direct import DirectClient, NoThreads
from tests.farm.bugs.project import Project, answer_by_the_truth, build, is_clean
from tests.farm.storage.access.memory import Contents
from winnow.farm.bugs.records import Bug, BugEdit, News
from winnow.farm.rechecks import known_bugs
from winnow.trace.errors import BadInputError
from winnow.trace.targets.build import Build, build_of
from winnow.trace.targets.target import Target

CAUSES = ("a1", "a2", "a3", "b1", "c1")
STEPS = (
    *("fail", "fail", "fail", "commit", "commit", "branch", "campaign", "fix", "fix"),
    *("begin", "begin", "check", "end", "end", "retry", "roll_back", "reread", "upgrade"),
    *("merge", "split", "unmerge", "mute"),
)
STEPS_IN_A_HISTORY = 30
HISTORIES_IN_A_TEST = 100


@dataclass(eq=False)
class Version:
    target: Target
    causes: set[str]
    parent: "Version | None"
    is_of_main: bool
    # The jobs that nights had reported when it got its first. A retry has the same.
    baseline: set[str] | None = None

    def descends_from(self, other: "Version") -> bool:
        return self is other or bool(self.parent and self.parent.descends_from(other))


@dataclass
class Night:
    job: str
    key: str
    version: Version
    fail_on: Literal["any", "new"]
    closed: set[str]  # the jobs of the bugs that had been closed when it began
    known: set[str]  # the jobs of the results that there were by then
    shown: set[str] = field(default_factory=set)  # those of the bugs that its verdict reported


class Team:
    def __init__(self, project: Project, seed: int) -> None:
        self.project, self.client, self.chance = project, project.client, random.Random(seed)
        self.labels = self.chance.choice(("versions", "commits", "main", ""))
        self.versions: list[Version] = []
        self.head = self._version(None, {*self.chance.sample(CAUSES, 3)}, is_of_main=True)
        self.current = self.head
        self.have_been_current = {self.head}
        self.results: dict[str, Version] = {}  # by job: the build in which it was recorded
        # The jobs that have been in a merge or a split, or that only a rereading has reported.
        self.of_unclear_age: set[str] = set()
        self.reported: set[str] = set()  # by the night that ended last, or before it
        self.open: list[Night] = []
        self.ended: list[Night] = []
        self.announced: list[News] = []
        self.begin()

    def _version(self, parent: Version | None, causes: set[str], *, is_of_main: bool) -> Version:
        number = len(self.versions)
        label = {
            "versions": f"v{number}" if is_of_main else f"pr-{number}",
            "commits": f"{self.chance.getrandbits(40):010x}",
        }.get(self.labels, self.labels)
        target = replace(build(f"build {number}", *sorted(causes)), label=label)
        self.versions.append(Version(target, causes, parent, is_of_main))
        return self.versions[-1]

    def _child_of(self, parent: Version, *, is_of_main: bool) -> Version:
        changed = self.chance.sample(CAUSES, self.chance.choice((0, 1, 1, 2)))
        return self._version(parent, parent.causes ^ {*changed}, is_of_main=is_of_main)

    def _version_of(self, named: Build | None) -> Version:
        assert named is not None
        return next(it for it in self.versions if build_of(it.target).digest == named.digest)

    def _entries(self) -> dict[Bug, set[str]]:
        """The bugs, each with the jobs of its results."""
        listed = (self.client.bug(bug.bug) for bug in self.client.bugs().bugs)
        return {it.bug: {each.job for each in it.failures} for it in listed}

    def _has(self, version: Version, jobs: set[str]) -> bool:
        return any(self.project.cause_of[job] in version.causes for job in jobs)

    def _any_job(self) -> str | None:
        return self.chance.choice([*self.results]) if self.results else None

    # The team's steps

    def commit(self) -> None:
        self.head = self._child_of(self.head, is_of_main=True)

    def branch(self) -> Version:
        main = [each for each in self.versions if each.is_of_main]
        return self._child_of(self.chance.choice(main[-3:]), is_of_main=False)

    def fail(self, version: Version | None = None) -> None:
        version = version or self.chance.choice(self.versions[-4:])
        if version.causes:
            cause = self.chance.choice(sorted(version.causes))
            label = self.chance.choice((version.target.label, f"{version.target.label}-dirty"))
            self.results[self.project.fail(replace(version.target, label=label), cause)] = version

    def campaign(self) -> None:
        self.client.store_build((version := self.branch()).target, "campaign")
        self.has_fuzzed_since = True
        self.fail(version)

    def upgrade(self) -> None:
        """In a rolling upgrade to the head, a replica that is still the older build fails."""
        if (old := self.head.parent) and old.causes:
            cause = self.chance.choice(sorted(old.causes))
            self.results[self.project.fail(self.head.target, cause, is_of_an_upgrade=True)] = old

    def fix(self) -> None:
        if (job := self._any_job()) is None:
            return
        version = self.branch() if self.chance.random() < 0.7 else self.head
        meanwhile = getattr(self, self.chance.choice(("fail", "merge", "commit", "commit")))
        bug = self.project.bug(job).bug
        verdict = self.project.check_fix(job, version.target, meanwhile=meanwhile).verdict
        left = {each.job for each in self.client.bug(bug).failures}
        assert verdict != "fixed" or not self._has(version, left), "a faulty build is called fixed"
        assert verdict == "fixed" or self._has(version, {*self.results}), "a true fix is refused"

    def merge(self) -> None:
        if (one := self._any_job()) and (other := self._any_job()):
            self.client.merge(one, other)

    def split(self) -> None:
        if job := self._any_job():
            with suppress(BadInputError):  # it is all that its bug has
                self.client.split(job, [job])

    def unmerge(self) -> None:
        if job := self._any_job():
            with suppress(BadInputError):  # nothing was merged
                self.client.split(job, [])

    def mute(self) -> None:
        if job := self._any_job():
            self.client.edit(job, BugEdit(muted=self.chance.choice(("", "it can wait"))))

    def begin(self, version: Version | None = None) -> None:
        if len(self.open) == 2:
            self.end()
        self.current = version = version or self.head
        self.have_been_current.add(version)
        if version.baseline is None:
            version.baseline = {*self.reported}
        closed = {job for bug, jobs in self._entries().items() if bug.was_closed for job in jobs}
        key = f"night {self.chance.random()}"
        fail_on: Literal["any", "new"] = "any" if self.chance.random() < 0.3 else "new"
        job = self.project.begin(version.target, fail_on, key)
        self.latest = Night(job, key, version, fail_on, closed, {*self.results})
        self.open.append(self.latest)
        self.has_fuzzed_since = False

    def retry(self) -> None:
        self.begin(self.current)

    def roll_back(self) -> None:
        self.begin(self.current.parent or self.current)

    def check(self) -> None:
        if self.open:
            self.project.check(self.chance.choice(self.open).job)

    def end(self) -> None:
        if not self.open:
            return
        night = self.open.pop(self.chance.randrange(len(self.open)))
        verdict = self.project.run_its_course(self.project.check(night.job))
        self._note_regroupings()
        entries, version = self._entries(), night.version
        present = {bug: jobs for bug, jobs in entries.items() if self._has(version, jobs)}
        self._judge_verdict(night, present, set(verdict.alarms), is_clean(verdict))
        self._judge_closings(night, entries)
        shown = {bug.bug for bug, _ in self.client.night(night.job).bugs}
        reported = (job for bug, jobs in entries.items() if bug.bug in shown for job in jobs)
        night.shown = {*reported}
        self.reported = {*(version.baseline or ()), *night.shown}
        self.ended.append(night)

    def reread(self) -> None:
        """Repeats the command of an ended night, as a user does for its JUnit file."""
        if not self.ended:
            return
        night, before = self.chance.choice(self.ended), self._entries()
        assert self.project.begin(night.version.target, night.fail_on, night.key) == night.job
        self._finish_checks(self.project.check(night.job))
        assert self._entries() == before, "to read a night has changed a bug"
        report = self.client.night(night.job)
        verdict, shown = report.verdict, {bug.bug for bug, _ in report.bugs}
        # It has now reported these too, but only to the nights that take it for their baseline.
        late = (job for bug, jobs in before.items() if bug.bug in shown for job in jobs)
        self.of_unclear_age |= {*late} - night.shown
        assert verdict is not None
        if not self._has(night.version, {*self.results}):
            assert is_clean(verdict), "a correct build's night has changed its verdict"

    def _finish_checks(self, night: str) -> None:
        assert isinstance(self.client, DirectClient)
        self.client.tend(night)

    # The oracle

    def _judge_verdict(
        self, night: Night, present: dict[Bug, set[str]], alarms: set[str], has_passed: bool
    ) -> None:
        assert alarms <= {bug.bug for bug in present}, "a build is blamed for a bug that it lacks"
        baseline, may_fail = night.version.baseline or set(), False
        for bug, jobs in present.items():
            back_in = bug.back_build and self._version_of(bug.back_build)
            is_back_here = bug.was_closed and back_in is night.version
            is_back = is_back_here or not night.closed.isdisjoint(jobs)
            must_fail = night.fail_on == "any" or is_back or baseline.isdisjoint(jobs)
            # The oracle does not say which of a regrouped bug's ids and past are its own.
            is_open_question = night.fail_on == "new" and not self.of_unclear_age.isdisjoint(jobs)
            if bug.muted:
                assert bug.bug not in alarms, "a muted bug fails a night"
                may_fail |= bool(self.client.bug(bug.bug).beyond_mute)
            elif not is_open_question:
                assert (bug.bug in alarms) == must_fail, f"it should fail: {must_fail}"
        assert has_passed or alarms or may_fail, "a night is unjudged for no reason"

    def _judge_closings(self, night: Night, entries: dict[Bug, set[str]]) -> None:
        """Judges what the current build's night has made of the bugs that were known before it."""
        if night.version is not self.current:
            return
        for bug, jobs in entries.items():
            if self._has(night.version, jobs):
                assert not bug.is_closed, "a bug of the current build is closed"
            elif jobs <= night.known and night is self.latest and not self.has_fuzzed_since:
                assert bug.is_closed, "a bug that the current build lacks stays open"

    def _note_regroupings(self) -> None:
        entries = self._entries()
        parents = {parent for bug in entries for parent in bug.split_from}
        for bug, jobs in entries.items():
            if bug.merged or bug.split_from or bug.bug in parents:
                self.of_unclear_age |= jobs

    def judge_the_list(self) -> None:
        self._note_regroupings()
        for bug, jobs in self._entries().items():
            if bug.state == "fixed":
                fixed_in = self._version_of(bug.fixed_build)
                listed = self.client.bug(bug.bug).failures
                by_then = {it.job for it in listed if it.ended_unix_s <= (bug.fixed_unix_s or 0)}
                is_inherited = bool(bug.merged) and bug.was_closed
                assert is_inherited or not self._has(fixed_in, by_then), "a faulty build is fixed"
            if bug.is_closed:
                assert any(
                    not self._has(it, {job}) for job in jobs for it in self.have_been_current
                )
            if bug.state == "came-back":
                back_in = self._version_of(bug.back_build)
                assert self._has(back_in, jobs), "a bug is back in a build that lacks it"
                is_rolled_back = bug.was_closed and back_in in self.have_been_current
                earlier = (it for it in self.versions if back_in.descends_from(it))
                was_gone = any(not self._has(it, {job}) for it in earlier for job in jobs)
                is_later = was_gone or (bug.was_closed and back_in.is_of_main)
                assert is_rolled_back or is_later, "a bug is back in a build that never had its fix"

    @property
    def _bugs(self) -> list[Bug]:
        return self.client.bugs().bugs

    def announce(self) -> None:
        """Does what the webhook's task does."""
        assert isinstance(self.client, DirectClient)
        for news in self.client.triage.sorter.news():
            assert news.key not in {each.key for each in self.announced}, "news is posted twice"
            self.client.run(self.client.triage.note_announced(news, "test"))
            self.announced.append(news)

    def judge_a_restart(self) -> None:
        restarted = self.project.restarted().sorter
        assert (restarted.bugs(0.0), restarted.news()) == (self._bugs, [])


def _steps_of(team: Team) -> Iterator[str]:
    yield from team.chance.choices(STEPS, k=STEPS_IN_A_HISTORY)
    yield from ("end", "end")


def play(team: Team) -> None:
    told = []
    for step in _steps_of(team):
        told.append(step)
        try:
            getattr(team, step)()
            team.judge_the_list()
            team.announce()
        except AssertionError as error:
            error.add_note(f"after these steps, with {team.labels!r} as labels: {' '.join(told)}")
            raise
    team.judge_a_restart()


@pytest.mark.parametrize("first_seed", range(0, 20 * HISTORIES_IN_A_TEST, HISTORIES_IN_A_TEST))
def test_the_farm_says_no_wrong_word_in_any_history(
    first_seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(known_bugs, "ThreadPoolExecutor", NoThreads)
    for seed in range(first_seed, first_seed + HISTORIES_IN_A_TEST):
        print(f"seed {seed}")
        client = DirectClient(contents := Contents())
        with monkeypatch.context() as patch:
            play(Team(answer_by_the_truth(Project(contents, client), patch), seed))
        client.loop.close()
