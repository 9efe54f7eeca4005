"""Keeps account of what a run has put to the test, and says if that is too little to pass. No I/O.

Say that a scenario crashes two of three replicas, and then fails a link. The invariants were
checked after no input, since there was no majority. Nothing was violated, and nothing could have
been, so the run has no verdict.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field

from winnow.trace.scenarios.kinds import KINDS
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.target import AT_ONCE, HITLESS, Target

ENDED_UNJUDGED = (
    "the run ended with most replicas down or cut off, or with a channel or a link hindered, so "
    "only `crash` was judged at its end"
)
NO_INVARIANT = "the target has no invariant, so nothing was judged (name some under [check])"
_OF_HOSTS = frozenset(("loop", "isolation", "blackhole", HITLESS))
_IS_EMPTY = 'the scenario is empty (to judge the start alone, give it the line {"do": "settle"})'


@dataclass
class RunCoverage:
    target: Target
    is_fuzzing: bool
    is_network_cut: bool = False  # its scenario keeps only some switches, as a result's does
    needs_input: bool = False  # it does not, if its scenario asks to have the start alone judged
    inputs: list[int] = field(default_factory=list)  # the numbers of those that have gone in
    has_upgraded: bool = False
    rewired_after: int = 0  # how many inputs had gone in at the network's last change
    # For each invariant, how many inputs had gone in when it was last checked.
    checked_after: dict[str, int] = field(default_factory=dict)
    # These two are known once the run has ended.
    without_work: tuple[str, ...] = ()  # the invariants that had no hosts, state or log to judge
    never_upgraded: tuple[str, ...] = ()  # the names of processes

    def note_input(self, number: int, line: Line) -> None:
        self.inputs.append(number)
        self.has_upgraded |= line.do == "controller-upgrade"
        if KINDS[line.do].rewires:
            self.rewired_after = len(self.inputs)

    def note_checked(self, invariants: Iterable[str]) -> None:
        if self.inputs:
            self.checked_after |= dict.fromkeys(invariants, len(self.inputs))

    @property
    def ran_only_old_build(self) -> bool:
        return bool(self.target.upgrade_from) and not self.has_upgraded

    def was_checked_after(self, invariant: str, last_input: int | None) -> bool:
        """Whether an invariant was checked once all the inputs up to this number had gone in."""
        if invariant in AT_ONCE or last_input is None:
            return True
        due = (at + 1 for at, number in enumerate(self.inputs) if number <= last_input)
        return self.checked_after.get(invariant, 0) >= max(due, default=0)

    @property
    def idle_invariants(self) -> tuple[str, ...]:
        """Those that judged nothing, or only the network before its first input."""
        if not self.inputs:
            return self.without_work
        judged = {*AT_ONCE, *self.checked_after} - {*self.without_work}
        return tuple(name for name in self.target.check.names if name not in judged)

    def why_too_little(self) -> str:
        """Names a part of the run that could not have failed, or is empty.

        An invariant that needs more replicas than a scenario leaves does not apply, which is in
        order as long as another one has judged the inputs.
        """
        if self.needs_input and not self.inputs:
            return "the run ended before its first input" if self.is_fuzzing else _IS_EMPTY
        return self._why_not_judged() or self._why_not_upgraded()

    def _why_not_judged(self) -> str:
        names = self.target.check.names
        if not names:
            return NO_INVARIANT
        # A bug that needs no hosts is tested on switches that may have none.
        excused = _OF_HOSTS.intersection(self.without_work if self.is_network_cut else ())
        excused = frozenset() if excused.issuperset(names) else excused
        if idle := [name for name in self.without_work if name not in excused]:
            return f'the invariant "{idle[0]}" judged nothing'
        at_settles = [name for name in names if name not in (*AT_ONCE, *excused)]
        if not at_settles:
            return ""
        if {*at_settles} <= {*self.idle_invariants}:
            return f'the invariant "{at_settles[0]}" judged nothing: {ENDED_UNJUDGED}'
        # `hitless` excuses the very paths that a change has touched.
        judges = [name for name in at_settles if name != HITLESS] or [HITLESS]
        judged_after = max(self.checked_after.get(name, 0) for name in judges)
        if judged_after < self.rewired_after and not self.is_fuzzing:
            return f"the network's last change was not judged: {ENDED_UNJUDGED}"
        return ""

    def _why_not_upgraded(self) -> str:
        if self.ran_only_old_build:
            return "the new build never ran, since no `controller-upgrade` went in"
        if self.has_upgraded and not self.target.upgrade_from:
            return "`controller-upgrade` was only a restart, for lack of `--upgrade-from`"
        if self.is_fuzzing and self.never_upgraded:
            return f'"{self.never_upgraded[0]}" never ran as the new build'
        return ""
