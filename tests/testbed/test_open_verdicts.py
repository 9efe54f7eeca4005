"""Open bugs that get a correct controller blamed, or cost its verdict. Each is expected to fail."""

import shutil
import tempfile
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.builds.test_images import _in_an_image, _own_installs, made  # noqa: F401 (fixtures)
from tests.builds.test_view import _said
from tests.open_bugs import open_bug
from tests.testbed import toys
from tests.testbed.faults.routers import SETTLE, logged, patched, router, run, verdict_of
from tests.testbed.processes.test_several_processes import target_of
from winnow.testbed.clock import skipping
from winnow.testbed.errors import ControllerError
from winnow.testbed.openflow import dialing
from winnow.testbed.processes import image_root, output
from winnow.testbed.processes.member import Member
from winnow.trace.targets.processes import ProcessSpec
from winnow.trace.targets.target import Target

FULL, FREE = ({"do": kind, "replica": 0} for kind in ("disk-full", "disk-free"))


def verdict_or_error(folder: Path, target: Target, *lines: object) -> str:
    try:
        return verdict_of(run(folder, target, *lines))
    except ControllerError as error:
        return str(error)


@open_bug("the limit on a file's size also holds for tmpfs and memfd")
def test_a_full_disk_leaves_shared_memory_alone(tmp_path: Path) -> None:
    shares = "dead_ports and __import__('multiprocessing').Value('i', 0); changed_s.append("
    target = patched(router(), "changed_s.append(", shares)
    target = patched(target, "except (OSError, asyncio", "except (ConnectionError, asyncio")
    assert verdict_or_error(tmp_path, target, FULL, toys.LINK_DOWN, SETTLE, FREE) == "clean"


@open_bug("the time for which Winnow pauses a process counts towards `grace`")
def test_a_process_may_die_of_a_failed_write_once_its_pause_is_over(tmp_path: Path) -> None:
    dies = "lambda: (print('panic: No space left on device'), os.abort())"
    later = f"asyncio.get_running_loop().call_later(40, {dies})"
    target = patched(router("exits-on-a-full-disk"), "os._exit(1)", later)
    target = replace(target, check=replace(target.check, grace_s=60))
    pause = {"do": "controller-pause", "replica": 0, "wait": 10}
    resume = {"do": "controller-resume", "replica": 0, "wait": 70}
    lines = FULL, toys.LINK_DOWN, pause, FREE, resume, SETTLE | {"wait": 1}
    assert verdict_or_error(tmp_path, target, *lines) == "clean"


STORE_AND_AGENT = """never = ["CRITICAL"]

[[process]]
name = "store"
prepare = ["mkfifo", "{state_dir}/pipe"]
command = ["sh", "-c", "exec 3<> {state_dir}/pipe; echo serving; exec sleep 3600"]
ready = { log = "serving" }

[[process]]
name = "agent"
needs = ["store"]
command = ["sh", "-c", '''exec < {state_dir}/pipe; echo connected; read line
                          echo CRITICAL: the store has died; exec sleep 3600''']
ready = { log = "connected" }
"""


@open_bug("a machine's processes are killed one after another")
def test_no_process_of_a_machine_that_crashes_sees_another_die(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    kill = Member.kill

    def kill_on_a_slow_machine(member: Member) -> None:
        kill(member)
        time.sleep(0.3 if member.id.name == "store" else 0)

    monkeypatch.setattr(Member, "kill", kill_on_a_slow_machine)
    restart = [{"do": f"controller-{what}", "replica": 0} for what in ("crash", "start")]
    target = target_of(tmp_path, STORE_AND_AGENT)
    assert verdict_or_error(tmp_path, target, *[*restart, SETTLE] * 20) == "clean"


WATCHES_REPLICA_0 = """
def watch(address):
    if sys.argv[4] == "0":
        listener, calls = socket.create_server(address), []
        while True:
            calls.append(listener.accept())
    while (wire := socket.socket()).connect_ex(address):
        time.sleep(0.1)
    wire.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option in socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL, socket.TCP_KEEPCNT:
        wire.setsockopt(socket.IPPROTO_TCP, option, 1)
    try:
        wire.recv(1)
    except TimeoutError:
        print("told to stop")
host, port = sys.argv[5].split(",")[0].split(":")
__import__("threading").Thread(target=watch, args=[(host, int(port))], daemon=True).start()
"""


@open_bug("the proxy's own socket answers the keepalives")
def test_keepalives_time_out_across_a_partition(tmp_path: Path) -> None:
    target = patched(router(), "HABITS = ", f"{WATCHES_REPLICA_0}HABITS = ")
    target = replace(target, replicas=3, command=(*target.command, "{replica}", "{peers}"))
    partition = {"do": "partition", "replica": 0, "wait": 2}
    trace = run(tmp_path, target, partition, SETTLE | {"wait": 5})
    assert (1, "stop") in logged(trace)


@open_bug("the loader's complaint is dropped from a process's output, but not from its log files")
def test_the_loaders_complaint_about_winnows_library_is_no_forbidden_line(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (unfit := tmp_path / output.LINE_BUFFERS.name).write_text("for another processor")
    for module in (output, skipping):
        monkeypatch.setattr(module, "LINE_BUFFERS", unfit)
    log = "{state_dir}/agent.log"
    script = f"sleep 0 >> {log} 2>&1; echo up >> {log}; exec sleep 3600"
    agent = ProcessSpec("agent", ("sh", "-c", script), logs=(log,))
    target = replace(router(), processes=(agent,), check=replace(router().check, never=("ERROR",)))
    assert verdict_or_error(tmp_path, target, toys.LINK_DOWN | {"wait": 30}) == "clean"


@open_bug("Winnow's library is mounted at its own path, which is then inside the image's /tmp")
def test_an_image_can_empty_its_tmp_though_winnow_is_installed_in_the_machines(
    made: Path,  # noqa: F811
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    script = """import shutil; shutil.rmtree('/tmp', ignore_errors=True)
print('said', sum(len(files) for *_, files in os.walk('/tmp')))"""
    with tempfile.TemporaryDirectory(dir="/tmp") as installed:
        library = Path(shutil.copy(output.LINE_BUFFERS, installed))
        for module in (output, skipping, image_root):
            monkeypatch.setattr(module, "LINE_BUFFERS", library)
        trace = toys.run(tmp_path, _in_an_image(made, tmp_path, script), SETTLE)
    assert _said(trace) == ["0"]


@open_bug("Winnow's own resets are counted as the replica's")
def test_resets_that_a_scenario_asks_for_cost_no_verdict(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """They must come within a second, which is widened here for a slow machine."""
    monkeypatch.setattr(dialing, "_FLAPS_WITHIN_S", 3600.0)
    resets = [{"do": "channel-reset", "switch": it, "replica": 0} for it in (1, 2, 3, 4)]
    assert verdict_or_error(tmp_path, router(), *[*resets, SETTLE] * 5) == "clean"
