"""The routes of operators: tokens, and the list of workers."""

from msgspec.structs import replace

from winnow.farm.config import Access, Token
from winnow.farm.frontend.api.common import Admin, Farm, Key, Operator, Own
from winnow.farm.frontend.api.routing import JsonRouter
from winnow.farm.frontend.team_view import TeamView
from winnow.farm.intake.shapes import (
    ApiError,
    Named,
    NewToken,
    TeamListing,
    TeamWeight,
    TokenInfo,
    TokenListing,
    WorkerListing,
)
from winnow.farm.model import pools
from winnow.farm.model.pools import JoinRequest
from winnow.farm.records.tokens import TokenHolder
from winnow.farm.storage.access.interface import ConflictError
from winnow.farm.storage.machines import keys

router = JsonRouter(prefix="/v1")


@router.get("/tokens")
async def list_tokens(farm: Farm, admin: Admin, own: Own) -> TokenListing:
    """Every token that is in force, without its secret."""
    await farm.prove(farm.tokens.refresh())
    return _listing(own)


@router.post("/tokens")
async def make_token(farm: Farm, admin: Admin, own: Own, new: NewToken) -> TokenInfo:
    """Add a token, with a random secret of your making. It works at once, on every coordinator."""
    token = Token(new.name.strip(), new.right, new.secret.strip(), new.team or admin.team)
    if token.right == "join" and not admin.is_operator:
        raise ApiError("not-allowed", "workers see all teams' work, so only an operator adds any")
    if not own.sees(token.team):
        raise ApiError("not-allowed", f"{admin.name!r} may only make tokens of {admin.team}")
    if token.right != "read":
        farm.require_open_to_others()
    return _info(await farm.tokens.make(token, admin.name))


@router.post("/tokens/revoke")
async def revoke_token(farm: Farm, admin: Admin, own: Own, token: Named, key: Key) -> TokenListing:
    """End a token, and its sessions on the pages, within three seconds.

    The machines that have joined with it are shut out too.
    """

    async def shut_out(holder: TokenHolder) -> None:
        if holder.may_enrol:
            await farm.coordinator.roster.revoke_identities({pools.pool_of_token(holder.digest)})

    await farm.tokens.revoke(
        token.name, admin.name, None if admin.is_operator else admin.team, shut_out, key
    )
    await _revocations_are_saved(farm)
    return _listing(own)


@router.get("/teams")
async def list_teams(farm: Farm) -> TeamListing:
    """Every team that has ever had a token, with its weight."""
    await farm.prove(farm.tokens.refresh())
    return TeamListing([TeamWeight(*each) for each in sorted(farm.tokens.weights.items())])


@router.post("/teams")
async def weigh_team(farm: Farm, admin: Operator, wanted: TeamWeight, key: Key) -> TeamListing:
    """Set a team's weight. It applies within seconds, to running jobs too."""
    await farm.tokens.weigh(wanted.team, wanted.weight, admin.name, key)
    return await list_teams(farm)


@router.get("/workers")
async def list_workers(farm: Farm) -> WorkerListing:
    """List every worker that the farm has known."""
    roster, census = farm.coordinator.roster, farm.coordinator.census
    return WorkerListing(roster.workers(), sorted(roster.revoked), census.shortage())


@router.post("/workers/join")
async def join(farm: Farm, own: Own, wanted: JoinRequest) -> Access:
    """Give a machine a key in the pool of this token, and tell it where the stores are."""
    if not own.holder.may_enrol or farm.access is None:
        advice = "`winnow token make NAME --right join` makes one that does"
        raise ApiError("not-allowed", f"the token {own.holder.name!r} adds no machines ({advice})")
    # A revocation that this read misses is dated later than the key, and so covers it.
    unix_s, revoked = farm.storage.ledger.unix_s(), farm.coordinator.roster.revoked
    await farm.prove(farm.coordinator.roster.refresh())
    if (pool := pools.pool_of_token(own.holder.digest)) in revoked:
        raise ApiError("not-allowed", f"the pool of {own.holder.name!r} has been revoked")
    name = pools.name_in_pool(wanted.host, own.holder.digest, wanted.is_ephemeral)
    key = keys.new_key(farm.access, name, unix_s)
    earlier = keys.machine_proved_by(farm.access, wanted.earlier_key)
    hosts = [pools.in_any_pool(host) for host in (wanted.host, wanted.runs_on) if host]
    is_barred = earlier in revoked and pools.voice_of(earlier or "") == pool
    if earlier and earlier.rpartition("-")[0] != keys.stem_of(name):
        earlier = None  # it is of another host or pool
    if not earlier:  # a machine that keeps no folder comes back without its revoked key
        names = (pools.name_in_pool(wanted.host, own.holder.digest, it) for it in (False, True))
        is_barred |= any(map(revoked.has_a_key_named, names))
        hosts += [*map(pools.joining_of, hosts)]
    if is_barred or any(revoked.has_host_since(it, own.holder.made_unix_s) for it in hosts):
        advice = "to take it back, have it join with a new token"
        raise ApiError("not-allowed", f"the machine {wanted.host!r} has been revoked ({advice})")
    if earlier:
        key = wanted.earlier_key
    access = farm.with_the_present_stores(farm.access)
    return replace(access, role="worker", password=key, ledger_secret="")


@router.post("/workers/forget-missing")
async def forget_missing(farm: Farm, admin: Operator) -> WorkerListing:
    """Take missing and revoked workers off the list, once their machines are gone for good."""
    await farm.require_writable()
    try:
        await farm.coordinator.roster.forget_the_gone()
    except ConflictError:
        raise ApiError("busy", "the list has just changed; try again") from None
    return await list_workers(farm)


@router.post("/workers/revoke")
async def revoke_machine(farm: Farm, admin: Operator, machine: Named) -> WorkerListing:
    """Shut a machine's key out for good, within seconds. Name its identity, or its host."""
    await farm.coordinator.roster.revoke(machine.name)
    await _revocations_are_saved(farm)
    return await list_workers(farm)


async def _revocations_are_saved(farm: Farm) -> None:
    for log in (farm.tokens.log, farm.coordinator.roster.revocations):
        await log.files.saved()


def _info(holder: TokenHolder) -> TokenInfo:
    return TokenInfo(holder.name, holder.right, holder.made_by, holder.made_unix_s, holder.team)


def _listing(own: TeamView) -> TokenListing:
    return TokenListing([_info(each) for each in own.tokens.holders() if own.sees(each.team)])


@router.post("/workers/take-back")
async def take_machine_back(farm: Farm, admin: Operator, machine: Named) -> WorkerListing:
    """Let in one new key of a host that has been revoked. Name that key's identity."""
    await farm.coordinator.roster.take_back(machine.name)
    return await list_workers(farm)
