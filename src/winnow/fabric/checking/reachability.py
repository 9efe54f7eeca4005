"""Says what is expected of each frame: that it reaches its addressee, that it does not, or neither.

With no rules, hosts of one tenant must reach each other, and no frame may reach another tenant.
Rules make exceptions, and the first that matches decides, as in an ACL:

    from h1   to h3    tcp:23   block      h1 may not telnet to h3, though both are red
    from red  to blue           reach      a router joins the two tenants

A rule is about the frames that are *addressed* to a host. So the first rule is not broken when a
frame for h5 is flooded and h3 overhears it. The second allows a frame for one blue host to be
flooded to the other blue hosts, but does not let red's broadcasts out of their subnet.
"""

from collections.abc import Sequence
from functools import cached_property
from itertools import permutations

from winnow.fabric.wiring import Wiring
from winnow.trace.targets.reach import ANYONE, BROADCAST, Expectation, ReachRule
from winnow.trace.topologies.topology import Host


class Reachability:
    def __init__(self, wiring: Wiring, rules: Sequence[ReachRule], traffic: Sequence[str]) -> None:
        self._wiring = wiring
        self._rules = rules
        named = (rule.traffic for rule in rules if rule.traffic)
        self.traffic = tuple(dict.fromkeys((*traffic, *named)))  # the kinds of frame to check

    def expected(self, sender: str, addressee: str, traffic: str) -> Expectation:
        source, destination = self._wiring.hosts[sender], self._wiring.hosts[addressee]
        within_tenant = source.tenant == destination.tenant
        rule = self._first_match(source, destination, traffic)
        expectation: Expectation = rule.expect if rule else "reach" if within_tenant else "block"
        if traffic != BROADCAST or (rule and rule.traffic == BROADCAST):
            return expectation
        # A switch's ACL may or may not stop the broadcasts between two hosts that it blocks, so
        # both are allowed.
        if self._wiring.is_routed(sender, addressee) or expectation == "block":
            return "either" if within_tenant else "block"
        return expectation

    def has_rule_for(self, sender: str, addressee: str, traffic: str) -> bool:
        hosts = self._wiring.hosts
        return self._first_match(hosts[sender], hosts[addressee], traffic) is not None

    @cached_property
    def expectations(self) -> set[Expectation]:
        """Whether some frame must "reach" a host, and whether one must be kept from it: "block"."""
        found: set[Expectation] = set()
        for pair in permutations(self._wiring.hosts, 2):
            found.update(self.expected(*pair, kind) for kind in self.traffic)
            if found >= {"reach", "block"}:
                break
        return found

    def can_any_meet(self) -> bool:
        """Whether a live path now joins two hosts, of which one must reach the other."""
        pairs = permutations(self._wiring.hosts, 2)
        joined = (pair for pair in pairs if self._wiring.joined_hosts(*pair))
        return any(self.expected(*pair, it) == "reach" for pair in joined for it in self.traffic)

    def may_overhear(self, sender: str, addressee: str, traffic: str, bystander: str) -> bool:
        """Whether a copy of a frame may reach `bystander`, who is not of the sender's tenant."""
        if not self._rules:
            return False
        hosts = self._wiring.hosts
        is_among_fellows = hosts[bystander].tenant == hosts[addressee].tenant
        return self.expected(sender, bystander, traffic) != "block" or (
            is_among_fellows and self.expected(sender, addressee, traffic) != "block"
        )

    def may_hear_arp(self, sender: str, bystander: str) -> bool:
        """Whether a host's ARP may reach one of another tenant. It may if any traffic is allowed
        between the sender and that tenant with no router between them, since that needs ARP.
        """
        hosts = self._wiring.hosts
        return bool(self._rules) and any(
            self.expected(one, other, kind) != "block"
            and not self._wiring.is_routed(one, other, kind)
            for fellow in hosts
            if hosts[fellow].tenant == hosts[bystander].tenant
            for one, other in permutations((sender, fellow))
            for kind in self.traffic
        )

    def _first_match(self, source: Host, destination: Host, traffic: str) -> ReachRule | None:
        for rule in self._rules:
            if (
                rule.traffic in (None, traffic)
                and rule.sender in (ANYONE, source.name, source.tenant)
                and rule.to in (ANYONE, destination.name, destination.tenant)
            ):
                return rule
        return None
