"""The farm's configuration: one file for each role, with only the secrets that the role needs."""

import ipaddress
from pathlib import Path
from typing import Annotated, Literal, TypeVar

import msgspec
from msgspec import Meta, Struct

from winnow.farm.model.teams import DEFAULT_TEAM, TeamName
from winnow.trace.errors import BadInputError

FEWEST_STORES = 5  # of a farm whose data survives the loss of any two
# How many voters must agree, of five as of six. Any two quorums then share two voters or more.
QUORUM = 4
COPIES = 3  # of each blob
# A client that brings a trace offers this by ALPN, beside HTTP. No server ever chooses it.
BULK_PROTOCOL = "winnow-bulk"

Right = Literal["read", "submit", "admin"]  # of a token. Each includes those before it
TokenRight = Literal[Right, "join"]  # a pool's token lets machines enrol, and opens nothing else


class Section(Struct, frozen=True, forbid_unknown_fields=True):
    """A part of a configuration file. People edit these, so an unknown key is an error."""


class StoreAddress(Struct, frozen=True, omit_defaults=True):
    """Nodes send this and `Access` to each other, so a later release may add fields to them.
    In a file, `load_config` still takes an unknown key for an error.
    """

    name: str
    host: str
    client_port: int
    route_port: int
    ledger_port: int
    blob_port: int
    zone: str = ""
    # These two say which machine is meant, whatever its address or its disk. Each replacement gets
    # the next incarnation and a new random key. The key is no secret.
    incarnation: int = 0
    key: str = ""
    is_a_replacement: bool = False  # of another machine, which may come back
    zone_revision: int = 0  # rises whenever `zone` is changed, so that nodes can tell the later one
    zone_changes: tuple[str, ...] = ()  # a random id of each command that has set it, sorted
    host_checksum: int = 0  # of the host that was given this identity. It shows an edit by hand
    former_hosts: tuple[str, ...] = ()  # from which its disk has moved. Only the stores write this

    @property
    def issued_identity(self) -> str:
        """As `winnow configure` gave it. It stays with the disk when that moves."""
        return f"{self.name}/{self.incarnation}/{self.key}"

    @property
    def identity(self) -> str:
        """Each move changes it, so that a disk and a copy of it never both count."""
        moves = f"/{len(self.former_hosts)}/{self.host_checksum}" if self.former_hosts else ""
        return self.issued_identity + moves

    @property
    def machine(self) -> str:
        """Its host, in a form that can be compared."""
        return self.host.lower().rstrip(".")


class Identity(Section, frozen=True):
    """A server's TLS certificate and its private key, both as PEM."""

    certificate: str
    key: str


class Access(Struct):
    """Where a node finds the stores, and the secrets with which it proves its role to them."""

    farm_id: str
    stores: tuple[StoreAddress, ...]
    role: Literal["store", "coordinator", "worker"]
    password: str  # for a worker, its machine's key, unless it has that in machine.key
    ledger_secret: str = ""  # opens the ledger, so workers do not get it
    authority: str | None = None  # the certificate of the stores' CA, as PEM. It turns TLS on
    has_bucket: bool = False  # if so, the stores pass blobs on to S3, and keep no copies
    voter_count: Literal[5, 6] = 5
    # The identities of the replacements whose old machines the operator has all declared erased.
    sole: tuple[str, ...] = ()
    removed: tuple[str, ...] = ()  # the names of former stores, which are never used again

    def __post_init__(self) -> None:
        if self.voter_count == 6 and len(self.stores) < 6:
            raise ValueError(f"voter_count is 6, but only {len(self.stores)} stores are listed")

    @property
    def voters(self) -> tuple[StoreAddress, ...]:
        """The first stores, which hold the replicated log and run NATS. Others hold only files."""
        return self.stores[: self.voter_count]

    @property
    def quorum(self) -> int:
        return QUORUM

    @property
    def crowded_host(self) -> str | None:
        """A machine with two stores, in a farm that is not all on one machine.

        Copies are placed by store, so that machine would hold two of some blobs' three.
        """
        hosts = [store.machine for store in self.stores]
        # A farm on one machine may use a second loopback address, to replace a store there.
        if len({*hosts}) <= (2 if all(map(is_loopback, hosts)) else 1):
            return None
        return next((host for host in hosts if hosts.count(host) > 1), None)


class BucketConfig(Section, frozen=True):
    """An S3 bucket for traces, logs and builds. Empty fields come from the usual AWS_ variables."""

    url: Annotated[str, Meta(pattern="^s3://[^/]+")]  # s3://NAME, or s3://NAME/PREFIX
    endpoint: str = ""
    region: str = ""
    access_key: str = ""
    secret_key: str = ""


class Token(Section, frozen=True):
    name: str
    right: TokenRight
    secret: str
    team: TeamName = DEFAULT_TEAM

    def __post_init__(self) -> None:
        # An empty secret would let in every request that has no token at all.
        if not self.secret or self.secret != self.secret.strip():
            raise ValueError(
                f"the secret of the token {self.name!r} is empty, or has spaces around it "
                "(`openssl rand -hex 24` makes one; to revoke a token, remove it)"
            )


class StoreConfig(Struct, forbid_unknown_fields=True):
    access: Access
    coordinator_password: str
    listen: str | None = None  # by default, each store's own `host`
    identity: Identity | None = None
    nats_server: str | None = None  # the operator's own binary
    # With less than this free, new campaigns and traces are refused, so that open jobs can end.
    reserve_bytes: int = 2 * 2**30
    # With a bucket, the stores' disks no longer limit how much is kept. It is hardly faster: 99% of
    # traces were saved within 0.16-0.21 s, against 0.25-0.30 s with three synced copies. It is off
    # because it needs setting up, and blobs are then only as safe as the bucket. Set it if you have
    # a durable one. See journal/blobs-without-consensus.md.
    bucket: BucketConfig | None = None
    rotation: str = ""  # unused. The files of 984b4db8 have it


