"""The NATS server: its configuration, its process, and what it says of itself."""

import asyncio
import contextlib
import ctypes
import json
import os
import secrets
import shutil
import signal
import socket
import sysconfig
from asyncio.subprocess import Process
from collections.abc import AsyncIterator, Mapping
from pathlib import Path
from typing import Any
from urllib.parse import quote

import msgspec
from msgspec import Struct

from winnow.farm.config import REPLICAS, StoreAddress, StoreConfig
from winnow.farm.store.bus import BEACON
from winnow.farm.store.links import Link, host_and_port
from winnow.farm.store.streams import LEDGER, SHELVES
from winnow.trace.errors import BadInputError

STOP_S = 10.0
# A server that is catching up may never stop by itself. To kill it costs only time as it starts.
HURRIED_STOP_S = 2.0
# Left alone, Go lets a busy server's garbage grow to gigabytes. This is a target and no limit.
MEMORY_TARGET = "1GiB"

_PR_SET_PDEATHSIG = 1


def find_binary(config: StoreConfig) -> str:
    packaged = Path(sysconfig.get_path("scripts")) / "nats-server"
    found = shutil.which(config.nats_server or packaged)
    if found is None:
        raise BadInputError(
            f"{config.nats_server or packaged} is not a program: set `nats_server` in the stores'"
            " configuration to a NATS server, version 2.12 or later"
        )
    return found


def stream_settings(name: str) -> dict[str, object]:
    return {
        "name": name,
        "subjects": [f"{name}.>"],
        "storage": "file",
        # Three replicas would acknowledge on two copies, which two lost machines could both hold.
        "num_replicas": REPLICAS,
        "allow_direct": True,
        "deny_delete": name == LEDGER,
        "deny_purge": name == LEDGER,
    }


def _settings(
    config: StoreConfig, store: StoreAddress, folder: Path, files: "_MemoryFiles"
) -> dict[str, Any]:
    access = config.access
    listen = config.listen or store.host
    group = [other for other in access.stores if other.group == store.group]
    kept_local = {"deny": ["$JS.API.DIRECT.GET.>", BEACON]}
    settings: dict[str, Any] = {
        "server_name": store.name,
        "listen": host_and_port(listen, store.client_port),
        "max_payload": 4 * 2**20,
        "ping_interval": "20s",
        "jetstream": {
            "store_dir": str(folder),
            # By default NATS acknowledges first, and syncs within two minutes.
            "sync_interval": "always",
            # The launcher watches the real free space. NATS's own limit is fixed when it starts.
            "max_file_store": 2**50,
            "max_memory_store": 0,
        },
        "system_account": "system",
        "accounts": _accounts(config),
        "cluster": {
            "name": f"winnow-{access.farm_id}-{store.group}",
            "listen": host_and_port(listen, store.route_port),
            "no_advertise": True,
            "authorization": {"user": "route", "password": access.password},
            "routes": [
                f"nats://route:{quote(access.password, safe='')}@"
                + host_and_port(other.host, other.route_port)
                for other in group
                if other != store
            ],
            # A route of its own for each. Raft stays on the system's: with `cluster_traffic`, the
            # servers can disagree for good on where it goes, and then never elect a leader.
            "accounts": ["ledger", "blobs"],
            "pool_size": 1,
            "permissions": {"import": kept_local, "export": kept_local},
            "ping_interval": "1s",
            "ping_max": 2,
        },
    }
    if config.identity is not None and access.authority is not None:
        tls = {
            "cert_file": files.path_of(config.identity.certificate),
            "key_file": files.path_of(config.identity.key),
            "ca_file": files.path_of(access.authority),
            "timeout": 5,
        }
        settings["tls"] = {**tls, "handshake_first": True}
        settings["cluster"]["tls"] = tls
    return settings


def _accounts(config: StoreConfig) -> dict[str, object]:
    def insiders(account: str) -> list[dict[str, object]]:
        return [
            {"user": f"store-{account}", "password": config.access.password},
            {"user": f"coordinator-{account}", "password": config.coordinator_password},
        ]

    def worker(account: str, **permissions: list[str]) -> dict[str, object]:
        password = config.worker_password
        return {"user": f"worker-{account}", "password": password, "permissions": permissions}

    services = [f"{name}.>" for name in SHELVES] + [
        f"$JS.API.DIRECT.GET.{name}" for name in SHELVES
    ]
    heard_by_workers = ["winnow.worker.>", "winnow.roll", BEACON]
    return {
        "system": {"users": [{"user": "store-system", "password": config.access.password}]},
        "ledger": {"jetstream": "enabled", "users": insiders("ledger")},
        "blobs": {
            "jetstream": "enabled",
            "users": insiders("blobs"),
            "exports": [{"service": subject, "accounts": ["workers"]} for subject in services],
        },
        # Permissions are not enough to keep a worker inside `blobs` harmless. The server answers to
        # whatever reply subject it is given, and that may be the one that deletes a stream.
        "workers": {
            "users": [worker("blobs", publish=services, subscribe=["_INBOX.>"])],
            "imports": [{"service": {"account": "blobs", "subject": each}} for each in services],
        },
        "bus": {
            "users": [
                *insiders("bus"),
                worker("bus", publish=["winnow.coordinator.>"], subscribe=heard_by_workers),
            ]
        },
    }


