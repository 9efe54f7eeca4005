"""Sums up how the commands of a target's own inputs have fared, in one run or in many."""

from collections.abc import Iterable
from typing import Literal, get_args

# A later one outweighs an earlier one. A command that fails may only have been refused by a sound
# controller, but one that cannot be run has not reached it.
CommandFate = Literal["failed", "could not be run", "worked"]

_NOT_EXECUTABLE, _NOT_FOUND = 126, 127
_MOST_COMMANDS, _LONGEST_NAME = 200, 200


def fate_of(exit_status: int | None) -> CommandFate:
    if exit_status in (_NOT_EXECUTABLE, _NOT_FOUND):
        return "could not be run"
    return "worked" if exit_status == 0 else "failed"


def add_fates(fates: dict[str, CommandFate], more: Iterable[tuple[str, CommandFate]]) -> None:
    for whole_name, fate in more:
        name = whole_name[:_LONGEST_NAME]
        if name in fates or len(fates) < _MOST_COMMANDS:
            fates[name] = max(fate, fates.get(name, fate), key=get_args(CommandFate).index)
