"""Every POST that is repeated with its key changes nothing, whatever has happened in between."""

import asyncio
import secrets
from collections.abc import Iterator
from typing import Any

import httpx
import msgspec
import pytest

from bench.farm.standin import TARGET
from tests.farm.bugs.failures import failure, save
from tests.farm.frontend.api.served import WITH_AN_OPERATOR, served
from tests.farm.frontend.api.test_app import ANOTHER, CAMPAIGN, NIGHT, TRACE
from tests.farm.storage.access.memory import Contents, MemoryStorage
from winnow.farm.bugs.records import FixCheck
from winnow.farm.frontend import duplicates
from winnow.farm.model.pools import JoinRequest
from winnow.trace.hashing import blob_id

MACHINE, OTHER = "w01-012345", "w02-012345"


class Farm:
    """It has two bugs, whose traces are saved."""

    def __init__(self, http: httpx.Client, contents: Contents) -> None:
        self.http, self.ledger = http, MemoryStorage(contents).ledger
        first, second = (
            self.post("traces", it, minimize="false")["trace"] for it in (TRACE, ANOTHER)
        )
        jobs = [("job1", "flap", first), ("job2", "flap", first), ("job3", "kill", second)]
        found = (
            msgspec.structs.replace(failure(job, shape), trace=trace, result=trace)
            for job, shape, trace in jobs
        )
        asyncio.run(save(self.ledger, *found))
        self.bug, self.other = (self.get(f"bugs/{it}")["bug"]["bug"] for it in ("job1", "job3"))

    def ask(self, path: str, body: object = b"", **query: str) -> httpx.Response:
        content = body if isinstance(body, bytes) else msgspec.json.encode(body)
        return self.http.post(f"/v1/{path}", content=content, params=query)

    def post(self, path: str, body: object = b"", **query: str) -> Any:
        answer = self.ask(path, body, **query)
        assert answer.status_code == 200, answer.text
        return answer.json()

    def get(self, path: str) -> Any:
        return self.http.get(f"/v1/{path}").json()

    def writes(self) -> list[str]:
        """The log of each append. Any use of a trace renews its mark, which decides nothing."""
        pages = (asyncio.run(self.ledger.read(logs)) for logs in ("*", "*.*"))
        return [it.log for page in pages for it in page.appends if not it.log.startswith("trace.")]


@pytest.fixture
def farm() -> Iterator[Farm]:
    contents, headers = Contents(), {"Authorization": "Bearer a"}
    with (
        served(contents, WITH_AN_OPERATOR) as api,
        httpx.Client(base_url=api.url, headers=headers, trust_env=False, timeout=60) as http,
    ):
        yield Farm(http, contents)


def token(name: str) -> dict[str, str]:
    return {"name": name, "right": "read", "secret": secrets.token_hex(24)}


