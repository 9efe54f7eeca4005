"""Says what a run proves, from the facts that it has recorded. No I/O.

Only a run that was like real machines, and that judged something, may pass or blame a build. So
there are two questions:

- Is there a *doubt*: may Winnow or the machine have caused a violation?
- Is there an *obstacle*: may the run have missed one?

Say that a settle gave up on a controller that got no CPU, and the facts show that other programs
had the cores. The obstacle is then `overloaded`, and the run may be made again. Had the controller
taken the cores from itself, it would be `short-of-cpu`, and might be the only sign of a bug.

Recordings and replays are judged alike. replay/judgement.py then asks whether the bug came back.
"""

from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from winnow.testbed.settling.strain import Strain
from winnow.testbed.verdict.coverage import RunCoverage
from winnow.trace.outcome import STEERING_TROUBLE, Reason, RunOutcome, Trouble
from winnow.trace.violation import Violation

_SHORT_OF_MEMORY = Trouble(
    Reason.OUT_OF_MEMORY, "the kernel had killed some process for lack of memory"
)
LOGGED_FULL_DISK = Trouble(Reason.DISK_FULL, "a process logged that its disk was full")


@dataclass(frozen=True)
class Facts:
    """What is known of a run that has ended. An empty text says that there is no such fact."""

    violation: Violation | None
    strain: Strain
    coverage: RunCoverage
    obstacle: RunOutcome | None = None  # the first that was met as the run went on
    stands_alone: bool = False  # its verdict is all that its user gets, so it must cover enough
    never_worked: str = ""  # the inputs whose commands failed every time
    broken_input: str = ""  # one that fails on this build as it did not in the recording
    later_code: str = ""  # how it may have run other code than the recorded build's
    why_time_shows: str = ""  # how the controller may have noticed that time was skipped
    is_steered: bool = False  # by a seed that the fuzzer drew, and that no user asked for
    has_logged_a_full_disk: bool = False  # in a recording, and no `disk-full` explains that
    crashed_short_of_memory: bool = False
    has_drifted: bool = False  # the master changed, though no input gave it a reason to
    hang: str = ""  # what has shown a deadlock or an endless loop
    may_have_looped: bool = False


class Judgement(NamedTuple):
    doubt: Trouble | None
    obstacle: RunOutcome | None


def judge(facts: Facts) -> Judgement:
    obstacle = facts.obstacle or _first_gap(facts)
    return Judgement(_doubt(facts), obstacle and _with_its_cause(obstacle, facts))


def _doubt(facts: Facts) -> Trouble | None:
    if facts.crashed_short_of_memory:
        return _SHORT_OF_MEMORY
    if facts.is_steered:
        return STEERING_TROUBLE
    if facts.why_time_shows:
        return Trouble(Reason.SKIPPED_TIME, f"time was skipped though {facts.why_time_shows}")
    is_unprovoked = facts.violation is not None and facts.violation.after_input is None
    of_the_machine = facts.strain.doubt(was_odd=is_unprovoked or facts.has_drifted)
    return of_the_machine or (LOGGED_FULL_DISK if facts.has_logged_a_full_disk else None)


def _first_gap(facts: Facts) -> RunOutcome | None:
    """What only the whole run shows that it has left untested."""
    gaps = [(Reason.INPUT_FAILED, facts.broken_input)]
    if facts.stands_alone and not facts.violation:
        gaps.append((Reason.INPUT_FAILED, facts.never_worked))
        gaps.append((Reason.NOTHING_JUDGED, facts.coverage.why_too_little()))
    if not facts.violation:
        gaps.append((Reason.LATER_CODE, facts.later_code))
    return next((RunOutcome(reason, why) for reason, why in gaps if why), None)


def _with_its_cause(seen: RunOutcome, facts: Facts) -> RunOutcome:
    """Only other programs that took the cores make a run lost, and they explain no endless loop
    and no deadlock.
    """
    strain, steering = facts.strain, STEERING_TROUBLE if facts.is_steered else None
    if facts.hang:
        proof = f", and then {facts.hang}" if strain.trouble else ""
        return replace(seen, reason=Reason.HANG, detail=seen.detail + proof, trouble=steering)
    may_be_starved = seen.reason in (Reason.SHORT_OF_CPU, Reason.BUSY_SPELL)
    if may_be_starved and facts.may_have_looped:
        seen = seen if strain.trouble else replace(seen, reason=Reason.HANG)
    elif may_be_starved and strain.is_by_others:
        seen = replace(seen, reason=Reason.OVERLOADED)
    return replace(seen, trouble=strain.trouble or steering)
