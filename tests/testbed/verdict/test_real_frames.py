"""`blackhole` and `isolation` also go by what becomes of the frames that hosts really send."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.testbed.verdict.bridges import CHANGE, REBOOT, SEND, SETTLE, TREE, bridge, fault_of, run
from winnow.diagnosis.diagnose import diagnose
from winnow.diagnosis.wording import sentence_of
from winnow.replay.driver import Replayer
from winnow.trace.file import read_trace
from winnow.trace.targets.reach import ReachRule
from winnow.trace.topologies.topology import Link

RED_LEAVES = {"do": "host-move", "host": "red2", "switch": 3, "port": 4}
BLUE_FOLLOWS = {"do": "host-move", "host": "blue2", "switch": 3, "port": 2}
DESIGNS = ["by-routes", "by-copies", "by-ports", "by-packet-outs", "hop-by-hop"]


@pytest.mark.parametrize("design", DESIGNS)
def test_an_empty_switch_is_blamed_however_the_others_forward(tmp_path: Path, design: str) -> None:
    target = bridge("blackhole", FORWARDS=design, BUG="forgets-reboots")
    assert fault_of(run(tmp_path, target, *REBOOT, SEND)) == ("blackhole", "no-entry", "switch 1")
    diagnosis = diagnose(read_trace(tmp_path / "run.trace"))
    assert diagnosis and "another change" not in sentence_of(diagnosis)


@pytest.mark.parametrize("design", DESIGNS)
def test_a_frame_that_is_lost_during_a_reboot_is_sent_again(tmp_path: Path, design: str) -> None:
    assert fault_of(run(tmp_path, bridge("blackhole", FORWARDS=design), *REBOOT, SEND)) is None


def test_a_frame_that_the_controller_gets_and_ignores_is_lost(tmp_path: Path) -> None:
    target = bridge("blackhole", FORWARDS="by-packet-outs", BUG="ignores-the-root")
    assert fault_of(run(tmp_path, target, SEND)) == ("blackhole", "not-passed-on", "switch 1")


@pytest.mark.parametrize(("each_hop_s", "is_lost"), [("0.3", False), ("0.6", True)])
def test_a_frame_has_grace_to_arrive(tmp_path: Path, each_hop_s: str, is_lost: bool) -> None:
    target = bridge("blackhole", FORWARDS="by-packet-outs", DELAY=each_hop_s)
    assert bool(fault_of(run(tmp_path, target, SEND))) == is_lost


def test_a_long_path_may_be_set_up_by_one_switch_for_each_frame(tmp_path: Path) -> None:
    line = (2, *range(4, 12), 1, 3)
    links = tuple(Link(line[at], 8, line[at + 1], 9) for at in range(len(line) - 1))
    topology = replace(TREE, switches=line, links=links)
    target = bridge("blackhole", FORWARDS="hop-by-hop")
    assert fault_of(run(tmp_path, target, SEND, topology=topology)) is None


@pytest.mark.parametrize(
    "obstacle",
    [{"do": "link-down", "a": 1, "b": 3}, {"do": "port-down", "switch": 3, "port": 2}],
    ids=["link", "port"],
)
def test_a_frame_need_not_arrive_if_no_live_path_is_left(tmp_path: Path, obstacle: object) -> None:
    target = bridge("blackhole", FORWARDS="by-packet-outs")
    assert fault_of(run(tmp_path, target, SEND, obstacle)) is None


def test_a_frame_for_another_tenant_need_not_arrive(tmp_path: Path) -> None:
    assert fault_of(run(tmp_path, bridge("blackhole"), SEND | {"to": "blue2"})) is None


@pytest.mark.parametrize(
    "cause",
    [CHANGE, {"do": "host-move", "host": "red1", "switch": 2, "port": 4}],
    ids=["a port fails", "the sender moves"],
)
@pytest.mark.parametrize("bug", ["floods-briefly", ""])
def test_a_leak_counts_at_once_if_a_real_frame_meets_it(
    tmp_path: Path, cause: object, bug: str
) -> None:
    fault = fault_of(run(tmp_path, bridge("isolation", BUG=bug), cause, SEND | {"wait": 0.15}))
    assert fault == (("isolation", "leak", "port 2:3") if bug else None)


def test_a_short_leak_that_no_frame_meets_is_no_violation(tmp_path: Path) -> None:
    assert fault_of(run(tmp_path, bridge("isolation", BUG="floods-briefly"), CHANGE)) is None


def test_a_packet_out_to_another_tenant_is_a_leak(tmp_path: Path) -> None:
    target = bridge("isolation", FORWARDS="by-packet-outs", BUG="floods-packet-outs")
    assert fault_of(run(tmp_path, target, SEND)) == ("isolation", "leak", "port 2:3")


def test_a_drop_that_has_caught_nothing_excuses_no_leak(tmp_path: Path) -> None:
    target = bridge("isolation", FORWARDS="by-packet-outs", BUG="floods-packet-outs")
    drop = {"do": "drop", "switch": 3, "direction": "to-switch", "type": "GROUP_MOD"}
    assert fault_of(run(tmp_path, target, drop, SEND)) == ("isolation", "leak", "port 2:3")


@pytest.mark.parametrize(
    ("switch", "pause", "is_excused"),
    [(2, [], True), (2, [SETTLE], False), (3, [], False)],
    ids=["on its path", "after a settle", "elsewhere"],
)
def test_a_dropped_write_excuses_a_leak_by_its_switch_until_the_network_has_settled(
    tmp_path: Path, switch: int, pause: list[object], is_excused: bool
) -> None:
    drop = {"do": "drop", "switch": switch, "type": "FLOW_MOD"}
    lines = [drop, RED_LEAVES, *pause, CHANGE | {"wait": 0.5}, SEND | {"wait": 0.15}]
    fault = fault_of(run(tmp_path, bridge("isolation", BUG="floods-briefly"), *lines))
    assert fault == (None if is_excused else ("isolation", "leak", "port 2:3"))


def test_a_dropped_port_status_excuses_no_leak_if_no_host_has_moved(tmp_path: Path) -> None:
    target = bridge("isolation", FORWARDS="by-packet-outs", BUG="floods-packet-outs")
    drop = {"do": "drop", "switch": 2, "type": "PORT_STATUS"}
    summary = run(tmp_path, target, drop, CHANGE | {"switch": 2}, SEND)
    assert fault_of(summary) == ("isolation", "leak", "port 2:3")


@pytest.mark.parametrize(("blocked", "fault"), [("red2", "forbidden"), ("red1", None)])
def test_a_packet_out_must_keep_to_a_block_rule(tmp_path: Path, blocked: str, fault: str) -> None:
    topology = replace(TREE, reach=(ReachRule(to=blocked, expect="block"),))
    summary = run(tmp_path, bridge("isolation", FORWARDS="by-packet-outs"), SEND, topology=topology)
    assert fault_of(summary) == (fault and ("isolation", fault, "port 3:2"))


@pytest.mark.parametrize("design", ["by-routes", "by-packet-outs"])
def test_an_arp_frame_that_reaches_another_tenant_is_a_leak_at_once(
    tmp_path: Path, design: str
) -> None:
    summary = run(tmp_path, bridge("isolation", FORWARDS=design, BUG="floods-arp"), RED_LEAVES)
    assert fault_of(summary) == ("isolation", "leak", "port 2:3")
    assert summary.violation and summary.violation.came_at_once
    assert summary.violation.witnesses[0].text.startswith("An ARP frame from red2 reaches blue1")
    assert diagnose(read_trace(tmp_path / "run.trace"))


@pytest.mark.parametrize("ending", ["", "-until-used"])
def test_an_entry_that_leaks_arp_only_since_a_move_gets_grace(tmp_path: Path, ending: str) -> None:
    summary = run(tmp_path, bridge("isolation", BUG=f"spare-ports-flood-arp{ending}"), RED_LEAVES)
    assert fault_of(summary) == (None if ending else ("isolation", "leak", "port 3:3"))


def test_arp_may_cross_between_tenants_that_a_rule_joins_with_no_router(tmp_path: Path) -> None:
    topology = replace(TREE, reach=(ReachRule(sender="blue1", traffic="icmp", expect="either"),))
    summary = run(tmp_path, bridge("isolation", BUG="floods-arp"), RED_LEAVES, topology=topology)
    assert fault_of(summary) is None


@pytest.mark.parametrize("design", ["by-routes", "by-packet-outs"])
@pytest.mark.parametrize("pause", [[], [SETTLE]], ids=["at once", "after settles"])
def test_a_controller_has_grace_to_learn_that_a_port_has_another_tenant(
    tmp_path: Path, design: str, pause: list[object]
) -> None:
    target = bridge("isolation", FORWARDS=design, LEARNS_IN="0.7")
    lines = [RED_LEAVES, *pause, BLUE_FOLLOWS, *pause, SEND]
    assert fault_of(run(tmp_path, target, *lines)) is None


def test_a_controller_that_never_learns_of_a_move_leaks_once_grace_is_over(tmp_path: Path) -> None:
    target = bridge("isolation", FORWARDS="by-packet-outs", LEARNS_IN="1000")
    summary = run(tmp_path, target, RED_LEAVES, BLUE_FOLLOWS, SETTLE, SEND | {"wait": 3})
    assert fault_of(summary) == ("isolation", "leak", "port 3:2")


def test_a_trace_that_was_recorded_without_real_frames_is_replayed_so(tmp_path: Path) -> None:
    def replayed(design: str) -> object:
        run(tmp_path, bridge("blackhole", FORWARDS=design, BUG="forgets-reboots"), *REBOOT, SEND)
        trace = read_trace(tmp_path / "run.trace")
        older = replace(trace, header=replace(trace.header, follows_real_frames=False))
        attempt = Replayer(older).attempt()
        violation = attempt.violation or attempt.doubted_violation
        return violation and violation.witnesses[0].kind

    assert (replayed("by-copies"), replayed("by-ports")) == (None, "no-port")


@pytest.mark.parametrize(
    ("hosts", "idle"), [(0, {"loop", "isolation", "blackhole"}), (2, {"blackhole"}), (3, set())]
)
def test_invariants_with_no_hosts_to_judge_are_named(
    tmp_path: Path, hosts: int, idle: set[str]
) -> None:
    topology = replace(TREE, hosts=TREE.hosts[:hosts])
    summary = run(tmp_path, bridge("loop", "isolation", "blackhole"), CHANGE, topology=topology)
    assert set(summary.idle_invariants) == idle


def test_isolation_by_itself_has_nothing_to_judge_in_one_tenant(tmp_path: Path) -> None:
    summary = run(
        tmp_path, bridge("isolation"), CHANGE, topology=replace(TREE, hosts=TREE.hosts[::2])
    )
    assert summary.idle_invariants == ("isolation",)


def test_a_controller_that_keeps_every_frame_fails_though_no_input_sends_one(
    tmp_path: Path,
) -> None:
    summary = run(tmp_path, bridge("blackhole", FORWARDS="never"), CHANGE)
    assert fault_of(summary) == ("blackhole", "not-passed-on", "switch 2")
    attempt = Replayer(read_trace(tmp_path / "run.trace")).attempt()
    violation = attempt.violation or attempt.doubted_violation
    assert violation and violation.witnesses[0].kind == "not-passed-on"


@pytest.mark.parametrize(("design", "delay_s"), [("by-packet-outs", "0.3"), ("hop-by-hop", "0")])
def test_a_reactive_controller_passes_though_no_input_sends_a_frame(
    tmp_path: Path, design: str, delay_s: str
) -> None:
    summary = run(tmp_path, bridge("blackhole", FORWARDS=design, DELAY=delay_s), CHANGE)
    assert (fault_of(summary), summary.warnings) == (None, ())
