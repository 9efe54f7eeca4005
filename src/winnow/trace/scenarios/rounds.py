"""What it takes to play the same lines several times on one controller. No I/O.

Each playing is a *round*. A round that ends with no violation is undone, so that the next finds a
whole network. Say that the lines are

    partition 0,  host-move h1 to 7:3,  heal 0,  link-down 2-5

Then "link-up 2-5" and a move of h1 to its old port undo them. The partition has ended already.

A race may go better at another replica, or with other waits. So a round can be played in one of 18
*variants*. Variant 0 is the lines as they stand. Each next one moves the replicas on by one, and
every third also takes the next factor for the waits.
"""

from collections.abc import Hashable, Iterable, Mapping, Sequence
from itertools import count, groupby

from msgspec.structs import replace

from winnow.trace.events import Caught, Input, Record, Trace
from winnow.trace.scenarios.kinds import FAILURE_OF, KINDS, RECOVERY_OF, subject_of, undo_of
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Topology

_FACTORS_FOR_WAITS = (1.0, 0.5, 2.0, 1.0, 0.7, 1.4)
_VARIANTS_WITH_ONE_FACTOR = 3
VARIANTS = _VARIANTS_WITH_ONE_FACTOR * len(_FACTORS_FOR_WAITS)
MOST_ROUNDS = 100

# In a replay's log, the inputs of the last round have their numbers in the recording. Those of
# round 1, 2 and so on before it have this much added once, twice and so on.
_NUMBERS_FOR_A_ROUND = 10_000_000

Port = tuple[int | None, int | None]  # a switch, and a port of it


def can_repeat(lines: Iterable[Line]) -> bool:
    """Whether these lines may be played again after they have been undone."""
    return all(KINDS[line.do].is_repeatable for line in lines)


def rotated(replica: int, variant: int, replicas: int) -> int:
    """A machine that is no replica, such as a hypervisor, is the same in every variant."""
    return (replica + variant) % replicas if replica < replicas else replica


def leaders_in(variant: int, leaders: Mapping[str, int], target: Target) -> Mapping[str, int]:
    """Says which replica counts as the holder of each of the target's own roles, in a variant.

    A fault of a store may matter because of the controller that was calling that member, whoever
    leads the store. So variants go round the members, unless the store is all that is tested.
    """
    if target.openflow.own_switches:
        return leaders
    return {role: rotated(holder, variant, target.replicas) for role, holder in leaders.items()}


def factor_for_waits(variant: int) -> float:
    return _FACTORS_FOR_WAITS[variant % VARIANTS // _VARIANTS_WITH_ONE_FACTOR]


def with_waits_times(factor: float, line: Line) -> Line:
    """Scales the plain waits of a line. How long it waits for an event stays as it is."""
    if factor == 1:
        return line
    orderings = tuple(
        each if each.then else replace(each, wait_s=round(factor * each.wait_s, 4))
        for each in line.orderings
    )
    return replace(line, wait_s=round(factor * line.wait_s, 4), orderings=orderings)


def ends(recovery: Line, failure: Line) -> bool:
    """Whether a recovery ends a failure. That of a whole replica also ends one of its processes."""
    if RECOVERY_OF.get(failure.do) != recovery.do:
        return False
    is_of_every_process = recovery.process is None and recovery.do.startswith("controller-")
    ended = replace(failure, process=None) if is_of_every_process else failure
    return subject_of(recovery) == subject_of(ended)


def undoing_of(lines: Iterable[Line], topology: Topology) -> list[list[Line]]:
    """Returns the inputs that undo a round, in groups that each need a settle after them.

    The faults end first, so that the controller hears of it when the hosts move back.
    """
    lines = list(lines)
    in_force: dict[Hashable, Line] = {}
    for line in lines:
        if line.do in RECOVERY_OF and line.do != "hold":  # the round's last settle ends a hold
            in_force[subject_of(line)] = replace(line, alias=None)
        elif line.do in FAILURE_OF:
            in_force = {key: each for key, each in in_force.items() if not ends(line, each)}
    recoveries = [undo for each in reversed(in_force.values()) if (undo := undo_of(each))]
    moves = _moves_back([line for line in lines if line.do == "host-move"], topology)
    return [group for group in (recoveries, moves) if group]


def _moves_back(moves: list[Line], topology: Topology) -> list[Line]:
    home_of: dict[str | None, Port] = {it.name: (it.switch, it.port) for it in topology.hosts}
    port_of, steps = dict(home_of), []
    for move in moves:
        if move.host in port_of and (move.switch, move.port) not in port_of.values():
            steps.append((move.host, port_of[move.host]))
            port_of[move.host] = move.switch, move.port
    straight = []
    while free := [each for each in home_of.items() if each[1] not in port_of.values()]:
        straight += free
        port_of.update(free)
    # Hosts that have swapped their ports cannot go straight back, and retrace every step.
    back = straight if port_of == home_of else steps[::-1]
    return [Line("host-move", host=host, switch=switch, port=port) for host, (switch, port) in back]


def number_in_earlier_round(number: int, round_number: int) -> int:
    """The number that an input has in a log once its round is over. Rounds count from 1."""
    return number + round_number * _NUMBERS_FOR_A_ROUND


def rounds_in(records: Iterable[Record]) -> list[list[Input]]:
    """The inputs of each round of a replay's log, with the numbers under which they went in."""
    inputs = (each for each in records if isinstance(each, Input))
    return [
        [replace(each, number=each.number % _NUMBERS_FOR_A_ROUND) for each in some]
        for _, some in groupby(inputs, key=lambda each: each.number // _NUMBERS_FOR_A_ROUND)
    ]


def start_of_last_round(records: Sequence[Record]) -> int:
    """The position in a replay's log after the last input of an earlier round, or 0."""
    inputs = ((at, each) for at, each in enumerate(records) if type(each) is Input)
    return max((at + 1 for at, each in inputs if is_of_an_earlier_round(each.number)), default=0)


def as_one_round(trace: Trace) -> Trace:
    """Gives ordinary numbers to the inputs of a log's earlier rounds, so that it can be minimized.

    The logs of its own replays would otherwise seem to have rounds that they never played.
    """
    if trace.header.made_by != "replay" or not start_of_last_round(trace.records):
        return trace
    numbers = [each.number for each in trace.records if type(each) is Input]
    first_free = 1 + max(each % _NUMBERS_FOR_A_ROUND for each in numbers)
    new = dict(zip(filter(is_of_an_earlier_round, numbers), count(first_free)))

    def renumbered(record: Record) -> Record:
        if type(record) is Input and record.number in new:
            return replace(record, number=new[record.number])
        if type(record) is Caught and record.input_number in new:
            return replace(record, input_number=new[record.input_number])
        return record

    return replace(trace, records=[*map(renumbered, trace.records)])


def is_of_an_earlier_round(number: int) -> bool:
    return number >= _NUMBERS_FOR_A_ROUND
