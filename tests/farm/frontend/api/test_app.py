import asyncio
import math
import re
import socket
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any
from unittest.mock import AsyncMock
from urllib.parse import quote

import httpx
import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from bench.farm.rig import wait_until
from bench.farm.standin import TARGET, TOPOLOGY, Planted, standin_trace
from tests.farm.frontend.api.served import MAX_TRACE_BYTES, TOKENS, Served, served
from tests.farm.storage.access.memory import Contents
from tests.minimize.planted import Bug
from winnow.farm.bugs.records import ReplayRequest
from winnow.farm.client import WRITE_TIMEOUT_S, Client
from winnow.farm.config import Token
from winnow.farm.frontend.api import intake
from winnow.farm.intake.desk import Frontend
from winnow.farm.intake.shapes import CampaignRequest, NightRequest
from winnow.farm.model.jobs import Receipt
from winnow.farm.records.tokens import TokenBook
from winnow.farm.storage.access.interface import UnavailableError
from winnow.trace.file import encode_trace, parse_trace
from winnow.trace.targets.target import TargetFile

TRACE, ANOTHER = (standin_trace(Planted(Bug(5, ()), 1.0), "look", run) for run in "ab")
CAMPAIGN = CampaignRequest(TARGET, TOPOLOGY, seed=5, events=100, count=3)


@pytest.fixture
def farm() -> Iterator[Served]:
    with served() as farm:
        yield farm


def _client(farm: Served, token: str = "s") -> httpx.Client:
    headers = {"Authorization": f"Bearer {token}"}
    return httpx.Client(base_url=farm.url, headers=headers, trust_env=False, timeout=60)


@pytest.fixture
def http(farm: Served) -> httpx.Client:
    return _client(farm)


def _is_untouched(farm: Served) -> bool:
    return not farm.storage.contents.appends and not farm.storage.contents.blobs


def _begin_upload(farm: Served, size_bytes: int, part: bytes) -> socket.socket:
    connection = socket.create_connection(("127.0.0.1", farm.port))
    head = "POST /v1/traces HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer s\r\n"
    connection.sendall(f"{head}Content-Length: {size_bytes}\r\n\r\n".encode() + part)
    return connection


def _begin_uploads(
    farm: Served, count: int, size_bytes: int, query: str = ""
) -> list[socket.socket]:
    """Returns once each has been let in or pushed back."""
    head = f"POST /v1/traces{query} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer s\r\n"
    head += f"Expect: 100-continue\r\nContent-Length: {size_bytes}\r\n\r\n"
    uploads = [socket.create_connection(("127.0.0.1", farm.port), 60) for _ in range(count)]
    for upload in uploads:
        upload.sendall(head.encode())
    assert {upload.recv(12)[-3:] for upload in uploads} <= {b"100", b"429"}
    return uploads


def test_a_trace_comes_back_byte_for_byte(http: httpx.Client) -> None:
    receipt = http.post("/v1/traces", content=TRACE).json()
    assert http.get(f"/v1/traces/{receipt['trace']}").content == TRACE
    assert http.get(f"/v1/jobs/{receipt['job']}").json()["state"] == "queued"


def test_the_same_key_gives_the_same_job_and_serves_no_other_trace(http: httpx.Client) -> None:
    first, second = (http.post("/v1/traces?key=k", content=TRACE).json() for _ in range(2))
    assert first == second
    assert http.post("/v1/traces?key=k", content=ANOTHER).status_code == 409
    assert (
        http.post("/v1/campaigns?key=k", content=msgspec.json.encode(CAMPAIGN)).status_code == 409
    )
    assert len(http.get("/v1/jobs").json()["jobs"]) == 1


NIGHT = NightRequest(TARGET, {"only": TOPOLOGY}, 600, seed=1)
REQUESTS = {
    "a trace": ("traces?", TRACE),
    "a labelled trace": ("traces?build=v2", TRACE),
    "a trace that may be a duplicate": ("traces?may_be_duplicate=true", TRACE),
    "another trace, only saved": ("traces?minimize=false", ANOTHER),
    "three runs": ("campaigns?", msgspec.json.encode(CAMPAIGN)),
    "five runs": ("campaigns?", msgspec.json.encode(replace(CAMPAIGN, count=5))),
    "a night": ("nights?", msgspec.json.encode(NIGHT)),
}


