"""What the loaders share: finding a flaw in a parsed document, and wording it.

A check knows the keys that lead to a flaw, but not its line. The loader, which has the text, turns
one into the other, so the same checks also serve for the copies that a trace carries.
"""

import difflib
import re
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec import inspect

from winnow.trace.errors import BadInputError

Keys = tuple[str | int, ...]
Shape = TypeVar("Shape")

_MOST_LISTED = 20
_PLAIN_TYPE_NAMES = {
    "int": "a whole number",
    "float": "a number",
    "str": "text in quotes",
    "bool": "true or false",
    "array": "a list",
    "object": "a table of keys and values",
}


class FlawError(Exception):
    """Something is wrong at `keys` in a document. The text says what, and how to mend it."""

    def __init__(self, keys: Keys, text: str) -> None:
        super().__init__(text)
        self.keys = keys


def read_text(path: Path, kind: str) -> str:
    try:
        data = path.read_bytes()
    except OSError as error:
        raise BadInputError(
            f"{path}: cannot read this {kind} file: {error.strerror} (check the path)"
        ) from error
    try:
        return data.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        line = data.count(b"\n", 0, error.start) + 1
        raise BadInputError(
            f"{path}:{line}: this is not UTF-8 text (is it really a {kind} file?)"
        ) from error


def listing(items: Iterable[object], last_word: str = "and") -> str:
    """As in "1, 2 and 9". A long list is cut short."""
    words = [str(item) for item in items]
    if len(words) > _MOST_LISTED:
        return f"{', '.join(words[:5])}, ... {last_word} {words[-1]}"
    if len(words) < 2:
        return words[0] if words else "none"
    return f"{', '.join(words[:-1])} {last_word} {words[-1]}"


def suggestion(wrong: str, choices: Iterable[str]) -> str:
    """The remedy for a name that is not among the choices."""
    by_lower_case = {choice.lower(): choice for choice in choices}
    close = difflib.get_close_matches(wrong.lower(), by_lower_case, n=1, cutoff=0.7)
    if close:
        return f'did you mean "{by_lower_case[close[0]]}"?'
    if not by_lower_case:
        return "there is none to choose from"
    return f"use {listing(by_lower_case.values(), 'or')}"


def convert(document: object, shape: type[Shape]) -> Shape:
    """Checks a parsed document against a record type."""
    try:
        return msgspec.convert(document, shape)
    except msgspec.ValidationError as error:
        raise _reworded(str(error), shape) from error
    except UnicodeError as error:
        raise FlawError((), "a name holds half of a surrogate pair (remove it)") from error


def _reworded(complaint: str, shape: type) -> FlawError:
    what, _, where = complaint.partition(" - at `$")
    keys: Keys = tuple(
        int(index) if index else name for name, index in re.findall(r"\.(\w+)|\[(\d+)\]", where)
    )
    expected = _type_at(inspect.type_info(shape), keys)
    if unknown := re.fullmatch(r"Object contains unknown field `(.*)`", what, re.DOTALL):
        known = [field.encode_name for field in getattr(expected, "fields", ())]
        remedy = suggestion(unknown[1], known)
        return FlawError((*keys, unknown[1]), f'unknown key "{unknown[1]}" ({remedy})')
    if missing := re.fullmatch(r"Object missing required field `(.*)`", what):
        place = f" from {_dotted(keys)}" if keys else ""
        return FlawError(keys, f'the key "{missing[1]}" is missing{place} (add it)')
    invalid = re.fullmatch(r"Invalid enum value '(.*)'", what, re.DOTALL)
    if invalid and isinstance(expected, inspect.LiteralType):
        remedy = suggestion(invalid[1], map(str, expected.values))
        return FlawError(keys, f'{_dotted(keys)} cannot be "{invalid[1]}" ({remedy})')
    if mistyped := re.fullmatch(r"Expected `(.*)`, got `(.*)`", what):
        wanted, found = _plain(mistyped[1].split(" | ")), _plain([mistyped[2]])
        return FlawError(keys, f"{_dotted(keys)} must be {wanted}, not {found}")
    return FlawError(keys, f"{_dotted(keys)} is wrong: {what[:1].lower()}{what[1:]}")


def _type_at(root: inspect.Type, keys: Keys) -> inspect.Type | None:
    current: Any = root
    for key in keys:
        if isinstance(current, inspect.StructType):
            current = {field.encode_name: field.type for field in current.fields}.get(str(key))
        else:
            current = getattr(current, "item_type", None)
        if isinstance(current, inspect.UnionType):
            current = current.types[0]
    found: inspect.Type | None = current
    return found


def _dotted(keys: Keys) -> str:
    text = "".join(f"[{key}]" if isinstance(key, int) else f".{key}" for key in keys)
    return f'"{text.lstrip(".")}"' if text else "the whole"


def _plain(type_names: Sequence[str]) -> str:
    names = [name for name in type_names if name != "null"] or type_names
    return " or ".join(_PLAIN_TYPE_NAMES.get(name, name) for name in names)
