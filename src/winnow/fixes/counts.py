"""Counts how the replays of one trace on one build ended."""

from collections.abc import Sequence

from msgspec import Struct

from winnow.replay.attempt import Attempt


class Counts(Struct, frozen=True):
    """How many replays ended in each way.

    Each replay is counted in exactly one of the four numbers.
    """

    reproduced: int = 0
    clean: int = 0  # it ran to its end, and every invariant held
    other_violations: int = 0  # which end a run early, and so may hide the bug
    inconclusive: int = 0
    complaint: str = ""  # of the last one that was neither reproduced nor clean

    @property
    def conclusive(self) -> int:
        return self.reproduced + self.clean + self.other_violations

    @property
    def replays(self) -> int:
        return self.conclusive + self.inconclusive


def count(attempts: Sequence[Attempt]) -> Counts:
    missed = [each for each in attempts if each.outcome == "missed"]
    others = [each.violation for each in missed if each.violation]
    doubts = [each.reason for each in attempts if each.outcome == "inconclusive"]
    complaints = [*doubts, *(f"{each.invariant}: {each.witnesses[0].text}" for each in others)]
    return Counts(
        reproduced=sum(each.outcome == "reproduced" for each in attempts),
        clean=len(missed) - len(others),
        other_violations=len(others),
        inconclusive=len(doubts),
        complaint=complaints[-1] if complaints else "",
    )
