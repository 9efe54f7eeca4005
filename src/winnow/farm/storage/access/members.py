"""The record of a farm's stores and their zones, which the stores keep and every node goes by.

    `winnow configure`                       writes a change into the files
    a machine that the change brings in      enters it in the record (ledger/arrival.py)
    or `configure --remove-store` itself     (operate/store_removal.py)
    a quorum of the voters                   commit it: blobs count only under a record that they
                                             all have (blobs/membership.py), and new voters only in
                                             an epoch that they have started (ledger/epochs.py)

To any other node, the list in its file only says where to ask for the record.

A store may have missed a change, or have been given an old disk. So of two versions, the later
incarnation, move and zone of each store count, and the higher number of voters:

    store3's disk      store2 is incarnation 0 at host a   five voters
    store4's report    store2 is incarnation 1 at host b   six voters
    merged             store2 is incarnation 1 at host b   six voters

The result is the same in whatever order they arrive, and nothing is ever taken back.
"""

import contextlib
import secrets
import zlib
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct, structs

from winnow.farm.config import QUORUM, Access, StoreAddress, majority_of
from winnow.farm.runtime.service import write_private


class Members(Struct, frozen=True):
    """A farm's stores, of which the first `voter_count` hold the ledger."""

    stores: tuple[StoreAddress, ...] = ()
    voter_count: Literal[5, 6] = 5
    sole: tuple[str, ...] = ()  # these two are as in `Access`
    removed: tuple[str, ...] = ()

    @classmethod
    def of(cls, access: Access) -> "Members":
        return cls(access.stores, access.voter_count, access.sole, access.removed)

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
        return [store.name for store in self.voters if self.has_an_old_machine(store)]

    def has_an_old_machine(self, store: StoreAddress) -> bool:
        return store.is_a_replacement and store.issued_identity not in self.sole

    def lists(self, store: StoreAddress) -> bool:
        """Whether this very machine is a voter, and not another that was given its identity."""
        place = (store.identity, store.host, store.ledger_port)
        return any((each.identity, each.host, each.ledger_port) == place for each in self.voters)

    def named(self, name: str) -> StoreAddress:
        return {store.name: store for store in self.stores}[name]

    def includes(self, identity: str) -> bool:
        return any(store.identity == identity for store in self.stores)

    def has_issued(self, store: StoreAddress) -> bool:
        """Whether this store is a member, at its present host or at any other."""
        return any(each.issued_identity == store.issued_identity for each in self.stores)

    def has_moved_from(self, store: StoreAddress) -> bool:
        """Whether this store's disk, or a copy of it, has left the host that `store` names."""
        return any(_has_left(each, store) for each in self.stores)

    def with_the_member(self, store: StoreAddress) -> "Members":
        """Puts `store` in the place of the member of that name, even if that is a later one."""
        stores = (store if each.name == store.name else each for each in self.stores)
        return structs.replace(self, stores=tuple(stores))

    def merged_with(self, other: "Members") -> "Members":
        """Adds what `other` knows. A machine that both list keeps the address that it has here."""
        stores = {store.name: store for store in self.stores}
        for theirs in other.stores:
            ours = stores.setdefault(theirs.name, theirs)
            if (theirs.incarnation, theirs.key) > (ours.incarnation, ours.key):
                stores[theirs.name] = theirs
            elif theirs.issued_identity == ours.issued_identity:
                later = max(ours, theirs, key=_rank_of_zone)
                placed = max(ours, theirs, key=_rank_of_host)
                stores[ours.name] = structs.replace(
                    ours if placed.identity == ours.identity else placed,
                    zone=later.zone,
                    zone_revision=later.zone_revision,
                    zone_changes=tuple(sorted({*ours.zone_changes, *theirs.zone_changes})),
                    host_checksum=placed.host_checksum,
                )
        voter_count = (
            self.voter_count if self.voter_count > other.voter_count else other.voter_count
        )
        removed = tuple(sorted({*self.removed, *other.removed}))
        staying = tuple(store for store in stores.values() if store.name not in removed)
        identities = (store.issued_identity for store in staying)
        sole = tuple(each for each in identities if each in self.sole or each in other.sole)
        return Members(staying, voter_count, sole, removed)

    def with_the_zones_in(self, listed: "Members") -> "Members":
        """Enters each change of a zone that a file has and this record lacks, as the latest.

        So changes count in the order in which they reach the record, and each counts only once.
        """
        stores = []
        for theirs in filter(self.has_issued, listed.stores):
            ours = self.named(theirs.name)
            if {*theirs.zone_changes} - {*ours.zone_changes}:
                revision = max(theirs.zone_revision, ours.zone_revision + 1)
                stores.append(structs.replace(theirs, zone_revision=revision))
        return self.merged_with(Members(tuple(stores)))

    def deferring_to(self, farm: "Members") -> "Members":
        """Where both have issued one incarnation of a store to different machines, takes `farm`'s.

        That comes of running `winnow configure` on an old copy of the configuration.
        """
        theirs = {(store.name, store.incarnation): store for store in farm.stores}
        stores = (
            ours if farm.has_issued(ours) else theirs.get((ours.name, ours.incarnation), ours)
            for ours in self.stores
        )
        return structs.replace(self, stores=tuple(stores))

    def at_the_addresses_in(self, listed: "Members") -> "Members":
        """Two nodes may reach one machine by different addresses, so each keeps its file's,
        unless the store has moved away from that.
        """
        addresses = {it.issued_identity: it for it in listed.stores if not self.has_moved_from(it)}
        stores = (
            _at_the_address_of(addresses.get(it.issued_identity, it), it) for it in self.stores
        )
        return structs.replace(self, stores=tuple(stores))

    def applied_to(self, access: Access) -> Access:
        return structs.replace(access, **structs.asdict(self))


