"""Varies the timing of a minimized trace (a *result*), since a fix must pass those runs too. No
I/O.

A result is fitted to the timers of the build that it was found in. Say that it is

    switch 16 goes down; host h14 moves; wait 2.2 s

A build whose timer has gone from 2 s to 5 s replays that cleanly, and has the same bug. It fails
once the run has a longer ending. In the same way a longer timer between two inputs shows under
stretched waits, and a race whose window has moved or narrowed shows under a nearby order. A build
that is spared only while it is young, as by a hold-down after its start, fails once the inputs come
later. If the result names a random seed, a build may only have moved the bug to other seeds.

Each such variant, a *neighbour*, has the same inputs in the same order, and lets the network go
quiet at the same points. That keeps it away from most races of other bugs, which may end in the
very same violation.
"""

import math
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from itertools import pairwise
from typing import NamedTuple

from msgspec.structs import replace

from winnow.fixes.pairs import NeighbourKind, Spacing
from winnow.replay.plan import ReplayPlan
from winnow.testbed.gate.player import Cue
from winnow.trace.scenarios.lines import Line, Ordering

# The long ending lasts this many times the longer of `grace` and the result's own longest wait.
_ENDING_FACTOR = 30
# The longest ending outlasts a timer of an hour, if the idle time can be skipped quickly enough.
_LONGEST_ENDING_S = 7500.0
_ENDING_REAL_S = 30.0  # the real seconds that it gets
_STRETCHES = (0.25, 2, 4, 16)
# From 5 ms to a second. One of them falls in any window that opens at t and lasts for a tenth of t.
_DELAYS_S = tuple(round(0.005 * 1.1**step, 4) for step in range(57))
# The widest step between those. If this much delay saves the old build, its race is a narrow one,
# and further delays are tried so that no step is longer than the finest.
WIDEST_STEP_S = 0.096
_FINEST_STEP_S, _NARROWEST_S = 0.004, 0.005
# No neighbour waits for longer than this in all, since a controller may have to run in real time.
_MOST_WAITING_S = 600.0
# A trace with more inputs has not been minimized. It has hundreds of orderings and no one race.
_MOST_INPUTS = 32


class Neighbour(NamedTuple):
    """The replay plan of a minimized trace with its timing changed a little, and how the check of a
    fix should use it. It catches a change that only moves the bug to another moment.
    """

    plan: ReplayPlan
    kind: NeighbourKind = "paired"
    ending_s: float = 0.0  # how much longer it waits at its end
    spacing: Spacing | None = None


def neighbours_of(
    plan: ReplayPlan, ending_real_s: float = _ENDING_REAL_S, few_rounds: int | None = None
) -> dict[str, Neighbour]:
    """Returns variants of a minimized trace's replay plan, with other waits, orders or random
    seeds.

    A fix must pass them all. Each is keyed by words that describe it, such as "with its waits 4
    times as long". The longest ending is cut short after `ending_real_s` of real time.
    `few_rounds` is for `with_many_delays`.
    """
    lines, grace_s = [cue.line for cue in plan.cues], plan.habits.grace_s
    ending_s = min(_ENDING_FACTOR * max(grace_s, *map(_wait_of, lines)), _MOST_WAITING_S)
    neighbours = _with_ending(plan, ending_s, "paired")
    if _is_short(plan):
        seen = [lines]
        for words, scenario in (*_other_waits(plan), *_other_orders(plan.cues)):
            if scenario not in seen and sum(map(_wait_of, scenario)) <= _MOST_WAITING_S:
                seen.append(scenario)
                neighbours[words] = Neighbour(_playing(plan, scenario))
        neighbours |= _with_later_start(plan, ending_s)
    limited = replace(plan, ending_real_s=ending_real_s / plan.repeat)
    neighbours |= _with_ending(limited, _LONGEST_ENDING_S, "longer-ending")
    spacings = {each: Spacing(each / 10, max(each / 5, _NARROWEST_S)) for each in _DELAYS_S}
    neighbours |= with_many_delays(plan, spacings, few_rounds)
    if plan.seeds:  # the others are drawn afresh in every replay anyway
        neighbours["with other random seeds"] = Neighbour(replace(_playing(plan, lines), seeds=()))
    return neighbours


def _with_ending(plan: ReplayPlan, ending_s: float, kind: NeighbourKind) -> dict[str, Neighbour]:
    *lines, last = (cue.line for cue in plan.cues)
    longer = _playing(plan, [*lines, replace(last, wait_s=last.wait_s + ending_s)])
    return {f"with {ending_s:,.0f} s more at its end": Neighbour(longer, kind, ending_s)}


def _with_later_start(plan: ReplayPlan, wait_s: float) -> dict[str, Neighbour]:
    lines = [cue.line for cue in plan.cues]
    first = next((at for at, cue in enumerate(plan.cues) if cue.number is not None), None)
    if first is None:
        return {}
    lines[first] = _delayed(lines[first], wait_s)
    words = f"with {wait_s:,.0f} s more before its first input"
    return {words: Neighbour(_playing(plan, lines), "later-start")}


def with_delay(plan: ReplayPlan, delay_s: float) -> dict[str, Neighbour]:
    """Returns the neighbour with that much more time between the inputs of a burst.

    There is none if no burst has two inputs.
    """
    spread = _with_inputs_after(plan.cues, partial(_delayed, delay_s=delay_s), settles=False)
    if not _is_short(plan) or spread == [cue.line for cue in plan.cues]:
        return {}
    words = f"with {1000 * delay_s:g} ms more between the inputs of a burst"
    return {words: Neighbour(_playing(plan, spread))}


