"""What a network is asked to do, on real Faucet: ACLs, tags, meters, routing and late ports."""

from collections.abc import Iterator
from pathlib import Path

from msgspec.structs import replace

from winnow.fabric.view import NetworkView
from winnow.testbed.recorder import record
from winnow.testbed.testbed import Testbed
from winnow.trace.scenarios.lines import SETTLE, Line
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology

FAUCET = Path(__file__).parents[2] / "targets" / "faucet"
POLICY = replace(load_target(FAUCET / "policy.toml"), replicas=1)
# h1 (red) and h2 (blue) are tagged; h3 (red) and h4 (blue) are not.
CAMPUS = load_topology("tree:3,tagged,routed")
DENY = Line("apply", name="deny", host="h1", to="h3", arguments=(("service", "23"),))
EARLY_ENTRY = "FLOW_MOD got METER_INVALID: an instruction names a missing meter"
ALONE = 'invariant "one-root" judged nothing: no two replicas ever had a value to compare'


def conversation(one: str, other: str) -> list[Line]:
    there, back = Line("host-send", host=one, to=other), Line("host-send", host=other, to=one)
    return [there, SETTLE, back, SETTLE] * 3


def test_tagged_routed_and_denied_frames_fare_as_configured(tmp_path: Path) -> None:
    def lines(testbed: Testbed) -> Iterator[Line]:
        network = NetworkView(testbed.network)
        yield from conversation("h1", "h3") + conversation("h1", "h4") + conversation("h3", "h2")
        # A frame that goes to the controller breaks no invariant, so see that the tables deliver.
        for sender, addressee in (("h1", "h3"), ("h3", "h1"), ("h1", "h4"), ("h3", "h2")):
            assert network.follow(sender, addressee).reached == (addressee,)
        assert any("meter:1" in flow.actions for flow in network.tables(2))
        yield from (DENY, SETTLE)
        assert not network.follow("h1", "h3", "tcp:23").reached
        yield from (replace(DENY, do="undo"), SETTLE)
        assert "h3" in network.follow("h1", "h3", "tcp:23").reached

    summary = record(POLICY, CAMPUS, lines, tmp_path / "run.trace")
    assert (summary.violation, summary.unjudged) == (None, "")
    # While it starts, Faucet may send an entry before its meter. Open vSwitch refuses that too.
    assert set(summary.warnings) - {EARLY_ENTRY} == {ALONE}


def test_a_deny_that_is_never_loaded_is_a_violation(tmp_path: Path) -> None:
    (deny,) = POLICY.inputs
    no_reload = tuple(word.replace("{pid}", "none") for word in deny.command)
    check = replace(POLICY.check, grace_s=20.0)
    target = replace(POLICY, inputs=(replace(deny, command=no_reload),), check=check)
    violation = record(target, CAMPUS, [DENY], tmp_path / "run.trace").violation
    assert violation and violation.witnesses[0].text.startswith(
        "A frame (tcp:23) from h1 to h3 reaches h3"
    )


def test_a_host_that_moves_to_a_late_port_is_found_there(tmp_path: Path) -> None:
    tree = load_topology("tree:3")
    late = replace(tree.spare_ports[-1], late=True)
    move = Line("host-move", host="h1", switch=late.switch, port=late.port)
    lines = [*conversation("h1", "h3"), move]
    topology = replace(tree, spare_ports=(late,))
    summary = record(load_target(FAUCET), topology, lines, tmp_path / "run.trace")
    assert (summary.violation, summary.unjudged) == (None, "")
