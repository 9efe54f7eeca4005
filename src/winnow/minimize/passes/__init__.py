"""The kinds of candidate that a search tries, in the order in which they get their slots.

A pass is a generator from the lead to proposals. It keeps no position, accepts nothing, and knows
nothing of slots: `scheduler.py` decides how often each proposal is replayed, and
`evidence/acceptance.py` whether it becomes the lead. To add a kind of candidate, write one function
and list it here:

    def without_the_last_input(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
        shorter = replace(lead.subsequence, inputs=lead.subsequence.inputs[:-1])
        yield Proposal(bench.candidates.tidied(shorter), chance=0.1)

The chances are guesses. A wrong one costs time, and never the answer.
"""

from winnow.minimize.passes import inputs, measuring, opening, orderings, simplifying, steadying
from winnow.minimize.scheduler import Pass

_LOOKING = "looking for a first hit"
_SAME_BUG = "checking that it is the recorded bug"
_STEADYING = "making it dependable"
MEASURING = "measuring its rate"

BEFORE_ANY_HIT: list[tuple[str, Pass]] = [
    (_LOOKING, opening.late_messages),
    (_LOOKING, opening.suspects_on_few_switches),
    (_LOOKING, opening.suspects),
    (_LOOKING, opening.most_of_the_trace),
]

ON_A_LEAD: list[tuple[str, Pass]] = [
    (_SAME_BUG, measuring.experiment),
    (_STEADYING, measuring.champion),
    (_STEADYING, steadying.unbeaten),
    (_STEADYING, steadying.first_remedies),
    ("shrinking the inputs", measuring.control),
    ("shrinking the network", simplifying.far_fewer_switches),
    ("shrinking the inputs", opening.suspects_again),
    ("shrinking the inputs", inputs.without_the_gaps),
    ("shrinking the inputs", inputs.cuts),
    ("shrinking the network", simplifying.fewer_switches),
    ("shrinking the network", simplifying.fewer_paths),
    ("checking each input", inputs.each_less_one),
    ("simplifying", simplifying.simpler_faults),
    ("simplifying", simplifying.fewer_seeds),
    (_STEADYING, steadying.remedies),
    (_STEADYING, steadying.larger_leads),
    ("shrinking the orderings", orderings.none),
    ("shrinking the orderings", orderings.built_up),
    ("shrinking the orderings", orderings.an_input_instead),
    ("shrinking the orderings", orderings.cut_down),
    (MEASURING, measuring.measurement),
    (MEASURING, measuring.measurement_of_kin),
    (_STEADYING, steadying.whole_trace),
]

# Cuts would tell next to nothing, so only these are tried before the search gives up.
ON_A_HOPELESS_LEAD: list[tuple[str, Pass]] = [
    (_SAME_BUG, measuring.experiment),
    (_STEADYING, steadying.unbeaten),
    (MEASURING, measuring.measurement),
    (_STEADYING, steadying.remedies),
    (_STEADYING, steadying.larger_leads),
    (_STEADYING, steadying.whole_trace),
]
