"""The ledgers that 8211b88c wrote in 30 histories of test_histories.py, and what it then listed.

Its webhook had been told everything. Never make the file anew: mend any change that breaks it.
"""

import asyncio
from pathlib import Path
from typing import Any

import msgspec
import zstandard
from msgspec import Struct

from tests.farm.storage.access.memory import MemoryStorage
from winnow.farm.bugs.service import Triage
from winnow.farm.records.catalog import Catalog
from winnow.farm.storage.access.interface import EMPTY


class History(Struct):
    appends: list[tuple[str, list[bytes]]]
    bugs: dict[str, dict[str, Any]]
    nights: dict[str, str]  # their verdicts


async def _open(history: History) -> tuple[Catalog, Triage]:
    ledger, versions = MemoryStorage().ledger, dict[str, int]()
    for log, entries in history.appends:
        versions[log] = await ledger.append(log, entries, versions.get(log, EMPTY))
    triage = Triage(ledger, catalog := Catalog(ledger))
    await triage.refresh()
    return catalog, triage


def test_a_stored_history_gives_the_same_bugs_and_verdicts_and_no_news() -> None:
    packed = Path(__file__).with_name("histories-of-8211b88c.ledgers").read_bytes()
    histories = msgspec.msgpack.decode(zstandard.decompress(packed), type=list[History])
    for history in histories:
        catalog, triage = asyncio.run(_open(history))
        bugs = msgspec.json.decode(msgspec.json.encode(triage.sorter.bugs(0.0)))
        fields = next(iter(history.bugs.values()), {})
        assert {bug["bug"]: {name: bug[name] for name in fields} for bug in bugs} == history.bugs
        assert triage.sorter.news() == []
        verdicts = {night.job: night.verdict.name for night in catalog.nights() if night.verdict}
        assert history.nights.items() <= verdicts.items()
    states = {bug["state"] for history in histories for bug in history.bugs.values()}
    assert states >= {"new", "muted", "fixed", "came-back"}
