"""Processes that run from container images."""

import asyncio
import json
import shutil
import tempfile
import tomllib
from pathlib import Path
from typing import Any

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from tests.builds.image_archives import PYTHON, make_toy_images, saved_image, tar_of
from tests.builds.test_view import _said
from tests.targets.test_on_a_worker import _fuzz_on_a_worker
from tests.testbed.toys import run, toy
from winnow.builds import archive, bundles
from winnow.builds.images import pack_image
from winnow.builds.store import INSTALLS_VARIABLE
from winnow.farm.messages import Fuzzed
from winnow.farm.model.jobs import CampaignPlan
from winnow.fixes.comparable import comparable_build
from winnow.onboarding.compose import ComposeFile
from winnow.testbed.options import Options
from winnow.testbed.recorder import record
from winnow.trace.errors import BadInputError
from winnow.trace.file import read_trace
from winnow.trace.output import output_of
from winnow.trace.targets.build import build_of
from winnow.trace.targets.declarations import DeclaredInvariant
from winnow.trace.targets.image_keys import ENTRY_POINT
from winnow.trace.targets.target import StatePattern, Target
from winnow.trace.targets.target_file import load_target
from winnow.trace.targets.upgrades import upgraded_from
from winnow.trace.topologies.topology_file import load_topology

RESTART = [{"do": f"controller-{what}", "replica": 0} for what in ("crash", "start")]


