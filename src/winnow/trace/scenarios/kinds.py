"""The table of all kinds of input, such as a link failure or a partition. The scenario parser, the
fuzzer, replay, the search and the reports all read it, so a new kind needs only a row here and an
effect in the testbed.

An example. The row for "partition" says that it needs a `replica`, may be narrowed by `peer`,
`way`, `process` and `channel`, and is undone by "heal". From that alone:

    cut = Line("partition", replica=0, peer=1, way="out")
    undo_of(cut)        ->  Line("heal", replica=0, peer=1, way="out")
    subject_of(cut)     ==  subject_of(undo_of(cut)), which is how the two are paired in a trace
    simpler_forms(cut)  ->  the plain partition of replica 0, then `cut` less one field at a time

RECIPES.md says how to add a kind.
"""

from collections.abc import Hashable, Iterable
from functools import partial
from typing import Any, Literal

from msgspec import Struct
from msgspec.structs import replace

from winnow.trace.scenarios.lines import Action, Line, orders_timers

# In `touched_by`, all replicas count as one thing, since they take over from each other.
REPLICAS = "replicas"

Hardship = Literal["upgrade", "half-open", "reordering", "disk-full", "clock-jump"]


class InputKind(Struct, frozen=True):
    """What the rest of Winnow needs to know about one kind of input."""

    words: str  # a sentence that describes such an input. words.py fills the braces in
    brief: str = ""  # the same in a few words, for the title of a bug
    # The fields of Line that it takes. An optional one narrows the input, as to one process.
    required: tuple[str, ...] = ()
    optional: tuple[str, ...] = ()
    has_selector: bool = False
    undone_by: Action | None = None
    # Other kinds that the search may try in its place, if they can take its fields.
    simpler: tuple[Action, ...] = ()
    # How often the fuzzer chooses it, unless the target says otherwise. 0 means only if the user
    # asks for it. A recovery has None, because it is never chosen without its failure.
    weight: float | None = None
    # No invariant is checked while a fault that lasts a "burst" is in force, so the fuzzer ends it
    # before the next settle. A "long" fault may stay in force through many settles.
    lasts: Literal["burst", "long"] = "long"
    # It takes its replica out of the majority. If that was the master, another must take over.
    cuts_off: bool = False
    # It may set off a timeout or an election in the controller.
    upsets: bool = False
    # Messages are delayed or lost while it is in force.
    delays: bool = False
    # It changes the data plane: which links, switches and ports work, or where a host is.
    rewires: bool = False
    # A process ends, or starts, or both.
    ends_process: bool = False
    starts_process: bool = False
    # The timekeeper carries it out, so the controller must be traced even in real time.
    needs_tracing: bool = False
    # What a diagnosis says was going on while it was in force, unless its effects say that.
    circumstance: Hardship | None = None
    # It can be played again in another round, once the round before has been undone.
    is_repeatable: bool = True
    # It is a rarer variety of this kind of fault. The fuzzer leaves it out where a target rules
    # that kind out, and draws it from a random stream of its own (see fuzz/varieties.py).
    variety_of: Action | None = None

    @property
    def disturbs(self) -> bool:
        """Whether it can keep a message or a frame from arriving in time."""
        return self.rewires or self.upsets or self.delays


_LONGEST_KIND = 300  # characters. A farm's record of a job holds a dozen such names
_BETWEEN_REPLICAS = ("process", "peer", "way", "channel")

_of_the_network = partial(InputKind, rewires=True)
_of_a_link = partial(
    _of_the_network, required=("a", "b"), optional=("a_port",), undone_by="link-up"
)
_of_a_replica = partial(InputKind, required=("replica",), upsets=True)
_of_a_process = partial(_of_a_replica, optional=("process",), cuts_off=True)
_of_a_message = partial(InputKind, has_selector=True, delays=True)
# The target's own [[input]] table says which of the optional fields such a line must have.
_DECLARED = ("replica", "switch", "host", "to", "arguments")
_declared = partial(InputKind, brief="{name}", required=("name",), optional=_DECLARED, upsets=True)

