"""A trace's inputs as a scenario, which `winnow record` can run with no trace at hand."""

from msgspec.structs import replace

from winnow.replay.driver import stored_plan
from winnow.replay.shares import is_shared
from winnow.trace.events import Caught, Input, Message, Record, Settle, Trace
from winnow.trace.kinds import FAILURE_OF, RECOVERY_OF
from winnow.trace.lines import SETTLE, Action, Line, ReplicaName, Selector
from winnow.trace.selecting import renamed_line, replica_of

# A replay waits for a timer only until it fires, and the next run's may be slower.
_TIMER_MARGIN = 1.25
_SHORTEST_TIMER_S = 0.02


def scenario_of(trace: Trace, numbered: bool = False) -> list[Line]:
    steps = [record for record in trace.records if isinstance(record, Input | Settle)]
    namer = _Namer(trace.header.target.replicas, is_shared(trace))
    victims = _victims(trace) if trace.header.made_by == "replay" else {}
    lines: list[Line] = []
    line_of_input: dict[int, int] = {}
    master = None
    for index, step in enumerate(steps):
        line = replace(step.line, alias=None, wait_s=round(step.line.wait_s, 4))
        master_before, master = master, step.master
        if index == 0 and isinstance(step, Settle):
            continue  # the start-up
        if isinstance(step, Input):
            line = _narrowed(line, victims.get(step.number), master)
            line_of_input[step.number] = len(lines)
        lines.append(line if numbered else namer.name(line, master_before, master))
    lines = _with_holds(namer.without_unused_aliases(lines), line_of_input, trace)
    return _with_one_ending(lines, steps, trace)


def _victims(trace: Trace) -> dict[int, Record]:
    catches = (each for each in trace.records if isinstance(each, Caught))
    return {each.input_number: trace.records[each.message] for each in catches}


def _narrowed(line: Line, victim: Record | None, master: int | None) -> Line:
    """A replay picks the master's message out from the backups', and a selector must be told to."""
    if not (line.selector and isinstance(victim, Message)) or master is None:
        return line
    if victim.source < 0 and victim.dest < 0:
        is_vague = line.selector.sender is None and victim.source == ~master
        return replace(line, selector=replace(line.selector, sender=master)) if is_vague else line
    is_vague = line.selector.replica is None and ~master in (victim.source, victim.dest)
    return replace(line, selector=replace(line.selector, replica=master)) if is_vague else line


def _with_holds(lines: list[Line], line_of_input: dict[int, int], trace: Trace) -> list[Line]:
    """A fence of a result's plan becomes a hold, from the input before until the input is in."""
    plan = stored_plan(trace)
    before: dict[int, list[Line]] = {}
    behind: dict[int, list[Line]] = {}
    for stage in plan.stages if plan else ():
        if stage.fence and stage.fence.next_up and stage.number in line_of_input:
            at = line_of_input[stage.number]
            hold = Line("hold", selector=stage.fence.next_up)
            # Straight before the line, a hold would take the place of the line that `after`
            # counts from; straight before the one before, it does no such harm.
            is_aimed = lines[at - 1].after or lines[at - 1].do == "settle"
            before.setdefault(at if is_aimed else at - 1, []).extend([hold] * stage.fence.channels)
            behind[at] = [replace(hold, do="release")]
    return [
        each
        for at, line in enumerate(lines)
        for each in (*before.get(at, ()), line, *behind.get(at, ()))
    ]


