"""Decides whether a real frame that has reached another tenant is a violation at once.

It is, unless an input has just put the entries out of date. Say that a blue host is plugged into a
port to which red's frames are still sent. No controller could have stopped the next one, so it has
`grace` to change that entry, and the settle judges whether it did. But if it floods everything for
a moment while it works out new routes, it has only itself to blame.

So an input that could make a correct entry leak leaves a *doubt*, which excuses leaks:

    a host moves, or a port or link comes up      by way of those ports
    a message is dropped, or the rules change     everywhere
    a replica, switch or port comes back          of its hosts that have moved, maybe unheard

A doubt is *cleared* once the network is at rest and its tables leak nothing, since any later leak
must then come from a later write. That write may still rest on old knowledge, if the controller has
been asked about a real frame since, or if the port had changed just before. In those two cases the
doubt lasts for all of `grace` too.
"""

from collections.abc import Iterator
from dataclasses import dataclass

from winnow.fabric.checking.invariants import real_leaks, witnesses_of
from winnow.fabric.checking.paths import Misdelivery
from winnow.fabric.network import Network
from winnow.fabric.wiring import Place
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.target import Target
from winnow.trace.violation import Witness

_DROP, _RULES = "drop", "rules"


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
        self._doubts: dict[Place | str, _Doubt] = {}
        self._is_settled = False
        self._drops = 0

    def note_drops(self, drops: int, idle_s: float) -> None:
        """Takes the number of messages that `drop` inputs have caught so far. One that is still
        waiting for its message has put nothing out of date.
        """
        if drops != self._drops:
            self._drops = drops
            packet_ins = self._network.real_frames.packet_ins
            self._doubts[_DROP] = _Doubt(idle_s, packet_ins, follows_another=False)

    def note_input(self, line: Line, idle_s: float, has_rested: bool) -> None:
        """Call it when an input has changed the network, before the controller hears of that.
        `has_rested` says that the controller had long finished with the inputs before.
        """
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
        self._is_settled = True
        self._clear(list(self._doubts.values()))
        doubts = self._doubts.items()
        self._doubts = {key: it for key, it in doubts if idle_s < it.until_s or not it.is_cleared}

    def leaks(self, idle_s: float) -> tuple[Witness, ...]:
        """The latest leaks of real frames for which there is no excuse."""
        leaks = real_leaks(self._network)
        return witnesses_of(each for each in leaks if not self._is_excused(each, idle_s))

    def _subjects_of(self, line: Line) -> list[Place | str]:
        match line:
            case Line(do="host-move", host=str(host), switch=int(switch), port=int(port)):
                old, self._ports[host] = self._ports[host], (switch, port)
                return [old, (switch, port)]
            case Line(do="port-up", switch=int(switch), port=int(port)):
                return [(switch, port), *self._moved_hosts(switch, port)]
            case Line(do="switch-up" | "controller-start" | "controller-wipe"):
                return [*self._moved_hosts(line.switch)]
            case Line(do="link-up", a=int(one), b=int(other)):
                towards = self._network.wiring.port_towards
                return [(one, towards[one][other]), (other, towards[other][one])]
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

    def _is_excused(self, leak: Misdelivery, idle_s: float) -> bool:
        entered = ((hop.switch, hop.in_port) for hop in leak.ending.trail.hops())
        subjects: list[Place | str] = [_DROP, _RULES, *entered, self._ports[leak.ending.host]]
        subjects += f"host {leak.sender}", f"host {leak.ending.host}"
        for doubt in filter(None, map(self._doubts.get, subjects)):
            was_asked = self._network.real_frames.packet_ins > doubt.packet_ins
            may_lag = idle_s < doubt.until_s and (was_asked or doubt.follows_another)
            if may_lag or not doubt.is_cleared:
                return True
        return False
