"""The leader's hold on the switches: it claims them, writes their tables and checks the result.

A barrier shows that a switch has read what reached it, not that everything did. So after every
write, and now and then besides, the tables are read back and any difference is mended.
"""

from functools import partial

from kestrel.bugs import Bug, Bugs
from kestrel.openflow import Command, Flows, Role, flow_mod, packet_out
from kestrel.reactor import Action
from kestrel.session import Session, Topic
from kestrel.switches import Switches
from kestrel.tables import Tables


class Installer:
    def __init__(self, switches: Switches, generation: int, tables: Tables, bugs: Bugs) -> None:
        self.tables = tables
        self._switches = switches
        self._generation = generation
        self._bugs = bugs
        self._mastered: set[int] = set()
        self._installed: dict[int, Flows] = {}  # what we believe; missing until it is first read
        self._unconfirmed: set[int] = set()  # a barrier is outstanding
        self._unchecked: set[int] = set()
        self._on_confirmed: Action | None = None

    def claim(self, session: Session) -> None:
        session.ask_role(Role.MASTER, self._generation, partial(self._on_mastered, session))
        if session.switch in self._mastered:
            # It is ours already, so the request is a formality.
            session.abandon_retries(Topic.ROLE)
            self._read_back(session)
            self._bugs.suspect(
                Bug.ASSUMED_MASTER,
                str(session.switch),
                lambda: session.stream.is_open and session.role is None,
            )

    def forget(self, switch: int) -> None:
        self._installed.pop(switch, None)
        self._confirm(switch)
        if Bug.ASSUMED_MASTER not in self._bugs:
            self._mastered.discard(switch)

    def is_programmed(self, switch: int) -> bool:
        return switch in self._installed

    def install(self, tables: Tables) -> None:
        changed = tables.switches_changed_since(self.tables)
        self.tables = tables
        for switch in changed & self._installed.keys():
            self._write(self._switches.ready[switch])

    def when_confirmed(self, action: Action) -> None:
        """Acts once every switch has answered the barrier behind its latest write."""
        if self._unconfirmed:
            self._on_confirmed = action
        else:
            action()

    def send_frame(self, switch: int, ports: list[int], frame: bytes) -> None:
        self._switches.ready[switch].stream.write(packet_out(ports, frame))

    def reconcile(self, also: list[int]) -> None:
        """Reads back the switches that were written to since last time, and some others."""
        due, self._unchecked = self._unchecked.union(also), set()
        for switch in due & self._installed.keys():
            session = self._switches.ready[switch]
            if not session.is_waiting_for(Topic.TABLES):
                self._read_back(session)

    def _on_mastered(self, session: Session) -> None:
        if session.switch not in self._mastered:
            self._mastered.add(session.switch)
            self._read_back(session)

    def _read_back(self, session: Session) -> None:
        def on_flows(flows: Flows) -> None:
            self._installed[session.switch] = flows
            self._write(session)

        session.ask_flows(on_flows)

    def _write(self, session: Session) -> None:
        installed, wanted = self._installed[session.switch], self.tables.flows(session.switch)
        if installed == wanted:
            return
        for key, instructions in wanted.items() - installed.items():
            session.stream.write(flow_mod(Command.ADD, key, instructions))
        for key in installed.keys() - wanted.keys():
            session.stream.write(flow_mod(Command.DELETE_STRICT, key))
        self._installed[session.switch] = wanted
        # This also abandons any dump in flight, which would be older than the write.
        session.ask_barrier(partial(self._confirm, session.switch))
        self._unconfirmed.add(session.switch)

    def _confirm(self, switch: int) -> None:
        self._unconfirmed.discard(switch)
        self._unchecked.add(switch)
        if self._on_confirmed and not self._unconfirmed:
            action, self._on_confirmed = self._on_confirmed, None
            action()
