"""Reports what a night of fuzzing tried and what it never did, so that a user can judge how much it
means that no bug was found.
"""

from collections import Counter, defaultdict
from collections.abc import Collection

from msgspec import Struct

from winnow.fuzz.knowledge import ALL_INPUTS
from winnow.fuzz.signs import is_message
from winnow.fuzz.situations import JOINT
from winnow.night.book import Book, Settlement
from winnow.trace.commands import never_worked

# New situations are "still coming" if the last quarter of the fuzzing brought this part of them.
_STILL_COMING_SHARE = 0.02


class Circumstance(Struct, frozen=True):
    """One circumstance, such as "while a flow-mod is held", with the kinds of fault that the fuzzer
    tried in it and those that it never did.
    """

    circumstance: str  # "while to-switch FLOW_MOD is held"
    reached: dict[str, int]  # times, by kind of fault
    never: list[str]


class TopologyShare(Struct, frozen=True):
    topology: str
    runs: int
    seconds: float
    unjudged: int = 0
    without_input: int = 0  # of its `runs`


class Coverage(Struct, frozen=True, kw_only=True):
    """How much a night of fuzzing covered, as its web page and its JSON report it.

    docs/nights.md explains each key.
    """

    runs: int  # that came to a verdict
    unjudged: int
    why_unjudged: str
    events: int
    # By kind; recoveries too. Holds and drops count if they caught something.
    faults: dict[str, int]
    steered_round: int  # inputs that were left out for the sake of a known bug
    topologies: list[TopologyShare]
    situations: int
    new_in_last_quarter: int
    is_still_finding: bool
    curve: list[tuple[float, int]]  # seconds of fuzzing, and the situations reached by then
    behaviours: dict[str, int]  # what the controller did, and how often; the rarest first
    circumstances: list[Circumstance]
    never: list[str]  # in words: what was possible, and never happened
    fuzzing_s: float  # the workers' time, summed
    settling_s: dict[Settlement, float]  # their time on failures, by how each ended
    failures: dict[Settlement, int]
    unfinished: int = 0  # of the unjudged runs: those that were not lost
    why_unfinished: str = ""
    idle_invariants: tuple[str, ...] = ()  # the target's own that had nothing to judge in any run
    is_full: bool = False  # it reached more situations than can be counted
    # The inputs whose commands never worked: those that could not even be run, and the others.
    unrunnable_inputs: tuple[str, ...] = ()
    failing_inputs: tuple[str, ...] = ()
    untried: tuple[str, ...] = ()  # in words: those of both that no correct controller would refuse

    @property
    def duplicates_share(self) -> float:
        """The share of the workers' time that went to failures of bugs that were known."""
        spent_s = self.settling_s.get("duplicate", 0) + self.settling_s.get("repeat", 0)
        return spent_s / max(self.fuzzing_s + sum(self.settling_s.values()), 1)

    @property
    def outlook(self) -> str:
        """Whether a longer night would see more, in words."""
        if self.is_full:
            return "No more situations could be counted, so new ones may still have been coming"
        if self.is_still_finding:
            return "New situations were still coming, so a longer night would see more"
        return "New situations had all but stopped"

    def in_words(self) -> list[str]:
        """Sums up what the fuzzing covered, in a few lines for the end of a command's output."""
        unjudged = f"{self.unjudged:,} had no verdict, such as this one: {self.why_unjudged}."
        doubts = [unjudged] if self.unjudged else []
        doubts += [f"The command of {name} failed every time." for name in self.failing_inputs]
        if not self.runs:
            return ["No run got as far as a check of the invariants.", *doubts]
        places = ", ".join(f"{each.runs:,} on {each.topology}" for each in self.topologies)
        places = places.removesuffix(" on none")
        pairs = sum(len(row.reached) for row in self.circumstances)
        possible = pairs + sum(len(row.never) for row in self.circumstances)
        lines = [
            f"Runs: {places}. They had {sum(self.faults.values()):,} faults and recoveries, in "
            f"{self.fuzzing_s / 3600:.2f} worker-hours of fuzzing.",
            f"{self.situations:,} distinct behaviours were seen. {self.outlook} "
            f"({self.new_in_last_quarter:,} in the last quarter). Of {possible:,} ways to time a "
            f"fault, such as a link failing during an election, {pairs:,} were tried.",
            *doubts,
        ]
        more = f"; and {len(self.never) - 5:,} more" if len(self.never) > 5 else ""
        return [*lines, f"Never: {'; '.join(self.never[:5])}{more}."] if self.never else lines


