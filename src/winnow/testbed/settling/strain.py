"""How short of CPU a run was, and whether that may have changed what the controller did.

Winnow carries the replicas' heartbeats, so to *freeze* it is to partition them. It *lags* when one
iteration of its loop takes long, while the heartbeats still pass. On a single core that happens
whenever hundreds of switches are busy at once, and is no fault, as long as the core went to the
controller.
"""

import resource
import time
from dataclasses import dataclass

from winnow.testbed.channels.poller import Stalls
from winnow.testbed.processes.idleness import own_cpu_wait_s

# A run in which Winnow waited for a core this much longer than it used one proves no miss.
_OVERLOADED_RATIO = 4.0


@dataclass(frozen=True)
class Usage:
    own_cpu_s: float
    controller_cpu_s: float  # of the processes that have ended
    waited_s: float  # by Winnow, for a core

    @classmethod
    def so_far(cls) -> "Usage":
        children = resource.getrusage(resource.RUSAGE_CHILDREN)
        return cls(time.process_time(), children.ru_utime + children.ru_stime, own_cpu_wait_s())

    def since(self, earlier: "Usage") -> "Usage":
        return Usage(
            self.own_cpu_s - earlier.own_cpu_s,
            self.controller_cpu_s - earlier.controller_cpu_s,
            self.waited_s - earlier.waited_s,
        )

    def with_timekeeper(self, waited_s: float) -> "Usage":
        """Winnow waits through it, so a shortage shows in both. The mean is about what Winnow
        alone would have waited in real time."""
        return Usage(self.own_cpu_s, self.controller_cpu_s, (self.waited_s + waited_s) / 2)

    @property
    def cpu_s(self) -> float:
        return self.own_cpu_s + self.controller_cpu_s

    @property
    def is_crowded(self) -> bool:
        """Winnow waited longer than the whole run ran, so not just for its own controller."""
        return self.waited_s > self.cpu_s


@dataclass(frozen=True)
class Strain:
    usage: Usage
    stalls: Stalls
    is_controller_starved: bool  # so badly that a settle could not give it a fair `grace`
    unjudged: str = ""  # why some settle ended with no verdict, if one did

    @property
    def shortage(self) -> str:
        """Why the lack of a violation proves nothing, if it does not."""
        return self._lack_of_cpu or self.unjudged

    @property
    def _lack_of_cpu(self) -> str:
        # Waiting for the run's own controller is how a run on one core goes. If that spoiled its
        # misses, its hits would have to go too, or any lead would pass its batch.
        waited_s = self.usage.waited_s
        if waited_s > _OVERLOADED_RATIO * self.usage.own_cpu_s and self.usage.is_crowded:
            return f"the machine is overloaded: Winnow waited {waited_s:.1f} s for a core"
        return self._upset

    def doubt(self, *, was_odd: bool) -> str:
        """Why a violation may be the machine's doing and not the inputs', if it may.

        Where the controller did something odd, which no input explains, any sign is enough.
        """
        if self._upset or not was_odd:
            return self._upset
        lag = f"Winnow lagged for {self.stalls.lagged_s:.1f} s" if self.stalls.lagged_s else ""
        return self._lack_of_cpu or lag

    @property
    def is_by_others(self) -> bool:
        """Whether it lacked CPU, and not just because its own controller used it all."""
        return bool(self._lack_of_cpu) and self.usage.is_crowded

    @property
    def _upset(self) -> str:
        if self.is_controller_starved:
            return "the controller was starved of CPU"
        if self.stalls.frozen_s:
            return f"Winnow was frozen for {self.stalls.frozen_s:.1f} s"
        if self.stalls.lagged_s and self.usage.is_crowded:
            return f"other programs held Winnow up for {self.stalls.lagged_s:.1f} s"
        return ""
