"""The part of a page that says why a run fails. The runs are written by hand."""

import struct
from itertools import pairwise
from pathlib import Path

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from tests.browsing import PHONE, browsing, too_wide_in
from tests.report.examples import BARRIER_REQUEST, HOSTILE, result_of, trace_of
from tests.report.test_page import report
from winnow.farm.worker.performer import MAX_EXPLANATION_BYTES
from winnow.report.page.explanation import Explanation, explain
from winnow.report.page.render import page_of
from winnow.report.why.rows import Row, Said, with_gaps
from winnow.report.why.wording import Wording
from winnow.trace.events import (
    NO_CAUSE,
    Connection,
    Fate,
    Input,
    Message,
    MessageRoute,
    Record,
    Trace,
)
from winnow.trace.file import encode_trace, parse_trace
from winnow.trace.output import OUTPUT, OutputLine, pack_output
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.processes import ChannelSpec, ProcessSpec
from winnow.trace.topologies.topology import HostStart
from winnow.trace.violation import Hop, Violation, Witness

BLANK = trace_of()
H3 = next(host for host in BLANK.header.topology.hosts if host.name == "h3")
UP, DOWN = Line("link-up", a=1, b=3), Line("link-down", a=1, b=3)
DOWN_ELSEWHERE = Line("link-down", a=1, b=6)
ENTRY = f"table=0 priority=5 match=eth_dst={H3.mac} actions=output:1"
DEAD_LINK = Violation(
    "blackhole",
    (Witness("dead-link", "link 1-3", "It is lost.", ("h1", "h3"), (Hop(3, 3),), ENTRY),),
)

# An input, a line of the master's log, a message, or a pause in seconds.
Step = Line | str | Message | float


def write(port: int, switch: int = 3, mac: str = H3.mac) -> Message:
    head = struct.pack("!QQBBHHHIIIH2x", 0, 0, 0, 0, 0, 0, 5, *[2**32 - 1] * 3, 0)
    match = struct.pack("!HHI6s2x", 1, 14, 0x80000606, bytes.fromhex(mac.replace(":", "")))
    body = head + match + struct.pack("!HH4xHHIH6x", 4, 24, 0, 16, port, 0)
    data = struct.pack("!BBHI", 4, 14, 8 + len(body), 1) + body
    return Message(0, ~0, switch, data, NO_CAUSE, Fate.DELIVERED)


def peer(text: str) -> Message:
    return Message(0, ~0, ~1, f"{text}\n".encode(), NO_CAUSE, Fate.DELIVERED)


def run_of(*steps: Step, violation: Violation | None = DEAD_LINK) -> Trace:
    records: list[Record] = []
    lines, time_us, inputs = [], 0, 0
    for step in steps:
        time_us += int(step * 1e6) if isinstance(step, float) else 100
        if isinstance(step, Line):
            records.append(Input(time_us, inputs, step, 0, True))
            inputs += 1
        elif isinstance(step, str):
            lines.append(OutputLine(len(records), time_us, 0, f"12:00:01.250 {step}"))
        elif isinstance(step, Message):
            records.append(replace(step, time_us=time_us))
    summary = replace(BLANK.summary, inputs=inputs, violation=violation)
    return Trace(BLANK.header, records, summary, {OUTPUT: pack_output(lines)})


def with_passing(result: bytes, passing: Trace) -> bytes:
    trace = parse_trace(result)
    trace.attachments["log/passing/0"] = encode_trace(passing)
    return encode_trace(trace)


def differences(told: Explanation) -> list[tuple[str, int, str]]:
    return [
        (each.mark, each.step, said.text)
        for each in told.comparisons[0].differences
        if (said := each.failing or each.passing)
    ]


FAILING = run_of(UP, peer("update"), DOWN, "link 1-3 is up", write(1))
PASSING = run_of(
    UP, peer("update"), "link 1-3 is up", write(1), DOWN, "link 1-3 is down", violation=None
)


def test_the_runs_part_where_a_line_is_out_of_order_or_missing() -> None:
    told = explain(parse_trace(with_passing(result_of(FAILING), PASSING)))
    assert [each[:2] for each in differences(told)] == [
        ("reordered", 2),
        ("missing", 2),
        ("reordered", 2),
    ]
    assert differences(told)[1][2] == "link 1-3 is down"


