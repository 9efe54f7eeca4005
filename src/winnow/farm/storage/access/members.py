"""Which machines are a farm's stores, and how every node comes to know that.

A configuration file may be out of date, so nodes tell each other what they know. Two lists are
merged by taking the later incarnation and zone of each store, and the higher number of voters:

    a coordinator's file   store2 is incarnation 0 at host a   five voters
    a store's report       store2 is incarnation 1 at host b   six voters
    merged                 store2 is incarnation 1 at host b   six voters

So knowledge only grows, in whatever order it arrives, and an old file or disk takes nothing back.
Stores take lists only from each other, so a change begins when one is started with the new file.
The stores commit a new list by starting an epoch with it (see storage/ledger/epochs.py).
"""

import contextlib
import secrets
import zlib
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct, structs

from winnow.farm.config import QUORUM, Access, StoreAddress, majority_of
from winnow.farm.service import write_private


class Members(Struct, frozen=True):
    """A farm's stores, of which the first `voter_count` hold the ledger."""

    stores: tuple[StoreAddress, ...] = ()
    voter_count: Literal[5, 6] = 5
    sole: tuple[str, ...] = ()  # as in `Access`

    @classmethod
    def of(cls, access: Access) -> "Members":
        return cls(access.stores, access.voter_count, access.sole)

    @property
    def voters(self) -> tuple[StoreAddress, ...]:
        return self.stores[: self.voter_count]

    @property
    def quorum(self) -> int:
        return QUORUM

    @property
    def majority(self) -> int:
        return majority_of(self.voter_count)

    @property
    def voters_identities(self) -> tuple[str, ...]:
        return tuple(store.identity for store in self.voters)

    @property
    def with_old_machines(self) -> list[str]:
        """The voters that have been replaced, and of which an old machine may still come back."""
        replacements = (store for store in self.voters if store.is_a_replacement)
        return [store.name for store in replacements if store.identity not in self.sole]

    def lists(self, store: StoreAddress) -> bool:
        """Whether this very machine is a voter, and not another that was given its identity."""
        place = (store.identity, store.host, store.ledger_port)
        return any((each.identity, each.host, each.ledger_port) == place for each in self.voters)

    def named(self, name: str) -> StoreAddress:
        return {store.name: store for store in self.stores}[name]

    def includes(self, identity: str) -> bool:
        return any(store.identity == identity for store in self.stores)

    def merged_with(self, other: "Members", takes_their_zones: bool = False) -> "Members":
        """Adds what `other` knows. A machine that both list keeps the address that it has here.

        Where two zones have the same revision, nothing tells which is the later. The one here then
        stays, unless there is none or `takes_their_zones` is set.
        """
        stores = {store.name: store for store in self.stores}
        for theirs in other.stores:
            ours = stores.setdefault(theirs.name, theirs)
            if (theirs.incarnation, theirs.key) > (ours.incarnation, ours.key):
                stores[theirs.name] = theirs
            elif theirs.identity == ours.identity:
                both = (theirs, ours) if takes_their_zones else (ours, theirs)
                later = max(both, key=lambda store: (store.zone_revision, bool(store.zone)))
                stores[ours.name] = structs.replace(
                    ours, zone=later.zone, zone_revision=later.zone_revision
                )
        voter_count = (
            self.voter_count if self.voter_count > other.voter_count else other.voter_count
        )
        identities = (store.identity for store in stores.values())
        sole = tuple(each for each in identities if each in self.sole or each in other.sole)
        return Members(tuple(stores.values()), voter_count, sole)

    def deferring_to(self, farm: "Members") -> "Members":
        """Where both have issued one incarnation of a store to different machines, takes `farm`'s.

        That comes of running `winnow configure` on an old copy of the configuration.
        """
        theirs = {(store.name, store.incarnation): store for store in farm.stores}
        stores = (
            ours
            if farm.includes(ours.identity)
            else theirs.get((ours.name, ours.incarnation), ours)
            for ours in self.stores
        )
        return structs.replace(self, stores=tuple(stores))

    def applied_to(self, access: Access) -> Access:
        return structs.replace(access, **structs.asdict(self))


def with_a_new_identity(store: StoreAddress) -> StoreAddress:
    """Issues the identity of the machine that takes this one's place."""
    incarnation, key = store.incarnation + 1, secrets.token_hex(8)
    return structs.replace(store, incarnation=incarnation, key=key, is_a_replacement=True)


def saved_members(folder: Path, farm_id: str) -> Members:
    """The list in a store's folder. It is empty if the file is missing or damaged."""
    with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
        checksum, record = _path_in(folder, farm_id).read_bytes().split(b" ", 1)
        if int(checksum) == zlib.crc32(record):
            return msgspec.json.decode(record, type=Members)
    return Members()


def save_members(folder: Path, farm_id: str, members: Members) -> None:
    record = msgspec.json.encode(members)
    write_private(_path_in(folder, farm_id), b"%d %s" % (zlib.crc32(record), record))


def _path_in(folder: Path, farm_id: str) -> Path:
    return folder / f"members-{farm_id}"
