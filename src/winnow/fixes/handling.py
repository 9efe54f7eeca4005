"""Gives another build the recorded *handling*: the commands of the inputs, what the start waits
for, and the log files that are read.

A new target file may change these because its controller has changed, as when a policy file was
renamed. It may also hide a bug with them, as with a `ready` that holds the inputs back. Nothing in
the two files tells which it is. So the new build is replayed both ways, and must pass both.
"""

import re
import shlex

from msgspec.structs import astuple, replace

from winnow.trace.targets.declarations import DeclaredInput
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.placeholders import fill_in
from winnow.trace.targets.processes import Command, ProcessSpec, Readiness
from winnow.trace.targets.target import Handling, Target

_FLAGS = re.compile(r"\(\?([a-zA-Z]+)\)")
_IDLE = ("sh", "-c", "while sleep 100000; do :; done")


def handled_as_recorded(recorded: Target, build: Target) -> Target:
    """Returns `build` with the recorded handling, and with its own kept aside if that differs."""
    build = replace(build, lists=recorded.lists | build.lists)  # recorded commands may use them
    recorded = _without_folders_gone_from(build, recorded)
    declared = {each.name: each for each in build.inputs}
    inputs = tuple(_run_as(each, declared[each.name]) for each in recorded.inputs)
    own = Handling(inputs, build.processes, build.logs, _replaced_commands(recorded, build))
    processes, logs = _processes(recorded, build), build.logs + _unread_logs(recorded, build)
    if own == Handling(recorded.inputs, processes, logs, ()):
        return replace(build, inputs=recorded.inputs)
    return replace(build, inputs=recorded.inputs, processes=processes, logs=logs, own_handling=own)


def _without_folders_gone_from(build: Target, recorded: Target) -> Target:
    """A target that names {bundle} or {installed} and has none is not valid, and nor is its log."""
    folders = {"bundle": build.bundle, "installed": build.install}
    gone = {name: f"no-{name}-folder" for name, source in folders.items() if not source}

    def filled(texts: tuple[str, ...]) -> tuple[str, ...]:
        return tuple(fill_in(each, gone) for each in texts)

    inputs = (
        replace(it, command=filled(it.command), undo=filled(it.undo)) for it in recorded.inputs
    )
    processes = (
        replace(it, logs=filled(it.logs), ready=replace(it.ready, command=filled(it.ready.command)))
        for it in recorded.processes
    )
    logs = filled(recorded.logs)
    return replace(recorded, inputs=tuple(inputs), processes=tuple(processes), logs=logs)


def _run_as(recorded: DeclaredInput, own: DeclaredInput) -> DeclaredInput:
    """What an input should bring about (`reach`) is a way of judging, so it stays as it was."""
    if (own.command, own.undo, own.on) == (recorded.command, recorded.undo, recorded.on):
        return recorded
    return replace(own, reach=recorded.reach)


def _replaced_commands(recorded: Target, build: Target) -> tuple[tuple[Command, Command], ...]:
    """Pairs the `[fuzz]` commands that have gone with those that have come, since they have no
    names. Each is paired with none if their numbers differ.
    """
    gone = [each for each in recorded.fuzz_commands if each not in build.fuzz_commands]
    come = [each for each in build.fuzz_commands if each not in recorded.fuzz_commands]
    if come and len(come) != len(gone):
        return tuple((each, ()) for each in gone)
    return tuple(zip(gone, come, strict=False))


def _unread_logs(recorded: Target, build: Target, process: str = "") -> tuple[str, ...]:
    """The log files of a process, or else of the target, that the new file no longer names."""
    old = Layout(recorded).processes[process].logs if process else recorded.logs
    read = {*build.logs, *(path for each in build.processes for path in each.logs)}
    return tuple(path for path in old if path not in read) if recorded.states else ()


def _processes(recorded: Target, build: Target) -> tuple[ProcessSpec, ...]:
    """The new build's processes, of which none is awaited for longer than in the recording.

    One that is new is awaited only if an old one cannot start without it. If it needs another
    that is then not awaited, it would start too early, so it does nothing instead.
    """
    old, new = Layout(recorded).processes, Layout(build).processes
    needed = list(old)
    for name in needed:
        needed += [each for each in new[name].needs if each not in needed]
    is_any_unawaited = any(it.ready != Readiness() for it in new.values() if it.name not in needed)

    def as_recorded(process: ProcessSpec) -> ProcessSpec:
        if process.name not in needed:
            is_early = is_any_unawaited and any(each not in needed for each in process.needs)
            return replace(
                process, ready=Readiness(), command=_IDLE if is_early else process.command
            )
        if (was := old.get(process.name)) is None:
            return process
        port = was.ready.port if was.ready.port in new[process.name].ports else ""
        return replace(
            process,
            ready=_no_later(replace(was.ready, port=port), process.ready),
            needs=tuple(each for each in process.needs if each in was.needs or each not in old),
            logs=process.logs + _unread_logs(recorded, build, process.name),
        )

    return tuple(map(as_recorded, build.processes))


def _no_later(recorded: Readiness, own: Readiness) -> Readiness:
    """The recorded tests, unless the new file only leaves some out. The line of the log may have
    been reworded, or the command renamed, so the new one will do too.
    """
    if all(new in (old, "", ()) for old, new in zip(astuple(recorded), astuple(own), strict=True)):
        return own
    log, command = recorded.log, recorded.command
    if log and own.log and log != own.log:
        log = _either_pattern(log, own.log)
    if command and own.command and command != own.command:
        command = _either_command(command, own.command)
    return replace(recorded, log=log, command=command)


def _either_command(*commands: Command) -> Command:
    """They are tried side by side, since one may wait by itself for what never comes."""
    tries = (f"(until {shlex.join(it)}; do sleep 0.1; done; kill -USR1 $$) &" for it in commands)
    return "sh", "-c", f"trap 'exit 0' USR1; {' '.join(tries)} wait; exit 1"


def _either_pattern(recorded: str, own: str) -> str:
    def scoped(pattern: str) -> str:
        flags = _FLAGS.match(pattern)
        return f"(?{flags[1]}:{pattern[flags.end() :]})" if flags else pattern

    unnamed = re.sub(r"\(\?P<\w+>", "(", own)
    try:
        return re.compile(f"{scoped(recorded)}|{scoped(unnamed)}").pattern
    except re.error:  # it refers back to a named group
        return recorded
