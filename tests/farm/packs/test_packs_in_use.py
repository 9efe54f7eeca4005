import asyncio
import random
from pathlib import Path
from unittest.mock import AsyncMock

import msgspec
import pytest
from msgspec.structs import replace

from bench.farm.standin import TARGET, TOPOLOGY, standin_trace
from tests.farm.frontend.api.served import served
from tests.farm.simulation.test_night_accounts import REQUEST
from tests.farm.simulation.test_setbacks import PLANTED
from tests.farm.storage.access.memory import MemoryStorage
from tests.farm.worker.test_performer import _performer, _permit
from winnow.diagnosis.record import Diagnosis
from winnow.farm.client import Client
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.intake.pack_intake import PackIntake
from winnow.farm.intake.packs import packed_id
from winnow.farm.messages import MAX_ENCLOSED_BYTES, Audit, Audited, Found, Taken, Task
from winnow.farm.model.jobs import CampaignPlan, Receipt
from winnow.farm.model.teams import Commission
from winnow.farm.packs.file import looks_of, make_pack, traces_in
from winnow.farm.records.night_log import NightLog, PackSaved
from winnow.farm.worker.outbox import Outbox
from winnow.minimize.search import Limits
from winnow.trace.errors import BadInputError
from winnow.trace.file import parse_cover
from winnow.trace.hashing import blob_id

TRACES = [standin_trace(PLANTED, "look", run) for run in "abc"]


def _pack(night: str, *traces: bytes) -> bytes:
    return make_pack(night, [(trace, looks_of(parse_cover(trace))) for trace in traces])


def _intake_of(farm: Coordinator) -> PackIntake:
    return PackIntake(farm.storage, farm.catalog, farm.nights.log_of)


def _found(night: str, pack: str | bytes, machine: str = "a") -> Found:
    enclosed = pack if isinstance(pack, bytes) else b""
    blob = pack if isinstance(pack, str) else blob_id(pack)
    return Found(f"{machine}.agent.1", night, blob, is_pack=True, enclosed=enclosed)


def test_traces_that_arrive_together_share_a_blob_and_count_once_however_they_are_repeated() -> (
    None
):
    async def story() -> None:
        storage = MemoryStorage()
        farms = [Coordinator(name, storage, 0.1, Limits()) for name in ("one", "two")]
        night = (await farms[0].nights.start(REQUEST, "key", "", 0)).job
        one, two = map(_intake_of, farms)
        await asyncio.gather(
            one.take(_found(night, _pack(night, TRACES[0]), "a")),
            one.take(_found(night, _pack(night, TRACES[1]), "b")),
            one.take(_found(night, _pack(night, *TRACES[1:]), "b")),
            two.take(_found(night, _pack(night, TRACES[2]), "b")),
        )
        await farms[1].nights.log_of(night).archive()
        farms[1].nights.log_of(night).drop_index()
        await two.take(_found(night, await storage.blobs.put(_pack(night, *TRACES))))
        entries, end = await farms[1].nights.log_of(night).entries_from(0)
        entries |= (await farms[1].nights.log_of(night).entries_from(end))[0]
        packs = {at: it for at, it in entries.items() if isinstance(it, PackSaved)}
        assert ("a", "b", "b", "b") in [each.finders for each in packs.values()]
        kept = [
            await farms[0].packs.trace(packed_id(night, at, trace.hex()))
            for at, pack in packs.items()
            for _, trace in pack.but_for().values()
        ]
        assert sorted(kept) == sorted(TRACES)

    asyncio.run(story())


@pytest.mark.parametrize("is_packed_first", [False, True])
def test_a_trace_that_is_handed_in_both_alone_and_in_a_pack_counts_once(
    is_packed_first: bool,
) -> None:
    async def story() -> None:
        farm = Coordinator("test", MemoryStorage(), 0.1, Limits())
        farm.packs.failures_before_packs = 0
        night = (await farm.nights.start(REQUEST, "key", "", 0)).job
        alone = Found("a.agent.1", night, await farm.storage.blobs.put(TRACES[0]))
        packed = _found(night, _pack(night, TRACES[0]))
        for found in (packed, alone) if is_packed_first else (alone, packed):
            await farm._take_finding(found)
        entries, _ = await farm.nights.log_of(night).entries_from(0)
        in_packs = sum(len(it.but_for()) for it in entries.values() if isinstance(it, PackSaved))
        await farm.catalog.refresh()
        jobs = farm.catalog.count_found_by(night)
        assert (in_packs, jobs) == ((1, 0) if is_packed_first else (0, 1))

    asyncio.run(story())


def test_a_coordinator_saves_only_so_much_for_one_machine(monkeypatch: pytest.MonkeyPatch) -> None:
    async def story() -> None:
        farm = Coordinator("test", MemoryStorage(), 0.1, Limits())
        night, intake = (await farm.nights.start(REQUEST, "key", "", 0)).job, _intake_of(farm)
        await intake.take(_found(night, _pack(night, TRACES[0]), "a"))
        with pytest.raises(BadInputError, match="must upload"):
            await intake.take(_found(night, _pack(night, TRACES[1]), "a"))
        await intake.take(_found(night, _pack(night, TRACES[2]), "b"))

    monkeypatch.setattr("winnow.farm.intake.pack_intake._SHARE_OF_A_QUOTA", 0)
    asyncio.run(story())


