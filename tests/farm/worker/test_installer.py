import asyncio
import os
import socket
import subprocess
from dataclasses import replace
from pathlib import Path
from typing import cast

import pytest

from tests.farm.storage.access.memory import MemoryStorage
from winnow.builds import bundles, layers
from winnow.builds.store import INSTALLS_VARIABLE, installs_folder
from winnow.farm.config import JobLimits
from winnow.farm.worker.child_handle import ChildFailedError
from winnow.farm.worker.installer import Installer
from winnow.farm.worker.sandbox import Sandbox
from winnow.testbed.processes.installs import install, installed_folder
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
    sandbox = replace(sandbox, layers=(installed_folder(target),))
    command = sandbox.command(scratch, ["sh", "-c", f"echo forged > {program}; cat {program}"])
    assert subprocess.check_output(command, env=sandbox.environment(scratch)) == b"genuine\n"


@pytest.mark.parametrize("is_in_a_shown_folder", [False, True])
def test_neither_an_install_nor_a_controller_can_read_another_build(
    sandbox: Sandbox, tmp_path: Path, is_in_a_shown_folder: bool
) -> None:
    sandbox = replace(sandbox, readable=(tmp_path,) if is_in_a_shown_folder else ())
    worker = Installer(sandbox, MemoryStorage().blobs, may_install=True)
    read_all = "find $WINNOW_INSTALLS -type f | xargs -r cat"
    asyncio.run(worker.provide(installing("echo theirs > {installed}/program")))
    own = installing(f'seen=$({read_all}); echo "ours$seen" > {{installed}}/program')
    asyncio.run(worker.provide(own))
    scratch = sandbox.make_scratch()
    command = replace(sandbox, layers=worker.layers).command(scratch, ["sh", "-c", read_all])
    assert subprocess.check_output(command, env=sandbox.environment(scratch)) == b"ours\n"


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
    installer = Installer(cast(Sandbox, None), MemoryStorage().blobs, may_install=False)
    with pytest.raises(ChildFailedError, match=f"WINNOW_INSTALLS={tmp_path.resolve()}"):
        asyncio.run(installer.provide(installing("true")))


