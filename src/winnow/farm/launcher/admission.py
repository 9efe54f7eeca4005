"""When a store's server may start. No I/O.

Raft assumes that a voter remembers what it acknowledged. One that has forgotten can help to elect a
leader that lacks those writes. So there are only two ways in:

1. Through the others. While this server is down, three others commit a write to every stream. Then
   those three hold all that this store ever acknowledged, any quorum includes one of them, and it
   no longer matters what this disk has forgotten.
2. On its own disk, when the others have no quorum. This needs a disk that nobody can fault: no
   launcher or coordinator remembers a later stamp than the one that is on it. If a store is silent,
   it may be the only one that would, so a coordinator that has watched this store must be heard.

A store that has neither waits.
"""

from collections.abc import Mapping, Sequence
from enum import Enum

from msgspec import Struct

from winnow.farm.config import QUORUM, REPLICAS
from winnow.farm.store.roll_call import Report

# Time for coordinators, which call four times a second, to say what they remember.
LISTEN_S = 0.6
# How long to hold out for a silent store, which might be the only one to know that we are old.
GRACE_S = 10.0
# How long an intact store tries the first way before it concludes that the others need its vote.
THROUGH_OTHERS_S = 12.0


class Way(Enum):
    WAIT = "wait"
    THROUGH_OTHERS = "through the others"
    OWN_DISK = "on its own disk"


class Decision(Struct, frozen=True):
    way: Way
    reason: str


def gone_back(others: Sequence[Report], stamps_when_running: Mapping[str, int]) -> list[str]:
    """The stores that resumed from before a stamp of theirs that this disk remembers.

    They were vouched for wrongly. To join them would be to overwrite what they have forgotten.
    """
    return [
        other.name
        for other in others
        if any(
            leap.last_stamp < stamps_when_running.get(other.name, 0) < leap.next_stamp
            for leap in other.leaps
        )
    ]


def decide(
    *,
    intact: bool,
    blank: bool,
    vouched: bool,
    others: Sequence[Report],
    waited_s: float,
    has_stamped: bool = False,
) -> Decision:
    """`others` are the reports of the group's other stores, of those that answer.

    A launcher that `has_stamped` since it started knows the last stamp better than any witness.
    """
    all_answer = len(others) == REPLICAS - 1
    if intact:
        # Stores that are still catching up may need this one's vote in order to finish.
        is_worth_trying = sum(other.is_serving for other in others) >= QUORUM
        is_worth_trying &= waited_s < THROUGH_OTHERS_S
    else:
        is_worth_trying = sum(other.in_touch for other in others) >= QUORUM
    if is_worth_trying:
        return Decision(Way.THROUGH_OTHERS, "committing a write through the other stores")
    if not intact:
        disk = "empty" if blank else "old or damaged"
        return Decision(
            Way.WAIT,
            f"its disk is {disk}, so it may not vote until {QUORUM} other stores are running"
            " (if that many are gone for good, see docs/operations.md, Salvage)",
        )
    if waited_s < LISTEN_S:
        return Decision(Way.WAIT, "calling the roll")
    if all_answer:
        return Decision(Way.OWN_DISK, "every store agrees that its disk is up to date")
    if blank:
        return Decision(Way.WAIT, f"its disk is empty, and a new farm needs all {REPLICAS} stores")
    if sum(other.intact for other in others) < QUORUM - 1:
        return Decision(Way.WAIT, f"fewer than {QUORUM} stores with good disks answer")
    if has_stamped:
        return Decision(Way.OWN_DISK, "its launcher saw this disk get its last stamp")
    if waited_s < GRACE_S:
        return Decision(Way.WAIT, "giving the silent stores time to answer")
    if not vouched:
        return Decision(
            Way.WAIT,
            "only the silent stores, or a coordinator that knew this one, could say whether its"
            " disk is old (if none will return, see docs/operations.md, A store that returns)",
        )
    return Decision(Way.OWN_DISK, "a quorum and a witness agree that its disk is up to date")
