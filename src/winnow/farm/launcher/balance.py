"""Spreads the streams' leaders over the stores of a group, one to each.

A leader sends every byte to four others. After a restart one store may lead everything: then the
group takes in less, and the ledger's appends queue behind blobs. Only shelves are handed over,
since a write that is in flight at that moment may wait some seconds.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Sequence
from typing import NamedTuple

from winnow.farm.config import REPLICAS
from winnow.farm.store.roll_call import Report
from winnow.farm.store.streams import LEDGER, Group

LOOK_EVERY_S = 5.0
# So that a store that keeps failing is given nothing to lead.
CALM_S = 30.0

logger = logging.getLogger(__name__)


class Handover(NamedTuple):
    giver: str
    shelf: str
    taker: str


def next_handover(reports: Sequence[Report]) -> Handover | None:
    """Every store comes to the same answer, so only one of them acts."""
    by_burden = sorted(reports, key=lambda report: (len(report.leads), report.name))
    taker, giver = by_burden[0], by_burden[-1]
    if taker.leads or len(giver.leads) < 2:
        return None
    return Handover(giver.name, min(set(giver.leads) - {LEDGER}), taker.name)


async def keep_balancing(
    group: Group, own_report: Callable[[], Report], others: Callable[[], list[Report]]
) -> None:
    shelves = {shelf.name: shelf for shelf in group.shelves}
    troubled_at_s = time.monotonic()
    while True:
        await asyncio.sleep(LOOK_EVERY_S)
        own = own_report()
        reports = [own, *others()]
        if sum(report.is_whole for report in reports) < REPLICAS:
            troubled_at_s = time.monotonic()
        handover = next_handover(reports)
        if handover and handover.giver == own.name and time.monotonic() - troubled_at_s > CALM_S:
            logger.info("handing %s over to %s", handover.shelf, handover.taker)
            await shelves[handover.shelf].change_leader(to=handover.taker)
