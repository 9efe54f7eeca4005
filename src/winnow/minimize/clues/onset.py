"""Tells harm that a timer brings from harm that comes at once, though both look the same.

Say that a controller damps a link that flaps, and later puts it back in use without a look:

    recorded    down, up, down, up, down      a second later, frames go onto the dead link
    a cut                 down, up, down      at once, frames go onto the dead link

The cut is not damped, and its last two inputs have run into a race of their own. It has the
recorded witness, and is another bug. The recording alone cannot say so: its harm may have been done
at once too, and have shown only when other inputs led a route over that link.

So the *history* is replayed: all that had lately been done to the failed thing, at the recorded
pace, and nothing else. If the harm then always comes late, a hit that comes at once is no hit.
"""

from msgspec import Struct

from winnow.minimize.clues.pacing import Pacing, with_time_at_the_end
from winnow.minimize.outline import Outline
from winnow.replay.attempt import Attempt, Subsequence

# Harm between these two is neither sudden nor late.
_SUDDEN_IN_GRACES, _LATE_IN_GRACES = 0.1, 0.25
_HISTORY_IN_GRACES = 3
_MOST_INPUTS = 16
LATE_HITS_TO_BE_SURE = 3


class OnsetTest(Struct, frozen=True):
    history: Subsequence
    grace_s: float

    def is_sudden(self, hit: Attempt) -> bool:
        """The harm came in the very burst that made the fault, with no wait."""
        violation = hit.violation
        if violation is None or violation.since_input is None or hit.late_s is None:
            return False
        made_by = violation.witnesses[0].made_by
        is_its_burst = made_by is not None and made_by >= violation.since_input
        return is_its_burst and hit.late_s < _SUDDEN_IN_GRACES * self.grace_s

    def is_late(self, hit: Attempt) -> bool:
        return (hit.late_s or 0.0) >= _LATE_IN_GRACES * self.grace_s


def history_of_the_fault(outline: Outline, pacing: Pacing) -> Subsequence | None:
    """None if no input made the witness's fault, or the recorded harm came too soon for a timer."""
    witness, grace_s = outline.original.violation.witnesses[0], outline.grace_s
    maker = None if witness.made_by is None else pacing.inputs.get(witness.made_by)
    came_by_s = outline.late_violation_s or pacing.end_s
    if maker is None or came_by_s - maker.at_s < _LATE_IN_GRACES * grace_s:
        return None
    lately = [
        each
        for each in outline.inputs
        if each.had_effect and witness.place in each.touched and each.number <= maker.number
        if maker.at_s - each.at_s <= _HISTORY_IN_GRACES * grace_s
    ][-_MOST_INPUTS:]
    failures = {each.failure for each in lately if each.failure is not None}
    inputs = tuple(sorted({maker.number, *failures, *(each.number for each in lately)}))
    between = Subsequence(tuple(n for n in pacing.inputs if inputs[0] <= n <= inputs[-1]))
    gaps = pacing.gaps_at_same_pace(between, inputs, _HISTORY_IN_GRACES * grace_s)
    return with_time_at_the_end(Subsequence(inputs, gaps=gaps), grace_s)
