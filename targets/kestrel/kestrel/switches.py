"""The switches that are connected to this replica, and the state of their ports.

Every replica keeps this up to date, so that a new leader need not start from nothing.
"""

from functools import partial
from typing import Protocol

from kestrel.bugs import Bug, Bugs
from kestrel.inventory import Inventory, Link, Place, link_between, link_name
from kestrel.log import log
from kestrel.reactor import Reactor
from kestrel.session import Session, Topic

# Switches tend to arrive in crowds, so their handshakes are finished in batches.
_ADOPTION_DELAY_S = (0.001, 0.003)


class Observer(Protocol):
    def switch_joined(self, session: Session) -> None: ...
    def switch_left(self, switch: int) -> None: ...
    def port_changed(self, link: Link, is_up: bool) -> None: ...
    def frame_received(self, place: Place, frame: bytes) -> None: ...


class Switches:
    def __init__(
        self, reactor: Reactor, inventory: Inventory, observer: Observer, bugs: Bugs
    ) -> None:
        self.ready: dict[int, Session] = {}  # those whose handshake has ended
        self.open_xids: set[int] = set()
        self._identified: dict[int, Session] = {}
        self._newcomers: list[Session] = []
        self._reactor = reactor
        self._inventory = inventory
        self._observer = observer
        self._bugs = bugs

    def is_link_up(self, link: Link) -> bool:
        """A link is down if either end says so."""
        for near, far in (link, link[::-1]):
            session = self.ready.get(near)
            if session and not session.ports.get(self._inventory.port_towards[near][far]):
                return False
        return True

    def announce_failure(self, link: Link) -> None:
        """Logs a failure once, though both ends report it."""
        reports = 0
        for near, far in (link, link[::-1]):
            if Bug.HALF_HANDSHAKE in self._bugs:
                session = self._identified.get(near)
                if session and not session.ports:
                    self._bugs.fired(Bug.HALF_HANDSHAKE, link_name(link))
            else:
                session = self.ready.get(near)
            if session and not session.ports[self._inventory.port_towards[near][far]]:
                reports += 1
        if reports == 1:
            log(f"lost the carrier on {link_name(link)}")

    def poll_ports(self, session: Session) -> None:
        """Catches any report that was lost."""
        if not session.is_waiting_for(Topic.PORTS):
            session.ask_ports(partial(self._on_ports, session))

    def identified(self, session: Session) -> None:
        if session.switch not in self._inventory.port_towards:
            log(f"switch {session.switch} is not in the topology")
            session.stream.close()
            return
        if earlier := self._identified.get(session.switch):
            earlier.stream.close()
        self._identified[session.switch] = session
        if not self._newcomers:
            self._reactor.later(_ADOPTION_DELAY_S, self._adopt_newcomers)
        self._newcomers.append(session)

    def port_reported(self, session: Session, port: int, is_up: bool) -> None:
        if session.ports.get(port) == is_up:
            return
        session.ports[port] = is_up
        neighbour = self._inventory.neighbour_at[session.switch].get(port)
        if neighbour is not None:
            self._observer.port_changed(link_between(session.switch, neighbour), is_up)

    def frame_received(self, session: Session, port: int, frame: bytes) -> None:
        self._observer.frame_received(Place(session.switch, port), frame)

    def closed(self, session: Session) -> None:
        if self._identified.get(session.switch) is session:
            del self._identified[session.switch]
            if self.ready.pop(session.switch, None):
                self._observer.switch_left(session.switch)

    def _adopt_newcomers(self) -> None:
        newcomers, self._newcomers = self._newcomers, []
        for session in newcomers:
            self.poll_ports(session)

    def _on_ports(self, session: Session, ports: dict[int, bool]) -> None:
        if session.switch not in self.ready:
            session.ports = ports
            self.ready[session.switch] = session
            self._observer.switch_joined(session)
        elif ports != session.ports:
            for port, is_up in ports.items():
                self.port_reported(session, port, is_up)
