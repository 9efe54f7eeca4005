"""Ledgers that real farms of earlier commits wrote, so that no change of format passes unseen.

Each file has a farm's appends, less most histories, and a few of its blobs. Never make them anew:
if a change breaks them, mend the change.
"""

import asyncio
import contextlib
import json
from pathlib import Path

import msgspec
import pytest
import zstandard
from msgspec import Struct

from tests.farm.simulation.world import World
from tests.farm.storage.access.memory import MemoryStorage
from winnow.farm.bugs.service import Triage
from winnow.farm.intake.desk import Frontend
from winnow.farm.nights.leading import Nights
from winnow.farm.operate.named_blobs import NamedBlobs
from winnow.farm.records import history
from winnow.farm.records.archive import read_history
from winnow.farm.records.catalog import Catalog
from winnow.farm.records.run_tally import tally_runs
from winnow.farm.records.tokens import TokenBook
from winnow.farm.storage.access.calls import Write
from winnow.farm.storage.access.interface import EMPTY
from winnow.farm.storage.ledger.copy import Copy
from winnow.minimize.entries import Entry
from winnow.minimize.ledger import SearchLedger

TITLE = "Role request is not retried"
RUNNING_AT_EFCAB87 = "b571c256837cf4364736"
# At 422eb5c: one that had reached its orderings, one that had been probed, and one just begun.
RUNNING = ("7add4d4e249e9eb0de5f", "b2cd2ff272716ca75510", "a333c7a678ae4f797ce2")
ARCHIVED, NIGHT = "32adeadca0597c0d5ea5", "b2c91fc1f70dbec727f8"


class Saved(Struct):
    appends: list[tuple[str, list[bytes]]]
    blobs: list[bytes]


class EarlierFarm:
    def __init__(self, storage: MemoryStorage) -> None:
        self.storage, self.catalog = storage, Catalog(storage.ledger)
        self.triage = Triage(storage.ledger, self.catalog)
        self.nights = Nights(storage, self.catalog, self.triage)
        self.frontend = Frontend(storage, self.catalog)


async def farm_of(commit: str, storage: MemoryStorage | None = None) -> EarlierFarm:
    packed = (Path(__file__).with_name("earlier_farms") / f"{commit}.ledger").read_bytes()
    saved = msgspec.msgpack.decode(zstandard.decompress(packed), type=Saved)
    farm, versions = EarlierFarm(storage or MemoryStorage()), dict[str, int]()
    for log, entries in saved.appends:
        versions[log] = await farm.storage.ledger.append(log, entries, versions.get(log, EMPTY))
    for blob in saved.blobs:
        await farm.storage.blobs.put(blob)
    await farm.triage.refresh()
    return farm


def test_a_bug_keeps_its_id_and_its_title() -> None:
    assert asyncio.run(farm_of("efcab87")).triage.bug("9d64b43cef16").title == TITLE
    triage = asyncio.run(farm_of("422eb5c")).triage
    titled, muted = triage.bug("79977e6566db"), triage.bug("3f696f48833f")
    assert (titled.title, titled.ticket, titled.failures) == (TITLE, "https://tracker.example/7", 2)
    assert (muted.state, muted.muted) == ("muted", "later")


def test_the_bugs_of_984b4db8_keep_their_notes_and_states_and_its_nights_their_verdicts() -> None:
    """That commit's API has written this ledger, and has given the answers in the JSON file."""
    told = json.loads((Path(__file__).with_name("earlier_farms") / "984b4db8.json").read_text())
    farm = asyncio.run(farm_of("984b4db8"))
    bugs = {
        bug.bug: msgspec.json.decode(msgspec.json.encode(bug)) for bug in farm.triage.sorter.bugs(0)
    }
    assert bugs.keys() == told["bugs"].keys()
    for name, was in told["bugs"].items():
        assert {field: bugs[name][field] for field in was} == was
        assert bugs[name]["is_closed"] == (was["state"] == "fixed")
    reports = [asyncio.run(farm.nights.report(night)) for night in farm.catalog.nights()]
    assert {it.job.job: it.verdict and it.verdict.name for it in reports} == told["nights"]


def test_a_history_can_be_read() -> None:
    async def story() -> None:
        for commit, jobs in {
            "efcab87": [RUNNING_AT_EFCAB87],
            "422eb5c": [*RUNNING, ARCHIVED],
        }.items():
            frontend = (await farm_of(commit)).frontend
            for job in jobs:
                read = await frontend.history(await frontend.status(job))
                assert read.attempts
                tried = {attempt.subsequence for attempt in read.attempts}
                assert all(verdict.subsequence in tried for verdict in read.verdicts)

    asyncio.run(story())


def test_the_log_of_a_search_adds_up_as_it_did() -> None:
    """Otherwise a search that was open at the upgrade fails."""

    async def story() -> None:
        storage = (await farm_of("422eb5c")).storage
        for job in (*RUNNING, ARCHIVED):
            ledger = SearchLedger()
            for stamped in map(history.decode, await read_history(storage, job)):
                if isinstance(stamped.entry, Entry):
                    ledger.record(stamped.entry)
            assert ledger.replays

    asyncio.run(story())