def coverage_of(book: Book, kinds: Collection[str] = (), states: Collection[str] = ()) -> Coverage:
    """Turns the totals of a night of fuzzing into the report of what it covered.

    `kinds` are the faults that the target allows, and `states` the state changes that it declares.
    The report lists those that never happened.
    """
    total, situations = book.total, book.total.knowledge.situations
    inputs = {kind: times for kind, times in total.knowledge.inputs.items() if kind != ALL_INPUTS}
    seen: Counter[str] = Counter()  # messages and state changes, and the holds and drops of them
    grid: dict[str, dict[str, int]] = defaultdict(dict)
    for situation, times in situations.items():
        what, _, circumstance = situation.partition(JOINT)
        if what in inputs:
            grid[circumstance][what] = times
        elif circumstance.startswith("after ") and not circumstance.endswith(" was dropped"):
            seen[what] += times  # everything else has just one such circumstance each time
    traps = {what: times for what, times in seen.items() if what.split()[0] in ("hold", "drop")}
    faults = Counter(inputs)
    for what, times in traps.items():
        faults[what.split()[0]] += times
    reached_early = max((n for at_s, n in book.curve if at_s <= 0.75 * total.seconds), default=0)
    is_full = total.knowledge.is_full
    late = len(situations) - reached_early
    fates = sorted(total.commands.items())
    return Coverage(
        runs=total.runs,
        unjudged=total.unjudged,
        why_unjudged=total.why_unjudged,
        events=total.events,
        faults=dict(faults.most_common()),
        steered_round=total.steered_round,
        topologies=[
            TopologyShare(name, it.runs, round(it.seconds, 1), it.unjudged, it.without_input)
            for name, it in book.topologies.items()
        ],
        situations=len(situations),
        new_in_last_quarter=late,
        is_still_finding=is_full or late > _STILL_COMING_SHARE * len(situations),
        curve=book.curve,
        behaviours={what: n for what, n in reversed(seen.most_common()) if what not in traps},
        circumstances=[
            Circumstance(name, row, sorted(inputs.keys() - row.keys()))
            for name, row in sorted(grid.items())
        ],
        never=[] if is_full else _never(kinds, states, faults | seen),
        fuzzing_s=round(total.seconds, 1),
        settling_s={name: round(seconds, 1) for name, seconds in book.settling_s.items()},
        failures=book.failures,
        unfinished=total.unfinished,
        why_unfinished=total.why_unfinished,
        idle_invariants=total.idle_invariants or (),
        is_full=is_full,
        untried=tuple(never_worked(dict(fates))),
        unrunnable_inputs=tuple(it for it, fate in fates if fate == "could not be run"),
        failing_inputs=tuple(it for it, fate in fates if fate in ("failed", "refused")),
    )


def _never(kinds: Collection[str], states: Collection[str], seen: Collection[str]) -> list[str]:
    """Lists in words what the fuzzing never did or saw: kinds of fault, changes of the controller's
    state, and kinds of message that were never held back.
    """
    tried = {kind.split()[0] for kind in seen}
    never = [f"a {kind}" for kind in kinds if kind not in tried]
    never += [f"the state {name}" for name in states if f"state {name}" not in seen]
    messages = (what for what in sorted(seen) if is_message(what) and "hold" in kinds)
    return never + [f"a hold of {sign}" for sign in messages if f"hold {sign}" not in seen]
