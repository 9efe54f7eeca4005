"""What the operator has told us of the network: its cabling, and whose each host is."""

import json
from pathlib import Path
from typing import NamedTuple


class Place(NamedTuple):
    dpid: int
    port: int

    def __str__(self):
        return f"{self.dpid}:{self.port}"


class Host(NamedTuple):
    name: str
    mac: str
    ip: str
    tenant: int


class Inventory:
    def __init__(self, path):
        described = json.loads(Path(path).read_text())
        self.cables = [
            (Place(link["a"], link["a_port"]), Place(link["b"], link["b_port"]))
            for link in described["links"]
        ]
        self.trunk_ports = {end for cable in self.cables for end in cable}
        tenants = sorted({host.get("tenant", "") for host in described["hosts"]})
        self.hosts = [
            Host(host["name"], host["mac"], host["ip"], tenants.index(host.get("tenant", "")) + 1)
            for host in described["hosts"]
        ]
        self.host_by_mac = {host.mac: host for host in self.hosts}
        self.host_by_ip = {host.ip: host for host in self.hosts}
