"""A trace may come from anyone. Whatever a sound one holds, it gets its page and its exports."""

from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from tests.report.examples import BARRIER_REQUEST, CRASH, CUT, trace_of
from winnow.report.page.explanation import explain
from winnow.report.page.render import page_of
from winnow.report.pcapng import pcapng_of
from winnow.report.perfetto import perfetto_of
from winnow.trace import events
from winnow.trace.errors import BadInputError
from winnow.trace.file import encode_trace, parse_trace
from winnow.trace.scenarios.lines import SETTLE, Line, Selector
from winnow.trace.violation import Hop, Violation, Witness

TIMES = st.integers(0, 10**7)
NODES = st.sampled_from([~0, ~1, ~2, 1, 2, 3])
FATES = st.sampled_from(events.Fate)
FEW = st.integers(0, 2)
DATA = st.sampled_from([b"", b"\x04", BARRIER_REQUEST, b'{"a":1}\n']) | st.binary(max_size=40)
LINES = st.sampled_from(
    [
        CRASH,
        CUT,
        Line("link-down", a=77, b=77),
        Line("host-move", host="h1", switch=2, port=4),
        Line("host-move", host="nobody", switch=99, port=4),
        Line("hold", selector=Selector(switch=3), after=Selector(contains="a")),
        Line("release", selector=Selector()),
        Line("partition", replica="old"),
    ]
)
RECORDS = st.one_of(
    st.builds(events.Message, TIMES, NODES, NODES, DATA, st.just(-1), FATES),
    st.builds(events.Outcome, TIMES, FEW, FATES),
    st.builds(events.Caught, TIMES, FEW, FEW),
    st.builds(events.StateChange, TIMES, FEW, st.text(max_size=3), st.just(()), st.just(-1)),
    st.builds(events.Input, TIMES, FEW, LINES, st.none() | FEW, st.booleans()),
    st.builds(events.Settle, TIMES, st.just(SETTLE), TIMES, st.none()),
    st.builds(events.Connection, TIMES, st.integers(1, 3), FEW, st.booleans()),
)
WITNESSES = st.builds(
    Witness,
    st.sampled_from(["dead-link", "leak", "loop", "empty-port", "custom"]),
    st.sampled_from(["", "link 1-3", "port 3:4", "switch 99", "switches 1, 2, 3"]),
    st.text(max_size=5),
    st.lists(st.sampled_from(["h1", "h2", "nobody"]), max_size=3).map(tuple),
    st.lists(st.builds(Hop, st.integers(1, 7), FEW), max_size=4).map(tuple),
)


@settings(max_examples=150, deadline=None)
@given(
    st.lists(RECORDS, max_size=25),
    WITNESSES,
    st.sampled_from(["leaf-spine:6", "ring:3", "ring:40"]),
    FATES,
)
def test_no_sound_trace_breaks_the_page_or_an_export(
    records: list[events.Record], witness: Witness, topology: str, fate: events.Fate
) -> None:
    trace = trace_of(topology=topology)
    first = events.Message(0, ~0, 1, BARRIER_REQUEST, -1, fate)
    summary = replace(trace.summary, violation=Violation("blackhole", (witness,)))
    try:
        trace = parse_trace(
            encode_trace(replace(trace, records=[*[first] * 3, *records], summary=summary))
        )
    except BadInputError:
        return
    assert "Step by step" in page_of(explain(trace), "any.trace")
    assert b"".join(pcapng_of(trace)) and perfetto_of(trace)
