"""Tries to make a shortened trace reproduce its bug every time, if it does so only now and then.

A *remedy* is a change that the trace may need: a stronger fault, a message that comes late, more
time. The list is fixed by the trace, and all run side by side. Each drops out at its first miss,
and the others get twice the replays in the next turn:

    turn                      1    2    3    4    5
    remedies that are left   20   13    9    5    2      for a bug that comes three times in four
    replays of each           1    1    2    2    4

A search has a fixed number of replays for this. If no remedy does clearly better by then, the
controller decides by chance: the result repeats, or says so.
"""

from collections.abc import Iterator
from itertools import chain, islice

from msgspec.structs import replace

from winnow.minimize.clues.network import SwitchPicker
from winnow.minimize.clues.pacing import with_time_at_the_end
from winnow.minimize.evidence.acceptance import MANY_ORDERINGS
from winnow.minimize.evidence.trials import FEW_INPUTS, MANY_SWITCHES, Trial
from winnow.minimize.passes.orderings import each_alone, keeping
from winnow.minimize.passes.stronger import stronger
from winnow.minimize.scheduler import FEW_TRIES, Proposal
from winnow.minimize.workbench import Workbench
from winnow.replay.attempt import MAX_INPUTS_WITH_HISTORY, Gap, Subsequence
from winnow.replay.derive.late import late_edges
from winnow.replay.graph import Edge, sorted_edges
from winnow.trace.scenarios.fairness import longest_stretch_in_graces
from winnow.trace.scenarios.rounds import VARIANTS

# A remedy with this chance goes on after a miss, and when the replays for remedies are used up.
_PROMISING = 0.3
_REPLAYS_OF_STRONGER_FAULTS = 24
_SHORTEST_OUTAGE_IN_GRACES = 1 / 32  # so that four doublings reach half of `grace`


def should_come_first(bench: Workbench, lead: Trial) -> bool:
    """Whether to make the best trace so far more reliable before shrinking it any further. One that
    reproduces the bug less than every other time is hard to shrink.
    """
    is_rare = bench.acceptance.rate_of_a_round(lead) < 0.45
    return is_rare and lead.size.inputs <= FEW_INPUTS and not bench.effort.are_starts_dear


