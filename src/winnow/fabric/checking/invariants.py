"""Checks the invariants against the network as it is at this moment. The testbed decides when to
check, and how long a violation must last before it counts.
"""

import re
from asyncio import CancelledError
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence

from winnow.fabric.checking.paths import Misdelivery
from winnow.fabric.checking.real_frames import ARP, HostFlow
from winnow.fabric.checking.walk import ending_at
from winnow.fabric.network import Network
from winnow.fabric.view import NetworkView
from winnow.trace.errors import InvariantError
from winnow.trace.targets.reach import BROADCAST, PLAIN_TRAFFIC, Expectation
from winnow.trace.targets.target import INTENT, INVARIANTS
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
    "not-passed-on": "goes to the controller at {place}, and is not passed on",
    "not-delivered": "does not reach {place}, though the entries lead there (a meter may drop it)",
    "drop-entry": "is dropped by an entry at {place}",
    "not-forwarded": "is dropped by the kernel of {place}, though that has a route for it",
    "kept-by-forwarder": "is not sent on by the forwarder of {place}",
    "no-gateway": "is never sent, since {place} ignores its sender's ARP requests",
    "no-host-route": "is never sent to {place}, since its sender has no route for it",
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
        self._names = [*(it for it in INVARIANTS if it in names and it != INTENT), *custom]
        self._custom = custom
        self._expectations: set[Expectation] = set()  # so far, since inputs may change the rules
        self._judged_revision = -1
        self._violation: Violation | None = None

    def check(self) -> Violation | None:
        """Returns the first violated invariant, or None. Built-in ones come before the user's."""
        if self._judged_revision != self._network.revision:
            self._violation = self._judge()
            self._judged_revision = self._network.revision
        return self._violation

    def judges(self, name: str) -> bool:
        return name in self._names

    def idle_invariants(self) -> list[str]:
        """The built-in invariants that no controller could break in this network.

        `isolation` is among the defaults, and most networks have one tenant. So it is not named for
        that if `blackhole` is there to judge those hosts.
        """
        self._note_expectations()
        has_pairs = len(self._network.wiring.hosts) > 1
        has_work = {
            "one-master": bool(self._network.switches),
            "loop": has_pairs,
            "isolation": "block" in self._expectations or (has_pairs and self.judges("blackhole")),
            "blackhole": "reach" in self._expectations,
            "hitless": "reach" in self._expectations,
        }
        return [name for name in self._names if not has_work.get(name, True)]

    def keep_only(self, name: str) -> None:
        """Stops checking all invariants but this one, so that no other violation can hide it."""
        self._names = [each for each in self._names if each == name]
        self._judged_revision = -1

    def _note_expectations(self) -> None:
        reachability = self._network.reachability
        self._expectations |= reachability.expectations - {"reach"}
        # No controller is blamed for hosts that no live path joins, so those test none either.
        if (
            "reach" in reachability.expectations - self._expectations
            and reachability.can_any_meet()
        ):
            self._expectations.add("reach")

    def _judge(self) -> Violation | None:
        self._note_expectations()
        for name in self._names:
            if witnesses := self._witnesses_against(name):
                return Violation(name, witnesses)
        return None

    def _witnesses_against(self, name: str) -> tuple[Witness, ...]:
        network = self._network
        match name:
            case "crash" | "exception" | "hitless":  # the testbed watches for those all the time
                return ()
            case "one-master":
                return tuple(
                    Witness(
                        "no-master", f"switch {each}", f"Switch {each} is up and has no master."
                    )
                    for each in network.masterless_switches()[:MAX_WITNESSES]
                )
            case "loop":
                return witnesses_of(network.paths.loops())
            case "isolation":
                arps = arp_leaks(network, network.real_frames.stray_arps.values())
                return witnesses_of(network.paths.leaks()) or witnesses_of(arps)
            case "blackhole":
                by_the_tables = witnesses_of(network.paths.losses(network.blame))
                return by_the_tables or witnesses_of(_real_losses(network))
        complaint = _ask(name, self._custom[name], NetworkView(network))
        if name == INTENT and (leaf := re.search(r" at (/\S+), and ", complaint or "")):
            # Which entry is stale, and whether it is wrong, missing or extra, is up to chance.
            return (Witness("custom", re.sub(r"\[.*?\]", "", leaf[1]), complaint or ""),)
        # The numbers are masked, because a replay may meet the same fault at other switches.
        return (Witness("custom", re.sub(r"\d+", "#", complaint), complaint),) if complaint else ()


