"""What one replay is asked to do, and what it answers."""

import hashlib
from typing import Literal

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from winnow.diagnosis.record import Diagnosis
from winnow.replay.graph import Edge
from winnow.replay.history import History
from winnow.trace.scenarios.lines import SETTLE, Line, Ordering
from winnow.trace.seeds import Seed
from winnow.trace.topologies.topology import HostStart
from winnow.trace.violation import Violation

# The attachment of a replay's log that holds its Attempt, as MessagePack.
ATTEMPT = "attempt"

# An answer must stay small, since a search keeps every one.
MAX_LISTED_EDGES = 200
MAX_INPUTS_WITH_HISTORY = 32
MAX_WAVES_IN_HISTORY = 400


class Gap(Struct, frozen=True, array_like=True, gc=False):
    """Time for the controller's timers, in place of the time that pruned inputs took."""

    before: int  # the number of a kept input, or END
    seconds: float  # at least this long after the kept input before it

    def __post_init__(self) -> None:
        # An int would be a float once it had been sent somewhere, and give another identity.
        msgspec.structs.force_setattr(self, "seconds", float(self.seconds))


class Subsequence(Struct, frozen=True, cache_hash=True):
    """A candidate: all that a replay depends on, given its trace and the controller's build.

    Numbers are those of the original trace. Every tuple is sorted; for edges, see `sorted_edges`.
    """

    inputs: tuple[int, ...]
    orderings: tuple[Edge, ...] | None = None  # None is all that the recording gives for the inputs
    gaps: tuple[Gap, ...] = ()
    switches: tuple[int, ...] | None = None  # None keeps the whole topology
    rewrites: tuple[tuple[int, Line], ...] = ()  # lines that go in instead of the recorded ones
    added: tuple[Edge, ...] = ()  # on top of the orderings
    longest_ending_s: float | None = None  # cuts the wait for timers after the last input short
    starts: tuple[HostStart, ...] = ()  # hosts that begin where pruned moves had put them
    # The controller's seeds that it names. Each replay draws the others afresh. None names all,
    # as they were recorded.
    seeds: tuple[Seed, ...] | None = None

    @property
    def opening(self) -> Line:
        """The first line of a scenario that runs on its network."""
        return Line("settle", only=self.switches or (), starts=self.starts)

    def identity(self) -> str:
        rewrites = tuple((at, _with_default_waits(line)) for at, line in self.rewrites)
        fields = msgspec.structs.asdict(replace(self, rewrites=rewrites))
        if self.seeds is None:  # so that a result from before there were seeds keeps its identity
            del fields["seeds"]
        return hashlib.sha256(msgspec.msgpack.encode(fields)).hexdigest()[:32]


def _with_default_waits(line: Line) -> Line:
    """A default is left out of an encoding only if it is that very object, which a copied 0.0 is
    not. A rewritten line's own wait has no effect anyway."""
    no_wait_s = Ordering().wait_s
    orderings = tuple(replace(each, wait_s=each.wait_s or no_wait_s) for each in line.orderings)
    return replace(line, wait_s=SETTLE.wait_s, orderings=orderings)


class Tally(Struct, frozen=True):
    """What became of the edges that wait for an event."""

    matched: int = 0  # a line waited for it, and it came
    given_up: int = 0
    caught: int = 0  # drops and holds that met a message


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
    seconds: float = 0.0  # real ones, as those of its phases are
    cpu_s: float = 0.0  # Winnow's and the controller's
    orderings: int = 0  # how many edges were in force, gaps included
    # Of a hit, those edges less the gaps; None if there are more than MAX_LISTED_EDGES.
    edges: tuple[Edge, ...] | None = None
    binding: tuple[int, ...] = ()  # indices into `edges`: those that made something wait
    has_run: bool = True  # False if the controller did not start, or flooded; it then has no log
    # Other programs took its cores, so badly that no miss would have counted. A hit may have this.
    was_starved: bool = False
    tally: Tally = msgspec.field(default_factory=Tally)
    phases: Phases | None = None
    late_s: float | None = None  # of a hit: from the last input until the violation first showed
    history: History | None = None  # of a small candidate; proposals.py learns from it
    diagnosis: Diagnosis | None = None  # of a small candidate that hit
    skipped_s: float = 0.0  # the idle time that was skipped, on top of `seconds`; 0 in real time


def for_a_batch(attempt: Attempt) -> Attempt:
    """Discards a hit that was short of CPU, as a miss is. Keeping it would inflate the rate."""
    if attempt.skipped_s:
        return replace(attempt, outcome="inconclusive", reason="it did not run in real time")
    if attempt.was_starved and attempt.outcome == "reproduced":
        reason = "it reproduced, but on a machine so overloaded that a miss would not have counted"
        return replace(attempt, outcome="inconclusive", reason=reason)
    return attempt