@pytest.fixture(autouse=True)
def _own_installs(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv(INSTALLS_VARIABLE, str(tmp_path / "installs"))


@pytest.fixture(scope="module")
def made(tmp_path_factory: pytest.TempPathFactory) -> Path:
    if not all(map(shutil.which, ("umoci", "skopeo"))):
        pytest.skip("umoci and skopeo are not installed")
    make_toy_images(folder := tmp_path_factory.mktemp("images"))
    return folder


def _toy_after(script: str) -> list[str]:
    """Python's arguments, to run a script and then the toy."""
    return ["-c", f"import os, socket\n{script}\nexec(open('toy.py').read())", *toy().command[2:]]


def _loaded(folder: Path) -> Target:
    said = (StatePattern("said", r"said (?P<words>.*)"),)
    return replace(load_target(folder), states=said, check=toy().check)


def _target_with(folder: Path, files: dict[str, bytes], keys: str = "") -> Target:
    (folder / "image.tar").write_bytes(tar_of(files))
    (folder / "target.toml").write_text(f'image = "image.tar"\n{keys}')
    return load_target(folder)


def test_a_process_gets_its_images_files_and_settings_and_keeps_its_writes_for_one_run(
    made: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("OF_THE_USER", "secret")
    script = """open('/starts', 'a').write('x')
facts = os.getenv('WORD'), os.getenv('OF_THE_USER'), *os.listdir(), open('/etc/toy/word').read()
print('said', *facts, open('/starts').read(), file=open('/toy.log', 'a'), flush=True)"""
    (tmp_path / "config").mkdir()
    (tmp_path / "config/word").write_text("mounted")
    (tmp_path / "target.toml").write_text(
        f'image = "{made}/oci.tar"\ncommand = {json.dumps(_toy_after(script))}\n'
        'mounts = { "/etc/toy" = "{here}/config" }\nlogs = ["/toy.log"]'
    )
    for _ in range(2):
        said = _said(run(tmp_path, _loaded(tmp_path), *RESTART))
        assert said == [f"{{image}} None toy.py mounted {starts}" for starts in ("x", "xx")]


def test_an_upgrade_starts_from_the_new_images_own_files(made: Path, tmp_path: Path) -> None:
    script = "open('/starts', 'a').write('x'); print('said', open('/starts').read())"
    keys = f'image = "{made}/oci.tar"\ncommand = {json.dumps(_toy_after(script))}'
    (tmp_path / "target.toml").write_text(keys)
    target = upgraded_from(_loaded(tmp_path), _loaded(tmp_path))
    upgrade = {"do": "controller-upgrade", "replica": 0}
    assert _said(run(tmp_path, target, *RESTART, {"do": "settle"}, upgrade)) == ["x", "xx", "x"]


def test_the_services_of_a_compose_file_call_each_other_on_a_worker(
    made: Path, tmp_path: Path
) -> None:
    serve = "import socket\ns = socket.create_server(('', 5000))\nwhile 1: s.accept()[0].send(b'!')"
    call = "import socket; assert socket.create_connection(('store', 5000)).recv(1) == b'!'"
    store = {"command": ["-c", serve], "expose": [5000]}
    store["healthcheck"] = {"test": ["CMD", str(PYTHON), "-c", call]}
    words = [word.replace("{openflow_port}", "6653") for word in _toy_after(call)]
    controller = {"command": words, "ports": ["16653:6653"], "depends_on": ["store"]}
    services = {"store": store | {"image": "toy"}, "sdn": controller | {"image": "toy"}}
    (tmp_path / "compose.yaml").write_text(json.dumps({"services": services}))
    (tmp_path / "toy.tar").symlink_to(made / "docker.tar")
    compose = ComposeFile(tmp_path / "compose.yaml", tmp_path)
    # A user may put placeholders in afterwards, and the toy needs some.
    text = compose.target_text(1).replace("{{", "{").replace("}}", "}")
    (tmp_path / "target.toml").write_text(text)
    plan = CampaignPlan(_loaded(tmp_path), load_topology("tree:3"))
    (tmp_path / "worker").mkdir()
    outcome = asyncio.run(_fuzz_on_a_worker(plan, tmp_path / "worker"))
    assert isinstance(outcome, Fuzzed), outcome
    assert outcome.events and not (outcome.invariant or outcome.unjudged or compose.left_out)


def test_both_forms_of_an_image_are_one_build(made: Path, tmp_path: Path) -> None:
    builds = set()
    for form in ("oci", "docker"):
        shutil.rmtree(tmp_path / "installs", ignore_errors=True)
        (tmp_path / "target.toml").write_text(f'image = "{made}/{form}.tar"')
        builds.add(build_of(load_target(tmp_path)))
    assert len(builds) == 1


_HAS_MORE_IN_ITS_DIGEST = pytest.mark.xfail(
    reason="its volumes now count", raises=AssertionError, strict=True
)


@pytest.mark.parametrize(
    "volumes", [{}, pytest.param({"/data": {}}, marks=_HAS_MORE_IN_ITS_DIGEST)]
)
def test_an_unchanged_image_is_the_build_that_it_was_at_8c64a323(
    tmp_path: Path, volumes: dict[str, object]
) -> None:
    files = saved_image({"app": b"1"}, Cmd=["/app"], Volumes=volumes)
    assert build_of(_target_with(tmp_path, files, 'name = "toy"')).digest.startswith("93cf8638eaa9")


def test_layers_merge_as_in_a_container_and_write_nothing_outside(tmp_path: Path) -> None:
    files = saved_image(
        {"a/old": b"1", "b/gone": b"2", "b/twin": "= b/gone", "out": f"-> {tmp_path}", "c": b"3"},
        {"a/new": b"4", "a/.wh..wh..opq": b"", "b/.wh.gone": b"", "out/x": b"5", "../../c/y": b"6"},
    )
    (tmp_path / "image.tar").write_bytes(tar_of(files))
    bundle, root = pack_image(tmp_path / "image.tar"), tmp_path / "root"
    archive.unpack(bundles.archive_of(bundle), root, bundle.unpacked_bytes)
    plain = (Path(it.path) for it in archive.members_of(root) if it.is_file(follow_symlinks=False))
    found = {f"/{path.relative_to(root)}": path.read_bytes() for path in plain}
    assert found == {"/a/new": b"4", "/b/twin": b"2", f"{tmp_path}/x": b"5", "/c/y": b"6"}
    assert not (tmp_path / "x").exists()


def test_a_checkout_in_an_image_loses_its_git(tmp_path: Path) -> None:
    clone = {"app/a/HEAD": b"", "app/a/objects/b": b"", "app/a/config": b'[remote "origin"]'}
    checkout = {"app/main": b"1", "app/.git/config": b"token", "app/lib/.git": b"2"}
    files = saved_image(checkout | clone)
    (tmp_path / "image.tar").write_bytes(tar_of(files))
    bundle, root = pack_image(tmp_path / "image.tar"), tmp_path / "root"
    archive.unpack(bundles.archive_of(bundle), root, bundle.unpacked_bytes)
    assert {path.name for path in root.rglob("*")} == {"app", "main", "lib"}


@pytest.mark.parametrize(
    ("written", "whole"),
    [
        ([], ("start", "serve")),
        (["--port", "1"], ("start", "--port", "1")),
        (["{entrypoint}", "debug"], ("start", "debug")),
        (["other"], ("other",)),
    ],
)
def test_a_command_extends_or_replaces_the_entry_point(
    tmp_path: Path, written: list[str], whole: tuple[str, ...]
) -> None:
    files = saved_image({"a": b""}, Entrypoint=["start"], Cmd=["serve"])
    assert _target_with(tmp_path, files, f"command = {json.dumps(written)}").command == whole


@pytest.mark.parametrize(
    ("changes", "keys", "cause"),
    [
        ({"0/layer.tar": tar_of({"a": b"other"})}, "", "is damaged"),
        ({"0/layer.tar": b"\x1f\x8b"}, "", "cannot use the image"),
        ({"config.json": b'{"architecture": "s390x"}'}, "", "has 0 images for linux"),
        ({"manifest.json": b'[{"Config": "no", "Layers": []}]'}, "", "it lacks no"),
        ({}, 'command = ["--port"]', "no entry point"),
        ({}, 'mounts = { "etc" = "{state_dir}" }', "absolute path"),
        ({}, 'mounts = { "/etc" = "/etc" }', "begin with"),
        ({}, 'mounts = { "/etc" = "{here}/typo" }', "there is no"),
    ],
)
def test_a_bad_image_or_mount_is_refused_with_its_cause(
    tmp_path: Path, changes: dict[str, bytes], keys: str, cause: str
) -> None:
    with pytest.raises(BadInputError, match=cause):
        _target_with(tmp_path, saved_image({"a": b""}, Cmd=["serve"]) | changes, keys)


def test_a_compose_file_is_carried_over_and_the_rest_is_named(tmp_path: Path) -> None:
    (tmp_path / "etc").mkdir()
    (tmp_path / "compose.yaml").write_text("""
x-common: &common {restart: always}
services:
  sdn:
    <<: *common
    image: example/sdn:${TAG:-1.0}
    command: serve --format '{name} $$HOME'
    environment: {DEBUG: yes, MODE: 010, PASSWORD: null}
    ports: [22:22, "6633", 7000-7010]
    volumes: [./etc:/etc/sdn:ro, data:/data, /var/run/docker.sock:/run/docker.sock]
""")
    compose = ComposeFile(tmp_path / "compose.yaml", tmp_path)
    (tmp_path / "target.toml").write_text(compose.target_text(1))
    (file,) = compose.to_save
    (tmp_path / file).write_bytes(tar_of(saved_image({"a": b""}, Entrypoint=["sdn"])))
    target = load_target(tmp_path)
    (process,) = target.processes
    assert file == "example+sdn=1.0.tar"
    assert (target.openflow.port, [*process.ports]) == (6633, ["sdn_22"])
    assert process.command == ("sdn", "serve", "--format", "{{name}} $HOME")
    assert process.env == {"DEBUG": "yes", "MODE": "010"}
    assert process.image and [*process.image.mounts.values()] == ["{here}/etc", "{data_dir}/data"]
    for word in ("restart", "TAG", "PASSWORD", "7000-7010", "docker.sock"):
        assert any(word in each for each in compose.left_out), word


def test_the_replicas_networks_and_rights_of_a_compose_file_are_kept(
    made: Path, tmp_path: Path
) -> None:
    def service(script: str, *networks: str) -> dict[str, object]:
        script = f"import socket, time\n{script}\ntime.sleep(1000)"
        return {"image": "toy", "command": ["-c", script], "networks": networks}

    call = "print('said', socket.socket().connect_ex(('store', 5000)) == 0, flush=True)"
    admin = "socket.socket(socket.AF_PACKET, socket.SOCK_RAW)\n"
    admin += "assert open('/proc/sys/net/ipv4/ip_default_ttl').read() == '9\\n'\n"
    after = {"depends_on": ["store"]}
    services = {
        "near": service(call, "back") | after | {"deploy": {"replicas": 2}},
        "far": service(admin + call, "front") | after | {"cap_add": ["NET_ADMIN"]},
        "store": service("s = socket.create_server(('', 5000))", "back") | {"expose": [5000]},
    }
    services["far"]["sysctls"] = ["net.ipv4.ip_default_ttl=9"]
    (tmp_path / "compose.yaml").write_text(json.dumps({"services": services}))
    (tmp_path / "toy.tar").symlink_to(made / "docker.tar")
    text = ComposeFile(tmp_path / "compose.yaml", tmp_path).target_text(1)
    (tmp_path / "target.toml").write_text(text.replace("needs =", 'ready.log = "said"\nneeds ='))
    record(load_target(tmp_path), load_topology("none"), [], tmp_path / "run.trace", Options())
    trace = read_trace(tmp_path / "run.trace")
    assert trace.summary.outcome.ending == "clean"
    said = sorted(each.text for each in output_of(trace))
    assert said == ["far: said False", "near: said True", "near: said True"]


def test_an_entry_point_may_become_another_user_on_a_worker(made: Path, tmp_path: Path) -> None:
    script = "os.chown('/tmp', 77, 77); os.setgroups([77]); os.setgid(77); os.setuid(77)"
    keys = f'image = "{made}/oci.tar"\ncommand = {json.dumps(_toy_after(script))}'
    (tmp_path / "target.toml").write_text(keys)
    plan = CampaignPlan(_loaded(tmp_path), load_topology("tree:3"))
    (tmp_path / "worker").mkdir()
    outcome = asyncio.run(_fuzz_on_a_worker(plan, tmp_path / "worker"))
    assert isinstance(outcome, Fuzzed), outcome
    assert outcome.events and not (outcome.invariant or outcome.unjudged)


def test_images_of_like_names_stay_apart_and_a_migration_is_no_process(tmp_path: Path) -> None:
    (tmp_path / "compose.yaml").write_text("""
services:
  sdn:
    image: acme/sdn/server:1
    depends_on: {migrate: {condition: service_completed_successfully}, store: {}}
    healthcheck: {test: "false", disable: true}
  store: {image: "acme/store/server:1"}
  migrate: {image: "acme/store/server:1"}
""")
    compose = ComposeFile(tmp_path / "compose.yaml", tmp_path)
    sdn, store = tomllib.loads(compose.target_text(1))["process"]
    assert sdn["image"] != store["image"] and len(compose.to_save) == 2
    assert sdn["needs"] == ["store"] and "ready" not in sdn
    assert any(each.startswith("migrate") for each in compose.left_out)


def _said_in_an_image(made: Path, folder: Path, script: str, keys: str = "") -> list[str]:
    command = json.dumps(_toy_after(script))
    (folder / "target.toml").write_text(f'image = "{made}/oci.tar"\ncommand = {command}\n{keys}')
    return _said(run(folder, _loaded(folder), *RESTART))


def test_a_command_with_no_path_is_sought_in_its_image_and_can_fail(tmp_path: Path) -> None:
    image = saved_image({"bin/true": b""}, Entrypoint=["true"])
    target = _target_with(tmp_path, image, 'prepare = ["true"]\n[openflow]\nport = 6653')
    with pytest.raises(BadInputError, match=r"(?s)status 127.*cannot run true: Permission denied"):
        run(tmp_path, target)


def test_each_life_of_a_process_has_its_own_shared_memory(made: Path, tmp_path: Path) -> None:
    script = "print('said', os.listdir('/dev/shm')); open('/dev/shm/winnow-test-lock', 'w')"
    assert _said_in_an_image(made, tmp_path, script) == ["[]", "[]"]


def test_a_seed_that_an_image_pins_keeps_its_value(made: Path, tmp_path: Path) -> None:
    script = "print('said', os.getenv('PYTHONHASHSEED'))"
    assert _said_in_an_image(made, tmp_path, script) == ["7", "7"]


def test_a_seed_that_the_target_lists_is_drawn_though_its_image_has_a_default(
    made: Path, tmp_path: Path
) -> None:
    script = "print('said', os.getenv('PYTHONHASHSEED') == '7')"
    assert _said_in_an_image(made, tmp_path, script, 'seeds = ["PYTHONHASHSEED"]') == ["False"] * 2


def test_a_wipe_makes_an_images_volume_as_new(made: Path, tmp_path: Path) -> None:
    script = """print('said', *os.listdir('/keys'), oct(os.stat('/keys/private').st_mode))
os.rename('/keys/private', '/keys/used')"""
    keys = f'image = "{made}/oci.tar"\ncommand = {json.dumps(_toy_after(script))}'
    (tmp_path / "target.toml").write_text(keys)
    trace = run(tmp_path, _loaded(tmp_path), {"do": "controller-wipe", "replica": 0})
    assert _said(trace) == ["private 0o100600"] * 2


@pytest.mark.parametrize("log", ["/app/current/toy.log", "current/toy.log"])
def test_a_log_in_an_image_is_read_through_a_link(made: Path, tmp_path: Path, log: str) -> None:
    script = """if not os.path.exists('/v1'): os.mkdir('/v1'); os.symlink('/v1', 'current')
print('said it', file=open('current/toy.log', 'a'), flush=True)"""
    assert _said_in_an_image(made, tmp_path, script, f'logs = ["{log}"]') == ["it", "it"]


def test_the_less_common_forms_of_a_compose_file_are_carried_over_or_named(tmp_path: Path) -> None:
    (tmp_path / "etc").mkdir()
    (tmp_path / "compose.yaml").write_text("""
services:
  sdn:
    command: []
    environment: {MODE: "${OUTER:-${INNER:-fast}}"}
    volumes: [{type: bind, source: etc, target: /etc, read_only: true}, {type: tmpfs, target: /run}]
""")
    compose = ComposeFile(tmp_path / "compose.yaml", tmp_path)
    (process,) = tomllib.loads(compose.target_text(1))["process"]
    assert (process["env"], process["mounts"]) == ({"MODE": "fast"}, {"/etc": "{here}/etc"})
    assert process["command"] == [ENTRY_POINT]
    for word in ("OUTER", "INNER", "tmpfs", "read-only"):
        assert any(word in each for each in compose.left_out), word


def test_an_images_private_files_keep_their_permissions(made: Path, tmp_path: Path) -> None:
    script = "print('said', *(oct(os.stat(it).st_mode)[-3:] for it in ('/keys', '/keys/private')))"
    assert _said_in_an_image(made, tmp_path, script) == ["700 600"] * 2


def test_a_new_image_cannot_pin_a_seed_that_the_recording_drew(tmp_path: Path) -> None:
    old = _target_with(tmp_path, saved_image({"a": b""}, Cmd=["/a"]))
    new = _target_with(
        tmp_path, saved_image({"a": b""}, Cmd=["/a"], Env=["PYTHONHASHSEED=0", "A=b"])
    )
    assert [each.variables for each in comparable_build(old, new).images] == [{"A": "b"}]


def test_an_invariant_runs_outside_the_image_though_prepare_has_the_same_command(
    made: Path, tmp_path: Path
) -> None:
    keys = f'image = "{made}/oci.tar"\ncommand = {json.dumps(_toy_after(""))}'
    (tmp_path / "target.toml").write_text(keys)
    command = (str(PYTHON), "-c", "import os; os.environ['WORD']")
    check = replace(toy().check, declared=(DeclaredInvariant("inside", command=command),))
    violation = run(
        tmp_path, replace(_loaded(tmp_path), prepare=command, check=check)
    ).summary.violation
    assert violation and violation.invariant == "inside"


def _in_an_image(made: Path, folder: Path, script: str) -> Target:
    command = json.dumps(_toy_after(script))
    (folder / "target.toml").write_text(f'image = "{made}/oci.tar"\ncommand = {command}\n')
    return _loaded(folder)


@pytest.mark.parametrize(
    ("script", "idle"),
    [
        ("log = open('/moved.log', 'a')", ("never",)),
        ("log = open('/keys/private', 'a')", ()),
        ("with open('/keys/private', 'a') as log: log.write('up')", ()),
        ("os.utime('/keys/private')", ()),
        ("def complain(): print('BUG', file=open('/keys/private', 'a'))", ()),
    ],
    ids=["moved", "held open", "written", "touched", "opened only for errors"],
)
def test_a_log_that_came_with_an_image_counts_as_searched_only_if_the_run_uses_it(
    made: Path, tmp_path: Path, script: str, idle: tuple[str, ...]
) -> None:
    target = _in_an_image(made, tmp_path, script)
    check = replace(target.check, invariants=("crash",), never=("BUG",))
    target = replace(target, logs=("/keys/private",), check=check)
    assert run(tmp_path, target, {"do": "settle"}).summary.idle_invariants == idle


def test_the_stack_of_a_crash_in_an_image_is_read_from_the_images_own_files(
    made: Path, tmp_path: Path
) -> None:
    script = "import signal; signal.signal(10, lambda *_: os.abort())"
    line = {"do": "run", "replica": 0, "command": ["kill", "-USR1", "{pid}"]}
    violation = run(tmp_path, _in_an_image(made, tmp_path, script), line).summary.violation
    assert violation and (words := violation.witnesses[0].last_words) and words.stack
    assert words.stack.frames and "python" in words.stack.frames[0].file


def test_a_wipe_does_not_make_a_log_in_an_images_volume_count_as_used(
    made: Path, tmp_path: Path
) -> None:
    target = _in_an_image(made, tmp_path, "log = open('/moved.log', 'a')")
    check = replace(target.check, invariants=("crash",), never=("BUG",))
    target = replace(target, logs=("/keys/private",), check=check)
    trace = run(tmp_path, target, {"do": "controller-wipe", "replica": 0})
    assert "never" in trace.summary.idle_invariants


def test_an_image_that_empties_its_tmp_keeps_its_files_its_state_and_its_clock(
    made: Path, tmp_path: Path
) -> None:
    script = """import shutil, tempfile
os.chdir(os.environ['STATE']); open('lives', 'a').write('x'); os.chdir('/app')
print('said', open(open(os.environ['STATE'] + '/path').read()).read())
for entry in os.scandir('/' + os.environ['TOP']):
    shutil.rmtree(entry) if entry.is_dir(follow_symlinks=False) else os.unlink(entry)
print('said', *map(os.path.exists, os.environ['NEEDED'].split()))"""
    top = Path(tempfile.gettempdir()).parts[1]
    if top != "tmp":
        pytest.skip("TMPDIR is not below /tmp")
    env = {"STATE": "{state_dir}", "NEEDED": "{here} {topology} {state_dir}/lives", "TOP": top}
    prepare = "{python}", "-c", "open('{state_dir}/path', 'w').write('{state_dir}/lives')"
    target = replace(_in_an_image(made, tmp_path, script), env=env, prepare=prepare)
    trace = run(tmp_path, target, {"do": "settle"}, *RESTART)
    assert _said(trace) == ["x", "True True True", "xx", "True True True"]
    assert (trace.summary.outcome.ending, trace.summary.why_real_time) == ("clean", "")


def _with_settings(target: Target, **settings: Any) -> Target:
    assert target.image
    return replace(target, image=replace(target.image, **settings))


def test_a_volume_is_a_plain_folder_that_begins_as_the_images_and_outlasts_an_upgrade(
    made: Path, tmp_path: Path
) -> None:
    script = """open('/data/lives', 'a').write('x'); open('/lives', 'a').write('x')
os.path.exists('/app/toy.py') and os.link('/app/toy.py', f'/app/{os.getpid()}')
print('said', open('/data/lives').read(), open('/lives').read(), *os.listdir('/keys'))"""
    target = _with_settings(_in_an_image(made, tmp_path, script), volumes=("/app", "data", "/keys"))
    upgrade, wipe = ({"do": f"controller-{what}", "replica": 0} for what in ("upgrade", "wipe"))
    lines = upgrade, {"do": "settle"}, wipe, RESTART[1]
    said = _said(run(tmp_path, upgraded_from(target, target), *lines))
    assert said == ["x x private", "xx x private", "x xx private"]


@pytest.mark.parametrize(("source", "said"), [("{data_dir}/keys", "600"), ("{state_dir}", "")])
def test_a_new_folder_that_is_mounted_begins_as_the_images_as_a_named_volume_does(
    made: Path, tmp_path: Path, source: str, said: str
) -> None:
    script = "print('said', ''.join(f'{it.stat().st_mode & 511:o}' for it in os.scandir('/keys')))"
    mounts = f'mounts = {{ "/keys" = "{source}" }}'
    assert _said_in_an_image(made, tmp_path, script, mounts) == [said, said]


def test_only_the_first_process_of_an_image_gets_its_stop_signal(
    made: Path, tmp_path: Path
) -> None:
    script = """import signal, time
def leave(*_):
    time.sleep(0.2)
    print('said stopped beside', *os.waitpid(child, os.WNOHANG))
    os._exit(0)
(child := os.fork()) or signal.pause() or os._exit(0)
signal.signal(signal.SIGUSR1, leave)"""
    target = _with_settings(_in_an_image(made, tmp_path, script), stop_signal=10)
    lines = ({"do": f"controller-{what}", "replica": 0} for what in ("stop", "start"))
    assert _said(run(tmp_path, target, *lines)) == ["stopped beside 0 0"]


@pytest.mark.parametrize(
    ("name", "number"),
    [("SIGINT", 2), ("quit", 3), ("9", 9), ("SIGRTMIN+3", 37), ("SIGTERM", UNSET), ("", UNSET)],
)
def test_a_stop_signal_is_read_as_docker_does(tmp_path: Path, name: str, number: object) -> None:
    image = _target_with(tmp_path, saved_image({}, Cmd=["/app"], StopSignal=name)).image
    assert image and image.stop_signal == number


@pytest.mark.parametrize("name", ["SIGNAL", "0", "65", "SIGRTMAX+1", "_IGN"])
def test_a_stop_signal_that_is_none_is_refused(tmp_path: Path, name: str) -> None:
    with pytest.raises(BadInputError, match="STOPSIGNAL"):
        _target_with(tmp_path, saved_image({}, Cmd=["/app"], StopSignal=name))


def test_a_process_in_an_image_finds_its_host_names(made: Path, tmp_path: Path) -> None:
    script = """for name in socket.gethostname(), os.environ['HOSTNAME'], 'controller':
    socket.create_server((name, 0)).close()
print('said found')"""
    assert _said(run(tmp_path, _in_an_image(made, tmp_path, script), {"do": "settle"})) == ["found"]


def test_a_process_in_an_image_has_its_own_ipc(made: Path, tmp_path: Path) -> None:
    target = _in_an_image(made, tmp_path, "print('said', os.readlink('/proc/self/ns/ipc'))")
    (its_ipc,) = _said(run(tmp_path, target, {"do": "settle"}))
    assert its_ipc != str(Path("/proc/self/ns/ipc").readlink())


def test_a_ready_command_has_the_ipc_of_its_process_in_an_image(made: Path, tmp_path: Path) -> None:
    queue = "import ctypes; assert ctypes.CDLL(None).msgget(0x5717, {}) >= 0".format
    makes, finds = _toy_after(queue("0o3600")), [str(PYTHON), "-c", queue(0)]
    (tmp_path / "target.toml").write_text(
        f'[[process]]\nname = "controller"\nimage = "{made}/oci.tar"\n'
        f"command = {json.dumps(makes)}\nready.command = {json.dumps(finds)}"
    )
    target = replace(load_target(tmp_path), check=toy().check)
    assert run(tmp_path, target, *RESTART).summary.outcome.ending == "clean"


def test_a_process_in_an_image_has_its_idle_time_skipped_and_sees_its_clock_jump(
    made: Path, tmp_path: Path
) -> None:
    target = _in_an_image(made, tmp_path, "import time; print('said', time.time())")
    jump = {"do": "clock-jump", "replica": 0, "by": -3600, "wait": 10}
    trace = run(tmp_path, target, jump, *RESTART)
    before_s, after_s = map(float, _said(trace))
    assert after_s < before_s
    assert trace.summary.skipped_s and not trace.summary.why_real_time


def test_a_folder_that_prepare_makes_for_a_mount_is_its_own_after_a_wipe_too(
    made: Path, tmp_path: Path
) -> None:
    target = _in_an_image(made, tmp_path, "print('said', os.listdir('/keys'))")
    target = _with_settings(target, mounts={"/keys": "{data_dir}/keys"})
    target = replace(target, prepare=("{python}", "-c", "import os; os.mkdir('{data_dir}/keys')"))
    lines = {"do": "controller-wipe", "replica": 0}, RESTART[1]
    assert _said(run(tmp_path, target, *lines)) == ["[]", "[]"]
