"""Users may type just the start of an id, as with git, as long as only one id starts so."""

from collections.abc import Iterable

from winnow.trace.errors import BadInputError

SHORTEST_ID = 4
# The id of a trace that lies in a pack, which cannot be cut short. See intake/packs.py.
PACKED_ID = "(?P<night>[0-9a-f]{20})-(?P<entry>[0-9]{1,12})-(?P<trace>[0-9a-f]{16})"
_NAMED = 5


def starting_with(short: str, ids: Iterable[str]) -> list[str]:
    return sorted(each for each in ids if each.startswith(short) and len(short) >= SHORTEST_ID)


def the_only(short: str, found: Iterable[str]) -> str | None:
    """Gives the one id in `found`, which are the ids that begin with `short`, or None.

    Raises BadInputError if there are several, since the user must then type more of the id.
    """
    distinct = sorted(set(found))
    if len(distinct) > 1:
        named = ", ".join(each[:20] for each in distinct[:_NAMED])
        raise BadInputError(f"{short} may be any of {named} (give more of the id)")
    return distinct[0] if distinct else None
