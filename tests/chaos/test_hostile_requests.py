"""Hostile input to a real farm's HTTP API causes no crash and no 500, and changes nothing.

CHAOS_EXAMPLES=2000 makes a long run of it.
"""

import contextlib
import io
import json
import os
import random
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import httpx
import msgspec
import pytest
import schemathesis
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from schemathesis.specs.openapi import checks

from chaos import material
from chaos.client import WINNOW
from winnow.trace.blocks import BlockWriter, Kind, split_blocks
from winnow.trace.file import encode_trace

hostile = settings(
    max_examples=int(os.environ.get("CHAOS_EXAMPLES", "40")),
    deadline=None,
    database=None,
    suppress_health_check=list(HealthCheck),
)

ODD_TEXTS = ("", "\0", "../..", "a.*.>", "a b\r\nPUB x 0\r\n", "x" * 70_000, "\U0010ffff", "(")
ODD_NUMBERS = (-1, 0, 2**31, 2**63 - 1, 2**64 - 1, -(2**63), 1e308, float("nan"), float("inf"))
values = st.recursive(
    st.none() | st.booleans() | st.text() | st.sampled_from(ODD_TEXTS + ODD_NUMBERS),
    lambda inner: st.lists(inner, max_size=3) | st.dictionaries(st.text(), inner, max_size=3),
    max_leaves=4,
)


class Farm(NamedTuple):
    url: httpx.URL
    http: httpx.Client
    trace: bytes

    def jobs(self) -> dict[str, Any]:
        """The newest. Listing them also shows that what was accepted can be served."""
        answer = self.http.get("/v1/jobs?limit=3")
        while answer.status_code == 503:
            answer = self.http.get("/v1/jobs?limit=3")
        return {each["job"]: each for each in answer.raise_for_status().json()["jobs"]}


@pytest.fixture(scope="module")
def farm(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Farm]:
    """It has no workers, so nothing that is sent to it is ever run."""
    folder = tmp_path_factory.mktemp("farm")
    trace = encode_trace(material.tripwire_specimen(random.Random(1), wires=1, flaps=1).trace)
    command = [*WINNOW, "up", "--dir", str(folder), "--workers", "0", "--detach", "--json"]
    try:
        started = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
        url = httpx.URL(started["url"].split(",")[0])
        headers = {"Authorization": f"Bearer {started['token']}"}
        with httpx.Client(base_url=url, headers=headers, timeout=120) as http:
            yield Farm(url, http, trace)
        for node in started["nodes"]:
            assert Path(f"/proc/{node['pid']}/cmdline").read_bytes(), f"{node['name']} has died"
        for log in folder.glob("logs/coordinator*.log"):
            assert "Traceback" not in log.read_text(), log
    finally:
        subprocess.run([*WINNOW, "down", "--dir", str(folder)], check=True, capture_output=True)


def assert_is_a_documented_answer(answer: httpx.Response) -> None:
    assert answer.status_code < 500 or answer.status_code in (503, 504), answer.text
    assert answer.is_success or answer.json().keys() == {"code", "error"}


def with_one_value_replaced(data: st.DataObject, whole: Any, is_top: bool = True) -> Any:
    goes_deeper = is_top or data.draw(st.integers(0, 3)) > 0
    if not (isinstance(whole, dict | list) and whole and goes_deeper):
        return data.draw(values)
    key = data.draw(st.sampled_from([*whole] if isinstance(whole, dict) else range(len(whole))))
    whole[key] = with_one_value_replaced(data, whole[key], is_top=False)
    return whole


def test_requests_made_from_the_openapi_description_get_the_answers_that_it_describes(
    farm: Farm,
) -> None:
    schema = schemathesis.openapi.from_url(str(farm.url.join("/openapi.json")))
    conformance: list[Any] = [
        checks.status_code_conformance,
        checks.content_type_conformance,
        checks.response_schema_conformance,
    ]

    def try_out(case: schemathesis.Case[Any]) -> None:
        headers = {"Authorization": farm.http.headers["Authorization"]}
        answer = case.call(headers=headers, timeout=120)
        assert answer.status_code < 500 or answer.status_code in (503, 504), answer.text
        case.validate_response(answer, checks=conformance)

    for path in schema.raw_schema["paths"]:
        for operation in schema[path].values():
            cases = [operation.as_strategy(mode) for mode in schemathesis.GenerationMode]
            hostile(given(st.one_of(cases))(try_out))()


