"""What every page shares: the templates, the headers, and failures shown as pages."""

import time
from collections.abc import Callable, Coroutine
from datetime import UTC, datetime
from typing import Any
from urllib.parse import parse_qs, quote

from fastapi import Request, Response
from fastapi.responses import RedirectResponse
from fastapi.routing import APIRoute
from jinja2 import PackageLoader

from winnow.farm.api.common import STATUS_OF, ApiError
from winnow.farm.api.ingest import Intake
from winnow.farm.jobs import NotFoundError
from winnow.farm.store.interface import StoreError, UnknownOutcomeError
from winnow.report.page.render import duration, make_environment
from winnow.trace.errors import BadInputError

MAX_FORM_BYTES = 2**16

# Values are escaped. Should one ever slip through, the browser will still run nothing of it.
HEADERS = {
    "Content-Security-Policy": "default-src 'none'; style-src 'self'; script-src 'self'; "
    "connect-src 'self'; img-src data:; form-action 'self'; base-uri 'none'; "
    "frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}


def _ago(unix_s: float) -> str:
    seconds = time.time() - unix_s
    return "just now" if seconds < 180 else f"{duration(seconds)} ago"


templates = make_environment(PackageLoader("winnow.farm.web"))
templates.filters |= {
    "ago": _ago,
    "utc": lambda unix_s: f"{datetime.fromtimestamp(unix_s, UTC):%Y-%m-%d %H:%M:%S} UTC",
}


def page(template: str, status: int = 200, **values: object) -> Response:
    text = templates.get_template(template).render(values)
    return Response(text.encode(errors="replace"), status, HEADERS, "text/html")


def see(path: str) -> Response:
    return RedirectResponse(path, 303, HEADERS)


async def form_of(request: Request) -> dict[str, list[str]]:
    intake: Intake = request.app.state.form_intake
    async with intake.body(request, MAX_FORM_BYTES) as data:
        return parse_qs(data.decode(errors="replace"))


class PageRoute(APIRoute):
    def get_route_handler(self) -> Callable[[Request], Coroutine[Any, Any, Response]]:
        handle = super().get_route_handler()

        async def handle_or_explain(request: Request) -> Response:
            try:
                return await handle(request)
            except (ApiError, BadInputError, StoreError) as error:
                if isinstance(error, ApiError) and error.code == "no-token":
                    wanted = request.url.path if request.method == "GET" else "/"
                    return see(f"/login?then={quote(wanted)}")
                return page("problem.html", _status_of(error), problem=str(error), visitor=None)

        return handle_or_explain


def _status_of(error: Exception) -> int:
    match error:
        case ApiError():
            return STATUS_OF[error.code]
        case UnknownOutcomeError():
            return STATUS_OF["unknown"]
        case StoreError():
            return STATUS_OF["refused"]
    return STATUS_OF["not-found" if isinstance(error, NotFoundError) else "bad-input"]
