"""The plan of a replay: the scenario that it plays, and the timing constraints written into that.

Replicas have their recorded numbers here. roles.py says which live replica each stands for.
"""

from collections.abc import Iterator
from functools import partial
from typing import Literal

from msgspec import DecodeError, Struct, msgpack
from msgspec.structs import replace

from winnow.replay.attempt import Subsequence
from winnow.replay.graph import END, Edge, Rule
from winnow.replay.history import Habits
from winnow.replay.learn.fingerprints import ControllerProfile
from winnow.testbed.gate.player import Cue
from winnow.trace.errors import BadInputError
from winnow.trace.events import Input, Trace
from winnow.trace.file import Cover
from winnow.trace.old_speed import stretched
from winnow.trace.scenarios.lines import Part, ReplicaName
from winnow.trace.scenarios.rounds import factor_for_waits, with_waits_times
from winnow.trace.scenarios.selecting import Renaming, renamed_line, renamed_selector
from winnow.trace.seeds import Seed
from winnow.trace.violation import Violation

# The attachment of a replay's log that holds its ReplayPlan, as MessagePack.
PLAN = "replay-plan"


class PlacedEdge(Struct, frozen=True, array_like=True):
    """A rule that one event waits for another, with the line of the scenario that enforces it."""

    edge: Edge
    cue: int  # an index into the cues
    place: int | Literal["wait", "after"]  # an index into the line's orderings, or one of its keys


class ReplayPlan(Struct, frozen=True):
    cues: tuple[Cue, ...]
    edges: tuple[PlacedEdge, ...]
    habits: Habits
    violation: Violation | None
    profile: ControllerProfile = ControllerProfile()  # of the original, for those who read the log
    # Whether the recording shows that the master only changes when an input disturbs it.
    has_steady_master: bool = False
    # In a log: as each input went in, the live replica that stood for each recorded one.
    casts: dict[int, tuple[int, ...]] = {}
    # A result's plan with other waits or another order, to test a fix. Its replay goes on past the
    # violations of other bugs, since the one that is sought may yet come.
    is_neighbour: bool = False
    ending_real_s: float = 0.0  # unless it is 0, the last wait is cut short after so much real time
    seeds: tuple[Seed, ...] = ()  # those that are not drawn afresh
    variant: int = 0  # of the first round. The cues are those of variant 0
    repeat: int = 1
    part: Part | None = None  # only if no one replica is master of all switches

    @property
    def orderings(self) -> int:
        """How much it has beyond recorded inputs: its edges, its extra inputs and their waits."""
        return len(self.edges) + len(self.extra_inputs) + len(list(self.edges_of_extras()))

    @property
    def extra_inputs(self) -> list[int]:
        """The numbers of the inputs that the recording does not have."""
        return [cue.number for cue in self.cues if cue.is_extra and cue.number is not None]

    def edges_of_extras(self) -> Iterator[PlacedEdge]:
        """Yields what the lines wait for that the recording does not have."""
        for at, cue in enumerate(self.cues):
            line, number = cue.line, cue.number or 0
            if not cue.is_extra:
                continue
            if line.wait_s:
                yield PlacedEdge(Edge("wait", number, seconds=line.wait_s), at, "wait")
            if line.after:
                yield PlacedEdge(Edge("aim", number, first=line.after), at, "after")
            for place, each in enumerate(line.orderings):
                rule: Rule = "election" if each.is_of_timers else "race"
                since = self.cues[at - each.since].number
                edge = Edge(rule, number, since, each.first, each.then, each.wait_s)
                yield PlacedEdge(edge, at, place)

    def edges_of_calm(self) -> Iterator[PlacedEdge]:
        """Yields the waits that are there to let the controller hear of a host's move."""
        own_s = {each.cue: each.edge.seconds for each in self.edges if each.place == "wait"}
        for at, cue in enumerate(self.cues):
            if cue.calm_s > own_s.get(at, 0.0):
                yield PlacedEdge(Edge("wait", cue.number or 0, seconds=cue.calm_s), at, "wait")


def keeping_its_calm(cue: Cue) -> Cue:
    is_too_soon = cue.line.wait_s < cue.calm_s
    return replace(cue, line=replace(cue.line, wait_s=cue.calm_s)) if is_too_soon else cue


