"""`winnow up` and `winnow down`, as a script sees them."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from winnow.farm.operate import readiness
from winnow.farm.operate.local import LocalFarm
from winnow.farm.storage.access.calls import Caller, Report

WINNOW = str(Path(sys.executable).with_name("winnow"))


def winnow(*arguments: object, status: int = 0) -> dict[str, Any]:
    ended = subprocess.run([WINNOW, *map(str, arguments), "--json"], capture_output=True, text=True)
    assert ended.returncode == status, ended.stderr
    result: dict[str, Any] = json.loads(ended.stdout)
    return result


@pytest.fixture
def folder(tmp_path: Path) -> Iterator[Path]:
    yield tmp_path
    LocalFarm(tmp_path).stop()


def test_up_restarts_just_the_nodes_that_were_killed_at_the_same_url(folder: Path) -> None:
    first = winnow("up", "--dir", folder, "--workers", 2, "--detach")
    nodes = {node["name"]: node for node in first["nodes"]}
    assert [node["role"] for node in first["nodes"]] == ["store"] * 6 + ["coordinator"] * 3 + [
        "worker"
    ] * 2
    assert all(os.getpgid(node["pid"]) == node["pid"] for node in first["nodes"])

    killed = {"store1", "store4", "coordinator2", "worker1"}
    for name in killed:
        os.killpg(nodes[name]["pid"], signal.SIGKILL)
    shutil.rmtree(nodes["store4"]["dir"], ignore_errors=True)
    second = winnow("up", "--dir", folder, "--detach")
    assert (second["url"], second["token"]) == (first["url"], first["token"])
    assert {node["name"] for node in second["nodes"] if node != nodes[node["name"]]} == killed
    assert winnow("stores", "--dir", folder, "--wait", 120)["whole"]

    os.killpg(nodes["store2"]["pid"], signal.SIGSTOP)
    assert winnow("down", "--dir", folder)["url"] == first["url"]
    assert not any(node.alive for node in LocalFarm(folder).nodes())
    assert not winnow("stores", "--dir", folder, status=3)["whole"]


def test_a_copy_of_a_running_farm_is_not_taken_for_it(
    folder: Path, tmp_path_factory: pytest.TempPathFactory
) -> None:
    LocalFarm(folder).create_if_new()
    copy = shutil.copytree(folder, tmp_path_factory.mktemp("rehearsal") / "copy")
    winnow("up", "--dir", folder, "--workers", 0, "--detach")
    try:
        for command in (["stores"], ["up", "--workers", "0", "--detach"], ["down"]):
            assert f"{folder} is running" in winnow(*command, "--dir", copy, status=2)["error"]
    finally:
        LocalFarm(copy).stop()


def test_up_leaves_a_farm_alone_that_runs_another_release(folder: Path) -> None:
    nodes = winnow("up", "--dir", folder, "--workers", 0, "--detach")["nodes"]
    program = "import runpy; from winnow.farm.storage.access import calls; calls.PROTOCOL += 1; "
    program += f"runpy.run_path({WINNOW!r}, run_name='__main__')"
    command = [sys.executable, "-c", program, "up", "--dir", str(folder), "--workers", "1"]
    ended = subprocess.run([*command, "--detach"], capture_output=True, text=True)
    assert ended.returncode == 2 and "another release" in ended.stderr
    assert len(LocalFarm(folder).nodes()) == len(nodes)


def test_a_farm_that_lacks_its_stores_file_keeps_its_other_secrets(folder: Path) -> None:
    farm = LocalFarm(folder)
    farm.create_if_new(tls=True)
    farm.start(farm.plan(0)[:1])
    farm.stop()
    (farm.config_folder / "store.json").unlink()
    before = {path: path.read_bytes() for path in farm.config_folder.glob("*.*")}
    winnow("configure", "-o", farm.config_folder, "--workers", "w4", status=2)
    winnow("up", "--dir", folder, "--workers", 0, "--detach", status=2)
    assert {path: path.read_bytes() for path in farm.config_folder.glob("*.*")} == before


def test_the_stores_are_whole_as_soon_as_up_returns(folder: Path) -> None:
    """One store starts late, so the others begin to compare their blobs without it."""
    farm = LocalFarm(folder)
    farm.create_if_new()

    async def bring_up_and_look() -> dict[str, Report]:
        access, nodes = farm.config().coordinator.access, farm.plan(0)
        farm.start([node for node in nodes if node.name != "store4"])
        async with contextlib.aclosing(Caller(access)) as caller:
            while len(await caller.reports(access.stores)) < 5:
                await asyncio.sleep(0.1)
            await readiness.bring_up(farm, nodes)
            return await caller.reports(access.stores)

    reports = asyncio.run(bring_up_and_look())
    assert [report.detail for report in reports.values() if not report.is_whole] == []


def test_up_waits_longer_for_a_farm_with_a_large_ledger(
    folder: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """In the foreground it stops a farm that it gives up, which could then never be started."""
    monkeypatch.setattr(readiness, "READY_S", 0.0)
    farm = LocalFarm(folder)
    farm.create_if_new()
    ledger = farm.folder_of("store1") / "ledger" / "farm-of-five-megabytes.sqlite"
    ledger.parent.mkdir(parents=True)
    ledger.write_bytes(bytes(5 * 10**6))
    began_s = time.monotonic()
    with pytest.raises(readiness.NotReadyError):
        asyncio.run(readiness.bring_up(farm, []))
    assert time.monotonic() - began_s > 5


def test_a_farm_in_the_foreground_stops_with_its_command(folder: Path) -> None:
    command = [WINNOW, "up", "--dir", str(folder), "--workers", "0", "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as foreground:
        assert foreground.stdout is not None
        assert len(json.loads(foreground.stdout.readline())["nodes"]) == 9
        foreground.terminate()
    assert not any(node.alive for node in LocalFarm(folder).nodes())


def test_down_on_a_folder_without_a_farm_is_bad_input(folder: Path) -> None:
    assert "holds no farm" in winnow("down", "--dir", folder, status=2)["error"]
