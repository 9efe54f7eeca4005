"""The commands `winnow init`, `winnow install` and `winnow check`, which set a new target up."""

import re
import shlex
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import asdict

from winnow.builds.bundles import unpacked_folder
from winnow.cli import options
from winnow.cli.output import Status, example, finish, note, printable
from winnow.onboarding.examples import copy_example
from winnow.onboarding.template import target_text
from winnow.trace.errors import BadInputError
from winnow.trace.file import parse_cover, read_trace_bytes
from winnow.trace.flaws import read_text
from winnow.trace.targets.devices import P4RuntimeSpec
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology_file import NO_TOPOLOGY, load_topology

app = typer.Typer()


@app.command(
    epilog=example(
        "winnow init",
        "winnow init --example frr",
        "winnow init --from lab.clab.yml",
        "winnow init --from compose.yaml",
        "winnow init --from main.p4info.txtpb",
        "winnow init my-target -- my-controller --listen 127.0.0.1:{openflow_port}",
    )
)
def init(
    folder: Annotated[Path | None, typer.Argument(help="Where to write target.toml.")] = None,
    command: Annotated[
        list[str] | None, typer.Argument(help="After --, the command that starts the controller.")
    ] = None,
    replicas: Annotated[int, typer.Option(min=1, max=64, metavar="N", help="Copies to run.")] = 1,
    source: Annotated[
        Path | None,
        typer.Option("--from", metavar="FILE", help="A containerlab, Compose or P4Info file."),
    ] = None,
    uses_images: Annotated[
        bool, typer.Option(" /--no-images", help="Run a lab with this machine's own programs.")
    ] = True,
    name: Annotated[
        str, typer.Option("--example", metavar="NAME", help="Copy out Winnow's own targets/NAME.")
    ] = "",
) -> None:
    """Write a commented target file, which tells Winnow how to run your controller."""
    is_p4info = source is not None and "p4info" in source.name.lower()
    if sum(map(bool, (command and not is_p4info, source, name))) > 1:
        raise BadInputError("give either --from, --example or a command")
    if name:
        copy_example(name, folder := folder or Path("targets", name))
        files = sorted(map(str, folder.glob("*.toml")))
        finish("\n  ".join([f"Wrote {folder}, with these targets:", *files]), {"targets": files})
    folder = folder or Path()
    path = folder if folder.suffix == ".toml" else folder / "target.toml"
    left_out: list[str] = []
    to_save: list[str] = []
    to_mend: list[str] = []
    texts: dict[Path, str] = {}
    words = ["winnow", "check", str(path)]
    if source is None:
        texts[path] = target_text(path.resolve().parent.name, command or (), replicas)
    elif is_p4info:
        texts[path] = _from_a_p4info(source, path.resolve().parent.name, command or [], replicas)
        to_mend = ["say what each action does, and fill in the other lines that are comments"]
    elif re.search(
        r"""(^|[\r\n])(\{.*)?["']?(topology|nodes)["']? *:""", read_text(source, "YAML")
    ):
        from winnow.onboarding.lab import LabImport

        lab = LabImport(source, path.parent, uses_images)
        texts = {path.parent / name: text for name, text in lab.scripts.items()}
        texts = {it: text for it, text in texts.items() if not it.exists()} | {
            path: lab.target_text()
        }
        left_out, to_save, to_mend = lab.left_out, [*lab.to_save.values()], lab.to_mend
        words += ["-t", str(source)]
    else:
        from winnow.onboarding.compose import ComposeFile

        compose = ComposeFile(source, path.parent)
        texts[path] = compose.target_text(replicas)
        left_out, to_save = compose.left_out, [*compose.to_save.values()]
    for file, written in reversed(texts.items()):  # the target file first
        try:
            file.parent.mkdir(parents=True, exist_ok=True)
            with file.open("x", encoding="utf-8") as stream:
                stream.write(written)
        except OSError as error:
            raise BadInputError(f"{file}: {error.strerror} (name another folder)") from error
    first = "Read it through" if command or source else "Put in your controller's `command`"
    text = f"Wrote {path}. {first}, then try it out:\n  {shlex.join(words)}"
    for heading, lines in (
        ("It needs these images first", to_save),
        ("Mend these first", to_mend),
        ("Not carried over", left_out),
    ):
        text += "\n  ".join([f"\n{heading}:", *lines]) if lines else ""
    result = {"not_carried_over": left_out, "to_save": to_save, "to_mend": to_mend}
    finish(text, {"target": str(path), **result})


