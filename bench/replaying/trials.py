"""One replay of one case of the corpus, checked against the controller's own notes."""

import random
import resource
import tempfile
import time
from pathlib import Path
from typing import Literal

from msgspec import Struct

from bench.alternatives.humble_controllers import humbled
from bench.alternatives.replay_by_timing import TimedReplayer
from bench.corpus import BUGS, Case, Note, noting, read_notes, without_bug
from winnow.minimize.outline import outline_of
from winnow.replay.attempt import Attempt, Subsequence
from winnow.replay.driver import Replayer
from winnow.testbed.options import Options
from winnow.trace.events import Trace
from winnow.trace.file import read_trace

DESIGNS = ("gate", "timing", "humble")
# The cause with this share of the other inputs; the bug switched off; the cause less one input.
VARIANTS = ("whole", "50%", "10%", "1%", "0%", "bug-off", "less-one")

Truth = Literal["fired", "mended", "elsewhere", "silent"]


class Trial(Struct, frozen=True):
    bug: str
    size: str
    seed: int
    design: str
    variant: str
    repeat: int


class Result(Struct, frozen=True):
    trial: Trial
    outcome: str  # as of an Attempt
    truth: Truth  # what the controller says of the planted cause
    reason: str
    seconds: float
    startup_s: float
    timer_s: float
    recorded_s: float
    recorded_events: int
    events: int
    own_cpu_s: float
    peak_mb: float


def run_trial(trial: Trial, case: Case, keep_logs: Path | None) -> Result:
    """Call it in a fresh process, so that the peak of memory is this trial's."""
    began_s, cpu_before_s = time.monotonic(), time.process_time()
    trace = read_trace(case.path)
    with tempfile.TemporaryDirectory() as scratch:
        notes, log = Path(scratch) / "notes", Path(scratch) / "log"
        choosing_began_s = time.monotonic()
        subsequence = choose_subsequence(trial, case, trace)
        began_s += time.monotonic() - choosing_began_s
        attempt = _attempt(trial, trace, subsequence, noting(notes), log)
        seconds, own_cpu_s = time.monotonic() - began_s, time.process_time() - cpu_before_s
        peak_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024
        summary = read_trace(log).summary if log.exists() else None
        truth = _truth(case, read_notes(notes))
        is_wanted = trial.variant not in ("bug-off", "less-one")
        if keep_logs and summary and (attempt.outcome == "reproduced") != is_wanted:
            name = f"{case.path.stem}-{trial.variant.strip('%')}-{trial.repeat}.log"
            (keep_logs / name).write_bytes(log.read_bytes())
    return Result(
        trial,
        attempt.outcome,
        truth,
        attempt.reason,
        seconds,
        startup_s=summary.startup_s if summary else 0.0,
        timer_s=BUGS[case.bug].timer_s,
        recorded_s=case.seconds,
        recorded_events=case.events,
        events=summary.events if summary else 0,
        own_cpu_s=own_cpu_s,
        peak_mb=peak_mb,
    )


def choose_subsequence(trial: Trial, case: Case, trace: Trace) -> Subsequence:
    rng = random.Random(f"{case.path.name} {trial.variant} {trial.repeat}")
    if trial.variant in ("whole", "bug-off"):
        return Subsequence(tuple(range(case.inputs)))
    if trial.variant == "less-one":
        gone = rng.choice(case.cause)
        return Subsequence(tuple(number for number in case.cause if number != gone))
    share = float(trial.variant.rstrip("%")) / 100
    kept = set(case.cause)
    for each in outline_of(trace).inputs:
        if each.failure in kept if each.failure is not None else rng.random() < share:
            is_the_causes = each.failure in case.cause and share == 0
            kept |= set() if is_the_causes else {each.number}
    return Subsequence(tuple(sorted(kept)))


def _attempt(
    trial: Trial, trace: Trace, subsequence: Subsequence, options: Options, log: Path
) -> Attempt:
    target = without_bug(trace.header.target, trial.bug) if trial.variant == "bug-off" else None
    replayer_type = TimedReplayer if trial.design == "timing" else Replayer
    options = humbled(options) if trial.design == "humble" else options
    return replayer_type(trace, target, options).attempt(subsequence, log)


def _truth(case: Case, notes: list[Note]) -> Truth:
    own = [note.what for note in notes if (note.bug, note.subject) == (case.bug, case.subject)]
    if own:
        return own[-1]
    return "elsewhere" if any(note.what == "fired" for note in notes) else "silent"
