"""The arguments and options that several commands share, and the code that applies them."""

import os
import signal
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Annotated, Any

import typer
from msgspec.structs import replace

from winnow.cli.output import made_folder, note
from winnow.trace.errors import BadInputError
from winnow.trace.flaws import FlawError
from winnow.trace.saving import CannotSaveError, check_output, save
from winnow.trace.targets.target import Target

TOPOLOGY_HELP = (
    "A file in JSON, GraphML, GML, DOT or containerlab's YAML; Mininet's tree,depth=2,fanout=2; or "
    "fat-tree:N, leaf-spine:N, tree:N, ring:N or mesh:N for N switches. "
    'Add ",hosts=H" to choose the count of hosts. '
    '"none" is for a target that brings its own switches.'
)

TargetArgument = Annotated[
    Path, typer.Argument(metavar="TARGET", help="A target file, or a folder with a target.toml.")
]
TopologyOption = Annotated[str, typer.Option("--topology", "-t", help=TOPOLOGY_HELP)]
JudgeOption = Annotated[
    Path | None,
    typer.Option("--judge", metavar="TARGET", help="Judge by this target, and not by the trace's."),
]
EnvOption = Annotated[
    list[str] | None,
    typer.Option(metavar="NAME=VALUE", help="Add to the target's [env]. May be repeated."),
]
BuildOption = Annotated[
    str | None, typer.Option(metavar="LABEL", help="Name this build. Default: its git commit.")
]
UpgradeFromOption = Annotated[
    Path | None,
    typer.Option(metavar="TARGET", help="Begin as this build, until `controller-upgrade`."),
]
EventsOption = Annotated[
    int, typer.Option(min=0, metavar="N", help="Stop each run after about this many events.")
]
JunitOption = Annotated[
    Path | None, typer.Option(metavar="PATH", help="Also write the outcome as JUnit XML.")
]


def prepare_junit(path: Path | None) -> None:
    """Makes the file's folder, and refuses a path that cannot be written, before any long work."""
    if path is not None:
        made_folder(path.parent)
        check_output(path)


def save_junit(path: Path, content: bytes) -> None:
    """Only warns if that fails, as on a full disk, so that the command still gives its verdict."""
    try:
        save(path, content)
    except CannotSaveError as error:
        note(f"The JUnit file is missing or out of date. {error}")


def output_option(metavar: str, text: str) -> Any:
    """The `-o` option of a command, with this word for its value and this help text."""
    return typer.Option("--output", "-o", metavar=metavar, help=text)


def jobs_option(text: str) -> Any:
    """The `-j` option of a command, with this help text."""
    return typer.Option("--jobs", "-j", min=1, metavar="N", help=text)


def _keep_real_time(is_wanted: bool) -> bool:
    if is_wanted:
        from winnow.testbed.clock.skipping import REAL_TIME_VARIABLE

        os.environ[REAL_TIME_VARIABLE] = "1"
    return is_wanted


# Real time rules out failures that the skipping clock causes, and lets a debugger attach. It is
# also faster for a controller with very many ticking threads: 7 s against 15 to 20 in one trial. It
# is off because searches took 1.0 to 2.5 times as long before idle time was skipped, and
# certificates are in real time anyway. Turn it on, or set WINNOW_REAL_TIME=1, if the controller
# goes by a clock that is not skipped, such as the times of packets. See
# journal/skipping-idle-time.md.
RealTimeFlag = Annotated[
    bool,
    typer.Option("--real-time", callback=_keep_real_time, help="Do not skip idle time."),
]
WeightOption = Annotated[
    list[str] | None,
    typer.Option(metavar="KIND=WEIGHT", help="How often to choose a kind of fault; 0 for never."),
]


def with_weights(target: Target, settings: list[str] | None) -> Target:
    """The target with each `--weight KIND=WEIGHT` applied."""
    from winnow.trace.targets.target_file import check_weights

    weights = {}
    for setting in settings or ():
        kind, _, number = setting.partition("=")
        try:
            weights[kind] = float(number)
            check_weights(weights)
        except ValueError as error:
            raise BadInputError(f"--weight {setting}: write it like link-down=10") from error
        except FlawError as flaw:
            raise BadInputError(f"--weight {setting}: {flaw}") from flaw
    return replace(target, fuzz_weights=target.fuzz_weights | weights)


def load_target_with(
    path: Path, settings: list[str] | None, build: str | None = None, old: Path | None = None
) -> Target:
    """Reads a target file, and applies each `--env NAME=VALUE`, the label of `--build` and the
    `old` build of `--upgrade-from`.
    """
    from winnow.trace.flaws import convert
    from winnow.trace.targets.build import labelled
    from winnow.trace.targets.target_file import check_target, load_target
    from winnow.trace.targets.upgrades import upgraded_from

    target = labelled(load_target(path), path, build)
    for setting in settings or ():
        name, equals, value = setting.partition("=")
        if not equals:
            raise BadInputError(f"--env {setting}: write it like LOG_LEVEL=debug")
        target = replace(target, env=target.env | {name: value})
        try:
            convert(setting, str)
            check_target(target)
        except FlawError as flaw:
            raise BadInputError(f"--env {setting}: {flaw}") from flaw
    if old:
        try:
            check_target(target := upgraded_from(load_target(old), target))
        except FlawError as flaw:
            raise BadInputError(f"--upgrade-from {old}: {flaw}") from flaw
    return target


@contextmanager
def interrupted_by_sigterm() -> Iterator[None]:
    """In this block SIGTERM acts like Ctrl-C, so that the command cleans up before it ends."""
    earlier = signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        yield
    finally:
        signal.signal(signal.SIGTERM, earlier)


def install_aloud(target: Target) -> None:
    """Runs the target's `install` command if it is due, and says so. A run would do it silently."""
    from winnow.testbed.processes.installs import install, is_installed

    if not is_installed(target):
        note(f"Installing {target.name}. This is done once on each machine.")
        install(target)
