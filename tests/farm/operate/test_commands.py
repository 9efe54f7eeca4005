"""An operator's command does what it was asked, or says that it has not."""

import asyncio
import contextlib
import os
import signal
import ssl
import subprocess
import time
from pathlib import Path

import httpx
import pytest
import trustme
from msgspec.structs import replace

from bench.farm.rig import local_farm, wait_until
from bench.storage.rig import STORES, Rig, patiently
from tests.farm.operate.test_backup import WINNOW
from winnow.farm.config import Token
from winnow.farm.operate import readiness
from winnow.farm.operate.backup import restore
from winnow.farm.operate.certificates import Authority, is_signed_by
from winnow.farm.operate.configure import load_farm, new_farm
from winnow.farm.records.tokens import TokenBook
from winnow.farm.storage.access.calls import Report

FIVE = "s1,s2,s3,s4,s5"


def configure(folder: Path, *options: str, status: int = 0) -> str:
    done = subprocess.run([WINNOW, "configure", "-o", folder, *options], capture_output=True)
    assert done.returncode == status, done.stderr
    return (done.stdout + done.stderr).decode()


def a_companys_authority() -> Authority:
    made = trustme.CA(organization_name="A company")
    return Authority(made.cert_pem.bytes().decode(), made.private_key_pem.bytes().decode())


def processes_of(folder: Path) -> list[int]:
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if f"{folder}/nodes/".encode() in (process / "cmdline").read_bytes():
                found.append(int(process.name))
    return found


@pytest.mark.parametrize(
    "additions",
    [
        pytest.param(["s6", "s6"], id="the same command is run twice"),
        pytest.param(["S1"], id="a machine gets a second disk"),
    ],
)
def test_every_blob_stays_on_three_machines_when_stores_are_added(
    tmp_path: Path, additions: list[str]
) -> None:
    configure(tmp_path, "--stores", FIVE)
    for host in additions[:-1]:
        configure(tmp_path, "--add-stores", host)
    before = load_farm(tmp_path)
    assert "has a store already" in configure(tmp_path, "--add-stores", additions[-1], status=2)
    assert load_farm(tmp_path) == before


def test_no_new_farm_has_a_second_store_on_a_machine_and_an_old_one_is_not_whole(
    tmp_path: Path,
) -> None:
    configure(tmp_path, "--stores", f"{FIVE},s1", status=2)
    access = new_farm([*FIVE.split(","), "s6"]).store.access
    reports = {each.name: Report(each.name, "serving", is_whole=True) for each in access.stores}
    assert readiness.all_whole(access, reports)
    access.stores = (*access.stores[:5], replace(access.stores[5], host="s1"))
    assert not readiness.all_whole(access, reports)


@pytest.mark.parametrize(
    "option", ["--no-tls", "--stores=a,b,c,d,e", "--port=1", "--listen=::", "--bucket=s3://traces"]
)
def test_configure_either_turns_tls_on_or_says_that_it_does_not(
    tmp_path: Path, option: str
) -> None:
    (before := new_farm(FIVE.split(","), tls=True)).save(tmp_path)
    assert option.partition("=")[0] in configure(tmp_path, option, "--rotate-secrets", status=2)
    assert load_farm(tmp_path) == before


@pytest.mark.parametrize(
    ("commands", "has_tls"),
    [
        ([f"--stores {FIVE}"], True),
        (["--coordinators 10.0.0.1"], True),
        (["--listen 0.0.0.0"], True),
        (["", "--add-stores s7 --zones s7=a"], True),
        (["", "--replace-store store1=127.0.0.2"], False),
        ([f"--stores {FIVE} --no-tls", "--add-stores s6"], False),
    ],
)
def test_a_farm_that_leaves_loopback_has_tls_unless_that_is_declined(
    tmp_path: Path, commands: list[str], has_tls: bool
) -> None:
    said = [configure(tmp_path, *options.split()) for options in commands][-1]
    farm = load_farm(tmp_path)
    assert (farm.worker.access.authority is not None) == has_tls
    assert farm.urls[0].startswith("https://") == ("WINNOW_CA_FILE" in said) == has_tls


def test_a_farm_that_turns_tls_on_keeps_its_tokens_and_answers_nothing_in_the_clear() -> None:
    with local_farm(workers=0, coordinators=1) as rig:
        farm, headers = rig.farm, {"Authorization": f"Bearer {'a' * 40}"}
        rig.client.make_token("alice", "read", "a" * 40)
        plain_url = farm.config().urls[0]
        farm.stop()
        assert "Stop every node" in configure(farm.config_folder, "--tls")
        asyncio.run(readiness.bring_up(farm, farm.plan(0)))
        trust = ssl.create_default_context(cafile=farm.config_folder / "authority.pem")
        with httpx.Client(headers=headers, verify=trust, timeout=60) as alice:
            wait_until(lambda: alice.get(f"{farm.config().urls[0]}/v1/jobs").is_success, 60)
            with pytest.raises(httpx.TransportError):
                alice.get(f"{plain_url}/v1/jobs")