def test_a_job_whose_history_cannot_be_taken_up_does_not_run_for_ever_in_silence() -> None:
    world = World(seed=1)

    async def story() -> None:
        farm = await farm_of("efcab87", MemoryStorage(world.contents))
        await world.start(coordinators=1, workers=0)
        await asyncio.sleep(45)
        job = await farm.frontend.status(RUNNING_AT_EFCAB87)
        assert job.tenure <= 3 or job.reason

    world.run(story())


def test_a_night_keeps_its_totals() -> None:
    async def story() -> None:
        farm = await farm_of("422eb5c")
        coverage = (await farm.nights.report(await farm.frontend.status(NIGHT))).coverage
        assert (coverage.runs, coverage.situations) == (13, 4051)
        assert coverage.fuzzing_s > 0

    asyncio.run(story())


def test_a_night_keeps_its_count_of_clean_runs() -> None:
    async def story() -> None:
        farm = await farm_of("422eb5c")
        report = await farm.nights.report(await farm.frontend.status(NIGHT))
        assert (report.failing_runs, report.clean_runs) == (8, 5)
        shifts = list(farm.catalog.jobs(part_of=NIGHT, kind="campaign"))
        failing = next(shift for shift in shifts if shift.invariant)
        assert tally_runs(farm.catalog, [failing]).clean == 0

    asyncio.run(story())


@pytest.mark.anyio
async def test_a_backup_knows_every_kind_of_blob_that_a_farm_needs(tmp_path: Path) -> None:
    farm, named = await farm_of("422eb5c"), NamedBlobs()
    with contextlib.closing(Copy(tmp_path / "ledger.sqlite")) as copy:
        await copy.open()
        versions: dict[str, int] = {}
        for each in farm.storage.contents.appends:
            write = Write(each.log, versions.get(each.log, EMPTY), "id", each.entries, 1)
            versions[each.log] = copy.apply([[write]])[0].head.version
    named.read_ledger(copy.path)
    (archive,) = named.archives
    (tmp_path / "archive").write_bytes(await farm.storage.blobs.get(archive))
    named.read_archive(tmp_path / "archive")

    needed: set[str | None] = {archive}
    for job in farm.catalog.jobs():
        needed |= {job.trace, job.result, job.explanation}
        needed |= {job.night.book, *job.night.plans.values()} if job.night else set()
        needed |= {attempt.log for attempt in (await farm.frontend.history(job)).attempts}
    assert needed - {None} <= named.all()


def test_a_night_whose_shifts_were_jobs_goes_on_as_one_job_with_its_runs_and_bugs(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """That release's simulation was stopped with six shifts at work, and one failure waiting."""
    world, night = World(seed=1), "396ccb6ff93a2a1c05b7"
    monkeypatch.setattr("time.time", lambda: world.now_s + 260)

    async def story() -> None:
        farm = await farm_of("2683dbf-night", MemoryStorage(world.contents))
        before = await farm.nights.report(world.job(night))
        shifts = {job.job for job in farm.catalog.jobs(kind="campaign")}
        assert before.clean_runs == 43
        assert [(it.bug[:12], times) for it, times in before.bugs] == [
            ("f2163d6d6588", 8),
            ("b61a255e154b", 1),
        ]
        await world.start(coordinators=3, workers=6)
        await world.until(lambda: not world.job(night).is_open, within_s=700)
        await farm.triage.refresh()
        after = await farm.nights.report(world.job(night))
        assert {job.job for job in farm.catalog.jobs(kind="campaign", state="done")} == shifts
        assert [(it.state, times) for it, times in after.bugs] == [("new", 8), ("new", 1)]
        assert after.bugs[0][0].bug == "f2163d6d6588"
        assert after.judged_s > 0.95 * after.spent_s
        assert after.coverage.runs == after.clean_runs > len(shifts)
        assert after.verdict and after.verdict.name == "failed" and not after.verdict.complaints

    world.run(story())


def test_a_token_stays_valid() -> None:
    async def story() -> None:
        book = TokenBook((await farm_of("422eb5c")).storage.ledger, [])
        await book.refresh()
        assert [(each.name, each.right) for each in book.holders()] == [("alice", "read")]

    asyncio.run(story())


def _agree_in_common_keys(before: object, after: object) -> bool:
    if isinstance(before, dict) and isinstance(after, dict):
        return all(
            _agree_in_common_keys(before[key], after[key]) for key in before.keys() & after.keys()
        )
    return before == after


def test_an_upgrade_changes_no_value_in_a_version_of_a_job() -> None:
    catalog = asyncio.run(farm_of("2683dbf-night")).catalog
    records = catalog.records({}, None, -1)
    assert records
    for job, stored in records:
        answer = msgspec.json.encode(catalog.get(job))
        assert _agree_in_common_keys(*map(msgspec.json.decode, (stored, answer))), (stored, answer)
