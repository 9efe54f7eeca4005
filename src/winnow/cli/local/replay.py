"""The command `winnow replay`, which runs a trace again and says whether its violation came
back.
"""

import os
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from winnow.cli.options import (
    JudgeOption,
    RealTimeFlag,
    install_aloud,
    interrupted_by_sigterm,
    jobs_option,
)
from winnow.cli.output import Status, example, finish, made_folder, note
from winnow.cli.trace_argument import TraceArgument
from winnow.fixes.comparable import build_to_run, failed_build
from winnow.replay.attempt import Attempt, verdict_on_replays
from winnow.testbed.system.addresses import ProcessId
from winnow.trace.errors import BadInputError
from winnow.trace.events import Trace
from winnow.trace.file import read_trace
from winnow.trace.sameness import liberty_in_words, same_violation
from winnow.trace.saving import CannotSaveError, check_output, save
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import load_target
from winnow.trace.words import counted, describe_doubt, describe_violation

app = typer.Typer()

# A replay is taken to hang once it has lasted this long, plus ten times as long as the recording.
_LEAST_LIMIT_S = 180.0


@app.command(
    epilog=example(
        "winnow replay failure.trace --times 5",
        "winnow replay minimal.trace --target fixed/target.toml --logs replays",
        "winnow replay minimal.trace --keep evidence",
        "winnow replay minimal.trace --step",
        "winnow replay minimal.trace --debug 1:controller",
    )
)
@interrupted_by_sigterm()
def replay(
    trace_path: TraceArgument,
    times: Annotated[int, typer.Option(min=1, metavar="N", help="How often to replay it.")] = 1,
    jobs: Annotated[
        int | None, jobs_option("Replays at once. Default: half the idle cores.")
    ] = None,
    target_path: Annotated[
        Path | None,
        typer.Option("--target", metavar="TARGET", help="Another build to replay it against."),
    ] = None,
    judge: JudgeOption = None,
    real_time: RealTimeFlag = False,
    last_input: Annotated[
        int | None, typer.Option(min=-1, metavar="N", help="Leave out the inputs after input N.")
    ] = None,
    logs: Annotated[
        Path | None,
        typer.Option(
            metavar="FOLDER",
            help="Keep each replay's log here. Without it, only the log of a different violation "
            "is kept, beside the trace.",
        ),
    ] = None,
    keep: Annotated[
        Path | None,
        typer.Option(
            metavar="FOLDER",
            help="Keep the evidence of each replay in this new folder: whole logs, state folders, "
            "cores, packets, and the output of the target's `collect` command.",
        ),
    ] = None,
    # These let a person look at the run between inputs. They are off because they wait for that
    # person, whose doings can make a miss prove nothing. Turn them on to debug a result. See
    # journal/evidence-at-the-failure.md.
    step: Annotated[
        bool,
        typer.Option("--step", help="Stop before each input, to read tables or open a shell."),
    ] = False,
    debug: Annotated[
        str | None,
        typer.Option(metavar="MACHINE[:PROCESS]", help="Step, with this one left to a debugger."),
    ] = None,
) -> None:
    """Replay a trace on a fresh controller, and see whether its violation comes back.

    Each replay reproduces the violation, misses it, or is inconclusive, as when the machine is
    short of CPU. The command exits with 1 if any replay saw a violation. It exits with 4 if none
    could be judged, or if the build may have kept one from being judged. A trace carries its
    controller, so replaying one runs its author's code.
    """
    from winnow.cli.local.step_prompt import StepPrompt
    from winnow.fixes.judging import judged_by, replay_in_turn, under_each_judge
    from winnow.fixes.replaying import side_by_side
    from winnow.replay.driver import Replayer
    from winnow.replay.plan import most_rounds_of
    from winnow.replay.stepping import SteppingReplayer
    from winnow.report.evidence import completed, folder_for_runs
    from winnow.report.router_words import in_routers_words
    from winnow.testbed.options import Options

    began_s = time.monotonic()
    trace = read_trace(trace_path)
    recorded = trace.header.target
    targets = [recorded]
    if target_path or judge:
        build = load_target(target_path) if target_path else failed_build(trace)
        build = judged_by(load_target(judge) if judge else None, build)
        targets = [build_to_run(trace, each) for each in under_each_judge(recorded, build)]
    debugged = None if debug is None else _process_named(debug, targets[0], trace)
    step |= debugged is not None
    install_aloud(targets[0])
    if trace.summary.violation:
        told = [f"Recorded: {describe_violation(trace.summary.violation)}"]
        note(*in_routers_words(told, recorded, trace.header.topology))
    else:
        note("The recording has no violation, so there is none to reproduce.")
    if trace.summary.doubt:
        note(f"In doubt: {describe_doubt(trace.summary.doubt)}.")

    names = [f"replay-{number}.trace" for number in range(1, times + 1)]
    if logs is not None:
        for name in names:
            check_output(made_folder(logs) / name)

    if keep and any(made_folder(keep).iterdir()):
        raise BadInputError(f"{keep} holds files already (give --keep a new or empty folder)")

    sought = trace.summary.violation
    attempts: list[Attempt] = []
    findings: list[dict[str, object]] = []
    with (
        tempfile.TemporaryDirectory(prefix="winnow-replay-") as scratch,
        folder_for_runs(keep) if keep else nullcontext() as runs,
    ):
        replayers = [Replayer(trace, it, Options(evidence=runs)) for it in targets if not step]
        stepping = partial(SteppingReplayer, real_time=real_time, debugged=debugged)
        replayers = replayers or [stepping(trace, targets[0], StepPrompt(), runs)]
        paths = [Path(scratch, name) for name in names]
        at_once = 1 if step else min(times, jobs or _default_jobs())
        limit_s = (_LEAST_LIMIT_S + 10 * trace.summary.seconds) * len(replayers)
        limit_s *= most_rounds_of(trace)
        replay_one = partial(replay_in_turn, replayers, sought, last_input=last_input)
        replays = [(partial(replay_one, path), limit_s) for path in paths]
        in_this_process = enumerate(replay() for replay, _ in replays)
        ended = side_by_side(replays, at_once) if at_once > 1 else in_this_process
        for index, attempt in ended:
            log = paths[index]
            attempts.append(attempt)
            note(f"Replay {index + 1} of {times}: {_describe(attempt)}")
            if runs:
                with _verdict_kept("evidence"):
                    folder = completed(runs, attempt.run_id, log).rename(runs.with_name(log.stem))
                    note(f"  Its evidence is in {folder}")
            seen = attempt.violation or attempt.doubted_violation
            is_sought = attempt.outcome == "reproduced" or (
                attempt.doubted_violation
                and sought
                and same_violation(sought, attempt.doubted_violation)
            )
            if (
                sought
                and seen
                and (doubt := liberty_in_words(sought.witnesses[0], seen.witnesses[0]))
            ):
                note(f"  {doubt}")
            is_finding = seen is not None and not is_sought
            kept = None
            if log.exists() and (logs or is_finding):
                beside = f"{trace_path.stem}.finding-{attempt.run_id[:8]}.trace"
                place = logs / log.name if logs else trace_path.with_name(beside)
                with _verdict_kept("log"):
                    save(place, log.read_bytes())
                    kept = place
            if is_finding:
                if kept:
                    note(f"  That is a finding of its own: {kept}")
                findings.append({"violation": seen, "log": kept and str(kept)})
            log.unlink(missing_ok=True)
    if not any(each.has_run or each.doubted_violation for each in attempts):
        raise BadInputError(attempts[-1].reason)

    verdict = verdict_on_replays(attempts)
    outcomes = Counter(attempt.outcome for attempt in attempts)
    result = {
        "verdict": verdict.name,
        "replays": times,
        "recorded": sought,
        **{name: outcomes[name] for name in ("reproduced", "missed", "inconclusive")},
        "seconds": round(time.monotonic() - began_s, 3),
        "attempts": [_fields(attempt) for attempt in attempts],
        "findings": findings,
    }
    text = f"Reproduced in {outcomes['reproduced']} of {counted(times, 'replay')}"
    text += f"; {outcomes['inconclusive']} inconclusive." if outcomes["inconclusive"] else "."
    finish(text, result, Status.of(verdict))


