"""Converts targets and traces that were made when a target could speed its clock up with `speed`.

Their durations were in real seconds, each of which lasted `speed` seconds for the controller. Now
every duration is in the controller's own seconds, so the old ones are multiplied by `speed`.
"""

import logging
from functools import cache
from typing import Any, TypeVar

from msgspec import Struct
from msgspec.structs import replace

Part = TypeVar("Part")


def stretched(part: Part, speed: float) -> Part:
    """Returns a copy of a record in which every duration is multiplied by `speed`. A field counts
    as a duration if its name ends in a unit of time.
    """
    if isinstance(part, tuple | list):
        return type(part)(stretched(each, speed) for each in part)
    if not isinstance(part, Struct):
        return part
    changes: dict[str, Any] = {}
    for name in part.__struct_fields__:
        value = getattr(part, name)
        is_duration = name == "seconds" or name.endswith(("_s", "_us"))
        is_number = isinstance(value, int | float)
        if is_duration and is_number and value:
            changes[name] = round(value * speed) if name.endswith("_us") else value * speed
        elif not is_number:
            changes[name] = stretched(value, speed)
    return replace(part, **changes)


@cache
def note_speed(name: str, speed: float) -> None:
    logging.getLogger(__name__).warning(
        "Note: `speed` is no longer used, since idle time is skipped. The durations of %s are "
        "multiplied by %g, so that they are in the controller's own seconds.",
        name,
        speed,
    )
