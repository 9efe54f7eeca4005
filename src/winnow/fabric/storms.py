"""Ends a broadcast storm that passes through the controller.

A controller that floods by packet-out on a network with a cycle gets each copy back, and floods
that too. Real links fill up and lose frames. Ours would not, so the run would drown in messages.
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
    """Only hosts' frames are counted: a controller's own probes are alike every time."""

    def __init__(self) -> None:
        self._passes: dict[Frame, Counter[Place]] = {}

    def note_sent(self, frame: Frame) -> None:
        self._passes[frame] = Counter()

    def admits(self, arrival: Arrival) -> bool:
        """For a frame that a packet-out sent over a link."""
        switch, port, frame = arrival
        passes = self._passes.get(frame)
        if passes is None:
            return True
        passes[switch, port] += 1
        return passes[switch, port] <= MAX_PASSES
