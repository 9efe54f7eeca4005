"""The request for one replay, which says what to keep of a trace, and that replay's outcome."""

import hashlib
from collections.abc import Iterable, Mapping
from typing import Literal

import msgspec
from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import force_setattr, replace

from winnow.diagnosis.record import Diagnosis
from winnow.replay.graph import Edge
from winnow.replay.history import History
from winnow.trace.outcome import CLEAN, OutcomeTally, Reason, RunOutcome, Verdict
from winnow.trace.scenarios.lines import SETTLE, Line, Ordering
from winnow.trace.scenarios.scenario import format_line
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
    """A wait before an input, which gives the controller's timers the time that was taken by inputs
    that have been left out.
    """

    before: int  # the number of a kept input, or END
    seconds: float  # at least this long after the kept input before it

    def __post_init__(self) -> None:
        # An int would be a float once it had been sent somewhere, and give another identity.
        force_setattr(self, "seconds", float(self.seconds))


class Extra(Struct, frozen=True, array_like=True):
    """A line that the recording does not have, such as a `hold` that makes a race sure.

    It is played as it stands, with its own waits. Those beside one input keep their order.
    """

    beside: int  # a kept input, in whose burst it goes; or START or END of all inputs
    line: Line  # an input or a settle, with the recording's numbers for replicas
    is_after: bool = False  # otherwise it goes just before that input


# Where the orderings come from, unless they are listed: from the order of the recorded events, or
# from what the inputs were written to wait for. derive/own_words.py has the last two.
Style = Literal["recorded", "written", "tight"]


class Subsequence(Struct, frozen=True, cache_hash=True):
    """A shortened trace: the inputs, switches and timing constraints that one replay keeps.

    With the trace and the controller's build, it determines the replay. Inputs have their numbers
    in the original trace, and every tuple is sorted, so that equal selections have equal hashes.
    """

    inputs: tuple[int, ...]
    orderings: tuple[Edge, ...] | None = None  # None is all that the recording gives for the inputs
    gaps: tuple[Gap, ...] = ()
    switches: tuple[int, ...] | None = None  # None keeps the whole topology
    rewrites: tuple[tuple[int, Line], ...] = ()  # lines that go in instead of the recorded ones
    added: tuple[Edge, ...] = ()  # on top of the orderings
    starts: tuple[HostStart, ...] = ()  # hosts that begin where pruned moves had put them
    # The controller's seeds that it names. Each replay draws the others afresh. None names all,
    # as they were recorded.
    seeds: tuple[Seed, ...] | None = None
    style: Style = "recorded"
    extras: tuple[Extra, ...] = ()
    # It is played for up to `repeat` rounds on one controller, the first in this variant and each
    # further one in the next. trace/scenarios/rounds.py says what a variant changes.
    variant: int = 0
    repeat: int = 1
    overlaps: bool = False  # bursts far from the violation go in together (derive/overlap.py)

    @property
    def opening(self) -> Line:
        """The first step of the scenario for this replay.

        It names the switches that are kept, and the ports at which hosts start.
        """
        return Line("settle", only=self.switches or (), starts=self.starts)

    @property
    def is_forced(self) -> bool:
        """Whether it has inputs that the recording lacks. A move to another port is none."""
        return bool(self.extras) or any(line.do != "host-move" for _, line in self.rewrites)

    def identity(self, stored: Mapping[str, object] | None = None) -> str:
        """A hash of this shortened trace, under which the search records its replays and its
        verdict.

        Another version of Winnow may have encoded a field otherwise. To get the hash that it got,
        give that field in `stored`, with the bytes that it wrote (`msgspec.Raw`).
        """
        fields = _as_plain_data(replace(self, rewrites=(), extras=()))
        # A wait that was given as an int would be a float once it had been sent somewhere.
        extras = msgspec.msgpack.decode(msgspec.msgpack.encode(self.extras), type=list[Extra])
        fields["rewrites"] = [(at, _encoded_for_hashing(line)) for at, line in self.rewrites]
        # A field that is gone keeps its place, so that the identities in stored logs still hold.
        fields |= {
            "longest_ending_s": None,
            **{key: fields.pop(key) for key in ("starts", "seeds")},
            **(stored or {}),
            "extras": [(each.beside, format_line(each.line), each.is_after) for each in extras],
        }
        # A result from before these fields came keeps its identity.
        for name in ("seeds", "style", "extras", "variant", "repeat", "overlaps"):
            if getattr(self, name) == getattr(_PLAIN, name):
                del fields[name]
        return hashlib.sha256(msgspec.msgpack.encode(fields)).hexdigest()[:32]


