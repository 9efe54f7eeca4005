"""Finds mistakes in the files that users write, and words the errors for them.

A check raises FlawError with the keys that lead to the mistake in the parsed document. The loader,
which has the file's text, turns those keys into a line number. So the same checks also serve for
the copies of these files that a trace carries, which have no text.
"""

import difflib
import re
import sys
from collections.abc import Collection, Iterable, Sequence
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec import inspect

from winnow.trace.errors import BadInputError
from winnow.trace.saving import note_input

Keys = tuple[str | int, ...]
Shape = TypeVar("Shape")

FINITE = sys.float_info.max  # as an upper limit, it refuses infinity and NaN

_MOST_LISTED = 20
_NAME = re.compile(r"[A-Za-z][\w-]{0,63}")
_PLAIN_TYPE_NAMES = {
    "int": "a whole number",
    "float": "a number",
    "str": "text in quotes",
    "bool": "true or false",
    "array": "a list",
    "object": "a table of keys and values",
}


class FlawError(Exception):
    """A mistake in a parsed target, topology or scenario. `keys` lead to the wrong value, and the
    text says what is wrong with it and how to mend it.
    """

    def __init__(self, keys: Keys, text: str) -> None:
        super().__init__(text)
        self.keys = keys


def limited(complaint: str, **limits: Any) -> msgspec.Meta:
    """Limits the values of a field, as in `Annotated[int, limited("is no port", ge=1)]`.

    msgspec enforces the limits wherever the record is decoded: in a user's file, in a trace, and in
    a request to the farm. For a user's file, the error is the wrong value followed by `complaint`.
    """
    return msgspec.Meta(**limits, extra={"complaint": complaint})


def read_text(path: Path, kind: str) -> str:
    try:
        note_input(path)
        data = path.read_bytes()
    except OSError as error:
        text = f"cannot read this {kind} file: {error.strerror} (check the path)"
        raise BadInputError(f"{path}: {text}") from error
    try:
        return data.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        line = data.count(b"\n", 0, error.start) + 1
        text = f"this is not UTF-8 text (is it really a {kind} file?)"
        raise BadInputError(f"{path}:{line}: {text}") from error


def listing(items: Iterable[object], last_word: str = "and") -> str:
    """Joins items into words, as in "1, 2 and 9". The middle of a long list is left out."""
    words = [str(item) for item in items]
    if len(words) > _MOST_LISTED:
        return f"{', '.join(words[:5])}, ... {last_word} {words[-1]}"
    if len(words) < 2:
        return words[0] if words else "none"
    return f"{', '.join(words[:-1])} {last_word} {words[-1]}"


def suggestion(wrong: str, choices: Iterable[str]) -> str:
    """Says how to mend a name that is not among the choices: the closest one, or all of them."""
    by_lower_case = {choice.lower(): choice for choice in choices}
    close = difflib.get_close_matches(wrong.lower(), by_lower_case, n=1, cutoff=0.7)
    if close:
        return f'did you mean "{by_lower_case[close[0]]}"?'
    if not by_lower_case:
        return "there is none to choose from"
    return f"use {listing(by_lower_case.values(), 'or')}"


def check_choice(name: str | None, choices: Collection[str], what: str, keys: Keys = ()) -> None:
    """Refuses a name that is not among the choices, and suggests the one that was probably meant.

    `what` is the complaint, with {} for the name. A name of None was left out, and passes.
    """
    if name is not None and name not in choices:
        complaint = what.replace("{}", f'"{name}"')
        raise FlawError(keys, f"{complaint} ({suggestion(name, choices)})")


def claim_name(name: str, taken: set[str], keys: Keys) -> None:
    """Adds a name that the user has chosen, as for a process, to the set `taken`.

    Raises FlawError if the name is already taken, or is not a plain word.
    """
    if not _NAME.fullmatch(name):
        raise FlawError(keys, f'"{name}" is no name (use a letter, then letters, digits, - and _)')
    if name in taken:
        raise FlawError(keys, f'the name "{name}" is taken (choose another)')
    taken.add(name)


def value_at(document: Any, keys: Keys) -> tuple[int, object]:
    """Looks a path of keys up in a parsed TOML or JSON document.

    Returns how many of the keys could be followed, and the value at which that ended.
    """
    for depth, key in enumerate(keys):
        try:
            document = document[key]
        except (LookupError, TypeError):
            return depth, document
    return len(keys), document


def convert(document: object, shape: type[Shape]) -> Shape:
    """Turns a parsed TOML or JSON document into a record of this type, or raises FlawError."""
    try:
        converted = msgspec.convert(document, shape)
        msgspec.msgpack.encode(converted)  # a trace must be able to hold it
        return converted
    except OverflowError as error:
        raise FlawError((), "a number is too large (use one below 2^63)") from error
    except msgspec.ValidationError as error:
        raise _reworded(str(error), document, shape) from error
    except UnicodeError as error:
        raise FlawError((), "a name holds half of a surrogate pair (remove it)") from error


def _reworded(complaint: str, document: object, shape: type) -> FlawError:
    """Turns a validation error of the msgspec library into an error for the user, which says which
    key of the file is wrong and how to mend it.
    """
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
    if mistyped := re.fullmatch(r"Expected `(.*)`, got `(.*)`", what):
        wanted, found = _plain(mistyped[1].split(" | ")), _plain([mistyped[2]])
        if mistyped[2] == "float" and "int" in mistyped[1]:
            found = str(value_at(document, keys)[1])
        return FlawError(keys, f"{_dotted(keys)} must be {wanted}, not {found}")
    _, value = value_at(document, keys)
    if isinstance(expected, inspect.LiteralType):
        remedy = suggestion(str(value), map(str, expected.values))
        return FlawError(keys, f'{_dotted(keys)} cannot be "{value}" ({remedy})')
    if isinstance(expected, inspect.Metadata) and expected.extra:  # made by `limited`
        shown = f'"{value}"' if isinstance(value, str) else value
        return FlawError(keys, f"in {_dotted(keys)}, {shown} {expected.extra['complaint']}")
    return FlawError(keys, f"{_dotted(keys)} is wrong: {what[:1].lower()}{what[1:]}")


def _type_at(root: inspect.Type, keys: Keys) -> inspect.Type | None:
    current: Any = root
    for key in keys:
        current = current.type if isinstance(current, inspect.Metadata) else current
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
