"""Loads the invariants that a target gives as Python functions, such as "rules.py:no_leak"."""

import importlib.util
import os
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, redirect_stdout, suppress
from pathlib import Path
from typing import Any

from winnow.testbed.judge.own_imports import OwnImports
from winnow.trace.errors import BadInputError

_STDOUT, _STDERR = 1, 2

Function = Callable[[Any], str | None]


def load_function(name: str, folder: Path, imports: OwnImports) -> Function:
    file, _, function_name = name.rpartition(":")
    spec = importlib.util.spec_from_file_location("winnow_invariant", folder / file)
    if spec is None or spec.loader is None:
        raise BadInputError(f"invariant {name}: {file} is not a Python file")
    try:
        with imports.in_force(), _printing_to_stderr():
            module = importlib.util.module_from_spec(spec)
            sys.modules[spec.name] = module  # where `dataclass`, for one, looks for it
            spec.loader.exec_module(module)
        function: Function = getattr(module, function_name)
    except (Exception, SystemExit) as error:
        raise BadInputError(f"invariant {name} cannot be loaded: {error!r}") from error

    def call(network: Any) -> str | None:
        with imports.in_force(), _printing_to_stderr():
            return function(network)

    return call


@contextmanager
def _printing_to_stderr() -> Iterator[None]:
    """Standard output is Winnow's own, and may have to hold nothing but JSON. A program that is
    started within the block inherits the descriptor, so that is pointed elsewhere too.
    """
    with ExitStack() as undoing:
        with suppress(OSError):  # one of the two is closed
            kept = os.dup(_STDOUT)
            undoing.callback(os.close, kept)
            undoing.callback(os.dup2, kept, _STDOUT)
            os.dup2(_STDERR, _STDOUT)
        with redirect_stdout(sys.stderr):
            yield
