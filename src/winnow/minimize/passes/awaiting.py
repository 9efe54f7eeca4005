"""Aims an input at one event that a timer brings, in place of all else that times it.

Say that a link must fail just after an election, which takes from 0.2 to 0.6 s. A recording gives:

    wait 0.3 s;   then for "leader", 0.4 s at most;   then for an update;   then for its ack

The wait is too long for a quick election, and the limit too short for a slow one. Each further
event makes the input later still. So such a lead misses *because of* its orderings, and to cut
them one by one takes hundreds of replays of a noisy test. "Wait for the leader, however long it
takes" mostly hits, and is tried first.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from winnow.minimize.evidence.agenda import Agenda
from winnow.minimize.evidence.rates import DEPENDABLE
from winnow.minimize.passes.workbench import Workbench
from winnow.replay.graph import Edge, sorted_edges

_MOST_INPUTS = 12
_MOST_EVENTS = 3
# An event that is awaited for so long is a timer's, and no answer to the input before.
_TIMER_IN_GRACES = 0.1
_PATIENCE_IN_GRACES = 0.5


def ask_for_awaited_events(bench: Workbench, agenda: Agenda) -> bool:
    """For the smallest faults that have hit, once every candidate with them has missed."""
    leads = bench.evidence.leads
    alike = [each for each in leads if each.size[:2] == leads[0].size[:2]]
    is_shaky = all(each.misses and not DEPENDABLE.trusts(each) for each in alike)
    if alike[0].size.inputs > _MOST_INPUTS or not is_shaky:
        return False
    first = min(alike, key=lambda each: each.rank)
    candidates = (
        replace(first.subsequence, orderings=(), added=edges, longest_ending_s=None)
        for edges in _each_event_alone(bench.edges_of_first_hit(first), bench.timeline.last_timer_s)
    )
    is_open = [agenda.want(bench.trial(each), 1) for each in candidates]
    return any(is_open)


def _each_event_alone(edges: tuple[Edge, ...], grace_s: float) -> Iterator[tuple[Edge, ...]]:
    """With nothing else, and with the edges of the other inputs, which may be in a race too."""
    awaited = [
        each
        for each in edges
        if each.first and not (each.then or each.is_at_settle)
        if each.seconds >= _TIMER_IN_GRACES * grace_s
    ]
    # The last inputs are nearest to the failure, and a logged change comes before what it sets off.
    awaited.sort(key=lambda each: (-each.line, not (each.first and each.first.state), each.seconds))
    for edge in awaited[:_MOST_EVENTS]:
        patient = replace(edge, seconds=max(edge.seconds, _PATIENCE_IN_GRACES * grace_s))
        yield (patient,)
        yield sorted_edges([patient, *(each for each in edges if each.line != edge.line)])
