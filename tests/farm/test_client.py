import socket
import time
from types import SimpleNamespace
from typing import Any

import pytest

from bench.farm.standin import Planted, standin_trace
from tests.farm.frontend.api.served import served
from tests.minimize.planted import Bug
from winnow.farm import client as client_module
from winnow.farm.client import Client, RefusedError, UnknownError
from winnow.farm.frontend.api import intake
from winnow.farm.intake.desk import Frontend
from winnow.farm.intake.shapes import ApiError
from winnow.farm.storage.access.interface import UnknownOutcomeError

TRACE = standin_trace(Planted(Bug(5, ()), 1.0), "look", "run")


def _url_of(listener: socket.socket) -> str:
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def test_a_client_finds_the_one_coordinator_that_works() -> None:
    with (
        served() as working,
        served(working.storage.contents) as cut_off,
        socket.create_server(("127.0.0.1", 0)) as frozen,
        socket.socket() as dead,
    ):
        dead.bind(("127.0.0.1", 0))
        cut_off.storage.faults.cut_off = True
        urls = [_url_of(frozen), _url_of(dead), cut_off.url, working.url]
        for _ in range(5):
            receipt = Client(urls, "s").submit(TRACE, "key")
            assert Client(urls, "r").fetch(receipt.trace) == TRACE


def test_a_client_moves_on_when_its_coordinator_is_cut_off() -> None:
    with served() as first, served(first.storage.contents) as second:
        client = Client([first.url, second.url], "s")
        for cut_off, working in [(first, second), (second, first)]:
            cut_off.storage.faults.cut_off, working.storage.faults.cut_off = True, False
            client.submit(TRACE)
        assert len(list(client.jobs())) == 2


def test_retries_after_lost_answers_make_one_job() -> None:
    with served() as farm:
        farm.storage.faults.unknown_share = 0.5
        client = Client([farm.url], "s")
        jobs = {client.submit(TRACE).job for _ in range(5)}
        assert {job.job for job in client.jobs()} == jobs


def test_a_refusal_after_a_lost_answer_is_unknown_until_the_key_settles_it(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    with served() as farm:
        append = farm.storage.ledger.append

        async def land_and_fail(log: str, entries: list[bytes], after: int, *more: Any) -> int:
            version = await append(log, entries, after, *more)
            if log.startswith("job."):
                farm.storage.faults.cut_off = True
                raise UnknownOutcomeError("no answer")
            return version

        monkeypatch.setattr(farm.storage.ledger, "append", land_and_fail)
        client = Client([farm.url], "s")
        with pytest.raises(UnknownError):
            client.submit(TRACE, "key")
        with pytest.raises(RefusedError):
            client.submit(TRACE, "another key")
        farm.storage.faults.cut_off = False
        assert [client.submit(TRACE, "key").job] == [job.job for job in client.jobs()]


def test_searches_that_are_pushed_back_are_asked_to_return_one_by_one(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    pauses_s, submit = list[float](), Frontend.submit

    async def push_back_twice(*arguments: Any) -> object:
        if len(pauses_s) < 2:
            raise ApiError("busy", "more is arriving than can be saved")
        return await submit(*arguments)

    monkeypatch.setattr(intake, "RETURN_EVERY_S", 14.0)
    monkeypatch.setattr(Frontend, "submit", push_back_twice)
    clock = SimpleNamespace(monotonic=time.monotonic, sleep=pauses_s.append)
    monkeypatch.setattr(client_module, "time", clock)
    with served() as farm:
        assert Client([farm.url], "s").submit(TRACE).job
    assert 13 <= pauses_s[0] <= 15 < pauses_s[1] <= 28


def test_a_coordinator_that_is_late_with_its_handshake_is_waited_for(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(client_module, "CHOOSE_WITHIN_S", 0.2)
    with socket.create_server(("127.0.0.1", 0)) as swamped:
        client = Client([_url_of(swamped).replace("http", "https")], "s", patience_s=2)
        began_s = time.monotonic()
        with pytest.raises(RefusedError, match="handshake"):
            client.farm()
    assert time.monotonic() - began_s >= 2
