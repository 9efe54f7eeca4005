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

from winnow.minimize.evidence.trials import FEW_INPUTS, Trial
from winnow.minimize.passes import (
    measuring,
    needed,
    network,
    opening,
    orderings,
    restoring,
    simplifying,
    steadying,
    unseeding,
)
from winnow.minimize.scheduler import Stage
from winnow.minimize.workbench import Workbench

LOOKING: Stage = "looking for a first hit", [opening.guesses, opening.longer_shots]
LOOKING_WIDELY: Stage = LOOKING[0], [opening.head_start, *LOOKING[1]]
CHECKING: Stage = "checking that it is the recorded bug", [measuring.experiment]
CLOSING_IN: Stage = "checking each input", [needed.closing_in]
CUTTING: Stage = (
    "shrinking the inputs and the network",
    [
        measuring.control,
        measuring.follow_up,
        restoring.contenders,
        restoring.likely_cures,
        steadying.stronger_faults,
        network.far_fewer_switches,
        needed.less_time,
        needed.cuts,
    ],
)
WEEDING: Stage = "checking each input", [needed.each_less_one, simplifying.simpler_faults]
# What these show is carried over to a trace with fewer inputs, so with many slots they do not wait.
AHEAD: Stage = (
    WEEDING[0],
    [
        *WEEDING[1],
        simplifying.as_before,
        orderings.none,
        simplifying.plainer_setting,
        needed.each_less_one_with_time,
    ],
)
SIMPLIFYING: Stage = (
    "checking each input",
    [
        simplifying.as_before,
        orderings.none,
        needed.each_less_one_with_time,
        simplifying.plainer_setting,
    ],
)
BUILDING_UP: Stage = "shrinking the orderings", [orderings.built_up, orderings.an_input_instead]
CUTTING_DOWN: Stage = "shrinking the orderings", [orderings.cut_down]
LAST_CHECK: Stage = "checking each input", [needed.each_less_one_for_sure]
MEASURING: Stage = "measuring its rate", [measuring.measurement]
STEADYING: Stage = (
    "making it dependable",
    [
        restoring.what_was_dropped,
        steadying.remedies,
        opening.further_guesses,
        steadying.another_form,
        unseeding.back_to_the_seeds,
    ],
)
GLANCING: Stage = "trying fresh seeds", [unseeding.once]
UNSEEDING: Stage = GLANCING[0], [unseeding.in_every_way]


def stages_for(bench: Workbench, lead: Trial, is_roomy: bool = False) -> list[Stage]:
    """Lists the steps that may improve on the best trace so far (`lead`), in order of priority."""
    if not lead.hits:
        return [LOOKING_WIDELY if is_roomy else LOOKING]
    if lead.size.seeds:
        # Orderings go last, since a replay with fresh seeds may need those that a seed makes idle.
        return [CHECKING, GLANCING, CUTTING, WEEDING, UNSEEDING, SIMPLIFYING, BUILDING_UP]
    if bench.acceptance.is_hopeless:
        # Cuts would tell next to nothing, so only remedies are tried before the search gives up.
        return [CHECKING, STEADYING]
    inputs = [CUTTING, WEEDING, SIMPLIFYING]
    if is_roomy and bench.is_spotless:
        weeding = AHEAD if lead.size.inputs <= FEW_INPUTS else WEEDING
        inputs = [CLOSING_IN, CUTTING, weeding, SIMPLIFYING]
    order = [BUILDING_UP, CUTTING_DOWN]
    if not bench.acceptance.is_shaky:
        if lead.has_batch and sum(each.has_batch for each in bench.acceptance.forms) > 1:
            return [CHECKING, WEEDING, LAST_CHECK]  # no simpler form is worth a third batch
        return [CHECKING, *inputs, *order, LAST_CHECK, MEASURING]
    if steadying.should_come_first(bench, lead):
        return [CHECKING, STEADYING, *inputs, LAST_CHECK, *order, MEASURING]
    return [CHECKING, *inputs, LAST_CHECK, *order, MEASURING, STEADYING]