class CoordinatorAddress(Section, frozen=True):
    name: str
    host: str
    port: int


class Webhook(Section, frozen=True):
    """Where coordinators post a message when a bug is new, is fixed or has come back."""

    url: Annotated[str, Meta(pattern="^https?://")]
    secret: str = ""  # the key with which each message is signed
    # This tells a chat of each night's verdict. It is off because such a post has no `bug`, which a
    # receiver may rely on. Turn it on if yours goes by `event`. See journal/control-runs.md.
    nights: bool = False


class CoordinatorConfig(Struct, forbid_unknown_fields=True):
    access: Access
    coordinators: tuple[CoordinatorAddress, ...]
    tokens: tuple[Token, ...]
    listen: str | None = None  # by default, each coordinator's own `host`
    identity: Identity | None = None
    # A retention frees the disks of old traces, which can come to 1 TB in a night; what it saves
    # was not measured. It is off because a trace may be the only copy of a failure. Set it if the
    # stores would otherwise fill up. See journal/one-time-for-the-farm.md.
    retention_days: float | None = None
    campaign_share: float = 0.1
    max_trace_bytes: int = 2**30
    # A webhook tells of a new, fixed or returned bug with no polling; that gain was not measured.
    # It is off because it needs your receiver's address. Set it if a chat or a tracker should hear
    # of bugs. See journal/tickets-and-pull-requests.md.
    webhook: Webhook | None = None
    # While fewer than three machines have workers, go on with those, and do not wait for more. A
    # small farm then gets results at all; the time that it saves was not measured. It is off
    # because one machine could then forge a result. Turn it on if you have under three workers'
    # machines and trust each. See journal/an-identity-for-each-machine.md.
    trust_one_machine: bool = False
    # `--rotate-secrets` changes this. A token that was made by command under another value is void.
    rotation: str = ""
    # `winnow up` keeps this on while its workers lack a sandbox that nobody has chosen to do
    # without. Only the operator's token in this file may then change anything.
    serves_only_its_owner: bool = False

    def __post_init__(self) -> None:
        if len({token.secret for token in self.tokens}) < len(self.tokens):
            raise ValueError("two tokens share a secret, so one would get the other's rights")
        if self.retention_days is not None and self.retention_days <= 0:
            raise ValueError("retention_days must be above 0 (make it null to keep every trace)")

    def url_of(self, name: str) -> str:
        """Where clients reach the coordinator that has this name."""
        (own,) = (each for each in self.coordinators if each.name == name)
        return f"{'https' if self.identity else 'http'}://{host_and_port(own.host, own.port)}"


class JobLimits(Section, frozen=True):
    """How much one job may take of a worker's machine, with all of its controller's processes."""

    memory_bytes: int = 4 * 2**30
    disk_bytes: int = 2 * 2**30
    files: int = 100_000
    threads: int = 4096


class WorkerSettings(Struct, kw_only=True, forbid_unknown_fields=True):
    """What a machine's owner chooses. A machine that joins a pool gets the rest from the farm."""

    sandbox: str = "auto"
    # What controllers see besides the system's programs, and what they must not see even in those.
    readable: tuple[str, ...] = ()
    writable: tuple[str, ...] = ()  # but what a job writes there is its own, and ends with it
    # A shared folder lets controllers keep files between jobs; that gain was not measured. There is
    # none by default, because one job can spoil another through it, and no limit counts it. Name
    # one only to get files out of the sandbox. See journal/a-build-is-a-frozen-tree.md.
    shared: tuple[str, ...] = ()
    hide: tuple[str, ...] = ()
    # Whether to run a target's `install` command. A worker can then replay a controller whose
    # software is too large for a trace (157 MB for Faucet, installed once in about 30 s). It is off
    # because a submitter's command gets the network. Turn it on if your targets have `install` and
    # you trust all who may submit. See journal/software-that-travels.md.
    may_install: bool = False
    limits: JobLimits = JobLimits()


class WorkerConfig(WorkerSettings, kw_only=False):
    access: Access


class AnyConfig(Struct, frozen=True):
    """The settings that stores, coordinators and workers all have, for commands that take any of
    their files.
    """

    access: Access


Config = TypeVar("Config", bound=Struct)


def majority_of(voter_count: int) -> int:
    return voter_count // 2 + 1


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def host_and_port(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def _require_known_keys(written: dict[str, object], kind: type[Struct], place: str) -> None:
    if unknown := written.keys() - kind.__struct_fields__:
        raise msgspec.DecodeError(f"Object contains unknown field `{min(unknown)}` - at `{place}`")


def load_config(path: Path, kind: type[Config]) -> Config:
    try:
        config = msgspec.json.decode(text := path.read_bytes(), type=kind)
        if access := msgspec.json.decode(text).get("access"):
            _require_known_keys(access, Access, "$.access")
            for index, store in enumerate(access["stores"]):
                _require_known_keys(store, StoreAddress, f"$.access.stores[{index}]")
        return config
    except OSError as error:
        raise BadInputError(f"{path}: {error.strerror} (`winnow configure` makes it)") from error
    except msgspec.DecodeError as error:
        raise BadInputError(
            f"{path}: not a good file for this kind of node: {error} (if an older release made it,"
            " see docs/operations.md, Upgrading)"
        ) from error
