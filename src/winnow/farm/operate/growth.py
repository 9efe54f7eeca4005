"""Grows a farm that began on one server, by moving its stores to machines of their own.

Such a farm has six stores like any other, so it needs no rules of its own. A move is a replacement
(docs/operations.md), in three steps, and can be begun again after any of them:

1. While every store is whole, the files give the store's place to the new machine.
2. The operator starts that machine, and it fetches the ledger and its share of the blobs.
3. Once every store is whole again, and no blob is lost, the old store is stopped and erased.

To declare the old machines of a store erased lets the farm go on without hearing from them. So that
is done only if the folder that was erased here is known to have been the only one.
"""

import asyncio
import contextlib
from collections.abc import Callable
from pathlib import Path

from winnow.farm.config import Access, StoreAddress
from winnow.farm.operate import store_list
from winnow.farm.operate.local import LocalFarm
from winnow.farm.operate.lost_blobs import find_lost_blobs
from winnow.farm.operate.readiness import bring_up
from winnow.farm.runtime.service import write_private
from winnow.farm.storage.access.calls import Caller
from winnow.farm.storage.access.interface import UnavailableError
from winnow.farm.storage.access.members import Members, saved_members
from winnow.farm.storage.ledger.copy import SET_ASIDE_FILES
from winnow.trace.errors import BadInputError
from winnow.trace.removal import remove_folder

ASK_EVERY_S = 0.5

Tell = Callable[[str], None]


async def move_store(
    farm: LocalFarm, name: str, host: str, tell: Tell
) -> tuple[StoreAddress, list[str]]:
    """Returns once the store is whole at `host`, and nothing of it is left on this machine.

    Gives its new address, and what else the operator must know.
    """
    config = farm.config()
    store = store_list.find(config.store.access.stores, name)
    if farm.host is None:
        raise BadInputError(
            f"the farm in {farm.folder} listens only on this machine (`winnow up --host` makes one"
            " that can grow, and `winnow restore` fills it from a backup)"
        )
    if host.lower() == farm.host.lower():
        raise BadInputError(f"{host} is this machine: name the one that {store.name} moves to")
    if (listen := config.store.listen) not in (None, "0.0.0.0", "::"):
        raise BadInputError(
            f"the stores listen on {listen}, which is no address of {host} (change `listen` to"
            f" 0.0.0.0 in store.json and coordinator.json, in {farm.config_folder})"
        )
    if store.host != farm.host and not farm.folder_of(store.name).exists() and store.host != host:
        raise BadInputError(
            f"{store.name} has left this machine, and is at {store.host} (`winnow configure"
            " --replace-store` moves it on)"
        )
    if store.host != host:
        store = await _give_its_place_to(host, store, farm, tell)
    tell(
        f"Copy {farm.config_folder / 'store.json'} to {host}, and run there: winnow store --config"
        f" store.json --name {store.name} --dir DIR"
    )
    await _until_whole(config.coordinator.access, store, tell)
    if lost := await find_lost_blobs(config.coordinator.access):
        raise UnavailableError(
            f"no store has blob {lost[0]}, so the old {store.name} is kept (see `winnow stores`)"
        )
    note = _note_of(farm, store)
    is_under_way, has_erased_all = note.exists(), _erase(farm, store)
    remarks = ["Delete any snapshot of this machine from before the move."]
    if is_under_way:
        remarks += await _end_the_trust_in_one_machine(farm)
    if has_erased_all:
        with farm.changing_the_config() as config:
            config.note_erased(store.name)
    note.unlink(missing_ok=True)
    access = farm.config().coordinator.access
    members = await _until_whole(access, store, tell)  # which tells the stores what is erased
    if members.has_an_old_machine(store):
        remarks.append(
            f"Another disk may still hold {store.name}, as after a move that was given up. Once"
            " every earlier disk and store.json of it are gone, say so: winnow configure -o"
            f" {farm.config_folder} --erased {store.name}"
        )
    return store, remarks


