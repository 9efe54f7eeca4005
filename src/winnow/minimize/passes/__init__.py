"""The ways in which the search tries to improve a trace, in order of priority.

A *pass* is a generator. It is given the *lead*, which is the best shortened trace so far, and
proposes *candidates*, which are other traces that might replace it. It keeps no position, accepts
nothing, and knows nothing of how many replays can run: `scheduler.py` decides how often each
proposal is replayed, and `evidence/acceptance.py` whether it becomes the lead. To add a kind of
candidate, write one function and list it here:

    def without_the_last_input(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
        yield Proposal(cut_of(bench, lead, lead.subsequence.inputs[:-1]), chance=0.1)

The chances are guesses. A wrong one costs time, and never the answer.
"""

from winnow.minimize.evidence.rates import DEPENDABLE
from winnow.minimize.evidence.trials import Trial
from winnow.minimize.passes import (
    inputs,
    measuring,
    network,
    opening,
    orderings,
    simplifying,
    steadying,
)
from winnow.minimize.scheduler import Pass
from winnow.minimize.workbench import Workbench

# Each stage has the words that a user sees while it runs, and its passes.
Stage = tuple[str, list[Pass]]

LOOKING: Stage = "looking for a first hit", [opening.guesses, opening.longer_shots]
CHECKING: Stage = "checking that it is the recorded bug", [measuring.experiment]
COMPARING: Stage = "comparing rates", [measuring.best_rate, measuring.control]
CUTTING: Stage = (
    "shrinking the inputs and the network",
    [network.far_fewer_switches, inputs.less_time, inputs.cuts, network.fewer_switches],
)
SIMPLIFYING: Stage = ("checking each input", [simplifying.simpler_faults, inputs.each_less_one])
STEADYING: Stage = (
    "making it dependable",
    [
        steadying.what_was_dropped,
        steadying.one_ordering,
        steadying.one_seed_for_all,
        steadying.late_messages,
        steadying.aimed_input,
        steadying.more_time,
        measuring.measurement,
        steadying.larger_leads,
    ],
)
ORDERING: Stage = (
    "shrinking the orderings",
    [
        orderings.none,
        simplifying.fewer_seeds,
        orderings.built_up,
        orderings.an_input_instead,
        orderings.cut_down,
    ],
)
MEASURING: Stage = (
    "measuring its rate",
    [orderings.none, measuring.measurement, measuring.close_call],
)


def passes_for(bench: Workbench, lead: Trial) -> list[tuple[str, Pass]]:
    """Lists the steps that may improve on the best trace so far (`lead`), in order of priority.

    Each comes with the words that the user sees while it runs.
    """
    stages = [CHECKING, COMPARING, CUTTING, SIMPLIFYING, ORDERING, MEASURING]
    if not lead.hits:
        stages = [LOOKING]
    elif bench.acceptance.is_hopeless:
        # Cuts would tell next to nothing, so only remedies are tried before the search gives up.
        stages = [CHECKING, STEADYING]
    elif lead.misses:
        # The less often the lead hits, the more replays each later step takes. So one that has
        # missed is measured, and then mended, as soon as the coarse cuts are done.
        first_aid = STEADYING if DEPENDABLE.rules_out(lead) else MEASURING
        stages.insert(2 if steadying.should_come_first(bench, lead) else 3, first_aid)
    return [(words, each) for words, passes in stages for each in passes]
