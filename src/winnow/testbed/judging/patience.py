"""The waits that a verdict needs beyond those of an ordinary settle."""

from collections.abc import Callable

from winnow.testbed.settling.settle import LONGEST_IN_GRACES, Settled, is_violated
from winnow.testbed.testbed import Testbed
from winnow.trace.outcome import Reason, RunOutcome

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


def after_any_timeout(testbed: Testbed, settle_once: Callable[[], Settled]) -> Settled:
    """Settles, and does so again if a half-open connection may be what kept the network unsound.

    A controller finds such a connection only by its own timeout, which may be as long as `startup`.
    Its `grace` begins then.
    """
    check, began_s = testbed.target.check, testbed.now_s
    settled = settle_once()

    def noticed_by_s() -> float:
        ports = testbed.control_ports
        return max((port.half_open.noticed_by_s(check.startup_s) for port in ports), default=0.0)

    def is_over() -> bool:
        # `is_violated` runs no command, so it cannot tell that a command's violation is over.
        commands = {each.name for each in check.declared if each.command}
        is_watched = settled.violation is not None and settled.violation.invariant not in commands
        is_mended = is_watched and not is_violated(testbed)
        return is_mended or testbed.now_s >= noticed_by_s()

    is_unsound = (settled.violation or settled.unjudged) and not testbed.crash
    if not is_unsound or noticed_by_s() <= began_s + _AT_ONCE_IN_GRACES * check.grace_s:
        return settled
    testbed.run_until(is_over, began_s + check.startup_s - testbed.now_s)
    return settle_once()
