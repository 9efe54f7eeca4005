"""Tries the bugs of other names on a target that declares no `project`.

Such a target may be any controller under a new name, and Winnow does not guess which. It plays each
bug's inputs under the target's own judge. If the violation comes, this build has it, whoever had it
before. Nothing else is demanded, since the trace may be of another controller.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from winnow.fixes.comparable import misfit
from winnow.fixes.counts import count
from winnow.fixes.replaying import FailingTrace, ReplayOrder, ReplaySite
from winnow.fixes.reports import FixReport
from winnow.trace.outcome import Reason
from winnow.trace.targets.target import Judging, Target

# A result came back in three of five replays at least, so five more miss it once in a hundred.
_REPLAYS_OF_A_RESULT = 5
_REPLAYS_OF_AN_ORIGINAL = 2
_OWN_JUDGE = Judging("own", "own", "recorded", is_of_any_project=True)


def may_have(build: Target, trace: FailingTrace) -> bool:
    """Whether a bug that is not of this build's project is to be tried on it all the same."""
    if build.project or trace.violation.invariant not in build.check.names:
        return False
    return not misfit(trace.cover.header.target, build)


def report_if_shown(
    traces: Sequence[FailingTrace], build: Target, site: ReplaySite
) -> FixReport | None:
    """`traces` are a bug's result, and perhaps its original."""
    for trace, times in zip(traces, (_REPLAYS_OF_A_RESULT, _REPLAYS_OF_AN_ORIGINAL), strict=False):
        attempts = site.run([ReplayOrder(trace, replace(build, judging=_OWN_JUDGE))] * times)
        counts = count(attempts)
        whose = (
            f'it is a bug of "{trace.cover.header.target.filed_under}", and this target declares '
            "no `project` that would set it apart"
        )
        if counts.reproduced:
            reason = f"the {trace.name} reproduced in {counts.reproduced} of {times} replays"
            return FixReport("still-there", f"{reason} ({whose})", counts=counts)
        for attempt in attempts:
            if attempt.cause == Reason.UNFIT_JUDGE:
                return FixReport("inconclusive", f"{attempt.reason} ({whose})", counts=counts)
    return None
