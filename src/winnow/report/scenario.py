"""A trace's inputs as a scenario, which `winnow record` can run with no trace at hand.

A replay plays a scenario too, so a minimized trace is exported as the very plan with which it was
shown to reproduce. All that changes is how replicas are named.
"""

from collections.abc import Hashable, Sequence
from functools import partial

from msgspec.structs import replace

from winnow.minimize.certificate import read_certificate
from winnow.replay.demands import unended_in
from winnow.replay.derive.fair import recoveries_for
from winnow.replay.derive.planner import Planner
from winnow.replay.plan import ReplayPlan, as_played, keeping_its_calm, stored_plan
from winnow.replay.study import study_of
from winnow.testbed.gate.player import Cue
from winnow.trace.events import Header, Input, Settle, Trace
from winnow.trace.scenarios.kinds import FAILURE_OF, RECOVERY_OF, subject_of
from winnow.trace.scenarios.lines import SETTLE, Line, Part, ReplicaName, role_names
from winnow.trace.scenarios.rounds import factor_for_waits
from winnow.trace.scenarios.selecting import (
    renamed_line,
    renamed_ordering,
    renamed_selector,
    replica_of,
)
from winnow.trace.targets.target import AT_ONCE

# The timer that brought a crash may be slower next time.
_TIMER_MARGIN = 1.25
_SHORTEST_TIMER_S = 0.02
_IN_NO_MESSAGE = b"disarmed".hex()


def scenario_of(trace: Trace, numbered: bool = False) -> list[Line]:
    if plan := stored_plan(trace):
        # If it repeats, the log's replicas and waits are only those of its last round.
        cues = (
            _with_calm(plan) if plan.repeat > 1 else _as_they_went_in(as_played(plan).cues, trace)
        )
        has_leader = plan.habits.has_leader
    else:
        study = study_of(trace, trace.header.target.fingerprints)
        has_leader = study.habits.has_leader
        if trace.header.made_by == "record":
            cues = _as_written(trace)
        else:
            cues = Planner(trace, study).whole_plan().cues
    cues = [*map(_as_armed, cues)]
    lines, part = [cue.line for cue in cues], None
    if not numbered and trace.header.target.replicas > 1:
        lines, part = _by_their_roles(cues, trace.header, has_leader)
    # Every scenario ends with a settle anyway.
    while lines[-1:] == [SETTLE] and lines[-2:-1] and lines[-2].do == "settle":
        lines.pop()
    if plan:
        lines = _as_brief_as_replayed(lines, plan.habits.quiet_s)
    if _has_inputs_after_a_probe(trace):
        lines = _with_a_probe(lines, trace.header.target.check.grace_s)
    # On the whole network, the controller might choose a path that the bug does not lie on.
    certificate = read_certificate(trace.attachments)
    written = trace.header.opening or (certificate.subsequence.opening if certificate else SETTLE)
    seeds = plan.seeds if plan else trace.header.seeds
    if trace.header.made_by == "record":
        seeds = written.seeds
    opening = Line("settle", only=written.only, starts=written.starts, seeds=seeds, part=part)
    if plan and plan.repeat > 1:
        opening = replace(opening, repeat=plan.repeat, variant=plan.variant, part=plan.part or part)
    elif plan and not numbered:
        opening = replace(opening, part=as_played(plan).part or part)
    return [opening, *lines] if opening.is_opening else lines


def _with_calm(plan: ReplayPlan) -> Sequence[Cue]:
    """A scenario cannot say which waits no round may shorten. No round has shorter ones than the
    first, so it is enough to write them as much longer as that shortens them.
    """
    factor = min(factor_for_waits(plan.variant), 1.0)
    return [keeping_its_calm(replace(it, calm_s=round(it.calm_s / factor, 3))) for it in plan.cues]


def _as_armed(cue: Cue) -> Cue:
    """A `drop` or `hold` that a replay has disarmed keeps its timing, and must catch nothing."""
    if cue.is_armed or cue.line.selector is None:
        return cue
    selector = replace(cue.line.selector, hex=_IN_NO_MESSAGE, offset=None)
    return replace(cue, line=replace(cue.line, selector=selector))


