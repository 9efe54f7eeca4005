"""The waits that a verdict needs beyond those of an ordinary settle."""

from collections.abc import Callable

from winnow.testbed.processes.member import Member
from winnow.testbed.settling.settle import LONGEST_IN_GRACES, Settled, is_violated
from winnow.testbed.system.idleness import own_cpu_s
from winnow.testbed.testbed import Testbed
from winnow.trace.outcome import Reason, RunOutcome
from winnow.trace.violation import Violation

_AT_ONCE_IN_GRACES = 0.05
_UNTIMED = RunOutcome(Reason.SHORT_OF_CPU, "hosts were cut off, and the controller had no CPU")


def after_any_outage(testbed: Testbed, settled: Settled) -> Settled:
    """Waits until an outage that a quiet network still has is over, or has violated `hitless`."""
    outages = testbed.referee.outages
    if settled.violation or settled.unjudged or not outages.may_break_the_limit():
        return settled
    longest_s = LONGEST_IN_GRACES * (outages.limit_s + testbed.target.check.grace_s)
    if testbed.run_until(lambda: not outages.may_break_the_limit(), longest_s) or testbed.crash:
        return Settled(testbed.crash)
    return Settled(None, was_starved=True, unjudged=_UNTIMED)


def after_any_unfair_check(
    testbed: Testbed, settled: Settled, settle_once: Callable[[], Settled]
) -> Settled:
    is_unfair = settled.violation and not testbed.crash and testbed.learns_to_check_fairly()
    return settle_once() if is_unfair else settled


def after_any_timeout(testbed: Testbed, settle_once: Callable[[], Settled]) -> Settled:
    """Settles, and does so again if a half-open connection may be what kept the network unsound.

    A controller finds such a connection only by its own timeout, which may be as long as `startup`.
    Its `grace` begins then. It is the same with a switch that it has yet to call again.
    """
    check, began_s = testbed.target.check, testbed.now_s
    settled = settle_once()

    def noticed_by_s() -> float:
        ports = testbed.control_ports
        return max((port.noticed_by_s(check.startup_s) for port in ports), default=0.0)

    def is_over() -> bool:
        return _is_mended(testbed, settled.violation) or testbed.now_s >= noticed_by_s()

    is_unsound = (settled.violation or settled.unjudged) and not testbed.crash
    if not is_unsound or noticed_by_s() <= began_s + _AT_ONCE_IN_GRACES * check.grace_s:
        return settled
    backoff_s = max((port.longest_backoff_s for port in testbed.control_ports), default=0.0)
    testbed.run_until(is_over, began_s + check.startup_s + backoff_s - testbed.now_s)
    return settle_once()


class _Rest:
    """Times for how long the machines of some processes have not run at all."""

    def __init__(self, testbed: Testbed, members: list[Member]) -> None:
        self._quiet = testbed.quiet
        self._machines = [testbed.machines[each.id.machine] for each in members]
        self._cpu_s: dict[int, float] = {}
        self._since_s = self._quiet.idle_clock_s

    def look(self) -> None:
        cpu_s = own_cpu_s([pid for each in self._machines for pid in each.pids()])
        if cpu_s != self._cpu_s or not cpu_s:
            self._cpu_s, self._since_s = cpu_s, self._quiet.idle_clock_s

    @property
    def idle_s(self) -> float:
        return self._quiet.idle_clock_s - self._since_s


def after_any_loading(
    testbed: Testbed, settled: Settled, settle_once: Callable[[], Settled]
) -> Settled:
    """Gives a restarted replica the rest of `startup`, if the violation may be due to its loading.

    A violation that ends in that time gets no verdict, since a replica that had loaded and was late
    looks just the same. But it stands if that replica did not run in the whole `grace` before it
    ended, since its loading was then not what the others were waiting for.
    """
    violation = settled.violation
    loading = testbed.referee.may_be_loading(violation) if violation and not testbed.crash else []
    if not (violation and loading) or _stands_without(testbed, loading, violation, settle_once):
        return settled
    loaded_by_s = max(each.started_s for each in loading) + testbed.target.check.startup_s
    rest = _Rest(testbed, loading)

    def is_mended() -> bool:
        rest.look()
        return _is_mended(testbed, violation)

    has_ended = testbed.run_until(is_mended, loaded_by_s - testbed.now_s)
    if has_ended and rest.idle_s > testbed.target.check.grace_s and not testbed.crash:
        return settled
    later = settle_once()
    if later.violation:
        return settled if later.violation.invariant == violation.invariant else later
    why = (
        f'"{violation.invariant}" did not hold within `grace`, but {loading[0]} had just been '
        "started again, and may still have been loading (a `ready` condition would tell)"
    )
    return Settled(None, later.was_starved, unjudged=RunOutcome(Reason.NOT_READY, why))


def _stands_without(
    testbed: Testbed,
    loading: list[Member],
    violation: Violation,
    settle_once: Callable[[], Settled],
) -> bool:
    """Whether the other replicas break an invariant of the target's that needs only them."""
    declared = testbed.target.check.declared
    is_owed = any(each.name == violation.invariant and each.needs != "all" for each in declared)
    if not is_owed or testbed.referee.unproven_voters():
        return False
    testbed.presumed_loading = {each.id.machine for each in loading}
    again = settle_once().violation
    testbed.presumed_loading = set()
    return again is not None and again.invariant == violation.invariant


def _is_mended(testbed: Testbed, violation: Violation | None) -> bool:
    # `is_violated` runs no command, so it cannot tell that a command's violation is over.
    commands = {each.name for each in testbed.target.check.declared if each.command}
    return bool(violation and violation.invariant not in commands and not is_violated(testbed))
