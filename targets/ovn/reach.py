"""Compares who may reach whom, by the northbound database, with what the switches would do.

Open vSwitch traces a UDP packet through the sender's chassis. If it leaves by a tunnel, the trace
goes on at the chassis at the other end, with the headers that it has by then.
"""

import itertools
import re
from collections import namedtuple

from sockets import as_list, call, leader_of, select

Vm = namedtuple("Vm", "name mac ip chassis is_enabled router_mac switch is_denied group")
_TUNNEL = re.compile(r"tun_id=(\w+),.*?dst=192\.168\.0\.(\d+),.*?len=4,(\w+)\}")


def first_wrong_pair():
    vms = list(_configured_vms())
    for chassis in {vm.chassis for vm in vms}:
        # There is no network between the chassis, so a trace should stop at the tunnel's mouth.
        call(f"{chassis}/vswitchd.ctl", "dpif/set-dp-features", "br-int", "tnl_push_pop", "false")
    for sender, receiver in itertools.permutations(vms, 2):
        if sender.switch != receiver.switch and not sender.router_mac:
            continue
        expected = [(receiver.chassis, receiver.name)] if _may_reach(sender, receiver) else []
        reached = _deliveries(sender, receiver)
        if reached != expected:
            way = "switched" if sender.switch == receiver.switch else "routed"
            fate = "reaches " + " and ".join(port for _, port in reached) if reached else "is lost"
            verdict = "is allowed" if expected else "is forbidden"
            return f"a {way} packet from {sender.name} to {receiver.name} {verdict}, and {fate}"
    return None


def _may_reach(sender, receiver):
    is_connected = sender.switch == receiver.switch or (sender.router_mac and receiver.router_mac)
    is_filtered = receiver.is_denied or receiver.group not in (None, sender.group)
    return is_connected and sender.is_enabled and receiver.is_enabled and not is_filtered


def _configured_vms():
    """Those that have a logical port, and are plugged in on the chassis that it asks for."""
    leader = leader_of("nb")
    switches, ports, router_ports, acls, groups = (
        select(leader, "OVN_Northbound", table)
        for table in (
            "Logical_Switch",
            "Logical_Switch_Port",
            "Logical_Router_Port",
            "ACL",
            "Port_Group",
        )
    )
    router_macs = {row["name"]: row["mac"] for row in router_ports.values()}
    group_of = {
        port: row["name"]
        for row in groups.values()
        if row["acls"]
        for port in as_list(row["ports"])
    }
    for switch in switches.values():
        own = {uuid: ports[uuid] for uuid in as_list(switch["ports"])}
        uplinks = [row["options"]["router-port"] for row in own.values() if row["type"] == "router"]
        router_mac = router_macs.get(uplinks[0]) if uplinks else None
        denials = " ".join(acls[uuid]["match"] for uuid in as_list(switch["acls"]))
        for uuid, port in own.items():
            name, chassis = port["name"], port["options"].get("requested-chassis")
            if chassis and _is_plugged_in(name, chassis):
                mac, ip = port["addresses"].split()
                yield Vm(
                    name=name,
                    mac=mac,
                    ip=ip,
                    chassis=chassis,
                    is_enabled=port["enabled"] is not False,
                    router_mac=router_mac,
                    switch=switch["name"],
                    is_denied=name in denials,
                    group=group_of.get(uuid),
                )


def _is_plugged_in(name, chassis):
    interfaces = select(f"{chassis}/db.sock", "Open_vSwitch", "Interface")
    return any(row["name"] == name for row in interfaces.values())


def _deliveries(sender, receiver):
    """The chassis and port of each copy of the packet that comes out."""
    next_hop = receiver.mac if sender.switch == receiver.switch else sender.router_mac
    packet = f"udp,nw_src={sender.ip},nw_dst={receiver.ip},nw_ttl=64,udp_src=9,udp_dst=9"
    frame = f"dl_src={sender.mac},dl_dst={next_hop}"
    actions = _trace(sender.chassis, f"in_port={sender.name},{frame},{packet}")
    reached = _outputs(sender.chassis, actions)
    if sender.switch != receiver.switch:
        frame = f"dl_src={receiver.router_mac},dl_dst={receiver.mac}"
    for key, number, ports in _TUNNEL.findall(actions):
        tunnel = f"in_port=ovn-{sender.chassis}-0,tun_id={key},tun_metadata0={ports}"
        reached += _outputs(f"hv{number}", _trace(f"hv{number}", f"{tunnel},{frame},{packet}"))
    return reached


def _trace(chassis, flow):
    story = call(f"{chassis}/vswitchd.ctl", "ofproto/trace", "br-int", flow)
    return ",".join(re.findall(r"^Datapath actions: (.*)", story, re.MULTILINE))


def _outputs(chassis, actions):
    listing = call(f"{chassis}/vswitchd.ctl", "dpif/show")
    vms = {number: name for name, number in re.findall(r"(net\d+-vm\d+) \d+/(\d+):", listing)}
    return [(chassis, vms[word]) for word in actions.split(",") if word in vms]
