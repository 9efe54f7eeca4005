"""The commands for bugs and nights end with a listed status, and leave nothing half done."""

import signal
from typing import Any

import pytest
from typer.testing import CliRunner

from tests.farm.bugs.failures import failure
from tests.farm.bugs.project import Project, project  # noqa: F401 (a fixture)
from tests.farm.tickets.stand_in import REPOSITORY, TOKEN, StandIn, serving
from winnow.cli import options
from winnow.cli.main import app

# ruff: noqa: F811


def _status_of(project: Project, *words: str, **settings: str) -> int:
    env = {"WINNOW_URL": project.url, "WINNOW_TOKEN": "a", "GITHUB_TOKEN": TOKEN, **settings}
    return CliRunner().invoke(app, words, env=env).exit_code


def _bug_of(project: Project, target: str) -> str:
    """It has no result, which `winnow tickets` would fetch."""
    project.save(failure(target, None, target=target, group=target, state="not-certified"))
    return project.client.split(target, [target]).bug


def test_a_merge_with_a_mistyped_id_merges_nothing(project: Project) -> None:
    one, other = _bug_of(project, "main"), _bug_of(project, "stable")
    assert _status_of(project, "merge", one, "ffffff", other) == 2
    assert project.bug(one).bug == one


@pytest.mark.parametrize("target", ["main", "stable"])
def test_a_bug_that_was_merged_across_projects_gets_the_issue_of_either(
    project: Project, target: str
) -> None:
    project.client.merge(_bug_of(project, "main"), _bug_of(project, "stable"))
    with serving() as github:
        words = "tickets", REPOSITORY, "--target", target
        assert _status_of(project, *words, GITHUB_API_URL=github.url) == 0
        assert len(github.issues) == 1


@pytest.mark.parametrize("answer", ["Sign in", [{"number": "one"}]])
def test_tickets_is_refused_by_a_server_that_does_not_answer_as_github_does(
    project: Project, monkeypatch: pytest.MonkeyPatch, answer: Any
) -> None:
    monkeypatch.setattr(StandIn, "answer", lambda *_: (200, answer))
    with serving() as github:
        assert _status_of(project, "tickets", REPOSITORY, GITHUB_API_URL=github.url) == 3


def test_a_github_token_in_curly_quotes_is_bad_input(project: Project) -> None:
    with serving() as github:
        settings = {"GITHUB_API_URL": github.url, "GITHUB_TOKEN": f"“{TOKEN}”"}
        assert _status_of(project, "tickets", REPOSITORY, **settings) == 2


def test_sigterm_ends_a_nights_command_as_ctrl_c_does(
    project: Project, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(options, "load_target_with", lambda *_: signal.raise_signal(signal.SIGTERM))
    earlier = signal.signal(signal.SIGTERM, signal.SIG_IGN)
    try:
        assert _status_of(project, "night", "toy", "-t", "ring:4") == 130
    finally:
        signal.signal(signal.SIGTERM, earlier)
