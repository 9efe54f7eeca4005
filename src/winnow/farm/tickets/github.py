"""The few calls of GitHub's REST API that are needed to file, update and close an issue."""

import time
from collections.abc import Callable, Iterator
from datetime import UTC, datetime
from email.utils import mktime_tz, parsedate_tz
from typing import TypeVar

import httpx
import msgspec
from msgspec import Struct

from winnow.farm.runtime.outside import settings_to_reach

# Every issue that Winnow keeps has this label. Only the repository's own team can set a label.
LABEL = "winnow"
# If GitHub's rate limit asks for a longer pause than this, the command ends and says so.
_LONGEST_PAUSE_S = 120
_TRIES = 3
_TIMEOUT_S = 30
# GitHub asks for these two pauses: between writes, and after a refusal that names no time.
_PAUSE_AFTER_A_WRITE_S = 1
_UNNAMED_PAUSE_S = 60

Shape = TypeVar("Shape")


class GitHubError(Exception):
    """GitHub refused a call, or could not be reached."""


class MissingError(GitHubError):
    """What was asked for is not there: it never was, or has been deleted or moved."""


class RateLimitError(GitHubError):
    """The rate limit is used up. No further call is made, since GitHub may ban whoever goes on."""


class GitHubUser(Struct, frozen=True):
    login: str
    type: str = "User"


class Issue(Struct, frozen=True):
    """The fields of a GitHub issue that Winnow reads, under GitHub's own names."""

    number: int
    html_url: str
    title: str
    state: str
    body: str | None = None
    state_reason: str | None = None
    closed_at: datetime | None = None
    assignees: tuple[GitHubUser, ...] = ()
    user: GitHubUser | None = None  # its author
    updated_at: datetime | None = None
    comments: int | None = None
    pull_request: object = None  # GitHub lists those among the issues


class Comment(Struct, frozen=True):
    body: str = ""
    created_at: datetime | None = None
    user: GitHubUser | None = None
    author_association: str = "NONE"

    def is_by_the_team_of(self, issue: Issue) -> bool:
        """Anyone may comment in a public repository, and could copy Winnow's markers."""
        is_a_bot = self.user is not None and self.user.type == "Bot"
        is_a_member = self.author_association in ("OWNER", "MEMBER", "COLLABORATOR")
        return is_a_member or is_a_bot or self.user == issue.user