KINDS: dict[Action, InputKind] = {
    "link-down": _of_a_link("{link} goes down", "{link} down", weight=10),
    # These two find controllers that trust their ports alone. They are off because no controller
    # can notice them unless it probes its links. Give them a weight if yours claims to do that.
    # See journal/faults-of-real-switches-and-machines.md.
    "link-silent": _of_a_link(
        "{link} loses {frames}, and its ports stay up",
        "{link} silent",
        optional=("a_port", "way"),
        simpler=("link-down",),
        weight=0,
        variety_of="link-down",
    ),
    # No fabric can be relied on while a link loses frames at random, so it is judged afterwards.
    # It is off so that a stored seed draws the run that it always drew. A target with routers
    # should give it a weight. See journal/lossy-links.md.
    "link-lossy": _of_a_link(
        "{link} loses {percent}% of {frames}",
        "{link} lossy",
        optional=("a_port", "way", "percent"),
        simpler=("link-down", "link-silent"),
        weight=0,
        lasts="burst",
        upsets=True,
        variety_of="link-down",
    ),
    "link-move": _of_a_link(
        "{link} is unplugged from switch {b}, and plugged into port {switch}:{port}",
        "{link} moved",
        required=("a", "b", "switch", "port"),
        simpler=("link-down", "link-silent"),
        weight=0,
        variety_of="link-down",
    ),
    "switch-down": _of_the_network(
        "switch {switch} goes down", "{switch} down", ("switch",), undone_by="switch-up", weight=4
    ),
    "switch-power-loss": _of_the_network(
        "switch {switch} loses power, and its connections stay open",
        "{switch} loses power",
        required=("switch",),
        undone_by="switch-up",
        simpler=("switch-down",),
        weight=0.5,
        lasts="burst",
        circumstance="half-open",
        variety_of="switch-down",
    ),
    "switch-reorder": InputKind(
        "switch {switch} begins to carry out flow-mods backwards between barriers",
        "{switch} reorders",
        required=("switch",),
        undone_by="switch-in-order",
        weight=1,
        circumstance="reordering",
        variety_of="hold",
    ),
    "port-down": _of_the_network(
        "edge port {switch}:{port} goes down",
        "an edge port of {switch} down",
        required=("switch", "port"),
        undone_by="port-up",
        weight=1,
    ),
    "controller-crash": _of_a_process(
        "{replica} is killed",
        "{replica} killed",
        undone_by="controller-start",
        weight=2,
        ends_process=True,
    ),
    "controller-stop": _of_a_process(
        "{replica} is told to stop",
        "{replica} stopped",
        undone_by="controller-start",
        simpler=("controller-crash",),
        weight=0.2,
        ends_process=True,
        variety_of="controller-crash",
    ),
    # The fuzzer chooses it only for a target that has an old build. An old build need not be able
    # to read what a new one has stored, so no round can undo it.
    "controller-upgrade": _of_a_process(
        "{replica} is stopped, and starts as the new build",
        "{replica} upgraded",
        circumstance="upgrade",
        weight=2,
        ends_process=True,
        starts_process=True,
        is_repeatable=False,
    ),
    "controller-pause": _of_a_process(
        "{replica} is paused",
        "{replica} paused",
        undone_by="controller-resume",
        weight=1,
        delays=True,
    ),
    # Wipes find bugs in the recovery from an empty disk; that gain was not measured. They are off
    # because sound Raft and Paxos may fail if a member forgets its votes. Give them a weight if the
    # controller must survive that. See journal/faults-between-processes.md.
    "controller-wipe": _of_a_process(
        "{replica} restarts with an empty state folder",
        "{replica} wiped",
        simpler=("controller-crash",),
        weight=0,
        ends_process=True,
        starts_process=True,
    ),
    "disk-full": _of_a_process(
        "the disk of {replica} is full",
        "disk of {replica} full",
        undone_by="disk-free",
        circumstance="disk-full",
        simpler=("controller-crash",),
        weight=0.2,
        lasts="burst",
        needs_tracing=True,
        variety_of="controller-crash",
    ),
    "clock-jump": _of_a_replica(
        "the time of day of {replica} jumps {jump}",
        "clock of {replica} jumps",
        required=("replica", "by_s"),
        undone_by="clock-restore",
        circumstance="clock-jump",
        weight=0.2,
        needs_tracing=True,
        variety_of="controller-pause",
    ),
    "partition": _of_a_replica(
        "{replica} is cut off from {peers}",
        "{replica} cut off",
        optional=_BETWEEN_REPLICAS,
        undone_by="heal",
        weight=2,
        cuts_off=True,
        delays=True,
    ),
    "channel-down": InputKind(
        "the channel between switch {switch} and {replica} goes down",
        "channel of {switch} to {replica} down",
        required=("switch", "replica"),
        undone_by="channel-up",
        weight=3,
        lasts="burst",
        delays=True,
    ),
    "channel-reset": _of_a_replica(
        "{replica} loses its connections to {peers}",
        "connections of {replica} reset",
        optional=("process", "peer", "channel", "switch"),
        weight=0.5,
    ),
    "channel-slow": _of_a_replica(
        "messages take {delay} between {replica} and {peers}",
        "channels of {replica} slow",
        required=("replica", "delay_s"),
        optional=(*_BETWEEN_REPLICAS, "switch"),
        undone_by="channel-restore",
        simpler=("partition", "channel-down"),
        weight=0.5,
        lasts="burst",
        delays=True,
    ),
    "drop": _of_a_message(
        "the next {selector} is dropped", "{message} dropped", weight=6, upsets=True
    ),
    "hold": _of_a_message(
        "the next {selector} is held",
        "{message} held",
        undone_by="release",
        weight=12,
        lasts="burst",
    ),
    "host-move": _of_the_network(
        "host {host} moves to port {switch}:{port}",
        "{host} moves",
        required=("host", "switch", "port"),
        weight=6,
    ),
    "host-send": InputKind(
        "host {host} sends a frame to {to}", "{host} sends", required=("host", "to"), weight=2
    ),
    # Winnow cannot tell whether a scenario's own command may be run twice. The inputs that a target
    # declares may be, since the fuzzer runs them again and again too.
    "run": _of_a_replica(
        "{replica} runs {command}",
        "{replica} runs {command}",
        required=("replica", "command"),
        weight=2,
        is_repeatable=False,
    ),
    "apply": _declared("{declared} is applied", undone_by="undo", weight=12),
    "invoke": _declared("{declared} is run", weight=8),
    "settle": InputKind("the network settles"),
}

