"""The same bytes go to our switch and to Open vSwitch, and the same must come out."""

import re
import time
from collections import Counter
from collections.abc import Iterator

import pytest

from tests.fabric import messages as of
from tests.fabric import open_vswitch
from tests.fabric.careless import Careless
from tests.fabric.open_vswitch import OpenVSwitch, Outcome, in_words
from tests.fabric.traffic import PORTS, TABLES, Traffic
from winnow.fabric.frame import ipv4_frame
from winnow.fabric.switches.switch import Switch
from winnow.trace.targets.target import Switches

pytestmark = pytest.mark.skipif(
    not open_vswitch.is_installed(), reason="needs Open vSwitch (Debian: openvswitch-switch)"
)

ERROR, PACKET_IN = 1, 10
# What hangs on time: Open vSwitch brings its counters up to date only now and then.
UNSTABLE = re.compile(r" ?(duration=?[\d.]+s|(n_packets=|n_bytes=|pkts|bytes)\d+),?")

REFUSALS = {
    "unknown type": of.message(99),
    "unknown multipart": of.multipart(99),
    "short flow-mod": of.message(14, bytes(8)),
    "unknown command": of.flow_mod(command=9),
    "add to every table": of.flow_mod(table=of.EVERY_TABLE),
    "goto backwards": of.flow_mod(instructions=of.goto(1), table=2),
    "no prerequisite": of.flow_mod(of.match(ipv4_dst=1)),
    "bits outside the mask": of.flow_mod(of.match(eth_dst=(3, 1))),
    "mask on the ethertype": of.flow_mod(of.match(eth_type=(0x0800, 0xFF00))),
    "value out of range": of.flow_mod(of.match(eth_type=0x0800, ip_dscp=64)),
    "unknown field": of.flow_mod(of.match(pbb_isid=1)),
    "unknown instruction": of.flow_mod(instructions=bytes.fromhex("0063000800000000")),
    "unknown action": of.flow_mod(instructions=of.apply(bytes.fromhex("0063000800000000"))),
    "output to any": of.flow_mod(instructions=of.apply(of.output(of.ANY))),
    "missing group": of.flow_mod(instructions=of.apply(of.group(5))),
    "buffer": of.flow_mod(buffer_id=7),
    "modify a missing group": of.group_mod(1, of.GROUP_ALL, command=of.MODIFY),
    "unknown group type": of.group_mod(1, 9),
    "empty indirect group": of.group_mod(1, of.GROUP_INDIRECT),
    "port-mod of no port": of.port_mod(77, bytes(6), 1, 1),
    "port-mod with a wrong address": of.port_mod(1, bytes(6), 1, 1),
    "missing meter": of.flow_mod(instructions=of.meter(5)),
    "meter 0": of.meter_mod(0, 0, of.drop_band(1)),
    "add every meter": of.meter_mod(0, of.EVERY_METER, of.drop_band(1)),
    "modify a missing meter": of.meter_mod(1, 5, of.drop_band(1)),
    "unknown meter command": of.meter_mod(9, 5),
    "meter with no unit": of.meter_mod(0, 5, of.drop_band(1), flags=0),
    "meter with both units": of.meter_mod(0, 5, of.drop_band(1), flags=of.KBPS | of.PKTPS),
    "meter with no band": of.meter_mod(0, 5),
    "meter with nine bands": of.meter_mod(0, 5, *[of.drop_band(1)] * 9),
    "band with no rate": of.meter_mod(0, 5, of.drop_band(0)),
    "band that remarks": of.meter_mod(0, 5, bytes.fromhex("00020010 00000001 00000001 01000000")),
    "unknown role": of.role_request(9),
}


class Twins:
    def __init__(self, theirs: OpenVSwitch) -> None:
        self._theirs = theirs
        self._ours = Switch(1, dict.fromkeys(PORTS, True), Switches())
        self._ours.connect(0)
        self._our_reports: list[bytes] = []
        self._their_reports: list[bytes] = []
        self.seen: Counter[str] = Counter()

    def send(self, message: bytes, *, may_have_two_faults: bool = False) -> None:
        effects = self._ours.receive(0, message, 0.0)
        ours = Outcome(
            [reply for _, reply in effects.messages],
            [(port, frame.to_bytes()) for port, frame in effects.frames],
        )
        theirs = self._theirs.send(message)
        assert frames(ours) == frames(theirs), self._context(message)
        assert len(errors(ours)) == len(errors(theirs)), self._context(message)
        assert may_have_two_faults or errors(ours) == errors(theirs), self._context(message)
        assert packet_ins(ours) == packet_ins(theirs), self._context(message)
        self.seen.update(
            frames=len(ours.frames), errors=len(errors(ours)), packet_ins=len(packet_ins(ours))
        )
        self._our_reports += reports(ours)
        self._their_reports += reports(theirs)

    def mend_table_misses(self) -> None:
        """At a miss, Open vSwitch still carries out the action set; the specification drops."""
        catch_alls = {rule.table for rule in self._ours.rules() if not rule.match.mask}
        for table in set(range(1, TABLES)) - catch_alls:
            self.send(of.flow_mod(table=table, priority=0))

    def compare_tables(self) -> None:
        """And with them, every flow-removed since the last comparison."""
        self.send(of.flow_statistics())
        self.send(of.multipart(7))
        self.send(of.multipart(10, of.EVERY_METER.to_bytes(4) + bytes(4)))
        # Open vSwitch reports a removal from another thread, a little later.
        deadline_s = time.monotonic() + open_vswitch.PATIENCE_S
        while len(self._their_reports) < len(self._our_reports) and time.monotonic() < deadline_s:
            time.sleep(0.01)
            self._their_reports += self._theirs.send(b"").messages
        ours = stable_lines(self._our_reports)
        assert ours == stable_lines(self._their_reports)
        self.seen.update(lines=len(ours))
        self._our_reports, self._their_reports = [], []

    def _context(self, message: bytes) -> str:
        return "\n".join([*in_words([message]), *map(str, self._ours.rules())])