def with_many_delays(
    plan: ReplayPlan, delays_s: Mapping[float, Spacing], few_rounds: int | None
) -> dict[str, Neighbour]:
    """Several of these fall in one window, so `few_rounds` do for each if the result repeats."""
    shorter = replace(plan, repeat=min(plan.repeat, few_rounds or plan.repeat))
    return {
        words: neighbour._replace(kind="one-of-many-delays", spacing=spacing)
        for delay_s, spacing in (delays_s.items() if _is_short(plan) else ())
        for words, neighbour in with_delay(shorter, delay_s).items()
    }


def finer_delays() -> dict[float, Spacing]:
    """The further delays that it takes for one to fall in any window of 5 ms."""
    delays_s = []
    for short_s, long_s in pairwise((0.0, *_DELAYS_S)):
        steps = math.ceil((long_s - short_s) / _FINEST_STEP_S)
        delays_s += [round(short_s + (long_s - short_s) * at / steps, 4) for at in range(1, steps)]
    return dict.fromkeys(delays_s, Spacing(_FINEST_STEP_S, _NARROWEST_S))


def _is_short(plan: ReplayPlan) -> bool:
    return sum(cue.number is not None for cue in plan.cues) <= _MOST_INPUTS


def _other_waits(plan: ReplayPlan) -> Iterator[tuple[str, list[Line]]]:
    for factor in _STRETCHES:
        stretched = [_stretched(cue.line, factor) for cue in plan.cues]
        if factor < 1:  # the time that a settle lets pass is a wait too
            stretched = [*map(partial(_hurried, quiet_s=factor * plan.habits.quiet_s), stretched)]
        yield f"with its waits {factor:g} times as long", stretched
    # A short timer needs no wait of its own, since it fires while the network settles.
    grace_s = plan.habits.grace_s
    paused = _with_inputs_after(plan.cues, partial(_delayed, delay_s=grace_s), settles=True)
    yield f"with {grace_s:g} s more between its bursts", paused


def _other_orders(cues: tuple[Cue, ...]) -> Iterator[tuple[str, list[Line]]]:
    lines, count = [cue.line for cue in cues], 0
    for at, line in enumerate(lines):
        for reversed_line in _reversals_of(line):
            count += 1
            yield f"with ordering {count} reversed", [*lines[:at], reversed_line, *lines[at + 1 :]]


def _with_inputs_after(
    cues: tuple[Cue, ...], change: Callable[[Line], Line], *, settles: bool
) -> list[Line]:
    """Returns the plan's lines, with `change` applied to each input that directly follows a wait
    for the network to go quiet. If `settles` is False, it is applied to each that directly follows
    another input.
    """
    lines = [cue.line for cue in cues]
    for at in range(1, len(cues)):
        if cues[at].number is not None and (cues[at - 1].number is None) == settles:
            lines[at] = change(lines[at])
    return lines


def _wait_of(line: Line) -> float:
    return max([line.wait_s, *(each.wait_s for each in line.orderings)])


def _stretched(line: Line, factor: float) -> Line:
    """Multiplies all the waits before one step of a scenario by `factor`.

    Its time limits for awaited events grow too, but never shrink.
    """

    def patient(within_s: float | None) -> float | None:
        return within_s and within_s * max(factor, 1)

    orderings = tuple(
        replace(each, wait_s=each.wait_s * factor, within_s=patient(each.within_s))
        for each in line.orderings
    )
    return replace(
        line, wait_s=line.wait_s * factor, within_s=patient(line.within_s), orderings=orderings
    )


def _hurried(line: Line, quiet_s: float) -> Line:
    """If this step of a scenario waits for the network to go quiet, makes it accept a shorter
    silence.

    It still waits until the invariants hold.
    """
    return replace(line, quiet_s=quiet_s) if line.do == "settle" else line


def _delayed(line: Line, delay_s: float) -> Line:
    """Makes an input go in `delay_s` later.

    A message that is held back until that input is held for as much longer.
    """
    orderings = tuple(
        replace(each, within_s=each.within_s and each.within_s + delay_s) for each in line.orderings
    )
    return replace(line, wait_s=line.wait_s + delay_s, orderings=orderings)


def _reversals_of(line: Line) -> Iterator[Line]:
    """Yields copies of an input, each with one of its rules on the order of events turned round.

    A message that the input waited for is still waited for, but is then held back until the input
    is in. Not to wait at all could put two moves of a host in at one instant, and no controller
    could tell their order.
    """
    orderings = line.orderings
    awaited = [Ordering(first=line.after, within_s=line.within_s)] if line.after else []
    for at, each in enumerate((*orderings, *awaited)):
        flipped = replace(each, first=each.then, then=each.first)
        if each.is_of_timers or (each.first and each.first.state):
            continue  # neither an election nor a change of state can be turned round
        if each.then:
            yield replace(line, orderings=(*orderings[:at], flipped, *orderings[at + 1 :]))
        elif each.first:
            yield replace(line, orderings=(*orderings, flipped))


def _playing(plan: ReplayPlan, scenario: list[Line]) -> ReplayPlan:
    """Returns a copy of a replay plan that plays the lines of `scenario` in place of its own.

    Its separate list of timing constraints (`edges`) is emptied, since that would no longer match
    the lines, and is only used to describe a result.
    """
    cues = tuple(replace(cue, line=line) for cue, line in zip(plan.cues, scenario, strict=True))
    # To hold a message for longer may rightly bring an election. A longer ending may not.
    is_steady = plan.has_steady_master and cues[:-1] == plan.cues[:-1]
    return replace(plan, cues=cues, edges=(), has_steady_master=is_steady, is_neighbour=True)
