"""Brings a bug's GitHub issue into line with what the farm knows of the bug.

Winnow writes an issue's text once, and afterwards only comments. The text begins with a hidden
marker that names the bug. So if a command is killed after it has filed an issue, and before the
farm has noted the link, the next command finds that issue and does not file another.

Winnow closes an issue when the current build has passed, and reopens it when the bug is seen again,
each time with a comment that names the build. It never makes the same turn twice in a row. So a
person who overrules it has the last word, until there is other news.
"""

import re
from collections.abc import Callable, Iterable
from functools import lru_cache
from urllib.parse import quote

from winnow.farm.bugs.records import Bug, BugEdit
from winnow.farm.tickets.github import LABEL, GitHub, GitHubError, Issue, MissingError
from winnow.farm.tickets.thread import IssueTurn, Thread
from winnow.trace.words import counted

# GitHub takes a title of 256 characters, and a text of 65,536.
_LONGEST_TITLE = 200
_LONGEST_STORY = 30_000
_CLOCKS_DIFFER_BY_S = 3600  # the farm's and GitHub's, at most

_SAME_BUG = "This is the same bug as"
_FIXED_IN = "Winnow finds this fixed in"
_UNMERGED = "The merge was undone, so this is a bug of its own again."
_UNCOVERED = "Since a merge or a split, the check of its fix no longer covers all of this bug."


