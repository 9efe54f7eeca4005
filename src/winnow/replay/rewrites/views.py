"""Sets replicas apart for sure, if the recording's ended with different values of one state.

Replicas that each decide something for themselves can disagree for good, once a short outage has
been noticed by some of them only. Which of them notice it depends on timers that nothing outside
can steer. But an outage that only one replica *can* see, and that lasts until it has changed its
mind, has the same effect every time:

    replica 0 loses its channel to switch 1, until it has logged another value of the state
    replica 1's channel to a switch is reset, so that it writes that switch's tables by the old one
"""

import re
from collections import Counter
from collections.abc import Iterator

from msgspec.structs import replace

from winnow.replay.rewrites.recording import FailedRun, PastInput, numbers_of
from winnow.replay.rewrites.rewrite import Rewrite, after
from winnow.trace.events import StateChange
from winnow.trace.scenarios.lines import Line, Selector


def split_view(recording: FailedRun) -> Iterator[Rewrite]:
    changes = [each for each in recording.states if each.name == recording.diagnosis.disputed]
    causes = _outages_before(recording, changes)
    if named := Counter(switch for step in causes for switch in step.switches):
        # A value such as "s1" may well name the switch that the replicas rely on.
        in_value = re.findall(r"\d+", " ".join(value for _, value in changes[0].groups))
        hidden = max(named, key=lambda switch: (str(switch) in in_value, named[switch]))
        cause = next(step for step in reversed(causes) if hidden in step.switches)
        yield from _forms(recording, cause, changes[0].name, hidden)


def common_view(recording: FailedRun) -> Iterator[Rewrite]:
    """Lets equal replicas that did not disagree all see the final network, and then the frame."""
    down, frame = numbers_of(recording.down_at_the_end()), recording.frame
    if down and frame and not (recording.has_masters or recording.diagnosis.disputed):
        yield Rewrite("common-view", down, after(down[-1], frame))


def late_view(recording: FailedRun) -> Iterator[Rewrite]:
    """Has one of the equal replicas meet the final network afresh, if a recorded one restarted or
    lost a switch while links were down. It never saw those fail, and has the last word on the path.
    """
    down, frame = recording.down_at_the_end(), recording.frame
    if not (down and frame) or recording.has_masters or recording.diagnosis.disputed:
        return
    since = {each.line.do for each in recording.steps if each.number > down[0].number}
    path = dict.fromkeys(hop.switch for hop in recording.witness.path)
    resets = [Line("channel-reset", switch=each, replica=0) for each in path]
    if resets and "controller-start" in since:
        restart = Line("controller-crash", replica=0), Line("controller-start", replica=0)
        last_word = replace(resets[-1], wait_s=3 * recording.rest_s)
        extras = after(down[-1].number, *restart, last_word, frame)
        yield Rewrite("late-view", numbers_of(down), extras)
    if resets and since & {"channel-up", "channel-reset"}:
        first = replace(resets[0], wait_s=2 * recording.rest_s)
        extras = after(down[-1].number, first, *resets[1:], frame)
        yield Rewrite("late-view", numbers_of(down), extras)


def _outages_before(recording: FailedRun, changes: list[StateChange]) -> list[PastInput]:
    """The outages of links and switches that came shortly before a replica left the first value."""
    outages = [it for it in recording.steps if it.until_s > it.at_s and not it.line.port]
    left_s = (each.time_us / 1e6 for each in changes if each.groups != changes[0].groups)
    reach_s = recording.grace_s / 4
    return [it for at_s in left_s for it in outages if it.at_s < at_s < it.until_s + reach_s]


def _forms(recording: FailedRun, cause: PastInput, state: str, hidden: int) -> Iterator[Rewrite]:
    """The other replica writes to the switch that was hidden, or to one end of the frame's path."""
    witness, rest_s = recording.witness, recording.rest_s
    outage = cause.rewritten(Line("channel-down", switch=hidden, replica=0))
    back = Line("channel-up", switch=hidden, replica=0, after=Selector(state=state, replica=0))
    rest = Line("settle", wait_s=rest_s)
    ends = [
        (hop.switch, recording.frame or rest) for hop in (*witness.path[-1:], *witness.path[:1])
    ]
    for switch, last in dict.fromkeys(((hidden, rest), *ends)):
        reset = Line("channel-reset", switch=switch, replica=1, wait_s=rest_s)
        extras = after(cause.number, back, reset, last)
        yield Rewrite("split-view", (cause.number,), extras, (), (outage,), cause.pair)
