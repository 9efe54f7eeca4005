"""The main program of a store.

It serves the HTTP port for the farm's replicated log, takes part in that log's consensus, and runs
the server that holds traces and other files.
"""

import asyncio
import contextlib
import hmac
import logging
import os
import time
from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from aiohttp import web

from winnow.farm.config import Access, StoreAddress, StoreConfig, load_config
from winnow.farm.runtime import store_server
from winnow.farm.runtime.ports import require_free
from winnow.farm.runtime.service import tls_context, until_signalled
from winnow.farm.runtime.tasks import keep_running
from winnow.farm.storage.access.calls import (
    OTHER_RELEASE,
    PROTOCOL,
    PROTOCOL_HEADER,
    SILENCE_S,
    STATUS_OF,
    STORE_HEADER,
    Caller,
    Epoch,
    LedgerCall,
    Report,
    frames_in,
)
from winnow.farm.storage.access.interface import MAX_APPEND_BYTES, StoreError, UnavailableError
from winnow.farm.storage.access.members import Members
from winnow.farm.storage.access.websockets import OVER_WEBSOCKETS
from winnow.farm.storage.ledger import server
from winnow.farm.storage.ledger.arrival import members_to_start_with, own_address
from winnow.farm.storage.ledger.blob_supervisor import BlobSupervisor
from winnow.farm.storage.ledger.bus_server import BusServer
from winnow.farm.storage.ledger.convener import keep_convening
from winnow.farm.storage.ledger.disk import Disk, free_bytes
from winnow.farm.storage.ledger.epochs import Fence, Start
from winnow.farm.storage.ledger.follower import LeaderOrder
from winnow.farm.storage.ledger.greeter import Hello
from winnow.farm.storage.ledger.place import StorePlace
from winnow.farm.storage.ledger.voter import Voter
from winnow.farm.storage.ledger.watchdog import Watchdog
from winnow.trace.errors import BadInputError

Body = TypeVar("Body")
Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]

# An order has decided batches and a proposed one, each of which may run over by one call.
MAX_BODY_BYTES = 16 * MAX_APPEND_BYTES
# An idle WebSocket is closed after this long, since the machine at its other end may be gone.
IDLE_S = 60.0


async def serve(config_path: Path, name: str, folder: Path) -> None:
    config = load_config(config_path, StoreConfig)
    stores = {store.name: store for store in config.access.stores}
    if name not in stores:
        raise BadInputError(f"{config_path}: no store is named {name} ({', '.join(stores)} are)")
    address, folder = stores[name], folder.absolute()
    host = config.listen or address.host
    server.find_binary(config)
    # This check also keeps a second launcher from running on the same store.
    require_free(host, address)
    os.umask(0o077)

    def serving(application: web.Application) -> AbstractAsyncContextManager[None]:
        port, tls = address.ledger_port, tls_context(config.identity)
        return store_server.serving(application, host, port, tls, shutdown_timeout=0.1)

    members = await members_to_start_with(
        config,
        name,
        folder,
        lambda told: serving(_application_with_no_record(config, address, folder, told)),
    )
    address = own_address(address, members)
    async with contextlib.AsyncExitStack() as stack:
        caller = await stack.enter_async_context(contextlib.aclosing(Caller(config.access)))
        caller.learn(members)
        place = StorePlace(address, caller, folder)
        blobs = BlobSupervisor(config.access, config_path, name, folder)
        blobs.members = lambda: caller.members
        # The blob server of a store that has gone back in time has gone back with it.
        voter = Voter(place, Disk(folder, config.access.farm_id), caller, blobs.restart)
        bus = BusServer(config, place, caller, voter.greeter)

        def report() -> Report:
            complaint = blobs.complaint() or (bus.complaint() if place.is_a_voter else "")
            own = Report(
                name,
                "serving" if bus.has_ever_answered or not place.is_a_voter else "catching-up",
                complaint or blobs.warning(),
                free_bytes(folder),
                config.reserve_bytes,
                in_touch=True,
                is_whole=not complaint,
                takes_blobs=blobs.stock is not None and blobs.stock.takes_uploads,
                unix_s=time.time(),
                protocol=PROTOCOL,
                identity=address.identity,
                process=place.process,
                members=caller.members,
            )
            return voter.describe(own) if place.is_a_voter or place.objection else own

        await stack.enter_async_context(serving(ledger_application(place, caller, voter, report)))
        await place.check_its_address()
        await keep_running(
            place.run(),
            voter.run(),
            keep_convening(voter, place, caller),
            bus.run(),
            blobs.keep_running(place.may_serve, lambda: bool(place.objection)),
            blobs.keep_asking(),
        )


def _application_with_no_record(
    config: StoreConfig, address: StoreAddress, folder: Path, told: list[Members]
) -> web.Application:
    reason = f"it waits for {config.access.quorum} voters to answer, to hear the farm's members"
    report = Report(
        address.name,
        "waiting",
        reason,
        free_bytes(folder),
        config.reserve_bytes,
        protocol=PROTOCOL,
        is_unread=True,
        identity=address.identity,
    )

    async def answer(request: web.Request) -> web.Response:
        _require_the_secret(request, config.access, address)
        if request.path != "/report":
            raise web.HTTPServiceUnavailable(text=f"{address.name} will not do: {reason}")
        if request.headers.get(PROTOCOL_HEADER) == str(PROTOCOL):
            told.append(await _body(request, Members))
        return _answer(report)

    async def hang_up(_: web.Request, response: web.StreamResponse) -> None:
        """A connection outlives this server if it is still in its TLS handshake as that ends."""
        response.force_close()
        response.headers["Connection"] = "close"

    application = web.Application()
    application.on_response_prepare.append(hang_up)
    application.router.add_route("*", "/{step}", answer)
    return application


