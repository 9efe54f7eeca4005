"""Checks workers' keys for one store's blob server and its NATS server.

Stores learn from the farm's replicated log which machines have been revoked. One that has not been
able to read that list lately lets no worker in, so that neither a restart nor a partition undoes a
revocation.

NATS asks this module about each worker that logs in (its "auth callout"). The answer confines the
connection to the subjects that carry its own machine's identity. So a coordinator can tell from the
subject which machine a message is from, and no machine hears the orders of another.
"""

import asyncio
import base64
import binascii
import contextlib
import hashlib
import json
import logging
import math
import random
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from nats.aio.client import Client
from nats.aio.msg import Msg

from winnow.farm.config import Access, StoreAddress
from winnow.farm.runtime.tasks import keep_running
from winnow.farm.runtime.ticks import next_tick
from winnow.farm.storage.access import floods
from winnow.farm.storage.access.bus import BEACON, CONNECTION_ERRORS, dial, hang_up
from winnow.farm.storage.access.calls import Caller, LedgerCall, Read, Reply, Write
from winnow.farm.storage.access.interface import EMPTY, StoreError
from winnow.farm.storage.access.members import Members
from winnow.farm.storage.machines.keys import REVOKED_LOG, Revoked, machine_proved_by
from winnow.farm.storage.machines.revocation_files import RevocationFiles

READ_EVERY_S = 2.0
RETRY_S = 0.2
CHECK_EVERY_S = 0.5
# A store lets workers in for this long after it last read the list of revoked machines. That is
# longer than an election, during which the list cannot be read and workers should carry on.
LIST_LASTS_S = 30.0
# After a revocation, the connections are checked this many times. That outlasts any login that had
# been answered just before it.
CHECKS_AFTER_A_REVOCATION = 25
MOST_CONNECTIONS = 2**16  # that a NATS server takes

logger = logging.getLogger(__name__)


class NotAdmittedError(Exception):
    """A worker's key is refused. The error's text says why."""


