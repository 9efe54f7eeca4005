"""Notices that a compiled, packaged or much changed controller has the fixed bug of another name.

Neither its files nor the farm can show whether it is that controller renamed, or a second one. So
nothing is demanded of it, and only a failure counts that leaves little doubt: the very same crash,
or the same violation of the same policy by a program that takes the same arguments. Any other
counts if an earlier build under the present name is free of it. It is then new, whoever had it
before.
"""

from collections.abc import Callable

from msgspec.structs import replace

from winnow.fixes.checking import FixReport
from winnow.fixes.comparable import comparable_build, may_be_renamed
from winnow.fixes.counts import count
from winnow.fixes.evidence import is_commoner
from winnow.fixes.replaying import FailingTrace, ReplayOrder, ReplaySite
from winnow.replay.attempt import Attempt
from winnow.replay.both_ways import may_hide_the_bug
from winnow.trace.errors import BadInputError
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.target import Target

# A result came back in three of five replays at least, so five more miss it once in a hundred.
_REPLAYS = 5
# So many on each of two builds tell such a rate from none.
_COMPARED_REPLAYS = 15


def order_under_its_name(trace: FailingTrace, build: Target) -> ReplayOrder | None:
    """The replay of another name's bug on this build, or None if a failure would show nothing."""
    recorded = trace.cover.header.target
    own = (*build.check.invariants, *(each.name for each in build.check.declared))
    if not (may_be_renamed(recorded, build) and trace.violation.invariant in own):
        return None
    renamed = replace(build, name=recorded.name)
    try:
        comparable_build(recorded, renamed)
    except BadInputError:
        return None
    return ReplayOrder(trace, renamed)


def report_if_back(
    order: ReplayOrder, site: ReplaySite, earlier_build: Callable[[], Target | None]
) -> FixReport | None:
    """`earlier_build` fetches one that has the present name, if there is any."""
    assert order.build is not None and isinstance(order.trace, FailingTrace)
    attempts, recorded = site.run([order] * _REPLAYS), order.trace.cover.header.target
    if not _showing_it(attempts):
        return None
    is_alike = (
        _arguments(recorded) == _arguments(order.build) and recorded.check == order.build.check
    )
    if not (is_alike or order.trace.violation.invariant == "crash"):
        earlier = earlier_build()
        control = earlier and order_under_its_name(order.trace, earlier)
        if not (control and _fails_alone(order, control, site)):
            return None
    counts = count(attempts)
    if not counts.reproduced:
        doubt = next(filter(may_hide_the_bug, attempts)).reason
        reason = f'this may be "{recorded.name}" under a new name, and {doubt}'
        return FixReport("inconclusive", reason, counts=counts)
    reason = (
        f"the {order.trace.name} reproduced in {counts.reproduced} of {_REPLAYS} replays, so this "
        f'is "{recorded.name}" under a new name, or it has the same bug'
    )
    return FixReport("still-there", reason, counts=counts)


def _fails_alone(order: ReplayOrder, control: ReplayOrder, site: ReplaySite) -> bool:
    attempts = site.run([order, control] * _COMPARED_REPLAYS)
    new, old = attempts[::2], attempts[1::2]
    judged = count(new).conclusive + sum(map(may_hide_the_bug, new))
    before = _showing_it(old), _showing_it(old) + count(old).clean
    return not count(old).reproduced and is_commoner(_showing_it(new), judged, *before)


def _showing_it(attempts: list[Attempt]) -> int:
    """Counts the replays with the bug, even those that have it only with the recorded handling."""
    return sum(each.outcome == "reproduced" or may_hide_the_bug(each) for each in attempts)


def _arguments(target: Target) -> list[tuple[str, ...]]:
    """The words of its commands, but for paths, which may have changed with the name."""
    commands = (each.command[1:] for each in Layout(target).processes.values())
    return [tuple(word for word in words if "/" not in word) for words in commands]
