"""Which of a flooded frame's dead ends is blamed."""

from msgspec.structs import replace

from tests.fabric.messages import output
from tests.fabric.rig import EDGE, TOPOLOGY, Rig
from winnow.trace.topologies.topology import Link, Topology

ABSENT = 77


def blamed(
    cables: list[tuple[int, int]], exits: dict[int, list[int]], dead: tuple[int, int] | None = None
) -> tuple[str, str]:
    """A frame goes from switch 1 to a host at 2. A port is numbered after its far switch."""
    switches = tuple(sorted({end for cable in cables for end in cable}))
    links = tuple(Link(one, other, other, one) for one, other in cables)
    rig = Rig(replace(Topology(switches, links), hosts=TOPOLOGY.hosts[:2]))
    for switch, ports in exits.items():
        rig.route("red2", switch, *map(output, ports))
    if dead:
        rig.network.set_link(*dead, False, 0.0)
    violation = rig.checker.check()
    assert violation
    return next((it.kind, it.place) for it in violation.witnesses if "red2" in it.addressees)


def test_an_empty_switch_on_the_way_is_blamed_and_not_one_on_a_branch() -> None:
    for ports in ([3, 4, ABSENT], [ABSENT, 4, 3]):
        assert blamed([(1, 3), (3, 2), (1, 4)], {1: ports}) == ("no-entry", "switch 3")


def test_a_dead_link_to_another_branch_is_not_blamed() -> None:
    assert blamed([(1, 3), (3, 2), (1, 4)], {1: [3, 4]}, dead=(1, 4)) == ("no-entry", "switch 3")


def test_a_break_on_the_long_way_round_a_ring_is_blamed() -> None:
    ring = [(1, 2), (1, 3), (3, 4), (4, 5), (5, 2)]
    exits = {1: [ABSENT, 3], 3: [ABSENT, 4]}
    assert blamed(ring, exits, dead=(3, 4)) == ("dead-link", "link 3-4")


def test_a_flood_that_leaves_a_port_out_is_blamed_at_the_switch_that_does_so() -> None:
    exits = {1: [ABSENT, 3], 3: [2, ABSENT], 2: [EDGE + 1]}
    assert blamed([(1, 3), (3, 2)], exits) == ("no-port", f"port 2:{EDGE + 1}")
