"""Which hosts made a move that Winnow's own faults kept the controller from hearing of.

A host announces a move once. Say that a recording pauses a replica, waits until another has taken
over its switches, and then moves a host. Leave out the wait, and the switch's master is asleep.
Frames then go to the old port, just as they do with the bug, but they would with no bug too. The
witness is marked, and so does not pass for the recorded one (`trace/sameness.py`).
"""

from dataclasses import dataclass

from winnow.testbed.testbed import Testbed
from winnow.trace.events import Message
from winnow.trace.scenarios.lines import Line
from winnow.trace.scenarios.openflow_types import type_of


@dataclass(frozen=True)
class _Announcement:
    switch: int
    told: set[int]  # replicas
    changes: int  # that the controller had made to the switches by then


class UnheardMoves:
    def __init__(self, testbed: Testbed) -> None:
        self.hosts: set[str] = set()
        self._testbed = testbed
        self._has_masters = False
        self._in_this_burst: dict[str, _Announcement] = {}

    def note_input(self, line: Line, position: int) -> None:
        """It has just changed something, and its record is at `position`."""
        testbed = self._testbed
        if line.host is not None and line.do in ("host-move", "host-send"):
            self.hosts.discard(line.host)
            self._in_this_burst.pop(line.host, None)
            if line.switch is not None and self._is_announced_once(line):
                told = self._told_since(position)
                if self._has_masters:  # the others may be told too, and rightly take no notice
                    told &= {testbed.network.master_of(line.switch)}
                announcement = _Announcement(line.switch, told, testbed.network.changes)
                self._in_this_burst[line.host] = announcement
        # Until the controller has acted, the news is lost with the replicas that have it.
        for host, each in self._in_this_burst.items():
            is_pending = each.changes == testbed.network.changes
            if is_pending and not any(self._can_hear(each.switch, one) for one in each.told):
                self.hosts.add(host)

    def end_burst(self) -> None:
        self._has_masters |= self._testbed.network.leading_replica() is not None
        self._in_this_burst.clear()

    def _is_announced_once(self, move: Line) -> bool:
        """A host on a new port repeats itself, and some controllers go and look for theirs."""
        testbed = self._testbed
        is_repeated = (move.switch, move.port) in testbed.network.new_ports
        return not (is_repeated or testbed.target.fuzz_finds_silent_hosts)

    def _told_since(self, position: int) -> set[int]:
        sent = (each for each in self._testbed.recording.since(position) if type(each) is Message)
        return {
            ~each.dest for each in sent if each.source >= 0 and type_of(each.data) == "PACKET_IN"
        }

    def _can_hear(self, switch: int, replica: int) -> bool:
        testbed = self._testbed
        return testbed.is_reachable(replica) and testbed.control_ports[replica].is_connected(switch)
