import pytest

from tests.fabric import messages as of
from winnow.fabric.openflow.describe import describe_message

SUBNET = of.match(eth_type=0x0800, ipv4_dst=(0x0A000000, 0xFF000000))
LINES = {
    "FLOW_MOD add table=0 priority=10 match=eth_type=0x800,ipv4_dst=10.0.0.0/255.0.0.0 "
    "actions=dec_ttl,write_actions(group:4),goto_table:2 idle_timeout=30": of.flow_mod(
        SUBNET, of.apply(of.DEC_TTL) + of.write(of.group(4)) + of.goto(2), idle_s=30
    ),
    "FLOW_MOD delete table=all match=any out_port=3": of.flow_mod(
        command=of.DELETE, table=of.EVERY_TABLE, out_port=3
    ),
    "GROUP_MOD add group=1 fast-failover [output:2] [pop_vlan,output:3]": of.group_mod(
        1, of.GROUP_FAILOVER, of.bucket(of.output(2)), of.bucket(of.output(3), of.POP_VLAN)
    ),
    "PACKET_OUT in_port=controller actions=output:flood "
    "[LLDP 00:00:00:00:00:01 > 00:00:00:00:00:02 vlan 7]": of.packet_out(
        of.tagged(of.LLDP, 7), of.output(of.FLOOD)
    ),
    "ROLE_REQUEST master generation=3": of.role_request(of.MASTER, 3),
    "MULTIPART_REQUEST PORT_DESC": of.multipart(13),
    "BARRIER_REQUEST": of.BARRIER,
    "FLOW_MOD, cut short at 20 bytes": of.flow_mod()[:20],
    "FLOW_MOD, 64 bytes: ipv4_dst lacks its prerequisite": of.flow_mod(of.match(ipv4_dst=1)),
    "HELLO of version 1, 8 bytes": b"\x01" + of.HELLO[1:],
    "3 bytes, too few for a message": b"GET",
}


@pytest.mark.parametrize("line", LINES)
def test_a_message_reads_as_what_it_does(line: str) -> None:
    assert describe_message(LINES[line]) == line
