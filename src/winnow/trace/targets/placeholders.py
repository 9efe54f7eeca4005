"""The {names} in a target's commands and environment.

Only a plain word in braces is a placeholder, so JSON and shell code pass through untouched.
`{{word}}` stands for a literal `{word}`.
"""

import re
from collections.abc import Collection, Mapping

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

_BRACED = re.compile(r"\{(?P<literal>\{[A-Za-z][\w-]*\})\}|\{(?P<name>[A-Za-z][\w-]*)\}")


def expand(text: str, values: Mapping[str, object]) -> str:
    return _BRACED.sub(
        lambda found: found["literal"] or str(values.get(found["name"], found[0])), text
    )


def fill_in(text: str, values: Mapping[str, str]) -> str:
    """Replaces only these, and leaves all else for `expand`."""
    return _BRACED.sub(lambda found: values.get(found["name"], found[0]), text)


def placeholders_in(text: str) -> list[str]:
    return [found["name"] for found in _BRACED.finditer(text) if found["name"]]


def check_placeholders(text: str, keys: Keys, own: Collection[str] = ()) -> None:
    """`own` are those that the target adds."""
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
    port, _, ending = name.rpartition("_")
    if port and ending in {"port", "address", "addresses"}:
        return f'For a port of your own, list "{port}" under the `ports` of a [[process]]'
    return "One of your own is defined under [lists]"
