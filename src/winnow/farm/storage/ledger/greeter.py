"""Exchanges heartbeats with the other voters, and so knows whether this store is sure of itself.

A store is *sure* from the moment at which it has caught up, until it stops or finds that it may
have gone back in time (see witnesses.py). That outlasts any epoch, and any failed try to start one.
"""

import threading
import time

from msgspec import Struct

from winnow.farm.config import StoreAddress
from winnow.farm.runtime.ticks import next_tick
from winnow.farm.storage.access.calls import Caller, Epoch
from winnow.farm.storage.access.interface import StoreError, UnavailableError
from winnow.farm.storage.ledger.left_out import LeftOut
from winnow.farm.storage.ledger.witnesses import Greeting, WentBackError, Witnesses

# Each of two stores greets the other this often, and is answered in kind.
GREET_EVERY_S = 0.5
MEETING_EVERY_S = 0.05  # while two that answer each other are not yet in touch
HEARD_WITHIN_S = 1.5
TICK_S = 0.25


class Hello(Struct, frozen=True):
    sender: StoreAddress
    greeting: Greeting | None  # None while the sender is in doubt


class Greeter:
    def __init__(self, own: StoreAddress, caller: Caller) -> None:
        self.name = own.name
        self.went_back: WentBackError | None = None  # why it has ceased to be sure, if it was that
        self.left_out = LeftOut()  # which outlasts an epoch too
        self._own = own
        self._caller = caller
        self._witnesses: Witnesses | None = None
        self._answered_at_s: dict[str, float] = {}  # a call of ours, with a greeting
        self._in_touch_at_s: dict[str, float] = {}

    @property
    def is_sure(self) -> bool:
        if self._witnesses is not None:
            try:
                self._witnesses.refuse_a_standstill(time.monotonic())
            except WentBackError as error:
                self.doubt(error)
        return self._witnesses is not None

    @property
    def in_touch(self) -> frozenset[str]:
        """The other voters that this store may count on, and that may count on it.

        One that calls this store, but cannot be called, is not among them. It must not lead.
        """
        if not self.is_sure:
            return frozenset()
        return _recent(self._in_touch_at_s) & _recent(self._answered_at_s)

    @property
    def has_a_quorum(self) -> bool:
        return 1 + len(self.in_touch) >= self._caller.members.quorum

    @property
    def has_met_all(self) -> bool:
        """Whether it is in touch with every sure store that answers."""
        return _recent(self._answered_at_s) <= self.in_touch

    def become_sure(self, epoch: Epoch, sequence: int) -> None:
        """Notes that the store has just caught up, as far as that batch of that epoch."""
        self.doubt()
        run = (epoch.decree, epoch.number, sequence)
        self._witnesses = Witnesses(self.name, run, time.monotonic())

    def doubt(self, went_back: WentBackError | None = None) -> None:
        self._witnesses, self.went_back = None, went_back
        self._in_touch_at_s.clear()

    async def answer(self, hello: Hello) -> Hello:
        # Only a greeting from the listed machine counts, and not one from its predecessor.
        if self._caller.members.lists(hello.sender):
            self._hear(hello)
        return self._hello()

    async def run(self) -> None:
        has_ended = threading.Event()

        def keep_ticking() -> None:
            """Shows that this machine runs, though a sync may block the event loop."""
            while not has_ended.wait(TICK_S):
                if (witnesses := self._witnesses) is not None:
                    witnesses.tick(time.monotonic())

        threading.Thread(target=keep_ticking, daemon=True).start()
        try:
            await self._caller.for_each_store(self._keep_greeting)
        finally:
            has_ended.set()

    async def _keep_greeting(self, name: str) -> None:
        while True:
            voters, pause_s = {it.name: it for it in self._caller.members.voters}, GREET_EVERY_S
            if name != self.name and (peer := voters.get(name)):
                if self.is_sure:
                    await self._greet(peer)
                if not self.is_sure or name in _recent(self._answered_at_s) - self.in_touch:
                    pause_s = MEETING_EVERY_S
            await next_tick(pause_s)

    async def _greet(self, peer: StoreAddress) -> None:
        try:
            hello = await self._caller.ask(peer, "hello", self._hello(), Hello, HEARD_WITHIN_S)
        except UnavailableError:  # It has stopped, so there is no need to wait for its silence.
            hello = Hello(peer, None)
        except StoreError:
            return
        self._answered_at_s[peer.name] = time.monotonic()
        self._hear(hello)

    def _hello(self) -> Hello:
        try:
            greeting = self._witnesses.greet(time.monotonic()) if self._witnesses else None
        except WentBackError as error:
            self.doubt(error)
            greeting = None
        return Hello(self._own, greeting)

    def _hear(self, hello: Hello) -> None:
        name, now_s = hello.sender.name, time.monotonic()
        if hello.greeting is None or self._witnesses is None:
            self._in_touch_at_s.pop(name, None)
            self._answered_at_s.pop(name, None)
            return
        try:
            if self._witnesses.hear(name, hello.greeting, now_s):
                self._in_touch_at_s[name] = now_s
        except WentBackError as error:
            self.doubt(error)


def _recent(times_s: dict[str, float]) -> frozenset[str]:
    since_s = time.monotonic() - HEARD_WITHIN_S
    return frozenset(name for name, at_s in times_s.items() if at_s > since_s)
