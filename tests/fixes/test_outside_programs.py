"""When an earlier commit may have run a program that was installed from a later one."""

from pathlib import PurePosixPath

import pytest

from winnow.fixes.outside_programs import doubt_about
from winnow.trace.targets.target import Target, TargetFile

FILES = (
    TargetFile("main.py", b"import json, yaml"),
    TargetFile("start", b"#!/usr/bin/env bash\nexec acme"),
    TargetFile("acme.conf", b""),
)


def is_doubted(command: str, changed: str, *more: TargetFile) -> bool:
    target = Target("acme", tuple(command.split()), files=(*FILES, *more))
    return bool(doubt_about(target, PurePosixPath("ci/target.toml"), [changed]))


@pytest.mark.parametrize(
    "command", ["acme -c {here}/acme.conf", "{python} -m acme", "{here}/start", "sh start"]
)
def test_an_installed_program_is_doubted_unless_the_change_cannot_have_reached_it(
    command: str,
) -> None:
    assert is_doubted(command, "src/routes.c")
    for changed in ("README.md", "ci/acme.conf", "ci/target.toml"):
        assert not is_doubted(command, changed)


@pytest.mark.parametrize("command", ["acme -c {here}/acme.conf", "{here}/start"])
def test_it_may_have_been_built_from_a_file_that_the_target_carries(command: str) -> None:
    assert is_doubted(command, "ci/src/routes.c", TargetFile("src/routes.c", b""))


@pytest.mark.parametrize(
    "command", ["{python} -u {here}/main.py", "python3 -m main", "{bundle}/acme"]
)
def test_a_program_that_the_target_carries_is_not(command: str) -> None:
    assert not is_doubted(command, "tests/json/test_routes.py")


def is_doubted_with_install(command: str, **env: str) -> bool:
    target = Target("acme", tuple(command.split()), files=FILES, install=("true",), env=env)
    return bool(doubt_about(target, PurePosixPath("ci/target.toml"), ["src/routes.c"]))


def test_an_install_vouches_only_for_a_program_that_may_come_from_it() -> None:
    for command in ("acme", "nohup acme --plugins {installed}", "sh start", "{python} -m acme"):
        assert is_doubted_with_install(command)
    assert is_doubted_with_install("acme", PYTHONPATH="{installed}")
    assert not is_doubted_with_install("acme", PATH="{installed}/bin:/usr/bin")
    assert not is_doubted_with_install("{python} -m acme", PYTHONPATH="{installed}")
    for command in ("nohup {installed}/acme", "java -cp {installed} Acme", "sh start {installed}"):
        assert not is_doubted_with_install(command)


def test_its_program_may_come_behind_any_runtime_or_a_wrappers_options() -> None:
    for command in ("dotnet {installed}/x.dll", "timeout -s KILL 9 {installed}/acme"):
        assert not is_doubted_with_install(command)
    for command in ("dotnet /opt/x.dll", "timeout -s KILL 9 acme {installed}", "ACME {installed}"):
        assert is_doubted_with_install(command)


def test_nor_for_one_that_a_script_starts_with_libraries_from_it() -> None:
    assert is_doubted_with_install("sh start", LD_LIBRARY_PATH="{installed}")


def test_but_a_package_that_it_imports_from_outside_is() -> None:
    launcher = TargetFile("run.py", b"from routing.app import main")
    assert is_doubted("{python} run.py", "src/routing/paths.py", launcher)


@pytest.mark.parametrize("settings", ["routing.yaml", "routing/settings.yaml"])
@pytest.mark.parametrize("script", ["run.py", "bin/routing"])
def test_whatever_its_launcher_and_its_settings_are_called(script: str, settings: str) -> None:
    files = TargetFile(script, b"from routing.app import main"), TargetFile(settings, b"")
    assert is_doubted(f"{{python}} {script}", "src/routing/paths.py", *files)


@pytest.mark.parametrize("changed", ["requirements.txt", "ci/requirements/run.txt", "uv.lock"])
def test_and_so_is_a_new_version_of_such_a_package(changed: str) -> None:
    assert is_doubted("{python} main.py", changed)


@pytest.mark.parametrize(
    ("source", "is_import"),
    [
        ("# It is slow; from then on we poll.", False),
        ('log("no table; import the routes first")', False),
        ('"""Learns routes\nfrom routing messages.\n"""', False),
        ("import os; import routing; routing.main()", True),
        ("import os as system, routing.app as app  # the installed one\r\n", True),
        ("from routing.app \\\n    import main", True),
        ("from routing import(main)", True),
        ("#!/bin/sh\npython -c 'import os; from routing import main; main()'", True),
        ("#!/usr/bin/env node\nimport routing from 'routing'", True),
    ],
)
def test_only_a_statement_is_taken_for_an_import(source: str, is_import: bool) -> None:
    files = TargetFile("main.py", b""), TargetFile("helper.py", source.encode())
    target = Target("acme", ("{python}", "main.py"), files=files)
    for changed in ("requirements.txt", "src/routing/paths.py"):
        assert bool(doubt_about(target, PurePosixPath("target.toml"), [changed])) == is_import


def test_and_so_is_a_library_that_a_carried_program_loads_in_another_way() -> None:
    launcher = TargetFile("run.py", b"import ctypes; ctypes.CDLL('libpaths.so').serve()")
    assert is_doubted("{python} run.py", "src/routes.c", launcher)
    assert not is_doubted("{python} run.py", "tests/routes.c", launcher)


@pytest.mark.xfail(
    strict=True, reason="journal/bug-the-action-ran-one-installed-program-for-every-commit.md"
)
def test_or_a_script_that_it_starts() -> None:
    launcher = TargetFile("run.py", b"import os; os.execlp('acme-routes', 'acme-routes')")
    assert is_doubted("{python} run.py", "src/routes.py", launcher)
