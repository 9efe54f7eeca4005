"""What every route may use: the coordinator, tokens, and the way to answer or to refuse."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial
from typing import Annotated, Any, TypeVar, get_args

import msgspec
from fastapi import Depends, Request, Response
from fastapi.security import HTTPAuthorizationCredentials, HTTPBearer

from winnow.farm.api.shapes import Code, Problem
from winnow.farm.config import Right
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.records.roster import Roster
from winnow.farm.records.tokens import TokenBook, TokenHolder
from winnow.farm.store.interface import StoreError

STATUS_OF: dict[Code, int] = {
    "bad-input": 400,
    "no-token": 401,
    "not-allowed": 403,
    "not-found": 404,
    "key-in-use": 409,
    "too-large": 413,
    "busy": 429,
    "recovering": 503,
    "refused": 503,
    "unknown": 504,
}

# A refusal must reach the user within 5 s, the start of the command included.
PROOF_PATIENCE_S = 3.0
DOUBTFUL_PROOF_PATIENCE_S = 1.0

# The records that the OpenAPI description refers to.
DESCRIBED: set[type] = set()

Result = TypeVar("Result")


class ApiError(Exception):
    def __init__(self, code: Code, text: str) -> None:
        super().__init__(text)
        self.code = code


@dataclass(frozen=True)
class Context:
    coordinator: Coordinator
    tokens: TokenBook
    roster: Roster

    def unix_s(self) -> float:
        return self.coordinator.storage.ledger.unix_s()

    async def identify(
        self, look_up: Callable[[], TokenHolder | None], to_change: bool
    ) -> TokenHolder | None:
        """Reads the ledger only if it must, so that the farm's state shows without a quorum.

        Until it has read the ledger once, a coordinator cannot tell which tokens in its file have
        been revoked, so it lets nobody in.
        """
        tokens, holder = self.tokens, look_up()
        if holder is not None and (tokens.is_fresh or (tokens.was_ever_read and not to_change)):
            return holder
        try:
            await self.prove(tokens.refresh())
        except ApiError:
            if not tokens.was_ever_read or (holder is not None and to_change):
                raise
        return look_up()

    async def prove(self, proof: Awaitable[Result]) -> Result:
        """Waits briefly for storage, and otherwise says why not. `proof` must change nothing."""
        health = self.coordinator.storage.health
        patience_s = DOUBTFUL_PROOF_PATIENCE_S if health().refusal else PROOF_PATIENCE_S
        try:
            async with asyncio.timeout(patience_s):
                return await proof
        except (StoreError, TimeoutError) as error:
            raise self.refusal(str(error) or "the stores do not answer") from error

    def refusal(self, text: str) -> ApiError:
        known_reason = self.coordinator.storage.health().refusal
        return ApiError("refused", known_reason) if known_reason else ApiError("recovering", text)


async def _context(request: Request) -> Context:
    context: Context = request.app.state.context
    return context


Farm = Annotated[Context, Depends(_context)]
_Credentials = Annotated[HTTPAuthorizationCredentials | None, Depends(HTTPBearer(auto_error=False))]


def _holder_of(right: Right) -> Callable[..., Awaitable[TokenHolder]]:
    rights = get_args(Right)

    async def check(farm: Farm, credentials: _Credentials) -> TokenHolder:
        token = None
        if credentials is not None:
            look_up = partial(farm.tokens.by_secret, credentials.credentials)
            token = await farm.identify(look_up, to_change=right != "read")
        if token is None:
            raise ApiError("no-token", "the token is missing or wrong (set WINNOW_TOKEN)")
        if rights.index(token.right) < rights.index(right):
            raise ApiError("not-allowed", f"the token {token.name!r} may not {right}")
        return token

    return check


Reader = Annotated[TokenHolder, Depends(_holder_of("read"))]
Submitter = Annotated[TokenHolder, Depends(_holder_of("submit"))]
Admin = Annotated[TokenHolder, Depends(_holder_of("admin"))]


def answer(body: object, status: int = 200) -> Response:
    return Response(msgspec.json.encode(body), status, media_type="application/json")


def content_of(shape: type) -> dict[str, Any]:
    """For the OpenAPI description. `bytes` stands for a trace file."""
    if shape is bytes:
        return {"application/octet-stream": {"schema": {"type": "string", "format": "binary"}}}
    DESCRIBED.add(shape)
    return {"application/json": {"schema": {"$ref": f"#/components/schemas/{shape.__name__}"}}}


def gives(shape: type) -> dict[int | str, dict[str, Any]]:
    problem = {"description": "See `code` and `error`.", "content": content_of(Problem)}
    return {200: {"content": content_of(shape)}, "4XX": problem, 503: problem, 504: problem}


def takes(shape: type) -> dict[str, Any]:
    return {"requestBody": {"required": True, "content": content_of(shape)}}
