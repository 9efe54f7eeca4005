import asyncio
from itertools import count
from pathlib import Path
from typing import Any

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
from winnow.farm.jobs import CampaignPlan
from winnow.farm.messages import Audit, Audited, Task
from winnow.farm.packs.file import looks_of, make_pack, traces_in
from winnow.farm.packs.service import packed_id
from winnow.farm.teams import Commission
from winnow.farm.worker.packer import make_packs
from winnow.minimize.search import Limits
from winnow.trace.errors import BadInputError
from winnow.trace.file import parse_cover
from winnow.trace.hashing import blob_id

TRACES = [standin_trace(PLANTED, "look", run) for run in "abc"]


def _pack(night: str, *traces: bytes) -> bytes:
    return make_pack(night, [(trace, looks_of(parse_cover(trace))) for trace in traces])


@pytest.mark.parametrize("fatal_step", range(6))
def test_each_trace_is_in_one_pack_wherever_its_agent_was_killed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, fatal_step: int
) -> None:
    for number, trace in enumerate(TRACES):
        (tmp_path / f"night.{number}.packable").write_bytes(trace)
    steps = count()

    def or_die(act: Any) -> Any:
        def step(*given: Any, **named: Any) -> Any:
            if next(steps) >= fatal_step:
                raise KeyboardInterrupt
            return act(*given, **named)

        return step

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        for name in ("unlink", "rename", "replace"):
            patch.setattr(Path, name, or_die(getattr(Path, name)))
        make_packs(tmp_path, "night", {})
    make_packs(tmp_path, "night", {})
    packs = [path.read_bytes() for path in tmp_path.glob("night.*")]
    assert [trace for pack in packs for _, trace in traces_in(pack)] == TRACES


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
                audit = Audit(plan, await blobs.put(pack), logs={0: plan}, is_pack=True)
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
                await farm.packs.take(night, await storage.blobs.put(wrong), "machine")
        await farm.packs.take(night, await storage.blobs.put(_pack(night, *TRACES)), "machine")
        return night

    own, other = (asyncio.run(flood(team)) for team in ("default", "red"))
    with served(storage.contents) as farm:
        client, trace = Client([farm.url], "r"), blob_id(TRACES[1])
        assert client.fetch(packed_id(own, 0, trace)) == TRACES[1]
        for absent in ((other, 0, trace), (own, 1, trace), (own, 0, "0" * 64)):
            with pytest.raises(BadInputError, match="there is no"):
                client.fetch(packed_id(*absent))
