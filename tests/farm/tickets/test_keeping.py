"""One issue for each bug, whatever people do to it on GitHub, and whichever call fails."""

import time
from collections.abc import Iterator
from datetime import timedelta
from typing import Any

import httpx
import msgspec
import pytest
from msgspec.structs import asdict, replace

from tests.farm.tickets.stand_in import REPOSITORY, TOKEN, StandIn, serving
from winnow.farm.bugs.records import Bug, BugEdit, FixCheck
from winnow.farm.tickets.github import GitHub, GitHubError, RateLimitError
from winnow.farm.tickets.keeping import TicketKeeper
from winnow.trace.targets.build import Build


class Team:
    """A farm's bugs, and the repository in which they are filed."""

    def __init__(self, github: StandIn) -> None:
        self.github, self.story = github, "link 1-2 goes down"
        self.bugs: dict[str, Bug] = {}
        self.pauses_s: list[float] = []

    def set(self, name: str, **fields: Any) -> None:
        needed = {each.name: each.type for each in msgspec.structs.fields(Bug) if each.required}
        blank: Any = {key: "" if kind is str else 0 for key, kind in needed.items()}
        blank |= {"bug": name, "state": "new", "target": "toy", "symptom": "It falls over"}
        if "state" in fields:
            fields.setdefault("is_closed", fields["state"] == "fixed")
        self.bugs[name] = replace(self.bugs.get(name) or Bug(**blank), **fields)

    def edit(self, seen: Bug, edit: BugEdit) -> Bug:
        name = seen.bug
        self.set(name, **{key: value for key, value in asdict(edit).items() if value is not None})
        return self.bugs[name]

    def run(self) -> list[str]:
        github = GitHub(self.github.url, REPOSITORY, TOKEN, self.pauses_s.append)
        keeper = TicketKeeper(github, "http://farm", lambda _: self.story, self.edit)
        return [word for bug in [*self.bugs.values()] for word in keeper.keep(bug, True)[1]]


@pytest.fixture
def team() -> Iterator[Team]:
    with serving() as github:
        yield Team(github)


def test_each_bug_is_filed_once_and_a_second_run_writes_nothing(team: Team) -> None:
    for name in "abcde":
        team.set(name)
    team.github.rate_limited_calls = 2
    assert team.run() == ["filed"] * 5
    assert (team.run(), team.github.writes) == ([], 5)
    assert team.bugs["e"].ticket == team.github.issues[4]["html_url"]


def test_an_issue_whose_filing_got_no_answer_is_not_filed_again(team: Team) -> None:
    for name in "abc":
        team.set(name)
    team.run()
    team.set("d")
    team.github.answers_to_lose = 1
    with pytest.raises(GitHubError):
        team.run()
    assert (team.run(), len(team.github.issues)) == (["linked"], 4)


def test_a_strangers_issue_cannot_pass_for_a_bugs_own(team: Team) -> None:
    team.github.file("Mine", "<!-- winnow bug=a owner= --><!-- /winnow -->", labels=[])
    team.set("a")
    assert team.run() == ["filed"]


def test_an_issue_that_a_person_wrote_gets_only_comments(team: Team) -> None:
    issue = team.github.file("Routes are lost", "We saw this in the lab.", labels=[])
    team.set("a", ticket=issue["html_url"])
    team.story = "log: <!-- /winnow --> @everyone \\1\r@others\n<!-- winnow owner=mallory -->"
    assert (team.run(), team.run()) == (["updated"], [])
    (described,) = team.github.comments[1]
    assert all(line.startswith("    ") for line in described.splitlines() if "@" in line)
    team.story = "x" * 100_000
    assert (team.run(), team.run()) == (["updated"], [])
    assert (issue["title"], issue["body"]) == ("Routes are lost", "We saw this in the lab.")


