"""Keeps the deletions from before a restore away from whatever is saved by it or after it.

A restore makes the ledger forget deletions. But their tombstones may be on a disk that returns, and
one may still be on its way. So each restore draws a *base* at random, saves every blob under that
generation, and records it in the ledger that it puts in place:

    a new farm       saves generations 0, 1, 2, ...
    after a restore  saves 7310586_000000, 7310586_000001, ...

The retention deletes only under the bases that its own ledger has, and no ledger from before the
restore has this one. No clock is involved. A count would not do, since a backup does not know of
the restores that came after it.
"""

import secrets

from winnow.farm.store.calls import Write
from winnow.farm.store.interface import EMPTY, Ledger
from winnow.farm.store.ledger import RECORD_FORMAT

GENERATIONS_OF_A_BASE = 10**6


def draw_base() -> int:
    """It has 18 digits, which is the most that a store takes."""
    return (10**11 + secrets.randbelow(9 * 10**11)) * GENERATIONS_OF_A_BASE


def record_of(base: int) -> Write:
    return Write(f"restore.{base}", EMPTY, str(base), (b"%d" % base,), RECORD_FORMAT)


async def read_bases(ledger: Ledger) -> list[int]:
    """The bases that this ledger has had. The last is the one in use."""
    return [0, *map(int, (await ledger.read("restore.*")).entries)]
