"""How a machine spares stores that are busy, and what it hands in before it leaves."""

import asyncio
from pathlib import Path
from unittest.mock import Mock

import pytest

from tests.farm.simulation.clock import SimulatedLoop
from tests.farm.storage.access.memory import MemoryStorage
from winnow.farm.messages import Taken
from winnow.farm.model.jobs import Receipt
from winnow.farm.storage.blobs.hedging import first_answers
from winnow.farm.storage.blobs.remote import RemoteStore
from winnow.farm.worker.outbox import Outbox
from winnow.farm.worker.reach import LONGEST_TURN_S, TRANSFERS_AT_ONCE, WatchedBlobs


@pytest.mark.parametrize(("takes_s", "turn_s"), [(1.0, 1.0), (600.0, LONGEST_TURN_S)])
def test_uploads_take_turns_and_a_long_one_holds_up_the_next_only_briefly(
    takes_s: float, turn_s: float
) -> None:
    began_s: list[float] = []

    async def put(*_: object) -> None:
        began_s.append(asyncio.get_running_loop().time())
        await asyncio.sleep(takes_s)

    async def story() -> None:
        blobs = WatchedBlobs(Mock(put=put))
        await asyncio.gather(*(blobs.put(b"") for _ in range(3 * TRANSFERS_AT_ONCE)))

    with asyncio.Runner(loop_factory=SimulatedLoop) as runner:
        runner.run(story())
    assert began_s == pytest.approx(sorted([0, turn_s, 2 * turn_s] * TRANSFERS_AT_ONCE))


@pytest.mark.parametrize(("slow_stores", "calls"), [(2, 6), (6, 3)])
def test_a_slow_call_goes_to_further_stores_unless_most_stores_have_been_slow(
    slow_stores: int, calls: int
) -> None:
    stores = [Mock(zone="", is_distrusted=False, usual_s=at < slow_stores) for at in range(6)]
    called: list[RemoteStore] = []

    async def call(store: RemoteStore) -> None:
        called.append(store)
        await asyncio.sleep(2)

    with asyncio.Runner(loop_factory=SimulatedLoop) as runner:
        runner.run(first_answers(stores, call, 3))
    assert len(called) == calls


def test_an_outbox_has_handed_in_all_only_once_the_farm_has_taken_its_trace(tmp_path: Path) -> None:
    async def story() -> None:
        was_offered, may_answer = asyncio.Event(), asyncio.Event()

        async def offer(_: str, trace: str) -> Taken:
            was_offered.set()
            await may_answer.wait()
            return Taken(Receipt(trace, "job"))

        (tmp_path / "campaign.1.trace").write_bytes(b"a failure")
        outbox = Outbox(tmp_path, MemoryStorage().blobs, offer)
        delivering, handing_in = map(asyncio.create_task, (outbox.deliver(), outbox.hand_in_all()))
        await was_offered.wait()
        assert not handing_in.done()
        may_answer.set()
        await handing_in
        delivering.cancel()

    asyncio.run(story())
    assert not [*tmp_path.iterdir()]
