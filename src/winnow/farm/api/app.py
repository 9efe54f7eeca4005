"""Puts the routes together, and gives every failure its status."""

from collections.abc import Iterable
from typing import Any

import msgspec
from fastapi import FastAPI, Request, Response
from fastapi.exceptions import RequestValidationError
from fastapi.openapi.utils import get_openapi
from starlette.exceptions import HTTPException

from winnow import __version__
from winnow.farm.api import admin, bugs, builds, bundles, ingest, metrics, nights, reading
from winnow.farm.api.common import (
    DESCRIBED,
    STATUS_OF,
    ApiError,
    Context,
    Farm,
    answer,
    gives,
)
from winnow.farm.api.shapes import Problem, Ready
from winnow.farm.config import Token
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.frontend import KeyInUseError
from winnow.farm.jobs import NotFoundError
from winnow.farm.records.tokens import TokenBook
from winnow.farm.store.interface import StoreError, UnknownOutcomeError
from winnow.farm.web import pages, session
from winnow.farm.web.drawings import Drawings
from winnow.trace.errors import BadInputError

ROUTERS = (
    ingest.router,
    reading.router,
    bugs.router,
    builds.router,
    bundles.router,
    nights.router,
    admin.router,
    metrics.router,
    pages.router,
    session.router,
)


def make_app(coordinator: Coordinator, tokens: Iterable[Token], max_trace_bytes: int) -> FastAPI:
    # The pages that FastAPI offers load their scripts from elsewhere.
    app = FastAPI(
        docs_url=None, redoc_url=None, default_response_class=Response, redirect_slashes=False
    )
    ledger = coordinator.storage.ledger
    app.state.context = Context(coordinator, TokenBook(ledger, tokens), coordinator.roster)
    app.state.intake = ingest.Intake(max_trace_bytes)
    # Anyone may post to the sign-in form, and must not take the room that traces need.
    app.state.form_intake = ingest.Intake(0)
    app.state.drawings = Drawings(coordinator)
    app.get("/health", responses=gives(Ready))(health)
    for router in ROUTERS:
        app.include_router(router)
    for kind in (ApiError, BadInputError, StoreError, RequestValidationError, HTTPException):
        app.add_exception_handler(kind, _report)
    app.openapi = lambda: _describe(app)  # type: ignore[method-assign]
    return app


async def health(farm: Farm) -> Response:
    """Whether this coordinator is up, and has read the ledger lately. It needs no token."""
    if not farm.coordinator.is_current:
        raise farm.refusal("this coordinator has not been able to read the ledger")
    return answer(Ready(farm.coordinator.session))


async def _report(request: Request, error: Exception) -> Response:
    problem = _as_api_error(request.app.state.context, error)
    status = error.status_code if isinstance(error, HTTPException) else STATUS_OF[problem.code]
    text = str(problem).encode(errors="replace").decode()
    response = answer(Problem(problem.code, text), status)
    if isinstance(error, HTTPException):
        response.headers.update(error.headers or {})
    if problem.code in ("busy", "recovering"):
        response.headers["Retry-After"] = "1"
    if problem.code == "no-token":
        response.headers["WWW-Authenticate"] = "Bearer"
    return response


def _as_api_error(context: Context, error: Exception) -> ApiError:
    match error:
        case ApiError():
            return error
        case UnknownOutcomeError():
            return ApiError("unknown", f"{error} (repeat the request with the same key)")
        case StoreError():
            return context.refusal(str(error))
        case KeyInUseError():
            return ApiError("key-in-use", str(error))
        case NotFoundError():
            return ApiError("not-found", str(error))
        case RequestValidationError():
            flaws = (f"{flaw['loc'][-1]}: {flaw['msg']}" for flaw in error.errors())
            return ApiError("bad-input", "; ".join(flaws))
        case HTTPException():
            text = f"{error.detail} (/openapi.json describes what there is)"
            return ApiError("not-found" if error.status_code == 404 else "bad-input", text)
    return ApiError("bad-input", str(error))


def _describe(app: FastAPI) -> dict[str, Any]:
    description = get_openapi(title="Winnow", version=__version__, routes=app.routes)
    shapes = sorted(DESCRIBED, key=lambda shape: shape.__name__)
    _, schemas = msgspec.json.schema_components(shapes, ref_template="#/components/schemas/{name}")
    description["components"]["schemas"] = schemas
    return description
