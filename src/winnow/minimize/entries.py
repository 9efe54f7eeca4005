"""The entries of the log that the minimizer keeps of its search, and the records that they hold.

A search keeps no other state. Whoever reads these entries in their order can carry the search on.
"""

from collections.abc import Sequence
from typing import Literal

from msgspec import Struct

from winnow.diagnosis.pattern import in_its_last_round, pattern_of, usual_diagnosis
from winnow.diagnosis.record import Diagnosis
from winnow.diagnosis.wording import sentence_of
from winnow.replay.attempt import Attempt, Subsequence
from winnow.trace.violation import Violation

BATCH_SIZE = 5
HITS_TO_CERTIFY = 3
# The `kind` of a replay that must have the cores to itself. Others may sleep beside it.
ALONE = "alone"

Verdict = Literal["certified", "flaky", "does-not-reproduce"]


class NumberedAttempt(Struct, frozen=True):
    number: int
    attempt: Attempt


class Original(Struct, frozen=True):
    """A summary of the trace that is being minimized: its size and its violation."""

    run_id: str
    inputs: int
    events: int
    switches: int
    violation: Violation
    speed: float = 1.0  # an old certificate may have been earned on a faster clock
    # What the controller did wrong. A replay whose harm showed elsewhere is checked against this.
    mistake: Diagnosis | None = None


class Rate(Struct, frozen=True):
    """In how many of its replays a shortened trace reproduced the bug.

    The first replay that did is left out, since the trace was picked for it.
    """

    hits: int = 0
    replays: int = 0


def has_missed_by_chance(attempts: Sequence[Attempt]) -> bool:
    """Whether more than one of these replays failed to reproduce the bug with nothing to explain
    it.

    Such a replay is no sign that the controller is random if it ended in another violation, or if
    it gave up on more of its awaited events than any successful replay did.
    """
    given_up = [each.tally.given_up for each in attempts if each.outcome == "reproduced"]
    clean = [each for each in attempts if each.outcome == "missed" and each.violation is None]
    return sum(each.tally.given_up <= max(given_up, default=0) for each in clean) > 1


class Uncertified(Struct, frozen=True):
    """The smallest failing replay of a search in which no trace reproduced reliably enough to be
    certified. It is handed over as a hint, and does not count as a result.
    """

    attempt_number: int  # of an attempt that reproduced, and whose log was kept
    inputs: int
    orderings: int
    rate: Rate


class SearchProgress(Struct, frozen=True):
    """What a search is doing, for display.

    The `lead_` fields describe the smallest trace that has reproduced the bug so far, which is not
    certified and may yet be given up.
    """

    doing: str
    lead_inputs: int
    lead_orderings: int | None  # None until something has hit
    lead_rate: Rate = Rate()


class Certificate(Struct, frozen=True):
    """The proof that a minimized trace reproduces its bug: five fresh replays, of which at least
    three ended in the recorded violation. A trace gets only one such set of five.
    """

    subsequence: Subsequence
    orderings: int
    attempts: tuple[NumberedAttempt, ...]  # the batch, misses included
    replaced: tuple[NumberedAttempt, ...]  # inconclusive, and so run again under a new number
    original: Original
    # In real time, the batch included. For a random bug, candidates with the same inputs count too.
    rate: Rate = Rate()
    # No ordering and no larger lead made it dependable, so the controller decides by chance.
    is_random: bool = False
    # Attempts at it with one ordering or input less, in which nothing went wrong.
    passing: tuple[int, ...] = ()
    doubt: str = ""  # why it may show another bug than the recording did, if it may
    # Of the replays that skipped idle time. An old certificate has None, and counts them in `rate`.
    skipping_rate: Rate | None = None
    is_early: bool = False  # the search had not tried all that it might have left out
    kinds: tuple[str, ...] = ()  # of its inputs as they were recorded, for later searches to learn
    more_replaced: int = 0  # beyond those in `replaced`, which a long outage must not swell
    # Only for a result that repeats: how often the first round of a replay was enough.
    round_rate: Rate | None = None
    # Only for an old result that names a steering seed: how often its inputs failed without that.
    unsteered_rate: Rate | None = None
    # Its replays were not steered, and each drew the controller's seeds afresh, as all do now.
    has_fresh_seeds: bool = False

    @property
    def inputs(self) -> int:
        return len(self.subsequence.inputs)

    @property
    def events(self) -> int:
        """The result's size. One that repeats also counts what undoes a round, and the repeat."""
        undoing = max((each.attempt.undoing for each in self.attempts), default=0)
        return self.inputs + self.orderings + (undoing + 1) * (self.subsequence.repeat > 1)

    @property
    def diagnosis(self) -> Diagnosis | None:
        """What the controller did wrong in most of the certifying replays that showed the bug."""
        found = filter(None, (each.attempt.diagnosis for each in self.attempts))
        # A result in doubt may really need what its earlier rounds have done.
        return usual_diagnosis(found if self.doubt else map(in_its_last_round, found))

    @property
    def mistake(self) -> str:
        """What the controller did wrong, as a sentence.

        Empty if an earlier version of Winnow made the certificate, and did not work that out.
        """
        return sentence_of(self.diagnosis) if self.diagnosis else ""

    @property
    def pattern(self) -> str:
        """A hash of what went wrong and in which circumstance.

        The farm lists results with the same hash as one bug. Empty if the result has no diagnosis.
        """
        return pattern_of(self.diagnosis) if self.diagnosis else ""

    @property
    def logged(self) -> list[int]:
        """The numbers of the replays whose logs belong in the result's file, if they left one."""
        return [*(each.number for each in (*self.attempts, *self.replaced)), *self.passing]

    @property
    def reproduced(self) -> int:
        return sum(each.attempt.outcome == "reproduced" for each in self.attempts)


class _Entry(Struct, frozen=True, tag=str.lower, tag_field="entry"):
    pass


class Started(_Entry, frozen=True):
    number: int  # of the attempt; any number that the job has never used
    subsequence: Subsequence
    in_batch: bool = False
    keep_log: bool = False  # if so, its log must be saved before it is recorded as ended
    kind: str = ""  # the name of the pass that proposed it, for those who study a search's log


class Ended(_Entry, frozen=True):
    number: int
    attempt: Attempt


class Lost(_Entry, frozen=True):
    """A log entry which says that the search has given up waiting for a replay.

    That replay counts neither for nor against the trace that it tried, and a late answer is void.
    """

    number: int
    reason: str


class Sealed(_Entry, frozen=True):
    subsequence: str  # the identity of the subsequence that now has a verdict
    verdict: Verdict
    misses: int  # in the batch, if it had one


class Reported(_Entry, frozen=True):
    certificate: Certificate


class Finished(_Entry, frozen=True):
    """The log entry that ends a minimization.

    The last Reported entry before it, if there is one, holds the result.
    """

    certified: bool
    reason: str
    uncertified: Uncertified | None = None
    is_by_skipping: bool = False  # it came back while idle time was skipped, and never in real time
    # Known only if the whole trace was tried in vain: whether any replay had some other violation.
    other_violations: Literal["", "none", "some"] = ""


Entry = Started | Ended | Lost | Sealed | Reported | Finished
