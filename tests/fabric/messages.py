"""Builds what a controller sends. Written from the specification, sharing nothing with Winnow."""

from struct import pack

IN_PORT, TABLE, NORMAL, FLOOD, ALL, CONTROLLER, LOCAL, ANY = range(0xFFFFFFF8, 0x100000000)
ADD, MODIFY, MODIFY_STRICT, DELETE, DELETE_STRICT = range(5)
NO_CHANGE, EQUAL, MASTER, SLAVE = range(4)
GROUP_ALL, GROUP_SELECT, GROUP_INDIRECT, GROUP_FAILOVER = range(4)
SEND_FLOW_REMOVED, CHECK_OVERLAP, RESET_COUNTS = 1, 2, 4
KBPS, PKTPS, BURST, STATS = 1, 2, 4, 8
CONTROLLER_METER, EVERY_METER = 0xFFFFFFFE, 0xFFFFFFFF
EVERY_GROUP = 0xFFFFFFFC
EVERY_TABLE = 0xFF
NO_BUFFER = 0xFFFFFFFF
XID = 0x1234

# Each field's number, and its size in bytes.
OXM = {
    "in_port": (0, 4), "metadata": (2, 8), "eth_dst": (3, 6), "eth_src": (4, 6),
    "eth_type": (5, 2), "vlan_vid": (6, 2), "vlan_pcp": (7, 1), "ip_dscp": (8, 1),
    "ip_ecn": (9, 1), "ip_proto": (10, 1), "ipv4_src": (11, 4), "ipv4_dst": (12, 4),
    "tcp_src": (13, 2), "tcp_dst": (14, 2), "udp_src": (15, 2), "udp_dst": (16, 2),
    "icmpv4_type": (19, 1), "icmpv4_code": (20, 1), "arp_op": (21, 2), "arp_spa": (22, 4),
    "arp_tpa": (23, 4), "arp_sha": (24, 6), "arp_tha": (25, 6), "ipv6_src": (26, 16),
    "ipv6_dst": (27, 16), "icmpv6_type": (29, 1), "ipv6_nd_target": (31, 16),
    "ipv6_nd_sll": (32, 6), "pbb_isid": (37, 3),
}  # fmt: skip

Value = int | tuple[int, int]  # exact, or with a mask


def message(message_type: int, body: bytes = b"", xid: int = XID) -> bytes:
    return pack("!BBHI", 4, message_type, 8 + len(body), xid) + body


HELLO = message(0)
FEATURES_REQUEST = message(5)
BARRIER = message(20)


def _padded(data: bytes) -> bytes:
    return data + bytes(-len(data) % 8)


def _oxm(name: str, value: Value) -> bytes:
    number, size = OXM[name]
    parts = value if isinstance(value, tuple) else (value,)
    header = pack("!HBB", 0x8000, number * 2 + len(parts) - 1, size * len(parts))
    return header + b"".join(part.to_bytes(size) for part in parts)


def match(**fields: Value) -> bytes:
    oxm = b"".join(_oxm(name, value) for name, value in fields.items())
    return _padded(pack("!HH", 1, 4 + len(oxm)) + oxm)


ANYTHING = match()


def output(port: int) -> bytes:
    return pack("!HHIH6x", 0, 16, port, 0xFFFF)


def group(number: int) -> bytes:
    return pack("!HHI", 22, 8, number)


def set_field(name: str, value: int) -> bytes:
    oxm = _oxm(name, value)
    return _padded(pack("!HH", 25, len(_padded(bytes(4) + oxm))) + oxm)


def set_ttl(ttl: int) -> bytes:
    return pack("!HHB3x", 23, 8, ttl)


PUSH_VLAN = pack("!HHH2x", 17, 8, 0x8100)
POP_VLAN = pack("!HH4x", 18, 8)
DEC_TTL = pack("!HH4x", 24, 8)
CLEAR = pack("!HH4x", 5, 8)


def apply(*actions: bytes) -> bytes:
    return pack("!HH4x", 4, 8 + sum(map(len, actions))) + b"".join(actions)


def write(*actions: bytes) -> bytes:
    return pack("!HH4x", 3, 8 + sum(map(len, actions))) + b"".join(actions)


def goto(table: int) -> bytes:
    return pack("!HHB3x", 1, 8, table)