def _from_a_p4info(source: Path, name: str, command: list[str], replicas: int) -> str:
    from winnow.fabric.by_protocol import why_no_switches

    if why := why_no_switches(Target(p4runtime=P4RuntimeSpec())):
        raise BadInputError(why)
    from winnow.onboarding import p4info

    return p4info.target_text(source, name, command, replicas)


@app.command(epilog=example("winnow install targets/faucet", "winnow install failure.trace"))
def install(
    path: Annotated[Path, typer.Argument(metavar="TARGET", help="A target, or a trace of it.")],
) -> None:
    """Run a target's `install` command now, instead of when a run first needs it.

    Use it on a worker that is not allowed to install software by itself, or before going offline.
    """
    from winnow.testbed.processes.installs import installed_folder

    if path.is_dir() or path.suffix == ".toml":
        target = options.load_target_with(path, None)
    else:
        target = parse_cover(read_trace_bytes(path), str(path)).header.target
    if not (target.install or target.bundles):
        finish(f"{target.name} has nothing to install.", {"installed": None})
    options.install_aloud(target)
    folder = unpacked_folder(target.bundles[0]) if target.bundles else installed_folder(target)
    finish(f"{target.name} is installed in {folder}.", {"installed": str(folder)})


@app.command(epilog=example("winnow check target.toml --topology leaf-spine:8"))
@options.interrupted_by_sigterm()
def check(
    target_path: options.TargetArgument,
    topology_spec: Annotated[
        str, typer.Option("--topology", "-t", help=options.TOPOLOGY_HELP)
    ] = "",
    env: options.EnvOption = None,
    real_time: options.RealTimeFlag = False,
    readable: Annotated[
        list[Path] | None,
        typer.Option(exists=True, help="A folder that your workers list under `readable`."),
    ] = None,
) -> None:
    """Start a controller, and say what works and what is missing.

    It exits with 0 if the target is fit to be fuzzed, with 1 if an invariant is violated with no
    faults, with 2 if the controller does not start or speaks no OpenFlow 1.3, and with 4 if it
    never finishes its work. A target that is fit is then tried in a worker's sandbox too.
    """
    from winnow.farm.worker.trial import try_in_sandbox
    from winnow.onboarding.advice import logs_in_words, remarks_on
    from winnow.onboarding.checkup import check_up

    try:
        target = options.load_target_with(target_path, env)
        default = NO_TOPOLOGY if target.openflow.own_switches else "leaf-spine:3"
        topology_spec = topology_spec or default
        topology = load_topology(topology_spec)
        options.install_aloud(target)
        note(f"Checking {target.name} on {topology_spec}.")
        checkup = check_up(target, topology, target_path)
    except BadInputError as error:
        note(str(error))
        finish("", {"ok": False, "error": printable(str(error))}, Status.BAD_INPUT)
    remarks = remarks_on(checkup, target, topology)
    trial = try_in_sandbox(target, topology, readable or ()) if checkup.is_ok else None
    if trial:
        remarks.append(trial.remark)
        ready = "Ready on this machine, but NOT for a farm" if trial.ok is False else "Ready"
        words = shlex.join(["winnow", "fuzz", str(target_path), "-t", topology_spec])
        verdict, status = f"{ready}. Next: {words} -o run.trace", Status.DONE
    else:
        verdict = "Not ready: mend what is marked FAIL."
        status = Status.VIOLATION if checkup.violation else Status.NOT_CERTIFIED
        status = status if checkup.has_spoken else Status.BAD_INPUT
    logs = logs_in_words(checkup)  # first, so that the verdict is what stays on the screen
    result = {"ok": checkup.is_ok, **asdict(checkup), "on_a_worker": trial, "remarks": remarks}
    finish("\n".join([*logs, *map(str, remarks), verdict]), result, status)