def frames(outcome: Outcome) -> list[str]:
    return sorted(f"{port}: {frame.hex()}" for port, frame in outcome.frames)


def errors(outcome: Outcome) -> list[str]:
    return [message[8:12].hex() for message in outcome.messages if message[1] == ERROR]


def packet_ins(outcome: Outcome) -> list[tuple[str, bytes]]:
    """The match and the frame of each."""
    return sorted(
        (message[24 : 24 + message[27]].hex(), message[-int.from_bytes(message[12:14]) :])
        for message in outcome.messages
        if message[1] == PACKET_IN
    )


def reports(outcome: Outcome) -> list[bytes]:
    return [message for message in outcome.messages if message[1] not in (ERROR, PACKET_IN)]


def stable_lines(messages: list[bytes]) -> list[str]:
    return sorted(UNSTABLE.sub("", line) for line in in_words(messages))


@pytest.fixture
def theirs() -> Iterator[OpenVSwitch]:
    with open_vswitch.running(PORTS) as switch:
        yield switch


@pytest.mark.parametrize("seed", range(10))
def test_random_flow_mods_leave_the_same_tables(theirs: OpenVSwitch, seed: int) -> None:
    twins, traffic = Twins(theirs), Traffic(seed, ties=True)
    for _ in range(10):
        for _ in range(100):
            twins.send(traffic.command())
        twins.compare_tables()
    assert twins.seen["lines"] > 300
    assert twins.seen["errors"] > 30


@pytest.mark.parametrize("seed", range(10))
def test_random_frames_give_the_same_output(theirs: OpenVSwitch, seed: int) -> None:
    twins, traffic = Twins(theirs), Traffic(seed)
    for _ in range(1000):
        twins.send(traffic.command())
        twins.mend_table_misses()
        twins.send(traffic.packet_out())
    twins.compare_tables()
    assert twins.seen["frames"] > 500
    assert twins.seen["packet_ins"] > 20


def test_careless_commands_are_refused_alike_or_forward_alike(theirs: OpenVSwitch) -> None:
    twins = Twins(theirs)
    for seed in range(1500):
        careless, traffic = Careless(seed), Traffic(seed)
        twins.send(of.flow_mod(command=of.DELETE, table=of.EVERY_TABLE))
        twins.send(of.delete_group(of.EVERY_GROUP))
        for command in (*[careless.group_mod, careless.flow_mod] * 3, careless.packet_out):
            twins.send(command(), may_have_two_faults=True)
        for _ in range(6):
            twins.send(traffic.packet_out())
    assert twins.seen["frames"] > 1500
    assert twins.seen["errors"] > 1500


@pytest.mark.parametrize(("ttl", "copies"), [(0, 1), (1, 1), (2, 2)])
def test_a_frame_runs_out_of_ttl_at_the_same_point(
    theirs: OpenVSwitch, ttl: int, copies: int
) -> None:
    twins = Twins(theirs)
    actions = of.apply(of.set_ttl(ttl), of.output(1), of.DEC_TTL, of.output(2))
    twins.send(of.flow_mod(of.match(eth_type=0x0800), actions))
    frame = ipv4_frame(bytes(6), bytes(4), bytes(6), bytes(4)).to_bytes()
    twins.send(of.packet_out(frame, of.output(of.TABLE)))
    assert twins.seen["frames"] == copies


@pytest.mark.parametrize(
    ("flags", "band", "passed"),
    [
        (of.PKTPS | of.BURST, of.drop_band(1, 3), 3),
        (of.PKTPS, of.drop_band(1), 1),
        (of.KBPS | of.BURST, of.drop_band(1, 9), 2),
    ],
    ids=["packets", "no burst", "kilobits"],
)
def test_a_meter_lets_as_much_of_a_burst_through(
    theirs: OpenVSwitch, flags: int, band: bytes, passed: int
) -> None:
    twins = Twins(theirs)
    twins.send(of.meter_mod(0, 1, band, flags=flags))
    twins.send(of.flow_mod(instructions=of.meter(1) + of.apply(of.output(2))))
    # One message, so that no time passes between the copies.
    twins.send(of.packet_out(of.ethernet(0x88B6, bytes(486)), *[of.output(of.TABLE)] * 8))
    assert twins.seen["frames"] == passed


def test_faulty_messages_get_the_same_errors(theirs: OpenVSwitch) -> None:
    twins = Twins(theirs)
    for name, message in REFUSALS.items():
        twins.seen.clear()
        twins.send(message)
        assert twins.seen["errors"] == 1, name
