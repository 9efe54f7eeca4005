"""Finds out whether a failure during an upgrade is only the old build's own bug.

The replicas of such a trace begin as the old build, whichever build is checked. One that has yet to
be upgraded may fail because of the new build, or just as it would have without it.
"""

from msgspec.structs import replace

from winnow.fixes.comparable import failed_build
from winnow.fixes.pairs import hits_among
from winnow.fixes.replaying import FailingTrace, ReplayOrder, ReplaySite, VariedTrace
from winnow.fixes.reports import FixReport
from winnow.trace.targets.target import Target


def unless_of_the_old_build(
    report: FixReport, trace: FailingTrace, build: Target, site: ReplaySite, times: int
) -> FixReport:
    """Takes the blame off `build` if, with restarts for upgrades, only the old build fails."""
    if not failed_build(trace.cover).upgrade_from:
        return report
    decoded = trace.decoded
    unmixed = replace(decoded, summary=replace(decoded.summary, ran_only_old_build=True))
    varied = VariedTrace(f"{trace.name} with restarts for upgrades", unmixed)

    def fails(order: ReplayOrder) -> bool:
        return any(hits_among(site.run([order])) for _ in range(times))

    if not fails(ReplayOrder(varied, failed_build(unmixed), is_control=True)):
        return report
    if fails(ReplayOrder(varied, build)):
        return report
    reason = (
        f"{report.reason}, but the build that it is upgraded from fails so by itself, and this one "
        "was not seen to (record that failure without --upgrade-from, and check that trace)"
    )
    return replace(report, verdict="inconclusive", reason=reason)
