"""Keeps the deletions from before a restore away from whatever is saved by it or after it.

A restore makes the ledger forget deletions. But their tombstones may be on a disk that returns, and
one may still be on its way. So each restore draws a *base* at random, saves every blob under that
generation, and records it in the ledger that it puts in place:

    a new farm       saves generations 0, 1, 2, ...
    after a restore  saves 7310586_000000, 7310586_000001, ...

The retention deletes only under the bases that its own ledger has, and no ledger from before the
restore has this one. No clock is involved. A count would not do, since a backup does not know of
the restores that came after it.

A restore from a ledger alone uploads nothing, and relies on the copies that the farm has. So its
record also lists the bases of those, which it *inherits*, or the retention could never free them.
"""

import secrets
from collections import Counter
from collections.abc import Iterable

from winnow.farm.storage.access.calls import Write
from winnow.farm.storage.access.interface import EMPTY, Ledger
from winnow.farm.storage.access.ledger import RECORD_FORMAT

GENERATIONS_OF_A_BASE = 10**6
# This keeps a record small, however many generations a hostile machine has made up.
MOST_INHERITED_BASES = 100


def draw_base() -> int:
    """It has 18 digits, which is the most that a store takes."""
    return (10**11 + secrets.randbelow(9 * 10**11)) * GENERATIONS_OF_A_BASE


def record_of(base: int, inherited: Iterable[int] = ()) -> Write:
    entries = tuple(b"%d" % each for each in (*inherited, base))
    return Write(f"restore.{base}", EMPTY, str(base), entries, RECORD_FORMAT)


def bases_among(generations: Iterable[int]) -> list[int]:
    """The bases from which most of these generations count."""
    counts = Counter(each - each % GENERATIONS_OF_A_BASE for each in generations)
    return [base for base, _ in counts.most_common(MOST_INHERITED_BASES)]


async def read_bases(ledger: Ledger) -> list[int]:
    """The bases that this ledger has had. The last is the one in use."""
    return [0, *map(int, (await ledger.read("restore.*")).entries)]