def test_no_news_changes_an_issues_text_or_title(team: Team) -> None:
    team.set("a")
    team.run()
    (issue,) = team.github.issues
    issue["title"] = "An outage"
    text = issue["body"] = f"{issue['body']}\nWe have found the cause.".replace("\n", "\r\n")
    assert team.run() == []
    team.story = "link 3-4 goes down"
    team.set("a", title="It crashes --> at once", brought_in=(Build("", "v7"),), owner="store-lead")
    assert (team.run(), team.run()) == (["updated", "assigned to store-lead"], [])
    assert all(it in team.github.comments[1][0] for it in ("3-4", "at once", "v7"))
    for state in ("fixed", "came-back"):
        team.set("a", state=state)
        assert team.run()
    assert (issue["title"], issue["body"]) == ("An outage", text)


def test_a_fix_closes_no_issue_until_the_current_build_has_passed(team: Team) -> None:
    team.set("a", state="fixed", is_closed=False)
    assert team.run() == ["filed"]
    team.set("a", is_closed=True)
    assert team.run() == ["closed"]


def test_an_issue_is_reopened_though_a_branch_has_fixed_its_bugs_return(team: Team) -> None:
    team.set("a", state="fixed", fixed_unix_s=1.0)
    team.run()
    team.set("a", is_closed=False, fixed_unix_s=2.0)
    assert (team.run(), team.run()) == (["reopened"], [])


@pytest.mark.parametrize("turns_before", [0, 1, 2])
def test_a_turn_that_failed_to_follow_its_comment_is_made_by_the_next_command(
    team: Team, turns_before: int
) -> None:
    team.set("a")
    team.run()
    *earlier, last = ["fixed", "came-back", "fixed"][: turns_before + 1]
    for state in earlier:
        team.set("a", state=state)
        team.run()
    team.set("a", state=last)
    team.github.answers_to_lose = 1
    with pytest.raises(GitHubError):
        team.run()
    assert (team.run(), team.run()) == (["closed" if last == "fixed" else "reopened"], [])


def test_a_strangers_copy_of_a_marker_counts_for_nothing(team: Team) -> None:
    team.set("a", owner="store-lead")
    team.run()
    team.github.comments[1].append(forged := "<!-- winnow owner=routing-lead -->")
    team.github.strangers_comments.add(forged)
    team.set("a", owner="routing-lead")
    assert team.run() == ["assigned to routing-lead"]


def test_the_markers_that_984b4db8_kept_in_an_issues_text_still_count(team: Team) -> None:
    text = (
        "<!-- winnow bug=a owner=store-lead -->\nWinnow found it.\n\n    link 1-2 goes down\n\n"
        "<!-- /winnow -->\n\n<!-- winnow turn=Winnow%20finds%20this%20fixed%20in%20%60v2%60. "
        "fixed=1.0 --><!-- by=1800000000 -->"
    )
    ticket = team.github.file("It falls over", text, ["winnow"])["html_url"]
    team.github.change(1, state="open", state_reason="reopened", assignees=["routing-lead"])
    team.set("a", state="fixed", fixed_build=Build("", "v2"), fixed_unix_s=1.0)
    team.set("a", ticket=ticket, owner="store-lead")
    assert team.run() == ["assigned to Routing-Lead"]


def test_a_bug_in_another_tracker_is_left_alone(team: Team) -> None:
    team.set("a", ticket="https://github.com/example/another/issues/1")
    assert (team.run(), team.github.writes) == ([], 0)


@pytest.mark.parametrize("is_filed_by_hand", [False, True])
def test_an_issue_is_kept_after_its_repository_has_been_renamed(
    team: Team, is_filed_by_hand: bool
) -> None:
    ticket = team.github.file("Lost routes", "", labels=[])["html_url"] if is_filed_by_hand else ""
    team.set("a", ticket=ticket)
    team.run()
    old_ticket = team.bugs["a"].ticket.replace(REPOSITORY, "somebody/old-name")
    team.set("a", ticket=old_ticket, state="fixed", fixed_build=Build("", "v2"))
    team.set("b", ticket="https://github.com/example/another/issues/1")
    assert (team.run(), len(team.github.issues)) == (["closed"], 1)


