"""A stand-in for a controller and its replayer, with a planted answer, in simulated time."""

import heapq
import random
from collections.abc import Callable
from dataclasses import dataclass, field

import msgspec

from winnow.minimize.clues.history import OutlinedInput
from winnow.minimize.entries import Ended, Entry, Lost, Original, Started
from winnow.minimize.outline import Outline
from winnow.minimize.search import Limits, Search
from winnow.replay.attempt import MAX_LISTED_EDGES, Attempt, Phases, Subsequence
from winnow.replay.graph import END, Edge, sorted_edges
from winnow.trace.outcome import Reason
from winnow.trace.scenarios.lines import SETTLE, Line
from winnow.trace.scenarios.rounds import VARIANTS
from winnow.trace.seeds import Seed
from winnow.trace.topologies.topology import Link, Topology
from winnow.trace.violation import Violation, Witness

AT_START_UP = Violation("loop", (Witness("loop", "link 1-2", "a frame goes round"),))
RECORDED = Violation("loop", AT_START_UP.witnesses, after_input=0)
ANOTHER = Violation("blackhole", (Witness("no-entry", "switch 3", "a frame is dropped"),))

INPUT_S = 0.015
STARTUP_S = 1.0
GRACE_S = 2.0
SWITCHES = 30


@dataclass(frozen=True)
class Bug:
    inputs: int
    causes: tuple[frozenset[int], ...]  # any one of them is enough
    inputs_in_a_burst: int = 5
    rate: float = 1.0
    inconclusive_rate: float = 0.0  # by the machine's doing
    starts: bool = True
    # Each hides the bug when it is kept without the input after it, which is its recovery.
    masks: frozenset[int] = frozenset()
    # Without this input, the bug comes only now and then.
    helper: int | None = None
    orderings_of_each_input: int = 3
    # The race needs one ordering out of each of these sets.
    races: tuple[frozenset[int], ...] = ()
    chance_of_a_free_race: float = 0.5
    timer_s: float = 0.0  # must pass between the first and the last input of the cause
    slowness: float = 1.0  # how much longer than recorded an input takes in a replay
    # Without a gap of this length at the end, the bug comes only now and then.
    last_timer_s: float = 0.0
    another_bug: frozenset[int] | None = None
    # Each of these inputs brings another violation, which ends the replay there.
    derailers: frozenset[int] = frozenset()
    switches: frozenset[int] = frozenset([1, 2])
    least_sound_switches: int = 0  # on fewer, the recorded violation is there from the start
    doubt: str = ""
    seeds: tuple[Seed, ...] = ()  # of the recording
    share_with_fresh_seeds: float = 1.0  # of its rate
    objects: int = 0  # if so many, the inputs act on them in turn, two at a time
    unrecorded_race: Edge | None = None  # one more race, whose ordering the recording lacks
    lines: dict[int, Line] = field(default_factory=dict)
    simpler_fault: str = ""  # the only rewrite under which the bug still comes at its rate
    startup_s: float = STARTUP_S
    # What a further round on the same controller costs. With none, a round cannot be undone.
    round_s: float | None = None
    wait_s: float = 0.0  # what each recorded ordering says that it waits
    # A round after the first does without these inputs of a cause, as an earlier one did that.
    done_by_a_round: frozenset[int] = frozenset()
    variants: frozenset[int] | None = None  # if so, the bug comes only in these

    def object_of(self, number: int) -> int:
        return number // 2 % self.objects

    def outline(self) -> Outline:
        """It gives no hints, so the search has to find the cause by itself."""
        inputs = tuple(
            OutlinedInput(
                number=number,
                burst=number // self.inputs_in_a_burst,
                at_s=number * INPUT_S,
                suspicion=min(0.3, 2 / self.inputs),
                failure=number - 1 if number % 4 == 1 else None,
                switches=(1,),
                touched=(f"link {self.object_of(number)}",) if self.objects else (),
                line=self.lines.get(number, SETTLE),
                master=0,
            )
            for number in range(self.inputs)
        )
        switches = tuple(range(1, SWITCHES + 1))
        ring = tuple(Link(switch, 1, switch % SWITCHES + 1, 2) for switch in switches)
        return Outline(
            original=Original("planted", self.inputs, 100 * self.inputs, SWITCHES, RECORDED),
            inputs=inputs,
            startup_s=self.startup_s,
            end_s=self.inputs * INPUT_S + GRACE_S,
            grace_s=GRACE_S,
            topology=Topology(switches, ring),
            doubt=self.doubt,
            seeds=self.seeds,
        )

    def ordering_ids(self, subsequence: Subsequence) -> list[int]:
        each = self.orderings_of_each_input
        ids = [each * number + extra for number in subsequence.inputs for extra in range(each)]
        if subsequence.orderings is None:
            return ids
        return sorted(set(ids).intersection(edge.line for edge in subsequence.orderings))

    def true_rate(self, subsequence: Subsequence) -> float:
        kept = frozenset(subsequence.inputs)
        times_s = _times_s(subsequence, self.slowness)
        if not any(
            cause <= kept
            and (not cause or times_s[max(cause)] - times_s[min(cause)] >= self.timer_s)
            for cause in self.causes
        ):
            return 0.0
        if self.variants is not None and subsequence.variant not in self.variants:
            return 0.0
        if any(mask in kept and mask + 1 not in kept for mask in self.masks):
            return 0.0
        if subsequence.switches is not None and not self.switches <= set(subsequence.switches):
            return 0.0
        ids = set(self.ordering_ids(subsequence))
        free_races = sum(ids.isdisjoint(race) for race in self.races)
        free_races += self.helper is not None and self.helper not in kept
        edges = (*subsequence.added, *(subsequence.orderings or ()))
        free_races += self.unrecorded_race is not None and self.unrecorded_race not in edges
        free_races += any(line.do != self.simpler_fault for _, line in subsequence.rewrites[:1])
        end_gap_s = sum(gap.seconds for gap in subsequence.gaps if gap.before == END)
        free_races += end_gap_s < self.last_timer_s
        share = 1.0 if subsequence.seeds in (None, self.seeds) else self.share_with_fresh_seeds
        return share * self.rate * self.chance_of_a_free_race**free_races

    def attempt(self, subsequence: Subsequence, chance: random.Random) -> Attempt:
        identity = subsequence.identity()
        attempt = self._round(subsequence, identity, chance)
        again = tuple(sorted(self.done_by_a_round.union(subsequence.inputs)))
        for count in range(2, subsequence.repeat + 1):
            if self.round_s is None or attempt.outcome != "missed" or attempt.violation:
                break
            variant = (subsequence.variant + count - 1) % VARIANTS
            played = msgspec.structs.replace(subsequence, inputs=again, variant=variant)
            later = self._round(played, identity, chance)
            seconds = attempt.seconds + self.round_s + GRACE_S * (later.outcome == "reproduced")
            attempt = msgspec.structs.replace(later, rounds=count, seconds=seconds)
        if self.round_s is None:
            return attempt
        phases = Phases(0.0, self.startup_s, attempt.rounds * self.round_s, 0.0, 0.0)
        return msgspec.structs.replace(attempt, phases=phases)

    def _round(self, subsequence: Subsequence, identity: str, chance: random.Random) -> Attempt:
        seconds = (self.startup_s + _times_s(subsequence, self.slowness)[END]) * chance.uniform(
            0.8, 1.5
        )
        if not self.starts:
            failed = Attempt("inconclusive", identity, reason="it did not start", seconds=seconds)
            return msgspec.structs.replace(failed, has_run=False, cause=Reason.FAILED_START)
        if chance.random() < self.inconclusive_rate:
            return Attempt("inconclusive", identity, reason="starved of CPU", seconds=seconds)
        if subsequence.switches and len(subsequence.switches) < self.least_sound_switches:
            return Attempt("reproduced", identity, violation=AT_START_UP, seconds=30.0)
        if derailers := self.derailers.intersection(subsequence.inputs):
            stray = msgspec.structs.replace(ANOTHER, after_input=min(derailers))
            return Attempt("missed", identity, "", "another violation came", stray, seconds)
        if chance.random() >= self.true_rate(subsequence):
            strays = self.another_bug is not None and self.another_bug <= set(subsequence.inputs)
            violation = ANOTHER if strays else None
            return Attempt("missed", identity, "", "it went quiet", violation, seconds)
        ids = self.ordering_ids(subsequence)
        others = {*subsequence.added, *(subsequence.orderings or ())}
        recorded = (planted_edge(each, self.wait_s) for each in ids)
        edges = (*recorded, *sorted_edges(e for e in others if e.line == END))
        return Attempt(
            outcome="reproduced",
            subsequence=identity,
            violation=RECORDED,
            seconds=seconds + GRACE_S,
            orderings=len(edges) + len(subsequence.gaps),
            edges=edges if len(edges) <= MAX_LISTED_EDGES else None,
            binding=tuple(range(min(len(edges), MAX_LISTED_EDGES))),
        )


