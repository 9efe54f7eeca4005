"""How long a replay waits at its end for a violation that a timer may bring.

In a busy recording, a timer fires among other inputs, and nothing shows that it was one. The
witness gives a hint: if the last input that touched what it names came well before the violation,
something happened in between. A replay that keeps such an input gives it as long as it had. That
costs a hit nothing, since the wait ends with the violation; only a miss sits it out.

One kind of timer can be seen: a switch reports a flow that timed out. If it did so just before the
violation, the flows that a replay has installed get the time to expire too.
"""

import struct
from collections.abc import Mapping

from msgspec import Struct

from winnow.replay.attempt import END, Subsequence
from winnow.replay.bursts import Step
from winnow.replay.plan import Ending
from winnow.trace.events import Message, Trace
from winnow.trace.lines import Line
from winnow.trace.openflow_types import TYPE_NUMBERS, type_of

# Timers that are longer than this are left to the search, which can ask for a Gap.
_LONGEST_IN_GRACES = 3
# A timer may have been started by an input this long before the one that the witness names.
_EARLIER_IN_GRACES = 0.5
_MARGIN = 1.2
# One hit is one draw of a timer's jitter, and the next may be several times as long.
_AMPLE_MARGIN = 3
_AMPLE_EXTRA_IN_GRACES = 0.125
_MOST_AMPLE_WAITS = 200  # an attempt must stay small
_EXPIRY_MARGIN = 2  # controllers jitter their timeouts
_JUST_BEFORE_IN_GRACES = 0.25
_PAUSE_IN_DELAYS = 2  # a delay is measured on the idle clock, which is slow
_WRITES = ("FLOW_MOD", "GROUP_MOD")
_FLOW_REMOVED = struct.Struct("!xB16xBxI")  # the type, the reason and the flow's age in seconds
_TIMEOUT_REASONS = (0, 1)


class Endings(Struct, frozen=True):
    grace_s: float
    ago_s: dict[int, float] = {}  # from each input to the violation, the latest first
    named: frozenset[int] = frozenset()  # the last inputs that touched what the witness names
    after_last_input_s: float = 0.0

    def of(self, subsequence: Subsequence) -> Ending:
        gap_s = next((gap.seconds for gap in subsequence.gaps if gap.before == END), 0.0)
        kept = set(subsequence.inputs)
        longest_s = _LONGEST_IN_GRACES * self.grace_s
        named_s = [self.ago_s[number] for number in self.named & kept]
        reach_s = max((ago_s for ago_s in named_s if ago_s <= longest_s), default=0.0)
        if reach_s > _EARLIER_IN_GRACES * self.grace_s / 4:
            reach_s += _EARLIER_IN_GRACES * self.grace_s
        after_inputs_s = {}
        is_unpruned = True
        for number, ago_s in self.ago_s.items():
            # Where nothing was pruned since, the replay may simply have been the quicker run.
            is_unpruned = is_unpruned and number in kept
            if number in kept and (ago_s <= reach_s or (is_unpruned and ago_s <= self.grace_s)):
                after_inputs_s[number] = _MARGIN * ago_s
        return Ending(max(gap_s, self.after_last_input_s), after_inputs_s)


def ample_waits_s(ending: Ending, took_s: Mapping[int, float], grace_s: float) -> dict[int, float]:
    """Shorter waits than the ending's, given how long after each input a hit's violation came."""
    ample_s = {
        number: round(_AMPLE_MARGIN * seconds + _AMPLE_EXTRA_IN_GRACES * grace_s, 3)
        for number, seconds in took_s.items()
    }
    shorter_s = {
        number: seconds
        for number, seconds in ample_s.items()
        if seconds < ending.after_inputs_s.get(number, 0.0)
    }
    return shorter_s if len(shorter_s) <= _MOST_AMPLE_WAITS else {}


def shortened(ending: Ending, ample_s: Mapping[int, float]) -> Ending:
    after_inputs_s = {
        number: min(seconds, ample_s.get(number, seconds))
        for number, seconds in ending.after_inputs_s.items()
    }
    return Ending(ending.after_last_input_s, after_inputs_s)


def read_endings(trace: Trace, steps: list[Step]) -> Endings:
    grace_s, violation = trace.header.target.check.grace_s, trace.summary.violation
    if not (violation and steps):
        return Endings(grace_s)
    is_crash = violation.invariant == "crash"
    end_s = trace.summary.seconds if is_crash else _onset_s(trace, steps[-1])
    lines = {step.number: step for step in reversed(steps) if step.number is not None}
    ago_s = {number: end_s - step.due_us / 1e6 for number, step in lines.items()}
    crashed_after_s = min(ago_s.values(), default=0.0) if is_crash else 0.0
    lifetime_s = _expired_lifetime_s(trace, end_s - _JUST_BEFORE_IN_GRACES * grace_s, end_s)
    for_expiry_s = min(_EXPIRY_MARGIN * lifetime_s, _LONGEST_IN_GRACES * grace_s)

    places = {witness.place for witness in violation.witnesses}
    hosts = {f"host {host}" for witness in violation.witnesses for host in witness.hosts}
    latest: dict[str, int] = {}
    for number, step in lines.items():
        for name in _names_in(step.line) & (places | hosts):
            latest.setdefault(name, number)
    # A dead link is the fault itself. A switch may only be where the path happened to end.
    at_the_fault = [number for name, number in latest.items() if name.startswith("link")]
    named = frozenset(at_the_fault or latest.values())
    return Endings(grace_s, ago_s, named, max(1.5 * crashed_after_s, for_expiry_s))


def _onset_s(trace: Trace, last: Step) -> float:
    """The violation may have come with any write that kept the last settle from ending."""
    onset_us = last.due_us
    longest_pause_us = 1e6 * _PAUSE_IN_DELAYS * trace.summary.quiet_s
    latest_us = onset_us + 1e6 * _JUST_BEFORE_IN_GRACES * trace.header.target.check.grace_s
    for record in trace.records[last.window_start : last.position]:
        if record.time_us > min(onset_us + longest_pause_us, latest_us):
            break
        if isinstance(record, Message) and record.dest >= 0 and type_of(record.data) in _WRITES:
            onset_us = max(onset_us, record.time_us)
    return onset_us / 1e6


def _expired_lifetime_s(trace: Trace, since_s: float, until_s: float) -> float:
    """Of the oldest flow that timed out in this while, in real seconds."""
    longest_s = 0
    for record in reversed(trace.records):
        if record.time_us < 1e6 * since_s:
            break
        if isinstance(record, Message) and record.source >= 0 and record.time_us <= 1e6 * until_s:
            longest_s = max(longest_s, _age_at_timeout_s(record))
    return longest_s / trace.header.target.speed


def _age_at_timeout_s(message: Message) -> int:
    if len(message.data) < _FLOW_REMOVED.size:
        return 0
    kind, reason, age_s = _FLOW_REMOVED.unpack_from(message.data)
    has_timed_out = kind == TYPE_NUMBERS["FLOW_REMOVED"] and reason in _TIMEOUT_REASONS
    return int(age_s) if has_timed_out else 0


def _names_in(line: Line) -> set[str]:
    """What an input touches, spelled as a witness spells its place."""
    if line.a is not None and line.b is not None:
        return {f"link {min(line.a, line.b)}-{max(line.a, line.b)}"}
    if line.do == "host-move":
        return {f"host {line.host}", f"port {line.switch}:{line.port}"}
    return {f"switch {line.switch}"} if line.do in ("switch-down", "switch-up") else set()
