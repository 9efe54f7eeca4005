"""Runs the code that judges a build: the commands and functions of its invariants, and `members`.

A target is usually its own judge, and that code then runs in the controller's folders. When two
builds are compared, it comes from another target (`Target.judge`). It then gets that target's
variables, bundle and install, and twins of the run's folders which that target's own files and
`prepare` have filled. judge_folder.py says what a twin shares with the build.
"""

import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import cache, partial
from pathlib import Path
from typing import Any, TypeVar

from winnow.testbed.judge import judge_folder
from winnow.testbed.judge.functions import Function, load_function
from winnow.testbed.judge.judge_folder import JudgeFolder, Versions
from winnow.testbed.judge.own_imports import OwnImports
from winnow.testbed.processes.machine import Machine
from winnow.testbed.processes.member import CommandContext, Member
from winnow.testbed.processes.workspace import Workspace
from winnow.trace.removal import remove_folder
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.placeholders import expand
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import unpack_files
from winnow.trace.targets.upgrades import upgraded_from

_TRIES = 4  # to ask the judge at a moment when the controller makes no file
_CATCH_UP_EVERY_S = 0.1  # while a function is at work
_STATE_FOLDERS = ("state_dir", "data_dir")

Failure = TypeVar("Failure")
# Runs a `prepare` command to its end, and raises StartError if it fails.
Prepare = Callable[[Member, tuple[str, ...], CommandContext], None]
WriteTemplates = Callable[[Target, Callable[[str], Path]], None]