def test_configure_takes_an_option_that_the_farm_already_has(tmp_path: Path) -> None:
    for workers in ("w1", "w1,w2"):
        configure(tmp_path, "--stores", FIVE, "--tls", "--port", "9000", "--workers", workers)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_down_stops_the_nodes_of_an_up_that_was_terminated_as_it_started_them(
    tmp_path: Path, number: int
) -> None:
    folder = tmp_path.resolve() / "farm"
    up = subprocess.Popen([WINNOW, "up", "--dir", folder, "--workers", "2", "--detach"])
    try:
        while up.poll() is None and not (folder / "logs" / "store3.log").exists():
            time.sleep(0.0002)
        up.send_signal(number)
        up.wait()
        subprocess.run([WINNOW, "down", "--dir", folder], check=True)
        wait_until(lambda: not processes_of(folder), 30)
    finally:
        for pid in processes_of(folder):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)


def test_nothing_in_a_stolen_coordinators_file_works_after_the_secrets_are_rotated() -> None:
    """Nor does a token that the intruder has made with it."""
    with local_farm(workers=0, coordinators=1) as rig:
        farm, intruders, users = rig.farm, "i" * 40, "u" * 40
        stolen = [token.secret for token in farm.config().coordinator.tokens]
        rig.client.make_token("alice", "admin", intruders)
        farm.stop()
        assert "webhook" in configure(farm.config_folder, "--rotate-secrets")
        asyncio.run(readiness.bring_up(farm, farm.plan(0)))
        rig.new_client().make_token("alice", "read", users)

        def status_with(secret: str) -> int:
            url, headers = f"{farm.config().urls[0]}/v1/jobs", {"Authorization": f"Bearer {secret}"}
            return httpx.get(url, headers=headers, timeout=60).status_code

        wait_until(lambda: status_with(users) == 200, 60)
        assert not any(status_with(secret) == 200 for secret in (*stolen, intruders))


@pytest.mark.parametrize("file", ["store.json", "coordinator.json"])
def test_a_backup_has_a_rotation_that_no_coordinator_has_seen_yet(
    tmp_path: Path, file: str
) -> None:
    async def holders_in_a_new_farm() -> list[str]:
        old, new = Rig(tmp_path / "old"), Rig(tmp_path / "new")
        try:
            await old.up()
            async with old.client() as storage:
                token = Token("intruder", "admin", "i" * 40)
                await patiently(lambda: TokenBook(storage.ledger, []).make(token, "admin"))
            await old.stop(*STORES)
            configure(old.farm.config_folder, "--rotate-secrets")
            await old.up()
            words = ["backup", tmp_path / "saved", "--config", old.farm.config_folder / file]
            await asyncio.to_thread(subprocess.run, [WINNOW, *map(str, words)], check=True)
            await old.kill(*STORES)
            await new.up()
            await restore(new.farm.config().coordinator.access, tmp_path / "saved", True)
            async with new.client() as storage:
                book = TokenBook(storage.ledger, [])
                await patiently(book.refresh)
                return [each.name for each in book.holders()]
        finally:
            await old.kill(*STORES)
            await new.kill(*STORES)

    assert asyncio.run(holders_in_a_new_farm()) == []


def test_the_coordinators_are_not_left_with_a_certificate_that_no_rotation_replaces(
    tmp_path: Path,
) -> None:
    folder, company = tmp_path / "config", a_companys_authority()
    identity = company.issue(["127.0.0.1"])
    (own := tmp_path / "own.pem").write_text(identity.key + identity.certificate)
    (authority := tmp_path / "company.pem").write_text(company.certificate)
    configure(folder, "--tls")
    before = load_farm(folder)
    for_stores = ("--store-certificate", str(own), "--authority", str(authority))
    assert "give --certificate too" in configure(folder, *for_stores, status=2)
    assert load_farm(folder) == before
    assert "Stop every node" in configure(folder, *for_stores, "--certificate", str(own))
    assert "Restart every node in turn" in configure(folder, *for_stores)


def test_a_rotation_replaces_the_farms_own_authority_though_its_key_is_kept_elsewhere(
    tmp_path: Path,
) -> None:
    configure(tmp_path, "--tls")
    (tmp_path / "authority.key").unlink()
    before = load_farm(tmp_path)
    configure(tmp_path, "--rotate-secrets")
    after = load_farm(tmp_path)
    for stolen in (before.store.identity, before.coordinator.identity):
        assert stolen is not None
        assert not is_signed_by(stolen, after.worker.access.authority)
    assert after.vouches_for_its_coordinators
