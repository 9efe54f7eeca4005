"""Measures how short of CPU a run was, and says whether that may have changed its outcome.

Winnow carries the heartbeats between replicas. If it is *frozen*, so that not even those pass, the
replicas are in effect partitioned. It *lags* if one iteration of its loop takes long while the
heartbeats still pass. On a single core that happens whenever hundreds of switches are busy at once,
and it does no harm as long as the core went to the controller.
"""

import operator
import resource
import time
from dataclasses import dataclass
from typing import NamedTuple

from winnow.testbed.system.idleness import own_cpu_wait_s
from winnow.testbed.system.poller import Stalls
from winnow.trace.outcome import Reason, Trouble

# If Winnow waited for a core so many times longer than it used one, the lack of a violation in that
# run proves nothing.
_OVERLOADED_RATIO = 4.0


class Usage(NamedTuple):
    own_cpu_s: float
    controller_cpu_s: float  # of the processes that have ended
    waited_s: float  # for how long Winnow waited for a free core

    @classmethod
    def so_far(cls) -> "Usage":
        children = resource.getrusage(resource.RUSAGE_CHILDREN)
        return cls(time.process_time(), children.ru_utime + children.ru_stime, own_cpu_wait_s())

    def since(self, earlier: "Usage") -> "Usage":
        return Usage(*map(operator.sub, self, earlier))

    def with_timekeeper(self, waited_s: float) -> "Usage":
        """Corrects the time that Winnow waited for a free core, for a run that skipped idle time.

        Winnow then waits through a second process, the timekeeper, so a shortage of CPU shows in
        both. The mean of their waits is about what Winnow alone would have waited in real time.
        """
        return Usage(self.own_cpu_s, self.controller_cpu_s, (self.waited_s + waited_s) / 2)

    @property
    def cpu_s(self) -> float:
        return self.own_cpu_s + self.controller_cpu_s

    @property
    def is_crowded(self) -> bool:
        """Whether other programs competed for the cores.

        That is assumed if Winnow waited for a free core for longer than the CPU time that it and
        the controller used together.
        """
        return self.waited_s > self.cpu_s


@dataclass(frozen=True)
class Strain:
    usage: Usage
    stalls: Stalls
    is_controller_starved: bool  # it got so little CPU that a settle's `grace` was not fair
    is_disk_full: bool = False  # the one that holds the controller's state folders

    @property
    def trouble(self) -> Trouble | None:
        """What was wrong with the machine or with Winnow during the run, if anything.

        If something was, the lack of a violation proves nothing. If nothing was, then whatever
        kept the run from a verdict was the controller's doing.
        """
        # On a single core Winnow always waits for the run's own controller, so that does not count.
        # If it did, only replays without a violation would be discarded, which inflates the rate.
        waited_s = self.usage.waited_s
        if waited_s > _OVERLOADED_RATIO * self.usage.own_cpu_s and self.usage.is_crowded:
            detail = f"the machine is overloaded: Winnow waited {waited_s:.1f} s for a core"
            return Trouble(Reason.OVERLOADED, detail)
        return self._upset

    def doubt(self, *, was_odd: bool) -> Trouble | None:
        """The trouble to which a violation may be due, and not to the inputs, if there was any.

        `was_odd` says that the controller did something which no input explains. Any sign of a
        shortage of CPU is then enough for doubt.
        """
        if self._upset or not was_odd:
            return self._upset
        late_s = self.stalls.lagged_s + self.stalls.checked_s
        lag = Trouble(Reason.FROZEN, f"Winnow lagged for {late_s:.1f} s")
        return self.trouble or (lag if late_s else None)

    @property
    def is_by_others(self) -> bool:
        """Whether the run was short of CPU because of other programs, and not its own
        controller.
        """
        return bool(self.trouble) and self.usage.is_crowded and not self.is_disk_full

    @property
    def _upset(self) -> Trouble | None:
        stalls, is_crowded = self.stalls, self.usage.is_crowded
        if self.is_disk_full:
            detail = "the disk that holds the run's temporary folder is full"
            return Trouble(Reason.DISK_FULL, detail)
        if self.is_controller_starved:
            reason = Reason.OVERLOADED if is_crowded else Reason.SHORT_OF_CPU
            return Trouble(reason, "the controller was starved of CPU")
        if stalls.frozen_s:
            return Trouble(Reason.FROZEN, f"Winnow was frozen for {stalls.frozen_s:.1f} s")
        if stalls.lagged_s and is_crowded:
            detail = f"other programs held Winnow up for {stalls.lagged_s:.1f} s"
            return Trouble(Reason.OVERLOADED, detail)
        return None
