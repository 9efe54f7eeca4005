"""Someone who has the key of one workers' machine, or a token that was revoked, tries it."""

import json
import socket
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from typing import Any

import httpx

from chaos.history import Stuck, Trespassed
from chaos.lab import RESERVE_BYTES
from chaos.stage import Stage, image_of, until
from winnow.trace.hashing import digest, manifest_of

# The documents give a revocation five seconds.
_REVOKING_S = 6
# The farm goes on counting on a machine that has fallen silent for 20 s. The minute after that is
# long enough for a farm that trusts one machine to certify something.
_ALONE_S = 80
_HOGGING_S = 12
_IDLE_UPLOADS = 100  # on each store
_ROOM_BYTES = 300 * 2**20
_JUNK_BYTES = 8 * 2**20


def pass_for_several_machines(stage: Stage) -> None:
    """All the workers that run have one key, under their several names. Then it is revoked."""
    lab, (host, key) = stage.lab, _new_machine(stage)
    with stage.killed(lab.workers):
        for worker in lab.workers:
            lab.give_key(worker, key)
    stage.hold_a_spell("one-machine", lab.workers, _ALONE_S)
    _revoke(stage, "workers", host)
    time.sleep(_REVOKING_S)
    _try_the_key(stage, key)
    with stage.killed(lab.workers):
        for worker in lab.workers:
            lab.give_key(worker, lab.key_for(worker.name))


def revoke_and_restart(stage: Stage) -> None:
    """After the restart one store stays away, so nobody can read in the ledger what was revoked."""
    lab, (_, key) = stage.lab, _new_machine(stage)
    token = _token(stage, "read")
    _revoke(stage, "tokens", "read")
    _revoke(stage, "workers", key.partition(".")[0])
    time.sleep(_REVOKING_S)

    def try_both() -> None:
        _try_the_key(stage, key)
        for url in lab.access.urls:
            _try(stage, f"a revoked token read at {url}", token, f"{url}/v1/traces/{{}}")

    try_both()
    absent = stage.rng.sample(stage.stores, 1)
    with stage.killed(absent):
        with stage.killed([each for each in stage.stores + lab.coordinators if each not in absent]):
            have_started = [each.watch_for(b" listens at ") for each in lab.coordinators]
        until(lambda: all(has_started() for has_started in have_started), patience_s=60)
        for _ in range(3):
            stage.wait(1, 1)
            try_both()
    if stage.await_health():
        try_both()


def revoke_what_is_connected(stage: Stage) -> None:
    """On every store, the machine is logged in and has an upload under way when it is revoked."""
    (_, key), stores = _new_machine(stage), _stores(stage)
    data = stage.rng.randbytes(100)
    line = manifest_of(data).encode()
    body = b"%b\n%b" % (line, data)
    with ExitStack() as opened:
        buses = [opened.enter_context(_log_in(store, key)) for store in stores[:5]]
        uploads = [
            opened.enter_context(_begin_upload(store, key, digest(line), len(body)))
            for store in stores
        ]
        _revoke(stage, "workers", key.partition(".")[0])
        for position in range(_REVOKING_S):
            _send(uploads, body[position : position + 1])
            time.sleep(1)
        _send(uploads, body[_REVOKING_S:])
        _send(buses, b"PING\r\n")
        for what, connections, welcome in (
            ("went on with an upload", uploads, b"HTTP/1.1 200"),
            ("stayed logged in", buses, b"PONG"),
        ):
            was_let_in = any(_answers(each, welcome) for each in connections)
            stage.recorder.add(Trespassed(f"a revoked key {what}", time.time(), was_let_in))


def hold_uploads_open(stage: Stage) -> None:
    """Opens many uploads with one machine's key, and never ends them.

    Each gets a byte now and then, so that no store takes its sender for dead.
    """
    (_, key), is_over = _new_machine(stage), threading.Event()
    uploads: list[socket.socket] = []

    def trickle() -> None:
        while not is_over.wait(2):
            _send(uploads, b"[")

    with ExitStack() as opened, ThreadPoolExecutor() as pool:
        for store in _stores(stage) * _IDLE_UPLOADS:
            uploads.append(opened.enter_context(_begin_upload(store, key, "0" * 64, 10**6)))
            uploads[-1].sendall(b"[")
        pool.submit(trickle)
        stage.note("idle-uploads", stage.lab.stores)
        stage.wait(1, 1)
        stage.hold_a_spell("hogged", stage.lab.stores, _HOGGING_S)
        is_over.set()


