"""Where namespaces are denied, `winnow up` runs nobody's controller but its owner's."""

import json
import os
from pathlib import Path

import pytest

from tests.farm.frontend.api.test_app import TRACE
from tests.farm.operate.test_local import winnow
from winnow.farm.client import Client, TokenError
from winnow.farm.operate.local import LocalFarm
from winnow.trace.errors import BadInputError


def _deny_namespaces(folder: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    for program in ("unshare", "bwrap"):
        (folder / program).write_text("#!/bin/sh\necho Operation not permitted >&2\nexit 1\n")
        (folder / program).chmod(0o755)
    monkeypatch.setenv("PATH", str(folder), prepend=os.pathsep)


def test_a_farm_serves_only_its_owner_until_the_operator_chooses_to_have_no_sandbox(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    _deny_namespaces(tmp_path, monkeypatch)
    farm = LocalFarm(tmp_path / "farm")
    farm.create_if_new(coordinators=1)
    try:
        started = winnow("up", "--dir", farm.folder, "--workers", 0, "--detach")
        config = farm.config()
        colleague = Client(config.urls, config.token("submit"))
        assert Client(config.urls, started["token"]).submit(TRACE).job
        with pytest.raises(TokenError, match="no sandbox"):
            colleague.submit(TRACE)
        config.worker.sandbox = "none"
        config.save(farm.config_folder)
        winnow("up", "--dir", farm.folder, "--detach")
        assert colleague.submit(TRACE).job
    finally:
        farm.stop()


def test_a_farm_without_a_sandbox_does_not_listen_beyond_loopback(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    _deny_namespaces(tmp_path, monkeypatch)
    farm = LocalFarm(tmp_path / "farm")
    farm.create_if_new()
    config = farm.config()
    config.coordinator.listen = "0.0.0.0"
    config.save(farm.config_folder)
    with pytest.raises(BadInputError, match="only on loopback"):
        farm.settle_sandbox()


def test_a_farm_whose_sandbox_has_worked_never_falls_back(tmp_path: Path) -> None:
    farm = LocalFarm(tmp_path)
    farm.create_if_new()
    assert not farm.settle_sandbox()
    assert farm.config().worker.sandbox == "auto"


def test_up_adds_no_setting_that_running_nodes_may_not_know(tmp_path: Path) -> None:
    farm = LocalFarm(tmp_path)
    farm.create_if_new()
    path = farm.config_folder / "coordinator.json"
    settings = json.loads(path.read_text())
    del settings["serves_only_its_owner"]
    path.write_text(json.dumps(settings))
    farm.settle_sandbox()
    assert json.loads(path.read_text()) == settings
