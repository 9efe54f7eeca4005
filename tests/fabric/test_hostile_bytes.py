"""Whatever a controller sends, nothing raises, and all that comes back is well framed."""

from hypothesis import given, settings
from hypothesis import strategies as st

from tests.fabric import messages as of
from tests.fabric.rig import Rig
from tests.fabric.traffic import Traffic
from winnow.fabric.frame import parse_frame
from winnow.fabric.openflow import fields
from winnow.fabric.openflow.describe import describe_message

thorough = settings(max_examples=400, deadline=None)

_traffic = Traffic(seed=0)
COMMANDS = [_traffic.command() for _ in range(100)]
FRAMES = [_traffic.frame() for _ in range(30)]
SOUND_MESSAGES = [
    *COMMANDS,
    *(_traffic.packet_out() for _ in range(30)),
    *of.REQUESTS,
    of.HELLO,
    of.role_request(of.MASTER, 1),
    of.set_async(7, 7, 7, 7, 15, 15),
    of.port_mod(2, bytes.fromhex("0a0000010002"), 1, 1),
    of.meter_mod(2, of.ANY),
]


@st.composite
def damaged(draw: st.DrawFn, originals: list[bytes]) -> bytes:
    """Pure noise is refused at the first field, so start from what is sound."""
    data = bytearray(draw(st.sampled_from(originals)))
    for _ in range(draw(st.integers(0, 3))):
        start = draw(st.integers(0, len(data)))
        patch = draw(st.binary(max_size=4) | st.sampled_from([b"\0\0", b"\xff" * 4, b"\0\x08"]))
        data[start : start + draw(st.sampled_from([len(patch), len(patch), 0, 1000]))] = patch
    return bytes(data)


def framed(data: bytes) -> bytes:
    data = data.ljust(8, b"\0")
    return data[:2] + len(data).to_bytes(2) + data[4:]


noise = st.builds(of.message, st.integers(0, 31), st.binary(max_size=120))
hostile_messages = (damaged(SOUND_MESSAGES) | noise).map(framed)


def assert_survives(messages: list[bytes]) -> None:
    rig = Rig()
    rig.send(*COMMANDS[:30], *messages)
    rig.send(*of.REQUESTS, replica=1)
    rig.network.host_send("red1", "red2", 1.0)
    rig.checker.check()
    rig.view.tables(1)
    rig.network.expire(1e6)
    for _, _, reply in rig.network.outbox:
        assert reply == framed(reply)
        assert "cut short" not in describe_message(reply)
    assert rig.ask(of.BARRIER) == [of.message(21)]


@thorough
@given(st.lists(hostile_messages, min_size=5, max_size=20))
def test_a_switch_outlives_any_messages(messages: list[bytes]) -> None:
    assert_survives(messages)


def test_a_switch_outlives_any_one_wrong_byte_or_cut() -> None:
    for sound in SOUND_MESSAGES[::4]:
        variants = [sound[:end] for end in range(len(sound))]
        for wrong in (b"\0", b"\x09", b"\xff"):
            variants += [sound[:at] + wrong + sound[at + 1 :] for at in range(len(sound))]
        assert_survives([framed(variant) for variant in variants])


def test_the_longest_messages_get_answers_that_still_fit() -> None:
    jumbo = of.ethernet(0x88B5, bytes(0xFFFF - 14 - 24 - 32))
    assert_survives(
        [
            of.message(2, bytes(0xFFFF - 8)),
            of.message(99, bytes(0xFFFF - 8)),
            of.packet_out(jumbo, of.PUSH_VLAN, of.PUSH_VLAN, of.output(of.CONTROLLER)),
            of.flow_mod(instructions=of.apply(*[of.output(of.FLOOD)] * 3999), priority=999),
            of.flow_mod(instructions=of.apply(*[of.output(2)] * 4091), table=1),
            of.group_mod(9, of.GROUP_ALL, *[of.bucket(*[of.output(2)] * 3)] * 1015),
        ]
    )


@thorough
@given(damaged(SOUND_MESSAGES) | noise | st.binary(max_size=20))
def test_any_bytes_are_described_in_one_line(data: bytes) -> None:
    assert describe_message(data).isprintable()


@thorough
@given(damaged(FRAMES))
def test_an_untouched_frame_keeps_every_byte(data: bytes) -> None:
    assert parse_frame(data).to_bytes() == data


@thorough
@given(damaged(FRAMES))
def test_any_field_of_any_frame_can_be_set(data: bytes) -> None:
    frame = parse_frame(data)
    for field in fields.FIELDS:
        if field.settable:
            frame = frame.with_field(field, field.ones)
            assert len(frame.to_bytes()) == len(data)
