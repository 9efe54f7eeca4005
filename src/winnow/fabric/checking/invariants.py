"""Judges the network as it is now. When to ask, and how long to wait, is the testbed's affair."""

import re
from collections.abc import Callable, Iterable, Mapping, Sequence

from winnow.fabric.checking.paths import Misdelivery
from winnow.fabric.network import Network
from winnow.fabric.view import NetworkView
from winnow.trace.errors import BadInputError
from winnow.trace.targets.reach import BROADCAST, PLAIN_TRAFFIC
from winnow.trace.targets.target import INVARIANTS
from winnow.trace.violation import Violation, Witness

CustomInvariant = Callable[[NetworkView], str | None]

MAX_WITNESSES = 32
_MAX_ADDRESSEES = 32

_FATES = {
    "dead-link": "is sent onto {place}, which is down",
    "dead-switch": "is sent to {place}, which is down",
    "dead-group": "is given to a group with no live bucket at {place}",
    "disabled-port": "is stopped at {place} by a port that the controller disabled",
    "ttl-expired": "runs out of TTL at {place}",
    "switch-limit": "is copied or tagged beyond all bounds, and dropped at {place}",
    "loop": "goes round and round {place}",
    "no-port": "is sent to {place}, which does not exist",
    "no-entry": "matches no entry at {place}",
    "drop-entry": "is dropped by an entry at {place}",
    "ingress-port": "is sent back out of the port that it came in by at {place}, which drops it",
    "dead-port": "is sent to {place}, which is down",
    "empty-port": "leaves by {place}, where no host is",
    "wrong-host": "reaches {host} at {place} instead",
    "wrong-tag": "leaves by {place} with a VLAN tag that is not its addressee's",
    "wrong-address": "leaves by {place} with a MAC address that is not its addressee's",
    "forbidden": "reaches {host} at {place}, which a rule forbids",
    "leak": "reaches {host}, of another tenant, at {place}",
}


class Checker:
    def __init__(
        self, network: Network, names: Sequence[str], custom: Mapping[str, CustomInvariant]
    ) -> None:
        self._network = network
        built_in: dict[str, Callable[[], tuple[Witness, ...]]] = {
            "one-master": self._masterless_switches,
            "loop": self._loops,
            "isolation": self._leaks,
            "blackhole": self._blackholes,
        }
        self._built_in = {
            name: built_in[name] for name in INVARIANTS if name in names and name in built_in
        }
        self._custom = custom
        self._judged_revision = -1
        self._violation: Violation | None = None

    def check(self) -> Violation | None:
        """The first violated invariant: the built-in ones in their order, then the user's."""
        if self._judged_revision != self._network.revision:
            self._violation = self._judge()
            self._judged_revision = self._network.revision
        return self._violation

    def keep_only(self, name: str) -> None:
        """From now on no other invariant is judged, and so none can stand in front of this one."""
        self._built_in = {each: self._built_in[each] for each in self._built_in.keys() & {name}}
        self._custom = {each: self._custom[each] for each in self._custom.keys() & {name}}
        self._judged_revision = -1

    def _judge(self) -> Violation | None:
        for name, find_witnesses in self._built_in.items():
            if witnesses := find_witnesses():
                return Violation(name, witnesses)
        for name, invariant in self._custom.items():
            if complaint := _ask(name, invariant, NetworkView(self._network)):
                # Another run may well meet the same fault at other hosts and switches.
                place = re.sub(r"\d+", "#", complaint)
                return Violation(name, (Witness("custom", place, complaint),))
        return None

    def _masterless_switches(self) -> tuple[Witness, ...]:
        return tuple(
            Witness("no-master", f"switch {switch}", f"Switch {switch} is up and has no master.")
            for switch in sorted(self._network.masterless)[:MAX_WITNESSES]
        )

    def _loops(self) -> tuple[Witness, ...]:
        return _witnesses(self._network.paths.loops())

    def _leaks(self) -> tuple[Witness, ...]:
        return _witnesses(self._network.paths.leaks())

    def _blackholes(self) -> tuple[Witness, ...]:
        return _witnesses(filter(self._is_avoidable, self._network.paths.losses()))

    def _is_avoidable(self, loss: Misdelivery) -> bool:
        wiring = self._network.wiring
        return wiring.joined_hosts(wiring.hosts[loss.sender], wiring.hosts[loss.addressee])


def _ask(name: str, invariant: CustomInvariant, view: NetworkView) -> str | None:
    try:
        complaint = invariant(view)
    except Exception as error:
        raise BadInputError(
            f"{name}: the invariant raised {type(error).__name__}: {error} "
            "(it should return None, or a sentence saying what is wrong)"
        ) from error
    if complaint is not None and not isinstance(complaint, str):
        raise BadInputError(
            f"{name}: the invariant returned {complaint!r} "
            "(it should return None, or a sentence saying what is wrong)"
        )
    return complaint


def _witnesses(misdeliveries: Iterable[Misdelivery]) -> tuple[Witness, ...]:
    """One for each kind and place, the commonest first."""
    by_fault: dict[tuple[str, str], list[Misdelivery]] = {}
    for misdelivery in misdeliveries:
        by_fault.setdefault((misdelivery.ending.kind, misdelivery.ending.place), []).append(
            misdelivery
        )
    commonest = sorted(by_fault, key=lambda fault: (-len(by_fault[fault]), fault))
    return tuple(_witness(by_fault[fault]) for fault in commonest[:MAX_WITNESSES])


def _witness(misdeliveries: list[Misdelivery]) -> Witness:
    first = min(
        misdeliveries,
        key=lambda each: (each.traffic != PLAIN_TRAFFIC, each.sender, each.addressee, each.traffic),
    )
    pair, ending = (first.sender, first.addressee), first.ending
    pairs = {(each.sender, each.addressee) for each in misdeliveries}
    fate = _FATES[ending.kind].format(place=ending.place, host=ending.host)
    others = f" ({len(pairs)} pairs of hosts in all)" if len(pairs) > 1 else ""
    return Witness(
        kind=ending.kind,
        place=ending.place,
        text=f"{_frame_in_words(first)} {fate}{others}.",
        hosts=pair if ending.host in ("", *pair) else (*pair, ending.host),
        path=ending.trail.hops(),
        entry="" if ending.rule is None else str(ending.rule),
        addressees=tuple(sorted({addressee for _, addressee in pairs})[:_MAX_ADDRESSEES]),
    )


def _frame_in_words(misdelivery: Misdelivery) -> str:
    if misdelivery.traffic != BROADCAST:
        which = "" if misdelivery.traffic == PLAIN_TRAFFIC else f" ({misdelivery.traffic})"
        return f"A frame{which} from {misdelivery.sender} to {misdelivery.addressee}"
    if misdelivery.ending.kind == "loop" or misdelivery.ending.host == misdelivery.addressee:
        return f"A broadcast from {misdelivery.sender}"
    return f"A broadcast from {misdelivery.sender}, which {misdelivery.addressee} should hear,"
