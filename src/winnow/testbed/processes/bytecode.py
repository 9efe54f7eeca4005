"""Spares a Python controller the compiling of its own files at the start of each run.

Each run has a fresh copy of those files, so Python's own cache is always empty. Winnow compiles
them once, and lends that cache to each run that skips idle time, so never to a certificate's.
Python checks each entry against a hash of the source, and uses none that `prepare` has outdated.
"""

import marshal
import os
import struct
import sys
import warnings
from contextlib import suppress
from functools import lru_cache
from importlib.util import MAGIC_NUMBER, source_hash
from pathlib import Path

from winnow.trace.targets.layout import Layout
from winnow.trace.targets.target import Target

_CHECKED_BY_HASH = struct.pack("<I", 0b11)  # see PEP 552
_MOST_SOURCE_BYTES = 500_000  # more would take long to compile, and most might never be imported


class BytecodeLoan:
    def __init__(self, target: Target, here: Path) -> None:
        self._target, self._here = target, here
        self._pythons = [it for it in Layout(target).processes.values() if "{python}" in it.command]
        self._entries: list[Path] = []

    def lend(self) -> None:
        # Python never looks in the cache for the script that it is started with.
        scripts = {word for process in self._pythons for word in process.command}
        sources = (file for file in self._target.files if file.path.endswith(".py"))
        modules = [file for file in sources if f"{{here}}/{file.path}" not in scripts]
        if not self._pythons or sum(len(file.content) for file in modules) > _MOST_SOURCE_BYTES:
            return
        for file in modules:
            source = self._here / file.path
            name = f"{source.stem}.{sys.implementation.cache_tag}.pyc"
            if compiled := _compiled(file.path, file.content):
                self._entries.append(entry := source.with_name("__pycache__") / name)
                entry.parent.mkdir(exist_ok=True)
                entry.write_bytes(compiled)

    def take_back(self) -> None:
        """Removes the cache unless Python would have made one itself, so that a restart takes as
        long as in a run that was lent none.
        """
        shared = {**os.environ, **self._target.env}
        if not any(
            "-B" in process.command or (shared | process.env).get("PYTHONDONTWRITEBYTECODE")
            for process in self._pythons
        ):
            return
        for entry in self._entries:
            with suppress(OSError):
                entry.unlink()
                entry.parent.rmdir()


@lru_cache(maxsize=1000)
def _compiled(name: str, source: bytes) -> bytes:
    """It is empty if the compiler has anything to say, which the controller must get to log."""
    flaws = Warning, SyntaxError, ValueError, RecursionError, MemoryError
    with warnings.catch_warnings(action="error"), suppress(*flaws):
        code = compile(source, name, "exec", dont_inherit=True, optimize=0)
        return MAGIC_NUMBER + _CHECKED_BY_HASH + source_hash(source) + marshal.dumps(code)
    return b""
