"""Reads from a router's firewall how long a rate limit may keep a packet out.

A limit counts real time, in which Winnow sends all its probes at once. So a probe that such a
router drops shows nothing, until it has been sent again after the limit's period:

    -m limit --limit 20/second     0.05 s
    -m limit --limit 1/minute      60 s, which is too long to wait for
    -m recent, -m statistic        never: no rest makes their answer certain

It reads nftables and the old iptables. A rule that only logs decides nothing, and is left out.
The rate of tc's policer or of an eBPF program is not read, so no rest makes their answer certain.
tc's queues count what they keep back, so such a one matters only once it has done that.
"""

import ctypes
import socket
import struct
from collections.abc import Iterator
from contextlib import suppress
from math import inf

from winnow.testbed.routers.kernel_tables import attributes_in, parts_of
from winnow.testbed.system.netlink import DUMP, ask, attribute
from winnow.testbed.system.stacks import PrivateStack

_NETFILTER, _GET_RULES, _GET_OBJECTS = 12, 0xA07, 0xA13
_CHAIN, _EXPRESSIONS, _NAME, _DATA, _MATCHS_REVISION, _MATCHS_DATA = 2, 4, 1, 2, 2, 3
_OBJECTS_KIND, _OBJECTS_DATA, _LIMIT_OBJECT, _INNER_EXPRESSION = 3, 4, 4, 7
_RATE, _UNIT, _COUNTS_BYTES, _MOST_PROBE_BYTES = 1, 2, 4, 200
_UNCERTAIN = (b"recent", b"statistic", b"quota", b"connlimit", b"hashlimit", b"limit")
_LOGS, _VERDICTS = (b"log", b"LOG", b"NFLOG"), (b"immediate", b"reject")
_GET_INFO, _GET_ENTRIES, _INFO, _ENTRIES_AT, _MATCHES_AT = 64, 65, struct.Struct("=80xI"), 40, 112
_GET_QUEUE, _GET_FILTER, _GET_ACTION, _KIND, _OPTIONS, _COUNTS, _PROGRAMS_ID = (
    38,
    46,
    50,
    1,
    2,
    3,
    11,
)
_OF_TC = struct.Struct("=4xiII4x")  # its interface, its handle and its parent
_KEPT_BACK = struct.Struct("=12xI12xI")  # the packets that a queue has dropped, and that it holds
_HOOKS, _INGRESS, _EGRESS = 0xFFFFFFF1, 0xFFFFFFF2, 0xFFFFFFF3


def _queues(kernel: socket.socket) -> Iterator[tuple[int, int, int, dict[int, bytes]]]:
    for queue in ask(kernel, _GET_QUEUE, DUMP, bytes(_OF_TC.size)):
        interface, handle, parent = _OF_TC.unpack_from(queue)
        yield interface, handle, parent, attributes_in(queue[_OF_TC.size :])


def has_kept_packets_back(kernel: socket.socket) -> bool:
    """Whether one of tc's queues has. The hooks for filters are no queues."""
    counts = (it.get(_COUNTS) for _, _, parent, it in _queues(kernel) if parent != _HOOKS)
    return any(any(_KEPT_BACK.unpack_from(each)) for each in counts if each)


def has_a_policer(kernel: socket.socket) -> bool:
    """Whether tc has one, or a program that may be one. Classic BPF cannot count packets."""
    for interface, handle, parent, _ in _queues(kernel):
        for hook in (_INGRESS, _EGRESS) if parent == _HOOKS else filter(None, [handle]):
            filters = ask(kernel, _GET_FILTER, DUMP, _OF_TC.pack(interface, 0, hook))
            for details in (attributes_in(each[_OF_TC.size :]) for each in filters):
                is_bpf = _text(details.get(_KIND)) == b"bpf"
                if is_bpf and _PROGRAMS_ID in attributes_in(details.get(_OPTIONS, b"")):
                    return True
            if filters and any(_has_an_action(kernel, kind) for kind in (b"police", b"bpf")):
                return True
    return False


def _has_an_action(kernel: socket.socket, kind: bytes) -> bool:
    wanted = attribute(1, attribute(1, attribute(_KIND, kind + b"\0")))
    return bool(ask(kernel, _GET_ACTION, DUMP, bytes(4) + wanted))


