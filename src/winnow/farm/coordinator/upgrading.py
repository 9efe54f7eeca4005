"""Sees to it that coordinators of two formats never work on one farm at once.

A coordinator stops at a record of a later format, but only in a log that it reads. It would go on
answering beside us, by its own rules and without the logs that it does not know. Every coordinator
reads the log of tokens all the time, so an append to that, even with no entry, stops them all.
"""

import asyncio
import logging
from contextlib import suppress

from winnow.farm.records import tokens
from winnow.farm.storage.access.interface import ConflictError
from winnow.farm.storage.access.ledger import RECORD_FORMAT, ReplicatedLedger

logger = logging.getLogger(__name__)


async def stop_earlier_coordinators(ledger: ReplicatedLedger) -> None:
    """Call it before the jobs are first read. It writes only once for each upgrade of a farm."""
    if await ledger.formats_in("job.*", limit=1) <= {RECORD_FORMAT}:
        return
    while RECORD_FORMAT not in await ledger.formats_in(tokens.LOG):
        version = (await ledger.read(tokens.LOG)).version
        with suppress(ConflictError):
            await ledger.append(tokens.LOG, [], version)
            logger.warning("the farm is upgraded: coordinators of earlier releases now stop")
            await asyncio.sleep(tokens.FRESH_S)  # none answers by an older list of tokens
