"""What every page shares: the templates, the headers, and failures shown as pages."""

import time
from datetime import UTC, datetime
from urllib.parse import parse_qs, quote

from fastapi import Request, Response
from fastapi.responses import RedirectResponse
from jinja2 import PackageLoader

from winnow.farm.frontend.api.intake import SMALL_BYTES, whole_body
from winnow.farm.intake.shapes import ApiError
from winnow.report.page.render import duration, make_environment

COOKIE = "winnow"

# The templates escape every value. Should some markup get past that, the browser will not run it.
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


templates = make_environment(PackageLoader("winnow.farm.frontend.web"))
templates.filters |= {
    "ago": _ago,
    "utc": lambda unix_s: f"{datetime.fromtimestamp(unix_s, UTC):%Y-%m-%d %H:%M:%S} UTC",
}


def page(template: str, status: int = 200, **values: object) -> Response:
    text = templates.get_template(template).render(values)
    return Response(text.encode(errors="replace"), status, HEADERS, "text/html")


def see(path: str) -> Response:
    """Sends the browser on to another page."""
    return RedirectResponse(path, 303, HEADERS)


async def form_of(request: Request) -> dict[str, list[str]]:
    """The fields of a posted form. Those that were left empty are missing."""
    return parse_qs((await whole_body(request, SMALL_BYTES)).decode(errors="replace"))


def problem_page(request: Request, problem: ApiError, status: int) -> Response:
    """Says why a page cannot be shown, or sends a visitor who has no token to the sign-in form."""
    if problem.code == "no-token":
        wanted = f"{request.url.path}?{request.url.query}".removesuffix("?")
        unsaved = "" if request.method == "GET" else "&unsaved=true"
        return see(f"/login?then={quote(wanted)}{unsaved}")
    is_refused = request.method == "POST" and problem.code != "unknown"
    return page(
        "problem.html",
        status,
        problem=str(problem),
        is_unsaved=is_refused and "nothing was saved" not in str(problem),
        visitor=None,
        has_cookie=COOKIE in request.cookies,
    )


def wants_a_page(request: Request) -> bool:
    """Whether this request is for a page, or is a browser's for an address that does not exist."""
    if route := request.scope.get("route"):
        return "page" in getattr(route, "tags", ())
    is_of_the_api = request.url.path.startswith("/v1/")
    return "text/html" in request.headers.get("accept", "") and not is_of_the_api
