"""Notes which hosts moved while Winnow's own faults kept the controller from hearing of it.

A host announces its move only once. Say that a recording pauses a replica, waits until another has
taken over its switches, and then moves a host. If a replay leaves the wait out, the announcement
goes to the paused replica. Frames then go to the host's old port, just as they do with the bug, but
they would with a correct controller too. Such a violation is marked, so that it is not taken for
the recorded one (see trace/sameness.py).

The same can happen after a recovery. A replica that comes back takes its switches over again, and a
move in the middle of that handover is announced to a master that is just stepping down.

And if a host moves on to another switch before its last announcement has been handled, the two may
be read in either order. The older one then takes the place of the newer, so that explains frames
which leave by the older one's port, and not those which leave by a port from before both moves.

A move is also unheard if the switch's tables drop the announcement. That may be the bug itself, so
it is told apart from a move to a switch that has only just connected, or is not connected at all.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from math import inf

from winnow.protocols.interface import MessageClass
from winnow.protocols.southbound import class_of
from winnow.testbed.testbed import Testbed
from winnow.trace.events import Message
from winnow.trace.sameness import with_unheard_moves
from winnow.trace.scenarios.fairness import ANSWER_IN_GRACES, CALM_IN_GRACES
from winnow.trace.scenarios.kinds import KINDS
from winnow.trace.scenarios.lines import Line
from winnow.trace.violation import Witness


@dataclass
class _Announcement:
    switch: int
    place: str  # the host's new port, as a witness names it
    position: int  # of the move, in the trace
    read_by_s: float  # by then a replica that was told has read it, unless something holds it up
    told: set[int]  # the replicas that were sent the host's ARP
    changes: int  # how many changes the controller had made to the switches by then
    is_calm: bool  # no fault was in force at the move, and none has come since


class UnheardMoves:
    def __init__(self, testbed: Testbed) -> None:
        self.hosts: set[str] = set()
        # Those of `hosts` whose move only a cut-off or deposed replica heard.
        self.by_minority: set[str] = set()
        self.unreported: set[str] = set()  # those of `hosts` whose switch's tables were silent
        self._raced: set[str] = set()  # the hosts of which two announcements have ever raced
        self._overtaken: dict[str, set[str]] = {}  # the places that may have won, for each host
        self._testbed = testbed
        self._has_masters = False
        self._in_this_burst: dict[str, _Announcement] = {}
        self._disturbed_s: dict[int, float] = {}  # when a switch may have connected, in this burst

    def marked(self, witness: Witness) -> Witness:
        is_at_a_port = witness.place.startswith("port ")
        overtaken = self._overtaken.items()
        racing = {host for host, places in overtaken if witness.place in places or not is_at_a_port}
        return with_unheard_moves(
            witness, self.hosts | racing, self.by_minority, self.unreported, self._raced
        )

    def note_input(self, line: Line, position: int) -> None:
        """Updates which hosts' moves the controller cannot have heard of.

        Call it for each input that changed something, with the position of that input in the trace.
        """
        testbed = self._testbed
        for each in self._in_this_burst.values():
            each.is_calm &= line.do.startswith(("link-", "port-", "host-"))
        if line.switch is not None and line.port is None and KINDS[line.do].rewires:
            self._disturbed_s[line.switch] = testbed.now_s
        elif line.replica is not None:
            switches = [line.switch] if line.switch else testbed.network.switches
            self._disturbed_s |= dict.fromkeys(switches, testbed.now_s)
        if line.host is not None and line.do in ("host-move", "host-send"):
            self.hosts.discard(line.host)
            self.by_minority.discard(line.host)
            self.unreported.discard(line.host)
            earlier = self._in_this_burst.pop(line.host, None)
            overtaken = self._overtaken.pop(line.host, set())
            if line.switch is not None and self._is_announced_once(line):
                if earlier and earlier.switch != line.switch and self._may_be_pending(earlier):
                    self._overtaken[line.host] = {*overtaken, earlier.place}
                    self._raced.add(line.host)
                told = self._told_since(position)
                if not told and self._is_steady(line.switch):
                    self.unreported.add(line.host)
                if self._has_masters:  # a replica that is not the master may rightly ignore the ARP
                    told &= {testbed.network.master_of(line.switch)}
                # A replica with a fast clock may take a live peer for dead, and take over from it.
                if any(each.is_hurrying for each in testbed.policy.orders.timers):
                    told = set()
                is_calm = testbed.is_whole() and not testbed.exchange.holds_any
                place = f"port {line.switch}:{line.port}"
                read_by_s = testbed.now_s + ANSWER_IN_GRACES * testbed.target.check.grace_s
                self._in_this_burst[line.host] = _Announcement(
                    line.switch, place, position, read_by_s, told, testbed.network.changes, is_calm
                )
        # Until the controller has acted on a move, it is lost if the replicas that were told fail.
        for host, each in self._in_this_burst.items():
            is_read = testbed.now_s > each.read_by_s and not testbed.exchange.holds_any
            if each.changes == testbed.network.changes and not is_read:
                awake = [one for one in each.told if self._is_listening(each.switch, one)]
                if not any(map(testbed.is_reachable, awake)):
                    self.hosts.add(host)
                    self.by_minority = self.by_minority - {host} | ({host} if awake else set())

    def end_burst(self) -> None:
        # An election that was already under way, or that no input caused, may also have deposed the
        # one replica that was told.
        for host, each in self._in_this_burst.items():
            is_deposed = self._testbed.network.master_of(each.switch) not in each.told
            if self._has_masters and is_deposed and each.is_calm and host not in self.hosts:
                self.hosts.add(host)
                self.by_minority.add(host)
        self._has_masters |= self._testbed.network.leading_replica() is not None
        self._in_this_burst.clear()
        self._disturbed_s.clear()

    def _is_steady(self, switch: int) -> bool:
        """Whether the controller has had a settle, or time enough, to fill this switch's tables."""
        master = self._testbed.network.master_of(switch)
        replicas = [master] if self._has_masters else range(len(self._testbed.control_ports))
        is_heard = any(it is not None and self._is_listening(switch, it) for it in replicas)
        calm_s = self._testbed.now_s - self._disturbed_s.get(switch, -inf)
        return is_heard and calm_s >= CALM_IN_GRACES * self._testbed.target.check.grace_s

    def _is_announced_once(self, move: Line) -> bool:
        """Whether the controller has only one chance to learn of this move. It has more if the host
        repeats its ARP, as it does on a new port, or if the controller searches for silent hosts.
        """
        testbed = self._testbed
        is_repeated = (move.switch, move.port) in testbed.network.new_ports
        return not (is_repeated or testbed.target.fuzz_finds_silent_hosts)

    def _may_be_pending(self, announcement: _Announcement) -> bool:
        """Whether it was sent, and none of its replicas has both read it and spoken since."""
        told, ports = announcement.told, self._testbed.control_ports
        speakers = told & {~each.source for each in self._messages_since(announcement.position)}
        return bool(told) and all(ports[it].has_left_unread(announcement.switch) for it in speakers)

    def _messages_since(self, position: int) -> Iterator[Message]:
        return (each for each in self._testbed.recording.since(position) if type(each) is Message)

    def _told_since(self, position: int) -> set[int]:
        return {
            ~each.dest
            for each in self._messages_since(position)
            if each.source >= 0 and class_of(each.data) is MessageClass.FRAME_IN
        }

    def _is_listening(self, switch: int, replica: int) -> bool:
        is_connected = self._testbed.control_ports[replica].is_connected(switch)
        return is_connected and self._testbed.machines[replica].is_running
