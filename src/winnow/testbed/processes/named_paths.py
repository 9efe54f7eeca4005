"""Lists the paths that a run is known to need, and that a hidden working tree must still show."""

import os
import re
import shutil
import sys
from collections.abc import Iterable, Iterator

import winnow
from winnow.builds.store import installs_folder
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import texts_with_placeholders

# Variables that say where software is installed. Others, such as PWD, may name the tree itself.
_SEARCH_PATH = re.compile(r".*(PATH|_HOME|_ROOT)")
# A space or a colon may end a path or belong to it.
_PATHS = [re.compile(rf"(?<![\w}}./-])/[^{ends}\0]{{1,4000}}") for ends in (r"\s:,;'\"", r":'\"")]


def named_paths(target: Target, more_texts: Iterable[str]) -> Iterator[str]:
    """Winnow's own, those in the target file or in `more_texts`, and those on the search paths."""
    searched = (value for name, value in os.environ.items() if _SEARCH_PATH.fullmatch(name))
    own = (sys.prefix, sys.base_prefix, sys.executable, *sys.path[1:], *winnow.__path__)
    on_paths = (path for value in searched for path in value.split(os.pathsep))
    yield from filter(os.path.exists, filter(os.path.isabs, (*own, *on_paths)))
    yield str(installs_folder())
    written = (text for _, text in texts_with_placeholders(target))
    for text in (*written, *more_texts):
        yield from (path for pattern in _PATHS for path in pattern.findall(text))
    # A program on the PATH may be a link into the working tree.
    commands = (target.command, *(each.command for each in target.processes))
    yield from filter(None, (shutil.which(each[0]) for each in commands if each))
