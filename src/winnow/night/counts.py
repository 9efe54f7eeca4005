"""The counts that a worker reports after a stretch of fuzzing."""

from typing import Annotated

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from winnow.fuzz.knowledge import Amount, Count, Knowledge, Name
from winnow.trace.commands import CommandFate, add_fates
from winnow.trace.outcome import OutcomeTally, Reason

_LONGEST_REASON = 1000


class ShiftCounts(Struct):
    """What one worker has done and learned in a stretch of fuzzing, or the sum of many of those."""

    name: Name = ""  # of the shift's job
    knowledge: Knowledge = msgspec.field(default_factory=Knowledge)
    runs: Count = 0  # that came to a verdict
    failed_at_start: Count = 0  # of those: the ones that had a violation before their first input
    events: Count = 0
    steered_round: Count = 0  # inputs that were left out for the sake of a known mistake
    seconds: Amount = 0.0
    unjudged: Count = 0  # runs that ended with no violation, and yet prove nothing
    why_unjudged: Annotated[str, Meta(max_length=_LONGEST_REASON)] = ""
    unfinished: Count = 0  # of those: the ones that were not lost
    why_unfinished: Annotated[str, Meta(max_length=_LONGEST_REASON)] = ""
    without_input: Count = 0  # runs that came to a verdict before their first input
    # The target's own that judged nothing in any of `runs`. None if that is known of no run.
    idle_invariants: tuple[Name, ...] | None = None
    commands: dict[Name, CommandFate] = {}  # by the name of the input

    @classmethod
    def of_unjudged(cls, runs: int, why: str, *, is_unfinished: bool = True) -> "ShiftCounts":
        why = why[-_LONGEST_REASON:] if runs else ""
        counts = cls(unjudged=runs, why_unjudged=why)
        return replace(counts, unfinished=runs, why_unfinished=why) if is_unfinished else counts

    def with_runs(self, runs: OutcomeTally) -> "ShiftCounts":
        """The same, but with these runs in place of its own counts of them."""
        counts = ShiftCounts()
        for reason, times in runs.runs.items():
            if reason in (Reason.INVARIANTS_HELD, Reason.VIOLATION):
                counts.runs += times
            else:
                why, is_lost = runs.examples.get(reason, reason.value), reason.ending == "lost"
                counts.add(ShiftCounts.of_unjudged(times, why, is_unfinished=not is_lost))
        names = ("runs", "unjudged", "why_unjudged", "unfinished", "why_unfinished")
        return replace(self, **{name: getattr(counts, name) for name in names})

    def add(self, other: "ShiftCounts") -> None:
        self.knowledge.absorb(other.knowledge)
        add_fates(self.commands, other.commands.items())
        self.why_unjudged = other.why_unjudged or self.why_unjudged
        self.why_unfinished = other.why_unfinished or self.why_unfinished
        if other.runs and (idle := other.idle_invariants) is not None:
            before = self.idle_invariants if self.runs else None
            self.idle_invariants = tuple(it for it in idle if before is None or it in before)
        for name in self.__struct_fields__:
            if isinstance(amount := getattr(other, name), int | float):
                setattr(self, name, getattr(self, name) + amount)
