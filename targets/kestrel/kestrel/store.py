"""The replicated state: a map from keys to JSON values. None stands for a missing key.

switch/7     "offline"
link/7-9     "down" or "damped"
host/h1      [switch, port, moves so far, "present" or "silent" or "retired"]
grant/7:3    the tenant whose frames this edge port admits
route/h1     [[switch, port], ...]: a tree that leads to the host
"""

from collections.abc import Iterable
from enum import StrEnum
from typing import Any, NamedTuple

from kestrel.inventory import Inventory, Link, Place, link_name

Changes = dict[str, Any]


class Presence(StrEnum):
    PRESENT = "present"
    SILENT = "silent"  # it does not answer where it was last seen
    RETIRED = "retired"  # its switch has been gone for long


class Location(NamedTuple):
    switch: int
    port: int
    moves: int
    presence: str

    @property
    def place(self) -> Place:
        return Place(self.switch, self.port)

    @property
    def is_present(self) -> bool:
        return self.presence == Presence.PRESENT


def switch_key(switch: int) -> str:
    return f"switch/{switch}"


def link_key(link: Link) -> str:
    return f"link/{link_name(link)}"


def host_key(host: str) -> str:
    return f"host/{host}"


def grant_key(place: Place) -> str:
    return f"grant/{place}"


def route_key(host: str) -> str:
    return f"route/{host}"


def hosts_first(keys: Iterable[str]) -> list[str]:
    """The order in which keys must be written, since a grant is checked against the hosts."""
    return sorted(keys, key=lambda key: not key.startswith("host/"))


class Store:
    def __init__(self, values: Changes) -> None:
        self.values = values

    @classmethod
    def initial(cls, inventory: Inventory) -> "Store":
        values: Changes = {}
        for host in inventory.hosts.values():
            values[host_key(host.name)] = Location(*host.home, 0, Presence.PRESENT)
            values[grant_key(host.home)] = host.tenant
        return cls(values)

    def with_changes(self, changes: Changes) -> "Store":
        merged = self.values | changes
        return Store({key: value for key, value in merged.items() if value is not None})

    def apply(self, changes: Changes) -> None:
        for key in hosts_first(changes):
            self.put(key, changes[key])

    def put(self, key: str, value: Any) -> None:
        if key.startswith("grant/"):
            is_occupied = self.is_occupied(_place_in(key))
            assert is_occupied == (value is not None), "a port's grant disagrees with the hosts"
        if value is None:
            self.values.pop(key, None)
        else:
            self.values[key] = value

    def location(self, host: str) -> Location:
        return Location(*self.values[host_key(host)])

    def is_occupied(self, place: Place) -> bool:
        locations = (Location(*value) for value in self._section("host/").values())
        return any(location.is_present and location.place == place for location in locations)

    def route(self, host: str) -> dict[int, int]:
        return dict(self.values.get(route_key(host), ()))

    def grants(self) -> dict[Place, str]:
        return {_place_in(key): tenant for key, tenant in self._section("grant/").items()}

    def offline_switches(self) -> set[int]:
        return {int(key.partition("/")[2]) for key in self._section("switch/")}

    def unusable_links(self) -> list[Link]:
        ends = (key.partition("/")[2].split("-") for key in self._section("link/"))
        return [(int(one), int(other)) for one, other in ends]

    def _section(self, prefix: str) -> Changes:
        return {key: value for key, value in self.values.items() if key.startswith(prefix)}


def _place_in(key: str) -> Place:
    switch, port = key.partition("/")[2].split(":")
    return Place(int(switch), int(port))