def test_a_write_with_another_action_is_different_and_one_elsewhere_is_chance() -> None:
    failing = run_of(DOWN, write(1), write(1, switch=4))
    passing = run_of(DOWN, write(2, switch=5), write(2), violation=None)
    told = explain(parse_trace(with_passing(result_of(failing), passing)))
    (only,) = told.comparisons[0].differences
    assert only.failing and only.passing and only.mark == "different"
    assert "(h3) actions=output:1 (link 3-1)" in only.failing.text
    assert "output:2" in only.passing.text


def test_a_message_that_goes_both_ways_is_told_of_one_way() -> None:
    hello = Message(0, 3, ~0, bytes.fromhex("0400000800000001"), NO_CAUSE, Fate.DELIVERED)
    failing = run_of(DOWN, hello, replace(hello, source=~0, dest=3))
    told = explain(parse_trace(with_passing(result_of(failing), run_of(DOWN, violation=None))))
    assert told.comparisons[0].differences[0].failing == Said(
        "switch 3 → replica 0",
        "HELLO (and 1 like it)",
    )


def test_what_only_some_failing_runs_have_is_no_difference() -> None:
    runs = [run_of(DOWN, "resync", "slow disk", write(1)), run_of(DOWN, "resync", write(1))]
    result = result_of(runs[0], last=runs[1])
    told = explain(parse_trace(with_passing(result, run_of(DOWN, write(1), violation=None))))
    assert differences(told) == [("extra", 1, "resync")]


def test_the_entry_leads_to_the_last_write_that_took_effect_and_to_what_came_before() -> None:
    lost = replace(write(2), fate=Fate.LOST)
    others = write(1, mac="02:00:00:00:00:77")
    blame = explain(
        run_of(write(1), DOWN, write(2), 1.0, "hold-down ends", write(1), lost, others)
    ).blame
    assert blame and blame.writer
    assert (blame.writer.position, blame.writer.step, round(blame.silence_s)) == (3, 1, 1)
    assert blame.causes[-1].lines[0].text == "hold-down ends"
    assert [(each.step, each.fate) for each in blame.history] == [
        (0, ""),
        (1, ""),
        (1, ""),
        (1, "lost"),
    ]


def test_a_write_just_after_an_answer_of_the_replicas_own_store_is_not_a_timers() -> None:
    answer = replace(peer("revision 42"), dest=~0)
    blame = explain(run_of(DOWN, 1.0, answer, write(1))).blame
    assert blame and blame.writer
    assert blame.silence_s == 0


def test_two_inputs_at_one_instant_are_not_called_free_of_timing() -> None:
    pages = [
        page_of(explain(parse_trace(result_of(run_of(*lines)))), "") for lines in ([UP], [UP, DOWN])
    ]
    assert ["timing does not matter" in page for page in pages] == [True, False]


def test_ids_and_clocks_are_hidden_and_the_value_that_decides_is_not() -> None:
    def beat(number: int, digest: int) -> Message:
        at = int(BLANK.header.started_unix_s * 1e6) + number
        return peer(f'{{"type":"beat","seq":{number},"at":{at},"digest":{digest},"term":3}}')

    beats = [beat(number, 4108050209 + (number > 6)) for number in range(10)]
    wording = Wording(BLANK, ((each, True) for each in beats))
    assert wording.of_message(beats[0]) == "type:beat seq:· at:· digest:4108050209 term:3"
    line = f"2027-01-05 03:37:39,639 saw {H3.mac} in 9f86d081884c7d659a2f"
    assert wording.of_log_line(line) == f"saw {H3.mac} (h3) in ·"


def test_of_a_request_to_a_store_the_key_is_shown_and_not_the_headers() -> None:
    request = 'POST /v3/kv/put HTTP/1.1\r\nHost: a\r\n\r\n{"key": "L2xpbmtzLzEtMw=="}'
    message = replace(peer(request), label="POST /v3/kv/put")
    assert Wording(BLANK, ()).of_message(message) == "POST /v3/kv/put {key: /links/1-3}"


