"""The page that `winnow report` writes."""

from pathlib import Path
from typing import Any

import pytest
from msgspec import msgpack
from msgspec.structs import replace
from typer.testing import CliRunner

from tests.browsing import browsing
from tests.report.examples import CRASH, HOSTILE, result_of, trace_of
from winnow.cli.main import app
from winnow.report.page.explanation import decode_explanation, explain
from winnow.report.page.render import page_of
from winnow.trace.events import Connection, Input
from winnow.trace.file import encode_trace, parse_trace
from winnow.trace.scenarios.lines import Line
from winnow.trace.violation import Violation, Witness


def report(data: bytes, folder: Path) -> str:
    (folder / "bug.trace").write_bytes(data)
    done = CliRunner().invoke(
        app, ["report", str(folder / "bug.trace"), "-o", f"{folder}/bug.html"]
    )
    assert done.exit_code == 0, done.output
    return (folder / "bug.html").as_uri()


def test_a_result_is_told_drawn_and_proved_on_one_page(tmp_path: Path) -> None:
    url = report(result_of(trace_of()), tmp_path)
    with browsing(url) as page:
        page.goto(url)
        assert "The master (replica 0) is killed" in page.inner_text("#story")
        assert "5 of 5" in page.inner_text(".facts")
        assert page.locator("#logs .log").count() == 5
        assert "winnow replay bug.trace" in page.inner_text("#reproduce")
        assert page.locator(".sketch .link.down").count() == 1
        assert page.locator(".sketch .frame").count() == 2
        assert "s3" in page.inner_text(".lanes")
        race = page.locator(".timeline .race").all_inner_texts()
        assert "step 2 comes just after this" in race[0]
        assert "Link 1-3 goes down" in race[-1]


def test_text_from_a_controller_is_shown_and_never_run(tmp_path: Path) -> None:
    url = report(result_of(trace_of(words=HOSTILE)), tmp_path)
    with browsing(url) as page:
        page.goto(url)
        assert HOSTILE in page.inner_text("h1")
        assert page.locator("img, script").count() == 0


def test_a_result_that_its_logs_do_not_bear_out_gets_no_page(tmp_path: Path) -> None:
    result = parse_trace(result_of(trace_of()))
    del result.attachments["log/2"]
    (tmp_path / "forged").write_bytes(encode_trace(result))
    assert CliRunner().invoke(app, ["report", str(tmp_path / "forged")]).exit_code == 2


def test_of_a_long_trace_only_the_end_is_drawn() -> None:
    told = explain(trace_of(*[CRASH] * 500))
    assert (told.inputs, len(told.steps), told.steps[-1].number) == (500, 12, 499)
    assert "not minimized" in page_of(told, "long.trace")


def test_a_run_with_no_input_and_no_violation_has_a_page_too() -> None:
    trace = trace_of()
    trace = replace(trace, records=[], summary=replace(trace.summary, violation=None))
    assert "Every invariant held" in page_of(explain(trace), "clean.trace")


@pytest.mark.parametrize("topology", ["ring:8", "ring:60", "mesh:5", "fat-tree:400"])
def test_no_two_switches_are_drawn_in_one_place(topology: str) -> None:
    move = Line("host-move", host="h1", switch=4, port=9)
    told = explain(trace_of(move, Line("switch-down", switch=2), topology=topology))
    assert told.sketch
    places = [switch.at for switch in told.sketch.switches]
    assert {2, 3, 4} <= {switch.number for switch in told.sketch.switches}
    assert len(set(places)) == len(places) <= 16


def test_an_explanation_survives_being_saved() -> None:
    told = explain(parse_trace(result_of(trace_of())))
    assert decode_explanation(msgpack.encode(told)) == told
    assert decode_explanation(b"\x80") is None


def test_added_inputs_are_not_counted_among_those_of_the_original() -> None:
    told = explain(parse_trace(result_of(trace_of())))
    assert told.proof is not None
    told = replace(told, proof=replace(told.proof, original_inputs=1, added_inputs=1))
    assert "<b>1 input</b> of 1, and <b>1 added</b>" in page_of(told, "bug.trace")


@pytest.mark.parametrize(("kind", "closes"), [("switch-down", True), ("switch-power-loss", False)])
def test_a_connection_is_said_to_close_only_if_the_replica_is_told(kind: Any, closes: bool) -> None:
    trace = trace_of(Line(kind, switch=3), CRASH)
    records = list(trace.records)
    after = 1 + next(at for at, each in enumerate(records) if type(each) is Input)
    records[after:after] = [Connection(100_001, 3, replica, False) for replica in range(3)]
    page = page_of(explain(replace(trace, records=records)), "bug.trace")
    assert ("connection closes" in page, "looks open" in page) == (closes, not closes)


def test_the_function_in_which_a_process_crashed_is_not_called_its_error() -> None:
    trace = trace_of()
    witness = Witness("exit", "main", "replica 0 exited with signal 11 (in main)")
    violation = Violation("crash", (witness,), after_input=1, since_input=0)
    trace = replace(trace, summary=replace(trace.summary, violation=violation))
    assert "knows this crash by its stack" in page_of(explain(trace), "bug.trace")
