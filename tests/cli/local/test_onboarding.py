"""`winnow init` and `winnow check`, as a controller's author meets them."""

import json
import re
import shutil
from pathlib import Path

from tests.cli.test_commands import KESTREL, MUTE_CONTROLLER, as_json, winnow, write_target
from tests.night.toys import toy_target
from winnow.trace.targets.target_file import load_target


def test_a_sound_controller_is_ok_and_its_habits_are_told() -> None:
    result = as_json("check", KESTREL, "--topology", "leaf-spine:6")
    assert result["ok"] is True
    assert [replica["switches"] for replica in result["replicas"]] == [6, 6, 6]
    assert result["peer_messages"] and result["states"]["leader"]
    assert any("heartbeat" in name for name in result["periodic"])


def test_a_controller_that_does_not_start_is_not_ok_and_its_log_is_shown(tmp_path: Path) -> None:
    target = write_target(tmp_path, "import no_such_library")
    result = as_json("check", target, "--topology", "ring:3", status=2)
    assert result["ok"] is False and "no_such_library" in result["error"]


def test_a_controller_that_speaks_no_openflow_is_not_ok(tmp_path: Path) -> None:
    done = winnow("check", write_target(tmp_path, MUTE_CONTROLLER))
    assert done.returncode == 2
    assert re.search(r"FAIL +connections +replica 0 shook hands with 0 of 3", done.stdout)
    assert 'take "one-master" out' in done.stdout
    assert "The end of replica 0's log" in done.stdout and "`tls = true`" in done.stdout


def write_counters(folder: Path, port: str, more: str = "") -> Path:
    """Processes that talk in lines, and have no use for Winnow's switches."""
    shutil.copy(Path(__file__).parents[2] / "testbed" / "counter.py", folder)
    (folder / "target.toml").write_text(f"""
        replicas = 2
        openflow.own_switches = true
        check.startup = 3
        [[process]]
        name = "counter"
        command = ["{{python}}", "{{here}}/counter.py", "{{replica}}", "{{count_addresses}}"]
        ports = {{ count = "{port}" }}
        ready = {{ log = "heard" }}
        {more}""")
    return folder


def test_a_framing_is_suggested_and_a_target_with_its_own_switches_needs_no_topology(
    tmp_path: Path,
) -> None:
    done = winnow("check", write_counters(tmp_path, "opaque"))
    assert done.returncode == 0 and 'framing = "lines"' in done.stdout


def test_tls_without_keys_is_pointed_out(tmp_path: Path) -> None:
    keys = 'env = { TLS = "{tls_ca} {tls_cert} {tls_key}" }'
    assert as_json("check", write_counters(tmp_path, "opaque", keys))["channels"][0]["is_encrypted"]


def test_a_framing_that_keeps_the_controller_from_starting_is_blamed(tmp_path: Path) -> None:
    path = write_counters(tmp_path, "length") / "target.toml"
    path.write_text(path.read_text().replace('"length"', '{ framing = "length", width = 3 }'))
    error = as_json("check", path, status=2)["error"]
    assert 'is `framing = "length"` right?' in error and "peers are" in error


def test_a_connection_that_goes_past_winnow_is_pointed_out(tmp_path: Path) -> None:
    path = (
        write_counters(tmp_path, "lines", '[lists]\napis = "127.0.0.1:{api_port}"') / "target.toml"
    )
    path.write_text(path.read_text().replace("count_addresses", "apis"))
    assert as_json("check", path)["unseen_connections"] == ["counter and counter"]


def test_an_invariant_that_fails_with_no_faults_is_not_ok(tmp_path: Path) -> None:
    for path in KESTREL.iterdir():
        if path.name != "target.toml":
            (tmp_path / path.name).symlink_to(path)
    (tmp_path / "rules.py").write_text("def never(network):\n    return 'wrong from the start'\n")
    text = (KESTREL / "target.toml").read_text()
    text = re.sub(r"invariants = .*", 'invariants = ["rules.py:never"]\nstartup = 5', text)
    (tmp_path / "target.toml").write_text(text)
    result = as_json("check", tmp_path, status=1)
    assert (result["ok"], result["violation"]["invariant"]) == (False, "rules.py:never")
    assert all(result["logs"])


def test_init_writes_a_target_that_loads_and_overwrites_none(tmp_path: Path) -> None:
    command = ("my-controller", '--name="é"', "--port", "{openflow_port}")
    assert winnow("init", tmp_path / "mine", "--replicas", "3", "--", *command).returncode == 0
    target = load_target(tmp_path / "mine")
    assert (target.name, target.command, target.replicas) == ("mine", command, 3)
    assert winnow("init", tmp_path / "mine").returncode == 2


def test_init_copies_out_an_example_and_overwrites_nothing(tmp_path: Path) -> None:
    assert as_json("init", tmp_path, "--example", "kestrel")["targets"]
    assert load_target(tmp_path) == load_target(KESTREL)
    assert "is not empty" in winnow("init", tmp_path, "--example", "bird").stderr
    assert "bird, " in winnow("init", tmp_path / "new", "--example", "../src").stderr


def test_every_setting_that_init_leaves_as_a_comment_works(tmp_path: Path) -> None:
    as_json("init", tmp_path)
    path = tmp_path / "target.toml"
    path.write_text(re.sub(r'(?m)^# (?=\w+ = |\[\[| +"-r")', "", path.read_text()))
    (tmp_path / "dist").mkdir()
    (tmp_path / "src").mkdir()
    (tmp_path / "src" / "main.py").touch()
    target = load_target(path)
    assert all((target.install, target.prepare, target.logs, target.states, target.fuzz_commands))
    assert target.processes and target.openflow.tls


def test_check_does_not_say_that_the_invariants_hold_after_a_fault_that_breaks_one(
    tmp_path: Path,
) -> None:
    """The controller crashes 19 s after a port's change, within its `grace` of 20 s."""
    checked = winnow("check", toy_target(tmp_path / "toy", "late", 20), "-t", "ring:4", "--json")
    assert json.loads(checked.stdout)["violation_after_faults"]
