"""The HTTP server with which one store saves and serves files, such as traces. `remote.py` is its
client.

It runs beside the store's NATS server, as a process of its own. It serves even while the store may
not vote on the replicated log, since whatever it gives out is checked against a hash and cannot be
out of date.
"""

import asyncio
import contextlib
import errno
import hmac
import logging
import os
import time
from collections.abc import AsyncIterator, Callable
from functools import partial
from http import HTTPStatus
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from winnow.farm.config import StoreConfig, load_config
from winnow.farm.model.pools import voice_of
from winnow.farm.runtime.service import tls_context
from winnow.farm.runtime.store_server import THE_FARM, note_the_caller, serving
from winnow.farm.runtime.tasks import AnyCoroutine, keep_running
from winnow.farm.storage.access.interface import (
    DamagedError,
    NoSuchBlobError,
    StoreError,
    UnavailableError,
)
from winnow.farm.storage.access.members import Members
from winnow.farm.storage.blobs.folder import BlobFolder, WasDeletedError
from winnow.farm.storage.blobs.handover import WORD_LASTS_S
from winnow.farm.storage.blobs.membership import MEMBERS_VARIABLE, following_the_launcher
from winnow.farm.storage.blobs.refill import Refill
from winnow.farm.storage.blobs.remote import (
    ECHO_BYTES,
    IDENTITY_HEADER,
    LEAVING_LASTS_S,
    MEMBERS_HEADER,
    NEARLY_FULL_HEADER,
    READ_BUFFER_BYTES,
    SILENCE_S,
    hash_of,
    remote_stores,
)
from winnow.farm.storage.blobs.repair import Repairer
from winnow.farm.storage.blobs.sealed import Key, WrongBytesError, checked, joined
from winnow.farm.storage.blobs.upgrading import follow_the_upgrade
from winnow.farm.storage.machines.gatekeeper import Gatekeeper, NotAdmittedError
from winnow.farm.storage.machines.shares import DiskQuotas, Slots
from winnow.trace.hashing import CHUNK_BYTES, Manifest

if TYPE_CHECKING:
    from winnow.farm.storage.blobs.bucket import BlobBucket

# How many uploads and downloads are served at once, since each holds a few chunks in memory. More
# wait for a slot. The two are counted apart, so that many workers fetching one large build cannot
# hold up a new trace.
SAVES_AT_ONCE = 64
READS_AT_ONCE = 256
# Each upload counts against a machine's quota as at least this size. Even a tiny blob takes an
# inode, and a file system has only one for about this many bytes.
LEAST_CHARGE_BYTES = 2**14
# A bucket does not say how much room it has, so quotas are worked out as if it had this much.
BUCKET_ROOM_BYTES = 2**40

_STATUS_OF = {
    WrongBytesError: HTTPStatus.BAD_REQUEST,
    NoSuchBlobError: HTTPStatus.NOT_FOUND,
    WasDeletedError: HTTPStatus.CONFLICT,
    DamagedError: HTTPStatus.GONE,
    UnavailableError: HTTPStatus.SERVICE_UNAVAILABLE,
    OSError: HTTPStatus.INSUFFICIENT_STORAGE,
}

logger = logging.getLogger(__name__)


