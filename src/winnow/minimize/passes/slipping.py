"""Makes sure that a lead whose harm comes at once has not slipped from a timer's bug to a race.

`clues/onset.py` has the example, and the evidence acts on the answer.
"""

from winnow.minimize.clues.onset import LATE_HITS_TO_BE_SURE
from winnow.minimize.evidence.agenda import Agenda
from winnow.minimize.evidence.trials import Trial
from winnow.minimize.passes.workbench import Workbench

_MISSES_TO_LET_IT_BE = 2


def ask_whether_it_slipped(bench: Workbench, lead: Trial, agenda: Agenda) -> bool:
    evidence = bench.evidence
    if evidence.onset is None or evidence.is_a_timers_work or not lead.sudden_hits:
        return False
    history = bench.trial(evidence.onset.history)
    if history.hits > evidence.late_hits() or history.misses >= _MISSES_TO_LET_IT_BE:
        return False
    return agenda.want(history, history.misses + (LATE_HITS_TO_BE_SURE if history.hits else 1))
