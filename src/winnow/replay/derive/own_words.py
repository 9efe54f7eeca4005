"""The rules that play inputs as the fuzzer or the scenario's author wrote them.

The other rules copy the order in which the controller's messages happened to come. Beside a
replicated store that takes hundreds of orderings, and the next run has other messages. What the
author *meant* is only this:

    hold PORT_DESC,  switch-up 1,  host-send (wait 0.5),  link-down (after PORT_DESC, wait 0.01)

If the `host-send` is left out, its half second goes on to the next line. The `link-down` then has
two edges: a "wait" of 0.51 s, and an "aim" at the PORT_DESC.

There are two styles. "written" also keeps the time between bursts, that of each restart, and that
before the violation. "tight" does not, and has a plain wait in place of a settle that was brief in
the recording. With fewer faults in force such a settle may take long, and would close the window of
a race. A tight `drop` also loses just the kind of message that it did, at the same replica.
"""

from collections.abc import Container, Iterator, Mapping, Sequence
from itertools import pairwise

from winnow.replay.derive import limits
from winnow.replay.graph import Edge, Rule
from winnow.replay.history import Burst, Habits, PlayedLine
from winnow.trace.scenarios.lines import Line

# The time that inputs took which are left out is kept up to this share of `grace`.
_CARRIED_IN_GRACES = 0.5
# Less time than this is only what Winnow took to put the inputs in.
_SHORTEST_CARRIED_S = 0.003
_LONGEST_BRIEF_GAP_S = 0.5
# An event may come so much later on a controller that has only just started.
_SLACK_FOR_AN_EVENT_S = 0.2


def in_a_burst(
    burst: Burst, kept: Container[int], written: Mapping[int, Line], habits: Habits, is_tight: bool
) -> Iterator[Edge]:
    """Yields what each kept line of a burst was written to wait for.

    `written` has the inputs with their own `order`, by number.
    """
    before: int | None = None  # the latest kept input
    carried_s, is_unpruned, has_trap = 0.0, True, False
    for index, step in enumerate(burst):
        # What a settle waits for gives a `drop` or a `hold` its time, and has no other use.
        if not (has_trap if step.number is None else step.number in kept):
            carried_s += 0.0 if before is None else (step.waited_us + step.took_us) / 1e6
            is_unpruned &= not step.had_effect
            continue
        is_long = limits.is_long_wait(carried_s, habits)
        if not (is_long or (carried_s >= _SHORTEST_CARRIED_S and not is_tight)):
            carried_s = 0.0
        wait_s = min(carried_s, _CARRIED_IN_GRACES * habits.grace_s)
        waited_s = step.waited_us / 1e6
        has_cause = is_unpruned or before is not None
        # If the event never came, the line only let time pass.
        wait_s += waited_s if step.line.after and has_cause and not step.aim else step.line.wait_s
        number, is_settle = before if step.number is None else step.number, step.number is None
        assert number is not None
        if wait_s:
            yield Edge("wait", number, seconds=wait_s, is_at_settle=is_settle)
        if step.aim and has_cause:
            # A line that waits in vain goes in late. So it gets no slack if its cause may be gone.
            within_s = 2 * (waited_s - step.line.wait_s) + _SLACK_FOR_AN_EVENT_S * is_unpruned
            seconds = wait_s + max(within_s, step.line.within_s or _SLACK_FOR_AN_EVENT_S)
            yield Edge("aim", number, None, step.line.after, None, seconds, is_settle)
        if not is_settle:
            yield from _own_order(burst, index, written[number], habits)
        before, carried_s = number, 0.0
        has_trap |= step.line.do in ("drop", "hold")


def forced_order(
    burst: Burst, kept: Container[int], written: Mapping[int, Line], habits: Habits
) -> Iterator[Edge]:
    """Yields the orderings between a kept input and an event that a scenario's author has forced.

    A recording cannot show how long those would have held, so the other rules may cut them short.
    """
    for index, step in enumerate(burst):
        if step.number is not None and step.number in kept:
            edges = _own_order(burst, index, written[step.number], habits)
            yield from (each for each in edges if each.rule in ("after", "before"))


def _own_order(burst: Burst, index: int, line: Line, habits: Habits) -> Iterator[Edge]:
    for each in line.orderings:
        number, since = burst[index].number, burst[max(index - each.since, 0)].number
        assert number is not None and since is not None
        within_s = habits.grace_s if each.within_s is None else each.within_s
        if each.is_of_timers:
            if not each.since:
                yield Edge("election", number, None, each.first, each.then, each.wait_s)
        elif each.is_a_race:
            yield Edge("race", since, since, each.first, each.then, within_s)
        elif since != number:
            rule: Rule = "after" if each.first else "before" if each.then else "pace"
            yield Edge(rule, number, since, each.first, each.then, each.wait_s or within_s)


def between_bursts(bursts: Sequence[Burst], kept: Container[int], habits: Habits) -> Iterator[Edge]:
    """Yields waits that keep bursts as far apart as they were, if that was more than a settle."""
    for last, first, gap_s in _gaps(bursts, kept):
        if first.number is not None and not _is_brief(gap_s, habits):
            seconds = min(gap_s, first.line.wait_s + _CARRIED_IN_GRACES * habits.grace_s)
            yield Edge("wait", first.number, last.number, seconds=seconds + last.took_us / 1e6)


def in_place_of_settles(
    bursts: Sequence[Burst], kept: Container[int], habits: Habits
) -> Iterator[Edge]:
    """Yields a wait for each input that is to follow the burst before it with no settle between.

    A settle stays if it has a `drop` or a `hold` to end.
    """
    for burst, (_, first, gap_s) in zip(bursts, _gaps(bursts, kept), strict=False):
        has_trap = any(step.line.selector for step in _kept_in(burst, kept))
        if first.number is not None and _is_brief(gap_s, habits) and not has_trap:
            yield Edge("wait", first.number, seconds=gap_s)


def _is_brief(gap_s: float, habits: Habits) -> bool:
    return gap_s < min(_LONGEST_BRIEF_GAP_S, habits.grace_s / 4)


def _gaps(
    bursts: Sequence[Burst], kept: Container[int]
) -> Iterator[tuple[PlayedLine, PlayedLine, float]]:
    """Yields each burst's last kept input, the next burst's first, and the seconds between them."""
    for earlier, later in pairwise(_kept_in(burst, kept) for burst in bursts):
        yield earlier[-1], later[0], (later[0].time_us - earlier[-1].done_us) / 1e6


def _kept_in(burst: Burst, kept: Container[int]) -> list[PlayedLine]:
    return [step for step in burst if step.number is not None and step.number in kept]
