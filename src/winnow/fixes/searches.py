"""Looks for a bug a small step away from its result, once a build has passed the check of a fix.

A result is cut down to the very switches and inputs that its bug needed. Say that it is

    link 1-2 goes down

A build that now crashes when another switch reports the link, or when the link fails for the second
time, or once it has been up for some minutes, replays that cleanly. So this plays

    the same network under other numbers      link 3-4 goes down, and so on
    the same inputs in several rounds         link 1-2 goes down, comes back, and goes down again
    two rounds with a long rest between

The old build need not fail in such a copy, and the copy may be unfair, as if a controller's
configuration names its switches. So only the result's own bug counts in one: the same violation,
with no other before it, and with a diagnosis that does not contradict the old build's. A clean
replay adds nothing to the confidence of a pass.
"""

import re
import time
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import Any, TypeVar

from msgspec import UNSET, Struct, msgpack
from msgspec.structs import asdict, replace

from winnow.fixes.clearing import as_judged_in
from winnow.fixes.counts import Counts, count
from winnow.fixes.judging import control_for
from winnow.fixes.pairs import PATIENCE, hits_among, is_unlike
from winnow.fixes.replaying import FailingTrace, ReplayOrder, ReplaySite, VariedTrace
from winnow.fixes.reports import BuildComparison, FixReport
from winnow.replay.attempt import Attempt
from winnow.replay.driver import Replayer
from winnow.replay.plan import PLAN, ReplayPlan
from winnow.trace.events import Trace
from winnow.trace.outcome import Reason
from winnow.trace.scenarios.rounds import can_repeat
from winnow.trace.targets.target import Target

_MOST_INPUTS = 32  # a trace with more has not been minimized, and takes long to replay
_REPLAYS_FOR_A_DIAGNOSIS = 5
_ROUNDS = 3
# The rest lasts for this long, or for as long as the clock can skip in so many real seconds.
_REST_S, _REST_REAL_S = 600.0, 5.0
_MOST_NUMBERINGS = 16
# A result does not say which switches its recording had, and most networks have these.
_USUAL_SWITCHES = range(1, 9)
# The fields of a trace and its plan that hold numbers of switches, or words with such numbers.
_NUMBERS = ("switch", "switches", "a", "b", "only", "master_of", "source", "dest")
_WORDS = ("place", "suspects")
_PLACE = re.compile(r"(switch|port|link) (\d+)(?:-(\d+))?(:\d+)?")

Value = TypeVar("Value")


def after_a_search(
    report: FixReport,
    traces: Sequence[FailingTrace],
    build: Target,
    site: ReplaySite,
    deadline_s: float,
) -> FixReport:
    """Amends the report of a check. `traces` are those that it had, the result first.

    `deadline_s` is the site's, on the monotonic clock.
    """
    if report.verdict != "fixed" or not traces or traces[0].cover.header.target.upgrade_from:
        return report
    result, judged = traces[0], as_judged_in(report, build)
    switches = {switch for each in traces for switch in each.cover.header.topology.switches}
    copies = [
        VariedTrace(f"{result.name} {words}", copy, is_a_search=True)
        for words, copy in _copies_of(result.decoded, switches)
    ]
    made: dict[VariedTrace, Attempt] = {}
    lost = copies
    for _ in range(PATIENCE):
        made |= zip(lost, site.run([ReplayOrder(each, judged) for each in lost]), strict=True)
        if not (lost := [each for each in lost if _was_lost(made[each], deadline_s)]):
            break
    hits = [
        (copy, attempt)
        for copy, attempt in made.items()
        if attempt.outcome == "reproduced" and not (attempt.on_the_way or attempt.is_unconfirmed)
    ]
    control = ReplayOrder(result, control_for(result.cover, judged), is_control=True)
    usual = hits_among(site.run([control] * _REPLAYS_FOR_A_DIAGNOSIS)) if hits else []
    for copy, hit in hits:
        if not is_unlike(usual, hit):
            seen = (hit.violation or result.violation).witnesses[0].text.rstrip(".")
            compared = BuildComparison(copy.name, Counts(), count([hit]))
            return replace(
                report,
                verdict="still-there",
                reason=f"the {copy.name} reproduced ({seen})",
                comparisons=[*report.comparisons, compared],
            )
    if lost:
        reason = f"the {lost[0].name} could not be replayed ({made[lost[0]].reason})"
        return replace(report, verdict="inconclusive", reason=reason)
    return report


