"""A write whose answer was lost is never said to have failed if it has landed."""

import asyncio
from pathlib import Path
from unittest.mock import AsyncMock, MagicMock

import pytest

from tests.farm.storage.ledger.test_copy import append, fill, opened, versions
from winnow.farm.storage.access.calls import LedgerCall, Reply
from winnow.farm.storage.access.interface import (
    COMPACTION_LAG,
    EMPTY,
    ConflictError,
    UnknownOutcomeError,
)
from winnow.farm.storage.access.ledger import ReplicatedLedger

pytestmark = pytest.mark.anyio


@pytest.mark.parametrize("has_landed", [True, False])
async def test_a_repeat_is_told_of_a_conflict_only_if_another_write_is_known_to_have_won(
    tmp_path: Path, has_landed: bool
) -> None:
    copy = await opened(tmp_path)

    async def lose_the_first_answer(
        store: object, kind: str, call: LedgerCall, *_: object
    ) -> Reply:
        if versions(copy, "counts"):
            return copy.apply([call.requests])[0]
        if has_landed:
            copy.apply([call.requests])
        append(copy, "counts", 1 if has_landed else EMPTY, b"another", keep_up_to=EMPTY)
        fill(copy, COMPACTION_LAG if has_landed else 1)
        raise UnknownOutcomeError("no answer")

    caller, monitor = MagicMock(ask=lose_the_first_answer), MagicMock(landmark=None)
    caller.members.voters, monitor.clock.is_set.wait = [MagicMock()], AsyncMock()
    monitor.reports.return_value, monitor.lack_of_ledger.return_value = {}, ""
    ledger = ReplicatedLedger(caller, monitor)
    running = asyncio.create_task(ledger.run())
    with pytest.raises(UnknownOutcomeError if has_landed else ConflictError):
        await ledger.append("counts", [b"one more"], EMPTY)
    running.cancel()
