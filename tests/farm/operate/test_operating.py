"""What an operator does to a real farm."""

import asyncio
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Any

import httpx
import pytest
from msgspec.structs import replace

import winnow
from bench.farm.rig import Rig, local_farm, wait_until
from bench.farm.standin import Planted, standin_trace
from tests.farm.operate.test_commands import a_companys_authority
from tests.farm.protocol.next_release import next_release
from tests.minimize.planted import Bug
from winnow.farm.client import Client, RefusedError
from winnow.farm.config import Identity
from winnow.farm.operate import readiness
from winnow.farm.storage.access.interface import UnavailableError
from winnow.farm.storage.blobs.client import connect_blobs
from winnow.trace.errors import BadInputError

WINNOW = str(Path(sys.executable).with_name("winnow"))
PATIENCE_S = 200


@pytest.fixture(scope="module")
def rig() -> Iterator[Rig]:
    with local_farm(workers=0) as running:
        yield running


def _winnow(rig: Rig, *arguments: object, status: int = 0) -> Any:
    config = rig.farm.config()
    env = os.environ | {"WINNOW_URL": ",".join(config.urls), "WINNOW_TOKEN": config.token("admin")}
    command = [WINNOW, *map(str, arguments), "--json"]
    done = subprocess.run(command, env=env, capture_output=True, text=True)
    assert done.returncode == status, done.stderr
    return json.loads(done.stdout)


def _restart(rig: Rig, *roles: str) -> None:
    nodes = rig.farm.nodes()
    rig.farm.retire([node for node in nodes if node.role in roles])
    asyncio.run(readiness.bring_up(rig.farm, nodes))


def _trace(number: int) -> bytes:
    return standin_trace(
        Planted(Bug(40, (frozenset({3, 30}),)), 0.05), f"look {number % 3}", f"run {number}"
    )


def _is_let_in(client: Client) -> bool:
    try:
        client.farm()
    except RefusedError:
        return False
    return True


def test_a_token_works_everywhere_at_once_and_nowhere_once_revoked(rig: Rig) -> None:
    config = rig.farm.config()
    secret = _winnow(rig, "token", "make", "alice", "--right", "submit")["token"]
    _winnow(rig, "token", "make", "alice", status=2)
    alices = [Client([url], secret) for url in config.urls]
    for number, alice in enumerate(alices):
        alice.submit(_trace(number), minimize=False)
    with pytest.raises(RefusedError, match="may not admin"):
        alices[0].make_token("mallory", "admin", "m" * 32)
    cookies = httpx.post(f"{config.urls[0]}/login", data={"token": secret}).cookies
    assert httpx.get(f"{config.urls[1]}/farm", cookies=cookies).status_code == 200
    ledgers = rig.farm.folder_of("store1").glob("ledger/*")
    assert not any(secret.encode() in path.read_bytes() for path in ledgers if path.is_file())

    for name in ("alice", "read"):
        _winnow(rig, "token", "revoke", name)
    _winnow(rig, "token", "revoke", "admin", status=2)
    revoked = [*alices, *(Client([url], config.token("read")) for url in config.urls)]
    wait_until(lambda: not any(map(_is_let_in, revoked)), 30)
    assert httpx.get(f"{config.urls[1]}/farm", cookies=cookies).status_code != 200
    _restart(rig, "coordinator")
    assert not any(map(_is_let_in, revoked))
    assert [each["name"] for each in _winnow(rig, "token", "list")["tokens"]] == ["submit", "admin"]
    with pytest.raises(BadInputError, match="has been used"):
        rig.client.make_token("alice", "read", secret)