@pytest.fixture
def bundled(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> tuple[Target, Path, MemoryStorage]:
    """A target, the program in its unpacked bundle, and stores that have the archive."""
    monkeypatch.setenv(INSTALLS_VARIABLE, str(tmp_path / "installs"))
    monkeypatch.setattr(layers, "READING_SHARE", 1e9)
    (tmp_path / "dist" / "bin").mkdir(parents=True)
    (tmp_path / "dist" / "bin" / "program").write_text("add")
    (tmp_path / "dist" / "link").symlink_to("/nowhere")
    bundle, storage = bundles.pack_bundle(tmp_path / "dist"), MemoryStorage()
    asyncio.run(storage.blobs.put(bundles.archive_of(bundle)))
    target = Target("example", ("true",), bundle=bundle)
    return target, bundles.unpacked_folder(bundle) / "bin" / "program", storage


def new_installer(storage: MemoryStorage, folder: Path) -> Installer:
    return Installer(Sandbox("bubblewrap", (), folder), storage.blobs, may_install=True)


@pytest.mark.parametrize("harm", ["flipped", "removed", "flipped, and never listed"])
def test_a_worker_mends_a_bundle_that_its_disk_has_damaged(
    bundled: tuple[Target, Path, MemoryStorage], tmp_path: Path, harm: str
) -> None:
    target, program, storage = bundled
    asyncio.run(new_installer(storage, tmp_path).provide(target))
    program.unlink() if harm == "removed" else program.write_text("aed")
    if "listed" in harm:
        program.parents[1].with_suffix(".hashes").unlink(missing_ok=True)
    asyncio.run(new_installer(storage, tmp_path).provide(target))
    assert program.read_text() == "add"


def test_a_worker_mends_a_program_that_has_lost_its_executable_bit(
    bundled: tuple[Target, Path, MemoryStorage], tmp_path: Path
) -> None:
    _, _, storage = bundled
    (tmp_path / "dist" / "bin" / "script").touch(mode=0o755)
    bundle = bundles.pack_bundle(tmp_path / "dist")
    asyncio.run(storage.blobs.put(bundles.archive_of(bundle)))
    target, worker = Target("example", ("true",), bundle=bundle), new_installer(storage, tmp_path)
    asyncio.run(worker.provide(target))
    (script := bundles.unpacked_folder(bundle) / "bin" / "script").chmod(0o644)
    with pytest.raises(OSError, match="damaged"):
        asyncio.run(worker.require_undamaged())
    assert script.stat().st_mode & 0o777 == 0o755


def test_no_worker_of_that_machine_hands_in_a_failure_of_the_damaged_copy(
    bundled: tuple[Target, Path, MemoryStorage], tmp_path: Path
) -> None:
    target, program, storage = bundled
    workers = [new_installer(storage, tmp_path) for _ in range(2)]

    async def story() -> None:
        for each in workers:
            await each.provide(target)
        program.parents[1].with_suffix(".hashes").write_text("only the list is damaged")
        program.with_name("added").touch()
        for each in workers:
            await each.require_undamaged()
        program.write_text("aed")
        for each in workers:
            with pytest.raises(OSError, match="damaged"):
                await each.require_undamaged()
            await each.provide(target)
            await each.require_undamaged()

    asyncio.run(story())


def test_a_damaged_file_that_an_install_command_made_is_mended_too(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv(INSTALLS_VARIABLE, str(tmp_path / "installs"))
    target = installing("echo add > {installed}/program")
    install(target)
    (installed_folder(target) / "program").write_text("aed\n")
    asyncio.run(new_installer(MemoryStorage(), tmp_path).provide(target))
    assert (installed_folder(target) / "program").read_text() == "add\n"


@pytest.fixture
def installed(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> tuple[Target, Path]:
    """A target whose install makes other files each time, and the folder of those."""
    monkeypatch.setenv(INSTALLS_VARIABLE, str(tmp_path / "installs"))
    target = installing(
        "cd {installed}; echo $RANDOM $RANDOM > program; chmod +x program; mkfifo pipe; "
        "ln -s /nowhere link; touch $'\\xff'; mkdir __pycache__; echo old > __pycache__/a.pyc"
    )
    install(target)
    return target, installed_folder(target)


@pytest.mark.parametrize("harm", ["flipped", "removed", "not executable", "flipped in a cache"])
def test_no_worker_hands_in_a_failure_of_a_damaged_install_however_lately_it_was_read(
    installed: tuple[Target, Path], tmp_path: Path, monkeypatch: pytest.MonkeyPatch, harm: str
) -> None:
    monkeypatch.setattr(layers, "READING_SHARE", 1e-9)
    target, folder = installed
    file = folder / ("__pycache__/a.pyc" if "cache" in harm else "program")
    text, before = file.read_text(), file.stat()
    sandbox = Sandbox("bubblewrap", (), tmp_path)
    workers = [Installer(sandbox, MemoryStorage().blobs, may_install=False) for _ in range(2)]
    for each in workers:
        asyncio.run(each.provide(target))
    if "flipped" in harm:
        file.write_text(f"?{text[1:]}")
        os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
    else:
        file.unlink() if harm == "removed" else file.chmod(0o644)
    for each in workers:
        with pytest.raises(OSError, match="damaged"):
            asyncio.run(each.require_undamaged())
        asyncio.run(each.provide(target))
        asyncio.run(each.require_undamaged())
    assert file.read_text() == text
    assert (file.stat().st_mode, file.stat().st_mtime_ns) == (before.st_mode, before.st_mtime_ns)
    assert len(list(folder.with_suffix(".damaged").iterdir())) == (harm != "removed")


@pytest.mark.parametrize("kind", ["bubblewrap", "user:me", "none"])
def test_a_controller_that_can_write_in_its_install_loses_no_failure_by_that(
    installed: tuple[Target, Path], tmp_path: Path, kind: str
) -> None:
    target, folder = installed
    sandbox = Sandbox(kind, (), tmp_path, shared=(folder,) if kind == "bubblewrap" else ())
    worker = Installer(sandbox, MemoryStorage().blobs, may_install=False)
    asyncio.run(worker.provide(target))
    (changed := folder / "program").write_text("new")
    os.utime(changed, (1, 1))
    (folder / "added").touch()
    asyncio.run(worker.require_undamaged())
    assert changed.read_text() == "new" and (folder / "added").exists()


@pytest.mark.parametrize("copy", ["missing", "junk", "flipped"])
def test_a_damaged_install_that_cannot_be_repaired_is_not_used(
    installed: tuple[Target, Path], tmp_path: Path, copy: str
) -> None:
    target, folder = installed
    worker = Installer(Sandbox("unshare", (), tmp_path), MemoryStorage().blobs, may_install=False)
    asyncio.run(worker.provide(target))
    data = (archive := folder.with_suffix(".tar.zst")).read_bytes()
    archive.write_bytes(data[:-1] + bytes([data[-1] ^ 1]) if copy == "flipped" else b"junk")
    if copy == "missing":
        archive.unlink()
    (folder / "program").write_text("new")
    with pytest.raises(OSError, match="damaged"):
        asyncio.run(worker.require_undamaged())
    with pytest.raises(ChildFailedError, match="winnow install"):
        asyncio.run(worker.provide(target))
    install(target)
    asyncio.run(worker.provide(target))
    assert (folder / "program").read_text() != "new"


@pytest.mark.parametrize("trouble", ["cannot be made", "has a bad checksum"])
def test_a_sound_install_is_used_whatever_is_wrong_with_its_copy(
    installed: tuple[Target, Path], tmp_path: Path, trouble: str
) -> None:
    target, folder = installed
    copy = folder.with_suffix(".tar.zst")
    if trouble == "cannot be made":  # as in a read-only folder, which would not stop root
        copy.unlink()
        copy.mkdir()
    else:
        data = bytearray(copy.read_bytes())
        data[-1] ^= 1
        copy.write_bytes(data)
    worker = new_installer(MemoryStorage(), tmp_path)
    asyncio.run(worker.provide(target))
    asyncio.run(worker.require_undamaged())


def test_a_damaged_install_is_mended_where_there_is_no_sandbox_too(
    installed: tuple[Target, Path], tmp_path: Path
) -> None:
    target, folder = installed
    (folder / "program").write_text("aed")
    asyncio.run(
        Installer(Sandbox("none", (), tmp_path), MemoryStorage().blobs, True).provide(target)
    )
    assert (folder / "program").read_text() != "aed"


@pytest.mark.parametrize("case", ["a link", "writable", "of an earlier release", "lately read"])
def test_a_damaged_install_is_mended_before_any_task_of_a_worker_with_a_sandbox(
    installed: tuple[Target, Path], tmp_path: Path, monkeypatch: pytest.MonkeyPatch, case: str
) -> None:
    target, folder = installed
    sandbox = Sandbox("bubblewrap", (), tmp_path, writable=(folder,) if case == "writable" else ())
    worker = Installer(sandbox, MemoryStorage().blobs, may_install=True)
    if case == "of an earlier release":
        for suffix in (".tar.zst", ".hashes", ".checked"):
            folder.with_suffix(suffix).unlink()
    elif case == "lately read":
        monkeypatch.setattr(layers, "READING_SHARE", 1e-9)
        asyncio.run(worker.provide(target))
    if case == "a link":
        (folder / "link").unlink()
        (folder / "link").symlink_to("/nowhese")
    else:
        (folder / "program").write_text("aed")
    asyncio.run(worker.provide(target))
    assert (folder / "program").read_text() != "aed"
    assert (folder / "link").readlink() == Path("/nowhere")


def test_an_install_that_runs_out_of_room_is_the_workers_failure(sandbox: Sandbox) -> None:
    def provide(script: str, enough_bytes: int) -> None:
        limited = replace(sandbox, limits=JobLimits(disk_bytes=enough_bytes))
        installer = Installer(limited, MemoryStorage().blobs, may_install=True)
        asyncio.run(installer.provide(installing(script)))

    with pytest.raises(OSError, match="has no room"):
        provide("echo a line > /dev/full", 2**60)
    for script, enough_bytes in (("echo a line > /dev/full", 2**20), ("false", 2**60)):
        with pytest.raises(ChildFailedError):
            provide(script, enough_bytes)
