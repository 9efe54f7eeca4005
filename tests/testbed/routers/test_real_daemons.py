"""FRR and BIRD, one for each switch, with Winnow as the wire."""

import json
import shutil
import subprocess
import sys
from itertools import takewhile
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.minimize.toy import winnow
from winnow.diagnosis.diagnose import diagnose
from winnow.diagnosis.wording import sentence_of
from winnow.fuzz.campaign import fuzz
from winnow.onboarding.checkup import check_up
from winnow.testbed.errors import ControllerError
from winnow.testbed.options import Options
from winnow.testbed.recorder import record
from winnow.testbed.verdict.coverage import ENDED_UNJUDGED
from winnow.trace.events import Caught, Fate, Input, Message, Outcome, Settle, Trace
from winnow.trace.file import read_trace
from winnow.trace.outcome import Reason
from winnow.trace.output import output_of
from winnow.trace.scenarios.lines import Action, Line
from winnow.trace.scenarios.scenario import load_scenario
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology import Link
from winnow.trace.topologies.topology_file import load_topology

TARGETS = Path(__file__).parents[3] / "targets"
SETTLE = {"do": "settle"}

pytestmark = pytest.mark.skipif(
    not (Path("/usr/lib/frr/bgpd").exists() and Path("/usr/sbin/bird").exists()),
    reason="frr or bird2 is not installed",
)


def run(folder: Path, target_path: Path, topology_spec: str, *lines: object) -> Trace:
    target, topology = load_target(target_path), load_topology(topology_spec)
    scenario, out = folder / "scenario.jsonl", folder / "run.trace"
    scenario.write_text("\n".join(map(json.dumps, lines)))
    record(target, topology, load_scenario(scenario, topology, 1, target=target), out, Options())
    return read_trace(out)


def bird_with(folder: Path, old: str, new: str) -> Path:
    text = (TARGETS / "bird/target.toml").read_text()
    assert old in text
    (folder / "target.toml").write_text(text.replace(old, new))
    return folder


def labels_since_the_first_input(trace: Trace, sender: int, receiver: int) -> list[str]:
    first = next(at for at, each in enumerate(trace.records) if isinstance(each, Input))
    messages = (each for each in trace.records[first:] if isinstance(each, Message))
    return [it.label for it in messages if (~it.source, ~it.dest) == (sender, receiver)]


@pytest.mark.parametrize(("name", "topology"), [("frr", "leaf-spine:8"), ("bird", "ring:4")])
def test_a_shipped_fabric_passes_its_check(name: str, topology: str) -> None:
    checkup = check_up(load_target(TARGETS / name), load_topology(topology))
    assert checkup.is_ok, checkup
    assert checkup.violation_after_faults is None
    assert {it.port for it in checkup.channels if it.messages and it.is_framed} == {"bgp", "bfd"}


def test_a_replay_keeps_the_evidence_of_each_router(tmp_path: Path) -> None:
    target = bird_with(tmp_path, "[check]\n", '[check]\ncollect = ["ip", "route"]\n')
    run(tmp_path, target, "ring:3", SETTLE)
    winnow("replay", tmp_path / "run.trace", "--keep", tmp_path / "keep")
    machines = sorted((tmp_path / "keep/replay-1").glob("machine-*"))
    assert [each.name for each in machines] == ["machine-1", "machine-2", "machine-3"]
    for machine in machines:
        assert "proto bird" in (machine / "collected.txt").read_text()
        assert (machine / "state/bird.conf").exists()


def test_an_invariant_that_needs_all_routers_is_run(tmp_path: Path) -> None:
    never_true = '[[invariant]]\nname = "never-true"\nneeds = "all"\ncommand = ["false"]\n'
    never_true += 'on = "every-replica"\n'
    target = load_target(bird_with(tmp_path, "[check]", f"{never_true}[check]"))
    target = replace(target, check=replace(target.check, startup_s=10))
    violation = check_up(target, load_topology("ring:3")).violation
    assert violation and violation.invariant == "never-true"


