"""One connection, one upload or one revoked token costs the farm's other users nothing."""

import asyncio
import ipaddress
import socket
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import httpx
import msgspec
import pytest
from msgspec.structs import replace

from bench.farm.rig import Rig, local_farm, wait_until
from bench.farm.standin import TARGET, TOPOLOGY
from tests.farm.frontend.api.served import TOKENS, WITH_AN_OPERATOR, Served, served
from tests.farm.storage.access.memory import MemoryStorage
from winnow.farm import messages
from winnow.farm.config import Token
from winnow.farm.intake.shapes import CampaignRequest
from winnow.farm.records import tokens
from winnow.farm.runtime import vetting
from winnow.farm.storage.access.client import connect
from winnow.farm.storage.access.interface import Health, UnavailableError
from winnow.farm.storage.machines.keys import machine_named_in
from winnow.trace.errors import BadInputError
from winnow.trace.events import Header, Summary, Trace
from winnow.trace.file import encode_trace
from winnow.trace.hashing import blob_id
from winnow.trace.targets.target import StatePattern, Target, TargetFile
from winnow.trace.topologies.topology import Subnet, Topology
from winnow.trace.violation import Violation, Witness

# It takes 200 kB, and Python would compile it for several minutes.
SLOW_TARGET = replace(TARGET, states=(StatePattern("slow", "(?i)" + "[!-\uffff]" * 30_000),))


def _trace(run_id: str, target: Target = TARGET, topology: Topology = TOPOLOGY) -> bytes:
    violation = Violation("loop", (Witness("loop", "link 1-2", "a frame goes round"),))
    summary = Summary(0, 0, 1.0, 0.1, 0.01, violation)
    return encode_trace(Trace(Header(run_id, "fuzz", 0.0, target, topology), [], summary))


def _submit(rig: Rig, run_id: str, within_s: float) -> int:
    config = rig.farm.config()
    headers = {"Authorization": f"Bearer {config.token('submit')}"}
    url = f"{config.urls[0]}/v1/traces?minimize=false"
    return httpx.post(url, content=_trace(run_id), headers=headers, timeout=within_s).status_code


def _offer_as_findings(rig: Rig, traces: list[bytes], folder: Path) -> None:
    """Uploads traces with a worker's key, and offers them as a worker does. No campaign exists."""
    access, coordinators = rig.farm.config().worker.access, rig.client.farm().coordinators
    machine = machine_named_in(access.password)

    async def offer() -> None:
        async with connect(access, folder) as storage:
            await storage.bus.connected.wait()
            for trace in traces:
                found = messages.Found(f"{machine}.a.b", "any", await storage.blobs.put(trace))
                for coordinator in coordinators:
                    subject = f"{messages.coordinator_subject(coordinator)}.{machine}"
                    await storage.bus.publish(subject, msgspec.msgpack.encode(found))
            await asyncio.sleep(3)

    asyncio.run(offer())


def _revoke(farm: Served, name: str) -> None:
    admin = Token("admin", "admin", "a")
    asyncio.run(tokens.TokenBook(farm.storage.ledger, [*TOKENS, admin]).revoke(name, admin.name))


def test_one_endless_body_without_a_token_keeps_no_trace_out() -> None:
    """The sender dials again whenever the coordinator hangs up."""
    with local_farm(workers=0, coordinators=1) as rig:
        address, is_over = rig.farm.config().coordinator.coordinators[0], threading.Event()

        def send_for_ever() -> None:
            while not is_over.wait(0.1):
                place = address.host, address.port
                with suppress(OSError), socket.create_connection(place, timeout=40) as line:
                    line.sendall(b"POST /login HTTP/1.1\r\nHost: farm\r\n")
                    line.sendall(b"Transfer-Encoding: chunked\r\n\r\n")
                    while not is_over.is_set():
                        line.sendall(b"1\r\na\r\n" * 10_000)

        rig.client.submit(_trace("before"), minimize=False)
        threading.Thread(target=send_for_ever, daemon=True).start()
        time.sleep(2)
        try:
            assert {_submit(rig, f"beside {number}", 20) for number in range(20)} == {200}
        finally:
            is_over.set()


def test_a_body_in_chunks_of_an_ordinary_size_is_taken() -> None:
    data = bytes(4 * 2**20)
    chunks = (data[start : start + 1024] for start in range(0, len(data), 1024))
    with served() as farm:
        url, headers = f"{farm.url}/v1/bundles/{blob_id(data)}", {"Authorization": "Bearer s"}
        assert httpx.put(url, content=chunks, headers=headers, timeout=60).status_code == 200


def test_a_finding_with_a_very_long_flaw_stops_no_coordinator(tmp_path: Path) -> None:
    """The complaint quotes the path, and would be too large for a message."""
    trace = _trace("run", replace(TARGET, files=(TargetFile("/" + "a" * 9 * 2**20, b""),)))
    with local_farm(workers=0) as rig:
        wait_until(lambda: len(rig.client.farm().coordinators) == 3, 30)
        _offer_as_findings(rig, [trace], tmp_path)
        with suppress(TimeoutError):
            wait_until(lambda: not any(node.alive for node in rig.nodes("coordinator")), 10)
        assert all(node.alive for node in rig.nodes("coordinator"))


def test_a_complaint_always_fits_in_a_message() -> None:
    failed = messages.Failed("It begins \ud800" + "a" * 2**24 + "and ends.", "task")
    assert len(msgspec.msgpack.encode(failed)) < 2**14
    assert failed.reason.startswith("It begins") and failed.reason.endswith("and ends.")


