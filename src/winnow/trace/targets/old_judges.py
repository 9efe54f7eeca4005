"""Converts the target of a replay on another build that an earlier release saved."""

from msgspec import Struct
from msgspec.structs import asdict, replace

from winnow.trace.targets.declarations import DeclaredInput
from winnow.trace.targets.processes import ProcessSpec
from winnow.trace.targets.target import Check, Judging, ReplacedCommands, Target

_RECORDED_FOLDER = ".recorded/"  # under {here}, it held the files of the recorded build


class OldHandling(Struct):
    """The build's own settings, which were kept aside if the recorded ones differed."""

    inputs: tuple[DeclaredInput, ...]
    processes: tuple[ProcessSpec, ...]
    logs: tuple[str, ...]
    commands: ReplacedCommands


def with_one_judge(target: Target, handling: OldHandling | None) -> Target:
    if handling:
        own = asdict(handling)
        target = replace(
            target,
            judging=Judging(interface="own", start="own", commands=own.pop("commands")),
            **own,
        )
    recorded = tuple(
        replace(file, path=file.path.removeprefix(_RECORDED_FOLDER))
        for file in target.files
        if file.path.startswith(_RECORDED_FOLDER)
    )
    paths = {file.path for file in recorded}
    functions = tuple(it for it in target.check.functions if it.partition(":")[0] in paths)
    if functions and not target.judge:  # its commands name that folder by themselves
        judge = replace(target, files=recorded, check=Check(functions), judge_files=())
        return replace(target, judge=judge)
    return target
