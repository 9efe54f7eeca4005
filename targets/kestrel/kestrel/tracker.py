"""Finds out where the hosts are.

A host announces itself when it moves, but the announcement can be lost. So each host is probed
with ARP where it was last seen, and one that stays silent is looked for at every free edge port.
"""

import struct
import time
from collections import deque
from collections.abc import Callable

from kestrel.installer import Installer
from kestrel.inventory import Host, Inventory, Place
from kestrel.store import Location, Presence, Store

_PROBE_AFTER_S = 0.35
_MOST_UNANSWERED = 2
_SEARCH_PACKETS_A_TICK = 200
_OWN_MAC = bytes.fromhex("0e00000000fe")
_ARP = b"\x08\x06"


class Tracker:
    def __init__(
        self, inventory: Inventory, store: Store, on_change: Callable[[str], None]
    ) -> None:
        self.locations = {name: store.location(name) for name in inventory.hosts}
        self._inventory = inventory
        self._on_change = on_change
        self._heard_s = dict.fromkeys(inventory.hosts, 0.0)
        self._unanswered = dict.fromkeys(inventory.hosts, 0)
        self._search_order = deque(inventory.hosts)

    def hosts_on(self, switch: int) -> list[str]:
        return [name for name, location in self.locations.items() if location.switch == switch]

    def heard(self, place: Place, frame: bytes) -> None:
        host = self._inventory.host_with_mac.get(frame[6:12])
        if not host or place.port not in self._inventory.edge_ports.get(place.switch, ()):
            return
        known = self.locations[host.name]
        has_moved = place != known.place
        if has_moved and known.is_present and frame[:6] == _OWN_MAC:
            return  # the answer to a probe, overtaken by the news that the host has left
        self._heard_s[host.name] = time.monotonic()
        self._unanswered[host.name] = 0
        if has_moved or not known.is_present:
            for name, location in self.locations.items():
                if name != host.name and location.is_present and location.place == place:
                    self.mark(name, Presence.SILENT)
            self.locations[host.name] = Location(*place, known.moves + has_moved, Presence.PRESENT)
            self._on_change(host.name)

    def mark(self, host: str, presence: Presence) -> None:
        self.locations[host] = self.locations[host]._replace(presence=presence)
        self._on_change(host)

    def probe(self, installer: Installer) -> None:
        due_s = time.monotonic() - _PROBE_AFTER_S
        for name, location in self.locations.items():
            if not location.is_present or not installer.is_programmed(location.switch):
                self._unanswered[name] = 0
            elif self._unanswered[name] == _MOST_UNANSWERED:
                self.mark(name, Presence.SILENT)
            elif self._heard_s[name] < due_s:
                self._unanswered[name] += 1
                frame = _arp_probe(self._inventory.hosts[name])
                installer.send_frame(location.switch, [location.port], frame)
        self._search(installer)

    def _search(self, installer: Installer) -> None:
        missing = [name for name in self._search_order if not self.locations[name].is_present]
        if not missing:
            return
        taken = {location.place for location in self.locations.values() if location.is_present}
        free_ports = {
            switch: free
            for switch, ports in self._inventory.edge_ports.items()
            if installer.is_programmed(switch)
            and (free := [port for port in ports if (switch, port) not in taken])
        }
        for name in missing[: 1 + _SEARCH_PACKETS_A_TICK // (1 + len(free_ports))]:
            self._search_order.remove(name)
            self._search_order.append(name)
            frame = _arp_probe(self._inventory.hosts[name])
            for switch, ports in free_ports.items():
                installer.send_frame(switch, ports, frame)


def _arp_probe(host: Host) -> bytes:
    request = struct.pack("!HHBBH6s4x6x4s", 1, 0x0800, 6, 4, 1, _OWN_MAC, host.ip)
    return host.mac + _OWN_MAC + _ARP + request