def test_a_flood_of_writes_and_log_lines_still_fits_a_farms_page() -> None:
    barrier = Message(0, ~0, 3, BARRIER_REQUEST, NO_CAUSE, Fate.DELIVERED)
    burst = [
        each
        for at in range(300)
        for each in (write(at), peer(f"x{'y' * at}z " * 9), barrier, "w" * at, 0.02)
    ]
    failing, passing = (run_of(*[DOWN, *burst] * 5, violation=each) for each in (DEAD_LINK, None))
    told = explain(parse_trace(with_passing(result_of(failing), passing)))
    assert len(msgpack.encode(told)) < MAX_EXPLANATION_BYTES


@pytest.mark.parametrize("is_a_phone", [False, True])
def test_in_a_browser_the_link_leads_to_the_write_and_every_fold_opens(
    tmp_path: Path, is_a_phone: bool
) -> None:
    wave = [write(port, switch=4, mac=f"02:00:00:00:01:{port:02}") for port in range(9)]
    failing = run_of(UP, peer("update"), DOWN, HOSTILE, "link 1-3 is up", *wave, write(1))
    url = report(with_passing(result_of(failing), PASSING), tmp_path)
    with browsing(url) as page:
        if is_a_phone:
            page.set_viewport_size(PHONE)
        page.goto(url)
        assert "link 1-3 is down" in page.inner_text("#why .differences")
        assert HOSTILE in page.inner_text("#timeline")
        page.click("#blame p a")
        assert "actions=output:1" in page.inner_text("#timeline :target")
        assert "output:8" not in page.inner_text("#timeline")
        page.click("#timeline summary:has-text('each of them')")
        assert "output:8" in page.inner_text("#timeline")
        assert too_wide_in(page) == []


def test_a_crashs_traceback_comes_first(tmp_path: Path) -> None:
    log = 'serving\nTraceback (most recent call last):\n  File "a.py", line 3, in go\nKeyError: 2'
    crash = Violation(
        "crash",
        (Witness("status 1", "KeyError: #", "replica 1 exited with status 1: KeyError: 2"),),
    )
    trace = run_of(DOWN, violation=crash)
    trace = replace(trace, summary=replace(trace.summary, log_tails=("other", log, "")))
    url = report(encode_trace(trace), tmp_path)
    with browsing(url) as page:
        page.goto(url)
        assert page.inner_text("section >> nth=0").endswith(log)


def test_a_step_that_fell_elsewhere_in_the_passing_run_is_not_shown_as_the_same() -> None:
    there, elsewhere = (Line("host-move", host="h3", switch=3, port=port) for port in (4, 5))
    failing, passing = run_of(there, write(4)), run_of(elsewhere, write(5), violation=None)
    page = page_of(explain(parse_trace(with_passing(result_of(failing), passing))), "")
    assert "where step 1 fell elsewhere" in page
    assert "is not as in the heading. Instead, host h3 moves to port 3:5" in page


def test_what_a_replica_prints_at_every_start_is_left_out() -> None:
    run = run_of("loading plugins", write(1), DOWN, "loading plugins", "recovered 0 entries")
    opened = Connection(time_us=200, switch=3, replica=0, is_open=True)
    page = page_of(explain(replace(run, records=[opened, *run.records[1:]])), "")
    in_sight = page[page.index("Step by step") : page.index("periodic message")]
    assert "recovered 0 entries" in in_sight
    assert "loading plugins" not in in_sight


def test_an_old_entry_in_a_loop_is_shown_however_much_was_written_on_the_way_to_it() -> None:
    path = (Hop(4, 3), Hop(1, 2), Hop(3, 1), Hop(1, 1), Hop(3, 1))
    loop = Violation("loop", (Witness("loop", "switch 1", "Round.", ("h1", "h3"), path, ENTRY),))
    on_the_way = [write(port, switch=4) for port in range(1, 40)]
    blame = explain(run_of(DOWN, write(1, switch=3), *on_the_way, violation=loop)).blame
    assert blame and blame.earlier
    assert blame.history[0].switch == 3