@pytest.mark.parametrize(
    ("name", "label"),
    [
        ("frr/ospf", "OSPF Update router 100.127.0.1"),
        ("frr/ospf6", "OSPF Update router 100.127.0.1"),
        ("frr/isis", "IS-IS LSP 0000.0000.0001.00-00"),
        ("frr/unnumbered", "BGP UPDATE"),
        ("frr/evpn", "BGP UPDATE"),
        ("bird/ospf", "OSPF Update router 100.127.0.1"),
    ],
)
def test_a_shipped_fabric_routes_round_a_failed_link_by_each_protocol(
    tmp_path: Path, name: str, label: str
) -> None:
    held = {"from": 3, "channel": "bgp" if "BGP" in label else name.partition("/")[2][:4]}
    hold, settle = {"do": "hold", **held}, SETTLE | {"after": held}
    down = {"do": "link-down", "a": 1, "b": 2}
    trace = run(tmp_path, TARGETS / f"{name}.toml", "ring:3,hosts=3", hold, down, settle)
    assert (trace.summary.outcome.ending, trace.summary.why_real_time) == ("clean", "")
    assert any(label in each.label for each in trace.records if isinstance(each, Message))
    assert any(isinstance(each, Caught) for each in trace.records)


@pytest.mark.parametrize(("hold_time_s", "ending"), [(9, "clean"), (240, "violated")])
def test_a_silent_link_is_a_blackhole_unless_the_routers_notice_it_in_time(
    tmp_path: Path, hold_time_s: int, ending: str
) -> None:
    target = bird_with(tmp_path, "  bfd;", f"  hold time {hold_time_s};")
    trace = run(tmp_path, target, "ring:3,hosts=3", {"do": "link-silent", "a": 1, "b": 2})
    assert trace.summary.outcome.ending == ending
    assert labels_since_the_first_input(trace, 1, 2) == []


def test_a_lossy_link_loses_the_same_hellos_in_each_run_and_is_judged_once_it_is_mended(
    tmp_path: Path,
) -> None:
    link, counts = {"a": 1, "b": 2}, []
    lossy, mended = {"do": "link-lossy", "way": "out", **link}, {"do": "link-up", **link}
    for _ in range(2):
        lines = lossy, mended | {"wait": 41}
        trace = run(tmp_path, TARGETS / "bird/ospf.toml", "ring:3,hosts=3", *lines)
        assert trace.summary.outcome.ending == "clean"
        began_us, ended_us = (each.time_us for each in trace.records if isinstance(each, Input))
        meanwhile = (it for it in trace.records if began_us < it.time_us < ended_us)
        hellos = [it for it in meanwhile if isinstance(it, Message) and "Hello" in it.label]
        counts += [[sum(~it.source == at and ~it.dest == 2 for it in hellos) for at in (1, 3)]]
    (first, sent), (second, _) = counts
    assert 0.2 * sent < first < 0.8 * sent and abs(first - second) <= 1  # the last may be late


def test_a_fabric_is_not_judged_while_a_link_is_lossy(tmp_path: Path) -> None:
    lossy = {"do": "link-lossy", "a": 1, "b": 2, "percent": 99}
    summary = run(
        tmp_path, TARGETS / "bird/ospf.toml", "tree:3", lossy, SETTLE | {"wait": 20}
    ).summary
    assert (summary.violation, summary.warnings) == (None, (ENDED_UNJUDGED,))


@pytest.mark.parametrize(("option", "invariant"), [("", "hitless"), ("graceful restart;", None)])
def test_only_a_graceful_restart_is_hitless(
    tmp_path: Path, option: str, invariant: str | None
) -> None:
    text = (TARGETS / "bird/target.toml").read_text() + "outage = 0.3\n"
    text = text.replace("  bfd;", option).replace("merge paths;", f"persist; {option}")
    (tmp_path / "target.toml").write_text(text.replace('"-f",', '"-f", "-R",'))
    restart = (
        {"do": "controller-crash", "replica": 1},
        {"do": "controller-start", "replica": 1, "wait": 2},
    )
    summary = run(tmp_path, tmp_path, "tree:3", *restart, SETTLE | {"wait": 10}).summary
    assert (summary.violation and summary.violation.invariant, summary.unjudged) == (invariant, "")


