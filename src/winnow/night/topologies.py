"""The smaller networks that a night of fuzzing uses, besides the one that the user asked for.

Most bugs need only a few switches, and there a second holds more faults and a failure is quicker to
minimize. They are of the same family, since a controller may be made for that family alone.
"""

import re
from collections.abc import Sequence

from winnow.trace.topologies.generators import GENERATORS

# Two spines and a few leaves; the smallest tree of three tiers; and the textbook one.
_SMALL_SIZES = (6, 12, 20)


def with_smaller(specs: Sequence[str]) -> list[str]:
    """Returns these topologies (such as "fat-tree:400"), and smaller ones of the same families.

    They keep its options, such as `,routed`, without which a sound controller may fail. A topology
    that is given as a file has no smaller ones.
    """
    smaller = []
    for spec in specs:
        parsed = re.fullmatch(r"([a-z-]+):([0-9]{1,9})((?:,[a-z0-9=]+)*)", spec)
        if parsed and parsed[1] in GENERATORS:
            sizes = (size for size in _SMALL_SIZES if 1.5 * size <= int(parsed[2]))
            smaller += [f"{parsed[1]}:{size}{parsed[3]}" for size in sizes]
    return list(dict.fromkeys([*specs, *smaller]))
