"""An agent is killed at each step of its outbox while a flood begins, and then starts again."""

import asyncio
import math
from collections.abc import Callable
from itertools import count
from pathlib import Path
from typing import Any

import pytest

from bench.farm.standin import standin_trace
from tests.farm.simulation.test_setbacks import PLANTED
from tests.farm.storage.access.memory import MemoryStorage
from winnow.farm.messages import Taken
from winnow.farm.model.jobs import Receipt
from winnow.farm.packs.file import traces_in
from winnow.farm.worker.outbox import Outbox
from winnow.trace.hashing import blob_id

TRACES = [standin_trace(PLANTED, "look", run) for run in "abcde"]


class Farm:
    """It takes every offer, asks for packs, and leaves one offer unanswered."""

    def __init__(self, unanswered: float, step: Callable[[], None] = lambda: None) -> None:
        self.alone: set[str] = set()
        self.packed: set[str] = set()
        self._offers = count()
        self._unanswered = unanswered
        self._step = step

    async def offer(self, _night: str, blob: str, enclosed: bytes = b"") -> Taken | None:
        await asyncio.sleep(0)
        if enclosed:
            self.packed.update(blob_id(trace) for _, trace in traces_in(enclosed))
        else:
            self.alone.add(blob)
        self._step()
        is_answered = next(self._offers) != self._unanswered
        return Taken(Receipt(blob, None), wants_packs=True) if is_answered else None

    async def take_from(self, folder: Path, *bursts: list[bytes]) -> None:
        outbox = Outbox(folder, MemoryStorage().blobs, self.offer, offer_pack=self.offer)
        delivering = asyncio.create_task(outbox.deliver())
        for burst in bursts:
            await asyncio.gather(*(outbox.send("night", trace) for trace in burst))
        await asyncio.wait_for(outbox.hand_in_all(), 60)
        delivering.cancel()


@pytest.mark.parametrize("unanswered", [0, 1, 2, math.inf])
def test_each_trace_reaches_the_farm_alone_or_in_a_pack_wherever_its_agent_was_killed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, unanswered: float
) -> None:
    """After each step, the disk and the farm are noted as a kill just then would leave them."""
    folder, written = tmp_path / "outbox", set[str]()
    kills: list[tuple[dict[str, bytes], set[str], set[str], set[str]]] = []

    def step() -> None:
        files = {path.name: path.read_bytes() for path in folder.iterdir()}
        written.update(blob_id(files[name]) for name in files if not name.endswith(".draft"))
        kills.append((files, {*written}, {*farm.alone}, {*farm.packed}))

    def as_a_step(act: Any) -> Any:
        def act_and_note(*given: Any, **named: Any) -> Any:
            result = act(*given, **named)
            step()
            return result

        return act_and_note

    async def in_this_thread(act: Any, *given: Any) -> Any:
        await asyncio.sleep(0)
        return act(*given)

    monkeypatch.setattr("winnow.farm.worker.outbox.RETRY_S", 0)
    monkeypatch.setattr(asyncio, "to_thread", in_this_thread)
    with monkeypatch.context() as patch:
        for name in ("unlink", "rename", "replace"):
            patch.setattr(Path, name, as_a_step(getattr(Path, name)))
        farm = Farm(unanswered, step)
        asyncio.run(farm.take_from(folder, TRACES[:3], TRACES[3:]))
    assert len(written) == len(TRACES) and blob_id(TRACES[2]) in farm.packed

    for files, due, alone, packed in kills:
        for name, data in files.items():
            (folder / name).write_bytes(data)
        farm = Farm(math.inf)
        farm.alone, farm.packed = alone, packed
        asyncio.run(farm.take_from(folder))
        assert sorted([*farm.alone, *farm.packed]) == sorted(due)
