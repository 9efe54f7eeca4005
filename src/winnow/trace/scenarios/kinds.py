"""Every kind of input, described once. The scenario file, the fuzzer, replay, the search and the
stories all read this table, so a new kind needs a row here and an effect in the testbed.

An example. The row for "partition" says that it needs a `replica`, may be narrowed by `peer`,
`way`, `process` and `channel`, and is undone by "heal". From that alone:

    cut = Line("partition", replica=0, peer=1, way="out")
    undo_of(cut)        ->  Line("heal", replica=0, peer=1, way="out")
    subject_of(cut)     ==  subject_of(undo_of(cut)), which is how the two are paired in a trace
    simpler_forms(cut)  ->  the plain partition of replica 0, then `cut` less one field at a time

docs/changing.md says how to add a kind.
"""

from collections.abc import Hashable
from typing import Any, Literal

from msgspec import Struct
from msgspec.structs import replace

from winnow.trace.scenarios.lines import Action, Line

# The replicas count as one thing, since they take over from each other.
REPLICAS = "replicas"


class InputKind(Struct, frozen=True, kw_only=True):
    # A sentence for a story, and a few words for a title. See words.py for what the braces hold.
    words: str
    brief: str = ""
    # Fields of Line. An optional one narrows the input: to one process, one peer, one way.
    required: tuple[str, ...] = ()
    optional: tuple[str, ...] = ()
    has_selector: bool = False
    undone_by: Action | None = None
    # Other kinds that the search may try in its place, if they can take its fields.
    simpler: tuple[Action, ...] = ()
    # How often the fuzzer chooses it, unless the target says otherwise. 0 is "only if asked for",
    # and None is "never": a recovery comes with its failure.
    weight: float | None = None
    # Nothing is judged while a fault that lasts a "burst" is in force, so the fuzzer ends it before
    # the next settle. A "long" one may stay for many.
    lasts: Literal["burst", "long"] = "long"
    # It takes its replica out of the majority. If that was the master, a takeover is to come.
    cuts_off: bool = False
    # A timeout or an election may follow it.
    upsets: bool = False
    # Messages wait or are lost while it is in force.
    delays: bool = False


_LONGEST_KIND = 300  # a job's record holds a dozen
_PROCESS = ("process",)
_BETWEEN_REPLICAS = ("process", "peer", "way", "channel")
# Which of these a line has is for the target's declaration to say.
_DECLARED = ("replica", "switch", "host", "to", "arguments")