class GitHub:
    """The issues of one repository, which is named as "owner/name"."""

    def __init__(
        self, api_url: str, repository: str, token: str, sleep: Callable[[float], None] = time.sleep
    ) -> None:
        self.repository = repository
        self._sleep = sleep
        self._due_pause_s: float | None = None  # what the rate limit asks for before the next call
        self._issues_url = f"{api_url.rstrip('/')}/repos/{repository}/issues"
        headers = {
            "Authorization": f"Bearer {token}",
            "Accept": "application/vnd.github+json",
            "X-GitHub-Api-Version": "2022-11-28",
        }
        self._http = httpx.Client(headers=headers, timeout=_TIMEOUT_S, **settings_to_reach(api_url))

    def labelled_issues(self) -> list[Issue]:
        """Lists the open and the closed issues that have Winnow's label, oldest first."""
        return self._issues(f"labels={LABEL}")

    def issues_changed_since(self, unix_s: float) -> list[Issue]:
        return self._issues(f"since={datetime.fromtimestamp(unix_s, UTC):%Y-%m-%dT%H:%M:%SZ}")

    def comments(self, issue: Issue) -> list[Comment]:
        if issue.comments == 0:
            return []
        return [*self._list(f"/{issue.number}/comments?per_page=100", list[Comment])]

    def issue(self, number: int) -> Issue:
        return _read(self._call("GET", f"{self._issues_url}/{number}"), Issue)

    def create(self, title: str, body: str) -> Issue:
        fields = {"title": title, "body": body, "labels": [LABEL]}
        return _read(self._call("POST", self._issues_url, fields), Issue)

    def update(self, issue: Issue, **fields: object) -> Issue:
        """Returns the issue as it then is, since GitHub may drop assignees in silence."""
        return _read(self._call("PATCH", f"{self._issues_url}/{issue.number}", fields), Issue)

    def comment(self, issue: Issue, body: str) -> Comment:
        url = f"{self._issues_url}/{issue.number}/comments"
        return _read(self._call("POST", url, {"body": body}), Comment)

    def _issues(self, wanted: str) -> list[Issue]:
        found = self._list(f"?{wanted}&state=all&direction=asc&per_page=100", list[Issue])
        return [each for each in found if each.pull_request is None]

    def _list(self, path: str, page: type[list[Shape]]) -> Iterator[Shape]:
        """Yields the items of every page of a listing."""
        url: str | None = self._issues_url + path
        while url:
            reply = self._call("GET", url)
            yield from _read(reply, page)
            url = reply.links.get("next", {}).get("url")

    def _call(self, method: str, url: str, fields: object = None) -> httpx.Response:
        """Repeats a call only if the rate limit refused it, since any other may have landed."""
        for refusals in range(_TRIES):
            self._wait_for_the_rate_limit()
            try:
                reply = self._http.request(method, url, json=fields)
            except (httpx.HTTPError, httpx.InvalidURL) as error:
                if method != "GET":  # it may have landed
                    self._sleep(_PAUSE_AFTER_A_WRITE_S)
                raise GitHubError(f"{method} {url} got no answer: {error}") from error
            self._due_pause_s = _pause_asked_for(reply)
            if not _is_refused_by_the_rate_limit(reply):
                break
            if self._due_pause_s is None:
                self._due_pause_s = _UNNAMED_PAUSE_S * 2**refusals
        else:
            self._due_pause_s = max(self._due_pause_s or 0, 2 * _LONGEST_PAUSE_S)
            self._wait_for_the_rate_limit()
        if method != "GET":
            self._sleep(_PAUSE_AFTER_A_WRITE_S)
        if reply.is_success:
            return reply
        kind = MissingError if reply.status_code in (301, 404, 410) else GitHubError
        raise kind(f"{method} {url} was answered {reply.status_code}: {reply.text[:300]}")

    def _wait_for_the_rate_limit(self) -> None:
        """Raises RateLimitError if that would take too long."""
        if self._due_pause_s is None:
            return
        if self._due_pause_s > _LONGEST_PAUSE_S:
            raise RateLimitError(
                "GitHub's rate limit is used up "
                f"(run the command again in {self._due_pause_s / 60:.0f} minutes)"
            )
        self._sleep(self._due_pause_s)
        self._due_pause_s = None


def _read(reply: httpx.Response, shape: type[Shape]) -> Shape:
    try:
        return msgspec.convert(reply.json(), shape)
    except (ValueError, msgspec.ValidationError) as error:
        raise GitHubError(f"{reply.url} does not answer as GitHub's API does: {error}") from error


def _is_refused_by_the_rate_limit(reply: httpx.Response) -> bool:
    says_so = "rate limit" in reply.text.lower() or _pause_asked_for(reply) is not None
    return reply.status_code == 429 or (reply.status_code == 403 and says_so)


def _pause_asked_for(reply: httpx.Response) -> float | None:
    """For how many seconds the reply's headers ask that no call be made, if they do."""
    headers = reply.headers
    if reply.is_client_error and headers.get("Retry-After", "").isdecimal():
        return int(headers["Retry-After"])
    reset_unix_s = headers.get("X-RateLimit-Reset", "")
    if headers.get("X-RateLimit-Remaining") != "0" or not reset_unix_s.isdecimal():
        return None
    return max(int(reset_unix_s) - _sent_unix_s(reply), 0) + 1


def _sent_unix_s(reply: httpx.Response) -> float:
    sent = parsedate_tz(reply.headers.get("Date", ""))  # this machine's clock may differ
    return mktime_tz(sent) if sent else time.time()
