"""Brings a bug's GitHub issue into line with what the farm knows of the bug.

Winnow writes one section of an issue's text, between two hidden markers, and leaves the rest to
people. The first marker names the bug. So if a command is killed after it has filed an issue, and
before the farm has noted the link, the next command finds that issue and does not file another.

Winnow closes an issue when a check has found the bug fixed, and reopens it when the bug is seen
again, with a comment that names the build. It never makes the same turn twice in a row. So a person
who overrules it has the last word, until there is other news. It notes its latest turn in another
hidden marker, by the very call that makes the turn, since the comment may fail to follow.
"""

import re
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import lru_cache
from math import inf
from typing import NamedTuple
from urllib.parse import quote, unquote

from winnow.farm.bugs.records import Bug, BugEdit
from winnow.farm.tickets.github import LABEL, EditedError, GitHub, GitHubError, Issue, MissingError
from winnow.trace.words import counted

# The first marker also holds the owner on whom the farm and GitHub last agreed. That is how Winnow
# can tell on which of the two a person has changed the owner since.
# A section holds no other first marker. What follows one whose end was deleted may be a person's.
_SECTION = re.compile(
    r"<!-- winnow bug=(\S+) owner=(\S*) -->(?:(?!<!-- winnow bug=).)*?<!-- /winnow -->", re.DOTALL
)
_LAST_TURN = re.compile(r"\s*(<!-- winnow turn=\S* fixed=\S* -->)(?:<!-- by=(\d+) -->)?")
# An assignment that Winnow has asked for and not yet seen, with the assignees from before it.
_ASKED = re.compile(r"\s*<!-- winnow asked=(\S*) had=(\S*) -->")
# GitHub takes a title of 256 characters, and a text of 65,536.
_LONGEST_TITLE = 200
_LONGEST_STORY = 30_000
_CLOCKS_DIFFER_BY_S = 3600  # the farm's and GitHub's, at most


class _Turn(NamedTuple):
    """A change of an issue's state, with GitHub's reason and the comment that explains it."""

    state: str
    reason: str
    comment: str
    fixed_unix_s: float | None = None  # which fix it follows, since the same words may come again
    undoes_a_closing: bool = False  # of Winnow's own, and brings no news of the bug

    @property
    def marker(self) -> str:
        return f"<!-- winnow turn={quote(self.comment)} fixed={self.fixed_unix_s} -->"


_SAME_BUG = "This is the same bug as"
_FIXED_IN = "Winnow finds this fixed in"