# The `words` and the `brief` of each recovery. The rest of its row follows from its failure's.
_RECOVERIES: dict[Action, tuple[str, str]] = {
    "link-up": ("{link} comes up", "{link} up"),
    "switch-up": ("switch {switch} comes up", "{switch} up"),
    "switch-in-order": ("switch {switch} keeps the order of flow-mods again", "{switch} in order"),
    "disk-free": ("the disk of {replica} has room again", "disk of {replica} freed"),
    "clock-restore": ("the time of day of {replica} is set right", "clock of {replica} set right"),
    "port-up": ("edge port {switch}:{port} comes up", "an edge port of {switch} up"),
    "controller-start": ("{replica} starts", "{replica} started"),
    "controller-resume": ("{replica} resumes", "{replica} resumed"),
    "heal": ("{replica} rejoins {peers}", "{replica} rejoins"),
    "channel-up": (
        "the channel between switch {switch} and {replica} comes up",
        "channel of {switch} to {replica} up",
    ),
    "channel-restore": (
        "messages are fast again between {replica} and {peers}",
        "channels of {replica} fast again",
    ),
    "release": ("any held {selector} is released", ""),
    "undo": ("{declared} is undone", "{name} undone"),
}


def _recovery_from(failure: InputKind, words: str, brief: str) -> InputKind:
    """Makes the description of a recovery, such as "link-up", from that of the failure which it
    ends. It takes the same fields, such as the link or the replica, except for a duration.
    """
    required = tuple(name for name in failure.required if name not in ("delay_s", "by_s"))
    fields = (required, failure.optional, failure.has_selector)
    return InputKind(
        words,
        brief,
        *fields,
        upsets=failure.upsets,
        rewires=failure.rewires,
        starts_process=failure.ends_process,
    )


RECOVERY_OF: dict[Action, Action] = {
    name: kind.undone_by for name, kind in KINDS.items() if kind.undone_by
}
# A recovery that ends several kinds of failure belongs to the first of them.
FAILURE_OF: dict[Action, Action] = {
    recovery: failure for failure, recovery in reversed(RECOVERY_OF.items())
}
for _recovery, _failure in FAILURE_OF.items():
    KINDS[_recovery] = _recovery_from(KINDS[_failure], *_RECOVERIES[_recovery])
# The kinds that the fuzzer chooses from, and that a user can give a weight.
FAULT_KINDS = tuple(name for name, kind in KINDS.items() if kind.weight is not None)


def plain_kind_of(line: Line) -> Action:
    """The commonest kind that is ended by the same recovery as this input: "switch-down" for a
    "switch-power-loss". For most inputs, and for every recovery, that is its own kind.
    """
    return FAILURE_OF[RECOVERY_OF[line.do]] if line.do in RECOVERY_OF else line.do