def _by_their_roles(
    cues: Sequence[Cue], header: Header, has_leader: bool
) -> tuple[list[Line], Part | None]:
    """Only the first and the last backup have names. If another is needed, all backups keep their
    numbers, and those are tied to the first master's, so that none of them becomes the master.
    """
    namer = _RoleNamer(header.target.replicas, has_leader)
    lines, master = namer.named(cues), cues[0].master
    if not namer.lacks_a_name or master is None or not header.topology.switches:
        return lines, None
    lines = _RoleNamer(header.target.replicas, has_leader, names_backups=False).named(cues)
    return lines, Part(master, master_of=header.topology.switches[0])


def _has_inputs_after_a_probe(trace: Trace) -> bool:
    first = trace.summary.probed_before
    inputs = (each for each in trace.records if isinstance(each, Input))
    return first is not None and any(each.number >= first for each in inputs)


def _with_a_probe(lines: list[Line], grace_s: float) -> list[Line]:
    """Adds a fault to the last group of inputs, which is due only after the crash.

    The recording had one too. It never went in, but made Winnow send its probe for a deadlock
    before that group, and the crash may need the probe.
    """
    end = 1 + max(at for at, line in enumerate(lines) if line.do != "settle")
    wait_s = round(grace_s + sum(line.wait_s for line in lines[end:]), 3)
    pause = Line("controller-pause", replica=0, wait_s=wait_s)
    return [*lines[:end], pause, Line("controller-resume", replica=0), *lines[end:]]


def _as_they_went_in(cues: Sequence[Cue], log: Trace) -> tuple[Cue, ...]:
    """Corrects a replay's planned inputs by its log: which replica was really master at each input,
    and which one the input hit.
    """
    went_in = {each.number: each for each in log.records if isinstance(each, Input)}

    def as_logged(cue: Cue, logged: Input) -> Cue:
        line = replace(cue.line, replica=logged.line.replica, peer=logged.line.peer)
        return replace(cue, line=line, master=logged.master, leaders=dict(logged.leaders))

    return tuple(
        as_logged(cue, went_in[cue.number]) if cue.number in went_in else cue for cue in cues
    )


def _as_brief_as_replayed(lines: list[Line], quiet_s: float) -> list[Line]:
    """Makes each of the scenario's waits for a quiet network end after as short a silence as it did
    in the replay.

    Otherwise `winnow record` would wait longer at each, and a timer of the controller could fire
    meanwhile.
    """
    last_input = max((at for at, line in enumerate(lines) if line.do != "settle"), default=0)
    return [
        replace(line, quiet_s=line.quiet_s or round(quiet_s, 4))
        if line.do == "settle" and at < last_input
        else line
        for at, line in enumerate(lines)
    ]


def _as_written(trace: Trace) -> tuple[Cue, ...]:
    steps = [each for each in trace.records if type(each) is Input or type(each) is Settle]
    cues = [Cue(replace(each.line, alias=None), master=each.master) for each in steps[1:]]
    inputs = [Cue(each.line, each.number) for each in steps if type(each) is Input]
    if recoveries := [*recoveries_for(inputs, unended_in(trace), trace.header.target)]:
        return (*cues, *(Cue(each.line) for each in recoveries), Cue(SETTLE))
    violation, wait_s = trace.summary.violation, 0.0
    if violation and violation.invariant in AT_ONCE and steps:
        last = steps[-1]
        began_us = last.began_us if isinstance(last, Settle) else last.time_us
        wait_s = round((trace.summary.seconds - began_us / 1e6) * _TIMER_MARGIN, 2)
    return (*cues, Cue(replace(SETTLE, wait_s=wait_s if wait_s >= _SHORTEST_TIMER_S else 0.0)))


