"""Files, connections and answers that are made to harm the farm, while its users go on working."""

import io
import ipaddress
import socket
import tarfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import httpx
import msgspec
import zstandard
from msgspec.structs import replace

from chaos import material
from chaos.aimed.credentials import client_with, log_in, new_machine, stores_of
from chaos.history import HOSTILE
from chaos.stage import Stage
from winnow.trace.events import Trace
from winnow.trace.file import encode_trace
from winnow.trace.hashing import blob_id, manifest_of
from winnow.trace.targets.target import Bundle, Target, TargetFile
from winnow.trace.topologies.topology import Subnet
from winnow.trace.topologies.topology_file import load_topology

_SIEGE_S = 30
# More than fits in one message of the bus, should an error quote it.
_LONG_NAME = "a" * 9 * 2**20
_SUBNETS = 100_000
_ENDLESS_BODY = (b"Transfer-Encoding: chunked\r\n\r\n", b"1\r\na\r\n" * 10_000)
_ENDLESS_HEADERS = (b"", b"a: b\r\n" * 10_000)


def send_hostile_files(stage: Stage) -> None:
    """A token that may submit sends hostile traces and bundles. Only their own jobs may suffer."""
    traces = list(_hostile_traces(stage))
    with stage.spell("besieged", []), stage.load.guest("attacker") as client:
        for trace in traces * 2:
            client.send_hostile("POST", "/v1/traces?may_be_duplicate=true", trace)
        for archive in (_archive_with_a_long_name(), _archive_with_a_vast_header()):
            bundle = Bundle(blob_id(archive), len(archive), 2**27)
            client.send_hostile("PUT", f"/v1/bundles/{bundle.blob_id}", archive)
            target = Target(f"{HOSTILE}-bundle", ("true",), bundle=bundle)
            topology = load_topology("ring:4")
            request = {"target": target, "topology": topology, "seed": 1, "events": 10}
            client.send_hostile("POST", "/v1/campaigns", msgspec.json.encode(request))
        stage.note("hostile-files", [])
        time.sleep(_SIEGE_S)


def offer_hostile_findings(stage: Stage) -> None:
    """A workers' machine offers hostile traces to every coordinator, as if it had found them."""
    (_, key), traces = new_machine(stage), list(_hostile_traces(stage))
    machine, stores = key.partition(".")[0], stores_of(stage)
    with client_with(stage.lab.access.token) as http:
        sessions = http.get(f"{stage.lab.access.urls[0]}/v1/farm").json()["coordinators"]
    with client_with(key) as http:
        for trace in traces:
            body = b"%b\n%b" % (manifest_of(trace).encode(), trace)
            for store in stores:
                with suppress(httpx.TransportError):
                    url = f"{stage.lab.blobs_url(store)}/copies/{blob_id(trace)}.0"
                    http.put(url, content=body)
    with stage.spell("besieged", []), log_in(stage, stores[0], key) as bus:
        for trace in traces * 2:
            found = {"type": "Found", "worker": f"{machine}.a.b", "campaign": "any"}
            message = msgspec.msgpack.encode(found | {"trace": blob_id(trace)})
            for session in sessions:
                subject = f"winnow.coordinator.{session}.{machine}".encode()
                bus.sendall(b"PUB %b %d\r\n%b\r\n" % (subject, len(message), message))
        stage.note("hostile-findings", stage.lab.coordinators)
        time.sleep(_SIEGE_S)


def open_hostile_connections(stage: Stage) -> None:
    """Someone with no token sends each coordinator endless bodies and endless headers."""
    is_over = threading.Event()

    def pour(address: tuple[str, int], path: bytes, opening: bytes, filling: bytes) -> None:
        while not is_over.wait(1):
            with suppress(OSError), stage.lab.connect(*address, timeout_s=2) as connection:
                connection.sendall(b"POST %b HTTP/1.1\r\nHost: farm\r\n%b" % (path, opening))
                _send_until(connection, filling, is_over)

    with ThreadPoolExecutor(9) as pool:
        for address in stage.lab.api_addresses():
            pool.submit(pour, address, b"/login", *_ENDLESS_BODY)
            pool.submit(pour, address, b"/v1/traces", *_ENDLESS_BODY)
            pool.submit(pour, address, b"/login", *_ENDLESS_HEADERS)
        stage.note("hostile-connections", stage.lab.coordinators)
        stage.hold_a_spell("besieged", [], _SIEGE_S)
        is_over.set()


def answer_the_webhook_badly(stage: Stage) -> None:
    stage.load.receiver.is_hostile = True
    stage.note("hostile-webhook", [])
    stage.hold_a_spell("besieged", [], _SIEGE_S)
    stage.load.receiver.is_hostile = False


def _send_until(connection: socket.socket, filling: bytes, is_over: threading.Event) -> None:
    unsent = filling
    while not is_over.is_set():
        with suppress(TimeoutError):
            unsent = unsent[connection.send(unsent) :] or filling


def _hostile_traces(stage: Stage) -> Iterator[bytes]:
    """Failing traces with a path too long to quote, a vast topology, and a vast `grace`."""
    trace = material.tripwire_specimen(stage.rng, wires=1, flaps=3).trace
    target = replace(trace.header.target, name=f"{HOSTILE}-trace")
    subnets = tuple(
        Subnet(f"{ipaddress.IPv4Address(10 * 2**24 + number)}/32", "02:00:00:00:00:01")
        for number in range(_SUBNETS)
    )
    yield _changed(trace, target=replace(target, files=(TargetFile(f"/{_LONG_NAME}", b""),)))
    yield _changed(trace, target=target, topology=replace(trace.header.topology, subnets=subnets))
    yield _changed(trace, target=replace(target, check=replace(target.check, grace_s=1.7e308)))


def _changed(trace: Trace, **header: object) -> bytes:
    return encode_trace(replace(trace, header=replace(trace.header, **header)))


def _archive_with_a_long_name() -> bytes:
    stream = io.BytesIO()
    with tarfile.open(fileobj=stream, mode="w", format=tarfile.GNU_FORMAT) as archive:
        archive.addfile(tarfile.TarInfo(_LONG_NAME))
    return zstandard.compress(stream.getvalue())


def _archive_with_a_vast_header() -> bytes:
    header = tarfile.TarInfo("././@LongLink")
    header.type, header.size = tarfile.GNUTYPE_LONGNAME, 2**27
    return zstandard.compress(header.tobuf(tarfile.GNU_FORMAT) + bytes(header.size))
