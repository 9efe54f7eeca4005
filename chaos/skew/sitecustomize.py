"""Sets a Python process's wall clock off by the seconds in a file, which may change as it runs."""

import mmap
import os
import struct
import time
from pathlib import Path


def _follow(path: Path) -> None:
    with path.open("rb") as file:
        offset = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    true_time_ns = time.time_ns

    def time_ns() -> int:
        offset_s: int = struct.unpack("q", offset)[0]
        return true_time_ns() + offset_s * 10**9

    time.time_ns = time_ns
    time.time = lambda: time_ns() / 1e9


if "CHAOS_CLOCK" in os.environ:
    _follow(Path(os.environ["CHAOS_CLOCK"]))
