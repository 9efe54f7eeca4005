"""Machines that enrol themselves. All that join with one token are one *pool*.

Whoever has the token can make any number of identities. So wherever the farm wants the word of
several machines, a whole pool has one *voice*, and a certificate takes three voices.

An identity says which pool it is of, as `node7_spot_9f86d081884c-6b409a80k3x2c` does. Its key's
proof covers that, so no node needs a list of the members, and enrolling writes nothing.
"""

import re
from functools import lru_cache
from typing import Annotated

from msgspec import Meta, Struct

from winnow.trace.hashing import digest

_LONGEST_HOST = 32  # which leaves room in an identity for the pool
_POOLED = re.compile(r"(?P<host>.*)_(?P<kind>pool|spot)_(?P<pool>[0-9a-f]{12})-[0-9a-z]{13}")


class JoinRequest(Struct, frozen=True, forbid_unknown_fields=True):
    host: Annotated[str, Meta(min_length=1, max_length=255)]
    is_ephemeral: bool = False
    earlier_key: Annotated[str, Meta(max_length=200)] = ""  # which is kept, if it is still good
    runs_on: Annotated[str, Meta(max_length=64)] = ""  # the host's own name, if `host` is a --name


def pool_of_token(digest: str) -> str:
    return f"pool_{digest[:12]}"


def name_in_pool(host: str, token_digest: str, is_ephemeral: bool) -> str:
    """The name from which the identity of a machine that joins is made."""
    return f"{_shortened(host)}_{'spot' if is_ephemeral else 'pool'}_{token_digest[:12]}"


def _shortened(host: str) -> str:
    """The names of a cloud's machines are long, and differ only at their ends."""
    if len(host) < _LONGEST_HOST:
        return host
    return f"{host[: _LONGEST_HOST - 11]}-{digest(host.encode(errors='replace'))[:10]}"


@lru_cache(maxsize=2**14)
def voice_of(machine: str) -> str:
    """The machine's pool. A machine with a key from `winnow configure` speaks for itself."""
    pooled = _POOLED.fullmatch(machine)
    return pool_of_token(pooled["pool"]) if pooled else machine


def in_any_pool(host: str) -> str:
    """The name under which all the keys are revoked that this host has got by joining."""
    return f"{_shortened(host)}_in_any_pool"


def joining_of(revocable_name: str) -> str:
    """The name under which a host is refused new keys, though its other keys stay good."""
    return f"{revocable_name}_join"


def revocable_name_of(machine: str) -> str:
    """The name that stands for this machine's key, and for all others of its host."""
    pooled = _POOLED.fullmatch(machine)
    return in_any_pool(pooled["host"]) if pooled else machine.rpartition("-")[0]


def is_ephemeral(machine: str) -> bool:
    """Whether this machine is expected to vanish, so that nobody should miss it."""
    pooled = _POOLED.fullmatch(machine)
    return pooled is not None and pooled["kind"] == "spot"
