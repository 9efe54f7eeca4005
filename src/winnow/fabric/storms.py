"""Ends a broadcast storm that passes through the controller.

A controller that floods with packet-outs, on a network with a cycle, gets each copy back as a
packet-in and floods that too. Real links would fill up and lose frames. Emulated links never do, so
without a limit the run would record messages for ever.
"""

from collections import Counter

from winnow.fabric.checking.walk import Arrival
from winnow.fabric.frame import Frame
from winnow.fabric.wiring import Place

# Several replicas may each pass a frame on, so a few copies are no storm.
MAX_PASSES = 32

STORM_WARNING = (
    "a broadcast storm: the controller sent a host's frame over the same link more than "
    f"{MAX_PASSES} times, and further copies were dropped (if it floods, it needs a spanning "
    "tree, or a topology without cycles)"
)


class Storms:
    """Counts how often packet-outs have sent each host's frame over each link. A controller's own
    probes, such as LLDP, are not counted, because they are rightly sent again and again.
    """

    def __init__(self) -> None:
        self._passes: dict[Frame, Counter[Place]] = {}

    def note_sent(self, frame: Frame) -> None:
        self._passes[frame] = Counter()

    def admits(self, arrival: Arrival) -> bool:
        """Whether a frame that a packet-out sent over a link may arrive, or is part of a storm."""
        switch, port, frame = arrival
        if frame not in self._passes:
            return True
        self._passes[frame][switch, port] += 1
        return self._passes[frame][switch, port] <= MAX_PASSES