class Judge:
    def __init__(self, target: Target, workspace: Workspace) -> None:
        self._target, self._workspace = target, workspace
        self._author = target.author
        # The files of a judge that lists them have replaced the build's, so it needs no twins.
        self._has_twins = target.judge is not None and not self._author.judge_files
        self._top = workspace.folder / "judge"
        self._twins: dict[str, Path] = {}  # by the path of the build's folder
        self._folders: list[JudgeFolder] = []
        self._lists: dict[str, str] = {}
        self._missed = ""  # a file that has come or gone since the judge was last asked
        self.why_blind = ""  # if it may have missed what the controller wrote

    def functions(self) -> dict[str, Function]:
        here, twin = self._workspace.here, self._top / self._workspace.here.name
        imports, functions = {folder: OwnImports(folder) for folder in (here, twin)}, {}
        for name in self._target.check.functions:
            if self._has_twins and name in self._author.check.functions:
                # It is imported only once its folder is ready, since it may open files there.
                load = cache(partial(load_function, name, twin, imports[twin]))
                function: Function = partial(self._ask_function, load)
            else:
                function = load_function(name, here, imports[here])
            functions[name] = function
        return functions

    def set_up(
        self,
        machines: Sequence[Machine],
        lists: dict[str, str],
        prepare: Prepare,
        write: WriteTemplates,
    ) -> None:
        """Call it once the build is prepared, and before it starts. `lists` are the judge's."""
        self._lists = lists
        if not self._has_twins:
            return
        members = (member for machine in machines for member in machine.members.values())
        of_state = {member.placeholders[name] for member in members for name in _STATE_FOLDERS}
        self._twins = {
            it: self._top / Path(it).name for it in (str(self._workspace.here), *of_state)
        }

        def translate(content: bytes) -> bytes:
            for live in of_state:
                content = content.replace(bytes(self._top / Path(live).name), live.encode())
            return content

        found = self._fill_twins(machines, prepare, write)
        if self._author.prepare_commands:
            again = self._fill_twins(machines, prepare, write)
            found = {it: judge_folder.without_chance(found[it], again[it]) for it in found}
        for live, own in found.items():
            if judge_folder.are_real(own, translate):
                self._folders.append(JudgeFolder(Path(live), self._twins[live], own))
            else:  # the judge uses the build's folder, and so sees a new file there at once
                remove_folder(twin := self._twins.pop(live))
                twin.symlink_to(live)

    def _fill_twins(
        self, machines: Sequence[Machine], prepare: Prepare, write: WriteTemplates
    ) -> dict[str, dict[str, Versions]]:
        remove_folder(self._top)
        unpack_files(upgraded_from(None, self._author), self._twins[str(self._workspace.here)])
        for twin in self._twins.values():
            twin.mkdir(mode=0o700, exist_ok=True)
        write(self._author, self._twins.__getitem__)
        self._link_neighbours(Path.is_file)
        layout = Layout(self._author)
        for machine in machines:
            steps = [(layout.controller, self._author.prepare)]
            steps += ((each.name, each.prepare) for each in layout.processes.values())
            for name, command in steps:
                if command and (member := machine.members.get(name)):
                    prepare(member, command, self._context_at(member))
        return {it: judge_folder.differences(Path(it), twin) for it, twin in self._twins.items()}

    def _link_neighbours(self, is_wanted: Callable[[Path], bool]) -> None:
        """Lets a path that begins with ".." lead from a twin to where it does for the build."""
        for neighbour in filter(is_wanted, self._workspace.folder.iterdir()):
            with suppress(FileExistsError):
                (self._top / neighbour.name).symlink_to(neighbour)

    def context(self, machine: Machine, invariant: str = "") -> CommandContext | None:
        """What the command of an invariant, or else `members`, is run with. None stands for the
        build's own variables and folders.
        """
        is_the_judges = not invariant or invariant in self._author.check.names
        return self._context_at(machine.main) if self._target.judge and is_the_judges else None

    def _context_at(self, member: Member) -> CommandContext:
        values = {**member.placeholders, **self._lists, **self._workspace.places_of(self._author)}
        for name in ("here", *_STATE_FOLDERS):
            values[name] = str(self._twins.get(values[name], values[name]))
        process = Layout(self._author).processes.get(member.id.name)
        written = self._author.env | (process.env if process else {})
        env = {name: expand(text, values) for name, text in written.items()}
        return CommandContext(env, values, Path(values["here"]))

    def ask(self, run: Callable[[], Failure | None], may_retry: bool = True) -> Failure | None:
        """Runs an invariant, and returns what it has found wrong, if anything. An answer counts
        only if the judge has missed no file. If none does, the run cannot end clean.
        """
        if not self._folders:
            return run()
        self._link_neighbours(Path.exists)
        for _ in range(_TRIES if may_retry else 1):
            self._catch_up()
            self._missed = ""
            failure = run()
            for folder in self._folders:
                folder.give_back()
            self._catch_up(has_just_asked=True)
            if not self._missed:
                return failure
        self.why_blind = (
            f"the controller writes {self._missed} while it is being judged, in a folder that the "
            "judge does not share with it (list the judge's files under [judge])"
        )
        return None

    def let_go(self) -> None:
        """Call it before the build's `prepare` runs again, since gzip refuses a linked file."""
        for folder in self._folders:
            folder.let_go()

    def _catch_up(self, has_just_asked: bool = False) -> None:
        for folder in self._folders:
            self._missed = folder.catch_up(has_just_asked) or self._missed

    def _ask_function(self, load: Callable[[], Function], network: Any) -> str | None:
        def call() -> str | Exception | None:
            function = load()
            with self._catching_up():
                try:
                    return function(network)
                except Exception as error:  # it may only have missed a file
                    return error

        if isinstance(found := self.ask(call), Exception):
            raise found
        return found

    @contextmanager
    def _catching_up(self) -> Iterator[None]:
        """Nothing could stop a function that waited for ever for one of the controller's files."""
        is_over = threading.Event()

        def keep_up() -> None:
            while not is_over.wait(_CATCH_UP_EVERY_S):
                self._catch_up()

        thread = threading.Thread(target=keep_up, daemon=True)
        thread.start()
        try:
            yield
        finally:
            is_over.set()
            thread.join()
