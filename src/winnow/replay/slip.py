"""Measures how far the time between two inputs may have been from what their plan asked for.

Say that the second input is to come 21 ms after the first. On a crowded machine the controller
waits 6 ms for a core before it reads the first, so to it they are 15 ms apart. Or Winnow wakes 4 ms
late for the second. A race that lies between 20 and 24 ms has then not been tried.

So the *slip* is Winnow's lateness, plus the longest that any thread waited for a core between an
input and the moment at which the controller had dealt with it. Waits in the idle time between the
inputs change nothing, and are left out.
"""

import os

from winnow.testbed.system.idleness import cpu_waits_s
from winnow.testbed.testbed import Testbed


class SlipMeter:
    def __init__(self, testbed: Testbed) -> None:
        self._testbed = testbed
        self._waits_before_s: dict[int, float] | None = None  # while the controller is at work
        self._longest_s = 0.0

    def note_input(self, late_s: float) -> None:
        """Call it just before either of the two inputs goes in."""
        self._end_spell()
        self._longest_s = max(self._longest_s, late_s)
        self._waits_before_s = self._waits_s()

    def look(self) -> None:
        if self._testbed.is_still:
            self._end_spell()

    def slip_s(self) -> float:
        self._end_spell()
        return round(self._longest_s, 4)

    def _end_spell(self) -> None:
        if (before_s := self._waits_before_s) is not None:
            waits_s = (now_s - before_s.get(it, now_s) for it, now_s in self._waits_s().items())
            self._longest_s, self._waits_before_s = max(self._longest_s, *waits_s, 0.0), None

    def _waits_s(self) -> dict[int, float]:
        members = self._testbed.supervisor.members
        probes = (each.process.probe for each in members if each.process)
        return cpu_waits_s([os.getpid(), *self._testbed.clock.pids, *probes])
