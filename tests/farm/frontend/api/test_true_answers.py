"""A client is told what has really happened to its request."""

import asyncio
import os
import time
from pathlib import Path
from typing import Any
from unittest.mock import AsyncMock

import httpx
import pytest
from msgspec.structs import replace

from tests.farm.bugs.failures import failure, save
from tests.farm.frontend.api.served import WITH_AN_OPERATOR, Served, served
from tests.farm.frontend.api.test_app import CAMPAIGN, TRACE
from tests.farm.frontend.web.test_pages import command_at
from tests.farm.machines import test_pools
from tests.farm.storage.access.memory import MemoryStorage
from tests.fixes.toy_builds import toy_build
from winnow.farm.bugs.records import BugEdit, FixCheck, ReplayRequest
from winnow.farm.client import Client
from winnow.farm.config import Token
from winnow.farm.records import revocations
from winnow.farm.records.catalog import Catalog
from winnow.farm.records.tokens import TokenBook
from winnow.farm.storage.access.interface import UnavailableError
from winnow.farm.storage.machines import revocation_files
from winnow.trace.errors import BadInputError
from winnow.trace.targets.build import Build

farm = test_pools.farm
SECRET = "a-secret-that-is-long-enough-to-be-taken"


def test_a_key_is_refused_for_another_priority_or_number_of_cores(farm: Served) -> None:
    client = Client([farm.url], "s")
    replays = ReplayRequest(client.submit(TRACE, "trace").trace, 1)
    client.start_replays(replays, "replays")
    client.start_campaign(CAMPAIGN, "campaign")
    with pytest.raises(BadInputError, match="key was used"):
        client.start_replays(replace(replays, cores=2), "replays")
    client.priority = "urgent"
    with pytest.raises(BadInputError, match="key was used"):
        client.submit(TRACE, "trace")
    with pytest.raises(BadInputError, match="key was used"):
        client.start_campaign(CAMPAIGN, "campaign")


def test_another_check_or_suspect_under_the_same_key_is_not_dropped(farm: Served) -> None:
    asyncio.run(save(MemoryStorage(farm.storage.contents).ledger, failure("a", "crash")))
    client = Client([farm.url], "s")
    assert client.note_check("a", FixCheck("fixed", "v2", "clean"), "key").state == "fixed"
    assert client.note_check("a", FixCheck("still-there", "v2", "seen"), "key").state != "fixed"
    for build in (Build(digest="1" * 64, label="v1"), Build(digest="2" * 64, label="v2")):
        assert client.note_suspects("a", [build], "key").brought_in == (build,)


def test_a_repeated_revocation_succeeds_and_spares_a_new_token_of_that_name(farm: Served) -> None:
    def revoke() -> int:
        url, headers = f"{farm.url}/v1/tokens/revoke?key=k", {"Authorization": "Bearer a"}
        return httpx.post(url, json={"name": "ci"}, headers=headers).status_code

    assert (revoke(), revoke()) == (200, 200)
    Client([farm.url], "a").make_token("ci", "submit", SECRET)
    assert revoke() == 200
    assert Client([farm.url], SECRET).submit(TRACE).job


