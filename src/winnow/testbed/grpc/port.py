"""The gRPC side of one replica. Here the switches listen, and the replica calls them.

Each switch has a listener for each replica, at an address of its own on that replica's loopback. It
is closed while the switch is down or their channel is cut, so calls are then refused.

When to call is the controller's own choice, which changes two things. A replica that calls no
switch counts as healthy, since it may be a standby. And once a switch can be reached again, `grace`
begins only when the replica has called it, or has had as long for that as gRPC's backoff can take.
"""

import socket
from dataclasses import dataclass
from functools import partial
from math import inf

from winnow.testbed.errors import ControllerError
from winnow.testbed.grpc.session import Session
from winnow.testbed.openflow.control import ControlPort
from winnow.testbed.openflow.phases import Phase, Sign
from winnow.testbed.system.netlink import Address
from winnow.testbed.system.stacks import Stack
from winnow.trace.outcome import Reason

# gRPC waits 1.6 times as long after each failed call, so never for longer than it has been failing.
# Its longest wait is 120 s, give or take a fifth.
_LONGEST_BACKOFF_S = 144.0


@dataclass(eq=False)
class GrpcPort(ControlPort):
    stack: Stack
    addresses: dict[int, Address]  # of each switch
    everyone: list[ControlPort]  # the ports of all the replicas
    longest_backoff_s = _LONGEST_BACKOFF_S

    def __post_init__(self) -> None:
        super().__post_init__()
        self._listeners: dict[int, socket.socket] = {}
        self._cut_s: dict[int, float] = {}  # since when each unconnected switch refused calls
        # For each switch that awaits a call, the time at which any backoff will have run out.
        self._due_s: dict[int, float] = {}
        self._called_again_s = -inf
        self._kinds_of_stream: set[str] = set()  # all that the replica has opened in this run

    @property
    def has_any(self) -> bool:
        return True

    @property
    def may_be_loading(self) -> bool:
        return self.health.phase is Phase.LOADING and bool(self._wanted)

    @property
    def has_been_reached(self) -> bool:
        """A run can begin once any replica has called, since the others may be standing by."""
        return not self._wanted or any(port.has_spoken for port in self.everyone)

    @property
    def why_unreached(self) -> tuple[str, str]:
        complaints = (it for it in self.exchange.recording.warnings if "gRPC" in it or "TLS" in it)
        remedy = "It must call the switches at {device_addresses}"
        return "sent no switch a request", next(complaints, remedy)

    def want(self, switch: int) -> None:
        self._wanted.add(switch)
        self.health.saw(Sign.ACCEPTS)
        if switch in self._listeners:
            return
        listener = self.stack.make_socket()
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            listener.bind(self.addresses[switch])
            listener.listen()
        except OSError as error:
            listener.close()
            what = f"switch {switch} cannot listen on port {self.addresses[switch][1]}"
            raise ControllerError(f"{what}: {error.strerror}", Reason.PORT_TAKEN) from error
        self._listeners[switch] = listener
        self.poller.watch(listener.fileno(), partial(self._accept, switch))
        if (cut_s := self._cut_s.get(switch)) is not None:
            now_s = self.poller.now_s
            self._due_s[switch] = now_s + min(now_s - cut_s, _LONGEST_BACKOFF_S)

    def cut(self, switch: int, *, reset: bool = False) -> None:
        self._wanted.discard(switch)
        self._cut_s.setdefault(switch, self.poller.now_s)
        self._due_s.pop(switch, None)
        if listener := self._listeners.pop(switch, None):
            self.poller.forget(listener.fileno())
            # The process that made the socket may still have a copy, which would go on listening.
            listener.shutdown(socket.SHUT_RD)
            listener.close()
        self._close(switch, reset)

    def cut_all(self) -> None:
        still_refusing = self._cut_s.keys() - self._wanted
        super().cut_all()
        # The next process begins with no backoff.
        self._cut_s = dict.fromkeys(still_refusing, self.poller.now_s)

    def hang_up(self, switch: int) -> None:
        self._close(switch, reset=True)
        self._due_s[switch] = self.poller.now_s

    def noticed_by_s(self, timeout_s: float) -> float:
        # A gRPC channel that nobody uses any longer may well stay connected.
        has_calls = any(each.watched for each in self._connections.values())
        is_standby = not has_calls and any(it.is_serving for it in self.everyone if it is not self)
        due_s = -inf if is_standby else max(self._due_s.values(), default=-inf)
        return max(super().noticed_by_s(timeout_s), due_s + timeout_s, self._called_again_s)

    def tend(self, now_s: float) -> None:
        """Lets the switches tell the other replicas that a primary has left. That is put off until
        now, since a connection may end in the middle of a delivery, or as one of many that a fault
        ends together.
        """
        self.half_open.tend(now_s)
        if self.exchange.network.outbox:
            self.exchange.send_from_switches(self.exchange.recording.next_position - 1)

    def _accept(self, switch: int) -> None:
        try:
            accepted, _ = self._listeners[switch].accept()
        except OSError:
            return  # the caller has given up already
        session = self._connections.get(switch)
        if session is None:
            self._open(
                switch, session := Session(self, switch, partial(self._note_streams, switch))
            )
        assert isinstance(session, Session)
        session.add(self.stack.adopt(accepted.detach()))

    def _note_streams(self, switch: int, kinds: set[str]) -> None:
        """A replica may call P4Runtime and gNMI apart, each with a backoff of its own. So it is
        back at a switch only once it has opened every kind of stream that it uses.
        """
        self._kinds_of_stream |= kinds
        if switch in self._due_s:
            self._called_again_s = self.poller.now_s
        if kinds == self._kinds_of_stream:
            self._cut_s.pop(switch, None)
            self._due_s.pop(switch, None)
