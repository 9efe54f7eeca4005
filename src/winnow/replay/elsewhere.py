"""Knows the recorded bug again when its harm shows in another place. No I/O.

    recorded    a replica loses its connection as link 2-4 fails. Frames are sent onto that link
    a replay    a replica loses its connection as link 2-4 fails. Frames turn back at switch 6

Which switches a replica controls is chance, so one mistake can do either harm. trace/sameness.py
compares only the harms. Where those differ, the diagnoses decide, and the replay's violation then
notes which recorded harm it stands for. So whoever reads its log needs nothing more.
"""

from functools import cached_property

from msgspec.structs import replace

from winnow.diagnosis.diagnose import diagnose
from winnow.diagnosis.record import Diagnosis, is_one_mistake
from winnow.trace.events import Trace
from winnow.trace.sameness import harm_of, same_violation
from winnow.trace.violation import Violation


class RecordedMistake:
    def __init__(self, recording: Trace) -> None:
        self._recording = recording

    @cached_property
    def _diagnosis(self) -> Diagnosis | None:
        return diagnose(self._recording)

    def shown_elsewhere(self, run: Trace) -> Violation | None:
        """Returns the run's violation with that note, if it is the recorded mistake with another
        harm. Otherwise it returns None.
        """
        recorded, seen = self._recording.summary.violation, run.summary.violation
        if not (recorded and seen and recorded.invariant == seen.invariant):
            return None
        first, *others = seen.witnesses
        # A correct controller gets a host's place wrong too, if it was kept from hearing of it.
        if first.is_unheard or same_violation(recorded, seen):
            return None
        now = diagnose(run)
        # Diagnosing a long recording takes seconds, so that is done only if it can matter.
        then = self._diagnosis if now and (now.upsets or now.disputed) else None
        if not (then and now and is_one_mistake(then, now)):
            return None
        noted = replace(first, stands_for=harm_of(recorded.witnesses[0]))
        return replace(seen, witnesses=(noted, *others))