def _process_named(place: str, target: Target, trace: Trace) -> ProcessId:
    layout = Layout(target, trace.header.topology.switches)
    named: dict[str, ProcessId] = {}
    for machine in range(len(layout.groups)):
        names = [each.name for each in layout.processes_on(machine)]
        main = [name for name in names if name == layout.controller] or names[:1]
        named |= {str(machine): ProcessId(machine, name) for name in main}
        named |= {f"{machine}:{name}": ProcessId(machine, name) for name in names}
    if place not in named:
        known = ", ".join([each for each in named if ":" in each][:12])
        raise BadInputError(f"--debug {place}: there is no such process (give one such as {known})")
    return named[place]


def _default_jobs() -> int:
    """Half the idle cores. A replay that is short of CPU proves nothing, so on a busy machine
    replays run one at a time.
    """
    cores = len(os.sched_getaffinity(0))
    idle = min(cores, (os.cpu_count() or cores) - os.getloadavg()[0])
    return max(1, int(idle) // 2)


def _describe(attempt: Attempt) -> str:
    tally = attempt.tally
    took = f"{attempt.seconds:.1f} s" + f" and {attempt.rounds} rounds" * (attempt.rounds > 1)
    outcome = "not reproduced" if attempt.outcome == "missed" else attempt.outcome
    text = (
        f"{outcome} in {took} ({counted(attempt.orderings, 'ordering')}; "
        f"{tally.matched} awaited events came, {tally.given_up} did not)"
    )
    text += f"\n  {attempt.reason}" if attempt.reason else ""
    if seen := attempt.doubted_violation:
        text += f"\n  That may have caused what it saw: {describe_violation(seen)}"
    return text


def _fields(attempt: Attempt) -> dict[str, object]:
    names = (
        "outcome",
        "reason",
        "cause",
        "violation",
        "doubted_violation",
        "seconds",
        "skipped_s",
        "rounds",
        "tally",
    )
    return {name: getattr(attempt, name) for name in names}


@contextmanager
def _verdict_kept(what: str) -> Iterator[None]:
    """A file that cannot be written takes nothing from what the replays have shown."""
    try:
        yield
    except (OSError, CannotSaveError) as error:
        note(
            f"  Its {what} could not be kept ({error}); name another folder with --logs or --keep."
        )
