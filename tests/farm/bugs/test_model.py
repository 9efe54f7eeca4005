"""Random steps of users and of the farm, held against what the builds truly have.

The steps are failures, nights, checks of fixes, merges, splits, mutes and deletions of traces, in
two projects. Some come in the middle of a night. Each night ends by being cancelled, and after each
step a restarted coordinator must list the same bugs. The last night is under a new name.
"""

import random
from contextlib import suppress

import pytest

from tests.farm.bugs.project import Project, build, is_clean, project  # noqa: F401 (a fixture)
from winnow.farm.bugs.records import Bug, BugEdit
from winnow.farm.model.jobs import JobVerdict
from winnow.trace.errors import BadInputError
from winnow.trace.targets.build import build_of
from winnow.trace.targets.target import Target

# ruff: noqa: F811

CAUSES = ("a1", "a2", "a3", "b1")


PROJECTS = ("sample", "other")
STEPS = (*["fail"] * 4, "night", "night", "fix", "merge", "split", "mute", "delete")


class Story:
    def __init__(self, project: Project, seed: int) -> None:
        self.project, self.chance = project, random.Random(seed)
        self.builds = [build(f"{name}-0", *CAUSES, name=name) for name in PROJECTS[::-1]]
        self.jobs = [project.fail(self.builds[-1], "a1") for _ in range(2)]
        self.verdicts: dict[str, JobVerdict] = {}

    def step(self, action: str) -> None:
        project, client, chance = self.project, self.project.client, self.chance
        one, other = chance.choices(self.jobs, k=2)
        target = chance.choice(self.builds[-3:])
        if action == "fail" and (causes := [it for it in CAUSES if it in target.command]):
            self.jobs.append(project.fail(target, chance.choice(causes), chance.random() < 0.5))
        elif action == "night":
            self._night(self._new_build() if chance.random() < 0.7 else target)
        elif action == "fix" and project.bug(one).state != "unsorted":
            self._fix(one, self._new_build())
        elif action == "delete" and client.status(one).state == "duplicate":
            project.delete_trace_of(one)
        with suppress(BadInputError):
            if action == "merge":
                client.merge(one, other)
            elif action == "split":
                client.split(one, chance.choice(([], [one])), with_roads=chance.random() < 0.5)
            elif action == "mute":
                client.edit(one, BugEdit(muted=chance.choice(("", "it can wait"))))
        _check_the_list(project, self.jobs)

    def _new_build(self) -> Target:
        causes = self.chance.sample(CAUSES, self.chance.randint(0, 4))
        self.builds.append(build(f"v{len(self.builds)}", *causes))
        return self.builds[-1]

    def _bugs_in(self, target: Target) -> dict[str, Bug]:
        """By job, the entry of each failure that this build truly has."""
        project = self.project
        return {it: project.bug(it) for it in self.jobs if project.cause_of[it] in target.command}

    def _fix(self, job: str, target: Target) -> None:
        before, states = self._bugs_in(target), self._states()
        self.project.check_fix(job, target)
        self._check_what_was_closed(states)
        for failing, bug in self._bugs_in(target).items():
            if before[failing].state not in ("fixed", "unsorted"):
                self._check_any_fix(failing, bug)

    def _check_any_fix(self, job: str, bug: Bug) -> None:
        if bug.state == "fixed":
            (fixed_by,) = (each for each in self.builds if build_of(each) == bug.fixed_build)
            assert self.project.cause_of[job] not in fixed_by.command, f"{job} is wrongly closed"

    def _states(self) -> dict[str, str]:
        return {job: self.project.bug(job).state for job in self.jobs}

    def _check_what_was_closed(self, before: dict[str, str]) -> None:
        for job, state in self._states().items():
            if state == "fixed" and before[job] not in ("fixed", "unsorted"):
                trace = self.project.client.status(job).trace
                assert trace in self.project.passed, f"{job} is closed with no replay"

    def _is_owed_a_replay(self, duplicate: str) -> bool:
        """Whether this unsorted failure has had none, and only unmuted bugs explain it."""
        project, job = self.project, self.project.client.status(duplicate)
        results = project.client.jobs(kind="minimize", state="done")
        bugs = [project.bug(each.job) for each in results if each.build == job.build]
        is_untried = job.trace not in project.passed | project.deleted
        return is_untried and bool(bugs) and not any(each.muted for each in bugs)

    def _lacks_traces(self) -> bool:
        project = self.project
        deleted = (it for it in self.jobs if project.client.status(it).trace in project.deleted)
        return any(project.bug(it).state not in ("fixed", "unsorted") for it in deleted)

    def rename(self) -> None:
        project, cause = self.project, self.chance.choice(CAUSES)
        bugs = [it for it in project.client.bugs(0.0).bugs if it.shape]
        is_known = any(project.cause_of[it.job] == cause and not it.muted for it in bugs)
        assert project.night(build("last", cause, name="renamed")).alarms or not is_known
        assert is_clean(project.night(build("correct", name="renamed")))

    def _night(self, target: Target) -> None:
        project, before = self.project, self._bugs_in(target)
        states, may_lack_traces = self._states(), self._lacks_traces()
        owed = {it for it in before if states[it] == "unsorted" and self._is_owed_a_replay(it)}
        night, checked = project.check(project.begin(target)), self._bugs_in(target)
        self._check_what_was_closed(states)
        meanwhile = self.chance.choice(("", "", "fix", "merge", "split", "mute"))
        self.step(meanwhile)
        verdict = self.verdicts[night] = project.end(project.check(night))
        if not (before or may_lack_traces):
            assert is_clean(verdict), "a build with no known bug is blamed"
        for job, earlier in before.items():
            is_own = project.client.status(job).target == target.name
            # Of a fixed bug, a night replays only the results and what has joined it since.
            is_owed = job in owed and meanwhile not in ("mute", "merge")
            if is_own and (is_owed or earlier.state not in ("fixed", "unsorted")):
                self._check_any_fix(job, checked[job])
                self._check_any_fix(job, project.bug(job))
                is_muted = earlier.muted or checked[job].muted or project.bug(job).muted
                assert is_muted or not is_clean(verdict), f"{job} still fails"


def _check_the_list(project: Project, jobs: list[str]) -> None:
    listed = {
        bug.bug: (bug.state, [each.job for each in project.client.bug(bug.bug).failures])
        for bug in project.client.bugs(0.0).bugs
    }
    places = [job for _, failures in listed.values() for job in failures]
    assert len(places) == len({*places}) and {*jobs} <= {*places}
    sorter = project.restarted().sorter
    assert listed == {
        bug.bug: (bug.state, [each.job for each in sorter.failures(bug.bug)])
        for bug in sorter.bugs(0.0)
    }


@pytest.mark.parametrize("seed", range(12))
def test_no_night_passes_an_open_bug_and_no_fix_closes_a_failure_that_still_fails(
    project: Project, seed: int
) -> None:
    story = Story(project, seed)
    for _ in range(30):
        story.step(story.chance.choice(STEPS))
    story.rename()
    assert {it: project.client.status(it).verdict for it in story.verdicts} == story.verdicts
