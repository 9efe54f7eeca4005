"""Converts the summary of a trace that was written before runs had a `RunOutcome`."""

from msgspec import Struct
from msgspec.structs import replace

from winnow.trace.events import Summary
from winnow.trace.outcome import Reason, RunOutcome, Trouble

# Such a trace says only in words what was wrong with its machine.
_TROUBLES = {
    "the kernel had killed": Reason.OUT_OF_MEMORY,
    "the disk": Reason.DISK_FULL,
    "the controller was starved": Reason.SHORT_OF_CPU,
    "Winnow": Reason.FROZEN,
}


class OldFlags(Struct, frozen=True):
    doubt: str = ""
    unjudged: str = ""
    was_held_up: bool = False


def with_outcome(summary: Summary, old: OldFlags) -> Summary:
    if old.doubt:
        reasons = (reason for words, reason in _TROUBLES.items() if old.doubt.startswith(words))
        summary = replace(summary, trouble=Trouble(next(reasons, Reason.OVERLOADED), old.doubt))
    if old.unjudged:
        reason = Reason.OVERLOADED if old.was_held_up else Reason.UNEXPLAINED
        obstacle = RunOutcome(reason, old.unjudged, old.unjudged.startswith("at the start"))
        summary = replace(summary, obstacle=obstacle)
    return summary
