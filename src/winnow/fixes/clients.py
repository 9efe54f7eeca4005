"""Finds the inputs of a trace whose client programs another build has changed. No I/O.

A command that fails as it did in the recording may have been refused by the controller. But a
client that is broken can fail in just the same way, and the bug then had no chance.
"""

from winnow.trace.events import Input, Trace
from winnow.trace.targets.target import Target


def inputs_with_changed_clients(trace: Trace, judged: Target) -> frozenset[int]:
    """The numbers of the inputs whose commands name a part of the build that differs."""
    recorded = trace.header.target
    changed = {file.path for file in {*recorded.files} - {*judged.files}}
    if recorded.bundle != judged.bundle:
        changed.add("{bundle}")
    if changed or recorded.install != judged.install:
        changed.add("{installed}")
    commands = {each.name: (*each.command, *(each.undo or ())) for each in judged.inputs}
    return frozenset(
        each.number
        for each in trace.records
        if isinstance(each, Input)
        for word in each.line.command or commands.get(each.line.name or "", ())
        if any(part in word for part in changed)
    )
