"""Keeps one or two machines from finding a build at fault on their own word. No I/O.

A violation comes with a trace, which other machines replay. A report that a build did not start,
hung or took too much has no such proof. The reporting machine may lack a library that only this
build needs, or may be lying, and its own control runs show neither.

So such runs are findings only once three machines have reported one, as many as a certificate
takes. Until then they are unknown: they keep a campaign or a night from passing, and blame nobody.
"""

from collections.abc import Container, Iterable

from msgspec import Struct
from msgspec.structs import replace

from winnow.trace.outcome import LONGEST_EXAMPLE, OutcomeTally, Reason, RunOutcome


class Accusers(Struct, frozen=True):
    """The machines that have found a build at fault, and how many must do so for that to stand."""

    machines: tuple[str, ...]
    needed: int  # fewer than three only on a small farm whose operator trusts one machine
    revoked: tuple[str, ...] = ()  # those of them whose word no longer counts

    @property
    def stands(self) -> bool:
        return len({*self.machines} - {*self.revoked}) >= self.needed

    def but_for(self, revoked: Container[str]) -> "Accusers":
        return replace(self, revoked=tuple(it for it in self.machines if it in revoked))


def joined(blames: Iterable[Accusers | None]) -> Accusers | None:
    """What several reports on one build add up to."""
    given = [each for each in blames if each]
    machines = {machine for each in given for machine in each.machines}
    revoked = {machine for each in given for machine in each.revoked}
    needed = max((each.needed for each in given), default=0)
    return Accusers(tuple(sorted(machines)), needed, tuple(sorted(revoked))) if given else None


def weighed(runs: OutcomeTally, blame: Accusers | None) -> OutcomeTally:
    """These runs, of which those that blame the build are unknown unless that blame stands."""
    if blame is None or blame.stands:
        return runs
    tally = OutcomeTally(dict(runs.runs), dict(runs.examples))
    doubt = f"the build failed only on {' and '.join(blame.machines)}, which may be to blame: "
    detail = tally.examples.pop(Reason.BUILD_AT_FAULT, "")[len(doubt) - LONGEST_EXAMPLE :]
    unconfirmed = RunOutcome(Reason.UNCONFIRMED, doubt + detail)
    tally.add(unconfirmed, tally.runs.pop(Reason.BUILD_AT_FAULT, 0))
    return tally
