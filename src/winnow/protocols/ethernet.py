"""Names what an Ethernet frame carries, for the subtypes of packet-ins and packet-outs."""

ETHERTYPES = {0x0800: "ipv4", 0x0806: "arp", 0x86DD: "ipv6", 0x88CC: "lldp"}
_VLAN_TAG = 0x8100


def payload_name(message: bytes, frame_at: int = 0) -> str | None:
    ethertype = int.from_bytes(message[frame_at + 12 : frame_at + 14])
    if ethertype == _VLAN_TAG:
        ethertype = int.from_bytes(message[frame_at + 16 : frame_at + 18])
    return ETHERTYPES.get(ethertype)
