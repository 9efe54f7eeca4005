"""Makes each election of a replay go to the replica that won it in the recording, and as soon.

    partition of the leader ---- 0.4 s ---- replica 1 is elected ---- heal
    pause of the leader ---- 0.3 s ---- resume

The first gives "0.4 s after the partition, replica 1's timer fires first". The second gives "for
0.3 s after the pause, the timers are delayed", since a replay must not hold an election that the
recording did not have.

A restart races with timers too, such as that of the lease which the replica held before it died.
How long it takes depends on the machine, so a replay that is slower over it has all timers wait.

Two kinds of election can be seen from outside. The master of the switches announces itself with a
role request, and the leader of a store with a `[[state]]` that has `role = true`.
"""

from collections.abc import Collection, Iterable, Iterator
from statistics import median_low

from msgspec.structs import replace

from winnow.protocols.southbound import type_of
from winnow.replay.derive import limits
from winnow.replay.graph import START, Edge
from winnow.replay.history import Habits
from winnow.replay.learn.leadership import is_unsettling
from winnow.trace.events import Input, Message, StateChange, Trace
from winnow.trace.scenarios.kinds import FAILURE_OF, KINDS, subject_of
from winnow.trace.scenarios.lines import ALL_PROCESSES, Selector
from winnow.trace.scenarios.selecting import selects
from winnow.trace.targets.layout import Layout

_ALL_TIMERS = Selector(timers=ALL_PROCESSES)
# The winner's timer fired a little before its victory showed, since the votes take their time.
_FIRED_AT_SHARE = 0.8
# So much of the longest timeout's wait is too short for the shortest, if one is twice the other.
_SAFE_SHARE_OF_A_WAIT = 0.75


def elections(trace: Trace, habits: Habits) -> Iterable[Edge]:
    """Returns the timing constraints that make a replay repeat the recording's elections and
    restarts.

    Any that the recording's own scenario spelled out are kept too, unless one is derived for the
    same timers.
    """
    written = (
        Edge("election", record.number, None, each.first, each.then, each.wait_s)
        for record in trace.records
        if type(record) is Input
        for each in record.line.orderings
        if each.is_of_timers and not each.since
    )
    return {(each.line, each.then): each for each in (*written, *_derived(trace, habits))}.values()


def _derived(trace: Trace, habits: Habits) -> Iterator[Edge]:
    target = trace.header.target
    layout = Layout(target)
    for state in target.states:
        if state.is_role and state.is_timed:
            process = state.process or layout.controller
            yield from _elections_of(Selector(state=state.name), process, trace, habits)
    # Controllers that do not speak to each other leave the choice of a master to their store.
    routes = (each.route for each in trace.records if type(each) is Message and each.route)
    if (
        target.protocol.claim
        and habits.has_leader
        and any(each.sender == each.receiver == layout.controller for each in routes)
    ):
        claim = Selector(direction="to-switch", type=target.protocol.claim, subtype="master")
        yield from _elections_of(claim, layout.controller, trace, habits)
    yield from _restarts(trace, layout.controller)


def _restarts(trace: Trace, controller: str) -> Iterator[Edge]:
    """For each restart of a controller, yields a constraint that makes all timers wait if the
    restart takes longer in the replay than it did in the recording.

    The restart is over when the controller first sends something to a switch.
    """
    starts: dict[object, Input] = {}  # by replica
    for record in trace.records:
        if type(record) is Input and record.changed and record.line.process in (None, controller):
            if KINDS[record.line.do].starts_process:
                starts[record.line.replica] = record
            elif KINDS[record.line.do].ends_process or record.line.do == "controller-pause":
                starts.pop(record.line.replica, None)
        elif starts and type(record) is Message and ~record.source in starts and record.dest >= 0:
            start = starts.pop(~record.source)
            greeting = Selector(direction="to-switch", replica=~record.source)
            seconds = (record.time_us - start.time_us) / 1e6
            yield Edge("election", start.number, None, greeting, _ALL_TIMERS, seconds)


def _elections_of(victory: Selector, process: str, trace: Trace, habits: Habits) -> Iterator[Edge]:
    """Yields the timing constraints that repeat the recorded elections among the replicas of one
    process. The winner of each is known by the log line or message that `victory` describes.
    """
    timers = Selector(timers=process)
    edges: dict[int, Edge] = {}  # by the input that began the outage
    leader: int | None = None
    outage: Input | None = None  # the fault of the leader that is in force
    upset: Input | None = None  # the latest input that may have brought an election about
    # Nearly all records are messages, and it is far quicker to sift them first.
    records = [
        each
        for each in trace.records
        if type(each) is not Message or (victory.type and type_of(each.data) == victory.type)
    ]
    for record in records:
        if type(record) is Input and record.changed and is_unsettling(record.line.do):
            line = record.line
            if outage and line.do in FAILURE_OF and subject_of(line) == subject_of(outage.line):
                seconds = (record.time_us - outage.time_us) / 1e6
                # An outage of half of `grace` with no election was in no race with a timer.
                is_a_race = limits.is_long_wait(seconds, habits) and seconds < habits.grace_s / 2
                if leader is not None and is_a_race:
                    edges[outage.number] = Edge(
                        "election", outage.number, None, None, timers, seconds
                    )
                upset, outage = outage, None
            elif line.do not in FAILURE_OF:
                upset = record
            is_at_leader = leader is not None and leader in (line.replica, line.peer)
            if is_at_leader and KINDS[line.do].cuts_off and line.process in (None, process):
                outage = outage or record
                # One that has died claims the switches anew only if it has been elected anew.
                leader = None if KINDS[line.do].ends_process else leader
        elif isinstance(record, (Message, StateChange)) and selects(victory, record):
            winner = record.replica if isinstance(record, StateChange) else ~record.source
            won, cause = replace(victory, replica=winner), outage or upset
            if winner == leader and not victory.state:
                continue  # the master greets a switch that has connected again
            if cause:
                seconds = _FIRED_AT_SHARE * (record.time_us - cause.time_us) / 1e6
                edges[cause.number] = Edge("election", cause.number, None, won, timers, seconds)
            # Whoever is the first master takes the recorded one's part, so that needs no edge.
            elif victory.state and record.time_us <= 1e6 * trace.summary.startup_s:
                edges[START] = Edge("election", START, None, won, timers)
            leader, outage, upset = winner, None, None
    yield from _without_long_waits(edges.values())


def _without_long_waits(edges: Collection[Edge]) -> Iterator[Edge]:
    """Favours the winner a little sooner if its election was slower than most in the recording.

    Until it is favoured, a rival's clock runs as fast as its own. The election was slow because
    each replica had drawn a long timeout, and in a replay a rival may draw the shortest.
    """
    waits_s = [each.seconds for each in edges if each.first and each.seconds]
    usual_s = median_low(waits_s or [0.0])
    for each in edges:
        if each.first and each.seconds > usual_s:
            yield replace(each, seconds=max(usual_s, _SAFE_SHARE_OF_A_WAIT * each.seconds))
        else:
            yield each
