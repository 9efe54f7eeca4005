"""An id may be cut short, as git's are, for as long as it is the start of only one."""

from collections.abc import Iterable

from winnow.trace.errors import BadInputError

SHORTEST_ID = 4
_NAMED = 5


def starting_with(short: str, ids: Iterable[str]) -> list[str]:
    return sorted(each for each in ids if each.startswith(short) and len(short) >= SHORTEST_ID)


def the_only(short: str, found: Iterable[str]) -> str | None:
    """Of the ids that begin with `short`. None if there is none."""
    distinct = sorted(set(found))
    if len(distinct) > 1:
        named = ", ".join(each[:20] for each in distinct[:_NAMED])
        raise BadInputError(f"{short} may be any of {named} (give more of the id)")
    return distinct[0] if distinct else None
