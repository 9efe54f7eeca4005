"""Makes an outage of a replica surely short or surely long, where the recorded one met a timer."""

from collections.abc import Iterator

from msgspec.structs import replace

from winnow.replay.attempt import Extra
from winnow.replay.graph import Edge
from winnow.replay.rewrites.recording import FailedRun, PastInput, numbers_of
from winnow.replay.rewrites.rewrite import Rewrite, after
from winnow.trace.events import StateChange
from winnow.trace.scenarios.lines import ALL_PROCESSES, SETTLE, Line, Ordering, Selector

_MOST_FORMS = 2
_MOST_FAULTS = _MOST_CHANGES = 4


def quick_restart(recording: FailedRun) -> Iterator[Rewrite]:
    """Has the controller that restarted last come back before any lease of its old self has ended.

    How long a start takes depends on the machine, so all timers wait until it greets a switch.
    """
    for step in recording.recent if recording.has_masters and recording.controller else ():
        line = step.line
        is_start = line.do in ("controller-start", "controller-wipe")
        if is_start and line.process in (None, recording.controller):
            greeting = Selector(direction="to-switch", replica=line.replica)
            timers = Selector(timers=ALL_PROCESSES)
            in_time = Edge("election", step.number, None, greeting, timers, recording.moment_s)
            # A store that restarts with it would have to catch up first.
            lines = tuple(
                each.rewritten(
                    Line(each.line.do, replica=line.replica, process=recording.controller)
                )
                for each in (step.failure, step)
                if each and each.line.process != recording.controller
            )
            yield Rewrite("quick-restart", step.pair, (), (in_time,), lines, is_at_one_replica=True)
            return


def long_outage(recording: FailedRun) -> Iterator[Rewrite]:
    """Has a leader surely lose its office with one change unfinished, if a fault cost it that."""
    for election, fault in last_election(recording):
        process = recording.controller and election.process
        pause = Line("controller-pause", replica=fault.leaders[election.name], process=process)
        lasted_s = min(fault.until_s - fault.at_s + recording.moment_s, recording.grace_s / 2)
        ending = _ending(recording, pause, election, round(lasted_s, 3))
        changes = [each for each in recording.met_by(fault) if each.is_change]
        changes.sort(key=lambda each: not recording.is_about_the_harm(each))
        for change in changes[:_MOST_FORMS]:
            extras = (Extra(change.number, pause), *after(change.number, *ending))
            inputs = numbers_of((change.failure, change))
            yield Rewrite("long-outage", inputs, extras, replaces=fault.pair)


def _ending(recording: FailedRun, pause: Line, won: StateChange, wait_s: float) -> list[Line]:
    """The lines that end a leader's pause, so that the recorded election has the same winner."""
    resume = replace(pause, do="controller-resume")
    others = [each for each in recording.machines_of(won.process) if each != pause.replica]
    if won.replica != pause.replica or not others:
        is_timed = any(it.name == won.name and it.is_timed for it in recording.target.states)
        winner = Selector(state=won.name, replica=won.replica)
        favour = Ordering(winner, Selector(timers=won.process), since=0)
        return [replace(resume, wait_s=wait_s, orderings=(favour,) * is_timed)]
    # No clock may be hurried beside a leader. It wins again if it is the only one to campaign.
    first, *pauses = (replace(pause, replica=each) for each in others)
    return [
        replace(first, wait_s=recording.moment_s),
        *pauses,
        resume,
        replace(resume, replica=first.replica, wait_s=wait_s),
        *(replace(resume, replica=each.replica) for each in pauses),
    ]


def lone_leader(recording: FailedRun) -> Iterator[Rewrite]:
    """Applies an input to a leader that is cut off, and has taken a change that no peer knows of.

    In the recording some fault had left a peer behind when that input reached the leader. Nothing
    shows which of the target's own inputs make such a change, so the last few are tried in turn.
    """
    own = [each for each in recording.steps if each.line.name]
    faults = [each for each in recording.steps if own and each.disturbs_calls][-_MOST_FAULTS:]
    met = {step for fault in faults for step in recording.met_by(fault)}
    at_leader = (it for it in reversed(own) if it.line.replica in it.leaders.values())
    step = next((each for each in at_leader if each.line.do == "apply" and each in met), None)
    if step is None:
        return
    leader, earlier = step.line.replica, [it.plain for it in own if it.number < step.number][::-1]
    setting = [line for line in earlier if line.do == "apply" and line.replica != leader][:1]
    changes = {line.name: line for line in earlier if line.do == "invoke"}
    cut = Line("partition", replica=leader)
    for change in [*changes.values()][:_MOST_CHANGES]:
        taken = change if change.replica is None else replace(change, replica=leader)
        before = (Extra(step.number, line) for line in (*setting, SETTLE, cut, taken))
        wait = Edge("wait", step.number, seconds=recording.grace_s / 5)
        extras = (*before, *after(step.number, replace(cut, do="heal")))
        yield Rewrite("lone-leader", (step.number,), extras, (wait,))


def last_election(recording: FailedRun) -> Iterator[tuple[StateChange, PastInput]]:
    """Yields the last election with the fault that brought it about, if that is a recent one."""
    roles = {each.name for each in recording.target.states if each.is_role}
    for election in [each for each in recording.states if each.name in roles][-1:]:
        at_s = election.time_us / 1e6
        faults = [
            each
            for each in recording.recent
            if each.disturbs_calls and each.at_s < at_s and election.name in each.leaders
        ]
        at_leader = (it for it in faults if it.line.replica == it.leaders[election.name])
        if faults:
            yield election, next(at_leader, faults[0])
