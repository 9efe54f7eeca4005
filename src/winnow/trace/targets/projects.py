"""Says whether two targets belong to one project, and so share their bugs.

A target declares that with `project = "NAME"`. Without the key, only its name is left to go by.
"""

import re

from winnow.trace.targets.target import Target


def is_one_project(one: Target, other: Target) -> bool:
    """Two declared projects are one only if they are equal. The project "faucet" also takes in each
    target without the key whose name begins so, such as "faucet-1.9", and any that has the same
    `name`, so that a controller keeps the bugs that it had before it declared its project.
    """
    if one.project and other.project:
        return one.project == other.project
    if not (one.project or other.project):
        return begin_alike(one.name, other.name)
    project, name = (one.project, other.name) if one.project else (other.project, one.name)
    words = _words(project)
    is_its_start = bool(words) and _words(name)[: len(words)] == words
    return is_its_start or name == project or one.name == other.name


def may_be_compared(recorded: Target, build: Target) -> bool:
    """Whether a user may name `build` as another build of a trace's controller. A target with no
    `name` is called after its folder, so names alone must not part two that run the same commands.
    """
    is_undeclared = not (recorded.project or build.project)
    commands = [(it.command, [each.command for each in it.processes]) for it in (recorded, build)]
    return is_one_project(recorded, build) or (is_undeclared and commands[0] == commands[1])


def begin_alike(name: str, other: str) -> bool:
    """Whether two names begin with one word, as "faucet-1.9.51" and "faucet-fixed" do."""
    return _words(name)[:1] == _words(other)[:1]


def _words(name: str) -> list[str]:
    return re.findall(r"[^\W\d_]+", name.lower())
