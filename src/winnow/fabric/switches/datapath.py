"""The state of one switch, and the messages that it sends to controllers of its own accord."""

from math import inf
from struct import Struct as Layout
from struct import pack

from msgspec import Struct

from winnow.fabric.frame import Frame
from winnow.fabric.openflow.wire import encode
from winnow.fabric.switches.channels import ControllerConnections
from winnow.fabric.switches.groups import Groups
from winnow.fabric.switches.meters import Meters
from winnow.fabric.switches.ports import Port
from winnow.fabric.switches.tables import SEND_FLOW_REMOVED, FlowEntry, Rule, Tables
from winnow.protocols.openflow import TypeName
from winnow.trace.targets.target import Switches

FLOW_REMOVED = Layout("!QHBB8s2H16s")
PORT_STATUS = Layout("!B7x")


class Effects(Struct, gc=False):
    """Everything that one call to a switch made it do. The network acts on it afterwards."""

    messages: list[tuple[int, bytes]] = []  # OpenFlow messages, each with the replica to get it
    frames: list[tuple[int, Frame]] = []  # frames that left the switch, each with its port
    edited_rules: list[Rule] = []  # flow entries that were added, removed or modified
    edited_otherwise: bool = False  # a group or a port's configuration changed
    changed: bool = False  # a controller's message left the switch different from before
    has_hard_expiry: bool = False  # an entry has timed out that no traffic would have kept
    warning: str = ""  # tells the user about an unsupported or malformed message
    is_unfaithful: bool = False  # it has refused what a real switch may forward by
    # The switch's state after the call, so that the network need not make a second call to ask.
    master: int | None = None
    next_expiry_s: float = inf
    shut_ports: frozenset[int] | None = None  # those whose far ends lose their carrier, if known
    is_unserved: bool = False  # `warning` is of a call that a real switch may have answered


class Datapath:
    """The ports, tables, groups, meters and controller connections of one switch."""

    def __init__(self, number: int, ports: dict[int, bool], limits: Switches) -> None:
        self.number = number
        self.limits = limits
        self.effects = Effects()  # gathers what the switch does during the current call
        self.boot(ports, 0.0)

    def boot(self, ports: dict[int, bool], now_s: float) -> None:
        """Starts with empty tables and no connections. `ports` says which links are up."""
        self.booted_s = self.now_s = now_s
        self.ports = {port: Port(self.number, port, ports[port]) for port in sorted(ports)}
        self.port_descriptions: list[bytes] | None = None  # kept, since controllers poll for them
        self.tables = Tables(self.limits.tables, self.limits.table_size)
        self.groups = Groups(self.number, self.ports)
        self.meters = Meters()
        self.channels = ControllerConnections()

    def age(self, since_s: float) -> bytes:
        """The time since `since_s`, packed as the seconds and nanoseconds of a statistics reply."""
        age_ns = int((self.now_s - since_s) * 1e9) if self.now_s > since_s else 0
        return pack("!II", age_ns // 10**9, age_ns % 10**9)

    def report_port(self, port: Port, reason: int) -> None:
        self.port_descriptions = None
        self.announce("PORT_STATUS", reason, PORT_STATUS.pack(reason) + port.encode())

    def remove_entry(self, entry: FlowEntry, reason: int | None) -> None:
        """Removes a flow entry.

        If the entry asked for a FLOW_REMOVED, the controllers are sent one with this `reason`,
        unless that is None.
        """
        rule = entry.rule
        self.tables.remove(entry)
        self.effects.edited_rules.append(rule)
        if entry.flags & SEND_FLOW_REMOVED and reason is not None:
            timeouts_s = (entry.idle_timeout_s, entry.hard_timeout_s)
            history = (self.age(entry.added_s), *timeouts_s, entry.packed_counts())
            body = FLOW_REMOVED.pack(entry.cookie, rule.priority, reason, rule.table, *history)
            self.announce("FLOW_REMOVED", reason, body + rule.match.wire)

    def announce(self, message_type: TypeName, reason: int, body: bytes) -> None:
        """Sends an asynchronous message to each replica whose role and masks ask for it."""
        message = encode(message_type, 0, body)
        for replica in self.channels.audience(message_type, reason):
            self.effects.messages.append((replica, message))
