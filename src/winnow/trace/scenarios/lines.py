"""The lines of a scenario: inputs, and the settles between them. kinds.py describes each kind."""

from typing import Literal, get_args

from msgspec import Struct

from winnow.trace.seeds import Seed
from winnow.trace.topologies.topology import HostStart, Topology

Action = Literal[
    "link-down",
    "link-up",
    "switch-down",
    "switch-up",
    "port-down",
    "port-up",
    "controller-crash",
    "controller-start",
    "controller-pause",
    "controller-resume",
    "controller-wipe",
    "partition",
    "heal",
    "channel-down",
    "channel-up",
    "channel-reset",
    "channel-slow",
    "channel-restore",
    "drop",
    "hold",
    "release",
    "host-move",
    "host-send",
    "run",
    "apply",
    "undo",
    "invoke",
    "settle",
]
ACTIONS: tuple[Action, ...] = get_args(Action)

Direction = Literal["to-switch", "to-controller"]
# Of a one-way fault, as seen from its replica: what it sends, or what it is sent.
Way = Literal["out", "in"]

# A number, "master", "backup", or a name that an earlier line gave with "as".
ReplicaName = int | str

# Messages of one kind that follow each other as closely as this were sent in one go: a *wave*.
WAVE_S = 0.0015


def role_names(role: str | None) -> tuple[str, str, str]:
    """What the holder of a role and two others are called. None is the master of the switches."""
    if role is None:
        return "master", "backup", "other"
    return role, f"backup of {role}", f"other of {role}"


class Selector(Struct, frozen=True, omit_defaults=True):
    """Names messages, or a state change. A field that is None matches anything."""

    switch: int | None = None
    direction: Direction | None = None
    type: str | None = None
    replica: ReplicaName | None = None
    sender: ReplicaName | None = None  # "from" in a file
    receiver: ReplicaName | None = None  # "to" in a file
    contains: str | None = None
    state: str | None = None
    channel: str | None = None  # the name of one of the target's ports
    subtype: str | None = None  # "down" for a PORT_STATUS, "delete" for a FLOW_MOD
    hex: str | None = None  # bytes that the message contains
    offset: int | None = None  # where, if not anywhere
    # Leaves out the earlier ones on each channel. A wave counts once. Not for a drop or a hold.
    nth: int | None = None
    # These tell a call from its answer within one replica. "from_process" and "to_process".
    sender_process: str | None = None
    receiver_process: str | None = None


class Ordering(Struct, frozen=True, omit_defaults=True):
    """One thing goes before another. A line carries it, and stands for the side that is None.

    Ordering(first=UPDATE)              the line waits until an update has been sent
    Ordering(then=ACK)                  every ack waits until the line is in
    Ordering(first=VOTE, then=ACK)      every ack waits until a vote has been delivered
    Ordering(wait_s=2, since=3)         the line goes in 2 s after the third line before it
    """

    first: Selector | None = None
    then: Selector | None = None
    wait_s: float = 0.0
    since: int = 1  # events and time are counted from so many lines before this one
    # How long the controller may sit idle before the ordering is given up. None is `grace`.
    within_s: float | None = None


class Line(Struct, frozen=True, omit_defaults=True):
    do: Action
    a: int | None = None
    b: int | None = None
    switch: int | None = None
    port: int | None = None
    replica: ReplicaName | None = None
    host: str | None = None
    to: str | None = None
    command: tuple[str, ...] = ()
    selector: Selector | None = None  # of a drop, a hold or a release
    alias: str | None = None  # "as" in a file
    id: str | None = None
    wait_s: float = 0.0
    after: Selector | None = None
    within_s: float | None = None  # how long to wait for `after`, if not the whole grace
    # These narrow a fault of a replica. Left out, each means "all".
    process: str | None = None
    peer: ReplicaName | None = None
    way: Way | None = None
    channel: str | None = None  # the name of one of the target's ports
    delay_s: float | None = None  # of a slow channel; "delay" in a file
    # Of an input that the target declares. The arguments are sorted, and are "with" in a file.
    name: str | None = None
    arguments: tuple[tuple[str, str], ...] | None = None
    orderings: tuple[Ordering, ...] = ()  # "order" in a file
    # Of a scenario's opening settle: the switches that it runs on, and hosts that start elsewhere.
    only: tuple[int, ...] = ()
    starts: tuple[HostStart, ...] = ()
    seeds: tuple[Seed, ...] = ()  # of the opening settle too: those that are not drawn afresh
    # Of a settle: the controller's batching delay, if it is not to be learned. "quiet" in a file.
    quiet_s: float | None = None

    @property
    def is_opening(self) -> bool:
        return bool(self.only or self.starts or self.seeds)

    def network_of(self, topology: Topology) -> Topology:
        """That a scenario runs on, if it opens with this line."""
        topology = topology.with_hosts_at(self.starts)
        return topology.restricted_to(frozenset(self.only)) if self.only else topology


SETTLE = Line("settle")
