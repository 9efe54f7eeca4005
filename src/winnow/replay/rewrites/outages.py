"""Makes an outage of a replica surely short or surely long, where the recorded one met a timer."""

from collections.abc import Iterator

from msgspec.structs import replace

from winnow.replay.attempt import Extra
from winnow.replay.graph import Edge
from winnow.replay.rewrites.recording import FailedRun, PastInput, numbers_of
from winnow.replay.rewrites.rewrite import Rewrite, after, before
from winnow.trace.events import StateChange
from winnow.trace.scenarios.kinds import KINDS
from winnow.trace.scenarios.lines import ALL_PROCESSES, SETTLE, Line, Ordering, Selector

_MOST_FORMS = 2
_MOST_FAULTS = _MOST_CHANGES = 4


def quick_restart(recording: FailedRun) -> Iterator[Rewrite]:
    """Has the controller that restarted last come back before any lease of its old self has ended.

    How long a start takes depends on the machine, so all timers wait until it greets a switch.
    """
    for step in recording.recent if recording.has_masters and recording.controller else ():
        line = step.line
        is_start = KINDS[line.do].starts_process
        is_start &= line.replica in range(recording.target.replicas)
        is_start &= not recording.is_cleared(line.replica, step.at_s)
        if is_start and line.process in (None, recording.controller):
            greeting = Selector(direction="to-switch", replica=line.replica)
            timers = Selector(timers=ALL_PROCESSES)
            in_time = Edge("election", step.number, None, greeting, timers, recording.moment_s)
            # A store that restarts with it would have to catch up first, and a settle between the
            # kill and the start would wait for the leases.
            steps = [each for each in (step.failure, step) if each and each.burst == step.burst]
            alone = Line("controller-crash", replica=line.replica, process=recording.controller)
            lines = tuple(
                each.rewritten(replace(alone, do=each.line.do))
                for each in steps
                if each.line.process != recording.controller
            )
            kill = before(step.number, alone) if step.failure not in (None, *steps) else ()
            plain = Rewrite("quick-restart", numbers_of(steps), kill, (in_time,), lines, step.pair)
            part = recording.as_master_of(recording.hurt_switch, line.replica)
            yield replace(plain, is_at_one_replica=True, part=part)
            return


def long_outage(recording: FailedRun) -> Iterator[Rewrite]:
    """Has a leader surely lose its office with one change unfinished, if a fault cost it that."""
    for election, fault in last_election(recording):
        role, process = election.name, recording.controller and election.process
        changes = [it for it in recording.met_by(fault) if it.is_change and role in it.leaders]
        changes.sort(key=lambda each: not recording.is_about_the_harm(each))
        ending = _won_back if election.replica == fault.leaders[role] else _won_by_another
        for change in changes[:_MOST_FORMS]:
            pause = Line("controller-pause", replica=change.leaders[role], process=process)
            lines = after(change.number, *ending(recording, pause, election))
            inputs, extras = (
                numbers_of((change.failure, change)),
                (Extra(change.number, pause), *lines),
            )
            yield Rewrite("long-outage", inputs, extras, replaces=fault.pair)


def _won_by_another(recording: FailedRun, pause: Line, won: StateChange) -> list[Line]:
    is_timed = any(it.name == won.name and it.is_timed for it in recording.target.states)
    winner = Selector(state=won.name, replica=won.replica)
    favour = (Ordering(winner, Selector(timers=won.process), since=0),) * is_timed
    return [replace(pause, do="controller-resume", wait_s=recording.timeout_s, orderings=favour)]


def _won_back(recording: FailedRun, pause: Line, won: StateChange) -> list[Line]:
    """No clock may be hurried beside a leader. So it is left to campaign alone, and the timers of
    the others are then slow, in case the first vote is split.
    """
    others = (each for each in recording.machines_of(won.process) if each != pause.replica)
    pauses = [replace(pause, replica=each) for each in others]
    lines = [*pauses, *(replace(each, do="controller-resume") for each in (pause, *pauses))]
    slow = Ordering(then=Selector(timers=won.process), wait_s=2 * recording.timeout_s, since=0)
    lines[0] = replace(lines[0], wait_s=recording.moment_s)
    lines[-len(pauses)] = replace(lines[-len(pauses)], wait_s=recording.timeout_s)
    return [*lines[:-1], replace(lines[-1], orderings=(slow,))]


def lone_leader(recording: FailedRun) -> Iterator[Rewrite]:
    """Gives an input to a leader that is cut off, and has taken a change that no peer knows of.

    In the recording some fault had left a peer behind when that input reached the leader.
    """
    own = [each for each in recording.steps if each.line.name]
    faults = [each for each in recording.steps if own and each.disturbs_calls][-_MOST_FAULTS:]
    met = {step for fault in faults for step in recording.met_by(fault)}
    last = {it.line.do: it for it in own if it in met and it.line.replica in it.leaders.values()}
    for step in filter(None, (last.get("apply"), last.get("invoke"))):
        earlier = [each.plain for each in reversed(own) if each.number < step.number]
        yield from _at_a_lone_leader(recording, step, earlier)


def _at_a_lone_leader(
    recording: FailedRun, step: PastInput, earlier: list[Line]
) -> Iterator[Rewrite]:
    """Nothing shows which of the target's own inputs make a change, so the last few are tried."""
    leader = step.line.replica
    setting = [line for line in earlier if line.do == "apply" and line.replica != leader][:1]
    changes = {it.name: it for it in earlier if it.do == "invoke" and it.name != step.line.name}
    cut = Line("partition", replica=leader)
    wait = Edge("wait", step.number, seconds=recording.timeout_s)
    for change in [*changes.values()][:_MOST_CHANGES]:
        taken = change if change.replica is None else replace(change, replica=leader)
        before = (Extra(step.number, line) for line in (*setting, SETTLE, cut, taken))
        extras = (*before, *after(step.number, replace(cut, do="heal")))
        yield Rewrite("lone-leader", (step.number,), extras, (wait,))


def last_election(recording: FailedRun) -> Iterator[tuple[StateChange, PastInput]]:
    """Yields the last election with the fault that brought it about, if that is a recent one."""
    roles = {each.name for each in recording.target.states if each.is_role}
    for election in [each for each in recording.states if each.name in roles][-1:]:
        role, at_s = election.name, election.time_us / 1e6
        faults = (each for each in recording.recent if each.disturbs_calls)
        if before := [each for each in faults if each.at_s < at_s and role in each.leaders]:
            fresh = (it for it in before if it.until_s > at_s - recording.grace_s / 4)
            at_leader = (it for it in fresh if it.line.replica == it.leaders[role])
            yield election, next(at_leader, before[0])