def longest_period_s(stack: PrivateStack, has_tunnels: bool) -> float:
    """It is 0 without a limit. Only a tunnel's packets pass the chains of the router's own."""
    periods_s = [0.0]
    with suppress(OSError), stack.make_special(socket.AF_NETLINK, _NETFILTER) as kernel:
        for rule in (attributes_in(it[4:]) for it in ask(kernel, _GET_RULES, DUMP, bytes(4))):
            if has_tunnels or _text(rule.get(_CHAIN)).lower() not in (b"input", b"output"):
                periods_s += _of_rule(rule.get(_EXPRESSIONS, b""))
        for named in (attributes_in(it[4:]) for it in ask(kernel, _GET_OBJECTS, DUMP, bytes(4))):
            if int.from_bytes(named.get(_OBJECTS_KIND, b"")) == _LIMIT_OBJECT:
                periods_s.append(_of_expression(b"limit", attributes_in(named[_OBJECTS_DATA])))
    with suppress(OSError):
        for table in stack.table("ip_tables_names").split():
            periods_s += _of_old_table(stack, table.encode())
    return max(periods_s)


def _text(field: bytes | None) -> bytes:
    return (field or b"").partition(b"\0")[0]


def _expression_in(data: bytes) -> tuple[bytes, dict[int, bytes]]:
    whole = attributes_in(data)
    return _text(whole.get(_NAME)), attributes_in(whole.get(_DATA, b""))


def _of_rule(data: bytes) -> list[float]:
    expressions = [_expression_in(each[4:]) for each in parts_of(data)]
    names = {_text(it.get(_NAME)) if name == b"target" else name for name, it in expressions}
    only_logs = names.isdisjoint(_VERDICTS) and not names.isdisjoint(_LOGS)
    return [] if only_logs else [_of_expression(*each) for each in expressions]


def _of_expression(name: bytes, details: dict[int, bytes]) -> float:
    if name == b"limit":
        rate, unit_s, counts_bytes = (
            int.from_bytes(details.get(each, b"")) for each in (_RATE, _UNIT, _COUNTS_BYTES)
        )
        return unit_s * (_MOST_PROBE_BYTES if counts_bytes else 1) / max(rate, 1)
    if name == b"match":
        revision = int.from_bytes(details[_MATCHS_REVISION])
        return _of_match(_text(details[_NAME]), revision, details[_MATCHS_DATA])
    if name == b"dynset" and _INNER_EXPRESSION in details:  # a meter
        return _of_expression(*_expression_in(details[_INNER_EXPRESSION]))
    return inf if name in _UNCERTAIN else 0.0


def _of_match(name: bytes, revision: int, data: bytes) -> float:
    if name == b"limit":
        return float(struct.unpack_from("=I", data)[0] / 1e4)
    if name == b"bpf" and revision and struct.unpack_from("=H", data)[0]:  # eBPF, and not classic
        return inf
    if name == b"hashlimit" and revision >= 2:
        return float(struct.unpack_from("=256xQ", data)[0] / 1e6)
    return inf if name in _UNCERTAIN else 0.0


def _of_old_table(stack: PrivateStack, table: bytes) -> Iterator[float]:
    with stack.make_special(socket.AF_INET, socket.IPPROTO_RAW) as kernel:
        (size_bytes,) = _INFO.unpack(_exchange(kernel, _GET_INFO, table.ljust(_INFO.size, b"\0")))
        request = struct.pack("=32sI", table, size_bytes).ljust(_ENTRIES_AT + size_bytes, b"\0")
        entries = _exchange(kernel, _GET_ENTRIES, request)[_ENTRIES_AT:]
    while entries:
        target_at, next_at = struct.unpack_from("=88xHH", entries)
        if _text(entries[target_at + 2 : target_at + 31]) not in _LOGS:
            for match in parts_of(entries[_MATCHES_AT:target_at]):
                yield _of_match(_text(match[2:31]), match[31], match[32:])
        entries = entries[next_at:]


def _exchange(kernel: socket.socket, option: int, request: bytes) -> bytes:
    """Python's `getsockopt` cannot send anything along."""
    buffer, size = ctypes.create_string_buffer(request), ctypes.c_uint(len(request))
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.getsockopt(kernel.fileno(), socket.IPPROTO_IP, option, buffer, ctypes.byref(size)):
        raise OSError(ctypes.get_errno(), "the table cannot be read")
    return buffer.raw[: len(request)]
