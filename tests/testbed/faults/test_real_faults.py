"""The faults of real switches and machines. Each catches a flawed toy, and passes correct ones."""

import json
from collections import Counter
from pathlib import Path
from typing import Any, NamedTuple

import pytest
from msgspec.structs import replace

from tests.testbed.faults.routers import AS_A_VERDICT, SETTLE, logged, router, run, verdict_of
from winnow.diagnosis.diagnose import diagnose
from winnow.diagnosis.road import road_of
from winnow.diagnosis.wording import sentence_of
from winnow.fuzz.campaign import fuzz
from winnow.fuzz.fuzzer import Fuzzer
from winnow.replay.driver import Replayer
from winnow.testbed.clock import skipping
from winnow.testbed.errors import ControllerError
from winnow.trace.events import Input
from winnow.trace.scenarios.kinds import KINDS
from winnow.trace.scenarios.scenario import format_line, parse_line
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology_file import load_topology
from winnow.trace.words import describe_line

RING = load_topology("ring:4")
LINK_DOWN = {"do": "link-down", "a": 1, "b": 2}
FULL, FREE = {"do": "disk-full", "replica": 0}, {"do": "disk-free", "replica": 0, "wait": 0.5}
POWER_LOSS = {"do": "switch-power-loss", "switch": 1}


class Case(NamedTuple):
    lines: list[dict[str, Any]]
    flaw: str
    correct: list[str]  # the habits of each controller that must pass
    diagnosis: str


CASES = {
    "half-open": Case(
        [POWER_LOSS, {"do": "switch-up", "switch": 1}],
        "refuses-twins",
        ["", "refuses-twins sends-echoes", "refuses-twins keeps-tcp-alive"],
        "half open",
    ),
    "no-barrier": Case(
        [{"do": "switch-reorder", "switch": 1}, {"do": "channel-reset", "replica": 0, "switch": 1}],
        "omits-barrier",
        [""],
        "a missing flow entry while a switch reorders",
    ),
    "silent-link": Case([LINK_DOWN | {"do": "link-silent"}], "", ["probes-links"], "silently"),
    "one-way-link": Case([LINK_DOWN | {"way": "out"}], "", ["probes-links"], "never routed round"),
    "moved-link": Case(
        [LINK_DOWN | {"do": "link-move", "switch": 4, "port": 4}], "", ["probes-links"], "elsewhere"
    ),
    "disk-full": Case(
        [FULL, LINK_DOWN, SETTLE, FREE],
        "gives-up-on-a-full-disk",
        ["", "exits-on-a-full-disk"],
        "while a disk is full",
    ),
    "clock-jump": Case(
        [{"do": "clock-jump", "replica": 0, "by": -3600}, LINK_DOWN],
        "trusts-the-clock",
        [""],
        "time of day jumps",
    ),
}


def network_for(name: str) -> str:
    """With a choice of routes, the toy would write on the dead connection, and so find out."""
    return "ring:2" if name == "half-open" else "ring:4"


@pytest.mark.parametrize("name", CASES)
def test_a_flaw_is_caught_diagnosed_and_replayed(tmp_path: Path, name: str) -> None:
    case = CASES[name]
    trace = run(tmp_path, router(case.flaw), *case.lines, topology=network_for(name))
    assert verdict_of(trace) in ("blackhole", "loop")
    assert (diagnosis := diagnose(trace)) and case.diagnosis in sentence_of(diagnosis)
    assert "{" not in road_of(trace)
    needs_tracing = KINDS[case.lines[0]["do"]].needs_tracing  # as it must in a certificate
    assert Replayer(trace).attempt(real_time=needs_tracing).outcome == "reproduced"


@pytest.mark.parametrize(("name", "habits"), [(n, it) for n in CASES for it in CASES[n].correct])
def test_a_correct_controller_passes_two_rounds(tmp_path: Path, name: str, habits: str) -> None:
    lines = CASES[name].lines
    trace = run(
        tmp_path, router(habits), SETTLE | {"repeat": 2}, *lines, topology=network_for(name)
    )
    assert verdict_of(trace) == "clean"
    first, *later = (each for each in trace.records if isinstance(each, Input))
    assert [each.changed for each in (first, *later) if each.line == first.line] == [True, True]