_PLAIN = Subsequence(())


def _as_plain_data(record: Struct) -> dict[str, object]:
    """The encoder gives a record a longer header once its class has 16 fields, set or not.

    Plain data has no class, so a new field of a selector does not change the hashes in stored logs.
    """
    return msgspec.msgpack.decode(msgspec.msgpack.encode(record), type=dict[str, object])


def _encoded_for_hashing(line: Line) -> msgspec.Raw:
    """Encodes a rewritten input so that it always gives the same bytes.

    Each wait of zero is replaced by the very object that is the field's default. The encoder leaves
    a field out only if it is that object, so a copied 0.0 would give another hash. The input's own
    wait has no effect on a replay, and is dropped.
    """
    no_wait_s = Ordering().wait_s
    orderings = tuple(replace(each, wait_s=each.wait_s or no_wait_s) for each in line.orderings)
    fields = _as_plain_data(replace(line, wait_s=SETTLE.wait_s, orderings=orderings))
    # A line has always had the longer header.
    pairs = (msgspec.msgpack.encode(part) for pair in fields.items() for part in pair)
    return msgspec.Raw(b"\xde" + len(fields).to_bytes(2) + b"".join(pairs))


class Tally(Struct, frozen=True):
    """Counts how closely a replay followed its recording: the awaited events that came, those that
    did not, and the `drop` and `hold` inputs that caught a message.
    """

    matched: int = 0  # a line waited for it, and it came
    given_up: int = 0
    caught: int = 0  # drops and holds that met a message
    # The rest is for the check of a fix, and is given only for the replay of a whole trace.
    traps_sprung: tuple[int, ...] = ()  # the numbers of the first of those drops and holds
    orderings_met: tuple[str, ...] = ()  # the first that met their events, each as "LINE.PLACE"
    delivered: int = 0  # the most frames between hosts that the tables delivered at any settle
    failed_inputs: tuple[int, ...] = ()  # the numbers of the first whose commands failed
    unwaited_s: float = 0.0  # what was left of the last wait, if the plan had it cut short
    slip_s: float = 0.0  # of a result's neighbour: the error of its delays; see slip.py


class Phases(Struct, frozen=True):
    """How the real seconds of one replay divide among its phases."""

    plan_s: float
    startup_s: float  # until the network had first settled
    inputs_s: float  # until the last input was in
    ending_s: float  # until the outcome was known: for a hit, mostly `grace`
    teardown_s: float


ANOTHER_BUG = "it is another bug with the same violation"
ON_THE_WAY = "on the way, another violation came"
UNFAIR_EARLIER = "on the way, it had something that the target does not claim to survive"
_STORED_UNFAIR = "two moves of a host raced"


