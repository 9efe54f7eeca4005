"""Says with which files and variables to run a command that judges the controller.

When a trace is replayed on another build, such a command is the recording's, and it gets the
recording's files and variables. Otherwise a laxer script, or a higher limit in `[env]`, would pass
for a fix. But a variable may also say where the controller keeps what the command looks at. So if
the new build has changed any, an invariant must hold with the changed ones too.

The recorded files are in a folder of their own, which recorded_folder.py describes.
"""

import re
import shutil
import stat
from collections.abc import Callable, Iterator, Mapping
from contextlib import AbstractContextManager, contextmanager, nullcontext
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import NamedTuple, TypeVar

from winnow.testbed.errors import StartError
from winnow.testbed.processes.machine import Machine
from winnow.testbed.processes.member import CommandContext, Member
from winnow.testbed.processes.recorded_folder import RecordedFolder
from winnow.testbed.processes.workspace import empty_folder
from winnow.testbed.testbed import Testbed
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.placeholders import expand
from winnow.trace.targets.processes import ProcessSpec
from winnow.trace.targets.target import Target

_CODE = {".sh", ".py", ".pl", ".rb", ".js", ".lua", ".jar"}
_PATH = re.compile(r"(?<![\w./${}-])(\{here\}/|\{state_dir\}/|\./)?([\w.][\w./-]*)")

Failure = TypeVar("Failure")
# One for each machine, or none if the command is the running build's own.
Contexts = Mapping[int, CommandContext]


class Judge(NamedTuple):
    contexts: Contexts
    live_contexts: Callable[[], Contexts] = dict  # for a run in the controller's own folder
    folder: RecordedFolder | None = None
    is_changed: bool = False  # it has the new build's variables, and its programs in {state_dir}
    unwatched: Callable[[], AbstractContextManager[None]] = nullcontext  # for the build's own

    @contextmanager
    def folder_shared(self) -> Iterator[None]:
        with self.folder.shared() if self.folder else nullcontext(), self._own_programs():
            yield

    def _own_programs(self) -> AbstractContextManager[None]:
        if self.folder is None:
            return nullcontext()
        programs = self.folder.programs_of_state
        return programs.placed(() if self.is_changed else programs.originals)

    def ask(self, run: Callable[[Contexts], Failure | None], may_retry: bool) -> Failure | None:
        """Tries an invariant's command, and returns what it has found wrong, if anything."""
        if self.folder is None:
            with self.unwatched():
                return run(self.contexts)

        def run_with(contexts: Contexts) -> Failure | None:
            with self._own_programs():
                return run(contexts)

        def live_run() -> Callable[[], Failure | None]:
            return partial(run_with, self.live_contexts())

        return self.folder.ask(partial(run_with, self.contexts), live_run, may_retry)


def judges_for(testbed: Testbed, author: Target) -> list[Judge]:
    """Lists the ways in which to run a command that `author` declared, with its own way first."""
    if author is testbed.target:
        return [Judge({}, unwatched=testbed.workspace.unwatched)]
    folder = testbed.workspace.folder_of(author)

    def contexts(is_changed: bool, is_live: bool) -> Contexts:
        machines = testbed.machines
        return {it.number: _context(testbed, author, it, is_changed, is_live) for it in machines}

    recorded, changed = (
        Judge(contexts(is_changed, False), partial(contexts, is_changed, True), folder, is_changed)
        for is_changed in (False, True)
    )
    are_alike = changed.contexts == recorded.contexts and not folder.programs_of_state.originals
    return [recorded] if are_alike else [recorded, changed]


