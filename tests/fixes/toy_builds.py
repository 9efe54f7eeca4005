"""Builds of the toy controller on disk. A bad one crashes when a port changes."""

import shutil
from pathlib import Path

from tests.testbed import toys
from winnow import api

SCENARIO: list[dict[str, object]] = [
    {"do": "host-send", "host": "h1", "to": "h3"},
    {"do": "settle"},
    {"do": "link-down", "a": 1, "b": 2},
]

_TARGET = """
name = "toy"
replicas = 1
files = ["toy.py"]
command = ["{python}", "{here}/toy.py", "{replica}", "{openflow_port}", "{peer_port}", "{peers}"]
[check]
invariants = ["crash"]
grace = 0.3
[env]
"""


def toy_build(folder: Path, mode: str = "") -> Path:
    """Each folder's name makes it a build of its own."""
    folder.mkdir()
    shutil.copy(Path(toys.__file__).with_name("toy.py"), folder)
    (folder / "target.toml").write_text(f'{_TARGET}MODE = "{mode}"\nVERSION = "{folder.name}"\n')
    return folder


def crash_trace(build: Path, out: Path) -> Path:
    assert api.record(build, "ring:4", SCENARIO, out).summary.violation
    return out
