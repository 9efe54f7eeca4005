"""The flow entries that each switch should have.

Table 0 admits. An edge port lets in frames for the hosts of the tenant that it is granted to,
and gives the controller the rest, ARP too. Frames from other switches pass.
Table 1 forwards by destination, and drops what it does not know.
"""

from kestrel.inventory import Inventory
from kestrel.openflow import (
    CONTROLLER,
    IN_PORT,
    FlowKey,
    Flows,
    eth_dst,
    goto_table,
    in_port,
    output,
)
from kestrel.routing import Route
from kestrel.store import Store

_ADMISSION, _FORWARDING = 0, 1
_TRANSIT, _EDGE, _GRANTED = 0, 100, 200
_ROUTE, _HANDOVER, _HAIRPIN = 100, 200, 210


class Tables:
    """Made from committed state only, so that no switch is told what may yet be rolled back."""

    def __init__(self, inventory: Inventory, store: Store, handovers: dict[str, Route]) -> None:
        self._inventory = inventory
        self._grants = store.grants()
        self._hops = {
            (switch, _ROUTE, name, port)
            for name in inventory.hosts
            for switch, port in store.route(name).items()
        }
        for name, path in handovers.items():
            self._hops.update((switch, _HANDOVER, name, port) for switch, port in path.items())
        self._hops_at: dict[int, list[tuple[int, str, int]]] = {}
        for switch, priority, name, port in self._hops:
            self._hops_at.setdefault(switch, []).append((priority, name, port))

    def switches_changed_since(self, earlier: "Tables") -> set[int]:
        regranted = self._grants.items() ^ earlier._grants.items()
        rerouted = self._hops ^ earlier._hops
        return {place.switch for place, _ in regranted} | {hop[0] for hop in rerouted}

    def sends_by(self, switch: int, port: int) -> bool:
        return any(hop[2] == port for hop in self._hops_at.get(switch, ()))

    def flows(self, switch: int) -> Flows:
        admit = goto_table(_FORWARDING)
        flows = {FlowKey(_ADMISSION, _TRANSIT, ()): admit}
        for port in self._inventory.edge_ports.get(switch, ()):
            flows[FlowKey(_ADMISSION, _EDGE, (in_port(port),))] = output(CONTROLLER)
        for place, tenant in self._grants.items():
            if place.switch == switch:
                for host in self._inventory.members[tenant]:
                    fields = (in_port(place.port), eth_dst(host.mac))
                    flows[FlowKey(_ADMISSION, _GRANTED, fields)] = admit
        for priority, name, port in self._hops_at.get(switch, ()):
            destination = eth_dst(self._inventory.hosts[name].mac)
            flows[FlowKey(_FORWARDING, priority, (destination,))] = output(port)
            if priority == _HANDOVER:
                # A frame that chases a host may have to leave the way that it came.
                fields = (in_port(port), destination)
                flows[FlowKey(_FORWARDING, _HAIRPIN, fields)] = output(IN_PORT)
        return flows