def test_fuzzing_a_correct_fabric_blames_nothing_and_skips_time() -> None:
    summary = fuzz(load_target(TARGETS / "bird"), load_topology("ring:4"), 1, 2500, None)
    assert (summary.violation, summary.unjudged, summary.why_real_time) == (None, "", "")
    assert summary.inputs
    assert summary.skipped_s


def test_frr_announces_no_new_host_once_zebra_has_been_restarted_alone(tmp_path: Path) -> None:
    zebra = {"replica": 2, "process": "zebra"}
    trace = run(
        tmp_path,
        TARGETS / "frr/unguarded.toml",
        "ring:2,hosts=2",
        {"do": "controller-crash", **zebra},
        {"do": "controller-start", **zebra},
        {"do": "port-down", "switch": 2, "port": 2, "wait": 15},
        SETTLE,
        {"do": "host-move", "host": "h2", "switch": 1, "port": 3},
        {"do": "host-move", "host": "h1", "switch": 2, "port": 3},
    )
    assert trace.summary.violation
    assert trace.summary.violation.witnesses[0].hosts == ("h2", "h1")
    assert trace.summary.why_real_time == ""


def test_an_update_can_be_held_by_its_routers_and_prefix(tmp_path: Path) -> None:
    hold = {"do": "hold", "from": 1, "to": 3, "contains": "withdraw 10.0.0.1/32"}
    wait = {"after": {key: hold[key] for key in ("from", "to", "contains")}}
    down = {"do": "port-down", "switch": 1, "port": 3}
    trace = run(tmp_path, TARGETS / "bird", "ring:3,hosts=3", hold, down, SETTLE | wait)
    (caught,) = (trace.records[it.message] for it in trace.records if isinstance(it, Caught))
    assert isinstance(caught, Message)
    assert (~caught.source, ~caught.dest, caught.label) == (1, 3, "BGP UPDATE withdraw 10.0.0.1/32")
    assert trace.summary.violation is None


def test_nothing_crosses_a_link_that_is_down(tmp_path: Path) -> None:
    down = {"do": "link-down", "a": 1, "b": 2}
    trace = run(tmp_path, TARGETS / "bird", "ring:3", down, SETTLE | {"wait": 10})
    assert labels_since_the_first_input(trace, 1, 2) == []
    assert {"BFD Up", "BGP KEEPALIVE"} <= set(labels_since_the_first_input(trace, 1, 3))
    assert (trace.summary.violation, trace.summary.unjudged) == (None, "")


def test_a_fabric_that_knows_no_detour_has_a_blackhole_once_a_link_fails(tmp_path: Path) -> None:
    target = bird_with(tmp_path, "export all", "export where source = RTS_DEVICE")
    violation = run(
        tmp_path, target, "ring:3", {"do": "link-down", "a": 1, "b": 2}
    ).summary.violation
    assert violation
    assert (violation.invariant, violation.after_input) == ("blackhole", 0)
    diagnosis = diagnose(read_trace(tmp_path / "run.trace"))
    assert diagnosis
    assert sentence_of(diagnosis) == "A link that fails is followed by a missing route"


@pytest.mark.parametrize("fault", ["controller-crash", "controller-pause", "partition"])
def test_a_fabric_is_not_blamed_while_its_only_spine_has_no_daemon(
    tmp_path: Path, fault: str
) -> None:
    trace = run(
        tmp_path, TARGETS / "bird", "tree:3", {"do": fault, "replica": 1}, SETTLE | {"wait": 12}
    )
    assert trace.summary.violation is None
    assert "blackhole" in trace.summary.idle_invariants


def test_sessions_with_a_password_come_up_and_are_not_blamed(tmp_path: Path) -> None:
    target = bird_with(tmp_path, "  bfd;", '  password "secret";')
    summary = run(tmp_path, target, "ring:2", SETTLE).summary
    assert summary.outcome.ending == "clean"
    assert "a call with a TCP password" in summary.warnings[0]
    target = bird_with(tmp_path, "  bfd;", '  password "secret{{ switch }}";')
    with pytest.raises(ControllerError, match="a call with a TCP password") as raised:
        run(tmp_path, target, "ring:2", SETTLE)
    assert raised.value.reason is Reason.UNCONFIRMED


