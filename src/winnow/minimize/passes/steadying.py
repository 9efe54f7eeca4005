"""Tries to make a shaky lead dependable.

A *remedy* adds what the lead may lack: an ordering, time, or an input that was cut. If none does
clearly better, the controller decides by chance. The lead then stays, and its rate is stated.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from winnow.minimize.clues.pacing import with_time_at_the_end
from winnow.minimize.evidence.acceptance import LEAST_RATE, TRIES_TO_MEASURE
from winnow.minimize.evidence.rates import DEPENDABLE, rate_of
from winnow.minimize.evidence.trials import Trial
from winnow.minimize.passes.measuring import TRIES_TO_COMPARE, measurement
from winnow.minimize.scheduler import FEW_TRIES, Proposal
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import MAX_INPUTS_WITH_HISTORY, Subsequence
from winnow.replay.derive.late import late_edges
from winnow.replay.graph import END, Edge, sorted_edges
from winnow.replay.proposals import edges_of_hit, propose_edges
from winnow.trace.seeds import simpler_seeds

# A controller has about a dozen classes of messages.
_MOST_CLASSES = 14
_MOST_AWAITED = 3


def unbeaten(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Where most candidates miss, one that has hit twice and never missed is followed up."""
    if bench.acceptance.rate < 0.5:
        for each in bench.evidence.leads:
            if each.hits > 1 and not each.misses:
                yield Proposal(each.subsequence, chance=0.03, is_remedy=True)


