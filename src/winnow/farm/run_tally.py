"""What became of a night's fuzzing runs. A list of no bugs means something only beside this."""

from collections import Counter
from collections.abc import Iterable
from itertools import takewhile

from msgspec import Struct

from winnow.farm.jobs import NIGHT_IS_OVER, Job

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


def tally_runs(runs: Iterable[Job], nights: Iterable[Job], since_unix_s: float) -> RunTally:
    """`runs` are the campaigns since then. One of a night makes many runs, which the night counts.

    Of a night that began earlier, each campaign counts as one. `nights` are the newest first.
    """
    counts: Counter[str] = Counter()
    done: Counter[str | None] = Counter()  # by night
    alike: dict[tuple[str, str], list[Job]] = {}
    for run in runs:
        if run.is_open:
            counts["open"] += 1
        elif run.state == "done":
            counts["clean" if run.invariant is None else "failing"] += 1
            done[run.part_of] += 1
        elif run.reason != NIGHT_IS_OVER:
            counts["unjudged"] += 1
            # A reason ends with the controller's log, whose last line is the part that repeats.
            last_line = run.reason.strip().rpartition("\n")[2]
            alike.setdefault((run.target, last_line), []).append(run)
    for job in takewhile(lambda job: job.submitted_unix_s >= since_unix_s, nights):
        counts["clean"] += max((job.night.runs if job.night else 0) - done[job.job], 0)
    setbacks = tuple(
        Setback(len(some), some[0].target, some[0].reason or some[0].state, some[0].job)
        for some in sorted(alike.values(), key=len, reverse=True)[:MOST_REASONS]
    )
    return RunTally(
        counts["clean"], counts["failing"], counts["open"], counts["unjudged"], setbacks
    )
