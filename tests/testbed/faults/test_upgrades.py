"""The inputs `controller-stop` and `controller-upgrade`, and the option `--upgrade-from`."""

import json
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from tests.testbed.faults.routers import (
    SETTLE,
    logged,
    patched,
    router,
    run,
    target_file,
    verdict_of,
)
from winnow.cli.options import load_target_with
from winnow.fixes.comparable import comparable_build
from winnow.fuzz.drawing import usable_weights
from winnow.fuzz.fuzzer import Fuzzer
from winnow.replay.driver import Replayer
from winnow.testbed.errors import ControllerError
from winnow.trace.errors import BadInputError
from winnow.trace.events import Input
from winnow.trace.targets.build import build_of
from winnow.trace.targets.processes import ProcessSpec
from winnow.trace.targets.target import Target, TargetFile
from winnow.trace.targets.upgrades import upgraded_from
from winnow.trace.topologies.topology_file import load_topology

STOP, START, UPGRADE = (
    {"do": f"controller-{it}", "replica": 0} for it in ("stop", "start", "upgrade")
)
OLD = router("old-format", version="old")


def test_a_replica_that_is_stopped_hears_of_it_and_has_not_crashed(tmp_path: Path) -> None:
    trace = run(tmp_path, router(), STOP, START, STOP, START)
    assert verdict_of(trace) == "clean"
    assert logged(trace)[:2] == [(0, "new"), (0, "stop")]


def test_a_replica_that_ignores_the_order_to_stop_is_killed_after_grace(tmp_path: Path) -> None:
    trace = run(tmp_path, router("ignores-sigterm"), STOP, START)
    assert (verdict_of(trace), logged(trace)) == ("clean", [(0, "new"), (0, "stop"), (0, "new")])
    assert next(each for each in trace.records if isinstance(each, Input)).took_us >= 2e6


def test_replicas_begin_as_the_old_build_and_keep_their_build_over_a_crash(tmp_path: Path) -> None:
    target = upgraded_from(replace(OLD, replicas=2), replace(router(), replicas=2))
    restarts = (
        {"do": f"controller-{step}", "replica": replica}
        for replica in (0, 1)
        for step in ("crash", "start")
    )
    trace = run(tmp_path, target, UPGRADE, SETTLE, *restarts)
    assert verdict_of(trace) == "clean"
    lives = [[word for replica, word in logged(trace) if replica == each] for each in (0, 1)]
    assert lives == [["old", "stop", "new", "new"], ["old", "old"]]


