"""Reads from an issue what Winnow has told it so far. No I/O.

Winnow never changes an issue's text, since GitHub has no conditional write and a person may be
editing it. So it remembers by hidden markers in its own comments. Earlier releases kept the same
markers in the text, which therefore counts as the first comment.
"""

import re
from collections.abc import Iterable
from typing import NamedTuple
from urllib.parse import quote, unquote

from winnow.farm.tickets.github import Comment, Issue

_BUG = re.compile(r"^<!-- winnow bug=(\S+) ", re.MULTILINE)
_OWNER = re.compile(r"^<!-- winnow (?:bug=\S+ )?owner=(\S*) -->", re.MULTILINE)
_TURN = re.compile(
    r"^(<!-- winnow turn=(\S*) fixed=\S* -->)(?:<!-- by=(\d+) -->|<!-- from=(\S*) -->)?",
    re.MULTILINE,
)
_TURN_FOLLOWS_WITHIN_S = 30  # of the comment that announces it


class IssueTurn(NamedTuple):
    """A change of an issue's state, with GitHub's reason and the comment that explains it."""

    state: str
    reason: str
    words: str
    fixed_unix_s: float | None = None  # which fix it follows, since the same words may come again
    undoes_a_closing: bool = False  # of Winnow's own, and brings no news of the bug

    @property
    def marker(self) -> str:
        return f"<!-- winnow turn={quote(self.words)} fixed={self.fixed_unix_s} -->"

    def comment_on(self, issue: Issue) -> str:
        return f"{self.words}\n\n{self.marker}<!-- from={_state_of(issue)} -->"


class Thread:
    """An issue, with those of its comments that Winnow may have written."""

    def __init__(self, issue: Issue, comments: Iterable[Comment] = ()) -> None:
        self.issue = issue
        self._said = [Comment(issue.body or "")]
        self._said += [each for each in comments if each.is_by_the_team_of(issue)]

    def add(self, comment: Comment) -> None:
        self._said.append(comment)

    def has_said(self, text: str) -> bool:
        # GitHub's editor changes line endings.
        return any(text in each.body.replace("\r\n", "\n") for each in self._said)

    @property
    def filed_for(self) -> str | None:
        """The id of the first bug that Winnow has described here."""
        return next((found[1] for found, _ in self._markers(_BUG)), None)

    @property
    def agreed_owner(self) -> str:
        """The owner on whom the farm and GitHub last agreed. It tells on which of the two a person
        has changed the owner since.
        """
        return next((unquote(found[1]) for found, _ in self._markers(_OWNER)[::-1]), "")

    @property
    def last_turn(self) -> str:
        """The words of Winnow's latest closing or reopening, if it has made any."""
        return next((unquote(found[2]) for found, _ in self._markers(_TURN)[::-1]), "")

    def has_announced(self, turn: IssueTurn) -> bool:
        return any(found[1] == turn.marker for found, _ in self._markers(_TURN)[-1:])

    @property
    def is_as_before_its_last_turn(self) -> bool:
        """Whether the change that Winnow last announced has failed to follow its comment."""
        issue = self.issue
        for found, comment in self._markers(_TURN)[-1:]:
            # An issue that was reopened twice looks the same both times, but for its date.
            is_touched = (
                issue.updated_at and comment.created_at and issue.updated_at > comment.created_at
            )
            may_be_undone = is_touched and issue.state_reason == "reopened"
            return found[4] == _state_of(issue) and not may_be_undone
        return False

    @property
    def was_closed_by_a_person(self) -> bool:
        """Whether the issue was closed after Winnow's latest turn was over."""
        closed_unix_s = self.issue.closed_at.timestamp() if self.issue.closed_at else 0
        for found, comment in self._markers(_TURN)[-1:]:
            if comment.created_at:
                return closed_unix_s > comment.created_at.timestamp() + _TURN_FOLLOWS_WITHIN_S
            return closed_unix_s > int(found[3] or closed_unix_s)
        return False

    def _markers(self, pattern: re.Pattern[str]) -> list[tuple[re.Match[str], Comment]]:
        return [(found, each) for each in self._said for found in pattern.finditer(each.body)]


def _state_of(issue: Issue) -> str:
    return f"{issue.state},{issue.state_reason},{issue.closed_at and issue.closed_at.timestamp()}"