@pytest.mark.parametrize("name", CASES)
def test_an_input_is_exported_as_it_is_read_and_has_words(name: str) -> None:
    line = parse_line(json.dumps(CASES[name].lines[0]))
    assert parse_line(format_line(line)) == line
    assert "None" not in describe_line(line)


def test_a_controller_that_turns_its_only_switch_away_is_still_judged(tmp_path: Path) -> None:
    trace = run(tmp_path, router("refuses-twins"), *CASES["half-open"].lines, topology="ring:1")
    assert verdict_of(trace) == "blackhole"


def test_a_process_that_exits_on_a_full_disk_starts_again_with_room(tmp_path: Path) -> None:
    trace = run(tmp_path, router("exits-on-a-full-disk"), *CASES["disk-full"].lines)
    assert (verdict_of(trace), logged(trace)) == ("clean", [(0, "new"), (0, "new")])


def test_a_full_disk_excuses_no_crash_of_a_process_that_has_written_nothing(tmp_path: Path) -> None:
    crash = {"do": "run", "replica": 0, "command": ["sh", "-c", "kill -USR1 {pid}"]}
    assert verdict_of(run(tmp_path, router(), FULL, crash, FREE)) == "crash"


def test_a_full_disk_does_not_kill_a_program_that_ignores_no_signal(tmp_path: Path) -> None:
    script = 'while sleep 0.1; do echo >> {state_dir}/x || echo told to stop; done & exec "$@"'
    target = replace(router(), command=("sh", "-c", script, "sh", *router().command))
    trace = run(tmp_path, target, FULL, SETTLE | {"after": {"state": "told"}}, FREE)
    assert (0, "stop") in logged(trace)


def test_a_fault_that_needs_the_timekeeper_gives_no_verdict_without_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(skipping, "TIMEKEEPER", tmp_path / "missing")
    with pytest.raises(ControllerError, match="disk-full needs Winnow's timekeeper"):
        run(tmp_path, router(), FULL, FREE)
    target = replace(router(), fuzz_weights=router().fuzz_weights | {"disk-full": 100})
    assert fuzz(target, RING, 1, 300, None).inputs


def drawn_for(target: Target) -> Counter[str]:
    fuzzer = Fuzzer(1, RING, target)
    return Counter(line.do for _ in range(1500) for line in fuzzer.next_burst())


def test_the_fuzzer_chooses_by_default_all_that_a_controller_can_notice() -> None:
    drawn = drawn_for(router())
    usual = {"switch-power-loss", "switch-reorder", "disk-full", "clock-jump", "controller-stop"}
    assert {kind for kind in KINDS if KINDS[kind].variety_of and drawn[kind]} == usual
    asked = drawn_for(replace(router(), fuzz_weights={"link-silent": 3, "link-move": 3}))
    assert asked["link-silent"] and asked["link-move"]


def test_a_target_that_rules_a_fault_out_gets_none_of_its_varieties() -> None:
    drawn = drawn_for(replace(router(), fuzz_weights={"switch-down": 0, "controller-crash": 0}))
    assert drawn.keys().isdisjoint({"switch-power-loss", "controller-stop", "disk-full"})


def test_the_fuzzer_finds_a_missing_barrier_with_its_usual_weights() -> None:
    summary = fuzz(router("omits-barrier"), load_topology("tree:3"), 1, 200_000, None, AS_A_VERDICT)
    assert summary.violation and summary.violation.witnesses[0].kind == "no-entry"


@pytest.mark.parametrize(
    "greeting",
    [
        "0100000800000001",  # OpenFlow 1.0
        "06000010000000010001000800000040",  # a bitmap with only 1.5
        "06000008000000010401000c0000000100000000",  # 1.5, and then a refusal of the switch's HELLO
    ],
)
def test_a_controller_of_another_openflow_is_refused_at_once(tmp_path: Path, greeting: str) -> None:
    program = (
        "import socket, time; server = socket.create_server(('127.0.0.1', {openflow_port})); "
        f"caller, _ = server.accept(); caller.send(bytes.fromhex('{greeting}')); time.sleep(99)"
    )
    with pytest.raises(ControllerError, match=r"replica 0 does not offer OpenFlow 1\.3"):
        run(tmp_path, replace(router(), command=("{python}", "-c", program)), SETTLE)