def test_each_core_gets_a_worker_and_those_that_are_gone_are_missed(
    rig: Rig, tmp_path: Path
) -> None:
    cores = sorted(os.sched_getaffinity(0))[:2]
    names = sorted(f"w7-{core}" for core in cores)
    command = ["taskset", "--cpu-list", ",".join(map(str, cores)), WINNOW, "worker", "--each-core"]
    command += ["--config", str(rig.farm.config_folder / "worker.json"), "--name", "w7"]

    def states() -> list[tuple[str, str]]:
        return [(each.name, each.state) for each in rig.client.workers().workers]

    def are_all_heard_since(began_s: float) -> bool:
        passed_s = time.monotonic() - began_s
        silences_s = [each.silent_s for each in rig.client.workers().workers]
        return all(each is not None and each < passed_s for each in silences_s)

    with subprocess.Popen([*command, "--dir", tmp_path]) as machine:

        def children_of(pid: int) -> list[int]:
            return [*map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split())]

        def has_a_sandbox_on_each_core(agent: int) -> bool:
            with suppress(ProcessLookupError):  # a control run's has just ended
                pinned = {tuple(os.sched_getaffinity(pid)) for pid in children_of(agent)}
                return pinned == {(core,) for core in cores}
            return False

        try:
            wait_until(lambda: states() == [(name, "present") for name in names], 60)
            (victim,) = children_of(machine.pid)
            wait_until(lambda: has_a_sandbox_on_each_core(victim), 60)
            os.kill(victim, signal.SIGKILL)
            wait_until(lambda: children_of(machine.pid) not in ([], [victim]), 60)
            # It is rightly missed until it has started, which may take long on a busy core.
            wait_until(partial(are_all_heard_since, time.monotonic()), 60)
            assert {each["version"] for each in _winnow(rig, "workers")["workers"]} == {
                winnow.__version__
            }
            time.sleep(6)  # until the names are saved
        finally:
            machine.kill()
    _restart(rig, "coordinator")
    wait_until(lambda: states() == [(name, "missing") for name in names], 60)
    config = rig.farm.config()
    headers = {"Authorization": f"Bearer {config.token('admin')}"}
    wait_until(lambda: "missing" in httpx.get(f"{config.urls[0]}/farm", headers=headers).text, 30)
    metrics = httpx.get(f"{config.urls[0]}/metrics", headers=headers).text
    assert f'worker="{names[0]}"}} 0.0' in metrics
    wait_until(
        lambda: all(
            [each.state for each in Client([url], config.token("admin")).workers().workers]
            == ["missing"] * len(names)
            for url in config.urls
        ),
        30,
    )
    _winnow(rig, "workers", status=3)
    assert _winnow(rig, "workers", "--forget-missing")["workers"] == []


def test_new_secrets_and_the_operators_certificates_lock_out_the_old_and_lose_nothing(
    tmp_path: Path,
) -> None:
    company = a_companys_authority()
    (authority := tmp_path / "company.pem").write_text(company.certificate)

    def pem(name: str, identity: Identity) -> Path:
        (tmp_path / name).write_text(identity.key + identity.certificate)
        return tmp_path / name

    good, stray = pem("good", company.issue(["127.0.0.1"])), pem("stray", company.issue(["other"]))
    with local_farm(workers=1, tls=True) as rig:
        before, configure = rig.farm.config(), ("configure", "-o", rig.farm.config_folder)
        saved = rig.client.submit(_trace(1), minimize=False).trace
        _winnow(rig, *configure, "--certificate", authority, status=2)
        _winnow(rig, *configure, "--store-certificate", stray, "--authority", authority, status=2)
        assert rig.farm.config() == before

        _winnow(rig, *configure, "--rotate-secrets")
        assert rig.farm.config().store.access.authority != before.store.access.authority
        _restart(rig, "store", "coordinator", "worker")
        assert rig.new_client().fetch(saved) == _trace(1)

        before = rig.farm.config()
        own = ("--certificate", good, "--store-certificate", good, "--authority", authority)
        _winnow(rig, *configure, *own)
        _winnow(rig, *configure, "--rotate-secrets")
        _restart(rig, "store", "coordinator", "worker")
        client = Client(before.urls, rig.farm.config().token("admin"), str(authority))
        assert client.fetch(saved) == _trace(1)
        wait_until(lambda: client.farm().workers == 1, 60)

        async def read_with_the_old_password() -> None:
            stolen = replace(before.worker.access, authority=company.certificate)
            async with connect_blobs(stolen) as blobs:
                await blobs.get(saved)

        with pytest.raises(UnavailableError, match="does not allow"):
            asyncio.run(read_with_the_old_password())


