"""Finds the line of a key in TOML or JSON text that is known to parse.

The standard parsers keep no positions. These run only once a flaw has been found.
"""

import json
import re
from collections import Counter

from winnow.trace.flaws import Keys

_TOML_HEADER = re.compile(r"""\s*(\[\[?)\s*([A-Za-z_][\w.-]*)\s*\]\]?\s*(#.*)?$""")
_TOML_KEY = re.compile(r"""\s*([\w.-]+|"[^"]*"|'[^']*')\s*=""")
_JSON_FILLER = re.compile(r"[\s,:]*")


def toml_line(text: str, keys: Keys, near: str = "") -> int:
    """The line that best fits these keys. `near` picks a line within a value that has several."""
    lines = text.split("\n")
    starts = _toml_starts(lines)
    while keys and keys not in starts:
        keys = keys[:-1]
    first = starts.get(keys, 1)
    following = min((line for line in starts.values() if line > first), default=len(lines) + 1)
    for number in range(first, following):
        if near in lines[number - 1]:
            return number
    return first


def _toml_starts(lines: list[str]) -> dict[Keys, int]:
    starts: dict[Keys, int] = {}
    repeats: Counter[str] = Counter()
    table: Keys = ()
    for number, line in enumerate(lines, start=1):
        if header := _TOML_HEADER.match(line):
            table = tuple(header[2].split("."))
            starts.setdefault(table, number)
            if header[1] == "[[":
                table = (*table, repeats[header[2]])
                repeats[header[2]] += 1
                starts[table] = number
        elif key := _TOML_KEY.match(line):
            starts.setdefault((*table, *key[1].strip("\"'").split(".")), number)
    return starts


def json_line(text: str, keys: Keys) -> int:
    position = _skip_filler(text, 0)
    for key in keys:
        position = _json_child(text, position, key)
    return text.count("\n", 0, position) + 1


def _json_child(text: str, parent: int, wanted: str | int) -> int:
    """Where a child's value begins, or where the parent does if it has no such child."""
    if text[parent] not in "[{":
        return parent
    decoder = json.JSONDecoder()
    position = _skip_filler(text, parent + 1)
    index = 0
    while text[position] not in "]}":
        key: str | int = index
        if text[parent] == "{":
            key, end = decoder.raw_decode(text, position)
            position = _skip_filler(text, end)
        if key == wanted:
            return position
        position = _skip_filler(text, decoder.raw_decode(text, position)[1])
        index += 1
    return parent


def _skip_filler(text: str, position: int) -> int:
    filler = _JSON_FILLER.match(text, position)
    return filler.end() if filler else position
