"""How fast each process's clock must run, so that timers fire in the order that was asked for.

Say that the leader, replica 0, has crashed, and replica 1 is to win the election 0.7 s later:

                  the first 0.7 s          until it has won
    replica 1     two thirds of normal     eight times as fast as replica 2
    replica 2     two thirds of normal     normal, or an eighth of that while any process is busy

In a run's first election, the rivals' clocks all but stand still until the winner is up.

An election's timeout is drawn from a range, so at the lower speed hardly any runs out sooner than
the winner's did in the recording. To go slower still would delay the election, since a member of
Raft gives no vote until its own clock says that the old leader has been silent for long enough.
Where no election is to come at all, that does not matter, and the clocks run at half speed.

These rules keep that from making a sound controller fail. Only the monotonic clock is changed,
which no two machines can compare. The clock of a leader that is in
service is left alone, and the winner is then not hurried at all, or it would take its live peers
for dead. While a leader that is cut off still lives, the winner's clock only makes up for the time
that it has lost since anyone could hear from that leader, and its rivals are slowed instead. So by
whichever clock the leader times its lease, it gives that up before the winner takes it for expired.
No clock runs fast while any process has work to do, so no request times out while its answer is
being worked out. And `grace` is lengthened by all the time that one clock has gained on another.

A scenario may also name the timers of all processes, to make up for a restart that takes longer
than it did in the recording. Every clock is then slowed alike, a leader's and the time of day too,
and only while some process is busy. To the controller that looks like a faster processor.
"""

from collections.abc import Callable, Container, Hashable, Iterable, Mapping, Sequence
from types import MappingProxyType

from winnow.testbed.clock.skipping import TIME_OF_DAY
from winnow.testbed.policy import TimerOrder
from winnow.testbed.system.addresses import ProcessId
from winnow.trace.scenarios.lines import ALL_PROCESSES

_WAITING_SPEED = 2 / 3
_SPEED_WITHOUT_ELECTION = 1 / 2
_WINNERS_ADVANTAGE = 8
# On a busy machine, a rival can be up a second before the winner of the first election.
_SPEED_DURING_START_UP = 1 / 50
# The speeds are set anew after each step of the loop, so steps are short while a clock is fast.
LONGEST_HURRIED_STEP_S = 0.002
_MOST_GAINED_IN_A_STEP_S = _WINNERS_ADVANTAGE * LONGEST_HURRIED_STEP_S


def speeds_for(
    orders: Sequence[TimerOrder],
    processes: Iterable[ProcessId],
    leads: Callable[[ProcessId], bool],
    is_idle: bool,
    is_in_service: Callable[[int], bool] = lambda _machine: False,
    gained_s: Mapping[Hashable, float] = MappingProxyType({}),
    not_up: Container[Hashable] = (),
) -> dict[Hashable, float]:
    """How many times as fast as normal each process's clock must run, so that timers fire in the
    order that the scenario asks for. Processes at normal speed are left out.

    `leads` says whether a process is a leader. If two of the `orders` apply to one process, the
    later one counts. `gained_s` is how far each clock has got ahead since they came into force,
    without the time that it lost while its leader could be heard. `not_up` has the
    controllers that have not yet spoken to a switch, while the run starts, unless they listen and
    all is idle.
    """
    everyone = list(processes)
    leaders = list(filter(leads, everyone))
    served = {each.name for each in leaders if is_in_service(each.machine)}
    orders = [each._replace(is_due=False) if each.process in served else each for each in orders]
    is_overdue = any(each.process == ALL_PROCESSES and each.is_due for each in orders)
    # These processes, by name, have a winner whose clock has no time left to gain on a live leader.
    caught_up = {
        order.process
        for order in orders
        if order.winner is not None and any(each.name == order.process for each in leaders)
        if gained_s.get(ProcessId(order.winner, order.process), 0.0) > -_MOST_GAINED_IN_A_STEP_S
    }
    speeds: dict[Hashable, float] = {}
    for process in everyone:
        speed = 1.0
        others_speed = 1 if is_idle and process.name not in caught_up else 1 / _WINNERS_ADVANTAGE
        for order in () if process in leaders else orders:
            if order.process == process.name and order.replica in (None, process.machine):
                waiting_speed = _SPEED_WITHOUT_ELECTION if order.winner is None else _WAITING_SPEED
                speed = others_speed if order.is_due else waiting_speed
                if order.is_due and (order.winner, order.process) in not_up:
                    speed = _SPEED_DURING_START_UP
            if order.is_due and (order.winner, order.process) == process:
                speed = _WINNERS_ADVANTAGE * others_speed
        speeds[process] = min(speed, others_speed) if is_overdue and not is_idle else speed
    if is_overdue and not is_idle:
        speeds[TIME_OF_DAY] = 1 / _WINNERS_ADVANTAGE
    return {process: speed for process, speed in speeds.items() if speed != 1}
