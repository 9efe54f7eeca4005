"""Makes and changes a farm's configuration: addresses, secrets and certificates."""

import collections
import secrets
import time
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import get_args

import msgspec
from msgspec import Struct, structs

from winnow.farm import config
from winnow.farm.config import Access, Identity, Right, TokenRight
from winnow.farm.operate import certificates, store_list
from winnow.farm.operate.certificates import Authority
from winnow.farm.runtime import expiry
from winnow.farm.runtime.service import write_private
from winnow.farm.storage.machines import keys
from winnow.trace.errors import BadInputError

LOOPBACK = "127.0.0.1"
FIRST_PORT = 9640
STORE_PORTS_FROM = 10  # above the first port. Those before are the coordinators'
LOCAL_STORES = (LOOPBACK,) * store_list.VOTERS

STORE_FILE = "store.json"
COORDINATOR_FILE = "coordinator.json"
WORKER_FILE = "worker.json"
AUTHORITY_FILE = "authority.pem"
AUTHORITY_KEY_FILE = "authority.key"
MACHINES_FOLDER = "machines"


class Farm(Struct):
    """All the files of a configuration folder. Its methods change it in place, until `save`."""

    store: config.StoreConfig
    coordinator: config.CoordinatorConfig
    worker: config.WorkerConfig
    authority_key: str | None = None  # of the farm's own CA. Only `winnow configure` needs it
    machine_keys: dict[str, str] = {}  # of the workers' machines, by host

    @property
    def urls(self) -> list[str]:
        return [self.coordinator.url_of(each.name) for each in self.coordinator.coordinators]

    @property
    def is_all_on_loopback(self) -> bool:
        """Whether no node calls or listens at an address that another machine could reach."""
        hosts = self._store_hosts | {each.host for each in self.coordinator.coordinators}
        hosts |= {role.listen for role in (self.store, self.coordinator) if role.listen}
        return all(map(config.is_loopback, hosts))

    @property
    def has_its_own_authority(self) -> bool:
        """The authority's key may be missing from the folder all the same, or kept elsewhere."""
        authority = self.store.access.authority
        if authority is None:
            return False
        return bool(self.authority_key) or certificates.is_made_by_winnow(authority)

    @property
    def vouches_for_its_coordinators(self) -> bool:
        """Whether the stores' CA has also signed the coordinators' certificate."""
        identity, authority = self.coordinator.identity, self.store.access.authority
        return identity is not None and certificates.is_signed_by(identity, authority)

    def token(self, right: TokenRight) -> str:
        """The secret of the first token in coordinator.json that has just this right."""
        for token in self.coordinator.tokens:
            if token.right == right:
                return token.secret
        raise BadInputError(f"{COORDINATOR_FILE} has no token with the right to {right}")

    def new_worker_access(self) -> Access:
        """The settings with which a worker reaches the stores, with a new machine key included."""
        key = keys.new_key(self.store.access, "local")
        return structs.replace(self.worker.access, password=key)

    def use_bucket(self, bucket: config.BucketConfig) -> None:
        """Keeps a new farm's blobs in an S3 bucket. Only the stores get the bucket's keys."""
        self._tell_every_role(has_bucket=True)
        self.store.bucket = bucket

    def add_machines(self, hosts: Sequence[str]) -> None:
        """Makes a key for each workers' machine that has none. No node needs to be told."""
        for host in hosts:
            is_new = host not in self.machine_keys and len(host) <= keys.LONGEST_STEM
            for other in self.machine_keys if is_new else ():
                if keys.stem_of(other) == keys.stem_of(host):
                    raise BadInputError(
                        f"{host} and {other} would be revoked together, since their keys cannot"
                        " tell them apart (give one of them another name)"
                    )
            self.machine_keys.setdefault(host, keys.new_key(self.store.access, host))

    def add_coordinators(self, hosts: Sequence[str]) -> None:
        """Adds one on each of these hosts, unless it has one. No other node needs to be told."""
        coordinator, port = self.coordinator, self.coordinator.coordinators[0].port
        for host in hosts:
            if all(each.host != host for each in coordinator.coordinators):
                name = f"coordinator{len(coordinator.coordinators) + 1}"
                coordinator.coordinators += (config.CoordinatorAddress(name, host, port),)
        if self.vouches_for_its_coordinators and self.has_its_own_authority:
            self.renew_certificates()

    def add_stores(self, hosts: Sequence[str]) -> None:
        """Adds a store on each of these hosts. The sixth votes, and later ones hold only blobs."""
        stores, removed = self.store.access.stores, len(self.store.access.removed)
        self._use_stores(store_list.with_more(stores, hosts, self._store_port, removed))
        self.use_six_voters()

    def remove_store(self, name: str) -> str:
        """Gives that store's name. Save this only once `store_removal` has taken it out."""
        access = self.store.access
        gone = store_list.removable(access.stores, name)
        stores = tuple(store for store in access.stores if store != gone)
        self._tell_every_role(stores=stores, removed=tuple(sorted((*access.removed, gone.name))))
        return gone.name

    def use_six_voters(self) -> None:
        if len(self.store.access.stores) < store_list.VOTERS:
            raise BadInputError("the farm has only five stores (--add-stores HOST adds the sixth)")
        self._tell_every_role(voter_count=store_list.VOTERS)

    def replace_store(self, name: str, host: str | None = None) -> None:
        """Issues a store's next identity. Once that has started, the old machine counts no more."""
        stores = self.store.access.stores
        self._use_stores(store_list.with_a_replacement(stores, name, host, self._store_port))

    def note_erased(self, name: str) -> None:
        """Takes the operator's word that no earlier machine of this store will ever run again."""
        access = self.store.access
        if not (erased := store_list.find(access.stores, name)).is_a_replacement:
            raise BadInputError(f"{erased.name} has never been replaced, so it has no old machine")
        sole = (it.identity for it in access.stores if it == erased or it.identity in access.sole)
        self._tell_every_role(sole=tuple(sole))

    def set_zones(self, zones: Mapping[str, str]) -> None:
        self._tell_every_role(stores=store_list.with_zones(self.store.access.stores, zones))

    def renew_secrets(self) -> None:
        """Replaces every password, key and token, and the CA if it is the farm's own.

        The tokens that were made by command become void, since an intruder may have made some.
        """
        tokens = (structs.replace(token, secret=_secret()) for token in self.coordinator.tokens)
        self.coordinator.tokens, self.coordinator.rotation = tuple(tokens), secrets.token_hex(8)
        self.renew_passwords()

    def renew_passwords(self) -> None:
        store, coordinator = self.store, self.coordinator
        store.access.password = _secret()
        store.access.ledger_secret = coordinator.access.ledger_secret = _secret()
        store.coordinator_password = coordinator.access.password = _secret()
        for host, key in self.machine_keys.items():
            self.machine_keys[host] = keys.key_for(store.access, keys.machine_named_in(key))
        if own := keys.machine_named_in(self.worker.access.password):
            self.worker.access.password = keys.key_for(store.access, own)
        if self.has_its_own_authority:
            self.issue_certificates(Authority.new())

    def issue_certificates(self, authority: Authority) -> None:
        """Issues TLS certificates from this CA for the stores and the coordinators.

        Coordinators that have the operator's own certificate keep it.
        """
        identity = self.coordinator.identity
        # A rotation that broke off may have left them one from a CA that the stores never got.
        is_ours = identity is None or certificates.is_issued_by_winnow(identity)
        if is_ours or self.vouches_for_its_coordinators:
            hosts = {address.host for address in self.coordinator.coordinators}
            self.coordinator.identity = authority.issue(hosts)
        self.use_stores_certificate(authority.issue(self._store_hosts), authority.certificate)
        self.authority_key = authority.key

    def use_stores_certificate(self, identity: Identity, authority: str) -> None:
        """Has the stores use this TLS certificate, and every node trust `authority`, the CA that
        signed it.
        """
        self._tell_every_role(authority=authority)
        self.store.identity, self.authority_key = identity, None

    def renew_certificates(self) -> None:
        """Issues new certificates from the same CA, so that nodes can take them one at a time."""
        if (authority := self.store.access.authority) is None:
            raise BadInputError("the farm has no certificates (--tls gives it some)")
        if self.authority_key is None:
            raise BadInputError(
                f"the folder has no {AUTHORITY_KEY_FILE} to issue certificates with (put it back,"
                " or renew your own with --certificate, --store-certificate and --authority)"
            )
        self.issue_certificates(Authority(authority, self.authority_key))

    def check_certificates(self) -> list[str]:
        """Raises BadInputError if a certificate has expired, or the stores could not use theirs.

        Returns a warning for each that will expire soon.
        """
        identity, authority = self.store.identity, self.store.access.authority
        identities = {"the stores": identity, "the coordinators": self.coordinator.identity}
        expiries = {name: expiry.expiry_of(it.certificate) for name, it in identities.items() if it}
        advice = "--renew-certificates renews the farm's own, and keeps every token"
        for owner, unix_s in expiries.items():
            if unix_s <= time.time():
                raise BadInputError(f"{expiry.warning_about(owner, unix_s)} ({advice})")
        if identity is not None and authority is not None:
            certificates.require_fit_for_stores(identity, authority, self._store_hosts)
            expiries["the stores' authority"] = expiry.expiry_of(authority, of_any=True)
        warnings = (expiry.warning_about(*each) for each in expiries.items())
        return [f"{warning} ({advice})." for warning in warnings if warning]

    def save(self, folder: Path) -> None:
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        if self.store.access.authority is not None:
            write_private(folder / AUTHORITY_FILE, self.store.access.authority.encode())
        if self.authority_key is not None:
            write_private(folder / AUTHORITY_KEY_FILE, self.authority_key.encode())
        else:
            (folder / AUTHORITY_KEY_FILE).unlink(missing_ok=True)
        for host, key in self.machine_keys.items():
            (folder / MACHINES_FOLDER).mkdir(mode=0o700, exist_ok=True)
            write_private(folder / MACHINES_FOLDER / f"{host}.key", f"{key}\n".encode())
        # Every workers' machine gets worker.json, so the key of this one lies beside it.
        if own_key := self.worker.access.password:
            write_private(folder / keys.KEY_FILE, f"{own_key}\n".encode())
        keyless = structs.replace(self.worker.access, password="")
        # The stores' file goes last, since its presence says that the folder is complete.
        roles = {
            WORKER_FILE: structs.replace(self.worker, access=keyless),
            COORDINATOR_FILE: self.coordinator,
            STORE_FILE: self.store,
        }
        for name, role in roles.items():
            write_private(folder / name, msgspec.json.format(msgspec.json.encode(role)) + b"\n")

    @property
    def _store_hosts(self) -> set[str]:
        return {store.host for store in self.store.access.stores}

    @property
    def _store_port(self) -> int:
        return min(store.client_port for store in self.store.access.stores)

    def _use_stores(self, stores: store_list.Stores) -> None:
        if structs.replace(self.store.access, stores=stores).crowded_host is not None:
            # Stores that share a machine already are let be, so that they can be moved one by one.
            _require_a_machine_each({*stores} - {*self.store.access.stores}, stores)
        self._tell_every_role(stores=stores)
        if (authority := self.store.access.authority) and self.authority_key is not None:
            self.issue_certificates(Authority(authority, self.authority_key))

    def _tell_every_role(self, **changes: object) -> None:
        for role in (self.store, self.coordinator, self.worker):
            role.access = structs.replace(role.access, **changes)


