"""The contents of a trace: a header, the records of one run in the order of time, and a summary.

A record is identified by its position in the trace. The `cause` of a message or a state change is
the position of the last message that its process had received. Those links, with the order of the
records at each switch and replica, give the happens-before order of the run.
"""

from collections.abc import Sequence
from enum import IntEnum
from typing import Literal

from msgspec import Struct

from winnow.builds.records import UnfrozenFiles
from winnow.trace.commands import CommandFate
from winnow.trace.outcome import CLEAN, EXCUSES, Reason, RunOutcome, Trouble
from winnow.trace.scenarios.lines import Line
from winnow.trace.seeds import Seed, steering_seed_in
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Topology
from winnow.trace.violation import Violation

# One integer names either end of a message: a switch by its datapath id, and replica N as ~N.
# Machines that are not replicas, such as OVN's chassis, are numbered after the last replica.
Node = int

NO_CAUSE = -1

Clock = Literal["real", "skipping"]


class Fate(IntEnum):
    DELIVERED = 0
    HELD = 1  # a later Outcome says what became of it
    LOST = 2


class MessageRoute(Struct, array_like=True, gc=False, frozen=True):
    """Says which connection between two of the target's processes carried a message. Messages keep
    their order only within one connection.
    """

    channel: str  # the name of the port that was called
    sender: str  # this and `receiver` are names of processes, on the message's two nodes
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
    # What the framing knows about it that its bytes do not show, as in "DATA /etcdserverpb.KV/Txn".
    label: str = ""


class Outcome(_Record, tag=1, frozen=True):
    """Records whether a message that Winnow had held back was delivered in the end, or lost."""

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
    took_us: int = 0  # how long applying it took, which is long only if it runs a command
    leaders: tuple[tuple[str, int], ...] = ()  # which replica held each of the target's roles


class Caught(_Record, tag=4, frozen=True):
    """Records which message a `drop` or `hold` input acted on.

    Such an input waits for the next message that matches its pattern.
    """

    input_number: int
    message: int


class Settle(_Record, tag=5, frozen=True):
    """Winnow has finished waiting for the network to become quiet. The first of these records in a
    trace marks the end of the controller's start-up.
    """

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
    seed: int | None = None  # the seed of the fuzzer
    seeds: tuple[Seed, ...] = ()  # the seeds that the controller was started with
    opening: Line | None = None  # a scenario's first line, if it named switches, ports or seeds
    # Whether the run looks for a deadlock before it cuts a replica off. That can delay the fault,
    # so a replay does it only if its recording did.
    probes_before_faults: bool = False
    # Whether hosts' real frames are judged, and sent again until they arrive. A replay does so only
    # if its recording did.
    follows_real_frames: bool = False
    # Whether programs are made to send each line of their stdout at once. That can change the last
    # lines by which a crash is known, so a replay does it only if its recording did.
    flushes_lines: bool = False
    # Whether a replica is probed before it is cut off even while another fault is in force.
    probes_during_faults: bool = False
    # Whether a fault in any process of a command is a crash, and not only the command's own exit.
    # A replay counts that only if its recording did.
    sees_children_die: bool = False
    # Whether each machine has a TMPDIR of its own. In a replay it has if it had in the recording.
    parts_temporary_files: bool = False
    # Whether the failing exit of a child that serves its command's port is a crash, likewise.
    sees_servers_fail: bool = False

    @property
    def is_steered_by_the_fuzzer(self) -> bool:
        """A scenario that names the seed has asked for it, so its failure is taken as it is."""
        return self.made_by == "fuzz" and steering_seed_in(self.seeds) is not None


class Summary(Struct, frozen=True):
    events: int  # messages, state changes and inputs
    inputs: int
    seconds: float
    startup_s: float
    quiet_s: float  # the controller's batching delay, as learned by the end of the run
    violation: Violation | None = None
    warnings: tuple[str, ...] = ()
    log_tails: tuple[str, ...] = ()  # the end of each replica's output
    obstacle: RunOutcome | None = None  # the first thing that kept the run from being judged
    trouble: Trouble | None = None  # of the machine, if it may have caused the violation
    failed_inputs: tuple[int, ...] = ()  # those whose commands failed, by number
    late_violation_s: float | None = None  # when the violation came, if all had seemed sound before
    skipped_s: float = 0.0  # the part of `seconds` that was idle, and took no real time
    why_real_time: str = ""  # why idle time could not be skipped, if it could not
    speed: float = 1.0  # an old trace's `speed`, by which its times have been multiplied
    # Those that never had anything to judge, or were never checked after an input.
    idle_invariants: tuple[str, ...] = ()
    crash_rules: int = 0  # the version of the rules by which a crash was named (see crashes.py)
    frozen_s: float = 0.0  # for how long Winnow had no core, and passed no heartbeat on
    # The violation came after the ECHO_REQUEST that looks for a deadlock, either at the end of the
    # run or before a fault that then never went in.
    follows_probe: bool = False
    # In the second case, the number of the first input of that fault's group, which followed it.
    probed_before: int | None = None
    commands: tuple[tuple[str, CommandFate], ...] = ()  # by the name of the input
    unfrozen: UnfrozenFiles | None = None  # a failing recording's target gets these, once saved
    # Of two hosts whose path no input had touched. None if the run did not measure it.
    longest_outage_s: float | None = None
    ran_only_old_build: bool = False  # its replicas began as an old build, and none was upgraded
    # A scenario's inputs that were still to come before its next settle, when the violation came.
    unplayed: tuple[Line, ...] | None = None

    @property
    def outcome(self) -> RunOutcome:
        """How the run ended. A violation outweighs any obstacle. But it is not blamed on the
        build if Winnow or the machine may have caused it.
        """
        if self.violation is None:
            return self.obstacle or CLEAN
        is_at_start = self.violation.after_input is None
        if self.trouble and self.is_excused:
            reason, why = self.trouble.reason, self.trouble.detail
            why = f"the controller exited when {why}" if reason is Reason.OUT_OF_MEMORY else why
            return RunOutcome(reason, why, is_at_start, self.trouble)
        if self.trouble:
            why = f"{self.trouble.detail}, which may have caused the violation"
            return RunOutcome(Reason.UNCONFIRMED, why, is_at_start, self.trouble)
        return RunOutcome(Reason.VIOLATION, is_at_start=is_at_start)

    @property
    def is_excused(self) -> bool:
        """Whether a violation has no verdict for a reason that a calmer machine would not end."""
        return self.trouble is not None and self.trouble.reason in EXCUSES

    @property
    def unjudged(self) -> str:
        """The obstacle in words, or ""."""
        return self.obstacle.detail if self.obstacle else ""

    @property
    def doubt(self) -> str:
        """The trouble in words, or ""."""
        return self.trouble.detail if self.trouble else ""

    @property
    def clock(self) -> Clock:
        return "skipping" if self.skipped_s else "real"


class Trace(Struct, frozen=True):
    header: Header
    records: Sequence[Record]
    summary: Summary
    # Named parts that later layers add, such as a replay's report or a result's certificate.
    attachments: dict[str, bytes] = {}
