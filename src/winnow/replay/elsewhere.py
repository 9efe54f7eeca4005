"""Knows the recorded bug again when its harm shows in another place. No I/O.

    recorded    two replicas each take themselves for the root. Frames match no entry at switch 2
    a replay    two replicas each take themselves for the root. Frames turn back at switch 6

Which of them writes last at a switch is chance, so one mistake can do either harm.
trace/sameness.py compares only the harms. Where those differ, but each needs the writes of both
sides of the same disagreement, the replay counts all the same. So it does if in both runs a replica
missed the store's news of the same input. Its violation then notes which recorded harm it stands
for. Whoever checks a log ignores that note, and works it out again with `ends_as_recorded`.
"""

from collections.abc import Callable
from functools import cache, partial

from msgspec.structs import replace

from winnow.diagnosis.diagnose import diagnose
from winnow.diagnosis.record import Diagnosis, is_one_mistake
from winnow.trace.events import Trace
from winnow.trace.sameness import harm_of, same_violation
from winnow.trace.violation import Violation

# Gives the recording's diagnosis. That can take seconds, so it is called only if it can matter.
Diagnosing = Callable[[], Diagnosis | None]


class RecordedMistake:
    def __init__(self, recording: Trace) -> None:
        self._violation = recording.summary.violation
        self.diagnose = cache(partial(diagnose, recording))

    def shown_elsewhere(
        self, run: Trace, has_missed_the_same_news: Callable[[Trace], bool] = lambda _: False
    ) -> Violation | None:
        """Returns the run's violation with that note, if it is the recorded mistake with another
        harm. Otherwise it returns None.
        """
        recorded, seen = self._violation, run.summary.violation
        if not (recorded and seen) or same_violation(recorded, seen):
            return None
        # Two bugs can get the same input wrong, so the calls to the store must agree as well.
        then = _shows_the_mistake(recorded, self.diagnose, run) and self.diagnose()
        if not (then and (then.disputed or has_missed_the_same_news(run))):
            return None
        first, *others = seen.witnesses
        noted = replace(first, stands_for=harm_of(recorded.witnesses[0]))
        return replace(seen, witnesses=(noted, *others))


def ends_as_recorded(recorded: Violation, diagnose_recording: Diagnosing, log: Trace) -> bool:
    """Whether a replay's log shows the recorded harm or the recorded mistake, whatever it notes."""
    seen = log.summary.violation
    if seen is None:
        return False
    unnoted = replace(seen, witnesses=tuple(replace(it, stands_for="") for it in seen.witnesses))
    return same_violation(recorded, unnoted) or _shows_the_mistake(
        recorded, diagnose_recording, log
    )


def _shows_the_mistake(recorded: Violation, diagnose_recording: Diagnosing, run: Trace) -> bool:
    seen = run.summary.violation
    # A correct controller gets a host's place wrong too, if it was kept from hearing of it.
    if seen is None or seen.invariant != recorded.invariant or seen.witnesses[0].is_unheard:
        return False
    now = diagnose(run)
    then = diagnose_recording() if now and (now.upsets or now.disputed) else None
    return bool(then and now and is_one_mistake(then, now))