def need_tracing(lines: Iterable[Line]) -> bool:
    return any(KINDS[line.do].needs_tracing or orders_timers([line]) for line in lines)


def undo_of(failure: Line) -> Line | None:
    """The input that ends this failure, such as the "link-up" for a "link-down", or None if there
    is none. If the failure gave its replica a name with "as", the recovery uses that name.
    """
    recovery = KINDS[failure.do].undone_by
    if recovery is None:
        return None
    # By the time of the recovery, "master" may mean another replica.
    if failure.alias and failure.replica is not None:
        failure = replace(failure, replica=failure.alias)
    return Line(recovery, selector=failure.selector, **_fields_for(recovery, failure))


def lifts(recovery: Line, failure: Line) -> bool:
    """Whether the recovery of a replica covers this failure, which is of the kind that it ends."""
    names = [(recovery.replica, recovery.peer)]
    if recovery.peer is not None and (recovery.way, recovery.process) == (None, None):
        names.append((recovery.peer, recovery.replica))
    others = (name for name in KINDS[recovery.do].optional if name != "peer")
    fits = all(getattr(recovery, name) in (None, getattr(failure, name)) for name in others)
    return fits and any(
        one == failure.replica and peer in (None, failure.peer) for one, peer in names
    )


def subject_of(line: Line) -> Hashable:
    """A key for the thing that a failure breaks, such as one link.

    The recovery of that thing has the same key, so the two can be paired in a trace.
    """
    failure = FAILURE_OF.get(line.do) or plain_kind_of(line)
    kind = KINDS[RECOVERY_OF.get(failure, failure)]
    names = kind.required + kind.optional
    if "a" in names:  # a link has no direction
        return failure, frozenset((line.a, line.b)), line.a_port
    return failure, *[getattr(line, name) for name in names], line.selector


def kind_of(line: Line, is_at_master: bool) -> str:
    """Names what an input did, without saying to which link or switch. Examples are "link-down" and
    "partition master".
    """
    if line.selector is not None:
        return f"{line.do} {line.selector.type or 'message'}"
    if line.name is not None:
        return f"{line.do} {line.name}"
    if line.replica is not None and line.do not in FAILURE_OF:
        return f"{line.do} {'master' if is_at_master else 'backup'}"
    return line.do


def exact_kind_of(line: Line, is_at_master: bool) -> str:
    """Names what an input did, as in "controller-crash master etcd".

    Unlike `kind_of`, it includes the process or the command, since killing a database is a
    different cause from killing an agent.
    """
    words = kind_of(line, is_at_master), line.process, *line.command
    return " ".join(filter(None, words))[:_LONGEST_KIND]


def touched_by(line: Line) -> tuple[str, ...]:
    """Names the things that an input acts on, such as "link 7-9" or "port 7:3".

    A violation names the place where it happened in the same way, so the two can be compared.
    """
    if line.name is not None:
        return (REPLICAS,)  # its command could change anything in the controller
    if line.a is not None and line.b is not None:
        return (f"link {min(line.a, line.b)}-{max(line.a, line.b)}",)
    if line.port is not None:
        port = f"port {line.switch}:{line.port}"
        return (f"host {line.host}", port) if line.host else (port,)
    switch = line.selector.switch if line.selector else line.switch
    if switch is not None:
        return (f"switch {switch}",)
    return () if line.replica is None else (REPLICAS,)


def simpler_forms(line: Line) -> list[Line]:
    """The simpler inputs that minimizing may try in place of this one, with the simplest first.

    An input with fewer fields is simpler, so a field that is left in a minimized trace is one that
    the bug needs. The caller must also replace the recovery that ends the input, by using
    `undo_of`.
    """
    kind = KINDS[line.do]
    if line.do in FAILURE_OF or line.name is not None:
        return []
    narrowing = [name for name in kind.optional if getattr(line, name) is not None]
    given = {*kind.required, *narrowing}
    forms = []
    for other in kind.simpler:
        takes = {*KINDS[other].required, *KINDS[other].optional}
        if given >= set(KINDS[other].required) and takes >= set(narrowing):
            forms.append(_without(replace(line, do=other), *(given - takes)))
    if len(narrowing) > 1:
        forms.append(_without(line, *narrowing))
    return forms + [_without(line, name) for name in narrowing]


def _without(line: Line, *fields: str) -> Line:
    return replace(line, **dict.fromkeys(fields))


def _fields_for(action: Action, line: Line) -> dict[str, Any]:
    kind = KINDS[action]
    return {name: getattr(line, name) for name in (*kind.required, *kind.optional)}
