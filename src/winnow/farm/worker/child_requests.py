"""What a worker asks of its sandboxed child, over the child's standard input and output.

The child runs a trace's author's code, so the worker trusts nothing that it answers, and gives it
bytes, never a path.
"""

import struct
from functools import reduce
from operator import or_
from typing import Any

import msgspec
from msgspec import Struct

from winnow.farm.messages import Audit
from winnow.farm.model.jobs import Campaign, CampaignPlan
from winnow.minimize.entries import Certificate
from winnow.minimize.outline import Outline
from winnow.night.counts import ShiftCounts
from winnow.replay.attempt import Attempt, Subsequence
from winnow.trace.blocks import MAX_FILE_BYTES
from winnow.trace.outcome import CLEAN, RunOutcome
from winnow.trace.slim import files_named_by
from winnow.trace.targets.target import Target

LENGTH = struct.Struct(">I")
# The child sends this before its answer, as soon as a fuzzing run has met a violation.
VIOLATION_NOTICE = LENGTH.pack(0)
OUTPUT_FILE = "out"  # in its temporary folder. A run's trace appears there once it is complete
MAX_ANSWER_BYTES = MAX_FILE_BYTES + 2**20


class ChildRequest(Struct, frozen=True, tag=True):
    """The base class of the requests that a worker sends to its sandboxed child process."""


class Greet(ChildRequest, frozen=True):
    """Asks for an empty answer, which shows that the child has started and is alive."""


class Load(ChildRequest, frozen=True):
    """Parses a trace and prepares its replays, so that one can start the moment it is permitted."""

    trace: bytes
    study: bytes | None
    target: Target | None = None  # in place of the one that the trace carries


class SurveyTrace(ChildRequest, frozen=True, tag="Survey"):
    """Asks the child to analyse the loaded trace, once for the whole job.

    The answer has a summary of the trace's inputs, which the minimizer works from. It also has what
    replays need to know about the whole recording, so that other workers can load that and skip the
    analysis.
    """


class RunAttempt(ChildRequest, frozen=True):
    """Replays the loaded trace once, unless `start_by_s` has passed."""

    subsequence: Subsequence | None  # None for the whole trace
    keep_log: bool
    start_by_s: float  # on the monotonic clock
    real_time: bool = False
    has_rival: bool = False
    keeps_evidence: bool = False


class BuildResult(ChildRequest, frozen=True):
    """Asks the child to make a minimized trace's file, from the replays that certified it."""

    certificate: Certificate
    logs: dict[int, bytes]


class CheckFile(ChildRequest, frozen=True):
    """Asks the child to check a file that another worker made.

    The child answers with a complaint unless the file shows what that worker claimed, which is in
    `audit`. For a replay's log, it must have loaded the trace.
    """

    audit: Audit
    trace: bytes
    file: bytes
    logs: dict[int, bytes] = {}  # that a result must be made of


class RunFuzzer(ChildRequest, frozen=True):
    """Asks the child for a single fuzzing run, which ends after `events` events or at
    a violation.
    """

    plan: CampaignPlan
    seed: int
    events: int
    is_control: bool = False  # it only has to start, so its invariants need judge nothing


class WorkShift(ChildRequest, frozen=True):
    """Asks the child to begin fuzzing, run after run for `seconds`, as part of an overnight job.

    The child answers after its first run. Each further run is asked for with NextRun.
    """

    plan: CampaignPlan
    campaign: Campaign
    book: bytes | None  # what the night has learned so far: a packed night.book.Book
    seconds: float
    is_one_run: bool
    runs_made: int = 0  # of this shift, by other children


class NextRun(ChildRequest, frozen=True):
    """Asks the child for the next fuzzing run after a WorkShift request.

    The answer has the run's trace if it failed, and the counts of all runs so far.
    """


class Abort(ChildRequest, frozen=True):
    """Stops the replay that is running, if there is one. It gets no answer of its own."""


# msgspec decodes a request by its tag, and so needs to be told of every kind.
AnyRequest: Any = reduce(or_, ChildRequest.__subclasses__())


class ChildAnswer(Struct, frozen=True, omit_defaults=True):
    outline: Outline | None = None
    attempt: Attempt | None = None  # None if the replay was aborted, or its permit had expired
    file: bytes | None = None  # a study, a log, a result or a failing trace
    shape: str = ""  # of a result
    explanation: bytes = b""
    events: int = 0
    lesson: ShiftCounts | None = None
    has_more_runs: bool = False  # the shift has not ended
    outcome: RunOutcome = CLEAN  # of a fuzzing run
    trace: bytes | None = None  # of a single clean run, or of one that could not be judged
    complaint: str | None = None  # what is wrong with the trace or the target

    def __post_init__(self) -> None:
        # A team's own code runs in the child, and a slim trace could name another team's file.
        if any(files_named_by(each or b"") for each in (self.file, self.explanation, self.trace)):
            raise ValueError("only the worker may cut a part out of a file")


def frame(message: ChildRequest | ChildAnswer) -> bytearray:
    framed = bytearray(LENGTH.size)
    msgspec.msgpack.Encoder().encode_into(message, framed, LENGTH.size)
    LENGTH.pack_into(framed, 0, len(framed) - LENGTH.size)
    return framed
