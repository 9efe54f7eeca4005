"""Makes a controller's clock run faster than Winnow's own, with libfaketime."""

import os
from pathlib import Path

from winnow.testbed.errors import StartError

# The variant that is safe with threads.
_LIBRARY = "faketime/libfaketimeMT.so.1"
_PLACES = ("usr/lib/*", "usr/lib64", "usr/lib", "usr/local/lib")


def find_libfaketime() -> Path | None:
    found = (path for place in _PLACES for path in Path("/").glob(f"{place}/{_LIBRARY}"))
    return next(found, None)


class FastClock:
    def __init__(self, speed: float, preloaded: str | None) -> None:
        library = find_libfaketime()
        if library is None:
            raise StartError(
                f"the target asks for `speed = {speed:g}`, which needs libfaketime "
                "(install the package `faketime`, or leave `speed` out)"
            )
        self._speed = speed
        others = preloaded or os.environ.get("LD_PRELOAD")
        self._preload = f"{library} {others}" if others else str(library)

    def prefix(self, now_s: float) -> tuple[str, ...]:
        """Goes before a command. One that starts late gets the lead that the others have built."""
        lead_s = now_s * (self._speed - 1)
        return ("env", f"LD_PRELOAD={self._preload}", f"FAKETIME=+{lead_s:.3f} x{self._speed:g}")
