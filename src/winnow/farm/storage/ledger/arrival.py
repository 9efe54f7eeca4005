"""Decides what a store that starts may enter in the farm's record of members, from its file.

Only a machine that a change brings in enters that change, and it enters no other. Any other store
may be restarted at any time, by a crash for example. From its file it takes only what the operator
has said of the present members: their zones, and which are erased. It enters the successor of an
erased voter too, so that it never counts the old machine, even if that runs and its own disk is
from before the change.

A store with an empty disk cannot tell by itself which of the two it is, so it asks the voters.

A disk that starts at another host enters a *move*, which gives its store a new identity. The voters
admit that like any new machine (see quorum.py), and the original of a copied disk is shut out.
"""

import asyncio
import contextlib
import secrets
import ssl
from collections.abc import Callable
from pathlib import Path

from msgspec import structs

from winnow.farm.config import Access, StoreAddress, StoreConfig, host_and_port
from winnow.farm.runtime.handshakes import shake_hands
from winnow.farm.storage.access.calls import PROTOCOL, REPORT_S, SILENCE_S, Caller, Report
from winnow.farm.storage.access.interface import StoreError
from winnow.farm.storage.access.members import (
    Members,
    bound_to_its_host,
    is_at,
    moved,
    saved_members,
)
from winnow.farm.storage.ledger.place import why_it_is_left_behind
from winnow.farm.storage.ledger.watchdog import pulse
from winnow.trace.errors import BadInputError

ASK_AGAIN_S = 0.1

Answering = Callable[[list[Members]], contextlib.AbstractAsyncContextManager[object]]


async def members_to_start_with(
    config: StoreConfig,
    name: str,
    folder: Path,
    answering: Answering = contextlib.nullcontext,
) -> Members:
    """Within `answering`, the store tells whoever asks that it has no record. That adds the lists
    of the stores which call it to the given list.
    """
    listed, saved = Members.of(config.access), saved_members(folder, config.access.farm_id)
    own, farm = listed.named(name), saved
    has_moved = saved.has_issued(own) and saved.named(name).machine != own.machine
    if not saved.has_issued(own) or has_moved:
        async with answering(told := list[Members]()):
            farm = await _ask_the_voters(config.access, own, saved, told)
    elif saved.merged_with(listed) != saved:
        farm = await _ask_the_voters(config.access, own, saved, [])
    if has_moved:
        _require_a_certificate_for(own, config)
        farm = await _with_the_move(config.access, farm, saved.named(name), own)
    proposed = listed.deferring_to(farm)
    if (rightful := proposed.named(name)) != own:
        raise BadInputError(
            f"the farm has another {name} already, at {rightful.host}, so this file was made from"
            " an old copy of the configuration (repeat `winnow configure` in the current folder)"
        )
    farm = farm.with_the_zones_in(listed)
    changed = farm.merged_with(proposed)
    is_new = changed.has_issued(own) and not farm.has_issued(own)
    if is_new and own.is_a_replacement and config.listen:
        await _require_to_be_reached_at(own, config.listen)
    new_voters = {it.name for it in changed.voters} - {it.name for it in farm.voters}
    if farm.stores:  # otherwise the farm is new, and its file is all that there is
        places = {it.name for it in farm.voters}
        heirs = (it for it in proposed.stores if it.name in places and it.identity in listed.sole)
        present = (*filter(farm.has_issued, listed.stores), *heirs)
        own_change = _brought_in_with(own, proposed, farm) if is_new else ()
        voter_count = listed.voter_count if name in new_voters else farm.voter_count
        entered = Members((*present, *own_change), voter_count, listed.sole, listed.removed)
        changed = farm.merged_with(entered)
    changed = _with_the_gaps_filled(changed, listed, own)
    if changed.has_moved_from(own):
        raise BadInputError(why_it_is_left_behind(changed.named(name)))
    if changed.has_issued(own) and not saved.has_issued(own):
        _require_to_be_the_same_host(own, changed.named(name))
    return changed


def _brought_in_with(own: StoreAddress, listed: Members, farm: Members) -> list[StoreAddress]:
    """Every record must have the stores in one order. So one that is added brings in any that were
    added before it, which shuts out nobody.
    """
    names = {store.name for store in farm.stores}
    earlier = () if own.name in names else listed.stores[: listed.stores.index(own)]
    return [*(store for store in earlier if store.name not in names), own]


