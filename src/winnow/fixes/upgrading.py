"""Finds out whether a failure during an upgrade is only the old build's own bug.

The replicas of such a trace begin as the old build, whichever build is checked. One that has yet to
be upgraded may fail because of the new build, or just as it would have without it.
"""

from msgspec.structs import replace

from winnow.fixes.comparable import failed_build
from winnow.fixes.pairs import hits_among
from winnow.fixes.replaying import FailingTrace, ReplayOrder, ReplaySite
from winnow.fixes.reports import FixReport
from winnow.trace.file import encode_trace
from winnow.trace.targets.target import Target


def unless_of_the_old_build(
    report: FixReport, trace: FailingTrace, build: Target, site: ReplaySite, times: int
) -> FixReport:
    """Takes the blame off `build` if, with restarts for upgrades, only the old build fails."""
    unmixed = with_needless_upgrades_undone(trace, site, times)
    if unmixed is trace or _fails(ReplayOrder(unmixed, build), site, times):
        return report
    reason = (
        f"{report.reason}, but the build that it is upgraded from fails so by itself, and this one "
        "was not seen to (record that failure without --upgrade-from, and check that trace)"
    )
    return replace(report, verdict="inconclusive", reason=reason)


def with_needless_upgrades_undone(
    trace: FailingTrace, site: ReplaySite, times: int
) -> FailingTrace:
    """A copy of the trace with restarts for upgrades, if the old build fails in that by itself.

    A replay of the copy on another build runs only that one.
    """
    if not failed_build(trace.cover).upgrade_from:
        return trace
    decoded = trace.decoded
    data = encode_trace(replace(decoded, summary=replace(decoded.summary, ran_only_old_build=True)))
    unmixed = FailingTrace(f"{trace.name} with restarts for upgrades", data, source=trace.source)
    order = ReplayOrder(unmixed, failed_build(unmixed.cover), is_control=True)
    return unmixed if _fails(order, site, times) else trace


def _fails(order: ReplayOrder, site: ReplaySite, times: int) -> bool:
    return any(hits_among(site.run([order])) for _ in range(times))