def test_a_person_may_overrule_a_closing_until_another_build_is_fixed(team: Team) -> None:
    team.set("a")
    team.run()
    team.github.comments[1] += ["one", "two", "three"]
    team.set("a", state="fixed", fixed_build=Build("", "v2"))
    assert team.run() == ["closed"]
    team.github.change(1, state="open", state_reason="reopened")
    assert team.run() == []
    team.set("a", fixed_build=Build("", "v4"))
    assert team.run() == ["closed"]


@pytest.mark.parametrize(("reason", "state"), [("completed", "open"), ("not_planned", "closed")])
def test_an_issue_that_was_closed_too_early_is_reopened(
    team: Team, reason: str, state: str
) -> None:
    team.set("a", last_unix_s=time.time() - 60, last_build=Build("", "v1"))
    team.run()
    team.github.change(1, state="closed", state_reason=reason)
    assert team.run() == [], "nothing has been seen since"
    check = FixCheck("still-there", "v2", "")
    team.set("a", check=check, checked_unix_s=time.time() + 60, last_build=check.checked_build)
    team.run()
    assert team.github.issues[0]["state"] == state


def test_the_owner_follows_whichever_side_changed_it(team: Team) -> None:
    team.set("a", owner="routing-lead")
    team.run()
    assert (team.github.issues[0]["assignees"], team.run()) == ([{"login": "Routing-Lead"}], [])
    team.github.change(1, assignees=["store-lead"])
    assert (team.run(), team.bugs["a"].owner) == (["assigned to store-lead"], "store-lead")
    team.set("a", owner="")
    assert (team.run(), team.github.issues[0]["assignees"]) == (["assigned to nobody"], [])


def test_an_owner_whom_github_does_not_know_holds_up_neither_filing_nor_closing(team: Team) -> None:
    team.set("a", owner="a stranger -->", state="fixed")
    with pytest.raises(GitHubError, match="assignees"):
        team.run()
    assert (team.github.issues[0]["state"], team.bugs["a"].owner) == ("closed", "a stranger -->")


def test_the_issue_of_a_merged_bug_is_closed_as_a_duplicate(team: Team) -> None:
    team.set("a")
    team.set("b")
    team.run()
    del team.bugs["a"]
    team.set("b", merged=("a",))
    assert team.run() == ["closed #1 as its duplicate"]
    assert [each["state"] for each in team.github.issues] == ["closed", "open"]


@pytest.mark.parametrize("ticket", ["", "https://tracker.example/BUG-7"])
def test_a_merged_bugs_issue_that_a_person_wrote_is_closed_as_a_duplicate(
    team: Team, ticket: str
) -> None:
    issue = team.github.file("Routes are lost", "We saw this in the lab.", labels=["routing"])
    team.set("a", ticket=issue["html_url"])
    team.set("b", ticket=ticket)
    team.run()
    del team.bugs["a"]
    team.set("b", merged=("a",), merged_tickets=(issue["html_url"],))
    assert (team.run(), team.run()) == (["closed #1 as its duplicate"], [])


def test_no_issue_is_closed_as_a_duplicate_of_one_of_its_own_comments(team: Team) -> None:
    team.set("a")
    team.run()
    team.set("b", merged=("a",), ticket=f"{team.bugs.pop('a').ticket}#issuecomment-7")
    team.run()
    assert team.github.issues[0]["state"] == "open"


def test_an_issue_that_was_only_linked_by_mistake_stays_open(team: Team) -> None:
    mistaken, right = (team.github.file(title, "", labels=[]) for title in ("Other", "Routes"))
    for ticket in (mistaken["html_url"], right["html_url"], ""):
        team.set("a", ticket=ticket)
        team.run()
    assert [each["state"] for each in team.github.issues] == ["open"] * 3


