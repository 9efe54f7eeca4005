"""To write the id of another team's file into one's own gives no right to that file."""

import asyncio
import struct
from collections.abc import AsyncIterator, Callable, Iterator

import msgspec
import pytest
from msgspec.structs import replace

from bench.farm.standin import TARGET
from tests.farm.bugs.failures import failure, save
from tests.farm.frontend.api.served import WITH_AN_OPERATOR, Served, served
from tests.farm.frontend.api.test_app import CAMPAIGN, NIGHT, TRACE
from tests.farm.frontend.api.test_teams import Member, _add_a_bug, _member, _of_the_secret_target
from tests.farm.storage.access.memory import MemoryStorage
from winnow.builds.records import Bundle
from winnow.farm.bugs.records import ReplayRequest, StoredBuild
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.storage.access.slim_traces import stream_whole
from winnow.farm.worker.child_requests import ChildAnswer
from winnow.farm.worker.performer import _checked_build_to_run
from winnow.fixes.comparable import build_to_run
from winnow.minimize.search import Limits
from winnow.trace.errors import BadInputError
from winnow.trace.file import encode_trace, parse_cover, parse_trace
from winnow.trace.hashing import blob_id
from winnow.trace.slim import MAGIC, cut_files_out, put_files_back
from winnow.trace.targets.build import build_of
from winnow.trace.targets.declarations import DeclaredInvariant
from winnow.trace.targets.target import Judging

ARCHIVE = b"the files of the red team"
WITH_THE_BUNDLE = replace(TARGET, bundle=Bundle(blob_id(ARCHIVE), len(ARCHIVE), 100))
NAMING_TRACE = encode_trace(
    replace(parse_trace(TRACE), header=replace(parse_trace(TRACE).header, target=WITH_THE_BUNDLE))
)


@pytest.fixture
def farm() -> Iterator[Served]:
    with served(tokens=WITH_AN_OPERATOR) as farm:
        yield farm


def _sent(member: Member, data: bytes) -> str:
    assert member.http.put(f"/v1/bundles/{blob_id(data)}", content=data).status_code == 200
    return blob_id(data)


def _naming(blob: str, place: int = 0, rest: bytes = b"") -> bytes:
    return MAGIC + bytes.fromhex(blob) + struct.pack(">I", place) + rest


def _post(member: Member, path: str, body: object) -> int:
    data = body if isinstance(body, bytes) else msgspec.json.encode(body)
    return member.http.post(f"/v1/{path}", content=data).status_code


def test_a_file_that_only_names_another_teams_is_neither_completed_nor_run(farm: Served) -> None:
    red, blue = _member(farm, "red"), _member(farm, "blue")
    whole = _of_the_secret_target(TRACE)
    slim, part = cut_files_out(whole)
    theirs = [red.client.submit(whole).trace, _sent(red, part), _sent(red, ARCHIVE)]
    for named in (*map(_naming, theirs), slim, _naming("0" * 64)):
        own = _sent(blue, named)
        for path in (f"/v1/traces/{own}", f"/files/{own}/any.trace"):
            assert blue.http.get(path).status_code == 404
        assert _post(blue, "replays", ReplayRequest(own, 1)) == 404
    assert red.http.get(f"/v1/traces/{_sent(red, slim)}").content == whole
    assert not list(blue.client.jobs())


def _replay_a_sent_trace(member: Member) -> int:
    return _post(member, "replays", ReplayRequest(_sent(member, NAMING_TRACE), 1))


def _replay_on_a_sent_build(member: Member) -> int:
    blob = _sent(member, msgspec.msgpack.encode(WITH_THE_BUNDLE))
    build = StoredBuild(TARGET.name, build_of(WITH_THE_BUNDLE), blob)
    return _post(member, "replays", ReplayRequest(member.client.submit(TRACE).trace, 1, build))


WAYS_TO_RUN_A_BUNDLE: dict[str, Callable[[Member], int]] = {
    "trace": lambda member: _post(member, "traces", NAMING_TRACE),
    "campaign": lambda it: _post(it, "campaigns", replace(CAMPAIGN, target=WITH_THE_BUNDLE)),
    "night": lambda member: _post(member, "nights", replace(NIGHT, target=WITH_THE_BUNDLE)),
    "build": lambda member: _post(member, "builds", WITH_THE_BUNDLE),
    "sent trace": _replay_a_sent_trace,
    "sent build": _replay_on_a_sent_build,
}


