"""The invariant `intent`: each device's configuration comes to equal what its manager intends.

The intent is a JSON file, which the manager or an input of the target keeps up to date:

    {"3": {"/interfaces/interface[name=eth1]/config/description": "uplink"}}

A device is as intended if to replace each of those paths with its value would change nothing.
"""

import json
import time
from collections.abc import Mapping
from pathlib import Path

from winnow.fabric.grpc.gnmi import model, setting
from winnow.fabric.grpc.gnmi.paths import Leaves, parse, shown, text_of
from winnow.fabric.grpc.status import CallError
from winnow.fabric.grpc.switch import GrpcSwitch
from winnow.fabric.network import Network

_Wanted = dict[str, object]  # by path
_COARSEST_FILE_TIME_NS = 2 * 10**9


class Intent:
    def __init__(self, file: Path, network: Network) -> None:
        self._file, self._network = file, network
        self._stamp: tuple[int, int, int] | None = None
        self._content: bytes | str | None = None  # or why the file could not be read
        self._wanted: dict[int, _Wanted] = {}
        # For each switch, the configuration and the intent that were last found to be equal.
        self._met: dict[int, tuple[Leaves, _Wanted]] = {}
        self._why_unread = "it has not been read"
        self._why_wrong = ""

    @property
    def why_unknown(self) -> str:
        """Why the invariant cannot be judged just now, or ""."""
        why = self._why_unread or self._why_wrong
        return why and f"the file {self._file.name}, which `intent` names, cannot be used: {why}"

    def look(self) -> None:
        """Reads the file if it has changed, and then has the invariants checked again."""
        try:
            found = self._file.stat()
            stamp = found.st_ino, found.st_ctime_ns, found.st_size
            if stamp == self._stamp:
                return
            # A file's time is coarse, so one that has just changed may change again unseen.
            is_old = time.time_ns() - found.st_ctime_ns > _COARSEST_FILE_TIME_NS
            content: bytes | str = self._file.read_bytes()
            self._stamp = stamp if is_old else None
        except OSError as error:
            content, self._stamp = str(error.strerror), None
        if content != self._content:
            self._content, self._why_unread, self._why_wrong = content, "", ""
            self._network.revision += 1
            self._take(content)

    def _take(self, content: bytes | str) -> None:
        if isinstance(content, str):
            self._why_unread = content
            return
        try:
            self._wanted = _by_switch(json.loads(content), self._network.switches)
        except (ValueError, RecursionError) as error:
            self._why_unread = str(error)

    def complaint(self, _view: object) -> str | None:
        """A file that cannot be used is a complaint too, so that a settle waits for a good one."""
        self.look()
        differences = []
        for number in () if self.why_unknown else self._wanted:
            try:
                differences += [self._difference_at(number)] if self._network.is_up(number) else []
            except CallError as error:
                self._why_wrong = error.text
        return self.why_unknown or next(filter(None, differences), None)

    def _difference_at(self, number: int) -> str:
        switch, wanted = self._network.switches[number], self._wanted[number]
        assert isinstance(switch, GrpcSwitch)
        actual, met = switch.config, self._met.get(number)
        if met and met[0] is actual and met[1] == wanted:
            return ""
        intended = dict(actual)
        for path, value in wanted.items():
            setting.write(intended, switch.schema, parse(path), value, replaces=True)
        intended = model.with_interfaces(intended, self._network.wiring.far_ends[number])
        # The deepest leaves say the most, since the others are mostly keys.
        for leaf in sorted(intended.keys() | actual.keys(), key=lambda it: (-len(it), it)):
            if actual.get(leaf) != intended.get(leaf):
                has, wants = (
                    shown(it[leaf]) if leaf in it else "nothing" for it in (actual, intended)
                )
                return f"Switch {number} has {has} at {text_of(leaf)}, and {wants} is intended."
        self._met[number] = actual, wanted
        return ""


def _by_switch(document: object, switches: Mapping[int, object]) -> dict[int, _Wanted]:
    if not (isinstance(document, dict) and all(isinstance(it, dict) for it in document.values())):
        raise ValueError(
            "it must map the numbers of switches to objects, and those paths to values"
        )
    wanted = {int(number): each for number, each in document.items()}
    # A search leaves switches out, of which a fixed file may still speak.
    if not (known := {number: wanted[number] for number in sorted(wanted) if number in switches}):
        raise ValueError("it names no switch of this topology")
    return known