@pytest.mark.parametrize("ends_at", [3, 1])
def test_of_a_loop_the_entry_nearest_to_the_host_is_blamed(ends_at: int) -> None:
    """The host is at one of the loop's two switches, whose entry should have delivered to it."""
    topology = BLANK.header.topology
    sender, host = (next(each for each in topology.hosts if each.switch == at) for at in (4, 3))
    ports = {(link.a, link.b): link.a_port for link in topology.links}
    ports |= {(link.b, link.a): link.b_port for link in topology.links}
    way = [4, 1, 3, 2, 5, 1, 3] if ends_at == 3 else [4, 2, 5, 1, 3, 2, 5]
    writes = [write(ports[step], step[0], host.mac) for step in pairwise(way)]
    path = (Hop(4, sender.port), *(Hop(to, ports[to, at]) for at, to in pairwise(way)))
    witness = Witness("loop", "switches 1, 2, 3, 5", "Round.", (sender.name, host.name), path, "x")
    opened = [Connection(0, switch, 0, True) for switch in way]
    trace = run_of(DOWN_ELSEWHERE, *writes, violation=Violation("loop", (witness,)))
    blame = explain(replace(trace, records=[*opened, *trace.records])).blame
    assert blame and blame.writer
    assert (blame.switch, blame.writer.switch, "(link 3-2)" in blame.entry) == (3, 3, True)


def test_a_run_that_only_stops_before_the_timer_fires_is_not_shown_as_one_that_passes() -> None:
    failing, stopped = run_of(DOWN, 2.0, "forgetting h3", write(1)), run_of(DOWN, violation=None)

    def comparisons(seconds: float) -> int:
        passing = replace(stopped, summary=replace(stopped.summary, seconds=seconds))
        return len(explain(failing, passing).comparisons)

    assert (comparisons(0.5), comparisons(3.0)) == (0, 1)


def test_a_run_that_hurries_past_the_step_which_set_a_timer_is_not_shown_as_passing() -> None:
    failing = run_of(UP, 1.5, DOWN, 0.5, "forgetting h3", write(1))
    hurried = run_of(UP, DOWN, violation=None)
    passing = replace(hurried, summary=replace(hurried.summary, seconds=1.0))
    assert explain(failing, passing).comparisons == []


def test_talk_among_the_members_of_a_store_is_left_out_unless_it_is_lost() -> None:
    def sent(text: str, sender: str, fate: Fate = Fate.DELIVERED) -> Message:
        return replace(peer(text), fate=fate, route=MessageRoute("rpc", sender, "store", 0, False))

    messages = [
        sent("append", "store"),
        sent("vote", "store", Fate.LOST),
        sent("put", "controller"),
    ]
    run = run_of(DOWN, *messages)
    store = ProcessSpec("store", ("store",), ports={"rpc": ChannelSpec("lines")})
    target = replace(run.header.target, command=("x", "{openflow_port}"), processes=(store,))
    page = page_of(explain(replace(run, header=replace(run.header, target=target))), "")
    in_sight = page[page.index("Step by step") : page.index("periodic message")]
    assert [f"<code>{word}" in in_sight for word in ("append", "vote", "put")] == [
        False,
        True,
        True,
    ]


def page_beside(failing: Trace, passing: Trace) -> str:
    return page_of(explain(parse_trace(with_passing(result_of(failing), passing))), "")


def test_a_host_that_is_not_in_the_network_is_not_said_to_start_anywhere() -> None:
    result = result_of(FAILING, starts=(HostStart("h3", 3, 4), HostStart("h99", 11, 3)))
    assert "h99" not in page_of(explain(parse_trace(result)), "")


def test_the_page_says_when_a_host_starts_elsewhere_in_the_passing_run() -> None:
    topology = BLANK.header.topology.with_hosts_at([HostStart("h3", 3, 9)])
    passing = replace(PASSING, header=replace(BLANK.header, topology=topology))
    assert f"h3 starts at port 3:9, not at {H3.switch}:{H3.port}" in page_beside(FAILING, passing)
    assert "starts at port" not in page_beside(FAILING, PASSING)


def test_a_line_that_the_failing_run_has_a_step_earlier_is_not_missing() -> None:
    failing = run_of(UP, "members are 0,1", "members are 0,1", DOWN, write(1))
    passing = run_of(UP, "members are 0,1", DOWN, "members are 0,1", write(1), violation=None)
    told = explain(parse_trace(with_passing(result_of(failing), passing)))
    assert differences(told) == [("reordered", 1, "members are 0,1")]


