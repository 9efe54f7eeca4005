"""What a night tried, and what it never did. "No bugs" means something only beside this."""

from collections import Counter, defaultdict
from collections.abc import Collection

from msgspec import Struct

from winnow.fuzz.signs import is_message
from winnow.fuzz.situations import JOINT, LATE_REPAIR
from winnow.night.book import Book, Settlement
from winnow.trace.scenarios.kinds import KINDS

# New situations are "still coming" if the last quarter of the fuzzing brought this part of them.
_STILL_COMING_SHARE = 0.02


class Circumstance(Struct, frozen=True):
    """One row of the grid of faults and the moments at which they went in."""

    circumstance: str  # "while to-switch FLOW_MOD is held"
    reached: dict[str, int]  # times, by kind of fault
    never: list[str]


class TopologyShare(Struct, frozen=True):
    topology: str
    runs: int
    seconds: float


class Coverage(Struct, frozen=True, kw_only=True):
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
    never: list[str]  # in words: what was possible, or was seen on an earlier night, and never came
    fuzzing_s: float  # of workers, as are the next
    settling_s: dict[Settlement, float]
    failures: dict[Settlement, int]

    @property
    def duplicates_share(self) -> float:
        """Of the workers' time."""
        spent_s = self.settling_s.get("duplicate", 0) + self.settling_s.get("repeat", 0)
        return spent_s / max(self.fuzzing_s + sum(self.settling_s.values()), 1)

    @property
    def is_telling(self) -> bool:
        """Whether most runs came to a verdict, so that a lack of bugs is good news."""
        return self.runs > self.unjudged

    def in_words(self) -> list[str]:
        unjudged = f"{self.unjudged:,} had no verdict, such as this one: {self.why_unjudged}."
        doubts = [unjudged] if self.unjudged else []
        if not self.runs:
            return ["No run came to a verdict, so nothing is known of the controller.", *doubts]
        places = ", ".join(f"{each.runs:,} on {each.topology}" for each in self.topologies)
        pairs = sum(len(row.reached) for row in self.circumstances)
        possible = pairs + sum(len(row.never) for row in self.circumstances)
        verdict = (
            "New ones were still coming, so a longer night would see more"
            if self.is_still_finding
            else "New ones had all but stopped"
        )
        lines = [
            f"Runs: {places}. They had {sum(self.faults.values()):,} faults and recoveries, in "
            f"{self.fuzzing_s / 3600:.2f} worker-hours of fuzzing.",
            f"{self.situations:,} situations were reached, with {pairs:,} of {possible:,} pairs of "
            f"a fault and a moment. {verdict} ({self.new_in_last_quarter:,} in the last quarter).",
            *doubts,
        ]
        more = f"; and {len(self.never) - 5:,} more" if len(self.never) > 5 else ""
        return [*lines, f"Never: {'; '.join(self.never[:5])}{more}."] if self.never else lines


def count_faults(book: Book) -> int:
    """The one count that every page and command gives."""
    return sum(coverage_of(book, (), ()).faults.values())


def coverage_of(book: Book, kinds: Collection[str], states: Collection[str]) -> Coverage:
    """`kinds` are the faults that the target allows, and `states` the changes that it declares."""
    times: Counter[str] = Counter()
    grid: dict[str, dict[str, int]] = defaultdict(dict)
    for situation, count in book.reached.items():
        what, _, circumstance = situation.partition(JOINT)
        if what in book.faults:
            grid[circumstance][what] = count
        elif circumstance.startswith("after ") and not circumstance.endswith(" was dropped"):
            times[what] += count  # everything else has just one such circumstance each time
    traps = {what: count for what, count in times.items() if what.split()[0] in ("hold", "drop")}
    faults = Counter(book.faults)
    for what, count in traps.items():
        faults[what.split()[0]] += count
    behaviours = {what: count for what, count in reversed(times.most_common()) if what not in traps}
    reached_early = max((n for at_s, n in book.curve if at_s <= 0.75 * book.fuzzing_s), default=0)
    late = len(book.reached) - reached_early
    return Coverage(
        runs=book.runs,
        unjudged=book.unjudged,
        why_unjudged=book.why_unjudged,
        events=book.events,
        faults=dict(faults.most_common()),
        steered_round=book.steered_round,
        topologies=[
            TopologyShare(name, log.runs, round(log.seconds, 1))
            for name, log in book.topologies.items()
        ],
        situations=len(book.reached),
        new_in_last_quarter=late,
        is_still_finding=late > _STILL_COMING_SHARE * len(book.reached),
        curve=book.curve,
        behaviours=behaviours,
        circumstances=[
            Circumstance(name, row, _never_among(name, book.faults.keys() - row.keys()))
            for name, row in sorted(grid.items())
        ],
        never=_never(book, kinds, states, faults, times),
        fuzzing_s=round(book.fuzzing_s, 1),
        settling_s={name: round(seconds, 1) for name, seconds in book.settling_s.items()},
        failures=book.failures,
    )


def _never_among(circumstance: str, kinds: Collection[str]) -> list[str]:
    """An input that names no switch is never near anything."""
    has_place = {name for name, kind in KINDS.items() if {"a", "switch"} & set(kind.required)}
    is_local = circumstance.endswith(" nearby")
    return sorted(kind for kind in kinds if not is_local or kind.split()[0] in has_place)


def _never(
    book: Book,
    kinds: Collection[str],
    states: Collection[str],
    faults: Collection[str],
    seen: Collection[str],
) -> list[str]:
    tried = {kind.split()[0] for kind in faults}
    never = [f"a {kind}" for kind in kinds if kind not in tried]
    never += [f"the state {name}" for name in states if f"state {name}" not in seen]
    earlier = {situation.partition(JOINT)[0] for situation in book.knowledge.situations}
    never += [
        f"{what}, which an earlier night saw"
        for what in sorted(earlier - {*seen, *faults, LATE_REPAIR})
        if what.split()[0] not in KINDS
    ]
    messages = (what for what in sorted(seen) if is_message(what) and "hold" in kinds)
    return never + [f"a hold of {sign}" for sign in messages if f"hold {sign}" not in seen]