async def _give_its_place_to(
    host: str, store: StoreAddress, farm: LocalFarm, tell: Tell
) -> StoreAddress:
    """After a move that was given up, the farm may never be whole until this one has ended."""
    is_the_only_one = False
    if store.host == farm.host:
        members = await _until_whole(farm.config().coordinator.access, None, tell)
        is_the_only_one = members.includes(store.identity) and not members.has_an_old_machine(store)
    with farm.changing_the_config() as config:
        before = Members.of(config.store.access)
        config.replace_store(store.name, host)
        after = Members.of(config.store.access)
        store_list.require_few_old_machines(after)
        store_list.require_a_copy_to_stay(before, after)
        config.check_certificates()
        successor, note = after.named(store.name), _note_of(farm, store)
        note.parent.mkdir(exist_ok=True)
        write_private(note, successor.issued_identity.encode() if is_the_only_one else b"")
    return successor


def _note_of(farm: LocalFarm, store: StoreAddress) -> Path:
    """It is there while a move is under way, and names the successor of the only old machine."""
    return farm.folder / "moves" / store.name


async def _end_the_trust_in_one_machine(farm: LocalFarm) -> list[str]:
    """`winnow up` has turned that on for a farm on one server, which this is no more."""
    access = farm.config().store.access
    if sum(it.host == farm.host for it in access.voters) > access.voter_count - access.quorum:
        return []
    with farm.changing_the_config() as config:
        config.coordinator.trust_one_machine = False
    # Even if it was off, since an earlier run may have been interrupted just here.
    for node in farm.nodes():
        if node.role == "coordinator" and node.alive:
            farm.stop([node])
            await bring_up(farm, [node])
    return [
        "The farm has outgrown its server, so it no longer trusts one machine: a result needs three"
        " workers' machines. Restart any coordinator on another machine with the new"
        " coordinator.json. `winnow configure --trust-one-machine` would undo this."
    ]


def _erase(farm: LocalFarm, successor: StoreAddress) -> bool:
    """Returns whether it has erased, now or in an interrupted run, the store's only old disk."""
    farm.retire([node for node in farm.nodes() if node.name == successor.name])
    folder, note = farm.folder_of(successor.name), _note_of(farm, successor)
    if kept := sorted((folder / "ledger").glob(SET_ASIDE_FILES)):
        raise BadInputError(
            f"{kept[0]} has writes that the other stores lack, so the old {successor.name} is not"
            " erased (move that file elsewhere, and run this again)"
        )
    noted = note.read_text() if note.exists() else ""
    found = f"{successor.issued_identity} found"
    # The folder may be empty only because its disk is not mounted.
    is_here = bool(saved_members(folder, farm.config().store.access.farm_id).stores)
    if noted == successor.issued_identity and is_here:
        write_private(note, (noted := found).encode())
    for link in filter(Path.is_symlink, (folder, folder / "ledger", folder / "blobs")):
        raise BadInputError(
            f"{link} leads to {link.resolve()}, which may hold other files too (erase the store's"
            " there, remove the link, and run this again)"
        )
    remove_folder(folder)
    if folder.exists():
        raise BadInputError(f"{folder} cannot be removed (remove it, and run this again)")
    return noted == found


async def _until_whole(access: Access, newcomer: StoreAddress | None, tell: Tell) -> Members:
    """Waits until each store in the farm's own record is whole, with `newcomer` among them.

    Gives that record.
    """
    told = ""
    async with contextlib.aclosing(Caller(access)) as caller:
        caller.declared_sole = access.sole
        while True:
            reports, members = await caller.reports(caller.members.stores), caller.members
            # The others cannot be whole while one is silent, so that one is named first.
            late = [
                f"{store.name} to answer at {store.host}. If that machine is gone for good, stop"
                " this, and give the store to another, with `winnow grow` or `winnow configure"
                " --replace-store`"
                for store in members.stores
                if store.name not in reports
            ]
            late += [f"{name}: {it.detail}" for name, it in reports.items() if not it.is_whole]
            if newcomer is not None and not members.includes(newcomer.identity):
                late = [f"{newcomer.name} to start on {newcomer.host}"]
            if not late:
                return members
            if late[0] != told:
                tell(f"Waiting for {(told := late[0])}.")
            await asyncio.sleep(ASK_EVERY_S)
