"""Writes Faucet's configuration for a Winnow topology: one stack, with the spines as its roots.

With --toggle, --deny or --allow, it changes the configuration that is there, and has Faucet reload.
"""

import argparse
import ipaddress
import json
import os
import re
import signal
from pathlib import Path
from typing import Any

Table = dict[str, Any]

FIRST_VID = 100
UNPLUGGED_PORT = "99"
# Forbids nothing that Winnow's hosts send, but changes Faucet's pipeline.
NO_TELNET = [
    {"rule": {"dl_type": 0x800, "ip_proto": 6, "tcp_dst": 23, "actions": {"allow": 0}}},
    {"rule": {"actions": {"allow": 1}}},
]
RATE_LIMIT = {
    "meter_id": 1,
    "entry": {"flags": ["KBPS"], "bands": [{"type": "DROP", "rate": 10_000}]},
}
METERED = {"rule": {"actions": {"meter": "rate-limit", "allow": 1}}}


def configuration(topology: Table, options: argparse.Namespace) -> Table:
    datapaths: Table = {
        f"s{switch}": {"dp_id": switch, "hardware": "Open vSwitch", "interfaces": {}}
        | options.settings
        for switch in topology["switches"]
    }

    def add_port(switch: int, port: int, interface: Table) -> None:
        datapaths[f"s{switch}"]["interfaces"][str(port)] = interface

    # A port is in one VLAN, so with a VLAN for each tenant no host is free to move.
    edges = topology["hosts"] + ([] if options.vlan_per_tenant else topology["spare_ports"])
    vlans: Table = {}
    for edge in edges:
        vlan = edge["tenant"] if options.vlan_per_tenant else "office"
        vlans.setdefault(vlan, {"vid": FIRST_VID + len(vlans)})
        interface: Table = {"native_vlan": vlan}
        if "vlan" in edge:
            vlans[vlan]["vid"], interface = edge["vlan"], {"tagged_vlans": [vlan]}
        if options.edge_acl:
            interface["acl_in"] = "edge"
        add_port(edge["switch"], edge["port"], interface)
    for link in topology["links"]:
        for near, far in ("ab", "ba"):
            stacked = {"stack": {"dp": f"s{link[far]}", "port": link[f"{far}_port"]}}
            trunk = {"tagged_vlans": list(vlans)}
            add_port(link[near], link[f"{near}_port"], trunk if options.trunks else stacked)
    if topology["links"] and not options.trunks:
        for priority, switch in enumerate(_roots(topology), start=1):
            datapaths[f"s{switch}"]["stack"] = {"priority": priority}
    config = {"vlans": vlans, "acls": {"no-telnet": NO_TELNET}, "dps": datapaths}
    if options.edge_acl:
        config["meters"] = {"rate-limit": RATE_LIMIT}
        config["acls"]["edge"] = [METERED]
    if "subnets" in topology:
        _add_router(config, topology)
    return config


def _add_router(config: Table, topology: Table) -> None:
    """Each tenant's VLAN gets the last address of its subnet, and Faucet routes between them."""
    for subnet in topology["subnets"]:
        network = ipaddress.ip_network(subnet["prefix"])
        for host in topology["hosts"]:
            if ipaddress.ip_address(host["ip"]) in network:
                config["vlans"][host["tenant"]] |= {
                    "faucet_vips": [f"{network[-2]}/{network.prefixlen}"],
                    "faucet_mac": subnet["gateway_mac"],
                }
    config["routers"] = {"between-tenants": {"vlans": list(config["vlans"])}}


def _roots(topology: Table) -> list[int]:
    leaves = {edge["switch"] for edge in topology["hosts"] + topology["spare_ports"]}
    spines = [switch for switch in topology["switches"] if switch not in leaves]
    return spines or topology["switches"][:1]


def toggle(config: Table, what: str) -> None:
    """Adds a port or an ACL at the last switch with an edge port, or takes it away again."""
    interfaces, edge = [
        (datapath["interfaces"], interface)
        for datapath in config["dps"].values()
        for port, interface in datapath["interfaces"].items()
        if "native_vlan" in interface and port != UNPLUGGED_PORT
    ][-1]
    if what == "port" and not interfaces.pop(UNPLUGGED_PORT, None):
        interfaces[UNPLUGGED_PORT] = {"native_vlan": edge["native_vlan"]}
    if what == "acl" and not edge.pop("acl_in", None):
        edge["acl_in"] = "no-telnet"


def set_deny(config: Table, topology: Table, words: list[str], is_denied: bool) -> None:
    """`words` are two hosts and a TCP port."""
    addresses = {host["name"]: host["ip"] for host in topology["hosts"]}
    sender, addressee, port = words
    match = {"ipv4_src": addresses[sender], "ipv4_dst": addresses[addressee], "tcp_dst": int(port)}
    deny = {"rule": {"dl_type": 0x800, "ip_proto": 6, **match, "actions": {"allow": 0}}}
    others = [rule for rule in config["acls"]["edge"] if rule != deny]
    config["acls"]["edge"] = [deny, *others] if is_denied else others


def save(config: Table, folder: Path) -> None:
    text = json.dumps(config, indent=1)
    (folder / "faucet.json").write_text(text)
    # JSON is YAML, but Faucet takes a quoted port number for a port's name.
    (folder / "new.yaml").write_text(re.sub(r'"(\d+)":', r"\1:", text))
    (folder / "new.yaml").replace(folder / "faucet.yaml")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--topology", type=Path)
    parser.add_argument("--vlan-per-tenant", action="store_true")
    parser.add_argument("--trunks", action="store_true", help="join switches with no stack")
    parser.add_argument("--settings", type=json.loads, default={}, help="for every switch")
    parser.add_argument("--edge-acl", action="store_true", help="with a meter, and for --deny")
    for change in ("--deny", "--allow"):
        parser.add_argument(change, nargs=3, metavar=("HOST", "TO", "TCP_PORT"))
    parser.add_argument("--toggle", choices=("port", "acl"))
    parser.add_argument("--pid", default="none")
    options = parser.parse_args()
    topology = json.loads(options.topology.read_text()) if options.topology else {}
    if options.toggle or options.deny or options.allow:
        config = json.loads((options.folder / "faucet.json").read_text())
    else:
        config = configuration(topology, options)
    if options.toggle:
        toggle(config, options.toggle)
    if words := options.deny or options.allow:
        set_deny(config, topology, words, is_denied=bool(options.deny))
    save(config, options.folder)
    if options.pid.isdigit():
        os.kill(int(options.pid), signal.SIGHUP)


if __name__ == "__main__":
    main()