class Gatekeeper:
    """Decides which workers may connect to one store, for its files and for its NATS messaging."""

    def __init__(self, access: Access, store: StoreAddress, folders: Iterable[Path] = ()) -> None:
        """In `folders` it keeps the revocations, in case the ledger loses them."""
        self.members: Callable[[], Members] = lambda: Members.of(access)
        self._access = access
        self._store = store
        self._files = RevocationFiles(REVOKED_LOG, access.farm_id, folders)
        self._revoked = Revoked()
        self._revoked.read(self._files.known)
        self._read_s = -math.inf
        self._checks_due = 0
        self._barred_until_s: dict[str, float] = {}  # from the bus, for sending too much

    def admit(self, key: str) -> str:
        """Gives the identity of the machine that has this key, or raises NotAdmittedError."""
        machine = machine_proved_by(self._access, key)
        if machine is None:
            raise NotAdmittedError("that password does not allow this")
        if self._revoked.has_for_good(machine):
            raise NotAdmittedError(f"the key of the machine {machine} has been revoked")
        if machine in self._revoked:
            advice = f"if this key is new, run `winnow workers --take-back {machine}`"
            raise NotAdmittedError(f"the host of the machine {machine} has been revoked ({advice})")
        if time.monotonic() - self._read_s > LIST_LASTS_S:
            raise NotAdmittedError("it cannot read in the ledger which machines are revoked")
        return machine

    async def run(self) -> None:
        """Keeps the list of revoked machines fresh and answers NATS's logins, until cancelled."""
        await keep_running(self._keep_reading(), self._keep_guarding_the_bus())

    async def _keep_reading(self) -> None:
        call = LedgerCall(requests=(Read(REVOKED_LOG, EMPTY, None),))
        source = random.choice(self.members().voters)
        known: tuple[tuple[int, bytes], ...] = ()
        entries: list[bytes] = []
        failed = []
        async with contextlib.aclosing(Caller(self._access)) as caller:
            while True:
                asked_s = time.monotonic()
                try:
                    reply = await caller.ask(source, "call", call, Reply, READ_EVERY_S)
                except StoreError:
                    voters = self.members().voters
                    failed.append(source)
                    if all(each in failed for each in voters):
                        failed.clear()
                        await asyncio.sleep(RETRY_S)
                    untried = [each for each in voters if each not in failed]
                    # Its own store comes first, since that is not among any that are frozen.
                    own = [each for each in untried if each.name == self._store.name]
                    source = random.choice(own or untried)
                    continue
                failed.clear()
                if reply.answers[0].found != known:
                    known, self._checks_due = reply.answers[0].found, CHECKS_AFTER_A_REVOCATION
                    writes = (msgspec.msgpack.decode(record, type=Write) for _, record in known)
                    entries = [entry for write in writes for entry in write.entries]
                    self._revoked.read(entries)
                self._files.keep(entries)
                self._read_s = asked_s
                await next_tick(READ_EVERY_S)

    async def _keep_guarding_the_bus(self) -> None:
        """Answers the logins of this store's NATS server, and disconnects revoked machines.

        Only voters have such a server. It may be restarted, so this connects again and again.
        """
        while not self.members().lists(self._store):
            await asyncio.sleep(READ_EVERY_S)
        while True:
            with contextlib.suppress(*CONNECTION_ERRORS):
                client = await dial(self._access, self._store, "system")
                try:
                    await client.subscribe("$SYS.REQ.USER.AUTH", cb=self._answer_login)
                    await client.subscribe(floods.SUBJECT, cb=self._bar)
                    while client.is_connected:
                        await next_tick(CHECK_EVERY_S)
                        if self._checks_due:
                            await self._disconnect_the_unwanted(client)
                            self._checks_due -= 1
                finally:
                    await hang_up(client)
            await asyncio.sleep(RETRY_S)

    async def _bar(self, message: Msg) -> None:
        self._barred_until_s[message.data.decode()] = time.monotonic() + floods.BARRED_S
        self._checks_due = CHECKS_AFTER_A_REVOCATION

    def _is_barred(self, machine: str) -> bool:
        return time.monotonic() < self._barred_until_s.get(machine, 0.0)

    async def _answer_login(self, message: Msg) -> None:
        login = json.loads(base64.urlsafe_b64decode(message.data.split(b".")[1] + b"=="))["nats"]
        if login["server_id"]["name"] != self._store.name:
            return
        user, offered = login["user_nkey"], login["connect_opts"]
        try:
            is_worker = offered.get("user") == "worker-bus"
            machine = self.admit(offered.get("pass", "") if is_worker else "")
            if self._is_barred(machine):
                raise NotAdmittedError(f"the machine {machine} has just sent too many messages")
            rights = {"sub": user, "aud": "bus", "name": machine}
            verdict = {"jwt": _signed(self._access, "user", rights, _permissions_of(machine))}
        except NotAdmittedError as error:
            verdict = {"error": str(error)}
        about = {"sub": user, "aud": login["server_id"]["id"]}
        answer = _signed(self._access, "authorization_response", about, verdict)
        await message.respond(answer.encode())

    async def _disconnect_the_unwanted(self, client: Client) -> None:
        wanted = {"server_name": self._store.name, "exact_match": True, "acc": "bus"}
        request = json.dumps(wanted | {"auth": True, "limit": MOST_CONNECTIONS}).encode()
        found = json.loads((await client.request("$SYS.REQ.SERVER.PING.CONNZ", request, 2)).data)
        for connection in found.get("data", {}).get("connections") or ():
            machine = connection.get("authorized_user")
            if machine in self._revoked or self._is_barred(machine):
                kind = "revoked" if machine in self._revoked else "flooding"
                logger.warning("a worker of the %s machine %s is disconnected", kind, machine)
                subject = f"$SYS.REQ.SERVER.{found['server']['id']}.KICK"
                await client.request(subject, json.dumps({"cid": connection["cid"]}).encode(), 2)


def _permissions_of(machine: str) -> dict[str, Any]:
    return {
        "pub": {"allow": [f"winnow.coordinator.*.{machine}"]},
        "sub": {"allow": [f"winnow.worker.{machine}.>", "winnow.roll", BEACON]},
        **dict.fromkeys(("subs", "data", "payload"), -1),  # no limits
    }


def issuer_of(access: Access) -> str:
    """The public key with which NATS checks our answers to logins, in NATS's own encoding."""
    raw = b"\0" + _signing_key(access).public_key().public_bytes_raw()
    return base64.b32encode(raw + binascii.crc_hqx(raw, 0).to_bytes(2, "little")).decode()


def _signing_key(access: Access) -> Ed25519PrivateKey:
    seed = hashlib.sha256(f"gatekeeper {access.password}".encode()).digest()
    return Ed25519PrivateKey.from_private_bytes(seed)


def _signed(access: Access, kind: str, about: dict[str, str], content: dict[str, Any]) -> str:
    """Makes a signed JSON web token for NATS.

    It has no dates, so a wrong clock cannot expire it.
    """

    def encoded(data: bytes) -> str:
        return base64.urlsafe_b64encode(data).decode().rstrip("=")

    header = {"typ": "JWT", "alg": "ed25519-nkey"}
    claims = {**about, "iss": issuer_of(access), "nats": {**content, "type": kind, "version": 2}}
    text = ".".join(encoded(json.dumps(part).encode()) for part in (header, claims))
    return f"{text}.{encoded(_signing_key(access).sign(text.encode()))}"
