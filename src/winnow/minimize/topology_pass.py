"""Shrinks the topology of a certified result, so that the bug is shown on a handful of switches."""

from collections import Counter
from contextlib import suppress
from itertools import combinations, islice

import networkx as nx
from msgspec.structs import replace

from winnow.minimize.agenda import Agenda
from winnow.minimize.cutting import cutting_one_by_one
from winnow.minimize.entries import Certificate
from winnow.minimize.evidence import Evidence, Standard, Trial, measured_rate
from winnow.minimize.outline import Outline

_MOST_REPLAYS = 90
_TRIES_BEFORE_BATCH = 5
_MOST_ROUTES = 30


class TopologyPass:
    def __init__(self, outline: Outline, result: Certificate, evidence: Evidence) -> None:
        self._result = result.subsequence
        self._evidence = evidence
        kept = set(result.subsequence.inputs)
        self._named = frozenset(
            switch for each in outline.inputs if each.number in kept for switch in each.switches
        )
        self._priors = _guess_needed(outline, self._named)
        if not self._named:
            self._named = frozenset([max(self._priors, key=self._priors.__getitem__)])
        rate = measured_rate([evidence.trial(self._result)], least=0.5, most=0.9)
        self._standard = Standard(rate, strict=False)

    def _trials(self) -> list[tuple[frozenset[int], Trial]]:
        return [
            (frozenset(trial.subsequence.switches) - self._named, trial)
            for trial in self._evidence.narrowed_trials
            if trial.subsequence.switches is not None
        ]

    def leads(self) -> list[Trial]:
        """From the smallest up, without those that hit much less often than the result."""
        leads = [
            trial
            for _, trial in self._trials()
            if trial.hits and trial.verdict != "flaky"
            if trial.verdict == "certified" or trial.misses <= 1 + 4 * (0.9 - self._standard.rate)
        ]
        return sorted(leads, key=lambda lead: len(lead.subsequence.switches or ()))

    def ask(self, agenda: Agenda) -> bool:
        """False once the first of the leads, if there is one, is ready for its batch."""
        trials, leads = self._trials(), self.leads()
        if sum(trial.tries for _, trial in trials) < _MOST_REPLAYS:
            switches = leads[0].subsequence.switches if leads else None
            spare = [each for each in switches or self._priors if each not in self._named]
            unforeseen = 0.3 / max(1, len(spare))
            priors = {each: self._priors[each] + unforeseen for each in spare}
            if cutting_one_by_one(priors, trials, self._standard, self._trial_of).ask(agenda):
                return True
        return bool(leads) and agenda.want(leads[0], _TRIES_BEFORE_BATCH)

    def _trial_of(self, kept: frozenset[int]) -> Trial:
        switches = tuple(sorted(kept | self._named))
        return self._evidence.trial(replace(self._result, switches=switches))


def _guess_needed(outline: Outline, named: frozenset[int]) -> dict[int, float]:
    """Suspects the witness's switches, and those that join them and the named ones in two ways."""
    graph: nx.Graph[int] = nx.Graph()
    graph.add_nodes_from(outline.topology.switches)
    graph.add_edges_from((link.a, link.b) for link in outline.topology.links)
    ends = sorted(named.union(outline.witness_switches))
    routes: Counter[int] = Counter()
    for source, destination in islice(combinations(ends, 2), _MOST_ROUTES):
        with suppress(nx.NetworkXNoPath):
            for route in islice(nx.shortest_simple_paths(graph, source, destination), 2):
                routes.update(route)
    beside = {neighbour for end in ends for neighbour in graph[end]}
    priors = dict.fromkeys(outline.topology.switches, 0.0)
    priors.update(dict.fromkeys(beside, 0.3 / max(3, len(beside))))
    priors.update({switch: min(0.3, 0.08 * count) for switch, count in routes.items()})
    priors.update(dict.fromkeys(outline.witness_switches, 0.4))
    return priors
