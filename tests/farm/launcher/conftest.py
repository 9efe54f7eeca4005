from collections.abc import AsyncIterator
from pathlib import Path

import pytest

from bench.storage.rig import Rig, running_stores


@pytest.fixture
async def rig(tmp_path: Path) -> AsyncIterator[Rig]:
    async with running_stores(tmp_path) as running:
        yield running
