"""Says whether the new build's replays were a fair test of it, by holding them against the old
build's. No I/O.

A replay with no violation proves little by itself. A build that forwards nothing has no black hole,
and a `drop` that catches nothing sets no race up. So the new build must do the work that the old
one did whenever it failed, and must not go wrong in ways in which the old one does not.
"""

import math
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from winnow.replay.attempt import Attempt, Tally
from winnow.trace.outcome import Reason
from winnow.trace.sameness import same_violation
from winnow.trace.targets.target import Check
from winnow.trace.violation import Violation

# A long trace waits for hundreds of messages and has thousands of paths, and some come by chance.
_LEAST_SHARE = 0.85
# A difference between the builds is put down to chance unless it is less likely than this.
_BY_CHANCE = 0.02


def unless_blind(attempt: Attempt, invariant: str) -> Attempt:
    """Makes a clean replay inconclusive if the bug's own invariant had nothing to judge in it, as
    when the line of the log that it rests on has been reworded, or no majority was left.
    """
    if attempt.outcome != "missed" or attempt.violation or invariant not in attempt.idle_invariants:
        return attempt
    reason = f'the invariant "{invariant}" judged nothing'
    return replace(attempt, outcome="inconclusive", reason=reason, cause=Reason.NOTHING_JUDGED)


def is_doubted_hit(attempt: Attempt, sought: Violation | None) -> bool:
    """Whether a replay showed the bug while its machine was in trouble. That proves nothing, but
    the build must not pass either.
    """
    seen = attempt.doubted_violation
    return bool(seen and sought and same_violation(sought, seen))


def what_was_judged(check: Check, new: Sequence[Attempt]) -> Iterator[str]:
    """Says on what the clean replays of the new build rest, for the verdict."""
    clean = [each for each in new if each.outcome == "missed"]
    sources = dict.fromkeys(check.functions, " (on what the build tells it)")
    for each in check.declared:
        source = "the log lines that match" if each.state else "what the build tells it"
        sources[each.name] = f" (on {source})"
    judged = (name for name in check.names if any(name not in it.idle_invariants for it in clean))
    if names := ", ".join(name + sources.get(name, "") for name in judged):
        yield f"it was judged only by {names}"
    if failed := sorted({number for each in clean for number in each.tally.failed_inputs}):
        numbers = ", ".join(map(str, failed))
        yield f"the command of input {numbers} failed on both builds, and may have missed this one"


def met_as_many(hits: Sequence[Attempt], new: Sequence[Attempt]) -> bool:
    """Says whether some replay of the new build met about as many of the messages that the trace
    waits for as the old build did in `hits`.
    """
    of_old, of_new = ([it.tally.matched + it.tally.caught for it in made] for made in (hits, new))
    return bool(hits) and max(of_new, default=-1) >= _LEAST_SHARE * min(of_old)


def met_each(hits: Sequence[Attempt], new: Sequence[Attempt], is_minimal: bool) -> bool:
    """Says whether the new build ever sent each message that was dropped or held in all of `hits`.

    In a minimized trace every ordering counts too, since it has no more than its bug needs.
    """

    def met(tally: Tally) -> set[object]:
        return {*tally.traps_sprung, *(tally.orderings_met if is_minimal else ())}

    always = set.intersection(*(met(each.tally) for each in hits))
    return always <= set().union(*(met(each.tally) for each in new))


def lack_of_delivery(hits: Sequence[Attempt], new: Sequence[Attempt]) -> str:
    """Says so if the new build's flow tables never joined as many hosts as the old build's did.

    No invariant sees that, since a frame that goes to the controller does not count as lost.
    """
    of_old = min((each.tally.delivered for each in hits), default=0)
    of_new = max((each.tally.delivered for each in new), default=0)
    if of_new >= _LEAST_SHARE * of_old:
        return ""
    return f"its tables deliver {of_new} frames between hosts, and the old build's {of_old}"


def is_known(trouble: Attempt, old: Sequence[Attempt]) -> bool:
    """Says whether the old build went wrong in the same way as the new one did in this replay,
    which ended in another violation, or could not be judged by the controller's own doing.
    """
    seen = trouble.violation
    alike = (each for each in old if each.outcome == trouble.outcome)
    if seen is not None:
        return any(each.violation and same_violation(each.violation, seen) for each in alike)
    return any(each.cause is trouble.cause for each in alike)


def is_commoner(these: int, of: int, those: int, of_others: int, luck: float = _BY_CHANCE) -> bool:
    """Says whether `these` in `of` replays is a larger share than `those` in `of_others`, by so
    much that chance is less likely than `luck` to do it. This is Fisher's exact test.
    """
    both = these + those
    ways = (math.comb(of, it) * math.comb(of_others, both - it) for it in range(these, both + 1))
    return sum(ways) / math.comb(of + of_others, both) < luck
