"""The P4Runtime controller on finsy. The first run on a machine installs its libraries."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.cli.test_commands import as_json
from tests.testbed.toys import all_of, run
from winnow.diagnosis.diagnose import diagnose
from winnow.protocols.southbound import type_of
from winnow.report.why.blame import blame_of
from winnow.report.why.happenings import ToldRun, Viewpoint
from winnow.trace.events import Message
from winnow.trace.file import read_trace
from winnow.trace.targets.target import Check, Target, TargetFile
from winnow.trace.targets.target_file import load_target

PETREL = Path(__file__).parents[2] / "targets" / "p4runtime"
BUGS = {"lost-wakeup": "loop", "hopeful-cache": "blackhole", "deposed-write": "crash"}


def test_the_two_target_files_differ_only_in_their_bugs() -> None:
    clean, buggy = load_target(PETREL), load_target(PETREL / "buggy.toml")
    assert replace(buggy, env=clean.env) == clean


@pytest.mark.parametrize("bug", BUGS)
def test_a_trigger_fires_its_bug(bug: str) -> None:
    scenario = ("-t", "leaf-spine:8", "-s", PETREL / "triggers" / f"{bug}.jsonl")
    result = as_json("record", PETREL, *scenario, "--env", f"PETREL_BUGS={bug}", status=1)
    assert result["violation"]["invariant"] == BUGS[bug]


def test_with_no_bug_on_it_survives_every_trigger(tmp_path: Path) -> None:
    scenario = tmp_path / "all.jsonl"
    scenario.write_text("".join((PETREL / "triggers" / f"{it}.jsonl").read_text() for it in BUGS))
    assert as_json("record", PETREL, "-t", "leaf-spine:8", "-s", scenario)["violation"] is None


def test_petrel_calls_a_switch_again_that_lost_power_during_the_handshake(tmp_path: Path) -> None:
    sync = {"switch": 1, "type": "GNMI_SUBSCRIBE_REPLY", "subtype": "sync"}
    trace = run(
        tmp_path,
        load_target(PETREL),
        {"do": "hold", **sync},
        {"do": "channel-reset", "switch": 1, "replica": "master"},
        {"do": "switch-power-loss", "switch": 1, "wait": 0.5, "after": sync},
        {"do": "switch-up", "switch": 1},
    )
    assert (trace.summary.violation, trace.summary.unjudged) == (None, "")


def test_a_stale_entry_is_diagnosed_and_traced_to_the_batch_that_wrote_it(tmp_path: Path) -> None:
    scenario = ("-t", "leaf-spine:8", "-s", PETREL / "triggers" / "hopeful-cache.jsonl")
    as_json("record", PETREL / "buggy.toml", *scenario, "-o", tmp_path / "run.trace", status=1)
    trace = read_trace(tmp_path / "run.trace")
    diagnosis, blame = diagnose(trace), blame_of(ToldRun(trace, 0, Viewpoint(trace, {})))
    assert diagnosis and "write-lost" in diagnosis.circumstances
    assert blame and blame.writer and blame.entry in blame.writer.said.text
    assert "table=acl priority=30" not in blame.writer.said.text
    assert blame.history[-1].fate == "lost"


def stock_finsy(replicas: int, invariant: str) -> Target:
    petrel, script = load_target(PETREL), Path(__file__).with_name("stock_finsy.py")
    arguments = ("{device_addresses}", "{here}/petrel.p4info.txtpb", "{topology}")
    return replace(
        petrel,
        command=("{python}", "-S", "{here}/stock.py", *arguments),
        files=(*petrel.files, TargetFile("stock.py", script.read_bytes())),
        replicas=replicas,
        check=Check(("crash", "exception", invariant)),
    )


def test_finsys_own_arbitration_survives_the_loss_of_a_primary(tmp_path: Path) -> None:
    crash = {"do": "controller-crash", "replica": "master"}
    summary = run(tmp_path, stock_finsy(3, "one-master"), crash).summary
    assert (summary.violation, summary.unjudged) == (None, "")


def test_finsy_carries_a_frame_by_a_packet_in_and_a_packet_out(tmp_path: Path) -> None:
    trace = run(
        tmp_path, stock_finsy(1, "blackhole"), {"do": "host-send", "host": "h1", "to": "h3"}
    )
    assert (trace.summary.violation, trace.summary.unjudged) == (None, "")
    assert "PACKET_OUT" in {type_of(each.data) for each in all_of(trace, Message)}