@pytest.mark.parametrize("first", REQUESTS)
def test_a_key_serves_only_the_request_that_first_had_it(first: str, http: httpx.Client) -> None:
    def status_of(name: str) -> int:
        path, body = REQUESTS[name]
        return http.post(f"/v1/{path}&key=k", content=body).status_code

    assert status_of(first) == 200
    statuses = {name: status_of(name) for name in REQUESTS}
    assert statuses == dict.fromkeys(REQUESTS, 409) | {first: 200}


def test_of_different_requests_that_race_for_one_key_only_one_is_accepted(farm: Served) -> None:
    def status_of(key: int, name: str) -> int:
        path, body = REQUESTS[name]
        return clients[name].post(f"/v1/{path}&key={key}", content=body).status_code

    names = ("a trace", "another trace, only saved", "three runs", "a night")
    clients = {name: _client(farm) for name in names}
    farm.storage.faults.max_delay_s = 0.05
    with ThreadPoolExecutor(len(names)) as pool:
        for key in range(3):
            assert sorted(pool.map(partial(status_of, key), names)) == [200, 409, 409, 409]


def test_a_trace_that_was_only_saved_can_get_a_job_under_the_same_key(http: httpx.Client) -> None:
    paths = ("/v1/traces?key=k&minimize=false", "/v1/traces?key=k") * 2
    none, job, *again = (http.post(path, content=TRACE).json()["job"] for path in paths)
    assert none is None and job and again == [job, job]


def test_each_run_of_a_campaign_gets_the_next_seed(http: httpx.Client) -> None:
    jobs = http.post("/v1/campaigns", content=msgspec.json.encode(CAMPAIGN)).json()["jobs"]
    assert [http.get(f"/v1/jobs/{job}").json()["campaign"]["seed"] for job in jobs] == [5, 6, 7]


def test_pages_list_each_job_once(http: httpx.Client) -> None:
    body = msgspec.json.encode(replace(CAMPAIGN, count=70))
    jobs = http.post("/v1/campaigns", content=body).json()["jobs"]
    first = http.get("/v1/jobs?limit=50").json()
    second = http.get(f"/v1/jobs?limit=50&before={first['next']}").json()
    assert second["next"] is None
    assert sorted(each["job"] for each in first["jobs"] + second["jobs"]) == sorted(jobs)


def test_a_second_coordinator_at_once_shows_what_the_first_did(
    farm: Served, http: httpx.Client
) -> None:
    with served(farm.storage.contents) as other:
        job = http.post("/v1/traces", content=TRACE).json()["job"]
        assert _client(other).post(f"/v1/jobs/{job}/cancel").json()["version"] == 2
        assert http.get(f"/v1/jobs/{job}").json()["state"] == "cancelled"


def test_every_route_wants_a_token_with_the_right(farm: Served, http: httpx.Client) -> None:
    for path, methods in http.get("/openapi.json").json()["paths"].items():
        for method in methods if path != "/health" else ():
            url = re.sub(r"{\w+}", "x", path)
            assert _client(farm, "wrong").request(method, url, content=TRACE).status_code == 401
            if method != "get":
                assert _client(farm, "r").request(method, url, content=TRACE).status_code == 403
    assert _is_untouched(farm)


def test_every_reference_in_the_description_leads_somewhere(http: httpx.Client) -> None:
    description = http.get("/openapi.json")
    named = set(re.findall(r"#/components/schemas/(\w+)", description.text))
    assert {"Job", "Problem"} <= named <= set(description.json()["components"]["schemas"])