def _was_lost(attempt: Attempt, deadline_s: float) -> bool:
    """Whether the machine or the time has kept it from a verdict, and not the copy itself."""
    is_short = attempt.was_starved or attempt.has_run_short or attempt.cause is Reason.OVERLOADED
    return attempt.outcome == "inconclusive" and (is_short or time.monotonic() >= deadline_s)


def _copies_of(result: Trace, switches: Collection[int]) -> Iterator[tuple[str, Trace]]:
    """Yields each copy with words for it. `switches` are those of the bug's other traces."""
    plan = Replayer(result).whole_plan()
    if sum(cue.number is not None for cue in plan.cues) > _MOST_INPUTS:
        return
    plan = replace(plan, edges=(), is_neighbour=True)
    if plan.repeat == 1 and can_repeat(cue.line for cue in plan.cues if cue.number is not None):
        rounds = replace(plan, repeat=_ROUNDS, has_steady_master=False)
        yield f"with its inputs played {_ROUNDS} times", _playing(rounds, result)
        *cues, last = plan.cues
        rest = replace(last, line=replace(last.line, wait_s=last.line.wait_s + _REST_S))
        late = replace(rounds, cues=(*cues, rest), repeat=2, ending_real_s=_REST_REAL_S)
        yield "with its inputs played again after a long rest", _playing(late, result)
    own, target = result.header.topology.switches, result.header.target
    if result.header.topology.lab is UNSET and target.controls_switches:
        for numbers in _numberings(own, {*switches, *_USUAL_SWITCHES}):
            topology = _renumbered(result.header.topology, numbers)
            header = replace(result.header, topology=topology, opening=None)
            records, summary = _renumbered((tuple(result.records), result.summary), numbers)
            words = f"with switch {min(own)} numbered {numbers[min(own)]}"
            yield words, _playing(_renumbered(plan, numbers), Trace(header, records, summary))


def _playing(plan: ReplayPlan, trace: Trace) -> Trace:
    return replace(trace, attachments={PLAN: msgpack.encode(plan)})


def _numberings(own: Collection[int], others: Collection[int]) -> Iterator[dict[int, int]]:
    """Moves all numbers on in a ring, so that each switch gets each number if there are few."""
    ring = sorted({*own, *others})
    shifts = range(1, len(ring))
    step = -(-len(shifts) // _MOST_NUMBERINGS)
    for shift in shifts[::step]:
        yield dict(zip(ring, ring[shift:] + ring[:shift], strict=True))


def _renumbered(value: Value, numbers: Mapping[int, int], name: str = "") -> Value:
    """A copy of the value of the field `name`, with each switch under its other number."""
    changed: Any = value
    if isinstance(value, Struct):
        fields = asdict(value).items()
        changed = replace(value, **{it: _renumbered(held, numbers, it) for it, held in fields})
    elif type(value) is tuple:
        changed = tuple(_renumbered(each, numbers, name) for each in changed)
    elif isinstance(value, int) and name in _NUMBERS:
        changed = numbers.get(value, value)
    elif isinstance(value, str) and name in _WORDS and (place := _PLACE.fullmatch(value)):
        ends = sorted(numbers.get(int(it), int(it)) for it in place.group(2, 3) if it)
        changed = f"{place[1]} {'-'.join(map(str, ends))}{place[4] or ''}"
    return changed  # type: ignore[no-any-return]
