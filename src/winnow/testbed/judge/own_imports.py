"""Keeps apart the modules that each build's Python invariants import from beside them.

Such an invariant runs in Winnow's own process, where a module is imported only once. The helper of
one build would otherwise stand in for that of every later one.
"""

import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from types import ModuleType


class OwnImports:
    def __init__(self, folder: Path) -> None:
        self._prefixes = (f"{folder}/", f"{folder.resolve()}/")
        self._modules: dict[str, ModuleType] = {}
        self._paths: list[str] = []

    @contextmanager
    def in_force(self) -> Iterator[None]:
        """Only within this block does Python know what was imported from the folder."""
        before = set(sys.modules)
        sys.modules.update(self._modules)
        sys.path[:0] = self._paths
        try:
            yield
        finally:
            added = sys.modules.keys() - before
            own = [name for name in added if self._is_own(sys.modules[name])]
            self._modules = {name: sys.modules.pop(name) for name in own}
            self._paths = [*filter(self._is_inside, sys.path)]
            for path in self._paths:
                sys.path.remove(path)

    def _is_own(self, module: ModuleType) -> bool:
        known = getattr(module, "__dict__", {})
        return any(map(self._is_inside, (known.get("__file__"), *known.get("__path__", ()))))

    def _is_inside(self, path: object) -> bool:
        return f"{path}/".startswith(self._prefixes)
