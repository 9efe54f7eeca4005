"""`winnow tickets` follows a bug of a real farm, from its first failure until it comes back."""

import asyncio
from pathlib import Path
from typing import Any

import pytest

from tests.cli.farm.test_night import farm, hook  # noqa: F401 (fixtures)
from tests.cli.test_commands import as_json
from tests.farm.bugs.failures import failure, save
from tests.farm.frontend.api.served import served
from tests.farm.storage.access.memory import Contents, MemoryStorage
from tests.farm.tickets.stand_in import REPOSITORY, TOKEN, serving
from tests.fixes.toy_builds import crash_trace, toy_build
from winnow.farm.bugs.records import BugEdit
from winnow.farm.client import Client


@pytest.mark.usefixtures("farm")
def test_a_bug_is_filed_assigned_closed_and_reopened(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    trace = crash_trace(toy_build(tmp_path / "v1", "crash"), tmp_path / "failure.trace")
    as_json("status", as_json("submit", trace)["job"], "--wait")
    bug = as_json("bugs")["bugs"][0]["bug"]

    def done(*words: str) -> list[str]:
        return list(as_json("tickets", REPOSITORY, *words)["tickets"][0]["done"])

    with serving() as github:
        monkeypatch.setenv("GITHUB_API_URL", github.url)
        monkeypatch.setenv("GITHUB_TOKEN", "another")
        assert "Bad credentials" in as_json("tickets", REPOSITORY, status=3)["error"]
        monkeypatch.setenv("GITHUB_TOKEN", TOKEN)
        assert done("--most-new", "0") == []
        as_json("assign", bug, "@store-lead")
        assert done() == ["filed", "assigned to store-lead"]
        (issue,) = github.issues
        assert "link 1-2 goes down" in issue["body"]
        assert as_json("bugs", "--search", "store-lead")["bugs"][0]["ticket"] == issue["html_url"]

        as_json("fixed", bug, "--target", toy_build(tmp_path / "v2"), "--build", "v2")
        assert (done(), issue["state"]) == (["closed"], "closed")
        back = toy_build(tmp_path / "v3", "crash")
        as_json("fixed", bug, "--target", back, "--build", "v3", status=1)
        assert (done(), issue["state"], done()) == (["reopened"], "open", [])
        _, closing, reopening = github.comments[1]
        assert ("v2" in closing, "v3" in reopening) == (True, True)


def test_a_bug_with_no_result_is_filed_with_its_symptom(monkeypatch: pytest.MonkeyPatch) -> None:
    contents = Contents()
    asyncio.run(save(MemoryStorage(contents).ledger, failure("job1", None, state="not-certified")))
    with served(contents) as api, serving() as github:
        settings = {"WINNOW_URL": api.url, "WINNOW_TOKEN": "s", "GITHUB_API_URL": github.url}
        for name, value in (settings | {"GITHUB_TOKEN": TOKEN}).items():
            monkeypatch.setenv(name, value)
        as_json("split", "job1", "job1")
        assert as_json("tickets", REPOSITORY)["tickets"][0]["done"] == ["filed"]
        assert "A frame is lost." in github.issues[0]["body"]


def test_an_unsorted_entry_gets_no_issue_though_it_is_named(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    contents = Contents()
    asyncio.run(save(MemoryStorage(contents).ledger, failure("job1", None, state="not-certified")))
    with served(contents) as api, serving() as github:
        settings = {"WINNOW_URL": api.url, "WINNOW_TOKEN": "s", "GITHUB_API_URL": github.url}
        for name, value in (settings | {"GITHUB_TOKEN": TOKEN}).items():
            monkeypatch.setenv(name, value)
        assert "no result" in as_json("tickets", REPOSITORY, "job1", status=2)["error"]
        assert not github.issues


def test_a_result_that_cannot_be_fetched_holds_up_no_other_bug(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    contents = Contents()
    lost, other = failure("job1", "flap", result="0" * 64), failure("job2", None, state="failed")
    asyncio.run(save(MemoryStorage(contents).ledger, lost, other))
    with served(contents) as api, serving() as github:
        settings = {"WINNOW_URL": api.url, "WINNOW_TOKEN": "s", "GITHUB_API_URL": github.url}
        for name, value in (settings | {"GITHUB_TOKEN": TOKEN}).items():
            monkeypatch.setenv(name, value)
        as_json("split", "job2", "job2")
        rows = as_json("tickets", REPOSITORY, status=3)["tickets"]
        assert sorted((row["done"], bool(row["error"])) for row in rows) == [
            ([], True),
            (["filed"], False),
        ]


@pytest.mark.parametrize("method", ["GET", "POST"])
def test_a_ticket_that_a_person_links_while_the_command_runs_stays(
    monkeypatch: pytest.MonkeyPatch, method: str
) -> None:
    contents = Contents()
    asyncio.run(save(MemoryStorage(contents).ledger, failure("job1", None, state="not-certified")))
    with served(contents) as api, serving() as github:
        settings = {"WINNOW_URL": api.url, "WINNOW_TOKEN": "s", "GITHUB_API_URL": github.url}
        for name, value in (settings | {"GITHUB_TOKEN": TOKEN}).items():
            monkeypatch.setenv(name, value)
        as_json("split", "job1", "job1")
        person, answer = Client([api.url], "s"), github.answer

        def link_meanwhile(called: str, *rest: Any) -> tuple[int, Any]:
            if called == method and not github.issues:
                person.edit("job1", BugEdit(ticket="NET-7"))
            return answer(called, *rest)

        monkeypatch.setattr(github, "answer", link_meanwhile)
        as_json("tickets", REPOSITORY, status=3 if method == "POST" else 0)
        assert (person.bug("job1").bug.ticket, len(github.issues)) == ("NET-7", method == "POST")