def _real_losses(network: Network) -> Iterator[Misdelivery]:
    for flow in network.missing_frames():
        walk = network.real_frames.follow(flow)
        if flow.addressee in walk.reached or not walk.dead_ends:
            ending = network.real_frames.unexplained(flow, "not-delivered", flow.addressee)
        else:
            ending = network.blame(walk, flow.addressee)
        yield Misdelivery(flow.sender, flow.addressee, flow.traffic, ending, is_real=True)


def real_leak(network: Network, flow: HostFlow, host: str) -> Misdelivery | None:
    """Says how a stray frame has reached this host, or None if the rules allow that."""
    frames, rules, hosts = network.real_frames, network.reachability, network.wiring.hosts
    addressee = host if flow.traffic in (BROADCAST, ARP) else flow.addressee
    if hosts[host].tenant == hosts[flow.sender].tenant:
        way = frames.follow(flow).reached.get(host)
        kind, ending = "forbidden", way and ending_at(hosts[host], "forbidden", *way)
    elif (
        rules.may_hear_arp(flow.sender, host)
        if flow.arp
        else rules.may_overhear(flow.sender, addressee, flow.traffic, host)
    ):
        return None
    else:
        kind, ending = (
            "leak",
            next((it for it in frames.follow(flow).leaks if it.host == host), None),
        )
    ending = ending or frames.unexplained(flow, kind, host)
    return Misdelivery(flow.sender, addressee, flow.traffic, ending, is_real=True)


def arp_leaks(network: Network, arps: Iterable[HostFlow]) -> Iterator[Misdelivery]:
    """Yields the ways in which the tables, as they are now, would leak these ARP frames."""
    for flow in arps:
        for leak in network.real_frames.follow(flow, by_tables_alone=True).leaks:
            if not network.reachability.may_hear_arp(flow.sender, leak.host):
                yield Misdelivery(flow.sender, leak.host, ARP, leak)


def _ask(name: str, invariant: CustomInvariant, view: NetworkView) -> str | None:
    remedy = "(it should return None, or a sentence saying what is wrong)"
    try:
        complaint = invariant(view)
    except (Exception, SystemExit, GeneratorExit, BaseExceptionGroup, CancelledError) as error:
        raised = f"{type(error).__name__}: {error}"
        raise InvariantError(f"{name}: the invariant raised {raised} {remedy}") from error
    if complaint is not None and not isinstance(complaint, str):
        raise InvariantError(f"{name}: the invariant returned {complaint!r} {remedy}")
    return complaint


def witnesses_of(misdeliveries: Iterable[Misdelivery]) -> tuple[Witness, ...]:
    """Turns the frames that went wrong into the evidence for a violation.

    There is one item for each kind of failure at each place, with the commonest first.
    """
    by_fault: dict[tuple[str, str], list[Misdelivery]] = {}
    for each in misdeliveries:
        by_fault.setdefault((each.ending.kind, each.ending.place), []).append(each)
    commonest = sorted(by_fault, key=lambda fault: (-len(by_fault[fault]), fault))
    return tuple(_witness(by_fault[fault]) for fault in commonest[:MAX_WITNESSES])


def _witness(misdeliveries: list[Misdelivery]) -> Witness:
    first = min(
        misdeliveries,
        key=lambda each: (each.traffic != PLAIN_TRAFFIC, each.sender, each.addressee, each.traffic),
    )
    pair, ending = (first.sender, first.addressee), first.ending
    pairs = {(each.sender, each.addressee) for each in misdeliveries}
    fate = "is lost on {place}, whose ports are up" if ending.is_silent else _FATES[ending.kind]
    fate = fate.format(place=ending.place, host=ending.host)
    others = f" ({len(pairs)} pairs of hosts in all)" if len(pairs) > 1 else ""
    return Witness(
        kind=ending.kind,
        place=ending.place,
        text=f"{_frame_in_words(first)} {fate}{others}.",
        hosts=pair if ending.host in ("", *pair) else (*pair, ending.host),
        path=ending.trail.hops(),
        entry="" if ending.rule is None else str(ending.rule),
        addressees=tuple(sorted({addressee for _, addressee in pairs})[:_MAX_ADDRESSEES]),
        is_real=first.is_real,
    )


def _frame_in_words(misdelivery: Misdelivery) -> str:
    if misdelivery.traffic == ARP:
        return f"An ARP frame from {misdelivery.sender}"
    if misdelivery.traffic != BROADCAST:
        which = "" if misdelivery.traffic == PLAIN_TRAFFIC else f" ({misdelivery.traffic})"
        return f"A frame{which} from {misdelivery.sender} to {misdelivery.addressee}"
    if misdelivery.ending.kind == "loop" or misdelivery.ending.host == misdelivery.addressee:
        return f"A broadcast from {misdelivery.sender}"
    return f"A broadcast from {misdelivery.sender}, which {misdelivery.addressee} should hear,"
