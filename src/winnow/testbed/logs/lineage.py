"""Reads from a Python program's source which classes an exception descends from.

    errors.py:  class Stale(StoreError): ...     store.errors.Stale is a
                class StoreError(OSError): ...   Stale, StoreError, OSError, Exception, ...

None of that source is run. So a lineage is unknown unless plain `class` and `import` statements
lead from its name to Python's own classes.
"""

import ast
import re
import sys
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from functools import lru_cache
from pathlib import Path

UNREADABLE = OSError, SyntaxError, ValueError, RecursionError, MemoryError
NAME_OF_A_CLASS = re.compile(r"_*[A-Z]+[a-z]")  # and not of a tuple of classes
_MOST_STEPS = 20  # imports can go in a circle


class _UnknownClassError(Exception):
    pass


class Lineages:
    """Each lineage begins with the class's own name, by whatever alias it was asked for. That is
    all that is needed of a handler's class, and the rest is read only on demand.
    """

    def __init__(self, root: Path, files: Sequence[str]) -> None:
        """`files` are those of a traceback's frames. Modules are sought in the folders above."""
        self._script = Path(f"{root}/{files[0]}")
        above = (Path(f"{root}/{it}") for file in files for it in Path(file).parents)
        self._folders = [*dict.fromkeys(above)]

    def are_unrelated(self, error: str, handled: Iterable[str]) -> bool:
        """Whether an error, named as in a traceback, is sure to be of none of the classes that the
        first frame's file has these names for.
        """
        with suppress(_UnknownClassError, *UNREADABLE):
            if "." in error:
                lineage = self._imported(error, self._folders, _MOST_STEPS)
            else:
                lineage = self._named(error, self._script, _MOST_STEPS)
            classes = [next(self._named(name, self._script, _MOST_STEPS)) for name in handled]
            return {*lineage}.isdisjoint(classes)
        return False

    def _named(self, name: str, file: Path, steps: int) -> Iterator[str]:
        first, dot, rest = name.partition(".")
        match _bindings(first, file.read_bytes()) if steps else None:
            case []:
                yield from self._imported(f"builtins.{name}", (), steps)
            case [ast.ClassDef(bases=bases)] if not rest:
                yield name
                for base in bases:
                    yield from self._named(ast.unparse(base), file, steps - 1)
            case [ast.Import(names=aliases), *others] if all(map(_is_plain_import, others)):
                module = next((it.name for it in aliases if it.asname == first), first)
                yield from self._imported(module + dot + rest, self._folders, steps - 1)
            case [ast.ImportFrom(module=source, names=aliases, level=level)]:
                own = next((it.name for it in aliases if it.asname == first), first)
                folders = file.parents[level - 1 : level] if level else self._folders
                path = ".".join(filter(None, (source, own, rest)))
                yield from self._imported(path, folders, steps - 1)
            case _:
                raise _UnknownClassError

    def _imported(self, name: str, folders: Sequence[Path], steps: int) -> Iterator[str]:
        module, _, own = name.rpartition(".")
        # Many of the standard library's classes are written in C, and have no source to read.
        is_standard = module.partition(".")[0] in sys.stdlib_module_names
        if is_standard and isinstance(found := getattr(sys.modules.get(module), own, None), type):
            yield from (each.__name__ for each in found.__mro__)
            return
        for folder in folders:
            place = folder.joinpath(*module.split("."))
            for file in (place / "__init__.py", Path(f"{place}.py")):
                if file.is_file():
                    yield from self._named(own, file, steps)
                    return
        if folders and NAME_OF_A_CLASS.match(own):  # of a library that the error has not passed
            yield own
        raise _UnknownClassError


def _is_plain_import(node: ast.AST) -> bool:
    return isinstance(node, ast.Import) and not any(it.asname for it in node.names)


@lru_cache(maxsize=64)  # a controller may log the same traceback many times in a second
def _bindings(name: str, source: bytes) -> list[ast.AST]:
    return [node for node in ast.walk(ast.parse(source)) if _may_bind(node, name)]


def _may_bind(node: ast.AST, name: str) -> bool:
    match node:
        case ast.Import(names=aliases) | ast.ImportFrom(names=aliases):
            return any((it.asname or it.name.partition(".")[0]) in (name, "*") for it in aliases)
        case ast.ClassDef(name=bound) | ast.Name(id=bound, ctx=ast.Store()):
            return bound == name
    return False
