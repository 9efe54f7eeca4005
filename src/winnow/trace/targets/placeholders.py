"""Checks and fills in placeholders, such as {replica}, in a target's commands and environment.

Only a plain word in braces is a placeholder, so JSON and shell code pass through untouched.
`{{word}}` stands for a literal `{word}`.
"""

import re
from collections.abc import Collection, Iterator, Mapping

from msgspec import Struct
from msgspec.structs import asdict

from winnow.trace.flaws import FlawError, Keys, suggestion

PLACEHOLDERS = (
    "python",
    "here",
    "replica",
    "openflow_port",
    "peer_port",
    "api_port",
    "peers",
    "topology",
    "state_dir",
    "installed",
    "bundle",
    "pid",
    "data_dir",
    "tls_cert",
    "tls_key",
    "tls_ca",
)

# The keys of a target file whose values may hold placeholders.
_FILLED_IN = {"command", "commands", "undo", "arguments", "prepare", "install", "logs", "env"}
_FILLED_IN |= {"lists", "tls", "mounts", "members", "descriptors", "preloaded", "intent"}

_BRACED = re.compile(r"\{(?P<literal>\{[A-Za-z][\w-]*\})\}|\{(?P<name>[A-Za-z][\w-]*)\}")


def expand(text: str, values: Mapping[str, object]) -> str:
    return _BRACED.sub(
        lambda found: found["literal"] or str(values.get(found["name"], found[0])), text
    )


def literal(text: str) -> str:
    """Doubles the braces that `expand` would otherwise take for a placeholder."""
    return _BRACED.sub(lambda found: f"{{{found[0]}}}", text)


def fill_in(text: str, values: Mapping[str, str]) -> str:
    """Replaces each `{name}` in the text for which `values` has a value.

    All other braces are left as they are, for a later call of `expand`.
    """
    return _BRACED.sub(lambda found: values.get(found["name"], found[0]), text)


def placeholders_in(text: str) -> list[str]:
    return [found["name"] for found in _BRACED.finditer(text) if found["name"]]


def texts_in(part: object, keys: Keys = ()) -> Iterator[tuple[Keys, str]]:
    """Walks a part of a target, and yields each string in which variables such as {replica} are
    filled in. Each comes with the keys that lead to it, so that an error can point at it.
    """
    if isinstance(part, Struct):
        part = asdict(part)
    if isinstance(part, dict | tuple):
        for key, child in part.items() if isinstance(part, dict) else enumerate(part):
            yield from texts_in(child, (*keys, key))
    elif isinstance(part, str) and _FILLED_IN.intersection(keys):
        yield keys, part


def check_placeholders(text: str, keys: Keys, own: Collection[str] = ()) -> None:
    """Raises FlawError if the text uses a `{name}` that Winnow cannot fill in.

    `own` are the names that the target file defines, besides the built-in ones.
    """
    names = (*PLACEHOLDERS, *own)
    if "\0" in text:
        raise FlawError(keys, "a program cannot be given a NUL character (remove it)")
    for found in _BRACED.finditer(text):
        name = found["name"]
        is_shell_variable = text.endswith("$", 0, found.start())
        if name and name not in names and not is_shell_variable:
            remedy = suggestion(found[0], [f"{{{known}}}" for known in names])
            raise FlawError(
                keys,
                f"unknown placeholder {found[0]} ({remedy}); {{{found[0]}}} is a literal one. "
                + _how_to_define(name),
            )


def _how_to_define(name: str) -> str:
    if name == "device_addresses":
        return "For switches that serve gRPC, add the table [p4runtime] or [gnmi]"
    port, _, ending = name.rpartition("_")
    if port and ending in {"port", "address", "addresses"}:
        return f'For a port of your own, list "{port}" under the `ports` of a [[process]]'
    return "One of your own is defined under [lists]"
