"""The runs that are nearly a result's own, all of which a fix must survive. No I/O.

A result is fitted to the timers of the build that it was found in. Say that it is

    switch 16 goes down; host h14 moves; wait 2.2 s

A build whose timer has gone from 2 s to 5 s replays that cleanly, and has the same bug. It fails
once the run has a longer ending. In the same way a longer timer between two inputs shows under
stretched waits, and a race whose window has moved or narrowed shows under a nearby order.
If the result names a random seed, a build may only have moved the bug to other seeds.

A neighbour has the same inputs in the same order, with the same settles between them. That keeps
it away from most races of other bugs, which may end in the very same violation.
"""

from collections.abc import Callable, Iterator
from functools import partial

from msgspec.structs import replace

from winnow.replay.plan import ReplayPlan
from winnow.testbed.gate.player import Cue
from winnow.trace.scenarios.lines import Line, Ordering

# The long ending lasts this many times the longer of `grace` and the result's own longest wait.
_ENDING_FACTOR = 30
_STRETCHES = (0.25, 2, 4, 16)
# From 5 ms to 432. One of them falls in any window that opens at t and lasts for half of t.
_DELAYS_S = tuple(round(0.005 * 1.5**step, 3) for step in range(12))
# No neighbour waits for longer than this in all, since a controller may have to run in real time.
_MOST_WAITING_S = 600.0
# A trace with more inputs has not been minimized. It has hundreds of orderings and no one race.
_MOST_INPUTS = 32


def neighbours_of(plan: ReplayPlan) -> dict[str, ReplayPlan]:
    """Each under words that follow "the result", as in "with its waits 4 times as long"."""
    lines, grace_s = [cue.line for cue in plan.cues], plan.habits.grace_s
    longest_s = max(grace_s, *map(_wait_of, lines))
    ending_s = min(_ENDING_FACTOR * longest_s, _MOST_WAITING_S)
    ending = replace(lines[-1], wait_s=lines[-1].wait_s + ending_s)
    scenarios = {f"with {ending_s:.0f} s more at its end": [*lines[:-1], ending]}
    if sum(cue.number is not None for cue in plan.cues) <= _MOST_INPUTS:
        for words, scenario in (*_other_waits(plan), *_other_orders(plan.cues)):
            is_new = scenario != lines and scenario not in scenarios.values()
            if is_new and sum(map(_wait_of, scenario)) <= _MOST_WAITING_S:
                scenarios[words] = scenario
    neighbours = {words: _playing(plan, scenario) for words, scenario in scenarios.items()}
    if plan.seeds:  # the others are drawn afresh in every replay anyway
        neighbours["with other random seeds"] = replace(_playing(plan, lines), seeds=())
    return neighbours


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
    for delay_s in _DELAYS_S:
        spread = _with_inputs_after(cues, partial(_delayed, delay_s=delay_s), settles=False)
        yield f"with {1000 * delay_s:g} ms more between the inputs of a burst", spread
    lines, count = [cue.line for cue in cues], 0
    for at, line in enumerate(lines):
        for reversed_line in _reversals_of(line):
            count += 1
            yield f"with ordering {count} reversed", [*lines[:at], reversed_line, *lines[at + 1 :]]


def _with_inputs_after(
    cues: tuple[Cue, ...], change: Callable[[Line], Line], *, settles: bool
) -> list[Line]:
    """Changes the inputs that follow a settle, or else those that follow another input."""
    lines = [cue.line for cue in cues]
    for at in range(1, len(cues)):
        if cues[at].number is not None and (cues[at - 1].number is None) == settles:
            lines[at] = change(lines[at])
    return lines


def _wait_of(line: Line) -> float:
    return max([line.wait_s, *(each.wait_s for each in line.orderings)])


def _stretched(line: Line, factor: float) -> Line:
    """An event that is waited for may come later too, but never gets less time to come."""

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
    """A settle still lasts until the invariants hold."""
    return replace(line, quiet_s=quiet_s) if line.do == "settle" else line


def _delayed(line: Line, delay_s: float) -> Line:
    """A message that is held until the line is in, is held for as much longer."""
    orderings = tuple(
        replace(each, within_s=each.within_s and each.within_s + delay_s) for each in line.orderings
    )
    return replace(line, wait_s=line.wait_s + delay_s, orderings=orderings)


def _reversals_of(line: Line) -> Iterator[Line]:
    """The line, with one of the messages that it is ordered against just on the other side.

    A message that the line waits for is still waited for, but is then held until the line is in.
    Not to wait at all could put two moves of a host in at one instant, which no controller can
    tell the order of.
    """
    orderings = line.orderings
    awaited = [Ordering(first=line.after, within_s=line.within_s)] if line.after else []
    for at, each in enumerate((*orderings, *awaited)):
        flipped = replace(each, first=each.then, then=each.first)
        if each.first and each.first.state:
            continue  # a change of state cannot be held back
        if each.then:
            yield replace(line, orderings=(*orderings[:at], flipped, *orderings[at + 1 :]))
        elif each.first:
            yield replace(line, orderings=(*orderings, flipped))


def _playing(plan: ReplayPlan, scenario: list[Line]) -> ReplayPlan:
    """Its edges no longer say what the lines do, and only a result's story needs them."""
    cues = tuple(replace(cue, line=line) for cue, line in zip(plan.cues, scenario, strict=True))
    # To hold a message for longer may rightly bring an election. A longer ending may not.
    is_steady = plan.has_steady_master and cues[:-1] == plan.cues[:-1]
    return replace(plan, cues=cues, edges=(), has_steady_master=is_steady, is_neighbour=True)
