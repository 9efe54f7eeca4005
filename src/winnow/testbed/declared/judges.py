"""Says with which files and variables to run a command that judges the controller.

When a trace is replayed on another build, such a command is the recording's, and it gets the
recording's files and variables. Otherwise a laxer script, or a higher limit in `[env]`, would pass
for a fix. But a variable may also say where the controller keeps what the command looks at. So if
the new build has changed any, an invariant must hold with the changed ones too.
"""

from collections.abc import Callable, Mapping
from contextlib import AbstractContextManager, nullcontext
from typing import NamedTuple

from winnow.testbed.processes.member import CommandContext
from winnow.testbed.testbed import Testbed
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.placeholders import expand
from winnow.trace.targets.target import Target


class Judge(NamedTuple):
    # One for each machine, or none if the command is the running build's own.
    contexts: Mapping[int, CommandContext]
    folder_shared: Callable[[], AbstractContextManager[None]] = nullcontext


def judges_for(testbed: Testbed, author: Target) -> list[Judge]:
    """Lists the ways in which to run a command that `author` declared, with its own way first."""
    if author is testbed.target:
        return [Judge({})]
    workspace, layout = testbed.workspace, Layout(author)
    folder = workspace.folder_of(author)
    recorded, changed = {}, {}
    for machine in testbed.machines:
        number, main = machine.number, machine.main
        lists = testbed.addresses.filled_lists(author.lists)
        values = {**main.placeholders, **lists, **workspace.places_of(author)}
        beside = {each.name: each for each in layout.processes_on(number)}
        old_main = beside.get(layout.controller) or next(iter(beside.values()))
        old_env, new_env = author.env | old_main.env, testbed.target.env | main.spec.env
        env = {name: expand(text, values) for name, text in old_env.items()}
        recorded[number] = CommandContext(env, values, folder.path)

        values = values | testbed.addresses.filled_lists(testbed.target.lists)
        env = {
            name: expand(text, values if text == old_env.get(name) else main.placeholders)
            for name, text in new_env.items()
        }
        changed[number] = CommandContext(env, values, folder.path)
    ways = [recorded] if changed == recorded else [recorded, changed]
    return [Judge(contexts, folder.shared) for contexts in ways]
