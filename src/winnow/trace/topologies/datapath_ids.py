"""Reads the numbers of switches as people write them: `26`, `26.0`, `"0x1a"` or `"of:00...1a"`."""

import re
from typing import Any

# With a prefix, or with all 16 digits as Open vSwitch prints them, or in pairs with colons between.
_HEXADECIMAL = re.compile(r"(?:0x|of:)([\da-f]{1,16})|([\da-f]{2}(?::?[\da-f]{2}){7})", re.I | re.A)
_KEYS_OF_SWITCHES = frozenset(("switches", "switch", "a", "b", "only"))
_LARGEST_EXACT_FLOAT = 2**53


def datapath_id(written: Any) -> Any:
    """The number that hexadecimal text stands for. Anything else is returned as it is."""
    found = _HEXADECIMAL.fullmatch(written.strip()) if isinstance(written, str) else None
    return int((found[1] or found[2]).replace(":", ""), 16) if found else written


def with_plain_numbers(part: Any, key: str = "") -> Any:
    """Returns a parsed topology or scenario line with an `int` for each whole number and switch."""
    if isinstance(part, dict):  # the keys under "with" are the user's own
        return {
            name: with_plain_numbers(value, "" if key == "with" else name)
            for name, value in part.items()
        }
    if isinstance(part, list):
        return [with_plain_numbers(value, key) for value in part]
    if isinstance(part, float) and part.is_integer() and abs(part) < _LARGEST_EXACT_FLOAT:
        return int(part)
    return datapath_id(part) if key in _KEYS_OF_SWITCHES else part
