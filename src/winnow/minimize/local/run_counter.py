"""Counts the runs of a local search against its budget, across all of its processes.

A replay may repeat itself to prove a word random (replay/crash_noise.py), so the search's own count
is not enough. Each run appends one byte to a shared file, which takes no lock that a killed replay
could keep.
"""

import os
import tempfile


class RunCounter:
    def __init__(self, most: int) -> None:
        """Make it before the processes that share it are forked."""
        self._most = most
        self._file = tempfile.TemporaryFile("ab", buffering=0)  # noqa: SIM115 (see `close`)

    @property
    def runs(self) -> int:
        return min(self._claims, self._most)

    @property
    def _claims(self) -> int:
        return os.fstat(self._file.fileno()).st_size

    def claim(self, runs: int = 1) -> bool:
        """Counts so many runs, and returns whether the budget has room for them."""
        self._file.write(bytes(runs))
        return self._claims <= self._most

    def close(self) -> None:
        self._file.close()
