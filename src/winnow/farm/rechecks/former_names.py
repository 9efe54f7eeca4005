"""Notices that a compiled or packaged controller has the fixed bug of one with another name.

Neither its files nor the farm can show whether it is that controller renamed, or a second one. So
nothing is demanded of it, and only a failure counts that leaves little doubt: the very same crash,
or the same violation of the same policy by a program that takes the same arguments.
"""

from msgspec.structs import replace

from winnow.fixes.checking import FixReport
from winnow.fixes.comparable import comparable_build, may_be_renamed
from winnow.fixes.counts import count
from winnow.fixes.replaying import FailingTrace, ReplayOrder, ReplaySite
from winnow.trace.errors import BadInputError
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.target import Target

# A result came back in three of five replays at least, so five more miss it once in a hundred.
_REPLAYS = 5


def order_under_its_name(trace: FailingTrace, build: Target) -> ReplayOrder | None:
    """The replay of another name's bug on this build, or None if a failure would show nothing."""
    recorded = trace.cover.header.target
    is_crash = trace.violation.invariant == "crash" and "crash" in build.check.invariants
    is_alike = _arguments(recorded) == _arguments(build) and recorded.check == build.check
    if not (may_be_renamed(recorded, build) and (is_crash or is_alike)):
        return None
    renamed = replace(build, name=recorded.name)
    try:
        comparable_build(recorded, renamed)
    except BadInputError:
        return None
    return ReplayOrder(trace, renamed)


def report_if_back(order: ReplayOrder, site: ReplaySite) -> FixReport | None:
    counts = count(site.run([order] * _REPLAYS))
    if not counts.reproduced:
        return None
    reason = (
        f"the {order.trace.name} reproduced in {counts.reproduced} of {_REPLAYS} replays, so this "
        f'is "{order.trace.cover.header.target.name}" under a new name, or it has the same bug'
    )
    return FixReport("still-there", reason, counts=counts)


def _arguments(target: Target) -> list[tuple[str, ...]]:
    """The words of its commands, but for paths, which may have changed with the name."""
    commands = (each.command[1:] for each in Layout(target).processes.values())
    return [tuple(word for word in words if "/" not in word) for words in commands]
