"""The waits that a verdict needs beyond those of an ordinary settle."""

from winnow.testbed.settling.settle import LONGEST_IN_GRACES, Settled
from winnow.testbed.testbed import Testbed
from winnow.trace.outcome import Reason, RunOutcome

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
