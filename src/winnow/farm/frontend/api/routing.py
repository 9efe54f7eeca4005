"""Turns a function that takes and returns msgspec records into a route of the API.

    @router.post("/{bug}/edit")
    async def edit(bug: Id, wanted: BugEdit, ...) -> Bug:

A parameter that is a record, or `bytes`, is the request's body. What the function returns is sent
as JSON. Both types go into /openapi.json. FastAPI does the same for pydantic's models only.
Every route needs a token: one that may read for a GET, and one that may submit for anything else.
Every POST is safe to repeat with its key, as repeats.py explains.
"""

import inspect
from collections.abc import AsyncIterator, Callable
from functools import partial, wraps
from typing import Annotated, Any

import msgspec
from fastapi import APIRouter, Depends, Request, Response
from fastapi.responses import PlainTextResponse, StreamingResponse

from winnow.farm.frontend.api.common import MAY_READ, MAY_SUBMIT, Farm, Key
from winnow.farm.frontend.api.repeats import Listing, MayBeRepeated, Repeatable
from winnow.farm.intake.shapes import CampaignRequest, NightRequest, Problem, needs_room
from winnow.farm.runtime.vetting import vet
from winnow.trace.errors import BadInputError
from winnow.trace.flaws import FlawError
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import check_target
from winnow.trace.topologies.topology_file import check_topology

MAX_REQUEST_BYTES = 2**20
MAX_REQUEST_WITH_TARGET_BYTES = 100 * 2**20

# The records that /openapi.json refers to, and so must describe.
DESCRIBED: set[type] = set()


# A repeat of these can change nothing. A join's answer has a secret, which no log may have.
_HARMLESS_TO_REPEAT = ("/v1/jobs/{job}/cancel", "/v1/workers/join")


class JsonRouter(APIRouter):
    def __init__(self, prefix: str = "") -> None:
        super().__init__(prefix=prefix)
        self._listings: dict[
            type, Listing
        ] = {}  # the routes that take only `farm`, by their answer

    def add_api_route(self, path: str, endpoint: Callable[..., Any], **options: Any) -> None:
        @wraps(endpoint)
        async def respond(repeatable: Repeatable | None = None, **arguments: object) -> Response:
            serve = partial(endpoint, **arguments)
            if repeatable is not None:
                listing = self._listings.get(signature.return_annotation)
                serve = partial(repeatable.once, serve, arguments.get(body_name), listing)
            result = await serve()
            return result if isinstance(result, Response) else answer(result)

        signature = inspect.signature(endpoint)
        parameters, body_name = dict(signature.parameters), ""
        for name, parameter in parameters.items():
            if (shape := parameter.annotation) is bytes or isinstance(shape, msgspec.StructMeta):
                body, body_name = _body(shape, f"{self.prefix}{path}".removeprefix("/v1/")), name
                parameters[name] = parameter.replace(annotation=Annotated[shape, body])
                options["openapi_extra"] = takes(shape)
        saves_its_key = body_name and any(each.annotation == Key for each in parameters.values())
        is_safe = saves_its_key or f"{self.prefix}{path}" in _HARMLESS_TO_REPEAT
        if "POST" in options["methods"] and not is_safe:
            parameters["repeatable"] = inspect.Parameter(
                "repeatable", inspect.Parameter.KEYWORD_ONLY, annotation=MayBeRepeated
            )
        elif [*parameters] == ["farm"]:
            self._listings[signature.return_annotation] = endpoint
        vars(respond)["__signature__"] = inspect.Signature(list(parameters.values()))
        options["responses"] = gives(signature.return_annotation)
        options["dependencies"] = [MAY_READ if "GET" in options["methods"] else MAY_SUBMIT]
        super().add_api_route(path, respond, **options)


def _body(shape: type, path: str) -> Any:
    """A FastAPI dependency that reads and checks a request's body of the type `shape`.

    It refuses the request first if the stores could not save it.
    """

    async def read(request: Request, farm: Farm) -> AsyncIterator[object]:
        has_target = shape in (Target, CampaignRequest, NightRequest)
        limit = MAX_REQUEST_WITH_TARGET_BYTES if has_target else MAX_REQUEST_BYTES
        if needs_room(path):
            await farm.require_writable()
        else:
            await farm.prove(farm.tokens.refresh())
        limit = farm.max_trace_bytes if shape is bytes else limit
        is_search = path == "traces" and _is_an_ordinary_search(request)
        async with farm.intake.body(request, request.state.holder, limit, is_search) as data:
            yield data if shape is bytes else await vet(partial(_parse, shape=shape), data)

    return Depends(read, scope="function")  # the room is freed before the answer is sent


def _is_an_ordinary_search(request: Request) -> bool:
    query = request.query_params
    is_only_saved = query.get("minimize", "").lower() in ("false", "0")
    return not is_only_saved and query.get("priority") != "urgent"


def _parse(data: bytes, shape: type) -> object:
    try:
        wanted: object = msgspec.json.decode(data, type=shape)
        msgspec.msgpack.encode(wanted)  # JSON has integers that MessagePack has not
        match wanted:
            case Target():
                check_target(wanted)
            case CampaignRequest(target, topology):
                check_target(target)
                check_topology(topology)
            case NightRequest(target, topologies):
                check_target(target)
                for topology in topologies.values():
                    check_topology(topology)
    except (msgspec.DecodeError, FlawError, UnicodeError, OverflowError, RecursionError) as error:
        raise BadInputError(f"the request is not valid: {error}") from error
    return wanted


def answer(body: object, status: int = 200) -> Response:
    return Response(msgspec.json.encode(body), status, media_type="application/json")


def gives(shape: type) -> dict[int | str, dict[str, Any]]:
    """The OpenAPI description of a route's answers."""
    problem = {"description": "See `code` and `error`.", "content": _content_of(Problem)}
    return {200: {"content": _content_of(shape)}, "4XX": problem, 503: problem, 504: problem}


def takes(shape: type) -> dict[str, Any]:
    """The OpenAPI description of a request's body."""
    return {"requestBody": {"required": True, "content": _content_of(shape)}}


def _content_of(shape: type) -> dict[str, Any]:
    if shape is PlainTextResponse:
        return {"text/plain": {}}
    if shape in (bytes, StreamingResponse):
        return {"application/octet-stream": {"schema": {"type": "string", "format": "binary"}}}
    DESCRIBED.add(shape)
    return {"application/json": {"schema": {"$ref": f"#/components/schemas/{shape.__name__}"}}}