def own_address(listed: StoreAddress, members: Members) -> StoreAddress:
    """This machine as its file lists it, with the moves that have brought its disk here."""
    if not members.has_issued(listed):
        return listed
    recorded = members.named(listed.name)
    return structs.replace(
        listed, former_hosts=recorded.former_hosts, host_checksum=recorded.host_checksum
    )


async def _with_the_move(
    access: Access, farm: Members, former: StoreAddress, own: StoreAddress
) -> Members:
    """Enters that this disk has left its `former` host, unless another copy of it did so first."""
    if farm.includes(former.identity):
        await _require_to_be_gone(access, former)
        return farm.merged_with(Members((moved(former, own),)))
    if farm.has_issued(own) and not is_at(farm.named(own.name), own):
        raise BadInputError(why_it_is_left_behind(farm.named(own.name)))
    return farm


async def _ask_the_voters(
    access: Access, own: StoreAddress, farm: Members, told: list[Members]
) -> Members:
    """Adds their records to `farm`, until one knows of this machine or a quorum has answered.

    In a new farm they all answer that they have none. All may have left the hosts in this store's
    file, so it also asks their successors, of which its callers have `told` it. It follows no
    caller to a machine that the file has replaced, whose record is out of date.
    """
    answered, latest = set[str](), Members.of(access)

    async def ask(voter: StoreAddress) -> None:
        nonlocal farm
        with contextlib.suppress(StoreError):
            report = await caller.ask(voter, "report", Members(), Report, REPORT_S)
            if report.protocol == PROTOCOL:
                farm = farm.merged_with(report.members)
                answered.add(report.name)

    async with contextlib.aclosing(Caller(access)) as caller:
        while True:
            while told:
                latest = latest.merged_with(told.pop())
            known = farm.at_the_addresses_in(Members.of(access)).voters
            await asyncio.gather(*map(ask, {*access.voters, *known, *latest.voters}))
            issued = (store.incarnation for store in farm.stores if store.name == own.name)
            if max(issued, default=-1) >= own.incarnation or len(answered) >= access.quorum:
                return farm
            pulse()
            await asyncio.sleep(ASK_AGAIN_S)


def _with_the_gaps_filled(record: Members, listed: Members, own: StoreAddress) -> Members:
    """A farm's files may have no revisions of the zones, and no checksums of the hosts.

    Any store's file then outranks a disk, and the store's own file decides, once and for all nodes.
    """
    for store in filter(record.has_issued, listed.stores):
        known, rank = record.named(store.name), 2 if store == own else 1
        if store.zone and not known.zone_changes and known.zone_revision < rank:
            record = record.merged_with(Members((structs.replace(store, zone_revision=rank),)))
        if store == own and not known.host_checksum:
            record = record.merged_with(Members((bound_to_its_host(own),)))
    return record


def _require_a_certificate_for(own: StoreAddress, config: StoreConfig) -> None:
    """Otherwise the move would be entered, and no node could reach the store."""
    try:
        if config.identity is not None and config.access.authority is not None:
            shake_hands(config.identity, config.access.authority, own.host)
    except ssl.SSLError as error:
        raise BadInputError(
            f"{own.name} cannot move to {own.host} with this certificate: {error} (run `winnow"
            " configure --renew-certificates` on the changed files, or give your own with"
            " --store-certificate, and copy store.json here again)"
        ) from error


def _require_to_be_the_same_host(own: StoreAddress, recorded: StoreAddress) -> None:
    """Otherwise two machines would have one identity, and the old one would go on counting."""
    if not is_at(recorded, own):
        raise BadInputError(
            f"the host of {own.name} was changed by hand, and this machine lacks that store's disk"
            f" (run `winnow configure --replace-store {own.name}` on the changed files, which shuts"
            " the old machine out)"
        )


async def _require_to_be_gone(access: Access, former: StoreAddress) -> None:
    """A store may bring its disk to a new address, but a copy of a disk brings the same bytes."""
    async with contextlib.aclosing(Caller(access)) as caller:
        try:
            report = await caller.ask(former, "report", Members(), Report, REPORT_S)
        except StoreError:
            return
    if report.identity == former.identity:
        raise BadInputError(
            f"{former.name} still runs at {former.host}, and this disk is a copy of that one (stop"
            f" it for good, or run `winnow configure --replace-store {former.name}`)"
        )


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
