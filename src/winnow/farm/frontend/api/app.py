"""Puts the routes of the API and of the pages together, and gives every failure its status."""

from collections.abc import AsyncIterator, Iterable
from typing import Any

import msgspec
from fastapi import Depends, FastAPI, Request, Response
from fastapi.exceptions import RequestValidationError
from fastapi.openapi.utils import get_openapi
from starlette.exceptions import HTTPException

from winnow import __version__
from winnow.farm.config import Access, Token
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.frontend.api import admin, bugs, ingest, metrics, reading
from winnow.farm.frontend.api.common import Context, Farm
from winnow.farm.frontend.api.routing import DESCRIBED, answer, gives
from winnow.farm.frontend.web import pages, session
from winnow.farm.frontend.web.html import problem_page, wants_a_page
from winnow.farm.intake.desk import KeyInUseError
from winnow.farm.intake.shapes import STATUS_OF, ApiError, Problem, Ready
from winnow.farm.model.jobs import NotFoundError
from winnow.farm.records.changes import noting_changes
from winnow.farm.storage.access.interface import StoreError, UnknownOutcomeError
from winnow.trace.errors import BadInputError


def make_app(
    coordinator: Coordinator,
    tokens: Iterable[Token],
    max_trace_bytes: int,
    cookie_secret: str,
    rotation: str = "",
    access: Access | None = None,
    serves_only_its_owner: bool = False,
) -> FastAPI:
    # FastAPI's own pages of documentation are switched off, since they load scripts from elsewhere.
    app = FastAPI(
        docs_url=None,
        redoc_url=None,
        default_response_class=Response,
        redirect_slashes=False,
        dependencies=[Depends(_no_refusal_after_a_write)],
    )
    app.state.context = Context(
        coordinator, tokens, max_trace_bytes, cookie_secret, rotation, access, serves_only_its_owner
    )
    answers = gives(Ready)
    answers[200]["content"]["text/plain"] = {}  # with `as_metrics`
    app.get("/health", responses=answers)(health)
    for module in (ingest, reading, bugs, admin, metrics, pages, session):
        app.include_router(module.router)
    for kind in (ApiError, BadInputError, StoreError, RequestValidationError, HTTPException):
        app.add_exception_handler(kind, _report)
    app.openapi = lambda: _describe(app)  # type: ignore[method-assign]
    return app


async def _no_refusal_after_a_write() -> AsyncIterator[None]:
    with noting_changes() as changes:
        try:
            yield
        except (ApiError, StoreError) as error:
            is_refusal = isinstance(error, StoreError) or STATUS_OF[error.code] in (429, 503)
            if is_refusal and changes.has_written:
                raise UnknownOutcomeError(str(error)) from error
            raise


async def health(farm: Farm, as_metrics: bool = False) -> Response:
    """Whether this coordinator is up, and has read the farm's records lately. It needs no token.

    With `as_metrics` it tells Prometheus which stores serve, also while they have no quorum.
    """
    if as_metrics:
        return metrics.public_metrics(farm)
    if not farm.coordinator.is_current:
        raise farm.refusal("this coordinator has not been able to read the ledger")
    return answer(Ready(farm.coordinator.session))


async def _report(request: Request, error: Exception) -> Response:
    """Answers a request that has failed: with a page if it asked for one, and else in JSON."""
    problem = _as_api_error(request.app.state.context, error)
    status = error.status_code if isinstance(error, HTTPException) else STATUS_OF[problem.code]
    if wants_a_page(request):
        return problem_page(request, problem, status)
    text = str(problem).encode(errors="replace").decode()
    response = answer(Problem(problem.code, text), status)
    if isinstance(error, HTTPException):
        response.headers.update(error.headers or {})
    if problem.code in ("busy", "recovering"):
        response.headers["Retry-After"] = str(problem.retry_after_s)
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
    """The contents of /openapi.json."""
    description = get_openapi(title="Winnow", version=__version__, routes=app.routes)
    shapes = sorted(DESCRIBED, key=lambda shape: shape.__name__)
    _, schemas = msgspec.json.schema_components(shapes, ref_template="#/components/schemas/{name}")
    description["components"]["schemas"] = schemas
    return description
