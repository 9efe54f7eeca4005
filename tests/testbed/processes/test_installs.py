from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.testbed.toys import run, toy
from winnow.builds.store import INSTALLS_VARIABLE
from winnow.testbed.errors import StartError
from winnow.testbed.processes.installs import install, installed_folder, is_installed
from winnow.trace.targets.target import Target, TargetFile


@pytest.fixture(autouse=True)
def fresh_machine(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv(INSTALLS_VARIABLE, str(tmp_path / "installs"))


def installing(script: str, *others: TargetFile) -> Target:
    files = (TargetFile("install.sh", script.encode()), *others)
    return Target(
        "example", ("true",), install=("sh", "{here}/install.sh", "{installed}"), files=files
    )


def test_a_controller_runs_from_what_was_installed(tmp_path: Path) -> None:
    target = toy()
    command = tuple(word.replace("{here}", "{installed}") for word in target.command)
    target = replace(target, install=("cp", "{here}/toy.py", "{installed}"), command=command)
    assert run(tmp_path, target).summary.violation is None


def test_runs_that_start_together_install_once(tmp_path: Path) -> None:
    target = installing(f"echo once >> {tmp_path}/count; sleep 0.2")
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(install, [target] * 4))
    install(target)
    assert (tmp_path / "count").read_text() == "once\n"


def test_an_install_that_fails_shows_its_output_and_is_tried_afresh(tmp_path: Path) -> None:
    target = installing(f"mkdir $1/half && ls {tmp_path}/mirror")
    with pytest.raises(StartError, match=r"(?s)exited with status 2.*mirror"):
        install(target)
    assert not is_installed(target)
    (tmp_path / "mirror").touch()
    install(target)
    assert is_installed(target)


def test_a_recipe_can_read_only_the_files_that_name_its_folder() -> None:
    plain = installing("ls > $1/seen")
    with_more = installing("ls > $1/seen", TargetFile("controller.py", b""))
    assert installed_folder(plain) == installed_folder(with_more)
    assert installed_folder(plain) != installed_folder(installing("true"))
    install(with_more)
    assert (installed_folder(plain) / "seen").read_text() == "install.sh\n"