def test_a_rolling_upgrade_under_load_refuses_nothing_and_loses_nothing(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    is_over = threading.Event()

    def load(client: Client, first: int) -> dict[str, tuple[str, bytes]]:
        """Raises at a refusal, or if a job's status goes back."""
        saved: dict[str, tuple[str, bytes]] = {}
        versions: dict[str, int] = {}
        while not is_over.wait(1.0):
            receipt = client.submit(trace := _trace(first + len(saved)))
            saved[str(receipt.job)] = (receipt.trace, trace)
            for job in random.sample(list(saved), min(len(saved), 3)):
                version = client.status(job).version
                assert version >= versions.get(job, 0)
                versions[job] = version
        return saved

    with (
        local_farm(workers=0) as rig,
        rig.standins(40),
        ThreadPoolExecutor() as pool,
        ExitStack() as later_workers,
    ):
        loads = [pool.submit(load, rig.new_client(), first) for first in (0, 10_000)]
        try:
            monkeypatch.setenv("PYTHONPATH", str(next_release(tmp_path)))
            later_workers.enter_context(rig.standins(10, first_machine=1))
            for node in rig.farm.nodes():
                time.sleep(2)
                rig.farm.retire([node])
                rig.farm.start([node])
                _winnow(rig, "stores", "--dir", rig.farm.folder, "--wait", PATIENCE_S)
        finally:
            is_over.set()
        saved = {job: each for done in loads for job, each in done.result().items()}
        assert len(saved) >= 10
        wait_until(lambda: not any(job.is_open for job in rig.client.jobs()), PATIENCE_S)
        for job, (trace, data) in saved.items():
            assert rig.client.status(job).state == "done"
            assert rig.client.fetch(trace) == data
        logs = [rig.farm.log_of(node.name).read_text() for node in rig.farm.nodes()]
        assert any("'News'" in log for log in logs), "the new kind of message did arrive"
        assert not any("fetched afresh" in log for log in logs), "no store doubted its ledger"
        asyncio.run(readiness.bring_up(rig.farm, rig.farm.plan(1)))
        wait_until(lambda: [each.version for each in rig.client.workers().workers] == ["next"], 60)


def test_new_work_is_refused_by_a_coordinator_to_which_three_blob_ports_are_silent() -> None:
    with local_farm(workers=0) as rig, socket.create_server(("127.0.0.1", 0)) as silent:
        path = rig.farm.config_folder / "coordinator.json"
        config = json.loads(path.read_text())
        url, token = rig.farm.config().urls[0], rig.farm.config().token("submit")
        for store in config["access"]["stores"][:3]:
            store["blob_port"] = silent.getsockname()[1]
        nodes = rig.farm.nodes()
        rig.farm.retire(rig.nodes("coordinator"))
        path.write_text(json.dumps(config))
        rig.farm.start(nodes)

        def is_refused() -> bool:
            with suppress(httpx.TransportError):
                headers = {"Authorization": f"Bearer {token}"}
                answer = httpx.post(f"{url}/v1/traces", content=_trace(0), headers=headers).json()
                return answer["code"] == "refused" and "answer" in answer["error"]
            return False

        wait_until(is_refused, 60)


@pytest.mark.parametrize(
    "kept",
    [
        "a coordinator's folder",
        "the configuration's folder",
        pytest.param(
            "only the files that `configure` wrote",
            marks=pytest.mark.xfail(
                reason="these are the bytes of a new farm", raises=AssertionError, strict=True
            ),
        ),
    ],
)
def test_a_revoked_token_and_key_stay_revoked_though_every_store_has_lost_its_disk(
    kept: str,
) -> None:
    with local_farm(workers=0, coordinators=1) as rig:
        config = rig.farm.config()
        access = config.new_worker_access()

        async def refusal_of_the_key() -> str:
            async with connect_blobs(access) as blobs:
                try:
                    await blobs.put(b"junk")
                except UnavailableError as error:
                    return str(error)
            return ""

        _winnow(rig, "token", "revoke", "read")
        _winnow(rig, "workers", "--revoke", access.password.partition(".")[0])
        nodes = rig.farm.nodes()
        rig.farm.retire(nodes)
        for node in nodes:
            if node.role == "store" or kept != "a coordinator's folder":
                shutil.rmtree(rig.farm.folder_of(node.name))
        # With this file, the coordinator would first wait for `winnow stores --go-on`.
        for floor in rig.farm.folder.glob("nodes/*/ledger-floor-*"):
            floor.unlink()
        if kept == "the configuration's folder":  # The stores need no coordinator to tell them.
            rig.farm.start([node for node in nodes if node.role == "store"])
            wait_until(lambda: "has been revoked" in asyncio.run(refusal_of_the_key()), 60)
        else:
            for copy in rig.farm.config_folder.glob("revoked-*"):
                copy.unlink()
        asyncio.run(readiness.bring_up(rig.farm, nodes))

        assert _is_let_in(rig.client) and not _is_let_in(rig.new_client(config.token("read")))
        wait_until(lambda: "has been revoked" in asyncio.run(refusal_of_the_key()), 30)
