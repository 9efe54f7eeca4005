"""Lets the failing traces that workers offer wait their turn at a coordinator.

An offer that is dropped costs its worker ten seconds, and a bad build makes every machine offer at
once. So offers queue, and each machine holds only a few places in the common line, so that one with
many slow traces cannot keep the others out.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass, field

from winnow.farm.messages import Found, machine_of

AT_ONCE = 4  # single traces, each of which is downloaded and parsed
MOST_OF_A_MACHINE = 128  # offers that are waiting or being taken in
MOST_ENCLOSED_BYTES = 256 * 2**20


@dataclass
class _Line:
    offers: set[Found] = field(default_factory=set)
    places: asyncio.Semaphore = field(default_factory=lambda: asyncio.Semaphore(AT_ONCE))


class FindingQueue:
    def __init__(self) -> None:
        self._lines: dict[str, _Line] = {}  # by machine
        self._turns = asyncio.Semaphore(AT_ONCE)
        self._enclosed_bytes = 0

    def admit(self, found: Found) -> bool:
        """False if the offer is here already, or there is no room. Otherwise call `turn_of`."""
        if self._enclosed_bytes + len(found.enclosed) > MOST_ENCLOSED_BYTES:
            return False
        line = self._lines.setdefault(machine_of(found.worker), _Line())
        if found in line.offers or len(line.offers) >= MOST_OF_A_MACHINE:
            return False
        line.offers.add(found)
        self._enclosed_bytes += len(found.enclosed)
        return True

    @asynccontextmanager
    async def turn_of(self, found: Found) -> AsyncIterator[None]:
        machine = machine_of(found.worker)
        line = self._lines[machine]
        try:
            if found.is_pack:  # only its head is read, and many share one write
                yield
            else:
                async with line.places, self._turns:
                    yield
        finally:
            line.offers.remove(found)
            self._enclosed_bytes -= len(found.enclosed)
            if not line.offers:
                del self._lines[machine]