class TicketKeeper:
    """Files, updates, closes and reopens the issues of one repository."""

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
        self._filed = [(_filed_for(issue), issue) for issue in github.labelled_issues()]

    def keep(self, bug: Bug, may_file: bool) -> tuple[Bug, list[str]]:
        """Brings one bug's GitHub issue up to date, and files one if it has none and `may_file` is
        set.

        Returns the bug as it now is on the farm, and a few words for each thing that was done.
        """
        listed = [issue for filed_for, issue in self._filed if filed_for in (bug.bug, *bug.merged)]
        if len(listed) == 1 and self._is_up_to_date(bug, listed[0]):
            return bug, []
        # People go on writing while the command runs, so each issue is read just before its change.
        issues = [self._github.issue(each.number) for each in listed]
        for ticket in bug.merged_tickets:  # an issue that a person wrote has no label
            linked = self._linked_issue(bug, ticket, issues)
            if linked and linked not in issues and _filed_for(linked) in bug.merged:
                issues.append(linked)
        issue, done = self._linked_issue(bug, bug.ticket, issues), list[str]()
        if issue and _filed_for(issue) not in (None, bug.bug, *bug.merged):
            return bug, done  # the issue was filed for another bug, and follows only that one
        if issue is None:
            if bug.ticket:  # which is in some other tracker
                duplicates = (each for each in issues if _filed_for(each) in bug.merged)
                return bug, self._close_as_duplicates(duplicates, bug.ticket)
            if not (issues or may_file):
                return bug, done
            done.append("linked" if issues else "filed")
            issue = issues[0] if issues else self._file(bug)
            bug = self._edit_bug(bug, BugEdit(ticket=issue.html_url))
        others = (each for each in issues if each.number != issue.number)
        done += self._close_as_duplicates(others, f"#{issue.number}")
        turn = _turn_for(bug, issue)
        if turn and self._turn(issue, turn):
            done.append("closed" if turn.state == "closed" else "reopened")
        return self._update(bug, issue, done), done

    def _is_up_to_date(self, bug: Bug, issue: Issue) -> bool:
        """Whether the bug's only issue needs no change. Most need none, and then cost no call."""
        section = _SECTION.search(issue.body or "")
        if not section or bug.ticket != issue.html_url or bug.merged_tickets:
            return False
        if _notes_an_outdated_closing(bug, issue):
            return False
        turn = _turn_for(bug, issue)
        if (turn and turn.state != issue.state) or not _is_assigned_to(issue, bug.owner):
            return False
        ours = self._section_for(bug, self._story_of(bug), section[1], bug.owner)
        return section[0].splitlines() == ours.splitlines()

    def _close_as_duplicates(self, issues: Iterable[Issue], of: str) -> list[str]:
        turn = _Turn("closed", "not_planned", f"{_SAME_BUG} {of}.")
        return [f"closed #{it.number} as its duplicate" for it in issues if self._turn(it, turn)]

    def _linked_issue(self, bug: Bug, ticket: str, issues: list[Issue]) -> Issue | None:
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
        known = (each for each in issues if each.number == int(link[2]))
        try:
            issue = next(known, None) or self._github.issue(int(link[2]))
        except MissingError:
            if is_of_this_name and ticket == bug.ticket:
                raise
            return None
        if not (is_of_this_name or _filed_for(issue) in (bug.bug, *bug.merged)):
            return None
        return issue if _host_of(issue.html_url) == _host_of(ticket) else None

    def _file(self, bug: Bug) -> Issue:
        """Creates a GitHub issue for the bug.

        It has no assignee at first, so that an owner whom GitHub does not know cannot make this
        fail. GitHub drops the label of a token that may not push. Such an issue cannot be told
        from a stranger's copy, so a person must say whether it is the bug's own.
        """
        for each in self._github.issues_changed_since(bug.first_unix_s - _CLOCKS_DIFFER_BY_S):
            filed = _SECTION.match(each.body or "")
            if filed and filed[1] == bug.bug and f"/bugs/{bug.bug})" in filed[0]:
                raise GitHubError(
                    f"issue #{each.number} seems to be this bug's, but lacks the label {LABEL!r} "
                    "(label it, or else delete its text; the token needs push access)"
                )
        section = self._section_for(bug, self._story_of(bug), bug.bug, owner="")
        return self._github.create(_title_of(bug), section)

    def _turn(self, issue: Issue, turn: _Turn) -> bool:
        """Closes or reopens the issue with a comment, and returns whether it did.

        It does not if that was Winnow's latest turn, so a person who undid it has the last word.
        """
        if issue.state == turn.state or turn.marker == _last_turn_of(issue):
            return False
        if (fresh := self._github.issue(issue.number)) != issue:
            return self._turn(fresh, turn)
        if turn.undoes_a_closing and self._was_closed_again(issue):
            return False
        body = f"{_LAST_TURN.sub('', issue.body or '')}\n\n{turn.marker}"
        body += f"<!-- by={self._github.landed_by_unix_s} -->"
        try:
            self._github.update(issue, state=turn.state, state_reason=turn.reason, body=body)
        except EditedError:
            return self._turn(self._github.issue(issue.number), turn)
        self._github.comment(issue, turn.comment)
        return True

    def _was_closed_again(self, issue: Issue) -> bool:
        """Whether a person has closed the issue since Winnow's latest turn. That was over by the
        time in its marker, and by that of its comment, if one followed.
        """
        over_unix_s = [
            each.created_at.timestamp()
            for each in self._github.comments(issue)
            if each.created_at and f"turn={quote(each.body)} " in _last_turn_of(issue)
        ]
        if (noted := _LAST_TURN.search(issue.body or "")) and noted[2]:
            over_unix_s = [min(max(over_unix_s, default=inf), int(noted[2]))]
        return bool(issue.closed_at and max(over_unix_s, default=inf) < issue.closed_at.timestamp())

    def _update(self, bug: Bug, issue: Issue, done: list[str]) -> Bug:
        """Rewrites Winnow's part of the issue's text, and keeps the assignee and the bug's owner
        the same.

        Whichever of those two a person has changed is copied to the other.
        """
        story = self._story_of(bug)  # which may take a while
        issue = self._github.issue(issue.number)
        body, fields = issue.body or "", dict[str, object]()
        section = _SECTION.search(body)
        agreed = unquote(section[2]) if section else ""
        assignees = [each.login for each in issue.assignees]
        if asked := _ASKED.search(body):
            agreed = agreed if asked[2] == ",".join(assignees) else unquote(asked[1])
            body = fields["body"] = _ASKED.sub("", body)
        if not _is_assigned_to(issue, bug.owner):
            if bug.owner != agreed:
                with suppress(EditedError):
                    self._assign(issue, bug.owner)
                    done.append(f"assigned to {bug.owner or 'nobody'}")
                return self._update(bug, issue, done)
            bug = self._edit_bug(bug, BugEdit(owner=assignees[0] if assignees else ""))
            done.append(f"assigned to {bug.owner or 'nobody'}")
        ours = self._section_for(bug, story, section[1] if section else bug.bug, bug.owner)
        if _notes_an_outdated_closing(bug, issue):
            body = fields["body"] = _LAST_TURN.sub("", body)
        if not section:
            fields["body"] = f"{body}\n\n{ours}"
        elif section[0].splitlines() != ours.splitlines():  # GitHub's editor changes line endings
            fields["body"] = body.replace(section[0], ours)
        is_renamed = bug.title and not (section and _title_marker(bug) in section[0])
        if is_renamed and issue.title != _title_of(bug):
            fields["title"] = _title_of(bug)
        if fields:
            try:
                self._github.update(issue, **fields)
            except EditedError:
                return self._update(bug, issue, done)
            done += [] if done else ["updated"]
        return bug

    def _assign(self, issue: Issue, owner: str) -> None:
        """Takes a call of its own, since the owner counts as agreed only once GitHub shows it."""
        had = ",".join(each.login for each in issue.assignees)
        body = (
            f"{_ASKED.sub('', issue.body or '')}\n\n<!-- winnow asked={quote(owner)} had={had} -->"
        )
        assigned = self._github.update(issue, assignees=[owner] if owner else [], body=body)
        if not _is_assigned_to(assigned, owner):
            raise GitHubError(
                f"GitHub did not assign issue #{issue.number} to {owner or 'nobody'} "
                "(the token needs push access, and the owner access to the repository)"
            )

    def _section_for(self, bug: Bug, story: str, filed_for: str, owner: str) -> str:
        """The Markdown for the part of an issue that Winnow maintains.

        Text that comes from a trace is set as code, so that it cannot mention anyone. `filed_for`
        is the bug's id when the issue was filed, which a later merge does not change.
        """
        facts = {
            "Seen": counted(bug.failures, "time"),
            "Brought in by": " or ".join(map(str, bug.brought_in)),
            "First seen in": bug.first_build,
            "Last seen in": bug.last_build,
            "Fixed in": bug.fixed_build,
            "Came back in": bug.back_build,
        }
        told = "\n".join(f"{name + ':':15}{value}" for name, value in facts.items() if value)
        text = f"{told}\n\n{story[:_LONGEST_STORY]}".replace("<!--", "<!- -")
        return "\n".join(
            [
                f"<!-- winnow bug={filed_for} owner={quote(owner)} -->",
                f"Winnow found [this bug]({self._farm_url}/bugs/{bug.bug}), and keeps this section "
                "up to date. It closes the issue when a build no longer has the bug.",
                "",
                *(f"    {line}".rstrip() for line in text.splitlines()),
                "",
                f"Get the trace with `winnow fetch {bug.bug} -o {bug.bug}.trace`, and check a fix "
                f"with `winnow fixed {bug.bug} --target TARGET`.",
                f"{_title_marker(bug)}<!-- /winnow -->",
            ]
        )


