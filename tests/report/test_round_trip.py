"""A result's export fails the buggy build and passes the correct one, wherever it came from."""

import json
from pathlib import Path

from tests.minimize.toy import make_target
from winnow import api
from winnow.report.scenario import scenario_of
from winnow.trace.events import Trace
from winnow.trace.scenarios.scenario import format_line
from winnow.trace.topologies.topology_file import load_topology

# It has every frame sent to it, and dies of the first from switch 1.
CODE = """
    def on_connect(connection):
        to_controller = struct.pack("!HH4xHHIH6x", 4, 24, 0, 16, 2**32 - 3, 2**16 - 1)
        entry = struct.pack("!24xIII4xHH4x", *[2**32 - 1] * 3, 1, 4) + to_controller
        connection.sendall(message(14, entry))
    def react(switch):
        pass
"""
DEATH = "        if kind == 10: assert names[key.fileobj] != 1\n"


def _exported(trace: Trace) -> list[dict[str, object]]:
    return [json.loads(format_line(line)) for line in scenario_of(trace)]


def test_the_result_of_a_result_or_of_an_exported_test_keeps_its_hosts_starts(
    tmp_path: Path,
) -> None:
    program = make_target(tmp_path, CODE) / "controller.py"
    program.write_text(program.read_text() + DEATH)
    network = load_topology("ring:8")
    home, away = network.hosts[0], next(it for it in network.spare_ports if it.switch == 2)
    there, back = (
        {"do": "host-move", "host": home.name, "switch": each.switch, "port": each.port}
        for each in (away, home)
    )
    first = api.minimize(api.record(tmp_path, "ring:8", [there, {"do": "settle"}, back]))
    tested = api.record(tmp_path, "ring:8", _exported(first))
    for source in (first, tested):
        lines = _exported(api.minimize(source))
        assert lines[0]["starts"] and lines[0]["only"]
        assert api.record(tmp_path, "ring:8", lines).summary.violation


def test_a_test_on_switches_with_too_few_hosts_is_decided_by_the_other_invariants(
    tmp_path: Path,
) -> None:
    lines: list[dict[str, object]] = [{"do": "settle", "only": [1]}]
    lines += [{"do": f"switch-{it}", "switch": 1} for it in ("down", "up")]
    summaries = [
        api.record(make_target(tmp_path, CODE, invariants), "ring:8", lines).summary
        for invariants in ('"crash", "loop", "blackhole"', '"loop", "blackhole"')
    ]
    assert [bool(each.obstacle) for each in summaries] == [False, True]


def test_a_crash_during_a_brief_fault_has_a_result_that_ends_the_fault(tmp_path: Path) -> None:
    make_target(tmp_path, "def react(switch): assert len(selector.get_map()) > 8")
    down, up = ({"do": f"channel-{it}", "switch": 1, "replica": 0} for it in ("down", "up"))
    lines = [down, {"do": "link-down", "a": 4, "b": 5, "wait": 0.05}, up | {"wait": 0.4}]
    recording = api.record(tmp_path, "ring:8", lines)
    assert recording.summary.violation
    for trace in (recording, api.minimize(recording)):
        lines = _exported(trace)
        assert "channel-up" in [line["do"] for line in lines]
        assert api.record(tmp_path, "ring:8", lines).summary.violation
