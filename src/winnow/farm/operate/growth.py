"""Grows a farm that began on one server, by moving its stores to machines of their own.

Such a farm has six stores like any other, so it needs no rules of its own. A move is a replacement
(docs/operations.md), in three steps, and can be begun again after any of them:

1. While every store is whole, the files give the store's place to the new machine.
2. The operator starts that machine, and it fetches the ledger and its share of the blobs.
3. Once every store is whole again, and no blob is lost, the old store is stopped and erased.
"""

import asyncio
import contextlib
from collections.abc import Callable

from winnow.farm.config import Access, StoreAddress
from winnow.farm.operate import store_list
from winnow.farm.operate.local import LocalFarm
from winnow.farm.operate.lost_blobs import find_lost_blobs
from winnow.farm.storage.access.calls import Caller
from winnow.farm.storage.access.interface import UnavailableError
from winnow.farm.storage.access.members import Members
from winnow.farm.storage.ledger.copy import SET_ASIDE_FILES
from winnow.trace.errors import BadInputError
from winnow.trace.removal import remove_folder

ASK_EVERY_S = 0.5

Tell = Callable[[str], None]


async def move_store(farm: LocalFarm, name: str, host: str, tell: Tell) -> StoreAddress:
    """Returns once the store is whole at `host`, and nothing of it is left on this machine."""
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
        await _until_whole(config.coordinator.access, None, tell)
        with farm.changing_the_config() as config:
            before = Members.of(config.store.access)
            config.replace_store(store.name, host)
            after = Members.of(config.store.access)
            store_list.require_few_old_machines(after)
            store_list.require_a_copy_to_stay(before, after)
            config.check_certificates()
        store = after.named(store.name)
    tell(
        f"Copy {farm.config_folder / 'store.json'} to {host}, and run there: winnow store --config"
        f" store.json --name {store.name} --dir DIR"
    )
    await _until_whole(config.coordinator.access, store, tell)
    if lost := await find_lost_blobs(config.coordinator.access):
        raise UnavailableError(
            f"no store has blob {lost[0]}, so the old {store.name} is kept (see `winnow stores`)"
        )
    _erase(farm, store.name)
    with farm.changing_the_config() as config:
        config.note_erased(store.name)
    await _until_whole(config.coordinator.access, store, tell)  # which tells the stores of that
    return store


def _erase(farm: LocalFarm, name: str) -> None:
    farm.retire([node for node in farm.nodes() if node.name == name])
    folder = farm.folder_of(name)
    if kept := sorted((folder / "ledger").glob(SET_ASIDE_FILES)):
        raise BadInputError(
            f"{kept[0]} has writes that the other stores lack, so the old {name} is not erased"
            " (move that file elsewhere, and run this again)"
        )
    remove_folder(folder)
    if folder.exists():
        raise BadInputError(f"{folder} cannot be removed (remove it, and run this again)")


async def _until_whole(access: Access, newcomer: StoreAddress | None, tell: Tell) -> None:
    """Waits until each store in the farm's own record is whole, with `newcomer` among them."""
    told = ""
    async with contextlib.aclosing(Caller(access)) as caller:
        caller.declared_sole = access.sole
        while True:
            reports, members = await caller.reports(caller.members.stores), caller.members
            late = [
                f"{store.name}: {report.detail if report else 'it does not answer'}"
                for store in members.stores
                if not ((report := reports.get(store.name)) and report.is_whole)
            ]
            if newcomer is not None and not members.includes(newcomer.identity):
                late = [f"{newcomer.name} to start on {newcomer.host}"]
            if not late:
                return
            if late[0] != told:
                tell(f"Waiting for {(told := late[0])}.")
            await asyncio.sleep(ASK_EVERY_S)
