"""`winnow record` and `winnow fuzz`."""

import math
import os
import secrets
import signal
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Annotated, Literal, NoReturn

import typer
from msgspec.structs import replace

from winnow.cli.local.summary import doubt_lines, summary_fields, verdict_lines, warning_lines
from winnow.cli.local.topology import TOPOLOGY_HELP
from winnow.cli.output import JsonFlag, Status, example, finish, note
from winnow.trace.errors import BadInputError
from winnow.trace.events import Summary
from winnow.trace.targets.target import Target
from winnow.trace.words import counted, describe_length

app = typer.Typer()

_USUAL_EVENTS = 200_000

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


def _keep_real_time(is_wanted: bool) -> bool:
    if is_wanted:
        from winnow.testbed.clock.skipping import REAL_TIME_VARIABLE

        os.environ[REAL_TIME_VARIABLE] = "1"
    return is_wanted


RealTimeFlag = Annotated[
    bool,
    typer.Option("--real-time", callback=_keep_real_time, help="Wait idle time out. Skip none."),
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
    real_time: RealTimeFlag = False,
    switch_processes: SwitchProcessesOption = "shared",
    as_json: JsonFlag = False,
) -> None:
    """Run a scenario against a controller, and record what happens.

    It stops at the first violation, and then exits with 1. If it could not tell, it exits with 4.
    """
    from winnow.testbed import recorder
    from winnow.testbed.options import Options
    from winnow.trace.scenarios.scenario import load_scenario
    from winnow.trace.topologies.topology_file import load_topology

    target = load_target_with(target_path, env, build)
    topology = load_topology(topology_spec)
    states = [state.name for state in target.states]
    lines = load_scenario(scenario, topology, target.replicas, states, target)
    if lines and 0 < len(lines[0].only) < len(topology.switches):
        note(f"The scenario runs on {len(lines[0].only)} of the switches, as its first line says.")
    with interrupted_by_sigterm():
        install_aloud(target)
    options = Options(switch_processes, watches_out_grace=True)
    summary = recorder.record(target, topology, lines, out, options)
    _finish_run(summary, out, as_json)


@app.command(
    epilog=example(
        "winnow fuzz target.toml --topology fat-tree:20 --seed 1 --events 50000 -o run.trace",
        "winnow fuzz target.toml -t ring:8 --weight drop=0 --weight partition=5 -o run.trace",
        "winnow fuzz target.toml -t fat-tree:400 --keep-going --seconds 3600 -o bugs",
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
        int | None,
        typer.Option(
            min=0,
            metavar="N",
            help="Stop a run after about this many events. Without --seconds, 200,000.",
        ),
    ] = None,
    seconds: Annotated[
        float | None, typer.Option(min=0, metavar="S", help="Stop after this long.")
    ] = None,
    keep_going: Annotated[
        bool,
        typer.Option(
            "--keep-going", help="Go on past each bug, as a night does. -o then names a folder."
        ),
    ] = False,
    jobs: Annotated[
        int | None,
        typer.Option(
            "--jobs", "-j", min=1, metavar="N", help="Cores for --keep-going. Default: half."
        ),
    ] = None,
    out: OutOption = None,
    weight: WeightOption = None,
    env: EnvOption = None,
    build: BuildOption = None,
    real_time: RealTimeFlag = False,
    switch_processes: SwitchProcessesOption = "shared",
    as_json: JsonFlag = False,
) -> None:
    """Throw bursts of faults at a controller, and record what happens.

    It stops at the first violation, and then exits with 1. If it could not tell, it exits with 4.
    Ctrl-C ends the run after the burst that is under way, and keeps its trace.

    With --keep-going it makes run after run, minimizes each new failure, and steers round the bugs
    that it knows. It keeps them, and what it has learned, in a folder for the next time.

    docs/fuzzing.md lists the kinds of fault, such as link-down, partition, hold and drop.
    """
    began_s = time.monotonic()
    from winnow.fuzz import campaign
    from winnow.testbed.options import Options
    from winnow.trace.topologies.topology_file import load_topology

    target = with_weights(load_target_with(target_path, env, build), weight)
    topology = load_topology(topology_spec)
    if seed is None:
        seed = secrets.randbelow(10**9)
    install_aloud(target)
    if keep_going:
        from winnow.cli.local import keep_going as night

        folder, events = out or Path("winnow-night"), _USUAL_EVENTS if events is None else events
        with _noting_interrupts() as is_interrupted:
            night.keep_going(
                target, topology_spec, seed, events, seconds, folder, jobs, is_interrupted, as_json
            )
    if events is None:
        events = _USUAL_EVENTS if seconds is None else sys.maxsize
    # The last settle watches for the whole of `grace`. In real time, that has to fit in too.
    ending_s = target.check.grace_s if real_time else 0.0
    burst_s = math.inf if seconds is None else max(seconds - ending_s, seconds / 2)
    end_s = began_s + burst_s
    note(f"Fuzzing {target.name} on {topology_spec} with seed {seed}.")
    with _noting_interrupts() as is_interrupted, _progress() as show:

        def on_burst(count: int) -> bool:
            now_s = time.monotonic()
            show(max(count / max(events, 1), (now_s - began_s) / max(end_s - began_s, 0.001)))
            return now_s < end_s and not is_interrupted()

        options = Options(switch_processes, watches_out_grace=True)
        summary = campaign.fuzz(target, topology, seed, events, out, options, on_burst)
    _finish_run(summary, out, as_json, is_interrupted(), seed=seed)


