"""The states of bugs, as a client of the real HTTP API sees them."""

import asyncio
from collections.abc import Iterator

import pytest

from tests.farm.api.served import Served, served
from tests.farm.store.memory import Contents, MemoryStorage
from tests.farm.triage.failures import failure, save
from winnow.farm.client import Client
from winnow.farm.jobs import Job
from winnow.farm.triage.records import BugEdit, FixCheck, FixVerdict
from winnow.trace.targets.build import Build

V1, V2 = (Build(str(number) * 64, f"v{number}") for number in (1, 2))


@pytest.fixture
def contents() -> Contents:
    return Contents()


@pytest.fixture
def farm(contents: Contents) -> Iterator[Served]:
    with served(contents) as farm:
        yield farm


@pytest.fixture
def client(farm: Served) -> Client:
    return Client([farm.url], "s")


def _save(contents: Contents, *jobs: Job) -> None:
    asyncio.run(save(MemoryStorage(contents).ledger, *jobs))


def _check(verdict: FixVerdict, build: Build) -> FixCheck:
    return FixCheck(verdict, build.label, "", build.digest)


def test_a_build_in_which_a_check_reproduced_the_bug_is_not_the_one_that_fixed_it(
    client: Client, contents: Contents
) -> None:
    """A rare race is seen in v2 by one check. The check is run again, and misses it."""
    _save(contents, failure("job1", "flap", build=V1))
    bug = client.bug("job1").bug.bug
    client.note_check(bug, _check("still-there", V2))
    found = client.note_check(bug, _check("fixed", V2))
    assert found.state != "fixed", (
        f"the bug is {found.state} in {found.fixed_build}, and was last seen in {found.last_build}"
    )


def test_a_clean_check_of_a_build_from_before_the_bug_does_not_close_it(
    client: Client, contents: Contents
) -> None:
    """The farm has known v1 for longer than v2, which brought the bug in."""
    _save(contents, failure("job0", "another bug", 50, build=V1))
    _save(contents, failure("job1", "flap", 100, build=V2))
    found = client.note_check(client.bug("job1").bug.bug, _check("fixed", V1))
    assert found.state != "fixed", (
        f"the bug is {found.state} in {found.fixed_build}, though it was first seen in the later "
        f"build {found.first_build}"
    )


def test_two_fixed_bugs_that_are_merged_are_still_replayed_by_regress(
    client: Client, contents: Contents
) -> None:
    """`winnow regress` takes the bugs that have a `fixed_build`."""
    _save(contents, failure("job1", "flap", build=V1), failure("job2", "reboot", build=V1))
    one, other = (client.bug(job).bug.bug for job in ("job1", "job2"))
    for bug in (one, other):
        assert client.note_check(bug, _check("fixed", V2)).state == "fixed"
    merged = client.merge(one, other)
    undone = client.split(other, [])
    assert (merged.fixed_build, undone.fixed_build) == (V2, V2), (
        f"both were fixed in v2. Merged, they are {merged.state} with fixed_build="
        f"{merged.fixed_build}; with the merge undone, one is {undone.state} with fixed_build="
        f"{undone.fixed_build}"
    )


def test_a_duplicate_is_counted_under_the_bug_of_the_job_that_it_duplicates(
    client: Client, contents: Contents
) -> None:
    """Two bugs have one pattern. One is split off, and the other is muted."""
    results = [
        failure(job, shape, build=V1, pattern="one pattern")
        for job, shape in (("job1", "flap"), ("job2", "reboot"))
    ]
    _save(contents, *results)
    old = client.bug("job1").bug.bug
    new = client.split(old, ["job2"]).bug
    client.edit(old, BugEdit(muted="harmless"))
    _save(contents, failure("job3", None, 200, build=V1, state="duplicate", duplicate_of="job2"))
    found = client.bug("job3").bug
    assert found.bug == new, (
        f"job2 is of bug {new}, and its duplicate is counted under {found.bug}, which is "
        f"{found.state}"
    )
