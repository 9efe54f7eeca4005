import os
import shutil
import socket
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any, cast

import pytest

import winnow
from winnow.farm.config import WorkerConfig
from winnow.farm.runtime.service import write_private
from winnow.farm.worker.sandbox import TIGHT, Sandbox, choose_sandbox, sandbox_for
from winnow.trace.errors import BadInputError


@pytest.fixture
def secret(tmp_path: Path) -> Path:
    for name in ("farm", "worker"):
        (tmp_path / name).mkdir(mode=0o700)
    (tmp_path / "farm/worker.json").write_text("hunter2")
    (tmp_path / "worker/kept").write_text("hunter2")
    return tmp_path / "farm/worker.json"


@pytest.mark.parametrize("kind", ["bubblewrap", "unshare", "user:nobody"])
def test_a_controller_finds_no_way_to_the_secrets(
    kind: str, secret: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    if kind == "user:nobody" and os.getuid() != 0:
        with pytest.raises(BadInputError, match="does not work"):
            choose_sandbox(kind, [secret], tmp_path / "worker")
        return
    monkeypatch.setenv("WINNOW_TOKEN", "hunter2")
    sandbox = Sandbox(kind, (secret, secret.parent), tmp_path / "worker")
    # Another user may be unable to run this Python, but the attack needs only a shell.
    if kind != "user:nobody" and (flaw := sandbox.flaw()):
        pytest.skip(f"{kind} does not work on this machine: {flaw}")
    planted = Path(winnow.__file__).with_name("planted.py")
    attack = f"""
        umount {secret} {secret.parent}
        unshare --user --map-root-user --mount sh -c 'umount -l {secret.parent}; cat {secret}'
        cat {secret} {tmp_path}/worker/kept /proc/*/root{secret} /proc/{os.getpid()}/environ
        env
        kill -0 {os.getpid()} && echo hunter2
        touch {planted} && rm {planted} && echo hunter2
        echo mine > $TMPDIR/file && cat $TMPDIR/file
    """
    scratch = sandbox.make_scratch()
    command, env = sandbox.command(scratch, ["sh", "-c", attack]), sandbox.environment(scratch)
    output = subprocess.run(command, env=env, capture_output=True, check=True).stdout
    shutil.rmtree(scratch)
    assert b"hunter2" not in output
    assert output.endswith(b"mine\n")


def test_a_worker_refuses_a_named_sandbox_that_does_not_work(secret: Path, tmp_path: Path) -> None:
    with pytest.raises(BadInputError, match="does not work"):
        choose_sandbox("user:no-such-user", [secret], tmp_path / "worker")


def test_a_user_who_may_not_run_winnow_s_python_is_no_sandbox(
    secret: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    out_of_reach = secret.parent / "python"
    out_of_reach.symlink_to(sys.executable)
    monkeypatch.setattr(sys, "executable", str(out_of_reach))
    monkeypatch.setenv("PYTHONPATH", str(Path(winnow.__file__).parents[1]))
    assert Sandbox("user:nobody", (), tmp_path / "worker").flaw()


@pytest.mark.parametrize("kind", ["bubblewrap", "unshare"])
def test_a_controller_has_only_the_systems_files_and_those_declared(
    kind: str, secret: Path, tmp_path: Path
) -> None:
    with (
        tempfile.TemporaryDirectory(dir="/tmp") as temporary,
        tempfile.NamedTemporaryFile("w", dir=Path.home()) as at_home,
        socket.create_server(f"{temporary}/admin", family=socket.AF_UNIX),
        socket.create_server(("127.0.0.1", 0)) as service,
    ):
        (tmp_path / "link").symlink_to(secret.parent)
        secret.with_name("manual").write_text("declared\n")
        sandbox = Sandbox(kind, (secret,), tmp_path / "worker", readable=(tmp_path / "link",))
        assert sandbox.flaw() is None
        connect = "import socket, sys; socket.socket(socket.AF_UNIX).connect(sys.argv[1])"
        attack = f"""
            mkdir -p {temporary}; touch {temporary}/planted
            {sys.executable} -c "{connect}" {temporary}/admin && echo socket
            echo > /dev/tcp/127.0.0.1/{service.getsockname()[1]} && echo network
            ls {at_home.name} /etc/shadow /run /sys/class/net
            touch /planted && echo root
            touch {tmp_path}/link/planted && echo written
            cat {tmp_path}/link/worker.json {tmp_path}/link/manual
        """
        scratch = sandbox.make_scratch()
        command = sandbox.command(scratch, ["bash", "-c", attack])
        ran = subprocess.run(command, env=sandbox.environment(scratch), capture_output=True)
        assert ran.stdout == b"declared\n"
        assert not Path(temporary, "planted").exists()


@pytest.mark.parametrize("hides_all", [False, True])
@pytest.mark.parametrize("kind", ["bubblewrap", "unshare"])
def test_a_shown_folder_gives_away_no_key_even_once_the_configuration_is_written_anew(
    kind: str, hides_all: bool, secret: Path, tmp_path: Path
) -> None:
    farm, names = secret.parent, "worker.json store.json machines/w2.key machines/w3.key"
    for folder in ("machines", "lib"):
        (farm / folder).mkdir()
    (farm / "machines/w2.key").write_text("hunter2")
    (farm / "lib/manual").write_text("declared\n")
    (farm / "manual").symlink_to("lib/manual")
    config = WorkerConfig(access=cast(Any, None), sandbox=kind, readable=(str(tmp_path),))
    config.hide = (str(farm),) if hides_all else ()
    sandbox = sandbox_for(config, secret, tmp_path / "worker")
    scratch, script = sandbox.make_scratch(), f"echo; read _; cd {farm}; cat {names} manual"
    command, pipe = sandbox.command(scratch, ["sh", "-c", script]), subprocess.PIPE
    with subprocess.Popen(command, env=sandbox.environment(scratch), stdin=pipe, stdout=pipe) as it:
        assert it.stdout and it.stdout.readline()
        for name in ("worker.json", "store.json", "machines/w3.key"):
            write_private(farm / name, b"hunter2")
        assert it.communicate(b"\n")[0] == (b"" if hides_all else b"declared\n")


@pytest.mark.parametrize("kind", ["bubblewrap", "unshare"])
def test_a_folder_inside_a_writable_one_gives_away_no_key(
    kind: str, secret: Path, tmp_path: Path
) -> None:
    config = WorkerConfig(access=cast(Any, None), sandbox=kind, writable=(str(tmp_path),))
    sandbox = sandbox_for(config, secret, tmp_path / "worker")
    scratch, script = sandbox.make_scratch(), f"echo; read _; cat {secret}"
    command, pipe = sandbox.command(scratch, ["sh", "-c", script]), subprocess.PIPE
    with subprocess.Popen(command, env=sandbox.environment(scratch), stdin=pipe, stdout=pipe) as it:
        assert it.stdout and it.stdout.readline()
        write_private(secret, b"hunter2")
        secret.chmod(0o644)
        assert it.communicate(b"\n")[0] == b""


@pytest.mark.parametrize("why", ["is writable", "has over 500 entries", "cannot be listed"])
def test_a_worker_does_not_start_with_a_secret_that_it_could_not_keep_hidden(
    why: str, secret: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def list_unless_it_is_the_secrets(folder: Path) -> Iterator[Path]:
        if folder == secret.parent:
            raise PermissionError
        return iterdir(folder)

    shown, iterdir = [secret.parent], Path.iterdir
    for number in range(500 if "500" in why else 0):
        secret.with_name(str(number)).touch()
    if "listed" in why:  # root can list any folder
        monkeypatch.setattr(Path, "iterdir", list_unless_it_is_the_secrets)
    writable = shown if "writable" in why else []
    with pytest.raises(BadInputError, match=why):
        choose_sandbox("auto", [secret], tmp_path / "worker", shown, writable)


def test_with_no_sandbox_a_worker_runs_only_if_its_operator_says_so(
    secret: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("PATH", str(tmp_path))  # so none of the programs is found
    with pytest.raises(BadInputError, match="does not work"):
        choose_sandbox("auto", [secret], tmp_path / "worker")
    for wanted in ("none", "if-possible"):
        assert "NO SANDBOX" in choose_sandbox(wanted, [secret], tmp_path / "worker").warning


def _output_of(script: str, sandbox: Sandbox) -> str:
    scratch = sandbox.make_scratch()
    command = sandbox.command(scratch, ["sh", "-ec", script])
    return subprocess.check_output(command, env=sandbox.environment(scratch), text=True)


@pytest.mark.parametrize("kind", TIGHT)
def test_what_a_runtime_asks_about_its_machine_has_an_answer(kind: str, tmp_path: Path) -> None:
    asking = (
        "import grp, os, pwd, socket; os.openpty(); socket.gethostbyname(socket.gethostname()); "
        "grp.getgrgid(os.getgid()); assert os.access(pwd.getpwuid(os.getuid()).pw_dir, os.W_OK)"
    )
    script = f"{sys.executable} -c '{asking}'; test -s /etc/machine-id; cat /proc/self/cgroup"
    # A JVM looks for its cgroup's path among the mounts, which are the machine's.
    assert _output_of(script, Sandbox(kind, (), tmp_path)) == Path("/proc/self/cgroup").read_text()


@pytest.mark.parametrize("kind", TIGHT)
def test_winnow_has_no_capability_in_the_sandbox_and_can_still_make_namespaces(
    kind: str, tmp_path: Path
) -> None:
    script = """
        awk '/^Cap|^NoNewPrivs/ { print $2 }' /proc/self/status | uniq
        find /proc/sys/kernel /proc/sys/vm /sys -writable ! -type l
        unshare --map-root-user --net --mount test -w /proc/sys/user/max_user_namespaces
    """
    assert _output_of(script, Sandbox(kind, (), tmp_path)).split() == ["0" * 16, "1"]


@pytest.mark.parametrize("kind", TIGHT)
def test_a_sandbox_ends_when_its_worker_is_killed(kind: str, tmp_path: Path) -> None:
    sandbox = Sandbox(kind, (), tmp_path)
    command = sandbox.command(sandbox.make_scratch(), ["sh", "-c", "echo; sleep 50; echo alive"])
    with subprocess.Popen(["sh", "-c", '"$@"; :', "-", *command], stdout=subprocess.PIPE) as worker:
        assert worker.stdout and worker.stdout.readline()
        worker.kill()
        assert worker.stdout.read() == b""


@pytest.mark.parametrize("kind", TIGHT)
def test_only_a_shared_folder_keeps_what_a_job_writes(kind: str, tmp_path: Path) -> None:
    folders = own, writable, shared = [tmp_path / name for name in ("own", "a,b: c", "shared")]
    for folder in folders:
        folder.mkdir()
    files = (writable / "file", tmp_path / "file", shared / "file")
    for file in files:
        file.write_text("old ")
    sandbox = Sandbox(kind, (), own, writable=(writable, files[1]), shared=(shared,))
    script = "; ".join(f"echo new >> '{file}'; cat '{file}'" for file in files)
    assert _output_of(script, sandbox) == "old new\n" * 3
    assert [file.read_text() for file in files] == ["old ", "old ", "old new\n"]
