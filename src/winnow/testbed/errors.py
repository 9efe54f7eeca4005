"""The errors for a controller that cannot be run or recorded at all."""

from winnow.trace.errors import BadInputError
from winnow.trace.events import Summary
from winnow.trace.outcome import Reason, RunOutcome, Trouble
from winnow.trace.violation import Violation


class ControllerError(BadInputError):
    """The run could not be completed, so it says nothing about the invariants."""

    reason = Reason.UNEXPLAINED
    is_at_start = False  # it came before the run's first input
    summary: Summary | None = None  # of the recording that it has ended
    has_trace = False  # whether that recording was saved

    def __init__(
        self, text: str, reason: Reason | None = None, trouble: Trouble | None = None
    ) -> None:
        super().__init__(text)
        self.reason, self.trouble = reason or self.reason, trouble

    @property
    def outcome(self) -> RunOutcome:
        return RunOutcome(self.reason, str(self), self.is_at_start, self.trouble)


class StartError(ControllerError):
    """The controller did not start. The error's text includes the last lines of its log."""

    reason = Reason.FAILED_START
    is_at_start = True  # but a replica that is wiped in mid-run can fail to start too
    has_exited = False  # one of its processes has ended, and was not merely slow


class SkippedTooSoonError(Exception):
    """Abandons a run that must be made again in real time. See `SkippingClock.has_misled`."""

    def __init__(self, violation: Violation | None = None) -> None:
        self.violation = violation  # if that may be a true one all the same


class FloodError(ControllerError):
    """The controller sends more messages than a trace can hold."""

    reason = Reason.FLOOD