class TicketKeeper:
    """Files, comments on, closes and reopens the issues of one repository."""

    def __init__(
        self,
        github: GitHub,
        farm_url: str,
        story_of: Callable[[Bug], str],
        edit_bug: Callable[[Bug, BugEdit], Bug],
    ) -> None:
        """`story_of` describes a bug's minimized trace in words.

        `edit_bug` changes a bug on the farm, unless a person has done so since it was read.
        """
        self._github, self._farm_url = github, farm_url
        self._story_of, self._edit_bug = lru_cache(maxsize=1)(story_of), edit_bug
        self._filed = [(Thread(issue).filed_for, issue) for issue in github.labelled_issues()]

    def keep(self, bug: Bug, may_file: bool) -> tuple[Bug, list[str]]:
        """Brings one bug's GitHub issue up to date, and files one if it has none and `may_file` is
        set.

        Returns the bug as it now is on the farm, and a few words for each thing that was done.
        """
        own = bug.bug, *bug.merged
        listed = [issue for filed_for, issue in self._filed if filed_for in own]
        if bug.is_closed and not bug.merged_tickets and _is_settled(bug, listed):
            return bug, []
        # People go on working while the command runs, so each issue is read just before its change.
        threads = [self._read(each.number) for each in listed]
        for ticket in bug.merged_tickets:  # an issue that a person wrote has no label
            linked = self._linked_issue(bug, ticket, threads)
            if linked and linked not in threads and linked.filed_for in bug.merged:
                threads.append(linked)
        thread, done = self._linked_issue(bug, bug.ticket, threads), list[str]()
        if thread and thread.filed_for not in (None, *own):
            return bug, done  # the issue was filed for another bug, and follows only that one
        if thread is None:
            if bug.ticket:  # which is in some other tracker
                duplicates = (each for each in threads if each.filed_for in bug.merged)
                return bug, self._close_as_duplicates(duplicates, bug.ticket)
            if not (threads or may_file):
                return bug, done
            done.append("linked" if threads else "filed")
            thread = threads[0] if threads else Thread(self._file(bug))
            bug = self._edit_bug(bug, BugEdit(ticket=thread.issue.html_url))
        others = (each for each in threads if each is not thread)
        done += self._close_as_duplicates(others, f"#{thread.issue.number}")
        turn = _turn_for(bug, thread)
        if turn and self._turn(thread, turn):
            done.append("closed" if turn.state == "closed" else "reopened")
        if news := self._news_for(bug, thread):
            self._say(thread, news)
            done += [] if done else ["updated"]
        if not _is_assigned_to(thread.issue, bug.owner):
            bug = self._agree_on_the_owner(bug, thread)
            done.append(f"assigned to {bug.owner or 'nobody'}")
        self._note_the_owner(bug, thread)
        return bug, done

    def _read(self, number: int) -> Thread:
        issue = self._github.issue(number)
        return Thread(issue, self._github.comments(issue))

    def _say(self, thread: Thread, text: str) -> None:
        thread.add(self._github.comment(thread.issue, text))

    def _close_as_duplicates(self, threads: Iterable[Thread], of: str) -> list[str]:
        turn = IssueTurn("closed", "not_planned", f"{_SAME_BUG} {of}.")
        closed = [it for it in threads if it.issue.state == "open" and self._turn(it, turn)]
        return [f"closed #{each.issue.number} as its duplicate" for each in closed]

    def _linked_issue(self, bug: Bug, ticket: str, threads: list[Thread]) -> Thread | None:
        """Finds the issue that a ticket of the bug names, which a person may have filed by hand.

        A repository that is renamed or moved keeps its issues and their numbers. So a ticket under
        another name is this repository's issue of that number, if that has the bug's own marker.
        """
        link = re.fullmatch(
            r"https?://[^/]+/([^/]+/[^/]+)/issues/(\d+)/?(#.*)?", ticket, re.IGNORECASE
        )
        if link is None:
            return None
        is_of_this_name = link[1].casefold() == self._github.repository.casefold()
        known = (each for each in threads if each.issue.number == int(link[2]))
        try:
            thread = next(known, None) or self._read(int(link[2]))
        except MissingError:
            if is_of_this_name and ticket == bug.ticket:
                raise
            return None
        if not (is_of_this_name or thread.filed_for in (bug.bug, *bug.merged)):
            return None
        return thread if _host_of(thread.issue.html_url) == _host_of(ticket) else None

    def _file(self, bug: Bug) -> Issue:
        """Creates a GitHub issue for the bug.

        It has no assignee at first, so that an owner whom GitHub does not know cannot make this
        fail. GitHub drops the label of a token that may not push. Such an issue cannot be told
        from a stranger's copy, so a person must say whether it is the bug's own.
        """
        for each in self._github.issues_changed_since(bug.first_unix_s - _CLOCKS_DIFFER_BY_S):
            text = each.body or ""
            if text.startswith(f"<!-- winnow bug={bug.bug} ") and f"/bugs/{bug.bug})" in text:
                raise GitHubError(
                    f"issue #{each.number} seems to be this bug's, but lacks the label {LABEL!r} "
                    "(label it, or else delete its text; the token needs push access)"
                )
        title = (bug.title or f"{bug.target}: {bug.name}")[:_LONGEST_TITLE]
        return self._github.create(title, self._description_of(bug))

    def _turn(self, thread: Thread, turn: IssueTurn) -> bool:
        """Announces the turn in a comment, and returns whether it changed the issue's state.

        It does neither if that was Winnow's latest turn, so a person who undid it has the last
        word. The comment goes first, since a turn with no marker would pass for a person's.
        """
        is_due = thread.issue.state != turn.state
        if thread.has_announced(turn) and not (is_due and thread.is_as_before_its_last_turn):
            return False
        if turn.undoes_a_closing and thread.was_closed_by_a_person:
            return False
        self._say(thread, turn.comment_on(thread.issue))
        if is_due:
            self._github.update(thread.issue, state=turn.state, state_reason=turn.reason)
        return is_due

    def _news_for(self, bug: Bug, thread: Thread) -> str:
        """A comment with what the issue does not yet say of the bug, if there is anything."""
        if thread.filed_for is None:
            return self._description_of(bug)
        news = []
        if not thread.has_said(story := _as_code(self._story_of(bug))):
            news += ["This is now the bug's smallest result:", story]
        if bug.brought_in and not thread.has_said(origin := _as_code(_origin_of(bug))):
            news += ["Winnow has bisected this bug.", origin]
        if bug.title and not thread.has_said(_title_marker(bug)):
            news += [
                "On the farm, this bug is now called:",
                _as_code(bug.title),
                _title_marker(bug),
            ]
        return "\n\n".join(news)

    def _agree_on_the_owner(self, bug: Bug, thread: Thread) -> Bug:
        """Copies the bug's owner or the issue's assignee to the other, whichever has changed."""
        issue, owner = thread.issue, bug.owner
        if owner == thread.agreed_owner:
            assignee = next((each.login for each in issue.assignees), "")
            return self._edit_bug(bug, BugEdit(owner=assignee))
        try:
            thread.issue = self._github.update(issue, assignees=[owner] if owner else [])
        except GitHubError:
            thread.issue = self._github.issue(issue.number)  # the call may have landed
            self._note_the_owner(bug, thread)
            raise
        if not _is_assigned_to(thread.issue, owner):
            raise GitHubError(
                f"GitHub did not assign issue #{issue.number} to {owner or 'nobody'} "
                "(the token needs push access, and the owner access to the repository)"
            )
        return bug

    def _note_the_owner(self, bug: Bug, thread: Thread) -> None:
        if bug.owner != thread.agreed_owner and _is_assigned_to(thread.issue, bug.owner):
            words = f"On the farm, this bug now belongs to {bug.owner or 'nobody'}."
            self._say(thread, f"{words}\n\n<!-- winnow owner={quote(bug.owner)} -->")

    def _description_of(self, bug: Bug) -> str:
        facts = [f"{'Seen:':15}{counted(bug.failures, 'time')}"]
        facts += [f"First seen in: {bug.first_build}"] if bug.first_build else []
        facts += [_origin_of(bug)] if bug.brought_in else []
        return "\n\n".join(
            [
                f"<!-- winnow bug={bug.bug} owner= -->\nWinnow found [this bug]({self._farm_url}"
                f"/bugs/{bug.bug}). It comments here when there is news, and closes the issue when "
                "the current build no longer has the bug.",
                _as_code("\n".join(facts)),
                _as_code(self._story_of(bug)),
                f"Get the trace with `winnow fetch {bug.bug} -o {bug.bug}.trace`, and check a fix "
                f"with `winnow fixed {bug.bug} --target TARGET`.\n{_title_marker(bug)}",
            ]
        )


