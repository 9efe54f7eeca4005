"""Reads and writes the scenario file, in which each line is one JSON object that names an input."""

import json
import re
from collections.abc import Collection
from functools import cache
from pathlib import Path
from typing import Annotated, Any

import msgspec
from msgspec import Struct, structs

from winnow.trace.errors import BadInputError
from winnow.trace.flaws import FlawError, check_choice, convert, limited, listing, read_text
from winnow.trace.scenarios.kinds import KINDS
from winnow.trace.scenarios.line_checks import LineChecker, flaw
from winnow.trace.scenarios.lines import LONGEST_JUMP_S, OPENING_FIELDS, Line, Ordering, Selector
from winnow.trace.scenarios.rounds import MOST_ROUNDS, VARIANTS
from winnow.trace.targets.target import Seconds, Target
from winnow.trace.topologies.datapath_ids import with_plain_numbers
from winnow.trace.topologies.topology import Topology

# The fields of Line, Ordering and Selector whose keys in a scenario file are not their names.
_KEY_OF_FIELD = {
    "sender": "from",
    "receiver": "to",
    "sender_process": "from_process",
    "receiver_process": "to_process",
    "alias": "as",
    "arguments": "with",
    "orderings": "order",
    **{f"{key}_s": key for key in ("wait", "within", "delay", "quiet", "by")},
}
_COMMON_FIELDS = ("alias", "id", "wait_s", "after", "within_s", "orderings")
_SETTLE_FIELDS = (*OPENING_FIELDS, "quiet_s")
# A drop or a hold has the keys of its selector among its own. These three make no sense there.
_SELECTOR_FIELDS = [
    name for name in Selector.__struct_fields__ if name not in ("state", "nth", "timers")
]


def _as_in_a_file(record: type[Struct], **types: Any) -> type[Any]:
    """Makes a copy of a record type that has the keys of the scenario file, and refuses others.

    `types` replaces the types of some fields. Every duration must be 0 or more.
    """
    fields = []
    for each in structs.fields(record):
        usual_type = Seconds | None if each.name.endswith("_s") else each.type
        fields.append((each.name, types.get(each.name, usual_type), each.default))
    return msgspec.defstruct("Written", fields, rename=_KEY_OF_FIELD, forbid_unknown_fields=True)


_HEX = limited(
    'is no list of bytes (give two digits each, as in "0a01")', pattern=r"^(?i:[\da-f]{2})*\Z"
)
_WrittenSelector: Any = _as_in_a_file(
    Selector,
    hex=Annotated[str, _HEX] | None,
    nth=Annotated[int, limited("is no position (the first is 1)", ge=1)] | None,
)
_WrittenOrdering: Any = _as_in_a_file(
    Ordering, first=_WrittenSelector | None, then=_WrittenSelector | None, wait_s=Seconds
)
_ROUNDS = limited(f"is no number of rounds (give 1 to {MOST_ROUNDS})", ge=1, le=MOST_ROUNDS)
_VARIANT = limited(f"is no variant (give 0 to {VARIANTS - 1})", ge=0, lt=VARIANTS)
_JUMP = limited("is more than 30 years (give seconds)", ge=-LONGEST_JUMP_S, le=LONGEST_JUMP_S)
_WrittenLine = _as_in_a_file(
    Line,
    after=_WrittenSelector | None,
    orderings=tuple[_WrittenOrdering, ...],
    id=str | int | None,
    by_s=Annotated[float, _JUMP] | None,
    percent=Annotated[int, limited("is no share of frames (give 1 to 99)", ge=1, le=99)] | None,
    arguments=dict[str, str | int] | None,
    quiet_s=Annotated[float, limited("is not above 0 and within an hour", gt=0, le=3600)] | None,
    repeat=Annotated[int, _ROUNDS] | None,
    variant=Annotated[int, _VARIANT] | None,
)


