"""The NATS server: its configuration, its process, and what it says of itself."""

import asyncio
import contextlib
import ctypes
import json
import os
import shutil
import signal
import sysconfig
from collections.abc import AsyncIterator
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


def server_settings(config: StoreConfig, store: StoreAddress, folder: Path) -> dict[str, Any]:
    access = config.access
    listen = config.listen or store.host
    group = [other for other in access.stores if other.group == store.group]
    kept_local = {"deny": ["$JS.API.DIRECT.GET.>", BEACON]}
    return {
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
            # A route of its own for each, so that no append queues behind a megabyte of blob.
            "accounts": ["ledger", "blobs"],
            "pool_size": 1,
            "permissions": {"import": kept_local, "export": kept_local},
            "ping_interval": "1s",
            "ping_max": 2,
        },
    }


def _accounts(config: StoreConfig) -> dict[str, object]:
    def user(name: str, password: str, **allowed: list[str]) -> dict[str, object]:
        limits = {"permissions": allowed} if allowed else {}
        return {"user": name, "password": password, **limits}

    def account(name: str, **for_workers: list[str]) -> dict[str, object]:
        return {
            "jetstream": {"cluster_traffic": "owner"},
            "users": [
                user(f"store-{name}", config.access.password),
                user(f"coordinator-{name}", config.coordinator_password),
                user(f"worker-{name}", config.worker_password, **for_workers),
            ],
        }

    shelves = [
        subject for name in SHELVES for subject in (f"{name}.>", f"$JS.API.DIRECT.GET.{name}")
    ]
    return {
        "system": {"users": [user("store-system", config.access.password)]},
        "ledger": account(
            "ledger",
            publish=["winnow.coordinator.>"],
            subscribe=["winnow.worker.>", "winnow.roll", BEACON],
        ),
        "blobs": account("blobs", publish=shelves, subscribe=["_INBOX.>"]),
    }


@contextlib.asynccontextmanager
async def running_server(
    config: StoreConfig, store: StoreAddress, folder: Path
) -> AsyncIterator[asyncio.subprocess.Process]:
    """The settings and keys reach the server as files in memory: the disk may be full."""
    descriptors: list[int] = []

    def as_file(text: str) -> str:
        descriptors.append(os.memfd_create("settings"))
        os.write(descriptors[-1], text.encode())
        return f"/proc/self/fd/{descriptors[-1]}"

    settings = server_settings(config, store, folder)
    if config.identity is not None and config.access.authority is not None:
        tls = {
            "cert_file": as_file(config.identity.certificate),
            "key_file": as_file(config.identity.key),
            "ca_file": as_file(config.access.authority),
            "timeout": 5,
        }
        settings["tls"] = {**tls, "handshake_first": True}
        settings["cluster"]["tls"] = tls
    settings_path = as_file(json.dumps(settings, indent=1, ensure_ascii=False))
    libc = ctypes.CDLL(None)
    try:
        process = await asyncio.create_subprocess_exec(
            *(find_binary(config), "--config", settings_path),
            pass_fds=descriptors,
            # A server that outlived its launcher would acknowledge writes with no stamp to show.
            preexec_fn=lambda: libc.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL),
        )
    finally:
        for descriptor in descriptors:
            os.close(descriptor)
    try:
        yield process
    finally:
        with contextlib.suppress(ProcessLookupError, TimeoutError):
            process.terminate()
            await asyncio.wait_for(process.wait(), STOP_S)
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()


class Replica(Struct, frozen=True):
    """The server's copy of one stream."""

    messages: int
    last_sequence: int
    raft_group: str
    leads: bool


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
                stream["stream_raft_group"],
                leads=stream.get("cluster", {}).get("leader") == self._link.name,
            )
            for account in answer.get("account_details") or []
            for stream in account.get("stream_detail") or []
            if "stream_raft_group" in stream
        }

    async def _ask(self, topic: str, **options: bool) -> dict[str, Any]:
        request = {"server_name": self._link.name, "exact_match": True, **options}
        subject = f"$SYS.REQ.SERVER.PING.{topic}"
        reply = await self._link.ask(subject, msgspec.json.encode(request), timeout_s=2)
        return msgspec.json.decode(reply.data).get("data") or {}