def test_bad_input_gets_a_clear_error_and_changes_nothing(farm: Served, http: httpx.Client) -> None:
    _begin_upload(farm, len(TRACE), TRACE[:100]).close()
    trace = parse_trace(TRACE)
    clean = encode_trace(replace(trace, summary=replace(trace.summary, violation=None)))
    escaping = replace(CAMPAIGN, target=replace(TARGET, files=(TargetFile("../x", b""),)))
    for response, status, words in [
        (http.post("/v1/traces", content=TRACE[:-9]), 400, "cut"),
        (http.post("/v1/traces", content=TRACE[:50] + b"x" + TRACE[51:]), 400, "corrupt"),
        (http.post("/v1/traces", content=clean), 400, "no violation"),
        (http.post("/v1/traces", content=bytes(MAX_TRACE_BYTES + 1)), 413, "at most"),
        (http.post("/v1/traces", content=iter([bytes(MAX_TRACE_BYTES), b"x"])), 413, "at most"),
        (http.post("/v1/campaigns", content=msgspec.json.encode(escaping)), 400, "../x"),
        (http.get("/v1/jobs/nosuchjob"), 404, "no job nosuchjob"),
        (http.get(f"/v1/traces/{64 * '0'}"), 404, "no trace"),
    ]:
        assert (response.status_code, words in response.json()["error"]) == (status, True), words
    assert _is_untouched(farm)


def test_without_a_quorum_new_work_is_refused(farm: Served, http: httpx.Client) -> None:
    farm.storage.faults.cut_off = True
    for path, body in [("traces", TRACE), ("campaigns", msgspec.json.encode(CAMPAIGN))]:
        response = http.post(f"/v1/{path}", content=body)
        assert (response.status_code, response.json()["code"]) == (503, "refused")
    assert _is_untouched(farm)


