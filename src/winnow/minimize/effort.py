"""Says how many replays a search may spend on making its result simpler and more dependable.

Where a replay takes a second, every switch and ordering is questioned, and each step is checked by
enough replays to notice a loss of rate. Where the controller takes many seconds to start, such
checks cannot be afforded, so a trace that is small enough and does well is left as it is.
"""

import sys
from typing import NamedTuple

from winnow.minimize.outline import Outline

# A start is dear if it takes this long, apart from the time for each switch, which a search sheds.
_DEAR_START_S, _START_FOR_A_SWITCH_S = 4.0, 0.01


class Effort(NamedTuple):
    are_starts_dear: bool
    # The search goes by all the rounds of its replays if their first hit less often than this.
    least_first_round_rate: float
    tries_to_measure: int  # before the rate of an unreliable trace is stated
    replays_to_restore: int  # in all, to find a cure among what was dropped
    replays_of_remedies: int  # in all
    # A remedy is tried if it has this chance for each replay that it takes to see it miss.
    least_worth_of_a_remedy: float
    most_inputs_to_cut: int  # of a trace to which it goes back from one that needs its rounds
    sets_of_orderings: int  # how many are tried with the same faults
    # A trace keeps its network if that has no more switches than this. It keeps its faults and
    # orderings as they are if it has no more events.
    few_enough_switches: int
    few_enough_events: int


_IF_CHEAP = Effort(
    are_starts_dear=False,
    least_first_round_rate=0.35,
    tries_to_measure=8,
    replays_to_restore=160,
    replays_of_remedies=90,
    least_worth_of_a_remedy=0.005,
    most_inputs_to_cut=sys.maxsize,
    sets_of_orderings=80,
    few_enough_switches=0,
    few_enough_events=0,
)
_IF_DEAR = Effort(
    are_starts_dear=True,
    least_first_round_rate=0.5,
    tries_to_measure=4,
    replays_to_restore=96,
    replays_of_remedies=16,
    least_worth_of_a_remedy=0.025,
    most_inputs_to_cut=40,
    sets_of_orderings=35,
    few_enough_switches=20,
    few_enough_events=8,
)


def effort_for(outline: Outline) -> Effort:
    dear_s = _DEAR_START_S + _START_FOR_A_SWITCH_S * len(outline.topology.switches)
    return _IF_DEAR if outline.startup_s >= dear_s else _IF_CHEAP
