"""`winnow init`, `winnow install` and `winnow check`."""

import shlex
import textwrap
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from msgspec.structs import asdict

from winnow.cli.local.runs import (
    EnvOption,
    RealTimeFlag,
    TargetArgument,
    install_aloud,
    load_target_with,
)
from winnow.cli.local.topology import TOPOLOGY_HELP
from winnow.cli.output import JsonFlag, Status, example, finish, note, printable
from winnow.trace.errors import BadInputError

if TYPE_CHECKING:
    from winnow.onboarding.advice import Remark
    from winnow.onboarding.checkup import Checkup
    from winnow.trace.targets.target import Target
    from winnow.trace.topologies.topology import Topology

app = typer.Typer()

_MARGIN = 19
_WIDTH = 100


@app.command(
    epilog=example(
        "winnow init", "winnow init my-target -- my-controller --listen 127.0.0.1:{openflow_port}"
    )
)
def init(
    folder: Annotated[Path, typer.Argument(help="Where to write target.toml.")] = Path(),
    command: Annotated[
        list[str] | None, typer.Argument(help="After --, the command that starts the controller.")
    ] = None,
    replicas: Annotated[int, typer.Option(min=1, max=64, metavar="N")] = 1,
    as_json: JsonFlag = False,
) -> None:
    """Write a commented target file, which tells Winnow how to run your controller."""
    from winnow.onboarding.template import target_text

    path = folder if folder.suffix == ".toml" else folder / "target.toml"
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        with path.open("x") as stream:
            stream.write(target_text(path.resolve().parent.name, command or (), replicas))
    except OSError as error:
        raise BadInputError(f"{path}: {error.strerror} (name another folder)") from error
    first = "Read it through" if command else "Put in your controller's `command`"
    text = f"Wrote {path}. {first}, then try it out:\n  winnow check {shlex.quote(str(path))}"
    finish(text, {"target": str(path)}, as_json)


@app.command(epilog=example("winnow install targets/faucet", "winnow install failure.trace"))
def install(
    path: Annotated[Path, typer.Argument(metavar="TARGET", help="A target, or a trace of it.")],
    as_json: JsonFlag = False,
) -> None:
    """Run a target's `install` command now, and not when it is first needed.

    Use it on a worker that may not install by itself, or before going offline.
    """
    from winnow.testbed.processes.installs import installed_folder
    from winnow.trace.file import parse_cover, read_trace_bytes
    from winnow.trace.targets.bundles import unpacked_folder

    if path.is_dir() or path.suffix == ".toml":
        target = load_target_with(path, None)
    else:
        target = parse_cover(read_trace_bytes(path), str(path)).header.target
    if not target.install and target.bundle is None:
        finish(f"{target.name} has nothing to install.", {"installed": None}, as_json)
    install_aloud(target)
    folder = unpacked_folder(target.bundle) if target.bundle else installed_folder(target)
    finish(f"{target.name} is installed in {folder}.", {"installed": str(folder)}, as_json)


@app.command(epilog=example("winnow check target.toml --topology leaf-spine:8"))
def check(
    target_path: TargetArgument,
    topology_spec: Annotated[str, typer.Option("--topology", "-t", help=TOPOLOGY_HELP)] = "",
    env: EnvOption = None,
    real_time: RealTimeFlag = False,
    as_json: JsonFlag = False,
) -> None:
    """Start a controller, and say what works and what is missing.

    It exits with 0 if the target is fit to be fuzzed, with 1 if an invariant is violated with no
    faults, with 2 if the controller does not start or speaks no OpenFlow 1.3, and with 4 if it
    never finishes its work.
    """
    from winnow.onboarding.advice import logs_in_words, remarks_on
    from winnow.trace.topologies.topology_file import NO_TOPOLOGY, load_topology

    try:
        target = load_target_with(target_path, env)
        default = NO_TOPOLOGY if target.openflow.own_switches else "leaf-spine:3"
        topology_spec = topology_spec or default
        topology = load_topology(topology_spec)
        install_aloud(target)
        note(f"Checking {target.name} on {topology_spec}.")
        checkup = _check_up_or_explain(target, topology, target_path)
    except BadInputError as error:
        note(str(error))
        finish("", {"ok": False, "error": printable(str(error))}, as_json, Status.BAD_INPUT)
    remarks = remarks_on(checkup, target, topology)
    if checkup.is_ok:
        words = shlex.join(["winnow", "fuzz", str(target_path), "-t", topology_spec])
        verdict, status = f"Ready. Next: {words} -o run.trace", Status.DONE
    else:
        verdict = "Not ready: mend what is marked FAIL."
        status = Status.VIOLATION if checkup.violation else Status.NOT_CERTIFIED
        status = status if checkup.has_spoken else Status.BAD_INPUT
    logs = logs_in_words(checkup)  # first, so that the verdict is what stays on the screen
    result = {"ok": checkup.is_ok, **asdict(checkup), "remarks": remarks}
    finish("\n".join([*logs, *map(_laid_out, remarks), verdict]), result, as_json, status)


def _check_up_or_explain(target: "Target", topology: "Topology", path: Path) -> "Checkup":
    from winnow.onboarding.checkup import check_up
    from winnow.onboarding.omissions import omissions
    from winnow.testbed.errors import StartError

    try:
        return check_up(target, topology)
    except StartError as error:
        folder = path if path.is_dir() else path.parent
        hints = [f"Hint: {each}" for each in omissions(target, folder, str(error))]
        raise StartError("\n".join([str(error), *hints])) from error


def _laid_out(remark: "Remark") -> str:
    lines = [
        line
        for paragraph in remark.text.splitlines()
        for line in textwrap.wrap(paragraph, _WIDTH - _MARGIN, break_on_hyphens=False)
    ]
    label = f"{remark.level:<5} {remark.topic}".ljust(_MARGIN)
    return label + f"\n{'':{_MARGIN}}".join(lines)
