"""The links between the routers, and the hosts at their edge ports. Every frame passes here.

A frame that leaves a port is one of three things:

    a probe (see probes.py)         it is kept for whoever has sent it
    ARP, or neighbour discovery     it crosses at once, or the host at that port answers it
    anything else                   `on_frame` decides when it crosses

A kernel repeats a question for a neighbour's address by a timer that runs in real time. So Winnow
repeats it as soon as that neighbour changes, and lets it cross even a silent link.

Port 0 is on the management network, if there is one. No fault touches that. It carries only IPv4 to
one machine, so that no IGP finds neighbours there, and Winnow answers its ARP requests.
"""

import struct
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import filterfalse
from socket import IPPROTO_ICMP, IPPROTO_ICMPV6, inet_aton
from threading import RLock

from winnow.fabric.frame import arp_reply, parse_frame
from winnow.fabric.routing import RoutedNetwork
from winnow.fabric.wiring import Place
from winnow.protocols.packets import (
    Discovery,
    Packet,
    advertisement,
    contents_at,
    discovery_in,
    packet_at,
    packet_in,
    sender_in,
    solicitation,
)
from winnow.testbed.routers.plan import MANAGEMENT, RouterPlan, mac_of
from winnow.testbed.routers.tap import Tap
from winnow.testbed.system.poller import Poller

# A probe ends with its serial number and a mark. Both add up to zero, so no checksum changes.
_MARK = b"Wnnw\x3a\x1a"
PROBE_END = bytes(4) + _MARK
_PROBE_BYTES = 46 + len(PROBE_END)  # from its IP header on
_IPV6_PROBE_BYTES = _PROBE_BYTES + 20

_MOST_QUESTIONS = 256  # that are kept for one port
_MOST_ROUNDS_OF_A_QUESTION = 32  # it crosses one link in each, and so does its answer
_ICMP_QUOTE_AT, _ICMPV6_QUOTE_AT = 28, 48
_LOST_FRAMES = (
    "Winnow has lost frames that the routers sent, since they came too fast or a router had "
    "switched a port's offloads on"
)
_RESTLESS = (
    "the forwarder of router {} did not go to sleep, so Winnow cannot tell what it does with a "
    "packet (have it wait for packets, and not poll)"
)
_LATE_ANSWER = (
    "router {} answered a host's ARP request after Winnow had taken it for ignored (Winnow follows "
    "only what a kernel answers at once)"
)


