"""Sums up how the commands of a target's own inputs have fared, in one run or in many."""

from collections.abc import Iterable, Mapping
from typing import Literal, get_args

# A later one outweighs an earlier one. A command is "refused" if a correct controller may make it
# fail: its input is declared `refusable`, or a fault of the controller was in force.
CommandFate = Literal["refused", "failed", "could not be run", "worked"]

_NOT_EXECUTABLE, _NOT_FOUND = 126, 127
_MOST_COMMANDS, _LONGEST_NAME = 200, 200


def fate_of(exit_status: int | None, may_be_refused: bool) -> CommandFate:
    if exit_status in (_NOT_EXECUTABLE, _NOT_FOUND):
        return "could not be run"
    if exit_status == 0:
        return "worked"
    return "refused" if may_be_refused else "failed"


def never_worked(fates: Mapping[str, CommandFate]) -> list[str]:
    """Says which inputs may never have reached the controller, and so have tested nothing."""
    words = {"failed": "failed every time", "could not be run": "could not be run"}
    return [f"the command of {name} {words[fate]}" for name, fate in fates.items() if fate in words]


def add_fates(fates: dict[str, CommandFate], more: Iterable[tuple[str, CommandFate]]) -> None:
    for whole_name, fate in more:
        name = whole_name[:_LONGEST_NAME]
        if name in fates or len(fates) < _MOST_COMMANDS:
            fates[name] = max(fate, fates.get(name, fate), key=get_args(CommandFate).index)
