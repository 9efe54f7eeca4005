"""What a worker asks of its sandboxed child, over the child's standard input and output.

The child runs a trace's author's code, so the worker trusts nothing that it answers, and gives it
bytes, never a path.
"""

import struct

import msgspec
from msgspec import Struct

from winnow.farm.jobs import Campaign, CampaignPlan
from winnow.farm.messages import Audit
from winnow.minimize.entries import Certificate
from winnow.minimize.outline import Outline
from winnow.night.shift import Lesson
from winnow.replay.attempt import Attempt, Subsequence
from winnow.trace.blocks import MAX_FILE_BYTES
from winnow.trace.targets.target import Target

LENGTH = struct.Struct(">I")
MAX_ANSWER_BYTES = MAX_FILE_BYTES + 2**20


class _TaggedRequest(Struct, frozen=True, tag=True):
    pass


class Greet(_TaggedRequest, frozen=True):
    """Only answer, to show that the imports are done."""


class Load(_TaggedRequest, frozen=True):
    """Do all that comes before a replay, so that it can start the moment it is permitted."""

    trace: bytes
    study: bytes | None
    target: Target | None = None  # in place of the one that the trace carries


class SurveyTrace(_TaggedRequest, frozen=True, tag="Survey"):
    """Give the loaded trace's outline, and its study."""


class RunAttempt(_TaggedRequest, frozen=True):
    subsequence: Subsequence | None  # None for the whole trace
    keep_log: bool
    start_by_s: float  # on the monotonic clock
    real_time: bool = False


class BuildResult(_TaggedRequest, frozen=True):
    certificate: Certificate
    logs: dict[int, bytes]


class CheckFile(_TaggedRequest, frozen=True):
    """Complain unless the file bears out what `audit` says of it."""

    audit: Audit
    trace: bytes
    file: bytes
    target: Target | None = None  # that a log must be of, in place of the trace's own


class RunFuzzer(_TaggedRequest, frozen=True):
    plan: CampaignPlan
    seed: int
    events: int


class WorkShift(_TaggedRequest, frozen=True):
    plan: CampaignPlan
    campaign: Campaign
    book: bytes | None  # packed
    seconds: float
    is_one_run: bool


class Abort(_TaggedRequest, frozen=True):
    """Cuts short the request at hand, if there is one. It has no answer of its own."""


ChildRequest = (
    Greet
    | Load
    | SurveyTrace
    | RunAttempt
    | BuildResult
    | CheckFile
    | RunFuzzer
    | WorkShift
    | Abort
)


class ChildAnswer(Struct, frozen=True, omit_defaults=True):
    outline: Outline | None = None
    attempt: Attempt | None = None
    file: bytes | None = None  # a study, a log, a result or a failing trace
    shape: str = ""  # of a result
    explanation: bytes = b""
    events: int = 0
    lesson: Lesson | None = None
    more_traces: tuple[bytes, ...] = ()  # of a shift's runs that failed at the same time
    clean_trace: bytes | None = None  # of a single run with no violation
    unjudged: str = ""
    complaint: str | None = None  # of the trace, the target or the controller
    was_cut_short: bool = False


def frame(message: ChildRequest | ChildAnswer) -> bytearray:
    framed = bytearray(LENGTH.size)
    msgspec.msgpack.Encoder().encode_into(message, framed, LENGTH.size)
    LENGTH.pack_into(framed, 0, len(framed) - LENGTH.size)
    return framed
