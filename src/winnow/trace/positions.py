"""Finds the line on which a key stands in a TOML or JSON file, for an error message.

The standard parsers keep no positions, so the text is read again once a mistake has been found.
"""

import json
import re
import tomllib

from winnow.trace.flaws import Keys, value_at

_JSON_FILLER = re.compile(r"[\s,:]*")


def toml_line(text: str, keys: Keys) -> int:
    """Parses more and more of the text, until the statement that brings these keys is in it."""
    depth, value = value_at(tomllib.loads(text), keys)
    lines, first = text.split("\n"), 1
    for last in range(1, len(lines) + 1):
        try:
            so_far = tomllib.loads("\n".join(lines[:last]) + "\n")
        except tomllib.TOMLDecodeError:
            continue  # in the middle of a value that takes several lines
        if value_at(so_far, keys)[0] == depth:
            word = value if isinstance(value, str) else ""
            return next((at for at in range(first, last + 1) if word in lines[at - 1]), first)
        first = last + 1
    return 1


def json_line(text: str, keys: Keys) -> int:
    position = _skip_filler(text, 0)
    for key in keys:
        position = _json_child(text, position, key)
    return text.count("\n", 0, position) + 1


def _json_child(text: str, parent: int, wanted: str | int) -> int:
    """The offset at which a child's value begins, or the parent's if it has no such child."""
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
