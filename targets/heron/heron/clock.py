"""A time of day that never jumps, since the replicas order their facts and claims by it.

It is the time since the machine booted, which NTP slews but nobody can set, plus the time of day
of that boot. The latter is read at the replica's first start and then kept on disk, so a restart
while the clock is wrong does no harm either.
"""

import time
from pathlib import Path


class Clock:
    def __init__(self, state_dir: Path) -> None:
        boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        kept = state_dir / "booted"
        if not kept.exists() or not kept.read_text().startswith(boot):
            # A delay between the two readings can only make their difference too small.
            booted_us = max(time.time_ns() // 1000 - _uptime_us() for _ in range(5))
            kept.write_text(f"{boot} {booted_us}")
        self._booted_us = int(kept.read_text().split()[1])

    def now_us(self) -> int:
        return self._booted_us + _uptime_us()


def _uptime_us() -> int:
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000