def planted_edge(number: int, wait_s: float = 0.0) -> Edge:
    return Edge(("wait", "aim", "after", "before", "race")[number % 5], number, seconds=wait_s)


def _times_s(subsequence: Subsequence, slowness: float) -> dict[int, float]:
    gaps_s = {gap.before: gap.seconds for gap in subsequence.gaps}
    times_s, now_s = {}, 0.0
    for number in (*subsequence.inputs, END):
        now_s += max(slowness * INPUT_S, gaps_s.get(number, 0.0))
        times_s[number] = now_s
    return times_s


@dataclass
class Run:
    """An executor. Its log goes through MessagePack, as a real one's does."""

    bug: Bug
    seed: int
    slots: int = 15
    limits: Limits = field(default_factory=lambda: Limits(topology=False))
    restart_chance: float = 0.0  # after each entry
    log: list[Entry] = field(default_factory=list)
    now_s: float = 0.0
    work_s: float = 0.0  # of all slots together

    def __post_init__(self) -> None:
        self.search = Search(self.bug.outline(), self.limits)
        self._chance = random.Random(self.seed)
        self._answers: list[tuple[float, int, Attempt]] = []

    def until(self, is_over: Callable[[Search], object] = lambda _: False) -> Search:
        while not self.search.ledger.finished and not is_over(self.search):
            plan = self.search.plan(self.slots)
            entries: list[Entry | None] = [*plan.entries]
            entries += [Lost(number, "overtaken") for number in plan.stop]
            first = self.search.ledger.next_number
            for number, ask in enumerate(plan.start, first):
                entries.append(ask.started(number))
            if not (plan.entries or plan.stop):
                entries.append(None)
            for entry in entries:
                self._record(entry or self._next_answer())
                if self._chance.random() < self.restart_chance:
                    self.restart()
                    break
        return self.search

    def restart(self) -> None:
        self.search = Search(self.bug.outline(), self.limits)
        for entry in msgspec.msgpack.decode(msgspec.msgpack.encode(self.log), type=list[Entry]):
            self.search.record(entry)
        for number in list(self.search.ledger.running):
            self._record(Lost(number, "restarted"))

    def attempt(self, started: Started) -> Attempt:
        return self.bug.attempt(started.subsequence, self._chance)

    def _record(self, entry: Entry) -> None:
        self.search.record(entry)
        self.log.append(entry)
        assert len(self.search.ledger.running) <= self.slots
        if isinstance(entry, Started):
            attempt = self.attempt(entry)
            heapq.heappush(self._answers, (self.now_s + attempt.seconds, entry.number, attempt))

    def _next_answer(self) -> Ended:
        assert self.search.ledger.running, "the search waits for nothing, and asks for nothing"
        while True:
            due_s, number, attempt = heapq.heappop(self._answers)
            if number in self.search.ledger.running:
                self.work_s += (due_s - self.now_s) * len(self.search.ledger.running)
                self.now_s = due_s
                return Ended(number, attempt)