class BlobServer:
    """The HTTP handlers of one store's blob server."""

    def __init__(
        self,
        config: StoreConfig,
        name: str,
        copies: "BlobFolder | BlobBucket",
        gatekeeper: Gatekeeper,
        quotas: DiskQuotas | None = None,
    ) -> None:
        self.repairer: Repairer | None = None
        self.refill: Refill | None = None
        self.members: Callable[[], Members] = partial(Members.of, config.access)
        self._identity = self.members().named(name).identity
        self._config = config
        self._name = name
        self._copies = copies
        self._gatekeeper = gatekeeper
        self._saves = Slots(SAVES_AT_ONCE)
        self._reads = Slots(READS_AT_ONCE)
        self._quotas = quotas or DiskQuotas()
        has_an_old_machine = self.members().named(name).is_a_replacement and config.bucket is None
        self._handover_until_s = time.monotonic() + WORD_LASTS_S if has_an_old_machine else 0.0
        self._leaving_until_s = 0.0

    @property
    def _is_leaving(self) -> bool:
        return time.monotonic() < self._leaving_until_s

    @property
    def _awaits_a_handover(self) -> bool:
        if self.refill is not None and self.refill.may_miss_blobs(self.members()):
            return True
        return time.monotonic() < self._handover_until_s

    def application(self) -> web.Application:
        application = web.Application(middlewares=[self._guard])
        application.on_response_prepare.append(self._sign)
        application.add_routes(
            [
                web.put("/{store}/copies/{key}", self._save),
                web.get("/{store}/blobs/{blob:[0-9a-f]{64}}", self._read),
                web.post("/{store}/small", self._read_small),
                web.post("/{store}/deletions", self._date_tombstones),
                web.post("/{store}/copies/{key}/confirm", self._confirm),
                web.delete("/{store}/copies/{key}", self._delete),
                web.put("/{store}/copies/{key}/unclaimed/{unix_s:[0-9]+}", self._mark_unclaimed),
                web.delete("/{store}/copies/{key}/unclaimed/{unix_s:[0-9]+}", self._drop_unclaimed),
                web.get("/{store}/listings/{prefix:[0-9a-f]{1,2}}", self._list),
                web.get("/{store}/stock", self._stock),
                web.get("/{store}/members", self._list_members),
                web.post("/{store}/handover", self._note_a_handover),
                web.post("/{store}/leaving", self._note_its_removal),
                web.post("/{store}/echo", self._echo),
                web.post("/{store}/rehearsal", self._rehearse),
            ]
        )
        return application

    @web.middleware
    async def _guard(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        machine = self._machine_of(request)
        note_the_caller(request, ("workers", voice_of(machine), machine) if machine else THE_FARM)
        # A worker runs other people's code. It can add a blob, and read one whose id it was told.
        for_workers = (self._save, self._read, self._echo, self._rehearse, self._list_members)
        if machine is not None and request.match_info.handler not in for_workers:
            raise web.HTTPForbidden(text="that password does not allow this")
        # An unknown call or a wrong store's name must not get a 404, since callers take that to
        # mean that the store has no copy of the blob.
        if request.match_info.http_exception is not None:
            raise web.HTTPBadRequest(text="there is no such call")
        if request.match_info["store"] != self._name:
            raise web.HTTPMisdirectedRequest(text=f"this is {self._name}")
        try:
            return await handler(request)
        except tuple(_STATUS_OF) as error:
            if isinstance(error, NoSuchBlobError) and self._awaits_a_handover:
                raise web.HTTPServiceUnavailable(text="an old machine may have a copy") from None
            status = next(status for kind, status in _STATUS_OF.items() if isinstance(error, kind))
            return web.Response(status=status, text=str(error))

    async def _sign(self, _: web.Request, response: web.StreamResponse) -> None:
        response.headers[IDENTITY_HEADER] = self._identity
        response.headers[MEMBERS_HEADER] = hash_of(self.members())
        if self._copies.is_nearly_full or self._is_leaving:
            response.headers[NEARLY_FULL_HEADER] = "1"

    async def _list_members(self, _: web.Request) -> web.Response:
        return web.Response(body=msgspec.json.encode(self.members()))

    async def _note_a_handover(self, request: web.Request) -> web.Response:
        self._handover_until_s = time.monotonic() + WORD_LASTS_S
        if "ended" in request.query and self.refill is not None:
            self.refill.end()
        return web.Response()

    async def _note_its_removal(self, _: web.Request) -> web.Response:
        self._leaving_until_s = time.monotonic() + LEAVING_LASTS_S
        return web.Response()

    def _require_to_be_staying(self) -> None:
        if self._is_leaving:
            raise web.HTTPServiceUnavailable(text="it is being removed")

    def _machine_of(self, request: web.Request) -> str | None:
        """Checks the request's password, and gives the worker's machine that it belongs to.

        Gives None for a store or a coordinator, and refuses the request if the password is unknown
        or revoked.
        """
        given = request.headers.get("Authorization", "").removeprefix("Bearer ")
        for password in (self._config.access.password, self._config.coordinator_password):
            if hmac.compare_digest(given.encode(errors="replace"), password.encode()):
                return None
        try:
            return self._gatekeeper.admit(given)
        except NotAdmittedError as error:
            raise web.HTTPForbidden(text=str(error)) from None

    async def _save(self, request: web.Request) -> web.Response:
        key, machine = _key_in(request), self._machine_of(request)
        if self.repairer is not None:
            self.repairer.uploads += 1
        self._require_to_be_staying()
        async with self._saves.taken_by(machine):
            pieces = checked(key.blob_id, self._while_admitted(request))
            if machine is None:
                await self._copies.save(key, pieces)
            else:
                await self._save_charged(machine, key, pieces)
        self._require_to_be_staying()  # since its last listing may have lacked this copy
        return web.Response()

    async def _while_admitted(self, request: web.Request) -> AsyncIterator[bytes]:
        """Gives the request's body, and checks the sender's key again at every piece.

        So a machine that is revoked during an upload cannot finish it, or keep other uploads
        waiting.
        """
        async for piece in _body_of(request):
            self._machine_of(request)
            yield piece

    async def _save_charged(self, machine: str, key: Key, pieces: AsyncIterator[bytes]) -> None:
        """Saves a worker's upload, and counts its bytes against the quota of its machine."""
        line = await anext(pieces)
        room_bytes = BUCKET_ROOM_BYTES
        if self._config.bucket is None:
            assert isinstance(self._copies, BlobFolder)
            # A copy that is here already costs nothing. Otherwise a put would need the quotas of
            # three stores to have come back at the same moment, and each try would use one up.
            if self._copies.has_a_file(key):
                with contextlib.suppress(StoreError):
                    await self._copies.confirm(key)
                    async for _ in pieces:
                        pass
                    return
            free_bytes = self._copies.free_bytes()
            # Open jobs must be able to end on a disk that is nearly full, so the quota is never a
            # part of less than the reserve.
            room_bytes = max(free_bytes - self._config.reserve_bytes, self._config.reserve_bytes)
        size_bytes = max(Manifest.decode(line).size_bytes, LEAST_CHARGE_BYTES)
        with self._quotas.charging(machine, size_bytes, room_bytes):
            await self._copies.save(key, joined(line, pieces))

    async def _read(self, request: web.Request) -> web.StreamResponse:
        first = request.query.get("first", "0")
        if not first.isdecimal() or len(first) > 10:
            raise web.HTTPBadRequest(text="`first` is the number of a chunk")
        reading = self._copies.read(request.match_info["blob"], int(first))
        slot = self._reads.taken_by(self._machine_of(request))
        async with slot, contextlib.aclosing(reading) as pieces:
            line = await anext(pieces)
            start, response = line + await anext(pieces, b""), web.StreamResponse()
            if int(first) + 1 >= len(Manifest.decode(line).chunks):
                # A caller that has all the bytes hangs up, unless it knows the answer to be over.
                response.content_length = len(start)
            try:
                await response.prepare(request)
                async with asyncio.timeout(SILENCE_S):
                    await response.write(start)
                async for chunk in pieces:
                    async with asyncio.timeout(SILENCE_S):
                        await response.write(chunk)
            except StoreError:
                # The answer has begun, so no error status can be sent. The caller finds the blob
                # short and asks for the rest. That request does get the error, since its first
                # chunk is read before its answer begins.
                pass
            except OSError:
                if request.transport is not None:
                    request.transport.abort()
            return response

    async def _read_small(self, request: web.Request) -> web.Response:
        assert isinstance(self._copies, BlobFolder)  # only stores that keep copies ask for this
        found = await asyncio.to_thread(self._copies.read_small, await _keys_in(request))
        return web.Response(body=msgspec.msgpack.encode(found))

    async def _date_tombstones(self, request: web.Request) -> web.Response:
        assert isinstance(self._copies, BlobFolder)
        deletions = await asyncio.to_thread(self._copies.deletions, await _keys_in(request))
        return web.Response(body=msgspec.msgpack.encode(deletions))

    async def _confirm(self, request: web.Request) -> web.Response:
        await self._copies.confirm(_key_in(request))
        self._require_to_be_staying()
        return web.Response()

    async def _delete(self, request: web.Request) -> web.Response:
        key, unix_s = _key_in(request), float(request.query.get("unix_s", "inf"))
        heir = Key.parse(f"{key.blob_id}.{request.query.get('heir')}")
        await self._copies.delete(key, unix_s, heir.generation if heir else None)
        return web.Response()

    async def _mark_unclaimed(self, request: web.Request) -> web.Response:
        assert isinstance(self._copies, BlobFolder)  # nothing is reclaimed from a bucket
        key, unix_s = _key_in(request), int(request.match_info["unix_s"])
        return web.json_response(await self._copies.mark_unclaimed(key, unix_s))

    async def _drop_unclaimed(self, request: web.Request) -> web.Response:
        assert isinstance(self._copies, BlobFolder)
        key, unix_s = _key_in(request), int(request.match_info["unix_s"])
        return web.json_response(await self._copies.drop_unclaimed(key, unix_s))

    async def _list(self, request: web.Request) -> web.Response:
        is_checked = self.repairer is None or self.repairer.is_checked
        is_checked &= not self._awaits_a_handover
        listing = await self._copies.listing(request.match_info["prefix"])
        listing = msgspec.structs.replace(
            listing, is_checked=is_checked, is_leaving=self._is_leaving
        )
        return web.Response(body=msgspec.json.encode(listing))

    async def _echo(self, request: web.Request) -> web.Response:
        with contextlib.suppress(asyncio.IncompleteReadError):
            async with asyncio.timeout(SILENCE_S):
                return web.Response(body=await request.content.readexactly(ECHO_BYTES))
        raise web.HTTPBadRequest(text="that is too short for an echo")

    async def _rehearse(self, request: web.Request) -> web.StreamResponse:
        wanted = request.query.get("bytes", "")
        if not wanted.isdecimal() or len(wanted) > 10 or int(wanted) > CHUNK_BYTES:
            raise web.HTTPBadRequest(text="`bytes` is at most the size of a chunk")
        response = web.StreamResponse()
        try:
            await response.prepare(request)
            async for _ in self._while_admitted(request):
                async with asyncio.timeout(SILENCE_S):
                    await response.write(b"\0")
            for _ in range(0, int(wanted), ECHO_BYTES):
                async with asyncio.timeout(SILENCE_S):
                    await response.write(bytes(ECHO_BYTES))
        except (OSError, web.HTTPForbidden):
            # To end the answer in good order would tell the caller that all had arrived.
            if request.transport is not None:
                request.transport.abort()
        return response

    async def _stock(self, request: web.Request) -> web.Response:
        stock = msgspec.structs.replace(
            await self._copies.stock("revisions" in request.query),
            is_jammed=self._saves.is_jammed(SILENCE_S),
            awaits_a_handover=self._awaits_a_handover,
            greedy=self._quotas.used_up(0.9),
        )
        if self._is_leaving:  # That changes each of its listings.
            revisions = {prefix: ~revision for prefix, revision in stock.revisions.items()}
            stock = msgspec.structs.replace(stock, has_room=False, revisions=revisions)
        if self.repairer is not None:
            stock = msgspec.structs.replace(
                stock,
                lacking=self.repairer.lacking,
                zones=self.repairer.zones,
                unheard=self.repairer.unheard,
                scarce=len(self.repairer.scarce or ()),
                lost=sum(self.repairer.lost.values()),
                is_checked=self.repairer.is_checked,
            )
        if self.refill is not None and self.refill.is_under_way:
            stock = msgspec.structs.replace(
                stock,
                is_refilling=True,
                began_with=self.refill.began_with,
                awaited=self.refill.awaited,
            )
        return web.Response(body=msgspec.json.encode(stock))


def _key_in(request: web.Request) -> Key:
    if (key := Key.parse(request.match_info["key"])) is None:
        raise web.HTTPBadRequest(text="that is no blob's id and generation")
    return key


async def _keys_in(request: web.Request) -> list[Key]:
    keys = msgspec.msgpack.decode(await request.read(), type=list[Key])
    return [*filter(None, map(Key.parse, map(str, keys)))]


async def _body_of(request: web.Request) -> AsyncIterator[bytes]:
    """Gives a request's body, and fails if it stalls, so that a frozen sender holds up no other
    upload.
    """
    while True:
        try:
            async with asyncio.timeout(SILENCE_S):
                piece = await request.content.readany()
        except TimeoutError:
            raise OSError(errno.ETIMEDOUT, "the upload stalled") from None
        if not piece:
            return
        yield piece


async def serve(config_path: Path, name: str, folder: Path) -> None:
    """Serves blobs until it is cancelled. `folder` is the store's own."""
    config = load_config(config_path, StoreConfig)
    if listed := os.environ.get(MEMBERS_VARIABLE):
        config.access = msgspec.json.decode(listed, type=Members).applied_to(config.access)
    (address,) = (store for store in config.access.stores if store.name == name)
    host, port = config.listen or address.host, address.blob_port
    gatekeeper = Gatekeeper(config.access, address, [folder, config_path.parent])
    quotas = DiskQuotas(folder / "quotas")
    async with contextlib.AsyncExitStack() as stack:
        stores = await stack.enter_async_context(remote_stores(config.access))
        members = following_the_launcher(stores, folder, config.access.farm_id)
        upkeep: list[Callable[[], AnyCoroutine]]
        if config.bucket is None:
            refill = Refill(folder / "blobs", members())
            copies = BlobFolder(folder / "blobs", config.reserve_bytes)
            server = BlobServer(config, name, copies, gatekeeper, quotas)
            server.repairer = repairer = Repairer(name, copies, stores)
            server.refill = refill
            upkeep = [repairer.keep_whole, copies.keep_trying_to_write]
            upkeep.append(partial(refill.run, name, stores, members, lambda: repairer.is_checked))
        else:
            from winnow.farm.storage.blobs.bucket import BlobBucket  # its library takes 16 MB

            bucket = BlobBucket(config.bucket, config.access.farm_id)
            server = BlobServer(config, name, bucket, gatekeeper, quotas)
            upkeep = [partial(bucket.keep_trying_to_write, name)]
            upkeep.append(partial(follow_the_upgrade, config.access, bucket.note_earlier_readers))
        server.members = gatekeeper.members = members
        tls, options = tls_context(config.identity), {"read_bufsize": READ_BUFFER_BYTES}
        await stack.enter_async_context(
            serving(server.application(), host, port, tls, shutdown_timeout=1.0, **options)
        )
        logger.info("%s serves blobs at %s:%d", name, host, port)
        await keep_running(gatekeeper.run(), quotas.keep_saving(), *(duty() for duty in upkeep))
