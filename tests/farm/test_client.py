import socket
from typing import Any

import pytest

from bench.farm.standin import Planted, standin_trace
from tests.farm.frontend.api.served import served
from tests.minimize.planted import Bug
from winnow.farm.client import Client, RefusedError, UnknownError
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
