"""Which of the operator's environment variables each node of `winnow up` gets.

A shell holds secrets of every sort, and workers run other people's code. So a node gets only what
is listed here.
"""

import contextlib
import os
import re
from collections.abc import Mapping
from fnmatch import fnmatchcase
from pathlib import Path

_OF_EVERY_NODE = (
    *("PATH", "HOME", "USER", "LOGNAME", "LANG", "LC_*", "TZ", "TMPDIR", "XDG_*"),
    *("PYTHON*", "LD_*", "SSL_CERT_*", "HTTP_PROXY", "HTTPS_PROXY", "ALL_PROXY", "NO_PROXY"),
)
_OF_ROLE = {
    "store": ("AWS_*",),
    "coordinator": (),
    "worker": (
        *("WINNOW_INSTALLS", "WINNOW_COPY_ROOM", "WINNOW_NETWORK", "WINNOW_REAL_TIME"),
        *("PIP_*", "UV_*", "NPM_CONFIG_*"),  # where a target's `install` command finds its mirrors
    ),
}


def environment_of(role: str, operators: Mapping[str, str]) -> dict[str, str]:
    """A library that the operator preloads, such as an allocator, gets its own settings too."""
    patterns = (*_OF_EVERY_NODE, *_OF_ROLE[role])
    of_libraries = _names_in(operators.get("LD_PRELOAD", ""))
    return {
        name: value
        for name, value in operators.items()
        if any(fnmatchcase(name.upper(), pattern) for pattern in patterns)
        or os.fsencode(name) in of_libraries
    }


def _names_in(libraries: str) -> set[bytes]:
    """The strings in these libraries that could be the names of variables."""
    names: set[bytes] = set()
    for path in re.findall("[^: ]+", libraries):
        with contextlib.suppress(OSError):
            names.update(re.findall(rb"\b(\w+)\0", Path(path).read_bytes()))
    return names
