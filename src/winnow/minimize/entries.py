"""The entries of a search's log. Its whole state is a function of these, in their order."""

from collections.abc import Sequence
from typing import Literal

from msgspec import Struct

from winnow.diagnosis.record import Diagnosis, usual_diagnosis
from winnow.diagnosis.wording import sentence_of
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
    speed: float = 1.0  # an old certificate may have been earned on a faster clock


class Rate(Struct, frozen=True):
    """Of a subsequence's replays but its first hit. For a random bug, of its near kin's too."""

    hits: int = 0
    replays: int = 0


def has_missed_by_chance(attempts: Sequence[Attempt]) -> bool:
    """Whether a candidate's own replays missed, more than once, with nothing to explain it.

    A miss says nothing of the controller's dice if it ended in another violation, or if it gave up
    more of its orderings than any hit did.
    """
    given_up = [each.tally.given_up for each in attempts if each.outcome == "reproduced"]
    clean = [each for each in attempts if each.outcome == "missed" and each.violation is None]
    return sum(each.tally.given_up <= max(given_up, default=0) for each in clean) > 1


class Uncertified(Struct, frozen=True):
    """The best that a search has to show when nothing passed. It is no result."""

    attempt_number: int  # of a hit whose log was kept
    inputs: int
    orderings: int
    rate: Rate


class SearchProgress(Struct, frozen=True):
    """For display. A lead is not a result, and may be given up."""

    doing: str
    lead_inputs: int
    lead_orderings: int | None  # None until something has hit
    lead_rate: Rate = Rate()


class Certificate(Struct, frozen=True):
    """The one batch of fresh attempts that a lead got, and passed."""

    subsequence: Subsequence
    orderings: int
    attempts: tuple[NumberedAttempt, ...]  # the batch, misses included
    replaced: tuple[NumberedAttempt, ...]  # inconclusive, and so run again under a new number
    original: Original
    rate: Rate = Rate()
    # No ordering and no larger lead made it dependable, so the controller decides by chance.
    is_random: bool = False
    # Attempts at it with one ordering or input less, in which nothing went wrong.
    passing: tuple[int, ...] = ()
    doubt: str = ""  # why it may show another bug than the recording did, if it may

    @property
    def inputs(self) -> int:
        return len(self.subsequence.inputs)

    @property
    def diagnosis(self) -> Diagnosis | None:
        """The commonest among its hits."""
        return usual_diagnosis(each.attempt.diagnosis for each in self.attempts)

    @property
    def mistake(self) -> str:
        """Its diagnosis as a sentence. Empty if it has too many inputs to have one."""
        return sentence_of(self.diagnosis) if self.diagnosis else ""

    @property
    def pattern(self) -> str:
        """What results are grouped by. Empty if it has no diagnosis."""
        return self.diagnosis.pattern() if self.diagnosis else ""

    @property
    def logged(self) -> list[int]:
        """The attempts whose logs belong in its result, if they left one."""
        return [*(each.number for each in (*self.attempts, *self.replaced)), *self.passing]

    @property
    def reproduced(self) -> int:
        return sum(each.attempt.outcome == "reproduced" for each in self.attempts)


class _Entry(Struct, frozen=True, tag=str.lower, tag_field="entry"):
    pass


class Started(_Entry, frozen=True):
    number: int  # any that the job has never used
    subsequence: Subsequence
    in_batch: bool = False
    keep_log: bool = False  # if so, its log must be saved before it is recorded as ended


class Ended(_Entry, frozen=True):
    number: int
    attempt: Attempt


class Lost(_Entry, frozen=True):
    """The attempt is written off. It says nothing of its subsequence, and a late answer is void."""

    number: int
    reason: str


class Sealed(_Entry, frozen=True):
    subsequence: str  # its identity
    verdict: Verdict
    misses: int  # in the batch, if it had one


class Reported(_Entry, frozen=True):
    certificate: Certificate


class Finished(_Entry, frozen=True):
    """The last report, if there was one, is the result."""

    certified: bool
    reason: str
    uncertified: Uncertified | None = None


Entry = Started | Ended | Lost | Sealed | Reported | Finished
