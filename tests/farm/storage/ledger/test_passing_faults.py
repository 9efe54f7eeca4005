"""Where a store that was only paused does not keep its vote, against promise R16."""

import pytest

from bench.storage.rig import Rig
from tests.farm.storage.ledger.saving import save_things
from tests.farm.storage.ledger.test_reverts import assert_writes_resume, pause

pytestmark = pytest.mark.anyio


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a revert looks like a pause")
async def test_four_stores_resume_within_30_s_if_they_pause_after_two_were_lost(six: Rig) -> None:
    await save_things(six)
    await six.kill(*six.stores[4:])
    await pause(six, *six.stores[:4])
    try:
        await assert_writes_resume(six, "after")
    except TimeoutError:
        pytest.fail("no write got through")
