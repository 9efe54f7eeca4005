"""The roll call: signed datagrams by which launchers hear of each other, even with NATS down.

A running store stamps its disk several times a second, with a number that only rises. Calls and
answers carry the highest stamp known for each store, so a disk that comes back old is given away by
whoever remembers a later stamp. Launchers and coordinators call, and launchers answer.
"""

import asyncio
import contextlib
import hashlib
import hmac
import math
import secrets
import socket
import time
from collections.abc import Callable, Sequence
from typing import Any, Literal

import msgspec
from msgspec import Struct

from winnow.farm.config import Access, StoreAddress

# After this long without an answer, a store counts as unreachable.
FRESH_S = 2.0
RESOLVE_EVERY_S = 5.0

State = Literal["waiting", "catching-up", "serving"]


class Leap(Struct, frozen=True, array_like=True):
    """A store started on its own disk while another was silent. It made no stamp between these."""

    last_stamp: int
    next_stamp: int


class Report(Struct, frozen=True):
    """What a launcher says of its own store."""

    name: str
    state: State  # while waiting, its server is not running
    detail: str = ""
    intact: bool = False  # its disk has forgotten nothing, as far as anyone has said
    leaps: tuple[Leap, ...] = ()
    free_bytes: int = 0
    reserve_bytes: int = 0
    in_touch: bool = False  # its server has routes to enough others for a quorum
    positions: dict[str, int] = {}  # the last sequence number of each stream
    applied_terms: dict[str, int] = {}  # for each stream, a Raft term of which it applied an entry
    behind: tuple[str, ...] = ()  # the streams whose replicas are not known to be current
    leads: tuple[str, ...] = ()
    wants_restart: bool = False
    damaged: tuple[str, ...] = ()  # the streams whose replicas are due to be fetched afresh
    ledger_lost: int = 0  # the last message of the ledger of which it could find no copy anywhere

    @property
    def nearly_full(self) -> bool:
        return self.free_bytes < self.reserve_bytes

    @property
    def is_serving(self) -> bool:
        return self.state == "serving" and self.in_touch

    @property
    def is_whole(self) -> bool:
        faults = (self.behind, self.damaged, self.wants_restart, self.ledger_lost)
        return self.is_serving and not any(faults)


class _Datagram(Struct, frozen=True):
    nonce: str  # an answer repeats the call's, so an old answer cannot be played again
    stamps: dict[str, int]
    report: Report | None = None  # None in a call
    vouches: frozenset[str] = frozenset()


class RollCall(asyncio.DatagramProtocol):
    def __init__(
        self,
        access: Access,
        stores: Sequence[StoreAddress],
        stamps: dict[str, int],
        own_report: Callable[[], Report] | None = None,
    ) -> None:
        self.stamps = stamps
        # The stores for which this caller's silence about a later stamp means something.
        self.vouches: set[str] = set()
        self._vouched_at_s: dict[str, float] = {}
        self._key = f"{access.farm_id} {access.roll_call_secret}".encode()
        self._stores = stores
        self._own_report = own_report
        self._transport: asyncio.DatagramTransport | None = None
        self._addresses: dict[str, Any] = {}
        self._calls: dict[str, float] = {}  # when each recent nonce was sent
        self._heard: dict[str, tuple[float, Report]] = {}

    def reports(self) -> dict[str, Report]:
        """From the stores that answered a recent call."""
        since_s = time.monotonic() - FRESH_S
        return {name: report for name, (at_s, report) in self._heard.items() if at_s > since_s}

    def serving(self) -> dict[str, Report]:
        return {name: report for name, report in self.reports().items() if report.is_serving}

    def is_vouched_for(self, name: str) -> bool:
        return time.monotonic() - self._vouched_at_s.get(name, -math.inf) < FRESH_S

    async def open(self, host: str | None = None, port: int = 0) -> None:
        is_ipv6 = ":" in (host or self._stores[0].host)
        self._transport, _ = await asyncio.get_running_loop().create_datagram_endpoint(
            lambda: self,
            local_addr=(host or _caller_address(self._stores), port),
            family=socket.AF_INET6 if is_ipv6 else socket.AF_INET,
        )

    async def run(self, every_s: float) -> None:
        assert self._transport is not None
        with contextlib.closing(self._transport):
            async with asyncio.TaskGroup() as tasks:
                for store in self._stores:
                    tasks.create_task(self._keep_resolving(store))
                while True:
                    await asyncio.sleep(every_s)
                    self._call()

    def datagram_received(self, data: bytes, addr: Any) -> None:
        signature, body = data[:32], data[32:]
        if not hmac.compare_digest(signature, self._sign(body)):
            return
        datagram = msgspec.msgpack.decode(body, type=_Datagram)
        for name, stamp in datagram.stamps.items():
            self.stamps[name] = max(stamp, self.stamps.get(name, 0))
        self._vouched_at_s |= dict.fromkeys(datagram.vouches, time.monotonic())
        if datagram.report is None:
            if self._own_report is not None:
                self._send(_Datagram(datagram.nonce, self.stamps, self._own_report()), addr)
        elif (called_s := self._calls.get(datagram.nonce)) is not None:
            name = datagram.report.name
            if name not in self._heard or self._heard[name][0] <= called_s:
                self._heard[name] = (called_s, datagram.report)

    def _call(self) -> None:
        now_s = time.monotonic()
        self._calls = {nonce: at_s for nonce, at_s in self._calls.items() if at_s > now_s - FRESH_S}
        call = _Datagram(secrets.token_hex(8), self.stamps, vouches=frozenset(self.vouches))
        self._calls[call.nonce] = now_s
        for address in self._addresses.values():
            self._send(call, address)

    def _send(self, datagram: _Datagram, address: Any) -> None:
        assert self._transport is not None
        body = msgspec.msgpack.encode(datagram)
        self._transport.sendto(self._sign(body) + body, address)

    def _sign(self, body: bytes) -> bytes:
        return hmac.digest(self._key, body, hashlib.sha256)

    async def _keep_resolving(self, store: StoreAddress) -> None:
        """A machine that is replaced keeps its name, but perhaps not its address."""
        assert self._transport is not None
        family = self._transport.get_extra_info("socket").family
        while True:
            with contextlib.suppress(OSError):
                found = await asyncio.get_running_loop().getaddrinfo(
                    store.host, store.roll_call_port, family=family, type=socket.SOCK_DGRAM
                )
                if self._addresses.get(store.name) != found[0][4]:
                    self._addresses[store.name] = found[0][4]
                    self._call()
            await asyncio.sleep(RESOLVE_EVERY_S)


def _caller_address(stores: Sequence[StoreAddress]) -> str:
    if all(store.host == "127.0.0.1" for store in stores):
        return "127.0.0.1"
    return "::" if ":" in stores[0].host else "0.0.0.0"
