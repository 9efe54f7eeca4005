"""Says whether a change may have altered a program that a target runs but does not carry. No I/O.

An earlier commit is judged in a clone. A program that was installed outside it, from today's
source, is the same for every commit. Each then seems to have today's bugs.
"""

import re
import sys
from collections.abc import Iterable
from itertools import pairwise
from pathlib import PurePosixPath

from winnow.trace.targets.layout import Layout
from winnow.trace.targets.placeholders import placeholders_in
from winnow.trace.targets.processes import ProcessSpec
from winnow.trace.targets.target import Target

_DOCUMENTS = {".md", ".rst", ".adoc", ".png", ".jpg", ".svg", ".pdf"}
_SETTINGS = (".conf", ".cfg", ".ini", ".yaml", ".yml")
_COMPILED = {".c", ".cc", ".cpp", ".cxx", ".h", ".hpp", ".pyx", ".go", ".rs", ".java", ".cs"}
_OF_DEPENDENCIES = re.compile(
    r"(^|/)((requirements|constraints)[^/]*(/[^/]+)?\.(txt|in)|pyproject\.toml|setup\.(py|cfg)"
    r"|Pipfile|(Pipfile|poetry|uv|pdm)\.lock|environment\.ya?ml)$"
)
_OF_TESTS = re.compile(r"(^|[/_.-])(tests?|examples?|bench(marks?)?)([/_.-]|$)")
_INTERPRETER = re.compile(
    r"\{python\}|(.*/)?((python|pypy|lua)[\d.]*|java|node|perl|ruby|php|luajit|dotnet|mono|deno|bun"
    r"|erl|escript|elixir|scala)"
)
_SHELL = re.compile(r"(.*/)?(ba|da|z)?sh")
_SHELL_SCRIPT = re.compile(rb"#!.*\b(ba|da|z)?sh\b")
# A word that comes before the real program: a wrapper, or its option, number or variable.
_WRAPPING = re.compile(r"(.*/)?(env|nice|nohup|setsid|stdbuf|taskset|timeout)|-.*|\d[^/]*|\w+=.*")
_OPTIONS_VALUE = re.compile(r"-\S+ [A-Z][A-Z\d_]*")  # as in `timeout -s KILL`
_WORD = re.compile(r"[\w./{}-]+")
# Only a whole statement counts, since a comment may have these words too: "slow; from then on".
_MODULE = rb"\w[\w.]*(?:[ \t]+as[ \t]+\w+)?"
_IMPORT = re.compile(
    rb"(?:^|;)[ \t]*(?:from[ \t]+(\w[\w.]*)[\s\\]+import\b"
    rb"|import[ \t]+(%b(?:[ \t]*,[\s\\]*%b)*)[ \t]*(?=[;#\\\r]|$|from[ \t]*['\"]))"
    % (_MODULE, _MODULE),
    re.MULTILINE,
)


def doubt_about(
    target: Target, target_file: PurePosixPath, changed: Iterable[str], from_outside: str = ""
) -> str:
    """Gives a reason why the commits before a change may have run the changed code, or "".

    The paths are relative to the top of the repository. `from_outside` names a bundle or a file
    that the oldest commit's target took from outside its clone, if there is one.
    """
    processes = Layout(target).processes.values()
    commands = [each.command for each in processes]
    outside = next((each.command for each in processes if not _is_carried(each, target)), None)
    files = [file.path for file in target.files]
    if (
        outside or from_outside
    ):  # which may have been built from a carried file, unless that only configures it
        words = {word for each in commands for word in _WORD.findall(" ".join(each))}
        named = {word.removeprefix("{here}/").removeprefix("./") for word in words}
        files = [path for path in files if path in named or path.endswith(_SETTINGS)]
    harmless = {target_file, *(target_file.parent / path for path in files)}
    paths = [*map(PurePosixPath, changed)]
    others = [path for path in paths if path not in harmless and path.suffix not in _DOCUMENTS]
    imported = _modules_from_outside(target)
    is_self_contained = bool(target.install or target.bundle)
    for path in others:
        if from_outside:
            return f"{path} has changed, and the target takes {from_outside} from outside the clone"
        if outside:
            return f"{path} has changed, and may be part of what `{' '.join(outside[:3])}` runs"
        if names := imported & {*path.parent.parts, path.stem}:
            return f"{path} has changed, and the target imports an installed `{min(names)}`"
        # Nothing has compiled it for the clone, so any library or helper made of it is today's.
        if path.suffix in _COMPILED and not (_OF_TESTS.search(str(path)) or is_self_contained):
            return f"{path} has changed, and the target may load what was compiled from it"
    # Even a list that the target carries has not been installed for the clone.
    for path in paths if imported and not is_self_contained else ():
        if _OF_DEPENDENCIES.search(str(path)):
            return f"{path} has changed, and the target imports an installed `{min(imported)}`"
    return ""


def _is_carried(process: ProcessSpec, target: Target) -> bool:
    """Whether a command plainly runs a program from the target's files, bundle or install."""
    command = _unwrapped(process.command)
    program, is_shell = command[0], bool(_SHELL.fullmatch(command[0]))
    env = target.env | process.env
    leads = [*process.command, *(f"{name}={value}" for name, value in env.items())]
    leads = [each for each in leads if not each.startswith("LD_")]  # which lead only to libraries
    if is_shell or _INTERPRETER.fullmatch(program):
        program = next((word for word in command[1:] if not word.startswith("-")), "")
    elif "/" not in program:  # only the search path can lead to it
        leads = [each for each in leads if each.startswith("PATH=")]
    if _names_own_software(program):
        return True
    path = program.removeprefix("{here}/").removeprefix("./")
    module = path.replace(".", "/")
    names = (path, f"{module}.py", f"{module}/__main__.py")
    named = (file.content for file in target.files if file.path in names)
    # A shell script only starts another program.
    if not is_shell and any(not _SHELL_SCRIPT.match(content) for content in named):
        return True
    return any(map(_names_own_software, leads)) and not program.startswith("/")


def _unwrapped(command: tuple[str, ...]) -> tuple[str, ...]:
    for at, (before, word) in enumerate(pairwise(("", *command))):
        if not (_WRAPPING.fullmatch(word) or _OPTIONS_VALUE.fullmatch(f"{before} {word}")):
            return command[at:]
    return command


def _names_own_software(text: str) -> bool:
    return bool({"bundle", "installed"} & {*placeholders_in(text)})


def _modules_from_outside(target: Target) -> set[str]:
    """What the target's scripts import and it does not carry. `acme.yaml` is no module `acme`."""
    files = {PurePosixPath(file.path): file.content for file in target.files}
    modules = (path for path in files if path.suffix in (".py", ".pyc", ".so"))
    own = {name for path in modules for name in (*path.parent.parts, path.name.split(".")[0])}
    sources = (
        content
        for path, content in files.items()
        if path.suffix in ("", ".py") or content.startswith(b"#!")
    )
    lists = (b"".join(names).decode() for source in sources for names in _IMPORT.findall(source))
    named = {re.findall(r"\w+", module)[0] for names in lists for module in names.split(",")}
    return named - own - sys.stdlib_module_names
