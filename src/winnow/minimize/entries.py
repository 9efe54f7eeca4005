"""The entries of a search's log. Its whole state is a function of these, in their order."""

from typing import Literal

from msgspec import Struct

from winnow.replay.attempt import Attempt, Subsequence
from winnow.trace.violation import Violation

BATCH_SIZE = 5
HITS_TO_CERTIFY = 3

Verdict = Literal["certified", "flaky", "does-not-reproduce"]


class NumberedAttempt(Struct, frozen=True):
    number: int
    attempt: Attempt


class Original(Struct, frozen=True):
    """The trace that is being minimized."""

    run_id: str
    inputs: int
    events: int
    switches: int
    violation: Violation
    speed: float = 1.0  # of the controller's clock, in the trace and in every replay


class Certificate(Struct, frozen=True):
    """The one batch of fresh attempts that a lead got, and passed."""

    subsequence: Subsequence
    orderings: int
    attempts: tuple[NumberedAttempt, ...]  # the batch, misses included
    replaced: tuple[NumberedAttempt, ...]  # inconclusive, and so run again under a new number
    original: Original

    @property
    def inputs(self) -> int:
        return len(self.subsequence.inputs)

    @property
    def reproduced(self) -> int:
        return sum(each.attempt.outcome == "reproduced" for each in self.attempts)


class _Entry(Struct, frozen=True, tag=str.lower, tag_field="entry"):
    pass


class Started(_Entry, frozen=True):
    number: int  # any that the job has never used
    subsequence: Subsequence
    in_batch: bool = False  # if so, its log must be saved before it is recorded as ended


class Ended(_Entry, frozen=True):
    number: int
    attempt: Attempt


class Lost(_Entry, frozen=True):
    """The attempt is fenced off. It says nothing of its subsequence, and a late answer is void."""

    number: int
    reason: str


class Sealed(_Entry, frozen=True):
    subsequence: str  # its identity
    verdict: Verdict
    misses: int  # in the batch, if it had one


class Reported(_Entry, frozen=True):
    certificate: Certificate
    extra: bool = False  # on a smaller topology: it stands beside the result, not in its place


class Finished(_Entry, frozen=True):
    """The last report, if there was one, is the result."""

    certified: bool
    reason: str


class Closed(_Entry, frozen=True):
    """The search for an extra result is over too."""


Entry = Started | Ended | Lost | Sealed | Reported | Finished | Closed
