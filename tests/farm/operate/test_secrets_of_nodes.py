"""Each node of `winnow up` holds only the secrets that it needs."""

import json
import shutil
import time
from pathlib import Path

import pytest

from tests.farm.operate.test_local import winnow
from winnow.farm.operate.environments import environment_of
from winnow.farm.operate.local import LocalFarm
from winnow.farm.storage.machines.keys import load_worker_config


def _as_the_last_release_made_it(farm: LocalFarm) -> None:
    path, key_path = farm.config_folder / "worker.json", farm.config_folder / "machine.key"
    settings = json.loads(path.read_text())
    settings["access"]["password"] = key_path.read_text().strip()
    path.write_text(json.dumps(settings))
    key_path.unlink()


@pytest.mark.parametrize("is_old", [False, True])
def test_a_further_machine_gets_only_its_own_key(tmp_path: Path, is_old: bool) -> None:
    (farm := LocalFarm(tmp_path / "farm")).create_if_new()
    shared, servers_key = farm.config_folder / "worker.json", farm.config().worker.access.password
    if is_old:
        _as_the_last_release_made_it(farm)
    shutil.copy(shared, tmp_path)
    winnow("configure", "-o", farm.config_folder, "--workers", "w01")
    shutil.copy(farm.config_folder / "machines/w01.key", tmp_path / "machine.key")

    assert servers_key not in shared.read_text()
    assert load_worker_config(shared).access.password == servers_key
    assert load_worker_config(tmp_path / "worker.json").access.password.startswith("w01-")


def test_up_takes_the_servers_key_out_of_an_earlier_farms_shared_file(tmp_path: Path) -> None:
    (farm := LocalFarm(tmp_path)).create_if_new()
    before = farm.config()
    _as_the_last_release_made_it(farm)
    farm.complete_the_config(None)
    assert farm.config() == before
    assert before.worker.access.password not in (farm.config_folder / "worker.json").read_text()


def _environment_of(pid: int) -> bytes:
    """It is empty for a moment, as the process starts its program."""
    while not (environment := Path(f"/proc/{pid}/environ").read_bytes()):
        time.sleep(0.01)
    return environment


def test_a_node_gets_only_the_variables_that_it_needs(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    for name in ("AWS_SECRET_ACCESS_KEY", "GITHUB_TOKEN", "WINNOW_TOKEN", "WINNOW_JOIN_TOKEN"):
        monkeypatch.setenv(name, f"secret-{name}")
    (farm := LocalFarm(tmp_path)).create_if_new()
    try:
        farm.start([*{node.role: node for node in farm.plan(1)}.values()])
        counts = {node.role: _environment_of(node.pid).count(b"=secret-") for node in farm.nodes()}
        assert counts == {"store": 1, "coordinator": 0, "worker": 0}
    finally:
        farm.stop()


def test_a_preloaded_library_keeps_its_settings(tmp_path: Path) -> None:
    (library := tmp_path / "allocator.so").write_bytes(b"\x7fELF\0MALLOC_CONF\0")
    needed = {"LD_PRELOAD": str(library), "MALLOC_CONF": "narenas:1", "https_proxy": "proxy"}
    assert environment_of("coordinator", needed | {"CONF": "secret"}) == needed
