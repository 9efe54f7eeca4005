"""Makes the plan for one replay: chooses the inputs, works out what each must wait for, and writes
a scenario.

    records --reading--> history --pruning--> windows --rules--> edges --writing--> scenario

That scenario is played just like one that a person wrote. So a replay enforces nothing but the
waits that are listed in it, and an exported scenario is the very thing that was replayed.
"""

from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from copy import copy

from msgspec.structs import replace

from winnow.replay.attempt import Extra, Gap, Subsequence
from winnow.replay.demands import unended_in
from winnow.replay.derive import cuts, own_words, races, timers
from winnow.replay.derive.absent import with_victims_fitted
from winnow.replay.derive.fair import (
    answers_to_moves,
    may_settle_instead,
    recoveries_for,
    with_calm_before_moves,
)
from winnow.replay.derive.overlap import Overlap
from winnow.replay.derive.pruning import Window, windows_of
from winnow.replay.derive.reading import BurstReader, switches_named_by
from winnow.replay.derive.writing import cues_of, with_edges, with_extras, without_settles_before
from winnow.replay.graph import END, START, Edge
from winnow.replay.history import Burst, Habits
from winnow.replay.learn.fingerprints import Fingerprinter
from winnow.replay.learn.leadership import hurt_switch
from winnow.replay.plan import ReplayPlan
from winnow.replay.roles import with_roles
from winnow.replay.study import Study
from winnow.testbed.gate.player import Cue
from winnow.trace.events import Trace
from winnow.trace.scenarios.lines import ALL_PROCESSES, SETTLE, Line, Part
from winnow.trace.scenarios.rounds import as_one_round
from winnow.trace.scenarios.selecting import replica_of
from winnow.trace.topologies.topology import Topology

BurstRule = Callable[[list[Window], Habits], Iterable[Edge]]

# The rules that look at one burst. journal/replaying-beside-a-store.md has the worth of each.
BURST_RULES: list[BurstRule] = [
    cuts.aim,
    cuts.after,
    cuts.before,
    races.as_written,
    races.among_reports,
    timers.wait,
]


def edges_in(burst: Burst, kept: Container[int], habits: Habits) -> Iterator[Edge]:
    windows = windows_of(burst, kept, habits)
    for rule in BURST_RULES:
        yield from rule(windows, habits)