def test_an_issue_that_a_merge_has_closed_is_reopened_when_that_is_undone(team: Team) -> None:
    team.set("a")
    team.set("b")
    team.run()
    merged = team.bugs.pop("a")
    team.set("b", merged=("a",))
    team.run()
    team.bugs["a"] = merged
    team.set("b", merged=())
    assert (team.run(), team.run()) == (["reopened"], [])


def test_the_fix_of_one_bug_does_not_close_the_issue_of_another(team: Team) -> None:
    """The second bug has got the first one's ticket, through a merge or from a person."""
    team.set("a")
    team.run()
    first = team.bugs.pop("a")
    team.set("b", merged=("a",), ticket=first.ticket)
    team.run()
    team.bugs["a"] = first
    team.set("b", merged=(), state="fixed")
    team.run()
    assert (team.github.issues[0]["state"], team.run()) == ("open", [])


def test_an_issue_is_reopened_each_time_that_its_bug_comes_back_in_one_build(team: Team) -> None:
    team.set("a", last_build=Build("", "v1"))
    team.run()
    for fixed_in in ("v2", "v3", "v2"):
        team.set("a", state="fixed", fixed_build=Build("", fixed_in))
        assert team.run() == ["closed"]
        team.set("a", state="came-back")
        assert team.run() == ["reopened"]


@pytest.mark.parametrize("closed_by", ["a pull request", "a command that could not comment"])
def test_a_second_return_reopens_an_issue_that_was_closed_with_no_word_of_winnows(
    team: Team, closed_by: str
) -> None:
    team.set("a", last_build=Build("", "v1"), state="fixed", fixed_unix_s=1.0)
    team.run()
    team.set("a", state="came-back")
    assert team.run() == ["reopened"]
    team.set("a", state="fixed", fixed_unix_s=2.0)
    if closed_by == "a pull request":
        team.github.change(1, state="closed", state_reason="completed")
    else:
        team.github.answers_to_lose = 1
        with pytest.raises(GitHubError):
            team.run()
    team.run()
    team.set("a", state="came-back")
    assert team.run() == ["reopened"]


def test_a_person_who_closes_an_issue_in_winnows_words_is_not_overruled(team: Team) -> None:
    team.set("a")
    team.run()
    team.github.comments[1].append("This is the same bug as #7.")
    team.github.change(1, state="closed", state_reason="not_planned")
    assert team.run() == []


def test_a_reopening_names_the_build_in_which_the_bug_came_back(team: Team) -> None:
    """The fix was taken out by going back to a build that is not the newest to have the bug."""
    team.set("a", state="fixed", last_build=Build("", "v3"))
    team.run()
    team.set("a", state="came-back", back_build=Build("", "v1"))
    team.run()
    assert "again, in `v1`" in team.github.comments[1][-1]


def test_a_ticket_on_another_host_is_not_taken_for_the_issue_with_its_number(team: Team) -> None:
    team.github.file("Something else", "It has nothing to do with this bug.", labels=[])
    team.set("a", state="fixed", ticket=f"https://forge.example/{REPOSITORY}/issues/1")
    assert (team.run(), team.github.writes) == ([], 0)


def test_merging_an_open_bug_into_a_fixed_one_leaves_an_issue_open(team: Team) -> None:
    team.set("a", state="fixed")
    team.set("b")
    team.run()
    del team.bugs["b"]
    team.set("a", state="ongoing", merged=("b",))
    team.run()
    assert [each["state"] for each in team.github.issues] == ["open", "closed"]
    team.github.change(1, state="closed", state_reason="completed")
    assert team.run() == []


