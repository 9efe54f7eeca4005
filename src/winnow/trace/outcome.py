"""How a run ended, and the one table that turns the endings of runs into a verdict. No I/O.

Every run ends in one of four ways, and its `Reason` says which:

- *clean*: the invariants were judged, and held.
- *violated*: the run is a finding against the build.
- *unknown*: the run could not be judged, and the build may be the cause. It is never made again in
  the hope of a better ending, since it may be the only sign of a bug.
- *lost*: the run could not be judged, on evidence that does not depend on the build. It says
  nothing about the build, and may be made again.

Say that a night makes 1,000 runs. 990 are clean, and 10 are lost with their workers. It passes if
it allows a lost share of 1% or more. If one run had hung instead, it would be unjudged whatever it
allows. If one had met a violation, it would fail, whatever became of the others.

Code decides by reasons. The words in `detail` are for people only.
"""

from collections.abc import Iterable
from enum import StrEnum
from typing import Annotated, Literal, NamedTuple

from msgspec import Meta, Struct

Ending = Literal["clean", "violated", "unknown", "lost"]

LONGEST_EXAMPLE = 1000


class Reason(StrEnum):
    """Why a run ended as it did. These values are stored, and printed by `--json`."""

    ending: Ending

    def __new__(cls, value: str, ending: Ending = "unknown") -> "Reason":
        reason = str.__new__(cls, value)
        reason._value_, reason.ending = value, ending
        return reason

    INVARIANTS_HELD = "invariants-held", "clean"

    VIOLATION = "violation", "violated"
    # It did not start, hung or took too much, on a machine where a control run was then fine.
    BUILD_AT_FAULT = "build-at-fault", "violated"

    FAILED_START = "failed-start", "unknown"
    NOT_READY = "not-ready", "unknown"  # a restarted process did not come back
    DISCONNECTED = "disconnected", "unknown"  # no majority served the switches, with no fault
    STILL_WORKING = "still-working", "unknown"  # it was busy when Winnow gave up waiting
    BUSY_SPELL = "busy-spell", "unknown"  # it was busy for long without a pause, and then no more
    HANG = "hang", "unknown"  # it seemed to be deadlocked, or in an endless loop
    FLOOD = "flood", "unknown"  # it sent more than a trace can hold
    OVERDUE = "overdue", "unknown"  # a farm stopped a replay that took far longer than others
    SHORT_OF_CPU = "short-of-cpu", "unknown"  # and it may have taken the cores from itself
    OUT_OF_MEMORY = "out-of-memory", "unknown"
    DISK_FULL = "disk-full", "unknown"
    OVER_LIMIT = "over-limit", "unknown"  # a worker's limit on time, memory, processes or files
    INPUT_FAILED = "input-failed", "unknown"  # an input never had its effect
    INVARIANT_FAILED = "invariant-failed", "unknown"  # it could not say whether it holds
    NOTHING_JUDGED = "nothing-judged", "unknown"  # no input, or nothing for an invariant to judge
    UNPROVOKED = "unprovoked", "unknown"  # a replay failed or changed master with no input's help
    # A violation was seen, which the machine or the skipping of idle time may have caused, and no
    # sound replay has shown it.
    UNCONFIRMED = "unconfirmed", "unknown"
    # Only as a trouble: idle time was skipped, and the run may have seen that.
    SKIPPED_TIME = "skipped-time", "unknown"
    # A replay on another build showed the bug, but gave its inputs otherwise than that build asks.
    UNFIT_JUDGE = "unfit-judge", "unknown"
    LATER_CODE = (
        "later-code",
        "unknown",
    )  # it read a file that has changed since the recording
    UNEXPLAINED = "unexplained", "unknown"  # as in the records of earlier releases

    OVERLOADED = "overloaded", "lost"  # other programs took the cores
    FROZEN = "frozen", "lost"  # Winnow stood still, and so passed no heartbeat on
    PORT_TAKEN = "port-taken", "lost"  # by another program
    TESTBED_FAILED = "testbed-failed", "lost"  # a part of Winnow, or something that it needs
    CONTROL_FAILED = "control-failed", "lost"  # a good build failed on that machine too
    WORKER_LOST = "worker-lost", "lost"
    CANCELLED = "cancelled", "lost"


# After these troubles a violation stays in its trace, but is not held against the build.
EXCUSES = (Reason.OUT_OF_MEMORY, Reason.UNCONFIRMED, Reason.TESTBED_FAILED)


