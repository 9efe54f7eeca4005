"""A store that was added to the first five, and so holds only blobs."""

import pytest

from bench.storage.rig import Rig
from winnow.farm.operate.configure import STORE_FILE

pytestmark = pytest.mark.anyio


async def test_a_store_that_refuses_uploads_for_want_of_the_others_word_is_not_whole(
    rig: Rig,
) -> None:
    """It reaches the others' blob servers, but not the ports at which they give their reports."""
    await rig.add_store()
    await rig.whole("store6")
    await rig.stop("store6")
    path = rig.farm.config_folder / STORE_FILE
    sound = blocked = path.read_text()
    for store in rig.farm.config().store.access.voters:
        blocked = blocked.replace(f'"ledger_port": {store.ledger_port}', '"ledger_port": 1')
    assert blocked != sound
    path.write_text(blocked)
    rig.start("store6")
    reports = await rig.wait_for(
        lambda report: report.is_whole or "takes no uploads" in report.detail, "store6"
    )
    assert not reports["store6"].is_whole
    assert not reports["store6"].takes_blobs
    await rig.stop("store6")
    path.write_text(sound)
    rig.start("store6")
    await rig.whole("store6")