class _RoleNamer:
    """Replaces replicas' numbers in a scenario by their roles, such as "master", since the next run
    may elect another replica.
    """

    def __init__(self, replicas: int, has_leader: bool, names_backups: bool = True) -> None:
        self._names_backups = names_backups
        self.lacks_a_name = False
        self._replicas = replicas
        # With shares of their own, or with no master, replicas are not alike, and keep numbers.
        self._has_leader = has_leader
        self._aliases: dict[int, str] = {}
        self._failures: dict[Hashable, ReplicaName | None] = {}  # in force, and of which replica
        self._last_master: int | None = None  # it stands in during an election
        self._given = 0
        self._used: set[str] = set()

    def named(self, cues: Sequence[Cue]) -> list[Line]:
        # A name is looked up when the gate begins to hold, or else when the line begins to wait.
        orderings = [list(cue.line.orderings) for cue in cues]
        named_after: list[list[tuple[int, int]]] = [[] for _ in range(len(cues) + 1)]
        for index, carried in enumerate(orderings):
            for place, each in enumerate(carried):
                if not each.is_of_timers:
                    named_after[index + 1 - (each.since if each.then else 1)].append((index, place))
        lines, master = [], None
        of_stores = _RoleNamer(self._replicas, has_leader=True)  # whose elections are their own
        for index, cue in enumerate(cues):
            is_after_input = index and cues[index - 1].line.do != "settle"
            rename = partial(self._role, None, master if is_after_input else cue.master, False)
            for carrier, place in named_after[index]:
                orderings[carrier][place] = renamed_ordering(orderings[carrier][place], rename)
            after = cue.line.after and renamed_selector(cue.line.after, rename)
            namer = of_stores if cue.role else self
            lines.append(replace(namer._name(cue), after=after))
            # Nobody has a role before the first election, so its winner keeps its number.
            for place, each in enumerate(orderings[index]):
                if each.is_of_timers and not each.since:
                    rename = partial(namer._role, cue.role, cue.leader, False)
                    orderings[index][place] = renamed_ordering(each, rename)
            master = cue.master
            self._last_master = self._last_master if master is None else master
        return [
            replace(
                line,
                orderings=tuple(carried),
                alias=line.alias if line.alias in self._used | of_stores._used else None,
            )
            for line, carried in zip(lines, orderings, strict=True)
        ]

    def _name(self, cue: Cue) -> Line:
        line = replace(cue.line, after=None, orderings=())
        subject, is_recovery = replica_of(line), line.do in FAILURE_OF
        named = renamed_line(line, partial(self._role, cue.role, cue.leader, is_recovery))
        if isinstance(subject, int) and replica_of(named) in role_names(cue.role):
            self._given += 1
            self._aliases[subject] = f"{replica_of(named)}-{self._given}"
            named = replace(named, alias=self._aliases[subject])
        if line.do in RECOVERY_OF and line.replica is not None:
            self._failures[subject_of(line)] = line.replica
        elif is_recovery:
            self._failures.pop(subject_of(line), None)
        return named

    def _role(
        self, role: str | None, master: int | None, is_recovery: bool, replica: ReplicaName
    ) -> ReplicaName:
        """Gives the name that a scenario should use for this replica.

        `master` is the replica that holds `role`, or the master of the switches if `role` is None.
        """
        assert isinstance(replica, int)
        if not self._has_leader:
            return replica
        holder, backup, other = role_names(role)
        self._last_master = self._last_master if master is None else master
        alias = self._aliases.get(replica)
        is_pinned = is_recovery or replica in self._failures.values()
        if replica == master and not (alias and is_pinned):
            return holder
        if alias:
            self._used.add(alias)
            return alias
        if replica >= self._replicas or not self._names_backups:
            return replica  # such as a machine that is no replica
        # Backups need not be alike, so they keep the order of their numbers, as in a replay.
        backups = [each for each in range(self._replicas) if each != self._last_master]
        unnamed = [each for each in backups if each not in self._aliases]
        if backups == unnamed and backups[:1] == [replica]:
            return backup
        if unnamed[-1:] != [replica]:
            self.lacks_a_name = True
            return replica
        self._used.update(self._aliases.values())  # only their names keep `other` off those
        return other