def _context(
    testbed: Testbed, author: Target, machine: Machine, is_changed: bool, is_live: bool
) -> CommandContext:
    workspace, main = testbed.workspace, machine.main
    folder, layout = workspace.folder_of(author), Layout(author)
    values = _placeholders(testbed, author, main)
    beside = {each.name: each for each in layout.processes_on(machine.number)}
    old_env = author.env | (beside.get(layout.controller) or next(iter(beside.values()))).env

    moved: dict[str, Path] = {}
    if is_changed:
        values |= testbed.addresses.filled_lists(testbed.target.lists)
    else:
        for file, copy in folder.programs_of_state.originals.items():
            if file.is_relative_to(values["state_dir"]):
                moved[f"{{state_dir}}/{file.relative_to(values['state_dir'])}"] = copy
    if is_live:
        values["here"] = str(workspace.here)
        moved |= {f"{{here}}/{path}": file for path, file in folder.files_in_use().items()}
    paths = _Moved(moved)

    env = {name: expand(paths(text), values) for name, text in old_env.items()}
    if is_changed:  # a variable that the new build has dropped stays, since the command may need it
        for name, text in (testbed.target.env | main.spec.env).items():
            if text != old_env.get(name):
                env[name] = expand(text, main.placeholders)
    return CommandContext(env, values, Path(values["here"]), paths)


@dataclass(frozen=True)
class _Moved:
    """Rewrites a word of a command, so that it names some files in their other places."""

    places: Mapping[str, Path]

    def __call__(self, word: str) -> str:
        return _PATH.sub(self._place_of, word)

    def _place_of(self, found: re.Match[str]) -> str:
        start, path = found.groups()
        if not start and re.fullmatch(r"[\w-]+", path):
            return found[0]  # as likely a subcommand as a file
        key = found[0] if start == "{state_dir}/" else f"{{here}}/{path}"
        return str(self.places.get(key, found[0]))


def _placeholders(testbed: Testbed, author: Target, member: Member) -> dict[str, str]:
    lists = testbed.addresses.filled_lists(author.lists)
    return {**member.placeholders, **lists, **testbed.workspace.places_of(author)}


def build_recorded_judges(testbed: Testbed) -> None:
    """Runs the `prepare` of each earlier build whose invariants need a program that it makes, or a
    file that it may edit and that the new build has changed.

    That comes before the new build's own, which finds its folders empty again.
    """
    for author in testbed.target.earlier_builds:
        folder = testbed.workspace.folder_of(author)
        if author.built_judges or author.prepared_for_judges & folder.differing:
            for machine in testbed.machines:
                for spec, command in _prepare_steps(author, machine.number):
                    _prepare(testbed, author, machine, spec, command)
                _keep_programs(folder, author, machine)
            folder.note_own_prepare()


def _prepare_steps(author: Target, machine: int) -> list[tuple[ProcessSpec, tuple[str, ...]]]:
    layout = Layout(author)
    specs = layout.processes_on(machine)
    steps = [(each, author.prepare) for each in specs if each.name == layout.controller]
    steps += ((each, each.prepare) for each in specs)
    return [(spec, command) for spec, command in steps if command]


def _prepare(
    testbed: Testbed, author: Target, machine: Machine, spec: ProcessSpec, command: tuple[str, ...]
) -> None:
    member = machine.members.get(spec.name, machine.main)
    values = _placeholders(testbed, author, member)
    env = {name: expand(text, values) for name, text in (author.env | spec.env).items()}
    context = CommandContext(env, values, Path(values["here"]))
    run = testbed.run_command(machine.number, command, context=context)
    if run.exit_status != 0:
        what = f"the recorded `prepare`, which an invariant needs, {run.ending}"
        raise StartError("\n".join([f"{what}. The end of its output:", *run.tail]))


def _is_program(file: Path) -> bool:
    """A log must never be kept, since the command would not see what the new build writes."""
    return file.is_file() and (file.suffix in _CODE or bool(file.stat().st_mode & stat.S_IXUSR))


def _keep_programs(folder: RecordedFolder, author: Target, machine: Machine) -> None:
    state_dir = Path(machine.main.placeholders["state_dir"])
    for place, path in author.built_judges:
        if place == "here" and _is_program(folder.path / path):
            folder.keep_built(path)
        elif place == "state_dir" and _is_program(state_dir / path):
            copy = folder.path.parent / f"built-{machine.number}" / path
            copy.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(state_dir / path, copy)
            folder.programs_of_state.originals[state_dir / path] = copy
    empty_folder(state_dir)
    for member in machine.members.values():
        empty_folder(Path(member.placeholders["data_dir"]))