def test_each_build_has_its_own_install_and_the_old_one_prepares(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("WINNOW_INSTALLS", str(tmp_path / "installs"))
    script = 'echo started as $(cat {state_dir}/version {installed}/version); exec "$@"'
    old, new = (
        replace(
            each,
            install=("cp", "{here}/version", "{installed}"),
            prepare=("cp", "{here}/version", "{state_dir}"),
            command=("sh", "-c", script, "sh", *each.command),
        )
        for each in (OLD, router())
    )
    words = [word for _, word in logged(run(tmp_path, upgraded_from(old, new), UPGRADE))]
    assert words == ["oldold", "old", "stop", "oldnew", "new"]


def test_a_fix_of_an_upgrade_is_replayed_from_the_recorded_old_build(tmp_path: Path) -> None:
    trace = run(tmp_path, upgraded_from(OLD, router("rejects-old-format")), UPGRADE)
    assert verdict_of(trace) == "crash"
    for habits, outcome in (("rejects-old-format again", "reproduced"), ("", "missed")):
        build = comparable_build(trace.header.target, router(habits))
        assert Replayer(trace, build).attempt().outcome == outcome


@pytest.mark.parametrize(("habit", "verdict"), [("wipes-as-it-stops", "hitless"), ("", "clean")])
def test_an_upgrade_is_hitless_only_if_the_tables_outlast_it(
    tmp_path: Path, habit: str, verdict: str
) -> None:
    target = upgraded_from(router(habit), router("starts-slowly", outage_s=0.5))
    assert verdict_of(run(tmp_path, target, UPGRADE)) == verdict


def test_the_old_build_is_no_part_of_the_new_builds_identity() -> None:
    assert build_of(upgraded_from(OLD, router())) == build_of(router())


def test_the_fuzzer_upgrades_only_a_target_that_has_an_old_build() -> None:
    ring = load_topology("ring:4")
    assert "controller-upgrade" not in usable_weights(router(), ring)
    assert "controller-upgrade" in usable_weights(upgraded_from(OLD, router()), ring)


def test_most_upgrades_have_a_burst_of_their_own_and_some_meet_other_faults() -> None:
    fuzzer = Fuzzer(1, load_topology("ring:4"), upgraded_from(OLD, router()))
    bursts = ([line.do for line in fuzzer.next_burst()] for _ in range(1500))
    are_alone = [len(burst) == 2 for burst in bursts if "controller-upgrade" in burst]
    assert len(are_alone) > sum(are_alone) > len(are_alone) / 2


def test_fuzzing_from_an_old_build_finds_what_only_an_upgrade_breaks(tmp_path: Path) -> None:
    old = target_file(tmp_path / "old", "old-format")
    new = target_file(tmp_path / "new", "rejects-old-format")
    words = f"-m winnow fuzz {new} --upgrade-from {old} -t tree:3 --seed 1 --json".split()
    done = subprocess.run([sys.executable, *words], capture_output=True, check=False)
    assert "unknown format" in json.loads(done.stdout)["violation"]["text"]


def test_an_old_build_with_other_replicas_is_refused(tmp_path: Path) -> None:
    (tmp_path / "old.toml").write_text('command = ["x"]\nreplicas = 3')
    with pytest.raises(BadInputError, match=r"--upgrade-from .*different replicas and machines"):
        load_target_with(target_file(tmp_path / "new"), None, old=tmp_path / "old.toml")


def _both_builds(start: str, **settings: Any) -> Target:
    old, new = (
        replace(patched(each, "HABITS = ", f"{start}\nHABITS = "), **settings)
        for each in (router(version="old"), router())
    )
    return upgraded_from(old, new)


def test_a_file_that_the_old_build_has_removed_is_gone_for_the_new_one(tmp_path: Path) -> None:
    binds = """control = socket.create_server(name := sys.argv[1], family=socket.AF_UNIX)
os._exit = lambda status, leave=os._exit: os.unlink(name) or leave(status)"""
    lines = UPGRADE, SETTLE, UPGRADE | {"replica": 1}
    assert verdict_of(run(tmp_path, _both_builds(binds, replicas=2), *lines)) == "clean"


def test_an_upgrade_does_not_read_the_old_builds_log_again(tmp_path: Path) -> None:
    target = _both_builds("sys.stdout = open('log', 'a', 1)", logs=("log",))
    assert logged(run(tmp_path, target, UPGRADE)) == [(0, "old"), (0, "stop"), (0, "new")]


def test_an_upgrade_does_not_pass_on_a_program_that_the_old_build_has_made(tmp_path: Path) -> None:
    target = _both_builds("", prepare=("cp", "/bin/true", "rule"))
    assert 'the program "rule" from the old one' in verdict_of(run(tmp_path, target, UPGRADE))


def test_the_old_build_is_not_blamed_for_a_file_that_a_command_gave_only_the_new(
    tmp_path: Path,
) -> None:
    reads = "signal.signal(signal.SIGHUP, lambda *_: os.path.exists('acl') or os._exit(1))"
    target = _both_builds(reads)
    write, reload, both = (
        {"do": "run", "replica": 0, "command": ["sh", "-c", script]}
        for script in ("touch acl", "kill -HUP {pid}", "touch acl; kill -HUP {pid}; sleep 1")
    )
    assert verdict_of(run(tmp_path, target, write, reload, UPGRADE)) == "clean"
    with pytest.raises(ControllerError, match='has written "acl"'):
        run(tmp_path, target, both, UPGRADE)
    new = upgraded_from(None, target)
    assert verdict_of(run(tmp_path, upgraded_from(new, new), both, UPGRADE)) == "clean"


def test_an_upgrade_passes_with_settings_that_are_written_as_a_script(tmp_path: Path) -> None:
    target = _both_builds("", prepare=("touch", "{state_dir}/settings.py"))
    assert verdict_of(run(tmp_path, target, UPGRADE)) == "clean"


_REPLACES = "Path(sys.argv[1]).touch(); os.replace(sys.argv[1], 'epoch')"
_WITH_NO_LINKS = [
    "import shutil; os.path.exists(it := sys.argv[1]) and shutil.rmtree(it); os.mkdir(it)",
    "os.open(sys.argv[1], os.O_CREAT | os.O_NOFOLLOW)",
    "os.path.islink(it := sys.argv[1]) and os._exit(1); open(it, 'w')",
]


@pytest.mark.parametrize("replicas", [1, 2])
@pytest.mark.parametrize("start", _WITH_NO_LINKS, ids=["a folder", "a file", "in silence"])
def test_a_replica_finds_its_own_files_and_no_links_after_an_upgrade(
    tmp_path: Path, start: str, replicas: int
) -> None:
    assert verdict_of(run(tmp_path, _both_builds(start, replicas=replicas), UPGRADE)) == "clean"


def test_only_the_build_that_saw_a_replaced_file_late_is_not_blamed(tmp_path: Path) -> None:
    reads = "signal.signal(signal.SIGHUP, lambda *_: open('epoch') and os._exit(1))"
    target = _both_builds(f"{_REPLACES}; {reads}", replicas=2)
    kill = {"do": "run", "replica": 1, "command": ["kill", "-HUP", "{pid}"]}
    with pytest.raises(ControllerError, match='has written "epoch"'):
        run(tmp_path, target, UPGRADE, SETTLE, kill)
    assert verdict_of(run(tmp_path, target, UPGRADE, SETTLE, kill | {"replica": 0})) == "crash"


def _sharing(new_does: str, old_expects: str) -> Target:
    at_news = "note_port(switch, body[8:])"
    old = patched(router(), at_news, f"{at_news}; assert {old_expects}")
    new = patched(router(), "HABITS = ", f"{new_does}; HABITS = ")
    old, new = (replace(each, replicas=2, prepare=("touch", "first")) for each in (old, new))
    return upgraded_from(old, new)


_MIXED = UPGRADE, SETTLE, {"do": "link-down", "a": 1, "b": 2}


def test_the_old_build_sees_a_file_that_the_new_one_has_just_made(tmp_path: Path) -> None:
    target = _sharing("Path('a').touch()", "os.access('a', 0)")
    assert verdict_of(run(tmp_path, target, *_MIXED)) == "clean"


def test_a_build_is_not_blamed_for_missing_a_file_that_has_come_and_gone_between_two_inputs(
    tmp_path: Path,
) -> None:
    target = _sharing("os.mkdir('lock'); os.rmdir('lock')", "False")
    with pytest.raises(ControllerError, match="did not see it at once"):
        run(tmp_path, target, *_MIXED)


@pytest.mark.parametrize(
    ("new_does", "old_expects"),
    [("Path('a').touch(); 1 / 0", "True"), ("open('first', 'a').write('a log')", "False")],
    ids=["of the build that has made it", "beside a file that has only grown"],
)
def test_a_file_excuses_no_crash_of_a_build_that_has_seen_it(
    tmp_path: Path, new_does: str, old_expects: str
) -> None:
    assert run(tmp_path, _sharing(new_does, old_expects), *_MIXED).summary.violation


def test_each_build_keeps_its_own_files_and_gets_what_is_made_beside_the_others(
    tmp_path: Path,
) -> None:
    old = replace(OLD, files=(*OLD.files, TargetFile("data/old", b"")))
    old = replace(old, prepare=("touch", "data/made"))
    new = patched(router(), "HABITS = ", "assert os.listdir('data') == ['made']; HABITS = ")
    assert verdict_of(run(tmp_path, upgraded_from(old, new), UPGRADE)) == "clean"


def test_a_file_that_an_upgraded_build_makes_gets_no_twin_in_its_folder(tmp_path: Path) -> None:
    counts = "Path('job').touch(); time.sleep(1); (_,) = Path().rglob('job')"
    assert verdict_of(run(tmp_path, _sharing(counts, "True"), *_MIXED)) == "clean"


def test_a_file_that_the_new_build_makes_and_removes_is_gone_for_the_old(tmp_path: Path) -> None:
    target = _sharing("Path('a').touch(); time.sleep(1); os.unlink('a')", "'a' not in os.listdir()")
    assert verdict_of(run(tmp_path, target, *_MIXED)) == "clean"


def test_the_new_build_can_remove_a_file_of_the_old_one_and_take_its_name(tmp_path: Path) -> None:
    target = _sharing("os.unlink('first'); time.sleep(1); os.mkdir('first')", "True")
    assert verdict_of(run(tmp_path, target, *_MIXED)) == "clean"


def test_a_file_of_the_old_builds_that_the_new_one_removes_is_gone_for_both(tmp_path: Path) -> None:
    target = _sharing("os.unlink('first')", "not os.access('first', 0)")
    assert verdict_of(run(tmp_path, target, *_MIXED)) == "clean"


def test_the_fuzzer_owes_an_upgrade_of_every_process() -> None:
    processes = ProcessSpec("controller", router().command), ProcessSpec("store", ("sleep", "999"))
    chassis = ProcessSpec("agent", ("sleep", "999"), on="chassis")
    build = replace(router(), command=(), processes=(*processes, chassis), replicas=3)
    target = upgraded_from(build := replace(build, machines={"chassis": 1}), build)
    for seed in range(40):
        lines = Fuzzer(seed, load_topology("ring:4"), target).owed_upgrade()
        upgraded = {it.process for it in lines if it.do == UPGRADE["do"] and it.replica != 3}
        assert None in upgraded or upgraded == {"controller", "store"}