def first_remedies(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """A lead that misses every other time is hard to cut, so it is mended first.

    If that did nothing, the remedies wait for a lead of half the size, or for the last one.
    """
    similar = (each for each in bench.evidence.leads if each.size.inputs < 2 * lead.size.inputs)
    shaky = {each.faults for each in similar if _mostly_misses(each)}
    if shaky == {lead.faults} and lead.size.inputs <= MAX_INPUTS_WITH_HISTORY:
        yield from remedies(bench, lead)
        yield from larger_leads(bench, lead)


def _mostly_misses(lead: Trial) -> bool:
    """A miss that ends in another violation is the doing of inputs that are yet to be cut."""
    misses = sum(each.violation is None for each in lead.attempts)
    return misses >= FEW_TRIES and misses > lead.hits


def remedies(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    if not DEPENDABLE.rules_out(lead):
        return
    # They are made from the first with these faults, so they stay the same as the lead moves on.
    kin = [each for each in bench.evidence.kin(lead) if each.hits]
    first = next(each for each in kin if each.size.switches <= lead.size.switches)
    for each in (first.subsequence, kin[0].subsequence, replace(lead.subsequence, orderings=None)):
        yield Proposal(each, chance=0.3, is_remedy=True)
    for remedy in REMEDIES if lead.size.inputs <= MAX_INPUTS_WITH_HISTORY else ():
        yield from (Proposal(each, 0.03, is_remedy=True) for each in remedy(bench, first))
    yield from measurement(bench, lead)


def larger_leads(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """An input that helps may have been cut. It is in the next larger lead, in the bursts of the
    lead's own inputs, or at any rate in the largest lead that is not too dear to replay."""
    if not DEPENDABLE.rules_out(lead):
        return
    is_desperate = bool(bench.evidence.flaky) or rate_of([lead]) < 0.5
    larger = [
        each
        for each in bench.evidence.leads
        if each.size[:2] > lead.size[:2] and (is_desperate or not bench.is_dear(each, lead))
    ]
    largest = larger[-1] if larger else lead
    bursts = bench.facts.groups_of(lead.subsequence.inputs).with_their_bursts
    padded = bench.candidates.tidied(Subsequence((largest.inputs | bursts).sorted()))
    for candidate in (*(each.subsequence for each in larger[:1]), padded, largest.subsequence):
        yield Proposal(candidate, chance=0.2, is_remedy=True)


def whole_trace(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """If the lead hits too seldom for a batch: the very first hit may have lacked an input."""
    if lead.tries >= TRIES_TO_MEASURE and rate_of(bench.evidence.kin(lead)) < 1.2 * LEAST_RATE:
        yield Proposal(bench.candidates.whole, chance=0.03, is_remedy=True)


def _confined_faults(bench: Workbench, first: Trial) -> Iterator[Subsequence]:
    """To kill all of a replica may also cost its store an election, or may not, as chance has it.
    So its faults are confined to each of its processes in turn."""
    candidate, processes = first.subsequence, bench.outline.processes
    lines = bench.candidates.lines_of(candidate).items()
    whole = [
        (n, line) for n, line in lines if line.do.startswith("controller-") and not line.process
    ]
    for process in processes if whole and len(processes) > 1 else ():
        confined = {number: replace(line, process=process) for number, line in whole}
        rewrites = dict(candidate.rewrites) | confined
        yield replace(candidate, rewrites=tuple(sorted(rewrites.items())))


def _awaited_events(bench: Workbench, first: Trial) -> Iterator[Subsequence]:
    """Aims an input at one event that a timer brings, in place of all else that times it.

    Say that a link must fail just after an election, which takes from 0.2 to 0.6 s. The recorded
    wait is too long for a quick election, and the recorded limit too short for a slow one. "Wait
    for the leader, however long it takes" mostly hits.
    """
    edges, grace_s = _edges_of_first_hit(bench, first), bench.pacing.last_timer_s
    awaited = [each for each in edges if each.first and not (each.then or each.is_at_settle)]
    # What comes sooner than this is an answer to the input before, and no timer's work.
    awaited = [each for each in awaited if each.seconds >= grace_s / 10]
    # The last inputs are nearest to the failure, and a logged change comes before what it sets off.
    awaited.sort(key=lambda each: (-each.line, not (each.first and each.first.state), each.seconds))
    for edge in awaited[:_MOST_AWAITED]:
        patient = replace(edge, seconds=max(edge.seconds, grace_s / 2))
        others = [each for each in edges if each.line != edge.line]
        yield replace(first.subsequence, orderings=(), added=(patient,))
        yield replace(first.subsequence, orderings=(), added=sorted_edges([patient, *others]))


def late_messages_of(bench: Workbench, trial: Trial) -> Iterator[Subsequence]:
    """No recording says in which order a replica read what it was given at once. So each class of
    messages is held to the end of its burst in turn (`replay/derive/late.py`)."""
    hits = [each for each in trial.attempts if each.outcome == "reproduced"]
    # The first runs only, so that later ones do not change the candidates.
    histories = [each.history for each in (*hits[:1], *trial.attempts[:2]) if each.history]
    for edge in late_edges(histories)[:_MOST_CLASSES]:
        yield replace(trial.subsequence, orderings=None, added=(edge,))


def _learned_orderings(bench: Workbench, first: Trial) -> Iterator[Subsequence]:
    """Those of its first hit, taken as a recording, and those that tell hits from misses."""
    candidate = first.subsequence
    if of_hit := _edges_of_first_hit(bench, first):
        yield replace(candidate, orderings=(), added=sorted_edges(of_hit))
    measured = (each for each in bench.evidence.kin(first) if each.tries >= TRIES_TO_COMPARE)
    if shaky := next((each for each in measured if each.hits and each.misses), None):
        key = shaky.subsequence, "telling"
        if key not in bench.learned:
            attempts = shaky.attempts[:TRIES_TO_COMPARE]
            hits = [each for each in attempts if each.outcome == "reproduced"]
            bench.learned[key] = propose_edges(hits, [it for it in attempts if it not in hits])
        for count in (1, 3) if bench.learned[key] else ():
            added = sorted_edges([*shaky.subsequence.added, *bench.learned[key][:count]])
            yield replace(shaky.subsequence, added=added)


def _one_seed_for_all(bench: Workbench, first: Trial) -> Iterator[Subsequence]:
    """The bug may need its leader's seed, and another replica may lead next time."""
    named = bench.candidates.seeds_of(first.subsequence)
    for seeds in simpler_seeds(named):
        if len(seeds) == len(named):
            yield replace(first.subsequence, seeds=seeds)


def _more_time(bench: Workbench, first: Trial) -> Iterator[Subsequence]:
    """The replay may be ending just as a timer is about to fire, or its inputs may be closer
    together than they were. Or a gap is so long that a timer now and then fires too early."""
    candidate, grace_s = first.subsequence, bench.pacing.last_timer_s
    yield with_time_at_the_end(candidate, grace_s)
    gaps = bench.pacing.gaps_at_same_pace(bench.candidates.whole, candidate.inputs, 4 * grace_s)
    yield replace(candidate, gaps=gaps)
    if any(gap.before != END for gap in first.subsequence.gaps):
        yield bench.pacing.with_all_time_at_the_end(first.subsequence)


def _edges_of_first_hit(bench: Workbench, trial: Trial) -> list[Edge]:
    key = trial.subsequence, "of its first hit"
    if key not in bench.learned:
        bench.learned[key] = list(edges_of_hit(trial.first_hit))
    return bench.learned[key]


REMEDIES = (
    _one_seed_for_all,
    _confined_faults,
    _awaited_events,
    late_messages_of,
    _learned_orderings,
    _more_time,
)
