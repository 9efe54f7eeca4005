"""Offers the search the strong faults that replay/rewrites has read from the recording."""

from collections.abc import Iterator
from functools import reduce
from itertools import islice

from msgspec.structs import replace

from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import Subsequence
from winnow.replay.rewrites.rewrite import without
from winnow.trace.scenarios.rounds import ends

_MOST_FORMS = 6
_MOST_OPENINGS = 12


def strong_openings(bench: Workbench) -> list[Subsequence]:
    """Returns each strong fault with nothing but the inputs that it needs, the likeliest first.

    One that hits is a small result as it stands.
    """
    rewrites = bench.outline.rewrites
    alone = [each.alone for each in rewrites]
    at_one = (each.alone for each in rewrites if each.is_at_one_replica)
    turned = [replace(each, variant=variant) for each in at_one for variant in (1, 2)]
    unseeded = (replace(each, seeds=bench.candidates.whole.seeds) for each in (*alone, *turned))
    return [bench.candidates.tidied(each) for each in islice(unseeded, _MOST_OPENINGS)]


def stronger(bench: Workbench, candidate: Subsequence) -> Iterator[Subsequence]:
    """Yields a candidate with each strong fault that is built on one of its inputs.

    It yields nothing if the candidate has such a fault already.
    """
    rewrites, inputs, added = bench.outline.rewrites, set(candidate.inputs), set(candidate.added)
    if not candidate.extras and all(added.isdisjoint(each.edges) for each in rewrites):
        fitting = (each for each in rewrites if not inputs.isdisjoint(each.inputs))
        for rewrite in islice(fitting, _MOST_FORMS):
            yield bench.candidates.tidied(rewrite.applied_to(candidate))


def each_less_one_extra(candidate: Subsequence) -> Iterator[Subsequence]:
    """Yields a candidate without each input that a strong fault has added, in turn.

    A failure goes together with its recovery. A recovery may also go alone.
    """
    lines = [each.line for each in candidate.extras]
    for at, line in enumerate(lines):
        if line.do != "settle":
            recoveries = [later for later in range(at, len(lines)) if ends(lines[later], line)]
            extras = reduce(without, (*recoveries[:1], at), candidate.extras)
            yield replace(candidate, extras=extras)