class HeardMembers:
    """The record, as far as one node has heard it from the stores."""

    def __init__(self, access: Access) -> None:
        self._listed = Members.of(access)
        self._heard = Members()

    def add(self, members: Members) -> Members:
        """Gives what the node is to go by now. That is its file only until it has heard a list."""
        self._heard = self._heard.merged_with(members)
        return self._heard.at_the_addresses_in(self._listed) if self._heard.stores else self._listed


def _rank_of_zone(store: StoreAddress) -> tuple[bool, int, str]:
    return bool(store.zone_changes), store.zone_revision, store.zone


def _rank_of_host(store: StoreAddress) -> tuple[int, int]:
    return len(store.former_hosts), store.host_checksum


def _has_left(recorded: StoreAddress, store: StoreAddress) -> bool:
    is_the_same = recorded.issued_identity == store.issued_identity
    return is_the_same and store.machine in recorded.former_hosts and not is_at(recorded, store)


def is_at(recorded: StoreAddress, store: StoreAddress) -> bool:
    """Whether the record binds this store to the host that `store` names."""
    return bound_to_its_host(store).host_checksum == recorded.host_checksum


def _at_the_address_of(listed: StoreAddress, store: StoreAddress) -> StoreAddress:
    fields = ("host", "client_port", "route_port", "ledger_port", "blob_port")
    return structs.replace(store, **{field: getattr(listed, field) for field in fields})


def bound_to_its_host(store: StoreAddress) -> StoreAddress:
    return structs.replace(store, host_checksum=zlib.crc32(store.machine.encode()))


def moved(former: StoreAddress, to: StoreAddress) -> StoreAddress:
    """The same store once its disk has moved to another address."""
    store = bound_to_its_host(_at_the_address_of(to, former))
    return structs.replace(store, former_hosts=(*former.former_hosts, former.machine))


def with_a_new_identity(store: StoreAddress) -> StoreAddress:
    """Issues the identity of the machine that takes this one's place."""
    incarnation, key = store.incarnation + 1, secrets.token_hex(8)
    store = structs.replace(bound_to_its_host(store), former_hosts=())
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
