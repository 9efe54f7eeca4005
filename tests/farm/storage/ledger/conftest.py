from collections.abc import AsyncIterator
from pathlib import Path

import pytest

from bench.storage.rig import Rig, running_stores


@pytest.fixture
async def rig(tmp_path: Path) -> AsyncIterator[Rig]:
    """A farm of five voters, which goes on with one of them lost."""
    async with running_stores(tmp_path, voter_count=5) as running:
        yield running


@pytest.fixture
async def six(tmp_path: Path) -> AsyncIterator[Rig]:
    """A default farm, which has six voters."""
    async with running_stores(tmp_path, voter_count=6) as running:
        yield running