KINDS: dict[Action, InputKind] = {
    "link-down": InputKind(
        words="link {a}-{b} goes down",
        brief="{link} down",
        required=("a", "b"),
        undone_by="link-up",
        weight=10,
    ),
    "link-up": InputKind(words="link {a}-{b} comes up", brief="{link} up", required=("a", "b")),
    "switch-down": InputKind(
        words="switch {switch} goes down",
        brief="{switch} down",
        required=("switch",),
        undone_by="switch-up",
        weight=4,
    ),
    "switch-up": InputKind(
        words="switch {switch} comes up", brief="{switch} up", required=("switch",)
    ),
    "port-down": InputKind(
        words="edge port {switch}:{port} goes down",
        brief="an edge port of {switch} down",
        required=("switch", "port"),
        undone_by="port-up",
        weight=1,
    ),
    "port-up": InputKind(
        words="edge port {switch}:{port} comes up",
        brief="an edge port of {switch} up",
        required=("switch", "port"),
    ),
    "controller-crash": InputKind(
        words="{replica} is killed",
        brief="{replica} killed",
        required=("replica",),
        optional=_PROCESS,
        undone_by="controller-start",
        weight=2,
        cuts_off=True,
        upsets=True,
    ),
    "controller-start": InputKind(
        words="{replica} starts",
        brief="{replica} started",
        required=("replica",),
        optional=_PROCESS,
        upsets=True,
    ),
    "controller-pause": InputKind(
        words="{replica} is paused",
        brief="{replica} paused",
        required=("replica",),
        optional=_PROCESS,
        undone_by="controller-resume",
        weight=1,
        cuts_off=True,
        upsets=True,
        delays=True,
    ),
    "controller-resume": InputKind(
        words="{replica} resumes",
        brief="{replica} resumed",
        required=("replica",),
        optional=_PROCESS,
        upsets=True,
    ),
    # Raft and Paxos promise nothing to a member that forgets its votes, so a target must ask.
    "controller-wipe": InputKind(
        words="{replica} restarts with an empty state folder",
        brief="{replica} wiped",
        required=("replica",),
        optional=_PROCESS,
        simpler=("controller-crash",),
        weight=0,
        cuts_off=True,
        upsets=True,
    ),
    "partition": InputKind(
        words="{replica} is cut off from {peers}",
        brief="{replica} cut off",
        required=("replica",),
        optional=_BETWEEN_REPLICAS,
        undone_by="heal",
        weight=2,
        cuts_off=True,
        upsets=True,
        delays=True,
    ),
    "heal": InputKind(
        words="{replica} rejoins {peers}",
        brief="{replica} rejoins",
        required=("replica",),
        optional=_BETWEEN_REPLICAS,
        upsets=True,
    ),
    "channel-down": InputKind(
        words="the channel between switch {switch} and {replica} goes down",
        brief="channel of {switch} to {replica} down",
        required=("switch", "replica"),
        undone_by="channel-up",
        weight=3,
        lasts="burst",
        delays=True,
    ),
    "channel-up": InputKind(
        words="the channel between switch {switch} and {replica} comes up",
        brief="channel of {switch} to {replica} up",
        required=("switch", "replica"),
    ),
    "channel-reset": InputKind(
        words="{replica} loses its connections to {peers}",
        brief="connections of {replica} reset",
        required=("replica",),
        optional=("process", "peer", "channel", "switch"),
        weight=0.5,
        upsets=True,
    ),
    "channel-slow": InputKind(
        words="messages take {delay} between {replica} and {peers}",
        brief="channels of {replica} slow",
        required=("replica", "delay_s"),
        optional=(*_BETWEEN_REPLICAS, "switch"),
        undone_by="channel-restore",
        simpler=("partition", "channel-down"),
        weight=0.5,
        lasts="burst",
        upsets=True,
        delays=True,
    ),
    "channel-restore": InputKind(
        words="messages are fast again between {replica} and {peers}",
        brief="channels of {replica} fast again",
        required=("replica",),
        optional=(*_BETWEEN_REPLICAS, "switch"),
        upsets=True,
    ),
    "drop": InputKind(
        words="the next {selector} is dropped",
        brief="{message} dropped",
        has_selector=True,
        weight=6,
        upsets=True,
        delays=True,
    ),
    "hold": InputKind(
        words="the next {selector} is held",
        brief="{message} held",
        has_selector=True,
        undone_by="release",
        weight=12,
        lasts="burst",
        delays=True,
    ),
    "release": InputKind(words="any held {selector} is released", has_selector=True),
    "host-move": InputKind(
        words="host {host} moves to port {switch}:{port}",
        brief="{host} moves",
        required=("host", "switch", "port"),
        weight=6,
    ),
    "host-send": InputKind(
        words="host {host} sends a frame to {to}",
        brief="{host} sends",
        required=("host", "to"),
        weight=2,
    ),
    "run": InputKind(
        words="{replica} runs {command}",
        brief="{replica} runs {command}",
        required=("replica", "command"),
        weight=2,
        upsets=True,
    ),
    "apply": InputKind(
        words="{declared} is applied",
        brief="{name}",
        required=("name",),
        optional=_DECLARED,
        undone_by="undo",
        weight=12,
        upsets=True,
    ),
    "undo": InputKind(
        words="{declared} is undone",
        brief="{name} undone",
        required=("name",),
        optional=_DECLARED,
        upsets=True,
    ),
    "invoke": InputKind(
        words="{declared} is run",
        brief="{name}",
        required=("name",),
        optional=_DECLARED,
        weight=8,
        upsets=True,
    ),
    "settle": InputKind(words="the network settles"),
}

RECOVERY_OF: dict[Action, Action] = {
    name: kind.undone_by for name, kind in KINDS.items() if kind.undone_by
}
FAILURE_OF: dict[Action, Action] = {recovery: failure for failure, recovery in RECOVERY_OF.items()}
# What the fuzzer can be given a weight for.
FAULT_KINDS: tuple[Action, ...] = tuple(
    name for name, kind in KINDS.items() if kind.weight is not None
)


def undo_of(failure: Line) -> Line | None:
    """The recovery that ends this failure. It follows the failure's `as`, if that has one."""
    recovery = KINDS[failure.do].undone_by
    if recovery is None:
        return None
    # By the time of the recovery, "master" may mean another replica.
    if failure.alias and failure.replica is not None:
        failure = replace(failure, replica=failure.alias)
    return Line(recovery, selector=failure.selector, **_fields_for(recovery, failure))


def subject_of(line: Line) -> Hashable:
    """What a failure puts out of order. Its recovery has the same subject."""
    failure = FAILURE_OF.get(line.do, line.do)
    fields = _fields_for(RECOVERY_OF.get(failure, failure), line)
    if "a" in fields:  # a link has no direction
        return failure, frozenset((line.a, line.b))
    return failure, *fields.values(), line.selector


def kind_of(line: Line, is_at_master: bool) -> str:
    """What an input did, whichever thing it did it to: "link-down", "partition master"."""
    if line.selector is not None:
        return f"{line.do} {line.selector.type or 'message'}"
    if line.name is not None:
        return f"{line.do} {line.name}"
    if line.replica is not None and line.do not in FAILURE_OF:
        return f"{line.do} {'master' if is_at_master else 'backup'}"
    return line.do


def exact_kind_of(line: Line, is_at_master: bool) -> str:
    """With its process or command: a killed database is another cause than a killed agent."""
    words = kind_of(line, is_at_master), line.process, *line.command
    return " ".join(filter(None, words))[:_LONGEST_KIND]


def touched_by(line: Line) -> tuple[str, ...]:
    """What an input acts on, named as a witness names its place: "link 7-9", "port 7:3"."""
    if line.name is not None:
        return (REPLICAS,)  # who knows what its command does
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
    """Lines to try in this one's place, the simplest first. Its recovery becomes their `undo_of`.

    Fewer fields are simpler, so a field that is left in a result is one that the bug needs.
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
