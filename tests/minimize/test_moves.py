from winnow.minimize.clues.moves import origins_of, to_free_ports
from winnow.trace.scenarios.lines import Line
from winnow.trace.topologies.topology import EdgePort, Host, Topology

HOSTS = (Host("h1", "", "", 1, 1), Host("h2", "", "", 2, 1))
TOPOLOGY = Topology((1, 2, 3), (), HOSTS, (EdgePort(3, 2), EdgePort(2, 2)))


def rewritten(
    *moves: tuple[str, int, int], without: int = 0, first: int = 0
) -> dict[int, tuple[object, ...]]:
    lines = (Line("host-move", host=host, switch=at, port=port, id="x") for host, at, port in moves)
    numbered = list(enumerate(lines))
    origins = origins_of(numbered, TOPOLOGY)
    rewrites = to_free_ports(numbered[first:], origins, TOPOLOGY, lambda switch: switch != without)
    assert all(line.id == "x" for line in rewrites.values())
    return {number: (line.switch, line.port) for number, line in rewrites.items()}


def test_a_move_to_a_port_that_was_cleared_for_it_stays() -> None:
    assert rewritten(("h2", 3, 2), ("h1", 2, 1)) == {}


def test_without_the_move_that_cleared_it_the_host_goes_to_a_free_port_of_that_switch() -> None:
    assert rewritten(("h1", 2, 1)) == {0: (2, 2)}


def test_a_move_to_where_the_host_already_is_is_still_a_move() -> None:
    assert rewritten(("h1", 3, 2), ("h1", 3, 2)) == {1: (2, 2)}


def test_moves_to_one_port_on_a_switch_that_is_gone_still_share_a_port() -> None:
    moves = (("h1", 3, 2), ("h1", 1, 1), ("h2", 3, 2))
    assert rewritten(*moves, without=3) == {0: (2, 2), 2: (2, 2)}


def test_a_move_straight_back_goes_back_to_where_the_host_now_came_from() -> None:
    assert rewritten(("h1", 3, 2), ("h1", 2, 2), ("h1", 3, 2), first=1) == {2: (1, 1)}
