"""What is shipped for operators, each checked by its own tool."""

import asyncio
import json
import os
import re
import shutil
import subprocess
import sys
import zipfile
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from bench.storage.rig import Rig, running_stores
from tests.docs.guides import mistakes_in
from tests.farm.operate.test_local import WINNOW
from winnow.cli.demo import _sample
from winnow.farm.operate.certificates import Authority
from winnow.farm.operate.configure import STORE_FILE, new_farm
from winnow.farm.operate.readiness import awaiting_a_restart
from winnow.farm.storage.access.calls import Report

TOP = Path(__file__).parents[2]
DEPLOY = TOP / "deploy"
OPERATORS_TOOLS = ("systemd-analyze", "ansible-playbook", "promtool")


def _run(*command: object, cwd: Path = DEPLOY) -> str:
    words = [str(word) for word in command]
    if words[0] in OPERATORS_TOOLS and not shutil.which(words[0]):
        pytest.skip(f"{words[0]} is not installed")
    done = subprocess.run(words, cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout + done.stderr


def test_systemd_accepts_the_units_and_their_commands_exist(tmp_path: Path) -> None:
    for unit in (DEPLOY / "systemd").iterdir():
        assert not list(mistakes_in(unit.read_text()))
        here = unit.read_text().replace("/opt/winnow/bin", str(Path(sys.executable).parent))
        (tmp_path / unit.name).write_text(here)
    assert "winnow" not in _run("systemd-analyze", "verify", *tmp_path.iterdir())


def test_ansible_accepts_the_playbook() -> None:
    _run("ansible-playbook", "--syntax-check", "-i", "ansible/inventory.ini", "ansible/farm.yml")
    assert not list(mistakes_in((DEPLOY / "ansible/farm.yml").read_text()))


def test_the_alerts_fire_when_they_should_and_name_real_metrics() -> None:
    _run("promtool", "check", "config", "--syntax-only", "prometheus/scrape.yml")
    _run("promtool", "test", "rules", "prometheus/alerts-test.yml")
    source = (TOP / "src/winnow/farm/frontend/api/metrics.py").read_text()
    rules = (DEPLOY / "prometheus/alerts.yml").read_text()
    for name in re.findall(r"\bwinnow_(\w+)", rules):
        assert re.search(rf'add\("{name}"', source), name


def test_the_demo_finds_its_controller_in_a_checkout_too() -> None:
    assert _sample().samefile(TOP / "targets/kestrel/target.toml")


def test_the_demo_runs_from_the_wheel_in_any_folder(tmp_path: Path) -> None:
    source = tmp_path / "source"
    for part in ("src", "targets/kestrel", "targets/frr"):
        shutil.copytree(
            TOP / part,
            source / part,
            ignore=shutil.ignore_patterns("*.egg-info", "timekeeper", "*.so"),
        )
    for name in ("pyproject.toml", "setup.py", "README.md", "LICENSE"):
        shutil.copy(TOP / name, source)
    pip = (sys.executable, "-m", "pip", "--quiet")
    _run(*pip, "wheel", "--no-deps", "--no-build-isolation", "-w", tmp_path, source)
    (wheel,) = tmp_path.glob("*.whl")
    shutil.rmtree(source)
    assert any(name.endswith("farm.html") for name in zipfile.ZipFile(wheel).namelist())

    # A new environment has the wheel. Only the libraries are borrowed from this one.
    venv = tmp_path / "venv"
    _run(sys.executable, "-m", "venv", "--without-pip", venv)
    _run(*pip, "--python", venv / "bin/python", "install", "--no-deps", "--no-index", wheel)
    assert wheel.name.endswith("-py3-none-linux_x86_64.whl")
    assert os.access(next(venv.rglob("timekeeper")), os.X_OK)
    assert [each.name for each in venv.rglob("*.so")] == ["line_buffers.so"]
    libraries = [path for path in sys.path if "site" in Path(path).name]
    (next(venv.glob("lib/*/site-packages")) / "libraries.pth").write_text("\n".join(libraries))
    shutil.copy(Path(sys.executable).with_name("nats-server"), venv / "bin")
    where = _run(venv / "bin/python", "-c", "import winnow; print(winnow.__file__)", cwd=tmp_path)
    assert where.startswith(str(venv))

    _run(venv / "bin/winnow", "init", "--example", "frr", cwd=tmp_path)
    copied = {each.name: each.read_text() for each in (tmp_path / "targets/frr").iterdir()}
    assert copied == {each.name: each.read_text() for each in (TOP / "targets/frr").iterdir()}

    command = [str(venv / "bin/winnow"), "demo", "--json"]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    shown = json.loads(done.stdout)
    assert shown["bugs"]
    assert all("<html" in Path(page).read_text() for page in shown["pages"])


def test_the_playbook_stops_at_once_for_a_store_that_its_inventory_lacks(tmp_path: Path) -> None:
    new_farm([f"s{number}" for number in range(1, 7)], ["s1"]).save(tmp_path)
    command = ["ansible-playbook", "-i", str(tmp_path / "hosts"), "-t", "inventory", "-c", "local"]
    command += ["-e", f"winnow_config={tmp_path}", "-e", "ansible_become=false", "--limit", "s1"]
    for last in (5, 6):
        (tmp_path / "hosts").write_text(f"[stores]\ns[1:{last}]\n[coordinators]\n[workers]\n")
        done = subprocess.run(
            [*command, DEPLOY / "ansible/farm.yml"], stdin=subprocess.DEVNULL, capture_output=True
        )
        assert (done.returncode != 0, b"Add s6 to [stores]" in done.stdout) == (last == 5,) * 2


@pytest.mark.parametrize("change", ["nothing", "secrets", "authority"])
def test_the_playbook_stops_for_new_secrets_before_it_changes_anything(
    tmp_path: Path, change: str
) -> None:
    farm = new_farm()
    farm.save(tmp_path / "etc/winnow")
    if change == "secrets":
        farm.renew_secrets()
    elif change == "authority":
        farm.issue_certificates(Authority.new())
    farm.save(tmp_path)
    text = (DEPLOY / "ansible/farm.yml").read_text().partition("Make it the current version")[0]
    tasks = re.split(r"(?=^    - name: )", text.replace("/etc/", f"{tmp_path}/etc/"), flags=re.M)
    checks = "".join(task for task in tasks if re.match(".*secrets", task))
    (tmp_path / "play.yml").write_text(
        f"- hosts: localhost\n  gather_facts: false\n  tasks:\n{checks}"
    )
    facts = json.dumps({"roles_here": ["store"], "winnow_config": str(tmp_path)})
    command = ["ansible-playbook", "-e", facts, str(tmp_path / "play.yml")]
    done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    assert (done.returncode != 0, "all_at_once=true" in done.stdout) == (change != "nothing",) * 2
    assert farm.store.access.ledger_secret not in done.stdout


def test_a_playbook_that_was_interrupted_still_restarts_the_nodes_when_it_is_run_again(
    tmp_path: Path,
) -> None:
    """Only the tasks that switch the release and that mark the units are run, in a folder."""
    text = (DEPLOY / "ansible/farm.yml").read_text()
    for folder in ("opt", "etc", "run"):
        text = text.replace(f"/{folder}/", f"{tmp_path}/{folder}/")
    for folder in ("opt/old", "opt/new", "etc/winnow", "run"):
        (tmp_path / folder).mkdir(parents=True)
    tasks = re.split(r"(?=^    - name: )", text, flags=re.MULTILINE)
    switching = [task for task in tasks if "register: program" in task]
    marking = [task for task in tasks if re.match(r".*([Mm]ark)", task)]
    mark = tmp_path / "run/winnow-workers.outdated"

    def is_marked_after(release: str, some: list[str]) -> bool:
        mark.unlink(missing_ok=True)
        facts = {"release": f"{tmp_path}/opt/{release}", "worker_units": ["winnow-workers"]}
        facts |= {"store_units": [], "coordinator_units": []}
        unchanged = {name: {"changed": False} for name in ("secrets", "key", "units")}
        play = "- hosts: localhost\n  gather_facts: false\n  tasks:\n" + "".join(some)
        (tmp_path / "play.yml").write_text(play)
        _run("ansible-playbook", "-e", json.dumps(facts | unchanged), tmp_path / "play.yml")
        return mark.exists()

    assert is_marked_after("old", switching + marking)
    assert not is_marked_after("new", switching)
    assert is_marked_after("new", switching + marking)
    assert not is_marked_after("new", switching + marking)


@pytest.mark.parametrize("is_up", [False, True])
def test_the_playbook_restarts_no_coordinator_while_another_is_down(
    tmp_path: Path, is_up: bool
) -> None:
    """The first is as an earlier run has left it, and the second is still to be restarted."""
    text = (DEPLOY / "ansible/farm.yml").read_text()
    plays = [it for it in re.split(r"(?=^- name: )", text, flags=re.M) if "s: coordinators\n" in it]
    (tmp_path / "play.yml").write_text(
        re.sub(r"sleep \d+", "true", "".join(plays))
        .replace("/run/", f"{tmp_path}/")
        .replace("systemctl restart ", f"touch {tmp_path}/restarted-")
        .replace("systemctl show --value --property MainPID ", f"cat {tmp_path}/")
    )
    for name, pid in (("c1", os.getpid() if is_up else 0), ("c2", os.getpid())):
        (tmp_path / name).write_text(str(pid))
    (tmp_path / "c2.outdated").touch()
    facts = {"coordinator_units": ["{{ inventory_hostname }}"], "ansible_become": False}
    (tmp_path / "hosts").write_text("[coordinators]\nc1\nc2\n")
    command = [
        "ansible-playbook",
        "-i",
        "hosts",
        "-c",
        "local",
        "-e",
        json.dumps(facts),
        "play.yml",
    ]
    done = subprocess.run(command, cwd=tmp_path, stdin=subprocess.DEVNULL, capture_output=True)
    assert (done.returncode == 0, (tmp_path / "restarted-c2").exists()) == (is_up, is_up)


async def restart_by_the_playbook(rig: Rig, folder: Path, *names: str) -> None:
    """The task that restarts a store is run on real stores. Its `systemctl` asks this test."""
    text = (DEPLOY / "ansible/farm.yml").read_text()
    (task,) = re.findall(r"^    - name: Restart it once all.*?\n\n", text, re.MULTILINE | re.DOTALL)
    asked = folder / "asked"
    for there, here in {
        "/opt/winnow/bin": Path(sys.executable).parent,
        "/etc/winnow/store.json": rig.farm.config_folder / STORE_FILE,
        "/run": folder,
        "3600": 90,
        "systemctl restart {{ item }}": f"touch {asked}; while ls {asked}; do sleep 1; done",
    }.items():
        task = task.replace(there, str(here))
    play = folder / "play.yml"
    play.write_text(f"- hosts: localhost\n  gather_facts: false\n  tasks:\n{task}")
    for name in names:
        (mark := folder / f"{name}.outdated").touch()
        command = ("ansible-playbook", "-e", json.dumps({"store_units": [name]}), play)
        playing = asyncio.create_task(asyncio.to_thread(_run, *command))
        while not playing.done():
            if asked.exists():
                await rig.stop(name)
                rig.start(name)
                asked.unlink()
            await asyncio.sleep(0.1)
        await playing
        assert not mark.exists()


@pytest.mark.anyio
async def test_the_playbook_restarts_the_stores_after_one_has_moved(tmp_path: Path) -> None:
    async with running_stores(tmp_path / "farm") as rig:
        await rig.kill("store1")
        rig.wipe("store1")
        _run(
            WINNOW, "configure", "-o", rig.farm.config_folder, "--replace-store", "store1=127.0.0.2"
        )
        rig.start("store1")
        await rig.serving("store1")
        await restart_by_the_playbook(rig, tmp_path, "store4", "store5")
        await rig.whole(*rig.stores)


@pytest.mark.anyio
async def test_the_playbook_restarts_a_store_while_fewer_than_three_have_room(
    tmp_path: Path,
) -> None:
    async with running_stores(tmp_path / "farm") as rig:
        file = rig.farm.config_folder / STORE_FILE
        file.write_text(json.dumps(json.loads(file.read_text()) | {"reserve_bytes": 2**60}))
        for name in rig.stores[:-2]:
            await rig.stop(name)
            rig.start(name)
            await rig.serving(name)
        await rig.whole(*rig.stores)
        await restart_by_the_playbook(rig, tmp_path, rig.stores[-2])


@pytest.mark.parametrize(
    ("has_bucket", "state", "detail", "names"),
    [
        (True, "serving", "it can take no trace, since the bucket refuses", ["store3"]),
        (False, "serving", "it can take no trace, since the uploads do not end", None),
        (False, "serving", "it lacks 7 of its blobs", None),
        (True, "serving", "its NATS server is behind", None),
        (True, "catching-up", "it can take no trace, since the bucket refuses", None),
    ],
)
def test_a_store_that_is_not_whole_holds_up_a_restart_unless_that_may_cure_it(
    has_bucket: bool, state: Any, detail: str, names: list[str] | None
) -> None:
    access = replace(new_farm().store.access, has_bucket=has_bucket)
    reports = {
        each.name: Report(each.name, "serving", in_touch=True, is_whole=True)
        for each in access.stores
    }
    reports["store3"] = Report("store3", state, detail, in_touch=True)
    assert awaiting_a_restart(access, reports) == names
    del reports["store1"]
    assert awaiting_a_restart(access, reports) is None