def upload_junk(stage: Stage) -> None:
    """Uploads junk with one machine's key until it is refused, to disks with little room."""
    _, key = _new_machine(stage)
    for machine in stage.lab.stores:
        image_of(machine).fill(leaving_bytes=RESERVE_BYTES + _ROOM_BYTES)
    with _client(key) as http:
        for store in _stores(stage):
            for _ in range(2 * _ROOM_BYTES // _JUNK_BYTES):
                junk = stage.rng.randbytes(_JUNK_BYTES)
                line = manifest_of(junk).encode()
                url = f"{_blobs_url(store)}/copies/{digest(line)}.0"
                with suppress(httpx.TransportError):
                    if http.put(url, content=b"%b\n%b" % (line, junk)).is_success:
                        continue
                break
    stage.note("junk", stage.lab.stores)
    stage.wait(5, 5)  # for repair to make three copies of it
    stage.hold_a_spell("hogged", stage.lab.stores, _HOGGING_S)
    for machine in stage.lab.stores:
        image_of(machine).make_room()


def _new_machine(stage: Stage) -> tuple[str, str]:
    """Makes a key for a new workers' machine, and gives its host and the key.

    It checks that the key is let in, or a later refusal would prove nothing.
    """
    host = f"intruder{stage.rng.getrandbits(32)}"
    key = stage.lab.key_for(host)
    if not until(lambda: _logs_in(_stores(stage)[0], key), patience_s=30):
        stage.recorder.add(Stuck("a machine that was added is not let in", time.time()))
    return host, key


def _revoke(stage: Stage, what: str, name: str) -> None:
    """Revokes a token or a machine. A token that an earlier round has revoked is not found."""
    url = f"{stage.lab.access.urls[0]}/v1/{what}/revoke"
    with _client(_token(stage, "admin")) as http:
        until(lambda: http.post(url, json={"name": name}).status_code in (200, 404), patience_s=60)
    stage.note("revoke", [], name)


def _try_the_key(stage: Stage, key: str) -> None:
    for store in _stores(stage):
        _try(
            stage, f"a revoked key read at {store['name']}", key, f"{_blobs_url(store)}/blobs/{{}}"
        )
        what = f"a revoked key logged in at {store['name']}"
        stage.recorder.add(Trespassed(what, time.time(), _logs_in(store, key)))


def _try(stage: Stage, what: str, secret: str, url: str) -> None:
    """Records whether a credential can read a trace. It tries several, since no store has all."""
    with _client(secret) as http, suppress(httpx.TransportError):
        traces = stage.load.traces[:4]
        was_let_in = any(http.get(url.format(trace)).is_success for trace in traces)
        stage.recorder.add(Trespassed(what, time.time(), was_let_in))


def _logs_in(store: dict[str, Any], key: str) -> bool:
    with suppress(OSError), _log_in(store, key):
        return True
    return False


def _log_in(store: dict[str, Any], key: str) -> socket.socket:
    login = json.dumps({"user": "worker-bus", "pass": key, "verbose": False}).encode()
    server = socket.create_connection((store["host"], store["client_port"]), timeout=5)
    _send([server], b"CONNECT %b\r\nPING\r\n" % login)
    if not _answers(server, b"PONG"):
        server.close()
        raise ConnectionRefusedError(store["name"])
    return server


def _begin_upload(store: dict[str, Any], key: str, blob: str, size_bytes: int) -> socket.socket:
    upload = socket.create_connection((store["host"], store["blob_port"]), timeout=5)
    head = f"PUT /{store['name']}/copies/{blob}.0 HTTP/1.1\r\nHost: store\r\n"
    head += f"Authorization: Bearer {key}\r\nContent-Length: {size_bytes}\r\n\r\n"
    upload.sendall(head.encode())
    return upload


def _send(connections: list[socket.socket], data: bytes) -> None:
    for connection in connections:
        with suppress(OSError):
            connection.sendall(data)


def _answers(connection: socket.socket, welcome: bytes) -> bool:
    """Whether a line that begins with `welcome` comes before the connection ends or stalls."""
    with suppress(OSError), connection.makefile("rb") as lines:
        return any(line.startswith(welcome) for line in lines)
    return False


def _token(stage: Stage, name: str) -> str:
    tokens = stage.lab.settings("coordinator")["tokens"]
    return str(next(each["secret"] for each in tokens if each["name"] == name))


def _stores(stage: Stage) -> list[dict[str, Any]]:
    return list(stage.lab.settings("worker")["access"]["stores"])


def _blobs_url(store: dict[str, Any]) -> str:
    return f"http://{store['host']}:{store['blob_port']}/{store['name']}"


@contextmanager
def _client(secret: str) -> Iterator[httpx.Client]:
    headers = {"Authorization": f"Bearer {secret}"}
    with httpx.Client(headers=headers, trust_env=False, verify=False, timeout=25) as http:
        yield http
