"""Whatever a webhook's receiver answers, the coordinator goes on and the news is told.

The receiver is a real server. The coordinator's task would end its process if it raised.
"""

import asyncio
import ssl
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
import trustme
from msgspec.structs import replace

from tests.farm.bugs.failures import failure, save
from tests.farm.storage.access.memory import MemoryStorage
from tests.farm.test_night_complaints import JOB
from winnow.farm.config import Webhook
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.frontend.webhook import keep_announcing
from winnow.farm.model.jobs import Job, JobVerdict
from winnow.farm.runtime.tasks import stop
from winnow.minimize.search import Limits

pytestmark = pytest.mark.anyio

BUGS = 12


@contextmanager
def _receiver(
    heard: list[str], head: str = "200 OK", delay_s: float = 0.0, tls: ssl.SSLContext | None = None
) -> Iterator[str]:
    class Handler(BaseHTTPRequestHandler):
        def handle(self) -> None:
            try:
                super().handle()
            except OSError:
                heard.append("a failed handshake")
                time.sleep(0.5)  # so that the TLS alert arrives before the connection ends

        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            heard.append(self.headers["Idempotency-Key"])
            time.sleep(delay_s if len(set(heard)) == 1 else 0)
            self.wfile.write(f"HTTP/1.0 {head}\r\nContent-Length: 0\r\n\r\n".encode())

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        if tls:
            server.socket = tls.wrap_socket(
                server.socket, server_side=True, do_handshake_on_connect=False
            )
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"{'https' if tls else 'http'}://127.0.0.1:{server.server_port}/hook"
        finally:
            server.shutdown()


async def _announce_until(url: str, is_over: Callable[[Coordinator], bool], *nights: Job) -> None:
    storage = MemoryStorage()
    await save(storage.ledger, *(failure(f"job{n}", f"shape {n}") for n in range(BUGS)), *nights)
    coordinator = Coordinator("test", storage, 0.1, Limits())
    await coordinator.triage.refresh()
    serving = asyncio.create_task(coordinator.serve())
    announcing = asyncio.create_task(
        keep_announcing(coordinator, Webhook(url=url, nights=bool(nights)), "http://farm")
    )
    try:
        async with asyncio.timeout(120):
            while not is_over(coordinator):
                await asyncio.sleep(0.1)
                assert not announcing.done(), announcing.exception()
    finally:
        await stop(announcing)
        await stop(serving)


def _has_told_all(coordinator: Coordinator) -> bool:
    return not coordinator.triage.sorter.news()


async def test_a_receiver_that_answers_with_a_tls_alert_kills_no_coordinator(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """It asks for a client's certificate, as a company's gateway may."""
    authority, tls = trustme.CA(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    authority.issue_cert("127.0.0.1").configure_cert(tls)
    authority.configure_trust(tls)
    tls.verify_mode = ssl.CERT_REQUIRED
    authority.cert_pem.write_to_path(str(tmp_path / "authority.pem"))
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "authority.pem"))
    heard: list[str] = []
    with _receiver(heard, tls=tls) as url:
        await _announce_until(url, lambda _: len(heard) > BUGS)


async def test_a_receiver_that_sets_a_cookie_with_an_accent_kills_no_coordinator() -> None:
    heard: list[str] = []
    with _receiver(heard, "200 OK\r\nSet-Cookie: city=Zürich") as url:
        await _announce_until(url, _has_told_all)
    assert len(set(heard)) == BUGS


async def test_a_receiver_that_redirects_to_a_bad_name_kills_no_coordinator() -> None:
    heard: list[str] = []
    with _receiver(heard, "302 Found\r\nLocation: http://xn--/") as url:
        await _announce_until(url, lambda _: len(heard) > BUGS)


async def test_a_receiver_that_takes_six_seconds_is_told_once() -> None:
    heard: list[str] = []
    with _receiver(heard, delay_s=6.0) as url:
        await _announce_until(url, _has_told_all)
    assert len(heard) == BUGS


async def test_a_receiver_that_asks_for_nights_is_told_each_verdict_once() -> None:
    night = replace(JOB, verdict=JobVerdict("unjudged", 3), ended_unix_s=time.time())
    heard: list[str] = []

    def has_told_of_it(coordinator: Coordinator) -> bool:
        return any(job.night and job.night.announced for job in coordinator.catalog.nights())

    with _receiver(heard) as url:
        await _announce_until(url, has_told_of_it, night)
    assert heard.count("night-unjudged") == 1


async def test_a_verdict_that_returns_is_told_under_a_new_key() -> None:
    verdicts = [JobVerdict("passed", 0), JobVerdict("unjudged", 3), JobVerdict("passed", 0)]
    names, heard = [each.name for each in verdicts], list[str]()
    night = replace(JOB, verdict=verdicts[0], ended_unix_s=time.time())
    changes: list[asyncio.Task[Job]] = []

    def has_told_of_each(coordinator: Coordinator) -> bool:
        keys = [key for key in heard if key.startswith("night-")]
        if len(changes) < len(keys) < len(names):
            verdict = verdicts[len(keys)]
            change = coordinator.catalog.update(night.job, partial(replace, verdict=verdict))
            changes.append(asyncio.create_task(change))
        return len(keys) >= len(names)

    with _receiver(heard) as url:
        await _announce_until(url, has_told_of_each, night)
    keys = dict.fromkeys(key for key in heard if key.startswith("night-"))
    assert [key.split("-")[1] for key in keys] == names