@pytest.mark.parametrize("way", WAYS_TO_RUN_A_BUNDLE)
def test_only_the_team_that_sent_a_bundle_can_have_it_run(farm: Served, way: str) -> None:
    red, blue = _member(farm, "red"), _member(farm, "blue")
    _sent(red, ARCHIVE)
    assert [WAYS_TO_RUN_A_BUNDLE[way](each) for each in (red, blue)] == [200, 400]


def test_a_result_that_a_teams_own_code_has_forged_runs_no_other_teams_bundle(farm: Served) -> None:
    red, blue = _member(farm, "red"), _member(farm, "blue")
    _sent(red, ARCHIVE)
    storage = MemoryStorage(farm.storage.contents)
    result = asyncio.run(storage.blobs.put(NAMING_TRACE))
    asyncio.run(save(storage.ledger, replace(failure("own", "flap"), team="blue", result=result)))
    assert _post(blue, "replays", ReplayRequest(result, 1)) == 400


def test_a_finding_that_names_another_teams_bundle_gets_no_job(farm: Served) -> None:
    red, blue = _member(farm, "red"), _member(farm, "blue")
    _sent(red, ARCHIVE)
    campaign, storage = (
        blue.client.start_campaign(CAMPAIGN)[0],
        MemoryStorage(farm.storage.contents),
    )

    async def hand_in() -> None:
        desk = Coordinator("other", storage, 0.1, Limits()).frontend
        await desk.take_finding(campaign, await storage.blobs.put(NAMING_TRACE))

    with pytest.raises(BadInputError, match="bundle"):
        asyncio.run(hand_in())


@pytest.mark.parametrize("field", ["file", "explanation", "trace"])
def test_a_sandbox_cannot_give_a_file_that_only_names_another(field: str) -> None:
    msgspec.msgpack.decode(msgspec.msgpack.encode({field: TRACE}), type=ChildAnswer)
    with pytest.raises(msgspec.ValidationError):
        msgspec.msgpack.decode(msgspec.msgpack.encode({field: _naming("0" * 64)}), type=ChildAnswer)


def test_a_split_does_not_complete_the_id_of_another_teams_job(farm: Served) -> None:
    red, blue = _member(farm, "red").client, _member(farm, "blue").client
    _add_a_bug(farm, "blue")
    job = red.submit(TRACE).job or ""
    with pytest.raises(BadInputError, match=f"job {job[:8]} is not a failure"):
        blue.split(blue.bugs().bugs[0].bug, [job[:8]])


@pytest.mark.anyio
@pytest.mark.parametrize("place", [0, 1, 19, 20, 21, 83, 84, 99, 100, 500])
async def test_a_slim_trace_is_streamed_whole_wherever_its_part_belongs(
    place: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    blobs, part = MemoryStorage().blobs, bytes(range(100, 250))

    async def in_small_pieces(blob: str) -> AsyncIterator[bytes]:
        data = await blobs.get(blob)
        for start in range(0, len(data), 32):
            yield data[start : start + 32]

    monkeypatch.setattr(blobs, "stream", in_small_pieces)
    slim = _naming(await blobs.put(part), place, bytes(range(100)))
    pieces, size_bytes = await stream_whole(await blobs.put(slim), blobs)
    streamed = [piece async for piece in pieces]
    assert b"".join(streamed) == put_files_back(slim, part)
    assert size_bytes == 250 and max(map(len, streamed)) <= 32


def test_a_builds_variables_lead_no_judge_to_a_bundle_that_nobody_has_checked() -> None:
    cover, judging = parse_cover(TRACE), Judging(by="named", interface="own")
    judge = replace(
        WITH_THE_BUNDLE,
        check=replace(TARGET.check, declared=(DeclaredInvariant("own", command=("true",)),)),
    )
    build = replace(TARGET, env={"OWN": "{bundle}"}, judge=judge, judging=judging)
    assert not build.bundles and build_to_run(cover, build).bundles
    with pytest.raises(BadInputError, match="was not sent"):
        _checked_build_to_run(cover, build)