def load_scenario(
    path: Path,
    topology: Topology,
    replicas: int,
    states: Collection[str] | None = None,
    target: Target | None = None,
) -> list[Line]:
    """Reads and checks a scenario file. It returns the steps as they are written, and does not add
    the wait for a quiet network with which every run ends.

    The names of logged states are checked if `states` or `target` is given. With the `target`, so
    are the names of its processes, ports and inputs, and of variables such as {replica}.
    """
    checker = LineChecker(topology, replicas, states, target)
    lines: list[Line] = []
    for number, text in enumerate(read_text(path, "scenario").split("\n"), start=1):
        if not text.strip() or text.lstrip().startswith("#"):
            continue
        try:
            lines.append(line := parse_line(text))
            checker.check(line)
        except FlawError as mistake:
            raise BadInputError(f"{path}:{number}: {mistake}") from mistake
        if line.is_opening:
            checker = LineChecker(line.network_of(topology), replicas, states, target)
            checker.is_at_the_start = False
    return lines


def format_line(line: Line) -> str:
    """Writes one line of a scenario file, without its newline."""
    kind, written = KINDS[line.do], _written(line)
    if line.arguments:
        written["with"] = dict(line.arguments)
    first = dict.fromkeys(key for key in _keys(*kind.required, *kind.optional) if key in written)
    return json.dumps({"do": line.do, **written.pop("selector", {}), **first, **written})


def _written(part: object) -> Any:
    """Converts a step of a scenario, or any record within it, to plain JSON values.

    Fields that have their default values are left out.
    """
    if isinstance(part, tuple):
        return [_written(each) for each in part]
    if not isinstance(part, Struct):
        return part
    values = ((each, getattr(part, each.name)) for each in _fields_of(type(part)))
    given = {each.name: _written(value) for each, value in values if value != each.default}
    return dict(zip(_keys(*given), given.values(), strict=True))


_fields_of = cache(structs.fields)  # which evaluates a class's annotations anew at each call


def _keys(*fields: str) -> list[str]:
    return [_KEY_OF_FIELD.get(name, name) for name in fields]


def parse_line(text: str) -> Line:
    if re.match(r"\s*\[\s*(\{|$)", text):
        remedy = "write one object on each line, with no brackets around them and no commas between"
        raise flaw("this is a JSON array", remedy)
    try:
        document = with_plain_numbers(msgspec.json.decode(text))
    except (msgspec.DecodeError, RecursionError) as error:
        detail = str(error).removeprefix("JSON is malformed: ")
        raise flaw(f"this is not JSON: {detail}", "write one whole object on each line") from error
    if not isinstance(document, dict):
        raise flaw("this is not a JSON object", 'write one on each line, as in {"do": "settle"}')
    document = {key: value for key, value in document.items() if value is not None}
    if document.get("do") == "link-down" and "way" in document:  # no port would report that
        document["do"] = "link-silent"
    action: Any = document.get("do")
    if not isinstance(action, str):
        raise FlawError((), 'the key "do" must name an input, as in {"do": "link-down", ...}')
    check_choice(action, KINDS, "there is no input {}")
    kind = KINDS[document["do"]]
    own = _SELECTOR_FIELDS if kind.has_selector else kind.required + kind.optional
    allowed = _keys(*own, *(_SETTLE_FIELDS if action == "settle" else ()), "do", *_COMMON_FIELDS)
    for key in document:
        check_choice(key, allowed, f"{action} takes no {{}}")
    needed = listing(f'"{key}"' for key in _keys(*kind.required))
    for key in _keys(*kind.required):
        if key not in document:
            raise flaw(f'the key "{key}" is missing', f"{action} needs {needed}")
    picked = {
        key: document.pop(key) for key in _keys(*own) if kind.has_selector and key in document
    }
    written = convert(document, _WrittenLine)
    written.selector = convert(picked, _WrittenSelector) if kind.has_selector else None
    written.id = None if written.id is None else str(written.id)
    arguments = sorted((name, str(value)) for name, value in (written.arguments or {}).items())
    written.arguments = tuple(arguments) or None
    return msgspec.convert(written, Line, from_attributes=True)