def _filed_for(issue: Issue) -> str | None:
    """The id of the bug that Winnow's section of the issue names, if it has such a section."""
    section = _SECTION.search(issue.body or "")
    return section[1] if section else None


def _is_assigned_to(issue: Issue, owner: str) -> bool:
    """An empty owner stands for nobody."""
    return owner.casefold() in ([each.login.casefold() for each in issue.assignees] or [""])


def _last_turn_of(issue: Issue) -> str:
    """The marker of Winnow's latest closing or reopening of the issue, if it has made any."""
    found = _LAST_TURN.search(issue.body or "")
    return found[1] if found else ""


def _notes_an_outdated_closing(bug: Bug, issue: Issue) -> bool:
    """Whether a person has reopened the issue, and Winnow's reason for closing it has gone too."""
    was_closed = any(f"turn={quote(it)}" in _last_turn_of(issue) for it in (_SAME_BUG, _FIXED_IN))
    return was_closed and issue.state == "open" and bug.state != "fixed"


def _host_of(url: str) -> str:
    return url.split("/")[2].casefold().removeprefix("www.")


def _title_of(bug: Bug) -> str:
    return (bug.title or f"{bug.target}: {bug.name}")[:_LONGEST_TITLE]


def _title_marker(bug: Bug) -> str:
    """Notes that the bug's title has been given to the issue, so that a person may change it."""
    return f"<!-- winnow title={quote(_title_of(bug))} -->" if bug.title else ""