def test_a_revocation_is_answered_only_once_a_slow_disk_has_the_coordinators_copy(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    synced: list[Path] = []

    def sync_slowly(folder: Path) -> None:
        time.sleep(2)
        synced.append(folder)

    def with_files(log: str) -> revocation_files.RevocationFiles:
        return revocation_files.RevocationFiles(log, "farm", [tmp_path])

    monkeypatch.setattr(revocation_files, "sync_folder", sync_slowly)
    monkeypatch.setattr(revocations, "RevocationFiles", with_files)
    with served(tokens=WITH_AN_OPERATOR) as farm:
        client = Client([farm.url], "a")
        client.revoke_token("viewer")
        assert len(synced) == 1
        client.revoke_machine("node-000012")
        assert len(synced) > 1


def test_a_coordinator_that_cannot_read_the_ledger_calls_no_new_token_wrong(
    farm: Served, monkeypatch: pytest.MonkeyPatch
) -> None:
    Client([farm.url], "a").revoke_token("viewer")
    monkeypatch.setattr(farm.storage.ledger, "read", AsyncMock(side_effect=UnavailableError("cut")))
    elsewhere = TokenBook(MemoryStorage(farm.storage.contents).ledger, WITH_AN_OPERATOR)
    asyncio.run(elsewhere.make(Token("new", "read", SECRET), "operator"))
    for secret, status in ((SECRET, 503), ("r", 401)):
        headers = {"Authorization": f"Bearer {secret}"}
        assert httpx.get(f"{farm.url}/v1/jobs", headers=headers).status_code == status
        assert httpx.post(f"{farm.url}/login", data={"token": secret}).status_code == status


def test_an_operator_finds_another_teams_file_by_a_short_id(farm: Served) -> None:
    storage = MemoryStorage(farm.storage.contents)
    theirs = failure("abcdef123", "crash", result=asyncio.run(storage.blobs.put(TRACE)))
    asyncio.run(save(storage.ledger, replace(theirs, team="red")))
    assert Client([farm.url], "a").fetch("abcd") == TRACE
    with pytest.raises(BadInputError, match="there is no job"):
        Client([farm.url], "s").fetch("abcd")


def test_a_listing_does_not_end_in_silence_at_a_job_that_is_unknown(farm: Served) -> None:
    def page_before(job: str) -> Any:
        headers = {"Authorization": "Bearer r"}
        return httpx.get(f"{farm.url}/v1/jobs?before={job}", headers=headers).json()

    client = Client([farm.url], "s")
    client.start_campaign(CAMPAIGN)
    assert len(page_before(next(client.jobs()).job[:8])["jobs"]) == CAMPAIGN.count - 1
    assert page_before("archived")["code"] == "not-found"


def test_a_campaign_that_is_refused_lists_no_build(farm: Served, tmp_path: Path) -> None:
    toy_build(tmp_path / "toy")
    command = "campaign", str(tmp_path / "toy"), "-t", "ring:4", "--key", "nightly"
    command_at(farm, *command)
    command_at(farm, *command, "--env", "VERSION=2", status=2)
    assert len(command_at(farm, "builds")["builds"]) == 1


def test_text_that_is_not_utf_8_is_bad_input(farm: Served) -> None:
    client, text = Client([farm.url], "s"), os.fsdecode(b"caf\xe9")
    with pytest.raises(BadInputError, match="not UTF-8"):
        client.submit(TRACE, text)
    with pytest.raises(BadInputError, match="not UTF-8"):
        client.edit("a", BugEdit(title=text))


def test_the_catalog_of_jobs_needs_no_room_on_a_disk() -> None:
    ledger = MemoryStorage().ledger
    jobs = (failure(f"job{at}", None, reason=os.urandom(100_000).hex()) for at in range(400))
    asyncio.run(save(ledger, *jobs))
    catalog, files_before = Catalog(ledger), set(Path("/proc/self/fd").iterdir())
    asyncio.run(catalog.refresh())
    assert set(Path("/proc/self/fd").iterdir()) <= files_before
    assert sum(catalog.count_by_state().values()) == 400


def test_the_catalog_keeps_a_job_in_less_room_than_its_record_takes() -> None:
    ledger = MemoryStorage().ledger
    jobs = [failure(f"job{number}", None, state="failed") for number in range(1000)]
    asyncio.run(save(ledger, *jobs))
    catalog = Catalog(ledger)
    asyncio.run(catalog.refresh())
    assert [*catalog.jobs()] == jobs[::-1]
    records = catalog.records({}, None, -1)
    assert len(catalog._database.serialize()) < sum(len(record) for _, record in records) / 2