class Trouble(Struct, frozen=True, omit_defaults=True):
    """Something that Winnow or the machine did to a run, which may explain how it ended."""

    reason: Reason
    detail: str
    is_steering: bool = False  # a seed steered the run, and no run without one has ended alike


STEERING_TROUBLE = Trouble(
    Reason.UNEXPLAINED, "a seed of Winnow's own steered the run's messages and random numbers", True
)


class RunOutcome(Struct, frozen=True, omit_defaults=True):
    """How one run ended."""

    reason: Reason
    detail: str = ""  # in words, why it could not be judged
    is_at_start: bool = False  # it was so before the first input
    # This may have brought the ending about, though that is not proven. It changes no verdict.
    trouble: Trouble | None = None

    @property
    def ending(self) -> Ending:
        return self.reason.ending

    @property
    def is_judged(self) -> bool:
        return self.ending in ("clean", "violated")

    @property
    def may_be_due_to_steering(self) -> bool:
        return self.trouble is not None and self.trouble.is_steering


CLEAN = RunOutcome(Reason.INVARIANTS_HELD)


class Verdict(NamedTuple):
    """What a command, a page, a webhook or a JUnit file says of one run or of many."""

    name: Literal["passed", "failed", "unjudged"]
    exit_status: int
    night_exit_status: int  # `winnow night` gives one status for all that the farm left undone
    junit: Literal["passed", "failure", "error"]


PASSED = Verdict("passed", 0, 0, "passed")
FAILED = Verdict("failed", 1, 1, "failure")
UNJUDGED = Verdict("unjudged", 4, 3, "error")

# The first of these endings that any run has had gives the verdict on them all.
VERDICTS: dict[Ending, Verdict] = {
    "violated": FAILED,
    "unknown": UNJUDGED,
    "lost": UNJUDGED,
    "clean": PASSED,
}


def verdict_of(outcome: RunOutcome | Reason) -> Verdict:
    return VERDICTS[outcome.ending]


_MOST_UNSAVED = 1000
_StartOfId = Annotated[str, Meta(pattern=r"^[0-9a-f]{16}\Z")]


class OutcomeTally(Struct):
    """Counts runs by their reasons, and keeps the words of the first run that had each."""

    runs: dict[Reason, Annotated[int, Meta(ge=0, le=2**53)]] = {}
    examples: dict[Reason, Annotated[str, Meta(max_length=LONGEST_EXAMPLE)]] = {}
    # How the ids of those failing traces begin for which a farm's worker had no receipt yet.
    unsaved: Annotated[tuple[_StartOfId, ...], Meta(max_length=_MOST_UNSAVED)] = ()

    @classmethod
    def of(cls, outcomes: Iterable[RunOutcome], unsaved_trace: str = "") -> "OutcomeTally":
        tally = cls(unsaved=(unsaved_trace[:16],) if unsaved_trace else ())
        for outcome in outcomes:
            tally.add(outcome)
        return tally

    def add(self, outcome: RunOutcome, times: int = 1) -> None:
        if times <= 0:
            return
        self.runs[outcome.reason] = self.runs.get(outcome.reason, 0) + times
        if outcome.detail:
            # A long detail ends with the controller's log, whose last lines say the most.
            self.examples.setdefault(outcome.reason, outcome.detail[-LONGEST_EXAMPLE:])

    def absorb(self, other: "OutcomeTally") -> None:
        for reason, times in other.runs.items():
            self.add(RunOutcome(reason, other.examples.get(reason, "")), times)
        if other.unsaved:
            self.unsaved = (*self.unsaved, *other.unsaved)[:_MOST_UNSAVED]

    def count(self, *endings: Ending) -> int:
        return sum(times for reason, times in self.runs.items() if reason.ending in endings)

    @property
    def total(self) -> int:
        return sum(self.runs.values())

    @property
    def judged(self) -> int:
        return self.count("clean", "violated")

    def verdict(self, allowed_lost_share: float = 0.0) -> Verdict:
        """The verdict on all these runs. Lost ones are overlooked if they are no more than that
        share of all, and whoever allows one must state it. With no judged run, nothing has passed.
        """
        endings = {reason.ending for reason, times in self.runs.items() if times}
        if self.count("lost") <= allowed_lost_share * self.total:
            endings.discard("lost")
        return next((VERDICTS[each] for each in VERDICTS if each in endings), UNJUDGED)