@hostile
@given(data=st.data())
def test_a_cut_or_damaged_trace_is_turned_away_and_changes_nothing(
    farm: Farm, data: st.DataObject
) -> None:
    at = data.draw(st.integers(0, len(farm.trace) - 1))
    head, byte, tail = farm.trace[:at], farm.trace[at], farm.trace[at + 1 :]
    flipped = head + bytes([byte ^ 1 << data.draw(st.integers(0, 7))]) + tail
    body = data.draw(st.sampled_from((head, flipped, head + tail, farm.trace + head + b"!")))
    before = farm.jobs().keys()
    answer = farm.http.post("/v1/traces", content=body)
    assert_is_a_documented_answer(answer)
    assert answer.json()["code"] in ("bad-input", "recovering")
    assert farm.jobs().keys() == before


@hostile
@given(data=st.data())
def test_a_trace_with_good_checksums_and_hostile_fields_breaks_nothing(
    farm: Farm, data: st.DataObject
) -> None:
    victim = data.draw(st.sampled_from((Kind.HEADER, Kind.FILES, Kind.SUMMARY, Kind.SUMMARY)))
    stream = io.BytesIO()
    writer = BlockWriter(stream)
    for block in split_blocks(farm.trace):
        content = block.unpack()
        if block.kind == victim:
            fields = with_one_value_replaced(data, msgspec.msgpack.decode(content))
            content = msgspec.msgpack.encode(fields)
        writer.write(block.kind, content)
    assert_is_a_documented_answer(farm.http.post("/v1/traces", content=stream.getvalue()))
    farm.jobs()


@hostile
@given(data=st.data(), key=st.none() | st.text(max_size=210))
def test_a_campaign_with_one_hostile_field_breaks_nothing(
    farm: Farm, data: st.DataObject, key: str | None
) -> None:
    request, _ = material.campaign_request("hostile", random.Random(1))
    body = json.dumps(with_one_value_replaced(data, json.loads(request)))
    parameters = {} if key is None else {"key": key}
    assert_is_a_documented_answer(farm.http.post("/v1/campaigns", content=body, params=parameters))
    farm.jobs()


@hostile
@given(
    start=st.sampled_from((b"GET /v1/jobs", b"GET /v1/traces/", b"POST /v1/campaigns?key=", b"")),
    target=st.binary(max_size=8) | st.sampled_from((b"%00", b"%ff", b"/%2e%2e", b"?limit=1e999")),
    token=st.none() | st.binary(max_size=60),
    length=st.sampled_from((b"0", b"-1", b"9" * 30, b"200000", b"x")),
    body=st.binary() | st.just(b"[" * 200_000) | st.just(b'{"target":{"x":' + b"[" * 199_985),
)
def test_raw_bytes_get_no_500(
    farm: Farm, start: bytes, target: bytes, token: bytes | None, length: bytes, body: bytes
) -> None:
    good = farm.http.headers["Authorization"].encode()
    lines = (
        start + target + b" HTTP/1.1",
        b"Host: farm",
        b"Authorization: " + (good if token is None else b"Bearer " + token),
        b"Content-Length: " + length,
    )
    with connection_to(farm) as connection, contextlib.suppress(TimeoutError, ConnectionError):
        connection.sendall(b"\r\n".join(lines) + b"\r\n\r\n" + body)
        connection.settimeout(0.2)
        assert not connection.recv(20).startswith(b"HTTP/1.1 500")


def test_an_upload_that_is_cut_off_changes_nothing_and_leaves_its_key_free(farm: Farm) -> None:
    before = farm.jobs().keys()
    head = (
        "POST /v1/traces?key=cut HTTP/1.1\r\nHost: farm\r\n"
        f"Authorization: {farm.http.headers['Authorization']}\r\n"
        f"Content-Length: {len(farm.trace) + 1}\r\n\r\n"
    )
    for sent in (b"", farm.trace[:100], farm.trace):
        with connection_to(farm) as connection:
            connection.sendall(head.encode() + sent)
    assert farm.jobs().keys() == before
    assert farm.http.post("/v1/traces?key=cut", content=farm.trace).status_code != 409


@pytest.mark.parametrize("token", ["", "Bearer", "Bearer wrong", "Basic YTpi"])
def test_without_a_token_only_health_and_the_description_answer(farm: Farm, token: str) -> None:
    paths = farm.http.get("/openapi.json").json()["paths"]
    for path in paths.keys() - {"/health"}:
        for method in paths[path]:
            address = path.replace("{", "").replace("}", "")
            answer = farm.http.request(method, address, headers={"Authorization": token})
            assert answer.status_code == 401, f"{method} {path}"


def connection_to(farm: Farm) -> socket.socket:
    return socket.create_connection((farm.url.host, farm.url.port), timeout=30)
