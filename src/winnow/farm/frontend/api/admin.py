"""The routes of operators: tokens, and the list of workers."""

from winnow.farm.config import Token
from winnow.farm.frontend.api.common import Admin, Farm
from winnow.farm.frontend.api.routing import JsonRouter
from winnow.farm.frontend.api.shapes import (
    ApiError,
    Named,
    NewToken,
    TokenInfo,
    TokenListing,
    WorkerListing,
)
from winnow.farm.records.tokens import TokenHolder
from winnow.farm.storage.access.interface import ConflictError

router = JsonRouter(prefix="/v1")


@router.get("/tokens")
async def list_tokens(farm: Farm, admin: Admin) -> TokenListing:
    """Every token that is in force, without its secret."""
    await farm.prove(farm.tokens.refresh())
    return TokenListing([_info(holder) for holder in farm.tokens.holders()])


@router.post("/tokens")
async def make_token(farm: Farm, admin: Admin, new: NewToken) -> TokenInfo:
    """Add a token, with a random secret of your making. It works at once, on every coordinator."""
    token = Token(new.name.strip(), new.right, new.secret.strip())
    return _info(await farm.tokens.make(token, admin.name))


@router.post("/tokens/revoke")
async def revoke_token(farm: Farm, admin: Admin, token: Named) -> TokenListing:
    """End a token, and its sessions on the pages, within three seconds."""
    await farm.tokens.revoke(token.name, admin.name)
    return TokenListing([_info(holder) for holder in farm.tokens.holders()])


@router.get("/workers")
async def list_workers(farm: Farm) -> WorkerListing:
    """List every worker that the farm has known.

    This works even while the stores have no quorum.
    """
    roster, census = farm.coordinator.roster, farm.coordinator.census
    return WorkerListing(roster.workers(), sorted(roster.revoked), census.shortage())


@router.post("/workers/forget-missing")
async def forget_missing(farm: Farm, admin: Admin) -> WorkerListing:
    """Take missing and revoked workers off the list, once their machines are gone for good."""
    await farm.prove(farm.storage.require_writable())
    try:
        await farm.coordinator.roster.forget_the_gone()
    except ConflictError:
        raise ApiError("busy", "the list has just changed; try again") from None
    return await list_workers(farm)


@router.post("/workers/revoke")
async def revoke_machine(farm: Farm, admin: Admin, machine: Named) -> WorkerListing:
    """Shut a machine's key out for good, within seconds. Name its identity, or its host."""
    await farm.coordinator.roster.revoke(machine.name)
    return await list_workers(farm)


def _info(holder: TokenHolder) -> TokenInfo:
    return TokenInfo(holder.name, holder.right, holder.made_by, holder.made_unix_s)
