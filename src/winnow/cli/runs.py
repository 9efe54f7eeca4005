"""`winnow record` and `winnow fuzz`."""

import secrets
import signal
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Annotated, Literal, NoReturn

import typer
from msgspec.structs import replace

from winnow.cli.output import JsonFlag, Status, counted, example, finish, note
from winnow.cli.summary import doubt_lines, summary_fields, verdict_lines, warning_lines
from winnow.cli.topology import TOPOLOGY_HELP
from winnow.trace.errors import BadInputError
from winnow.trace.events import Summary
from winnow.trace.target import Target

app = typer.Typer()

TargetArgument = Annotated[
    Path, typer.Argument(metavar="TARGET", help="A target file, or a folder with a target.toml.")
]
TopologyOption = Annotated[str, typer.Option("--topology", "-t", help=TOPOLOGY_HELP)]
OutOption = Annotated[
    Path | None, typer.Option("--output", "-o", metavar="TRACE", help="Where to write the trace.")
]
SwitchProcessesOption = Annotated[
    Literal["shared", "each"],
    typer.Option(help="Whether the switches share one process, or have one each."),
]
EnvOption = Annotated[
    list[str] | None,
    typer.Option(
        "--env",
        metavar="NAME=VALUE",
        help="Add to the target's [env], in the trace too. May be repeated.",
    ),
]

BuildOption = Annotated[
    str | None,
    typer.Option(
        "--build", metavar="LABEL", help="A name for this build. Default: the target's git commit."
    ),
]
SpeedOption = Annotated[
    float | None,
    typer.Option(min=1, max=100, metavar="X", help="Of the controller's clock; 1 is real time."),
]
WeightOption = Annotated[
    list[str] | None,
    typer.Option(
        metavar="KIND=WEIGHT",
        help="How often to choose a kind of fault; 0 switches it off. May be repeated.",
    ),
]


@app.command(
    epilog=example("winnow record target.toml --topology ring:8 --scenario cut.jsonl -o cut.trace")
)
def record(
    target_path: TargetArgument,
    topology_spec: TopologyOption,
    scenario: Annotated[
        Path, typer.Option("--scenario", "-s", help="The inputs, one JSON object a line.")
    ],
    out: OutOption = None,
    env: EnvOption = None,
    build: BuildOption = None,
    speed: SpeedOption = None,
    switch_processes: SwitchProcessesOption = "shared",
    as_json: JsonFlag = False,
) -> None:
    """Run a scenario against a controller, and record what happens.

    It stops at the first violation, and then exits with 1. If it could not tell, it exits with 4.
    """
    from winnow.testbed import recorder
    from winnow.testbed.options import Options
    from winnow.trace.scenario import load_scenario
    from winnow.trace.topology_file import load_topology

    target = with_speed(load_target_with(target_path, env, build), speed)
    topology = load_topology(topology_spec)
    states = [state.name for state in target.states]
    lines = load_scenario(scenario, topology, target.replicas, states, target)
    with _ending_cleanly():
        install_aloud(target)
    summary = recorder.record(target, topology, lines, out, Options(switch_processes))
    _finish_run(summary, out, as_json)


@app.command(
    epilog=example(
        "winnow fuzz target.toml --topology fat-tree:20 --seed 1 --events 50000 -o run.trace",
        "winnow fuzz target.toml -t ring:8 --weight drop=0 --weight partition=5 -o run.trace",
    )
)
def fuzz(
    target_path: TargetArgument,
    topology_spec: TopologyOption,
    seed: Annotated[
        int | None,
        typer.Option(min=-(2**63), max=2**63 - 1, metavar="N", help="Random, unless given."),
    ] = None,
    events: Annotated[
        int, typer.Option(min=0, metavar="N", help="Stop after about this many events.")
    ] = 200_000,
    out: OutOption = None,
    weight: WeightOption = None,
    env: EnvOption = None,
    build: BuildOption = None,
    speed: SpeedOption = None,
    switch_processes: SwitchProcessesOption = "shared",
    as_json: JsonFlag = False,
) -> None:
    """Throw bursts of faults at a controller, and record what happens.

    It stops at the first violation, and then exits with 1. If it could not tell, it exits with 4.

    The kinds of fault are link-down, switch-down, controller-crash, controller-pause, partition,
    channel-down, hold, drop, host-move, host-send and run.
    """
    from winnow.fuzz import campaign
    from winnow.testbed.options import Options
    from winnow.trace.topology_file import load_topology

    target = with_weights(with_speed(load_target_with(target_path, env, build), speed), weight)
    topology = load_topology(topology_spec)
    if seed is None:
        seed = secrets.randbelow(10**9)
    install_aloud(target)
    note(f"Fuzzing {target.name} on {topology_spec} with seed {seed}.")
    with _ending_cleanly(), _progress(events) as on_burst:
        options = Options(switch_processes)
        summary = campaign.fuzz(target, topology, seed, events, out, options, on_burst)
    _finish_run(summary, out, as_json, seed=seed)


def with_speed(target: Target, speed: float | None) -> Target:
    from winnow.replay.slowing import at_speed

    return at_speed(target, speed) if speed else target


def with_weights(target: Target, settings: list[str] | None) -> Target:
    from winnow.trace.flaws import FlawError
    from winnow.trace.target_file import check_weights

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


def load_target_with(path: Path, settings: list[str] | None, build: str | None = None) -> Target:
    from winnow.trace.build import labelled
    from winnow.trace.flaws import FlawError
    from winnow.trace.target_file import check_target, load_target

    target = labelled(load_target(path), path, build)
    for setting in settings or ():
        name, equals, value = setting.partition("=")
        if not equals:
            raise BadInputError(f"--env {setting}: write it like LOG_LEVEL=debug")
        target = replace(target, env=target.env | {name: value})
        try:
            check_target(target)
        except FlawError as flaw:
            raise BadInputError(f"--env {setting}: {flaw}") from flaw
    return target


@contextmanager
def _ending_cleanly() -> Iterator[None]:
    """Takes SIGTERM, as from `timeout`, like Ctrl-C, so that no half-written trace is left."""
    earlier = signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        yield
    finally:
        signal.signal(signal.SIGTERM, earlier)


def install_aloud(target: Target) -> None:
    """A run would do it too, but in silence."""
    from winnow.testbed.installs import install, is_installed

    if not is_installed(target):
        note(f"Installing {target.name}. This is done once on each machine.")
        install(target)


@contextmanager
def _progress(events: int) -> Iterator[Callable[[int], bool]]:
    """Drawn between bursts, since a thread of its own would disturb their timing."""
    with typer.progressbar(
        length=events,
        label="events",
        show_pos=True,
        file=sys.stderr,
        hidden=not sys.stderr.isatty(),
    ) as bar:

        def on_burst(count: int) -> bool:
            bar.update(count - bar.pos)
            return True

        yield on_burst


def _finish_run(summary: Summary, out: Path | None, as_json: bool, **more: object) -> NoReturn:
    for warning in warning_lines(summary):
        note(warning)
    saved = f"The trace is in {out}." if out else "No trace was kept (-o names a file for it)."
    lines = [
        *verdict_lines(summary),
        *doubt_lines(summary),
        f"{counted(summary.events, 'event')} and {counted(summary.inputs, 'input')} "
        f"in {summary.seconds:.1f} s. {saved}",
    ]
    result = {**summary_fields(summary), "trace": out and str(out), **more}
    status = Status.NOT_CERTIFIED if summary.unjudged else Status.DONE
    finish("\n".join(lines), result, as_json, Status.VIOLATION if summary.violation else status)
