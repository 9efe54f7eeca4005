"""Tokens, and the workers by name."""

from fastapi import APIRouter, Request, Response

from winnow.farm.api.bugs import body_of
from winnow.farm.api.common import Admin, ApiError, Context, Farm, Reader, answer, gives, takes
from winnow.farm.api.shapes import Named, NewToken, TokenInfo, TokenListing, WorkerListing
from winnow.farm.config import Token
from winnow.farm.records.tokens import TokenHolder
from winnow.farm.store.interface import ConflictError

router = APIRouter(prefix="/v1")


@router.get("/tokens", responses=gives(TokenListing))
async def list_tokens(farm: Farm, admin: Admin) -> Response:
    """Every token that is in force, without its secret."""
    await farm.prove(farm.tokens.refresh())
    return answer(TokenListing([_info(holder) for holder in farm.tokens.holders()]))


@router.post("/tokens", responses=gives(TokenInfo), openapi_extra=takes(NewToken))
async def make_token(request: Request, farm: Farm, admin: Admin) -> Response:
    """Add a token, with a random secret of your making. It works at once, on every coordinator."""
    new = await body_of(request, farm, NewToken)
    token = Token(new.name.strip(), new.right, new.secret.strip())
    return answer(_info(await farm.tokens.make(token, admin.name)))


@router.post("/tokens/revoke", responses=gives(TokenListing), openapi_extra=takes(Named))
async def revoke_token(request: Request, farm: Farm, admin: Admin) -> Response:
    """End a token, and its sessions on the pages, within three seconds."""
    await farm.tokens.revoke((await body_of(request, farm, Named)).name, admin.name)
    return answer(TokenListing([_info(holder) for holder in farm.tokens.holders()]))


@router.get("/workers", responses=gives(WorkerListing))
async def list_workers(farm: Farm, token: Reader) -> Response:
    """Every worker that the farm has known. It answers without a quorum too."""
    return _workers_of(farm)


@router.post("/workers/forget-missing", responses=gives(WorkerListing))
async def forget_missing(farm: Farm, admin: Admin) -> Response:
    """Take missing and revoked workers off the list, once their machines are gone for good."""
    await farm.prove(farm.coordinator.storage.require_writable())
    try:
        await farm.roster.forget_the_gone()
    except ConflictError:
        raise ApiError("busy", "the list has just changed; try again") from None
    return _workers_of(farm)


@router.post("/workers/revoke", responses=gives(WorkerListing), openapi_extra=takes(Named))
async def revoke_machine(request: Request, farm: Farm, admin: Admin) -> Response:
    """Shut a machine's key out for good, within seconds. Name its identity, or its host."""
    await farm.roster.revoke((await body_of(request, farm, Named)).name)
    return _workers_of(farm)


def _workers_of(farm: Context) -> Response:
    shortage = farm.coordinator.census.shortage()
    return answer(WorkerListing(farm.roster.workers(), sorted(farm.roster.revoked), shortage))


def _info(holder: TokenHolder) -> TokenInfo:
    return TokenInfo(holder.name, holder.right, holder.made_by, holder.made_unix_s)
