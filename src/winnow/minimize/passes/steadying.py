"""Tries to make a shortened trace reproduce its bug every time, if it does so only now and then.

A *remedy* adds what the trace may lack: a stronger fault, a constraint on the order of events,
time, or an input that was left out. All remedies run side by side, and most drop out at their first
miss. A search tries only so many in all. If none does clearly better, the controller decides by
chance: the result then repeats, or says so.
"""

from collections.abc import Iterator
from itertools import chain, islice

from msgspec.structs import replace

from winnow.minimize.clues.network import SwitchPicker
from winnow.minimize.clues.pacing import with_time_at_the_end
from winnow.minimize.evidence.acceptance import LEAST_RATE, LIKELY_REMEDY, MANY_ORDERINGS, STRONGER
from winnow.minimize.evidence.rates import counts_of, rate_of
from winnow.minimize.evidence.trials import MOST_TRIES, Trial
from winnow.minimize.passes.orderings import each_alone, keeping
from winnow.minimize.passes.stronger import stronger
from winnow.minimize.scheduler import FEW_TRIES, Proposal
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import MAX_INPUTS_WITH_HISTORY, Subsequence
from winnow.replay.derive.late import late_edges
from winnow.replay.graph import Edge
from winnow.trace.scenarios.rounds import VARIANTS
from winnow.trace.seeds import simpler_seeds

_MOST_STRONGER_FORMS = 6


def should_come_first(bench: Workbench, lead: Trial) -> bool:
    """Whether to make the best trace so far more reliable before shrinking it any further.

    A trace that reproduces the bug only every other time is hard to shrink, so it is mended first.
    If that did nothing, it is not tried again until the trace is half the size, or cannot shrink
    any more.
    """
    similar = (each for each in bench.evidence.leads if each.size.inputs < 2 * lead.size.inputs)
    shaky = {each.faults for each in similar if _mostly_misses(each)}
    is_short = lead.size.inputs <= MAX_INPUTS_WITH_HISTORY
    return is_short and shaky == {lead.faults}


def _mostly_misses(lead: Trial) -> bool:
    """Whether this trace's replays mostly pass, and have done so at least a few times.

    A replay that ends in another violation is not counted, since that is the doing of inputs that
    have yet to be left out.
    """
    misses = sum(each.violation is None for each in lead.attempts)
    return misses >= FEW_TRIES and misses > lead.hits


