"""Looks for a deadlock in the middle of a run, before a fault would clear it or hide it."""

from collections.abc import Mapping

from winnow.testbed.openflow.control import ControlPort
from winnow.testbed.settling.hangs import find_hang
from winnow.testbed.settling.settle import Settled, look_for_deadlock
from winnow.testbed.testbed import Testbed
from winnow.trace.events import Header
from winnow.trace.scenarios.kinds import KINDS
from winnow.trace.scenarios.lines import Line


class Prober:
    def __init__(self, testbed: Testbed, header: Header) -> None:
        self._testbed, self._header = testbed, header
        self.repeats_from: int | None = None  # in a replay, the recording's `probed_before`
        self.probed_before: int | None = None  # the number of an input
        self.hang: str | None = ""  # the latest answer of `find_hang`
        self._has_seemed_deadlocked = False

    def is_due_before(self, inputs: Mapping[int, Line]) -> bool:
        """It also is if the recording probed here, for a fault that then never went in."""
        is_repeated = self.repeats_from is not None and any(
            it >= self.repeats_from for it in inputs
        )
        cuts_off = any(KINDS[line.do].cuts_off for line in inputs.values())
        return self._header.probes_before_faults and (is_repeated or cuts_off)

    def probe_before(self, inputs: Mapping[int, Line]) -> Settled:
        if self._has_seemed_deadlocked:
            return Settled(None)
        faults = [line for line in inputs.values() if KINDS[line.do].cuts_off]
        victims = {line.replica for line in faults if isinstance(line.replica, int)}
        probed = look_for_deadlock(
            self._testbed, victims if self._header.probes_during_faults else ()
        )
        self._has_seemed_deadlocked = bool(probed.unjudged)
        return probed

    def note_probed(self, before_input: int) -> None:
        if self._testbed.health.has_probed and self.probed_before is None:
            self.probed_before = before_input

    def note_fault(self) -> None:
        """A replay of this input will probe before it too."""
        self._testbed.health.has_probed, self.probed_before = False, None

    @property
    def seeks_a_hang(self) -> bool:
        """A night passes in spite of some runs with no verdict, if their machine is to blame. So
        before such a run ends, or a fault ends a hang, it finds out whether there is one.
        """
        is_fuzzing = self._header.made_by == "fuzz" and self._testbed.options.watches_out_grace
        return is_fuzzing and self.hang == ""

    def seek_a_hang(self, probed: list[ControlPort]) -> None:
        testbed, watch = self._testbed, self._testbed.spin_watch
        self.hang = find_hang(testbed, probed)
        # A replica that was only slow has now caught up, which the watch has yet to see.
        if self.hang == "" and watch.may_have_looped:
            testbed.run_until(lambda: not watch.spinning, testbed.target.check.grace_s)
