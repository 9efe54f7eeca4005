"""A client that repeats a request until a coordinator answers it, and writes down every try."""

import json
import random
import secrets
import time
from pathlib import Path
from typing import Any

import httpx

from chaos.client import sha256

_PATIENCE_S = 120
_LONGEST_KEPT = 4000  # characters of an answer


class Caller:
    def __init__(self, name: str, token: str, urls: tuple[str, ...], record: Path) -> None:
        self.name = name
        self.token = token
        self.urls = urls
        self._record = record
        self._http = httpx.Client(
            headers={"Authorization": f"Bearer {token}"},
            timeout=httpx.Timeout(25, connect=2),
            trust_env=False,
        )

    def ask(self, path: str, body: bytes | None = None, url: str = "") -> httpx.Response:
        deadline_s = time.monotonic() + _PATIENCE_S
        while True:
            asked = (url or random.choice(self.urls)) + path
            note: dict[str, object] = {"client": self.name, "url": asked, "sent_s": time.time()}
            try:
                answer = self._http.request("GET" if body is None else "POST", asked, content=body)
            except httpx.HTTPError as error:
                answer, note["answer"] = None, repr(error)
            if answer is not None:
                is_json = "json" in answer.headers.get("content-type", "")
                note["status"] = answer.status_code
                note["answer"] = answer.text[:_LONGEST_KEPT] if is_json else sha256(answer.content)
            with self._record.open("a") as record:
                record.write(json.dumps(note | {"answered_s": time.time()}) + "\n")
            if answer is not None and answer.status_code not in (429, 503, 504):
                return answer
            if time.monotonic() > deadline_s:
                raise TimeoutError(f"no answer in {_PATIENCE_S} s: {note}")
            time.sleep(0.5)

    def status_of(self, path: str) -> int:
        """Asks only once."""
        return self._http.get(self.urls[0] + path).status_code

    def json(self, path: str, body: bytes | None = None, url: str = "") -> Any:
        return self.ask(path, body, url).raise_for_status().json()

    def pages(self, path: str, key: str, cursor: str, limit: int, url: str = "") -> list[Any]:
        found, further = [], ""
        while True:
            page = self.json(f"{path}?limit={limit}{further}", url=url)
            found += page[key]
            if not page["next"]:
                return found
            further = f"&{cursor}={page['next']}"

    def jobs(self, url: str = "") -> list[dict[str, Any]]:
        return self.pages("/v1/jobs", "jobs", "before", 1000, url)

    def duplicates(self, bug: str, url: str = "") -> list[str]:
        return self.pages(f"/v1/bugs/{bug}/duplicates", "traces", "after", 37, url)

    def make_token(self, name: str, right: str, team: str | None = None) -> str:
        token = {"name": name, "right": right, "secret": secrets.token_hex(20), "team": team}
        self.json("/v1/tokens", json.dumps(token).encode())
        return str(token["secret"])

    def for_team(self, team: str) -> "Caller":
        return Caller(team, self.make_token(team, "submit", team), self.urls, self._record)