def stronger_faults(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes faults that force what the recording owed to chance, as soon as the best trace so
    far has missed or has dozens of timing constraints. They cost few replays, and often work.
    """
    if lead.size.inputs > MAX_INPUTS_WITH_HISTORY:
        return
    candidate = bench.anchor.subsequence
    if lead.ordering_count > MANY_ORDERINGS:
        candidate = replace(candidate, style="written", orderings=None)
    elif not (lead.repeats or bench.acceptance.is_shaky):
        return
    forms = stronger(bench, candidate)
    proposals = (Proposal(each, 0.15, is_remedy=True, kind=STRONGER) for each in forms)
    yield from _within(bench, {STRONGER}, _MOST_STRONGER_FORMS, proposals)


def remedies(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes all the other remedies, the likeliest first."""
    rate = 0.0 if lead.repeats else rate_of(bench.acceptance.family)
    if rate < 0.5:
        yield from (each._replace(kind=LIKELY_REMEDY) for each in lucky_rounds(bench, lead))
    is_worth_long_shots = rate <= bench.effort.most_rate_to_remedy
    if bench.effort.are_starts_dear and not is_worth_long_shots:
        return
    for likely in (what_was_dropped, larger_leads):
        yield from (each._replace(kind=likely.__name__) for each in likely(bench, lead))
    if lead.size.inputs > MAX_INPUTS_WITH_HISTORY and bench.acceptance.is_hopeless:
        patient = more_time(bench, bench.anchor)
        yield from (Proposal(it, 0.06, is_remedy=True, kind=more_time.__name__) for it in patient)
    if lead.size.inputs <= MAX_INPUTS_WITH_HISTORY and is_worth_long_shots:
        makers = one_seed_for_all, one_ordering, more_time, late_messages, aimed_input
        long_shots = (
            Proposal(
                each,
                chance=0.06 if bench.evidence.flaky else 0.025,
                is_remedy=True,
                kind=make.__name__,
            )
            for make in makers
            for each in make(bench, bench.anchor)
        )
        kinds = {make.__name__ for make in makers}
        yield from _within(bench, kinds, bench.effort.long_shots, long_shots)


def _within(
    bench: Workbench, kinds: set[str], count: int, proposals: Iterator[Proposal]
) -> Iterator[Proposal]:
    """Yields the first `count` proposals, but no new one once a search has tried thrice as many."""
    trials = bench.first_rounds.trials
    has_room = sum(each.kind in kinds for each in trials.values()) < 3 * count
    return (each for each in islice(proposals, count) if has_room or each.candidate in trials)


def lucky_rounds(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes to begin with the replicas and the waits of a round that has reproduced the bug."""
    kin = (each for each in bench.all_rounds.kin(lead) if each.size.switches <= lead.size.switches)
    hits = ((each.subsequence, it) for each in kin for it in each.attempts)
    variants = dict.fromkeys(
        replace(candidate, variant=(candidate.variant + attempt.rounds - 1) % VARIANTS)
        for candidate, attempt in hits
        if attempt.outcome == "reproduced" and attempt.rounds > 1
    )
    yield from (Proposal(each, 0.1, is_remedy=True) for each in islice(variants, FEW_TRIES))


def what_was_dropped(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes to give an unreliable trace back the recorded timing constraints, random seeds or
    switches that shrinking took from it.

    On a larger network each step takes the controller longer, which may make a race easier to win.
    """
    earliest = bench.anchor.subsequence
    recorded = replace(earliest, orderings=None, seeds=None)
    for each in (recorded, replace(recorded, style="recorded", extras=())):
        yield Proposal(each, chance=0.3, is_remedy=True)
    if earliest.switches:
        wider = bench.candidates.on_switches(earliest, SwitchPicker.with_neighbours)
        for each in wider, bench.candidates.tidied(replace(earliest, switches=None)):
            yield Proposal(each, chance=0.1, is_remedy=True)


def larger_leads(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes larger traces, in case an input that makes the bug likelier was left out.

    Such an input may be in the next larger trace that reproduced the bug, or have gone in together
    with the inputs that are left. At any rate it is in the largest trace that is cheap to replay.
    """
    is_desperate = bool(bench.evidence.flaky) or rate_of(bench.acceptance.family) < 0.5
    larger = [
        each.subsequence
        for each in bench.first_rounds.leads
        if each.size[:2] > lead.size[:2] and (is_desperate or not bench.is_dear(each, lead))
    ]
    bursts = {bench.candidates.inputs[number].burst for number in lead.subsequence.inputs}
    padded = {each.number for each in bench.outline.inputs if each.burst in bursts}
    padded.update(*(each.inputs for each in larger[-1:]))
    with_bursts = bench.candidates.tidied(Subsequence(tuple(sorted(padded))))
    for candidate in (*larger[:1], with_bursts, *larger[-1:]):
        yield Proposal(candidate, chance=0.2, is_remedy=True)
    kin = bench.evidence.kin(lead)
    if counts_of(kin)[1] >= MOST_TRIES / 2 and rate_of(kin) < 1.2 * LEAST_RATE:
        yield Proposal(bench.candidates.whole, chance=0.03, is_remedy=True)


def one_ordering(bench: Workbench, first: Trial) -> Iterator[Subsequence]:
    """Yields the trace with none of its timing constraints, and then with each likely one alone.

    One recorded constraint may win the race while the others spoil it, or all may spoil it.
    """
    return chain([keeping(first, ())], each_alone(first))


def one_seed_for_all(bench: Workbench, first: Trial) -> Iterator[Subsequence]:
    """Yields copies of the trace in which all replicas get the same one of its random seeds.

    The bug may need the seed of the replica that leads, and another may lead next time.
    """
    named = bench.candidates.seeds_of(first.subsequence)
    for seeds in simpler_seeds(named):
        if len(seeds) == len(named):
            yield replace(first.subsequence, seeds=seeds)


def aimed_input(bench: Workbench, first: Trial) -> Iterator[Subsequence]:
    return with_last_input_aimed(bench, first)


def with_last_input_aimed(bench: Workbench, trial: Trial) -> Iterator[Subsequence]:
    """Yields copies of the trace in which the last input waits for a message, one for each kind.

    A replica may have begun its answer to one input when the next arrived, with nothing to show for
    it in the recording. Trying each kind of message in turn may find that moment again.
    """
    patience_s = bench.pacing.last_timer_s / 4
    for kind in dict.fromkeys(edge.then for edge in _classes_of_messages(trial) if edge.then):
        aim = Edge("aim", trial.subsequence.inputs[-1], first=kind, seconds=patience_s)
        yield replace(trial.subsequence, orderings=None, added=(aim,))


def late_messages(bench: Workbench, first: Trial) -> Iterator[Subsequence]:
    return with_late_messages(first)


def with_late_messages(trial: Trial) -> Iterator[Subsequence]:
    """Yields copies of the trace that each delay one kind of message until the controller has done
    all else (`replay/derive/late.py`).

    No recording says in which order a replica read the messages that it was given at once, so each
    kind is tried in turn.
    """
    for edge in _classes_of_messages(trial):
        yield replace(trial.subsequence, orderings=None, added=(edge,))


def _classes_of_messages(trial: Trial) -> list[Edge]:
    """For each kind of message in this trace's replays, a rule that delivers it after all the
    others.

    A controller has about a dozen kinds. Only the first replay and the first that reproduced the
    bug are read, so that the answer does not change as more replays end.
    """
    hits = [each for each in trial.attempts if each.outcome == "reproduced"]
    return late_edges([it.history for it in (*hits[:1], *trial.attempts[:1]) if it.history])[:14]


def more_time(bench: Workbench, first: Trial) -> Iterator[Subsequence]:
    """Yields copies of the trace with other waits, in case the bug depends on a timer.

    The replay may be ending just as that timer is about to fire, or its inputs may be closer
    together than they were. Or a wait is so long that the timer now and then fires too early.
    """
    candidate, grace_s = first.subsequence, bench.pacing.last_timer_s
    yield with_time_at_the_end(candidate, 1.5 * grace_s)
    gaps = bench.pacing.gaps_at_same_pace(bench.candidates.whole, candidate.inputs, 4 * grace_s)
    yield replace(candidate, gaps=gaps)
    yield with_time_at_the_end(replace(candidate, gaps=()), 1.5 * grace_s)
