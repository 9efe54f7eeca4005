"""Reads the code blocks of the README and the guides.

```sh                        is run. A page's blocks run in order, in one bash, in a scratch
                             copy of the repository, with `winnow` on the PATH
command  # exits with 1      any other command must exit with 0
<!-- not run: the reason --> on the line above a block that needs other machines, root, the
                             network or hours. Its `winnow` commands are still checked
```text, json, toml, ...     is not a command. A block with no tag is an error
"""

import re
import shlex
import textwrap
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import takewhile
from pathlib import Path

import typer

from winnow.cli.main import app

ROOT = Path(__file__).parents[2]
_PATTERNS = (
    "README.md",
    "CONTRIBUTING.md",
    "RECIPES.md",
    "docs/*.md",
    "chaos/*.md",
    "bench/corpus/README.md",
    "targets/*/README.md",
)
PAGES = [path for pattern in _PATTERNS for path in sorted(ROOT.glob(pattern))]

_BLOCK = re.compile(
    r"^(?P<excuse> *<!-- not run: .+ -->\n)? *```(?P<tag>.*)\n(?P<text>(?s:.*?))^ *```$",
    re.MULTILINE,
)
_EXPECTED = re.compile(r"\s+# exits with (\d+)\b.*$", re.MULTILINE)
_WINNOW = re.compile(r"(?:^|[(;&|] *|bin/)winnow +([^#|;&<>)\n]*)", re.MULTILINE)
_PRELUDE = """\
set -eo pipefail
trap 'echo "FAILED with $?: $BASH_COMMAND" >&2' ERR
exits_with() { [ "$status" = "$1" ] || { echo "FAILED with $status, and not $1" >&2; exit 1; }; }
set -v
"""


@dataclass(frozen=True)
class Block:
    line: int
    tag: str
    text: str
    is_excused: bool

    @property
    def is_run(self) -> bool:
        return self.tag == "sh" and not self.is_excused


def blocks_of(markdown: str) -> list[Block]:
    return [
        Block(
            line=markdown.count("\n", 0, found.start("tag")) + 1,
            tag=found["tag"].strip(),
            text=textwrap.dedent(found["text"]),
            is_excused=bool(found["excuse"]),
        )
        for found in _BLOCK.finditer(markdown)
    ]


def script_of(blocks: list[Block]) -> str:
    text = "".join(block.text for block in blocks if block.is_run)
    return _PRELUDE + _EXPECTED.sub(r" && status=0 || status=$?; exits_with \1", text)


def mistakes_in(shell_text: str) -> Iterator[str]:
    """The commands and options of `winnow` that do not exist."""
    commands = getattr(typer.main.get_command(app), "commands", {})
    for found in _WINNOW.finditer(shell_text.replace("\\\n", " ")):
        name, *words = shlex.split(found[1]) or ["--help"]
        if name.startswith("-"):
            continue
        if name not in commands:
            yield f"winnow {name}"
            continue
        command = commands[name]
        if words and words[0] in getattr(command, "commands", {}):
            command = command.commands[words.pop(0)]
        known = {flag for each in command.params for flag in each.opts + each.secondary_opts}
        own = takewhile(lambda word: word != "--", words)
        flags = (word.partition("=")[0] for word in own if word.startswith("-"))
        yield from (f"winnow {name} {flag}" for flag in flags if flag not in {*known, "--help"})