def stronger_faults(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes faults that force what the recording owed to chance, longer outages, and the
    replicas and waits of a later round that hit. These cost few replays and often work, so they are
    tried as soon as the best trace so far has missed or has dozens of timing constraints.
    """
    candidate, is_shaky = bench.anchor.subsequence, bench.acceptance.is_shaky
    is_swamped = lead.ordering_count > MANY_ORDERINGS
    if lead.size.inputs > MAX_INPUTS_WITH_HISTORY or not (is_shaky or is_swamped):
        return
    if is_swamped:
        candidate = replace(candidate, style="written", orderings=None)
    forms = [*lucky_rounds(bench, lead), *stronger(bench, candidate)]
    # Where starts are dear, the few replays that there are go to cutting a long trace.
    if is_shaky and (lead.size.inputs <= FEW_INPUTS or not bench.effort.are_starts_dear):
        forms += longer_outages(bench, lead)
    if is_shaky and lead.size.inputs <= FEW_INPUTS:
        # The first form of these inputs that hit has all that has been left out since.
        first = min(bench.acceptance.forms, key=lambda each: each.first_hit_rank)
        is_spotless = first is not lead and not bench.first_rounds.trial(first.subsequence).misses
        forms += [first.subsequence] if is_spotless else []
    room = _REPLAYS_OF_STRONGER_FAULTS - bench.first_rounds.started_by[stronger_faults.__name__]
    if is_shaky:
        yield from _contest(bench, lead, dict.fromkeys(forms, stronger_faults.__name__), room)
    elif room > 0:
        yield from (Proposal(each, 0.15, is_remedy=True, tries=1) for each in forms)


def remedies(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """Proposes all the other remedies, the likeliest first."""
    makers = _MAKERS if lead.size.inputs <= MAX_INPUTS_WITH_HISTORY else (more_time,)
    kinds = {each: make.__name__ for make in makers for each in make(bench, lead)}
    spent = sum(bench.first_rounds.started_by[make.__name__] for make in _MAKERS)
    return _contest(bench, lead, kinds, bench.effort.replays_of_remedies - spent)


def _contest(
    bench: Workbench, lead: Trial, kinds: dict[Subsequence, str], room: int
) -> Iterator[Proposal]:
    """Proposes the next turn's replays of these remedies, and at most about `room` new ones."""
    beat, chances = bench.acceptance.explanations.chance_to_beat, {}
    for trial in map(bench.first_rounds.trial, kinds):
        if trial.subsequence != lead.subsequence and trial.hits >= FEW_TRIES * trial.misses:
            chances[trial] = round(beat(trial.subsequence, lead.subsequence), 6)
    # A remedy can only be shown to do better if the lead has had about as many replays.
    if most_hits := max((each.hits for each in chances if not each.misses), default=0):
        tries = min(most_hits, bench.effort.tries_to_measure)
        yield Proposal(lead.subsequence, is_remedy=True, tries=tries, kind="control")
    for trial in sorted(chances, key=chances.__getitem__, reverse=True):
        candidate, chance = trial.subsequence, chances[trial]
        has_room = room > 0 or trial.hits > FEW_TRIES
        is_in_the_running = has_room and chance >= bench.least_chance_of_a_remedy
        if chance >= _PROMISING or (is_in_the_running and not trial.misses):
            count = min(max(trial.hits, 1), 2 + round(14 * chance))
            room -= max(count - trial.running, 0)
            yield Proposal(candidate, chance, True, trial.tries + count, kind=kinds[candidate])


def another_form(bench: Workbench, lead: Trial) -> Iterator[Proposal]:
    """After a failed batch, proposes the same inputs with one recorded ordering more. Only such a
    trace may have another batch, and it is a better result than one with further inputs.
    """
    candidate = lead.subsequence
    failed = [each for each in bench.evidence.flaky if each.subsequence.inputs == candidate.inputs]
    if failed and candidate.orderings is not None:
        if not any(it.hits and it.subsequence.orderings is None for it in bench.evidence.kin(lead)):
            # Only a hit that has them all tells which orderings the recording gives these inputs.
            yield Proposal(replace(candidate, orderings=None), chance=0.5, tries=2 * FEW_TRIES)
            return
        had = {edge for each in failed for edge in each.orderings or ()}
        recorded = bench.acceptance.explanations.recorded_orderings.get(candidate.style, ())
        for edge in [each for each in recorded if each not in had][-2:]:
            more = replace(candidate, orderings=sorted_edges((*candidate.orderings, edge)))
            if not (trial := bench.evidence.trial(more)).hits:
                yield Proposal(more, chance=0.5, tries=min(trial.tries + 2, 2 * FEW_TRIES))


def longer_outages(bench: Workbench, lead: Trial) -> Iterator[Subsequence]:
    """Yields the trace with its outages and holds twice as long, four times as long, and so on.

    A fault that has to span one of the controller's timers hits only if that happens to be due
    just then. One that is longer than the timer always does. Of those that hit, the shortest wins.
    """
    candidate, grace_s = lead.subsequence, bench.pacing.last_timer_s
    inputs, gaps_s = bench.candidates.inputs, {gap.before: gap.seconds for gap in candidate.gaps}
    ended = {
        at: inputs[at].failure for at in candidate.inputs if at in bench.candidates.outage_ends
    }
    lengths_s, longest_s = {}, {}
    for end, start in ended.items():
        if start is not None and start in lead.inputs:
            recorded_s = inputs[end].at_s - inputs[start].at_s
            lengths_s[end] = max(recorded_s, grace_s * _SHORTEST_OUTAGE_IN_GRACES)
            fair_s = grace_s * longest_stretch_in_graces(inputs[start].line)
            longest_s[end] = min(max(fair_s, recorded_s), grace_s)
    for factor in (2, 4, 8, 16):
        longer_s = {at: round(min(factor * it, longest_s[at]), 2) for at, it in lengths_s.items()}
        if added_s := {end: it for end, it in longer_s.items() if it > gaps_s.get(end, 0.0)}:
            gaps = tuple(Gap(*each) for each in sorted((gaps_s | added_s).items()))
            yield replace(candidate, gaps=gaps)


def earlier_forms(bench: Workbench, lead: Trial) -> Iterator[Subsequence]:
    """Yields the short traces that have never missed, and are played in another way than the lead:
    in another style or variant, or with added faults.
    """

    def way_of(candidate: Subsequence) -> object:
        return candidate.style, candidate.variant, candidate.extras, candidate.added

    ways = {way_of(lead.subsequence)}
    for each in bench.first_rounds.leads:
        if each.size.inputs <= FEW_INPUTS and way_of(each.subsequence) not in ways:
            ways.add(way_of(each.subsequence))
            yield each.subsequence


def lucky_rounds(bench: Workbench, lead: Trial) -> Iterator[Subsequence]:
    """Yields the trace with the replicas and the waits of a later round that reproduced the bug."""
    hits = ((each.subsequence, it) for each in bench.all_rounds.kin(lead) for it in each.attempts)
    variants = dict.fromkeys(
        (candidate.variant + attempt.rounds - 1) % VARIANTS
        for candidate, attempt in hits
        if lead.repeats and attempt.outcome == "reproduced" and attempt.rounds > 1
    )
    return (replace(bench.anchor.subsequence, variant=it) for it in islice(variants, FEW_TRIES))


def fuller_setting(bench: Workbench, lead: Trial) -> Iterator[Subsequence]:
    """Yields the trace with the faults, switches or order of events that were recorded.

    On a larger network each step takes the controller longer, which may make a race easier to win.
    """
    candidate, candidates = lead.subsequence, bench.candidates
    if candidate.style != "recorded" or candidate.extras:
        yield replace(candidate, orderings=None, style="recorded", extras=())
    if candidate.switches:
        for choose in SwitchPicker.as_recorded, SwitchPicker.with_neighbours:
            wider = candidates.on_switches(candidate, choose)
            if candidates.size_of(wider).switches <= MANY_SWITCHES:
                yield wider


def one_ordering(bench: Workbench, lead: Trial) -> Iterator[Subsequence]:
    """Yields the trace with none of its timing constraints, and then with each likely one alone.

    One recorded constraint may win the race while the others spoil it, or all may spoil it.
    """
    if lead.subsequence.orderings is None and lead.ordering_count > 1:
        yield from chain([keeping(lead, ())], each_alone(lead))


def aimed_input(bench: Workbench, lead: Trial) -> Iterator[Subsequence]:
    return (_also_with(lead, it.added[0]) for it in with_last_input_aimed(bench, bench.anchor))


def late_messages(bench: Workbench, lead: Trial) -> Iterator[Subsequence]:
    return (_also_with(lead, each.added[0]) for each in with_late_messages(bench.anchor))


def _also_with(lead: Trial, edge: Edge) -> Subsequence:
    """Adds a timing constraint to a trace. An aim takes the place of its input's aim and wait."""
    candidate, listed = lead.subsequence, lead.subsequence.orderings
    if listed and edge.rule == "aim":
        listed = tuple(
            it for it in listed if it.line != edge.line or it.rule not in ("aim", "wait")
        )
    return replace(candidate, orderings=listed, added=sorted_edges((*candidate.added, edge)))


def with_last_input_aimed(bench: Workbench, trial: Trial) -> Iterator[Subsequence]:
    """Yields copies of the trace in which the last input waits for a message, one for each kind.

    A replica may have begun its answer to one input when the next arrived, with nothing to show for
    it in the recording. Trying each kind of message in turn may find that moment again.
    """
    patience_s = bench.pacing.last_timer_s / 4
    for kind in dict.fromkeys(edge.then for edge in _classes_of_messages(trial) if edge.then):
        aim = Edge("aim", trial.subsequence.inputs[-1], first=kind, seconds=patience_s)
        yield replace(trial.subsequence, orderings=None, added=(aim,))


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


def more_time(bench: Workbench, lead: Trial) -> Iterator[Subsequence]:
    """Yields copies of the trace with other waits, in case the bug depends on a timer.

    The replay may be ending just as that timer is about to fire, or its inputs may be closer
    together than they were. Or a wait is so long that the timer now and then fires too early.
    """
    candidate, grace_s = lead.subsequence, bench.pacing.last_timer_s
    yield with_time_at_the_end(candidate, 1.5 * grace_s)
    gaps = bench.pacing.gaps_at_same_pace(bench.candidates.whole, candidate.inputs, 4 * grace_s)
    yield replace(candidate, gaps=gaps)
    yield with_time_at_the_end(replace(candidate, gaps=()), 1.5 * grace_s)


_MAKERS = (
    earlier_forms,
    fuller_setting,
    one_ordering,
    more_time,
    late_messages,
    aimed_input,
)
