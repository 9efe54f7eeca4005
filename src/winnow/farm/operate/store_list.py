"""Makes and changes a configuration's list of stores: their names, ports, zones and identities."""

import itertools
import secrets
from collections import Counter
from collections.abc import Mapping, Sequence

from msgspec import structs

from winnow.farm.config import COPIES, FEWEST_STORES, StoreAddress
from winnow.farm.operate.zones import voters_first
from winnow.farm.storage.access.members import Members, with_a_new_identity
from winnow.trace.errors import BadInputError

VOTERS = 6  # of a farm that has so many stores
# A farm that is all on one machine gets these zones, so that it behaves like a real one.
PRETEND_ZONES = ("a", "b", "c")

Stores = tuple[StoreAddress, ...]


def new_list(hosts: Sequence[str], first_port: int, zones: Mapping[str, str]) -> Stores:
    if len(hosts) < FEWEST_STORES:
        raise BadInputError(
            f"a farm needs {FEWEST_STORES} stores or more, and {len(hosts)} were named"
            f" (it takes {VOTERS}, in three zones, to survive the most)"
        )
    order = voters_first([zones.get(host, "") for host in hosts], VOTERS)
    stores = with_more((), [hosts[index] for index in order], first_port)
    if len({*hosts}) == 1 and len(hosts) >= VOTERS and not zones:
        zones = dict(zip((each.name for each in stores), itertools.cycle(PRETEND_ZONES)))
    return with_zones(stores, zones)


def with_more(stores: Stores, hosts: Sequence[str], first_port: int, removed: int = 0) -> Stores:
    """`removed` is how many stores the farm has had besides, whose names are not used again."""
    for host in hosts:
        ports = _free_ports(stores, host, first_port)
        zones_there = Counter(store.zone for store in stores if store.host == host)
        zone = min(zones_there, key=zones_there.__getitem__, default="")
        added = _in_zone(StoreAddress(f"store{len(stores) + removed + 1}", host, *ports), zone)
        stores = (*stores, structs.replace(with_a_new_identity(added), is_a_replacement=False))
    return stores


def find(stores: Stores, name: str) -> StoreAddress:
    """The store of this name, or on this host."""
    found = [store for store in stores if store.name == name]
    found = found or [store for store in stores if store.host == name]
    if len(found) != 1:
        names = ", ".join(store.name for store in stores)
        raise BadInputError(f"{name!r} names no one store (the stores are {names})")
    return found[0]


def removable(stores: Stores, name: str) -> StoreAddress:
    """The store of this name, or on this host, if it is one that holds only blobs."""
    if (store := find(stores, name)) in stores[:VOTERS]:
        raise BadInputError(
            f"{store.name} is one of the first {VOTERS} stores, which hold the ledger and cannot be"
            f" fewer (to free its machine, use --replace-store {store.name}=HOST)"
        )
    return store


def with_a_replacement(stores: Stores, name: str, host: str | None, first_port: int) -> Stores:
    """Gives the store of this name, or on this host, a new identity and perhaps another host."""
    old = new = find(stores, name)
    if host == old.host and old.is_a_replacement:
        raise BadInputError(
            f"{old.name} has been moved to {host} already (to replace it once more, by a machine of"
            f" the same name, leave out ={host})"
        )
    if host is not None and host != old.host:
        hosts = {store.host.lower() for store in stores}
        if host.lower() in hosts and len(hosts) == len(stores):
            raise BadInputError(f"{host} has a store already, and each needs a machine of its own")
        ports = _free_ports(stores, host, first_port)
        new = StoreAddress(old.name, host, *ports, zone=old.zone, incarnation=old.incarnation)
    return tuple(with_a_new_identity(new) if store == old else store for store in stores)


def require_few_old_machines(members: Members) -> None:
    """Refuses a list that the stores would never admit (see storage/ledger/quorum.py)."""
    if len(names := members.with_old_machines) > members.voter_count - members.majority:
        raise BadInputError(
            f"the old machines of {', '.join(names)} are too many, since they could come back and"
            " go on without the last writes (erase one for good, with its store.json and its"
            f" snapshots, and add --erased {names[0]} or whichever it was)"
        )


def require_a_copy_to_stay(before: Members, after: Members) -> None:
    """Refuses a replacement after which old machines may have all the copies of a blob.

    The files do not show whether an earlier replacement has ended. So each old machine counts until
    it is declared erased, and has nothing left to give.
    """
    old = [store for store in after.stores if after.has_an_old_machine(store)]
    if len(old) >= COPIES and not all(before.includes(store.identity) for store in old):
        raise BadInputError(
            f"the old machines of {', '.join(store.name for store in old)} may have the only copies"
            " of some traces (replace two at most; once `winnow stores` exits with 0, erase their"
            " old machines, and say so with --erased)"
        )


def with_zones(stores: Stores, zones: Mapping[str, str]) -> Stores:
    """`zones` is by host or by store. Afterwards either every store has a zone, or none has."""
    if strangers := zones.keys() - {name for each in stores for name in (each.name, each.host)}:
        raise BadInputError(f"--zones names {min(strangers)}, which is none of the stores")
    stores = tuple(_in_zone(each, zones.get(each.host) or zones.get(each.name)) for each in stores)
    if 0 < len(without := [each.host for each in stores if not each.zone]) < len(stores):
        raise BadInputError(
            f"{without[0]} has no zone, though other stores have (add --zones {without[0]}=ZONE)"
        )
    return stores


def _in_zone(store: StoreAddress, zone: str | None) -> StoreAddress:
    """The same zone counts as a change too, since the stores' record may differ from this file."""
    if not zone:
        return store
    revision, changes = store.zone_revision + 1, sorted((*store.zone_changes, secrets.token_hex(4)))
    return structs.replace(store, zone=zone, zone_revision=revision, zone_changes=tuple(changes))


def _free_ports(stores: Stores, host: str, first_port: int) -> tuple[int, int, int, int]:
    taken = {store.client_port for store in stores if store.host == host}
    port = next(port for port in itertools.count(first_port, 4) if port not in taken)
    return port, port + 1, port + 2, port + 3
