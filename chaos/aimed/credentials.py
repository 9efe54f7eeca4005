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

from chaos import material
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
# Sent each second, so that no coordinator drops the upload as too slow.
_SLOW_PIECE_BYTES = 2**18


def pass_for_several_machines(stage: Stage) -> None:
    """All the workers that run have one key, under their several names. Then it is revoked."""
    lab, (host, key) = stage.lab, new_machine(stage)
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
    lab, (_, key) = stage.lab, new_machine(stage)
    token = _token(stage, "read")
    _revoke(stage, "tokens", "read")
    _revoke(stage, "workers", key.partition(".")[0])
    time.sleep(_REVOKING_S)

    def try_both() -> None:
        _try_the_key(stage, key)
        for url in lab.access.urls:
            _try(stage, f"a revoked token read at {url}", token, f"{url}/v1/traces/{{}}")

    try_both()
    # Four stores that have all restarted are too few to go on.
    absent = stage.rng.sample(stage.stores, len(stage.stores) - 4)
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
    (_, key), stores = new_machine(stage), stores_of(stage)
    data = stage.rng.randbytes(100)
    line = manifest_of(data).encode()
    body = b"%b\n%b" % (line, data)
    with ExitStack() as opened:
        buses = [
            opened.enter_context(log_in(stage, store, key)) for store in stores[: len(stage.stores)]
        ]
        uploads = [
            opened.enter_context(_begin_upload(stage, store, key, digest(line), len(body)))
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


def revoke_during_an_upload(stage: Stage) -> None:
    """A token has a trace half sent to every coordinator when it is revoked."""
    lab, secret = stage.lab, stage.rng.randbytes(24).hex()
    token = {"name": f"leaver{stage.rng.getrandbits(32)}", "right": "submit", "secret": secret}
    with client_with(_token(stage, "admin")) as http:
        until(lambda: http.post(f"{lab.access.urls[0]}/v1/tokens", json=token).is_success, 60)
    specimen = material.tripwire_specimen(stage.rng, wires=1, flaps=1)
    data = material.padded(specimen, stage.rng, _SLOW_PIECE_BYTES * (_REVOKING_S + 2))
    head = "POST /v1/traces?minimize=false HTTP/1.1\r\nHost: farm\r\n"
    head += f"Authorization: Bearer {secret}\r\nContent-Length: {len(data)}\r\n\r\n"
    with ExitStack() as opened:
        uploads = [opened.enter_context(lab.connect(*each)) for each in lab.api_addresses()]
        _send(uploads, head.encode())
        stage.wait(1, 1)
        _revoke(stage, "tokens", token["name"])
        for _ in range(_REVOKING_S):
            _send(uploads, data[:_SLOW_PIECE_BYTES])
            data = data[_SLOW_PIECE_BYTES:]
            time.sleep(1)
        _send(uploads, data)
        was_let_in = any(_answers(each, b"HTTP/1.1 200") for each in uploads)
    stage.recorder.add(Trespassed("a revoked token finished an upload", time.time(), was_let_in))


def speak_without_tls(stage: Stage) -> None:
    """Calls every port of a farm that has TLS in the clear. None may serve such a call."""
    lab, (_, key) = stage.lab, new_machine(stage)
    login = json.dumps({"user": "worker-bus", "pass": key, "verbose": False})
    bearer = "GET {} HTTP/1.1\r\nHost: farm\r\nAuthorization: Bearer {}\r\n\r\n"
    calls = [(each, bearer.format("/health", lab.access.token)) for each in lab.api_addresses()]
    for store in stores_of(stage):
        if any(store["name"] == voter.name for voter in lab.voters):  # Only voters run NATS.
            calls.append(((store["host"], store["client_port"]), f"CONNECT {login}\r\nPING\r\n"))
        calls += [
            ((store["host"], store[port]), bearer.format(f"/{store['name']}/blobs", key))
            for port in ("ledger_port", "blob_port")
        ]
    for address, request in calls:
        with socket.create_connection(address, timeout=2) as connection:
            _send([connection], request.encode())
            was_served = _answers(connection, b"HTTP/1", b"PONG")
        stage.recorder.add(Trespassed(f"{address} answered in the clear", time.time(), was_served))


def hold_uploads_open(stage: Stage) -> None:
    """Opens many uploads with one machine's key, and never ends them.

    Each gets a byte now and then, so that no store takes its sender for dead.
    """
    (_, key), is_over = new_machine(stage), threading.Event()
    uploads: list[socket.socket] = []

    def trickle() -> None:
        while not is_over.wait(2):
            _send(uploads, b"[")

    with ExitStack() as opened, ThreadPoolExecutor() as pool:
        for store in stores_of(stage) * _IDLE_UPLOADS:
            uploads.append(opened.enter_context(_begin_upload(stage, store, key, "0" * 64, 10**6)))
            uploads[-1].sendall(b"[")
        pool.submit(trickle)
        stage.note("idle-uploads", stage.lab.stores)
        stage.wait(1, 1)
        stage.hold_a_spell("hogged", stage.lab.stores, _HOGGING_S)
        is_over.set()


def upload_junk(stage: Stage) -> None:
    """Uploads junk with one machine's key until it is refused, to disks with little room."""
    _, key = new_machine(stage)
    for machine in stage.lab.stores:
        image_of(machine).fill(leaving_bytes=RESERVE_BYTES + _ROOM_BYTES)
    with client_with(key) as http:
        for store in stores_of(stage):
            for _ in range(2 * _ROOM_BYTES // _JUNK_BYTES):
                junk = stage.rng.randbytes(_JUNK_BYTES)
                line = manifest_of(junk).encode()
                url = f"{stage.lab.blobs_url(store)}/copies/{digest(line)}.0"
                with suppress(httpx.TransportError):
                    if http.put(url, content=b"%b\n%b" % (line, junk)).is_success:
                        continue
                break
    stage.note("junk", stage.lab.stores)
    stage.wait(5, 5)  # for repair to make three copies of it
    stage.hold_a_spell("hogged", stage.lab.stores, _HOGGING_S)
    for machine in stage.lab.stores:
        image_of(machine).make_room()


def new_machine(stage: Stage) -> tuple[str, str]:
    """Makes a key for a new workers' machine, and gives its host and the key.

    It checks that the key is let in, or a later refusal would prove nothing.
    """
    host = f"intruder{stage.rng.getrandbits(32)}"
    key = stage.lab.key_for(host)
    if not until(lambda: _logs_in(stage, stores_of(stage)[0], key), patience_s=30):
        stage.recorder.add(Stuck("a machine that was added is not let in", time.time()))
    return host, key


def _revoke(stage: Stage, what: str, name: str) -> None:
    """Revokes a token or a machine. A token that an earlier round has revoked is not found."""
    url = f"{stage.lab.access.urls[0]}/v1/{what}/revoke"
    with client_with(_token(stage, "admin")) as http:
        until(lambda: http.post(url, json={"name": name}).status_code in (200, 404), patience_s=60)
    stage.note("revoke", [], name)


def _try_the_key(stage: Stage, key: str) -> None:
    for store in stores_of(stage):
        _try(
            stage,
            f"a revoked key read at {store['name']}",
            key,
            f"{stage.lab.blobs_url(store)}/blobs/{{}}",
        )
        what = f"a revoked key logged in at {store['name']}"
        stage.recorder.add(Trespassed(what, time.time(), _logs_in(stage, store, key)))


def _try(stage: Stage, what: str, secret: str, url: str) -> None:
    """Records whether a credential can read a trace. It tries several, since no store has all."""
    with client_with(secret) as http, suppress(httpx.TransportError):
        traces = stage.load.traces[:4]
        was_let_in = any(http.get(url.format(trace)).is_success for trace in traces)
        stage.recorder.add(Trespassed(what, time.time(), was_let_in))


def _logs_in(stage: Stage, store: dict[str, Any], key: str) -> bool:
    with suppress(OSError), log_in(stage, store, key):
        return True
    return False


def log_in(stage: Stage, store: dict[str, Any], key: str) -> socket.socket:
    login = json.dumps({"user": "worker-bus", "pass": key, "verbose": False}).encode()
    server = stage.lab.connect(store["host"], store["client_port"])
    _send([server], b"CONNECT %b\r\nPING\r\n" % login)
    if not _answers(server, b"PONG"):
        server.close()
        raise ConnectionRefusedError(store["name"])
    return server


def _begin_upload(
    stage: Stage, store: dict[str, Any], key: str, blob: str, size_bytes: int
) -> socket.socket:
    upload = stage.lab.connect(store["host"], store["blob_port"])
    head = f"PUT /{store['name']}/copies/{blob}.0 HTTP/1.1\r\nHost: store\r\n"
    head += f"Authorization: Bearer {key}\r\nContent-Length: {size_bytes}\r\n\r\n"
    upload.sendall(head.encode())
    return upload


def _send(connections: list[socket.socket], data: bytes) -> None:
    for connection in connections:
        with suppress(OSError):
            connection.sendall(data)


def _answers(connection: socket.socket, *welcome: bytes) -> bool:
    """Whether a line that begins with `welcome` comes before the connection ends or stalls."""
    with suppress(OSError), connection.makefile("rb") as lines:
        return any(line.startswith(welcome) for line in lines)
    return False


def _token(stage: Stage, name: str) -> str:
    tokens = stage.lab.settings("coordinator")["tokens"]
    return str(next(each["secret"] for each in tokens if each["name"] == name))


def stores_of(stage: Stage) -> list[dict[str, Any]]:
    return list(stage.lab.settings("worker")["access"]["stores"])


@contextmanager
def client_with(secret: str) -> Iterator[httpx.Client]:
    headers = {"Authorization": f"Bearer {secret}"}
    with httpx.Client(headers=headers, trust_env=False, verify=False, timeout=25) as http:
        yield http
