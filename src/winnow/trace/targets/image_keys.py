"""Turns the keys `image` and `mounts` of a target file into what a Target holds."""

import glob
import re
import signal
from collections.abc import Collection, Iterator, Mapping
from functools import partial
from pathlib import Path
from typing import Any

from msgspec import UNSET
from msgspec.structs import asdict, replace

from winnow.builds.images import pack_image, settings_of
from winnow.builds.records import MAX_BUNDLE_BYTES, Image
from winnow.trace.errors import BadInputError
from winnow.trace.flaws import FlawError, Keys
from winnow.trace.saving import note_input
from winnow.trace.targets.placeholders import expand, literal, placeholders_in
from winnow.trace.targets.processes import NodeSpec
from winnow.trace.targets.target import Target

ENTRY_POINT = "{entrypoint}"
IDLE = ("sleep", "infinity")
_SHELL = r"(\S*/)?(b?a)?sh"


def image_and_command(
    folder: Path,
    name: str,
    mounts: Mapping[str, str],
    command: tuple[str, ...],
    table: Keys,
    seeds: Collection[str],
) -> dict[str, object]:
    """Gives those two fields of a process, from what its table in the file says."""
    if not name:
        if mounts:
            raise FlawError((*table, "mounts"), "only a process with an `image` has mounts")
        if table and not command:
            raise FlawError((*table, "command"), 'the key "command" is missing or empty (add it)')
        return {"image": None, "command": command}
    path = folder / name
    try:
        settings, bundle = settings_of(path), pack_image(path)
    except BadInputError as error:
        raise FlawError((*table, "image"), str(error)) from error
    if max(bundle.size_bytes, bundle.unpacked_bytes) > MAX_BUNDLE_BYTES:
        raise FlawError((*table, "image"), f"an image holds at most {MAX_BUNDLE_BYTES >> 30} GiB")
    note_input(path)
    entry_point = tuple(map(literal, settings.entrypoint or ()))
    if not command:
        command = (*entry_point, *map(literal, settings.cmd or ()))
    elif command[0] == ENTRY_POINT or command[0].startswith("-"):
        command = (*entry_point, *command[command[0] == ENTRY_POINT :])
    if not command or command[0].startswith("-"):
        raise FlawError((*table, "image"), "it has no entry point (give the whole `command`)")
    env = {name: value for name, _, value in (each.partition("=") for each in settings.env or ())}
    env = {name: value for name, value in env.items() if name not in seeds}
    volumes = tuple(sorted(settings.volumes or ())) or UNSET
    if not (stop_signal := _signal_named(settings.stop_signal or "SIGTERM")):
        why = f'its STOPSIGNAL "{settings.stop_signal}" is no signal (build it with another)'
        raise FlawError((*table, "image"), why)
    folder = Path("/", settings.working_dir or "")
    # The usual signal is left out, so that such an image stays the build that it was.
    unusual = UNSET if stop_signal == signal.SIGTERM else stop_signal
    image = Image(bundle, env, str(folder), dict(mounts), volumes, unusual)
    return {"image": image, "command": command}


class WrittenNode(NodeSpec, frozen=True, forbid_unknown_fields=True):
    image: str = ""  # type: ignore[assignment]


def node_of(table: WrittenNode, folder: Path, keys: Keys, seeds: Collection[str]) -> NodeSpec:
    """In an image, an empty command stands for the image's own."""
    fields: dict[str, Any] = asdict(table) | {"image": None}
    node = NodeSpec(**fields)
    if not table.image:
        return node
    load = partial(image_and_command, folder, table.image, table.mounts, table=keys, seeds=seeds)
    commands: dict[str, Any] = {name: load(it)["command"] for name, it in table.commands.items()}
    # Containerlab gives a node a terminal, at which a shell waits for good.
    commands |= {name: IDLE for name, it in commands.items() if re.fullmatch(_SHELL, " ".join(it))}
    return replace(node, image=load(IDLE)["image"], commands=commands, mounts={})


def _signal_named(name: str) -> int:
    """Reads a name such as SIGINT, int, 2 or SIGRTMIN+3. It gives 0 for anything else."""
    parts = re.fullmatch(r"(?:SIG)?(?:(RTM(?:IN|AX))([+-]\d\d?)|(\w{1,9}))", name.upper(), re.ASCII)
    base, offset, plain = parts.groups("") if parts else ("", "", "")
    number = int(plain) if plain.isdigit() else getattr(signal.Signals, f"SIG{base or plain}", 0)
    number = int(number) + int(offset or 0)
    return number if number <= signal.SIGRTMAX else 0


def _mounts_of(target: Target) -> Iterator[tuple[Keys, str, str]]:
    tables = [("process", index) for index in range(len(target.processes))]
    images = (target.image, *(each.image for each in target.processes))
    for table, image in zip(((), *tables), images, strict=True):
        for place, source in image.mounts.items() if image else ():
            yield (*table, "mounts"), place, source
    for name, node in target.nodes.items():
        for place, source in (node.image.mounts if node.image else node.mounts).items():
            yield ("routers", "nodes", name, "mounts"), place, source


def check_mounts(target: Target) -> None:
    for keys, place, source in _mounts_of(target):
        if not place.startswith("/") or not place.strip("/") or "\0" in place:
            raise FlawError(keys, f'"{place}" is no place in the image (give an absolute path)')
        if not source.startswith("{"):
            remedy = "begin with {here}, {state_dir} or {data_dir}"
            raise FlawError(keys, f'a trace would not keep "{source}" ({remedy})')


def mounted_files(target: Target, folder: Path) -> Iterator[str]:
    """Yields a glob for each file or folder beside the target file that is mounted."""
    for keys, _, source in _mounts_of(target):
        if source.startswith("{here}"):
            anything = dict.fromkeys(placeholders_in(source), "*")
            pattern = str(Path(expand(glob.escape(source), anything | {"here": "."})))
            if not glob.glob(pattern, root_dir=folder):  # noqa: PTH207 - Path.glob refuses "."
                raise FlawError(keys, f'there is no "{pattern}" in {folder} (mend its name)')
            yield pattern