@pytest.mark.parametrize("padding_bytes", [0, MAX_ENCLOSED_BYTES])
def test_a_restarted_agent_uploads_a_pack_that_is_large_or_that_a_coordinator_will_not_save(
    tmp_path: Path, padding_bytes: int
) -> None:
    trace = standin_trace(PLANTED, "look", "a", random.Random(1).randbytes(padding_bytes))
    (tmp_path / "night.1.packable.refused").write_bytes(trace)
    blobs, offers = MemoryStorage().blobs, list[tuple[str, bool]]()

    async def offer_pack(night: str, pack: str, enclosed: bytes) -> Taken:
        offers.append((pack, bool(enclosed)))
        return Taken(Receipt(pack, None), "upload it" if enclosed else "")

    async def story() -> None:
        outbox = Outbox(tmp_path, blobs, AsyncMock(), offer_pack=offer_pack)
        delivering = asyncio.create_task(outbox.deliver())
        await outbox.hand_in_all()
        delivering.cancel()
        assert [it for _, it in offers] == ([False] if padding_bytes else [True, False])
        assert [it for _, it in traces_in(await blobs.get(offers[-1][0]))] == [trace]

    asyncio.run(story())


def test_a_pack_that_an_earlier_release_left_in_an_outbox_loses_no_trace(tmp_path: Path) -> None:
    (tmp_path / "night.1.pack.trace").write_bytes(_pack("night", TRACES[0]))
    (tmp_path / "night.2.pack.sealed").write_bytes(_pack("night", *TRACES[1:]))
    Outbox(tmp_path, MemoryStorage().blobs, AsyncMock())
    assert sorted(path.read_bytes() for path in tmp_path.iterdir()) == sorted(TRACES)


def test_a_real_worker_passes_only_a_pack_that_is_what_its_head_says(tmp_path: Path) -> None:
    guessed = replace(PLANTED, first_guess=Diagnosis("crash", "made up"))
    other_looks = replace(looks_of(parse_cover(TRACES[0])), invariant="another")
    packs = [
        _pack("night", *TRACES),
        _pack("night", *TRACES)[:-1],
        _pack("night", standin_trace(guessed, "look", "d")),
        _pack("night", standin_trace(PLANTED, "look", "d", target=replace(TARGET, command=("x",)))),
        make_pack("night", [(TRACES[0], other_looks)]),
        b"junk",
    ]

    async def check_all() -> list[bool]:
        blobs, passed = MemoryStorage().blobs, []
        plan = await blobs.put(msgspec.msgpack.encode(CampaignPlan(TARGET, TOPOLOGY)))
        performer = _performer(blobs, tmp_path)
        try:
            for pack in packs:
                places = (0, 1, 2) if pack in packs[:2] else (0,)
                audit = Audit(plan, await blobs.put(pack), logs={0: plan}, in_pack=places)
                verdict = await performer.perform(Task("task", "checks", audit, 120), _permit)
                assert isinstance(verdict, Audited)
                passed.append(not verdict.objection)
        finally:
            await performer.close()
        return passed

    assert asyncio.run(check_all()) == [True] + [False] * 5


def test_a_client_fetches_a_packed_trace_only_of_its_own_team() -> None:
    storage = MemoryStorage()

    async def flood(team: str) -> str:
        farm = Coordinator("test", storage, 0.1, Limits())
        night = (await farm.nights.start(REQUEST, team, "", 0, commission=Commission(team))).job
        for wrong in (b"junk", _pack("another night", *TRACES)):
            with pytest.raises(BadInputError):
                await _intake_of(farm).take(_found(night, await storage.blobs.put(wrong)))
        await _intake_of(farm).take(_found(night, await storage.blobs.put(_pack(night, *TRACES))))
        return night

    own, other = (asyncio.run(flood(team)) for team in ("default", "red"))
    with served(storage.contents) as farm:
        client, trace = Client([farm.url], "r"), blob_id(TRACES[1])
        assert client.fetch(packed_id(own, 0, trace)) == TRACES[1]
        for absent in ((other, 0, trace), (own, 1, trace), (own, 0, "0" * 64)):
            with pytest.raises(BadInputError, match="there is no"):
                client.fetch(packed_id(*absent))


def test_a_nights_log_takes_more_entries_at_once_than_fit_in_one_write() -> None:
    def pack(number: int) -> PackSaved:
        failures = tuple((b"class", random.randbytes(8)) for _ in range(256))
        return PackSaved(blob_id(bytes(number)), ("machine" * 10,) * 256, 0.0, failures)

    async def story() -> None:
        log = NightLog(MemoryStorage(), "night")
        await log.add(pack(0))
        await log.archive()
        await asyncio.gather(*(log.add(pack(number)) for number in range(1, 200)))
        await log.mark_packs(0, "deleting")
        assert (log.length, log.volumes[0].packs) == (200, "deleting")

    asyncio.run(story())
