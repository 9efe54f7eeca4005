"""A page hides no new gRPC call among its repetitions, and Wireshark decodes the calls."""

from pathlib import Path

from hpack import Encoder
from hyperframe.frame import DataFrame, HeadersFrame
from msgspec.structs import replace

from tests.report.examples import trace_of
from tests.report.test_exports import exported, needs_tshark, tshark
from winnow.report.why.happenings import ToldRun, Viewpoint
from winnow.testbed.wire.framing.http2 import PREFACE
from winnow.trace.events import NO_CAUSE, Fate, Message, MessageRoute, Record, Trace
from winnow.trace.targets.processes import ChannelSpec, ProcessSpec

PATH = "/apipb.GobgpApi/AddPath"


def calling(bodies: list[bytes]) -> Trace:
    """One process calls another every second, long after the last input."""
    trace, headers = trace_of(), Encoder()
    route = MessageRoute("routes", "agent", "speaker", 0, False)
    records: list[Record] = [Message(10**6, ~0, ~0, PREFACE, NO_CAUSE, Fate.DELIVERED, route)]
    for at, body in enumerate(bodies):
        fields = [(":method", "POST"), (":path", PATH), ("content-type", "application/grpc")]
        head = HeadersFrame(2 * at + 1, headers.encode(fields), flags=["END_HEADERS"])
        data = DataFrame(2 * at + 1, (2 + len(body)).to_bytes(5) + bytes([10, len(body)]) + body)
        for frame, label in (head, "HEADERS"), (data, f"DATA {PATH}"):
            sent = (at + 2) * 10**6, ~0, ~0, frame.serialize(), NO_CAUSE, Fate.DELIVERED
            records.append(Message(*sent, route, label))
    speaker = ProcessSpec("speaker", ("true",), ports={"routes": ChannelSpec("http2")})
    target = replace(trace.header.target, processes=(ProcessSpec("agent", ("true",)), speaker))
    summary = replace(trace.summary, seconds=len(bodies) + 2.0)
    return Trace(replace(trace.header, target=target), [*trace.records, *records], summary)


def shown_calls(trace: Trace) -> list[int]:
    told = ToldRun(trace, 2, Viewpoint(trace, {0: 1, 1: 2})).happenings
    calls = [each for each in told if PATH in each.text]
    return [at for at, each in enumerate(calls) if not each.is_periodic]


def test_a_new_route_among_the_repeated_ones_is_shown() -> None:
    bodies = [b"\xff\1"] * 30 + [b"\xff\2"] + [b"\xff\1", b"\xff\2"] * 10
    assert shown_calls(calling(bodies)) == [0, 30]


def test_a_heartbeat_with_a_counter_is_not() -> None:
    assert len(shown_calls(calling([bytes([255, at]) for at in range(50)]))) < 3


@needs_tshark
def test_wireshark_decodes_the_calls(tmp_path: Path) -> None:
    capture = exported(calling([b"one", b"three"]), "pcapng", tmp_path)
    assert tshark(capture, "grpc", "grpc.message_length") == ["5", "7"]
