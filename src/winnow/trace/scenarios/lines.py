"""The records for the lines of a scenario. A line is an input, such as a link failure, or a
*settle*, which waits until the network is quiet. kinds.py describes each kind of input.
"""

from collections.abc import Iterable
from typing import Literal, get_args

from msgspec import Struct

from winnow.trace.seeds import Seed
from winnow.trace.topologies.topology import HostStart, Topology

Action = Literal[
    "link-down",
    "link-silent",
    "link-lossy",
    "link-move",
    "link-up",
    "switch-down",
    "switch-power-loss",
    "switch-up",
    "switch-reorder",
    "switch-in-order",
    "port-down",
    "port-up",
    "controller-crash",
    "controller-stop",
    "controller-start",
    "controller-upgrade",
    "controller-pause",
    "controller-resume",
    "controller-wipe",
    "disk-full",
    "disk-free",
    "clock-jump",
    "clock-restore",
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
# The direction of a one-way fault: "out" is what its replica sends, and "in" what it receives.
# On a link, "out" is from `a` to `b`.
Way = Literal["out", "in"]

# A number, "master", "backup", or a name that an earlier line gave with "as".
ReplicaName = int | str

# Messages of one kind that follow each other as closely as this were sent in one go: a *wave*.
WAVE_S = 0.0015

LONGEST_JUMP_S = 1e9  # of a clock, either way
USUAL_LOSS_PERCENT = 50  # of a lossy link


# As the `timers` of a selector: those of every process of the target.
ALL_PROCESSES = "*"


def role_names(role: str | None) -> tuple[str, str, str]:
    """The three names by which a scenario can call replicas: one for the replica that holds a role,
    such as a store's leader, and two for replicas that do not.

    The role None is that of the switches' master. Its names are "master", "backup" and "other".
    """
    if role is None:
        return "master", "backup", "other"
    return role, f"backup of {role}", f"other of {role}"


class Selector(Struct, frozen=True, omit_defaults=True):
    """A pattern that matches some messages, or a state change. A field that is None matches
    anything.
    """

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
    offset: int | None = None  # the position at which the message must contain them
    # Matches only from the nth such message on each channel, counting a wave once. A drop or a hold
    # cannot have it.
    nth: int | None = None
    # The processes that send and receive the message, which are "from_process" and "to_process" in
    # a file. They tell a request from its reply when both stay within one replica.
    sender_process: str | None = None
    receiver_process: str | None = None
    timers: str | None = None  # names no event, but the timers of this process. Only for `then`


class Ordering(Struct, frozen=True, omit_defaults=True):
    """A rule that one event must happen before another. It belongs to a line of a scenario, and
    if `first` or `then` is None, that line's own input takes its place.

    Ordering(first=UPDATE)              the line waits until an update has been sent
    Ordering(then=ACK)                  every ack waits until the line is in
    Ordering(first=VOTE, then=ACK)      every ack waits until a vote has been delivered
    Ordering(wait_s=2, since=3)         the line goes in 2 s after the third line before it
    Ordering(first=WON, then=TIMERS)    the timer of WON's replica fires before those of the others
    Ordering(then=TIMERS, wait_s=2)     for 2 s, those timers are delayed
    """

    first: Selector | None = None
    then: Selector | None = None
    wait_s: float = 0.0
    since: int = 1  # events and time are counted from so many lines before this one
    # How long the controller may sit idle before the ordering is given up. None is `grace`.
    within_s: float | None = None

    @property
    def is_of_timers(self) -> bool:
        return bool(self.then and self.then.timers)

    @property
    def is_a_race(self) -> bool:
        """Whether this rule makes one message wait for another event, and so decides a race between
        them.
        """
        return bool(self.first and self.then) and not self.is_of_timers


class Part(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """Ties the replica numbers of a scenario to the part that one replica plays.

    Part(1, master_of=3) says that "replica 1" is whichever is master of switch 3 as a round begins.
    If that is replica 2, the scenario's 2 is the live 0, and its 0 is the live 1.
    """

    replica: int
    master_of: int | None = None  # a switch
    logged: str | None = None  # or else it is the replica that was the last to log this state


# A settle that has any of these is the first line of its scenario, and has no others.
OPENING_FIELDS = ("only", "starts", "seeds", "repeat", "variant", "part")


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
    # These limit a fault to one process, peer, direction or port of its replica. None means all of
    # them.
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
    seeds: tuple[Seed, ...] = ()  # of the opening settle: the seeds that are not drawn at random
    # Of a settle: how long the controller must be idle before it ends. If None, Winnow waits for as
    # long as it has seen the controller pause in the middle of its work. "quiet" in a file.
    quiet_s: float | None = None
    # Of the opening settle: the lines after it are played up to so many times (see rounds.py).
    repeat: int | None = None
    variant: int | None = None  # if given, that of the first round, and each round takes the next
    part: Part | None = None  # of the opening settle
    a_port: int | None = None  # picks one of several links between `a` and `b`. None means all
    by_s: float | None = None  # how far a clock jumps, backwards if negative; "by" in a file
    percent: int | None = None  # of its frames, which a lossy link loses

    @property
    def is_opening(self) -> bool:
        return any(getattr(self, name) not in ((), None) for name in OPENING_FIELDS)

    def network_of(self, topology: Topology) -> Topology:
        """The part of the topology that a scenario runs on, if this is the first line of its file.

        That line may leave switches out, and plug hosts in elsewhere.
        """
        topology = topology.with_hosts_at(self.starts)
        return topology.restricted_to(frozenset(self.only)) if self.only else topology

    def within(self, earlier: "Line | None") -> "Line | None":
        """The one first line that gives the network of this one, if it is applied to that of an
        `earlier` first line. None if neither changes the topology.
        """
        lines = (earlier or SETTLE, self)
        starts = tuple({each.host: each for line in lines for each in line.starts}.values())
        both = Line("settle", only=self.only or lines[0].only, starts=starts)
        return both if both.is_opening else None


SETTLE = Line("settle")


def orders_timers(lines: Iterable[Line]) -> bool:
    return any(each.is_of_timers for line in lines for each in line.orderings)