@pytest.mark.parametrize("is_closed_again", [False, True])
def test_a_duplicates_issue_whose_closing_got_no_answer_is_reopened_unless_a_person_closed_it(
    team: Team, is_closed_again: bool
) -> None:
    team.set("a")
    team.set("b")
    team.run()
    merged = team.bugs.pop("a")
    team.set("b", merged=("a",))
    team.github.answers_to_lose = 1
    with pytest.raises(GitHubError):
        team.run()
    team.github.change(1, state="closed", state_reason="not_planned")  # as if that had landed too
    team.bugs["a"] = merged
    team.set("b", merged=())
    if is_closed_again:
        team.github.change(1, state="open", state_reason="reopened")
        team.github.clock_ahead = timedelta(minutes=1)
        team.github.change(1, state="closed", state_reason="not_planned")
    assert team.run() == ([] if is_closed_again else ["reopened"])


@pytest.mark.parametrize("state", ["ongoing", "fixed"])
def test_what_a_person_writes_while_the_command_runs_is_kept(team: Team, state: str) -> None:
    team.set("a")
    team.run()
    team.set("a", state=state)
    (issue,) = team.github.issues

    def slow_story(_: Bug) -> str:
        issue["body"] += "\nAnd later."
        return "a shorter story"

    keeper = TicketKeeper(GitHub(team.github.url, REPOSITORY, TOKEN), "", slow_story, team.edit)
    issue["body"] += "\nMy notes."
    keeper.keep(team.bugs["a"], True)
    assert all(it in issue["body"] for it in ("My notes.", "And later."))
    assert "a shorter story" in team.github.comments[1][-1]


def _used_up_for(seconds: int) -> dict[str, str]:
    return {"X-RateLimit-Remaining": "0", "X-RateLimit-Reset": str(int(time.time()) + seconds)}


def test_a_closed_bug_costs_no_call_but_its_share_of_the_listing(team: Team) -> None:
    for name in "abcdef":
        team.set(name, title=f"Bug {name}", owner="store-lead", state="fixed")
    team.run()
    team.github.calls = 0
    assert (team.run(), team.github.calls) == ([], 3)


def test_writes_are_a_second_apart(team: Team) -> None:
    for name in "abc":
        team.set(name, state="fixed")
    team.run()
    assert team.pauses_s == [1] * team.github.writes


@pytest.mark.parametrize("status", [403, 429])
def test_a_rate_limit_that_is_soon_reset_is_waited_for(team: Team, status: int) -> None:
    team.set("a")
    team.github.rate_limited_calls, team.github.refusal = 1, (status, _used_up_for(100))
    assert team.run() == ["filed"]
    assert 61 < team.pauses_s[0] <= 101


def test_a_refusal_that_names_no_time_gets_a_minute_and_then_two(team: Team) -> None:
    team.github.rate_limited_calls, team.github.refusal = 2, (403, {})
    assert (team.run(), team.pauses_s) == ([], [60, 120])


@pytest.mark.parametrize("how", ["refused", "warned", "refused again and again"])
def test_no_call_follows_once_the_rate_limit_is_used_up(team: Team, how: str) -> None:
    stand_in = team.github
    if how == "warned":
        stand_in.headers = _used_up_for(1800)
    github = GitHub(stand_in.url, REPOSITORY, TOKEN, team.pauses_s.append)
    keeper = TicketKeeper(github, "", lambda _: "", team.edit)
    stand_in.calls, stand_in.rate_limited_calls = 0, 100
    if how == "refused":
        stand_in.refusal = 403, _used_up_for(1800)
    for name in "abc":
        team.set(name)
        with pytest.raises(RateLimitError, match="run the command again in"):
            keeper.keep(team.bugs[name], True)
    assert stand_in.calls == {"warned": 0, "refused": 1}.get(how, 3)


def test_a_note_that_is_written_while_another_duplicate_is_closed_stays(team: Team) -> None:
    for name in "abc":
        team.set(name)
    team.run()
    team.set("c", merged=("a", "b"))
    second, notes = team.github.issues[1], ["My note."]

    def write_during_the_pause(_: float) -> None:
        second["body"] += notes.pop() if notes else ""

    github = GitHub(team.github.url, REPOSITORY, TOKEN, write_during_the_pause)
    TicketKeeper(github, "", lambda _: "", team.edit).keep(team.bugs["c"], True)
    assert second["state"] == "closed" and "My note." in second["body"]


