"""Makes a farm's configuration: addresses, fresh secrets, and certificates if wanted."""

import collections
import os
import secrets
from collections.abc import Sequence
from pathlib import Path
from typing import get_args

import msgspec
from msgspec import Struct, structs

from winnow.farm.config import (
    REPLICAS,
    Access,
    BucketConfig,
    CoordinatorAddress,
    CoordinatorConfig,
    Identity,
    Right,
    StoreAddress,
    StoreConfig,
    Token,
    WorkerConfig,
    host_and_port,
    load_config,
)
from winnow.farm.machines import keys
from winnow.farm.operate import certificates
from winnow.farm.operate.certificates import Authority
from winnow.farm.service import sync_folder
from winnow.trace.errors import BadInputError

LOOPBACK = "127.0.0.1"
FIRST_PORT = 9640

STORE_FILE = "store.json"
COORDINATOR_FILE = "coordinator.json"
WORKER_FILE = "worker.json"
AUTHORITY_FILE = "authority.pem"
AUTHORITY_KEY_FILE = "authority.key"
MACHINES_FOLDER = "machines"


class Farm(Struct, frozen=True):
    store: StoreConfig
    coordinator: CoordinatorConfig
    worker: WorkerConfig
    authority_key: str | None = None  # needed only to add machines, so no node has it
    machine_keys: dict[str, str] = {}  # of the workers' machines, by host

    @property
    def urls(self) -> list[str]:
        scheme = "https" if self.coordinator.identity else "http"
        return [
            f"{scheme}://{host_and_port(address.host, address.port)}"
            for address in self.coordinator.coordinators
        ]

    def token(self, right: Right) -> str:
        for token in self.coordinator.tokens:
            if token.right == right:
                return token.secret
        raise BadInputError(f"{COORDINATOR_FILE} has no token with the right to {right}")


def new_farm(
    store_hosts: Sequence[str] = (LOOPBACK,) * REPLICAS,
    coordinator_hosts: Sequence[str] = (LOOPBACK,) * 3,
    *,
    first_port: int = FIRST_PORT,
    listen: str | None = None,
    tls: bool = False,
    nats_server: str | None = None,
) -> Farm:
    """Coordinators take `first_port` and up, and stores `first_port` + 10 and up."""
    if not coordinator_hosts or max(collections.Counter(coordinator_hosts).values()) > 10:
        raise BadInputError("a farm needs a coordinator, and can have ten on a machine at most")
    coordinators = tuple(
        CoordinatorAddress(
            f"coordinator{index + 1}", host, first_port + coordinator_hosts[:index].count(host)
        )
        for index, host in enumerate(coordinator_hosts)
    )
    farm_id, ledger_secret = secrets.token_hex(4), _secret()
    stores = _store_addresses(store_hosts, first_port + 10)
    store_access = Access(farm_id, stores, "store", _secret(), ledger_secret)
    coordinator_access = Access(farm_id, stores, "coordinator", _secret(), ledger_secret)
    worker_access = Access(farm_id, stores, "worker", "")
    tokens = tuple(Token(right, right, _secret()) for right in get_args(Right))
    farm = Farm(
        StoreConfig(
            store_access,
            coordinator_access.password,
            listen=listen,
            nats_server=nats_server,
        ),
        CoordinatorConfig(coordinator_access, coordinators, tokens, listen=listen),
        WorkerConfig(worker_access),
    )
    return _with_certificates(farm, Authority.new()) if tls else farm


def with_bucket(farm: Farm, bucket: BucketConfig) -> Farm:
    """For a new farm. Only the stores get the bucket's keys."""
    farm = _with_access(farm, has_bucket=True)
    return structs.replace(farm, store=structs.replace(farm.store, bucket=bucket))


def with_machines(farm: Farm, hosts: Sequence[str]) -> Farm:
    """Makes a key for each host that has none. No node needs to hear of them."""
    made = {host: keys.new_key(farm.store.access, host) for host in hosts}
    return structs.replace(farm, machine_keys=made | farm.machine_keys)


def trusting_one_machine(farm: Farm) -> Farm:
    coordinator = structs.replace(farm.coordinator, trust_one_machine=True)
    return structs.replace(farm, coordinator=coordinator)


def with_one_key(farm: Farm) -> Farm:
    """For a farm whose workers are all on this machine. Their own file holds its key."""
    access = structs.replace(farm.worker.access, password=keys.new_key(farm.store.access, "local"))
    return structs.replace(farm, worker=structs.replace(farm.worker, access=access))


def with_more_stores(farm: Farm, hosts: Sequence[str]) -> Farm:
    """They hold only blobs. The stores that there are keep their addresses."""
    before = farm.store.access.stores
    added = _store_addresses([*(store.host for store in before), *hosts], before[0].client_port)
    grown = _with_access(farm, stores=before + added[len(before) :])
    if farm.store.access.authority is None or farm.authority_key is None:
        return grown
    return _with_certificates(grown, Authority(farm.store.access.authority, farm.authority_key))


