"""Signing in with one of the API's tokens, and signing out."""

import hmac
import re
from dataclasses import dataclass
from functools import partial
from importlib.resources import files
from typing import Annotated

from fastapi import APIRouter, Depends, Request, Response

from winnow.farm.frontend.api.common import Farm
from winnow.farm.frontend.api.connections import note_the_holder
from winnow.farm.frontend.api.intake import check_again_after_the_body
from winnow.farm.frontend.web import cookies
from winnow.farm.frontend.web.html import COOKIE, HEADERS, form_of, page, see
from winnow.farm.intake.shapes import ApiError
from winnow.farm.records.tokens import derived
from winnow.farm.storage.access.interface import StoreError
from winnow.report.page.render import stylesheet

_OWN_PATH = re.compile(r"(/|(/[A-Za-z0-9_-]+)+)(\?[!-~]*)?")
_FILES = files("winnow.farm.frontend.web") / "templates"
_STYLE = stylesheet() + (_FILES / "farm.css").read_text()
_SCRIPT = (_FILES / "live.js").read_text()
_STATIC_HEADERS = HEADERS | {"Cache-Control": "max-age=600"}

router = APIRouter(tags=["page"], include_in_schema=False)


@dataclass(frozen=True)
class Visitor:
    name: str
    may_change: bool
    form_secret: str  # goes into each form, so that another site cannot forge one

    def check(self, form: dict[str, list[str]]) -> None:
        """Refuses a form from a visitor who may only read, or from another site's page."""
        if not self.may_change:
            raise ApiError("not-allowed", f"the token {self.name!r} may only read")
        given = form.get("secret", [""])[0].encode(errors="replace")
        if not hmac.compare_digest(given, self.form_secret.encode()):
            raise ApiError(
                "not-allowed",
                "nothing was saved, since the form is not from this sign-in (load the page again)",
            )


async def _visitor(request: Request, farm: Farm) -> Visitor:
    check_again_after_the_body(request, partial(_visitor, request, farm))
    secret = request.headers.get("authorization", "").partition(" ")[2]
    cookie = request.cookies.get(COOKIE, "")
    holder, to_change = None, request.method != "GET"
    if secret:
        holder = await farm.identify_token(secret, request, to_change)
    elif cookie:
        look_up = partial(cookies.holder_of_cookie, farm, cookie)
        holder = await farm.identify(look_up, request, to_change)
    if holder is None:
        raise ApiError("no-token", "sign in first")
    note_the_holder(request, holder)
    return Visitor(holder.name, holder.right != "read", derived(secret or cookie, "form"))


Guest = Annotated[Visitor, Depends(_visitor)]


@router.get("/login")
async def login_form(then: str = "/", unsaved: bool = False) -> Response:
    return page("login.html", then=then, is_wrong=False, unsaved=unsaved, visitor=None)


@router.post("/login")
async def login(request: Request, farm: Farm) -> Response:
    form = await form_of(request)
    then = form.get("then", ["/"])[0]
    secret = form.get("token", [""])[0].strip()
    holder = await farm.identify_token(secret, request, to_change=False)
    if holder is None:
        return page("login.html", 401, then=then, is_wrong=True, unsaved=False, visitor=None)
    response = see(then if _OWN_PATH.fullmatch(then) else "/")
    response.set_cookie(
        COOKIE,
        cookies.new_cookie(farm, holder),
        cookies.LASTS_S,
        secure=request.url.scheme == "https",
        httponly=True,
        samesite="lax",  # so that a link in a chat message opens the page
    )
    return response


@router.post("/logout")
async def logout(request: Request, farm: Farm) -> Response:
    response, cookie = see("/login"), request.cookies.get(COOKIE, "")
    try:
        await farm.prove(farm.tokens.refresh())
        if cookies.holder_of_cookie(farm, cookie) is not None:
            await farm.tokens.sign_out(cookie)
    except (ApiError, StoreError) as error:
        problem = f"this browser is signed out, but a copy of its cookie would still work: {error}"
        response = page("problem.html", 503, problem=problem, visitor=None)
    response.delete_cookie(COOKIE)
    return response


@router.get("/static/style.css")
async def style() -> Response:
    return Response(_STYLE, headers=_STATIC_HEADERS, media_type="text/css")


@router.get("/static/live.js")
async def script() -> Response:
    return Response(_SCRIPT, headers=_STATIC_HEADERS, media_type="text/javascript")
