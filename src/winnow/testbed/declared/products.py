"""Finds out what the recorded build's `prepare` makes in the place of the new build's products.

An invariant may find its checker by a search path, or read limits that `prepare` has worked out.
So if it names something that the new `prepare` has made out of changed files, the recorded one is
run too. That happens at the very same paths, while the new build's folders are set aside, since a
product may hold a path. counterparts.py says what becomes of the results.
"""

from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path

from winnow.testbed.declared.judges import is_program, prepare_as
from winnow.testbed.errors import StartError
from winnow.testbed.processes.counterparts import Versions
from winnow.testbed.processes.recorded_folder import RecordedFolder
from winnow.testbed.processes.workspace import empty_folder
from winnow.testbed.testbed import Testbed
from winnow.trace.removal import remove_folder
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import unpack_files


def find_counterparts(testbed: Testbed) -> None:
    """Call it once the new build has been prepared, and before its controller starts."""
    for author in testbed.target.earlier_builds:
        folder = testbed.workspace.folder_of(author)
        if not author.prepare_commands:
            continue
        is_unlike = folder.were_changes_prepared() or _recipe(author) != _recipe(testbed.target)
        products = _named_products(testbed, author, folder)
        if is_unlike and products:
            try:
                _compare(testbed, author, folder, products)
            except StartError as error:
                reason = str(error).splitlines()[0].removesuffix(". The end of its output:")
                testbed.recording.warn(f"{reason}, so the new build's products were used")
        folder.note_paths_in(products)


def _recipe(build: Target) -> object:
    return build.prepare_commands, build.env, [each.env for each in build.processes], build.lists


def _folders(testbed: Testbed) -> list[Path]:
    """The folders that `prepare` fills."""
    members = [member for machine in testbed.machines for member in machine.members.values()]
    places = ("here", "state_dir", "data_dir")
    return sorted({Path(member.placeholders[place]) for member in members for place in places})


def _named_products(testbed: Testbed, author: Target, folder: RecordedFolder) -> list[Path]:
    """A class path or an import names a file without its suffix."""
    words = author.judges_words
    files = (file for each in _folders(testbed) for file in each.rglob("*"))
    named = (it for it in files if {it.name, it.stem} & words and "__pycache__" not in it.parts)
    return [it for it in named if it.is_file() and not it.is_symlink() and folder.is_product(it)]


def _compare(
    testbed: Testbed, author: Target, folder: RecordedFolder, products: Sequence[Path]
) -> None:
    new = {file: file.read_bytes() for file in products}
    with _prepared_as(testbed, author):
        made = {
            file: Versions(file.read_bytes(), new[file], file.stat().st_mode & 0o777)
            for file in filter(Path.is_file, products)
        }
        data = [it for it in made if made[it].recorded != new[it] and not is_program(it)]
    if data:  # what comes out otherwise each time, such as a key, is good only for its own run
        with _prepared_as(testbed, author):
            for file in data:
                if not file.is_file() or file.read_bytes() != made[file].recorded:
                    del made[file]
    for file, versions in made.items():
        folder.counterparts.add(file, versions)


@contextmanager
def _prepared_as(testbed: Testbed, author: Target) -> Iterator[None]:
    """Within the block, the run's folders are as an earlier build's `prepare` leaves them."""
    here = testbed.workspace.here
    with ExitStack() as undoing:
        for each in _folders(testbed):
            undoing.callback(each.rename(each.with_name(f"new-{each.name}")).rename, each)
            undoing.callback(remove_folder, each)
            empty_folder(each)
        unpack_files(author, here)
        for machine in testbed.machines:
            prepare_as(testbed, author, machine, here)
        yield
