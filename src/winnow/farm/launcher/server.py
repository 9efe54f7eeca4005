"""The NATS server: its configuration, its process, and the public calls that we make of it."""

import base64
import contextlib
import json
import shutil
import sysconfig
from asyncio.subprocess import Process
from collections.abc import AsyncIterator, Mapping, Sequence
from pathlib import Path
from typing import Any
from urllib.parse import quote

import nats.errors
from msgspec import Struct
from nats.aio.client import Client

from winnow.farm.config import StoreAddress, StoreConfig, host_and_port
from winnow.farm.launcher.watchdog import child
from winnow.farm.machines.gatekeeper import issuer_of
from winnow.farm.service import MemoryFiles
from winnow.farm.store.bus import BEACON, LOGIN_S
from winnow.farm.store.calls import Epoch
from winnow.farm.store.interface import MAX_APPEND_BYTES
from winnow.trace.errors import BadInputError

STREAM = "ledger"
PROPOSED = "proposed"
COMMITTED = "committed"
APPENDS_IN_A_MESSAGE = 3
API_S = 2.0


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
    config: StoreConfig, store: StoreAddress, epoch: Epoch, peers: Sequence[str], folder: Path
) -> AsyncIterator[Process]:
    """Runs a NATS server with an empty folder, so that no old or damaged file can mislead it.

    It connects to its `peers`, and a new cluster elects no leader until that many servers have met.
    """
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir()
    with MemoryFiles() as files:
        settings = json.dumps(_settings(config, store, epoch, peers, folder, files), indent=1)
        command = [find_binary(config), "--config", files.path_of(settings)]
        async with child(command, files.descriptors) as process:
            yield process


def _settings(
    config: StoreConfig,
    store: StoreAddress,
    epoch: Epoch,
    peers: Sequence[str],
    folder: Path,
    files: MemoryFiles,
) -> dict[str, Any]:
    access = config.access
    listen = config.listen or store.host
    # A server of another epoch has another name for the cluster, and is refused a route.
    cluster = f"winnow-{access.farm_id}-{epoch.number}-{epoch.token}"
    kept_local = {"deny": [BEACON]}
    settings: dict[str, Any] = {
        "server_name": store.name,
        "listen": host_and_port(listen, store.client_port),
        "max_payload": (APPENDS_IN_A_MESSAGE + 1) * MAX_APPEND_BYTES,
        "ping_interval": "20s",
        "jetstream": {"store_dir": str(folder), "max_file_store": 0, "max_memory_store": 2**30},
        "system_account": "system",
        "accounts": _accounts(config),
        # Whoever is none of these users is a worker, and the gatekeeper is asked about it.
        "authorization": {
            "timeout": LOGIN_S,
            "auth_callout": {
                "issuer": issuer_of(access),
                "account": "system",
                "auth_users": ["store-system", "store-ledger", "store-bus", "coordinator-bus"],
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
                for other in access.voters
                if other != store and other.name in peers
            ],
            # A route of its own, so that the ledger does not queue behind the bus.
            "accounts": ["ledger"],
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
    """NATS's accounts and their users.

    Only stores can reach the stream that orders writes to the replicated log. Coordinators and
    workers can only send each other messages, in a separate account.
    """

    def store(account: str) -> dict[str, object]:
        return {"user": f"store-{account}", "password": config.access.password}

    coordinator = {"user": "coordinator-bus", "password": config.coordinator_password}
    return {
        "system": {"users": [store("system")]},
        "ledger": {"jetstream": "enabled", "users": [store("ledger")]},
        "bus": {"users": [store("bus"), coordinator]},
    }


async def set_up_stream(client: Client, verb: str, replicas: int) -> bool:
    """Creates the NATS stream that orders writes, or changes its number of replicas.

    `verb` is CREATE or UPDATE.

    Returns False if that is not known to have worked.
    """
    settings = {
        "name": STREAM,
        "subjects": [PROPOSED],
        "storage": "memory",
        "num_replicas": replicas,
        "max_msgs": 10_000,
        "max_bytes": 128 * 2**20,
        "republish": {"src": PROPOSED, "dest": COMMITTED},
    }
    # A request that comes before the cluster has a leader is dropped in silence.
    return "config" in await _ask(client, f"$JS.API.STREAM.{verb}.{STREAM}", settings, 0.5)


async def publish(client: Client, data: bytes, within_s: float) -> int:
    """Publishes to the NATS stream that orders writes, and returns the committed
    sequence number.
    """
    answer = json.loads((await client.request(PROPOSED, data, within_s)).data)
    if "error" in answer:
        raise nats.errors.Error(answer["error"]["description"])
    return int(answer["seq"])


async def fetch(client: Client, sequence: int) -> bytes | None:
    """Fetches a committed message from NATS by its sequence number. None if it cannot be had."""
    answer = await _ask(client, f"$JS.API.STREAM.MSG.GET.{STREAM}", {"seq": sequence})
    return base64.b64decode(answer["message"]["data"]) if "message" in answer else None


class StreamStatus(Struct, frozen=True):
    """How far one NATS server has got in the stream that orders writes, and who the Raft
    leader is.
    """

    sequence: int
    leader: str | None
    replicas: int


async def standing(system: Client, name: str) -> StreamStatus | None:
    """Asks a NATS server how far it has got in the stream that orders writes, and who leads that.

    Returns None if the server has no replica of the stream, or does not answer.
    """
    wanted = {"accounts": True, "streams": True, "config": True, "exact_match": True}
    answer = await _ask(system, "$SYS.REQ.SERVER.PING.JSZ", wanted | {"server_name": name})
    for account in (answer.get("data") or {}).get("account_details") or []:
        for stream in account.get("stream_detail") or []:
            leader = (stream.get("cluster") or {}).get("leader")
            return StreamStatus(
                stream["state"]["last_seq"], leader, stream["config"]["num_replicas"]
            )
    return None


async def _ask(
    client: Client, subject: str, request: Mapping[str, object], within_s: float = API_S
) -> dict[str, Any]:
    """Makes a request of NATS's API. Gives an empty answer if none comes in time."""
    with contextlib.suppress(TimeoutError, nats.errors.Error):
        reply = await client.request(subject, json.dumps(request).encode(), within_s)
        answer: dict[str, Any] = json.loads(reply.data)
        return answer
    return {}
