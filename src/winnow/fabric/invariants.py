"""Judges the network as it is now. When to ask, and how long to wait, is the testbed's affair."""

import re
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence

from winnow.fabric.network import Network
from winnow.fabric.paths import Pair
from winnow.fabric.view import NetworkView
from winnow.fabric.walk import Ending
from winnow.trace.errors import BadInputError
from winnow.trace.target import INVARIANTS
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
        self._network.paths.refresh(past_loops=False)
        walks = self._network.paths.looping.items()
        return _witnesses((pair, walk.loop) for pair, walk in walks if walk.loop)

    def _leaks(self) -> tuple[Witness, ...]:
        self._network.paths.refresh(past_loops=True)
        walks = self._network.paths.leaking.items()
        return _witnesses((pair, leak) for pair, walk in walks for leak in walk.leaks)

    def _blackholes(self) -> tuple[Witness, ...]:
        self._network.paths.refresh(past_loops=True)
        return _witnesses(self._avoidable_losses())

    def _avoidable_losses(self) -> Iterator[tuple[Pair, Ending]]:
        wiring = self._network.wiring
        for pair, walk in self._network.paths.lost.items():
            sender, addressee = wiring.hosts[pair[0]], wiring.hosts[pair[1]]
            if walk.loss and wiring.joined_hosts(sender, addressee):
                yield pair, walk.loss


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


def _witnesses(endings: Iterable[tuple[Pair, Ending]]) -> tuple[Witness, ...]:
    """One for each kind and place, the commonest first."""
    by_fault: dict[tuple[str, str], dict[Pair, Ending]] = {}
    for pair, ending in endings:
        by_fault.setdefault((ending.kind, ending.place), {})[pair] = ending
    commonest = sorted(by_fault, key=lambda fault: (-len(by_fault[fault]), fault))
    return tuple(_witness(by_fault[fault]) for fault in commonest[:MAX_WITNESSES])


def _witness(endings: dict[Pair, Ending]) -> Witness:
    sender, addressee = pair = min(endings)
    ending = endings[pair]
    fate = _FATES[ending.kind].format(place=ending.place, host=ending.host)
    others = f" ({len(endings)} pairs of hosts in all)" if len(endings) > 1 else ""
    return Witness(
        kind=ending.kind,
        place=ending.place,
        text=f"A frame from {sender} to {addressee} {fate}{others}.",
        hosts=pair if ending.host in ("", *pair) else (*pair, ending.host),
        path=ending.trail.hops(),
        entry="" if ending.rule is None else str(ending.rule),
        addressees=tuple(sorted({addressee for _, addressee in endings})[:_MAX_ADDRESSEES]),
    )
