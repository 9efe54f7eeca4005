"""A client that is slow or silent holds only what is its own, and not for ever."""

import secrets
import socket
import time
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from unittest.mock import AsyncMock

import pytest

from bench.farm.rig import wait_until
from tests.farm.frontend.api.served import MAX_TRACE_BYTES, WITH_AN_OPERATOR, Served, served
from tests.farm.frontend.api.test_app import TRACE
from tests.farm.frontend.api.test_teams import _member, _of_the_secret_target
from winnow.farm.client import Client
from winnow.farm.frontend.api import allowances, connections, intake
from winnow.farm.frontend.api.overload import OverloadWatch
from winnow.farm.records.tokens import TokenBook
from winnow.farm.runtime import connections as deadlines
from winnow.farm.storage.access.interface import UnavailableError
from winnow.trace.hashing import blob_id

LARGE_TRACE = _of_the_secret_target(TRACE)


@pytest.fixture
def farm(monkeypatch: pytest.MonkeyPatch) -> Iterator[Served]:
    monkeypatch.setattr(intake, "STALL_S", 600)  # as if each upload went on trickling
    with served(tokens=WITH_AN_OPERATOR) as farm:
        yield farm


def _token(farm: Served, team: str) -> str:
    secret = secrets.token_hex(24)
    Client([farm.url], "a").make_token(secret[:8], "submit", secret, team)
    return secret


def _ask(farm: Served, line: str, token: str, size_bytes: int = 0) -> socket.socket:
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    connection.settimeout(60)
    connection.connect(("127.0.0.1", farm.port))
    more = f"Expect: 100-continue\r\nContent-Length: {size_bytes}\r\n" if size_bytes else ""
    head = f"{line} HTTP/1.1\r\nHost: farm\r\nAuthorization: Bearer {token}\r\n{more}\r\n"
    connection.sendall(head.encode())
    return connection


def _status_of(connection: socket.socket) -> int:
    return int(connection.recv(12)[-3:])


def _fill(farm: Served, line: str, token: str, size_bytes: int, held: ExitStack) -> int:
    """Makes the request until it is pushed back, and says how often it was let in."""
    for count in range(1000):
        if _status_of(held.enter_context(_ask(farm, line, token, size_bytes))) == 429:
            return count
    raise AssertionError("it was never pushed back")


def test_slow_uploads_keep_out_no_other_token_and_no_revocation(farm: Served) -> None:
    slow, colleague, other = (_token(farm, team) for team in ("default", "default", "blue"))
    with ExitStack() as held:
        for size_bytes in (MAX_TRACE_BYTES, 2**17):
            _fill(farm, "POST /v1/traces?minimize=false", slow, size_bytes, held)
        for token in (colleague, other):
            client = Client([farm.url], token, patience_s=1)
            assert client.fetch(client.submit(LARGE_TRACE).trace) == LARGE_TRACE
        Client([farm.url], "a", patience_s=1).revoke_token(slow[:8])