class Attempt(Struct, frozen=True):
    """The outcome of one replay of a whole or shortened trace, on a freshly started controller."""

    outcome: Literal["reproduced", "missed", "inconclusive"]
    subsequence: str  # its identity
    run_id: str = ""  # as in the header of its log
    reason: str = ""  # why it is inconclusive, or where a miss first left the recording
    violation: Violation | None = None  # unless reproduced, this is a finding of its own
    seconds: float = 0.0  # real ones, as those of its phases are
    cpu_s: float = 0.0  # Winnow's and the controller's
    # How many edges were in force in one round, with its gaps, its extra lines and their waits.
    orderings: int = 0
    # Of a hit, those edges less the gaps; None if there are more than MAX_LISTED_EDGES.
    edges: tuple[Edge, ...] | None = None
    binding: tuple[int, ...] = ()  # indices into `edges`: those that made something wait
    has_run: bool = True  # False if the controller did not start, or flooded; it then has no log
    # Other programs took its cores, so badly that no miss would have counted. A hit may have this.
    was_starved: bool = False
    tally: Tally = msgspec.field(default_factory=Tally)
    phases: Phases | None = None
    late_s: float | None = None  # of a hit: from the last input until the violation first showed
    history: History | None = None  # of a small candidate: which messages its inputs caused
    diagnosis: Diagnosis | None = None  # of a hit
    skipped_s: float = 0.0  # the idle time that was skipped, on top of `seconds`; 0 in real time
    # Why it is inconclusive. If none is given, the replay counts as lost.
    cause: Reason | None = None
    # A violation that it saw, but that the machine's trouble may have caused.
    doubted_violation: Violation | None = None
    # The target's own that never had anything to judge, and the recorded violation's if it was not
    # checked after the inputs that led to that.
    idle_invariants: tuple[str, ...] = ()
    # Of a hit on a farm: other machines have tried, and only this one reproduces the bug.
    is_unconfirmed: bool = False
    is_played_out: bool = False  # it met another violation, and yet went on to its end
    # How many rounds it began. Any violation came in the last, or as the one before was undone.
    rounds: int = 1
    undoing: int = 0  # how many inputs it takes to undo a round
    has_recorded_mishap: bool = False  # of a hit. That says more than its diagnosis does
    on_the_way: tuple[Violation, ...] = ()  # of a hit of a result's neighbour: others before it
    finding: Diagnosis | None = None  # of a small candidate that has missed, for its own violation
    road: str = ""  # its inputs in words, if either diagnosis needs those to name a bug
    # Stored replays may have these two in place of `cause`. They are unset once decoded.
    _old_blame: bool | UnsetType = msgspec.field(default=UNSET, name="is_controllers_doing")
    _old_flood: bool | UnsetType = msgspec.field(default=UNSET, name="has_flooded")

    def __post_init__(self) -> None:
        if self._old_blame is True:
            cause = Reason.UNEXPLAINED if self.has_run else Reason.FAILED_START
            force_setattr(self, "cause", Reason.FLOOD if self._old_flood is True else cause)
        force_setattr(self, "_old_blame", UNSET)
        force_setattr(self, "_old_flood", UNSET)

    @property
    def run_outcome(self) -> RunOutcome:
        """How it ended as a run, whichever violation it was looking for."""
        if self.violation or self.outcome == "reproduced":
            return RunOutcome(Reason.VIOLATION)
        if self.doubted_violation:
            return RunOutcome(Reason.UNCONFIRMED, self.reason)
        if self.cause or self.outcome == "inconclusive":
            return RunOutcome(self.cause or Reason.TESTBED_FAILED, self.reason)
        return CLEAN

    @property
    def is_tainted(self) -> bool:
        """Whether it is a hit that carried on past another violation, or that a correct build might
        have failed too. Such a hit guides the cuts of a long trace, and certifies nothing.
        """
        return self.reason.startswith((ON_THE_WAY, UNFAIR_EARLIER, _STORED_UNFAIR))

    @property
    def is_unknown(self) -> bool:
        """Whether it could not be judged, for a cause that may lie in the build."""
        return self.cause is not None and self.cause.ending == "unknown"

    @property
    def has_run_short(self) -> bool:
        """Whether it lacked CPU, room or time, which another try may have."""
        return self.cause in (Reason.SHORT_OF_CPU, Reason.DISK_FULL, Reason.OVER_LIMIT)

    @property
    def is_miss_without_log(self) -> bool:
        """Whether it counts against a certificate, although another replay must take its place."""
        return self.cause in (Reason.FLOOD, Reason.OVERDUE)

    @property
    def is_spoilt(self) -> bool:
        """Whether it proves nothing about the trace: the machine or Winnow kept it from a verdict,
        or the controller did not start. Any other inconclusive replay had its fair chance to
        reproduce the bug, and did not.
        """
        has_started = self.has_run or self.is_miss_without_log
        was_short = self.was_starved or self.has_run_short
        had_its_chance = self.is_unknown and has_started and not was_short
        return self.outcome == "inconclusive" and not had_its_chance


def verdict_on_replays(attempts: Iterable[Attempt]) -> Verdict:
    """Any number may be lost, since the user chose how many to make, and is told of those."""
    return OutcomeTally.of(each.run_outcome for each in attempts).verdict(allowed_lost_share=1)


def for_a_batch(attempt: Attempt) -> Attempt:
    """Returns a replay's outcome as it counts towards the five replays that certify a result.

    It is made inconclusive if the replay skipped idle time, or was short of CPU. A replay that does
    not reproduce the bug on an overloaded machine is always discarded. So one that does must be
    too, or the stated rate would be too high. For the same reason, a replay is a miss if the
    controller itself kept it from a verdict: a user who replays the result will meet that too.
    So it is if it is tainted, since the exported scenario may fail for another reason.
    """
    if attempt.skipped_s:
        return replace(attempt, outcome="inconclusive", reason="it did not run in real time")
    if attempt.was_starved and attempt.outcome == "reproduced":
        reason = "it reproduced, but on a machine so overloaded that a miss would not have counted"
        return replace(attempt, outcome="inconclusive", reason=reason)
    if attempt.is_tainted:
        return replace(attempt, outcome="missed", violation=None)
    if attempt.outcome == "inconclusive" and attempt.has_run and not attempt.is_spoilt:
        return replace(attempt, outcome="missed")
    return attempt
