import asyncio
import socket
import subprocess
from pathlib import Path
from typing import cast

import pytest

from bench.farm.standin import TARGET
from tests.farm.store.memory import MemoryStorage
from winnow.farm.worker.child_handle import ChildFailedError
from winnow.farm.worker.installer import Installer
from winnow.farm.worker.sandbox import Sandbox
from winnow.testbed.processes.installs import installed_folder
from winnow.trace.targets.bundles import INSTALLS_VARIABLE, installs_folder
from winnow.trace.targets.target import Target


@pytest.fixture(params=["bubblewrap", "unshare"])
def sandbox(
    request: pytest.FixtureRequest, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> Sandbox:
    monkeypatch.setenv(INSTALLS_VARIABLE, str(tmp_path / "installs"))
    monkeypatch.setenv("WINNOW_TOKEN", "hunter2")
    (tmp_path / "worker").mkdir()
    (tmp_path / "worker.json").write_text("hunter2")
    sandbox = Sandbox(request.param, (tmp_path / "worker.json",), tmp_path / "worker")
    if flaw := sandbox.flaw():
        pytest.skip(f"{request.param} does not work on this machine: {flaw}")
    return sandbox


def installing(script: str) -> Target:
    return Target("example", ("true",), install=("bash", "-c", script))


def test_an_install_gets_the_network_and_its_folder_but_no_secret(sandbox: Sandbox) -> None:
    with socket.create_server(("127.0.0.1", 0)) as mirror:
        target = installing(
            f"cat {sandbox.secrets[0]} <(env) > {{installed}}/loot; touch {{installed}}/../other; "
            f"echo > /dev/tcp/127.0.0.1/{mirror.getsockname()[1]}"
        )
        asyncio.run(Installer(sandbox, MemoryStorage().blobs, may_install=True).provide(target))
    assert "hunter2" not in (installed_folder(target) / "loot").read_text()
    assert not (installs_folder() / "other").exists()


def test_a_replay_can_read_what_was_installed_but_not_change_it(sandbox: Sandbox) -> None:
    target = installing("echo genuine > {installed}/program")
    asyncio.run(Installer(sandbox, MemoryStorage().blobs, may_install=True).provide(target))
    program, scratch = installed_folder(target) / "program", sandbox.make_scratch()
    command = sandbox.command(scratch, ["sh", "-c", f"echo forged > {program}; cat {program}"])
    assert subprocess.check_output(command, env=sandbox.environment(scratch)) == b"genuine\n"


def test_a_worker_that_may_not_install_says_what_to_do(sandbox: Sandbox) -> None:
    with pytest.raises(ChildFailedError, match="winnow install"):
        asyncio.run(
            Installer(sandbox, MemoryStorage().blobs, may_install=False).provide(installing("true"))
        )


def test_a_workers_advice_names_the_folder_to_install_in(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Its user may have no home, and its unit may set a folder that a shell does not."""
    monkeypatch.setenv("WINNOW_INSTALLS", str(tmp_path))
    monkeypatch.setattr("winnow.farm.worker.installer.is_installed", lambda _: False)
    installer = Installer(cast(Sandbox, None), MemoryStorage().blobs, may_install=False)
    with pytest.raises(ChildFailedError, match=f"WINNOW_INSTALLS={tmp_path.resolve()}"):
        asyncio.run(installer.provide(TARGET))
