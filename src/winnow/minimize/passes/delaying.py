"""Looks for the one class of messages that must be late, where a race is left to luck.

The recorded orderings cannot say in which order a replica read what it was given at once. So a
candidate that seldom hits is tried with each class held to the end of its burst in turn
(`replay/derive/late.py`). A controller has about a dozen, and the right one hits every time.
"""

from collections import Counter
from itertools import chain

from msgspec.structs import replace

from winnow.minimize.evidence.agenda import Agenda
from winnow.minimize.evidence.rates import DEPENDABLE
from winnow.minimize.evidence.trials import Trial
from winnow.minimize.passes.workbench import Workbench
from winnow.replay.derive.late import late_edges
from winnow.replay.graph import Edge

_MOST_CLASSES = 14
_MOST_ROUNDS = 4  # sets of inputs that have had their classes tried, in one search
_INHERITED = 3
_HITS_TO_BUILD_ON = 4
_MOST_INPUTS = 12
_MISSES_OF_THE_WHOLE = 2
_GUESSES = 2
_RUNS_READ = 2


def ask_for_late_messages(bench: Workbench, agenda: Agenda) -> bool:
    """For the smallest faults that have hit, once every candidate with them has proved shaky."""
    leads = bench.evidence.leads
    alike = [each for each in leads if each.size[:2] == leads[0].size[:2]]
    # One may have hit by luck, and every cut would inherit it.
    if not any(
        _late_in(each) for each in leads if each.hits >= _HITS_TO_BUILD_ON and not each.misses
    ):
        hopeful = [each for each in alike if _late_in(each) and not each.misses]
        if hopeful:
            # All at once: in a random bug, every other class has hit by luck.
            is_open = [agenda.want(each, _HITS_TO_BUILD_ON) for each in hopeful]
            return any(is_open)
    if alike[0].size.inputs > _MOST_INPUTS or not all(map(DEPENDABLE.rules_out, alike)):
        return False
    return _ask_for_each_class(bench, min(alike, key=lambda each: each.rank), agenda)


def ask_for_a_late_hit(bench: Workbench, whole: Trial, agenda: Agenda) -> bool:
    """Nothing has hit, not even the whole trace. The guesses that had its last input are tried."""
    if whole.misses < _MISSES_OF_THE_WHOLE:
        return False
    guesses = [
        each
        for each in bench.evidence.input_trials
        if each.attempts and each.subsequence.inputs[-1:] == whole.subsequence.inputs[-1:]
        if not (each.subsequence.switches or each.subsequence.added or each.size.gaps_s)
    ]
    # The whole trace if it is short, and else the most suspect inputs.
    guesses.sort(key=lambda each: (each is not whole, each.rank))
    return any(_ask_for_each_class(bench, each, agenda) for each in guesses[:_GUESSES])


def _ask_for_each_class(bench: Workbench, trial: Trial, agenda: Agenda) -> bool:
    tried = {(each.faults, *_late_in(each)) for each in bench.evidence.input_trials}
    # A cut that only inherits a late edge is no round.
    rounds = Counter(faults for faults, *_ in tried if faults != trial.faults)
    has_turn = sum(count > _INHERITED for count in rounds.values()) < _MOST_ROUNDS
    # The first runs only, so that later ones do not change the candidates.
    hits = [each for each in trial.attempts if each.outcome == "reproduced"][:1]
    histories = [each.history for each in (*hits, *trial.attempts[:_RUNS_READ]) if each.history]
    # What has made a larger lead dependable comes first.
    proven = (_late_in(each) for each in bench.evidence.leads if DEPENDABLE.trusts(each))
    edges = dict.fromkeys([*chain(*proven), *late_edges(histories)[: has_turn * _MOST_CLASSES]])
    candidates = (
        replace(trial.subsequence, orderings=None, added=(edge,), longest_ending_s=None)
        for edge in edges
    )
    is_open = [agenda.want(bench.trial(each), 1) for each in candidates]
    return any(is_open)


def _late_in(trial: Trial) -> list[Edge]:
    return [edge for edge in trial.subsequence.added if edge.rule == "late"]
