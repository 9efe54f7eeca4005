"""The part of OpenConfig that the devices have: interfaces, their state, and static routes.

Port 3 is /interfaces/interface[name=eth3]. Each leaf under a `config` has its twin under `state`.
"""

import re
from collections.abc import Iterable
from functools import lru_cache

from winnow.fabric.grpc.gnmi.paths import Element, Leaves, Path, Value, matched_depth

Names = tuple[str, ...]
_INTERFACE = "interfaces/interface"
_INSTANCE = "network-instances/network-instance"
_PROTOCOL = f"{_INSTANCE}/protocols/protocol"
_STATIC = f"{_PROTOCOL}/static-routes/static"
_NEXT_HOP = f"{_STATIC}/next-hops/next-hop"

LIST_KEYS: dict[Names, Names] = {
    tuple(names.split("/")): keys
    for names, keys in {
        _INTERFACE: ("name",),
        _INSTANCE: ("name",),
        _PROTOCOL: ("identifier", "name"),
        _STATIC: ("prefix",),
        _NEXT_HOP: ("index",),
    }.items()
}
MODULES = {
    "interfaces": "openconfig-interfaces",
    "network-instances": "openconfig-network-instance",
}
_READ_ONLY = ("ifindex", "id", "admin-status", "oper-status")
_PORT_NAME = re.compile(r"eth([1-9][0-9]{0,8})")


class Schema:
    def __init__(self, configurable: dict[str, dict[str, type]]) -> None:
        """Takes the leaves under the `config` of each container, with their types."""
        self.types: dict[Names, type] = {}  # of the leaves that can be set
        for container, leaves in configurable.items():
            names = tuple(container.split("/"))
            self.types |= {(*names, "config", leaf): kind for leaf, kind in leaves.items()}
            self.types |= {(*names, key): str for key in LIST_KEYS.get(names, ())}
        self.nodes = {names[:depth] for names in self.types for depth in range(len(names) + 1)}
        state: list[Names] = [("interfaces", "interface", "state", leaf) for leaf in _READ_ONLY]
        state += [(*names[:-2], "state", names[-1]) for names in self.types if "config" in names]
        self._readable = [tuple(map(Element, names)) for names in (*self.types, *state)]

    def has(self, pattern: Path) -> bool:
        keyless = tuple(Element(each.name) for each in pattern)
        return any(matched_depth(keyless, each) is not None for each in self._readable)


_OF_INTERFACES: dict[str, dict[str, type]] = {
    _INTERFACE: {"name": str, "type": str, "description": str, "enabled": bool, "mtu": int}
}
INTERFACES = Schema(_OF_INTERFACES)
INTERFACES_AND_ROUTES = Schema(
    {
        **_OF_INTERFACES,
        _INSTANCE: {"name": str, "type": str, "description": str},
        _PROTOCOL: {"identifier": str, "name": str},
        _STATIC: {"prefix": str, "description": str},
        _NEXT_HOP: {"index": str, "next-hop": str, "metric": int, "preference": int},
        f"{_NEXT_HOP}/interface-ref": {"interface": str, "subinterface": int},
    }
)


def port_named(name: object) -> int | None:
    found = _PORT_NAME.fullmatch(str(name))
    return int(found[1]) if found else None


@lru_cache(maxsize=1 << 16)
def _of_port(port: int, *names: str) -> Path:
    interface = Element("interface", (("name", f"eth{port}"),))
    return Element("interfaces"), interface, *map(Element, names)


@lru_cache(maxsize=1 << 16)
def _twin_of(path: Path) -> Path | None:
    return (*path[:-2], Element("state"), path[-1]) if path[-2].name == "config" else None


def with_interfaces(config: Leaves, ports: Iterable[int]) -> Leaves:
    """A physical interface cannot be deleted, and is enabled by default."""
    defaults: Leaves = {}
    for port in ports:
        defaults[_of_port(port, "name")] = defaults[_of_port(port, "config", "name")] = f"eth{port}"
        defaults[_of_port(port, "config", "enabled")] = True
    return defaults | config


def shut_ports(config: Leaves, ports: Iterable[int]) -> frozenset[int]:
    return frozenset(port for port in ports if not config[_of_port(port, "config", "enabled")])


def with_state(config: Leaves, ports: dict[int, bool]) -> Leaves:
    """All of a device's leaves. `ports` says which of them are up."""
    leaves = config | {twin: it for path, it in config.items() if (twin := _twin_of(path))}
    for port, is_up in ports.items():
        is_enabled = config[_of_port(port, "config", "enabled")]
        values: tuple[Value, ...] = (
            port,
            port,
            "UP" if is_enabled else "DOWN",
            "UP" if is_up else "DOWN",
        )
        for name, value in zip(_READ_ONLY, values, strict=True):
            leaves[_of_port(port, "state", name)] = value
    return leaves


def is_state(path: Path) -> bool:
    return path[-2].name == "state"