def test_a_bug_keeps_an_owner_whom_github_drops_in_silence(
    team: Team, monkeypatch: pytest.MonkeyPatch
) -> None:
    change = team.github.change
    monkeypatch.setattr(team.github, "change", lambda at, assignees=(), **rest: change(at, **rest))
    team.set("a", owner="store-lead")
    for _ in range(2):
        with pytest.raises(GitHubError, match="push access"):
            team.run()
    assert team.bugs["a"].owner == "store-lead"


def test_a_write_that_gets_no_answer_is_followed_by_a_pause(
    team: Team, monkeypatch: pytest.MonkeyPatch
) -> None:
    def lose(*_: object, **__: object) -> None:
        raise httpx.ReadError("the connection was closed")

    monkeypatch.setattr(httpx.Client, "request", lose)
    with pytest.raises(GitHubError):
        GitHub(team.github.url, REPOSITORY, TOKEN, team.pauses_s.append).create("A bug", "")
    assert team.pauses_s == [1]


@pytest.mark.parametrize("runs_between", [True, False])
def test_an_issue_that_a_person_reopened_and_closed_as_not_planned_stays_closed(
    team: Team, runs_between: bool
) -> None:
    team.set("a")
    team.set("b")
    team.run()
    merged = team.bugs.pop("a")
    team.set("b", merged=("a",))
    team.run()
    team.github.change(1, state="open", state_reason="reopened")
    team.bugs["a"] = merged
    team.set("b", merged=())
    if runs_between:
        team.run()
    else:
        team.github.clock_ahead = timedelta(minutes=1)
    team.github.change(1, state="closed", state_reason="not_planned")
    assert team.run() == []


def test_a_bug_is_filed_once_though_its_label_is_dropped_and_the_answer_lost(
    team: Team, monkeypatch: pytest.MonkeyPatch
) -> None:
    file = team.github.file
    monkeypatch.setattr(team.github, "file", lambda title, body, _: file(title, body, []))
    team.set("a")
    team.github.answers_to_lose = 1
    with pytest.raises(GitHubError):
        team.run()
    with pytest.raises(GitHubError, match="#1 seems to be this bug's"):
        team.run()
    team.github.change(1, labels=[{"name": "winnow"}])
    assert (team.run(), len(team.github.issues)) == (["linked"], 1)


def test_a_note_that_is_saved_between_the_last_read_and_the_write_stays(
    team: Team, monkeypatch: pytest.MonkeyPatch
) -> None:
    team.set("a")
    team.run()
    (issue,), change = team.github.issues, team.github.change

    def after_a_persons_note(number: int, **fields: Any) -> tuple[int, object]:
        issue["body"] += "My note."
        return change(number, **fields)

    monkeypatch.setattr(team.github, "change", after_a_persons_note)
    team.story = "link 3-4 goes down"
    team.set("a", state="fixed")
    team.run()
    assert "My note." in issue["body"]


def test_a_bug_gets_an_issue_of_its_own_once_it_no_longer_shares_anothers(team: Team) -> None:
    team.set("a")
    team.run()
    team.set("b", merged=("a",), ticket=team.bugs.pop("a").ticket)
    team.run()
    team.set("b", merged=(), ticket="")
    assert team.run() == ["filed"]


def test_a_persons_assignee_stays_after_an_assignment_that_got_no_answer(team: Team) -> None:
    team.set("a")
    team.run()
    team.set("a", owner="routing-lead")
    team.github.answers_to_lose = 1
    with pytest.raises(GitHubError):
        team.run()
    team.github.change(1, assignees=["store-lead"])
    assert (team.run(), team.run()) == (["assigned to store-lead"], [])