def with_new_secrets(farm: Farm) -> Farm:
    """Every password and key, and the authority if it is the farm's own. Tokens stay."""
    farm = _with_access(farm, ledger_secret=_secret())
    store_password, coordinator_password = _secret(), _secret()
    farm = Farm(
        structs.replace(
            farm.store,
            access=structs.replace(farm.store.access, password=store_password),
            coordinator_password=coordinator_password,
        ),
        structs.replace(
            farm.coordinator,
            access=structs.replace(farm.coordinator.access, password=coordinator_password),
        ),
        structs.replace(
            farm.worker,
            access=structs.replace(farm.worker.access, ledger_secret=""),
        ),
        farm.authority_key,
        {
            host: keys.key_for(farm.store.access, keys.machine_named_in(key))
            for host, key in farm.machine_keys.items()
        },
    )
    farm = with_one_key(farm) if farm.worker.access.password else farm
    return _with_certificates(farm, Authority.new()) if farm.authority_key else farm


def with_coordinators_certificate(farm: Farm, identity: Identity) -> Farm:
    return structs.replace(farm, coordinator=structs.replace(farm.coordinator, identity=identity))


def with_stores_certificate(farm: Farm, identity: Identity, authority: str) -> Farm:
    farm = _with_access(farm, authority=authority)
    store = structs.replace(farm.store, identity=identity)
    return structs.replace(farm, store=store, authority_key=None)


def check_certificates(farm: Farm) -> None:
    """Better now than on 600 machines."""
    access = farm.store.access
    if farm.store.identity is not None and access.authority is not None:
        hosts = {store.host for store in access.stores}
        certificates.require_fit_for_stores(farm.store.identity, access.authority, hosts)


def save_farm(farm: Farm, folder: Path) -> None:
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    if farm.store.access.authority is not None:
        write_private(folder / AUTHORITY_FILE, farm.store.access.authority.encode())
    if farm.authority_key is not None:
        write_private(folder / AUTHORITY_KEY_FILE, farm.authority_key.encode())
    else:
        (folder / AUTHORITY_KEY_FILE).unlink(missing_ok=True)
    for host, key in farm.machine_keys.items():
        (folder / MACHINES_FOLDER).mkdir(mode=0o700, exist_ok=True)
        write_private(folder / MACHINES_FOLDER / f"{host}.key", f"{key}\n".encode())
    # The stores' file goes last, as the mark of a finished folder.
    for name, config in [
        (WORKER_FILE, farm.worker),
        (COORDINATOR_FILE, farm.coordinator),
        (STORE_FILE, farm.store),
    ]:
        write_private(folder / name, msgspec.json.format(msgspec.json.encode(config)) + b"\n")


def load_farm(folder: Path) -> Farm:
    key_path = folder / AUTHORITY_KEY_FILE
    return Farm(
        load_config(folder / STORE_FILE, StoreConfig),
        load_config(folder / COORDINATOR_FILE, CoordinatorConfig),
        load_config(folder / WORKER_FILE, WorkerConfig),
        key_path.read_text() if key_path.exists() else None,
        {path.stem: path.read_text().strip() for path in folder.glob(f"{MACHINES_FOLDER}/*.key")},
    )


def write_private(path: Path, data: bytes) -> None:
    """All or nothing, synced, and for the owner's eyes only."""
    draft = path.with_name(f".{path.name}.draft")
    with os.fdopen(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as stream:
        stream.write(data)
        stream.flush()
        os.fsync(stream.fileno())
    draft.replace(path)
    sync_folder(path.parent)


def _secret() -> str:
    # Letters and digits only: it goes into URLs, shells and NATS's configuration.
    return secrets.token_hex(24)


def _store_addresses(hosts: Sequence[str], first_port: int) -> tuple[StoreAddress, ...]:
    if len(hosts) < REPLICAS:
        raise BadInputError(f"a farm needs {REPLICAS} stores or more, and {len(hosts)} were named")
    addresses = []
    for index, host in enumerate(hosts):
        port = first_port + 4 * hosts[:index].count(host)
        name = f"store{index + 1}"
        addresses.append(StoreAddress(name, host, *range(port, port + 4)))
    return tuple(addresses)


def _with_access(farm: Farm, **changes: object) -> Farm:
    store, coordinator, worker = farm.store, farm.coordinator, farm.worker
    return Farm(
        structs.replace(store, access=structs.replace(store.access, **changes)),
        structs.replace(coordinator, access=structs.replace(coordinator.access, **changes)),
        structs.replace(worker, access=structs.replace(worker.access, **changes)),
        farm.authority_key,
        farm.machine_keys,
    )


def _with_certificates(farm: Farm, authority: Authority) -> Farm:
    """From the farm's own authority, wherever the operator has not brought one."""
    coordinator, old_authority = farm.coordinator, farm.store.access.authority
    # The operator's own stays. One that the farm's authority signed goes with that authority.
    if coordinator.identity is None or certificates.is_signed_by(
        coordinator.identity, old_authority
    ):
        identity = authority.issue({address.host for address in coordinator.coordinators})
        farm = with_coordinators_certificate(farm, identity)
    identity = authority.issue({store.host for store in farm.store.access.stores})
    farm = with_stores_certificate(farm, identity, authority.certificate)
    return structs.replace(farm, authority_key=authority.key)
