"""A local stand-in for the issues of one GitHub repository, after GitHub's documented REST API."""

import json
import re
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, HTTPServer
from typing import Any
from urllib.parse import parse_qsl, urlencode, urlsplit

REPOSITORY, TOKEN = "example/controller", "a-token"
TEAM = ("Routing-Lead", "store-lead")
_PAGE = 2  # far smaller than GitHub's, so that every listing has several


class StandIn:
    def __init__(self) -> None:
        self.url = ""
        self.issues: list[dict[str, Any]] = []
        self.comments: dict[int, list[str]] = {}
        self.commented_at: dict[tuple[int, str], str] = {}
        self.strangers_comments: set[str] = set()
        self.clock_ahead = timedelta()
        self.writes = 0
        self.calls = 0
        self.rate_limited_calls = 0
        self.refusal: tuple[int, dict[str, str]] = 403, {"Retry-After": "0"}  # of each of those
        self.headers: dict[str, str] = {}  # of every answer
        self.answers_to_lose = 0  # of writes, which take effect all the same

    def _now(self) -> str:
        pauses = timedelta(seconds=self.writes)  # which the tests skip
        return f"{datetime.now(UTC) + self.clock_ahead + pauses:%Y-%m-%dT%H:%M:%SZ}"

    def file(self, title: str, body: str | None, labels: list[str]) -> dict[str, Any]:
        number = len(self.issues) + 1
        self.comments[number] = []
        issue = {"number": number, "html_url": f"https://github.com/{REPOSITORY}/issues/{number}"}
        issue |= {"title": title, "body": body, "labels": [{"name": each} for each in labels]}
        issue |= {"state": "open", "state_reason": None, "closed_at": None, "assignees": []}
        issue |= {"user": {"login": "ci"}, "comments": 0}
        self.issues.append(issue)
        return issue

    def change(self, number: int, **fields: Any) -> tuple[int, object]:
        issue = self.issues[number - 1]
        team = {each.lower(): each for each in TEAM}
        if any(each.lower() not in team for each in fields.get("assignees", ())):
            return 422, {"message": "Validation Failed", "errors": [{"field": "assignees"}]}
        if "assignees" in fields:
            fields["assignees"] = [{"login": team[each.lower()]} for each in fields["assignees"]]
        if "state" in fields:
            fields["closed_at"] = self._now() if fields["state"] == "closed" else None
        issue.update(fields, updated_at=self._now())
        return 200, issue

    def answer(self, method: str, path: str, query: dict[str, str], sent: Any) -> tuple[int, Any]:
        route = re.fullmatch(rf"/repos/{REPOSITORY}/issues(?:/(\d+))?(/comments)?", path)
        if route is None or int(route[1] or 0) > len(self.issues):
            return 404, {"message": "Not Found"}
        number = int(route[1] or 0)
        if len(sent.get("title", "")) > 256 or len(sent.get("body", "")) > 65_536:
            return 422, {"message": "Validation Failed"}
        match method, bool(number), bool(route[2]):
            case "GET", False, _:
                found = [
                    each
                    for each in self.issues
                    if ("labels" not in query or {"name": query["labels"]} in each["labels"])
                    and query.get("state", "open") in ("all", each["state"])
                ]
                return 200, found if query.get("direction") == "asc" else found[::-1]
            case "POST", False, _:
                return 201, self.file(sent["title"], sent["body"], sent["labels"])
            case "GET", _, False:
                return 200, self.issues[number - 1]
            case "PATCH", _, False:
                return self.change(number, **sent)
            case "GET", _, True:
                return 200, [self._comment(number, each) for each in self.comments[number]]
            case _:
                self.comments[number].append(sent["body"])
                self.commented_at[number, sent["body"]] = self._now()
                self.issues[number - 1] |= {"comments": len(self.comments[number])}
                self.issues[number - 1] |= {"updated_at": self._now()}
                return 201, self._comment(number, sent["body"])

    def _comment(self, number: int, body: str) -> dict[str, object]:
        login = "stranger" if body in self.strangers_comments else "ci"
        created_at = self.commented_at.get((number, body))
        return {"body": body, "created_at": created_at, "user": {"login": login}}


@contextmanager
def serving() -> Iterator[StandIn]:
    github = StandIn()

    class Handler(BaseHTTPRequestHandler):
        def respond(self) -> None:
            sent = json.loads(self.rfile.read(int(self.headers["Content-Length"] or 0)) or "{}")
            address, headers = urlsplit(self.path), dict(github.headers)
            github.calls += 1
            query = dict(parse_qsl(address.query))
            answer: Any
            if self.headers["Authorization"] != f"Bearer {TOKEN}":
                status, answer = 401, {"message": "Bad credentials"}
            elif github.rate_limited_calls:
                github.rate_limited_calls -= 1
                status, headers = github.refusal
                answer = {"message": "You have exceeded a secondary rate limit"}
            else:
                status, answer = github.answer(self.command, address.path, query, sent)
                github.writes += self.command != "GET"
                if self.command != "GET" and github.answers_to_lose:
                    github.answers_to_lose -= 1
                    status, answer = 502, {"message": "Server Error"}
            if isinstance(answer, list):
                page = int(query.get("page", 1))
                if len(answer) > page * _PAGE:
                    later = urlencode(query | {"page": page + 1})
                    headers["Link"] = f'<{github.url}{address.path}?{later}>; rel="next"'
                answer = answer[(page - 1) * _PAGE : page * _PAGE]
            self.send_response(status)
            for name, value in headers.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(json.dumps(answer).encode())

        do_GET = do_POST = do_PATCH = respond

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        github.url = f"http://127.0.0.1:{server.server_port}"
        try:
            yield github
        finally:
            server.shutdown()
