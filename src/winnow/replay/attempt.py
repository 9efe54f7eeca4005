"""What one replay is asked to do, and what it answers."""

import hashlib
from typing import Literal

import msgspec
from msgspec import Struct

from winnow.trace.violation import Violation

# The attachment of a replay's log that holds its Attempt, as MessagePack.
ATTEMPT = "attempt"

# In a gap, stands for the end of the run.
END = -1

MAX_LISTED_ORDERINGS = 2000


class Gap(Struct, frozen=True, array_like=True, gc=False):
    """Time for the controller's timers, in place of the time that pruned inputs took."""

    before: int  # the number of a kept input, or END
    seconds: float  # at least this long after the kept input before it

    def __post_init__(self) -> None:
        # An int would be a float once it had been sent somewhere, and give another identity.
        msgspec.structs.force_setattr(self, "seconds", float(self.seconds))


class Subsequence(Struct, frozen=True, cache_hash=True):
    """What a candidate keeps, in terms of the original trace. Every tuple is sorted."""

    inputs: tuple[int, ...]
    orderings: tuple[int, ...] | None = None  # None keeps all that bear on the kept inputs
    gaps: tuple[Gap, ...] = ()
    switches: tuple[int, ...] | None = None  # None keeps the whole topology

    def identity(self) -> str:
        return hashlib.sha256(msgspec.msgpack.encode(self)).hexdigest()[:32]


class Tally(Struct):
    """What became of the recorded events that the gate looked for."""

    exact: int = 0
    masked: int = 0
    by_type: int = 0
    skipped: int = 0
    timed_out: int = 0


class Phases(Struct, frozen=True):
    """Where an attempt's seconds went."""

    plan_s: float
    startup_s: float  # until the network had first settled
    inputs_s: float  # until the last input was in
    ending_s: float  # until the outcome was known: for a hit, mostly `grace`
    teardown_s: float


class Attempt(Struct, frozen=True):
    """One replay of a subsequence, from a cold start."""

    outcome: Literal["reproduced", "missed", "inconclusive"]
    subsequence: str  # its identity
    run_id: str = ""  # as in the header of its log
    reason: str = ""  # why it is inconclusive, or where a miss first left the recording
    violation: Violation | None = None  # unless reproduced, this is a finding of its own
    seconds: float = 0.0
    cpu_s: float = 0.0  # Winnow's and the controller's
    # How many orderings were in force, gaps included. Never rises when inputs are pruned.
    orderings: int = 0
    # Their ids, for Subsequence.orderings; None if there are more than MAX_LISTED_ORDERINGS.
    ordering_ids: tuple[int, ...] | None = None
    # Of those, the ones that made something wait in this run.
    binding_ids: tuple[int, ...] | None = None
    has_run: bool = True  # False if the controller did not start, or flooded; it then has no log
    # Other programs took its cores, so badly that no miss would have counted. A hit may have this.
    was_starved: bool = False
    tally: Tally = msgspec.field(default_factory=Tally)
    phases: Phases | None = None
    # Of a hit: the inputs after which it would have waited far longer than the violation took.
    ample_waits_s: dict[int, float] = {}


def for_a_batch(attempt: Attempt) -> Attempt:
    """A starved miss is replaced. So must a starved hit be, or the feeblest lead would pass."""
    if attempt.was_starved and attempt.outcome == "reproduced":
        reason = "it reproduced, but on a machine so overloaded that a miss would not have counted"
        return msgspec.structs.replace(attempt, outcome="inconclusive", reason=reason)
    return attempt
