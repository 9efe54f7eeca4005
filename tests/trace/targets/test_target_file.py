import os
from pathlib import Path

import pytest

from winnow.trace.errors import BadInputError
from winnow.trace.targets.placeholders import expand
from winnow.trace.targets.target import StatePattern, Target, TargetFile
from winnow.trace.targets.target_file import load_target, unpack_files

TEXT = """\
name = "example"
replicas = 3
files = ["lib", "*.cfg"]
command = ["{python}", "{here}/controller.py", "--id", "{replica}",
           "--port", "{openflow_port}"]
prepare = []

[env]
LOG = "{state_dir}/log"

[peers]
framing = "lines"

[[state]]
name = "leader"
pattern = 'leader is (?P<leader>\\d+)'

[[state]]
name = "term"
pattern = 'term (?P<term>\\d+)'

[check]
invariants = ["loop",
              "rules.py:no_floods"]
grace = 3

[fuzz]
weights = { drop = 0 }
"""


@pytest.fixture
def path(tmp_path: Path) -> Path:
    folder = tmp_path / "target"
    (folder / "lib/deep/__pycache__").mkdir(parents=True)
    for name in ("controller.py", "a.cfg", "unlisted", "lib/deep/x.py", "lib/deep/__pycache__/x"):
        (folder / name).write_text(name)
    (folder / "controller.py").chmod(0o755)
    (folder / "rules.py").write_text("def no_floods(network): ...")
    (folder / "target.toml").write_text(TEXT)
    return folder / "target.toml"


def test_a_target_file_is_read(path: Path) -> None:
    target = load_target(path)
    assert (target.name, target.replicas, target.peers.framing) == ("example", 3, "lines")
    assert target.states[1] == StatePattern("term", r"term (?P<term>\d+)")
    assert (target.check.grace_s, target.check.startup_s) == (3, 30)
    assert target.fuzz_weights == {"drop": 0}
    assert load_target(path.parent) == target


def test_listed_mentioned_and_invariant_files_travel_with_the_target(
    path: Path, tmp_path: Path
) -> None:
    here = tmp_path / "here"
    unpack_files(load_target(path), here)
    copied = {str(file.relative_to(here)) for file in here.rglob("*") if file.is_file()}
    assert copied == {"a.cfg", "lib/deep/x.py", "controller.py", "rules.py"}
    assert (here / "lib/deep/x.py").read_text() == "lib/deep/x.py"
    assert os.access(here / "controller.py", os.X_OK)


def test_a_linked_folder_travels_with_the_folder_that_it_is_in(tmp_path: Path) -> None:
    for name in ("plugins", "acl"):
        (tmp_path / name).mkdir()
    (tmp_path / "acl/rules").touch()
    for link, to in {"plugins/acl": "../acl", "acl/back": "../plugins", "plugins/up": ".."}.items():
        (tmp_path / link).symlink_to(to)
    (tmp_path / "target.toml").write_text('command = ["true"]\nfiles = ["plugins"]')
    assert [file.path for file in load_target(tmp_path).files] == ["plugins/acl/rules"]


@pytest.mark.parametrize("pattern", ["**/*.py", "plugins/**/*.py"])
def test_a_glob_with_two_stars_goes_into_a_linked_folder(tmp_path: Path, pattern: str) -> None:
    for name in ("target/plugins", "acl/more"):
        (tmp_path / name).mkdir(parents=True)
    for name in ("target/plugins/own.py", "acl/rules.py", "acl/more/deep.py", "acl/notes"):
        (tmp_path / name).touch()
    (tmp_path / "target/plugins/acl").symlink_to("../../acl")
    (tmp_path / "target/plugins/up").symlink_to("..")
    (tmp_path / "target/target.toml").write_text(f'command = ["true"]\nfiles = ["{pattern}"]')
    carried = {file.path for file in load_target(tmp_path / "target").files}
    assert carried == {"plugins/own.py", "plugins/acl/rules.py", "plugins/acl/more/deep.py"}


@pytest.mark.timeout(60)
def test_a_glob_follows_no_hidden_link_nor_every_path_among_packages(tmp_path: Path) -> None:
    for name in ("target", "venv"):
        (tmp_path / name).mkdir()
        (tmp_path / name / f"{name}.py").touch()
    (tmp_path / "target/.venv").symlink_to("../venv")
    for number in range(20):
        (package := tmp_path / f"target/package{number}").mkdir()
        for needed in range(number):
            (package / f"needs{needed}").symlink_to(f"../package{needed}")
    (tmp_path / "target/target.toml").write_text('command = ["true"]\nfiles = ["**/*.py"]')
    assert [file.path for file in load_target(tmp_path / "target").files] == ["target.py"]


