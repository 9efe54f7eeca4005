"""The commands `winnow record` and `winnow fuzz`, which run a controller and write a trace."""

import math
import secrets
import signal
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Annotated, Literal, NoReturn

import typer

from winnow.cli import options
from winnow.cli.local.summary import (
    doubt_lines,
    outage_lines,
    summary_fields,
    verdict_lines,
    warning_lines,
)
from winnow.cli.output import Status, example, finish, note, printable
from winnow.report.router_words import in_routers_words
from winnow.testbed.errors import ControllerError
from winnow.testbed.options import Options
from winnow.trace.errors import BadInputError
from winnow.trace.events import Summary
from winnow.trace.outcome import verdict_of
from winnow.trace.scenarios.scenario import load_scenario
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Topology
from winnow.trace.topologies.topology_file import load_topology
from winnow.trace.words import counted, describe_length

app = typer.Typer()

_USUAL_EVENTS = 200_000

OutOption = Annotated[Path | None, options.output_option("TRACE", "Where to write the trace.")]
# `each` isolates the switches from one another, and no other gain was found. It is off because 400
# switches took 140 µs an event and 1,086 MB, against 26 µs and 60 MB. Turn it on only if each
# switch must be a process. See journal/switch-processes.md.
SwitchProcessesOption = Annotated[
    Literal["shared", "each"],
    typer.Option(help="Whether the switches share one process, or have one each."),
]


@app.command(
    epilog=example("winnow record target.toml --topology ring:8 --scenario cut.jsonl -o cut.trace")
)
@options.interrupted_by_sigterm()
def record(
    target_path: options.TargetArgument,
    topology_spec: options.TopologyOption,
    scenario: Annotated[
        Path, typer.Option("--scenario", "-s", help="The inputs, one JSON object a line.")
    ],
    out: OutOption = None,
    env: options.EnvOption = None,
    build: options.BuildOption = None,
    upgrade_from: options.UpgradeFromOption = None,
    real_time: options.RealTimeFlag = False,
    switch_processes: SwitchProcessesOption = "shared",
) -> None:
    """Run a scenario against a controller, and record what happens.

    It stops at the first violation, and then exits with 1. It exits with 4 if the invariants could
    not be judged, as when the controller never finishes its work.
    """
    from winnow.testbed import recorder

    target = options.load_target_with(target_path, env, build, upgrade_from)
    topology = load_topology(topology_spec)
    lines = load_scenario(scenario, topology, target.replicas, target=target)
    if lines and 0 < len(lines[0].only) < len(topology.switches):
        note(f"The scenario runs on {len(lines[0].only)} of the switches, as its first line says.")
    options.install_aloud(target)
    settings = Options(
        switch_processes, watches_out_grace=True, stands_alone=True, settles_doubt=True
    )
    with _told_though_unsaved(out) as on_verdict:
        summary = recorder.record(target, topology, lines, out, settings, on_verdict=on_verdict)
    _finish_run(summary, out, subject=(target, topology))


