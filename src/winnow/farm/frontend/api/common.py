"""The dependencies that API routes can ask for, such as the caller's token or the named job."""

import asyncio
import uuid
from collections.abc import Awaitable, Callable, Hashable, Iterable
from contextlib import AbstractAsyncContextManager
from functools import partial
from typing import Annotated, TypeVar, get_args

from fastapi import Depends, Path, Query, Request
from fastapi.security import HTTPAuthorizationCredentials, HTTPBearer
from markupsafe import Markup

from winnow.farm.bugs.service import Triage
from winnow.farm.config import Access, Right, Token
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.frontend.api.allowances import Allowance
from winnow.farm.frontend.api.connections import note_the_holder
from winnow.farm.frontend.api.intake import Intake, check_again_after_the_body
from winnow.farm.frontend.api.overload import OverloadWatch
from winnow.farm.frontend.git_tokens import GitTokenGuard
from winnow.farm.frontend.team_view import TeamView
from winnow.farm.intake.shapes import ApiError
from winnow.farm.model.jobs import Job
from winnow.farm.model.teams import Commission, Priority, within
from winnow.farm.records.shared_read import SharedRead
from winnow.farm.records.tokens import FRESH_S, TokenBook, TokenHolder
from winnow.farm.runtime.tasks import keep_running
from winnow.farm.storage.access.interface import StoreError
from winnow.trace.blocks import MAX_FILE_BYTES

# How long a request waits for the stores, and how long if they are already known to be in trouble.
# A refusal must reach the user within 5 s, the start of the command included.
PROOF_PATIENCE_S = 3.0
DOUBTFUL_PROOF_PATIENCE_S = 1.0
# For each token: its uploads of bundles, and the answers that may take much memory to make.
BUNDLES_AT_ONCE = 2
LARGE_READS_AT_ONCE, WAIT_TO_READ_S = 8, 5.0
# Those who read pages must not crowd out the coordinator's real work.
DRAWINGS_AT_ONCE = 4

_PATHS_OF_JOINING = ("/v1/ready", "/v1/workers/join")

Result = TypeVar("Result")


class Context:
    """What the routes of one coordinator share. A route gets it as its parameter `farm`."""

    def __init__(
        self,
        coordinator: Coordinator,
        tokens: Iterable[Token],
        max_trace_bytes: int,
        cookie_secret: str,
        rotation: str,
        access: Access | None,
        serves_only_its_owner: bool = False,
    ):
        self._serves_only_its_owner = serves_only_its_owner
        self.access = access  # this coordinator's, from which a joining machine's is made
        self.with_the_present_stores: Callable[[Access], Access] = lambda access: access
        self.coordinator = coordinator
        self.storage = coordinator.storage
        self.frontend = coordinator.frontend
        self.tokens = TokenBook(self.storage.ledger, tokens, rotation, coordinator.team_weights)
        self.cookie_secret = cookie_secret  # every coordinator has it, and the ledger does not
        self.max_trace_bytes = min(max_trace_bytes, MAX_FILE_BYTES)
        self.intake = Intake()
        self.git_tokens = GitTokenGuard(self.storage.blobs)
        self.overload = OverloadWatch()
        self.certificate_expiries: dict[str, float] = {}  # as Unix times, by node
        # A proof calls every store. With one for each request, a burst would drown their answers.
        self._proofs_of_room = SharedRead(lambda: self.storage.require_writable())
        self.bundle_uploads = Allowance(BUNDLES_AT_ONCE)
        self._large_reads = Allowance(LARGE_READS_AT_ONCE)
        # The costly parts of pages, the least recently used first. See web/drawings.py.
        self.drawings: dict[Hashable, asyncio.Task[Markup]] = {}
        self.drawing_slots = asyncio.Semaphore(DRAWINGS_AT_ONCE)

    async def identify_token(
        self, secret: str, request: Request, to_change: bool
    ) -> TokenHolder | None:
        if self.tokens.is_revoked(secret):  # which is for good, so no quorum is needed to say so
            return None
        if child := self.tokens.borrower_of(secret):
            return child
        return await self.identify(partial(self.tokens.by_secret, secret), request, to_change)

    async def identify(
        self, look_up: Callable[[], TokenHolder | None], request: Request, to_change: bool
    ) -> TokenHolder | None:
        """Finds who holds the caller's token or cookie.

        Either works only while the ledger confirms it. So a coordinator that cannot read the list
        of tokens refuses every request, and says why.
        """
        if look_up() is None or not self.tokens.was_read_within(FRESH_S):  # it may be new
            await self.prove(self.tokens.refresh())
        holder = look_up()
        if holder and holder.right == "join" and request.scope["path"] not in _PATHS_OF_JOINING:
            raise ApiError("not-allowed", f"the token {holder.name!r} only lets machines join")
        if holder and to_change and (holder.made_by or not holder.is_operator):
            self.require_open_to_others()
        return holder

    def require_open_to_others(self) -> None:
        """Whoever may submit to workers with no sandbox can run any program on their machine."""
        if self._serves_only_its_owner:
            raise ApiError(
                "not-allowed",
                "this farm's workers have no sandbox, so it takes work only with the token that "
                "`winnow up` prints (to share it, allow user namespaces, or choose a `sandbox` in "
                "config/worker.json, and run `winnow up` again)",
            )

    async def require_writable(self) -> None:
        """Refuses the request unless the stores have shown, since it came, that they can save."""
        await self.prove(self._proofs_of_room.join())

    def large_read(self, holder: TokenHolder) -> AbstractAsyncContextManager[None]:
        """For a block that makes an answer whose size has no small bound."""
        return self._large_reads.taken(holder, 1, WAIT_TO_READ_S)

    async def keep_watch(self) -> None:
        """The work that the routes need done in the background."""
        await keep_running(self.tokens.keep_fresh(), self.overload.run())

    async def prove(self, proof: Awaitable[Result]) -> Result:
        """Awaits a call to the stores for a few seconds, and otherwise refuses the request.

        The call must change nothing, since a refusal promises that nothing was changed.
        """
        is_doubtful = self.storage.health().refusal
        patience_s = DOUBTFUL_PROOF_PATIENCE_S if is_doubtful else PROOF_PATIENCE_S
        try:
            async with asyncio.timeout(patience_s):
                return await proof
        except (StoreError, TimeoutError) as error:
            raise self.refusal(str(error) or "the stores do not answer") from error

    def refusal(self, text: str) -> ApiError:
        """The error for a request that the stores could not serve.

        Its code is `refused` if they are known to be down or full. Otherwise it is `recovering`,
        which tells the client to try again shortly. An overloaded coordinator cannot tell whether
        they are down, and says only that it is `busy`.
        """
        if self.overload.is_overloaded:
            return ApiError("busy", "this coordinator is overloaded; try again")
        known_reason = self.storage.health().refusal
        if known_reason:
            return ApiError("refused", known_reason)
        return ApiError("recovering", f"no outage is known, so try again ({text})")


