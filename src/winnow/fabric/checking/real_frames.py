"""Keeps track of the frames that hosts have really sent: which have yet to arrive, and which have
reached a host that they may be forbidden to reach.

The tables alone cannot tell what becomes of a frame that goes to the controller, nor show a leak
that is over before they are checked. A real frame can. It carries a *mark* in its payload, by which
it is known again after any rewriting of its headers, and in the controller's packet-outs. An ARP
frame needs no mark, since its payload names its sender.
"""

from collections.abc import Callable, Mapping

from msgspec import Struct
from msgspec.structs import replace

from winnow.fabric.checking.walk import Arrival, Ending, Trail, Walk, ending_at, walk, walk_frame
from winnow.fabric.device import Device
from winnow.fabric.frame import Frame
from winnow.fabric.switches.pipeline import Forwarding
from winnow.fabric.wiring import Wiring
from winnow.trace.targets.reach import BROADCAST, Expectation

ARP = "arp"  # a kind of traffic that hosts send of their own accord, and that no rule can name


class HostFlow(Struct, frozen=True, gc=False):
    """One kind of frame from one host to another. All such frames have the same mark."""

    sender: str
    addressee: str
    traffic: str
    arp: Frame | None = None  # the frame itself if it is an ARP frame, which has no addressee


class RealFrames:
    def __init__(
        self,
        wiring: Wiring,
        switches: Mapping[int, Device],
        expected: Callable[[str, str, str], Expectation],
    ) -> None:
        self._expected = expected
        self._wiring = wiring
        self._switches = switches
        self._flows: dict[bytes, HostFlow] = {}  # by their marks
        # What the controller's packet-outs have sent out of each switch, as sets that keep order.
        self._passed_on: dict[HostFlow, dict[int, dict[tuple[int, Frame], None]]] = {}
        self.awaited: dict[HostFlow, None] = {}  # those whose latest frame has not arrived
        # Each with a host that it has reached, of another tenant or behind a `block` rule. The
        # caller empties it.
        self.strays: dict[tuple[HostFlow, str], None] = {}
        self.stray_arps: dict[str, HostFlow] = {}  # each host's latest to reach another tenant
        self.packet_ins = 0  # how often a switch has handed a marked frame to the controller
        self.was_any_due = False  # whether a frame has been sent that had to arrive

    def send(self, flow: HostFlow) -> Frame:
        """Returns the frame to send, which is awaited from now on."""
        names = flow.sender, flow.addressee, flow.traffic
        frame = self._wiring.frame_between(*names).marked_as(repr(names))
        self._flows[frame.mark] = flow
        if flow.sender != flow.addressee and not self.was_any_due:
            is_joined = self._wiring.joined_hosts(flow.sender, flow.addressee)
            self.was_any_due = is_joined and self._expected(*names) == "reach"
        if flow not in self.awaited:
            self.awaited[flow], self._passed_on[flow] = None, {}
        return frame

    def note_arp(self, sender: str, frame: Frame) -> None:
        flow = self._flows[frame.mark] = HostFlow(sender, "", ARP, frame)
        self._passed_on[flow] = {}

    def note_packet_in(self, frame: Frame) -> None:
        flow = self._flows.get(frame.mark)
        self.packet_ins += flow is not None and flow.arp is None

    def note_packet_out(self, switch: int, exits: list[tuple[int, Frame]]) -> None:
        if flow := self._flows.get(exits[0][1].mark):
            self._passed_on[flow].setdefault(switch, {}).update(dict.fromkeys(exits))

    def note_delivery(self, host: str, frame: Frame) -> bool:
        """Notes that a frame has left by a host's port. Returns whether an invariant may now
        have another answer.
        """
        flow, wiring = self._flows.get(frame.mark), self._wiring
        if flow is None:
            return False
        if wiring.hosts[host].tenant != wiring.hosts[flow.sender].tenant:
            self.strays[flow, host] = None
            if flow.arp:
                self.stray_arps[flow.sender] = flow
                return True
        if host != flow.addressee and flow.traffic != BROADCAST:
            return False
        is_routed = wiring.is_routed(flow.sender, host, flow.traffic)
        if wiring.why_refused(wiring.hosts[host], frame, is_routed):
            return False
        if host != flow.sender and self._expected(flow.sender, host, flow.traffic) == "block":
            self.strays[flow, host] = None
        if host != flow.addressee or flow not in self.awaited:
            return False
        del self.awaited[flow]
        return True

    def follow(self, flow: HostFlow, *, by_tables_alone: bool = False) -> Walk:
        """Where the frame goes by the tables as they are now, if the controller passes it on as it
        has done so far.
        """

        def probe(arrival: Arrival) -> Forwarding:
            switch, in_port, frame = arrival
            forwarding = self._switches[switch].probe(in_port, frame)
            if by_tables_alone or not forwarding.to_controller:
                return forwarding
            passed_on = self._passed_on[flow].get(switch, ())
            return replace(forwarding, exits=[*forwarding.exits, *passed_on])

        if flow.arp:
            return walk_frame(self._wiring, flow.sender, flow.arp, probe)
        return walk(self._wiring, flow.sender, flow.addressee, flow.traffic, probe)

    def unexplained(self, flow: HostFlow, kind: str, host: str) -> Ending:
        """An ending at a host's port that `follow` does not show, so that its path is not known."""
        wiring, sender = self._wiring, self._wiring.hosts[flow.sender]
        frame = flow.arp or wiring.frame_between(flow.sender, flow.addressee, flow.traffic)
        start = Trail((sender.switch, sender.port, frame), None)
        return ending_at(wiring.hosts[host], kind, start, None)