def test_a_glob_enters_a_linked_virtual_environment_only_if_it_names_it(tmp_path: Path) -> None:
    for name in ("target/own.py", "venv/pyvenv.cfg", "venv/lib/installed.py"):
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).touch()
    (tmp_path / "target/venv").symlink_to("../venv")
    for glob, carried in (("**/*.py", "own.py"), ("venv/**/*.py", "venv/lib/installed.py")):
        (tmp_path / "target/target.toml").write_text(f'command = ["true"]\nfiles = ["{glob}"]')
        assert [file.path for file in load_target(tmp_path / "target").files] == [carried]


@pytest.mark.parametrize("name", [".env", ".config/toy", "prod+eu.env", "my rules", "./plain"])
@pytest.mark.parametrize("word", ["%s", "--from=%s,{here}//etc/passwd", "cat '%s'; {here}/../out"])
def test_a_file_that_a_command_names_is_carried_whatever_its_name(
    tmp_path: Path, name: str, word: str
) -> None:
    (tmp_path / "target/.config").mkdir(parents=True)
    for each in (name, "unnamed", "../out"):
        (tmp_path / "target" / each).touch()
    (tmp_path / "target/target.toml").write_text(f'command = ["{word % ("{here}/" + name)}"]')
    assert [Path(file.path) for file in load_target(tmp_path / "target").files] == [Path(name)]


def test_a_file_is_never_unpacked_outside_its_folder(tmp_path: Path) -> None:
    target = Target("evil", ("true",), files=(TargetFile("../escaped", b""),))
    with pytest.raises(BadInputError, match="not inside"):
        unpack_files(target, tmp_path / "here")
    assert not (tmp_path / "escaped").exists()


def test_only_a_plain_word_in_braces_is_a_placeholder(path: Path) -> None:
    text = '{"a": {"id": {replica}}} ${HOME} {{word}} {} {print $1}'
    path.write_text(f"command = ['{text}']")
    (word,) = load_target(path).command
    assert expand(word, {"replica": 2}) == '{"a": {"id": 2}} ${HOME} {word} {} {print $1}'


@pytest.mark.parametrize(
    ("right", "wrong", "line", "complaint"),
    [
        ("replicas", "replica", 2, 'unknown key "replica" (did you mean "replicas"?)'),
        ("replicas = 3", 'replicas = "3"', 2, "must be a whole number"),
        ("replicas = 3", "replicas = 0", 2, "between 1 and"),
        ("replicas = 3", "replicas 3", 2, "this is not TOML"),
        ("*.cfg", "*.conf", 3, 'no file matches "*.conf"'),
        ("*.cfg", "../*", 3, "not inside the target's folder"),
        ("{openflow_port}", "{openflow-port}", 5, 'did you mean "{openflow_port}"'),
        ("{state_dir}", "{logs}", 9, "unknown placeholder {logs}"),
        ('"lines"', '"line"', 12, 'did you mean "lines"'),
        ("(?P<term>", "(?<term>", 20, "no regular expression"),
        ('name = "term"\n', "", 18, 'the key "name" is missing'),
        ("[check]", "[checks]", 22, 'did you mean "check"'),
        ('"loop"', '"loops"', 23, 'did you mean "loop"'),
        ("rules.py", "rule.py", 24, 'no file "rule.py"'),
        ("no_floods", "no_loops", 24, 'no function "no_loops"'),
        ("grace = 3", "grace = -1", 25, "above 0"),
        ("grace = 3", "grace = nan", 25, "above 0"),
        ("grace = 3", "grase = 3", 25, 'did you mean "grace"'),
        ("drop = 0", "drops = 0", 28, 'did you mean "drop"'),
        (TEXT, 'name = "x"', 1, 'the key "command" is missing'),
        (TEXT, 'command = "run me"', 1, "must be a list"),
    ],
    ids=lambda value: str(value)[:20],
)
def test_a_mistake_gets_its_line_and_a_remedy(
    path: Path, right: str, wrong: str, line: int, complaint: str
) -> None:
    path.write_text(TEXT.replace(right, wrong))
    with pytest.raises(BadInputError) as caught:
        load_target(path)
    assert str(caught.value).startswith(f"{path}:{line}: ")
    assert complaint in str(caught.value)
