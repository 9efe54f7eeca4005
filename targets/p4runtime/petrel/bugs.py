"""The planted bugs. Each is off unless PETREL_BUGS names it, and README.md explains them."""

import os

_NAMES = {"lost-wakeup", "hopeful-cache", "deposed-write"}
_wanted = set(os.environ.get("PETREL_BUGS", "").replace(",", " ").split())
if _unknown := _wanted - _NAMES - {"all"}:
    raise SystemExit(f"PETREL_BUGS: there is no bug {min(_unknown)} (choose from {sorted(_NAMES)})")


def has_bug(name: str) -> bool:
    assert name in _NAMES
    return bool(_wanted & {name, "all"})
