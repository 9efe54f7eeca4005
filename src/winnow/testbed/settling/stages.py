"""Lets the seed of a steered run decide in which order each switch first calls the replicas.

Replicas often queue for a switch in the order in which their timers fire, and at the start those
timers race with the work of a cold program. So each switch calls one replica, and the next only
once they all have had a fixed time to rest. Each such step is a *stage*. The last one connects
nothing, so that the first input comes after a rest too.
"""

import random

from winnow.testbed.testbed import Testbed
from winnow.trace.seeds import steering_seed_in

_REST_IN_GRACES = 1 / 30

Stage = list[tuple[int, int]]  # each is a switch and a replica


def stages_of(testbed: Testbed) -> list[Stage]:
    """A switch keeps its order if others are left out, as they are in a minimized trace."""
    if not testbed.exchange.turns or testbed.target.grpc:  # with gRPC, it is the replicas that call
        return []
    seed, replicas = steering_seed_in(testbed.options.seeds), range(len(testbed.replicas))
    orders = {
        switch: random.Random(f"{seed} {switch}").sample(replicas, len(replicas))
        for switch in testbed.topology.switches
    }
    stages = [[(switch, order[at]) for switch, order in orders.items()] for at in replicas]
    return [*stages, []]


def connect(testbed: Testbed, stage: Stage, *, after_a_rest: bool) -> None:
    grace_s, began_s = testbed.target.check.grace_s, testbed.quiet.idle_clock_s

    def has_rested() -> bool:
        idle_s = testbed.quiet.idle_clock_s - began_s
        return testbed.is_still and idle_s >= _REST_IN_GRACES * grace_s

    if after_a_rest:
        testbed.run_until(has_rested, grace_s)
    testbed.unconnected -= set(stage)
    for switch, replica in stage:
        testbed.connect(switch, replica)
    testbed.stir()
