"""Keeps one store's list of the farm's stores up to date, and tells whether it is still on it.

Nothing that the ledger promises rests on a replaced machine's finding that out. A vote is only ever
an answer to a call that names the machine's identity, and nobody makes such a call any longer.
"""

import asyncio
import contextlib
import secrets
from pathlib import Path

from msgspec import structs

from winnow.farm.config import StoreAddress, StoreConfig, host_and_port
from winnow.farm.storage.access.calls import SILENCE_S, Caller, Report, members_in_use
from winnow.farm.storage.access.members import Members, save_members, saved_members
from winnow.trace.errors import BadInputError

ASK_EVERY_S = 1.0


async def members_to_start_with(config: StoreConfig, name: str, folder: Path) -> Members:
    """The farm's record, with the file's changes to the members if they bring this machine in.

    Any other store may be restarted at any time, by a crash for example. From its file it takes
    only what the operator has said of the present members: their zones, and which are erased.
    """
    listed, farm = Members.of(config.access), saved_members(folder, config.access.farm_id)
    if not all(farm.includes(store.identity) for store in listed.stores):
        farm = farm.merged_with(await members_in_use(config.access))
    own, proposed = listed.named(name), listed.deferring_to(farm)
    if (rightful := proposed.named(name)) != own:
        raise BadInputError(
            f"the farm has another {name} already, at {rightful.host}, so this file was made from"
            " an old copy of the configuration (repeat `winnow configure` in the current folder)"
        )
    changed = farm.merged_with(proposed)
    is_new = changed.includes(own.identity) and not farm.includes(own.identity)
    if is_new and own.is_a_replacement and config.listen:
        await _require_to_be_reached_at(own, config.listen)
    if not (is_new or own.identity in {*changed.voters_identities} - {*farm.voters_identities}):
        present = tuple(store for store in listed.stores if farm.includes(store.identity))
        changed = farm.merged_with(Members(present, sole=listed.sole))
    # Nothing tells which of two zones is the later if neither has a revision. Any store's file then
    # outranks a disk, and the store's own file decides, once and for all nodes.
    for store in listed.stores:
        rank = 2 if store == own else 1
        is_listed = store.zone and changed.includes(store.identity)
        if is_listed and changed.named(store.name).zone_revision < rank:
            changed = changed.merged_with(Members((structs.replace(store, zone_revision=rank),)))
    return changed


async def _require_to_be_reached_at(own: StoreAddress, listen: str) -> None:
    """An old machine that restarts with the new file must not take itself for its successor."""
    token = secrets.token_bytes(16)

    def answer(_: asyncio.StreamReader, caller: asyncio.StreamWriter) -> None:
        caller.write(token)
        caller.close()

    with contextlib.suppress(OSError, EOFError):
        async with (
            await asyncio.start_server(answer, listen, own.ledger_port),
            asyncio.timeout(SILENCE_S),
        ):
            reader, writer = await asyncio.open_connection(own.host, own.ledger_port)
            with contextlib.closing(writer):
                if await reader.readexactly(len(token)) == token:
                    return
    raise BadInputError(
        f"the file gives the place of {own.name} to {host_and_port(own.host, own.ledger_port)},"
        " which does not lead to this machine (an old machine keeps its old store.json)"
    )


class StorePlace:
    def __init__(self, own: StoreAddress, caller: Caller, folder: Path) -> None:
        self.own = own
        self.process = secrets.token_hex(8)
        self.has_asked = False
        self.reports: dict[str, Report] = {}  # the voters' last
        self._caller = caller
        self._folder = folder
        self._saving = asyncio.Lock()
        self._is_a_double = False  # the address that it is listed at leads to another machine
        caller.is_a_store = True
        caller.learn(caller.members.merged_with(saved_members(folder, caller.access.farm_id)))

    @property
    def objection(self) -> str:
        """Why this machine must stay out, or "" if it need not."""
        listed = self._caller.members.named(self.own.name)
        if listed.identity == self.own.identity and not self._is_a_double:
            return ""
        return (
            f"another machine has its place: incarnation {listed.incarnation} of {listed.name} is"
            f" at {host_and_port(listed.host, listed.ledger_port)} (see docs/operations.md,"
            " Replacing a machine)"
        )

    @property
    def is_a_voter(self) -> bool:
        return self._caller.members.lists(self.own) and not self._is_a_double

    def may_serve(self) -> bool:
        return self.has_asked and not self.objection

    async def check_its_address(self) -> None:
        """An old machine that is given its successor's file has that one's identity too."""
        if (report := await self._caller.report(self.own)) and report.process:
            self._is_a_double = report.process != self.process

    async def run(self) -> None:
        """Keeps asking the voters for their reports, by which both sides learn the later list."""
        while True:
            self.reports = await self._caller.reports(self._caller.members.voters)
            # A disk that cannot be written is reported elsewhere, and this is tried again.
            with contextlib.suppress(OSError):
                await self.save()
            self.has_asked = True
            await asyncio.gather(asyncio.sleep(ASK_EVERY_S), self.check_its_address())

    async def save(self) -> None:
        def write_if_changed() -> None:
            farm_id, members = self._caller.access.farm_id, self._caller.members
            if saved_members(self._folder, farm_id) != members:
                save_members(self._folder, farm_id, members)

        async with self._saving:
            await asyncio.to_thread(write_if_changed)
