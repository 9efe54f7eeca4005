import random

from winnow.minimize.candidates import Candidates
from winnow.minimize.clues.history import OutlinedInput
from winnow.minimize.clues.moves import among_masters, origins_of, to_free_ports
from winnow.minimize.entries import Original
from winnow.minimize.outline import Outline
from winnow.replay.attempt import Subsequence
from winnow.trace.scenarios.lines import Line, Selector
from winnow.trace.topologies.topology import EdgePort, Host, HostStart, Topology
from winnow.trace.topologies.topology_file import load_topology
from winnow.trace.violation import Hop, Violation, Witness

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


def candidates_of(*lines: Line, hosts: tuple[str, ...] = ()) -> Candidates:
    violation = Violation("blackhole", (Witness("no-entry", "switch 1", "", hosts),))
    inputs = tuple(OutlinedInput(at, at, at, 0.1, line=line) for at, line in enumerate(lines))
    return Candidates(Outline(Original("", 0, 0, 3, violation), inputs, 1, 9, 2, TOPOLOGY))


def move(host: str, switch: int, port: int) -> Line:
    return Line("host-move", host=host, switch=switch, port=port)


def test_a_host_starts_where_its_first_kept_move_found_it() -> None:
    candidates = candidates_of(move("h1", 3, 2), move("h1", 2, 2))
    assert candidates.tidied(candidates.whole) == candidates.whole
    assert candidates.tidied(Subsequence((1,))).starts == (HostStart("h1", 3, 2),)


def test_a_host_starts_where_it_ended_only_if_the_witness_or_an_input_concerns_it() -> None:
    lines = move("h1", 3, 2), Line("switch-down", switch=3), Line("switch-down", switch=2)
    there = (HostStart("h1", 3, 2),)
    assert candidates_of(*lines).tidied(Subsequence((1,))).starts == there
    assert candidates_of(*lines).tidied(Subsequence((2,))).starts == ()
    assert candidates_of(*lines, hosts=("h2", "h1")).tidied(Subsequence((2,))).starts == there


def test_no_two_hosts_start_at_one_port() -> None:
    chance = random.Random(1)
    ports = [(1, 1), (2, 1), (3, 2), (2, 2)]
    port_of, lines = {"h1": ports[0], "h2": ports[1]}, []
    for _ in range(30):
        host = chance.choice(["h1", "h2"])
        port_of[host] = chance.choice([each for each in ports if each not in port_of.values()])
        lines.append(move(host, *port_of[host]))
    candidates = candidates_of(*lines, hosts=("h1", "h2"))
    for _ in range(200):
        kept = tuple(sorted(chance.sample(range(30), chance.randrange(4))))
        network = candidates.tidied(Subsequence(kept)).opening.network_of(TOPOLOGY)
        edge_ports = [(each.switch, each.port) for each in network.hosts]
        edge_ports += [(each.switch, each.port) for each in network.spare_ports]
        assert sorted(edge_ports) == sorted(ports)


def test_a_cut_never_starts_a_host_that_moves_on_a_switch_that_is_gone() -> None:
    candidates = candidates_of(move("h1", 3, 2), move("h1", 1, 1))
    cut = candidates.tidied(Subsequence((1,), switches=(1, 2)))
    assert cut.starts == (HostStart("h1", 2, 2),)


def test_a_rewritten_move_does_not_keep_what_the_recorded_one_waited_for() -> None:
    moves = [(0, Line("host-move", host="h1", switch=3, port=2, after=Selector(switch=3)))]
    [line] = to_free_ports(
        moves, origins_of(moves, TOPOLOGY), TOPOLOGY, lambda at: at != 3
    ).values()
    assert (line.switch, line.after) == (2, None)


def test_among_masters_no_host_is_in_the_way_of_a_move_and_a_sender_is_at_the_harm() -> None:
    witness = Witness("empty-port", "port 8:3", "", ("h1", "h3"), (Hop(3, 3), Hop(1, 1), Hop(8, 1)))
    wanted, moves = {"h3": (5, 3), "h1": (4, 4)}, [move("h3", 8, 3), move("h3", 4, 4)]
    starts = among_masters(wanted, moves, witness, load_topology("leaf-spine:8"))
    assert (starts["h3"], starts["h1"], starts["h5"]) == ((5, 3), (4, 3), (8, 4))
    assert {"h2", "h6"} <= starts.keys() and len({*starts.values(), (8, 3), (4, 4)}) == 7