def test_no_hold_timer_is_skipped_while_a_kernel_puts_off_a_signed_acknowledgement(
    tmp_path: Path,
) -> None:
    target = bird_with(tmp_path, "  bfd;", '  password "secret";')
    for _ in range(3):  # it takes both routers greeting at once, as they mostly do
        trace = run(tmp_path, target, "ring:2", SETTLE | {"wait": 30})
        assert trace.summary.outcome.ending == "clean"
        assert not [each for each in output_of(trace) if "Hold timer expired" in each.text]


def test_the_first_input_waits_for_a_session_that_no_route_needs(tmp_path: Path) -> None:
    delay = "connect delay time {{ 1 if 3 in (switch, link.neighbour) else 5 }};"
    records = run(tmp_path, bird_with(tmp_path, "  bfd;", delay), "ring:3", SETTLE).records
    start = takewhile(lambda each: not isinstance(each, Settle), records)
    opens = (each for each in start if isinstance(each, Message) and each.label == "BGP OPEN")
    assert len({(each.source, each.dest) for each in opens}) == 6


def test_a_session_that_ignores_its_link_comes_back_after_a_flap(tmp_path: Path) -> None:
    target = bird_with(tmp_path, "  bfd;", "  check link off;")
    link = {"a": 1, "b": 2}
    flap = {"do": "link-down", **link}, {"do": "link-up", **link, "wait": 4}
    trace = run(tmp_path, target, "ring:2", *flap, SETTLE | {"wait": 12})
    assert "BGP OPEN" in labels_since_the_first_input(trace, 1, 2)
    assert (trace.summary.violation, trace.summary.unjudged) == (None, "")


@pytest.mark.parametrize(("first", "then"), [(2, 3), (3, 2)])
def test_an_ordering_decides_which_neighbour_hears_a_withdrawal_first(
    tmp_path: Path, first: int, then: int
) -> None:
    label = "BGP UPDATE withdraw 10.0.0.1/32"
    ends = {"first": first, "then": then}
    order = {key: {"from": 1, "to": router, "contains": label} for key, router in ends.items()}
    down = {"do": "port-down", "switch": 1, "port": 3, "order": [{**order, "since": 0}]}
    records = run(tmp_path, TARGETS / "bird", "ring:3,hosts=3", down, SETTLE | {"wait": 1}).records
    delivered = (
        records[each.message] if isinstance(each, Outcome) else each
        for each in records
        if isinstance(each, Message | Outcome) and each.fate is Fate.DELIVERED
    )
    heard = (it for it in delivered if isinstance(it, Message) and it.label == label)
    assert [~it.dest for it in heard if it.source == ~1][:2] == [first, then]


def test_each_of_two_parallel_links_carries_a_session_of_its_own() -> None:
    pair = load_topology("ring:2,hosts=2")
    twice = replace(pair, links=(*pair.links, Link(1, 7, 2, 7)))
    flap: tuple[Action, ...] = ("link-down", "link-up")
    flaps = [
        each
        for port in (1, 7)
        for do in flap
        for each in (Line(do, a=1, b=2, a_port=port), Line("settle", wait_s=5))
    ]
    summary = record(load_target(TARGETS / "bird"), twice, flaps, None, Options())
    assert (summary.inputs, summary.violation, summary.unjudged) == (4, None, "")


@pytest.mark.skipif(not shutil.which("tshark"), reason="tshark is not installed")
def test_wireshark_decodes_an_exported_capture_as_bgp_and_bfd(tmp_path: Path) -> None:
    run(tmp_path, TARGETS / "bird", "ring:2", SETTLE)
    export = ["export", "run.trace", "--format", "pcapng", "-o", "run.pcapng"]
    subprocess.run([sys.executable, "-m", "winnow", *export], cwd=tmp_path, check=True)
    listed = subprocess.check_output(["tshark", "-r", "run.pcapng"], cwd=tmp_path, text=True)
    assert "UPDATE Message" in listed
    assert "BFD Control" in listed
    assert "Malformed" not in listed
