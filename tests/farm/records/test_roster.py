"""The list of workers has one record for each agent, and shows each of its workers."""

import asyncio

import msgspec

from tests.farm.storage.access.memory import MemoryStorage
from winnow.farm.messages import WORKER_PROTOCOL
from winnow.farm.records.roster import MOST_WORKERS, Presence, Roster, _Change


def _presence(name: str, cores: int) -> bytes:
    return msgspec.json.encode(Presence(name, "host", "2", "m", WORKER_PROTOCOL, (*range(cores),)))


def test_an_agent_stands_in_for_the_workers_that_the_last_release_saved_one_by_one() -> None:
    async def story() -> list[tuple[str, str]]:
        roster = Roster(MemoryStorage().ledger)
        saved = tuple(Presence(f"w7-{core}", "host", "1", "m", 3) for core in range(3))
        await roster._write(_Change(seen=saved))
        roster.hear("m", _presence("w7", cores=2))
        await roster.save()
        return [(each.name, each.state) for each in roster.workers()]

    assert asyncio.run(story()) == [("w7-0", "present"), ("w7-1", "present"), ("w7-2", "unknown")]


def test_no_agent_can_swell_the_list_by_claiming_cores() -> None:
    roster = Roster(MemoryStorage().ledger)
    roster.hear("m", _presence("w7", cores=2))
    roster.hear("m", _presence("w7", cores=MOST_WORKERS + 1))
    assert len(roster.workers()) == 2
