"""Makes sure that a lead has not slipped from a timer's bug to a race, or the other way.

`clues/onset.py` has the example, and the evidence acts on the answer.
"""

from winnow.minimize.clues.onset import LATE_HITS_TO_BE_SURE
from winnow.minimize.evidence.agenda import Agenda
from winnow.minimize.evidence.trials import Trial
from winnow.minimize.passes.workbench import Workbench

_MISSES_TO_LET_IT_BE = 2


def ask_whether_it_slipped(bench: Workbench, lead: Trial, agenda: Agenda) -> bool:
    evidence = bench.evidence
    if evidence.onset is None or evidence.is_onset_known or not lead.unlike_hits:
        return False
    reference = bench.trial(evidence.onset.reference)
    if evidence.onset.was_sudden:
        return agenda.want(reference, _MISSES_TO_LET_IT_BE)
    if reference.hits > evidence.late_hits() or reference.misses >= _MISSES_TO_LET_IT_BE:
        return False
    return agenda.want(
        reference, reference.misses + (LATE_HITS_TO_BE_SURE if reference.hits else 1)
    )
