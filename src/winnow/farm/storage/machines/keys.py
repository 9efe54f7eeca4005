"""A machine's key, such as `w7-6b409a80k3x2c.9f86d0...`: its identity, and the proof of that.

The proof is a keyed hash of the identity, under a secret that only stores and coordinators have. So
the stores need no list of the machines, and one can be added without telling any node. An identity
ends in the second at which it was made, in hex, and five random characters.

The list of revoked machines has five kinds of entry, whose order does not matter:

    w7-6b409a80k3x2c              this key, for good
    node_in_any_pool 1799395968   the keys that this host had got by joining, by the farm's clock
    w7 ban 9f86d081               all the keys that `winnow configure` makes for this host, since
                                  the farm cannot trust the clock that dates them
    w7-6b409b11p0a7e lift 9f86d081    but for this one, which the operator has taken back since
    1799395968 only pool_9f86d081884c    the keys from before a restore, of any other pool
"""

import hmac
import re
import secrets
import string
import time
from collections.abc import Iterable
from pathlib import Path

from msgspec.structs import replace

from winnow.farm.config import Access, WorkerConfig, load_config
from winnow.farm.model.pools import revocable_name_of, voice_of
from winnow.trace.errors import BadInputError

KEY_FILE = "machine.key"
LONGEST_STEM = 50
REVOKED_LOG = "revoked-machines"  # in the ledger
# A key with no date, which ends in six hex digits, counts as older than every revocation.
IDENTITY = re.compile(r"[A-Za-z0-9_-]{1,50}-(?:[0-9a-f]{6}|(?P<date>[0-9a-f]{8})[0-9a-z]{5})")


class Revoked(set[str]):
    """The entries of the list of revoked machines. `in` takes a machine's identity.

    A host's name such as `node-000012` cannot be told from an identity, unless the farm has heard
    from that machine. So an entry also covers the keys that were made for a host of its name.
    """

    def __init__(self) -> None:
        super().__init__()
        self._until_unix_s: dict[str, int] = {}  # by host, the date of its last key that is revoked
        self._bans: dict[str, set[str]] = {}  # by host
        self._lifted: dict[str, set[str]] = {}  # by identity
        self.pools_at: dict[int, set[str]] = {}  # that had a token, by the time of each restore

    def read(self, entries: Iterable[bytes]) -> None:
        for entry in entries:
            match entry.decode().split(" "):
                case [host, "ban", ban]:
                    self._bans.setdefault(host, set()).add(ban)
                case [machine, "lift", ban]:
                    self._lifted.setdefault(machine, set()).add(ban)
                case [date, "only", *pools]:
                    self.pools_at.setdefault(int(date), set()).update(pools)
                case [host, date]:
                    self._until_unix_s[host] = max(int(date), self._until_unix_s.get(host, 0))
                case _:
                    self.add(entry.decode())

    def entries_to_take_back(self, machine: str) -> list[bytes]:
        """One for each ban of its host that covers this key."""
        bans = self._bans.get(revocable_name_of(machine), set()) - self._lifted.get(machine, set())
        return [f"{machine} lift {ban}".encode() for ban in sorted(bans)]

    def has_host_since(self, name: str, unix_s: float) -> bool:
        """Whether this host's keys have been revoked in that second, or later."""
        return int(unix_s) <= self._until_unix_s.get(stem_of(name), -1)

    def has_a_key_named(self, name: str) -> bool:
        """Whether any key that was made from this name has been revoked by its identity."""
        stem = stem_of(name)
        return any(machine.rpartition("-")[0] == stem for machine in self)

    def __contains__(self, machine: object) -> bool:
        return self.has_for_good(str(machine)) or bool(self.entries_to_take_back(str(machine)))

    def has_for_good(self, machine: str) -> bool:
        if not self.isdisjoint((machine, machine.rpartition("-")[0], voice_of(machine))):
            return True
        if not (identity := IDENTITY.fullmatch(machine)):
            return False
        date, pool = int(identity["date"] or "0", 16), voice_of(machine)
        since = (pools for unix_s, pools in self.pools_at.items() if date <= unix_s)
        has_lost_its_token = pool != machine and any(pool not in pools for pools in since)
        return has_lost_its_token or date <= self._until_unix_s.get(revocable_name_of(machine), -1)


def restore_entry(unix_s: int, pools: Iterable[str]) -> bytes:
    return " ".join([str(unix_s), "only", *sorted(pools)]).encode()


def ban_entry(host: str) -> bytes:
    return f"{stem_of(host)} ban {secrets.token_hex(4)}".encode()


def host_entry(host: str, unix_s: float) -> bytes:
    """The entry that revokes every key that was made for this host up to that second."""
    return f"{stem_of(host)} {int(unix_s)}".encode()


def stem_of(host: str) -> str:
    """The first part of a machine's identity: its host name, in characters that NATS subjects
    allow.
    """
    return re.sub("[^A-Za-z0-9_-]", "-", host)[:LONGEST_STEM]


def new_key(access: Access, host: str, unix_s: float | None = None) -> str:
    """The key is dated by this machine's clock, unless the farm's time is given."""
    ending = "".join(secrets.choice(string.digits + string.ascii_lowercase) for _ in range(5))
    return key_for(access, f"{stem_of(host)}-{int(unix_s or time.time()):08x}{ending}")


def key_for(access: Access, machine: str) -> str:
    """Makes the key with which a worker's machine proves that it has this identity.

    It needs a secret that workers lack, so `access` must be a store's or a coordinator's.
    """
    assert access.ledger_secret
    proof = hmac.new(access.ledger_secret.encode(), f"machine {machine}".encode(), "sha256")
    return f"{machine}.{proof.hexdigest()}"


def machine_named_in(key: str) -> str:
    return key.partition(".")[0]


def machine_proved_by(access: Access, key: str) -> str | None:
    """The identity in a key, or None if the key's proof of that identity is wrong."""
    machine = machine_named_in(key)
    if not IDENTITY.fullmatch(machine):
        return None
    is_true = hmac.compare_digest(key.encode(errors="replace"), key_for(access, machine).encode())
    return machine if is_true else None


def load_worker_config(path: Path) -> WorkerConfig:
    """Reads the configuration that all workers share, and this machine's key from beside it.

    A key in the configuration itself counts only if the machine has none of its own.
    """
    config, key_path = load_config(path, WorkerConfig), path.with_name(KEY_FILE)
    key = config.access.password
    try:
        if not key or key_path.exists():
            key = key_path.read_text(errors="replace").strip()
    except OSError as error:
        raise BadInputError(
            f"{key_path}: {error.strerror} (`winnow configure --workers HOST` makes a key for each"
            " machine, as machines/HOST.key: copy this machine's here)"
        ) from error
    if not IDENTITY.fullmatch(machine_named_in(key)):
        raise BadInputError(f"neither {path} nor {key_path} holds a machine's key")
    access = replace(config.access, password=key)
    return replace(config, access=access, hide=(*config.hide, str(key_path)))
