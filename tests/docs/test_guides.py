"""Every command in the README and the guides works. guides.py says how blocks are marked."""

import os
import re
import shutil
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest
import typer

from tests.docs.guides import PAGES, ROOT, Block, blocks_of, mistakes_in, script_of
from winnow.cli.main import app
from winnow.farm.operate.local import LocalFarm

BIN = Path(sys.executable).parent
LINKED = (
    ".venv",
    "Makefile",
    "bench",
    "chaos",
    "pyproject.toml",
    "requirements.txt",
    "src",
    "tests",
)
COPIED = ("targets",)
# The system's program that a page needs, by a word in its commands.
PROGRAMS_NEEDED_FOR = {name: name for name in ("curl", "jq", "tshark", "ovs-testcontroller")} | {
    "targets/frr": "/usr/lib/frr/bgpd",
    "targets/gannet": "javac",
    "targets/osprey": "etcd",
    "targets/ovn": "ovn-northd",
}
WITH_COMMANDS = [page for page in PAGES if any(each.is_run for each in blocks_of(page.read_text()))]


def name_of(page: Path) -> str:
    return str(page.relative_to(ROOT))


def run(blocks: list[Block], folder: Path) -> tuple[int, str]:
    for name in LINKED:
        (folder / name).symlink_to(ROOT / name)
    for name in COPIED:
        shutil.copytree(ROOT / name, folder / name)
    script, log = folder / ".script", folder / ".log"
    script.write_text(script_of(blocks))
    env = {name: value for name, value in os.environ.items() if not name.startswith("WINNOW_")}
    with log.open("wb") as output:
        shell = subprocess.Popen(
            ["bash", script],
            cwd=folder,
            env=env | {"PATH": f"{BIN}:{env['PATH']}"},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
    try:
        return shell.wait(), log.read_text(errors="replace")[-6000:]
    finally:
        with suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
        for nodes in folder.glob("*/nodes"):
            LocalFarm(nodes.parent).stop()


@pytest.mark.parametrize("page", WITH_COMMANDS, ids=name_of)
def test_a_pages_commands_run(page: Path, tmp_path: Path) -> None:
    blocks = blocks_of(page.read_text())
    for word, program in PROGRAMS_NEEDED_FOR.items():
        if word in script_of(blocks) and not shutil.which(program):
            pytest.skip(f"{program} is not installed")
    status, output = run(blocks, tmp_path)
    assert status == 0, output


@pytest.mark.parametrize("page", PAGES, ids=name_of)
def test_a_pages_blocks_are_tagged_and_name_only_real_commands_and_options(page: Path) -> None:
    for block in blocks_of(page.read_text()):
        where = f"{name_of(page)}:{block.line}"
        assert block.tag not in ("", "bash", "shell", "console"), f"{where}: tag it sh, or text"
        if block.tag == "sh":
            assert list(mistakes_in(block.text)) == [], where


@pytest.mark.parametrize(
    ("commands", "works"),
    [
        ("false  # exits with 1\nsh -c \\\n  'exit 3'  # exits with 3, as it should\ntrue", True),
        ("false\ntrue", False),
        ("true  # exits with 1", False),
        ("job=$(false | cat)\ntrue", False),
    ],
)
def test_a_command_that_ends_otherwise_than_its_page_says_is_caught(
    commands: str, works: bool, tmp_path: Path
) -> None:
    page = f"```sh\n{commands}\n```\n\n<!-- not run: it needs root -->\n```sh\nfalse\n```\n"
    assert (run(blocks_of(page), tmp_path)[0] == 0) is works


def test_a_command_or_an_option_that_does_not_exist_is_caught() -> None:
    text = "winnow replay x --times 2 \\\n  --slowly\njob=$(winnow frobnicate)"
    assert list(mistakes_in(text)) == ["winnow replay --slowly", "winnow frobnicate"]


def test_the_examples_in_the_help_name_only_real_commands_and_options() -> None:
    for command in getattr(typer.main.get_command(app), "commands", {}).values():
        assert list(mistakes_in(re.sub(r"(?m)^ +", "", command.epilog or ""))) == []


@pytest.mark.parametrize(
    ("typed", "offered"),
    [("bis", "bisect"), ("export a.trace --fo", "--format"), ("export --format pc", "pcapng")],
)
def test_bash_completes_commands_options_and_choices(typed: str, offered: str) -> None:
    words = f"winnow {typed}"
    script = f"""eval "$(winnow --show-completion)"
    COMP_WORDS=({words}) COMP_CWORD={words.count(" ")}
    _winnow_completion winnow; echo "${{COMPREPLY[@]}}" """
    env = os.environ | {"PATH": f"{BIN}:{os.environ['PATH']}"}
    assert subprocess.check_output(["bash", "-c", script], env=env, text=True).split() == [offered]