def _require_the_secret(request: web.Request, access: Access, own: StoreAddress) -> None:
    given = request.headers.get("Authorization", "").encode(errors="replace")
    if not hmac.compare_digest(given, f"Bearer {access.ledger_secret}".encode()):
        raise web.HTTPUnauthorized(text=f"{own.name} does not know that secret")
    store_server.note_the_caller(request, store_server.THE_FARM)


def ledger_application(
    place: StorePlace, caller: Caller, voter: Voter, report: Callable[[], Report]
) -> web.Application:
    address = place.own

    @web.middleware
    async def guard(request: web.Request, handler: Handler) -> web.StreamResponse:
        _require_the_secret(request, caller.access, address)
        is_same_protocol = request.headers.get(PROTOCOL_HEADER) == str(PROTOCOL)
        try:
            if request.path == "/report":
                # Anyone gets a report, since it tells the caller what it is out of step with.
                if is_same_protocol:
                    caller.learn(await _body(request, Members))
            elif not is_same_protocol:
                raise UnavailableError(f"{address.name} will not do: {OTHER_RELEASE}")
            elif request.headers.get(STORE_HEADER) != address.identity or place.objection:
                raise UnavailableError(f"another machine is {address.name}")
            return await handler(request)
        except StoreError as error:
            return web.Response(status=STATUS_OF.get(type(error), 500), text=str(error))

    async def give_report(_: web.Request) -> web.Response:
        return _answer(report())

    async def give_status(members: Members) -> Report:
        caller.learn(members)
        return report()

    application = web.Application(middlewares=[guard], client_max_size=MAX_BODY_BYTES)
    application.router.add_post("/report", give_report)
    application.add_routes(_routes_of(voter, place, give_status))
    return application


def _routes_of(
    voter: Voter, place: StorePlace, give_status: Callable[[Members], Awaitable[Report]]
) -> web.RouteTableDef:
    routes = web.RouteTableDef()

    steps: dict[str, tuple[type, Callable[[Any], Awaitable[object]]]] = {
        "call": (LedgerCall, voter.call),
        "order": (LeaderOrder, voter.obey),
        "hello": (Hello, voter.greeter.answer),
        "status": (Members, give_status),
        "admit": (StoreAddress, voter.admit),
        "fence": (Fence, voter.fence),
        "reserve": (Epoch, voter.reserve),
        "start": (Start, voter.start),
    }

    @routes.post("/{step:call|admit|fence|reserve|start}")
    async def take_step(request: web.Request) -> web.Response:
        kind, step = steps[request.match_info["step"]]
        return _answer(await step(await _body(request, kind)) or True)

    @routes.get(f"/{{step:{'|'.join(OVER_WEBSOCKETS)}}}")
    async def take_steps(request: web.Request) -> web.StreamResponse:
        kind, step = steps[request.match_info["step"]]
        caller = web.WebSocketResponse(receive_timeout=IDLE_S, max_msg_size=MAX_BODY_BYTES)
        with contextlib.suppress(OSError):
            await caller.prepare(request)
            while (message := await caller.receive()).type is web.WSMsgType.BINARY:
                try:
                    if place.objection:
                        raise UnavailableError(f"another machine is {place.own.name}")
                    answer = await step(msgspec.msgpack.decode(message.data, type=kind))
                    await caller.send_bytes(msgspec.msgpack.encode(answer))
                except UnavailableError as error:
                    await caller.send_str(str(error))
        return caller if caller.prepared else web.Response()

    @routes.post("/snapshot")
    async def snapshot(request: web.Request) -> web.StreamResponse:
        response = web.StreamResponse()
        async with contextlib.aclosing(voter.copy.snapshot(await _body(request, int))) as frames:
            async for frame in frames:
                # A reader that is paused must not keep SQLite from trimming its log for ever.
                async with asyncio.timeout(SILENCE_S):
                    await response.prepare(request)
                    await response.write(frame)
        return response

    @routes.post("/adopt")
    async def adopt(request: web.Request) -> web.Response:
        frames = frames_in(request.content)
        await voter.adopt(msgspec.msgpack.decode((await anext(frames))[4:], type=Epoch), frames)
        return _answer(True)

    return routes


async def _body(request: web.Request, kind: type[Body]) -> Body:
    return msgspec.msgpack.decode(await request.read(), type=kind)


def _answer(record: object) -> web.Response:
    return web.Response(body=msgspec.msgpack.encode(record))


def run_store(config_path: Path, name: str, folder: Path) -> None:
    """Runs a store under its watchdog, and returns after SIGTERM or SIGINT."""
    logging.basicConfig(level=logging.INFO, format=f"%(asctime)s {name}: %(message)s")
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    Watchdog(lambda: asyncio.run(until_signalled(serve(config_path, name, folder)))).run()
