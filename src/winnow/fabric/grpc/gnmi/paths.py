"""gNMI's paths. A device's data is a flat table from the path of each leaf to its value."""

import json
import re
from typing import NamedTuple

from winnow.fabric.grpc.status import invalid
from winnow.protocols.grpc_definitions import Proto, gnmi


class Element(NamedTuple):
    name: str
    keys: tuple[tuple[str, str], ...] = ()  # sorted


Path = tuple[Element, ...]
Value = str | int | bool
Leaves = dict[Path, Value]

_ELEMENT = re.compile(r"/([^/\[\]]+)((?:\[[^=\]]+=[^\]]*\])*)")
_KEY = re.compile(r"\[([^=\]]+)=([^\]]*)\]")


def bare(name: str) -> str:
    """A name without its module, which clients may give or leave out."""
    return name.rpartition(":")[2]


def element(name: str, keys: dict[str, str]) -> Element:
    plain = ((key, bare(value) if key == "identifier" else value) for key, value in keys.items())
    return Element(bare(name), tuple(sorted(plain)))


def path_in(*parts: Proto) -> Path:
    """Joins the Path messages of a request, such as its prefix and the path of an update."""
    if any(each.element and not each.elem for each in parts):
        raise invalid("a path has only the field `element`, which gNMI 0.4 replaced by `elem`")
    return tuple(element(it.name, dict(it.key)) for each in parts for it in each.elem)


def parse(text: str) -> Path:
    text = "/" + text.strip("/") if text.strip("/") else ""
    if _ELEMENT.sub("", text):
        raise invalid(f"{text} is no path")
    return tuple(element(name, dict(_KEY.findall(keys))) for name, keys in _ELEMENT.findall(text))


def text_of(path: Path) -> str:
    parts = (it.name + "".join(f"[{key}={value}]" for key, value in it.keys) for it in path)
    return "/" + "/".join(parts)


def shown(value: object) -> str:
    return json.dumps(value, separators=(",", ":"))


def as_proto(path: Path) -> Proto:
    return gnmi.Path(elem=[{"name": name, "key": dict(keys)} for name, keys in path])


def names_of(path: Path) -> tuple[str, ...]:
    return tuple(each.name for each in path)


def matched_depth(pattern: Path, path: Path, start: int = 0) -> int | None:
    """How many elements of a leaf's path a pattern stands for, or None if it does not select that
    leaf. A pattern may have the wildcards `*` and `...`, and may leave keys out.
    """
    at = start
    for place, (name, keys) in enumerate(pattern):
        if name == "...":
            rest = pattern[place + 1 :]
            if rest and rest[0].name == "...":
                continue
            depths = (matched_depth(rest, path, each) for each in range(at, len(path) + 1))
            return next((each for each in depths if each is not None), None)
        if at == len(path) or name not in ("*", path[at].name):
            return None
        if keys and not all(each[1] == "*" or each in path[at].keys for each in keys):
            return None
        at += 1
    return at


def selected(pattern: Path, leaves: Leaves) -> Leaves:
    if pattern in leaves:  # clients subscribe to each of hundreds of ports by its own path
        return {pattern: leaves[pattern]}
    return {path: it for path, it in leaves.items() if matched_depth(pattern, path) is not None}
