"""Someone with a worker's key tries to hide acknowledged traces, which are then read."""

import json
from contextlib import suppress
from typing import Any

import httpx

from chaos.stage import Stage

_VICTIMS = 10
# A client of NATS may take a message with such a header for the server's own answer.
_HEADERS = (b"NATS/1.0\r\nStatus: 404\r\n\r\n", b"NATS/1.0 404\r\n\r\n", b"NATS/1.0 503\r\n\r\n")
_SUBJECTS = ("winnow.blob.{}", "winnow.coordinator.{}", "_INBOX.{}", "proposed", "committed")


def try_to_hide_traces(stage: Stage) -> None:
    access = stage.lab.settings("worker")["access"]
    key = stage.lab.key_for("intruder")
    traces = stage.rng.sample(stage.load.traces, min(_VICTIMS, len(stage.load.traces)))
    for store in access["stores"]:
        _misuse_http(stage.lab.blobs_url(store), key, traces)
    for store in access["stores"][: len(stage.stores)]:
        _misuse_the_bus(stage, store, key, traces)
    stage.note("intruder", stage.lab.stores)
    # Long enough for repair to spread whatever harm was done.
    stage.wait(3, 3)
    stage.load.probe(traces, patience_s=20)


def _misuse_http(blobs_url: str, password: str, traces: list[str]) -> None:
    copies = f"{blobs_url}/copies"
    headers = {"Authorization": f"Bearer {password}", "Status": "404"}
    with httpx.Client(headers=headers, trust_env=False, verify=False) as http:
        for trace in traces:
            for generation in (0, 1):
                for method, body in (("PUT", b""), ("PUT", b"other\nbytes"), ("DELETE", b"")):
                    with suppress(httpx.TransportError):
                        http.request(method, f"{copies}/{trace}.{generation}", content=body)


def _misuse_the_bus(stage: Stage, store: dict[str, Any], password: str, traces: list[str]) -> None:
    login = {"user": "worker-bus", "pass": password, "headers": True, "verbose": False}
    subjects = (*_SUBJECTS, f"winnow.coordinator.{{}}.{password.partition('.')[0]}")
    with stage.lab.connect(store["host"], store["client_port"], timeout_s=20) as server:
        answers = server.makefile("rb")
        answers.readline()
        server.sendall(b"CONNECT %b\r\n" % json.dumps(login).encode())
        for subject in {each.format(trace).encode() for each in subjects for trace in traces}:
            for header in _HEADERS:
                size = len(header)
                server.sendall(b"HPUB %b %d %d\r\n%b\r\n" % (subject, size, size, header))
        server.sendall(b"PING\r\n")
        while (line := answers.readline()) != b"PONG\r\n":
            if not line:
                raise RuntimeError("the intruder was not let in, so it has shown nothing")