class Planner:
    """Makes the plans for the replays of one trace: which inputs go in, and what each waits for.

    It remembers each stretch of the trace that it has read, for the next plan.
    """

    def __init__(self, trace: Trace, study: Study) -> None:
        self._trace = as_one_round(trace)
        self._study = study
        self.fingerprinter = Fingerprinter(study.profile)
        self._read: dict[int, Burst] = {}
        self._burst_of: dict[int, int] = {}
        self.lines: dict[int, Line] = {}
        for index, burst in enumerate(study.bursts):
            for mark in burst:
                if mark.number is not None:
                    self._burst_of[mark.number] = index
                    self.lines[mark.number] = mark.record.line
        self.numbers = tuple(self.lines)
        self._first_free_number = max(self.numbers, default=-1) + 1
        self._unended = unended_in(self._trace)

    def topology_of(self, subsequence: Subsequence) -> Topology:
        return subsequence.opening.network_of(self._trace.header.topology)

    def whole_plan(self) -> ReplayPlan:
        """The plan that keeps to the recording most closely, with even the fuzzer's shortest waits.

        A search leaves those out at first, in case the controller's batches end sooner next time.
        """
        exact = copy(self)
        exact._study = replace(self._study, habits=replace(self._study.habits, is_scripted=True))
        return replace(exact.plan(Subsequence(self.numbers)), habits=self._study.habits)

    def plan(self, subsequence: Subsequence) -> ReplayPlan:
        study, topology = self._study, self.topology_of(subsequence)
        rewrites = dict(subsequence.rewrites)
        switches, hosts = set(topology.switches), {None, *(host.name for host in topology.hosts)}

        def fits(line: Line) -> bool:
            is_on_it = switches_named_by(replace(line, after=None)) <= switches
            return is_on_it and {line.host, line.to} <= hosts

        kept = [
            number
            for number in subsequence.inputs
            if number in self.lines and fits(rewrites.get(number, self.lines[number]))
        ]
        violation, gaps, overlap = self._trace.summary.violation, subsequence.gaps, None
        if subsequence.overlaps:
            lines = {number: rewrites.get(number, self.lines[number]) for number in kept}
            overlap = Overlap(study.bursts, lines, topology, violation, study.onset, study.habits)
            gaps, kept = _gaps_before(overlap.staying, gaps, kept), overlap.staying
        bursts = [self._burst(index) for index in sorted({self._burst_of[each] for each in kept})]
        if subsequence.switches:
            recorded = self._trace.header.topology
            bursts = [with_victims_fitted(each, recorded, topology) for each in bursts]
        edges = [*self._orderings(subsequence, bursts, kept), *subsequence.added]
        edges += _gap_edges(gaps, kept)
        if overlap and subsequence.orderings is None:
            edges += overlap.edges()
        edges = [edge for edge in edges if _can_happen(edge, switches)]
        cues = cues_of(bursts, set(kept), rewrites, switches, subsequence.style == "written")
        if subsequence.style == "tight":
            waits = own_words.in_place_of_settles(bursts, set(kept), study.habits)
            cues = without_settles_before({edge.line for edge in waits}, cues)
        if overlap:
            cues = [*overlap.with_layers(cues)]
        extras = [each for each in subsequence.extras if fits(each.line) and not each.line.part]
        if any(each.beside in (START, *kept[:1]) for each in extras):
            # Only a scenario's first line can say who wins the first election.
            edges = [edge for edge in edges if edge.line != START]
        if not overlap:
            answers = [*answers_to_moves(cues, edges, study.bursts, self._trace, study.habits)]
            if not (edges or extras) and may_settle_instead(
                answers, cues, self._trace.header.target
            ):
                extras = [Extra(each.line, SETTLE) for each in answers]
            else:
                edges += answers
        cues, placed = with_edges(cues, edges, self._burst_of)
        cues = with_calm_before_moves(cues, study.bursts, self._trace, study.habits)
        extras += recoveries_for(cues, self._unended, self._trace.header.target)
        if extras:
            cues, placed = with_extras(cues, placed, extras, self._first_free_number)
        if not study.has_local_stores:
            cues = list(with_roles(cues, self._trace.header.target))
        part = self._part_for(subsequence, kept) if any(map(_names_a_replica, cues)) else None
        return ReplayPlan(
            tuple(cues),
            tuple(placed),
            study.habits,
            violation,
            study.profile,
            study.has_steady_master,
            seeds=self._trace.header.seeds if subsequence.seeds is None else subsequence.seeds,
            variant=subsequence.variant,
            repeat=subsequence.repeat,
            part=part if part and part.master_of in (None, *switches) else None,
        )

    def _part_for(self, subsequence: Subsequence, kept: list[int]) -> Part | None:
        """Unless the candidate says otherwise, the replica that was master of the hurt switch at
        its first input stands for the one that is now.
        """
        if part := next((each.line.part for each in subsequence.extras if each.line.part), None):
            return part
        began = self._study.bursts[self._burst_of[kept[0]]][0].position if kept else 0
        masters = [each.master for each in self._study.reigns if each.position < began]
        master = next((each for each in reversed(masters) if each is not None), None)
        return None if master is None else Part(master, master_of=hurt_switch(self._trace))

    def _orderings(
        self, subsequence: Subsequence, bursts: list[Burst], kept: list[int]
    ) -> Iterable[Edge]:
        if subsequence.orderings is not None:
            return subsequence.orderings
        if subsequence.style == "recorded":
            return self._derive(bursts, kept)
        # An added aim takes the place of its line's aim and wait, and an added wait of its wait.
        overruled = {
            (rule, each.line, each.is_at_settle)
            for each in subsequence.added
            if each.rule in ("aim", "wait")
            for rule in (each.rule, "wait")
        }
        edges = self._in_own_words(bursts, kept, is_tight=subsequence.style == "tight")
        return (it for it in edges if (it.rule, it.line, it.is_at_settle) not in overruled)

    def _in_own_words(self, bursts: list[Burst], kept: list[int], is_tight: bool) -> list[Edge]:
        habits, is_kept = self._study.habits, set(kept)
        edges = [
            edge
            for burst in bursts
            for edge in own_words.in_a_burst(burst, is_kept, self.lines, habits, is_tight)
            # The fuzzer's first wait counted from an input that is gone.
            if habits.is_scripted or replace(edge, seconds=0.0) != Edge("wait", kept[0])
        ]
        if is_tight:
            return [*edges, *own_words.in_place_of_settles(bursts, is_kept, habits)]
        edges += own_words.between_bursts(bursts, is_kept, habits)
        # How long a restart takes depends on the machine, and decides a race with a lease.
        edges += [it for it in self._study.elections if it.then and it.then.timers == ALL_PROCESSES]
        return [*edges, *timers.ending(self._study.onset, kept, habits)]

    def _derive(self, bursts: list[Burst], kept: list[int]) -> Iterator[Edge]:
        study, is_kept = self._study, set(kept)
        for burst in bursts:
            yield from edges_in(burst, is_kept, study.habits)
            if self._trace.header.made_by == "record":
                yield from own_words.forced_order(burst, is_kept, self.lines, study.habits)
        yield from timers.between_bursts(study.bursts[1:], is_kept, study.habits)
        yield from study.late
        yield from study.elections
        yield from timers.ending(study.onset, kept, study.habits)

    def _burst(self, index: int) -> Burst:
        if index not in self._read:
            study = self._study
            self._read[index] = BurstReader(
                self._trace.records,
                study.bursts[index - 1][-1],
                study.bursts[index],
                self.fingerprinter,
                study.habits.quiet_s,
            ).read()
        return self._read[index]


def _names_a_replica(cue: Cue) -> bool:
    return replica_of(cue.line) is not None and cue.role is None


def _can_happen(edge: Edge, switches: set[int]) -> bool:
    named = (each.switch for each in (edge.first, edge.then) if each)
    return all(switch is None or switch in switches for switch in named)


def _gaps_before(staying: list[int], gaps: Sequence[Gap], kept: list[int]) -> tuple[Gap, ...]:
    """Moves the waits before overlapped inputs on to the next input that stays."""
    waits_s, stays = {gap.before: gap.seconds for gap in gaps}, {*staying, END}
    moved, due_s = [], 0.0
    for number in (*kept, END):
        due_s += waits_s.get(number, 0.0)
        if due_s and number in stays:
            moved.append(Gap(number, due_s))
            due_s = 0.0
    return tuple(moved)


def _gap_edges(gaps: Sequence[Gap], kept: list[int]) -> Iterator[Edge]:
    previous = dict(zip([*kept, END], [None, *kept], strict=True))
    for gap in gaps:
        if gap.before in previous:
            yield Edge("gap", gap.before, previous[gap.before], seconds=gap.seconds)
