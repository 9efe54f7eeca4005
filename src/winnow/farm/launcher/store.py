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
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from aiohttp import web

from winnow.farm.config import StoreConfig, load_config
from winnow.farm.launcher import server
from winnow.farm.launcher.addresses import StoreAddresses
from winnow.farm.launcher.blob_supervisor import BlobSupervisor
from winnow.farm.launcher.epochs import Fence, Start
from winnow.farm.launcher.run import ADDRESSES_EVERY_S
from winnow.farm.launcher.voter import Voter, free_bytes
from winnow.farm.launcher.watchdog import Watchdog, pulse
from winnow.farm.operate.ports import require_free
from winnow.farm.service import tls_context, until_signalled
from winnow.farm.store.calls import (
    PROTOCOL,
    SILENCE_S,
    STATUS_OF,
    Caller,
    Epoch,
    LedgerCall,
    Report,
    frames_in,
)
from winnow.farm.store.interface import MAX_APPEND_BYTES, StoreError
from winnow.farm.tasks import keep_running
from winnow.trace.errors import BadInputError

Body = TypeVar("Body")
Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]

_NO_LEAVE = "it takes no uploads, since too few of the first five answer it at their `ledger_port`"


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
    async with contextlib.AsyncExitStack() as stack:
        caller = await stack.enter_async_context(contextlib.aclosing(Caller(config.access)))
        is_voter = address in config.access.voters
        addresses = StoreAddresses(address, caller, folder / "addresses.json", config_path)
        await addresses.save()  # before anything else is on an empty disk
        voter = Voter(config, addresses, folder, caller) if is_voter else None
        blobs = BlobSupervisor(config.access, config_path, name, folder)
        application = _application(config, addresses, folder, blobs, voter)
        runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1)
        await runner.setup()
        stack.push_async_callback(runner.cleanup)
        tls = tls_context(config.identity)
        await web.TCPSite(runner, host, address.ledger_port, ssl_context=tls).start()
        if voter is None:
            duties = [_keep_pulsing(), _keep_checking_its_place(addresses, caller)]
        else:
            duties = [voter.run(), voter.keep_checking_its_place()]
        await keep_running(blobs.keep_running(addresses), blobs.keep_asking(), *duties)


async def _keep_checking_its_place(addresses: StoreAddresses, caller: Caller) -> None:
    """It is for a store that holds only files, which can be replaced like any other."""
    while True:
        await addresses.judge(await caller.reports(caller.access.voters))
        await addresses.save()
        await asyncio.sleep(ADDRESSES_EVERY_S)


async def _keep_pulsing() -> None:
    """Tells the watchdog once a second that this store is alive, so that it is not killed as stuck.

    It is for a store that holds only files. One that holds the replicated log reports its progress
    as it works on that.
    """
    while True:
        pulse()
        await asyncio.sleep(1)


def _application(
    config: StoreConfig,
    addresses: StoreAddresses,
    folder: Path,
    blobs: BlobSupervisor,
    voter: Voter | None,
) -> web.Application:
    address = addresses.own
    expected = f"Bearer {config.access.ledger_secret}".encode()

    @web.middleware
    async def guard(request: web.Request, handler: Handler) -> web.StreamResponse:
        given = request.headers.get("Authorization", "").encode(errors="replace")
        if not hmac.compare_digest(given, expected):
            return web.Response(status=401, text=f"{address.name} does not know that secret")
        try:
            return await handler(request)
        except StoreError as error:
            return web.Response(status=STATUS_OF.get(type(error), 500), text=str(error))

    async def report(_: web.Request) -> web.Response:
        has_leave = config.bucket is not None or time.monotonic() < addresses.sure_until_s
        complaint = blobs.complaint() or ("" if has_leave else _NO_LEAVE)
        own = Report(
            address.name,
            "serving",
            complaint or blobs.warning(),
            free_bytes(folder),
            config.reserve_bytes,
            in_touch=True,
            is_whole=not complaint,
            takes_blobs=has_leave and blobs.stock is not None and not blobs.stock.is_jammed,
            unix_s=time.time(),
            protocol=PROTOCOL,
        )
        own = addresses.describe(own)
        return _answer(voter.describe(own) if voter else own)

    application = web.Application(middlewares=[guard], client_max_size=2 * MAX_APPEND_BYTES)
    application.router.add_post("/report", report)
    if voter is not None:
        application.add_routes(_routes_of(voter))
    return application


def _routes_of(voter: Voter) -> web.RouteTableDef:
    routes = web.RouteTableDef()

    steps: dict[str, tuple[type, Callable[[Any], Awaitable[object]]]] = {
        "call": (LedgerCall, voter.call),
        "fence": (Fence, voter.fence),
        "reserve": (Epoch, voter.reserve),
        "start": (Start, voter.start),
    }

    @routes.post("/{step:call|fence|reserve|start}")
    async def take_step(request: web.Request) -> web.Response:
        kind, step = steps[request.match_info["step"]]
        return _answer(await step(await _body(request, kind)) or True)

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
