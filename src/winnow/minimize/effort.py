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
    # Above this rate, it takes too many replays to tell whether an unlikely remedy has helped.
    most_rate_to_remedy: float
    long_shots: int  # how many unlikely remedies are tried on one set of inputs
    tries_to_measure: int  # before the rate of unreliable inputs is stated
    contenders: int  # how many traces that may prove sure are replayed at a time
    replays_of_contenders: int  # after so many in all, only likely ones get more
    # The search goes back to a short trace with more inputs at these odds that it does better.
    odds_to_go_back: float
    most_inputs_to_cut: int  # of a trace to which it goes back from one that needs its rounds
    sets_of_orderings: int  # how many are tried with the same faults
    # A trace keeps its network if that has no more switches than this. It keeps its faults and
    # orderings as they are if it has no more events.
    few_enough_switches: int
    few_enough_events: int


_IF_CHEAP = Effort(
    are_starts_dear=False,
    least_first_round_rate=0.35,
    most_rate_to_remedy=0.88,
    long_shots=40,
    tries_to_measure=16,
    contenders=20,
    replays_of_contenders=130,
    odds_to_go_back=200,
    most_inputs_to_cut=sys.maxsize,
    sets_of_orderings=80,
    few_enough_switches=0,
    few_enough_events=0,
)
_IF_DEAR = Effort(
    are_starts_dear=True,
    least_first_round_rate=0.5,
    most_rate_to_remedy=0.6,
    long_shots=6,
    tries_to_measure=6,
    contenders=3,
    replays_of_contenders=20,
    odds_to_go_back=12,
    most_inputs_to_cut=40,
    sets_of_orderings=35,
    few_enough_switches=20,
    few_enough_events=8,
)


def effort_for(outline: Outline) -> Effort:
    dear_s = _DEAR_START_S + _START_FOR_A_SWITCH_S * len(outline.topology.switches)
    return _IF_DEAR if outline.startup_s >= dear_s else _IF_CHEAP