def test_a_team_gains_no_room_by_more_tokens_and_its_admin_can_still_revoke_them(
    farm: Served,
) -> None:
    tokens = [_token(farm, "default") for _ in range(allowances.TOKENS_OF_A_TEAM + 1)]
    line = "POST /v1/traces?minimize=false"
    with ExitStack() as held:
        counts = [_fill(farm, line, token, MAX_TRACE_BYTES, held) for token in tokens]
        assert counts == [intake.ROOM_BYTES // MAX_TRACE_BYTES] * (len(tokens) - 1) + [0]
        assert _member(farm, "blue").http.post("/v1/traces", content=LARGE_TRACE).is_success
        Client([farm.url], "a", patience_s=1).revoke_token(tokens[0][:8])


def test_slow_bundles_keep_out_no_other_teams_bundle(farm: Served) -> None:
    with ExitStack() as held:
        assert _fill(farm, f"PUT /v1/bundles/{'0' * 64}", _token(farm, "red"), 2**30, held) == 2
        blue = _member(farm, "blue").http
        assert blue.put(f"/v1/bundles/{blob_id(b'own')}", content=b"own").is_success


def test_slow_forms_with_no_token_keep_nobody_from_signing_in(farm: Served) -> None:
    with ExitStack() as held:
        forms = [held.enter_context(_ask(farm, "POST /login", "", 1000)) for _ in range(200)]
        assert {*map(_status_of, forms)} == {100}
        signing_in = _member(farm, "red").http.post("/login", data={"token": "r"})
        assert signing_in.status_code == 303


def _large_file(farm: Served, token: str) -> str:
    data = bytes(24 * 2**20)  # more than the kernel's buffers take
    Client([farm.url], token).send_once(blob_id(data), lambda: data)
    return f"GET /v1/traces/{blob_id(data)}"


def test_stalled_downloads_hold_only_their_own_tokens_room(
    farm: Served, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(connections, "SLICE_WITHIN_S", 600)
    stalling, colleague = _token(farm, "red"), _token(farm, "red")
    line = _large_file(farm, stalling)
    with ExitStack() as held:
        count = _fill(farm, line, stalling, 0, held)
        assert 0 < count <= connections.ROOM_FOR_ANSWERS_BYTES // connections.STREAM_BYTES
        assert _status_of(held.enter_context(_ask(farm, line, colleague))) == 200
    assert len(Client([farm.url], stalling).fetch(line.rpartition("/")[2])) == 24 * 2**20


def test_a_download_that_stalls_is_dropped(monkeypatch: pytest.MonkeyPatch) -> None:
    dropped, drop = [], deadlines.AcceptedConnection.drop

    def drop_and_note(connection: deadlines.AcceptedConnection) -> None:
        drop(connection)
        dropped.append(connection)

    monkeypatch.setattr(deadlines.AcceptedConnection, "drop", drop_and_note)
    monkeypatch.setattr(connections, "SLICE_WITHIN_S", 0.5)
    with served() as farm, _ask(farm, _large_file(farm, "s"), "s") as download:
        assert _status_of(download) == 200
        wait_until(lambda: dropped, 60)
        size_bytes = 0
        with suppress(ConnectionResetError):
            while piece := download.recv(2**20):
                size_bytes += len(piece)
        assert size_bytes < 24 * 2**20


def test_a_request_that_has_written_is_never_told_that_the_farm_was_busy(
    farm: Served, monkeypatch: pytest.MonkeyPatch
) -> None:
    operator, weigh = _member(farm, "default", "admin").http, TokenBook.weigh

    async def weigh_and_be_paused(book: TokenBook, team: str, weight: float, *rest: str) -> None:
        await weigh(book, team, weight, *rest)
        monkeypatch.setattr(OverloadWatch, "is_overloaded", True)
        monkeypatch.setattr(book, "refresh", AsyncMock(side_effect=UnavailableError("too slow")))

    monkeypatch.setattr(TokenBook, "weigh", weigh_and_be_paused)
    assert operator.post("/v1/teams", json={"team": "default", "weight": 3}).status_code == 504


def test_the_kernel_takes_little_of_an_answer_ahead_of_its_reader(
    farm: Served, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Otherwise a slow reader would seem to stall for as long as it takes to read that."""
    slices, awaiting = [], deadlines.AcceptedConnection.awaiting_the_client

    def count(connection: deadlines.AcceptedConnection, most_s: float) -> object:
        slices.append(most_s)
        return awaiting(connection, most_s)

    line = _large_file(farm, "s")
    monkeypatch.setattr(deadlines.AcceptedConnection, "awaiting_the_client", count)
    with _ask(farm, line, "s") as download:
        assert _status_of(download) == 200
        time.sleep(1)
        assert len(slices) * connections.SLICE_BYTES <= 2**20