def test_a_revoked_token_stays_revoked_after_a_restart_without_a_quorum(
    farm: Served, http: httpx.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    path = f"/v1/traces/{http.post('/v1/traces', content=TRACE).json()['trace']}"
    admin = Token("admin", "admin", "a")
    asyncio.run(TokenBook(farm.storage.ledger, [*TOKENS, admin]).revoke("viewer", admin.name))
    with served(farm.storage.contents) as restarted:
        with monkeypatch.context() as waiting:
            no_quorum = AsyncMock(side_effect=UnavailableError("the farm waits for store5"))
            waiting.setattr(restarted.storage.ledger, "read", no_quorum)
            assert _client(restarted, "r").get(path).status_code == 503
            assert _client(restarted, "r").post("/login", data={"token": "r"}).status_code == 503
        assert _client(restarted, "r").get(path).status_code == 401
        assert _client(restarted).get(path).content == TRACE


def test_a_refusal_never_leaves_a_job_behind(farm: Served, http: httpx.Client) -> None:
    farm.storage.faults.unknown_share = 0.7
    body = msgspec.json.encode(replace(CAMPAIGN, count=1))
    statuses = set()
    for _ in range(25):
        before = len(farm.storage.contents.appends)
        status = http.post("/v1/campaigns", content=body).status_code
        assert status != 503 or len(farm.storage.contents.appends) == before
        statuses.add(status)
    assert statuses == {200, 503, 504}


def test_uploads_beyond_the_room_are_pushed_back(farm: Served, http: httpx.Client) -> None:
    count = intake.ROOM_BYTES // MAX_TRACE_BYTES
    uploads = _begin_uploads(farm, count, MAX_TRACE_BYTES, "?minimize=false")
    response = http.post("/v1/traces", content=TRACE)
    assert (response.status_code, response.headers["Retry-After"]) == (429, "1")
    for upload in uploads:
        upload.close()
    assert http.post("/v1/traces", content=TRACE).status_code == 200


def test_a_hundred_searches_that_are_uploaded_at_once_are_all_accepted(
    farm: Served, http: httpx.Client
) -> None:
    uploads = [_begin_upload(farm, len(TRACE), TRACE[:-1]) for _ in range(99)]
    http.get("/v1/jobs")
    assert http.post("/v1/traces", content=TRACE).status_code == 200
    for upload in uploads:
        upload.sendall(TRACE[-1:])
    for upload in uploads:
        with upload:
            assert upload.recv(12, socket.MSG_WAITALL) == b"HTTP/1.1 200"


def test_an_urgent_trace_is_checked_behind_few_of_the_searches_that_have_arrived(
    farm: Served, http: httpx.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    under_way, submit = [], Frontend.submit

    async def save_only_another(frontend: Frontend, data: bytes, *options: Any) -> Receipt:
        if data != ANOTHER:
            under_way.append(data)
            await asyncio.Event().wait()
        return await submit(frontend, data, *options)

    monkeypatch.setattr(Frontend, "submit", save_only_another)
    burst = [_begin_upload(farm, len(TRACE), TRACE) for _ in range(100)]
    wait_until(lambda: len(under_way) >= 32, 30)
    assert http.post("/v1/traces?priority=urgent", content=ANOTHER).status_code == 200
    # One that waited for longer than its client does would be sent again, and saved twice.
    assert http.post("/v1/traces", content=TRACE, timeout=WRITE_TIMEOUT_S).status_code == 429
    assert len(under_way) == 32
    for upload in burst:
        upload.close()


@pytest.mark.parametrize("size_bytes", [2 * 2**20, 9 * 2**20])
def test_a_burst_of_searches_is_pushed_back_and_keeps_out_no_urgent_job_or_other_upload(
    size_bytes: int, farm: Served, http: httpx.Client
) -> None:
    count = math.ceil(intake.ROOM_BYTES / size_bytes)
    burst = _begin_uploads(farm, count, size_bytes)
    queries = ("priority=urgent", "minimize=false", "priority=normal")
    codes = [http.post(f"/v1/traces?{each}", content=TRACE).status_code for each in queries]
    for upload in burst:
        upload.close()
    assert codes == [200, 200, 429]


_JSON = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats() | st.text(),
    lambda inner: st.lists(inner, max_size=3) | st.dictionaries(st.text(), inner, max_size=3),
    max_leaves=5,
)


def _with_one_part_replaced(value: Any, data: st.DataObject) -> Any:
    if not isinstance(value, dict | list | tuple) or not value or data.draw(st.integers(0, 5)) == 5:
        return data.draw(_JSON)
    copy: Any = dict(value) if isinstance(value, dict) else list(value)
    key = data.draw(st.sampled_from(list(copy if isinstance(copy, dict) else range(len(copy)))))
    copy[key] = _with_one_part_replaced(copy[key], data)
    return copy


def test_hostile_requests_get_no_500(http: httpx.Client) -> None:
    paths = http.get("/openapi.json").json()["paths"]
    names = st.sampled_from(["key", "minimize", "state", "group", "before", "limit", "to_write"])

    @settings(max_examples=300, deadline=None)
    @given(
        st.sampled_from(sorted(paths)), st.dictionaries(names, st.text()), st.binary(), st.data()
    )
    def check(path: str, query: dict[str, str], junk: bytes, data: st.DataObject) -> None:
        url = re.sub(r"{\w+}", lambda _: quote(junk, safe=""), path)
        response = http.request(next(iter(paths[path])), url, params=query, content=junk)
        assert response.status_code != 500
        campaign = _with_one_part_replaced(msgspec.to_builtins(CAMPAIGN), data)
        assert http.post("/v1/campaigns", content=msgspec.json.encode(campaign)).status_code < 500

    check()


def test_a_repeated_request_for_replays_does_not_show_an_ended_job_as_queued() -> None:
    """The job ends at one coordinator, and the other has not read the ledger since."""
    contents = Contents()
    with served(contents) as one, served(contents) as other:
        client, elsewhere = Client([one.url], "s"), Client([other.url], "s")
        request = ReplayRequest(client.submit(TRACE, minimize=False).trace, times=3)
        job = client.start_replays(request, "key").job
        assert elsewhere.status(job).state == "queued"
        ended = client.cancel(job)
        assert [each.start_replays(request, "key") for each in (client, elsewhere)] == [ended] * 2
