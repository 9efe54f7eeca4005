"""Keeps track of the frames that hosts have really sent: which have yet to arrive, and which have
reached another tenant.

The tables alone cannot tell what becomes of a frame that goes to the controller, nor show a leak
that is over before they are checked. A real frame can. It carries a *mark* in its payload, by which
it is known again after any rewriting of its headers, and in the controller's packet-outs.
"""

from collections.abc import Mapping

from msgspec import Struct
from msgspec.structs import replace

from winnow.fabric.checking.walk import Arrival, Ending, Trail, Walk, ending_at, walk
from winnow.fabric.frame import Frame
from winnow.fabric.switches.pipeline import Forwarding
from winnow.fabric.switches.switch import Switch
from winnow.fabric.wiring import Wiring


class HostFlow(Struct, frozen=True, gc=False):
    """One kind of frame from one host to another. All such frames have the same mark."""

    sender: str
    addressee: str
    traffic: str


class RealFrames:
    def __init__(self, wiring: Wiring, switches: Mapping[int, Switch]) -> None:
        self._wiring = wiring
        self._switches = switches
        self._flows: dict[bytes, HostFlow] = {}  # by their marks
        # What the controller's packet-outs have sent out of each switch, as sets that keep order.
        self._passed_on: dict[HostFlow, dict[int, dict[tuple[int, Frame], None]]] = {}
        self.awaited: dict[HostFlow, None] = {}  # those whose latest frame has not arrived
        # Each with a host of another tenant that it has reached. The caller empties it.
        self.strays: dict[tuple[HostFlow, str], None] = {}
        self.packet_ins = 0  # how often a switch has handed such a frame to the controller

    @property
    def were_any_sent(self) -> bool:
        return bool(self._flows)

    def send(self, flow: HostFlow) -> Frame:
        """Returns the frame to send, which is awaited from now on."""
        names = flow.sender, flow.addressee, flow.traffic
        frame = self._wiring.frame_between(*names).marked_as(repr(names))
        self._flows[frame.mark] = flow
        if flow not in self.awaited:
            self.awaited[flow], self._passed_on[flow] = None, {}
        return frame

    def note_packet_in(self, frame: Frame) -> None:
        self.packet_ins += frame.mark in self._flows

    def note_packet_out(self, switch: int, exits: list[tuple[int, Frame]]) -> None:
        if flow := self._flows.get(exits[0][1].mark):
            self._passed_on[flow].setdefault(switch, {}).update(dict.fromkeys(exits))

    def note_delivery(self, host: str, frame: Frame) -> bool:
        """Notes that a frame has left by a host's port. Returns whether it was awaited there."""
        flow, wiring = self._flows.get(frame.mark), self._wiring
        if flow is None:
            return False
        if wiring.hosts[host].tenant != wiring.hosts[flow.sender].tenant:
            self.strays[flow, host] = None
        if host != flow.addressee or flow not in self.awaited:
            return False
        is_routed = wiring.is_routed(flow.sender, host, flow.traffic)
        if wiring.why_refused(wiring.hosts[host], frame, is_routed):
            return False
        del self.awaited[flow]
        return True

    def follow(self, flow: HostFlow) -> Walk:
        """Where the frame goes by the tables as they are now, if the controller passes it on as it
        has done so far.
        """

        def probe(arrival: Arrival) -> Forwarding:
            switch, in_port, frame = arrival
            forwarding = self._switches[switch].probe(in_port, frame)
            if not forwarding.to_controller:
                return forwarding
            passed_on = self._passed_on[flow].get(switch, ())
            return replace(forwarding, exits=[*forwarding.exits, *passed_on])

        return walk(self._wiring, flow.sender, flow.addressee, flow.traffic, probe)

    def unexplained(self, flow: HostFlow, kind: str, host: str) -> Ending:
        """An ending at a host's port that `follow` does not show, so that its path is not known."""
        wiring, sender = self._wiring, self._wiring.hosts[flow.sender]
        frame = wiring.frame_between(flow.sender, flow.addressee, flow.traffic)
        start = Trail((sender.switch, sender.port, frame), None)
        return ending_at(wiring.hosts[host], kind, start, None)
