"""Random nights, fixes, merges, splits and mutes, held against what the builds truly have."""

import random
from contextlib import suppress

import pytest

from tests.farm.triage.project import Project, build, is_clean, project  # noqa: F401 (a fixture)
from winnow.farm.jobs import JobVerdict
from winnow.farm.triage.records import BugEdit
from winnow.trace.errors import BadInputError
from winnow.trace.targets.target import Target

# ruff: noqa: F811

CAUSES = ("a1", "a2", "a3", "b1")


def _check_a_night(project: Project, target: Target, jobs: list[str]) -> tuple[str, JobVerdict]:
    before = {job: project.bug(job) for job in jobs if project.cause_of[job] in target.command}
    night = project.start(target, project.recheck(target))
    verdict = project.end(night)
    if not before:
        assert is_clean(verdict), "a build with no known bug is blamed"
    for job, earlier in before.items():
        if earlier.state in ("fixed", "unsorted"):
            continue
        now = project.bug(job)
        assert now.state != "fixed", f"{job} is closed, and still fails"
        assert now.muted or earlier.muted or not is_clean(verdict), f"{job} still fails"
    return night, verdict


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
    chance, client = random.Random(seed), project.client
    builds, verdicts = [build("v0", *CAUSES)], dict[str, JobVerdict]()
    jobs = [project.fail(builds[0], "a1") for _ in range(2)]
    for step in range(30):
        action = chance.choice(("fail", "fail", "fail", "night", "night", "merge", "split", "mute"))
        one, other, target = chance.choice(jobs), chance.choice(jobs), chance.choice(builds[-2:])
        if action == "fail" and (causes := [it for it in CAUSES if it in target.command]):
            jobs.append(project.fail(target, chance.choice(causes), chance.random() < 0.5))
        elif action == "night":
            if chance.random() < 0.7:
                target = build(f"v{step + 1}", *chance.sample(CAUSES, chance.randint(0, 4)))
                builds.append(target)
            verdicts.update([_check_a_night(project, target, jobs)])
        with suppress(BadInputError):
            if action == "merge":
                client.merge(one, other)
            elif action == "split":
                client.split(one, chance.choice(([], [one])), with_roads=chance.random() < 0.5)
            elif action == "mute":
                client.edit(one, BugEdit(muted=chance.choice(("", "it can wait"))))
        _check_the_list(project, jobs)
    assert {night: client.status(night).verdict for night in verdicts} == verdicts
