"""Sets replicas apart for sure, if the recording's ended with different values of one state.

Replicas that each decide something for themselves can disagree for good, once a short outage has
been noticed by some of them only. Which of them notice it depends on timers that nothing outside
can steer. But an outage that only one replica *can* see, and that lasts until it has changed its
mind, has the same effect every time:

    replica 0 loses its channel to switch 1, until it has logged another value of the state
    replica 1's channel to a switch is reset, so that it writes that switch's tables by the old one
"""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator

from winnow.replay.rewrites.recording import FailedRun, PastInput
from winnow.replay.rewrites.rewrite import Rewrite, after
from winnow.trace.events import StateChange
from winnow.trace.scenarios.lines import Line, Selector

_MOST_FORMS = 3


def split_view(recording: FailedRun) -> Iterator[Rewrite]:
    for changes in () if recording.has_masters else _disputed_states(recording):
        causes = _outages_before(recording, changes)
        named = Counter(switch for step in causes for switch in step.switches)
        # A value such as "s1" may well name the switch that the replicas rely on.
        in_value = re.findall(r"\d+", " ".join(value for _, value in changes[0].groups))
        for hidden in sorted(named, key=lambda it: (str(it) in in_value, named[it]))[-1:]:
            cause = next(step for step in reversed(causes) if hidden in step.switches)
            path = dict.fromkeys((hidden, *(hop.switch for hop in recording.witness.path)))
            for switch in [*path][:_MOST_FORMS]:
                yield _form(recording, cause, changes[0].name, hidden, switch)


def _disputed_states(recording: FailedRun) -> Iterator[list[StateChange]]:
    """Yields the changes of each state that had one value at the start, and several at the end."""
    by_name = defaultdict(list)
    for change in recording.states:
        by_name[change.name].append(change)
    started_us = 1e6 * recording.trace.summary.startup_s
    for changes in by_name.values():
        first = [each for each in changes if each.time_us <= started_us]
        is_of_all = len({each.replica for each in first}) == recording.target.replicas
        last = {each.replica: each.groups for each in changes}
        if is_of_all and len({each.groups for each in first}) == 1 < len({*last.values()}):
            yield changes


def _outages_before(recording: FailedRun, changes: list[StateChange]) -> list[PastInput]:
    """The outages of links and switches that came shortly before a replica left the first value."""
    outages = [it for it in recording.steps if it.until_s > it.at_s and not it.line.port]
    left_s = (each.time_us / 1e6 for each in changes if each.groups != changes[0].groups)
    reach_s = recording.grace_s / 4
    return [it for at_s in left_s for it in outages if it.at_s < at_s < it.until_s + reach_s]


def _form(recording: FailedRun, cause: PastInput, state: str, hidden: int, switch: int) -> Rewrite:
    rest_s = recording.target.check.warmup_s or recording.moment_s
    lines = (
        Line("channel-up", switch=hidden, replica=0, after=Selector(state=state, replica=0)),
        Line("channel-reset", switch=switch, replica=1, wait_s=rest_s),
        Line("settle", wait_s=rest_s),
    )
    outage = cause.rewritten(Line("channel-down", switch=hidden, replica=0))
    extras = after(cause.number, *lines)
    return Rewrite("split-view", (cause.number,), extras, lines=(outage,), replaces=cause.pair)
