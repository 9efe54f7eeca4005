"""Open bugs of `winnow tickets`. Each test is expected to fail."""

from datetime import timedelta
from typing import Any

import pytest

from tests.farm.tickets.test_keeping import Team, team  # noqa: F401 (a fixture)
from tests.open_bugs import open_bug


@open_bug("any closing over 30 s after Winnow's comment is taken for a person's")
def test_an_issue_whose_closing_a_rate_limit_has_delayed_is_reopened(
    team: Team,  # noqa: F811
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    team.set("a")
    team.set("b")
    team.run()
    github, answer = team.github, team.github.answer

    def answer_and_limit(method: str, path: str, query: dict[str, str], sent: Any) -> Any:
        answered = answer(method, path, query, sent)
        if method == "POST" and path.endswith("/1/comments"):
            github.rate_limited_calls, github.refusal = 1, (403, {"Retry-After": "60"})
            github.clock_ahead += timedelta(seconds=60)
        return answered

    merged = team.bugs.pop("a")
    team.set("b", merged=("a",))
    with monkeypatch.context() as patch:
        patch.setattr(github, "answer", answer_and_limit)
        team.run()
    team.bugs["a"] = merged
    team.set("b", merged=())
    team.run()
    assert github.issues[0]["state"] == "open"


@open_bug("a comment that Winnow wrote with a private member's token is taken for a stranger's")
def test_a_persons_reassignment_stays_after_a_run_with_a_private_members_token(
    team: Team,  # noqa: F811
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    team.set("a")
    team.run()
    team.set("a", owner="routing-lead")
    team.run()
    github, comment = team.github, team.github._comment
    by_the_member = [*github.comments[1]]

    def as_a_workflow_sees_it(number: int, body: str) -> dict[str, object]:
        author = {"user": {"login": "Routing-Lead"}, "author_association": "CONTRIBUTOR"}
        return comment(number, body) | (author if body in by_the_member else {})

    monkeypatch.setattr(github, "_comment", as_a_workflow_sees_it)
    github.change(1, assignees=["store-lead"])
    team.run()
    assert github.issues[0]["assignees"] == [{"login": "store-lead"}]