def stored_plan(trace: Trace | Cover) -> ReplayPlan | None:
    """Returns the replay plan (the inputs, and what each waits for) that is stored in a replay's
    log or in a minimized trace. Returns None for other traces.
    """
    if PLAN not in trace.attachments:
        return None
    try:
        plan = msgpack.decode(trace.attachments[PLAN], type=ReplayPlan)
    except DecodeError as error:
        raise BadInputError(f"the plan in this trace is damaged: {error}") from error
    if flaw := _flaw_in(plan, trace):
        raise BadInputError(f"the plan in this trace is damaged: {flaw}")
    # The target of an old log is converted as it is read, and the plan has yet to follow.
    is_old = trace.summary.speed != 1 and plan.habits.grace_s != trace.header.target.check.grace_s
    return stretched(plan, trace.summary.speed) if is_old else plan


def _flaw_in(plan: ReplayPlan, trace: Trace | Cover) -> str:
    """Names something that a plan refers to and lacks, if there is any."""
    if not plan.cues or (plan.violation and not plan.violation.witnesses):
        return "it has no lines, or its violation has no evidence"
    if plan.repeat < 1 or plan.variant < 0:
        return "it has no such round"
    for each in plan.edges:
        if each.cue not in range(len(plan.cues)):
            return f"it has no line {each.cue}"
        places = ("wait", "after", *range(len(plan.cues[each.cue].line.orderings)))
        if each.place not in places:
            return f"its line {each.cue} has no ordering {each.place}"
    named: set[ReplicaName | None] = set()

    def note(name: ReplicaName) -> ReplicaName:
        named.add(name)
        return name

    for at, cue in enumerate(plan.cues):
        renamed_line(cue.line, note)
        named.update((cue.master, *cue.leaders.values()))
        if any(each.since not in range(at + 2) for each in cue.line.orderings):
            return f"its line {at} counts from a line that it lacks"
        if cue.role and cue.role not in cue.leaders:
            return f"its line {at} follows a role that nobody has"
    target = trace.header.target
    if any(sorted(each) != [*range(target.replicas)] for each in plan.casts.values()):
        return "it does not say which replica stood for which"
    strangers = {it for it in named - {None} if not (isinstance(it, int) and it >= 0)}
    if plan.part and plan.part.replica not in range(target.replicas):
        strangers.add(plan.part.replica)
    return f"there is no replica {min(map(str, strangers))}" if strangers else ""


def most_rounds_of(trace: Trace | Cover) -> int:
    """How many rounds a replay of this trace plays if it meets no violation."""
    return plan.repeat if (plan := stored_plan(trace)) else 1


def whole_of(trace: Trace) -> Subsequence:
    """The inputs that a replay of the whole trace puts in, and for how many rounds.

    For a replay's log they are taken from its plan, since the run may have ended before the last.
    """
    plan = stored_plan(trace)
    steps = plan.cues if plan else (each for each in trace.records if isinstance(each, Input))
    whole = Subsequence(tuple(each.number for each in steps if each.number is not None))
    return replace(whole, variant=plan.variant, repeat=plan.repeat) if plan else whole


def as_played(plan: ReplayPlan) -> ReplayPlan:
    """Returns the plan from a replay's log, with each recorded replica number replaced by that of
    the replica which really took its role in that replay.

    If it has only one round, its waits are scaled as they were played.
    """
    variant = plan.variant if plan.repeat == 1 else 0
    renamings: list[Renaming] = []
    cast = next(iter(plan.casts.values()), ())
    if plan.part and cast:
        # A variant has moved the scenario's replica on from the one that really had the part.
        holder = (cast[plan.part.replica] - variant) % len(cast)
        plan = replace(plan, part=replace(plan.part, replica=holder))
    for cue in plan.cues:
        cast = plan.casts.get(END if cue.number is None else cue.number, cast)
        renamings.append(partial(_live_name, cast))
    cues = []
    for cue, rename in zip(plan.cues, renamings, strict=True):
        master = None if cue.master is None else int(rename(cue.master))
        leaders = {role: int(rename(holder)) for role, holder in cue.leaders.items()}
        line = renamed_line(with_waits_times(factor_for_waits(variant), cue.line), rename)
        cues.append(keeping_its_calm(replace(cue, line=line, master=master, leaders=leaders)))
    edges = []
    for placed in plan.edges:
        edge, rename = placed.edge, renamings[placed.cue]
        first, then = (each and renamed_selector(each, rename) for each in (edge.first, edge.then))
        seconds = edge.seconds * (1 if first or then else factor_for_waits(variant))
        edges.append(replace(placed, edge=replace(edge, first=first, then=then, seconds=seconds)))
    return replace(plan, cues=tuple(cues), edges=tuple(edges), casts={})


def _live_name(cast: tuple[int, ...], recorded: ReplicaName) -> ReplicaName:
    return cast[recorded] if isinstance(recorded, int) and recorded < len(cast) else recorded
