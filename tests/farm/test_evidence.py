"""A bug's page and the API give the evidence of `winnow replay --keep`, to its team alone."""

import io
import os
import re
import secrets
import tarfile
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import httpx
import pytest
from msgspec.structs import replace

from bench.farm.rig import Rig, local_farm, wait_until
from tests.farm.bugs.failures import failure as a_job
from tests.minimize.toy import failure, make_target
from winnow.farm.client import Client
from winnow.farm.frontend.evidence import log_with_evidence
from winnow.farm.model.jobs import Replaying
from winnow.farm.records.history import AttemptRow
from winnow.report import evidence
from winnow.trace.errors import BadInputError

FAULTY = """
def react(switch):
    for number in range(3000):
        print("line", number, flush=True)
    with open(os.environ["STATE"] + "/table", "w") as table:
        table.write("half a row")
    __import__("ctypes").string_at(0)
"""
SETTINGS = 'collect = ["echo", "no routes"]\n[env]\nSTATE = "{state_dir}"\n'
PATIENCE_S = 400


def files_in(archive: bytes) -> dict[str, bytes]:
    with tarfile.open(fileobj=io.BytesIO(archive)) as opened:
        contents = {
            each.name.removeprefix("evidence/"): opened.extractfile(each) for each in opened
        }
        return {name: content.read() for name, content in contents.items() if content}


def member_of(team: str, rig: Rig) -> tuple[Client, httpx.Client]:
    config, secret = rig.farm.config(), secrets.token_hex(24)
    Client(config.urls, config.token("admin")).make_token(team, "submit", secret, team)
    headers = {"Authorization": f"Bearer {secret}"}
    http = httpx.Client(base_url=config.urls[0], headers=headers, trust_env=False, timeout=60)
    return Client(config.urls, secret), http


def test_a_bugs_page_gives_its_team_the_log_the_state_the_core_and_the_packets(
    tmp_path: Path,
) -> None:
    target = make_target(tmp_path / "toy", FAULTY) / "target.toml"
    target.write_text(target.read_text() + SETTINGS)
    trace = failure(tmp_path, target, 1)
    with local_farm(workers=2, coordinators=1) as rig:
        (client, red), (_, blue) = member_of("red", rig), member_of("blue", rig)
        search = client.submit(trace.read_bytes()).job or ""
        wait_until(lambda: any(each.inputs for each in client.bugs().bugs), PATIENCE_S)
        wait_until(lambda: not client.status(search).is_open, PATIENCE_S)
        page = f"/bugs/{client.bugs().bugs[0].bug}"
        form = dict(re.findall(r'name="(secret|key)" value="(\w+)"', red.get(page).text))
        jobs_page = red.post(page, data=form | {"action": "keep-evidence"}).headers["location"]
        by_api = red.post(f"/v1{page}/evidence").json()["job"]
        for job in (jobs_page.removeprefix("/jobs/"), by_api):
            wait_until(lambda: not client.status(job).is_open, PATIENCE_S)  # noqa: B023
        link = f"/jobs/{by_api}/evidence"
        assert link in red.get(page).text and f"{jobs_page}/evidence" in red.get(jobs_page).text
        assert red.get(link).content == red.get(f"/v1{link}").content
        kept = files_in(red.get(link).content)
        log = f"/v1/traces/{client.history(by_api).attempts[0].log}"
        assert {blue.get(each).status_code for each in (link, f"/v1{link}", log)} == {404}
        assert blue.post(f"/v1{page}/evidence").status_code == 404
        assert red.get(f"/v1/jobs/{search}/evidence").status_code == 404
        flood = {"trace": client.status(search).result, "times": 50, "keeps_evidence": True}
        assert "3 replays at most" in red.post("/v1/replays", json=flood).json()["error"]
    assert b" line 0\n" in kept["machine-0/controller.log"]
    assert kept["machine-0/state/table"] == b"half a row"
    assert kept["machine-0/collected.txt"].startswith(b"no routes")
    assert kept["packets.pcapng"].startswith(b"\n\r\r\n")
    assert [it[:4] for name, it in kept.items() if name.endswith(".core")] == [b"\x7fELF"]


def test_an_archive_names_what_does_not_fit_and_follows_no_link(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(evidence, "MOST_ARCHIVE_BYTES", 50_000)
    files = {"log": b"a line", "noise": os.urandom(60_000), "core": bytes(3_000_000)}
    for name, content in (files | {"left-out.txt": b"state: too large\n"}).items():
        (tmp_path / name).write_bytes(content)
    (tmp_path / "link").symlink_to(tmp_path / "log")
    archive = evidence.archive_of(tmp_path)
    kept = files_in(archive)
    assert re.findall(rb"(?m)^\w+", kept.pop("left-out.txt")) == [b"state", b"noise"]
    assert kept == {name: files[name] for name in ("log", "core")} and len(archive) < 50_000


@pytest.mark.parametrize(
    ("name", "kind", "mode"),
    [
        ("evidence/../.gdbinit", tarfile.REGTYPE, 0o644),
        (".bashrc", tarfile.REGTYPE, 0o644),
        ("/evidence/log", tarfile.REGTYPE, 0o644),
        ("evidence/logs", tarfile.SYMTYPE, 0o644),
        ("evidence/logs", tarfile.LNKTYPE, 0o644),
        ("evidence/disk", tarfile.BLKTYPE, 0o644),
        ("evidence/program", tarfile.REGTYPE, 0o4755),
    ],
)
def test_an_archive_that_would_unpack_to_more_than_plain_files_is_rejected(
    name: str, kind: bytes, mode: int, tmp_path: Path
) -> None:
    (tmp_path / ("a long name, é " * 9)).write_text("a line")
    evidence.require_plain_archive(evidence.archive_of(tmp_path))
    member, archive = tarfile.TarInfo(name), io.BytesIO()
    member.type, member.mode = kind, mode
    with tarfile.open(fileobj=archive, mode="w:gz") as opened:
        opened.addfile(member)
    for flawed in (archive.getvalue(), evidence.archive_of(tmp_path)[:40], b""):
        with pytest.raises(BadInputError, match="its evidence"):
            evidence.require_plain_archive(flawed)


@pytest.mark.anyio
async def test_a_job_goes_on_offering_the_evidence_that_it_offered_first() -> None:
    job = replace(a_job("own", None), replaying=Replaying(3, None, keeps_evidence=True))
    rows = [
        AttemptRow(number, "", 1, False, number, 0, "reproduced", ended_unix_s=end_s, log=log)
        for number, end_s, log in ((1, 9.0, "slow"), (2, 5.0, "quick"))
    ]
    coordinator = Mock(frontend=Mock(history=AsyncMock(return_value=Mock(attempts=rows))))
    assert await log_with_evidence(coordinator, job) == "quick"
