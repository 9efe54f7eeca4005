"""A team's token sees and changes only that team's work."""

import asyncio
import re
import secrets
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import product

import httpx
import msgspec
import pytest
import zstandard
from fastapi.routing import APIRoute
from msgspec.structs import replace

from bench.farm.standin import TARGET
from tests.farm.bugs.failures import failure, save
from tests.farm.frontend.api.served import WITH_AN_OPERATOR, Served, served
from tests.farm.frontend.api.test_app import ANOTHER, CAMPAIGN, NIGHT, TRACE
from tests.farm.storage.access.memory import MemoryStorage
from winnow.farm.bugs.records import BugEdit, FixCheck, ReplayRequest
from winnow.farm.client import Client, TokenError
from winnow.farm.config import Token, TokenRight
from winnow.farm.frontend.api import common
from winnow.farm.frontend.web import pages
from winnow.farm.model.jobs import Replaying
from winnow.farm.records import history
from winnow.farm.records.catalog import ARCHIVED
from winnow.farm.records.job_archives import MAGIC
from winnow.farm.records.tokens import TokenBook
from winnow.farm.storage.access.interface import EMPTY
from winnow.minimize.entries import Started
from winnow.replay.attempt import Subsequence
from winnow.trace.errors import BadInputError
from winnow.trace.file import encode_trace, parse_trace
from winnow.trace.hashing import blob_id
from winnow.trace.slim import cut_files_out
from winnow.trace.targets.target import TargetFile

SECRET = "skunkworks"
SOURCE = TargetFile("controller.py", secrets.token_bytes(2**21))
SECRET_TARGET = replace(TARGET, name=SECRET, files=(*TARGET.files, SOURCE))


def _of_the_secret_target(data: bytes) -> bytes:
    trace = parse_trace(data)
    return encode_trace(replace(trace, header=replace(trace.header, target=SECRET_TARGET)))


@dataclass
class Member:
    client: Client
    http: httpx.Client


def _member(farm: Served, team: str, right: TokenRight = "submit") -> Member:
    secret = secrets.token_hex(24)
    Client([farm.url], "a").make_token(f"{team}-{right}", right, secret, team)
    headers = {"Authorization": f"Bearer {secret}"}
    http = httpx.Client(base_url=farm.url, headers=headers, trust_env=False, timeout=60)
    return Member(Client([farm.url], secret), http)


@pytest.fixture
def farm() -> Iterator[Served]:
    with served(tokens=WITH_AN_OPERATOR) as farm:
        yield farm


def _add_a_bug(farm: Served, team: str) -> None:
    job = replace(failure(f"{team}-failure", "flap"), team=team, target=SECRET, group=f"of-{team}")
    asyncio.run(save(MemoryStorage(farm.storage.contents).ledger, job))


@pytest.mark.parametrize("stranger", ["blue", "default"])
def test_no_route_or_page_shows_or_changes_another_teams_work(farm: Served, stranger: str) -> None:
    red, other = _member(farm, "red"), _member(farm, stranger)
    _add_a_bug(farm, "red")
    receipt = red.client.submit(_of_the_secret_target(TRACE))
    red.client.start_campaign(replace(CAMPAIGN, target=SECRET_TARGET, count=1))
    red.client.start_night(replace(NIGHT, target=SECRET_TARGET))
    build = red.client.store_build(SECRET_TARGET, "night").blob
    jobs, bugs = list(red.client.jobs()), red.client.bugs().bugs
    ids = [receipt.trace, build, *(job.job for job in jobs), *(bug.bug for bug in bugs)]
    described = red.http.get("/openapi.json").json()["paths"]
    routes = [(method, path) for path, methods in described.items() for method in methods]
    routes += [("get", it.path) for it in pages.router.routes if isinstance(it, APIRoute)]
    for (method, path), asked in product(routes, [*ids, *(each[:8] for each in ids)]):
        url = re.sub(r"{\w+}", asked, path)
        if url == path and (method != "get" or asked != ids[0]):
            continue
        answer = other.http.request(method, url, content=b"{}" if method != "get" else None)
        if url != path:
            assert answer.is_client_error or answer.json() == {"is_saved": False}, (method, url)
        leaked = [it for it in (SECRET, *ids) if it in answer.text and it != asked]
        assert not leaked, (method, url)
    assert SECRET in red.http.get("/").text
    assert (list(red.client.jobs()), red.client.bugs().bugs) == (jobs, bugs)


