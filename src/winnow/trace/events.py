"""What a trace holds: a header, the records of one run in the order of time, and a summary.

A record is known by its position in the trace. The causal order is the order of sends and
deliveries at each node, joined by the messages; a record's `cause` is the latest thing that had
reached the process that sent it.
"""

from collections.abc import Sequence
from enum import IntEnum
from typing import Literal

from msgspec import Struct

from winnow.trace.scenarios.lines import Line
from winnow.trace.seeds import Seed
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Topology
from winnow.trace.violation import Violation

# A switch is its datapath id, and replica N is ~N, so that one integer names either.
# A machine that is no replica, such as a chassis, counts on from the last replica.
Node = int

NO_CAUSE = -1

Clock = Literal["real", "skipping"]


class Fate(IntEnum):
    DELIVERED = 0
    HELD = 1  # a later Outcome says what became of it
    LOST = 2


class MessageRoute(Struct, array_like=True, gc=False, frozen=True):
    """Which of the target's own connections a message took. Order holds within one only."""

    channel: str  # the name of the port that was called
    sender: str  # names of processes. The message's nodes say whose they are
    receiver: str
    connection: int  # numbered from 0 in the order in which they were made
    is_reply: bool  # it goes from the process that was called to the one that called


class _Record(Struct, array_like=True, gc=False, frozen=True):
    time_us: int  # since the run began, on the controller's clock as all times in a trace are


class Message(_Record, tag=0, frozen=True, omit_defaults=True):
    """An OpenFlow message, or one between processes, at the moment when Winnow saw it sent.

    Between two processes of one replica, such as a controller and its store, `source` is `dest`.
    """

    source: Node
    dest: Node
    data: bytes  # as on the wire, framing included
    cause: int
    fate: Fate
    route: MessageRoute | None = None  # None for OpenFlow
    # What the framing knows of it and its bytes do not show, as in "DATA /etcdserverpb.KV/Txn".
    label: str = ""


class Outcome(_Record, tag=1, frozen=True):
    """A held message went on, or was lost."""

    message: int
    fate: Fate


class StateChange(_Record, tag=2, frozen=True):
    replica: int
    name: str
    groups: tuple[tuple[str, str], ...]
    cause: int
    process: str = ""


class Input(_Record, tag=3, frozen=True):
    number: int  # from 0. In a replay's log, its number in the trace that was replayed
    line: Line  # with every replica given by number
    master: int | None  # the replica that was master of the most switches just before
    changed: bool  # False if it did nothing, like the link-up of a live link
    took_us: int = 0  # until the next line could begin to wait. A command takes its time
    leaders: tuple[tuple[str, int], ...] = ()  # who held each role that the target's states name


class Caught(_Record, tag=4, frozen=True):
    """A drop or a hold met its message."""

    input_number: int
    message: int


class Settle(_Record, tag=5, frozen=True):
    """A settle has ended. The first one of a trace ends the start-up."""

    line: Line
    began_us: int
    master: int | None


class Connection(_Record, tag=6, frozen=True):
    """A switch's connection to a replica opened or closed."""

    switch: int
    replica: int
    is_open: bool


Record = Message | Outcome | StateChange | Input | Caught | Settle | Connection


class Header(Struct, frozen=True):
    run_id: str  # random, so that two runs can be told apart
    made_by: Literal["record", "fuzz", "replay"]
    started_unix_s: float
    target: Target
    topology: Topology
    seed: int | None = None  # the fuzzer's
    seeds: tuple[Seed, ...] = ()  # the controller's


class Summary(Struct, frozen=True):
    events: int  # messages, state changes and inputs
    inputs: int
    seconds: float
    startup_s: float
    quiet_s: float  # the controller's batching delay, as learned by the end of the run
    violation: Violation | None = None
    warnings: tuple[str, ...] = ()
    log_tails: tuple[str, ...] = ()  # the end of each replica's output
    doubt: str = ""  # why the violation may be the work of a starved machine, if it may
    unjudged: str = ""  # why a settle came to no verdict, so that "no violation" proves nothing
    failed_inputs: tuple[int, ...] = ()  # those whose commands failed, by number
    late_violation_s: float | None = None  # when it came, if the network had seemed sound by then
    skipped_s: float = 0.0  # the part of `seconds` that was idle, and took no real time
    why_real_time: str = ""  # why no more was skipped, though that was asked for
    speed: float = 1.0  # that an old trace's target had. Its times have been multiplied by it

    @property
    def clock(self) -> Clock:
        return "skipping" if self.skipped_s else "real"


class Trace(Struct, frozen=True):
    header: Header
    records: Sequence[Record]
    summary: Summary
    # Named parts that later layers add, such as a replay's report or a result's certificate.
    attachments: dict[str, bytes] = {}