def test_two_findings_that_are_slow_to_check_keep_no_trace_out(tmp_path: Path) -> None:
    subnets = tuple(
        Subnet(f"{ipaddress.IPv4Address(10 * 2**24 + number)}/32", "02:00:00:00:00:01")
        for number in range(100_000)
    )
    slow = [_trace(run_id, topology=replace(TOPOLOGY, subnets=subnets)) for run_id in "ab"]
    with local_farm(workers=0, coordinators=1) as rig:
        rig.client.submit(_trace("before"), minimize=False)
        _offer_as_findings(rig, slow, tmp_path)
        assert _submit(rig, "after", 45) == 200


@pytest.mark.parametrize("route", ["traces", "campaigns"])
def test_a_request_that_is_slow_to_check_in_any_way_is_refused(
    route: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(vetting, "LONGEST_CPU_S", 1.0)
    campaign = msgspec.json.encode(CampaignRequest(SLOW_TARGET, TOPOLOGY, 1, 10))
    body = _trace("run", SLOW_TARGET) if route == "traces" else campaign
    with served() as farm:
        url, headers = f"{farm.url}/v1/{route}", {"Authorization": "Bearer s"}
        response = httpx.post(url, content=body, headers=headers, timeout=60)
    assert (response.status_code, "to check" in response.text) == (400, True)


def test_a_slow_request_is_refused_though_its_time_runs_out_while_a_finalizer_runs(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(vetting, "LONGEST_CPU_S", 0.05)
    # A coordinator has Python's own hook. That of pytest is in Python, and would be cut short too.
    monkeypatch.setattr(sys, "unraisablehook", sys.__unraisablehook__)

    def work() -> None:
        until_s = time.thread_time() + 0.2
        while time.thread_time() < until_s:
            pass

    class Garbage:
        def __del__(self) -> None:
            work()

    def check(_data: bytes) -> None:
        Garbage()
        work()

    with pytest.raises(BadInputError, match="to check"):
        asyncio.run(vetting.vet(check, b""))
    assert asyncio.run(vetting.vet(len, b"sound")) == 5


@pytest.mark.parametrize("route", ["trace", "bundle", "campaign"])
def test_a_revoked_token_cannot_finish_an_upload_that_it_had_begun(route: str) -> None:
    trace = _trace("run")
    request, body = {
        "trace": ("POST /v1/traces", trace),
        "bundle": (f"PUT /v1/bundles/{blob_id(trace)}", trace),
        "campaign": (
            "POST /v1/campaigns",
            msgspec.json.encode(CampaignRequest(TARGET, TOPOLOGY, 1, 10)),
        ),
    }[route]
    with served() as farm, socket.create_connection(("127.0.0.1", farm.port), 30) as line:
        line.sendall(
            f"{request} HTTP/1.1\r\nHost: farm\r\nAuthorization: Bearer s\r\n"
            f"Expect: 100-continue\r\nContent-Length: {len(body)}\r\n\r\n".encode()
        )
        assert line.recv(1000).startswith(b"HTTP/1.1 100")  # so the token was in force
        _revoke(farm, "ci")
        time.sleep(tokens.FRESH_S)
        line.sendall(body)
        assert line.recv(1000).startswith(b"HTTP/1.1 401")
        assert (list(farm.storage.contents.logs), farm.storage.contents.blobs) == (["tokens"], {})


@contextmanager
def _farm_and_client(token: str) -> Iterator[tuple[Served, httpx.Client]]:
    headers = {"Authorization": f"Bearer {token}"}
    with served() as farm, httpx.Client(base_url=farm.url, headers=headers, timeout=60) as http:
        yield farm, http


def _let_the_known_tokens_go_stale(monkeypatch: pytest.MonkeyPatch) -> None:
    later_s = time.monotonic() + 3
    monkeypatch.setattr(tokens, "time", SimpleNamespace(monotonic=lambda: later_s))


def test_a_coordinator_that_is_cut_off_soon_hands_out_no_trace_but_still_shows_the_outage(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """It cannot hear that the token has been revoked."""
    with _farm_and_client("s") as (farm, http):
        trace = http.post("/v1/traces", content=_trace("run")).json()["trace"]
        paths = f"/v1/traces/{trace}", f"/files/{trace}/name.trace", "/v1/farm", "/metrics"
        no_quorum = AsyncMock(side_effect=UnavailableError("the stores do not answer"))
        assert [http.get(path).status_code for path in paths] == [200, 200, 200, 200]
        monkeypatch.setattr(farm.storage.ledger, "read", no_quorum)
        _let_the_known_tokens_go_stale(monkeypatch)
        assert [http.get(path).status_code for path in paths] == [503, 503, 503, 503]
        assert "stores do not answer" in http.get("/farm").text
        monkeypatch.setattr(farm.storage, "health", lambda: Health("no storage quorum"))
        metrics = httpx.get(f"{farm.url}/health?as_metrics=true").text
        assert "winnow_accepting 0.0" in metrics
        assert "winnow_jobs" not in metrics and "winnow_worker" not in metrics


def test_a_coordinator_that_missed_a_revocation_shows_that_token_no_state(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    with _farm_and_client("r") as (farm, http):
        http.get("/v1/farm").raise_for_status()
        farm.storage.faults.cut_off = True
        elsewhere = tokens.TokenBook(MemoryStorage(farm.storage.contents).ledger, WITH_AN_OPERATOR)
        asyncio.run(elsewhere.revoke("viewer", "operator"))
        _let_the_known_tokens_go_stale(monkeypatch)
        for path in ("/v1/farm", "/v1/workers", "/v1/ready", "/farm", "/metrics"):
            assert http.get(path).status_code == 503
        assert http.post("/login", data={"token": "r"}).status_code == 503