def write_metadata(value: int, mask: int) -> bytes:
    return pack("!HH4xQQ", 2, 24, value, mask)


def flow_mod(
    matching: bytes = ANYTHING,
    instructions: bytes = b"",
    *,
    command: int = ADD,
    table: int = 0,
    priority: int = 10,
    cookie: int = 0,
    cookie_mask: int = 0,
    idle_s: int = 0,
    hard_s: int = 0,
    buffer_id: int = NO_BUFFER,
    out_port: int = ANY,
    out_group: int = ANY,
    flags: int = 0,
) -> bytes:
    start = pack("!QQBBHHH", cookie, cookie_mask, table, command, idle_s, hard_s, priority)
    filters = pack("!IIIH2x", buffer_id, out_port, out_group, flags)
    return message(14, start + filters + matching + instructions)


def bucket(*actions: bytes, weight: int = 0, port: int = ANY, watch_group: int = ANY) -> bytes:
    size = 16 + sum(map(len, actions))
    return pack("!HHII4x", size, weight, port, watch_group) + b"".join(actions)


def group_mod(number: int, group_type: int, *buckets: bytes, command: int = ADD) -> bytes:
    return message(15, pack("!HBxI", command, group_type, number) + b"".join(buckets))


def delete_group(number: int) -> bytes:
    return group_mod(number, 0, command=2)


def packet_out(data: bytes, *actions: bytes, in_port: int = CONTROLLER) -> bytes:
    start = pack("!IIH6x", NO_BUFFER, in_port, sum(map(len, actions)))
    return message(13, start + b"".join(actions) + data)


def port_mod(port: int, address: bytes, config: int, mask: int) -> bytes:
    return message(16, pack("!I4x6s2xIII4x", port, address, config, mask, 0))


def role_request(role: int, generation_id: int = 0) -> bytes:
    return message(24, pack("!I4xQ", role, generation_id))


def set_async(*masks: int) -> bytes:
    return message(28, pack("!6I", *masks))


def multipart(part: int, body: bytes = b"", *, more: bool = False) -> bytes:
    return message(18, pack("!HH4x", part, more) + body)


def flow_statistics(matching: bytes = ANYTHING, *, aggregate: bool = False) -> bytes:
    return multipart(1 + aggregate, pack("!B3xII4xQQ", EVERY_TABLE, ANY, ANY, 0, 0) + matching)


def table_features(table: int, name: bytes, *, more: bool = False) -> bytes:
    return multipart(12, pack("!HB5x32sQQII", 64, table, name, 0, 0, 0, 100), more=more)


def drop_band(rate: int, burst: int = 0) -> bytes:
    return pack("!HHII4x", 1, 16, rate, burst)


def meter_mod(command: int, number: int, *bands: bytes, flags: int = KBPS) -> bytes:
    return message(29, pack("!HHI", command, flags, number) + b"".join(bands))


def meter(number: int) -> bytes:
    return pack("!HHI", 6, 8, number)


def ethernet(ethertype: int, payload: bytes, *, to: int = 2, sender: int = 1) -> bytes:
    return to.to_bytes(6) + sender.to_bytes(6) + ethertype.to_bytes(2) + payload


def tagged(frame: bytes, control: int) -> bytes:
    return frame[:12] + pack("!HH", 0x8100, control) + frame[12:]


LLDP = ethernet(0x88CC, bytes.fromhex("02020731 04020731 06020078 0000").ljust(46, b"\0"))

# One of each kind of request that a switch answers without an error.
REQUESTS = (
    FEATURES_REQUEST,
    BARRIER,
    message(2, b"are you there"),
    message(7),
    message(22, pack("!I4x", ANY)),
    message(26),
    role_request(NO_CHANGE),
    flow_statistics(),
    flow_statistics(aggregate=True),
    multipart(4, pack("!I4x", ANY)),
    multipart(5, pack("!II", ANY, ANY)),
    multipart(6, pack("!I4x", EVERY_GROUP)),
    multipart(9, pack("!I4x", ANY)),
    multipart(10, pack("!I4x", ANY)),
    *(multipart(part) for part in (0, 3, 7, 8, 11, 12, 13)),
    table_features(1, b"vlan"),
)