def _turn_for(bug: Bug, issue: Issue) -> _Turn | None:
    """Whether the bug's issue should be closed as fixed or reopened, with the comment to post.

    Returns None to leave it alone. An issue that a person closed as "not planned" stays closed.
    """
    if bug.state == "fixed":
        words = f"{_FIXED_IN} `{bug.fixed_build}`."
        return _Turn("closed", "completed", words, bug.fixed_unix_s)
    was_merged = f"turn={quote(_SAME_BUG)}" in _last_turn_of(issue)
    if was_merged and issue.state_reason == "not_planned" and not bug.muted:
        words = "The merge was undone, so this is a bug of its own again."
        return _Turn("open", "reopened", words, undoes_a_closing=True)
    if bug.muted or issue.closed_at is None or issue.state_reason in ("not_planned", "duplicate"):
        return None
    was_found = bug.check is not None and bug.check.verdict == "still-there"
    seen_unix_s = max(bug.last_unix_s, bug.checked_unix_s or 0 if was_found else 0)
    if bug.state == "came-back" or seen_unix_s > issue.closed_at.timestamp():
        words = f"Winnow has seen this again, in `{bug.back_build or bug.last_build}`."
        if bug.back_build not in (None, bug.last_build):
            words += f" The newest build that has shown it is `{bug.last_build}`."
        return _Turn("open", "reopened", words, bug.fixed_unix_s)
    if f"turn={quote(_FIXED_IN)}" in _last_turn_of(issue):
        words = "Since a merge or a split, the check of its fix no longer covers all of this bug."
        return _Turn("open", "reopened", words, bug.fixed_unix_s, undoes_a_closing=True)
    return None
