"""What became of a night's fuzzing runs. A list of no bugs means something only beside this."""

from collections import Counter
from collections.abc import Iterable
from itertools import takewhile
from typing import TYPE_CHECKING

from msgspec import Struct

from winnow.farm.jobs import NIGHT_IS_OVER, Job

if TYPE_CHECKING:
    from winnow.farm.records.catalog import Catalog

MOST_REASONS = 5


class Setback(Struct, frozen=True):
    """Some runs that ended without a verdict, for one reason."""

    runs: int
    target: str
    reason: str
    job: str  # one of them


class RunTally(Struct, frozen=True):
    clean: int = 0
    failing: int = 0
    open: int = 0
    unjudged: int = 0  # failed or cancelled, so they say nothing about the controller
    setbacks: tuple[Setback, ...] = ()  # the commonest

    def warning(self) -> str:
        """Why the lack of new bugs is not good news; empty if it is."""
        ended = self.clean + self.failing + self.unjudged
        if self.unjudged:
            return f"{self.unjudged:,} of {ended:,} fuzzing runs came to no verdict."
        if not ended:
            return f"No fuzzing run has {'ended yet' if self.open else 'been made in this time'}."
        return ""


def tally_since(catalog: "Catalog", since_unix_s: float) -> RunTally:
    """Of a night that began before then, each campaign counts as one run."""
    nights = takewhile(lambda job: job.submitted_unix_s >= since_unix_s, catalog.nights())
    clean_by_night = {
        job.job: job.night.runs - len(catalog.ids_in(job.job, "minimize"))
        for job in nights
        if job.night
    }
    return tally_runs(catalog.runs_since(since_unix_s), clean_by_night)


def tally_runs(runs: Iterable[Job], clean_by_night: dict[str, int]) -> RunTally:
    """A night's campaign makes many runs, so those that were clean are counted by the night."""
    counts: Counter[str] = Counter()
    clean_shifts: Counter[str | None] = Counter()  # by night
    alike: dict[tuple[str, str], list[Job]] = {}
    for run in runs:
        if run.is_open:
            counts["open"] += 1
        elif run.state == "done":
            counts["clean" if run.invariant is None else "failing"] += 1
            clean_shifts[run.part_of] += run.invariant is None
        elif run.reason != NIGHT_IS_OVER:
            counts["unjudged"] += 1
            # A reason ends with the controller's log, whose last line is the part that repeats.
            last_line = run.reason.strip().rpartition("\n")[2]
            alike.setdefault((run.target, last_line), []).append(run)
    for night, clean in clean_by_night.items():
        counts["clean"] += max(clean - clean_shifts[night], 0)
    setbacks = tuple(
        Setback(len(some), some[0].target, some[0].reason or some[0].state, some[0].job)
        for some in sorted(alike.values(), key=len, reverse=True)[:MOST_REASONS]
    )
    return RunTally(
        counts["clean"], counts["failing"], counts["open"], counts["unjudged"], setbacks
    )