def with_weights(target: Target, settings: list[str] | None) -> Target:
    from winnow.trace.flaws import FlawError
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


def load_target_with(path: Path, settings: list[str] | None, build: str | None = None) -> Target:
    from winnow.trace.flaws import FlawError
    from winnow.trace.targets.build import labelled
    from winnow.trace.targets.target_file import check_target, load_target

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
def interrupted_by_sigterm() -> Iterator[None]:
    """Takes SIGTERM, as from `timeout`, like Ctrl-C, so that no half-written trace is left."""
    earlier = signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        yield
    finally:
        signal.signal(signal.SIGTERM, earlier)


def install_aloud(target: Target) -> None:
    """A run would do it too, but in silence."""
    from winnow.testbed.processes.installs import install, is_installed

    if not is_installed(target):
        note(f"Installing {target.name}. This is done once on each machine.")
        install(target)


@contextmanager
def _noting_interrupts() -> Iterator[Callable[[], bool]]:
    """The first Ctrl-C or SIGTERM only asks for an end. The second is one."""
    signals = signal.SIGINT, signal.SIGTERM
    interrupts: list[int] = []

    def take(number: int, _frame: object) -> None:
        if interrupts:
            raise KeyboardInterrupt
        interrupts.append(number)

    earlier = [signal.signal(number, take) for number in signals]
    try:
        yield lambda: bool(interrupts)
    finally:
        for number, handler in zip(signals, earlier, strict=True):
            signal.signal(number, handler)


@contextmanager
def _progress() -> Iterator[Callable[[float], None]]:
    """Takes the part that is done. Drawn between bursts: a thread would disturb their timing."""
    with typer.progressbar(length=1000, file=sys.stderr, hidden=not sys.stderr.isatty()) as bar:
        yield lambda part: bar.update(int(1000 * min(part, 1)) - bar.pos)


def _finish_run(
    summary: Summary, out: Path | None, as_json: bool, was_interrupted: bool = False, **more: object
) -> NoReturn:
    for warning in warning_lines(summary):
        note(warning)
    saved = f"The trace is in {out}." if out else "No trace was kept (-o names a file for it)."
    lines = [
        *verdict_lines(summary),
        *doubt_lines(summary),
        f"{counted(summary.events, 'event')} and {counted(summary.inputs, 'input')} "
        f"in {describe_length(summary)}. {saved}",
    ]
    result = {**summary_fields(summary), "trace": out and str(out), **more}
    status = Status.NOT_CERTIFIED if summary.unjudged else Status.DONE
    status = Status.INTERRUPTED if was_interrupted else status
    finish("\n".join(lines), result, as_json, Status.VIOLATION if summary.violation else status)
