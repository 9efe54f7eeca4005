"""Which packed failures get a job, when two bugs explain them."""

import asyncio
from collections.abc import AsyncIterator
from unittest.mock import AsyncMock, Mock

import pytest

from tests.farm.bugs.failures import failure
from winnow.farm.nights import disputes
from winnow.farm.packs.counts import PackCounts, PackedClass


def test_a_failure_whose_pack_passes_its_check_after_a_later_one_gets_a_job_too(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    like, counts, unpacked = failure("night-class", None), PackCounts(3, [1]), list[str]()

    async def ids_in(_night: str, _classes: object, first_entry: int) -> AsyncIterator[str]:
        for entry in sorted(set(range(first_entry, 3)).difference(counts.unchecked)):
            yield f"night-{entry}-trace"

    farm = Mock(catalog=AsyncMock())
    farm.packs.ids_in, farm.packs.has_a_job = ids_in, unpacked.__contains__
    farm.packs.unpack = AsyncMock(side_effect=lambda asked, *_: unpacked.append(asked))
    farm.backlog.waiting_for_a_match.return_value = 0
    farm.triage.of().sorter.bug_of.return_value = like.group
    farm.triage.packed.classes_of = lambda _: [PackedClass(like, 3 - len(counts.unchecked), 0)]
    monkeypatch.setattr(disputes, "read_counts", AsyncMock(return_value=(counts, 0)))

    nights_disputes = disputes.Disputes(farm, failure("night", None))
    asyncio.run(nights_disputes.unpack_some(room=8))
    counts.unchecked.clear()
    asyncio.run(nights_disputes.unpack_some(room=8))
    assert unpacked == ["night-0-trace", "night-2-trace", "night-1-trace"]