async def _context(request: Request) -> Context:
    context: Context = request.app.state.context
    return context


Farm = Annotated[Context, Depends(_context)]
_Credentials = Annotated[HTTPAuthorizationCredentials | None, Depends(HTTPBearer(auto_error=False))]


def _holder_of(right: Right) -> Callable[..., Awaitable[TokenHolder]]:
    """A dependency that gives the caller's token, and turns away a caller without this right."""
    rights = get_args(Right)

    async def check(request: Request, farm: Farm, credentials: _Credentials) -> TokenHolder:
        check_again_after_the_body(request, partial(check, request, farm, credentials))
        token = None
        if credentials is not None:
            token = await farm.identify_token(
                credentials.credentials, request, to_change=right != "read"
            )
        if token is None:
            raise ApiError("no-token", "the token is missing or wrong (set WINNOW_TOKEN)")
        if token.right != "join" and rights.index(token.right) < rights.index(right):
            raise ApiError("not-allowed", f"the token {token.name!r} may not {right}")
        note_the_holder(request, token)
        return token

    return check


MAY_READ, MAY_SUBMIT = Depends(_holder_of("read")), Depends(_holder_of("submit"))
Submitter = Annotated[TokenHolder, MAY_SUBMIT]
Admin = Annotated[TokenHolder, Depends(_holder_of("admin"))]


async def _operator(admin: Admin) -> TokenHolder:
    if not admin.is_operator:
        raise ApiError("not-allowed", f"the token {admin.name!r} is an admin of one team only")
    return admin


async def _team_view(request: Request, farm: Farm) -> TeamView:
    """A route must have checked the token before this, or the request fails."""
    return TeamView(farm.coordinator, farm.tokens, request.state.holder)


Operator = Annotated[TokenHolder, Depends(_operator)]
Own = Annotated[TeamView, Depends(_team_view)]

_ID = r"^[A-Za-z0-9_-]{1,128}$"
Id = Annotated[str, Path(pattern=_ID)]
IdFilter = Annotated[str | None, Query(pattern=_ID)]
_KeyText = Annotated[str | None, Query(max_length=200, pattern=r"^[^\x00-\x1f]+$")]


async def _key(own: Own, key: _KeyText = None) -> str:
    """The request's idempotency key, or a random one.

    Repeats with one key take effect only once.
    """
    return within(own.holder.team, key or uuid.uuid4().hex)


async def _commission(own: Own, priority: Priority = "normal") -> Commission:
    return Commission(own.holder.team, priority)


async def _named_job(farm: Farm, own: Own, job: Id) -> Job:
    return await farm.prove(own.job(job))


async def _current_triage(request: Request, farm: Farm, own: Own) -> Triage:
    await farm.prove(farm.coordinator.triage.refresh())
    return own.triage_with(next(iter(request.path_params.values()), ""))


Key = Annotated[str, Depends(_key)]
Commissioned = Annotated[Commission, Depends(_commission)]
# These two are read from the ledger for each request: the job that the path names, and the bugs.
NamedJob = Annotated[Job, Depends(_named_job)]
Bugs = Annotated[Triage, Depends(_current_triage)]