def test_one_key_and_one_trace_give_each_team_a_job_of_its_own(farm: Served) -> None:
    teams = [_member(farm, name).client for name in ("red", "blue", "default")]
    receipts = [team.submit(TRACE, "nightly") for team in teams]
    assert len({each.job for each in receipts}) == 3
    for team, receipt in zip(teams, receipts, strict=True):
        assert [job.job for job in team.jobs()] == [receipt.job]
        assert team.fetch(receipt.trace) == TRACE


def test_two_teams_with_one_controller_keep_their_bugs_apart(farm: Served) -> None:
    red, blue = (_member(farm, name).client for name in ("red", "blue"))
    _add_a_bug(farm, "red")
    _add_a_bug(farm, "blue")
    (reds,), (blues,) = red.bugs().bugs, blue.bugs().bugs
    red.edit(reds.bug, BugEdit(muted="not ours"))
    red.note_check(reds.bug, FixCheck("fixed", "v2", ""))
    assert blue.bugs().bugs == [blues] and blues.failures == 1
    for client in (blue, Client([farm.url], "a")):
        with pytest.raises(BadInputError, match="there is no bug"):
            client.merge(blues.bug, reds.bug)


def test_a_team_cannot_have_another_teams_files_run_or_copied(farm: Served) -> None:
    red, blue = (_member(farm, name).client for name in ("red", "blue"))
    trace = _of_the_secret_target(TRACE)
    theirs, own = red.submit(trace).trace, blue.submit(ANOTHER).trace
    build = red.store_build(SECRET_TARGET, "replays")
    assert red.start_replays(ReplayRequest(theirs, 1, build)).team == "red"
    for request in (ReplayRequest(theirs, 1), ReplayRequest(own, 1, build)):
        with pytest.raises(BadInputError, match="there is no trace"):
            blue.start_replays(request)
    slim, files = cut_files_out(trace)
    assert files
    red.send_once(blob_id(files), lambda: files)
    red.submit(slim, minimize=False)
    with pytest.raises(BadInputError):
        blue.submit(slim, minimize=False)


def test_to_have_the_build_of_a_replays_log_gives_no_right_to_it(farm: Served) -> None:
    red, blue = (_member(farm, name).client for name in ("red", "blue"))
    red.submit(_of_the_secret_target(TRACE))
    blue.submit(TRACE)
    log = _of_the_secret_target(ANOTHER)
    asyncio.run(MemoryStorage(farm.storage.contents).blobs.put(log))
    for team in (red, blue):
        with pytest.raises(BadInputError, match="there is no trace"):
            team.fetch(blob_id(log))


def test_a_team_has_the_files_that_only_its_jobs_name_even_once_archived(farm: Served) -> None:
    red, blue = (_member(farm, name).client for name in ("red", "blue"))
    storage = MemoryStorage(farm.storage.contents)
    result, build = (asyncio.run(storage.blobs.put(each)) for each in (ANOTHER, b"a build"))
    archived = replace(failure("old", "flap"), team="red", result=result)
    archive = MAGIC + zstandard.compress(msgspec.json.encode([archived]))
    pointer = ARCHIVED + asyncio.run(storage.blobs.put(archive)).encode()
    asyncio.run(storage.ledger.append("job.old", [pointer], EMPTY))
    replays = replace(failure("new", None), kind="replay", replaying=Replaying(1, build))
    asyncio.run(save(storage.ledger, replace(replays, team="red")))
    for blob in (result, build):
        assert blob_id(red.fetch(blob)) == blob
        with pytest.raises(BadInputError, match="there is no trace"):
            blue.fetch(blob)


def test_of_two_teams_with_one_build_only_the_one_whose_job_made_a_log_gets_it(
    farm: Served,
) -> None:
    red, blue = (_member(farm, name).client for name in ("red", "blue"))
    job = red.submit(TRACE).job or ""
    blue.submit(TRACE)
    storage = MemoryStorage(farm.storage.contents)
    log = asyncio.run(storage.blobs.put(ANOTHER))
    entries = [
        history.encode(it, 0) for it in (Started(1, Subsequence(())), history.Logged(1, log))
    ]
    asyncio.run(storage.ledger.append(history.log_name(job), entries, EMPTY))
    assert red.fetch(log) == ANOTHER
    with pytest.raises(BadInputError, match="there is no trace"):
        blue.fetch(log)
    blue.submit(ANOTHER)
    assert red.fetch(log) == ANOTHER


