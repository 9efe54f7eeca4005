"""The NATS server: its configuration and its process."""

import contextlib
import json
import shutil
import sysconfig
from asyncio.subprocess import Process
from collections.abc import AsyncIterator, Sequence
from pathlib import Path
from typing import Any
from urllib.parse import quote

from winnow.farm.config import StoreAddress, StoreConfig, host_and_port
from winnow.farm.runtime.service import MemoryFiles
from winnow.farm.storage.access import floods
from winnow.farm.storage.access.bus import BEACON, LOGIN_S
from winnow.farm.storage.access.calls import PROTOCOL
from winnow.farm.storage.access.interface import MAX_APPEND_BYTES
from winnow.farm.storage.ledger.watchdog import child
from winnow.farm.storage.machines.gatekeeper import issuer_of
from winnow.trace.errors import BadInputError

MAX_MESSAGE_BYTES = 4 * MAX_APPEND_BYTES


def find_binary(config: StoreConfig) -> str:
    packaged = Path(sysconfig.get_path("scripts")) / "nats-server"
    found = shutil.which(config.nats_server or packaged)
    if found is None:
        raise BadInputError(
            f"{config.nats_server or packaged} is not a program: set `nats_server` in the stores'"
            " configuration to a NATS server, version 2.12 or later"
        )
    return found


@contextlib.asynccontextmanager
async def running(
    config: StoreConfig, store: StoreAddress, voters: Sequence[StoreAddress]
) -> AsyncIterator[Process]:
    """Runs a NATS server, which connects to those of the other voters and keeps no files."""
    with MemoryFiles() as files:
        settings = json.dumps(_settings(config, store, voters, files), indent=1)
        command = [find_binary(config), "--config", files.path_of(settings)]
        async with child(command, files.descriptors) as process:
            yield process


def _settings(
    config: StoreConfig, store: StoreAddress, voters: Sequence[StoreAddress], files: MemoryFiles
) -> dict[str, Any]:
    access = config.access
    listen = config.listen or store.host
    # A server of another protocol has another name for the cluster, and is refused a route.
    cluster = f"winnow-{access.farm_id}-{PROTOCOL}"
    kept_local = {"deny": [BEACON]}
    settings: dict[str, Any] = {
        "server_name": store.name,
        "listen": host_and_port(listen, store.client_port),
        "max_payload": MAX_MESSAGE_BYTES,
        # By default, NATS would cut off a busy coordinator that is eight such messages behind.
        "max_pending": 32 * MAX_MESSAGE_BYTES,
        "ping_interval": "20s",
        "system_account": "system",
        "accounts": _accounts(config),
        # Whoever is none of these users is a worker, and the gatekeeper is asked about it.
        "authorization": {
            "timeout": LOGIN_S,
            "auth_callout": {
                "issuer": issuer_of(access),
                "account": "system",
                "auth_users": ["store-system", "store-bus", "coordinator-bus"],
            },
        },
        "cluster": {
            "name": cluster,
            "listen": host_and_port(listen, store.route_port),
            "no_advertise": True,
            "authorization": {"user": cluster, "password": access.password},
            "routes": [
                f"nats://{cluster}:{quote(access.password, safe='')}@"
                + host_and_port(other.host, other.route_port)
                for other in voters
                if other != store
            ],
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
    """NATS's accounts and their users. Only stores may use the one that controls the server."""

    def store(account: str) -> dict[str, object]:
        return {"user": f"store-{account}", "password": config.access.password}

    coordinator = {"user": "coordinator-bus", "password": config.coordinator_password}
    # Coordinators tell the gatekeepers which machines send too much.
    imported = {"stream": {"account": "bus", "subject": floods.SUBJECT}}
    return {
        "system": {"users": [store("system")], "imports": [imported]},
        "bus": {"users": [store("bus"), coordinator], "exports": [{"stream": floods.SUBJECT}]},
    }
