from collections.abc import Iterator
from contextlib import closing

import pytest

from tests.testbed.clock.bench import Bench


@pytest.fixture
def bench() -> Iterator[Bench]:
    with closing(Bench()) as bench:
        bench.clock.start()
        assert bench.clock.is_skipping, bench.clock.obstacle
        yield bench