Request = tuple[str, object]
# For each route: a request, and then those which make that look as if it had yet to be done.
STORIES: dict[str, list[Request]] = {
    "traces": [("traces", TRACE)],
    "campaigns": [("campaigns", CAMPAIGN)],
    "nights": [("nights", NIGHT)],  # once it has ended, a repeat is meant to have it judged anew
    "nights/{job}/checks": [("nights/{night}/checks", {})],
    "builds": [("builds?use=night", TARGET)],
    "replays": [("replays", {"trace": blob_id(TRACE), "times": 1}), ("jobs/{answer}/cancel", b"")],
    "jobs/{job}/cancel": [("jobs/{night}/cancel", b"")],
    "bugs/{bug}/unpack": [("bugs/{bug}/unpack", b"")],
    "bugs/{bug}/evidence": [
        ("bugs/{other}/evidence", b""),
        ("bugs/{other}/merge", {"into": "{bug}"}),
    ],
    "bugs/{bug}/merge": [("bugs/{other}/merge", {"into": "{bug}"}), ("bugs/{bug}/split", {})],
    "bugs/{bug}/split": [
        ("bugs/{bug}/split", {"jobs": ["job2"]}),
        ("bugs/job2/merge", {"into": "{bug}"}),
    ],
    "bugs/{bug}/checks": [
        ("bugs/{bug}/checks", FixCheck("fixed", "v2", "", "2" * 64)),
        ("bugs/{bug}/checks", FixCheck("still-there", "v3", "", "3" * 64)),
    ],
    "bugs/{bug}/edit": [("bugs/{bug}/edit", {"title": it}) for it in ("one", "another")],
    "bugs/{bug}/suspects": [
        ("bugs/{bug}/suspects", {"builds": [{"digest": it * 64, "label": it}]}) for it in "12"
    ],
    "tokens": [("tokens", token("new")), ("tokens/revoke", {"name": "new"})],
    "tokens/revoke": [("tokens/revoke", {"name": "ci"}), ("tokens", token("ci"))],
    "teams": [("teams", {"team": "default", "weight": it}) for it in (1, 5)],
    "workers/join": [("workers/join", JoinRequest("w03"))],
    "workers/forget-missing": [("workers/forget-missing", b"")],
    "workers/revoke": [("workers/revoke", {"name": MACHINE})],
    "workers/take-back": [
        ("workers/take-back", {"name": OTHER}),
        ("workers/revoke", {"name": OTHER}),
    ],
}


def test_every_post_of_the_api_has_a_story(farm: Farm) -> None:
    paths = farm.http.get("/openapi.json").json()["paths"]
    posts = {path for path, methods in paths.items() if "post" in methods and "/v1/" in path}
    assert posts == {f"/v1/{route}" for route in STORIES}


@pytest.mark.parametrize("route", STORIES)
def test_a_repeat_is_answered_and_writes_nothing(farm: Farm, route: str) -> None:
    night = farm.post("nights", msgspec.structs.replace(NIGHT, with_checks=True))["job"]
    names = {"night": night, "bug": farm.bug, "other": farm.other}

    def send(path: str, body: object, key: str) -> Any:
        path, _, use = path.format(**names).partition("?use=")
        if not isinstance(body, bytes):
            body = msgspec.json.encode(body).replace(b"{bug}", farm.bug.encode())
        return farm.post(path, body, key=key, use=use)

    request, *later = STORIES[route]
    first = send(*request, "the key")
    names["answer"] = first.get("job", "")
    for number, each in enumerate(later):
        send(*each, f"key {number}")
    writes = farm.writes()
    repeated = send(*request, "the key")
    assert farm.writes() == writes
    if "bug" not in first:
        assert repeated.get("job") == first.get("job")


def test_a_repeated_revocation_of_a_host_leaves_its_new_key_alone(
    farm: Farm, monkeypatch: pytest.MonkeyPatch
) -> None:
    revoked: list[str] = []

    async def revoke(_roster: object, name: str) -> None:
        revoked.append(name)

    monkeypatch.setattr("winnow.farm.records.roster.Roster.revoke", revoke)
    for _ in range(2):
        assert "workers" in farm.post("workers/revoke", {"name": "w01"}, key="the key")
    assert farm.ask("workers/revoke", {"name": "w02"}, key="the key").status_code == 409
    assert revoked == ["w01"]


def test_a_repeat_gets_the_count_of_the_jobs_that_its_request_unpacked(
    farm: Farm, monkeypatch: pytest.MonkeyPatch
) -> None:
    counts = iter([3, 0])
    monkeypatch.setattr(duplicates, "unpack_duplicates", lambda *_: asyncio.sleep(0, next(counts)))
    answers = [farm.post(f"bugs/{farm.bug}/unpack", key=key)["jobs"] for key in "aab"]
    assert answers == [3, 3, 0]


def test_a_repeat_gets_its_job_as_it_is_now(farm: Farm) -> None:
    job = farm.post(f"bugs/{farm.bug}/evidence", key="the key")["job"]
    cancelled = farm.post(f"jobs/{job}/cancel")
    assert farm.post(f"bugs/{farm.bug}/evidence", key="the key") == cancelled
