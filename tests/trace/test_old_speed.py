from pathlib import Path

import pytest
from msgspec.structs import force_setattr

from winnow.trace.events import Header, Input, Record, Settle, Summary, Trace
from winnow.trace.file import encode_trace, parse_trace, skim_trace
from winnow.trace.scenarios.lines import SETTLE, Line
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology


def test_an_old_targets_durations_are_multiplied_by_its_speed(
    tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    text = 'name = "old"\ncommand = ["x", "{openflow_port}"]\nspeed = 10\nspeed_when = "idle"\n'
    (tmp_path / "target.toml").write_text(f"{text}[check]\ngrace = 8.0\nwarmup = 2.0\n")
    check = load_target(tmp_path).check
    assert (check.grace_s, check.warmup_s, check.startup_s, check.quiet_s) == (80, 20, 300, None)
    assert "multiplied by 10" in caplog.text


def test_an_old_traces_times_are_multiplied_and_only_once(monkeypatch: pytest.MonkeyPatch) -> None:
    target = Target("older", ("x", "{openflow_port}"))
    header = Header("run", "record", 5.0, target, load_topology("ring:3"))
    records: list[Record] = [
        Settle(1000, SETTLE, 500, None),
        Input(2000, 0, Line("switch-down", switch=1, wait_s=0.5), None, True),
    ]
    with monkeypatch.context() as as_it_was:
        as_it_was.setattr("winnow.trace.targets.target.force_setattr", lambda *_: None)
        force_setattr(target, "speed", 4.0)
        old = encode_trace(Trace(header, records, Summary(1, 1, 3.0, 1.0, 0.01)))
    for data in (old, encode_trace(parse_trace(old))):
        for trace in (parse_trace(data), skim_trace(data)):
            assert list(trace.records) == [
                Settle(4000, SETTLE, 2000, None),
                Input(8000, 0, Line("switch-down", switch=1, wait_s=2.0), None, True),
            ]
            assert trace.summary == Summary(1, 1, 12.0, 4.0, 0.04, speed=4.0)
            assert (trace.header.target.check.grace_s, trace.header.started_unix_s) == (8, 5)
