"""Tries to make a shortened trace reproduce its bug every time, if it does so only now and then.

A *remedy* adds what the trace may lack: a constraint on the order of events, time, or an input that
was left out. If no remedy does clearly better, the controller decides by chance, and the result
says so.
"""

from collections.abc import Callable, Iterable, Iterator
from functools import wraps
from itertools import chain

from msgspec.structs import replace

from winnow.minimize.clues.network import SwitchPicker
from winnow.minimize.clues.pacing import with_time_at_the_end
from winnow.minimize.evidence.acceptance import LEAST_RATE, TRIES_TO_MEASURE
from winnow.minimize.evidence.rates import DEPENDABLE, rate_of
from winnow.minimize.evidence.trials import Trial
from winnow.minimize.passes.orderings import each_alone, keeping
from winnow.minimize.scheduler import FEW_TRIES, Pass, Proposal
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import MAX_INPUTS_WITH_HISTORY, Subsequence
from winnow.replay.derive.late import late_edges
from winnow.replay.graph import Edge
from winnow.trace.seeds import simpler_seeds


def should_come_first(bench: Workbench, lead: Trial) -> bool:
    """Whether to make the best trace so far more reliable before shrinking it any further.

    A trace that reproduces the bug only every other time is hard to shrink, so it is mended first.
    If that did nothing, it is not tried again until the trace is half the size, or cannot shrink
    any more.
    """
    similar = (each for each in bench.evidence.leads if each.size.inputs < 2 * lead.size.inputs)
    shaky = {each.faults for each in similar if _mostly_misses(each)}
    is_short = lead.size.inputs <= MAX_INPUTS_WITH_HISTORY
    return is_short and shaky == {lead.faults} and DEPENDABLE.rules_out(lead)


def _mostly_misses(lead: Trial) -> bool:
    """Whether this trace's replays mostly pass, and have done so at least a few times.

    A replay that ends in another violation is not counted, since that is the doing of inputs that
    have yet to be left out.
    """
    misses = sum(each.violation is None for each in lead.attempts)
    return misses >= FEW_TRIES and misses > lead.hits


def what_was_dropped(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes to give an unreliable trace back the recorded timing constraints, random seeds or
    switches that shrinking took from it.

    On a larger network each step takes the controller longer, which may make a race easier to win.
    """
    earliest = next(each for each in bench.evidence.kin(lead) if each.hits).subsequence
    recorded = replace(lead.subsequence, orderings=None)
    for each in (_first_like(bench, lead).subsequence, earliest, recorded):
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
    is_desperate = bool(bench.evidence.flaky) or rate_of([lead]) < 0.5
    larger = [
        each.subsequence
        for each in bench.evidence.leads
        if each.size[:2] > lead.size[:2] and (is_desperate or not bench.is_dear(each, lead))
    ]
    bursts = {bench.candidates.inputs[number].burst for number in lead.subsequence.inputs}
    padded = {each.number for each in bench.outline.inputs if each.burst in bursts}
    padded.update(*(each.inputs for each in larger[-1:]))
    with_bursts = bench.candidates.tidied(Subsequence(tuple(sorted(padded))))
    for candidate in (*larger[:1], with_bursts, *larger[-1:]):
        yield Proposal(candidate, chance=0.2, is_remedy=True)
    if lead.tries >= TRIES_TO_MEASURE and rate_of(bench.evidence.kin(lead)) < 1.2 * LEAST_RATE:
        yield Proposal(bench.candidates.whole, chance=0.03, is_remedy=True)


def _first_like(bench: Workbench, lead: Trial) -> Trial:
    """Returns the first trace that reproduced the bug with the same faults as `lead`, and on as few
    switches.
    """
    kin = bench.evidence.kin(lead)
    return next(each for each in kin if each.hits and each.size.switches <= lead.size.switches)


def _remedy(make: Callable[[Workbench, Trial], Iterable[Subsequence]]) -> Pass:
    """Decorates a function that yields variants of a trace, so that the search tries them as ways
    to make the bug come back more reliably.

    The function is always given the same trace for the same faults, so that its variants are not
    tried anew whenever the best trace gets simpler.
    """

    @wraps(make)
    def propose(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
        if lead.size.inputs <= MAX_INPUTS_WITH_HISTORY:
            for each in make(bench, _first_like(bench, lead)):
                yield Proposal(each, chance=0.03, is_remedy=True)

    return propose


@_remedy
def one_ordering(bench: Workbench, first: Trial) -> Iterator[Subsequence]:
    """Yields the trace with none of its timing constraints, and then with each likely one alone.

    One recorded constraint may win the race while the others spoil it, or all may spoil it.
    """
    return chain([keeping(first, ())], each_alone(first))


@_remedy
def one_seed_for_all(bench: Workbench, first: Trial) -> Iterator[Subsequence]:
    """Yields copies of the trace in which all replicas get the same one of its random seeds.

    The bug may need the seed of the replica that leads, and another may lead next time.
    """
    named = bench.candidates.seeds_of(first.subsequence)
    for seeds in simpler_seeds(named):
        if len(seeds) == len(named):
            yield replace(first.subsequence, seeds=seeds)


@_remedy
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


@_remedy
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


@_remedy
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
