"""What a coordinator knows of its workers' health, whichever job they serve."""

import math
from collections import Counter, defaultdict
from statistics import median_high

from msgspec.structs import astuple

from winnow.farm.config import JobLimits
from winnow.farm.messages import Place

# All jobs avoid a worker for this long after a hang that may have been its job's fault. Once it is
# known to be the worker's, they do for as long as it lasted, and twice as long each further time.
_HANG_IN_DOUBT_S = 300.0
_LONGEST_BENCHED_S = 86_400.0
_LIMITS_REMEMBERED_S = 60.0


class WorkerHealth:
    def __init__(self) -> None:
        self.now_s = 0.0
        self.hung_elsewhere: set[str] = set()  # the other coordinators' `hung_here`
        self._hung_until_s: dict[str, float] = {}  # these two by worker
        self._hangs_in_a_row: Counter[str] = Counter()
        # When each voice last had a worker with these limits. The longest unheard comes first.
        self._limits: dict[tuple[str, JobLimits], float] = {}
        self._usual: JobLimits | None = None  # as worked out from those, unless they have changed

    @property
    def hung(self) -> set[str]:
        """The workers that jobs should do without, if they can, since a task has hung there."""
        return self.hung_here | self.hung_elsewhere

    @property
    def hung_here(self) -> set[str]:
        return {worker for worker, until_s in self._hung_until_s.items() if self.now_s < until_s}

    def doubt_for_a_hang(self, place: Place) -> None:
        until_s = self._hung_until_s.get(place.worker, -math.inf)
        self._hung_until_s[place.worker] = max(until_s, self.now_s + _HANG_IN_DOUBT_S)

    def blame_for_a_hang(self, place: Place, hung_s: float) -> None:
        benched_s = hung_s * 2 ** min(self._hangs_in_a_row[place.worker], 20)
        self._hung_until_s[place.worker] = self.now_s + min(benched_s, _LONGEST_BENCHED_S)
        self._hangs_in_a_row[place.worker] += 1

    def note_success(self, place: Place) -> None:
        self._hung_until_s.pop(place.worker, None)
        self._hangs_in_a_row.pop(place.worker, None)

    def note_limits(self, voice: str, limits: JobLimits, now_s: float) -> None:
        if self._limits.pop((voice, limits), None) is None:
            self._usual = None
        self._limits[voice, limits] = now_s
        while now_s - self._limits[oldest := next(iter(self._limits))] > _LIMITS_REMEMBERED_S:
            del self._limits[oldest]
            self._usual = None

    def usual_limits(self) -> JobLimits | None:
        """What a job may take on most machines. Each counts once, with its most generous worker, so
        that no one machine can raise these. So does a pool.
        """
        if self._usual is None and self._limits:
            by_machine = defaultdict(set)
            for voice, limits in self._limits:
                by_machine[voice].add(astuple(limits))
            highest = [map(max, zip(*each, strict=True)) for each in by_machine.values()]
            self._usual = JobLimits(*map(median_high, zip(*highest, strict=True)))
        return self._usual