def _with_one_ending(lines: list[Line], steps: list[Input | Settle], trace: Trace) -> list[Line]:
    """Drops the settles that say nothing, and leaves time for a timer that ended the run."""
    violation = trace.summary.violation
    if violation and violation.invariant == "crash" and steps:
        lines = [*lines, Line("settle", wait_s=trace.summary.seconds - steps[-1].time_us / 1e6)]
    if lines and lines[-1].do == "settle" and not lines[-1].after:
        is_measured = trace.header.made_by == "replay" or (
            violation is not None and violation.invariant == "crash"
        )
        wait_s = lines[-1].wait_s
        if is_measured and wait_s >= _SHORTEST_TIMER_S:
            wait_s = round((wait_s + _settling_s(steps, trace)) * _TIMER_MARGIN, 2)
        elif is_measured:
            wait_s = 0.0
        lines[-1] = replace(lines[-1], wait_s=wait_s)
    kept: list[Line] = []
    for line in lines:
        if line != SETTLE or (kept and kept[-1].do != "settle"):
            kept.append(line)
    return kept if kept and kept[-1].do == "settle" else [*kept, SETTLE]


def _settling_s(steps: list[Input | Settle], trace: Trace) -> float:
    """What the last timer has run during settles, which on a quieter machine take next to none."""
    settles = [step for step in steps[1:] if isinstance(step, Settle)]
    if trace.summary.violation and trace.summary.violation.invariant != "crash":
        settles = settles[:-1]  # the one that judged it
    total_s = sum(settle.time_us - settle.began_us for settle in settles) / 1e6
    return min(total_s, trace.header.target.check.grace_s)


def _with_two_ends(selector: Selector) -> Selector:
    """Only one replica can be "backup", so a message between two backups goes by its sender."""
    return replace(selector, receiver=None) if selector.sender == selector.receiver else selector


class _Namer:
    """Names each replica by the part that it played, line by line."""

    def __init__(self, replicas: int, is_shared: bool) -> None:
        self._replicas = replicas
        self._is_shared = is_shared
        self._aliases: dict[int, str] = {}
        self._failures: set[tuple[Action, int, int | None]] = set()
        self._given = 0
        self._used: set[str] = set()

    def name(self, line: Line, master_before: int | None, master: int | None) -> Line:
        if self._replicas == 1:
            return line
        subject = replica_of(line)
        is_recovery = line.do in FAILURE_OF
        named = renamed_line(
            replace(line, after=None), lambda each: self._part(each, master, is_recovery)
        )
        after = renamed_line(
            Line("settle", after=line.after), lambda each: self._part(each, master_before, False)
        ).after
        if isinstance(subject, int) and replica_of(named) in ("master", "backup"):
            self._given += 1
            self._aliases[subject] = f"{replica_of(named)}-{self._given}"
            named = replace(named, alias=self._aliases[subject])
        if isinstance(line.replica, int) and line.do in RECOVERY_OF:
            self._failures.add((line.do, line.replica, line.switch))
        elif isinstance(line.replica, int) and is_recovery:
            self._failures.discard((FAILURE_OF[line.do], line.replica, line.switch))
        selector = named.selector and _with_two_ends(named.selector)
        return replace(named, selector=selector, after=after and self._loosened(after))

    def _part(self, replica: ReplicaName, master: int | None, is_recovery: bool) -> ReplicaName:
        assert isinstance(replica, int)
        is_failed = any(failed == replica for _, failed, _ in self._failures)
        alias = self._aliases.get(replica)
        if replica == master and not (alias and (is_recovery or is_failed)):
            return "master"
        if alias:
            self._used.add(alias)
            return alias
        if self._is_shared or (master is None and not self._aliases):
            return replica  # with shares of their own, or no master, replicas are not alike
        # Two backups are alike until an input tells them apart, so either may be "the" backup.
        is_taken = any(
            other != master and self._is_running(other) and other < replica
            for other in self._aliases
        )
        return replica if is_taken else "backup"

    def _is_running(self, replica: int) -> bool:
        stops = {("controller-crash", replica, None), ("controller-pause", replica, None)}
        return self._failures.isdisjoint(stops)

    def _loosened(self, after: Selector) -> Selector:
        """A state change is heard from any replica, so one that has no name need not be named."""
        is_nameless = after.state is not None and after.replica != "master"
        return replace(after, replica=None) if is_nameless else _with_two_ends(after)

    def without_unused_aliases(self, lines: list[Line]) -> list[Line]:
        return [line if line.alias in self._used else replace(line, alias=None) for line in lines]