def test_a_line_that_the_other_run_has_steps_away_is_said_to_be_there() -> None:
    failing = run_of(DOWN, "resync", UP, DOWN, write(1))
    passing = run_of(DOWN, UP, DOWN, "resync", write(1), violation=None)
    page = page_beside(failing, passing)
    assert "The one that fails has it after step 1, but not here" in page
    assert "The one that passes has it after step 3, but not here" in page


def test_a_step_with_nothing_to_do_is_not_called_another_step() -> None:
    start = Line("controller-start", replica=1)
    idle = replace(run_of(start, violation=None), records=[Input(100, 0, start, 1, False)])
    page = page_beside(run_of(start, write(1)), idle)
    assert "step 1 changes nothing" in page
    assert "fell elsewhere" not in page


def test_the_entry_that_delivers_a_leak_is_not_called_at_fault() -> None:
    leak = Violation("isolation", (replace(DEAD_LINK.witnesses[0], kind="leak"),))
    pages = [page_of(explain(run_of(DOWN, write(1), violation=v)), "") for v in (DEAD_LINK, leak)]
    assert ["The entry at fault" in page for page in pages] == [True, False]


def test_a_delete_by_cookie_names_its_entry_and_is_no_wipe() -> None:
    def add(port: int, cookie: int) -> Message:
        data = write(port).data
        return replace(write(port), data=data[:8] + cookie.to_bytes(8) + data[16:])

    def delete(cookie: int) -> Message:
        fields = (cookie, 2**64 - 1, 255, 3, 0, 0, 0, *[2**32 - 1] * 3, 0, 1, 4)
        return replace(write(0), data=struct.pack("!BBHIQQBBHHHIIIH2xHH4x", 4, 14, 56, 1, *fields))

    run = run_of(add(1, cookie=7), add(2, cookie=8), delete(7), delete(8), delete(9))
    wording = Wording(run, ())
    old, new, unknown = (
        wording.of_message(each) for each in run.records[2:] if type(each) is Message
    )
    assert old.endswith("an add has since replaced")
    assert new.startswith("FLOW_MOD delete by cookie: table=0") and "(h3) actions=output:2" in new
    assert unknown.endswith("match=any cookie=0x9/0xffffffffffffffff")


def test_marked_rows_stay_in_sight_though_the_gaps_between_them_make_too_many() -> None:
    rows = [Row("peer", 0.0, at, mark="" if at % 5 else "extra") for at in range(75)]
    assert sum(row.mark == "extra" for row in with_gaps(rows, 20)) == 15


def test_a_short_value_is_decoded_only_beside_a_long_one() -> None:
    texts = ('{"key": "L2xpbmtzLzEtMw==", "value": "WzgsIDRd"}', '{"value": "WzgsIDRd"}')
    assert [Wording(BLANK, ()).of_message(peer(text)) for text in texts] == [
        "key: /links/1-3 value: [8, 4]",
        "value: WzgsIDRd",
    ]


def test_what_names_a_switch_with_no_master_comes_before_a_stores_own_log() -> None:
    noise = [f"store: lost stream {'x' * length}" for length in range(1, 9)]
    lost = Violation("one-master", (Witness("no-master", "switch 3", "No master."),))
    run = run_of(DOWN, *noise, peer('claim {"dpid": 3}'), peer("hello"), violation=lost)
    store = ProcessSpec("store", ("store",), ports={"rpc": ChannelSpec("lines")})
    target = replace(run.header.target, command=("x", "{openflow_port}"), processes=(store,))
    run = replace(run, header=replace(run.header, target=target))
    told = explain(run, beside=run_of(DOWN, violation=None))
    assert [each[2] for each in differences(told)][-2:] == ["claim {dpid: 3}", "hello"]


def test_the_page_says_when_a_host_starts_elsewhere_than_in_the_original() -> None:
    result = result_of(FAILING, starts=(HostStart("h3", 3, 4),))
    assert "than in the original: h3 at port 3:4." in page_of(explain(parse_trace(result)), "")