def require_no_secrets(folder: Path) -> None:
    """Raises BadInputError if a new farm in this folder would replace the files of another."""
    for name in (COORDINATOR_FILE, WORKER_FILE, AUTHORITY_KEY_FILE):
        if (folder / name).exists():
            raise BadInputError(
                f"{folder} holds a farm's {name}, but not its {STORE_FILE} (copy that there from "
                "a store, or choose another folder for a new farm)"
            )


def new_farm(
    store_hosts: Sequence[str] = LOCAL_STORES,
    coordinator_hosts: Sequence[str] = (LOOPBACK,) * 3,
    first_port: int = FIRST_PORT,
    tls: bool = False,
    zones: Mapping[str, str] | None = None,
) -> Farm:
    """Makes the configuration of a new farm on these hosts, with fresh secrets.

    Coordinators take the ports from `first_port` up, and stores from ten above that.
    """
    if not coordinator_hosts or max(collections.Counter(coordinator_hosts).values()) > 10:
        raise BadInputError("a farm needs a coordinator, and can have ten on a machine at most")
    coordinators = tuple(
        config.CoordinatorAddress(
            f"coordinator{index + 1}", host, first_port + coordinator_hosts[:index].count(host)
        )
        for index, host in enumerate(coordinator_hosts)
    )
    stores = store_list.new_list(store_hosts, first_port + STORE_PORTS_FROM, zones or {})
    farm_id = secrets.token_hex(4)
    tokens = tuple(config.Token(right, right, _secret()) for right in get_args(Right))
    farm = Farm(
        config.StoreConfig(Access(farm_id, stores, "store", ""), ""),
        config.CoordinatorConfig(Access(farm_id, stores, "coordinator", ""), coordinators, tokens),
        config.WorkerConfig(Access(farm_id, stores, "worker", "")),
    )
    if len({store.machine for store in stores}) > 1:
        _require_a_machine_each(stores, stores)
    if len(stores) >= store_list.VOTERS:
        farm.use_six_voters()
    farm.renew_passwords()
    if tls:
        farm.issue_certificates(Authority.new())
    return farm


def load_farm(folder: Path) -> Farm:
    key_path = folder / AUTHORITY_KEY_FILE
    farm = Farm(
        config.load_config(folder / STORE_FILE, config.StoreConfig),
        config.load_config(folder / COORDINATOR_FILE, config.CoordinatorConfig),
        config.load_config(folder / WORKER_FILE, config.WorkerConfig),
        key_path.read_text() if key_path.exists() else None,
        {path.stem: path.read_text().strip() for path in folder.glob(f"{MACHINES_FOLDER}/*.key")},
    )
    if (folder / keys.KEY_FILE).exists():
        farm.worker.access = keys.load_worker_config(folder / WORKER_FILE).access
    return farm


def _require_a_machine_each(new: Iterable[config.StoreAddress], stores: store_list.Stores) -> None:
    counts = collections.Counter(store.machine for store in stores)
    if host := min((store.machine for store in new if counts[store.machine] > 1), default=None):
        raise BadInputError(
            f"{host} has a store already. With a second, it would hold two of the three copies of"
            " some traces (name another machine, or give that store a larger disk)"
        )


def _secret() -> str:
    # Only letters and digits, since it goes into URLs, shells and NATS's configuration.
    return secrets.token_hex(24)
