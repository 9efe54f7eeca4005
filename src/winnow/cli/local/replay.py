"""`winnow replay`."""

import os
import shutil
import tempfile
import time
from collections import Counter, deque
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from winnow.cli.local.runs import RealTimeFlag, install_aloud
from winnow.cli.output import JsonFlag, Status, example, finish, note
from winnow.cli.trace_argument import TraceArgument
from winnow.fixes.comparable import comparable_build
from winnow.replay.attempt import Attempt, Subsequence
from winnow.trace.errors import BadInputError
from winnow.trace.words import counted, describe_doubt, describe_violation

if TYPE_CHECKING:
    from winnow.replay.driver import Replayer

app = typer.Typer()

# A replay that takes this much longer than ten times the recording is taken to hang.
_LEAST_LIMIT_S = 180.0


@app.command(
    epilog=example(
        "winnow replay failure.trace --times 5",
        "winnow replay minimal.trace --target fixed/target.toml --logs replays",
        "winnow replay minimal.trace --step",
    )
)
def replay(
    trace_path: TraceArgument,
    times: Annotated[int, typer.Option(min=1, metavar="N", help="How often to replay it.")] = 1,
    jobs: Annotated[
        int | None,
        typer.Option(
            "--jobs",
            "-j",
            min=1,
            metavar="N",
            help="Replays at a time. Default: half the idle cores.",
        ),
    ] = None,
    target_path: Annotated[
        Path | None,
        typer.Option("--target", metavar="TARGET", help="Another build to replay it against."),
    ] = None,
    real_time: RealTimeFlag = False,
    logs: Annotated[
        Path | None,
        typer.Option(
            metavar="FOLDER",
            help="Keep each replay's log here. Without it, only the log of a different violation "
            "is kept, beside the trace.",
        ),
    ] = None,
    step: Annotated[
        bool,
        typer.Option("--step", help="Stop before each input, to read tables or attach a debugger."),
    ] = False,
    as_json: JsonFlag = False,
) -> None:
    """Replay a trace on a fresh controller, and see whether its violation comes back.

    Each replay is reproduced, missed or inconclusive. It exits with 1 if any saw a violation, and
    with 4 if all were inconclusive.
    A trace carries its controller, so replaying one runs its author's code.
    """
    from winnow.cli.local.step_prompt import StepPrompt
    from winnow.replay.driver import Replayer
    from winnow.replay.stepping import SteppingReplayer
    from winnow.trace.file import read_trace
    from winnow.trace.targets.target_file import load_target

    began_s = time.monotonic()
    trace = read_trace(trace_path)
    target = trace.header.target
    if target_path:
        target = comparable_build(target, load_target(target_path))
    install_aloud(target)
    replayer = SteppingReplayer(trace, target, StepPrompt()) if step else Replayer(trace, target)
    if trace.summary.violation:
        note(f"Recorded: {describe_violation(trace.summary.violation)}")
    else:
        note("The recording has no violation, so there is none to reproduce.")
    if trace.summary.doubt:
        note(f"In doubt: {describe_doubt(trace.summary.doubt)}.")

    attempts: list[Attempt] = []
    findings: list[dict[str, object]] = []
    with _Logs(logs, trace_path) as log_folder:
        paths = {number: log_folder.path_for(number) for number in range(1, times + 1)}
        at_once = 1 if step else min(times, jobs or _default_jobs())
        limit_s = _LEAST_LIMIT_S + 10 * trace.summary.seconds
        for number, attempt in _replays(replayer, paths, at_once, limit_s):
            log = paths[number]
            attempts.append(attempt)
            note(f"Replay {number} of {times}: {_describe(attempt)}")
            if attempt.violation and attempt.outcome != "reproduced":
                findings.append(
                    {"violation": attempt.violation, "log": log_folder.keep(log, attempt)}
                )
            if logs is None:
                log.unlink(missing_ok=True)
    if not any(each.has_run for each in attempts):
        raise BadInputError(attempts[-1].reason)

    outcomes = Counter(attempt.outcome for attempt in attempts)
    result = {
        "replays": times,
        "reproduced": outcomes["reproduced"],
        "missed": outcomes["missed"],
        "inconclusive": outcomes["inconclusive"],
        "seconds": round(time.monotonic() - began_s, 3),
        "attempts": [_fields(attempt) for attempt in attempts],
        "findings": findings,
    }
    text = f"Reproduced in {outcomes['reproduced']} of {counted(times, 'replay')}"
    text += f"; {outcomes['inconclusive']} inconclusive." if outcomes["inconclusive"] else "."
    saw_violation = any(attempt.violation for attempt in attempts)
    status = Status.NOT_CERTIFIED if outcomes["inconclusive"] == times else Status.DONE
    finish(text, result, as_json, Status.VIOLATION if saw_violation else status)


def _default_jobs() -> int:
    """A starved replay is inconclusive, so on a busy machine they go one at a time."""
    cores = len(os.sched_getaffinity(0))
    idle = min(cores, (os.cpu_count() or cores) - os.getloadavg()[0])
    return max(1, int(idle) // 2)


def _replays(
    replayer: "Replayer", logs: dict[int, Path], at_once: int, limit_s: float
) -> Iterator[tuple[int, Attempt]]:
    """Each with its number, as it ends."""
    from winnow.minimize.local.pool import Pool

    if at_once == 1:
        yield from ((number, replayer.attempt(None, log)) for number, log in logs.items())
        return
    waiting, running = deque(logs), 0
    with closing(Pool(lambda _, log, _real_time: replayer.attempt(None, log))) as pool:
        while waiting or running:
            while waiting and running < at_once:
                number, running = waiting.popleft(), running + 1
                pool.start(number, Subsequence(()), logs[number], limit_s)
            ended = pool.collect(timeout_s=1.0)
            running -= len(ended)
            yield from ended.items()


def _describe(attempt: Attempt) -> str:
    tally = attempt.tally
    text = (
        f"{attempt.outcome} in {attempt.seconds:.1f} s ({counted(attempt.orderings, 'ordering')}; "
        f"{tally.matched} awaited events came, {tally.given_up} did not)"
    )
    return f"{text}\n  {attempt.reason}" if attempt.reason else text


def _fields(attempt: Attempt) -> dict[str, object]:
    names = ("outcome", "reason", "violation", "seconds", "skipped_s", "tally")
    return {name: getattr(attempt, name) for name in names}


class _Logs:
    """Where each replay writes its log: the user's folder, or one that does not outlast us."""

    def __init__(self, folder: Path | None, trace_path: Path) -> None:
        self._folder = folder
        self._trace_path = trace_path
        self._scratch = tempfile.TemporaryDirectory(prefix="winnow-replay-")

    def __enter__(self) -> "_Logs":
        if self._folder:
            try:
                self._folder.mkdir(parents=True, exist_ok=True)
            except OSError as error:
                raise BadInputError(f"{self._folder}: cannot be made: {error.strerror}") from error
        return self

    def __exit__(self, *_: object) -> None:
        self._scratch.cleanup()

    def path_for(self, number: int) -> Path:
        if self._folder:
            return self._folder / f"replay-{number}.trace"
        return Path(self._scratch.name) / f"replay-{number}.trace"

    def keep(self, log: Path, attempt: Attempt) -> str | None:
        if not self._folder:
            name = f"{self._trace_path.stem}.finding-{attempt.run_id[:8]}.trace"
            try:
                log = Path(shutil.move(log, self._trace_path.with_name(name)))
            except OSError as error:
                note(f"  Its log could not be kept ({error.strerror}); name a folder with --logs.")
                return None
        note(f"  That is a finding of its own: {log}")
        return str(log)