class Cables:
    on_frame: Callable[[Place, bytes, Packet | None], None]
    # If a program forwards the frames, this waits for one router's, and says if it has finished.
    await_forwarder: Callable[[int], bool] | None = None

    def __init__(
        self,
        tap: Tap,
        network: RoutedNetwork,
        poller: Poller,
        plans: Iterable[RouterPlan],
        is_lab: bool,
    ) -> None:
        self._tap, self._poller, self._is_lab = tap, poller, is_lab
        self._wiring, self._ipv6 = network.wiring, network.ipv6
        self._managed = {  # each port of the management network, by its address
            inet_aton(each.management_address): (each.switch, MANAGEMENT.port)
            for each in plans
            if each.management_address
        }
        self.lock = RLock()  # the stand-in's thread reads too, while a check sends its probes
        self._unsent: list[tuple[Place, bytes]] = []
        # The questions that have left each port and have had no answer, by the address asked for.
        self._questions: defaultdict[Place, dict[bytes, bytes]] = defaultdict(dict)
        self._serial, self._awaited_end = 0, b""  # of the probe that a router has now
        self._caught: list[tuple[int, bytes]] = []
        self.have_asked_in_vain: set[int] = set()  # such a router keeps probes until the answer
        self._late_probe = ""  # says so, once one has come out after it was given up
        self._unanswered: set[tuple[Place, bytes]] = set()  # what the host at a port has asked for
        self._answer: bytes | None = None
        self._is_asking = False
        self._askers: set[tuple[bytes, bytes]] = set()  # the addresses of hosts that have asked
        poller.watch(tap.fileno(), self.read)

    def cross(self, exit_: Place, frame: bytes) -> None:
        """Carries a frame that has left this port to the other end of its link, if that works."""
        if not self.loses(exit_):
            self._cross_anyway(exit_, frame)

    def loses(self, exit_: Place, sort: str = "") -> bool:
        """Whether the next frame of this sort that leaves the port is lost."""
        return self.is_silent(exit_) or self._wiring.loses_by_chance(exit_, sort)

    def deliver(self, exit_: Place, frame: bytes) -> None:
        """Carries a frame for which `loses` was asked when it was sent."""
        if not self.is_silent(exit_):
            self._cross_anyway(exit_, frame)

    def is_silent(self, exit_: Place) -> bool:
        return exit_ in self._wiring.silent_ends

    def _cross_anyway(self, exit_: Place, frame: bytes) -> None:
        if entry := self.entry_beyond(exit_, frame):
            self.hand_to(entry, frame)

    def far_end(self, place: Place) -> Place | None:
        return None if _is_management(place) else self._wiring.far_ends[place[0]].get(place[1])

    def entry_beyond(self, exit_: Place, frame: bytes) -> Place | None:
        """The port of another router or machine at which this frame arrives, if any."""
        if not _is_management(exit_):
            return self.far_end(exit_)
        packet = packet_in(frame)
        return self._managed.get(packet.dest) if packet else None

    def hand_to(self, entry: Place, frame: bytes) -> None:
        """The router gets the frame at the next `flush`, if that port has a carrier."""
        self._unsent.append((entry, frame))
        self._poller.unflushed[self] = None

    @property
    def has_unsent(self) -> bool:
        return bool(self._unsent)

    def flush(self) -> None:
        with self.lock:
            unsent, self._unsent = self._unsent, []
            for entry, frame in unsent:
                self._tap.send(entry, frame)

    def read(self) -> None:
        with self.lock:
            self._take(self._tap.frames())

    def _take(self, frames: Iterator[tuple[Place, bytes]]) -> None:
        for place, frame in frames:
            if frame.endswith(_MARK) and probe_in(frame):
                self._catch(place, frame)
            elif discovery := discovery_in(frame, packet := packet_in(frame)):
                self._discover(place, frame, discovery)
            elif self.entry_beyond(place, frame):
                self.on_frame(place, frame, packet)

    def _discover(self, place: Place, frame: bytes, discovery: Discovery) -> None:
        if _is_management(place):
            owner = self._managed.get(discovery.address)
            if owner and (reply := arp_reply(parse_frame(frame), mac_of(owner), discovery.address)):
                self.hand_to(place, reply.original)
        elif discovery.is_question and sender_in(frame) in self._askers:
            if self._is_lab:  # a bridge has flooded it, and only there may the gateway lie beyond
                self._cross_anyway(place, frame)
        elif far_end := self.far_end(place):
            if not discovery.is_question:
                self._questions[far_end].pop(discovery.address, None)
            elif len(self._questions[place]) < _MOST_QUESTIONS:
                self._questions[place][discovery.address] = frame
            self.hand_to(far_end, frame)
        elif answer := self._answer_of_the_host(place, frame):
            self.hand_to(place, answer)
        elif discovery.is_question:
            self.have_asked_in_vain.add(place[0])
        elif (place, discovery.address) in self._unanswered and not frame[0] & 1:  # no broadcast
            self._unanswered.remove((place, discovery.address))
            self._answer, _ = sender_in(frame)
            if not self._is_asking:
                self._late_probe = self._late_probe or _LATE_ANSWER.format(place[0])

    def resolve(self, place: Place, address: bytes) -> bytes | None:
        """Has the host at this port ask for an address, and returns the MAC of the first answer."""
        host = self._wiring.host_at[place]
        question = self._wiring.question_of(host, address[:4]).original
        if len(address) > 4:
            head = question[: contents_at(question) - 2]
            question = solicitation(head, self._ipv6[host.ip], address)
        with self.lock:
            self._take(self._tap.frames())
            self._unanswered.add((place, address))
            self._askers.add(sender_in(question))
            self._answer, self._is_asking = None, True
            self._tap.send(place, question)
            self._take(self._tap.frames())
            if not self._answer:
                self._await_the_kernels(place[0], _MOST_ROUNDS_OF_A_QUESTION if self._is_lab else 3)
            self._is_asking = False
            return self._answer

    def _answer_of_the_host(self, place: Place, question: bytes) -> bytes | None:
        host = self._wiring.host_at.get(place)
        if host is None:
            return None
        if packet := packet_in(question):
            own, mac = self._ipv6.get(host.ip, b""), bytes.fromhex(host.mac.replace(":", ""))
            is_asked = discovery_in(question, packet) == Discovery(True, own)
            return advertisement(packet, mac, own) if is_asked else None
        answer = self._wiring.answer_of(host, parse_frame(question).in_vlan(host.vlan))
        return answer.original if answer else None

    def announce(self, place: Place) -> None:
        """Has the host at this port, if there is one, send a gratuitous ARP."""
        if host := self._wiring.host_at.get(place):
            self.hand_to(place, self._wiring.announcement_of(host.name).original)

    def ask_again(self, switch: int) -> None:
        """Repeats the questions that this router has not answered."""
        for far_end in filter(None, self._wiring.far_ends[switch].values()):
            for question in self._questions[far_end].values():
                self._cross_anyway(far_end, question)

    def forget_questions(self, place: Place) -> None:
        self._questions.pop(place, None)

    def try_out(self, entry: Place, probe: bytes) -> list[tuple[int, bytes]]:
        """Gives a router a probe, and returns the copies that it sends on, each with its port."""
        with self.lock:
            self._serial = self._serial % 0xFFFE + 1
            self._awaited_end = struct.pack("!HH", self._serial, 0xFFFF - self._serial) + _MARK
            self._caught = []
            self._tap.send(entry, probe[: -len(PROBE_END)] + self._awaited_end)
            self._take(self._tap.frames())
            if not self._caught or self._unsent or self.await_forwarder:
                self._await_the_kernels(entry[0])
            if not self._caught and any(
                asked for at, asked in self._questions.items() if at[0] == entry[0]
            ):
                self.have_asked_in_vain.add(entry[0])
            self._awaited_end = b""
            return self._caught

    def _await_the_kernels(self, router: int, rounds: int = 3) -> None:
        """The router may first have to ask for its neighbour, and to get the answer."""
        for _ in range(rounds):
            busy = {router, *(entry[0] for entry, _ in self._unsent)}
            self.flush()
            self._take(self._tap.frames_under_way())
            if self.await_forwarder and not self._late_probe:
                for restless in filterfalse(self.await_forwarder, busy):
                    self._late_probe = _RESTLESS.format(restless)
                self._take(self._tap.frames_under_way())
            if not self._unsent:
                return

    def _catch(self, place: Place, frame: bytes) -> None:
        if _only_quotes_a_probe(frame):
            return
        if _is_management(place):
            self._late_probe = self._late_probe or (
                f"router {place[0]} sent a host's packet into the management network, which Winnow "
                "does not follow (keep eth0 out of its routes)"
            )
        elif self._awaited_end and frame.endswith(self._awaited_end):
            self._caught.append((place[1], frame[: -len(PROBE_END)] + PROBE_END))
        elif place[0] not in self.have_asked_in_vain:
            self._late_probe = self._late_probe or (
                f"router {place[0]} sent a host's packet on after Winnow had taken it for lost "
                "(Winnow follows only what a kernel or a `forwarder` sends on at once, unencrypted)"
            )

    @property
    def why_unfaithful(self) -> str:
        return _LOST_FRAMES if self._tap.has_lost_frames else self._late_probe

    def close(self) -> None:
        self._poller.forget(self._tap.fileno())


def _is_management(place: Place) -> bool:
    return place[1] == MANAGEMENT.port


def probe_in(frame: bytes) -> Packet | None:
    """The packet with which the frame ends, if that has a probe's size."""
    for size_bytes, address_bytes in ((_PROBE_BYTES, 4), (_IPV6_PROBE_BYTES, 16)):
        packet = packet_at(frame, max(len(frame) - size_bytes, 0))
        if packet and len(packet.source) == address_bytes and packet.payload.endswith(_MARK):
            return packet
    return None


def _only_quotes_a_probe(frame: bytes) -> bool:
    """Whether it is an ICMP error, which may itself be in a tunnel."""
    if len(frame) <= _PROBE_BYTES + _ICMP_QUOTE_AT:
        return False
    sizes = _PROBE_BYTES + _ICMP_QUOTE_AT, _IPV6_PROBE_BYTES + _ICMPV6_QUOTE_AT
    return any(
        it and it.protocol in (IPPROTO_ICMP, IPPROTO_ICMPV6) and len(it.payload) > _PROBE_BYTES
        for it in (packet_in(frame), *(packet_at(frame, max(len(frame) - it, 0)) for it in sizes))
    )
