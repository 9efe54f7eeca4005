"""Checks the names of logs and the sizes of writes, alike for real and for simulated stores."""

import re
from collections.abc import Sequence

from winnow.farm.storage.access.interface import MAX_APPEND_BYTES

_WORD = r"[A-Za-z0-9_-]{1,128}"
_NAME = re.compile(rf"{_WORD}(\.{_WORD}){{0,7}}")


def check_pattern(logs: str) -> None:
    literal = ".".join(re.sub(r"\*$", "x", word) for word in logs.split("."))
    if not _NAME.fullmatch(literal):
        raise ValueError(f"{logs!r} names no logs: use letters, digits, - and _, joined by dots")


def check_append(log: str, entries: Sequence[bytes]) -> None:
    if not _NAME.fullmatch(log):
        raise ValueError(f"{log!r} is no log's name: use letters, digits, - and _, joined by dots")
    if sum(map(len, entries)) > MAX_APPEND_BYTES:
        raise ValueError(f"an append to {log} is over {MAX_APPEND_BYTES} bytes: put it in a blob")
