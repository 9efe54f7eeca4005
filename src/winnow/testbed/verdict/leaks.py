"""Decides whether a real frame that has reached a forbidden host is a violation at once.

It is, unless an input has just put the entries out of date. Say that a blue host is plugged into a
port to which red's frames are still sent. No controller could have stopped the next one, so it has
`grace` to change that entry, and the settle judges whether it did. But if it floods everything for
a moment while it works out new routes, it has only itself to blame.

So an input that could make a correct entry leak leaves a *doubt*, which excuses leaks:

    a host moves, or a port or link comes up      by way of those ports
    the rules change                              everywhere
    a replica, switch or port comes back          of its hosts that have moved, maybe unheard
    a message about a switch's tables is dropped  by way of that switch
    a message between replicas is dropped         of all earlier moves and changes of the rules

A doubt is *cleared* once the network is at rest and its tables leak nothing, since any later leak
must then come from a later write. That write may still rest on old knowledge, if the controller has
been asked about a real frame since, or if the port had changed just before. In those two cases the
doubt lasts for all of `grace` too. Any dropped message may have carried the news of an input, so it
brings the recent doubts back until the next settle.

A host sends an ARP frame just when it has moved, so the doubt about its own port would excuse every
such frame. That doubt therefore counts only if the leak can be due to the port.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from winnow.fabric.checking.invariants import arp_leaks, real_leak, witnesses_of
from winnow.fabric.checking.paths import Misdelivery
from winnow.fabric.checking.real_frames import ARP, HostFlow
from winnow.fabric.network import Network
from winnow.fabric.wiring import Place
from winnow.protocols.interface import MessageClass
from winnow.protocols.southbound import class_of
from winnow.testbed.policy import Channel
from winnow.trace.scenarios.kinds import KINDS
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.target import Target
from winnow.trace.violation import Witness

_Subject = Place | int | str  # a port, a switch, a host or the rules
_RULES = "rules"
_NOT_ABOUT_TABLES = (
    MessageClass.KEEPALIVE,
    MessageClass.FRAME_IN,
    MessageClass.FRAME_OUT,
    MessageClass.PORT_REPORT,
)


@dataclass
class _Doubt:
    until_s: float  # when `grace` ends for its input
    packet_ins: int  # of real frames, before its input
    follows_another: bool
    is_cleared: bool = False


class LeakWatch:
    """Its times are those of the idle clock, which stands still while the controller works or waits
    for a core.
    """

    def __init__(self, network: Network, target: Target) -> None:
        self._network = network
        self._grace_s = target.check.grace_s
        self._changes_rules = {each.name for each in target.inputs if each.reach}
        self._ports = {host.name: (host.switch, host.port) for host in network.topology.hosts}
        # Each port with each tenant that has ever been there.
        self._tenancies = {((it.switch, it.port), it.tenant) for it in network.topology.hosts}
        self._news: set[_Subject] = set()  # all that the replicas have had to tell each other
        self._doubts: dict[_Subject, _Doubt] = {}
        self._is_settled = False
        self._has_lost_news = False  # since the last settle

    def note_drops(self, dropped: Iterable[tuple[Channel, bytes]], idle_s: float) -> None:
        """Takes the messages that `drop` inputs have just caught. One that is still waiting for its
        message has put nothing out of date.
        """
        for channel, message in dropped:
            self._has_lost_news = True
            if channel.route:
                subjects = self._news
            elif class_of(message) in _NOT_ABOUT_TABLES:
                subjects = set()
            else:
                subjects = {max(channel.source, channel.dest)}
            for subject in subjects - self._doubts.keys():
                packet_ins = self._network.real_frames.packet_ins
                self._doubts[subject] = _Doubt(idle_s, packet_ins, follows_another=False)

    def note_input(self, line: Line, idle_s: float, has_rested: bool) -> None:
        """Call it when an input has changed the network, before the controller hears of that.
        `has_rested` says that the controller had long finished with the inputs before.
        """
        if line.do == "host-move" and line.host:
            host = self._network.wiring.hosts[line.host]
            self._tenancies.add(((host.switch, host.port), host.tenant))
            self._news.add(f"host {host.name}")
        elif line.name in self._changes_rules:
            self._news.add(_RULES)
        for subject in self._subjects_of(line):
            last = self._doubts.get(subject)
            follows_another = last is not None and (idle_s < last.until_s or not last.is_cleared)
            packet_ins = self._network.real_frames.packet_ins
            self._doubts[subject] = _Doubt(idle_s + self._grace_s, packet_ins, follows_another)
        if self._is_settled or has_rested:
            # The tables do not show yet what the inputs behind the other doubts will do.
            self._clear([each for key, each in self._doubts.items() if isinstance(key, tuple)])
        self._is_settled = False

    def note_settled(self, idle_s: float) -> None:
        """Call it when a settle has judged the network, and found no violation."""
        self._is_settled, self._has_lost_news = True, False
        self._clear(list(self._doubts.values()))
        doubts = self._doubts.items()
        self._doubts = {key: it for key, it in doubts if idle_s < it.until_s or not it.is_cleared}

    def leaks(self, idle_s: float) -> tuple[Witness, ...]:
        """The latest leaks of real frames for which there is no excuse."""
        leaks = []
        for flow, host in self._network.real_frames.strays:
            leak = real_leak(self._network, flow, host)
            if leak and not self._is_excused(
                leak, idle_s, self._may_be_by_its_port(flow, host, idle_s)
            ):
                leaks.append(leak)
        return witnesses_of(leaks)

    def _subjects_of(self, line: Line) -> list[_Subject]:
        match line:
            case Line(do="host-move", host=str(host), switch=int(switch), port=int(port)):
                old, self._ports[host] = self._ports[host], (switch, port)
                return [old, (switch, port)]
            case Line(do="port-up", switch=int(switch), port=int(port)):
                return [(switch, port), *self._moved_hosts(switch, port)]
            case _ if line.do == "switch-up" or KINDS[line.do].starts_process:
                return [*self._moved_hosts(line.switch)]
            case Line(do="link-up", a=int(one), b=int(other)):
                cables = self._network.wiring.cables(one, other, line.a_port)
                return [end for cable in cables for end in cable]
            case Line(do="link-move", switch=int(switch), port=int(port)):
                return [
                    *filter(None, ((switch, port), self._network.wiring.far_ends[switch][port]))
                ]
        return [_RULES] if line.name in self._changes_rules else []

    def _moved_hosts(self, switch: int | None = None, port: int | None = None) -> Iterator[str]:
        for host in self._network.topology.hosts:
            now = self._ports[host.name]
            is_here = switch in (None, now[0]) and port in (None, now[1])
            if is_here and now != (host.switch, host.port):
                yield f"host {host.name}"

    def _clear(self, doubts: list[_Doubt]) -> None:
        doubts = [each for each in doubts if not each.is_cleared]
        if doubts and next(self._network.paths.leaks(), None) is None:
            for doubt in doubts:
                doubt.is_cleared = True

    def _may_be_by_its_port(self, flow: HostFlow, host: str, idle_s: float) -> bool:
        """Whether a frame may have leaked to this host only because its sender's port is new.

        That is ruled out for an ARP frame which the controller has passed on to a tenant that never
        had that port, and if the tables would leak the ARP of a host that is in no doubt too.
        """
        if not flow.arp:
            return True
        network, wiring = self._network, self._network.wiring
        if all(each.ending.host != host for each in arp_leaks(network, [flow])):
            return (self._ports[flow.sender], wiring.hosts[host].tenant) in self._tenancies
        arps = (HostFlow(name, "", ARP, wiring.announcement_of(name)) for name in wiring.hosts)
        return all(self._is_excused(each, idle_s) for each in arp_leaks(network, arps))

    def _is_excused(self, leak: Misdelivery, idle_s: float, counts_sender: bool = True) -> bool:
        hops, receiver = leak.ending.trail.hops(), leak.ending.host
        subjects: list[_Subject] = [_RULES, self._ports[receiver], f"host {receiver}"]
        subjects += ((hop.switch, hop.in_port) for hop in hops[1:])
        if counts_sender:
            subjects += self._ports[leak.sender], f"host {leak.sender}"
        is_path_known = leak.ending.rule is not None
        subjects += (hop.switch for hop in hops) if is_path_known else self._network.switches
        for doubt in filter(None, map(self._doubts.get, subjects)):
            was_asked = (
                leak.traffic == ARP or self._network.real_frames.packet_ins > doubt.packet_ins
            )
            may_lag = idle_s < doubt.until_s and (was_asked or doubt.follows_another)
            if may_lag or self._has_lost_news or not doubt.is_cleared:
                return True
        return False