@app.command(
    epilog=example(
        "winnow fuzz target.toml --topology fat-tree:20 --seed 1 --events 50000 -o run.trace",
        "winnow fuzz target.toml -t ring:8 --weight drop=0 --weight partition=5 -o run.trace",
        "winnow fuzz target.toml -t fat-tree:400 --keep-going --seconds 3600 -o bugs",
    )
)
@options.interrupted_by_sigterm()
def fuzz(
    target_path: options.TargetArgument,
    topology_spec: options.TopologyOption,
    seed: Annotated[
        int | None,
        typer.Option(min=-(2**63), max=2**63 - 1, metavar="N", help="Random, unless given."),
    ] = None,
    events: Annotated[
        int | None,
        typer.Option(min=0, metavar="N", help="Events to stop at. Without --seconds, 200,000."),
    ] = None,
    seconds: Annotated[
        float | None, typer.Option(min=0, metavar="S", help="Stop after this long.")
    ] = None,
    # This finds and minimizes several bugs in one command: three in 300 s, in one trial on two
    # cores. It is off because it goes on after the first failure, and leaves a folder in place of a
    # trace. Turn it on for a night without a farm. See journal/less-code-in-the-farm.md.
    keep_going: Annotated[
        bool,
        typer.Option(
            "--keep-going", help="Go on past each bug, as a night does. -o then names a folder."
        ),
    ] = False,
    jobs: Annotated[
        int | None, options.jobs_option("Cores for --keep-going. Default: half.")
    ] = None,
    out: OutOption = None,
    weight: options.WeightOption = None,
    env: options.EnvOption = None,
    build: options.BuildOption = None,
    upgrade_from: options.UpgradeFromOption = None,
    real_time: options.RealTimeFlag = False,
    switch_processes: SwitchProcessesOption = "shared",
) -> None:
    """Inject random faults into a controller's network, and record what happens.

    The faults come in bursts, and the invariants are checked after each. The run stops at the first
    violation, and then exits with 1. It exits with 4 if the invariants could not be judged. Ctrl-C
    ends the run after the current burst, and keeps its trace.

    With --keep-going it makes run after run, minimizes each new failure, and avoids the faults that
    lead to bugs which it has already found. It keeps those bugs, and what it has learned about the
    controller, in a folder for the next time.

    docs/fuzzing.md lists the kinds of fault, such as link-down, partition, hold and drop.
    """
    began_s = time.monotonic()
    from winnow.fuzz import campaign

    target = options.load_target_with(target_path, env, build, upgrade_from)
    target = options.with_weights(target, weight)
    topology = load_topology(topology_spec)
    if seed is None:
        seed = secrets.randbelow(10**9)
    options.install_aloud(target)
    if keep_going:
        from winnow.cli.local import keep_going as night

        folder, events = out or Path("winnow-night"), _USUAL_EVENTS if events is None else events
        with _noting_interrupts() as is_interrupted:
            night.keep_going(
                target, topology_spec, seed, events, seconds, folder, jobs, is_interrupted
            )
    if events is None:
        events = _USUAL_EVENTS if seconds is None else sys.maxsize
    # After the last input the network is watched for `grace`. In real time, --seconds must cover
    # that.
    ending_s = target.check.grace_s if real_time else 0.0
    burst_s = math.inf if seconds is None else max(seconds - ending_s, seconds / 2)
    end_s = began_s + burst_s
    # However long the start-up takes, a run must have some inputs before it can pass.
    is_owed_a_burst = wants_inputs = events != 0 and seconds != 0
    note(f"Fuzzing {target.name} on {topology_spec} with seed {seed}.")
    # The bar is drawn between bursts, because a thread of its own would disturb their timing.
    bar = typer.progressbar(length=1000, file=sys.stderr, hidden=not sys.stderr.isatty())
    with _noting_interrupts() as is_interrupted, bar, _told_though_unsaved(out) as on_verdict:

        def on_burst(count: int) -> bool:
            nonlocal is_owed_a_burst
            now_s = time.monotonic()
            is_due, is_owed_a_burst = now_s < end_s or is_owed_a_burst, False
            done = max(count / max(events, 1), (now_s - began_s) / max(end_s - began_s, 0.001))
            bar.update(int(1000 * min(done, 1)) - bar.pos)
            return is_due and not is_interrupted()

        settings = Options(
            switch_processes, watches_out_grace=True, stands_alone=wants_inputs, settles_doubt=True
        )
        summary = campaign.fuzz(
            target, topology, seed, events, out, settings, on_burst, on_verdict=on_verdict
        )
    _finish_run(summary, out, is_interrupted(), (target, topology), seed=seed)


@contextmanager
def _noting_interrupts() -> Iterator[Callable[[], bool]]:
    """Gives a function that says whether Ctrl-C or SIGTERM has come, so that the run can end in
    good order. A second signal interrupts it at once.
    """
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
def _told_though_unsaved(out: Path | None) -> Iterator[Callable[[Summary], None]]:
    """Gives a function that takes a run's verdict, which is still told if its trace is lost.
    So is a violation that the run had seen when an error ended it.
    """
    verdicts: list[Summary] = []
    try:
        yield verdicts.append
    except ControllerError as error:
        if not ((summary := error.summary) and summary.violation):
            raise
        kept = out if error.has_trace else None
        note(str(error))
        result = {**summary_fields(summary), "trace": kept and str(kept)}
        is_lost = summary.outcome.ending == "lost"
        finish(
            f"The trace is in {kept}." if kept else "No trace was kept.",
            {**result, "error": printable(str(error))},
            Status.BAD_INPUT if is_lost else Status.of(verdict_of(summary.outcome)),
        )
    except (OSError, BadInputError) as error:
        if not (verdicts and out):
            raise
        summary, why = verdicts[0], error.strerror if isinstance(error, OSError) else error
        problem = f"The trace could not be saved in {out}: {why}"
        text = "\n".join([*verdict_lines(summary), *doubt_lines(summary), problem])
        result = {**summary_fields(summary), "trace": None, "error": printable(problem)}
        status = Status.of(verdict_of(summary.outcome))
        finish(text, result, status if summary.violation else Status.BAD_INPUT)


def _finish_run(
    summary: Summary,
    out: Path | None,
    was_interrupted: bool = False,
    subject: tuple[Target, Topology] | None = None,
    **more: object,
) -> NoReturn:
    for warning in warning_lines(summary):
        note(warning)
    saved = f"The trace is in {out}." if out else "No trace was kept (-o names a file for it)."
    verdict = verdict_lines(summary)
    lines = [
        *(in_routers_words(verdict, *subject) if subject else verdict),
        *doubt_lines(summary),
        *outage_lines(summary),
        f"{counted(summary.events, 'event')} and {counted(summary.inputs, 'input')} "
        f"in {describe_length(summary)}. {saved}",
    ]
    result = {**summary_fields(summary), "trace": out and str(out), **more}
    status = Status.of(verdict_of(summary.outcome))
    is_cut_short = was_interrupted and not summary.violation
    finish("\n".join(lines), result, Status.INTERRUPTED if is_cut_short else status)