def _as_code(text: str) -> str:
    """Text that comes from a trace is set as code, so that it cannot mention anyone."""
    lines = text[:_LONGEST_STORY].replace("<!--", "<!- -").splitlines()
    return "\n".join(f"    {line}".rstrip() for line in lines)


def _origin_of(bug: Bug) -> str:
    return f"Brought in by: {' or '.join(map(str, bug.brought_in))}"


def _is_settled(bug: Bug, listed: list[Issue]) -> bool:
    """Whether a closed bug's only issue is closed too. Most are in the end, and cost no call."""
    return [(each.html_url, each.state) for each in listed] == [(bug.ticket, "closed")]


def _is_assigned_to(issue: Issue, owner: str) -> bool:
    """An empty owner stands for nobody."""
    return owner.casefold() in ([each.login.casefold() for each in issue.assignees] or [""])


def _host_of(url: str) -> str:
    return url.split("/")[2].casefold().removeprefix("www.")


def _title_marker(bug: Bug) -> str:
    return f"<!-- winnow title={quote(bug.title[:_LONGEST_TITLE])} -->" if bug.title else ""


def _turn_for(bug: Bug, thread: Thread) -> IssueTurn | None:
    """Whether the bug's issue should be closed as fixed or reopened, with the comment to post.

    Returns None to leave it alone. An issue that a person closed as "not planned" stays closed.
    """
    issue = thread.issue
    closing = IssueTurn(
        "closed", "completed", f"{_FIXED_IN} `{bug.fixed_build}`.", bug.fixed_unix_s
    )
    if bug.is_closed:
        return closing
    if bug.muted:
        return None
    was_merged = thread.last_turn.startswith(_SAME_BUG) and issue.state_reason != "completed"
    if was_merged or (thread.last_turn == _UNMERGED and thread.is_as_before_its_last_turn):
        return IssueTurn("open", "reopened", _UNMERGED, undoes_a_closing=True)
    if issue.closed_at is None or issue.state_reason in ("not_planned", "duplicate"):
        return None
    # Another fix than the one for which Winnow closed the issue shows that it came back meanwhile.
    was_back = thread.last_turn.startswith(_FIXED_IN) and not thread.has_announced(closing)
    if bug.state == "fixed" and not was_back:  # whoever closed the issue may have merged that fix
        return None
    was_found = bug.check is not None and bug.check.verdict == "still-there"
    seen_unix_s = max(bug.last_unix_s, bug.checked_unix_s or 0 if was_found else 0)
    if bug.state in ("came-back", "fixed") or seen_unix_s > issue.closed_at.timestamp():
        words = f"Winnow has seen this again, in `{bug.back_build or bug.last_build}`."
        if bug.back_build not in (None, bug.last_build):
            words += f" The newest build that has shown it is `{bug.last_build}`."
        return IssueTurn("open", "reopened", words, bug.fixed_unix_s)
    if thread.last_turn.startswith((_FIXED_IN, _UNCOVERED)):
        return IssueTurn("open", "reopened", _UNCOVERED, bug.fixed_unix_s, undoes_a_closing=True)
    return None
