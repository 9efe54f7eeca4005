"""Makes a controller's clock run faster than Winnow's own, with libfaketime.

On a clock that is always ten times as fast, the processor seems ten times as slow. Three replicas
on one core may then miss their own timeouts with no fault at all. A *driven* clock avoids that: it
shows only what Winnow has last published, and Winnow lets it race only while all are idle.

    real seconds           1 busy    1 idle    1 busy
    the controller's       1         10        1
    the run's              0.1       1         0.1      always the controller's, over `speed`
"""

import os
import time
from pathlib import Path

from winnow.testbed.errors import StartError

# The variant that is safe with threads.
_LIBRARY = "faketime/libfaketimeMT.so.1"
_PLACES = ("usr/lib/*", "usr/lib64", "usr/lib", "usr/local/lib")


def find_libfaketime() -> Path | None:
    found = (path for place in _PLACES for path in Path("/").glob(f"{place}/{_LIBRARY}"))
    return next(found, None)


class DrivenTime:
    """A file that libfaketime reads whenever a process asks what time it is."""

    def __init__(self, speed: float) -> None:
        self._speed = speed
        self._began_unix_s = time.time()
        self._descriptor = os.memfd_create("clock")
        self.path = f"/proc/{os.getpid()}/fd/{self._descriptor}"
        self.publish(0.0)

    def publish(self, now_s: float) -> None:
        seconds, micros = divmod(round(1e6 * (self._began_unix_s + self._speed * now_s)), 10**6)
        date = time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(seconds))
        # A fresh file takes the old one's place, so that nobody reads half of each.
        fresh = os.memfd_create("clock")
        os.write(fresh, f"{date}.{micros:06} x{self._speed:g}".encode())
        os.dup2(fresh, self._descriptor, inheritable=False)
        os.close(fresh)

    def close(self) -> None:
        os.close(self._descriptor)


class FastClock:
    def __init__(
        self, speed: float, preloaded: str | None, driven: DrivenTime | None = None
    ) -> None:
        library = find_libfaketime()
        if library is None:
            raise StartError(
                f"the target asks for `speed = {speed:g}`, which needs libfaketime "
                "(install the package `faketime`, or leave `speed` out)"
            )
        self._speed = speed
        self._driven = driven
        others = preloaded or os.environ.get("LD_PRELOAD")
        self._preload = f"{library} {others}" if others else str(library)

    def prefix(self, now_s: float) -> tuple[str, ...]:
        """Goes before a command. One that starts late gets the lead that the others have built."""
        preloading = ("env", f"LD_PRELOAD={self._preload}")
        if self._driven:
            source = f"FAKETIME_TIMESTAMP_FILE={self._driven.path}"
            return (*preloading, source, "FAKETIME_NO_CACHE=1")
        lead_s = now_s * (self._speed - 1)
        return (*preloading, f"FAKETIME=+{lead_s:.3f} x{self._speed:g}")