def test_an_operator_can_list_and_cancel_any_teams_job(farm: Served) -> None:
    red, operator = _member(farm, "red").client, Client([farm.url], "a")
    red.priority = "urgent"
    receipt = red.submit(TRACE)
    (job,) = operator.jobs()
    assert (job.job, job.team, job.priority) == (receipt.job, "red", "urgent")
    assert operator.cancel(job.job).state == "cancelled"


def test_a_teams_admin_manages_only_that_teams_tokens(farm: Served) -> None:
    admin = _member(farm, "red", "admin").client
    assert admin.make_token("bob", "read", secrets.token_hex(24)).team == "red"
    assert [each.name for each in admin.tokens()] == ["red-admin", "bob"]
    with pytest.raises(BadInputError, match="there is no token"):
        admin.revoke_token("ci")
    with pytest.raises(TokenError, match="only make tokens of red"):
        admin.make_token("spy", "admin", secrets.token_hex(24), "default")
    with pytest.raises(TokenError, match="only an operator"):
        admin.make_token("pool", "join", secrets.token_hex(24))
    with pytest.raises(TokenError, match="one team only"):
        admin.weigh_team("red", 100)
    with pytest.raises(TokenError, match="one team only"):
        admin.revoke_machine("w7")
    with pytest.raises(BadInputError, match="last admin"):
        Client([farm.url], "a").revoke_token("operator")


def test_a_weight_reaches_every_coordinator(farm: Served) -> None:
    _member(farm, "red")
    operator = Client([farm.url], "a")
    operator.weigh_team("red", 3)
    with pytest.raises(BadInputError, match="there is no team"):
        operator.weigh_team("rde", 3)
    with served(farm.storage.contents) as second:
        listed = Client([second.url], "r").teams().teams
    assert dict(map(msgspec.structs.astuple, listed)) == {"default": 1, "red": 3}


def test_a_teams_admin_does_not_revoke_another_teams_token_of_the_same_name() -> None:
    with served(tokens=(*WITH_AN_OPERATOR, Token("ci", "submit", "reds", "red"))) as farm:
        _member(farm, "red", "admin").client.revoke_token("ci")
        left = Client([farm.url], "a").tokens()
    assert [each.team for each in left if each.name == "ci"] == ["default"]


def test_a_coordinator_that_was_paused_reads_the_revocations_before_it_answers(
    farm: Served, monkeypatch: pytest.MonkeyPatch
) -> None:
    viewer = Client([farm.url], "r")
    assert not list(viewer.jobs())
    elsewhere = TokenBook(MemoryStorage(farm.storage.contents).ledger, WITH_AN_OPERATOR)
    asyncio.run(elsewhere.revoke("viewer", "operator"))
    monkeypatch.setattr(common, "FRESH_S", 0.0)
    with pytest.raises(TokenError):
        list(viewer.jobs())


def test_a_lost_bundle_that_one_team_sends_again_is_back_for_all_that_had_it(farm: Served) -> None:
    red, blue, green = (_member(farm, name).client for name in ("red", "blue", "green"))
    bundle = blob_id(b"an archive")
    red.send_once(bundle, lambda: b"an archive")
    del farm.storage.contents.blobs[bundle]
    blue.send_once(bundle, lambda: b"an archive")
    assert red.fetch(bundle) == b"an archive"
    with pytest.raises(BadInputError, match="there is no trace"):
        green.fetch(bundle)


def test_a_team_has_the_plan_that_its_campaign_names(farm: Served) -> None:
    red, blue = (_member(farm, name).client for name in ("red", "blue"))
    red.start_campaign(CAMPAIGN)
    campaign = next(red.jobs()).campaign
    assert campaign and blob_id(red.fetch(campaign.plan)) == campaign.plan
    with pytest.raises(BadInputError, match="there is no trace"):
        blue.fetch(campaign.plan)
