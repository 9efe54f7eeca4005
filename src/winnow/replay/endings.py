"""How long a replay waits at its end for a violation that a timer may bring.

In a busy recording, a timer fires among other inputs, and nothing shows that it was one. The
witness gives a hint: if the last input that touched what it names came well before the violation,
something happened in between. A replay that keeps such an input gives it as long as it had. That
costs a hit nothing, since the wait ends with the violation; only a miss sits it out.
"""

from winnow.replay.attempt import END, Subsequence
from winnow.replay.bursts import Step
from winnow.replay.plan import Ending
from winnow.trace.events import Trace
from winnow.trace.lines import Line

# Timers that are longer than this are left to the search, which can ask for a Gap.
_LONGEST_IN_GRACES = 3
# A timer may have been started by an input this long before the one that the witness names.
_EARLIER_IN_GRACES = 0.5
_MARGIN = 1.2


class Endings:
    def __init__(self, trace: Trace, steps: list[Step]) -> None:
        self._grace_s = trace.header.target.check.grace_s
        self._ago_s: dict[int, float] = {}  # from each input to the violation, the latest first
        self._named: set[int] = set()
        self._crashed_after_s = 0.0
        violation = trace.summary.violation
        if not (violation and steps):
            return
        is_crash = violation.invariant == "crash"
        end_s = trace.summary.seconds if is_crash else steps[-1].due_us / 1e6
        lines = {step.number: step for step in reversed(steps) if step.number is not None}
        self._ago_s = {number: end_s - step.due_us / 1e6 for number, step in lines.items()}
        if is_crash:
            self._crashed_after_s = min(self._ago_s.values(), default=0.0)

        places = {witness.place for witness in violation.witnesses}
        hosts = {f"host {host}" for witness in violation.witnesses for host in witness.hosts}
        latest: dict[str, int] = {}
        for number, step in lines.items():
            for name in _names_in(step.line) & (places | hosts):
                latest.setdefault(name, number)
        # A dead link is the fault itself. A switch may only be where the path happened to end.
        at_the_fault = [number for name, number in latest.items() if name.startswith("link")]
        self._named = set(at_the_fault or latest.values())

    def of(self, subsequence: Subsequence) -> Ending:
        gap_s = next((gap.seconds for gap in subsequence.gaps if gap.before == END), 0.0)
        kept = set(subsequence.inputs)
        longest_s = _LONGEST_IN_GRACES * self._grace_s
        named_s = [self._ago_s[number] for number in self._named & kept]
        reach_s = max((ago_s for ago_s in named_s if ago_s <= longest_s), default=0.0)
        if reach_s > _EARLIER_IN_GRACES * self._grace_s / 4:
            reach_s += _EARLIER_IN_GRACES * self._grace_s
        after_inputs_s = {}
        is_unpruned = True
        for number, ago_s in self._ago_s.items():
            # Where nothing was pruned since, the replay may simply have been the quicker run.
            is_unpruned = is_unpruned and number in kept
            if number in kept and (ago_s <= reach_s or (is_unpruned and ago_s <= self._grace_s)):
                after_inputs_s[number] = _MARGIN * ago_s
        return Ending(max(gap_s, 1.5 * self._crashed_after_s), after_inputs_s)


def _names_in(line: Line) -> set[str]:
    """What an input touches, spelled as a witness spells its place."""
    if line.a is not None and line.b is not None:
        return {f"link {min(line.a, line.b)}-{max(line.a, line.b)}"}
    if line.do == "host-move":
        return {f"host {line.host}", f"port {line.switch}:{line.port}"}
    return {f"switch {line.switch}"} if line.do in ("switch-down", "switch-up") else set()
