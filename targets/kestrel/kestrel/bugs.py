"""The switches for the planted bugs, and the notes of which one fired.

Notes go to a file that only tests and benchmarks read. Taking a buggy branch is often harmless,
so the branch names the harm that it may do, and is noted only if that harm lasts.
"""

import copy
import json
import time
from collections.abc import Callable
from enum import StrEnum
from pathlib import Path

from kestrel.reactor import Reactor

_LOOK_AGAIN_S = (0.3, 0.3)


class Bug(StrEnum):
    TAKEOVER_GAP = "takeover-gap"
    LOST_UPDATE = "lost-update"
    HALF_HANDSHAKE = "half-handshake"
    STUCK_HANDOVER = "stuck-handover"
    LEAKED_GRANT = "leaked-grant"
    ASSUMED_MASTER = "assumed-master"
    DAMPING_EXPIRY = "damping-expiry"
    STALE_RETIREMENT = "stale-retirement"
    TENTH_MOVE = "tenth-move"
    ROLLBACK_ORDER = "rollback-order"


class Bugs:
    def __init__(self, reactor: Reactor, names: str, notes_path: str | None) -> None:
        wanted = list(Bug) if names == "all" else [name for name in names.split(",") if name]
        if unknown := set(wanted) - set(Bug):
            raise SystemExit(
                f"KESTREL_BUGS: there is no bug {min(unknown)} (choose among {', '.join(Bug)})"
            )
        self._switched_on = frozenset(wanted)
        self._reactor = reactor
        self._notes_path = notes_path
        self._is_over: Callable[[], bool] = lambda: False

    def __contains__(self, bug: Bug) -> bool:
        return bug in self._switched_on

    def until(self, is_over: Callable[[], bool]) -> "Bugs":
        """A copy for one term of leadership, whose suspicions mean nothing once it is over."""
        bugs = copy.copy(self)
        bugs._is_over = is_over
        return bugs

    def fired(self, bug: Bug, subject: str) -> None:
        self._note(bug, subject, "fired")

    def suspect(self, bug: Bug, subject: str, does_harm: Callable[[], bool]) -> None:
        """Notes the bug if the harm is there in a moment, and notes it again if it is mended."""

        def look(was_harmful: bool) -> None:
            if self._is_over():
                return
            is_harmful = does_harm()
            if is_harmful != was_harmful:
                self._note(bug, subject, "fired" if is_harmful else "mended")
            if is_harmful:
                self._reactor.later(_LOOK_AGAIN_S, lambda: look(was_harmful=True))

        self._reactor.later(_LOOK_AGAIN_S, lambda: look(was_harmful=False))

    def _note(self, bug: Bug, subject: str, what: str) -> None:
        if self._notes_path:
            note = {"bug": bug, "subject": subject, "what": what, "unix_s": time.time()}
            with Path(self._notes_path).open("a") as notes:
                notes.write(json.dumps(note) + "\n")