@contextlib.asynccontextmanager
async def server_in_farm(
    config: StoreConfig, store: StoreAddress, folder: Path
) -> AsyncIterator[Process]:
    with _MemoryFiles() as files:
        settings = _settings(config, store, folder, files)
        async with _running(config, settings, files) as server:
            yield server


@contextlib.asynccontextmanager
async def server_on_its_own(
    config: StoreConfig, store: StoreAddress, folder: Path
) -> AsyncIterator[tuple[Process, contextlib.AbstractAsyncContextManager[Process]]]:
    """It reads its streams as usual, but can neither vote nor lead.

    NATS opens its Raft logs only once it has a route. So this also gives an empty server, not yet
    started, to keep it company.
    """
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    secret = {"user": "route", "password": f"x{secrets.token_hex(16)}"}
    with _MemoryFiles() as files:
        settings = _settings(config, store, folder, files)
        cluster = {"name": settings["cluster"]["name"], "authorization": secret}
        # A server with no record of the cluster's size takes it from the number of its routes.
        dead_ends = [f"nats://127.0.0.1:{port}" for port in range(1, REPLICAS)]
        settings["cluster"] = cluster | {"listen": address, "routes": dead_ends}
        route = f"nats://route:{secret['password']}@{address}"
        company = {
            "listen": "127.0.0.1:-1",
            "accounts": {"system": {"users": [secret]}},
            "system_account": "system",
            "cluster": cluster | {"listen": "127.0.0.1:-1", "routes": [route]},
            "log_file": os.devnull,
        }
        async with _running(config, settings, files) as server:
            yield server, _running(config, company, files)
            await stop(server, HURRIED_STOP_S)


class _MemoryFiles(contextlib.ExitStack):
    """Settings and keys reach the server this way, so that a store's disk holds no secret."""

    def __init__(self) -> None:
        super().__init__()
        self.descriptors: list[int] = []

    def path_of(self, text: str) -> str:
        descriptor = os.memfd_create("settings")
        self.callback(os.close, descriptor)
        self.descriptors.append(descriptor)
        os.write(descriptor, text.encode())
        return f"/proc/self/fd/{descriptor}"


@contextlib.asynccontextmanager
async def _running(
    config: StoreConfig, settings: Mapping[str, object], files: _MemoryFiles
) -> AsyncIterator[Process]:
    path = files.path_of(json.dumps(settings, indent=1, ensure_ascii=False))
    libc = ctypes.CDLL(None)
    process = await asyncio.create_subprocess_exec(
        *(find_binary(config), "--config", path),
        env={"GOMEMLIMIT": MEMORY_TARGET, **os.environ},
        pass_fds=files.descriptors,
        # A server that outlived its launcher would acknowledge writes with no stamp to show.
        preexec_fn=lambda: libc.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL),
    )
    try:
        yield process
    finally:
        await stop(process, STOP_S)


async def stop(process: Process, within_s: float) -> None:
    with contextlib.suppress(ProcessLookupError, TimeoutError):
        process.terminate()
        async with asyncio.timeout(within_s):
            await process.wait()
    kill(process)
    await process.wait()


def kill(process: Process) -> None:
    with contextlib.suppress(ProcessLookupError):
        process.kill()


class Replica(Struct, frozen=True):
    """The server's copy of one stream."""

    messages: int
    last_sequence: int
    raft_group: str | None  # None until the server has joined the stream to its group
    leader: str | None


class RaftState(Struct, frozen=True):
    """How far the server has got in one Raft group's log."""

    term: int  # the latest that it has heard of
    last_term: int = msgspec.field(name="pterm")
    last_index: int = msgspec.field(name="pindex")
    committed: int
    applied: int


class Monitor:
    """Questions to our own server. Each may raise NoAnswerError."""

    def __init__(self, link: Link) -> None:
        self._link = link

    async def stores_in_reach(self) -> int:
        """Itself included."""
        routes = (await self._ask("ROUTEZ")).get("routes") or []
        return 1 + len({route["remote_name"] for route in routes if route.get("remote_name")})

    async def replicas(self) -> dict[str, Replica]:
        answer = await self._ask("JSZ", accounts=True, streams=True, raft=True)
        return {
            stream["name"]: Replica(
                stream["state"]["messages"],
                stream["state"]["last_seq"],
                stream.get("stream_raft_group"),
                stream.get("cluster", {}).get("leader"),
            )
            for account in answer.get("account_details") or []
            for stream in account.get("stream_detail") or []
        }

    async def raft_states(self) -> dict[str, RaftState]:
        """By the name of the Raft group."""
        groups: dict[str, object] = {}
        for account in ("ledger", "blobs"):
            groups |= (await self._ask("RAFTZ", account=account)).get(account) or {}
        return msgspec.convert(groups, dict[str, RaftState])

    async def _ask(self, topic: str, **options: bool | str) -> dict[str, Any]:
        request = {"server_name": self._link.name, "exact_match": True, **options}
        subject = f"$SYS.REQ.SERVER.PING.{topic}"
        reply = await self._link.ask(subject, msgspec.json.encode(request), timeout_s=2)
        return msgspec.json.decode(reply.data).get("data") or {}
