"""One replica: it follows or leads, and hands the switches' news to its leadership, if any."""

from kestrel.bugs import Bugs
from kestrel.inventory import Inventory, Link, Place
from kestrel.journal import Journal
from kestrel.leader import Leader, Services
from kestrel.log import log
from kestrel.openflow import Role
from kestrel.peers import Peers
from kestrel.reactor import Reactor, Worker
from kestrel.replication import Replication
from kestrel.session import Session
from kestrel.store import Store
from kestrel.switches import Switches


class Replica:
    def __init__(
        self, reactor: Reactor, inventory: Inventory, peers: Peers, journal: Journal, bugs: Bugs
    ) -> None:
        self._reactor = reactor
        self._peers = peers
        self._switches = Switches(reactor, inventory, self, bugs)
        self._replication = Replication(
            reactor, peers, journal, Store.initial(inventory), self._on_leader, bugs
        )
        planner = Worker(reactor, "planner")
        self._services = Services(
            reactor, inventory, self._switches, self._replication, planner, bugs
        )
        self._leadership: Leader | None = None

    def listen(self, openflow_port: int, peer_port: int) -> None:
        self._peers.listen(peer_port, self._replication.handle)
        self._reactor.listen(
            openflow_port, lambda connection: Session(self._reactor, connection, self._switches)
        )
        log(f"replica {self._peers.own_id} is listening")

    def switch_joined(self, session: Session) -> None:
        if self._leadership:
            self._leadership.switch_joined(session)
        else:
            self._stand_back(session)

    def switch_left(self, switch: int) -> None:
        if self._leadership:
            self._leadership.switch_left(switch)

    def port_changed(self, link: Link, is_up: bool) -> None:
        if self._leadership:
            self._leadership.port_changed(link, is_up)

    def frame_received(self, place: Place, frame: bytes) -> None:
        if self._leadership:
            self._leadership.frame_received(place, frame)

    def _on_leader(self, leader: int | None) -> None:
        if self._leadership:
            self._leadership.resign()
            self._leadership = None
        if leader == self._peers.own_id:
            self._leadership = Leader(self._services)
        elif leader is not None:
            log(f"following {leader} in term {self._replication.election.term}")
            for session in self._switches.ready.values():
                self._stand_back(session)

    def _stand_back(self, session: Session) -> None:
        # Only a term that has a leader may be used as a generation: a higher one would lock the
        # real leader out of the switch.
        election = self._replication.election
        if election.leader is not None and session.role is not Role.SLAVE:
            session.ask_role(Role.SLAVE, election.term, lambda: None)
